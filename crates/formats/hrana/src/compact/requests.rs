//! Requests as clients spell them, with each object's `type` first.

use super::reader::once;
use super::{Compact, Reader};
use crate::{
    Batch, ClientMessage, Condition, CursorRequest, NamedArg, PipelineRequest, SocketRequest, Step, Stmt,
    StreamRequest,
};

const CONDITION_DEPTH_MAX: u32 = 8;

impl Compact for PipelineRequest {
    fn from_compact(body: &[u8]) -> Option<Self> {
        let (baton, requests) = with_baton(body, |it| it.expect(r#""requests":"#)?.array(request))?;
        Some(Self { baton, requests })
    }
}

impl Compact for CursorRequest {
    fn from_compact(body: &[u8]) -> Option<Self> {
        let (baton, batch) = with_baton(body, |it| batch(it.expect(r#""batch":"#)?))?;
        Some(Self { baton, batch })
    }
}

impl Compact for ClientMessage {
    fn from_compact(body: &[u8]) -> Option<Self> {
        Reader::whole(body, |it| {
            let request_id = it.expect(r#"{"type":"request","request_id":"#)?.count()?;
            let request = socket_request(it.expect(r#","request":"#)?)?;
            it.close(Self::Request { request_id, request })
        })
    }
}

fn socket_request(it: &mut Reader) -> Option<SocketRequest> {
    let request = if it.accept(r#"{"type":"execute","stream_id":"#) {
        let (stream_id, stmt) = (it.count()?, stmt(it.expect(r#","stmt":"#)?)?);
        SocketRequest::OnStream { stream_id, request: StreamRequest::Execute { stmt } }
    } else if it.accept(r#"{"type":"batch","stream_id":"#) {
        let (stream_id, batch) = (it.count()?, batch(it.expect(r#","batch":"#)?)?);
        SocketRequest::OnStream { stream_id, request: StreamRequest::Batch { batch } }
    } else if it.accept(r#"{"type":"open_stream","stream_id":"#) {
        SocketRequest::OpenStream { stream_id: it.count()? }
    } else {
        SocketRequest::CloseStream {
            stream_id: it.expect(r#"{"type":"close_stream","stream_id":"#)?.count()?,
        }
    };
    it.close(request)
}

fn with_baton<T>(body: &[u8], read: impl Fn(&mut Reader) -> Option<T>) -> Option<(Option<String>, T)> {
    let (mut baton, mut work) = (None, None);
    let field = |it: &mut Reader| match it.accept(r#""baton":"#) {
        true => once(&mut baton, it.nullable(Reader::text)?),
        false => once(&mut work, read(it)?),
    };
    Reader::whole(body, |it| it.object(field))?;
    Some((baton.flatten(), work?))
}

fn request(it: &mut Reader) -> Option<StreamRequest> {
    let request = if it.accept(r#"{"type":"execute","stmt":"#) {
        StreamRequest::Execute { stmt: stmt(it)? }
    } else if it.accept(r#"{"type":"close""#) {
        StreamRequest::Close
    } else if it.accept(r#"{"type":"batch","batch":"#) {
        StreamRequest::Batch { batch: batch(it)? }
    } else if it.accept(r#"{"type":"store_sql","sql_id":"#) {
        StreamRequest::StoreSql { sql_id: it.count()?, sql: it.expect(r#","sql":"#)?.text()? }
    } else {
        it.accept(r#"{"type":"get_autocommit""#).then_some(StreamRequest::GetAutocommit)?
    };
    it.close(request)
}

fn batch(it: &mut Reader) -> Option<Batch> {
    let steps = it.expect(r#"{"steps":"#)?.array(step)?;
    it.close(Batch { steps })
}

fn step(it: &mut Reader) -> Option<Step> {
    let (mut when, mut what) = (None, None);
    it.object(|it| match it.accept(r#""stmt":"#) {
        true => once(&mut what, stmt(it)?),
        false => {
            once(&mut when, it.expect(r#""condition":"#)?.nullable(|it| condition(it, CONDITION_DEPTH_MAX))?)
        }
    })?;
    Some(Step { condition: when.flatten(), stmt: what? })
}

fn condition(it: &mut Reader, depth_left: u32) -> Option<Condition> {
    let inner = |it: &mut Reader| condition(it, depth_left.checked_sub(1)?);
    let condition = if it.accept(r#"{"type":"ok","step":"#) {
        Condition::Ok { step: it.count()? }
    } else if it.accept(r#"{"type":"not","cond":"#) {
        Condition::Not { cond: inner(it)?.into() }
    } else if it.accept(r#"{"type":"and","conds":"#) {
        Condition::And { conds: it.array(inner)? }
    } else {
        it.accept(r#"{"type":"is_autocommit""#).then_some(Condition::IsAutocommit)?
    };
    it.close(condition)
}

fn stmt(it: &mut Reader) -> Option<Stmt> {
    let (mut sql, mut sql_id, mut args, mut named_args, mut want_rows) = (None, None, None, None, None);
    it.object(|it| {
        if it.accept(r#""sql":"#) {
            once(&mut sql, it.nullable(Reader::text)?)
        } else if it.accept(r#""args":"#) {
            once(&mut args, it.array(Reader::value)?)
        } else if it.accept(r#""named_args":"#) {
            once(&mut named_args, it.array(named_arg)?)
        } else if it.accept(r#""want_rows":"#) {
            once(&mut want_rows, it.boolean()?)
        } else if it.accept(r#""sql_id":"#) {
            once(&mut sql_id, it.nullable(Reader::count)?)
        } else {
            it.expect(r#""replication_index":null"#).map(drop)
        }
    })?;
    let (args, named_args) = (args.unwrap_or_default(), named_args.unwrap_or_default());
    Some(Stmt { sql: sql.flatten(), sql_id: sql_id.flatten(), args, named_args, want_rows })
}

fn named_arg(it: &mut Reader) -> Option<NamedArg> {
    let (name, value) = (it.expect(r#"{"name":"#)?.text()?, it.expect(r#","value":"#)?.value()?);
    it.close(NamedArg { name, value })
}

//! Computes' answers, as [`super::write`] spells them, for a gateway that translates them.

use super::{Compact, Reader};
use crate::{
    BatchResult, Col, CursorEntry, CursorResponse, PipelineResponse, StmtResult, StreamResponse, StreamResult,
};

impl Compact for PipelineResponse {
    fn from_compact(body: &[u8]) -> Option<Self> {
        Reader::whole(body, |it| {
            let (baton, results) = (baton(it)?, it.expect(r#","results":"#)?.array(result)?);
            it.close(Self { baton, base_url: None, results })
        })
    }
}

/// Turns a compute's answer to one request into a WebSocket's JSON message, without reading its rows, and gives its baton too.
/// `is_closed` says that a `close` followed the request. `None` unless all succeeded.
pub fn as_socket_message(
    answer: &[u8],
    is_closed: bool,
    request_id: i32,
) -> Option<(Option<String>, String)> {
    Reader::whole(answer, |it| {
        let end = if is_closed { r#"},{"type":"ok","response":{"type":"close"}}]}"# } else { "}]}" };
        let (baton, response) =
            (baton(it)?, it.expect(r#","results":[{"type":"ok","response":"#)?.until_last(end)?);
        let mut digits = itoa::Buffer::new();
        let start = r#"{"type":"response_ok","request_id":"#;
        Some((baton, [start, digits.format(request_id), r#","response":"#, response, "}"].concat()))
    })
}

impl Compact for CursorResponse {
    fn from_compact(body: &[u8]) -> Option<Self> {
        Reader::whole(body, |it| baton(it).and_then(|baton| it.close(Self { baton, base_url: None })))
    }
}

impl Compact for CursorEntry {
    fn from_compact(body: &[u8]) -> Option<Self> {
        Reader::whole(body, |it| {
            let row = it.expect(r#"{"type":"row","row":"#)?.array(Reader::value)?;
            it.close(Self::Row { row })
        })
    }
}

fn baton(it: &mut Reader) -> Option<Option<String>> {
    it.expect(r#"{"baton":"#)?.nullable(Reader::text).filter(|_| it.accept(r#","base_url":null"#))
}

fn result(it: &mut Reader) -> Option<StreamResult> {
    let response = if it.expect(r#"{"type":"ok","response":"#)?.accept(r#"{"type":"execute","result":"#) {
        StreamResponse::Execute { result: stmt_result(it)? }
    } else if it.accept(r#"{"type":"batch","result":{"step_results":"#) {
        let step_results = it.array(|it| it.nullable(stmt_result))?;
        let step_errors = it.expect(r#","step_errors":"#)?.array(|it| it.nullable(|_| None))?;
        it.close(StreamResponse::Batch { result: BatchResult { step_results, step_errors } })?
    } else {
        it.accept(r#"{"type":"close""#).then_some(StreamResponse::Close)?
    };
    it.expect("}")?.close(StreamResult::Ok { response })
}

fn stmt_result(it: &mut Reader) -> Option<StmtResult> {
    let result = StmtResult {
        cols: it.expect(r#"{"cols":"#)?.array(col)?,
        rows: it.expect(r#","rows":"#)?.array(|it| it.array(Reader::value))?,
        affected_row_count: it.expect(r#","affected_row_count":"#)?.count()?,
        last_insert_rowid: it.expect(r#","last_insert_rowid":"#)?.nullable(Reader::decimal)?,
        rows_read: it.expect(r#","rows_read":"#)?.count()?,
        rows_written: it.expect(r#","rows_written":"#)?.count()?,
        query_duration_ms: it.expect(r#","query_duration_ms":"#)?.float()?,
    };
    it.close(result)
}

fn col(it: &mut Reader) -> Option<Col> {
    let name = it.expect(r#"{"name":"#)?.nullable(Reader::text)?;
    let decltype = it.expect(r#","decltype":"#)?.nullable(Reader::text)?;
    it.close(Col { name, decltype })
}

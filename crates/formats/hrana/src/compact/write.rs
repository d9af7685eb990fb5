//! Writes statements and their results, to the same bytes as serde, which is left the rarer parts.

use std::io::Write;

use base64::Engine;

use super::WriteCompact;
use crate::json::{needs_escapes, write_json};
use crate::value::BASE64;
use crate::{
    Batch, Col, CursorEntry, CursorRequest, PipelineRequest, ServerMessage, SocketResponse, Stmt, StmtResult,
    StreamRequest, StreamResponse, StreamResult, Value,
};

impl WriteCompact for PipelineRequest {
    fn write_to(&self, out: &mut impl Write) {
        nullable(put(out, r#"{"baton":"#), self.baton.as_deref(), text);
        array(put(out, r#","requests":"#), &self.requests, |out, request| {
            match request {
                StreamRequest::Execute { stmt: it } => stmt(put(out, r#"{"type":"execute","stmt":"#), it),
                StreamRequest::Batch { batch: it } => batch(put(out, r#"{"type":"batch","batch":"#), it),
                other => return write_json(other, out),
            }
            put(out, "}");
        });
        put(out, "}");
    }
}

impl WriteCompact for CursorRequest {
    fn write_to(&self, out: &mut impl Write) {
        nullable(put(out, r#"{"baton":"#), self.baton.as_deref(), text);
        batch(put(out, r#","batch":"#), &self.batch);
        put(out, "}");
    }
}

impl WriteCompact for [StreamResult] {
    fn write_to(&self, out: &mut impl Write) {
        array(out, self, |out, result| match result {
            StreamResult::Ok { response: it } => {
                response(put(out, r#"{"type":"ok","response":"#), it);
                put(out, "}");
            }
            error => write_json(error, out),
        });
    }
}

impl WriteCompact for CursorEntry {
    fn write_to(&self, out: &mut impl Write) {
        let Self::Row { row } = self else { return write_json(self, out) };
        array(put(out, r#"{"type":"row","row":"#), row, value);
        put(out, "}");
    }
}

impl WriteCompact for ServerMessage {
    fn write_to(&self, out: &mut impl Write) {
        let Self::ResponseOk { request_id, response: it } = self else { return write_json(self, out) };
        put(integer(put(out, r#"{"type":"response_ok","request_id":"#), *request_id), r#","response":"#);
        match it {
            SocketResponse::Shared(it) => response(out, it),
            SocketResponse::FetchCursor { entries, done } => {
                array(put(out, r#"{"type":"fetch_cursor","entries":"#), entries, |out, entry| {
                    entry.write_to(out)
                });
                put(out, if *done { r#","done":true}"# } else { r#","done":false}"# });
            }
            other => write_json(other, out),
        }
        put(out, "}");
    }
}

fn batch(out: &mut impl Write, batch: &Batch) {
    array(put(out, r#"{"steps":"#), &batch.steps, |out, step| {
        put(out, "{");
        if let Some(condition) = &step.condition {
            write_json(condition, put(out, r#""condition":"#));
            put(out, ",");
        }
        stmt(put(out, r#""stmt":"#), &step.stmt);
        put(out, "}");
    });
    put(out, "}");
}

fn stmt(out: &mut impl Write, stmt: &Stmt) {
    match stmt {
        Stmt { sql: Some(sql), sql_id: None, args, named_args, want_rows }
            if !args.is_empty() && named_args.is_empty() =>
        {
            text(put(out, r#"{"sql":"#), sql);
            array(put(out, r#","args":"#), args, value);
            if let Some(want_rows) = want_rows {
                write_json(want_rows, put(out, r#","want_rows":"#));
            }
            put(out, "}");
        }
        other => write_json(other, out),
    }
}

fn response(out: &mut impl Write, response: &StreamResponse) {
    match response {
        StreamResponse::Execute { result } => stmt_result(put(out, r#"{"type":"execute","result":"#), result),
        StreamResponse::Batch { result } => {
            put(out, r#"{"type":"batch","result":{"step_results":"#);
            array(out, &result.step_results, |out, result| nullable(out, result.as_ref(), stmt_result));
            write_json(&result.step_errors, put(out, r#","step_errors":"#));
            put(out, "}");
        }
        StreamResponse::Close => _ = put(out, r#"{"type":"close""#),
        other => return write_json(other, out),
    }
    put(out, "}");
}

fn stmt_result(out: &mut impl Write, result: &StmtResult) {
    let StmtResult {
        cols,
        rows,
        affected_row_count,
        last_insert_rowid,
        rows_read,
        rows_written,
        query_duration_ms,
    } = result;
    array(put(out, r#"{"cols":"#), cols, col);
    array(put(out, r#","rows":"#), rows, |out, row| array(out, row, value));
    integer(put(out, r#","affected_row_count":"#), *affected_row_count);
    match last_insert_rowid {
        Some(rowid) => put(integer(put(out, r#","last_insert_rowid":""#), *rowid), r#"","rows_read":"#),
        None => put(out, r#","last_insert_rowid":null,"rows_read":"#),
    };
    integer(out, *rows_read);
    integer(put(out, r#","rows_written":"#), *rows_written);
    write_json(query_duration_ms, put(out, r#","query_duration_ms":"#));
    put(out, "}");
}

fn col(out: &mut impl Write, Col { name, decltype }: &Col) {
    nullable(put(out, r#"{"name":"#), name.as_deref(), text);
    nullable(put(out, r#","decltype":"#), decltype.as_deref(), text);
    put(out, "}");
}

fn value(out: &mut impl Write, value: &Value) {
    match value {
        Value::Null => put(out, r#"{"type":"null"}"#),
        Value::Integer(number) => put(integer(put(out, r#"{"type":"integer","value":""#), *number), "\"}"),
        Value::Text(words) => {
            text(put(out, r#"{"type":"text","value":"#), words);
            put(out, "}")
        }
        Value::Blob(bytes) => {
            put(put(put(out, r#"{"type":"blob","base64":""#), &BASE64.encode(bytes)), "\"}")
        }
        Value::Float(number) if number.is_finite() => {
            write_json(number, put(out, r#"{"type":"float","value":"#));
            put(out, "}")
        }
        Value::Float(_) => {
            write_json(value, out);
            out
        }
    };
}

fn text(out: &mut impl Write, text: &str) {
    if needs_escapes(text.as_bytes()) {
        return write_json(&text, out);
    }
    put(put(put(out, "\""), text), "\"");
}

fn integer<W: Write>(out: &mut W, number: impl itoa::Integer) -> &mut W {
    put(out, itoa::Buffer::new().format(number))
}

fn nullable<W: Write, T: ?Sized>(out: &mut W, value: Option<&T>, write: impl Fn(&mut W, &T)) {
    match value {
        Some(value) => write(out, value),
        None => _ = put(out, "null"),
    }
}

fn array<W: Write, T>(out: &mut W, items: &[T], write: impl Fn(&mut W, &T)) {
    put(out, "[");
    for (index, item) in items.iter().enumerate() {
        if index > 0 {
            put(out, ",");
        }
        write(out, item);
    }
    put(out, "]");
}

#[inline(always)]
fn put<'a, W: Write>(out: &'a mut W, phrase: &str) -> &'a mut W {
    out.write_all(phrase.as_bytes()).expect("writing to memory succeeds");
    out
}

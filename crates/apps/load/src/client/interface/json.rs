//! The JSON encoding.

use anyhow::{Result, bail};
use serde::Deserialize;
use serde_json::json;
use tokio_tungstenite::tungstenite::Message;

use super::Codec;
use crate::client::{
    Outcome, Statement,
    hrana::{Cell, write_statement},
};

pub struct Json;

/// Any object of an answer, with the fields that lead to rows, counts and errors.
#[derive(Default, Deserialize)]
#[serde(default, bound(deserialize = "'de: 'a"))]
struct Part<'a> {
    results: Vec<Part<'a>>,
    #[serde(alias = "response")]
    result: Option<Box<Part<'a>>>,
    rows: Vec<Vec<Cell<'a>>>,
    row: Option<Vec<Cell<'a>>>,
    affected_row_count: u64,
    error: Option<serde_json::Value>,
}

impl Part<'_> {
    fn add_to(self, outcome: &mut Outcome) -> Result<()> {
        if let Some(error) = self.error {
            bail!("{error}");
        }
        outcome.changed += self.affected_row_count;
        for row in self.rows.into_iter().chain(self.row) {
            outcome.rows.push(row.into_iter().map(Cell::decode).collect::<Result<_>>()?);
        }
        self.results.into_iter().chain(self.result.map(|it| *it)).try_for_each(|part| part.add_to(outcome))
    }
}

fn around(before: &str, statement: &Statement, after: &str) -> Vec<u8> {
    let mut out = before.as_bytes().to_vec();
    write_statement(&mut out, statement);
    out.extend_from_slice(after.as_bytes());
    out
}

impl Codec for Json {
    fn suffix(&self) -> &'static str {
        ""
    }

    fn pipeline(&self, statement: &Statement) -> Vec<u8> {
        around(r#"{"baton":null,"requests":[{"type":"execute","stmt":"#, statement, r#"},{"type":"close"}]}"#)
    }

    fn cursor(&self, statement: &Statement) -> Vec<u8> {
        around(r#"{"baton":null,"batch":{"steps":[{"stmt":"#, statement, "}]}}")
    }

    fn hello(&self, token: &str) -> Message {
        json!({"type": "hello", "jwt": token}).to_string().into()
    }

    fn on_stream(&self, stream: u32, statement: &Statement) -> [Message; 3] {
        let start = |id, kind| {
            format!(
                r#"{{"type":"request","request_id":{id},"request":{{"type":"{kind}","stream_id":{stream}"#
            )
        };
        let execute = around(&(start(2, "execute") + r#","stmt":"#), statement, "}}");
        let execute = String::from_utf8(execute).expect("JSON is text");
        [start(1, "open_stream") + "}}", execute, start(3, "close_stream") + "}}"].map(Message::from)
    }

    fn read_pipeline(&self, body: &[u8], outcome: &mut Outcome) -> Result<()> {
        self.read_message(body, outcome)
    }

    fn read_cursor(&self, body: &[u8], outcome: &mut Outcome) -> Result<()> {
        serde_json::Deserializer::from_slice(body)
            .into_iter::<Part>()
            .try_for_each(|line| line?.add_to(outcome))
    }

    fn read_message(&self, message: &[u8], outcome: &mut Outcome) -> Result<()> {
        serde_json::from_slice::<Part>(message)?.add_to(outcome)
    }
}

//! libSQL's first HTTP interface, `POST /`, which its JDBC driver still uses. Values are plain JSON, and a request is one
//! transaction.

use axum::response::Response;
use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::{Value as Json, json};
use tidewell_hrana::{
    Batch, Col, NamedArg, Step, Stmt, StmtResult, Value, Verb, from_json, json_parts, to_json,
};
use tidewell_sql_text::verb;

use super::http::{JSON, respond};
use super::translate::Translator;
use crate::failure::{Failure, Result};

#[derive(Deserialize)]
struct Request {
    statements: Vec<Json>,
}

fn value(json: Json) -> Result<Value> {
    Ok(match json {
        Json::Null => Value::Null,
        Json::Bool(truth) => Value::Integer(truth.into()),
        Json::Number(number) if let Some(integer) = number.as_i64() => Value::Integer(integer),
        Json::Number(number) if let Some(float) = number.as_f64() => Value::Float(float),
        Json::String(text) => Value::Text(text),
        other => {
            let blob = other["base64"]
                .as_str()
                .and_then(|text| STANDARD_NO_PAD.decode(text.trim_end_matches('=')).ok());
            Value::Blob(blob.ok_or_else(|| {
                Failure::violation(r#"a parameter must be null, a number, a text or {"base64": ...}"#)
            })?)
        }
    })
}

fn statement(json: Json) -> Result<Stmt> {
    let (sql, parameters) = match json {
        Json::Object(mut fields) => {
            (fields.remove("q").unwrap_or_default(), fields.remove("params").unwrap_or_default())
        }
        sql => (sql, Json::Null),
    };
    Ok(match (sql, parameters) {
        (Json::String(sql), Json::Null) => Stmt::new(sql),
        (Json::String(sql), Json::Array(list)) => {
            Stmt { args: list.into_iter().map(value).collect::<Result<_>>()?, ..Stmt::new(sql) }
        }
        (Json::String(sql), Json::Object(named)) => {
            let named_args = named.into_iter().map(|(name, json)| Ok(NamedArg { name, value: value(json)? }));
            Stmt { named_args: named_args.collect::<Result<_>>()?, ..Stmt::new(sql) }
        }
        _ => return Err(Failure::violation(r#"a statement must be a text, or {"q": TEXT, "params": ...}"#)),
    })
}

/// A value as plain JSON.
pub struct Plain(pub Value);

impl Serialize for Plain {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Value::Null => to.serialize_unit(),
            Value::Integer(integer) => integer.serialize(to),
            // It would otherwise become null.
            Value::Float(float) if float.is_infinite() => {
                let text = if *float > 0.0 { "1e999" } else { "-1e999" };
                serde_json::value::RawValue::from_string(text.into()).expect("it is JSON").serialize(to)
            }
            Value::Float(float) => float.serialize(to),
            Value::Text(text) => text.serialize(to),
            Value::Blob(bytes) => json!({"base64": STANDARD_NO_PAD.encode(bytes)}).serialize(to),
        }
    }
}

/// A statement's result as plain JSON.
#[derive(Serialize)]
struct PlainTable {
    columns: Vec<Option<String>>,
    rows: Vec<Vec<Plain>>,
}

impl PlainTable {
    fn new(cols: Vec<Col>, rows: Vec<Vec<Value>>) -> Self {
        let columns = cols.into_iter().map(|col| col.name).collect();
        let rows = rows.into_iter().map(|row| row.into_iter().map(Plain).collect()).collect();
        Self { columns, rows }
    }
}

#[derive(Serialize)]
struct Outcome {
    results: Rows,
}

#[derive(Serialize)]
struct Rows {
    #[serde(flatten)]
    table: PlainTable,
    rows_read: u64,
    rows_written: u64,
    query_duration_ms: f64,
}

fn outcome(StmtResult { cols, rows, rows_read, rows_written, query_duration_ms, .. }: StmtResult) -> Outcome {
    Outcome {
        results: Rows { table: PlainTable::new(cols, rows), rows_read, rows_written, query_duration_ms },
    }
}

/// A value needs no object of its own here, so each comma may be a part.
fn parts(body: &[u8]) -> Result<usize, String> {
    Ok(8 * json_parts(body)? + 3 * body.iter().filter(|byte| **byte == b',').count())
}

pub async fn run(translator: Translator<'_>, body: &[u8]) -> Result<Response> {
    let (Request { statements }, mut charge) = translator.parse(body, parts, from_json)?;
    let mut stmts = statements.into_iter().map(statement).collect::<Result<Vec<_>>>()?;
    let verbs = Vec::from_iter(stmts.iter().map(|stmt| verb(stmt.sql.as_deref().unwrap_or_default())));
    let are_plain = |verbs: &[Verb]| verbs.iter().all(|verb| matches!(verb, Verb::Read | Verb::Write));
    let (batch, first) = match &verbs[..] {
        // It may be one that can't run in a transaction, such as `VACUUM`.
        [Verb::Read | Verb::Write] => {
            (Batch { steps: vec![Step { condition: None, stmt: stmts.remove(0) }] }, 0)
        }
        all if are_plain(all) => (
            Batch::transaction(if all.contains(&Verb::Write) { "BEGIN IMMEDIATE" } else { "BEGIN" }, stmts),
            1,
        ),
        [Verb::Begin, within @ .., Verb::Commit] if are_plain(within) => {
            let begin = stmts.remove(0).sql.unwrap_or_default();
            (Batch::transaction(&begin, stmts.into_iter().take(within.len())), 0)
        }
        _ => {
            return Err(Failure::bad_request(
                "a request to POST / is one transaction: it may have BEGIN only first, with COMMIT last",
            ));
        }
    };
    let (position, results) = translator.whole_batch(batch, &mut charge).await?;
    let outcomes = Vec::from_iter(results.into_iter().skip(first).take(verbs.len()).map(outcome));
    Ok(respond(position, JSON, charge.attach(to_json(&outcomes)).into()))
}

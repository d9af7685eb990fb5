//! Prints a statement's rows.

use std::io::{BufWriter, Write};

use anyhow::{Result, ensure};
use tidewell_hrana::{StmtResult, Value};
use tokio_util::sync::CancellationToken;
use unicode_width::UnicodeWidthStr;

use crate::cli::print::{align, printable};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Mode {
    Table,
    Json,
    Csv,
}

pub fn print(result: &StmtResult, mode: Mode, interrupt: &CancellationToken) -> Result<()> {
    if result.cols.is_empty() {
        return Ok(());
    }
    let names: Vec<&str> = result.cols.iter().map(|col| col.name.as_deref().unwrap_or_default()).collect();
    let lines = match mode {
        Mode::Table => table(&names, &result.rows),
        Mode::Json => vec![json(&names, &result.rows)],
        Mode::Csv => csv(&names, &result.rows),
    };
    let mut out = BufWriter::new(std::io::stdout().lock());
    for line in lines.iter().flat_map(|text| text.split('\n')) {
        ensure!(!interrupt.is_cancelled(), "interrupted while printing; the statement itself has run");
        writeln!(out, "{line}")?;
    }
    Ok(out.flush()?)
}

fn plain(value: &Value) -> String {
    match value {
        Value::Null => "NULL".into(),
        Value::Integer(integer) => integer.to_string(),
        Value::Float(float) if float.is_infinite() => if *float > 0.0 { "1e999" } else { "-1e999" }.into(),
        Value::Float(float) => format!("{float:?}"),
        Value::Text(text) => text.clone(),
        Value::Blob(blob) => {
            format!("x'{}'", data_encoding::HEXLOWER.encode(blob))
        }
    }
}

fn table(names: &[&str], rows: &[Vec<Value>]) -> Vec<String> {
    let mut cells = vec![names.iter().map(|name| printable(name)).collect::<Vec<_>>()];
    cells.extend(rows.iter().map(|row| row.iter().map(|value| printable(&plain(value))).collect()));
    let column_width = |at: usize| cells.iter().map(|row| row[at].width()).max().unwrap_or(0);
    let rule: Vec<_> = (0..names.len()).map(|at| "─".repeat(column_width(at))).collect();
    let is_number = |value: &Value| matches!(value, Value::Null | Value::Integer(_) | Value::Float(_));
    let numeric: Vec<_> = (0..names.len()).map(|at| rows.iter().all(|row| is_number(&row[at]))).collect();
    let mut lines = align(&cells, " │", |at| numeric[at]);
    lines.insert(1, rule.join("─┼─"));
    lines
}

/// Written by hand, to keep the order of columns, and names that repeat.
fn json(names: &[&str], rows: &[Vec<Value>]) -> String {
    let quote = |text: &str| serde_json::Value::from(text).to_string();
    let field = |(name, value): (&&str, &Value)| match value {
        Value::Null => format!("{}:null", quote(name)),
        Value::Integer(_) | Value::Float(_) => format!("{}:{}", quote(name), plain(value)),
        Value::Text(_) | Value::Blob(_) => format!("{}:{}", quote(name), quote(&plain(value))),
    };
    let object =
        |row: &Vec<Value>| format!("{{{}}}", names.iter().zip(row).map(field).collect::<Vec<_>>().join(","));
    format!("[{}]", rows.iter().map(object).collect::<Vec<_>>().join(",\n"))
}

/// NULL is an empty field, and empty text a quoted one.
fn csv(names: &[&str], rows: &[Vec<Value>]) -> Vec<String> {
    let field = |value: &Value| match (value, plain(value)) {
        (Value::Null, _) => String::new(),
        (_, text) if text.is_empty() || text.contains([',', '"', '\n', '\r']) => {
            format!("\"{}\"", text.replace('"', "\"\""))
        }
        (_, text) => text,
    };
    let header: Vec<Value> = names.iter().map(|&name| name.into()).collect();
    [&header].into_iter().chain(rows).map(|row| row.iter().map(field).collect::<Vec<_>>().join(",")).collect()
}

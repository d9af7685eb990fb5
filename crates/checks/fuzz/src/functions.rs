//! The functions that the engine replaces or adds, which must agree with SQLite's own, bit for bit.
//!
//! The input picks an encoding, and then calls with three arguments each. `run` builds SQLite with its math functions, so that
//! there are originals to compare with.

use arbitrary::Unstructured;
use rusqlite::Connection;
use rusqlite::types::Value as Plain;
use tidewell_hrana::{Stmt, Value};
use tidewell_streams::Session;

use crate::host::Client;
use crate::{block_on, open, sample};

const ENCODINGS: [&str; 3] = ["UTF-8", "UTF-16le", "UTF-16be"];
const CALLS: [&str; 15] = [
    "instr(A, B)",
    "replace(A, B, C)",
    "trim(A, B)",
    "ltrim(A, B)",
    "rtrim(A, B)",
    "unhex(A, B)",
    "like(A, B)",
    "like(A, B, C)",
    "glob(A, B)",
    "json_array(json_patch(A, B))",
    "jsonb_patch(A, B)",
    "json_patch(jsonb(A), jsonb(B))",
    "regexp(A, B)",
    "length(randomblob(A % 100000))",
    "pi()",
];
const UNARY: &str = "acos acosh asin asinh atan atanh ceil ceiling cos cosh degrees exp floor ln log log10 log2 \
    radians sin sinh sqrt tan tanh trunc";
const BINARY: &str = "atan2 log mod pow power";
const TEXT_INDEXES: [&str; 5] =
    ["tokenize = porter", "tokenize = trigram", "detail = column", "detail = none", "columnsize = 0"];

pub fn check(input: &[u8]) {
    _ = block_on(compare(&mut Unstructured::new(input)));
}

async fn compare(input: &mut Unstructured<'_>) -> arbitrary::Result<()> {
    let mut plain =
        sample::plain(&format!("PRAGMA encoding = '{}'; CREATE TABLE t (x)", input.choose(&ENCODINGS)?));
    let mut pair = Pair { ours: open(&sample::file_of(&mut plain)).stream(), plain };
    while !input.is_empty() {
        compare_call(&mut pair, input).await?;
    }
    Ok(())
}

async fn compare_call(pair: &mut Pair, input: &mut Unstructured<'_>) -> arbitrary::Result<()> {
    let mut name = |names: &str| input.choose_iter(names.split(' ').collect::<Vec<_>>()).map(str::to_owned);
    let (unary, binary) = (name(UNARY)?, name(BINARY)?);
    let (kind, choice) = (input.int_in_range(0..=3)?, input.arbitrary::<u8>()?);
    let mut arguments = Vec::new();
    for _ in 0..3 {
        arguments.push(argument(input)?);
    }
    let call = match kind {
        0 => format!("{unary}(A)"),
        1 => format!("{binary}(A, B)"),
        2 => CALLS[usize::from(choice) % CALLS.len()].to_owned(),
        _ => {
            let options = TEXT_INDEXES[usize::from(choice) % TEXT_INDEXES.len()];
            pair.agree("DROP TABLE IF EXISTS f", &arguments).await;
            pair.agree(&format!("CREATE VIRTUAL TABLE f USING fts5 (a, b, {options})"), &arguments).await;
            pair.agree("INSERT INTO f VALUES (A, B), (B, A)", &arguments).await;
            let (column, length) = (input.int_in_range(-1..=2)?, input.int_in_range(0..=70)?);
            format!(
                "(SELECT group_concat(s) FROM (SELECT snippet(f, {column}, '[', ']', '…', {length}) AS s FROM f (C) LIMIT 2))"
            )
        }
    };
    // A text's bytes, since the engine mends what isn't UTF-8 on the way out.
    let exact = "typeof(v), iif(typeof(v) = 'text', hex(v), v)";
    pair.agree(&format!("WITH r (v) AS MATERIALIZED (SELECT {call}) SELECT {exact} FROM r"), &arguments)
        .await;
    Ok(())
}

/// A value, and whether SQL is to take it as text. Only so can a text have any bytes.
fn argument(input: &mut Unstructured<'_>) -> arbitrary::Result<(Plain, bool)> {
    let kind = input.int_in_range(0..=7)?;
    let mut bytes = || {
        let length = input.arbitrary::<u8>()?;
        input.bytes(input.len().min(length.into()))
    };
    Ok(match kind {
        0 => (Plain::Null, false),
        1 => (Plain::Blob(bytes()?.into()), false),
        2 => (Plain::Blob(bytes()?.into()), true),
        3 | 4 => (Plain::Text(String::from_utf8_lossy(bytes()?).into()), false),
        5 => (Plain::Integer(input.arbitrary()?), false),
        6 => (Plain::Real(input.arbitrary()?), false),
        _ => (Plain::Real(f64::from(input.arbitrary::<i16>()?) / 1024.0), false),
    })
}

struct Pair {
    ours: Session,
    plain: Connection,
}

impl Pair {
    /// `A`, `B` and `C` stand for the arguments.
    async fn agree(&mut self, sql: &str, arguments: &[(Plain, bool)]) {
        let mut values = Vec::new();
        let pieces = sql.split_inclusive(['(', ')', ',', ' ']).map(|piece| {
            let (word, mark) = piece.split_at(piece.floor_char_boundary(piece.len() - 1));
            let Some(index) = ["A", "B", "C"].iter().position(|name| *name == word) else {
                return piece.into();
            };
            let (value, is_text) = &arguments[index];
            values.push(value);
            format!("{}{mark}", if *is_text { "CAST(? AS TEXT)" } else { "?" })
        });
        let sql: String = pieces.collect();
        let stmt = Stmt::new(&sql).with_args(values.iter().copied().map(converted));
        let ours = self.ours.run(stmt).await.map(|result| result.rows.concat()).map_err(|error| error.code);
        let Ok(mut statement) = self.plain.prepare(&sql) else { return };
        let columns = statement.column_count();
        let rows = statement.query_map(rusqlite::params_from_iter(&values), |row| {
            (0..columns).map(|column| Ok(converted(&row.get(column)?))).collect::<Result<Vec<_>, _>>()
        });
        let theirs = rows.and_then(Iterator::collect::<Result<Vec<_>, _>>).map(|rows| rows.concat());
        if ours.as_ref().is_err_and(|code| code == tidewell_hrana::code::SQLITE_INTERRUPT) {
            return;
        }
        // As text, where zero and minus zero differ.
        let (ours, theirs) = (format!("{:?}", ours.ok()), format!("{:?}", theirs.ok()));
        assert_eq!(ours, theirs, "{sql} with {values:x?}");
    }
}

fn converted(value: &Plain) -> Value {
    match value {
        Plain::Null => Value::Null,
        Plain::Integer(integer) => Value::Integer(*integer),
        Plain::Real(real) => Value::Float(*real),
        Plain::Text(text) => Value::Text(text.clone()),
        Plain::Blob(blob) => Value::Blob(blob.clone()),
    }
}

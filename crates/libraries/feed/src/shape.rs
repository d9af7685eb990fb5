//! Writes the changes of some rows and columns of a table as the messages of Electric's protocol. `docs/screens.md`
//! describes them, and `journal/decisions/clients/shapes.md` has the invariants.

use std::borrow::Cow;
use std::fmt::Write as _;
use std::io::Write;
use std::time::{Duration, Instant};

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewell_core::{Position, Timestamp};
use tidewell_sql_text::{quoted, tokens};
use tidewell_transfer::{confine, is_abandoned};

use crate::extent::{is_known_by_values, is_text};
use crate::filter::{Condition, Filter, scratch};
use crate::history::Error;
use crate::json::PLAIN_INTEGER_MAX;
use crate::rows::Rows;
use crate::table::{Row, Table};
use crate::value::Value;

/// For the filters of one answer.
const TIME_MAX: Duration = Duration::from_secs(10);
/// A filter that goes through fewer bytes takes about as long as reading a full answer's rows, at most.
const CHEAP_WORK_MAX: usize = 1 << 27;
const MEMORY_BYTES_MAX: u64 = 64 << 20;
/// A value that isn't plain text is held as a text, and as JSON, whose buffer is copied as it grows.
const COPIES_OF_A_VALUE: usize = 3;
/// The schema is sent as a header. Beside the others, this much fits in the 4 KiB that nginx takes by default.
const USUAL_SCHEMA_BYTES_MAX: usize = 2 << 10;
/// The same for the 16 KiB of Node.js.
const SCHEMA_BYTES_MAX: usize = 14 << 10;

/// Some rows and columns of a table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Selection {
    pub table: String,
    #[serde(rename = "where")]
    pub filter: Option<String>,
    #[serde(default)]
    pub params: Vec<serde_json::Value>,
    /// Absent for all of them.
    pub columns: Option<Vec<String>>,
}

#[derive(Serialize)]
pub struct Shape {
    /// What the token opens. The client's own filter and columns can only narrow that.
    pub allowed: Selection,
    pub asked: Selection,
    /// Updates and deletions have whole rows.
    pub has_whole_rows: bool,
}

pub struct Messages<T = Vec<u8>> {
    /// The time of the first change to a row that the token opens, even if the client's filter leaves that out or fails on it.
    pub first_at: Option<Timestamp>,
    /// Each has a comma after it. A transaction's deletions come before its other messages.
    pub json: Result<T, Error>,
    /// The byte at which the last transaction's deletions end, and where any more of them belong.
    pub deletions_end: usize,
    /// The columns' types, in JSON that has only ASCII.
    pub schema: String,
}

/// Names that may each be in quotes, with a separator between them.
pub fn identifiers(list: &str, separator: &str) -> Vec<String> {
    let mut names = vec![None::<(usize, String)>];
    for token in tokens(list) {
        match names.last_mut().expect("it starts with one") {
            _ if token.is(separator) => names.push(None),
            Some((start, name)) => *name = list[*start..token.end()].into(),
            last => *last = Some((token.start, token.name())),
        }
    }
    names.into_iter().map(|it| it.unwrap_or_default().1).collect()
}

impl Selection {
    fn condition(&self) -> Option<Condition<'_>> {
        self.filter.as_deref().map(|sql| Condition { sql, params: &self.params })
    }

    /// Its columns among those, in the table's order.
    fn columns_among(&self, table: &Table, those: &[usize]) -> Result<Vec<usize>, Error> {
        let Some(names) = &self.columns else { return Ok(those.into()) };
        let is = |column: usize, name: &String| table.columns[column].name.eq_ignore_ascii_case(name);
        if let Some(name) = names.iter().find(|name| !those.iter().any(|&it| is(it, name))) {
            return Err(Error::Shape(format!("the shape has no column {name:?}")));
        }
        let chosen =
            Vec::from_iter(those.iter().copied().filter(|&it| names.iter().any(|name| is(it, name))));
        match chosen.is_empty() || table.key.iter().any(|it| !chosen.contains(it)) {
            true => Err(Error::Shape("a shape needs some columns, and the primary key's among them".into())),
            false => Ok(chosen),
        }
    }
}

impl Shape {
    /// Whether the client's own filter may take long on these rows. The token's was written by the team.
    pub fn is_costly(&self, rows: &Rows) -> bool {
        let count = rows.changes.iter().flat_map(|change| &change.rows).flatten().count();
        self.asked.condition().is_some_and(|it| it.work(count, rows.bytes) > CHEAP_WORK_MAX)
    }

    fn json_bytes_max(&self, Rows { extent, .. }: &Rows) -> usize {
        extent.messages + usize::from(self.has_whole_rows) * extent.old_values
    }

    /// The most memory that its [messages](Self::messages) take while they are made, beside SQLite's.
    pub fn bytes_for(&self, rows: &Rows) -> usize {
        self.json_bytes_max(rows) + COPIES_OF_A_VALUE * rows.extent.copied
    }

    /// It blocks.
    pub fn messages(&self, rows: &Rows) -> Messages {
        let mut messages =
            Messages { first_at: None, json: Ok(Vec::new()), deletions_end: 0, schema: String::new() };
        // SQLite holds a row a few times over.
        let bytes_max = MEMORY_BYTES_MAX + 4 * rows.bytes as u64;
        let json = confine(bytes_max, || self.write(rows, &mut messages));
        Messages { json: json.unwrap_or_else(|crowded| Err(crowded.into())), ..messages }
    }

    /// Gives the JSON, and fills in the rest of the messages.
    fn write(&self, rows: &Rows, messages: &mut Messages) -> Result<Vec<u8>, Error> {
        let table = rows.table.as_deref().ok_or_else(|| {
            Error::Shape(format!(
                "there is no table {:?}, and a view or a virtual table has no shape",
                self.asked.table
            ))
        })?;
        let (all, deadline) = (Vec::from_iter(0..table.columns.len()), Instant::now() + TIME_MAX);
        let allowed = self.allowed.columns_among(table, &all)?;
        let columns = self.asked.columns_among(table, &allowed)?;
        messages.schema = schema_of(table, &columns)?;
        let open = |selection: &Selection, visible| {
            selection.filter.as_ref().map(|_| scratch(table, visible, rows.conventions, deadline))
        };
        let mut scratches =
            [open(&self.allowed, &all).transpose()?, open(&self.asked, &allowed).transpose()?];
        let mut filters = Vec::new();
        for (scratch, selection) in scratches.iter_mut().zip([&self.allowed, &self.asked]) {
            let filter = scratch.as_mut().zip(selection.condition());
            filters
                .push(filter.map(|(scratch, condition)| Filter::new(scratch, table, condition)).transpose()?);
        }
        let prefix = format!("\"public\".{}", quoted(&table.name));
        // What stays unused is never touched.
        let json = Vec::with_capacity(self.json_bytes_max(rows));
        let mut writer = Writer { json, table, columns, prefix, has_whole_rows: self.has_whole_rows };
        for transaction in rows.changes.chunk_by(|a, b| a.position == b.position) {
            // A snapshot's rows belong to no transaction.
            let position = Some(transaction[0].position).filter(|it| rows.snapshot != Some(*it));
            // What a client knows a row by may have been another row's, so it is freed first.
            let mut arrivals = Vec::new();
            for change in transaction.iter().take_while(|_| !is_abandoned()) {
                let mut pair = change.rows.each_ref().map(Option::as_ref);
                for (number, filter) in filters.iter_mut().enumerate() {
                    let narrowed = filter.as_mut().map_or(Ok(()), |filter| narrow(&mut pair, filter));
                    if number == 0 && pair.iter().any(Option::is_some) {
                        messages.first_at.get_or_insert(change.committed_at);
                    }
                    narrowed.map_err(|error| if position.is_some() { Error::PastRow } else { error })?;
                }
                match pair {
                    [Some(before), Some(after)] if writer.shows_alike(before, after) => {}
                    [Some(before), after] if after.is_none() || is_known_by_values(table, before) => {
                        writer.message("delete", before, Some(before), position);
                        arrivals.extend(after.map(|after| (after, None)));
                    }
                    [before, after] => arrivals.extend(after.map(|after| (after, before))),
                }
            }
            messages.deletions_end = writer.json.len();
            for (row, before) in arrivals {
                writer.message(if before.is_some() { "update" } else { "insert" }, row, before, position);
            }
        }
        Ok(writer.json)
    }
}

fn narrow(pair: &mut [Option<&Row<'_>>; 2], filter: &mut Filter<'_>) -> Result<(), Error> {
    for row in pair {
        if !row.map_or(Ok(true), |row| filter.passes(row))? {
            *row = None;
        }
    }
    Ok(())
}

/// A client passes on the values of a column that it doesn't know as texts, so a wide table's can be left out.
fn schema_of(table: &Table, columns: &[usize]) -> Result<String, Error> {
    let whole = describe(table, columns.iter());
    if whole.len() <= USUAL_SCHEMA_BYTES_MAX {
        return Ok(whole);
    }
    let needed =
        describe(table, columns.iter().filter(|it| !is_text(&table.columns[**it]) || table.key.contains(it)));
    if needed.len() > SCHEMA_BYTES_MAX {
        return Err(Error::Shape(format!(
            "the shape's columns take {} bytes in the header electric-schema, which may have {SCHEMA_BYTES_MAX}: \
             choose fewer with `columns`",
            needed.len()
        )));
    }
    Ok(needed)
}

fn describe<'a>(table: &Table, columns: impl Iterator<Item = &'a usize>) -> String {
    let describe = |&number: &usize| {
        let column = &table.columns[number];
        let mut about = json!({"type": if is_text(column) { "text" } else { "json" }});
        table.key.iter().position(|it| *it == number).inspect(|index| about["pk_index"] = (*index).into());
        (column.name.clone(), about)
    };
    let text = serde_json::Value::from_iter(columns.map(describe)).to_string();
    let escape = |unit: u16| match char::from_u32(unit.into()) {
        Some(plain @ ' '..='~') => plain.to_string(),
        _ => format!("\\u{unit:04x}"),
    };
    text.encode_utf16().map(escape).collect()
}

/// The value's text, and whether that is a number in JSON. Absent for null.
fn text_of<'a>(value: &'a Value<'_>) -> Option<(Cow<'a, str>, bool)> {
    Some(match *value {
        Value::Null => return None,
        Value::Integer(integer) => (integer.to_string().into(), integer.unsigned_abs() <= PLAIN_INTEGER_MAX),
        Value::Real(bits) => match f64::from_bits(bits) {
            f64::INFINITY => ("1e999".into(), true),
            f64::NEG_INFINITY => ("-1e999".into(), true),
            real => (json!(real).to_string().into(), true),
        },
        Value::Text(ref bytes) if let Ok(text) = str::from_utf8(bytes) => (text.into(), false),
        Value::Text(ref bytes) | Value::Blob(ref bytes) => {
            let mut text = String::from("\\x");
            HEXLOWER.encode_append(bytes, &mut text);
            (text.into(), false)
        }
    })
}

struct Writer<'a> {
    json: Vec<u8>,
    table: &'a Table,
    columns: Vec<usize>,
    /// Of each key.
    prefix: String,
    has_whole_rows: bool,
}

impl Writer<'_> {
    fn plain(&mut self, value: impl Serialize) {
        serde_json::to_writer(&mut self.json, &value).expect("it is written to memory");
    }

    fn shows_alike(&self, a: &Row<'_>, b: &Row<'_>) -> bool {
        self.columns.iter().all(|&column| a.values[column] == b.values[column])
    }

    /// `before` is the row as the client has it.
    fn message(
        &mut self,
        operation: &str,
        row: &Row<'_>,
        before: Option<&Row<'_>>,
        position: Option<Position>,
    ) {
        let differs =
            |column: usize| before.is_some_and(|before| before.values[column] != row.values[column]);
        let table = self.table;
        self.json.extend(br#"{"key":"#);
        self.plain(self.key(row));
        let is_whole = self.has_whole_rows || before.is_none() || is_known_by_values(table, row);
        self.object("value", row, |column| is_whole || table.key.contains(&column) || differs(column));
        if let Some(before) = before.filter(|_| self.has_whole_rows && operation == "update") {
            self.object("old_value", before, differs);
        }
        self.json.extend(br#","headers":{"operation":"#);
        self.plain(operation);
        self.json.extend(br#","relation":"#);
        self.plain(["public", &table.name]);
        if let Some(Position(position)) = position {
            write!(self.json, r#","lsn":"{position}","txids":[{position}]"#)
                .expect("it is written to memory");
        }
        self.json.extend(b"}},");
    }

    /// It differs for any two rows, so it marks a value that another kind of value could be written like.
    fn key(&self, row: &Row<'_>) -> String {
        let mut key = self.prefix.clone();
        if let Some(rowid) = self.table.rowid_as_key(row) {
            return format!("{key}/{rowid}");
        }
        for &column in &self.table.key {
            let mark = match &row.values[column] {
                Value::Integer(_) | Value::Real(_) if self.table.columns[column].affinity == "BLOB" => "n",
                Value::Real(_) => "r",
                Value::Blob(_) => "b",
                Value::Text(bytes) if str::from_utf8(bytes).is_err() => "t",
                _ => "",
            };
            let text = text_of(&row.values[column]).unwrap_or_default().0;
            write!(key, "/{mark}{}", quoted(&text)).expect("it is written to memory");
        }
        key
    }

    fn object(&mut self, name: &str, row: &Row<'_>, is_wanted: impl Fn(usize) -> bool) {
        write!(self.json, r#","{name}":{{"#).expect("it is written to memory");
        for index in 0..self.columns.len() {
            let (table, column) = (self.table, self.columns[index]);
            if !is_wanted(column) {
                continue;
            }
            self.json.extend((self.json.last() != Some(&b'{')).then_some(b','));
            self.plain(&table.columns[column].name);
            self.json.push(b':');
            match text_of(&row.values[column]) {
                Some((text, false)) if !is_text(&table.columns[column]) => {
                    self.plain(serde_json::to_string(&text).expect("it is written to memory"))
                }
                text => self.plain(text.map(|it| it.0)),
            }
        }
        self.json.push(b'}');
    }
}

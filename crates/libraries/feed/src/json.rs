//! Writes transactions as clients get them. `docs/changes.md` describes the form.

use std::io::Write;

use base64::display::Base64Display;
use base64::engine::general_purpose::STANDARD;
use serde::Serialize;
use tidewell_core::{Position, Timestamp};

use crate::read::{Change, Sink};
use crate::table::{Row, Table};
use crate::value::{Value, escaped_bytes};

/// No change is added to an answer of this size.
pub const BYTES_MAX: usize = 4 << 20;
/// JavaScript reads any larger number as the nearest real.
pub const PLAIN_INTEGER_MAX: u64 = (1 << 53) - 1;

/// The elements of a JSON array, without its brackets.
pub struct Transactions {
    pub json: Vec<u8>,
    /// When the first was committed.
    pub first_at: Option<Timestamp>,
    changes_left: usize,
    /// Stands in for the time of a state that no commit has made.
    made_at: Timestamp,
    /// The last time that was written, and its text.
    time: (Timestamp, String),
}

impl Transactions {
    pub fn new(changes_max: usize, made_at: Timestamp) -> Self {
        Self {
            json: Vec::new(),
            first_at: None,
            changes_left: changes_max,
            made_at,
            time: Default::default(),
        }
    }

    fn raw(&mut self, text: &str) {
        self.json.extend_from_slice(text.as_bytes());
    }

    /// Due before each element of an array or an object.
    fn comma(&mut self) {
        if !matches!(self.json.last(), None | Some(b'[' | b'{')) {
            self.json.push(b',');
        }
    }

    fn plain(&mut self, value: impl Serialize) {
        serde_json::to_writer(&mut self.json, &value).expect("it is written to memory");
    }

    fn value(&mut self, value: &Value<'_>) {
        let written = match *value {
            Value::Null => return self.raw("null"),
            Value::Integer(integer) if integer.unsigned_abs() <= PLAIN_INTEGER_MAX => {
                return self.plain(integer);
            }
            Value::Integer(integer) => write!(self.json, r#"{{"type":"integer","value":"{integer}"}}"#),
            Value::Real(bits) => match f64::from_bits(bits) {
                f64::INFINITY => return self.raw("1e999"),
                f64::NEG_INFINITY => return self.raw("-1e999"),
                real => return self.plain(real),
            },
            Value::Text(ref bytes) if let Ok(text) = str::from_utf8(bytes) => return self.plain(text),
            Value::Text(ref bytes) | Value::Blob(ref bytes) => {
                write!(self.json, r#"{{"type":"blob","base64":"{}"}}"#, Base64Display::new(bytes, &STANDARD))
            }
        };
        written.expect("it is written to memory");
    }

    fn object(&mut self, name: &str, table: &Table, row: &Row<'_>, columns: impl Iterator<Item = usize>) {
        self.raw(name);
        for column in columns {
            self.comma();
            self.plain(&table.columns[column].name);
            self.raw(":");
            self.value(&row.values[column]);
        }
        self.raw("}");
    }
}

impl Sink for Transactions {
    fn is_full(&self) -> bool {
        self.changes_left == 0 || self.json.len() >= BYTES_MAX
    }

    fn begin(&mut self, position: Position, committed_at: Timestamp) {
        self.first_at.get_or_insert(committed_at);
        let time = if committed_at.0 == 0 { self.made_at } else { committed_at };
        if self.time.0 != time || self.time.1.is_empty() {
            let exact = jiff::Timestamp::from_millisecond(time.0 as i64).unwrap_or(jiff::Timestamp::MAX);
            self.time = (time, format!(r#","committed_at":"{exact:.3}","changes":["#));
        }
        self.comma();
        self.raw(r#"{"position":"#);
        self.plain(position.0);
        self.json.extend_from_slice(self.time.1.as_bytes());
    }

    fn bytes_for(&self, table: &Table, change: &Change<'_>) -> usize {
        let bytes = |value: &Value<'_>| {
            value.as_str().map_or(value.bytes().div_ceil(3) * 4, |text| escaped_bytes(text.as_bytes()))
        };
        let rows = change.rows().into_iter().flatten();
        let key = rows.clone().last().into_iter().flat_map(|row| table.key.iter().map(|&it| &row.values[it]));
        // The names come in the key and in each row.
        3 * table.framing_bytes + key.chain(rows.flat_map(|row| &row.values)).map(bytes).sum::<usize>()
    }

    fn reserve(&mut self, bytes: usize) {
        // Room to spare is never touched, but outgrowing a long answer would copy it.
        self.json.reserve_exact(bytes + BYTES_MAX.saturating_sub(self.json.len()));
    }

    fn change(&mut self, table: &Table, change: Change<'_>) {
        self.changes_left -= 1;
        let (op, before, after) = match change {
            Change::Drop | Change::Empty => ("t", None, None),
            Change::Resend(row) => ("r", None, Some(row)),
            Change::Create(row) => ("c", None, Some(row)),
            Change::Update { before, after } => ("u", Some(before), Some(after)),
            Change::Delete(row) => ("d", Some(row), None),
        };
        self.comma();
        [r#"{"op":""#, op, r#"","source":{"table":"#].into_iter().for_each(|it| self.raw(it));
        self.plain(&table.name);
        self.raw("}");
        match after.or(before).map(|row| (row, table.rowid_as_key(row))) {
            Some((row, None)) => self.object(r#","key":{"#, table, row, table.key.iter().copied()),
            Some((_, Some(rowid))) => {
                // Or it would be the key of the row whose column holds that number.
                let is_taken = matches!(table.key[..], [only] if table.columns[only].name == "rowid");
                self.raw(if is_taken { r#","key":{"rowid":null,"_rowid_":"# } else { r#","key":{"rowid":"# });
                self.value(&Value::Integer(rowid));
                self.raw("}");
            }
            None => {
                self.raw(r#","columns":"#);
                let names = || Vec::from_iter(table.columns.iter().map(|it| &it.name));
                self.plain(matches!(change, Change::Empty).then(names));
            }
        }
        for (name, row) in [(r#","before":{"#, before), (r#","after":{"#, after)] {
            row.inspect(|row| self.object(name, table, row, 0..table.columns.len()));
        }
        self.raw("}");
    }

    fn end(&mut self, is_complete: bool) {
        self.raw(if is_complete { r#"],"complete":true}"# } else { r#"],"complete":false}"# });
    }
}

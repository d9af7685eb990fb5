//! A dump's text, written out a part at a time.
//!
//! It can be far longer than the rows that it is made from, since each repeats its table's and columns' names. So it
//! waits here as pieces, which share those names and have their values still unescaped.

use std::collections::VecDeque;
use std::io::Write;

use bytes::Bytes;
use tidewell_hrana::Value;

/// A part's last piece may take it to twice this.
const PART_BYTES: usize = 256 << 10;

#[derive(Clone, Copy)]
enum Form {
    Plain,
    InQuotes,
    Hex,
}

#[derive(Default)]
pub struct DumpText(VecDeque<(Bytes, Form)>);

impl DumpText {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, text: impl Into<Bytes>) {
        self.push_as(text.into(), Form::Plain);
    }

    fn push_as(&mut self, piece: Bytes, form: Form) {
        if !piece.is_empty() {
            self.0.push_back((piece, form));
        }
    }

    pub fn push_literal(&mut self, value: Value) {
        let (before, inside, form, after) = match value {
            Value::Blob(bytes) => ("X'", bytes, Form::Hex, "'"),
            // A shell would end the statement at a NUL, and drop a carriage return.
            Value::Text(text) if text.contains(['\0', '\r']) => {
                ("CAST(X'", text.into(), Form::Hex, "' AS TEXT)")
            }
            Value::Text(text) => ("'", text.into(), Form::InQuotes, "'"),
            Value::Null => return self.push("NULL"),
            Value::Integer(integer) => return self.push(integer.to_string()),
            Value::Float(float) if float.is_infinite() => {
                return self.push(format!("{}e999", float.signum()));
            }
            Value::Float(float) => return self.push(format!("{float:?}")),
        };
        self.push(before);
        self.push_as(inside.into(), form);
        self.push(after);
    }

    pub fn take_part(&mut self) -> Vec<u8> {
        let mut part = Vec::new();
        while part.len() < PART_BYTES
            && let Some((piece, form)) = self.0.front_mut()
        {
            let start = piece.split_to(piece.len().min(PART_BYTES - part.len()));
            match form {
                Form::Plain => part.extend_from_slice(&start),
                Form::InQuotes => {
                    for run in start.split_inclusive(|byte| *byte == b'\'') {
                        part.extend_from_slice(run);
                        part.extend(run.last().filter(|byte| **byte == b'\''));
                    }
                }
                Form::Hex => {
                    start.iter().for_each(|byte| write!(part, "{byte:02x}").expect("a vector can grow"))
                }
            }
            if piece.is_empty() {
                self.0.pop_front();
            }
        }
        part
    }
}

#[test]
fn long_literals_come_whole_in_short_parts() {
    let (mut text, mut parts) = (DumpText::default(), Vec::new());
    text.push_literal(Value::Text("é''x".repeat(PART_BYTES)));
    text.push_literal(Value::Blob(vec![0x1f; 3 * PART_BYTES]));
    while !text.is_empty() {
        parts.push(text.take_part());
    }
    assert!(parts.iter().all(|part| (1..=2 * PART_BYTES).contains(&part.len())));
    let expected = format!("'{}'X'{}'", "é''''x".repeat(PART_BYTES), "1f".repeat(3 * PART_BYTES));
    assert!(parts.concat() == expected.as_bytes());
}

//! The protobuf encoding. Its messages mostly just hold one another, so a nested one is named by its path of tags.

use anyhow::{Context, Result, bail};
use prost::encoding::{self, DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tokio_tungstenite::tungstenite::Message;

use super::Codec;
use crate::client::{Outcome, Statement, Value};

pub struct Protobuf;

fn nest(path: &[u32], message: Vec<u8>) -> Vec<u8> {
    path.iter().rev().fold(message, |inner, tag| {
        let mut outer = Vec::with_capacity(inner.len() + 8);
        encoding::bytes::encode(*tag, &inner, &mut outer);
        outer
    })
}

/// A message whose first field is `id`.
fn numbered(id: u32, rest: Vec<u8>) -> Vec<u8> {
    let mut message = Vec::new();
    encoding::uint32::encode(1, &id, &mut message);
    [message, rest].concat()
}

fn stmt(statement: &Statement) -> Vec<u8> {
    let mut message = nest(&[1], statement.sql.as_bytes().into());
    for argument in &statement.args {
        let mut value = Vec::new();
        match argument {
            Value::Null => value = nest(&[1], value),
            Value::Integer(number) => encoding::sint64::encode(2, number, &mut value),
            Value::Text(text) => encoding::string::encode(4, text, &mut value),
            Value::Blob(bytes) => encoding::bytes::encode(5, bytes, &mut value),
        }
        encoding::bytes::encode(3, &value, &mut message);
    }
    message
}

fn delimited<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8]> {
    let length = decode_varint(bytes)?;
    bytes.split_off(..length as usize).context("a message is cut short")
}

/// Visits the bytes of every field at the end of `path`.
fn each(mut message: &[u8], path: &[u32], visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
    let Some((wanted, rest)) = path.split_first() else { return visit(message) };
    while !message.is_empty() {
        let (tag, kind) = decode_key(&mut message)?;
        let mut field = message;
        match kind {
            WireType::LengthDelimited => field = delimited(&mut message)?,
            _ => skip_field(kind, tag, &mut message, DecodeContext::default())?,
        }
        if tag == *wanted {
            each(field, rest, visit)?;
        }
    }
    Ok(())
}

fn value(mut message: &[u8]) -> Result<Value> {
    Ok(match decode_key(&mut message)? {
        (2, kind) => {
            let mut number = 0;
            encoding::sint64::merge(kind, &mut number, &mut message, DecodeContext::default())?;
            Value::Integer(number)
        }
        (4, _) => str::from_utf8(delimited(&mut message)?)?.into(),
        (5, _) => Value::Blob(delimited(&mut message)?.into()),
        _ => Value::Null,
    })
}

/// The paths lead to errors' messages, to rows, and to counts of changed rows.
fn read(message: &[u8], [errors, rows, counts]: [&[u32]; 3], outcome: &mut Outcome) -> Result<()> {
    each(message, errors, &mut |text| bail!("{}", String::from_utf8_lossy(text)))?;
    each(message, rows, &mut |values| {
        let row = outcome.rows.push_mut(Vec::new());
        each(values, &[1], &mut |message| value(message).map(|value| row.push(value)))
    })?;
    each(message, counts, &mut |mut count| {
        Ok(decode_varint(&mut count).map(|count| outcome.changed += count)?)
    })
}

impl Codec for Protobuf {
    fn suffix(&self) -> &'static str {
        "-protobuf"
    }

    fn pipeline(&self, statement: &Statement) -> Vec<u8> {
        [nest(&[2, 2, 1], stmt(statement)), nest(&[2, 1], Vec::new())].concat()
    }

    fn cursor(&self, statement: &Statement) -> Vec<u8> {
        nest(&[2, 1, 2], stmt(statement))
    }

    fn hello(&self, token: &str) -> Message {
        nest(&[1, 1], token.into()).into()
    }

    fn on_stream(&self, stream: u32, statement: &Statement) -> [Message; 3] {
        [(2, Vec::new()), (4, nest(&[2], stmt(statement))), (3, Vec::new())]
            .map(|(kind, rest)| nest(&[2], numbered(kind, nest(&[kind], numbered(stream, rest)))).into())
    }

    fn read_pipeline(&self, body: &[u8], outcome: &mut Outcome) -> Result<()> {
        read(body, [&[3, 2, 1], &[3, 1, 2, 1, 2], &[3, 1, 2, 1, 3]], outcome)
    }

    fn read_cursor(&self, mut body: &[u8], outcome: &mut Outcome) -> Result<()> {
        let _baton = delimited(&mut body)?;
        while !body.is_empty() {
            let entry = delimited(&mut body)?;
            each(entry, &[5, 1], &mut |text| bail!("{}", String::from_utf8_lossy(text)))?;
            read(entry, [&[3, 2, 1], &[4], &[2, 1]], outcome)?;
        }
        Ok(())
    }

    fn read_message(&self, message: &[u8], outcome: &mut Outcome) -> Result<()> {
        read(message, [&[4, 2, 1], &[3, 4, 1, 2], &[3, 4, 1, 3]], outcome)
    }
}

//! The values in SQLite's records, and their order in a key.

use std::borrow::Cow;
use std::cmp::Ordering;

use tidewell_sqlite_file::fields;

use crate::history::Error;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    Null,
    Integer(i64),
    /// Its bits, so that only the very same number is equal.
    Real(u64),
    Text(Cow<'a, [u8]>),
    Blob(Cow<'a, [u8]>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Collation {
    Binary,
    NoCase,
    RightTrim,
}

/// Its texts are in the database's encoding.
pub fn values(record: &[u8]) -> Result<Vec<Value<'_>>, Error> {
    let parse = || {
        let (header_bytes, fields) = fields(record)?;
        let (mut body, mut values) = (&record[header_bytes..], Vec::with_capacity(header_bytes));
        for (kind, bytes) in fields {
            values.push(Value::new(kind, body.split_off(..bytes as usize)?));
        }
        Some(values)
    };
    parse().ok_or_else(|| Error::Damaged("it has a malformed row".into()))
}

/// The most that a text takes in a string of JSON.
pub fn escaped_bytes(text: &[u8]) -> usize {
    let bytes = |byte: &u8| match byte {
        b'"' | b'\\' | b'\n' | b'\r' | b'\t' => 2,
        ..b' ' => 6,
        _ => 1,
    };
    text.iter().map(bytes).sum()
}

impl<'a> Value<'a> {
    fn new(kind: u64, bytes: &'a [u8]) -> Self {
        let number = |sign| bytes.iter().fold(sign, |value: i64, &byte| value << 8 | i64::from(byte));
        match kind {
            1..=6 => Self::Integer(number(-i64::from(bytes[0] >> 7))),
            7 if !f64::from_bits(number(0) as u64).is_nan() => Self::Real(number(0) as u64),
            8 | 9 => Self::Integer(kind as i64 - 8),
            ..12 => Self::Null,
            _ if kind.is_multiple_of(2) => Self::Blob(bytes.into()),
            _ => Self::Text(bytes.into()),
        }
    }

    /// Those of a text or a blob.
    pub(crate) fn bytes(&self) -> usize {
        if let Self::Text(bytes) | Self::Blob(bytes) = self { bytes.len() } else { 0 }
    }

    /// Its text, unless it is none, or isn't UTF-8.
    pub(crate) fn as_str(&self) -> Option<&str> {
        if let Self::Text(bytes) = self { str::from_utf8(bytes).ok() } else { None }
    }

    pub(crate) fn borrowed(&self) -> Value<'_> {
        match self {
            Self::Text(bytes) => Value::Text(Cow::Borrowed(bytes)),
            Self::Blob(bytes) => Value::Blob(Cow::Borrowed(bytes)),
            other => other.clone(),
        }
    }

    pub(crate) fn owned(&self) -> Value<'static> {
        match *self {
            Self::Null => Value::Null,
            Self::Integer(integer) => Value::Integer(integer),
            Self::Real(bits) => Value::Real(bits),
            Self::Text(ref bytes) => Value::Text(bytes.to_vec().into()),
            Self::Blob(ref bytes) => Value::Blob(bytes.to_vec().into()),
        }
    }

    /// `encoding` is as in SQLite's header.
    pub(crate) fn in_utf8(self, encoding: u32) -> Self {
        let (Self::Text(bytes), 2..) = (&self, encoding) else { return self };
        let unit = if encoding == 2 { u16::from_le_bytes } else { u16::from_be_bytes };
        let units = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(unit));
        Self::Text(String::from_utf16_lossy(&units).into_bytes().into())
    }

    pub(crate) fn order(&self, other: &Self, collation: Collation, encoding: u32) -> Ordering {
        // Where the two are close, the real is whole or the integer is small, so one of these is exact.
        let mixed = |integer: i64, real: u64| {
            let real = f64::from_bits(real);
            i128::from(integer).cmp(&(real as i128)).then((integer as f64).total_cmp(&(real + 0.0)))
        };
        let class = |value: &Self| match value {
            Self::Null => 0,
            Self::Integer(_) | Self::Real(_) => 1,
            Self::Text(_) => 2,
            Self::Blob(_) => 3,
        };
        match (self, other) {
            (Self::Integer(a), Self::Integer(b)) => a.cmp(b),
            // Adding zero makes the two zeros one.
            (Self::Real(a), Self::Real(b)) => {
                (f64::from_bits(*a) + 0.0).total_cmp(&(f64::from_bits(*b) + 0.0))
            }
            (Self::Integer(a), Self::Real(b)) => mixed(*a, *b),
            (Self::Real(a), Self::Integer(b)) => mixed(*b, *a).reverse(),
            (Self::Text(_), Self::Text(_)) if encoding > 1 && collation != Collation::Binary => {
                self.borrowed().in_utf8(encoding).order(&other.borrowed().in_utf8(encoding), collation, 1)
            }
            (Self::Text(a), Self::Text(b)) => collation.order(a, b),
            (Self::Blob(a), Self::Blob(b)) => a.cmp(b),
            (a, b) => class(a).cmp(&class(b)),
        }
    }
}

impl Collation {
    /// No row can be written under a collation that SQLite lacks, so any order serves for one.
    pub fn named(name: &str) -> Self {
        match &*name.to_ascii_uppercase() {
            "NOCASE" => Self::NoCase,
            "RTRIM" => Self::RightTrim,
            _ => Self::Binary,
        }
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Binary => "BINARY",
            Self::NoCase => "NOCASE",
            Self::RightTrim => "RTRIM",
        }
    }

    fn order(self, a: &[u8], b: &[u8]) -> Ordering {
        let trimmed_length = |text: &[u8]| text.iter().rposition(|&it| it != b' ').map_or(0, |at| at + 1);
        match self {
            Self::Binary => a.cmp(b),
            Self::RightTrim => a[..trimmed_length(a)].cmp(&b[..trimmed_length(b)]),
            Self::NoCase => {
                // SQLite stops at a NUL.
                let mut folded =
                    a.iter().zip(b).map(|(a, b)| (a.to_ascii_lowercase(), b.to_ascii_lowercase()));
                let first = folded.find(|(a, b)| a != b || *a == 0);
                first.map_or(Ordering::Equal, |(a, b)| a.cmp(&b)).then(a.len().cmp(&b.len()))
            }
        }
    }
}

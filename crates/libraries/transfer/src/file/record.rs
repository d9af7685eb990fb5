//! A record's values, and how SQLite orders them.
//!
//! Only the start of a long value is kept, with a checksum of the whole, so a row of any size takes little memory.

use std::borrow::Cow;
use std::cmp::Ordering;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use tidewell_core::fingerprint;
use tidewell_sqlite_file::fields;

use super::{damaged, take_varint};
use crate::Error;

const KEPT_BYTES_MAX: usize = 1024;
/// SQLite's own limit.
const HEADER_BYTES_MAX: u64 = 98_307;

#[derive(Clone, Debug)]
pub enum Value<'a> {
    Null,
    Integer(i64),
    /// Never a whole number that fits an integer, since SQLite may store that either way.
    Real(f64),
    Text(Clipped<'a>),
    Blob(Clipped<'a>),
}

#[derive(Clone, Debug)]
pub struct Clipped<'a> {
    start: Cow<'a, [u8]>,
    bytes: usize,
    /// The [`fingerprint`] of all its bytes, if they are more than `start`.
    checksum: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Collation {
    Binary,
    NoCase,
    RightTrim,
    Unknown,
}

impl<'a> Value<'a> {
    pub fn real(real: f64) -> Self {
        match real {
            real if real.is_nan() => Self::Null,
            real if real.fract() == 0.0 && (i64::MIN as f64..i64::MAX as f64).contains(&real) => {
                Self::Integer(real as i64)
            }
            real => Self::Real(real),
        }
    }

    /// `text` is in the database's encoding.
    pub fn text(text: &'a [u8]) -> Self {
        Self::Text(text.into())
    }

    pub fn blob(blob: &'a [u8]) -> Self {
        Self::Blob(blob.into())
    }

    fn new(kind: u64, content: Clipped<'a>) -> Self {
        let start = &content.start;
        let integer = |sign| start.iter().fold(sign, |value: i64, &byte| value << 8 | i64::from(byte));
        match kind {
            1..=6 => Self::Integer(integer(-i64::from(start[0] >> 7))),
            7 => Self::real(f64::from_bits(integer(0) as u64)),
            8 | 9 => Self::Integer(kind as i64 - 8),
            0 | 10 | 11 => Self::Null,
            _ if kind.is_multiple_of(2) => Self::Blob(content),
            _ => Self::Text(content),
        }
    }

    pub fn hash(&self) -> u64 {
        let of = |Clipped { start, bytes, checksum }: &Clipped| {
            u64::from(checksum.unwrap_or_else(|| fingerprint(start))) << 32 | *bytes as u64
        };
        match self {
            Self::Null => 0x6e75_6c6c_0000_0001,
            Self::Integer(integer) => *integer as u64,
            Self::Real(real) => real.to_bits().rotate_left(7),
            Self::Text(text) => of(text),
            Self::Blob(blob) => !of(blob),
        }
    }

    /// `None` if it takes a collation that we lack, or more of the values than was kept.
    pub fn compare(&self, other: &Self, collation: Collation) -> Option<Ordering> {
        // A real that is close to an integer has a fraction, and so is small enough to compare exactly.
        let mixed = |integer: i64, real: f64| (integer as f64).total_cmp(&real).then(Ordering::Less);
        let class = |value: &Self| match value {
            Self::Null => 0,
            Self::Integer(_) | Self::Real(_) => 1,
            Self::Text(_) => 2,
            Self::Blob(_) => 3,
        };
        Some(match (self, other) {
            (Self::Integer(a), Self::Integer(b)) => a.cmp(b),
            (Self::Real(a), Self::Real(b)) => a.total_cmp(b),
            (Self::Integer(a), Self::Real(b)) => mixed(*a, *b),
            (Self::Real(a), Self::Integer(b)) => mixed(*b, *a).reverse(),
            (Self::Text(a), Self::Text(b)) => a.compare(b, collation)?,
            (Self::Blob(a), Self::Blob(b)) => a.compare(b, Collation::Binary)?,
            (a, b) => class(a).cmp(&class(b)),
        })
    }
}

impl<'a> From<&'a [u8]> for Clipped<'a> {
    fn from(whole: &'a [u8]) -> Self {
        let (start, rest) = whole.split_at(whole.len().min(KEPT_BYTES_MAX));
        let checksum = (!rest.is_empty()).then(|| fingerprint(whole));
        Self { start: start.into(), bytes: whole.len(), checksum }
    }
}

impl Clipped<'_> {
    fn compare(&self, other: &Self, collation: Collation) -> Option<Ordering> {
        let is_clipped = self.bytes.max(other.bytes) > KEPT_BYTES_MAX;
        if is_clipped
            && (self.bytes, self.checksum, &self.start) == (other.bytes, other.checksum, &other.start)
        {
            return Some(Ordering::Equal);
        }
        let (mut a, mut b) = (&*self.start, &*other.start);
        match collation {
            Collation::Binary | Collation::NoCase => {}
            Collation::RightTrim if !is_clipped => {
                [a, b] =
                    [a, b].map(|text| &text[..text.iter().rposition(|&it| it != b' ').map_or(0, |at| at + 1)])
            }
            _ => return (a == b && !is_clipped).then_some(Ordering::Equal),
        }
        let shared = a.len().min(b.len());
        let order = if collation == Collation::NoCase {
            // SQLite stops at a NUL.
            let folded = a.iter().zip(b).map(|(a, b)| (a.to_ascii_lowercase(), b.to_ascii_lowercase()));
            { folded }.find(|(a, b)| a != b || *a == 0).map_or(Ordering::Equal, |(a, b)| a.cmp(&b))
        } else {
            a[..shared].cmp(&b[..shared])
        };
        (order.is_ne() || shared < KEPT_BYTES_MAX).then(|| order.then(a.len().cmp(&b.len())))
    }
}

fn malformed() -> Error {
    damaged("it has a malformed row")
}

/// The values of a record that is all on its page.
pub fn values(record: &[u8]) -> Result<Vec<Value<'_>>, Error> {
    let (header_bytes, fields) = fields(record).ok_or_else(malformed)?;
    let mut body = &record[header_bytes..];
    let value = |(kind, bytes)| Some(Value::new(kind, body.split_off(..bytes as usize)?.into()));
    fields.map(value).collect::<Option<_>>().ok_or_else(malformed)
}

/// The values of a record that goes on through `rest`, which is read no further than they need.
pub fn spilled_values(
    local: &[u8],
    rest: &mut impl Iterator<Item = Result<Bytes, Error>>,
) -> Result<Vec<Value<'static>>, Error> {
    let header_bytes = take_varint(&mut &*local).filter(|&bytes| bytes <= HEADER_BYTES_MAX);
    let header_bytes = header_bytes.ok_or_else(malformed)? as usize;
    let mut piece = Bytes::copy_from_slice(local);
    let mut take = |bytes: usize, kept_bytes: usize| {
        let (mut kept, mut left) = (Vec::new(), bytes);
        let mut digest = (bytes > kept_bytes).then(|| Digest::new(CrcAlgorithm::Crc64Nvme));
        while left > 0 {
            if piece.is_empty() {
                piece = rest.next().ok_or_else(malformed)??;
            }
            let part = piece.split_to(left.min(piece.len()));
            kept.extend_from_slice(&part[..part.len().min(kept_bytes - kept.len())]);
            digest.iter_mut().for_each(|digest| digest.update(&part));
            left -= part.len();
        }
        let checksum = digest.map(|digest| digest.finalize() as u32);
        Ok::<_, Error>(Clipped { start: kept.into(), bytes, checksum })
    };
    let header = take(header_bytes, header_bytes)?.start;
    let value = |(kind, bytes)| Ok(Value::new(kind, take(bytes as usize, KEPT_BYTES_MAX)?));
    fields(&header).ok_or_else(malformed)?.1.map(value).collect()
}

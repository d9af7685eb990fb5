//! Reading SQLite's records. The bytes are untrusted.

use crate::varint::read_varint;

/// One column of a key. It sorts as SQLite's default collation does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyPart<'a> {
    Integer(i64),
    Text(&'a [u8]),
    Blob(&'a [u8]),
}

/// A record's header: its length, and each field's type and length. `None` if it isn't all within `record`.
pub fn fields(record: &[u8]) -> Option<(usize, impl Iterator<Item = (u64, u64)>)> {
    let (header_bytes, length_bytes) = read_varint(record)?;
    let mut types = record.get(length_bytes..header_bytes as usize)?;
    let next_type = move || {
        let (kind, length_bytes) = read_varint(types)?;
        types = &types[length_bytes..];
        Some(kind as u64)
    };
    let sized = |kind: u64| match kind {
        0..12 => (kind, [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0][kind as usize]),
        _ => (kind, (kind - 12) / 2),
    };
    Some((header_bytes as usize, std::iter::from_fn(next_type).map(sized)))
}

/// A record's fields, as far as they are within `record`. NULLs and reals are no part of any key that is sought.
pub fn key_parts(record: &[u8]) -> impl Iterator<Item = Option<KeyPart<'_>>> {
    let (mut body, kinds) = fields(record).map(|(header, kinds)| (&record[header..], kinds)).unzip();
    kinds.into_iter().flatten().map_while(move |(kind, length)| {
        let bytes = body.as_mut()?.split_off(..length as usize)?;
        Some(match kind {
            1..=6 => {
                let sign = i64::from(bytes[0] as i8) >> 8;
                Some(KeyPart::Integer(bytes.iter().fold(sign, |value, &byte| value << 8 | i64::from(byte))))
            }
            8 | 9 => Some(KeyPart::Integer(kind as i64 - 8)),
            12.. if kind % 2 == 0 => Some(KeyPart::Blob(bytes)),
            13.. => Some(KeyPart::Text(bytes)),
            _ => None,
        })
    })
}

//! SQLite's variable-length integers.

/// One of SQLite's variable-length integers, and its length.
#[inline]
pub fn read_varint(bytes: &[u8]) -> Option<(i64, usize)> {
    let mut value = 0;
    for (index, &byte) in bytes.iter().enumerate() {
        if index == 8 {
            return Some((value << 8 | i64::from(byte), 9));
        }
        value = value << 7 | i64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some((value, index + 1));
        }
    }
    None
}

/// Always the nine-byte form, which SQLite reads like the shortest.
pub fn long_varint(value: i64) -> [u8; 9] {
    std::array::from_fn(
        |index| if index == 8 { value as u8 } else { (value >> (57 - 7 * index)) as u8 | 0x80 },
    )
}

/// Takes one of SQLite's variable-length integers off the front of `bytes`.
#[inline]
pub fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let (value, length) = read_varint(bytes)?;
    *bytes = &bytes[length..];
    Some(value as u64)
}

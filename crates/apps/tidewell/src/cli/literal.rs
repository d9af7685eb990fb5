//! Dumps write a text's bytes as they are, even a NUL or what isn't UTF-8. Neither can stand in a statement, so such a
//! string becomes an expression with the same value.

use std::ops::Range;

use anyhow::Result;

/// A crash or a broken download leaves at least a sector of zeros. One that starts and ends inside strings would pass
/// for a long value, and take the rows between them with it.
const HOLE: [u8; 512] = [0; 512];

pub fn is_plain(text: &[u8]) -> bool {
    !text.contains(&0) && str::from_utf8(text).is_ok()
}

/// `text` has been decoded. In UTF-16 a hole has half as many characters, less one if it starts in the middle of one.
pub fn has_hole(text: &[u8], was_utf16: bool) -> bool {
    memchr::memmem::find(text, if was_utf16 { &HOLE[..HOLE.len() / 2 - 1] } else { &HOLE }).is_some()
}

/// `strings` are the places of the statement's strings, with their quotes. The rest of it must be plain.
pub fn spell_out(statement: Vec<u8>, strings: &[Range<usize>]) -> Result<String> {
    if is_plain(&statement) {
        return Ok(String::from_utf8(statement)?);
    }
    let (mut sql, mut done) = (String::new(), 0);
    for place in strings.iter().filter(|&place| !is_plain(&statement[place.clone()])) {
        sql += str::from_utf8(&statement[done..place.start])?;
        sql += &expression(&statement[place.clone()]);
        done = place.end;
    }
    Ok(sql + str::from_utf8(&statement[done..])?)
}

fn expression(string: &[u8]) -> String {
    if let Ok(text) = str::from_utf8(string) {
        return format!("(unistr({}))", text.replace('\\', r"\\").replace('\0', r"\0000"));
    }
    let mut is_second_quote = true;
    let mut bytes = string[1..string.len() - 1].to_vec();
    bytes.retain(|&byte| {
        is_second_quote ^= byte == b'\'';
        byte != b'\'' || is_second_quote
    });
    format!("(CAST(x'{}' AS TEXT))", data_encoding::HEXLOWER.encode(&bytes))
}

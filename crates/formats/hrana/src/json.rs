//! Reading and writing whole JSON bodies, and helpers for the fields that clients write in several ways.

use std::{fmt, io};

use serde::de::{self, DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Parses a body. An unpaired surrogate escape becomes U+FFFD. Nesting is bounded at 128 levels.
pub fn from_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, serde_json::Error> {
    // One check of the whole text is faster than one for each string.
    str::from_utf8(body).map_or_else(|_| serde_json::from_slice(body), serde_json::from_str).or_else(
        |error| match without_lone_surrogates(body) {
            Some(repaired) => serde_json::from_slice(&repaired),
            None => Err(error),
        },
    )
}

/// A body's baton, if it has one. Clients put that first, and nothing after it is read.
pub fn baton_of(body: &[u8]) -> Option<String> {
    struct Finder<'a>(&'a mut Option<String>);
    impl<'de> Visitor<'de> for Finder<'_> {
        type Value = ();

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
            while let Some(key) = map.next_key::<String>()? {
                if key == "baton" {
                    return map.next_value().map(|baton| *self.0 = baton);
                }
                map.next_value::<de::IgnoredAny>()?;
            }
            Ok(())
        }
    }
    let mut baton = None;
    // Stopping early is an error too.
    _ = serde_json::Deserializer::from_slice(body).deserialize_map(Finder(&mut baton));
    baton
}

pub fn to_json<T: Serialize>(value: &T) -> Vec<u8> {
    let mut body = Vec::with_capacity(512);
    write_json(value, &mut body);
    body
}

pub fn needs_escapes(text: &[u8]) -> bool {
    #[inline(always)]
    fn has_any(bytes: &[u8]) -> bool {
        let mut found = 0;
        for &byte in bytes {
            found |= u8::from(byte < b' ') | u8::from(byte == b'"') | u8::from(byte == b'\\');
        }
        found != 0
    }
    // A block compiles to a few vector instructions. The last overlaps the one before.
    let Some(last) = text.last_chunk::<16>() else { return has_any(text) };
    for block in text.as_chunks::<16>().0 {
        if has_any(block) {
            return true;
        }
    }
    has_any(last)
}

/// Appends one line of a cursor's response.
pub fn write_json_line<T: Serialize>(value: &T, out: &mut Vec<u8>) {
    let start = out.len();
    write_json(value, out);
    end_line(out, start);
}

/// Where a text has the characters that JSON leaves as they are, though some readers end a line at them.
pub fn unicode_line_breaks(text: &[u8]) -> impl Iterator<Item = (usize, char)> {
    memchr::memchr2_iter(0xc2, 0xe2, text).filter_map(|at| match text[at..] {
        [0xc2, 0x85, ..] => Some((at, '\u{85}')),
        [0xe2, 0x80, 0xa8, ..] => Some((at, '\u{2028}')),
        [0xe2, 0x80, 0xa9, ..] => Some((at, '\u{2029}')),
        _ => None,
    })
}

/// Makes the JSON from `start` on one line, by any reader's rule.
pub(crate) fn end_line(out: &mut Vec<u8>, start: usize) {
    if unicode_line_breaks(&out[start..]).next().is_some() {
        let (line, mut copied) = (out.split_off(start), 0);
        for (at, character) in unicode_line_breaks(&line) {
            out.extend_from_slice(&line[copied..at]);
            out.extend_from_slice(format!("\\u{:04x}", u32::from(character)).as_bytes());
            copied = at + character.len_utf8();
        }
        out.extend_from_slice(&line[copied..]);
    }
    out.push(b'\n');
}

pub(crate) fn write_json<T: Serialize>(value: &T, out: &mut impl io::Write) {
    serde_json::to_writer(out, value).expect("protocol types always serialize");
}

/// Gives `None` if there was nothing to replace.
fn without_lone_surrogates(body: &[u8]) -> Option<Vec<u8>> {
    const ESCAPE_BYTES: usize = 6;
    let unit = |at: usize| {
        let hex = body.get(at..at + ESCAPE_BYTES)?.strip_prefix(b"\\u")?;
        u16::from_str_radix(str::from_utf8(hex).ok()?, 16).ok()
    };
    let mut repaired = None;
    let mut at = 0;
    while at < body.len() {
        at += match unit(at) {
            Some(0xd800..0xdc00) if matches!(unit(at + ESCAPE_BYTES), Some(0xdc00..0xe000)) => {
                2 * ESCAPE_BYTES
            }
            Some(0xd800..0xe000) => {
                repaired.get_or_insert_with(|| body.to_vec())[at..at + ESCAPE_BYTES]
                    .copy_from_slice(b"\\ufffd");
                ESCAPE_BYTES
            }
            _ if body[at] == b'\\' => 2,
            _ => memchr::memchr(b'\\', &body[at..]).unwrap_or(body.len()),
        };
    }
    repaired
}

/// Treats `null` like an absent field.
pub(crate) fn null_as_default<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    Ok(Option::deserialize(deserializer)?.unwrap_or_default())
}

/// Insists on a field that a flat struct holds as optional.
pub(crate) fn required<T>(field: Option<T>, name: &str) -> Result<T, String> {
    field.ok_or_else(|| format!("missing field `{name}`"))
}

/// A 64-bit integer, written as decimal text and read from that or from a number.
pub(crate) struct Decimal(pub i64);

impl Serialize for Decimal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0))
    }
}

impl<'de> Deserialize<'de> for Decimal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(DecimalVisitor).map(Self)
    }
}

struct DecimalVisitor;

impl Visitor<'_> for DecimalVisitor {
    type Value = i64;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a signed 64-bit integer as decimal text")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<i64, E> {
        text.parse().map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<i64, E> {
        Ok(number)
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<i64, E> {
        number.try_into().map_err(|_| E::invalid_value(de::Unexpected::Unsigned(number), &self))
    }
}

/// For `#[serde(with)]` on an optional rowid.
pub(crate) mod rowid {
    use super::{Decimal, Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(rowid: &Option<i64>, serializer: S) -> Result<S::Ok, S::Error> {
        rowid.map(Decimal).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<i64>, D::Error> {
        Ok(Option::<Decimal>::deserialize(deserializer)?.map(|rowid| rowid.0))
    }
}

#[test]
fn a_baton_is_found_only_at_the_top() {
    let baton = |body: &str| baton_of(body.as_bytes());
    assert_eq!(baton(r#"{"baton": "b", "requests": [never read"#).as_deref(), Some("b"));
    assert_eq!(baton(r#"{"requests": [{"baton": "a"}, "\ud800"], "baton": "b"}"#).as_deref(), Some("b"));
    assert_eq!(
        [r#"{"baton": null}"#, r#"{"requests": [{"baton": "a"}]}"#, "["].map(baton),
        [None, None, None]
    );
}

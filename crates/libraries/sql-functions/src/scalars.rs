//! Hashes, encodings, UUIDs and a few functions of text, under sqlean's names. A NULL argument gives NULL.

use std::borrow::Cow;
use std::ffi::{CStr, c_int};
use std::iter::once;

use data_encoding::{BASE32, BASE64, Encoding, HEXLOWER_PERMISSIVE};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode, percent_encode};
use sha2::Digest;
use tidewell_sqlite::{Answer, Call, Registry, Scalar, SqliteError, create, refusal, sys};
use uuid::Uuid;

/// The most that the product of two texts' lengths may be.
const LEVENSHTEIN_WORK_MAX: usize = 1 << 28;
const URL_ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

static DETERMINISTIC: [(&CStr, c_int, Scalar); 13] = [
    (c"md5", 1, hash::<md5::Md5>),
    (c"sha1", 1, hash::<sha1::Sha1>),
    (c"sha224", 1, hash::<sha2::Sha224>),
    (c"sha256", 1, hash::<sha2::Sha256>),
    (c"sha384", 1, hash::<sha2::Sha384>),
    (c"sha512", 1, hash::<sha2::Sha512>),
    (c"encode", 2, encode),
    (c"decode", 2, decode),
    (c"levenshtein", 2, levenshtein),
    (c"text_split", 3, split),
    (c"split_part", 3, split),
    (c"uuid_str", 1, |call| Ok(uuid_of(call)?.map_or(Answer::Null, |it| it.to_string().into()))),
    (c"uuid_blob", 1, |call| Ok(uuid_of(call)?.map_or(Answer::Null, |it| Answer::Blob(it.into())))),
];

pub(super) fn register(to: &Registry) -> Result<(), c_int> {
    for (name, arity, function) in &DETERMINISTIC {
        create(to, name, *arity, sys::SQLITE_DETERMINISTIC, function)?;
    }
    create(to, c"uuid7", 0, 0, &(uuid7 as Scalar))
}

fn hash<'a, D: Digest>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    Ok(Answer::Blob(D::digest(call.bytes(0)?).to_vec()))
}

/// `None` for that of URLs.
fn encoding(name: &str) -> Result<Option<Encoding>, SqliteError> {
    match name {
        "hex" => Ok(Some(HEXLOWER_PERMISSIVE)),
        "base32" => Ok(Some(BASE32)),
        "base64" => Ok(Some(BASE64)),
        "url" => Ok(None),
        _ => Err(refusal(format!("unknown encoding '{name:.40}': use 'hex', 'base32', 'base64' or 'url'"))),
    }
}

fn encode<'a>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    let (data, encoding) = (call.bytes(0)?, encoding(call.text(1)?)?);
    let escaped = percent_encode(data, URL_ESCAPED);
    Ok(Answer::from(match encoding {
        Some(encoding) => call.make_room(encoding.encode_len(data.len())).map(|()| encoding.encode(data))?,
        None => call.make_room(escaped.clone().map(str::len).sum()).map(|()| escaped.collect())?,
    }))
}

fn decode<'a>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    let (text, name) = (call.bytes(0)?, call.text(1)?);
    call.make_room(text.len())?;
    let Some(encoding) = encoding(name)? else {
        let words = text.split(|byte| *byte == b'+').flat_map(|word| once(b' ').chain(percent_decode(word)));
        return Ok(Answer::Blob(words.skip(1).collect()));
    };
    let data = encoding.decode(text).map_err(|error| refusal(format!("the text is not {name}: {error}")))?;
    Ok(Answer::Blob(data))
}

fn levenshtein<'a>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    let mut texts = [call.text(0)?, call.text(1)?];
    texts.sort_by_key(|text| text.len());
    let [short, long] = texts;
    if short.len() * long.len() > LEVENSHTEIN_WORK_MAX {
        let error = refusal("the texts are too long for levenshtein(): their lengths' product may be 2^28");
        return Err(SqliteError { extended_code: sys::SQLITE_TOOBIG, ..error });
    }
    call.begin((short.len() * long.len()) as u64)?;
    // It keeps a number for each character of the second text, which that limit makes 128 KiB at most.
    Ok(Answer::Integer(strsim::levenshtein(long, short) as i64))
}

fn split<'a>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    let (text, separator, number) = (call.text(0)?, call.text(1)?, call.integer(2));
    let Some(skipped) = (number.unsigned_abs() as usize).checked_sub(1) else {
        return Err(refusal("parts are counted from 1, or from -1 at the end"));
    };
    let mut parts = text.split(separator);
    let part = match number {
        _ if separator.is_empty() => (skipped == 0).then_some(text),
        1.. => parts.nth(skipped),
        _ => parts.clone().count().checked_sub(skipped + 1).and_then(|at| parts.nth(at)),
    };
    Ok(Answer::Text(Cow::Borrowed(part.unwrap_or_default().as_bytes())))
}

fn uuid_of(call: &Call<'_>) -> Result<Option<Uuid>, SqliteError> {
    let read = if call.is_blob(0) { Uuid::from_slice } else { Uuid::try_parse_ascii };
    Ok(read(call.bytes(0)?).ok())
}

fn uuid7<'a>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    let unix_ms = tidewell_sqlite::statement_unix_ms() as u64;
    Ok(uuid::Builder::from_unix_timestamp_millis(unix_ms, &call.random()).into_uuid().to_string().into())
}

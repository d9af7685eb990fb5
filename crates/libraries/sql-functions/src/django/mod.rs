//! The functions that Django's queries call on SQLite, where Django itself would define them in Python.
//!
//! Each gives what Django's does. Its hashes are those of `scalars`, which the backend turns into text.

mod dates;
mod moment;

use std::borrow::Cow;
use std::ffi::{CStr, c_int};

use tidewell_sqlite::{Answer, Call, Number, Registry, Scalar, SqliteError, create, refusal, sys};

static DETERMINISTIC: [(&CStr, c_int, Scalar); 6] = [
    (c"bitxor", 2, |call| Ok(Answer::Integer(call.integer(0) ^ call.integer(1)))),
    (c"cot", 1, cot),
    (c"lpad", 3, |call| pad(call, true)),
    (c"rpad", 3, |call| pad(call, false)),
    (c"repeat", 2, repeat),
    (c"reverse", 1, reverse),
];

pub(super) fn register(to: &Registry) -> Result<(), c_int> {
    for (name, arity, function) in &DETERMINISTIC {
        create(to, name, *arity, sys::SQLITE_DETERMINISTIC, function)?;
    }
    create(to, c"rand", 0, 0, &(rand as Scalar))?;
    dates::register(to)
}

/// From 0 up to 1.
fn rand<'a>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    let bits = u64::from_le_bytes(call.random()) >> (u64::BITS - f64::MANTISSA_DIGITS);
    Ok(Answer::Real(bits as f64 / (1u64 << f64::MANTISSA_DIGITS) as f64))
}

fn cot<'a>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    match call.number(0).map(Number::real) {
        None | Some(0.0) => Err(refusal("cot() takes a number other than 0")),
        Some(angle) => Ok(Answer::Real(1.0 / angle.tan())),
    }
}

/// The text, cut or filled to a length in characters.
fn pad<'a>(call: &mut Call<'a>, is_left: bool) -> Result<Answer<'a>, SqliteError> {
    let (text, fill) = (call.text(0)?, call.text(2)?);
    let length = usize::try_from(call.integer(1)).map_err(|_| refusal("a length can't be negative"))?;
    let missing = length.saturating_sub(text.chars().count());
    if missing == 0 || fill.is_empty() {
        return Ok(Answer::Text(Cow::Borrowed(first(text, length).as_bytes())));
    }
    let per_fill = fill.chars().count();
    let (fills, rest) = (missing / per_fill, first(fill, missing % per_fill));
    let mut padded =
        room_for(call, fill.len().saturating_mul(fills).saturating_add(rest.len() + text.len()))?;
    let (before, after) = if is_left { ("", text) } else { (text, "") };
    padded.extend([before].into_iter().chain(std::iter::repeat_n(fill, fills)).chain([rest, after]));
    Ok(padded.into())
}

fn first(text: &str, characters: usize) -> &str {
    text.char_indices().nth(characters).map_or(text, |(end, _)| &text[..end])
}

fn repeat<'a>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    let (text, count) = (call.text(0)?, call.integer(1).max(0) as usize);
    let bytes = text.len().saturating_mul(count);
    call.make_room(bytes).and_then(|()| call.begin(bytes as u64))?;
    Ok(text.repeat(if text.is_empty() { 0 } else { count }).into())
}

fn reverse<'a>(call: &mut Call<'a>) -> Result<Answer<'a>, SqliteError> {
    let text = call.text(0)?;
    let mut reversed = room_for(call, text.len())?;
    reversed.extend(text.chars().rev());
    Ok(reversed.into())
}

fn room_for(call: &mut Call<'_>, bytes: usize) -> Result<String, SqliteError> {
    call.make_room(bytes).and_then(|()| call.begin(bytes as u64))?;
    Ok(String::with_capacity(bytes))
}

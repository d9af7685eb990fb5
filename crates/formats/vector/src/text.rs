//! Vectors as text, such as `[1, -2.5, 3e4]`.

use std::fmt::Write;

use crate::{DIMENSIONS_MAX, Error, Kind, Vector, refuse};

const NUMBER_BYTES_MAX: usize = 1024;
/// As in C's `%g`.
const DIGITS: i32 = 6;

fn is_space(byte: &u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

/// A number in SQL's syntax, which has no words for infinity or NaN.
pub(crate) fn number(text: &[u8]) -> Option<f64> {
    text.last().filter(|last| !last.is_ascii_alphabetic())?;
    str::from_utf8(text).ok()?.parse().ok()
}

impl Vector<'_> {
    /// White space counts for nothing, even within a number. Numbers pass through float32, unless `kind` is float64.
    pub fn from_text(text: &[u8], kind: Kind) -> Result<Vector<'static>, Error> {
        let mut rest = text.iter().copied().take_while(|byte| *byte != 0).filter(|byte| !is_space(byte));
        if rest.next() != Some(b'[') {
            refuse!("vector: must start with '['");
        }
        let (mut values, mut word) = (Vec::new(), Vec::new());
        loop {
            let Some(byte) = rest.next() else { refuse!("vector: must end with ']'") };
            if !matches!(byte, b',' | b']') {
                if word.len() > NUMBER_BYTES_MAX {
                    let word = String::from_utf8_lossy(&word);
                    refuse!("vector: float string length exceeded {NUMBER_BYTES_MAX} characters: '{word}'");
                }
                word.push(byte);
                continue;
            }
            if byte == b',' || !values.is_empty() || !word.is_empty() {
                let Some(value) = number(&word) else {
                    let word = String::from_utf8_lossy(&word);
                    refuse!("vector: invalid float at position {}: '{word}'", values.len());
                };
                if values.len() == DIMENSIONS_MAX {
                    refuse!("vector: max size exceeded {DIMENSIONS_MAX}");
                }
                values.push(if kind == Kind::F64 { value } else { f64::from(value as f32) });
                word.clear();
            }
            if byte == b']' {
                break;
            }
        }
        if rest.next().is_some() {
            refuse!("vector: non-space symbols after closing ']' are forbidden");
        }
        Ok(Vector::encode(kind, &values, false))
    }

    pub fn to_text(&self) -> String {
        let numbers: Vec<_> = self.values().into_iter().map(six_digits).collect();
        format!("[{}]", numbers.join(","))
    }
}

/// SQLite's `%g`, which rounds a half away from zero.
fn six_digits(value: f64) -> String {
    let mut text = String::from(if value < 0.0 { "-" } else { "" });
    if !value.is_finite() {
        return text + if value.is_nan() { "NaN" } else { "Inf" };
    }
    let long = format!("{:.18e}", value.abs());
    let exponent: i32 = long[21..].parse().expect("it follows the digits");
    let seven =
        long.bytes().filter(u8::is_ascii_digit).take(7).fold(0, |sum, it| sum * 10 + u32::from(it - b'0'));
    let digits = ((seven + 5) / 10).to_string();
    let exponent = exponent + i32::from(digits.len() > DIGITS as usize);
    let is_plain = (-4..DIGITS).contains(&exponent);
    let point = if is_plain { exponent } else { 0 };
    let digits = "0".repeat(point.min(0).unsigned_abs() as usize) + &digits;
    let (whole, fraction) = digits.split_at(point.max(0) as usize + 1);
    text += format!("{whole}.{fraction}").trim_end_matches('0').trim_end_matches('.');
    if !is_plain {
        write!(text, "e{exponent:+03}").expect("a string takes any text");
    }
    text
}

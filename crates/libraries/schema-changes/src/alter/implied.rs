//! What each version of SQLite reads in a row that is older than an `ADD COLUMN`, and so holds no value for the column.
//!
//! Before 3.55, a real default was taken for the string of its digits, and given the column's affinity. Before 3.46, so
//! was an integer beyond 32 bits, and a column without affinity counted as numeric. Before 3.44, `true` got none.

use tidewell_sql_text::{Definition, tokens};

use super::shape::Affinity;

#[derive(Debug, PartialEq, Eq)]
pub enum Implied {
    AsHere,
    Literal(String),
    /// No literal is known that gives it.
    Unknown,
}

impl Implied {
    /// The oldest version that an embedded replica has.
    pub const REPLICAS: u32 = 3_044_000;

    /// Whether a `CREATE TABLE` has that option.
    pub fn is_strict(table: &str) -> bool {
        tokens(table).fold(false, |so_far, it| !it.is(")") && (so_far || it.is("STRICT")))
    }

    /// Whether a replica would read the column otherwise in a row that lacks it.
    pub(super) fn differs_in_replicas(column: &Definition, is_strict: bool) -> bool {
        // A key's `SET DEFAULT` can come before the default, or after it.
        let differs = |it| Self::by(Self::REPLICAS, column.declared_type(), is_strict, it) != Self::AsHere;
        column.expressions("DEFAULT").any(differs)
    }

    /// The last such column of a `CREATE TABLE`, and how many of a record's fields come before it.
    pub fn last_in_doubt(table: &str) -> Option<(String, usize)> {
        let (is_strict, stored) =
            (Self::is_strict(table), Definition::all_in(table).filter(Definition::is_stored));
        let (column, place) =
            stored.zip(0..).filter(|(it, _)| Self::differs_in_replicas(it, is_strict)).last()?;
        Some((column.name(), place))
    }

    /// `version` is as in a file's header.
    pub fn by(version: u32, declared_type: &str, is_strict: bool, default: &str) -> Self {
        let affinity = Affinity::of(&declared_type.to_ascii_uppercase(), is_strict);
        let terms = Vec::from_iter(tokens(default).filter(|token| !token.is_any(&["(", ")", "+"])));
        let (sign, term) = match &terms[..] {
            _ if version >= 3_055_000 => return Self::AsHere,
            [term] => ("", term),
            [minus, term] if minus.is("-") => ("-", term),
            [first, ..] if first.is_any(&["-", "CAST"]) && terms.iter().any(|it| is_doubtful(it.text)) => {
                return Self::Unknown;
            }
            _ => return Self::AsHere,
        };
        if version < 3_044_000 && affinity == Affinity::Text && term.is_any(&["TRUE", "FALSE"]) {
            return Self::Unknown;
        }
        let text = format!("{sign}{}", term.text);
        let is_hex = text.contains(['x', 'X']);
        let is_real = !is_hex && text.contains(['.', 'e', 'E']);
        if !is_doubtful(term.text) || !is_real && version >= 3_046_000 {
            return Self::AsHere;
        }
        let text = text.replace('_', "");
        let Ok(real) = text.parse::<f64>() else { return Self::Literal(format!("'{text}'")) };
        let is_negative_zero = real == 0.0 && real.is_sign_negative();
        // Such a real has that same text with any number of digits.
        let is_plain =
            text.len() <= 15 && !text.contains('e') && text == format!("{real:?}") && !is_negative_zero;
        match affinity {
            Affinity::Text if !is_plain => Self::Literal(format!("'{text}'")),
            Affinity::None if text.parse::<i64>().is_ok() => Self::AsHere,
            Affinity::None if version < 3_046_000 && real.fract() == 0.0 && real.abs() < i64::MAX as f64 => {
                Self::Literal((real as i64).to_string())
            }
            Affinity::Numeric | Affinity::Real if is_negative_zero => Self::Literal("0".into()),
            _ => Self::AsHere,
        }
    }
}

/// Whether it is a number, but no integer of 32 bits.
fn is_doubtful(token: &str) -> bool {
    let (digits, radix) = token.split_once(['x', 'X']).map_or((token, 10), |(_, digits)| (digits, 16));
    token.starts_with(|it: char| it.is_ascii_digit() || it == '.')
        && i32::from_str_radix(digits, radix).is_err()
}

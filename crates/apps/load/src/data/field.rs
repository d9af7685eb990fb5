//! A column's value, described so that its length and its order are known without making it.

use std::io::Write;

use crate::{client::Value, pace::mix};

const FILLER: &str = "The parcel left the depot this morning and should arrive before the weekend. ";
const UUID_BYTES: usize = 36;

#[derive(Clone, Copy)]
pub enum Field {
    Null,
    Integer(u64),
    Uuid {
        seed: u64,
    },
    Body {
        row: u64,
        bytes: usize,
        random_bytes: usize,
    },
    Name {
        number: u64,
        table: &'static str,
    },
    /// 32 digits, which sort as `first` does.
    Hex {
        first: u64,
        seed: u64,
    },
    Email {
        seed: u64,
    },
    /// As text, in a calendar whose months have 28 days.
    Time {
        ms: u64,
    },
    /// It sorts by its first eight bytes.
    Word(&'static str),
}

impl Field {
    /// Sorts as SQLite sorts the values of an indexed column.
    pub fn order(self) -> u64 {
        match self {
            Self::Integer(number) | Self::Hex { first: number, .. } | Self::Time { ms: number } => number,
            Self::Uuid { seed } | Self::Email { seed } => mix(seed),
            Self::Word(word) => {
                word.bytes().chain([0; 8]).take(8).fold(0, |order, byte| order << 8 | u64::from(byte))
            }
            // These are never indexed. They only follow a table's unique key.
            Self::Null | Self::Body { .. } | Self::Name { .. } => 0,
        }
    }

    /// Its type in a SQLite record, and its length there.
    pub fn stored_as(self) -> (u64, usize) {
        let text = |bytes: usize| (bytes as u64 * 2 + 13, bytes);
        match self {
            Self::Null => (0, 0),
            Self::Integer(number @ (0 | 1)) => (8 + number, 0),
            Self::Integer(number) => match (72 - number.leading_zeros()) / 8 {
                bytes @ ..=4 => (bytes.into(), bytes as usize),
                5 | 6 => (5, 6),
                _ => (6, 8),
            },
            Self::Uuid { .. } => text(UUID_BYTES),
            Self::Body { bytes, .. } => text(bytes),
            Self::Name { .. } => text(self.bytes().len()),
            Self::Hex { .. } => text(32),
            Self::Email { .. } => text(28),
            Self::Time { .. } => text(26),
            Self::Word(word) => text(word.len()),
        }
    }

    /// Appends its bytes as a SQLite record holds them.
    pub fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::Null => {}
            Self::Integer(number) => out.extend_from_slice(&number.to_be_bytes()[8 - self.stored_as().1..]),
            Self::Uuid { seed } => {
                let bits = u128::from(mix(seed)) << 64 | u128::from(mix(!seed));
                for digit in 0..32 {
                    if matches!(digit, 8 | 12 | 16 | 20) {
                        out.push(b'-');
                    }
                    out.push(b"0123456789abcdef"[(bits >> (124 - 4 * digit)) as usize & 15]);
                }
            }
            Self::Body { row, bytes, random_bytes } => {
                let start = out.len();
                for index in 0..random_bytes.div_ceil(8) as u64 {
                    // Eight of the 64 characters from '#' to 'b'; a backslash would need escaping in JSON.
                    let word = (mix(row << 16 | index) & 0x3f3f_3f3f_3f3f_3f3f) + 0x2323_2323_2323_2323;
                    out.extend(word.to_le_bytes().map(|byte| if byte == b'\\' { b' ' } else { byte }));
                }
                out.truncate(start + random_bytes);
                while out.len() < start + bytes {
                    out.extend_from_slice(FILLER.as_bytes());
                }
                out.truncate(start + bytes);
            }
            Self::Name { number, table } => {
                put(out, format_args!("{:016x} of {table}, number {number}", mix(number)))
            }
            Self::Hex { first, seed } => put(out, format_args!("{first:016x}{:016x}", mix(seed))),
            Self::Email { seed } => put(out, format_args!("{:016x}@example.com", mix(seed))),
            Self::Time { ms } => {
                let (days, seconds) = (ms / 86_400_000, ms / 1000);
                let (year, month, day) = (1966 + days / 336, days / 28 % 12 + 1, days % 28 + 1);
                let (hour, minute, second) = (seconds / 3600 % 24, seconds / 60 % 60, seconds % 60);
                put(out, format_args!("{year}-{month:02}-{day:02} {hour:02}:{minute:02}:{second:02}"));
                put(out, format_args!(".{:03}000", ms % 1000));
            }
            Self::Word(word) => out.extend_from_slice(word.as_bytes()),
        }
    }

    fn bytes(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        bytes
    }
}

fn put(out: &mut Vec<u8>, text: std::fmt::Arguments) {
    out.write_fmt(text).expect("a vector takes any bytes");
}

impl From<Field> for Value {
    fn from(field: Field) -> Self {
        match field {
            Field::Null => Self::Null,
            Field::Integer(number) => number.into(),
            _ => Self::Text(String::from_utf8(field.bytes()).expect("it is all ASCII")),
        }
    }
}

pub fn values(fields: &[Field]) -> Vec<Value> {
    fields.iter().copied().map(Value::from).collect()
}

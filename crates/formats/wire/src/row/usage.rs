//! What a database has used. It lies inside rows, commands and hours of usage, so it carries a version of its own.
//!
//! The first version is five numbers. The second sets the top bit of the first number, and adds the counts of rows.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const HAS_ROWS: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub active_us: u64,
    pub cpu_us: u64,
    pub wakes: u64,
    pub commits: u64,
    pub bytes_written: u64,
    pub rows_read: u64,
    pub rows_written: u64,
}

impl Serialize for Usage {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { active_us, cpu_us, wakes, commits, bytes_written, rows_read, rows_written } = *self;
        let active_us = active_us.min(!HAS_ROWS);
        if (rows_read, rows_written) == (0, 0) {
            [active_us, cpu_us, wakes, commits, bytes_written].serialize(to)
        } else {
            [active_us | HAS_ROWS, cpu_us, wakes, commits, bytes_written, rows_read, rows_written]
                .serialize(to)
        }
    }
}

struct Numbers;

impl<'de> Visitor<'de> for Numbers {
    type Value = Usage;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("the numbers of a database's usage")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut numbers: A) -> Result<Usage, A::Error> {
        let mut next =
            || numbers.next_element::<u64>()?.ok_or_else(|| A::Error::custom("usage is cut short"));
        let (first, cpu_us, wakes, commits, bytes_written) = (next()?, next()?, next()?, next()?, next()?);
        let (rows_read, rows_written) = if first & HAS_ROWS == 0 { (0, 0) } else { (next()?, next()?) };
        Ok(Usage {
            active_us: first & !HAS_ROWS,
            cpu_us,
            wakes,
            commits,
            bytes_written,
            rows_read,
            rows_written,
        })
    }
}

impl<'de> Deserialize<'de> for Usage {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(7, Numbers)
    }
}

#[test]
fn both_versions_keep_their_bytes() {
    let first = Usage { active_us: 1, cpu_us: 2, wakes: 3, commits: 4, bytes_written: 5, ..Usage::default() };
    let second = Usage { rows_read: 6, rows_written: 7, ..first };
    let with_rows = b"\x81\x80\x80\x80\x80\x80\x80\x80\x80\x01\x02\x03\x04\x05\x06\x07\x4d";
    for (usage, bytes) in [(first, &[1, 2, 3, 4, 5, 77][..]), (second, with_rows)] {
        assert_eq!(postcard::from_bytes(bytes), Ok((usage, 77_u8)));
        assert_eq!(tidewell_core::format::append_postcard(&(usage, 77_u8), Vec::new()), bytes);
    }
}

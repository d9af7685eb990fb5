//! What a database has used. It lies inside rows, commands and hours of usage, so it carries a version of its own.
//!
//! The first version is five numbers. The second sets the top bit of the first number, and adds the counts of rows.
//! The third sets the next bit too, and adds requests and errors after those. The fourth sets a third bit, and adds
//! the time awake and the bytes sent.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const HAS_ROWS: u64 = 1 << 63;
const HAS_REQUESTS: u64 = 1 << 62;
const HAS_TRAFFIC: u64 = 1 << 61;
const ACTIVE_US_MAX: u64 = HAS_TRAFFIC - 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub active_us: u64,
    pub cpu_us: u64,
    pub wakes: u64,
    pub commits: u64,
    pub bytes_written: u64,
    pub rows_read: u64,
    pub rows_written: u64,

    pub requests: u64,
    /// The statements that failed.
    pub errors: u64,
    /// This and `bytes_sent` must stay 0 until the cluster uses [`crate::version::Version::RELEASE_0_4`].
    pub awake_ms: u64,
    pub bytes_sent: u64,
}

impl Usage {
    #[must_use]
    pub fn with(self, other: Self, each: fn(u64, u64) -> u64) -> Self {
        Self {
            active_us: each(self.active_us, other.active_us),
            cpu_us: each(self.cpu_us, other.cpu_us),
            wakes: each(self.wakes, other.wakes),
            commits: each(self.commits, other.commits),
            bytes_written: each(self.bytes_written, other.bytes_written),
            rows_read: each(self.rows_read, other.rows_read),
            rows_written: each(self.rows_written, other.rows_written),
            requests: each(self.requests, other.requests),
            errors: each(self.errors, other.errors),
            awake_ms: each(self.awake_ms, other.awake_ms),
            bytes_sent: each(self.bytes_sent, other.bytes_sent),
        }
    }
}

impl Serialize for Usage {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self {
            active_us,
            cpu_us,
            wakes,
            commits,
            bytes_written,
            rows_read,
            rows_written,
            requests,
            errors,
            awake_ms,
            bytes_sent,
        } = *self;
        let first = |flags| [active_us.min(ACTIVE_US_MAX) | flags, cpu_us, wakes, commits, bytes_written];
        match ([rows_read, rows_written], [requests, errors], [awake_ms, bytes_sent]) {
            ([0, 0], [0, 0], [0, 0]) => first(0).serialize(to),
            (rows, [0, 0], [0, 0]) => (first(HAS_ROWS), rows).serialize(to),
            (rows, requests, [0, 0]) => (first(HAS_ROWS | HAS_REQUESTS), rows, requests).serialize(to),
            (rows, requests, traffic) => {
                (first(HAS_ROWS | HAS_REQUESTS | HAS_TRAFFIC), rows, requests, traffic).serialize(to)
            }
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
        let (requests, errors) = if first & HAS_REQUESTS == 0 { (0, 0) } else { (next()?, next()?) };
        let (awake_ms, bytes_sent) = if first & HAS_TRAFFIC == 0 { (0, 0) } else { (next()?, next()?) };
        Ok(Usage {
            active_us: first & ACTIVE_US_MAX,
            cpu_us,
            wakes,
            commits,
            bytes_written,
            rows_read,
            rows_written,
            requests,
            errors,
            awake_ms,
            bytes_sent,
        })
    }
}

impl<'de> Deserialize<'de> for Usage {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(11, Numbers)
    }
}

#[test]
fn every_version_keeps_its_bytes() {
    let first = Usage { active_us: 1, cpu_us: 2, wakes: 3, commits: 4, bytes_written: 5, ..Usage::default() };
    let second = Usage { rows_read: 6, rows_written: 7, ..first };
    let with_rows = b"\x81\x80\x80\x80\x80\x80\x80\x80\x80\x01\x02\x03\x04\x05\x06\x07\x4d";
    let third = Usage { requests: 8, errors: 9, ..second };
    let with_requests = b"\x81\x80\x80\x80\x80\x80\x80\x80\xc0\x01\x02\x03\x04\x05\x06\x07\x08\x09\x4d";
    let fourth = Usage { awake_ms: 10, bytes_sent: 11, ..third };
    let with_traffic =
        b"\x81\x80\x80\x80\x80\x80\x80\x80\xe0\x01\x02\x03\x04\x05\x06\x07\x08\x09\x0a\x0b\x4d";
    for (usage, bytes) in [
        (first, &[1, 2, 3, 4, 5, 77][..]),
        (second, with_rows),
        (third, with_requests),
        (fourth, with_traffic),
    ] {
        assert_eq!(postcard::from_bytes(bytes), Ok((usage, 77_u8)));
        assert_eq!(tidewell_core::format::append_postcard(&(usage, 77_u8), Vec::new()), bytes);
    }
}

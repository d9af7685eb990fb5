//! How a database turns a real into text.
//!
//! SQLite wrote 15 until version 3.52, and writes up to 17 since. Such text is in keys and indexes, so a database keeps
//! the way that it came with. That is marked in page 1, which goes wherever the database goes. A file outside has no
//! mark, and says it by the version of SQLite that last wrote it. See journal/decisions/sql/digits-of-reals.md.

use std::ops::Range;

/// The last of the bytes that SQLite reserves, and leaves alone except in a `VACUUM`.
const MARK: Range<usize> = 88..92;
const WRITER_VERSION: Range<usize> = 96..100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Digits {
    /// Rounded as by libSQL, and SQLite before 3.47, on x86-64.
    Fifteen,
    /// Rounded as by SQLite 3.47 to 3.51, and by libSQL on a machine with no `long double`.
    FifteenPortable,
    #[default]
    Seventeen,
}

impl Digits {
    /// An expression that gives the [name](Self::name) of its database's.
    pub const QUESTION: &str = "CASE WHEN 0.1 + 0.2 != CAST(0.1 + 0.2 AS TEXT) + 0 THEN iif(958.447699 = 958447699 / 1e6, '15-portable', '15') ELSE '17' END";
    /// In Tidewell's own dumps, the name follows this on a line of its own.
    pub const DUMP_COMMENT: &str = "-- Tidewell's digits of reals: ";

    pub fn name(self) -> &'static str {
        match self {
            Self::Fifteen => "15",
            Self::FifteenPortable => "15-portable",
            Self::Seventeen => "17",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        [Self::Fifteen, Self::FifteenPortable, Self::Seventeen].into_iter().find(|it| it.name() == name)
    }
}

/// Each `header` is at least the first 100 bytes of a database.
impl Digits {
    fn mark(self) -> [u8; 4] {
        match self {
            Self::Fifteen => *b"TW15",
            Self::FifteenPortable => *b"TW1p",
            Self::Seventeen => [0; 4],
        }
    }

    pub fn of_stored(header: &[u8]) -> Self {
        [Self::Fifteen, Self::FifteenPortable]
            .into_iter()
            .find(|it| header[MARK] == it.mark())
            .unwrap_or_default()
    }

    pub fn mark_stored(self, header: &mut [u8]) {
        if self != Self::of_stored(header) {
            header[MARK].copy_from_slice(&self.mark());
        }
    }

    pub fn of_file(header: &[u8]) -> Self {
        match u32::from_be_bytes(header[WRITER_VERSION].try_into().expect("the field has four bytes")) {
            ..3_047_000 => Self::Fifteen,
            3_047_000..3_052_000 => Self::FifteenPortable,
            3_052_000.. => Self::Seventeen,
        }
    }

    pub fn mark_file(self, header: &mut [u8]) {
        Self::Seventeen.mark_stored(header);
        if self != Self::of_file(header) {
            let version: u32 = match self {
                Self::Fifteen => 3_046_000,
                Self::FifteenPortable => 3_051_000,
                Self::Seventeen => 3_052_000,
            };
            header[WRITER_VERSION].copy_from_slice(&version.to_be_bytes());
        }
    }
}

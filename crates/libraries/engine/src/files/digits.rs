//! How many digits a database writes when it turns a real into text.
//!
//! SQLite wrote 15 until version 3.52, and writes up to 17 since. Such text is in keys and indexes, so a database keeps
//! the number that it came with. That is marked in page 1, which goes wherever the database goes. A file outside has no
//! mark, and says it by the version of SQLite that last wrote it. See journal/digits-of-reals.md.

use std::ops::Range;

/// The last of the bytes that SQLite reserves, and leaves alone except in a `VACUUM`.
const MARK: Range<usize> = 88..92;
const FIFTEEN: [u8; 4] = *b"TW15";
const WRITER_VERSION: Range<usize> = 96..100;
const FIRST_WITH_SEVENTEEN: u32 = 3_052_000;
const LAST_WITH_FIFTEEN: u32 = 3_051_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Digits {
    Fifteen = 15,
    #[default]
    Seventeen = 17,
}

/// Each `header` is at least the first 100 bytes of a database.
impl Digits {
    pub fn of_stored(header: &[u8]) -> Self {
        if header[MARK] == FIFTEEN { Self::Fifteen } else { Self::Seventeen }
    }

    pub fn mark_stored(self, header: &mut [u8]) {
        if self != Self::of_stored(header) {
            header[MARK].copy_from_slice(&if self == Self::Fifteen { FIFTEEN } else { [0; 4] });
        }
    }

    pub fn of_file(header: &[u8]) -> Self {
        let version =
            u32::from_be_bytes(header[WRITER_VERSION].try_into().expect("the field has four bytes"));
        if version < FIRST_WITH_SEVENTEEN { Self::Fifteen } else { Self::Seventeen }
    }

    pub fn mark_file(self, header: &mut [u8]) {
        Self::Seventeen.mark_stored(header);
        if self != Self::of_file(header) {
            let version = if self == Self::Fifteen { LAST_WITH_FIFTEEN } else { FIRST_WITH_SEVENTEEN };
            header[WRITER_VERSION].copy_from_slice(&version.to_be_bytes());
        }
    }
}

//! A blank connection that works out values as one database does.

use rusqlite::Connection;
use tidewell_sqlite::use_digits;
use tidewell_sqlite_file::Digits;

/// All of a database that decides what an expression gives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Conventions {
    /// As in SQLite's header. It decides how texts sort, and what a cast makes of a blob.
    pub(crate) encoding: u32,
    pub(crate) digits: Digits,
}

impl Conventions {
    pub(crate) fn open(self) -> rusqlite::Result<Connection> {
        let scratch = Connection::open_in_memory()?;
        use_digits(&scratch, self.digits);
        if self.encoding > 1 {
            scratch.pragma_update(
                None,
                "encoding",
                if self.encoding == 2 { "UTF-16le" } else { "UTF-16be" },
            )?;
        }
        Ok(scratch)
    }
}

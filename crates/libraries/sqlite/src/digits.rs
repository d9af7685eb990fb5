//! Makes a connection turn reals into text, and text into reals, with its database's [`Digits`].

use rusqlite::Connection;
use tidewell_sqlite_file::Digits;

use crate::patches::{Read, Scale, tidewell_fifteen_digits};
use crate::raw::sys;
use crate::reals;

/// Gives a local connection its digits. Due before it sees any of a user's SQL or schema.
pub fn use_digits(connection: &Connection, digits: Digits) {
    // SAFETY: the connection stays open for the call.
    unsafe { install(connection.handle(), digits) }
}

/// # Safety
/// `db` is open, and runs no statement.
pub(crate) unsafe fn install(db: *mut sys::sqlite3, digits: Digits) {
    let (scale, read): (Scale, Read) = match digits {
        Digits::Fifteen => (reals::scale_extended, reals::read_extended),
        Digits::FifteenPortable => (reals::scale_paired, reals::read_paired),
        Digits::Seventeen => return,
    };
    // SAFETY: the caller's promise.
    unsafe { tidewell_fifteen_digits(db, scale, read) }
}

//! Makes a connection turn reals into text, and text into reals, with its database's [`Digits`].

use rusqlite::{Connection, Statement};
use tidewell_sqlite::{Read, Scale, tidewell_fifteen_digits};

use super::sys;
use crate::Digits;
use crate::sql::reals;

/// Gives a local connection its digits. Due before it sees any of a user's SQL or schema.
pub fn use_digits(connection: &Connection, digits: Digits) {
    // SAFETY: the connection stays open for the call.
    unsafe { install(connection.handle(), digits) }
}

/// Prepares a statement whose literals stand for the nearest reals, which an older SQLite doesn't always find.
///
/// `digits` are those that the connection was given.
pub fn prepare_exactly<'a>(
    connection: &'a Connection,
    digits: Digits,
    sql: &str,
) -> rusqlite::Result<Statement<'a>> {
    if let Some((scale, _)) = arithmetic(digits) {
        // SAFETY: the connection stays open for the call.
        unsafe { tidewell_fifteen_digits(connection.handle(), scale, None) }
    }
    let statement = connection.prepare(sql);
    use_digits(connection, digits);
    statement
}

/// # Safety
/// `db` is open, and runs no statement.
pub(super) unsafe fn install(db: *mut sys::sqlite3, digits: Digits) {
    if let Some((scale, read)) = arithmetic(digits) {
        // SAFETY: the caller's promise.
        unsafe { tidewell_fifteen_digits(db, scale, Some(read)) }
    }
}

fn arithmetic(digits: Digits) -> Option<(Scale, Read)> {
    match digits {
        Digits::Fifteen => Some((reals::scale_extended, reals::read_extended)),
        Digits::FifteenPortable => Some((reals::scale_paired, reals::read_paired)),
        Digits::Seventeen => None,
    }
}

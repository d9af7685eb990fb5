//! Makes a connection turn reals into text with its database's [`Digits`].

use std::ffi::c_int;

use super::sys;
use crate::Digits;
use crate::sql::reals;

/// Gives a local connection its digits. Due before it sees any of a user's SQL or schema.
pub fn use_digits(connection: &rusqlite::Connection, digits: Digits) {
    // SAFETY: the connection stays open for the call.
    unsafe { install(connection.handle(), digits) }
}

/// # Safety
/// `db` is open, and runs no statement.
pub(super) unsafe fn install(db: *mut sys::sqlite3, digits: Digits) {
    extern "C" fn extended(real: f64, power: &mut c_int) -> u64 {
        reals::scale_extended(real, power)
    }
    extern "C" fn paired(real: f64, power: &mut c_int) -> u64 {
        reals::scale_paired(real, power)
    }
    let scale = match digits {
        Digits::Fifteen => extended,
        Digits::FifteenPortable => paired,
        Digits::Seventeen => return,
    };
    // SAFETY: the caller's promise.
    unsafe { tidewell_sqlite::tidewell_fifteen_digits(db, scale) }
}

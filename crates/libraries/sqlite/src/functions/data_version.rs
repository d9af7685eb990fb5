//! A table whose one row is the stream's `data_version`.
//!
//! SQLite's own number belongs to a connection, which streams take in turn, so it misses most of their commits. FTS5
//! needs just that, and still gets it. Users' `PRAGMA data_version` and `pragma_data_version` read this table instead.

use std::ffi::{CStr, c_int, c_void};
use std::ptr;

use super::table::{self, Cursor, Plan};
use super::{Arguments, Registry};
use crate::codes::SqliteError;
use crate::connection::{Context, handle_of};
use crate::raw::sys;

/// The second is for the PRAGMA, since no table of a user's can hide it.
const NAMES: [&CStr; 2] = [c"pragma_data_version", c"sqlite_data_version"];

#[derive(Default)]
struct DataVersion {
    has_row: bool,
}

/// `to` must be a [`crate::connection::Handle`]'s connection.
pub(super) fn register(to: &Registry) -> Result<(), c_int> {
    // SAFETY: the connection is open, and a handle's.
    NAMES.iter().try_for_each(|name| unsafe { table::register::<DataVersion>(to.0, name, ptr::null_mut()) })
}

impl Cursor for DataVersion {
    const COLUMNS: &CStr = c"CREATE TABLE x (data_version)";
    const IS_INNOCUOUS: bool = false;

    fn plan(_: Plan<'_>) -> Result<bool, SqliteError> {
        Ok(true)
    }

    unsafe fn start(&mut self, _: *mut c_void, _: c_int, _: Arguments) -> Result<(), SqliteError> {
        self.has_row = true;
        Ok(())
    }

    fn advance(&mut self) {
        self.has_row = false;
    }

    fn rowid(&self) -> Option<i64> {
        self.has_row.then_some(1)
    }

    unsafe fn give(&self, _: usize, context: Context) {
        // SAFETY: the caller's promise, and that connection is a handle's.
        unsafe {
            let version = handle_of(context).hooks.data_version();
            sys::sqlite3_result_int64(context, version);
        }
    }
}

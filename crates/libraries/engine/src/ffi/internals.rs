//! The fields of SQLite's private `sqlite3` structure that a stream must carry from one connection to another.
//!
//! SQLite has no call that sets its counts of changes, and a count that is kept beside SQLite's goes wrong in triggers,
//! which save and restore it. [`Handle::check_layout`] proves the layout before any write.

use std::ffi::{c_int, c_void};

use super::{Handle, sys};
use crate::state::Counters;

/// SQLite's `SQLITE_DeferFKs`, `SQLITE_ForeignKeys` and `SQLITE_Defensive`.
const DEFERS_KEYS: u64 = 0x0008_0000;
const CHECKS_KEYS: u64 = 0x0000_4000;
const IS_DEFENSIVE: u64 = 0x1000_0000;

/// The start of SQLite's `struct sqlite3`.
#[repr(C)]
struct Head {
    _pointers: [*const c_void; 5],
    _schemas: [c_int; 2],
    flags: u64,
    last_insert_rowid: i64,
    _map_bytes: i64,
    _errors: [c_int; 6],
    _modes: [u8; 16],
    _next_page_size: c_int,
    changes: i64,
    total_changes: i64,
    _optimizations: u64,
    limits: [c_int; 3],
}

impl Handle {
    fn head(&self) -> *mut Head {
        self.db.cast()
    }

    /// Due once, when the connection is open and has its flags and limits.
    pub(super) fn check_layout(&self) {
        const WRONG: &str = "SQLite's connection has another layout";
        // SAFETY: the connection is open, and far larger than `Head`. The limits' places are their numbers.
        let (flags, limits) = unsafe { ((*self.head()).flags, (*self.head()).limits) };
        // SAFETY: the connection is open, and a negative value only reads.
        let expected = [0, 1, 2].map(|limit| unsafe { sys::sqlite3_limit(self.db, limit, -1) });
        assert_eq!(limits, expected, "{WRONG}");
        assert_eq!(flags & (DEFERS_KEYS | CHECKS_KEYS | IS_DEFENSIVE), CHECKS_KEYS | IS_DEFENSIVE, "{WRONG}");
        for counters in
            [Counters { last_insert_rowid: -1, changes: -2, total_changes: -3 }, Counters::default()]
        {
            self.set_counters(counters);
            assert_eq!(self.counters(), counters, "{WRONG}");
        }
    }

    pub(crate) fn counters(&self) -> Counters {
        // SAFETY: the connection is open.
        unsafe {
            Counters {
                last_insert_rowid: sys::sqlite3_last_insert_rowid(self.db),
                changes: sys::sqlite3_changes64(self.db),
                total_changes: sys::sqlite3_total_changes64(self.db),
            }
        }
    }

    pub(crate) fn set_counters(&self, counters: Counters) {
        // SAFETY: the connection is open and has one owner, and `check_layout` found the fields on either side of these.
        unsafe {
            (*self.head()).last_insert_rowid = counters.last_insert_rowid;
            (*self.head()).changes = counters.changes;
            (*self.head()).total_changes = counters.total_changes;
        }
    }

    /// The value of `PRAGMA defer_foreign_keys`, which SQLite turns off at the end of any transaction, however small.
    pub fn defers_keys(&self) -> bool {
        // SAFETY: as in `set_counters`.
        unsafe { (*self.head()).flags & DEFERS_KEYS != 0 }
    }

    /// Turns it on again. Unlike the PRAGMA, this can't fail, and expires no statement.
    pub fn defer_keys(&self) {
        // SAFETY: as in `set_counters`.
        unsafe { (*self.head()).flags |= DEFERS_KEYS }
    }
}

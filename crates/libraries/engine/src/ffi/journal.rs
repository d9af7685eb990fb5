//! Whether a program opens a *statement journal*: a savepoint of its own, to which it goes back if it fails half way.
//!
//! SQLite gives one to a write of several rows that calls any function, in case the call fails. Full-text indexes write out
//! what they hold at each savepoint, and that shows in the counters. So a statement to which the engine has added a call
//! must do as its user's text would, and SQLite has only a bit of its private `Vdbe` structure for that.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::ptr;

use super::{SqliteError, Statement, sys};

/// SQLite's `usesStmtJournal`, `readOnly` and `bIsReader`.
const HAS_JOURNAL: u8 = 1 << 3;
const IS_READONLY: u8 = 1 << 4;
const IS_READER: u8 = 1 << 5;

/// The start of SQLite's `struct Vdbe`.
#[repr(C)]
struct Head {
    _owners: [*const c_void; 4],
    _sizes: [c_int; 6],
    _changes: i64,
    _savepoint: c_int,
    _time_and_violations: [i64; 4],
    _arrays: [*const c_void; 4],
    program: *const c_void,
    _lengths: [c_int; 2],
    _results: [*const c_void; 4],
    _started: i64,
    _columns: [u16; 2],
    _modes: [u8; 5],
    flags: u8,
    _masks_and_counters: [u32; 11],
    sql: *const c_char,
}

const WRONG: &str = "SQLite's statement has another layout";

/// The statement's first instruction.
///
/// # Safety
/// `raw` is live.
pub(super) unsafe fn program_of(raw: *mut sys::sqlite3_stmt) -> *const c_void {
    let head = raw.cast::<Head>();
    // SAFETY: a statement is larger than `Head`.
    unsafe {
        assert_eq!((*head).sql, sys::sqlite3_sql(raw), "{WRONG}");
        (*head).program
    }
}

/// # Safety
/// `raw` is a live statement that writes.
unsafe fn flags_of(raw: *mut sys::sqlite3_stmt) -> *mut u8 {
    let head = raw.cast::<Head>();
    // SAFETY: a statement is larger than `Head`.
    unsafe {
        assert_eq!((*head).sql, sys::sqlite3_sql(raw), "{WRONG}");
        assert_eq!((*head).flags & (IS_READONLY | IS_READER), IS_READER, "{WRONG}");
        &raw mut (*head).flags
    }
}

impl Statement {
    pub fn has_journal(&self) -> bool {
        // SAFETY: the statement is live, and writes.
        !self.is_readonly() && unsafe { *flags_of(self.raw.as_ptr()) & HAS_JOURNAL != 0 }
    }

    /// Takes a write's first step, with a journal or without. It must have one if it can fail after its first change.
    pub fn begin_with_journal(&mut self, has_journal: bool) -> Result<bool, SqliteError> {
        type Wish = (*mut sys::sqlite3_stmt, u8);
        // The bit is set as the program starts, since SQLite may first make a new one to suit its arguments.
        unsafe extern "C" fn at_start(
            _: c_uint,
            wish: *mut c_void,
            started: *mut c_void,
            _: *mut c_void,
        ) -> c_int {
            // SAFETY: the wish outlives the step, and its statement is live and writes.
            unsafe {
                let (raw, bit) = *wish.cast::<Wish>();
                if started == raw.cast() {
                    let flags = flags_of(raw);
                    *flags = *flags & !HAS_JOURNAL | bit;
                }
            }
            0
        }
        if self.is_readonly() {
            return self.step();
        }
        let mut wish: Wish = (self.raw.as_ptr(), if has_journal { HAS_JOURNAL } else { 0 });
        let db = self.handle.db;
        // SAFETY: the connection is open, and the callback is taken away again before the wish goes.
        unsafe { sys::sqlite3_trace_v2(db, sys::SQLITE_TRACE_STMT, Some(at_start), (&raw mut wish).cast()) };
        scopeguard::defer! {
            // SAFETY: the connection is open.
            unsafe { sys::sqlite3_trace_v2(db, 0, None, ptr::null_mut()) };
        }
        self.step()
    }
}

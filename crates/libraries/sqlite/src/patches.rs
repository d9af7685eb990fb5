//! [SQLite](https://sqlite.org), which is in the public domain, with the patches in `patches/`.
//!
//! A program that uses this crate gets the patched SQLite in place of the one that `libsqlite3-sys` builds, through
//! `rusqlite` too. Local time is UTC on every connection.
//! Any other patch does nothing until one of these calls asks for it, so other connections are plain SQLite,
//! and tests can compare the two. Each patch begins with its reason.
//!
//! Every call needs an open connection, or a live statement, that no other thread is using.

use std::ffi::{c_char, c_int, c_void};

use libsqlite3_sys::{sqlite3, sqlite3_context, sqlite3_stmt, sqlite3_value};

/// Takes a positive, finite real. Gives its first 18 or 19 digits, and the power of ten by which to multiply them.
pub type Scale = extern "C" fn(real: f64, power: &mut c_int) -> u64;

/// Takes positive digits, and the power of ten by which to multiply them. Gives the real, which may be infinite.
pub type Read = extern "C" fn(digits: u64, power: c_int) -> f64;

/// Takes the pattern's bytes times the text's. Gives 0 after it has given the call an error.
pub type MayMatch = unsafe extern "C" fn(context: *mut sqlite3_context, work: u64) -> c_int;

/// Takes its own argument, 0 for the main schema or 1 for the temporary one, and a table's name.
pub type IsLeft = unsafe extern "C" fn(argument: *mut c_void, schema: c_int, parent: *const c_char) -> c_int;

/// Takes its own argument, a tree's root, and so many pages.
pub type Touch = unsafe extern "C" fn(argument: *mut c_void, root: u32, path: *const u32, length: c_int);

/// Takes a call's context, what has caused an effect, and so many values, which the patch describes.
pub type Reach = unsafe extern "C" fn(
    context: *mut sqlite3_context,
    cause: c_int,
    count: c_int,
    values: *mut *mut sqlite3_value,
);

/// Takes its own argument, and a table's root.
pub type Lowest = unsafe extern "C" fn(argument: *mut c_void, root: u32) -> i64;

unsafe extern "C" {
    pub fn tidewell_schema_cookie(db: *mut sqlite3) -> u32;
    pub fn tidewell_lowest_rowids(db: *mut sqlite3, lowest: Lowest, argument: *mut c_void);
    pub fn tidewell_note_effects(db: *mut sqlite3, reach: Option<Reach>);
    pub fn tidewell_note_paths(db: *mut sqlite3, touch: Option<Touch>, argument: *mut c_void);
    pub fn tidewell_leave_keys(db: *mut sqlite3, is_left: Option<IsLeft>, argument: *mut c_void);
    /// `why` is null, or lasts as long as the connection.
    pub fn tidewell_refuse_actions(db: *mut sqlite3, why: *const c_char) -> c_int;

    pub fn tidewell_allow_strings(db: *mut sqlite3, allows: c_int) -> c_int;

    pub fn tidewell_is_stored_call(context: *mut sqlite3_context) -> c_int;

    pub fn tidewell_fifteen_digits(db: *mut sqlite3, scale: Scale, read: Read);

    pub fn tidewell_set_changes(db: *mut sqlite3, changes: i64, total_changes: i64);
    pub fn tidewell_other_changes(db: *mut sqlite3) -> i64;
    pub fn tidewell_defers_keys(db: *mut sqlite3) -> c_int;
    pub fn tidewell_defer_keys(db: *mut sqlite3);

    pub fn tidewell_has_journal(statement: *mut sqlite3_stmt) -> c_int;
    /// `choice` is 1 for a journal and 0 for none. -1 lets the next preparation decide again.
    pub fn tidewell_choose_journal(statement: *mut sqlite3_stmt, choice: c_int);

    pub fn tidewell_erase_cells(db: *mut sqlite3);

    pub fn tidewell_spare_namesakes(db: *mut sqlite3);

    pub fn tidewell_spare_page_one(db: *mut sqlite3);

    pub fn tidewell_run_actions(db: *mut sqlite3, runs: c_int);

    pub fn tidewell_hide_samples(db: *mut sqlite3);

    pub fn tidewell_keep_rowids(db: *mut sqlite3);

    pub fn tidewell_guard_like(db: *mut sqlite3, may_match: MayMatch);

    pub fn tidewell_limit_near(db: *mut sqlite3, phrases_max: c_int);

    /// Applies once a transaction has changed this many old pages.
    pub fn tidewell_split_in_two(db: *mut sqlite3, from_pages: c_int);
}

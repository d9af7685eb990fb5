//! What the engine asks of [its patches](patches) to SQLite, but for the digits of reals.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;

use tidewell_sql_text::{Counters, Table};

use super::context::{Context, may_work};
use super::handle::Handle;
use super::statement::Statement;
use crate::codes::SqliteError;
use crate::patches;
use crate::raw::{bytes_of, sys};

/// The most that the bytes of a `LIKE` or `GLOB` pattern times the text's may be.
const MATCH_WORK_MAX: u64 = 1 << 33;
const NEAR_PHRASES_MAX: c_int = 32;
/// Smaller transactions keep indexes as full as plain SQLite does. See journal/decisions/commits/index-splits.md.
const SPLIT_IN_TWO_FROM_PAGES: c_int = 16;

unsafe extern "C" fn may_match(context: Context, work: u64) -> c_int {
    let refusal =
        c"the LIKE or GLOB pattern is too long for a text this long: their lengths' product may be 2^33";
    // SAFETY: SQLite passes a live context.
    unsafe { may_work(context, work, MATCH_WORK_MAX, refusal) }.into()
}

unsafe extern "C" fn is_left(handle: *mut c_void, schema: c_int, parent: *const c_char) -> c_int {
    // SAFETY: `leave_keys_to` registered this pointer, and SQLite's string lasts for the call.
    let (handle, parent) = unsafe { (&*handle.cast::<Handle>(), bytes_of(parent).unwrap_or_default()) };
    let is_it = |(its_schema, name): &Table| {
        c_int::from(*its_schema == "temp") == schema && name.as_bytes().eq_ignore_ascii_case(parent)
    };
    handle.left_parents.borrow().iter().any(is_it).into()
}

unsafe extern "C" fn touch(handle: *mut c_void, root: u32, path: *const u32, length: c_int) {
    // SAFETY: `note_paths` registered this pointer, and SQLite's array lasts for the call.
    let (handle, path) =
        unsafe { (&*handle.cast::<Handle>(), std::slice::from_raw_parts(path, length as usize)) };
    _ = handle.hooks.with_file(&mut |file| {
        file.touch(root, path);
        Ok(())
    });
}

unsafe extern "C" fn lowest_rowid(handle: *mut c_void, root: u32) -> i64 {
    // SAFETY: `use_patches` registered this pointer.
    let handle = unsafe { &*handle.cast::<Handle>() };
    handle.hooks.lowest_rowid(handle.schema_cookie(), root).unwrap_or(i64::MIN)
}

impl Handle {
    /// Says whether the main file is to hear of the path to each entry that is written.
    pub(super) fn note_paths(&self, notes: bool) {
        let callback = notes.then_some(touch as patches::Touch);
        // SAFETY: the connection is open and has one owner, and a handle never moves.
        unsafe { patches::tidewell_note_paths(self.db, callback, ptr::from_ref(self).cast_mut().cast()) }
    }

    /// SQLite checks no key to these tables from now on, and the drop of one runs no action.
    pub fn leave_keys_to<'a>(&self, parents: impl Iterator<Item = &'a Table> + Clone) {
        if self.left_parents.borrow().iter().eq(parents.clone()) {
            return;
        }
        self.left_parents.replace(parents.cloned().collect());
        let callback = (!self.left_parents.borrow().is_empty()).then_some(is_left as patches::IsLeft);
        // SAFETY: the connection is open and has one owner, and a handle never moves.
        unsafe { patches::tidewell_leave_keys(self.db, callback, ptr::from_ref(self).cast_mut().cast()) }
    }

    /// Makes a key's action fail with this message if it would reach a row. True if that is a change.
    pub fn refuse_actions(&self, why: Option<&'static CStr>) -> bool {
        // SAFETY: the connection is open and has one owner, and the message is static.
        unsafe { patches::tidewell_refuse_actions(self.db, why.map_or(ptr::null(), CStr::as_ptr)) != 0 }
    }

    /// Says whether an unknown name in double quotes is a string, in the queries that are prepared from now on. Gives
    /// the setting before.
    pub fn allow_strings(&self, allows: bool) -> bool {
        // SAFETY: the connection is open, and has one owner.
        unsafe { patches::tidewell_allow_strings(self.db, allows.into()) != 0 }
    }

    /// Bounds the work of `LIKE`, `GLOB` and FTS5's `NEAR`, which SQLite can't interrupt, makes large writes cheaper, and
    /// keeps new rows out of gaps.
    pub(super) fn use_patches(&self) {
        // SAFETY: the connection is open and has one owner, and a handle never moves.
        unsafe {
            patches::tidewell_lowest_rowids(self.db, lowest_rowid, ptr::from_ref(self).cast_mut().cast());
            patches::tidewell_guard_like(self.db, may_match);
            patches::tidewell_limit_near(self.db, NEAR_PHRASES_MAX);
            patches::tidewell_split_in_two(self.db, SPLIT_IN_TWO_FROM_PAGES);
        }
    }

    /// Foreign keys are checked either way. No statement may be running.
    pub fn run_actions(&self, runs: bool) {
        self.runs_actions.set(runs);
        // SAFETY: the connection is open, and has one owner.
        unsafe { patches::tidewell_run_actions(self.db, runs.into()) }
    }

    /// The counter of the main schema that it has parsed, with its transaction's own changes.
    pub fn schema_cookie(&self) -> [u8; 4] {
        // SAFETY: the connection is open.
        unsafe { patches::tidewell_schema_cookie(self.db) }.to_be_bytes()
    }

    pub fn runs_actions(&self) -> bool {
        self.runs_actions.get()
    }

    #[inline]
    pub fn counters(&self) -> Counters {
        // SAFETY: the connection is open.
        unsafe {
            Counters {
                last_insert_rowid: sys::sqlite3_last_insert_rowid(self.db),
                changes: sys::sqlite3_changes64(self.db),
                total_changes: sys::sqlite3_total_changes64(self.db),
            }
        }
    }

    /// Rises with each row that a statement writes, whatever becomes of that statement.
    #[inline]
    pub fn rows_written(&self) -> i64 {
        // SAFETY: the connection is open.
        unsafe {
            sys::sqlite3_total_changes64(self.db).wrapping_add(patches::tidewell_other_changes(self.db))
        }
    }

    pub fn set_counters(&self, counters: Counters) {
        // SAFETY: the connection is open, and has one owner.
        unsafe {
            sys::sqlite3_set_last_insert_rowid(self.db, counters.last_insert_rowid);
            patches::tidewell_set_changes(self.db, counters.changes, counters.total_changes);
        }
    }

    /// The value of `PRAGMA defer_foreign_keys`, which SQLite turns off at the end of any transaction, however small.
    #[inline]
    pub fn defers_keys(&self) -> bool {
        // SAFETY: as in `set_counters`.
        unsafe { patches::tidewell_defers_keys(self.db) != 0 }
    }

    /// Turns it on again. Unlike the PRAGMA, this can't fail, and expires no statement.
    pub fn defer_keys(&self) {
        // SAFETY: as in `set_counters`.
        unsafe { patches::tidewell_defer_keys(self.db) }
    }
}

impl Statement {
    /// Whether it opens a *statement journal*: a savepoint of its own, to which it goes back if it fails half way.
    ///
    /// SQLite gives one to a write of several rows that calls any function, in case the call fails. Full-text indexes
    /// write out what they hold at each savepoint, and that shows in the counters. So a statement to which the engine has
    /// added a call must do as its user's text would.
    pub fn has_journal(&self) -> bool {
        // SAFETY: the statement is live.
        !self.is_readonly() && unsafe { patches::tidewell_has_journal(self.raw.as_ptr()) != 0 }
    }

    /// Takes a write's first step, with a journal or without. It must have one if it can fail after its first change.
    pub fn begin_with_journal(&mut self, has_journal: bool) -> Result<bool, SqliteError> {
        if self.is_readonly() {
            return self.step();
        }
        let raw = self.raw.as_ptr();
        // SAFETY: the statement is live.
        let choose = |choice| unsafe { patches::tidewell_choose_journal(raw, choice) };
        choose(has_journal.into());
        scopeguard::defer!(choose(-1));
        self.step()
    }
}

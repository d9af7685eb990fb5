//! Lists the rows that statements change, in triggers too. SQLite reports none of a table without rowids.

use std::cell::{Cell, RefCell};
use std::ffi::{c_char, c_int, c_void};
use std::ptr;

use super::handle::Handle;
use crate::raw::{string_of, sys};

pub struct RowChange {
    /// `SQLITE_INSERT`, `SQLITE_UPDATE` or `SQLITE_DELETE`.
    pub action: c_int,
    /// In lower case.
    pub table: String,
    pub rowid: i64,
}

#[derive(Default)]
pub(super) struct Watch {
    rows: RefCell<Vec<RowChange>>,
    room: Cell<usize>,
}

impl Handle {
    /// Notes the next changes, up to `rows_max`.
    pub fn watch_rows(&self, rows_max: usize) {
        self.watch.room.set(rows_max);
        self.watch.rows.take();
        // SAFETY: the connection is open, and the boxed watch outlives it.
        unsafe {
            sys::sqlite3_update_hook(self.db, Some(note), ptr::from_ref(&*self.watch).cast_mut().cast())
        };
    }

    /// Ends the watch.
    pub fn watched_rows(&self) -> Vec<RowChange> {
        // SAFETY: the connection is open.
        unsafe { sys::sqlite3_update_hook(self.db, None, ptr::null_mut()) };
        self.watch.rows.take()
    }
}

unsafe extern "C" fn note(
    watch: *mut c_void,
    action: c_int,
    _: *const c_char,
    table: *const c_char,
    rowid: i64,
) {
    // SAFETY: `watch_rows` gave the watch, and the name is a C string.
    let (watch, table) = unsafe { (&*watch.cast::<Watch>(), string_of(table).unwrap_or_default()) };
    if let Some(room) = watch.room.get().checked_sub(1) {
        watch.room.set(room);
        watch.rows.borrow_mut().push(RowChange { action, table: table.to_ascii_lowercase(), rowid });
    }
}

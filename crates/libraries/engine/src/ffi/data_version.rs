//! A table whose one row is the stream's `data_version`.
//!
//! SQLite's own number belongs to a connection, which streams take in turn, so it misses most of their commits. FTS5
//! needs just that, and still gets it. Users' `PRAGMA data_version` and `pragma_data_version` read this table instead.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::{mem, ptr};

use super::functions::{Context, Registry, handle_of};
use super::sys;

/// The second is for the PRAGMA, since no table of a user's can hide it.
const NAMES: [&CStr; 2] = [c"pragma_data_version", c"sqlite_data_version"];

const MODULE: &sys::sqlite3_module = &sys::sqlite3_module {
    xConnect: Some(connect),
    xBestIndex: Some(best_index),
    xDisconnect: Some(free),
    xOpen: Some(open),
    xClose: Some(close),
    xFilter: Some(filter),
    xNext: Some(next),
    xEof: Some(has_ended),
    xColumn: Some(column),
    xRowid: Some(rowid),
    // SAFETY: the rest are a version of 0 and absent methods. With no `xCreate`, the table exists only by its name.
    ..unsafe { mem::zeroed() }
};

#[repr(C)]
struct Cursor {
    base: sys::sqlite3_vtab_cursor,
    has_ended: bool,
}

/// `to` must be a [`super::Handle`]'s connection.
pub(super) fn register(to: &Registry) -> Result<(), c_int> {
    NAMES.iter().try_for_each(|name| {
        // SAFETY: the connection is open, and the module is static.
        match unsafe { sys::sqlite3_create_module_v2(to.0, name.as_ptr(), MODULE, ptr::null_mut(), None) } {
            sys::SQLITE_OK => Ok(()),
            code => Err(code),
        }
    })
}

/// # Safety
/// `out` is writable, and all zeros are a `T`.
unsafe fn allocate<T>(out: *mut *mut T) -> c_int {
    // SAFETY: the caller's promise.
    unsafe {
        *out = Box::into_raw(Box::new(mem::zeroed()));
    }
    sys::SQLITE_OK
}

unsafe extern "C" fn free<T>(allocated: *mut T) -> c_int {
    // SAFETY: SQLite passes what `allocate` made, once.
    drop(unsafe { Box::from_raw(allocated) });
    sys::SQLITE_OK
}

unsafe extern "C" fn connect(
    db: *mut sys::sqlite3,
    _: *mut c_void,
    _: c_int,
    _: *const *const c_char,
    table: *mut *mut sys::sqlite3_vtab,
    _: *mut *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes an open connection and a writable output.
    unsafe {
        match sys::sqlite3_declare_vtab(db, c"CREATE TABLE x (data_version)".as_ptr()) {
            sys::SQLITE_OK => allocate(table),
            code => code,
        }
    }
}

extern "C" fn best_index(_: *mut sys::sqlite3_vtab, _: *mut sys::sqlite3_index_info) -> c_int {
    sys::SQLITE_OK
}

unsafe extern "C" fn open(_: *mut sys::sqlite3_vtab, cursor: *mut *mut sys::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: SQLite passes a writable output.
    unsafe { allocate::<Cursor>(cursor.cast()) }
}

unsafe extern "C" fn close(cursor: *mut sys::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: SQLite passes a cursor from `open`, once.
    unsafe { free::<Cursor>(cursor.cast()) }
}

unsafe extern "C" fn filter(
    cursor: *mut sys::sqlite3_vtab_cursor,
    _: c_int,
    _: *const c_char,
    _: c_int,
    _: *mut *mut sys::sqlite3_value,
) -> c_int {
    // SAFETY: SQLite passes a live cursor from `open`.
    unsafe { (*cursor.cast::<Cursor>()).has_ended = false };
    sys::SQLITE_OK
}

unsafe extern "C" fn next(cursor: *mut sys::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: as in `filter`.
    unsafe { (*cursor.cast::<Cursor>()).has_ended = true };
    sys::SQLITE_OK
}

unsafe extern "C" fn has_ended(cursor: *mut sys::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: as in `filter`.
    unsafe { (*cursor.cast::<Cursor>()).has_ended.into() }
}

unsafe extern "C" fn column(_: *mut sys::sqlite3_vtab_cursor, context: Context, _: c_int) -> c_int {
    // SAFETY: SQLite passes a live context, on the connection that `register` was given.
    unsafe {
        let version = handle_of(context).hooks.file.borrow_mut().data_version();
        sys::sqlite3_result_int64(context, version);
    }
    sys::SQLITE_OK
}

unsafe extern "C" fn rowid(_: *mut sys::sqlite3_vtab_cursor, rowid: *mut i64) -> c_int {
    // SAFETY: SQLite passes a writable output.
    unsafe { *rowid = 1 };
    sys::SQLITE_OK
}

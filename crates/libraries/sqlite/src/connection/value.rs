//! Reads one of SQLite's values.

use rusqlite::types::ValueRef;

use crate::codes::SqliteError;
use crate::raw::{slice_of, sys};

/// # Safety
/// `value` is live, and is not converted, during `'a`.
pub unsafe fn value_of<'a>(value: *mut sys::sqlite3_value) -> Result<ValueRef<'a>, SqliteError> {
    // SAFETY: the caller's promise. The pointer is taken before the length, as SQLite asks.
    unsafe {
        let kind = sys::sqlite3_value_type(value);
        let start = match kind {
            sys::SQLITE_INTEGER => return Ok(ValueRef::Integer(sys::sqlite3_value_int64(value))),
            sys::SQLITE_FLOAT => return Ok(ValueRef::Real(sys::sqlite3_value_double(value))),
            sys::SQLITE_TEXT => sys::sqlite3_value_text(value).cast(),
            sys::SQLITE_BLOB => sys::sqlite3_value_blob(value),
            _ => return Ok(ValueRef::Null),
        };
        match (kind, sys::sqlite3_value_bytes(value)) {
            (sys::SQLITE_TEXT, _) | (_, 1..) if start.is_null() => Err(SqliteError::out_of_memory()),
            (sys::SQLITE_TEXT, length) => Ok(ValueRef::Text(slice_of(start, length))),
            (_, length) => Ok(ValueRef::Blob(slice_of(start, length))),
        }
    }
}

//! A statement that runs inside another's step.
//!
//! rusqlite's statements panic on a name that isn't UTF-8, and if SQLite has no memory for a value. Both are up to users.

use std::ffi::{CString, c_int};
use std::ptr;

use rusqlite::types::ValueRef;

use super::handle::Handle;
use super::value::value_of;
use crate::codes::SqliteError;
use crate::raw::{bytes_of, sys};

pub struct Nested<'a> {
    /// Null if the text held no statement, which every call here takes.
    raw: *mut sys::sqlite3_stmt,
    handle: &'a Handle,
}

impl<'a> Nested<'a> {
    pub fn prepare(handle: &'a Handle, sql: &str) -> Result<Self, SqliteError> {
        let (sql, mut raw) = (CString::new(sql).unwrap_or_default(), ptr::null_mut());
        // It may have parts of an index's stored definition.
        let allowed_strings = handle.allow_strings(true);
        // SAFETY: the connection is open, the text is a C string, and the output is writable.
        let code = unsafe { sys::sqlite3_prepare_v2(handle.db, sql.as_ptr(), -1, &mut raw, ptr::null_mut()) };
        handle.allow_strings(allowed_strings);
        let nested = Self { raw, handle };
        nested.check(code).map(|()| nested)
    }

    /// An offset in this statement's text would mean nothing to the user.
    fn check(&self, code: c_int) -> Result<(), SqliteError> {
        self.handle.check(code).map_err(|error| SqliteError { has_offset: false, ..error })
    }

    /// Starts again, with this as its one parameter.
    pub fn bind(&mut self, value: ValueRef<'_>) -> Result<(), SqliteError> {
        let (raw, copy) = (self.raw, sys::SQLITE_TRANSIENT());
        // SAFETY: the statement is live, and SQLite copies the bytes. An empty slice's pointer is not null.
        self.check(unsafe {
            sys::sqlite3_reset(raw);
            match value {
                ValueRef::Null => sys::sqlite3_bind_null(raw, 1),
                ValueRef::Integer(integer) => sys::sqlite3_bind_int64(raw, 1, integer),
                ValueRef::Real(real) => sys::sqlite3_bind_double(raw, 1, real),
                ValueRef::Text(text) => {
                    sys::sqlite3_bind_text(raw, 1, text.as_ptr().cast(), text.len() as c_int, copy)
                }
                ValueRef::Blob(blob) => {
                    sys::sqlite3_bind_blob(raw, 1, blob.as_ptr().cast(), blob.len() as c_int, copy)
                }
            }
        })
    }

    /// Whether there is another row.
    pub fn step(&mut self) -> Result<bool, SqliteError> {
        // SAFETY: the statement is live.
        let code = unsafe { sys::sqlite3_step(self.raw) };
        self.check(code).map(|()| code == sys::SQLITE_ROW)
    }

    pub fn value(&self, column: c_int) -> Result<ValueRef<'_>, SqliteError> {
        // SAFETY: the statement is live, and without mutexes its values may be read directly. One lasts until the
        // next step or reset, which the borrow rules out, and reading it again doesn't convert it again.
        unsafe { value_of(sys::sqlite3_column_value(self.raw, column)) }
    }

    pub fn column_names(&self) -> Result<Vec<&[u8]>, SqliteError> {
        // SAFETY: the statement is live, and each name is null or a C string until its next step.
        unsafe {
            let name = |column| bytes_of(sys::sqlite3_column_name(self.raw, column));
            let names: Option<_> = (0..sys::sqlite3_column_count(self.raw)).map(name).collect();
            names.ok_or_else(SqliteError::out_of_memory)
        }
    }

    /// The names of a rowid that none of its columns hides.
    pub fn free_rowid_names(&self) -> Result<Vec<&'static str>, SqliteError> {
        let taken = self.column_names()?;
        let is_free = |name: &&str| !taken.iter().any(|it| it.eq_ignore_ascii_case(name.as_bytes()));
        Ok(["_rowid_", "rowid", "oid"].into_iter().filter(is_free).collect())
    }
}

impl Drop for Nested<'_> {
    fn drop(&mut self) {
        // SAFETY: the statement is live, and is not used again.
        unsafe { sys::sqlite3_finalize(self.raw) };
    }
}

//! A prepared statement.
//!
//! Every call passes a live statement, and SQLite checks the indexes of columns and parameters itself.

use std::ffi::{CString, c_int};
use std::ptr::{self, NonNull};
use std::sync::Arc;

use tidewell_hrana::{Col, Value};

use super::handle::Handle;
use super::size::Size;
use crate::codes::SqliteError;
use crate::raw::{lossy, slice_of, string_of, sys};

pub struct Statement {
    pub(crate) raw: NonNull<sys::sqlite3_stmt>,
    pub(crate) handle: Arc<Handle>,
    /// The first column of the latest row whose text isn't UTF-8, and so had bytes replaced.
    pub spoiled_column: Option<usize>,
}

// SAFETY: it travels with its handle (see the module above).
unsafe impl Send for Statement {}

impl Statement {
    /// `sql` must be exactly one statement.
    pub fn prepare(handle: &Arc<Handle>, sql: &str) -> Result<Self, SqliteError> {
        let refuse = |message: &str| SqliteError {
            extended_code: sys::SQLITE_ERROR,
            message: message.into(),
            has_offset: true,
        };
        // SQLite would stop there, and run what came before without its WHERE clause.
        let sql = CString::new(sql).map_err(|_| refuse("unrecognized token: a NUL character"))?;
        let (mut raw, mut tail) = (ptr::null_mut(), ptr::null());
        // SAFETY: the connection is open, the text is a C string, and both outputs are writable.
        let code = unsafe { sys::sqlite3_prepare_v3(handle.db, sql.as_ptr(), -1, 0, &mut raw, &mut tail) };
        handle.check(code)?;
        let statement =
            NonNull::new(raw).map(|raw| Self { raw, handle: handle.clone(), spoiled_column: None });
        let is_whole = tail == sql.as_ptr().wrapping_add(sql.count_bytes());
        statement.filter(|_| is_whole).ok_or_else(|| refuse("syntax error: the text is not one statement"))
    }

    pub fn is_readonly(&self) -> bool {
        // SAFETY: the statement is live.
        unsafe { sys::sqlite3_stmt_readonly(self.raw.as_ptr()) != 0 }
    }

    pub fn is_explain(&self) -> bool {
        // SAFETY: the statement is live.
        unsafe { sys::sqlite3_stmt_isexplain(self.raw.as_ptr()) != 0 }
    }

    pub fn parameter_count(&self) -> usize {
        // SAFETY: the statement is live.
        unsafe { sys::sqlite3_bind_parameter_count(self.raw.as_ptr()) as usize }
    }

    /// Parameters count from zero here.
    pub fn parameter_name(&self, index: usize) -> Option<String> {
        // SAFETY: the statement is live, and the name is null or a C string.
        unsafe { string_of(sys::sqlite3_bind_parameter_name(self.raw.as_ptr(), index as c_int + 1)) }
    }

    pub fn bind(&mut self, index: usize, value: &Value) -> Result<(), SqliteError> {
        let (raw, index, copy) = (self.raw.as_ptr(), index as c_int + 1, sys::SQLITE_TRANSIENT());
        // SAFETY: the statement is live, and SQLite copies the bytes. An empty slice's pointer is not null, so an
        // empty text or blob doesn't turn into NULL.
        self.handle.check(unsafe {
            match value {
                Value::Null => sys::sqlite3_bind_null(raw, index),
                Value::Integer(integer) => sys::sqlite3_bind_int64(raw, index, *integer),
                Value::Float(float) => sys::sqlite3_bind_double(raw, index, *float),
                Value::Text(text) => sys::sqlite3_bind_text64(
                    raw,
                    index,
                    text.as_ptr().cast(),
                    text.len() as u64,
                    copy,
                    sys::SQLITE_UTF8 as u8,
                ),
                Value::Blob(blob) => {
                    sys::sqlite3_bind_blob64(raw, index, blob.as_ptr().cast(), blob.len() as u64, copy)
                }
            }
        })
    }

    /// Whether there is another row.
    pub fn step(&mut self) -> Result<bool, SqliteError> {
        self.handle.stepping.set(self.raw.as_ptr());
        // SAFETY: the statement is live.
        let code = unsafe { sys::sqlite3_step(self.raw.as_ptr()) };
        self.handle.stepping.set(ptr::null_mut());
        self.handle.check(code).map(|()| code == sys::SQLITE_ROW)
    }

    /// How often it has moved on to another row since this was last asked, and whether it has sorted.
    pub fn take_steps(&mut self) -> (u64, bool) {
        // A step names the counter that it adds to, and one that isn't part of a full scan names the first.
        const OTHER_STEPS: c_int = 0;
        // SAFETY: the statement is live, and each of these is within its array of counters.
        let take = |counter| unsafe { sys::sqlite3_stmt_status(self.raw.as_ptr(), counter, 1) } as u32;
        let steps = u64::from(take(OTHER_STEPS)) + u64::from(take(sys::SQLITE_STMTSTATUS_FULLSCAN_STEP));
        (steps, take(sys::SQLITE_STMTSTATUS_SORT) > 0)
    }

    /// Ends the run and drops the arguments. It repeats the last step's error, which is already known.
    pub fn reset(&mut self) {
        // SAFETY: the statement is live.
        unsafe {
            sys::sqlite3_reset(self.raw.as_ptr());
            sys::sqlite3_clear_bindings(self.raw.as_ptr());
        }
    }

    fn column_count(&self) -> c_int {
        // SAFETY: the statement is live.
        unsafe { sys::sqlite3_column_count(self.raw.as_ptr()) }
    }

    pub fn columns(&self) -> Vec<Col> {
        let raw = self.raw.as_ptr();
        // SAFETY: the statement is live, and each name is null or a C string.
        let column = |index| unsafe {
            let name = string_of(sys::sqlite3_column_name(raw, index)).unwrap_or_default();
            Col { name: Some(name), decltype: string_of(sys::sqlite3_column_decltype(raw, index)) }
        };
        (0..self.column_count()).map(column).collect()
    }

    /// The table and the column that each of its columns is, unless that is an expression.
    pub fn origins(&self) -> Vec<Option<[String; 2]>> {
        let raw = self.raw.as_ptr();
        // SAFETY: the statement is live, and each name is null or a C string.
        let origin = |index| unsafe {
            let table = string_of(sys::sqlite3_column_table_name(raw, index))?;
            Some([table, string_of(sys::sqlite3_column_origin_name(raw, index))?])
        };
        (0..self.column_count()).map(origin).collect()
    }

    /// One column of the current row, converted as SQLite does.
    pub fn integer(&mut self, index: c_int) -> i64 {
        // SAFETY: the statement is live.
        unsafe { sys::sqlite3_column_int64(self.raw.as_ptr(), index) }
    }

    pub fn text(&mut self, index: c_int) -> Option<String> {
        // SAFETY: the statement is live, and the text is null or a C string.
        unsafe { string_of(sys::sqlite3_column_text(self.raw.as_ptr(), index).cast()) }
    }

    /// The current row, and its size in memory. `None` if that would pass `bytes_max` or SQLite's memory limit.
    pub fn row(&mut self, bytes_max: usize) -> Option<(Vec<Value>, Size)> {
        let count = self.column_count();
        self.spoiled_column = None;
        let mut row = Vec::with_capacity(count as usize);
        let mut size = Size::from(size_of::<Vec<Value>>() + row.capacity() * size_of::<Value>());
        for index in 0..count {
            // SAFETY: the statement is live, and without mutexes its values may be read directly. The pointer is
            // taken before the length, as SQLite asks, and the bytes are copied before the next call.
            row.push(unsafe {
                let value = sys::sqlite3_column_value(self.raw.as_ptr(), index);
                match sys::sqlite3_value_type(value) {
                    sys::SQLITE_NULL => Value::Null,
                    sys::SQLITE_INTEGER => Value::Integer(sys::sqlite3_value_int64(value)),
                    sys::SQLITE_FLOAT => Value::Float(sys::sqlite3_value_double(value)),
                    kind => {
                        let is_text = kind == sys::SQLITE_TEXT;
                        let start = if is_text {
                            sys::sqlite3_value_text(value).cast()
                        } else {
                            sys::sqlite3_value_blob(value)
                        };
                        let length = sys::sqlite3_value_bytes(value);
                        if size.bytes + length as usize > bytes_max
                            || start.is_null() && (is_text || length > 0)
                        {
                            return None;
                        }
                        let content = slice_of(start, length);
                        if is_text {
                            // What isn't UTF-8 grows as it is replaced.
                            let text = str::from_utf8(content).map(str::to_owned).unwrap_or_else(|_| {
                                self.spoiled_column.get_or_insert(index as usize);
                                lossy(content)
                            });
                            size = size.and_text(text.as_bytes());
                            Value::Text(text)
                        } else {
                            size.bytes += content.len();
                            Value::Blob(content.to_vec())
                        }
                    }
                }
            });
        }
        (size.bytes <= bytes_max).then_some((row, size))
    }
}

impl Drop for Statement {
    fn drop(&mut self) {
        // SAFETY: the statement is live, and is not used again.
        unsafe { sys::sqlite3_finalize(self.raw.as_ptr()) };
    }
}

//! libSQL's vector functions and `vector_top_k`, and what they need of SQLite and the fiber.

mod functions;
mod nested;
mod table;

use std::ffi::{CString, c_int};
use std::ptr;

pub(super) use functions::register as register_functions;
pub use nested::Nested;
use rusqlite::types::ValueRef;
pub(super) use table::register as register_table;
use tidewell_vector::{Kind, Vector};

use super::{Handle, SqliteError, fiber, slice_of, string_of, sys};
use crate::sql::quoted;
use crate::vector::refusal;

pub const CACHE_LINE_BYTES: usize = 64;

/// Memory of ours that counts against the running work's database and team, as SQLite's does.
#[derive(Default)]
pub struct Charge(i64);

impl Charge {
    pub fn set(&mut self, bytes: usize) -> Result<(), SqliteError> {
        let more = bytes as i64 - self.0;
        if more != 0 && !fiber::count_memory(more) {
            return Err(SqliteError::out_of_memory());
        }
        self.0 += more;
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        fiber::count_memory(-self.0);
    }
}

/// Starts to bring these bytes into the processor's cache.
#[inline(always)]
pub fn preload(bytes: &[u8]) {
    for line in bytes.as_chunks::<CACHE_LINE_BYTES>().0 {
        // SAFETY: the instruction is only a hint, and every such processor has it.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(line.as_ptr().cast());
        }
        #[cfg(not(target_arch = "x86_64"))]
        std::hint::black_box(line[0]);
    }
}

/// Text is float32.
pub fn vector_of(value: ValueRef<'_>) -> Result<Vector<'_>, SqliteError> {
    let got = match value {
        ValueRef::Blob(blob) => return Ok(Vector::from_blob(blob)?),
        ValueRef::Text(text) => return Ok(Vector::from_text(text, Kind::F32)?),
        ValueRef::Null => "NULL",
        ValueRef::Integer(_) => "INTEGER",
        ValueRef::Real(_) => "FLOAT",
    };
    Err(refusal(format!("vector: unexpected value type: got {got}, expected TEXT or BLOB")))
}

/// # Safety
/// `value` is live, and is not converted, during `'a`.
unsafe fn value_of<'a>(value: *mut sys::sqlite3_value) -> Result<ValueRef<'a>, SqliteError> {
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

impl Handle {
    /// With no schema, a temporary table comes first.
    pub fn declared_type(
        &self,
        schema: Option<&str>,
        table: &str,
        column: &str,
    ) -> Result<String, SqliteError> {
        Ok(self.column(schema, table, column.as_bytes())?.0)
    }

    /// How many columns the key of a table without rowids has, or else 0.
    pub fn key_columns(&self, schema: Option<&str>, table: &str) -> Result<usize, SqliteError> {
        let prefix = schema.map(|schema| quoted(schema) + ".").unwrap_or_default();
        let all = Nested::prepare(self, &format!("SELECT * FROM {prefix}{}", quoted(table)))?;
        if all.free_rowid_names()?.iter().any(|name| self.column(schema, table, name.as_bytes()).is_ok()) {
            return Ok(0);
        }
        all.column_names()?.iter().map(|name| Ok(usize::from(self.column(schema, table, name)?.1))).sum()
    }

    /// Its declared type, and whether it is part of the primary key.
    fn column(
        &self,
        schema: Option<&str>,
        table: &str,
        column: &[u8],
    ) -> Result<(String, bool), SqliteError> {
        // A name with a NUL in it is no schema's, table's or column's.
        let name = |name: &[u8]| CString::new(name).unwrap_or_default();
        let (schema, table, column) =
            (schema.map(str::as_bytes).map(name), name(table.as_bytes()), name(column));
        let (mut declared, mut is_key): (_, c_int) = (ptr::null(), 0);
        // SAFETY: the connection is open, the names are C strings or null, and each output is writable or null.
        self.check(unsafe {
            sys::sqlite3_table_column_metadata(
                self.db,
                schema.as_ref().map_or(ptr::null(), |schema| schema.as_ptr()),
                table.as_ptr(),
                column.as_ptr(),
                &mut declared,
                ptr::null_mut(),
                ptr::null_mut(),
                &mut is_key,
                ptr::null_mut(),
            )
        })?;
        // SAFETY: it is null or a C string until the next call.
        Ok((unsafe { string_of(declared) }.unwrap_or_default(), is_key != 0))
    }
}

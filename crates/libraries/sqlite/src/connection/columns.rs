//! What the schema says of a table's columns.

use std::ffi::{CString, c_int};
use std::ptr;

use tidewell_sql_text::quoted;

use super::handle::Handle;
use super::nested::Nested;
use crate::codes::SqliteError;
use crate::raw::{string_of, sys};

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

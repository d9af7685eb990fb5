//! SQLite's errors, and their names in the protocol.

use std::ffi::c_int;

use tidewell_hrana::{Error, code};

use crate::raw::sys;

#[derive(Debug)]
pub struct SqliteError {
    pub extended_code: c_int,
    pub message: String,
    /// Whether SQLite blames a place in the statement's text.
    pub has_offset: bool,
}

impl SqliteError {
    pub fn out_of_memory() -> Self {
        Self { extended_code: sys::SQLITE_NOMEM, message: "out of memory".to_owned(), has_offset: false }
    }

    pub fn primary_code(&self) -> c_int {
        self.extended_code & 0xff
    }
}

impl From<SqliteError> for Error {
    fn from(error: SqliteError) -> Self {
        let is_syntax = ["syntax error", "incomplete input", "unrecognized token"];
        let code = match name(error.primary_code()) {
            Some(name) => name,
            None if is_syntax.iter().any(|words| error.message.contains(words)) => code::SQL_PARSE_ERROR,
            None if error.has_offset => code::SQL_INPUT_ERROR,
            None => code::SQLITE_UNKNOWN,
        };
        let extended_code = Some(name(error.extended_code).unwrap_or("SQLITE_ERROR").to_owned());
        Self { extended_code, ..Self::new(code, error.message) }
    }
}

/// Plain `SQLITE_ERROR` has no name here, because clients know it by others.
fn name(code: c_int) -> Option<&'static str> {
    macro_rules! names {
        ($($name:ident)*) => {
            match code {
                $(sys::$name => Some(stringify!($name)),)*
                _ if code > 0xff => name(code & 0xff),
                _ => None,
            }
        };
    }
    names! {
        SQLITE_INTERNAL SQLITE_PERM SQLITE_ABORT SQLITE_BUSY SQLITE_LOCKED SQLITE_NOMEM SQLITE_READONLY
        SQLITE_INTERRUPT SQLITE_IOERR SQLITE_CORRUPT SQLITE_NOTFOUND SQLITE_FULL SQLITE_CANTOPEN SQLITE_PROTOCOL
        SQLITE_SCHEMA SQLITE_TOOBIG SQLITE_CONSTRAINT SQLITE_MISMATCH SQLITE_MISUSE SQLITE_NOLFS SQLITE_AUTH
        SQLITE_RANGE SQLITE_NOTADB
        SQLITE_ABORT_ROLLBACK SQLITE_BUSY_SNAPSHOT SQLITE_LOCKED_VTAB
        SQLITE_CORRUPT_INDEX SQLITE_CORRUPT_SEQUENCE SQLITE_CORRUPT_VTAB
        SQLITE_CONSTRAINT_CHECK SQLITE_CONSTRAINT_DATATYPE SQLITE_CONSTRAINT_FOREIGNKEY SQLITE_CONSTRAINT_FUNCTION
        SQLITE_CONSTRAINT_NOTNULL SQLITE_CONSTRAINT_PINNED SQLITE_CONSTRAINT_PRIMARYKEY SQLITE_CONSTRAINT_ROWID
        SQLITE_CONSTRAINT_TRIGGER SQLITE_CONSTRAINT_UNIQUE SQLITE_CONSTRAINT_VTAB
    }
}

pub fn failure(extended_code: i32, message: impl Into<String>) -> SqliteError {
    SqliteError { extended_code, message: message.into(), has_offset: false }
}

/// A plain `SQLITE_ERROR`.
pub fn refusal(message: impl Into<String>) -> SqliteError {
    failure(sys::SQLITE_ERROR, message)
}

impl From<tidewell_vector::Error> for SqliteError {
    fn from(error: tidewell_vector::Error) -> Self {
        refusal(error.0)
    }
}

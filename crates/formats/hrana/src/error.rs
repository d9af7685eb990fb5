//! Errors in results, and their codes.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::json::null_as_default;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    pub message: String,
    /// Always sent: the Rust clients can't parse an error without it.
    #[serde(default, deserialize_with = "null_as_default")]
    pub code: String,
    /// SQLite's extended result code, such as `SQLITE_CONSTRAINT_UNIQUE`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub extended_code: Option<String>,
}

impl Error {
    pub const MESSAGE_BYTES_MAX: usize = 4096;

    /// A message may quote a client's value, and escapes can make that six times as long as the whole request.
    pub fn shortened(message: impl fmt::Display) -> String {
        let mut message = message.to_string();
        message.truncate(message.floor_char_boundary(Self::MESSAGE_BYTES_MAX));
        message.shrink_to_fit();
        message
    }

    pub fn new(code: &str, message: impl Into<String>) -> Self {
        Self { message: message.into(), code: code.to_owned(), extended_code: None }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Error {}

/// The codes that Tidewell raises itself. SQLite's other result codes go by their own names.
pub mod code {
    macro_rules! codes {
        ($($name:ident)*) => {$(pub const $name: &str = stringify!($name);)*};
    }

    codes! {
        OVERLOADED UNAVAILABLE OUTCOME_UNKNOWN TRANSACTION_ABORTED DAMAGED
        PROTOCOL_ERROR STREAM_EXPIRED STREAM_NOT_OPEN CURSOR_NOT_OPEN RESPONSE_TOO_LARGE
        SQL_PARSE_ERROR SQL_INPUT_ERROR SQL_NO_STATEMENT SQL_MANY_STATEMENTS ARGS_INVALID ARGS_BOTH_POSITIONAL_AND_NAMED
        SQL_STORE_TOO_MANY SQL_STORE_TOO_LARGE SQL_NOT_STORED
        SQLITE_AUTH SQLITE_BUSY SQLITE_CONSTRAINT SQLITE_FULL SQLITE_INTERRUPT SQLITE_NOMEM SQLITE_READONLY
        SQLITE_UNKNOWN
        AUTH_JWT_MISSING AUTH_JWT_INVALID AUTH_JWT_EXPIRED
    }
}

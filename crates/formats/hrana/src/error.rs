//! Errors in results, and their codes.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Serialize, Serializer};

use crate::json::null_as_default;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Error {
    pub message: String,
    /// Always sent: the Rust clients can't parse an error without it.
    #[serde(default, deserialize_with = "null_as_default")]
    pub code: String,
    /// SQLite's extended result code, such as `SQLITE_CONSTRAINT_UNIQUE`.
    #[serde(default)]
    pub extended_code: Option<String>,
    /// When to send a refused statement again. The protocol has no field for it, so encoding adds it to the message.
    #[serde(skip)]
    pub retry_after_ms: Option<u32>,
}

impl Error {
    pub const MESSAGE_BYTES_MAX: usize = 4096;
    /// No statement's refusal has a longer hint.
    pub const RETRY_AFTER_MS_MAX: u32 = 1500;

    /// A message may quote a client's value, and escapes can make that six times as long as the whole request.
    pub fn shortened(message: impl fmt::Display) -> String {
        let mut message = message.to_string();
        message.truncate(message.floor_char_boundary(Self::MESSAGE_BYTES_MAX));
        message.shrink_to_fit();
        message
    }

    pub fn new(code: &str, message: impl Into<String>) -> Self {
        Self { message: message.into(), code: code.to_owned(), extended_code: None, retry_after_ms: None }
    }

    /// Nothing committed, and the statement may succeed later.
    pub fn refusal(code: &str, reason: impl Into<String>, retry_after_ms: u32) -> Self {
        Self { retry_after_ms: Some(retry_after_ms), ..Self::new(code, reason) }
    }

    /// For a script that has committed something before its statement `number` failed, and so must not be sent again.
    #[must_use]
    pub fn after_a_commit(self, number: u32) -> Self {
        if ![code::OVERLOADED, code::UNAVAILABLE, code::TRANSACTION_ABORTED].contains(&self.code.as_str()) {
            return self;
        }
        let message = format!(
            "part of the script has committed, and its statement {number} then failed: {}",
            self.message
        );
        Self::new(code::OUTCOME_UNKNOWN, message)
    }

    /// The message as a client reads it.
    pub fn text(&self) -> Cow<'_, str> {
        match self.retry_after_ms {
            Some(ms) => format!("{}; retry after {ms} ms", self.message).into(),
            None => self.message.as_str().into(),
        }
    }
}

impl Serialize for Error {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Encoded<'a> {
            message: &'a str,
            code: &'a str,
            #[serde(skip_serializing_if = "Option::is_none")]
            extended_code: Option<&'a str>,
        }
        Encoded { message: &self.text(), code: &self.code, extended_code: self.extended_code.as_deref() }
            .serialize(serializer)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code, self.text())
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
        PROTOCOL_ERROR STREAM_EXPIRED STREAM_NOT_OPEN CURSOR_NOT_OPEN RESPONSE_TOO_LARGE PUBLIC_URL_NEEDED
        SQL_PARSE_ERROR SQL_INPUT_ERROR SQL_NO_STATEMENT SQL_MANY_STATEMENTS ARGS_INVALID ARGS_BOTH_POSITIONAL_AND_NAMED
        SQL_STORE_TOO_MANY SQL_STORE_TOO_LARGE SQL_NOT_STORED
        SQLITE_AUTH SQLITE_BUSY SQLITE_CONSTRAINT SQLITE_FULL SQLITE_INTERRUPT SQLITE_NOMEM SQLITE_READONLY
        SQLITE_UNKNOWN
        AUTH_JWT_MISSING AUTH_JWT_INVALID AUTH_JWT_EXPIRED BLOCKED
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{from_json, to_json};

    #[test]
    fn a_hint_is_worded_once_however_often_the_error_is_encoded() {
        let encoded = to_json(&Error::refusal(code::OVERLOADED, "it is busy", 700));
        assert_eq!(encoded, br#"{"message":"it is busy; retry after 700 ms","code":"OVERLOADED"}"#);
        assert_eq!(to_json(&from_json::<Error>(&encoded).unwrap()), encoded);
    }
}

//! The busiest bodies as JSON with no spaces, read and written a whole phrase at a time.
//!
//! Most of the protocol's bytes are names of fields, which serde takes a byte at a time. Serde's implementations remain the
//! definition: the reader here refuses nothing, and leaves them any body that it isn't sure of. `tests/compact.rs` holds
//! both directions to their results.

mod answers;
mod reader;
mod requests;
mod write;

use std::io::{self, Write};

use serde::de::DeserializeOwned;

pub use self::answers::as_socket_message;
use self::reader::Reader;
use crate::json::end_line;
use crate::{CursorEntry, from_json};

pub trait Compact: DeserializeOwned {
    /// What [`from_json`] would give, if the body is spelled in the usual way.
    fn from_compact(body: &[u8]) -> Option<Self>;

    fn parse(body: &[u8]) -> Result<Self, serde_json::Error> {
        Self::from_compact(body).map_or_else(|| from_json(body), Ok)
    }
}

pub trait WriteCompact {
    /// Writes what [`crate::to_json`] would give. `out` must not fail.
    fn write_to(&self, out: &mut impl Write);

    fn to_compact(&self, capacity: usize) -> Vec<u8> {
        let mut out = Vec::with_capacity(capacity);
        self.write_to(&mut out);
        out
    }

    /// Escapes can make a text six times as long.
    fn json_bytes(&self) -> usize {
        let mut counter = Counter(0);
        self.write_to(&mut counter);
        counter.0
    }
}

/// Appends one line of a cursor's response.
pub fn write_entry(entry: &CursorEntry, out: &mut Vec<u8>) {
    let start = out.len();
    entry.write_to(out);
    end_line(out, start);
}

struct Counter(usize);

impl Write for Counter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

//! The scalar functions that Tidewell adds to SQL, in safe code: regular expressions, hashes, encodings, UUIDs, and Django's.
//!
//! Each is a [`tidewell_sqlite::Scalar`], which gets its arguments from a [`tidewell_sqlite::Call`] and is held to the
//! limits on time and memory through that. To add a family of functions, give it a module, and call that from [`register`].

mod django;
mod regexp;
mod scalars;

use std::ffi::c_int;

use tidewell_sqlite::Registry;

/// Gives a connection all of them. The error is one of SQLite's codes.
pub fn register(to: &Registry) -> Result<(), c_int> {
    scalars::register(to)?;
    django::register(to)?;
    regexp::register(to)
}

/// Gives a local connection the functions that plain SQLite lacks and a schema may use, and takes away those that
/// aren't allowed. Due before it sees any of a user's SQL or schema.
pub fn add_functions(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    tidewell_sqlite::prepare_local(connection, register)
}

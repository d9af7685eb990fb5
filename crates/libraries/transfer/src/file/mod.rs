//! Tells a sound SQLite file from a damaged one.
//!
//! Uploaded files are untrusted, so their pages are read here, in safe Rust, and SQLite sees only a file whose structure
//! is sound, for the few checks that take SQL. Together they match `PRAGMA integrity_check`, short of its constraints.

mod added_columns;
mod definition;
mod evaluate;
mod index;
mod leftovers;
mod r_trees;
mod record;
mod remnants;
mod schema;
mod spooled;
mod tables;
mod vector;
mod verify;

pub use added_columns::{
    OwnValues, Reader, misread_column, misread_column_in, misread_column_in_spool, store_added_columns,
    store_own_values,
};
pub use evaluate::{Doubts, evaluate};
pub use leftovers::Leftovers;
pub use r_trees::{NodePages, RTrees};
pub use remnants::{index_option, is_r_tree, may_have_remnants, remove_remnants};
pub use schema::{SchemaRow, with_schema};
pub use tables::{Extent, Piece, ReadPages, Tables};
pub use tidewell_sqlite_file::TreePage;
pub use tidewell_sqlite_file::{HEADER_BYTES, Header, empty_database, normalize, note_reader, take_reader};
use tidewell_sqlite_file::{Invalid, free_trunk, next_overflow, take_varint, u16_at, u32_at};
pub use vector::{LIBSQLS_VECTOR_TABLE, VECTOR_INDEX_MARK, VectorIndexes};
pub use verify::{Pages, SCHEMA_BYTES_MAX, Verified, schema_rows, verify};

use crate::Error;

fn damaged(cause: impl std::fmt::Display) -> Error {
    Invalid::damaged(cause).into()
}

impl From<Invalid> for Error {
    fn from(Invalid(why): Invalid) -> Self {
        Self::Invalid(why)
    }
}

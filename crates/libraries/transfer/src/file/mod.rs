//! SQLite's file format, as far as it takes to tell a sound file from a damaged one.
//!
//! Uploaded files are untrusted, so their pages are read here, in safe Rust, and SQLite sees only a file whose structure
//! is sound, for the few checks that take SQL. Together they match `PRAGMA integrity_check`, short of its constraints.

mod added_columns;
mod definition;
mod evaluate;
mod header;
mod index;
mod leftovers;
mod r_trees;
mod record;
mod remnants;
mod schema;
mod spooled;
mod tables;
mod tree_page;
mod vector;
mod verify;

pub use added_columns::{
    OwnValues, Reader, misread_column, misread_column_in_spool, store_added_columns, store_own_values,
};
pub use evaluate::{Doubts, evaluate};
pub use header::{HEADER_BYTES, Header, empty_database, normalize, note_reader, take_reader};
pub use leftovers::Leftovers;
pub use r_trees::{NodePages, RTrees};
pub use remnants::{content_option, is_r_tree, may_have_remnants, remove_remnants};
pub use schema::{SchemaRow, with_schema};
pub use tables::{Extent, Piece, ReadPages, Tables};
pub use tree_page::TreePage;
pub use vector::{LIBSQLS_VECTOR_TABLE, VECTOR_INDEX_MARK, VectorIndexes};
pub use verify::{Pages, SCHEMA_BYTES_MAX, Verified, schema_rows, verify};

use crate::Error;

fn damaged(cause: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("the database file is damaged: {cause}"))
}

fn u16_at(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(at..)?.first_chunk()?).into())
}

fn u32_at(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?))
}

/// A trunk page of the free list: the next trunk, and its own leaves.
fn free_trunk(page: &[u8]) -> Option<(u32, impl ExactSizeIterator<Item = u32>)> {
    let leaves = page.get(8..)?.as_chunks().0.get(..u32_at(page, 4)? as usize)?;
    Some((u32_at(page, 0)?, leaves.iter().copied().map(u32::from_be_bytes)))
}

/// Takes one of SQLite's variable-length integers off the front of `bytes`.
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let (value, length) = tidewell_sqlite_file::read_varint(bytes)?;
    *bytes = &bytes[length..];
    Some(value as u64)
}

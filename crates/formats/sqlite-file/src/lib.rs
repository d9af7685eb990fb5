//! SQLite's file format: the header, the pages of its trees, and records.
//!
//! This is the only code that knows where things lie in those bytes. It does no I/O, and trusts nothing that it reads.

mod digits;
pub mod header;
mod interior;
mod record;
mod varint;

pub use digits::Digits;
pub use interior::{INDEX_LEAF, Interior, TABLE_INTERIOR, TABLE_LEAF, TREE_SHAPE};
pub use record::{KeyPart, fields, key_parts};
pub use varint::{long_varint, read_varint};

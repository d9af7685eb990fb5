//! SQLite's file format: the header, the pages of its trees, and records.
//!
//! It does no I/O, and trusts nothing that it reads. Roles that don't know SQLite get only [`TREE_SHAPE`].

mod digits;
pub mod header;
mod interior;
mod leaf;
mod parsed_header;
mod record;
mod tree_page;
mod varint;
mod words;

pub use digits::Digits;
pub use interior::{INDEX_LEAF, Interior, TABLE_INTERIOR, TABLE_LEAF, TREE_SHAPE};
pub use leaf::{IndexLeaf, build_tree_page};
pub use parsed_header::{
    HEADER_BYTES, Header, Invalid, MAGIC, empty_database, normalize, note_export, note_reader,
    take_export_note, take_reader,
};
pub use record::{KeyPart, fields, key_parts};
pub use tree_page::{Cell, Layout, Payload, TreePage, index_local_bytes_max};
pub use varint::{long_varint, read_varint, take_varint};
pub use words::{free_trunk, next_overflow, u16_at, u32_at};

/// The largest schema that Tidewell takes. Each of its rows counts for its length and [`SCHEMA_ROW_BYTES`].
pub const SCHEMA_BYTES_MAX: u64 = 64 << 20;
pub const SCHEMA_ROW_BYTES: u64 = 512;

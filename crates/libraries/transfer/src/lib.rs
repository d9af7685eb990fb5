//! SQLite files into and out of the store.
//!
//! Layers are in tree order and files in page order, so each direction passes through a spool: a compressed
//! temporary file of pages. Memory stays bounded, and the disk holds only the compressed size. The catalog is
//! the caller's business: it creates the row after an import, and pins the position during an export.

mod error;
mod export;
mod file;
mod import;
mod job;
mod local_copy;
mod spooled;
mod survey;
mod threads;

pub use error::Error;
pub use export::{Export, check, export};
pub use file::{
    LIBSQLS_VECTOR_TABLE, ReadPages, SchemaRow, Tables, VECTOR_INDEX_MARK, Verified, index_option,
    misread_column, misread_column_in, misread_column_in_spool, note_reader, take_reader, with_schema,
};
pub use import::{Imported, InWalMode, import};
pub use job::{Crowded, Job, confine, is_abandoned};
pub use local_copy::{Keeper, LocalCopy, Places};
pub use survey::survey;
pub use threads::{start_threads, work_alone};

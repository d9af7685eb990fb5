//! The files that SQLite believes it has.

mod database;
mod kept;
mod spare_pages;
mod write_buffer;

pub(crate) use database::{DatabaseFile, SchemaVersion};
pub(crate) use kept::KeptPages;
pub use spare_pages::recycle_page;
pub use write_buffer::{ChangedPage, Commit};

//! The files that SQLite believes it has.

mod database;
mod kept;
mod source;

pub use database::{DatabaseFile, SchemaVersion};
pub use kept::KeptPages;
pub use source::{Source, hash_of_first_page};

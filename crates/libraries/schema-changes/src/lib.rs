//! Changes to a schema that SQLite can't make, or would make with a loss of rows.
//!
//! Migration tools drop and rebuild tables in ways that assume a connection of their own, with foreign keys off. [`drops`]
//! and [`rebuild`] let the safe ways through and refuse the rest. [`alter`] adds libSQL's `ALTER COLUMN`. A stream calls
//! these around each statement, and the engine knows nothing of them.

pub mod alter;
pub mod drops;
mod heirs;
pub mod migrations;
pub mod rebuild;
pub mod references;
pub mod removals;
mod saved_children;
mod savepoints;
pub mod schema;

pub use savepoints::Savepoints;

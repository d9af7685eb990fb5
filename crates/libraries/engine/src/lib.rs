//! SQLite on versioned, remote pages.
//!
//! The engine is everything that knows SQLite. Its host, a compute, implements [`Storage`]: snapshots of pages, one
//! write lock, and commits. A [`Database`] pools connections over that, and a [`Session`] runs one stream's requests
//! on them.
//!
//! SQLite is the stock library on a VFS of ours (`files`). It runs on fibers (`ffi::fiber`), so that a page fault or
//! a wait for the lock is an ordinary await. The engine knows nothing of durability: a commit is done here once the
//! host has published it, and each [`Report`] says which position must be durable before its answer leaves.

mod connection;
mod database;
mod files;
mod follow;
mod hooks;
mod memory;
mod monitor;
mod policy;
mod pool;
mod prefetch;
mod random;
mod rowids;
mod session;
mod storage;
mod usage;
mod vector;

pub use database::Database;
pub use files::{ChangedPage, Commit, recycle_page};
pub use memory::MemoryStorage;
pub use monitor::Monitor;
pub use pool::Spares;
pub use prefetch::{KEY_COLUMNS_MAX, clue, clues, follow_route, is_preamble};
pub use session::{
    Access, CommitMark, CursorChunk, Implied, KEYS_PRAGMA, MIGRATIONS_TABLE, Outcome, Report, Session,
    claim_marks, ends_in_forgettable,
};
pub use storage::{Snapshot, Storage, WriteLock};
pub use usage::Counts;
pub use vector::VectorIndex;

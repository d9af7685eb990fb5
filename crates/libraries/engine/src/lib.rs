//! SQLite on versioned, remote pages.
//!
//! The engine is everything that knows SQLite. Its host, a compute, implements [`Storage`]: snapshots of pages, one
//! write lock, and commits. A [`Database`] pools connections over that, and a [`Session`] runs one stream's requests
//! on them.
//!
//! SQLite is the stock library on a VFS of ours (`files`). It runs on fibers (`ffi::fiber`), so that a page fault or
//! a wait for the lock is an ordinary await. The engine knows nothing of durability: a commit is done here once the
//! host has published it, and each [`Report`] says which position must be durable before its answer leaves.

mod budget;
mod config;
mod connection;
mod database;
mod ffi;
mod files;
mod follow;
mod hooks;
mod memory;
mod monitor;
mod pool;
mod prefetch;
mod random;
mod rowids;
mod session;
mod sql;
mod state;
mod stopwatch;
mod storage;
mod usage;
mod vector;

pub use budget::process_memory_bytes;
pub use config::Config;
pub use database::Database;
pub use ffi::{add_functions, crash, use_digits};
pub use files::{ChangedPage, Commit, Digits, recycle_page};
pub use memory::MemoryStorage;
pub use monitor::Monitor;
pub use pool::Spares;
pub use prefetch::{
    KEY_COLUMNS_MAX, KeyPart, Predictor, PrefetchMeter, clue, clues, fields, follow_route, is_preamble,
    key_parts, read_varint,
};
pub use session::{
    Access, CommitMark, CursorChunk, Implied, KEYS_PRAGMA, MIGRATIONS_TABLE, Outcome, Report, Session,
    begins_with_lock, claim_marks, ends_in_forgettable, may_begin, may_commit, script_verb, verb,
};
pub use sql::allowed::has_module;
pub use sql::pragmas::{Assignment, pragma_refusal};
pub use sql::{
    Copying, TableChange, Term, Token, comment_refusal, inserted_table, quoted, statements, tokens,
};
pub use state::SessionState;
pub use storage::{Snapshot, Storage, WriteLock};
use tidewell_core::TreeShape;
pub use usage::Counts;
pub use vector::VectorIndex;

/// Where SQLite's pages name other pages, for the roles that don't know SQLite.
pub const TREE_SHAPE: TreeShape = TreeShape::SQLITE;

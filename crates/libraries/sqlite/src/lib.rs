//! SQLite, patched, behind a safe interface. No pointer of SQLite's leaves this crate.
//!
//! A [`Handle`] is a connection whose main file, limits and permissions come from its [`Hooks`]. Its memory is charged to the
//! budget of the fiber that it runs on. A *local* connection is one of `rusqlite`'s, on an ordinary file.
//!
//! Connections are opened without mutexes and move between threads. That is sound only because a connection, its
//! statements and its hooks have one owner, and travel together. A caller must never use them from two threads at once.
//!
//! Each module imports only from the rows below its own, and a test checks that by this table.
//!
//! | modules | job |
//! | --- | --- |
//! | `functions` | the SQL functions and tables that need the C interface, and the safe way to write others |
//! | `connection` | connections, statements and the VFS |
//! | `allocator`, `digits`, `held`, `memory` | SQLite's memory and its text for reals, and the engine's own memory |
//! | `codes`, `crash`, `patches`, `reals` | errors, blame for a crash, the patches' calls, and arithmetic for old digits |
//! | `raw` | reads C's strings and buffers |
#![allow(unsafe_code)]

mod allocator;
mod codes;
mod connection;
pub mod crash;
mod digits;
mod functions;
mod held;
mod memory;
mod patches;
mod raw;
mod reals;

pub use codes::{SqliteError, failure, refusal};
pub use connection::{
    Cause, Effect, File, Handle, Hooks, Key, Nested, Outcome, ScratchFile, Size, Statement, Watcher, bind,
    statement_unix_ms,
};
pub use digits::use_digits;
pub use functions::{
    Answer, Call, MoreFunctions, Number, Registry, Scalar, VECTOR_INDEX_FUNCTION, create, create_nullable,
    has_module, prepare_hooked, prepare_local, vector_of,
};
pub use held::Held;
pub use memory::{CACHE_LINE_BYTES, Charge, preload};
pub use raw::{lossy, sys};

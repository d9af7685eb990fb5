//! SQLite's transactions on versioned, remote pages.
//!
//! The host, a compute, implements [`Storage`]: snapshots of pages, one write lock, and commits. An [`Engine`] pools
//! [`Connection`]s over that. They run on fibers, so a page fault or a wait for the lock is an ordinary await.
//!
//! The engine knows no client and no migration tool: those are for `tidewell_streams` and `tidewell_schema_changes`. Nor does
//! it know of durability. A commit is done here once the host has published it, and each [`Report`] says which position
//! must be durable before its answer leaves.
//!
//! Each module imports only from the rows below its own, and a test checks that by this table.
//!
//! | modules | job |
//! | --- | --- |
//! | `database` | one awake database |
//! | `pool` | its idle connections, and those that a team's databases share |
//! | `connection` | one connection: its settings, its prepared statements and what they claim, its reserved rowids and SQLite's callbacks |
//! | `vector` | vector indexes and their search |
//! | `files` | the database file that SQLite believes it has: snapshots, the lock and commits |
//! | `monitor` | what each stream is doing, and what statements have cost |
//! | `memory`, `prefetch` | a `Storage` in memory, and reading ahead of a running statement |
//! | `storage` | what the engine asks of its host, and the pages of a commit |
//! | `policy`, `random`, `report`, `usage` | the authorizer, and types that need nothing else here |

mod connection;
mod database;
mod files;
mod memory;
mod monitor;
mod policy;
mod pool;
mod prefetch;
mod random;
mod report;
mod storage;
mod usage;
mod vector;

pub use connection::{
    Connection, Draw, Effects, Footprint, Instruction, Lookups, Numbering, Plan, Prepared, Reserved,
    argument, explain,
};
pub use database::Engine;
pub use files::{DatabaseFile, KeptPages};
pub use memory::MemoryStorage;
pub use monitor::{Lookout, Monitor, Tracker};
pub use policy::Mode;
pub use pool::Spares;
pub use prefetch::{InsertRoutes, LeafSearch, Routes, existing, follow_route};
pub use random::{Random, Seed};
pub use report::{Access, Report, busy, is_hosts, maybe_committed, stale};
pub use storage::{ChangedPage, Commit, recycle_page};
pub use storage::{Leaf, Snapshot, Storage, WriteLock};
pub use usage::Counts;
pub use vector::VectorIndex;

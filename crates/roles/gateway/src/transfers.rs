//! The store, and the turns and the room that imports, exports, branches and pulls share.

use std::path::PathBuf;
use std::sync::Arc;

use tidewell_core::{DatabaseId, Timestamp};
use tidewell_layer_reader::{Store, StoreOptions};
use tidewell_node::Node;
use tidewell_shares::Shares;
use tokio::sync::Semaphore;

use crate::memory::{Memory, Part, TEAMS_SERVED_MIN};
use crate::sharing::Sharing;

/// Each holds buffers, and a spool on disk.
const TRANSFERS_MAX: usize = 32;
const LARGE_PUSHES_MAX: usize = 8;
/// Each may hold all the commits between two checkpoints in memory.
const HISTORY_CALLS_MAX: usize = 64;
/// Each waits for one write to the store, so a team's share allows over a thousand a second.
const BRANCHES_MAX: usize = 1024;
/// For filters and loads of schemas, whose memory is SQLite's.
const THREADS_MAX: usize = 16;
/// What each transfer and each call on history may cache.
pub const CACHE_BYTES: usize = 64 << 20;
/// Many pulls run at once, and each reads a page only once.
pub const PULL_CACHE_BYTES: usize = 8 << 20;

pub struct Transfers {
    pub(crate) store: Store,
    pub(crate) spool_dir: PathBuf,
    /// The caches that the pulls of a database share.
    pub(crate) caches: Stores,
    pub(crate) files: Shares,
    pub(crate) downloads: Downloads,
    pub(crate) pushes: Shares,
    pub(crate) history: Shares,
    pub(crate) branches: Shares,
    pub(crate) threads: Shares,
}

impl Transfers {
    pub fn new(node: &Node, memory: &Memory) -> anyhow::Result<Self> {
        let (memory_bytes, cache_bytes) = (memory.bytes_of(Part::Store) as u64, CACHE_BYTES as u64);
        let options = StoreOptions {
            memory_bytes,
            cache_bytes,
            work_bytes: memory_bytes / 3 * 2,
            ..StoreOptions::default()
        };
        Ok(Self {
            store: Store::new(node.store()?, options),
            spool_dir: node.args.data_dir.clone(),
            files: memory.pool(TRANSFERS_MAX, CACHE_BYTES),
            pushes: Shares::new(LARGE_PUSHES_MAX, LARGE_PUSHES_MAX / TEAMS_SERVED_MIN),
            downloads: Downloads { disk: Shares::default(), buffers: memory.pool(BUFFER_BYTES_MAX, 1) },
            caches: Stores::default(),
            history: memory.pool(HISTORY_CALLS_MAX, CACHE_BYTES),
            threads: Shares::new(THREADS_MAX, THREADS_MAX / TEAMS_SERVED_MIN),
            branches: Shares::new(BRANCHES_MAX, BRANCHES_MAX / TEAMS_SERVED_MIN),
        })
    }

    /// Its cache ends with the call that uses it, so an eviction has nothing to find on a gateway.
    pub fn store(&self) -> Store {
        self.store.with_own_cache()
    }

    pub fn store_with_cache_of(&self, bytes: u64) -> Store {
        self.store.with_own_cache_of(bytes)
    }

    pub fn store_for_pulls(&self) -> Store {
        self.store.with_own_cache_of(PULL_CACHE_BYTES as u64)
    }
}

const BUFFER_BYTES_MAX: usize = 1 << 30;

pub struct Downloads {
    pub(crate) disk: Shares,
    pub(crate) buffers: Shares,
}

const LINGERING_MAX: usize = 16;

/// An eviction ends the use of what was cached before it.
pub(crate) type Key = (DatabaseId, Option<Timestamp>);

pub struct Stores {
    pub(crate) shared: Sharing<Key, Store>,
    pub(crate) lingering: Arc<Semaphore>,
}

impl Default for Stores {
    fn default() -> Self {
        Self { shared: Sharing::default(), lingering: Semaphore::new(LINGERING_MAX).into() }
    }
}

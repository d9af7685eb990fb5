//! The store, and the turns and the room that imports, exports, branches and pulls share.

use std::path::PathBuf;
use std::sync::Arc;

use tidewell_core::{DatabaseId, Timestamp};
use tidewell_layer_reader::{Store, StoreOptions};
use tidewell_node::Node;
use tidewell_shares::Shares;
use tokio::sync::Semaphore;

use crate::sharing::Sharing;

/// Each holds buffers, and a spool on disk.
const TRANSFERS_MAX: usize = 32;
const LARGE_PUSHES_MAX: usize = 8;
/// Each may hold all the commits between two checkpoints in memory.
const HISTORY_CALLS_MAX: usize = 64;
/// Each waits for one write to the store, so a team's share allows over a thousand a second.
const BRANCHES_MAX: usize = 1024;
/// So that one team's slow calls can't hold every turn.
const TEAMS_SERVED_MIN: usize = 4;
/// Many pulls run at once, and each reads a page only once.
const PULL_CACHE_BYTES: u64 = 8 << 20;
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
}

impl Transfers {
    pub fn new(node: &Node) -> anyhow::Result<Self> {
        Ok(Self {
            store: Store::new(node.store()?, StoreOptions::default()),
            spool_dir: node.args.data_dir.clone(),
            files: Shares::new(TRANSFERS_MAX, TRANSFERS_MAX / TEAMS_SERVED_MIN),
            pushes: Shares::new(LARGE_PUSHES_MAX, LARGE_PUSHES_MAX / TEAMS_SERVED_MIN),
            downloads: Downloads::default(),
            caches: Stores::default(),
            history: Shares::new(HISTORY_CALLS_MAX, HISTORY_CALLS_MAX / TEAMS_SERVED_MIN),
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
        self.store.with_own_cache_of(PULL_CACHE_BYTES)
    }
}

const BUFFER_BYTES_MAX: usize = 1 << 30;

pub struct Downloads {
    pub(crate) disk: Shares,
    pub(crate) buffers: Shares,
}

impl Default for Downloads {
    fn default() -> Self {
        Self { disk: Shares::default(), buffers: Shares::new(BUFFER_BYTES_MAX, BUFFER_BYTES_MAX / 4) }
    }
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

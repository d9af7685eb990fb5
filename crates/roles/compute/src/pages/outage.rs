//! Lets the writers in one line share the news that the store is down.
//!
//! A read waits some seconds for a store that fails, and a writer keeps the lock meanwhile. Those who were already in line
//! have sat through that wait, so each gets only what its page server can give at once.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::ReadClass;
use tidewell_wire::compute::ComputeError;
use tokio::time::timeout;

use super::fetch::Fetch;

/// Enough for a page that needs no store.
const GRACE: Duration = Duration::from_millis(50);

/// The write lock orders all changes to it.
#[derive(Default)]
pub struct Outages {
    /// How many holders of the lock have waited in full for the store, and in vain.
    found: AtomicU32,
    holder_has_waited: AtomicBool,
}

impl Outages {
    /// Due when a writer joins the line. The result is due when it has the lock.
    pub fn join_line(&self) -> impl FnOnce() {
        let before = self.found.load(Relaxed);
        move || self.holder_has_waited.store(self.found.load(Relaxed) != before, Relaxed)
    }

    pub(super) async fn wait_for(&self, fetch: &Fetch, class: ReadClass) -> Result<Bytes, ComputeError> {
        let holds_lock = class == ReadClass::LockHolder;
        if holds_lock && self.holder_has_waited.load(Relaxed) {
            return timeout(GRACE, fetch.image.wait())
                .await
                .map_or(Err(ComputeError::StoreDown), Clone::clone);
        }
        let image = fetch.image.wait().await.clone();
        if holds_lock && image == Err(ComputeError::StoreDown) {
            self.found.fetch_add(1, Relaxed);
        }
        image
    }
}

//! Lets the writers in one line share the news that the store is down.
//!
//! A read waits some seconds for a store that fails, and a writer keeps the lock meanwhile. Those who were already in line
//! have sat through that wait, so each is refused without another, if the store is still down when it needs a page.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::ReadClass;
use tidewell_wire::compute::ComputeError;
use tokio::time::sleep;

use super::fetching::Fetch;
use super::server::is_store_down;
use crate::claim::Claim;

/// Enough for a page that needs no store.
const GRACE: Duration = Duration::from_millis(50);

/// The write lock orders all changes to it.
#[derive(Default)]
pub struct Outages {
    /// How many holders of the lock have waited in full for the store, and in vain.
    found: AtomicU32,
    holder_has_waited: AtomicBool,
    /// Each check of the store since the last such wait has found it down.
    may_last: AtomicBool,
}

impl Outages {
    /// Due when a writer joins the line. The result is due when it has the lock.
    pub fn join_line(&self) -> impl FnOnce() {
        let before = self.found.load(Relaxed);
        move || self.holder_has_waited.store(self.found.load(Relaxed) != before, Relaxed)
    }

    pub(super) async fn wait_for(
        &self,
        claim: &Claim,
        fetch: &Fetch,
        class: ReadClass,
    ) -> Result<Bytes, ComputeError> {
        let holds_lock = class == ReadClass::LockHolder;
        let has_waited = holds_lock && self.holder_has_waited.load(Relaxed) && self.may_last.load(Relaxed);
        let image = tokio::select! {
            biased;
            image = fetch.image.wait() => image.clone(),
            // Boxed only when polled, so that other reads pay nothing for it.
            true = async { Box::pin(self.lasts(claim)).await }, if has_waited => return Err(ComputeError::StoreDown),
        };
        if holds_lock && image == Err(ComputeError::StoreDown) {
            self.found.fetch_add(1, Relaxed);
            self.may_last.store(true, Relaxed);
        }
        image
    }

    async fn lasts(&self, claim: &Claim) -> bool {
        sleep(GRACE).await;
        // It stays so if the page comes before the answer.
        self.may_last.store(false, Relaxed);
        let is_down = is_store_down(claim).await;
        self.may_last.store(is_down, Relaxed);
        is_down
    }
}

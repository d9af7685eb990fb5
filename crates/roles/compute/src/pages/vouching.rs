//! Holds back a commit that may build on pages which only a page server's disk has.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_wire::compute::ComputeError;
use tidewell_wire::page::{Doubt, Vouch};

use super::{Pages, server};

impl Pages {
    /// Waits until the pages that a commit builds on are known to be in the store.
    pub async fn require_stored(&self) -> Result<(), ComputeError> {
        if !self.versions().clear_for_commit() {
            let request = Vouch(self.claim.database());
            Box::pin(server::ask(&self.paging, &self.claim, &request)).await?;
            self.versions().hear(Doubt::None);
        }
        Ok(())
    }

    /// Once in a wake. By its first commit, the server that has had the store's word may be gone, and the store too.
    pub(super) fn ask_ahead_of_commits(self: &Arc<Self>) {
        if self.versions().is_in_doubt()
            && !self.has_asked_ahead.swap(true, Relaxed)
            && let Some(server) = &self.claim.row().page_server
        {
            let answer = self.claim.context.page_link(server).call(&Vouch(self.claim.database()));
            let pages = Arc::downgrade(self);
            self.claim.context.spawn(async move {
                if let (Ok(Ok(())), Some(pages)) = (answer.await, pages.upgrade()) {
                    pages.versions().hear(Doubt::None);
                }
            });
        }
    }
}

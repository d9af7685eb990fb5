//! When a node [checks its store](crate::store_check), and what it may do there meanwhile.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_store_client::{Client, Guard};
use tidewell_wire::fleet::FindProbe;
use tidewell_wire::rebuild::ReadEra;
use tokio::time::sleep;

use crate::Node;

/// A node takes no work while it is being checked, unless the store is this slow, or fails.
const PATIENCE: Duration = Duration::from_secs(2);

impl Node {
    pub(crate) fn check_store_with_leader(self: &Arc<Self>) -> anyhow::Result<()> {
        let (node, store) = (self.clone(), self.args.store.connect(self.store_access()?)?);
        tokio::spawn(async move {
            node.witness.until_heard().await;
            let catalog = &node.catalog;
            node.check_store(&store, |probe| async move { catalog.call(&FindProbe(probe)).await.ok() }).await;
        });
        Ok(())
    }

    /// Has each attempt at a deletion first see that the catalog which decided on it still serves. The bucket may be put back
    /// once that is lost, and a retry would hit what the rebuilt one needs.
    pub(crate) fn delete_only_within_era(self: &Arc<Self>) {
        let node = self.clone();
        self.store_check.guard.ask_before_deleting(move || {
            let node = node.clone();
            Box::pin(async move {
                let era = node.catalog.call_within(PATIENCE, &ReadEra).await;
                era.is_ok_and(|era| !node.fleet().version.has_outlived(node.info.role, era))
            })
        });
    }

    /// Returns once the store has passed, and ends the process if it is another. `store` must have no guard, and
    /// `is_found` says whether the cluster's store holds a probe, if it can tell.
    pub async fn check_store<F: Future<Output = Option<bool>>>(
        &self,
        store: &Client,
        is_found: impl Fn(u128) -> F,
    ) {
        self.store_check.client.get_or_init(|| store.clone());
        let check =
            self.store_check.probe(store, is_found, || self.let_work(), || self.store_check.guard.lift());
        let impatience = async {
            sleep(PATIENCE).await;
            self.let_work();
            std::future::pending().await
        };
        tokio::select! {
            () = check => self.let_work(),
            () = impatience => {}
        }
    }

    /// Lifted once the store is known to be the cluster's.
    pub fn store_guard(&self) -> &Guard {
        &self.store_check.guard
    }

    fn let_work(&self) {
        if !self.store_check.lets_work.swap(true, Relaxed) {
            self.refresh_fleet();
        }
    }
}

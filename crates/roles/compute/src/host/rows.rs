//! Keeps the catalog's rows and the host's list in step.

use std::sync::Arc;
use std::time::Duration;

use tidewell_wire::catalog::Placement;
use tidewell_wire::row::{Row, Usage};
use tokio::time::sleep;

use super::Host;
use crate::claim::Key;
use crate::replica::Replica;

const TIDY_AFTER: Duration = Duration::from_millis(500);

impl Host {
    pub fn row_changed(self: &Arc<Self>, row: &Row) {
        for key in Key::both(row.id) {
            let slots = self.slots.read();
            match slots.get(&key) {
                Some(slot) => slot.observe(row),
                None if row.deleted => self.paging.cache.evict(key),
                None if self.is_named(row, key) => self.tidy_soon(key),
                None => {}
            }
        }
    }

    pub(super) fn is_named(&self, row: &Row, key: Key) -> bool {
        let process = self.context.node.process();
        match key.replica {
            true => row.replicas.iter().any(|replica| replica.process == *process),
            false => row.owner.as_ref().is_some_and(|owner| owner.process == *process),
        }
    }

    /// Gives up a database whose row names this process although it isn't here. Nobody else would, since the
    /// process is alive.
    pub(super) fn tidy_soon(self: &Arc<Self>, key: Key) {
        let host = self.clone();
        tokio::spawn(async move {
            let node = &host.context.node;
            let row = loop {
                sleep(TIDY_AFTER).await;
                if let Ok(row) = node.catalog.row(key.database).await {
                    break row;
                }
            };
            let absent = |row: &Row| host.is_named(row, key) && !host.slots.read().contains_key(&key);
            let Some(row) = row.filter(absent) else { return };
            if key.replica {
                for replica in row.replicas.iter().filter(|replica| replica.process == *node.process()) {
                    Replica::unregister(&host.context, row.id, replica.claim, Usage::default()).await;
                }
            } else if let Some(page_server) = row.page_server.clone() {
                // Clients may come before it leaves again, and its team may have a quota.
                let storage_room = row.team.as_ref().map(|_| 0);
                let (compute, naming) = (node.info.name.clone(), Default::default());
                let placement = Placement { row, compute, page_server, storage_room, naming };
                host.recover(placement).await.ok();
            }
        });
    }
}

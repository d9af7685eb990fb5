//! Checks what a compute keeps of databases that have left it against the catalog, at a steady rate.
//!
//! The catalog tells of an eviction or a deletion only once, and a compute may be paused or cut off just then.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewell_core::DatabaseId;
use tidewell_wire::catalog::ReadRows;
use tidewell_wire::row::Row;
use tokio::time::sleep;

use super::Host;
use crate::claim::Key;

const ROWS_AT_ONCE: usize = 256;
const PAUSE: Duration = Duration::from_secs(5);

impl Host {
    /// Runs for as long as the process does.
    pub async fn patrol(self: Arc<Self>) {
        loop {
            let mut keys = self.paging.cache.keys();
            keys.retain(|key| !self.slots.read().contains_key(key));
            let mut ids = BTreeSet::from_iter(keys.into_iter().map(|key| key.database));
            ids.extend(self.memory.databases());
            for ids in Vec::from_iter(ids).chunks(ROWS_AT_ONCE) {
                let rows = self.context.node.catalog.at_leisure().call(&ReadRows(ids.to_vec())).await;
                ids.iter().zip(rows.into_iter().flatten()).for_each(|(&id, row)| self.look_at(id, row));
                sleep(PAUSE).await;
            }
            sleep(PAUSE).await;
        }
    }

    fn look_at(&self, id: DatabaseId, row: Option<Row>) {
        match row.filter(|row| !row.deleted).map(|row| row.extras.evicted_at) {
            None => {
                self.memory.forget(id);
                self.evict(id);
            }
            Some(None) => {}
            Some(Some(evicted_at)) => {
                let is_left = |key: &Key| !self.slots.read().contains_key(key);
                let is_from_before = |key: &Key| self.paging.cache.attached_at(*key) <= Some(evicted_at);
                for key in Key::both(id).into_iter().filter(is_left).filter(is_from_before) {
                    self.paging.cache.evict(key);
                }
            }
        }
    }
}

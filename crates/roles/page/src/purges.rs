//! Takes deleted and evicted databases out of memory and off the disk.
//!
//! The catalog tells the servers that it knows to have a database. But a server may be down just then, or have its folder
//! put back from a copy, and one that serves a branch holds its ancestors' packs. So each also checks all that its tier
//! holds against the catalog: at once after a start, and then at a steady rate, however much it holds.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tidewell_core::DatabaseId;
use tidewell_wire::catalog::{ReadBorrowed, ReadRows};
use tidewell_wire::fleet::Fleet;
use tidewell_wire::page::Evict;
use tokio::time::sleep;

use crate::keeper::RETRY_PAUSE;
use crate::server::Server;

const ROWS_AT_ONCE: usize = 256;
/// How many such calls a server makes in each `--grace-ms`.
const CALLS_A_GRACE: u32 = 6;

impl Server {
    /// Drops all that it keeps of a database. The disk is wiped within about a second.
    pub fn purge(&self, id: DatabaseId) {
        self.residents.forget(&self.tier, id);
        let branches = self.tier.users_of(id);
        self.store.evict(id);
        self.residents.look_again(branches);
    }

    /// Takes a deleted database off the disk, but for what its resident branches use.
    pub fn purge_deleted(&self, id: DatabaseId) {
        self.residents.forget(&self.tier, id);
        self.tier.purge_unless_used(id);
    }
}

pub async fn evict(server: Arc<Server>, Evict(id): Evict) {
    // The row that releases it may still be on its way.
    if server.attached(id).is_some() {
        server.reread(id).await.ok();
    }
    server.purge(id);
    // Most of a branch's pages lie in its ancestors' packs.
    let ancestors = server.node.catalog.call(&ReadBorrowed(id)).await.unwrap_or_default();
    ancestors.into_keys().for_each(|ancestor| server.tier.purge_unless_used(ancestor));
    server.tier.scrub().await;
}

/// Runs for as long as the process does.
pub async fn patrol(server: &Server) -> ! {
    let is_known = |fleet: &Arc<Fleet>| fleet.version != Default::default();
    let era = server.node.watch_fleet().wait_for(is_known).await.expect("the node is alive").version.era;
    server.tier.enter_era(era);
    while !server.tier.scrub().await {}
    let (mut tombstones, mut pause) = (HashMap::new(), Duration::ZERO);
    loop {
        tombstones = go_round(server, &tombstones, pause).await;
        pause = RETRY_PAUSE.max(Duration::from_millis(server.options.grace_ms) / CALLS_A_GRACE);
    }
}

/// Gives the versions of the tombstones that it met. Their branches read their packs again, so each is purged only when
/// it has changed.
async fn go_round(
    server: &Server,
    purged: &HashMap<DatabaseId, u64>,
    pause: Duration,
) -> HashMap<DatabaseId, u64> {
    let (mut tombstones, mut from) = (HashMap::new(), Some(DatabaseId(0)));
    while let Some(first) = from {
        sleep(pause).await;
        let mut ids = server.tier.databases_from(first, ROWS_AT_ONCE + 1);
        let next = ids.drain(ROWS_AT_ONCE.min(ids.len())..).next();
        if ids.is_empty() {
            break;
        }
        let Ok(rows) = server.node.catalog.call(&ReadRows(ids.clone())).await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        for (id, row) in ids.into_iter().zip(rows) {
            match row {
                None => server.purge(id),
                Some(row) if row.deleted => {
                    tombstones.insert(id, row.version);
                    if purged.get(&id) != Some(&row.version) {
                        server.purge_deleted(id);
                    }
                }
                Some(row) if row.extras.evicted_at.is_some_and(|at| server.tier.has_from_before(id, at)) => {
                    server.purge(id)
                }
                Some(_) => {}
            }
        }
        from = next;
    }
    tombstones
}

//! Takes deleted and evicted databases out of memory and off the disk.
//!
//! The catalog tells the servers that it knows to have a database. But a server may be down just then, or have its folder
//! put back from a copy, and one that serves a branch holds its ancestors' packs. So each also checks all that its tier
//! holds against the catalog: at once after a start, and then at a steady rate, however much it holds.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tidewell_core::DatabaseId;
use tidewell_node::{Catalog, Node};
use tidewell_wire::Call;
use tidewell_wire::catalog::{Answer, ReadBorrowed, ReadRows};
use tidewell_wire::fleet::Fleet;
use tidewell_wire::page::Evict;
use tidewell_wire::rebuild::ReadRebuildNumber;
use tidewell_wire::row::Row;
use tidewell_wire::trash::ReadTrashed;
use tidewell_wire::version::Version;
use tokio::time::sleep;

use crate::failure::RETRY_PAUSE;
use crate::server::Server;

const ROWS_AT_ONCE: usize = 256;
/// How many such calls a server makes in each `--grace-ms`.
const CALLS_A_GRACE: u32 = 6;

impl Server {
    /// Drops all that it keeps of a database. The disk is wiped within about a second.
    pub fn purge(&self, id: DatabaseId) {
        self.residents.forget(&self.tier, id);
        self.store.evict(id);
    }

    /// The same, but the disk keeps what its resident branches use.
    fn purge_unless_used(&self, id: DatabaseId) {
        self.residents.forget(&self.tier, id);
        self.store.evict_unless_used(id);
    }
}

async fn until_answered<T, C: Call<Reply = Answer<T>>>(catalog: &Catalog, read: &C) -> T {
    loop {
        match catalog.call(read).await {
            Ok(answer) => return answer,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

/// Most of a branch's pages lie in these databases' packs.
async fn ancestors(catalog: &Catalog, id: DatabaseId) -> Vec<DatabaseId> {
    until_answered(catalog, &ReadBorrowed(id)).await.into_keys().collect()
}

/// Whether the database is a tombstone, or in the trash.
async fn is_gone(catalog: &Catalog, row: &Row) -> bool {
    row.deleted
        || row.extras.evicted_at.is_some() && until_answered(catalog, &ReadTrashed(row.id)).await.is_some()
}

/// Wipes a deleted database, and those of its ancestors that are deleted too.
pub async fn dismiss(server: &Server, id: DatabaseId) {
    server.purge_unless_used(id);
    let catalog = &server.node.catalog.at_leisure();
    let ancestors = ancestors(catalog, id).await;
    for ids in ancestors.chunks(ROWS_AT_ONCE) {
        for row in until_answered(catalog, &ReadRows(ids.to_vec())).await.into_iter().flatten() {
            if is_gone(catalog, &row).await {
                server.purge_unless_used(row.id);
            }
        }
    }
}

pub async fn evict(server: Arc<Server>, Evict(id): Evict) {
    // The row that releases it may still be on its way.
    if server.attached(id).is_some() {
        server.reread(id).await.ok();
    }
    server.purge(id);
    for ancestor in ancestors(&server.node.catalog, id).await {
        server.residents.give_up_foothold(ancestor);
        server.tier.purge_unless_used(ancestor);
    }
    server.tier.scrub().await;
}

/// Recoveries from copies of one bucket may share an era, and each may lack objects that the other has.
async fn name_of_era(node: &Node, era: u64) -> u64 {
    while era > 0 && node.versions().cluster.is_none_or(|it| it.in_use >= Version::RELEASE_0_5) {
        if node.versions().may_use(Version::RELEASE_0_5)
            && let Ok(number) = node.catalog.call(&ReadRebuildNumber).await
        {
            return number;
        }
        sleep(Duration::from_millis(50)).await;
    }
    era
}

/// Runs for as long as the process does.
pub async fn patrol(server: &Server) -> ! {
    let is_known = |fleet: &Arc<Fleet>| fleet.version != Default::default();
    let era = server.node.watch_fleet().wait_for(is_known).await.expect("the node is alive").version.era;
    server.tier.enter_era(name_of_era(&server.node, era).await);
    while !server.tier.scrub().await {}
    let (mut seen, mut pause) = (HashMap::new(), Duration::ZERO);
    loop {
        seen = go_round(server, &seen, pause).await;
        pause = RETRY_PAUSE.max(Duration::from_millis(server.options.grace_ms) / CALLS_A_GRACE);
    }
}

/// A row that was once evicted or deleted, as the last round found it.
struct Seen {
    version: u64,
    is_gone: bool,
}

/// A deleted database's branches read its packs again, so it is wiped only when its row has changed. Each upload and each
/// visit ends with such a change.
async fn go_round(
    server: &Server,
    before: &HashMap<DatabaseId, Seen>,
    pause: Duration,
) -> HashMap<DatabaseId, Seen> {
    let (mut seen, mut from) = (HashMap::new(), Some(DatabaseId(0)));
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
            let Some(row) = row else {
                server.purge(id);
                continue;
            };
            let (is_gone, is_news) = match before.get(&id).filter(|seen| seen.version == row.version) {
                Some(seen) => (seen.is_gone, false),
                None => (is_gone(&server.node.catalog, &row).await, true),
            };
            if is_gone && is_news {
                dismiss(server, id).await;
            } else if !is_gone && row.extras.evicted_at.is_some_and(|at| server.tier.has_from_before(id, at))
            {
                server.purge(id);
            }
            if is_gone || row.extras.evicted_at.is_some() {
                seen.insert(id, Seen { version: row.version, is_gone });
            }
        }
        from = next;
    }
    seen
}

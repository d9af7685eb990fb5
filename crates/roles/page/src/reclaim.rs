//! Tells the databases that have held the most records for longest to make checkpoints, when memory is short.

use std::time::Duration;

use tokio::time::timeout;

use crate::server::Server;

const RECLAIM_PAUSE: Duration = Duration::from_millis(250);
/// How often the cache is told what the records take, while that is under half.
const SHARE_PAUSE: Duration = Duration::from_secs(1);

/// Keeps the total near half the budget, for as long as the process runs.
pub async fn run(server: &Server) -> ! {
    let mut share = server.store.share();
    loop {
        let mut excess = server.memory.excess_bytes();
        share.set(server.memory.held_bytes() as u64);
        server.store.tidy_warm_ups(|database| server.attached(database).is_some());
        if excess == 0 {
            timeout(SHARE_PAUSE, server.memory.until_over_half()).await.ok();
            continue;
        }
        let mut databases = server.all_attached();
        databases.sort_by_cached_key(|database| std::cmp::Reverse(database.share.burden()));
        let outage = server.turns.outage().is_some();
        for database in databases {
            if excess == 0 {
                break;
            }
            // One whose uploads fail will free nothing, so others have to, unless theirs would fail too.
            if outage || !database.share.is_stuck() {
                excess = excess.saturating_sub(database.share.held_bytes());
            }
            database.demand(|demands| demands.memory_pressure = true);
        }
        tokio::time::sleep(RECLAIM_PAUSE).await;
    }
}

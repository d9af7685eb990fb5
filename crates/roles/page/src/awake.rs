//! Keeps an awake database's pages on the tier. Its compute may lose any of them to a neighbour, and a commit would then wait
//! for the store with the write lock held.

use std::collections::BTreeSet;
use std::future::pending;

use futures::future::try_join_all;
use tidewell_layer_format::Result;
use tidewell_layer_reader::{Head, Holdings};

use crate::database::Database;
use crate::server::Server;

/// A larger database has a foothold, with the directory that leads to any page.
const WHOLE_BYTES_MAX: usize = 4 << 20;
/// Most wakes commit once or never, and have no use for more than they read.
const COMMITS_MIN: u64 = 2;

/// A small database that keeps writing gets all its pieces. Reads that come in another order need others than the first did.
pub async fn keep(server: &Server, database: &Database) {
    let Some(tier) = server.store.tier() else { return pending().await };
    // A branch reads its parent's objects.
    let owners = [Some(database.id), database.row().extras.parent.map(|(parent, _)| parent)];
    let _kept = owners.map(|owner| Some(tier.keep_awake(owner?)));
    let due = database.row().uploaded().0 + COMMITS_MIN;
    database.progress.subscribe().wait_for(|it| it.applied.0 >= due).await.map(drop).ok();
    if tier.capacity() > 0
        && let Err(error) = Box::pin(copy_if_small(server, database)).await
    {
        tracing::debug!(database = %database.id, %error, "can't copy a small database to the tier");
    }
    pending().await
}

async fn copy_if_small(server: &Server, database: &Database) -> Result<()> {
    let row = database.row();
    let head =
        row.head.as_ref().filter(|it| it.page_count as usize * row.page_size.bytes() < WHOLE_BYTES_MAX);
    let Some(head) = head.filter(|_| row.owner.is_some()) else { return Ok(()) };
    let store = server.store_for(row.tenant()).for_copying(WHOLE_BYTES_MAX as u64);
    let holdings = Holdings::of(&Head::open(&store, row.id, head).await?, &BTreeSet::new()).await?;
    let requests = holdings.lack(u64::MAX).await.requests;
    try_join_all(requests.iter().map(|(key, range)| store.copy_to_tier(key, range.clone()))).await.map(drop)
}

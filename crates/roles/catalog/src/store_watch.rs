//! Replaces a leader that alone can't reach the store, since only the leader backs up, and checks other nodes' stores.
//!
//! Nothing is asked of the store until one of the leader's own requests is slow or fails.

use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tidewell_store_client::Client;
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::raft::succession::store::{HEIRS_TIME, TryStore, takes_a_write};

const SLOW: Duration = Duration::from_secs(3);

/// The leader has this many times as long for its trial as an heir, so that a store that is slow for all moves nothing.
const MARGIN: u32 = 3;

/// Runs the leader's work with the store, and has its way there tried if that is slow or fails.
pub async fn minding<T, E>(member: &Member, work: impl Future<Output = Result<T, E>>) -> Result<T, E> {
    let mut work = std::pin::pin!(work);
    loop {
        let outcome = timeout(SLOW, &mut work).await;
        if !matches!(outcome, Ok(Ok(_))) {
            member.store_doubted.notify_one();
        }
        if let Ok(outcome) = outcome {
            return outcome;
        }
    }
}

/// Ends only if Raft stops. `store` has no guard.
pub async fn watch(member: &Member, store: &Client) -> anyhow::Result<()> {
    let Member { raft, node, directory, .. } = member;
    loop {
        member.store_doubted.notified().await;
        if raft.as_leader().is_ok() && !takes_a_write(store, MARGIN * HEIRS_TIME).await {
            let members = raft.server_metrics().borrow_watched().membership_config.clone();
            let others = members.voter_ids().filter(|id| id != raft.node_id());
            let trials =
                others.filter_map(|id| Some((id, members.get_node(&id)?))).map(async |(id, seat)| {
                    let answer = directory.link(&node.network, seat).call(&TryStore(id));
                    (timeout(2 * HEIRS_TIME, answer).await == Ok(Ok(true))).then_some(id)
                });
            let heir = join_all(trials.collect::<Vec<_>>()).await.into_iter().flatten().next();
            // An outage of the store may just have ended.
            if let Some(to) = heir
                && !takes_a_write(store, HEIRS_TIME).await
            {
                tracing::warn!(to, reason = "it can't reach the store", "the leader hands over");
                raft.trigger().transfer_leader(to).await?;
            }
        }
        sleep(SLOW).await;
    }
}

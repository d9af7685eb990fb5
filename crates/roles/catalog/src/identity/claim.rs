//! Gives an empty bucket to one new cluster, before that writes the first entry of its catalog.
//!
//! ```text
//! catalog/claim/first                 the disk of the founding member that came first, by a conditional write
//! catalog/claim/by/DISK-NUMBER        nothing: that member wants the bucket, or has it
//! ```
//!
//! The conditional write picks one founder. A store may ignore the condition, so that founder also enters its name, and then
//! lists the names. It goes on only if it finds no other, and from then on its name stays. Of two that do so, the one that
//! lists later finds the other. A founder goes by its disk, so one whose start was cut short can carry on.

use std::time::Duration;

use bytes::Bytes;
use tidewell_core::DiskId;
use tidewell_store_client::Client;
use tokio::time::sleep;

use crate::marker;
use crate::retry::insist;

pub const FOLDER: &str = "catalog/claim/";
/// Two that find each other both step back, and try again at random times.
const TRIES_MAX: u32 = 20;
const PAUSE_MS_MAX: u64 = 1000;

/// Gives whether this disk may found the bucket's cluster. It must not have begun a catalog yet.
pub async fn claim(store: &Client, disk: DiskId) -> bool {
    let (first, me) = (format!("{FOLDER}first"), Bytes::from(disk.to_string()));
    let holder = insist("claim the bucket", || store.put_if_absent(&first, me.clone())).await;
    holder.is_none_or(|holder| holder == me) && stands_alone(store, disk).await
}

async fn stands_alone(store: &Client, disk: DiskId) -> bool {
    let (names, own) = (format!("{FOLDER}by/"), format!("{FOLDER}by/{disk}-"));
    for _ in 0..TRIES_MAX {
        // Each try has a key of its own, so that a late deletion can't remove a later try's.
        let key = format!("{own}{:016x}", rand::random::<u64>());
        insist("claim the bucket", || store.put(&key, Vec::new())).await;
        let (ours, rivals): (Vec<_>, Vec<_>) = insist("list the bucket's claims", || store.list(&names))
            .await
            .into_iter()
            .partition(|key| key.starts_with(&own));
        // Earlier releases founded their clusters without a claim.
        let is_used = insist("look for the cluster's marker", || marker::exists(store, None)).await;
        if ours.contains(&key) && rivals.is_empty() && !is_used {
            return true;
        }
        insist("withdraw a claim to the bucket", || store.delete(&ours)).await;
        if is_used {
            return false;
        }
        sleep(Duration::from_millis(rand::random_range(0..PAUSE_MS_MAX))).await;
    }
    false
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::future::join_all;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    /// Three founders start `apart_ms` from each other. Only the winner may win again, as after a restart.
    async fn race(apart_ms: u64, claim: impl AsyncFn(&Client, DiskId) -> bool) {
        let wait = Duration::from_millis(30);
        let config =
            ThrottleConfig { wait_put_per_call: wait, wait_list_per_call: wait, ..Default::default() };
        let store = Client::from(Arc::new(ThrottledStore::new(InMemory::new(), config)));
        let founders = (0..3).map(async |number| {
            sleep(Duration::from_millis(number * apart_ms)).await;
            claim(&store, DiskId(number)).await
        });
        let won = join_all(founders).await;
        assert_eq!(won.iter().filter(|has_won| **has_won).count(), 1, "{apart_ms} ms apart");
        for (number, has_won) in (0..).zip(won) {
            assert_eq!(claim(&store, DiskId(number)).await, has_won);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_founder_gets_the_bucket() {
        for apart_ms in (0..200).step_by(10) {
            race(apart_ms, claim).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn so_it_is_if_the_conditional_write_lets_every_founder_by() {
        for apart_ms in (0..200).step_by(10) {
            race(apart_ms, stands_alone).await;
        }
    }
}

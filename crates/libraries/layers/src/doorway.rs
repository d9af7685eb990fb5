//! Lets in only as many wakes of large databases at once as the cache has room for.
//!
//! A wake needs its snapshot for several reads. If heads of megabytes came in as fast as they were asked for, they
//! would push out each other and each other's groups before any wake had finished, and all would be fetched again
//! and again. So a large head waits for room before it is fetched, and keeps that room while its wake goes on.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use crate::snapshot::Snapshot;

/// Smaller heads take a page server's cores before they take its cache.
const BYTES_MIN: u64 = 1 << 20;
/// Longer than the gap between two reads of one statement.
const LOOK_EVERY: Duration = Duration::from_millis(40);
/// After this long a database is awake, or its part of the store is down, and it holds up no other.
const STAY_MAX: Duration = Duration::from_millis(1500);

pub(crate) struct Doorway {
    kib: Arc<Semaphore>,
    kib_max: u64,
}

pub(crate) struct Place(Option<oneshot::Sender<Arc<Snapshot>>>);

impl Doorway {
    /// A head spends a third of its stay on its way from the store, which leaves that much of the cache for groups.
    pub fn new(cache_bytes: u64) -> Self {
        let kib_max = cache_bytes >> 10;
        Self { kib: Arc::new(Semaphore::new(kib_max as usize)), kib_max }
    }

    /// Waits in line for room for a head or a snapshot of this size.
    pub async fn enter(&self, bytes: u64) -> Place {
        if bytes < BYTES_MIN {
            return Place(None);
        }
        let room = self.kib.clone().acquire_many_owned((bytes >> 10).min(self.kib_max) as u32).await;
        let (arrival, arrived) = oneshot::channel::<Arc<Snapshot>>();
        tokio::spawn(timeout(STAY_MAX, async move {
            let _room = room;
            let Ok(snapshot) = arrived.await else { return };
            sleep(LOOK_EVERY).await;
            // The cache and this task hold it too.
            while Arc::strong_count(&snapshot) > 2 {
                sleep(LOOK_EVERY).await;
            }
        }));
        Place(Some(arrival))
    }
}

impl Place {
    /// Keeps the room, and the snapshot in the cache, until it is found with no read under way.
    pub fn keep_for(&mut self, snapshot: &Arc<Snapshot>) {
        self.0.take().and_then(|arrival| arrival.send(snapshot.clone()).ok());
    }
}

#[cfg(test)]
mod tests {
    use tidewell_core::PageSize;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_large_head_waits_until_an_earlier_wake_has_stopped_reading() {
        let doorway = Doorway::new(3 << 20);
        let cached = Arc::new(Snapshot::empty(PageSize::DEFAULT));
        for (reads_for, waits) in [(0, 40), (190, 200), (5000, 1500)] {
            doorway.enter(2 << 20).await.keep_for(&cached);
            let (read, began) = (cached.clone(), Instant::now());
            let reading = tokio::spawn(async move {
                sleep(Duration::from_millis(reads_for)).await;
                drop(read);
            });
            doorway.enter(1000).await;
            assert_eq!(began.elapsed(), Duration::ZERO);
            // Even one that is larger than the whole cache gets its turn.
            doorway.enter(9 << 20).await;
            assert_eq!(began.elapsed().as_millis(), waits);
            reading.await.unwrap();
        }
        let (_never_fetched, began) = (doorway.enter(2 << 20).await, Instant::now());
        doorway.enter(2 << 20).await;
        assert_eq!(began.elapsed(), STAY_MAX);
    }
}

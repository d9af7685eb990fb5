//! Copies the rest of what sessions read to the tier, for a wake that lasts and still waits for the store.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::ReadClass;
use tidewell_layer_format::{Error, ObjectId};
use tokio::sync::{Mutex, watch};

use crate::Reader;

/// By then the first page has ended.
const AWAKE_TIME_MIN: Duration = Duration::from_millis(1500);
/// It copies up to this many times what a warm-up fetches.
const WARM_UPS_MAX: u64 = 4;
const REQUEST_BYTES: u64 = 8 << 20;
const REQUESTS_AT_ONCE: usize = 16;
/// With the store's latency, this fills a disk of 500 MB/s.
const BACKLOG_BYTES_MAX: u64 = 128 << 20;

/// The bytes of all databases' runs and copies that have been asked for, and that the tier hasn't taken yet.
///
/// A copy waits while there are many. So it leaves the link, the memory and the disk to first pages.
#[derive(Default)]
pub(super) struct Backlog {
    bytes: watch::Sender<u64>,
    turn: Mutex<()>,
}

impl Backlog {
    /// Counts a range until the result is dropped.
    pub fn count<'a>(&'a self, range: &Range<u64>) -> impl Sized + use<'a> {
        let bytes = range.end - range.start;
        self.bytes.send_modify(|all| *all += bytes);
        scopeguard::guard((), move |()| self.bytes.send_modify(|all| *all -= bytes))
    }

    async fn count_in_turn<'a>(&'a self, range: &Range<u64>) -> impl Sized + use<'a> {
        let _turn = self.turn.lock().await;
        drop(self.bytes.subscribe().wait_for(|&all| all < BACKLOG_BYTES_MAX).await);
        self.count(range)
    }
}

impl Reader {
    /// Does nothing the second time in a wake. It ends with the wake, or at the first failure.
    pub async fn copy_rest(self) -> Option<()> {
        let (store, warm_up) =
            (self.store.in_class(ReadClass::Speculative), self.store.warm_ups().get(self.database)?);
        let bytes = WARM_UPS_MAX * store.warm_bytes();
        let is_due = warm_up.was_cold.load(Relaxed) && warm_up.began.elapsed() > AWAKE_TIME_MIN;
        let has_room =
            || store.tier().is_some_and(|tier| tier.capacity() > 4 * bytes) && store.spare_bytes() > 0;
        (is_due && has_room() && !warm_up.is_copying.swap(true, Relaxed)).then_some(())?;
        let mut requests = Vec::new();
        for (pack, range) in self.plan(&warm_up, bytes).await?.ranges() {
            let key = ObjectId::from(pack).key(pack.owner.unwrap_or(self.database));
            for gap in warm_up.runs.lacking(&store, pack.into(), &key, range) {
                let starts = gap.clone().step_by(REQUEST_BYTES as usize);
                requests.extend(starts.map(|start| (key.clone(), start..gap.end.min(start + REQUEST_BYTES))));
            }
        }
        let (store, database) = (&store, self.database);
        let copy = |(key, range): (String, _)| async move {
            let _counted = store.warm_ups().backlog.count_in_turn(&range).await;
            store.warm_ups().get(database).ok_or(Error::stopping())?;
            store.copy_to_tier(&key, range).await
        };
        stream::iter(requests).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, copy).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_copy_waits_for_the_runs_and_copies_that_the_tier_has_yet_to_take() {
        let (backlog, half) = (Backlog::default(), 0..BACKLOG_BYTES_MAX / 2);
        let [first, second, _third] = [(); 3].map(|()| backlog.count(&half));
        let [mut copy, mut next] = [(); 2].map(|()| Box::pin(backlog.count_in_turn(&half)));
        drop(first);
        assert!((&mut copy).now_or_never().is_none());
        drop(second);
        let under_way = copy.now_or_never().unwrap();
        assert!((&mut next).now_or_never().is_none());
        drop(under_way);
        assert!(next.now_or_never().is_some());
    }
}

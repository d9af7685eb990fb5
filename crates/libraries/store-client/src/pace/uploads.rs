//! The uploads under way, and whether some of them have hung.
//!
//! Megabytes of each lie unseen in buffers, so a slow store and a hung one look alike for a while. Still uploads are
//! therefore given the time that a store of the least speed would need for all that are under way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::backend::Payload;

/// Half of the 1 MiB/s that a store must take, since a request that seems silent is sent once more.
const LEAST_BYTES_PER_S: f64 = (512 << 10) as f64;
/// How many looks make up the least time after which uploads count as stalled.
const LOOKS: u32 = 20;

#[derive(Default)]
pub(crate) struct Uploads {
    under_way: Mutex<BTreeMap<u64, (String, Arc<Payload>)>>,
    begun: AtomicU64,
}

/// An upload is under way until this is dropped.
pub(crate) struct UnderWay<'a> {
    uploads: &'a Uploads,
    number: u64,
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.uploads.under_way.lock().remove(&self.number);
    }
}

impl Uploads {
    pub fn begin(&self, key: &str, payload: &Arc<Payload>) -> UnderWay<'_> {
        let number = self.begun.fetch_add(1, Relaxed);
        self.under_way.lock().insert(number, (key.into(), payload.clone()));
        UnderWay { uploads: self, number }
    }

    pub fn bytes(&self) -> u64 {
        self.under_way.lock().values().map(|(_, payload)| payload.length()).sum()
    }

    /// How far each upload under a prefix has come.
    fn look(&self, prefix: &str) -> Vec<(u64, u64)> {
        let all = self.under_way.lock();
        let own = all.iter().filter(|(_, (key, _))| key.starts_with(prefix));
        own.map(|(&number, (_, payload))| (number, payload.furthest.load(Relaxed))).collect()
    }

    pub async fn until_stalled(&self, prefix: &str, least: Duration) {
        let (mut seen, mut moved_at, mut time) = (self.look(prefix), Instant::now(), least);
        while moved_at.elapsed() < time {
            sleep(least / LOOKS).await;
            let own = self.look(prefix);
            if own != seen {
                (seen, moved_at, time) = (own, Instant::now(), least);
            }
            time = time.max(Duration::from_secs_f64(self.bytes() as f64 / LEAST_BYTES_PER_S));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::timeout;

    use super::*;

    const TIME: Duration = Duration::from_secs(20);
    const PACK_BYTES: usize = 9 << 20;

    /// Other uploads: how many at once, their size, and the milliseconds that each takes and that follow it.
    struct Others(usize, usize, u64, u64);

    /// Whether an upload that takes a byte each `step` is found to have stalled in so many seconds.
    async fn stalls(within_s: u64, step: Duration, others: Others) -> bool {
        stalls_among(&Uploads::default(), within_s, step, others).await
    }

    async fn stalls_among(uploads: &Uploads, within_s: u64, step: Duration, others: Others) -> bool {
        let Others(lanes, bytes, take_ms, pause_ms) = others;
        let payload = |bytes| Arc::new(Payload::new(vec![vec![0; bytes].into()]));
        let (own, other) = (payload(PACK_BYTES), payload(bytes));
        let _own = uploads.begin("own/pack", &own);
        let trickle = async {
            loop {
                sleep(step).await;
                own.furthest.fetch_add(1, Relaxed);
            }
        };
        let lane = async |_| {
            loop {
                let upload = uploads.begin("other/pack", &other);
                sleep(Duration::from_millis(take_ms)).await;
                drop(upload);
                if pause_ms > 0 {
                    sleep(Duration::from_millis(pause_ms)).await;
                }
            }
        };
        tokio::select! {
            found = timeout(Duration::from_secs(within_s), uploads.until_stalled("own/", TIME)) => found.is_ok(),
            _ = join_all((0..lanes).map(lane)) => unreachable!(),
            _ = trickle => unreachable!(),
        }
    }

    const NEVER: Duration = Duration::from_secs(3600);

    #[tokio::test(start_paused = true)]
    async fn a_hung_upload_is_found_beside_others_that_come_now_and_then() {
        assert!(stalls(21, NEVER, Others(1, 1000, 130, 5000)).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_upload_is_found_beside_another_that_has_hung() {
        let uploads = Uploads::default();
        let _hung = uploads.begin("hung/pack", &Arc::new(Payload::new(vec![vec![0; PACK_BYTES].into()])));
        let is_found = stalls_among(&uploads, 38, NEVER, Others(1, 1000, 130, 5000)).await;
        assert!(is_found, "one hung upload excuses another");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "it keeps its write lock for over a minute")]
    async fn a_hung_upload_is_found_within_a_minute_beside_three_that_have_hung() {
        let (uploads, pack) = (Uploads::default(), Arc::new(Payload::new(vec![vec![0; PACK_BYTES].into()])));
        let _hung = ["a/pack", "b/pack", "c/pack"].map(|key| uploads.begin(key, &pack));
        let is_found = stalls_among(&uploads, 60, NEVER, Others(1, 1000, 130, 5000)).await;
        assert!(is_found, "it keeps its write lock for over a minute");
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_upload_is_found_beside_others_that_never_pause() {
        assert!(stalls(55, NEVER, Others(2, PACK_BYTES, 1300, 0)).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_still_upload_is_waited_for_while_many_others_are_slow() {
        assert!(!stalls(60, NEVER, Others(10, PACK_BYTES, 14_000, 0)).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_upload_is_waited_for_however_quick_the_others_are() {
        assert!(!stalls(60, TIME / 2, Others(1, PACK_BYTES, 130, 1000)).await);
    }

    #[tokio::test(start_paused = true)]
    async fn still_uploads_are_waited_for_while_the_store_finishes_them_in_turn() {
        let uploads = Uploads::default();
        let pack = Arc::new(Payload::new(vec![vec![0; PACK_BYTES].into()]));
        let buffered = ["a/pack", "b/pack", "c/pack", "own/pack"].map(|key| uploads.begin(key, &pack));
        let store = async {
            for upload in buffered {
                sleep(Duration::from_millis(9100)).await;
                drop(upload);
            }
        };
        tokio::select! {
            () = store => {}
            () = uploads.until_stalled("own/", TIME) => panic!("it counts as stalled"),
        }
    }

    /// Whether six packs that share a sound store of 1 MiB/s are waited for, if so much of each fits in buffers.
    async fn slow_store_is_waited_for(buffer_bytes: u64) -> bool {
        const LANES: u64 = 6;
        const PIECE_BYTES: u64 = 256 << 10;
        let uploads = Uploads::default();
        let lane = async |number| {
            let pack = Arc::new(Payload::new(vec![vec![0; PACK_BYTES].into()]));
            let upload = uploads.begin(&format!("{number}/pack"), &pack);
            for stored in (0..pack.length()).step_by(PIECE_BYTES as usize) {
                let sent = pack.length().min(stored + buffer_bytes);
                pack.furthest.store(sent, Relaxed);
                sleep(Duration::from_millis(1000 * LANES * PIECE_BYTES / (1 << 20))).await;
            }
            drop(upload);
        };
        tokio::select! {
            _ = join_all((0..LANES).map(lane)) => true,
            () = uploads.until_stalled("0/", TIME) => false,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_behind_shallow_buffers_is_waited_for() {
        assert!(slow_store_is_waited_for(2 << 20).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_behind_deep_buffers_is_waited_for() {
        for buffer_bytes in [4 << 20, PACK_BYTES as u64] {
            assert!(slow_store_is_waited_for(buffer_bytes).await, "a sound store counts as stalled");
        }
    }
}

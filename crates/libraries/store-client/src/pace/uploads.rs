//! The uploads under way, and whether some of them have hung.
//!
//! Megabytes of each lie unseen in buffers, so a slow store and a hung one look alike for a while. Still uploads are
//! therefore given the time that a store of the least speed would need for all that are under way.
//!
//! Uploads that hold a write lock go *in turn*, which bounds those bytes, and so that time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::backend::Payload;

/// Half of the 1 MiB/s that a store must take, since a request that seems silent is sent once more.
const LEAST_BYTES_PER_S: f64 = (512 << 10) as f64;
/// How many looks make up the least time after which uploads count as stalled.
const LOOKS: u32 = 20;
/// Uploads that go in turn wait while this much is under way, or as much as the store took in the last `RECENT_TIME`.
const ROOM_BYTES: u64 = 28 << 20;
const RECENT_TIME: Duration = Duration::from_secs(4);
/// A store that finishes only smaller uploads may still hang on every pack.
pub(crate) const TELLING_BYTES: u64 = 1 << 20;

/// Whether the store has finished any other large upload while some were still, or just afterwards.
pub enum Stall {
    OfTheStore,
    OfTheseAlone,
}

#[derive(Default)]
pub(crate) struct Uploads {
    state: Mutex<State>,
    line: tokio::sync::Mutex<()>,
    has_room: Notify,
}

#[derive(Default)]
struct State {
    /// One that waits for its turn has no payload yet.
    uploads: BTreeMap<u64, (String, Option<Arc<Payload>>)>,
    begun: u64,
    /// The uploads of `TELLING_BYTES` or more that have succeeded: how many in all, and the last ones' times and sizes.
    successes: u64,
    recent: VecDeque<(Instant, u64)>,
    /// How often uploads have stalled with no such success meanwhile.
    hangs: u64,
}

impl State {
    fn bytes(&self) -> u64 {
        self.uploads.values().flat_map(|(_, payload)| payload).map(|payload| payload.length()).sum()
    }

    fn room_bytes(&self) -> u64 {
        let recent = self.recent.iter().filter(|(at, _)| at.elapsed() < RECENT_TIME);
        ROOM_BYTES.max(recent.map(|(_, bytes)| bytes).sum())
    }

    /// How far each upload under a prefix has come, and whether it waits for its turn. It then moves as the line does.
    fn look(&self, prefix: &str) -> Vec<(u64, u64, bool)> {
        let own = self.uploads.iter().filter(|(_, (key, _))| key.starts_with(prefix));
        let progress = |payload: &Option<Arc<Payload>>| {
            payload.as_ref().map_or(self.successes, |it| it.furthest.load(Relaxed))
        };
        own.map(|(&number, (_, payload))| (number, progress(payload), payload.is_none())).collect()
    }
}

/// An upload is under way until this is dropped.
pub(crate) struct UnderWay<'a> {
    uploads: &'a Uploads,
    number: u64,
}

impl UnderWay<'_> {
    pub fn succeed(self) {
        let mut state = self.uploads.state.lock();
        let bytes = state.uploads[&self.number].1.as_ref().map_or(0, |payload| payload.length());
        if bytes >= TELLING_BYTES {
            state.successes += 1;
            state.recent.retain(|(at, _)| at.elapsed() < RECENT_TIME);
            state.recent.push_back((Instant::now(), bytes));
        }
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.uploads.state.lock().uploads.remove(&self.number);
        self.uploads.has_room.notify_one();
    }
}

impl Uploads {
    pub fn begin(&self, key: &str, payload: &Arc<Payload>) -> UnderWay<'_> {
        self.add(key, Some(payload.clone()))
    }

    pub async fn begin_in_turn(&self, key: &str, payload: &Arc<Payload>) -> UnderWay<'_> {
        if payload.length() < TELLING_BYTES {
            return self.begin(key, payload);
        }
        let upload = self.add(key, None);
        let _front = self.line.lock().await;
        let is_admitted = || {
            let mut state = self.state.lock();
            let fits = state.bytes() + payload.length().min(ROOM_BYTES / 2) <= state.room_bytes();
            state.uploads.insert(upload.number, (key.into(), fits.then(|| payload.clone())));
            fits
        };
        while !is_admitted() {
            self.has_room.notified().await;
        }
        upload
    }

    fn add(&self, key: &str, payload: Option<Arc<Payload>>) -> UnderWay<'_> {
        let state = &mut *self.state.lock();
        state.begun += 1;
        state.uploads.insert(state.begun, (key.into(), payload));
        UnderWay { uploads: self, number: state.begun }
    }

    pub fn bytes(&self) -> u64 {
        self.state.lock().bytes()
    }

    pub async fn until_stalled(&self, prefix: &str, least: Duration) -> Stall {
        let time_for = |bytes: u64| least.max(Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_PER_S));
        loop {
            let (seen, successes, hangs) = {
                let state = self.state.lock();
                (state.look(prefix), state.successes, state.hangs)
            };
            let (moved_at, mut bytes) = (Instant::now(), 0);
            loop {
                sleep(least / LOOKS).await;
                let mut state = self.state.lock();
                // Its turn would only begin another wait as long.
                if state.hangs > hangs && moved_at.elapsed() >= least && seen.iter().any(|&(.., waits)| waits)
                {
                    return Stall::OfTheStore;
                }
                if state.look(prefix) != seen {
                    break;
                }
                bytes = state.bytes().max(bytes);
                let is_hang = state.successes == successes;
                let time = time_for(if is_hang { bytes.min(ROOM_BYTES) } else { bytes });
                if moved_at.elapsed() >= time / 2 {
                    let payloads = seen.iter().flat_map(|(number, ..)| &state.uploads[number].1);
                    payloads.for_each(|payload| payload.overdue.notify_one());
                }
                if moved_at.elapsed() >= time {
                    state.hangs += u64::from(is_hang);
                    return if is_hang { Stall::OfTheStore } else { Stall::OfTheseAlone };
                }
            }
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
                upload.succeed();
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
                upload.succeed();
            }
        };
        tokio::select! {
            () = store => {}
            _ = uploads.until_stalled("own/", TIME) => panic!("it counts as stalled"),
        }
    }

    /// How many of twenty transactions are refused, and when the last has ended. The store takes each pack in so many seconds,
    /// one at a time, and its buffers hide that.
    async fn crowd(seconds_a_pack: u64) -> (usize, Duration) {
        let (uploads, store, began) = (Uploads::default(), tokio::sync::Mutex::new(()), Instant::now());
        let is_refused = async |number| {
            let (key, pack) =
                (format!("{number}/pack"), Arc::new(Payload::new(vec![vec![0; PACK_BYTES].into()])));
            let send = async {
                let upload = uploads.begin_in_turn(&key, &pack).await;
                assert!(uploads.bytes() <= ROOM_BYTES);
                let _store = store.lock().await;
                sleep(Duration::from_secs(seconds_a_pack)).await;
                upload.succeed();
            };
            tokio::select! {
                biased;
                () = send => false,
                _ = uploads.until_stalled(&key, TIME) => true,
            }
        };
        (join_all((0..20).map(is_refused)).await.into_iter().filter(|it| *it).count(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_waits_for_a_slow_store_and_is_refused_within_a_minute_by_a_hung_one() {
        assert_eq!(crowd(18).await.0, 0);
        let (refused, time) = crowd(NEVER.as_secs()).await;
        assert!(refused == 20 && time < Duration::from_secs(60), "{refused} in {time:?}");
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
            upload.succeed();
        };
        tokio::select! {
            _ = join_all((0..LANES).map(lane)) => true,
            _ = uploads.until_stalled("0/", TIME) => false,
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

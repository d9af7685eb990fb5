//! Ranges of packs that are fetched on speculation, each in one request. Any piece that lies within them can be cut out.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tidewell_core::{DatabaseId, HotObject, ReadClass};
use tidewell_layer_format::{Extent, ObjectId};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::WarmUp;
use crate::Store;
use crate::usage::Predictor;

/// A session waits for the slowest of its runs. Longer ones are fewer, and each takes 10 ms more for a MB.
const RUN_BYTES_MAX: u64 = 4 << 20;
/// Fetching so much again is cheaper than another request.
const KEPT_BYTES_MAX: u64 = 256 << 10;
/// A run that left later would land after the statements had fetched for themselves, and would hold up newer wakes.
const QUEUE_TIME_MAX: Duration = Duration::from_millis(450);

pub type Place = (ObjectId, u64);

/// They don't overlap.
#[derive(Default)]
pub struct Runs(Mutex<BTreeMap<Place, Run>>);

struct Run {
    end: u64,
    asked: Instant,
    is_in_tier: bool,
    state: watch::Sender<State>,
    unused_bytes: u64,
    totals: Arc<crate::usage::Totals>,
}

#[derive(Clone)]
enum State {
    Queued,
    Sent,
    Landed(Bytes),
    /// It has left memory, and stays listed so that its use is counted.
    Freed,
}

impl Drop for Run {
    fn drop(&mut self) {
        if matches!(*self.state.borrow(), State::Landed(_) | State::Freed) {
            self.totals[Predictor::HotGroups as usize].wasted.fetch_add(self.unused_bytes, Relaxed);
        }
    }
}

/// The runs that have any of these bytes, in order.
fn overlapping<'a>(
    runs: &'a mut BTreeMap<Place, Run>,
    object: ObjectId,
    range: &Range<u64>,
) -> impl Iterator<Item = (u64, &'a mut Run)> + use<'a> {
    let Range { start, end } = *range;
    let runs = runs.range_mut((object, start.saturating_sub(RUN_BYTES_MAX))..(object, end));
    runs.filter(move |(_, run)| run.end > start).map(|(&(_, start), run)| (start, run))
}

/// The parts of a range that the tier lacks, with any short stretches between them.
fn unkept(store: &Store, key: &str, range: Range<u64>) -> Vec<Range<u64>> {
    let mut parts = store.tier().map_or_else(|| vec![range.clone()], |tier| tier.missing(key, range.clone()));
    parts.retain(|part| !part.is_empty());
    parts.dedup_by(|next, last| {
        (next.start - last.end <= KEPT_BYTES_MAX).then(|| last.end = next.end).is_some()
    });
    parts
}

/// The parts of a range that neither a run nor the tier has.
fn lacking(
    runs: &mut BTreeMap<Place, Run>,
    store: &Store,
    (object, key): (ObjectId, &str),
    range: Range<u64>,
) -> Vec<Range<u64>> {
    let (mut gaps, mut reached) = (Vec::new(), range.start);
    for (start, run) in overlapping(runs, object, &range) {
        gaps.push(reached..start);
        reached = run.end;
    }
    gaps.push(reached..range.end);
    gaps.into_iter().flat_map(|gap| unkept(store, key, gap)).collect()
}

impl Runs {
    pub fn each_landed(&self, mut visit: impl FnMut(Place, Instant, bool, u64)) {
        for (&place, run) in self.0.lock().iter() {
            if matches!(*run.state.borrow(), State::Landed(_)) {
                visit(place, run.asked, run.is_in_tier, run.end - place.1);
            }
        }
    }

    pub fn free(&self, place: Place) {
        self.advance(place, State::Freed);
    }

    pub fn clear(&self) {
        let _freed_once_unlocked = std::mem::take(&mut *self.0.lock());
    }

    /// Gives false if the run has been dropped.
    fn advance(&self, place: Place, state: State) -> bool {
        let freed_once_unlocked = self.0.lock().get(&place).map(|run| run.state.send_replace(state));
        freed_once_unlocked.is_some()
    }

    /// Gives how many of a piece's bytes have been sent for.
    fn note_use(&self, extent: Extent) -> u64 {
        let (wanted, mut used) = (extent.range(), 0);
        for (start, run) in overlapping(&mut self.0.lock(), extent.object, &wanted) {
            let is_of_use = match *run.state.borrow() {
                State::Queued => false,
                State::Sent | State::Landed(_) => true,
                State::Freed => run.is_in_tier,
            };
            let bytes = if is_of_use { run.end.min(wanted.end) - start.max(wanted.start) } else { 0 };
            (run.unused_bytes, used) = (run.unused_bytes.saturating_sub(bytes), used + bytes);
        }
        used
    }

    /// The runs that a piece lies in, with its part of each, if all have been sent for.
    fn sources(&self, extent: Extent) -> Option<Vec<(watch::Receiver<State>, Range<usize>)>> {
        let (wanted, mut sources) = (extent.range(), Vec::new());
        let mut reached = wanted.start;
        for (start, run) in overlapping(&mut self.0.lock(), extent.object, &wanted) {
            if start > reached || matches!(*run.state.borrow(), State::Queued | State::Freed) {
                return None;
            }
            let end = run.end.min(wanted.end);
            sources.push((run.state.subscribe(), (reached - start) as usize..(end - start) as usize));
            reached = end;
        }
        (reached == wanted.end).then_some(sources)
    }

    /// A piece's part of each of its runs. One that is still queued isn't waited for.
    pub async fn until_landed(&self, extent: Extent) -> Option<Vec<Bytes>> {
        let mut parts = Vec::new();
        for (mut state, within) in self.sources(extent)? {
            let landed = state.wait_for(|state| !matches!(state, State::Sent)).await.ok()?.clone();
            let State::Landed(bytes) = landed else { return None };
            parts.push(bytes.slice_ref(bytes.get(within)?));
        }
        Some(parts)
    }

    /// A copy of it.
    async fn cut(&self, extent: Extent) -> Option<Bytes> {
        Some(self.until_landed(extent).await?.concat().into())
    }
}

impl WarmUp {
    /// Sends for whatever of these ranges it lacks, in their order, and each from its end.
    pub fn fetch_runs(
        self: &Arc<Self>,
        store: &Store,
        ranges: impl Iterator<Item = (HotObject, Range<u64>)>,
    ) {
        let store = store.in_class(ReadClass::Speculative);
        let mut runs = self.runs.0.lock();
        for (pack, range) in ranges.filter(|(_, range)| !range.is_empty()) {
            let object = ObjectId::from(pack);
            let key = object.key(pack.owner.unwrap_or(self.database));
            for gap in lacking(&mut runs, &store, (object, &key), range).into_iter().rev() {
                let bytes = gap.end - gap.start;
                let count = bytes.div_ceil(RUN_BYTES_MAX);
                for number in (0..count).rev() {
                    let [start, end] = [number, number + 1].map(|number| gap.start + bytes * number / count);
                    let (state, totals) = (watch::Sender::new(State::Queued), store.prefetched().clone());
                    let run = Run {
                        end,
                        asked: Instant::now(),
                        is_in_tier: false,
                        state,
                        unused_bytes: end - start,
                        totals,
                    };
                    runs.insert((object, start), run);
                    let ticket = store.join(store.class(), self.database, &(start..end));
                    tokio::spawn(self.clone().fetch_run(
                        store.clone(),
                        ticket,
                        object,
                        key.clone(),
                        start..end,
                    ));
                }
            }
        }
    }

    async fn fetch_run(
        self: Arc<Self>,
        store: Store,
        mut ticket: crate::scheduler::Ticket,
        object: ObjectId,
        key: String,
        range: Range<u64>,
    ) {
        let (place, asked) = ((object, range.start), ticket.joined);
        if timeout(QUEUE_TIME_MAX, ticket.called()).await.is_ok()
            && self.runs.advance(place, State::Sent)
            && let Ok(bytes) =
                store.past_tier().with_packs_in_flight(1).read_with(ticket, store.class(), &key, range).await
        {
            store.hear_of_transfer(&key, asked);
            let length = bytes.len() as u64;
            store.prefetched()[Predictor::HotGroups as usize].asked.fetch_add(length, Relaxed);
            if self.runs.advance(place, State::Landed(bytes.clone())) {
                store.warm_ups().count(|held| held + length);
            }
            let state = self.runs.0.lock().get(&place).map(|run| run.state.subscribe());
            let freed = async { state?.wait_for(|state| matches!(state, State::Freed)).await.ok().map(drop) };
            tokio::select! {
                biased;
                is_kept = store.keep_in_turn(&key, place.1, bytes, asked) => {
                    self.runs.0.lock().entry(place).and_modify(|run| run.is_in_tier = is_kept);
                }
                _ = freed => {}
            }
        } else {
            self.runs.0.lock().remove(&place);
        }
    }
}

impl Store {
    /// Whether a warm-up's requests for all of a piece have been sent.
    pub(crate) fn has_sent_for(&self, database: DatabaseId, extent: Extent) -> bool {
        self.warm_ups().get(database).is_some_and(|warm_up| warm_up.runs.sources(extent).is_some())
    }

    /// A piece that the cache lacks, if a warm-up has it or has sent for it, and it is sound.
    pub(crate) async fn warmed(&self, database: DatabaseId, key: &str, extent: Extent) -> Option<Bytes> {
        let warm_up = self.warm_ups().get(database)?;
        let (used, is_kept) = (warm_up.runs.note_use(extent), self.has_kept(key, extent.range()));
        self.prefetched()[Predictor::HotGroups as usize].used.fetch_add(used, Relaxed);
        warm_up.was_cold.fetch_or(self.class().serves_a_statement() && (used > 0 || !is_kept), Relaxed);
        let cut = warm_up.runs.cut(extent);
        let sealed = if is_kept { cut.now_or_never()? } else { cut.await }?;
        extent.unseal(sealed).ok()
    }

    /// A sealed piece that a warm-up holds in memory.
    pub(crate) fn landed(&self, database: DatabaseId, extent: Extent) -> Option<Bytes> {
        self.warm_ups().get(database)?.runs.cut(extent).now_or_never()?
    }
}

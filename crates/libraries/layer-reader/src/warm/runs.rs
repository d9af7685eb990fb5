//! Ranges of packs that are fetched on speculation, each in one request. Any piece that lies within them can be cut out.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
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
/// By then the statements have fetched for themselves what they needed.
const QUEUE_TIME_MAX: Duration = Duration::from_millis(1500);

pub(super) type Place = (ObjectId, u64);

/// They don't overlap.
#[derive(Default)]
pub(super) struct Runs(Mutex<BTreeMap<Place, Run>>);

struct Run {
    end: u64,
    asked: Instant,
    /// How many bytes were ranked above it.
    rank: u64,
    state: watch::Sender<State>,
    used_bytes: u64,
    totals: Arc<crate::usage::Totals>,
}

#[derive(Clone)]
enum State {
    Queued,
    Sent,
    Landed(Bytes),
}

impl Drop for Run {
    fn drop(&mut self) {
        if let State::Landed(bytes) = &*self.state.borrow() {
            let wasted = (bytes.len() as u64).saturating_sub(self.used_bytes);
            self.totals[Predictor::HotGroups as usize].wasted.fetch_add(wasted, Relaxed);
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

impl Runs {
    pub fn each_landed(&self, mut visit: impl FnMut(Place, Instant, u64, u64)) {
        for (&place, run) in self.0.lock().iter() {
            if matches!(*run.state.borrow(), State::Landed(_)) {
                visit(place, run.asked, run.rank, run.end - place.1);
            }
        }
    }

    pub fn has(&self, extent: Extent) -> bool {
        overlapping(&mut self.0.lock(), extent.object, &extent.range()).next().is_some()
    }

    pub fn drop_at(&self, place: Place) {
        let _freed_once_unlocked = self.0.lock().remove(&place);
    }

    pub fn clear(&self) {
        let _freed_once_unlocked = std::mem::take(&mut *self.0.lock());
    }

    /// Gives false if the run has been dropped.
    fn advance(&self, place: Place, state: State) -> bool {
        self.0.lock().get(&place).map(|run| run.state.send_replace(state)).is_some()
    }

    /// A copy of a piece, if every run that it lies in has been sent for. One that is still queued isn't waited for.
    async fn cut(&self, extent: Extent) -> Option<Bytes> {
        let (wanted, mut sources) = (extent.range(), Vec::new());
        let mut reached = wanted.start;
        for (start, run) in overlapping(&mut self.0.lock(), extent.object, &wanted) {
            if start > reached || matches!(*run.state.borrow(), State::Queued) {
                return None;
            }
            let end = run.end.min(wanted.end);
            sources.push((run.state.subscribe(), (reached - start) as usize..(end - start) as usize));
            (run.used_bytes, reached) = (run.used_bytes + end - reached, end);
        }
        (reached == wanted.end).then_some(())?;
        let mut piece = Vec::with_capacity(extent.length as usize);
        for (mut state, within) in sources {
            let landed = state.wait_for(|state| matches!(state, State::Landed(_))).await.ok()?.clone();
            let State::Landed(bytes) = landed else { return None };
            piece.extend_from_slice(bytes.get(within)?);
        }
        Some(piece.into())
    }
}

impl WarmUp {
    /// Sends for whatever of these ranges it lacks, in their order, and each from its end.
    pub(super) fn fetch_runs(
        self: &Arc<Self>,
        store: &Store,
        ranges: impl Iterator<Item = (HotObject, Range<u64>)>,
    ) {
        let (store, mut rank) = (store.in_class(ReadClass::Speculative), 0);
        let mut runs = self.runs.0.lock();
        for (pack, range) in ranges.filter(|(_, range)| !range.is_empty()) {
            let (object, mut gaps, mut reached) = (ObjectId::from(pack), Vec::new(), range.start);
            for (start, run) in overlapping(&mut runs, object, &range) {
                gaps.push(reached..start);
                reached = run.end;
            }
            gaps.push(reached..range.end);
            let key = object.key(pack.owner.unwrap_or(self.database));
            for gap in gaps.into_iter().flat_map(|gap| unkept(&store, &key, gap)).rev() {
                let bytes = gap.end - gap.start;
                let count = bytes.div_ceil(RUN_BYTES_MAX);
                for number in (0..count).rev() {
                    let [start, end] = [number, number + 1].map(|number| gap.start + bytes * number / count);
                    let (state, totals) = (watch::Sender::new(State::Queued), store.prefetched().clone());
                    let run = Run { end, asked: Instant::now(), rank, state, used_bytes: 0, totals };
                    runs.insert((object, start), run);
                    let ticket = store.join(store.class(), self.database, &(start..end));
                    tokio::spawn(self.clone().fetch_run(
                        store.clone(),
                        ticket,
                        object,
                        key.clone(),
                        start..end,
                    ));
                    rank += end - start;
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
        let place = (object, range.start);
        if timeout(QUEUE_TIME_MAX, ticket.called()).await.is_ok()
            && self.runs.advance(place, State::Sent)
            && let Ok(bytes) = store.read_with(ticket, store.class(), &key, range).await
        {
            let length = bytes.len() as u64;
            store.prefetched()[Predictor::HotGroups as usize].asked.fetch_add(length, Relaxed);
            if self.runs.advance(place, State::Landed(bytes)) {
                store.warm_ups().count(|held| held + length);
            }
        } else {
            self.runs.drop_at(place);
        }
    }
}

impl Store {
    /// A sealed piece, if a warm-up has it or has sent for it, and it is sound.
    pub(crate) async fn warmed(&self, database: DatabaseId, extent: Extent) -> Option<Bytes> {
        let piece = self.warm_ups().get(database)?.runs.cut(extent).await?;
        extent.unseal(piece.clone()).ok()?;
        self.prefetched()[Predictor::HotGroups as usize].used.fetch_add(piece.len() as u64, Relaxed);
        Some(piece)
    }
}

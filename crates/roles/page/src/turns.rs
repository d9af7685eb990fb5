//! Turns at the store, for all of a server's uploads and deletions. The weightiest waiter goes first, but some turns
//! go by age alone, since a deletion weighs nothing and would otherwise wait for as long as the server is busy.
//!
//! A failed chore may be one database's trouble or the store's. So it sets off a *probe*, a PUT that belongs to no
//! database. While probes fail nobody gets a turn, and an outage costs a few requests a second however many databases
//! wait. Afterwards the turns come back by degrees, since everything that fell due meanwhile would otherwise start at
//! once, on cores and a network that commits also need.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::NodeName;
use tidewell_layer_reader::Store;
use tidewell_node::metrics::Counter;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

const TURNS_MAX: usize = 512;
/// One turn in this many goes to whoever has waited longest.
const TURNS_A_SENIOR: u64 = 8;
/// After an outage there are this many, and one more at each step.
const TURNS_AFTER_OUTAGE: usize = 16;
const RAMP_STEP: Duration = Duration::from_millis(125);
const PROBE_PAUSE: Duration = Duration::from_millis(250);
/// One database that keeps failing sets off no more probes than this allows.
const PROBE_REST: Duration = Duration::from_secs(1);

/// The weight, and then the order of arrival.
type Rank = (Reverse<usize>, u64);

pub struct Turns {
    state: Mutex<State>,
    doubted: Notify,
}

#[derive(Default)]
struct State {
    limit: usize,
    taken: usize,
    arrivals: u64,
    calls: u64,
    waiting: BTreeSet<Rank>,
    /// The same waiters, by arrival.
    callers: BTreeMap<u64, (Rank, oneshot::Sender<()>)>,
    /// Why the last probe failed.
    outage: Option<String>,
}

/// A place in the line, which becomes a turn. Dropping it gives up either.
pub struct Turn<'a> {
    turns: &'a Turns,
    place: Rank,
    called: oneshot::Receiver<()>,
}

impl Turns {
    pub fn new() -> Self {
        Self { state: Mutex::new(State { limit: TURNS_MAX, ..State::default() }), doubted: Notify::new() }
    }

    pub fn join(&self, weight: usize) -> Turn<'_> {
        let (call, called) = oneshot::channel();
        let place = self.update(|state| {
            state.arrivals += 1;
            let place = (Reverse(weight), state.arrivals);
            state.enter(place, call);
            place
        });
        Turn { turns: self, place, called }
    }

    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        while state.taken < state.limit
            && let Some(call) = state.next()
        {
            state.taken += 1;
            call.send(()).ok();
        }
        result
    }

    pub fn waiting(&self) -> usize {
        self.state.lock().waiting.len()
    }

    /// Why nobody gets a turn, if that is so.
    pub fn outage(&self) -> Option<String> {
        self.state.lock().outage.clone()
    }

    /// A chore has failed.
    pub fn doubt(&self) {
        self.doubted.notify_one();
    }

    /// Probes the store when it is in doubt, and sets the number of turns, for as long as the process runs.
    pub async fn watch(&self, store: &Store, node: &NodeName, failures: &Counter) -> ! {
        let key = format!("probes/{node}");
        loop {
            while timeout(RAMP_STEP, self.doubted.notified()).await.is_err() {
                if self.update(State::widen) == TURNS_MAX {
                    self.doubted.notified().await;
                    break;
                }
            }
            while let Err(error) = store.put(&key, Default::default()).await {
                failures.inc();
                if self.update(|state| state.close(error.to_string())) {
                    tracing::warn!(%error, "uploads wait until the store takes a PUT again");
                }
                sleep(PROBE_PAUSE).await;
            }
            if self.update(State::reopen) {
                tracing::info!(waiting = self.waiting(), "the store takes PUTs again");
            }
            store.delete(vec![key.clone()]).await.ok();
            for _ in 0..PROBE_REST.div_duration_f64(RAMP_STEP) as u32 {
                sleep(RAMP_STEP).await;
                self.update(State::widen);
            }
        }
    }
}

impl State {
    fn enter(&mut self, place: Rank, call: oneshot::Sender<()>) {
        self.waiting.insert(place);
        self.callers.insert(place.1, (place, call));
    }

    fn leave(&mut self, place: Rank) -> Option<oneshot::Sender<()>> {
        self.waiting.remove(&place);
        self.callers.remove(&place.1).map(|(_, call)| call)
    }

    fn next(&mut self) -> Option<oneshot::Sender<()>> {
        let (weightiest, (senior, _)) = (self.waiting.first()?, self.callers.values().next()?);
        self.calls += 1;
        self.leave(if self.calls.is_multiple_of(TURNS_A_SENIOR) { *senior } else { *weightiest })
    }

    /// Gives whether the outage is new.
    fn close(&mut self, cause: String) -> bool {
        self.limit = 0;
        self.outage.replace(cause).is_none()
    }

    /// Gives whether there was an outage.
    fn reopen(&mut self) -> bool {
        self.limit = self.limit.max(TURNS_AFTER_OUTAGE);
        self.outage.take().is_some()
    }

    fn widen(&mut self) -> usize {
        self.limit = TURNS_MAX.min(self.limit + 1);
        self.limit
    }
}

impl Turn<'_> {
    /// Returns once it has its turn, and must not be called again then.
    pub async fn called(&mut self) {
        (&mut self.called).await.expect("a waiter stays in the line until it is called");
    }

    pub fn reweigh(&mut self, weight: usize) {
        self.turns.update(|state| {
            if let Some(call) = state.leave(self.place) {
                self.place.0 = Reverse(weight);
                state.enter(self.place, call);
            }
        });
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.update(|state| state.taken -= usize::from(state.leave(self.place).is_none()));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn after_an_outage_the_weightiest_go_first_and_only_a_few_at_once() {
        let turns = Turns::new();
        turns.update(|state| state.close("503".into()));
        let mut line: Vec<_> = (0..100).map(|weight| turns.join(weight)).collect();
        line[0].reweigh(usize::MAX);
        drop(line.pop());
        assert_eq!((turns.waiting(), turns.outage().as_deref()), (99, Some("503")));

        turns.update(State::reopen);
        let called: Vec<_> = (0..99).filter(|&at| line[at].called().now_or_never().is_some()).collect();
        assert_eq!(called, (0..3).chain(86..99).collect::<Vec<_>>());
        drop(line.pop());
        assert!(line[85].called().now_or_never().is_some() && line[84].called().now_or_never().is_none());
        turns.update(State::widen);
        assert!(line[84].called().now_or_never().is_some());
        drop(line);
        assert_eq!(turns.update(|state| (state.taken, state.waiting.len())), (0, 0));
    }

    #[test]
    fn a_chore_that_weighs_nothing_gets_a_turn_however_many_weightier_ones_keep_coming() {
        let turns = Turns::new();
        let mut uploads: VecDeque<_> = (0..TURNS_MAX).map(|_| turns.join(1000)).collect();
        let mut deletion = turns.join(0);
        for _ in 0..TURNS_A_SENIOR {
            assert!(deletion.called().now_or_never().is_none());
            uploads.push_back(turns.join(1000));
            uploads.pop_front();
        }
        assert!(deletion.called().now_or_never().is_some());
    }
}

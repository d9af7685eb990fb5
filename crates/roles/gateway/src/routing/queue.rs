//! The wake queue: a bound on wakes under way, and a bounded line for the rest.
//!
//! Each team has a line of its own, and the lines take turns. When the queue is full, the longest line loses its
//! newest wake, so one team's storm costs that team. A wake whose client has gone leaves its line at once.
//!
//! Refused wakes are told to come back one after another, so that their return is no new flood.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::failure::{Failure, Result};
use crate::metrics::Metrics;

/// An answer after a longer wait would come too late to be of use.
const WAIT_MAX: Duration = Duration::from_secs(10);
const RETRY_AFTER_MIN: Duration = Duration::from_secs(3);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(12);
/// Each refusal puts the next one's return off by this much. A small cluster finishes wakes about that far apart.
const RETURN_GAP: Duration = Duration::from_millis(1);

type Team = Option<String>;

pub struct WakeQueue {
    waiting_max: usize,
    metrics: Arc<Metrics>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    running_max: usize,
    running: usize,
    waiting: usize,
    last_ticket: u64,
    /// No line is empty.
    lines: BTreeMap<Team, BTreeMap<u64, oneshot::Sender<()>>>,
    last_served: Team,
    last_return: Option<Instant>,
}

/// Leave for one wake to go ahead.
pub struct Turn(Arc<WakeQueue>);

struct Ticket<'a> {
    queue: &'a Arc<WakeQueue>,
    team: Team,
    number: u64,
    called: oneshot::Receiver<()>,
}

impl WakeQueue {
    pub fn new(running_max: usize, waiting_max: usize, metrics: Arc<Metrics>) -> Arc<Self> {
        Arc::new(Self { waiting_max, metrics, state: Mutex::new(State { running_max, ..State::default() }) })
    }

    pub fn running(&self) -> usize {
        self.state.lock().running
    }

    pub fn waiting(&self) -> usize {
        self.state.lock().waiting
    }

    /// Wakes that are already under way go on, even beyond a lower limit.
    pub fn set_limit(&self, running_max: usize) {
        self.update(|state| {
            state.running_max = running_max;
            while state.running < running_max && state.waiting > 0 {
                state.running += 1;
                state.pass_turn();
            }
        });
    }

    pub fn try_enter(self: &Arc<Self>) -> Option<Turn> {
        self.update(|state| self.take_free_turn(state))
    }

    pub async fn enter(self: &Arc<Self>, team: Team) -> Result<Turn> {
        let (call, called) = oneshot::channel();
        let joined = self.update(|state| match self.take_free_turn(state) {
            Some(turn) => Err(turn),
            None => Ok(state.join(&team, call, self.waiting_max)),
        });
        let mut ticket = match joined {
            Ok(number) => Ticket { queue: self, team, number, called },
            Err(turn) => return Ok(turn),
        };
        match tokio::time::timeout(WAIT_MAX, &mut ticket.called).await {
            Ok(Ok(())) => Ok(Turn(self.clone())),
            _ => {
                let hint = self.state.lock().next_return(Instant::now());
                Err(Failure::overloaded("too many databases are waking at once", hint.as_millis() as u32))
            }
        }
    }

    fn take_free_turn(self: &Arc<Self>, state: &mut State) -> Option<Turn> {
        (state.running < state.running_max).then(|| {
            state.running += 1;
            Turn(self.clone())
        })
    }

    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        self.metrics.wakes_running.set(state.running as i64);
        self.metrics.wakes_waiting.set(state.waiting as i64);
        result
    }
}

impl State {
    fn join(&mut self, team: &Team, call: oneshot::Sender<()>, waiting_max: usize) -> u64 {
        self.last_ticket += 1;
        self.lines.entry(team.clone()).or_default().insert(self.last_ticket, call);
        self.waiting += 1;
        if self.waiting > waiting_max {
            let ends = self.lines.iter().map(|(team, line)| (line.len(), line.keys().next_back(), team));
            if let Some((_, Some(&newest), team)) = ends.max() {
                self.leave(&team.clone(), newest);
            }
        }
        self.last_ticket
    }

    /// How long a refused wake should stay away.
    fn next_return(&mut self, now: Instant) -> Duration {
        let after_others = self.last_return.map_or(now, |last| last + RETURN_GAP);
        let at = after_others.clamp(now + RETRY_AFTER_MIN, now + RETRY_AFTER_MAX);
        *self.last_return.insert(at) - now
    }

    fn leave(&mut self, team: &Team, number: u64) -> Option<oneshot::Sender<()>> {
        let line = self.lines.get_mut(team)?;
        let call = line.remove(&number)?;
        if line.is_empty() {
            self.lines.remove(team);
        }
        self.waiting -= 1;
        Some(call)
    }

    /// Hands a finished turn to the head of the next line.
    fn pass_turn(&mut self) {
        let mut later = self.lines.range::<Team, _>((Bound::Excluded(&self.last_served), Bound::Unbounded));
        let next = later.next().or_else(|| self.lines.iter().next());
        let Some((team, line)) = next.filter(|_| self.running <= self.running_max) else {
            self.running -= 1;
            return;
        };
        let (team, first) = (team.clone(), *line.keys().next().expect("no line is empty"));
        let called = self.leave(&team, first).is_some_and(|call| call.send(()).is_ok());
        assert!(called, "a ticket leaves its line before it stops listening");
        self.last_served = team;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.update(State::pass_turn);
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.queue.update(|state| {
            // Called just as its client went.
            if state.leave(&self.team, self.number).is_none() && self.called.try_recv().is_ok() {
                state.pass_turn();
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;

    use futures::FutureExt;

    use super::*;

    type Waiter<'a> = Pin<Box<dyn Future<Output = Result<Turn>> + 'a>>;

    fn queue(waiting_max: usize) -> Arc<WakeQueue> {
        WakeQueue::new(1, waiting_max, Arc::new(Metrics::new(&Default::default())))
    }

    fn wait<'a>(queue: &'a Arc<WakeQueue>, team: &str) -> Waiter<'a> {
        let mut waiter: Waiter = Box::pin(queue.enter(Some(team.into())));
        assert!(waiter.as_mut().now_or_never().is_none());
        waiter
    }

    #[test]
    fn hints_grow_with_the_refused_up_to_a_bound_and_fall_back() {
        let (mut state, now) = (State::default(), Instant::now());
        let hints: Vec<_> = (0..20_000).map(|_| state.next_return(now)).collect();
        let expected = [RETRY_AFTER_MIN, RETRY_AFTER_MIN + 1000 * RETURN_GAP, RETRY_AFTER_MAX];
        assert_eq!([hints[0], hints[1000], hints[19_999]], expected);
        assert_eq!(state.next_return(now + RETRY_AFTER_MAX), RETRY_AFTER_MIN);
    }

    #[tokio::test]
    async fn teams_take_turns() {
        let queue = queue(10);
        let mut turn = queue.try_enter();
        let mut waiters: Vec<_> = ["a", "a", "a", "b", "c"].map(|team| wait(&queue, team)).into();
        for next in [0, 3, 4, 1, 2] {
            drop(turn.take());
            turn = waiters[next].as_mut().now_or_never().expect("its turn has come").ok();
            assert!(queue.try_enter().is_none());
        }
        drop(turn);
        assert!(queue.try_enter().is_some());
    }

    #[tokio::test]
    async fn a_new_limit_calls_waiters_or_holds_them_back() {
        let queue = queue(10);
        let first = queue.try_enter();
        let [second, mut third] = ["a"; 2].map(|team| wait(&queue, team));
        queue.set_limit(2);
        let second = second.now_or_never().unwrap().unwrap();
        queue.set_limit(1);
        drop(first);
        assert!(third.as_mut().now_or_never().is_none());
        drop(second);
        assert!(third.now_or_never().unwrap().is_ok());
    }

    #[tokio::test]
    async fn a_full_queue_refuses_the_longest_line() {
        let queue = queue(3);
        let _turn = queue.try_enter();
        let [_first, _second, third] = ["storm"; 3].map(|team| wait(&queue, team));
        assert_eq!(queue.enter(Some("storm".into())).await.err().unwrap().code, "OVERLOADED");
        let _quiet = wait(&queue, "quiet");
        assert!(third.now_or_never().unwrap().is_err());
        assert_eq!(queue.metrics.wakes_waiting.get(), 3);
    }

    #[tokio::test]
    async fn a_client_that_has_gone_gives_up_its_place_and_its_turn() {
        let queue = queue(3);
        let turn = queue.try_enter();
        let [gone, called_and_gone, patient] = ["a"; 3].map(|team| wait(&queue, team));
        drop(gone);
        assert_eq!(queue.metrics.wakes_waiting.get(), 2);
        drop(turn);
        drop(called_and_gone);
        drop(patient.now_or_never().unwrap().unwrap());
        assert_eq!(queue.metrics.wakes_running.get(), 0);
    }
}

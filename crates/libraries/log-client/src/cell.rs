//! One machine, with the means to carry out its outputs and to wait for its progress.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_wire::log::ToLog;
use tidewell_writer::{Context, Input, Machine, Output};
use tokio::sync::Notify;

use crate::client::Shared;
use crate::proposals::Proposal;
use crate::timers::Alarms;

thread_local! {
    /// Where a step puts its outputs. One for each machine would be cold.
    static OUT: std::cell::Cell<Vec<Output>> = const { std::cell::Cell::new(Vec::new()) };
}

/// A machine that can tell when those who wait on it should look again.
pub trait Watched: Machine + Send + 'static {
    type Progress: PartialEq;

    fn progress(&self) -> Self::Progress;

    /// How far it has got, for [`Cell::reach`]. It only rises.
    fn mark(&self) -> u64 {
        0
    }

    /// A number that can be read without the lock, by [`Cell::gauge`].
    fn gauge(&self) -> u64 {
        0
    }
}

/// A cell of either kind.
pub trait Stepped: Send + Sync {
    fn step(self: Arc<Self>, input: Input);
}

pub struct Cell<M> {
    shared: Arc<Shared>,
    tag: u64,
    database: DatabaseId,
    state: Mutex<State<M>>,
    /// Taken under `state`, so that outputs leave in the order in which the machine made them.
    sending: Mutex<()>,
    /// These follow the machine's, for those who needn't take the lock.
    mark: AtomicU64,
    gauge: AtomicU64,
    progressed: Notify,
}

struct State<M> {
    machine: M,
    alarms: Alarms,
    is_due_a_tick: bool,
    /// Those who wait for a mark, lowest first.
    waiting: VecDeque<(u64, Waker)>,
}

impl<M: Watched> Cell<M> {
    /// The machine runs from its first input until the last clone of the result is dropped.
    pub fn start(shared: &Arc<Shared>, database: DatabaseId, machine: M) -> Arc<Self> {
        let cell = Arc::new(Self {
            shared: shared.clone(),
            tag: rand::random(),
            database,
            mark: machine.mark().into(),
            gauge: machine.gauge().into(),
            state: Mutex::new(State {
                machine,
                alarms: Alarms::default(),
                is_due_a_tick: false,
                waiting: VecDeque::new(),
            }),
            sending: Mutex::new(()),
            progressed: Notify::new(),
        });
        shared.cells(cell.tag).write().insert(cell.tag, Arc::<Self>::downgrade(&cell));
        shared.machines.fetch_add(1, Relaxed);
        cell
    }

    pub fn mark(&self) -> u64 {
        self.mark.load(SeqCst)
    }

    pub fn gauge(&self) -> u64 {
        self.gauge.load(SeqCst)
    }

    pub fn read<T>(&self, read: impl FnOnce(&M) -> T) -> T {
        read(&self.state.lock().machine)
    }

    pub fn with<T>(&self, act: impl FnOnce(&mut M, &mut Context<'_>) -> T) -> T {
        let (view, mut out) = (self.shared.node.view(), OUT.take());
        let mut state = self.state.lock();
        let State { machine, alarms, is_due_a_tick, waiting } = &mut *state;
        *is_due_a_tick = false;
        let (now, before) = (self.shared.timers.now(), machine.progress());
        let machines = self.shared.machines.load(Relaxed);
        let may_use = &|version| self.shared.node.versions().may_use(version);
        let result = act(machine, &mut Context { now, fleet: &view.fleet, machines, may_use, out: &mut out });
        // Before any message can tell others of it.
        self.gauge.store(machine.gauge(), SeqCst);
        self.mark.store(machine.mark(), SeqCst);
        let sending = (!out.is_empty()).then(|| self.sending.lock());
        // Messages to log nodes are encoded once `state` is free, since a busy database's next commit needs it.
        if !out.iter().all(|output| matches!(output, Output::Log { .. })) {
            out.drain(..).for_each(|output| self.carry_out(output));
        }
        if let Some(at) = machine.deadline().filter(|at| alarms.note(*at, now)) {
            self.shared.timers.set(at, self.tag);
        }
        let reached = waiting.partition_point(|(mark, _)| *mark <= machine.mark());
        let woken: Vec<_> = waiting.drain(..reached).collect();
        let progressed = machine.progress() != before;
        drop(state);
        out.drain(..).for_each(|output| self.carry_out(output));
        drop(sending);
        OUT.set(out);
        tidewell_executor::wake_out_of_line(woken.into_iter().map(|(_, waker)| waker));
        if progressed {
            self.progressed.notify_waiters();
        }
        result
    }

    /// Changes the machine, and has it ticked once the tasks that are ready have run. `act` gives whether it needs that.
    pub fn with_late_tick(&self, act: impl FnOnce(&mut M) -> bool) -> bool {
        let mut state = self.state.lock();
        let needs_tick = act(&mut state.machine);
        if needs_tick && !std::mem::replace(&mut state.is_due_a_tick, true) {
            drop(state);
            self.shared.tick_soon(self.tag);
        }
        needs_tick
    }

    /// Waits until `check`, which runs after each progress, gives a value.
    pub async fn wait<T>(&self, mut check: impl FnMut(&Self) -> Option<T>) -> T {
        loop {
            let progressed = self.progressed.notified();
            if let Some(value) = check(self) {
                return value;
            }
            progressed.await;
        }
    }

    /// Waits until the machine is at `mark`, and then reads it. Of hundreds who wait, only those who can go on are woken.
    pub async fn reach<T>(&self, mark: u64, read: impl Fn(&M) -> T) -> T {
        let mut listed: Option<Waker> = None;
        poll_fn(|task| {
            let mut state = self.state.lock();
            if state.machine.mark() >= mark {
                return Poll::Ready(read(&state.machine));
            }
            if !listed.as_ref().is_some_and(|waker| waker.will_wake(task.waker())) {
                let index = state.waiting.partition_point(|(other, _)| *other <= mark);
                state.waiting.insert(index, (mark, listed.insert(task.waker().clone()).clone()));
            }
            Poll::Pending
        })
        .await
    }

    fn carry_out(&self, output: Output) {
        let (tag, database) = (self.tag, self.database);
        match output {
            Output::Log { to, segment, request } => {
                if !self.shared.node.link(&to).notify(&ToLog { tag, segment, request }) {
                    self.shared.link_down(to);
                }
            }
            Output::Propose { ticket, command } => self.shared.propose(Proposal { tag, ticket, command }),
            Output::AskForTurn => self.shared.give_turn(tag),
            Output::Doubt { position, nodes } => self.shared.report_loss(database, position, None, &nodes),
            Output::Receipt { segment, commit, parties } => self
                .shared
                .tell_witnesses(&parties, |it| _ = it.receipts.insert(segment, (tag, (database, commit)))),
            Output::CaughtUp { segment, synced, parties } => {
                self.shared.tell_witnesses(&parties, |it| _ = it.caught_up.insert(segment, synced))
            }
            Output::AskWitnesses(segment) => self.shared.canvassers.push((tag, segment), Duration::ZERO),
            Output::AskPageServer { ticket, to, question } => {
                let (shared, reply) = (self.shared.clone(), self.shared.node.link(&to).call(&question));
                tokio::spawn(async move {
                    let position = reply.await.ok().flatten();
                    shared.step(tag, Input::Followed { ticket, position });
                });
            }
            Output::ReadRow { ticket } => {
                let shared = self.shared.clone();
                tokio::spawn(async move {
                    let answer = shared.node.catalog.row(database).await;
                    shared.step(tag, Input::Read { ticket, answer });
                });
            }
        }
    }
}

impl<M: Watched> Stepped for Cell<M> {
    fn step(self: Arc<Self>, input: Input) {
        tidewell_allocator::prefetch(&*self);
        self.with(|machine, cx| machine.step(input, cx));
    }
}

impl<M> Drop for Cell<M> {
    fn drop(&mut self) {
        self.shared.cells(self.tag).write().remove(&self.tag);
        self.shared.machines.fetch_sub(1, Relaxed);
    }
}

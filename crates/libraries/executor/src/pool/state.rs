//! What the threads share under one lock, and how tasks move between their desks, the lines and the queue.
//!
//! Only the head of a line is ready. So however long a line is, it takes one thread and one place in the queue.

use std::collections::hash_map::Entry;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Waker;
use std::thread::Thread;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;

use crate::desk::{Arrival, Held, Runnable, Watched};
use crate::hogs::Hogs;
use crate::line::Line;
use crate::queue::Queue;

/// A thread that the watchdog finds inside the same task this many times is stuck.
const STUCK_AFTER_LOOKS: u32 = 20;
pub const MANY_TASKS: usize = 24;
/// Behind this many, tasks wait unstarted, and so hold nothing.
const STARTED_BESIDE_MAX: usize = 512;

pub struct State {
    pub queue: Queue,
    pub lines: FxHashMap<u64, Line>,
    pub is_led: bool,
    /// When a leader last came or went.
    pub led_at: Instant,
    /// The last leader waited for longer than the watchdog does, so the next probably will too.
    pub is_quiet: bool,
    /// Present while the leader sleeps.
    pub leader: Option<Waker>,
    pub awake: usize,
    /// Of those awake, how many are in [`block_in_place`](super::block_in_place).
    pub blocked: usize,
    /// And how many are stuck, in there or elsewhere.
    pub stuck: usize,
    /// How long its tasks have run, by the wall clock.
    pub busy: Duration,
    pub hogs: Hogs,
    pub watched: Vec<Watched>,
    /// The last to fall asleep is the first woken, since its cache is the warmest.
    pub asleep: Vec<Thread>,
}

pub type Locked<'a> = MutexGuard<'a, State>;

impl State {
    /// With one thread awake.
    pub fn new(hogs: Hogs) -> Self {
        Self {
            queue: Queue::default(),
            lines: FxHashMap::default(),
            is_led: false,
            led_at: Instant::now(),
            is_quiet: false,
            leader: None,
            awake: 1,
            blocked: 0,
            stuck: 0,
            busy: Duration::ZERO,
            hogs,
            watched: Vec::new(),
            asleep: Vec::new(),
        }
    }

    /// Whether another thread than the caller is free to serve the queue and the sockets.
    pub fn has_company(&self) -> bool {
        self.awake > 1 + self.blocked.max(self.stuck)
    }

    /// If the line that `held` was heading has run out, and the other threads keep up, leaves them its patient tasks and gives
    /// what to spin on.
    pub fn ask_for_bell(&mut self, held: &mut Held) -> Option<Arc<AtomicBool>> {
        let has_spare_thread = self.awake > self.lines.len() + self.blocked.max(self.stuck);
        let line = self.lines.get_mut(&held.line?)?;
        if line.len() > 0 || !has_spare_thread || self.queue.len() >= MANY_TASKS {
            return None;
        }
        self.queue.extend(held.patient.drain(..));
        Some(line.hang_bell())
    }

    /// Gives the task back if nothing is ahead of it.
    pub fn join_line(&mut self, task: Runnable, arrival: Arrival) -> Option<Runnable> {
        let Some(line) = task.metadata().line() else { return Some(task) };
        match self.lines.entry(line) {
            Entry::Occupied(ahead)
                if arrival == Arrival::MayStartBeside
                    && ahead.get().has_dedicated_thread
                    && ahead.get().len() + self.queue.len() < STARTED_BESIDE_MAX =>
            {
                task.metadata().line.store(0, Relaxed);
                task.metadata().beside.store(line, Relaxed);
                return Some(task);
            }
            Entry::Occupied(mut line) => line.get_mut().push(task, arrival),
            Entry::Vacant(line) => {
                line.insert(Line::default());
                return Some(task);
            }
        }
        None
    }

    pub fn place_arrivals(&mut self, held: &mut Held) {
        for (task, arrival) in held.arrivals.drain(..) {
            match self.join_line(task, arrival) {
                Some(task) if task.metadata().is_patient => held.patient.push(task),
                Some(task) if held.next.is_none() => held.next = Some(task),
                Some(task) => self.queue.push_back(task),
                None => {}
            }
        }
    }

    /// Gives the new head of the line that `held` was heading, and how many are behind that.
    pub fn leave_line(&mut self, held: &mut Held) -> Option<(Runnable, usize)> {
        let Entry::Occupied(mut line) = self.lines.entry(held.line.take()?) else {
            unreachable!("a line lasts until its last head has left")
        };
        let head = line.get_mut().pop();
        let behind = if head.is_some() { line.get().len() } else { line.remove().len() };
        Some((head?, behind))
    }

    /// Moves a line up after its head has run. It stays on its thread if there is another to serve the queue.
    /// Gives how many tasks wait, there and in the queue.
    pub fn move_up(&mut self, held: &mut Held) -> usize {
        let mut behind = 0;
        if let Some((head, count)) = self.leave_line(held) {
            behind = count;
            match held.successor.is_none() && (self.has_company() || self.queue.is_empty()) {
                true => held.successor = Some(head),
                false => self.queue.push_back(head),
            }
        }
        self.queue.len() + behind
    }

    /// Puts all that a thread holds in the queue.
    pub fn clear(&mut self, held: &mut Held) {
        self.place_arrivals(held);
        let head = self.leave_line(held).map(|(head, _)| head);
        self.queue
            .extend(held.patient.drain(..).chain(held.next.take()).chain(held.successor.take()).chain(head));
    }

    /// Counts the stuck threads, and takes away what waits for any that is slow.
    pub fn find_stuck(&mut self) {
        let mut watched = mem::take(&mut self.watched);
        let mut stuck = Vec::new();
        for thread in &mut watched {
            let looks = thread.look();
            if looks > 0 {
                let mut held = thread.desk.held.lock();
                stuck.extend((looks >= STUCK_AFTER_LOOKS).then_some(held.group));
                self.clear(&mut held);
            }
        }
        (self.watched, self.stuck) = (watched, stuck.len());
        self.queue.extend(self.hogs.review(stuck.into_iter().flatten().collect()));
    }
}

pub fn wake_leader(mut state: Locked<'_>) {
    let leader = state.leader.take();
    drop(state);
    if let Some(leader) = leader {
        leader.wake();
    }
}

//! A thread at work: which task it runs next, and when it calls for help.
//!
//! It does that when it sees more than a round of work ahead, or when nobody has led for a round.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, ptr, thread};

use tidewell_core::TeamId;

use super::state::{MANY_TASKS, State, wake_leader};
use super::{DESK, POOL, Pool, RUNNING};
use crate::Spin;
use crate::desk::{Desk, Held, Runnable, Watched};
use crate::line::{STAGE, Stage};
use crate::priority::give_way;

/// Several wake-ups long, so that calling for help costs a small part of the work.
const ROUND: Duration = Duration::from_micros(700);
/// How often a running thread considers calling for help.
const REVIEW_EVERY: Duration = Duration::from_micros(100);
/// It does so at once if the queue would take the threads that are awake this long.
const BACKLOG_MAX: Duration = Duration::from_micros(1500);
/// How long a patient task waits while few others do. With few clients, the next process along would otherwise sit
/// idle until this one had served them all. With many, large batches matter more.
const PATIENCE: Duration = Duration::from_micros(100);
const PATIENCE_AMONG_MANY: Duration = Duration::from_micros(500);

/// One thread's stretch of running tasks.
struct Shift {
    now: Instant,
    /// When it last held no patient task.
    patient_since: Instant,
    reviewed: Instant,
    /// How many it has run since then.
    tasks: u32,
    /// The group of the task that it has just run, and how long that took.
    ran: Option<(Option<TeamId>, Duration)>,
}

impl Shift {
    fn new() -> Self {
        let now = Instant::now();
        Self { now, patient_since: now, reviewed: now, tasks: 0, ran: None }
    }
}

impl Pool {
    pub(super) fn add_thread(self: &Arc<Self>) -> io::Result<()> {
        if DESK.with(|desk| desk.is_demoted()) {
            return Err(io::Error::other("the watchdog must start it"));
        }
        let pool = self.clone();
        let work = move || {
            if pool.gives_way {
                give_way();
            }
            tidewell_allocator::keep_blocks();
            let _context = pool.runtime.enter();
            POOL.with(|own| own.get_or_init(|| pool.clone()).work());
            tidewell_allocator::release_blocks();
        };
        thread::Builder::new().name("executor".into()).spawn(work).map(drop)
    }

    fn work(self: &Arc<Self>) {
        let desk = DESK.with(Arc::clone);
        self.state.lock().watched.push(Watched::new(desk.clone()));
        let mut spin = Spin::new(self.spin_max);
        loop {
            self.wait_for_tasks();
            let mut shift = Shift::new();
            while let Some(task) = self.choose(&desk, &mut shift, &mut spin) {
                RUNNING.set(Arc::as_ptr(self));
                desk.tick();
                let (group, started) = (task.metadata().group, shift.now);
                task.run();
                desk.tick();
                RUNNING.set(ptr::null());
                if desk.is_demoted() {
                    return self.retire(&desk);
                }
                (shift.now, shift.tasks) = (Instant::now(), shift.tasks + 1);
                shift.ran = Some((group, shift.now - started));
                if shift.now - shift.reviewed > REVIEW_EVERY {
                    self.review(&desk, &shift);
                    (shift.reviewed, shift.tasks) = (shift.now, 0);
                }
            }
        }
    }

    /// Leaves this thread's work to the others, or to the one that the watchdog will start.
    fn retire(&self, desk: &Arc<Desk>) {
        let mut state = self.state.lock();
        state.clear(&mut desk.held.lock());
        state.watched.retain(|thread| !Arc::ptr_eq(&thread.desk, desk));
        state.awake -= 1;
        wake_leader(state);
    }

    /// Gives this thread's next task. Its desk is empty if there is none.
    fn choose(&self, desk: &Desk, shift: &mut Shift, spin: &mut Spin) -> Option<Runnable> {
        let (mut state, mut held) = (self.state.lock(), desk.held.lock());
        if let Some((group, took)) = shift.ran.take() {
            state.busy += took;
            group.into_iter().for_each(|group| state.queue.note_run(group, took));
        }
        state.place_arrivals(&mut held);
        let is_dedicated = state.has_company() && self.serves_busy_line(&state, &held);
        let own_line = held.line.filter(|_| is_dedicated);
        if let Some(line) = held.line.and_then(|line| state.lines.get_mut(&line)) {
            line.has_dedicated_thread = is_dedicated;
        }
        if is_dedicated
            && !held.has_work()
            && let Some(bell) = state.ask_for_bell(&mut held)
        {
            drop(held);
            wake_leader(state);
            spin.try_wait(|| bell.load(Relaxed));
            *shift = Shift::new();
            (state, held) = (self.state.lock(), desk.held.lock());
        }
        let waiting = state.move_up(&mut held);
        let patience = if waiting < MANY_TASKS { PATIENCE } else { PATIENCE_AMONG_MANY };
        let mut has_handed_over = false;
        if held.patient.is_empty() {
            shift.patient_since = shift.now;
        } else if shift.now - shift.patient_since > patience {
            has_handed_over = (state.is_led || is_dedicated) && held.has_work();
            if !has_handed_over {
                let task = held.patient.pop();
                shift.patient_since = if held.patient.is_empty() { shift.now } else { shift.patient_since };
                return task;
            }
            state.queue.extend(held.patient.drain(..));
            shift.patient_since = shift.now;
        }
        let task = loop {
            let task = held.next.take().or_else(|| held.successor.take()).or_else(|| state.queue.pop_front());
            if let Some(task) = state.hogs.admit(task.or_else(|| held.patient.pop())?) {
                break task;
            }
        };
        (held.line, held.group) = (task.metadata().line(), task.metadata().group);
        STAGE.set(match held.line {
            Some(_) if held.line == own_line => Stage::Dedicated,
            None if task.metadata().beside.load(Relaxed) != 0 => Stage::Beside,
            _ => Stage::Plain,
        });
        drop(held);
        if has_handed_over {
            wake_leader(state);
        }
        Some(task)
    }

    fn serves_busy_line(&self, state: &State, held: &Held) -> bool {
        held.line.is_some_and(|line| state.lines[&line].is_busy()) && self.spins()
    }

    /// Sees that the queue and the sockets aren't waiting for this thread alone.
    fn review(self: &Arc<Self>, desk: &Desk, shift: &Shift) {
        let mut state = self.state.lock();
        let mut held = desk.held.lock();
        state.place_arrivals(&mut held);
        let behind = held.line.map_or(0, |line| state.lines[&line].len());
        if state.queue.is_empty() && !held.has_work() && behind == 0 {
            return;
        }
        let backlog = (shift.now - shift.reviewed) / shift.tasks * state.queue.len() as u32;
        let is_overdue = !state.is_led && shift.now.saturating_duration_since(state.led_at) > ROUND;
        let running = state.awake.saturating_sub(state.blocked.max(state.stuck)).max(1) as u32;
        // A short line soon runs out, and a helper that then leads would take it to another core.
        let has_only_a_short_line = state.queue.is_empty() && (1..MANY_TASKS).contains(&behind);
        let wants_company = !state.has_company() && self.serves_busy_line(&state, &held);
        let wants_help =
            wants_company || is_overdue && !has_only_a_short_line || backlog / running > BACKLOG_MAX;
        if state.is_led || wants_help && self.has_room(&state) {
            drop(held);
            self.get_help(state);
        } else if is_overdue {
            // No other will, so this thread gives the sockets and the queue their turn.
            state.clear(&mut held);
            drop(held);
            self.lead(state);
        }
    }
}

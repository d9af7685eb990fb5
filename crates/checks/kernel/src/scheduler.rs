//! Time and threads. Of the threads that can run, any goes next. When none can, time jumps to the next event.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::mem::ManuallyDrop;

use rustc_hash::FxHashMap;

use crate::context::{Context, suspend};
use crate::poll::Fd;
use crate::{Kernel, Nanos, Process, kernel, nanos};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ThreadId(u32);

/// One wait of one thread. Waking it does nothing once that wait is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Waiter(ThreadId, u32);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    Wake(Waiter),
    Run(ThreadId),
    Ring(Fd),
    Deliver(Fd),
    TimeOut(Fd),
}

type Body = Box<dyn FnOnce()>;

struct Thread {
    process: Process,
    /// Absent while it runs, and once it has ended.
    context: Option<ManuallyDrop<Context>>,
    waits: u32,
    worked: Nanos,
}

#[derive(Default)]
pub struct Scheduler {
    threads: Vec<Thread>,
    current: ThreadId,
    ready: Vec<ThreadId>,
    events: BinaryHeap<Reverse<(Nanos, Event)>>,
    futexes: FxHashMap<usize, VecDeque<Waiter>>,
    /// The threads that haven't ended, and who waits for that.
    joiners: FxHashMap<libc::pthread_t, Option<Waiter>>,
}

pub fn run(kernel: &'static RefCell<Kernel>) -> ! {
    loop {
        let mut context = kernel.borrow_mut().begin_turn();
        let goes_on = context.resume(kernel);
        kernel.borrow_mut().end_turn(context, goes_on);
    }
}

/// Suspends this thread until something wakes the waiter that `enlist` is given, or until `deadline`.
pub fn wait(deadline: Option<Nanos>, enlist: impl FnOnce(&mut Kernel, Waiter)) {
    kernel(|kernel| {
        let waiter = Waiter(kernel.scheduler.current, kernel.thread().waits);
        deadline.inspect(|at| kernel.schedule(*at, Event::Wake(waiter)));
        enlist(kernel, waiter)
    });
    suspend()
}

pub fn sleep(length: Nanos) {
    wait(Some(now() + length), |_, _| {})
}

pub fn now() -> Nanos {
    kernel(|kernel| kernel.now)
}

/// Now and then, lets other threads act on what this one has just done before it goes on.
pub fn risk_preemption() {
    kernel(Kernel::draw_preemption).into_iter().for_each(sleep);
}

impl Kernel {
    fn begin_turn(&mut self) -> ManuallyDrop<Context> {
        loop {
            while let Some(&Reverse((at, event))) = self.scheduler.events.peek() {
                if at > self.now && !self.scheduler.ready.is_empty() {
                    break;
                }
                self.scheduler.events.pop();
                self.now = self.now.max(at);
                match event {
                    Event::Wake(waiter) => _ = self.wake(waiter),
                    Event::Run(thread) => self.scheduler.ready.push(thread),
                    Event::Ring(fd) => self.ring(fd),
                    Event::Deliver(fd) => self.deliver(fd),
                    Event::TimeOut(fd) => self.time_out(fd),
                }
            }
            assert!(!self.scheduler.ready.is_empty(), "every thread waits for ever");
            let id = self.scheduler.ready.swap_remove(self.rng.usize(..self.scheduler.ready.len()));
            self.scheduler.current = id;
            let process = self.caller();
            let process = self.process_mut(process);
            match (&process.status, &mut process.paused) {
                (Some(_), _) => {}
                (None, Some(held)) => held.push(id),
                (None, None) => {
                    let own_static = process.own_static;
                    (self.config.swap_static)(own_static);
                    self.trace.turns += 1;
                    self.note(self.now ^ u64::from(id.0) << 48);
                    self.step();
                    return self.thread().context.take().expect("a thread is ready once");
                }
            }
        }
    }

    fn end_turn(&mut self, context: ManuallyDrop<Context>, goes_on: bool) {
        let process = self.caller();
        self.process_mut(process).own_static = (self.config.swap_static)(0);
        if goes_on {
            self.thread().context = Some(context);
        } else if let Some(Some(joiner)) =
            self.scheduler.joiners.remove(&ManuallyDrop::into_inner(context).lender)
        {
            self.wake(joiner);
        }
    }

    fn thread(&mut self) -> &mut Thread {
        &mut self.scheduler.threads[self.scheduler.current.0 as usize]
    }

    /// The process whose thread is running.
    pub fn caller(&self) -> Process {
        self.scheduler.threads[self.scheduler.current.0 as usize].process
    }

    /// Adds to the run's fingerprint.
    pub fn note(&mut self, value: u64) {
        self.trace.fingerprint =
            (self.trace.fingerprint.rotate_left(23) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    /// Counts a step of the running thread's work, and gives the time of all its steps.
    pub fn step(&mut self) -> Nanos {
        let step = nanos(self.config.step);
        self.now += step;
        self.thread().worked += step;
        self.thread().worked
    }

    pub fn schedule(&mut self, at: Nanos, event: Event) {
        self.scheduler.events.push(Reverse((at, event)));
    }

    /// Mostly a small part of `longest`, as waits are.
    pub fn draw_time(&mut self, longest: Nanos) -> Nanos {
        (longest as f64 * (0.05 + 0.95 * self.rng.f64().powi(3))) as Nanos
    }

    fn draw_preemption(&mut self) -> Option<Nanos> {
        (self.rng.f64() < self.config.preemption_rate)
            .then(|| self.draw_time(nanos(self.config.preemption_max)))
    }

    pub fn spawn_thread(&mut self, process: Process, body: Body) -> libc::pthread_t {
        let context = Context::new(body);
        let (id, handle) = (ThreadId(self.scheduler.threads.len() as u32), context.lender);
        self.scheduler.threads.push(Thread {
            process,
            context: Some(ManuallyDrop::new(context)),
            waits: 0,
            worked: 0,
        });
        self.scheduler.joiners.insert(handle, None);
        self.make_ready(id);
        handle
    }

    pub fn make_ready(&mut self, thread: ThreadId) {
        match self.draw_preemption() {
            Some(delay) => self.schedule(self.now + delay, Event::Run(thread)),
            None => self.scheduler.ready.push(thread),
        }
    }

    /// Gives whether a live thread was still waiting.
    pub fn wake(&mut self, Waiter(id, wait): Waiter) -> bool {
        let thread = &mut self.scheduler.threads[id.0 as usize];
        let is_waiting = thread.waits == wait && self.processes[thread.process.index()].status.is_none();
        if is_waiting {
            thread.waits += 1;
            self.make_ready(id);
        }
        is_waiting
    }

    pub fn join(&mut self, thread: libc::pthread_t, waiter: Waiter) {
        match self.scheduler.joiners.get_mut(&thread) {
            Some(joiner) => *joiner = Some(waiter),
            None => _ = self.wake(waiter),
        }
    }

    pub fn wait_on_futex(&mut self, address: usize, waiter: Waiter) {
        let Scheduler { futexes, threads, .. } = &mut self.scheduler;
        let waiters = futexes.entry(address).or_default();
        waiters.retain(|Waiter(id, wait)| threads[id.0 as usize].waits == *wait);
        waiters.push_back(waiter);
    }

    pub fn wake_futex(&mut self, address: usize, count: usize) -> usize {
        let mut woken = 0;
        while woken < count
            && let Some(waiter) = self.scheduler.futexes.get_mut(&address).and_then(VecDeque::pop_front)
        {
            woken += usize::from(self.wake(waiter));
        }
        woken
    }
}

//! A simulated operating system, on which unchanged Rust programs run as the processes of several machines.
//!
//! A program that links to this crate gets its definitions of the C library's calls for time, randomness, threads,
//! sockets and writes to files. Inside [`run`] they reach a model, and elsewhere the real library. So `std`, tokio and
//! every other library run as they ship, and nothing that they do can be left out of a seed by mistake.
//!
//! All threads take turns on one real thread. Time passes only when they all wait, and by a step for each look at
//! the clock, so long work is counted in steps too. A killed process is never run again, and drops nothing.
//!
//! Processes share one address space, and so their `static`s. A real process can hold one run, and repeats it exactly
//! only with the same addresses: see [`fix_addresses`].
//!
//! | module | job |
//! | --- | --- |
//! | `calls` | the C functions |
//! | `context` | a thread's stack and its thread-local storage |
//! | `scheduler` | time, threads and futexes |
//! | `process` | machines and processes |
//! | `poll` | descriptors, epoll and timers |
//! | `tcp`, `wire` | sockets, and what happens to the bytes between them |
//! | `disk`, `folders` | what real files and their names would hold after a loss of power |

#![allow(unsafe_code)]

mod calls;
mod context;
mod disk;
mod folders;
mod poll;
mod process;
mod scheduler;
mod tcp;
mod wire;

use std::cell::{Cell, RefCell};
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fastrand::Rng;
use nix::sys::personality::{self, Persona};
pub use process::{Machine, Process, Program};

/// Nanoseconds since the run began.
type Nanos = u64;
type Result<T> = std::result::Result<T, nix::errno::Errno>;

/// What a run's machines are like while nothing is wrong with them.
#[derive(Clone, Debug)]
pub struct Config {
    pub seed: u64,
    /// What each look at the clock costs.
    pub step: Duration,
    /// How often a thread loses its core as it wakes, or wakes another.
    pub preemption_rate: f64,
    pub preemption_max: Duration,
    pub latency_max: Duration,
    /// How much a socket sends that its peer hasn't read.
    pub window_bytes: usize,
    /// Whether a cut or a loss of power times connections out. If not, it is as if each went through a proxy.
    pub connections_time_out: bool,
    pub sync_time_max: Duration,
    /// Replaces the one `static` of which each process needs its own, and gives what it held.
    pub swap_static: fn(i64) -> i64,
}

impl Config {
    /// Draws the rest from the seed.
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed ^ 0x6b65_726e_656c);
        Self {
            seed,
            step: Duration::from_nanos(rng.choice([100, 300, 1000, 3000]).unwrap()),
            preemption_rate: rng.choice([0.0, 0.002, 0.02, 0.1]).unwrap(),
            preemption_max: Duration::from_micros(rng.choice([100, 2000, 20_000]).unwrap()),
            latency_max: Duration::from_micros(rng.choice([50, 500, 3000]).unwrap()),
            window_bytes: rng.choice([64 << 10, 512 << 10, 4 << 20]).unwrap(),
            connections_time_out: rng.bool(),
            sync_time_max: Duration::from_micros(rng.choice([200, 2000, 15_000]).unwrap()),
            swap_static: |_| 0,
        }
    }
}

/// What a run has been through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Trace {
    pub time: Duration,
    /// How often a thread has been run.
    pub turns: u64,
    /// Differs if any thread ran at another time, or sent another count of bytes.
    pub fingerprint: u64,
}

struct Kernel {
    config: Config,
    rng: Rng,
    now: Nanos,
    trace: Trace,
    scheduler: scheduler::Scheduler,
    machines: Vec<process::MachineState>,
    processes: Vec<process::ProcessState>,
    descriptors: poll::Descriptors,
    wires: wire::Wires,
    files: disk::Files,
}

thread_local! {
    /// Set on a simulated thread, except while the kernel works for it: the kernel's own calls are real.
    static KERNEL: Cell<Option<&'static RefCell<Kernel>>> = const { Cell::new(None) };
}

fn is_simulated() -> bool {
    KERNEL.get().is_some()
}

fn kernel<T>(work: impl FnOnce(&mut Kernel) -> T) -> T {
    let kernel = KERNEL.take().expect("this is a simulated thread");
    let result = work(&mut kernel.borrow_mut());
    KERNEL.set(Some(kernel));
    result
}

fn nanos(duration: Duration) -> Nanos {
    duration.as_nanos().min(1 << 62) as Nanos
}

/// Runs `main` as the first process, on a machine at 127.0.0.1. What it returns is the real process's exit code.
pub fn run(config: Config, main: impl FnOnce() -> i32 + Send + 'static) -> ! {
    // SAFETY: these only tune the allocator. Memory is touched once.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
        libc::mallopt(libc::M_MMAP_MAX, 0);
        libc::mallopt(libc::M_TRIM_THRESHOLD, i32::MAX);
        libc::mallopt(libc::M_TOP_PAD, 64 << 20);
    }
    let main = Mutex::new(Some(main));
    let main = move || exit(main.lock().unwrap().take().expect("the first process runs once")(), "");
    // Not on the first thread, whose stack is wherever the environment ends.
    let simulate = move || {
        let mut kernel = Kernel {
            rng: Rng::with_seed(config.seed),
            config,
            now: 0,
            trace: Trace::default(),
            scheduler: Default::default(),
            machines: Vec::new(),
            processes: Vec::new(),
            descriptors: Default::default(),
            wires: Default::default(),
            files: Default::default(),
        };
        let machine = kernel.add_machine(Ipv4Addr::LOCALHOST);
        kernel.start(machine, Program { main: Arc::new(main), log: None, clock_ahead_s: 0 });
        scheduler::run(Box::leak(Box::new(RefCell::new(kernel))))
    };
    _ = std::thread::spawn(simulate).join();
    exit(101, "the kernel has panicked\n")
}

/// The run so far. Unlike a look at the clock, this changes nothing.
pub fn trace() -> Trace {
    if !is_simulated() {
        return Trace::default();
    }
    kernel(|kernel| Trace { time: Duration::from_nanos(kernel.now), ..kernel.trace })
}

/// Has a command start with the same addresses each time. Some libraries seed their hashes from those.
pub fn fix_addresses(command: &mut Command) -> &mut Command {
    // SAFETY: it makes one system call.
    unsafe { command.pre_exec(|| Ok(personality::set(Persona::ADDR_NO_RANDOMIZE).map(drop)?)) }
}

/// Ends the real process, with these last words on its standard error.
pub fn exit(code: i32, words: &str) -> ! {
    KERNEL.set(None);
    _ = nix::unistd::write(std::io::stderr(), words.as_bytes());
    // SAFETY: it takes any code. Unlike `std`'s, it doesn't wait for a simulated thread that has called that before.
    unsafe { libc::exit(code) }
}

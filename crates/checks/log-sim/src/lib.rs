//! A quick simulation of the log protocol alone. A seed costs a small part of one of `tidewell-sim`, and its network
//! may drop, repeat and reorder any message, so it reaches interleavings that the other would take days to.
//!
//! One seed fixes a cluster's shape, its workload, its faults and the fate of every message. The state machines
//! are the ones that ship; only what surrounds them (sockets, disks, Raft, SQLite, the store) is modelled. A run
//! has a stormy phase and then a healed one, in which every database must commit, read and go back to being one
//! row. A broken promise panics, at the step that broke it.
//!
//! | modules | job |
//! | --- | --- |
//! | `events` | the event loop, and the check that everything has converged |
//! | `faults` | faults, and healing |
//! | `world` | the nodes |
//! | `hosts` | each role's thin driver around its state machines |
//! | `env` | time, the network, and what a node can do to them |
//! | `oracle`, `weather`, `disk` | the promises, what one seed's run is like, and a log node's disk |
//! | `witnesses`, `message`, `marks` | which disks know of a commit, what nodes send, and the rare states that runs reach |
//! | `basics` | types that all of them need |

mod basics;
mod disk;
mod env;
mod events;
mod faults;
mod hosts;
mod marks;
mod message;
mod oracle;
mod weather;
mod witnesses;
mod world;

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

pub use events::Report;
pub use marks::Mark;
pub use weather::{
    FORGETFUL_SEEDS_FROM, HAND_OVER_SEEDS_FROM, HARSH_SEEDS_FROM, LATE_ZONES_SEEDS_FROM, MOVES_SEEDS_FROM,
    OLD_DISKS_SEEDS_FROM, ZONES_SEEDS_FROM,
};

thread_local! {
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Runs one seed, and prints every step if `trace`. Panics if a promise is broken.
pub fn run(seed: u64, trace: bool) -> Report {
    SEED.set(Some(seed));
    let report = world::World::new(seed, trace).run();
    SEED.set(None);
    report
}

/// Runs seeds in parallel, until one fails.
pub fn run_all(seeds: Range<u64>, threads: usize) -> Report {
    static FAILED: AtomicBool = AtomicBool::new(false);
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        if let Some(seed) = SEED.get() {
            FAILED.store(true, Ordering::Relaxed);
            eprintln!(
                "seed {seed} failed. Replay it: cargo run --release -p tidewell-log-sim -- --replay {seed}"
            );
        }
    }));
    let next = AtomicU64::new(seeds.start);
    let work = || {
        let draw = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| *seed < seeds.end);
        let unfailed = std::iter::from_fn(draw).take_while(|_| !FAILED.load(Ordering::Relaxed));
        unfailed.map(|seed| run(seed, false)).fold(Report::default(), Report::merge)
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        let reports = workers.into_iter().map(|worker| worker.join().expect("every seed keeps the promises"));
        reports.fold(Report::default(), Report::merge)
    })
}

//! The fault run on simulated machines.
//!
//! The nodes are `tidewell node`, as it ships. The load, the faults and the check are the fault run's. `tidewell-kernel`
//! runs them all on one thread, so a seed fixes everything, and waiting costs nothing.
//!
//! | module | job |
//! | --- | --- |
//! | `machines` | the fault run's lab, on the kernel's machines |
//! | `recipe` | what a seed draws: the cluster's settings, the load and the kinds of episode |
//! | `isolate` | a real process for each run |
//! | `budget` | the instructions that a commit and a hot writer's megabyte may take |

pub mod budget;
mod isolate;
mod machines;
mod recipe;

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
pub use isolate::{Run, scene};
use machines::Simulated;
pub use recipe::{Overrides, Recipe};
use tidewell_core::Timestamp;
use tidewell_faults::lab::{self, Lab};
use tidewell_kernel::{Config, trace};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;

/// Runs `main` beside the simulated machines. Then the real process ends, well if `main` gave true.
pub fn simulate(seed: u64, main: impl AsyncFnOnce() -> bool + Send + 'static) -> ! {
    simulate_on(Config::new(seed), main)
}

fn simulate_on(config: Config, main: impl AsyncFnOnce() -> bool + Send + 'static) -> ! {
    // As in a real node, a panic is the end. Its text goes to the real standard error, past the node's log.
    std::panic::set_hook(Box::new(|panic| {
        let (time, backtrace) = (trace().time.as_secs_f64(), std::backtrace::Backtrace::capture());
        tidewell_kernel::exit(101, &format!("{time:9.3} BROKEN NoCrash: {panic}\n{backtrace}"))
    }));
    let config = Config { swap_static: Timestamp::set_booted_at, ..config };
    tidewell_kernel::run(config, move || {
        start_logs();
        tidewell_transfer::start_threads();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = std::mem::ManuallyDrop::new(runtime.expect("a runtime can be built"));
        let passed = runtime.block_on(main());
        eprintln!("{:?}", trace());
        i32::from(!passed)
    })
}

/// Starts a cluster in the empty folder `dir`, inside [`simulate`].
pub async fn start_lab(dir: &Path, options: &lab::Options, skews_clocks: bool) -> Result<Arc<Lab>> {
    options.fix_shape();
    let machines = Simulated::new(skews_clocks);
    Lab::start_on(Box::new(machines.clone()), Box::new(machines), dir, options).await
}

/// Options as they are when none is given.
pub fn defaults<T: clap::Args>() -> T {
    let none = T::augment_args(clap::Command::new("defaults")).get_matches_from(["defaults"]);
    T::from_arg_matches(&none).expect("every option has a default")
}

/// Lines are timed without a look at the clock, so that a run is the same whatever it logs.
fn start_logs() {
    fn time(line: &mut Writer<'_>) -> fmt::Result {
        write!(line, "{:11.6}", trace().time.as_secs_f64())
    }
    let filter = std::env::var("TIDEWELL_LOG").unwrap_or_else(|_| "info,openraft=error".into());
    let filter: Targets = filter.parse().expect("TIDEWELL_LOG is a list of targets and levels");
    let lines = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(std::io::stderr);
    let lines = lines.with_timer(time as fn(&mut Writer<'_>) -> fmt::Result);
    tracing_subscriber::registry().with(filter).with(lines).init();
}

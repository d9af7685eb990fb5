//! Runs many seeds, or replays one.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use tidewell_sim::{Overrides, Recipe, Run, budget, simulate};

/// Runs whole clusters under faults, each on one seeded thread
#[derive(Parser)]
struct Options {
    /// How many seeds to run
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Stop once this many have failed
    #[arg(long, default_value_t = 1)]
    failures_max: u64,
    /// Run each seed twice, and fail it if the runs differ
    #[arg(long)]
    twice: bool,
    /// Run this one seed, print its faults and outcomes, and keep its record and its nodes' logs
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "from", "jobs", "failures_max"])]
    replay: Option<u64>,
    /// Instead, count the instructions of a commit and of a hot writer's MB with Valgrind, and check their budgets
    #[arg(long, exclusive = true)]
    budgets: bool,
    /// One of the runs that --budgets counts
    #[arg(long, exclusive = true, hide = true)]
    counted: Option<budget::Work>,
    #[command(flatten)]
    overrides: Overrides,
}

fn main() -> Result<ExitCode> {
    let options = Options::parse();
    let passed = if let Some((seed, dir)) = Run::assigned() {
        if let Some(work) = options.counted {
            budget::play(work, dir);
        }
        let recipe = Recipe::draw(seed, &options.overrides);
        eprintln!("{recipe:?}");
        simulate(seed, async move || match recipe.run(&dir).await {
            Ok(report) => {
                eprintln!("{report}");
                report.passed()
            }
            Err(error) => {
                eprintln!("BROKEN Progress: {error:#}");
                false
            }
        })
    } else if options.budgets {
        budget::check()?
    } else if let Some(seed) = options.replay {
        let run = Run::make(seed, std::env::args_os().skip(1))?;
        println!("{}the record and the logs are in {}", run.output, run.dir.keep().display());
        run.passed
    } else {
        sweep(&options)?
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn sweep(options: &Options) -> Result<bool> {
    let (started, [next, passed, failed]) = (Instant::now(), [0; 3].map(AtomicU64::new));
    let work = || {
        let draw = || Some(next.fetch_add(1, Relaxed)).filter(|turn| *turn < options.seeds);
        for turn in std::iter::from_fn(draw).take_while(|_| failed.load(Relaxed) < options.failures_max) {
            let seed = options.from + turn;
            let make = || Run::make(seed, std::env::args_os().skip(1));
            let run = make()?;
            let differs = run.passed && options.twice && make()?.output != run.output;
            let cause = (!run.passed).then(|| run.cause()).or(differs.then(|| "it doesn't repeat".into()));
            cause
                .inspect(|cause| println!("seed {seed} failed: {cause}"))
                .map_or(&passed, |_| &failed)
                .fetch_add(1, Relaxed);
        }
        anyhow::Ok(())
    };
    let jobs = options.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    std::thread::scope(|scope| {
        let jobs: Vec<_> = (0..jobs.get()).map(|_| scope.spawn(work)).collect();
        jobs.into_iter().try_for_each(|job| job.join().expect("a job doesn't panic"))
    })?;
    let (passed, failed) = (passed.into_inner(), failed.into_inner());
    println!("{passed} seeds kept every promise and {failed} failed, in {:.1?}", started.elapsed());
    Ok(failed == 0)
}

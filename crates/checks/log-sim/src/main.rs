//! Runs many seeds, or replays one.

use std::num::NonZeroUsize;
use std::time::Instant;

use clap::Parser;
use tidewell_log_sim::Mark;

/// Simulates Tidewell's log protocol alone
#[derive(Parser)]
struct Options {
    /// How many seeds to run
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first seed. Those from 1000000000 on add slow disks, slow records and aimed damage, and those from
    /// 2000000000 on two old disks instead. Those from 3000000000 on only add moves for balance, those from
    /// 4000000000 on three zones and their outages, those from 5000000000 on hand-overs between computes, and
    /// those from 6000000000 on zones that are named late
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Run this one seed, and print every step
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "from", "threads"])]
    replay: Option<u64>,
}

fn main() -> std::io::Result<()> {
    let options = Options::parse();
    let started = Instant::now();
    let report = match options.replay {
        Some(seed) => tidewell_log_sim::run(seed, true),
        None => {
            let threads = options.threads.map_or_else(std::thread::available_parallelism, Ok)?;
            tidewell_log_sim::run_all(options.from..options.from.saturating_add(options.seeds), threads.get())
        }
    };
    println!("Runs that reached each rare branch:");
    for (mark, runs) in Mark::ALL.iter().zip(&report.marks) {
        println!("{runs:>10}  {mark:?}");
    }
    println!("{} seeds kept every promise: {} steps in {:.1?}", report.runs, report.steps, started.elapsed());
    Ok(())
}

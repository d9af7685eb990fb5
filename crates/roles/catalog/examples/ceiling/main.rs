//! Measures the catalog alone: three real members and a store, under a fleet of nodes that only pretend.
//!
//! ```text
//! cargo build --release && cargo run --release -p tidewell-catalog --example ceiling
//! ```

mod cycle;
mod members;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use futures::StreamExt;

use crate::cycle::Fleet;
use crate::members::Members;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "target/release/tidewell")]
    tidewell: PathBuf,
    #[arg(long, default_value_t = 400_000)]
    rows: u64,
    /// Computes, page servers and log nodes in equal parts, each with its own heartbeat and connection
    #[arg(long, default_value_t = 1000)]
    nodes: usize,
    /// Worker threads for each member
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// The cores for each member, as in 0-1,2-3,4-5
    #[arg(long, value_delimiter = ',')]
    pin: Vec<String>,
    /// For each measurement
    #[arg(long, default_value_t = 5)]
    seconds: u64,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let time = Duration::from_secs(options.seconds);
    let mut members = Members::start(&options.tidewell, options.threads, &options.pin)?;
    let fleet = Arc::new(Fleet::start(&members, options.nodes, options.rows).await?);
    let idle = async |members: &Members, what: &str| {
        tokio::time::sleep(Duration::from_secs(3)).await;
        let before = members.cpu_seconds();
        tokio::time::sleep(time).await;
        let cores = (members.cpu_seconds() - before) / time.as_secs_f64();
        let (disk, memory) = (members.disk_bytes(), members.memory_bytes() >> 20);
        println!(
            "{what}: {cores:.2} cores in all; the largest member has {memory} MiB of memory, {} MiB of disk",
            disk >> 20
        );
        disk
    };
    idle(&members, "idle, no rows").await;

    let started = Instant::now();
    futures::stream::iter(0..options.rows).for_each_concurrent(1024, |row| fleet.create(row)).await;
    println!("created {:.0} rows a second", options.rows as f64 / started.elapsed().as_secs_f64());
    idle(&members, "idle, new rows").await;

    for clients in [1, 16, 1024] {
        let (before, written) = (members.cpu_seconds(), members.written_bytes());
        let (wakes, cycles) = fleet.run(clients, time).await;
        let ms = |quantile| wakes.value_at_quantile(quantile) as f64 / 1000.0;
        println!(
            "{clients} clients: {:.0} commands a second, a route for every third; route and wake p50 {:.2} ms, p99 {:.2} ms; {:.2} cores in all; each member writes {} bytes for a command",
            3.0 * cycles as f64 / time.as_secs_f64(),
            ms(0.5),
            ms(0.99),
            (members.cpu_seconds() - before) / time.as_secs_f64(),
            (members.written_bytes() - written) / (3 * cycles)
        );
    }
    let disk = idle(&members, "idle, after the wakes").await;
    println!("{} bytes of disk for each row", disk / options.rows);

    for (what, wipe) in [("its own disk", false), ("an empty disk", true)] {
        let name = members.restart_follower(wipe).await?;
        let started = Instant::now();
        fleet.wait_until_healthy(&name).await;
        println!("a member restarted on {what} is healthy after {} ms", started.elapsed().as_millis());
    }
    let load = tokio::spawn(async move { fleet.run(16, time).await });
    tokio::time::sleep(time / 4).await;
    members.kill_leader().await?;
    println!("with the leader killed, the slowest wake took {} ms", load.await?.0.max() / 1000);
    Ok(())
}

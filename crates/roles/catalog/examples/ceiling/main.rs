//! Measures the catalog alone: three real members and a store, under a fleet of nodes that only pretend.
//!
//! ```text
//! cargo build --release && cargo run --release -p tidewell-catalog --example ceiling -- cycles
//! cargo run --release -p tidewell-catalog --example ceiling -- zone
//! ```

mod awake;
mod cycle;
mod fleet;
mod members;
mod steps;
mod zone;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use futures::StreamExt;
use tidewell_wire::fleet::{ListNodes, Role};

use crate::awake::Awake;
use crate::cycle::Cycles;
use crate::fleet::Fleet;
use crate::members::Members;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "target/release/tidewell")]
    tidewell: PathBuf,
    #[arg(long, default_value_t = 400_000)]
    rows: u64,
    /// Machines with a log node and a page server. Each node has its own heartbeat and connections
    #[arg(long, default_value_t = 300)]
    storage: usize,
    /// Machines with a gateway and a compute
    #[arg(long, default_value_t = 18)]
    computes: usize,
    /// Worker threads for each member
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// The cores for each member, as in 0-1,2-3,4-5
    #[arg(long, value_delimiter = ',')]
    pin: Vec<String>,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(clap::Subcommand)]
enum Scenario {
    /// The most commands a second, the cost of idle rows, and members' restarts
    Cycles {
        /// For each measurement
        #[arg(long, default_value_t = 5)]
        seconds: u64,
    },
    /// A zone's loss in a storm
    Zone(zone::Options),
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let Options { tidewell, rows, storage, computes, threads, pin, scenario } = Options::parse();
    let members = Members::start(&tidewell, threads, &pin)?;
    let counts =
        [(Role::Gateway, computes), (Role::Compute, computes), (Role::Log, storage), (Role::Page, storage)];
    let fleet = Fleet::new(&members, counts).await?;
    let awake = Awake::new(fleet.clone());
    fleet.start(&members, |node| awake.routes(node)).await;

    let started = Instant::now();
    futures::stream::iter(0..rows)
        .for_each_concurrent(1024, |row| fleet.any(Role::Gateway).create(row))
        .await;
    println!("created {:.0} rows a second", rows as f64 / started.elapsed().as_secs_f64());
    match scenario {
        Scenario::Cycles { seconds } => {
            cycle(members, Cycles { fleet, rows, turns: 0.into() }.into(), Duration::from_secs(seconds)).await
        }
        Scenario::Zone(options) => zone::run(&members, awake, rows, options).await,
    }
}

async fn cycle(mut members: Members, cycles: Arc<Cycles>, time: Duration) -> anyhow::Result<()> {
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
    idle(&members, "idle, new rows").await;

    for clients in [1, 16, 1024] {
        let (leader, written) = (members.leader().await?, members.written_bytes());
        let (before, leader_before) = (members.cpu_seconds(), members.cpu_seconds_of(leader));
        let (wakes, count) = cycles.run(clients, time).await;
        let ms = |quantile| wakes.value_at_quantile(quantile) as f64 / 1000.0;
        println!(
            "{clients} clients: {:.0} commands a second, a route and a read for every third; route and wake p50 {:.2} ms, p99 {:.2} ms; {:.2} cores in all; a command takes the leader {:.0} µs, and each member writes {} bytes",
            3.0 * count as f64 / time.as_secs_f64(),
            ms(0.5),
            ms(0.99),
            (members.cpu_seconds() - before) / time.as_secs_f64(),
            1e6 * (members.cpu_seconds_of(leader) - leader_before) / (3 * count) as f64,
            (members.written_bytes() - written) / (3 * count)
        );
    }
    let disk = idle(&members, "idle, after the wakes").await;
    println!("{} bytes of disk for each row", disk / cycles.rows);

    for (what, wipe) in [("its own disk", false), ("an empty disk", true)] {
        let name = members.restart_follower(wipe).await?;
        let (started, gateway) = (Instant::now(), cycles.fleet.any(Role::Gateway));
        while !gateway
            .insist(&ListNodes)
            .await
            .iter()
            .any(|it| it.healthy && it.state.info.name.as_str() == name)
        {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        println!("a member restarted on {what} is healthy after {} ms", started.elapsed().as_millis());
    }
    let load = tokio::spawn(async move { cycles.run(16, time).await });
    tokio::time::sleep(time / 4).await;
    members.kill_leader().await?;
    println!("with the leader killed, the slowest wake took {} ms", load.await?.0.max() / 1000);
    Ok(())
}

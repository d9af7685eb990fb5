//! One module for each command, and what they share.

mod aging;
pub mod balance;
pub mod branches;
mod bulk;
pub mod calls;
pub mod capacity;
pub mod churn;
pub mod count;
mod crowd;
pub mod failover;
pub mod faults;
pub mod feed;
mod floor;
pub mod generate;
pub mod hot;
pub mod idle;
pub mod interactive;
pub mod interfaces;
mod meeting;
pub mod migrate;
mod overload;
pub mod peak;
mod platform;
mod population;
pub mod sessions;
pub mod storm;
pub mod strain;
pub mod sync;
mod tenant;
pub mod upload_lag;
pub mod versus;
pub mod week;
pub mod writers;

use std::{
    cmp::Reverse,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use self::meeting::Meeting;
use crate::{
    Report,
    client::admin::FaultsGuard,
    cluster::{
        Cluster, Node, Target,
        usage::{self, ByRole},
    },
    pace::Plan,
};

/// How many set-up calls are under way at once.
const SET_UP_WIDTH: usize = 128;

pub struct Bench {
    cluster: Cluster,
    plan: Plan,
    report: Arc<Report>,
    began: Instant,
    meeting: Option<Meeting>,
}

impl Bench {
    pub async fn open(target: &Target, plan: &Plan, report: &Arc<Report>) -> Result<Self> {
        let (began, cluster) = (Instant::now(), Cluster::open(target).await?);
        let mut meeting = None;
        if plan.shard.count > 1 {
            let run =
                plan.run.as_deref().context("--shard needs --run, with the same new name on every shard")?;
            meeting = Some(Meeting::open(&cluster, run, plan.shard).await?);
        }
        Ok(Self { began, cluster, meeting, plan: plan.clone(), report: report.clone() })
    }

    /// Waits for the run's other shards, so that none measures while another sets up or checks.
    async fn meet(&self) -> Result<()> {
        match &self.meeting {
            Some(meeting) => meeting.hold().await,
            None => Ok(()),
        }
    }

    /// It follows `--seed`, and differs between shards.
    fn rng(&self) -> fastrand::Rng {
        let seeded = |seed| fastrand::Rng::with_seed(seed ^ self.plan.shard.index as u64);
        self.plan.seed.map_or_else(fastrand::Rng::new, seeded)
    }

    fn say(&self, step: impl std::fmt::Display) {
        eprintln!("[{:6.1} s] {step}", self.began.elapsed().as_secs_f64());
    }

    /// Lifts the store's latency and errors for set-up. Shards leave them, since another may be measuring.
    async fn fast_store(&self) -> Result<FaultsGuard> {
        if self.plan.shard.count > 1 {
            return Ok(FaultsGuard::default());
        }
        self.fast_store_for_all().await
    }

    /// The first shard does that for all, which must then not be measuring.
    async fn fast_store_for_all(&self) -> Result<FaultsGuard> {
        if self.plan.shard.index > 0 {
            return Ok(FaultsGuard::default());
        }
        self.cluster.store.with_faults(json!({"latency_ms": [0, 0], "error_rate": 0.0})).await
    }

    fn by_role(&self, amount: fn(i32) -> f64) -> Result<ByRole> {
        Ok(ByRole::measure(&self.cluster.nodes()?, |node| amount(node.pid)))
    }

    /// The local nodes of one role, the one with most databases first.
    async fn busiest(&self, role: &str) -> Result<Vec<Node>> {
        let listed = self.cluster.admin.get("nodes").await?;
        let listed = listed["nodes"].as_array().context("the list has no nodes")?;
        let mut nodes: Vec<_> = self.cluster.nodes()?.into_iter().filter(|node| node.role == role).collect();
        ensure!(
            !nodes.is_empty(),
            "this benchmark needs a cluster on this machine: give --tidewell or --dir"
        );
        nodes.sort_by_key(|node| {
            Reverse(
                listed
                    .iter()
                    .find(|entry| entry["name"] == node.name)
                    .and_then(|entry| entry["databases"].as_u64()),
            )
        });
        Ok(nodes)
    }

    /// The outer interface doesn't name it, so this reads the members' metrics.
    async fn catalog_leader(&self) -> Result<Node> {
        for member in self.busiest("catalog").await? {
            if member.metric("catalog_leader").await? == 1.0 {
                return Ok(member);
            }
        }
        anyhow::bail!("no catalog member says that it leads")
    }

    /// While `work` lasts, the first of several shards notes how much the fullest log node says that it holds.
    async fn watching_logs<T>(&self, work: impl Future<Output = T>) -> T {
        let watch = async {
            let mut ticks = tokio::time::interval(Duration::from_millis(500));
            while self.plan.shard.index == 0 && self.meeting.is_some() {
                ticks.tick().await;
                let Ok(fullest) = self.fullest_log_mib().await else { continue };
                self.report.gauge("fullest log MiB", fullest);
            }
            std::future::pending().await
        };
        tokio::select! { done = work => done, never = watch => never }
    }

    async fn fullest_log_mib(&self) -> Result<f64> {
        let listed = self.cluster.admin.get("nodes").await?;
        let logs = listed["nodes"].as_array().into_iter().flatten().filter(|node| node["role"] == "log");
        Ok(logs.filter_map(|node| node["backlog_bytes"].as_f64()).fold(0.0, f64::max) / f64::from(1 << 20))
    }

    fn cpu_s(&self) -> Result<ByRole> {
        self.by_role(usage::cpu_s)
    }

    /// Waits until local nodes have done the upkeep that set-up has left them, which is no part of any baseline.
    async fn until_quiet(&self) -> Result<()> {
        const LOOK_EVERY: Duration = Duration::from_secs(1);
        const WAIT_MAX: Duration = Duration::from_secs(120);
        const QUIET_CORES_A_NODE: f64 = 0.1;
        let (nodes, began) = (self.cluster.nodes()?, Instant::now());
        let nodes = Vec::from_iter(nodes.iter().filter(|node| node.role != "store"));
        let cpu_s = || nodes.iter().map(|node| usage::cpu_s(node.pid));
        while !nodes.is_empty() {
            let before = Vec::from_iter(cpu_s());
            tokio::time::sleep(LOOK_EVERY).await;
            let most_s = cpu_s().zip(before).map(|(after, before)| after - before).fold(0.0, f64::max);
            // Looks that recent wakes have put off would begin in the middle of the baseline.
            let mut looks = 0.0;
            for node in nodes.iter().filter(|node| node.role == "page") {
                looks += node.metric("page_looks_waiting").await?;
            }
            if looks == 0.0 && most_s < QUIET_CORES_A_NODE * LOOK_EVERY.as_secs_f64() {
                break;
            }
            if began.elapsed() > WAIT_MAX {
                self.say("the nodes are still busy, so the CPU of a wake will seem too low");
                break;
            }
        }
        self.report.figure("before the baseline", "seconds until quiet", began.elapsed().as_secs_f64());
        Ok(())
    }

    /// Reports and gives the CPU seconds that the nodes use in a second with nothing to do.
    async fn idle_cpu(&self, length: Duration) -> Result<ByRole> {
        tokio::time::sleep(length / 3).await;
        let (before, start) = (self.cpu_s()?, Instant::now());
        tokio::time::sleep(length).await;
        let idle = self.cpu_s()?.since(&before).scaled(1.0 / start.elapsed().as_secs_f64());
        idle.scaled(1e3).report(&self.report, "idle CPU ms/s");
        Ok(idle)
    }

    async fn report_costs(&self, step: &str, work: impl Future<Output = Result<()>>) -> Result<()> {
        let (store, report) = (&self.cluster.store, &self.report);
        let stats =
            async || Ok::<_, anyhow::Error>(if store.is_known() { Some(store.stats().await?) } else { None });
        let (before, cpu_s, start) = (stats().await?, self.cpu_s()?, Instant::now());
        work.await?;
        report.figure(step, "seconds", start.elapsed().as_secs_f64());
        if let Some(used) = stats().await?.zip(before).map(|(after, before)| after.since(before)) {
            report.figure(step, "MB uploaded", used.bytes_in / 1e6);
            report.figure(step, "PUTs", used.put);
            report.figure(step, "GETs", used.get);
        }
        self.cpu_s()?.since(&cpu_s).report(report, &format!("CPU seconds of {step}"));
        Ok(())
    }

    fn report_peak_memory(&self) -> Result<()> {
        self.by_role(usage::peak_memory_bytes)?.scaled(1e-6).report(&self.report, "peak memory MB");
        Ok(())
    }
}

/// A name that no earlier run has used.
fn fresh_name(kind: &str) -> String {
    format!("{kind}-{:08x}", fastrand::u32(..))
}

fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.trim().trim_end_matches('s').parse()?)?)
}

fn positive() -> clap::builder::RangedU64ValueParser {
    clap::value_parser!(u64).range(1..)
}

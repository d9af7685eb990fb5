//! Benchmarks that drive a cluster from outside.
//!
//! This crate depends on none of the server's crates, so one build can drive any version of the server.
//! `client` speaks the protocols, `cluster` finds or starts a cluster and watches its processes, `data`
//! makes databases whose right answers are known, `apps` has whole applications, `pace` decides when requests
//! go, and each of `scenarios` puts these together and fills a [`Report`].

mod apps;
mod client;
mod cluster;
mod data;
mod pace;
mod plot;
mod report;
mod scenarios;
mod timeline;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow};
use clap::{Parser, Subcommand};
use tokio::signal::unix::{SignalKind, signal};

pub use report::Report;
use scenarios::*;

/// Benchmarks for Tidewell. Every answer is checked, and the figures are printed last.
#[derive(Parser)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten, next_help_heading = "Which cluster")]
    target: cluster::Target,
    #[command(flatten, next_help_heading = "Any benchmark")]
    plan: pace::Plan,
    /// Also write the figures and their histograms to this file, for `merge`
    #[arg(long, global = true)]
    json: Option<PathBuf>,
    /// Give up if the whole run, with its set-up, takes longer
    #[arg(long, global = true, default_value_t = 7200)]
    time_limit_s: u64,
}

#[derive(Subcommand)]
enum Command {
    /// Make a database whose rows are known, as a SQLite file or through SQL
    Generate(generate::Options),
    /// Wake cold databases in a storm while others are being written
    Storm(storm::Options),
    /// Find the highest rate of cold wakes that holds a p99 of one second, and the CPU of a wake
    Capacity(capacity::Options),
    /// Time a cold application's first page, later pages and write
    Sessions(sessions::Options),
    /// Time applications' first pages through a compressed week, with disks that hold a share of the data
    Week(week::Options),
    /// Run storms that are skewed, meet slow or killed nodes, or overload the cluster
    Strain(strain::Options),
    /// Run storms in which a node, a link or a disk fails at the peak
    Faults(faults::Options),
    /// Run the whole brief at once: a storm, sessions and hot writers, with stalled uploads and a lost zone
    Peak(peak::Options),
    /// Commit at a steady rate, or as fast as possible
    Writers(writers::Options),
    /// Send 2 MB/s of indexed rows or blobs to each database, and count what each MB costs
    Hot(hot::Options),
    /// Measure what each idle database costs
    Idle(idle::Options),
    /// Run the same transactions on Tidewell and on PostgreSQL with two standbys
    Versus(versus::Options),
    /// Send transactions a statement at a time, as ORMs do, to Tidewell and to PostgreSQL
    Interactive(interactive::Options),
    /// Time small and large reads and writes over each interface, with and without TLS
    Interfaces(interfaces::Options),
    /// Kill and pause each role under load, and measure the gaps that clients see
    Failover(failover::Options),
    /// Crowd busy databases onto a few nodes, and time their spreading over all
    Balance(balance::Options),
    /// Throttle, stop and restore uploads under load
    UploadLag(upload_lag::Options),
    /// Update a large database at random, then measure its stored bytes and its wake
    Churn(churn::Options),
    /// Make, use and delete one team's branches at a steady rate, beside other teams
    Branches(branches::Options),
    /// Migrate and query each of one team's cold databases, beside other teams
    Migrate(migrate::Options),
    /// Make very many small databases, list them, and wake a sample from cold
    Count(count::Options),
    /// Time branches, copies, restores and the other management calls
    Calls(calls::Options),
    /// Poll sleeping databases, follow a busy one and copy a large one, as local copies do
    Sync(scenarios::sync::Options),
    /// What following changed rows costs, and how soon and how fast they arrive
    Feed(scenarios::feed::Options),
    /// Combine the --json files of a run's shards
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Draw the run second by second, in this SVG file
        #[arg(long, value_name = "FILE", requires = "of")]
        plot: Option<PathBuf>,
        /// The waits and gauges to draw, such as "cold key,writers during"
        #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "plot")]
        of: Vec<String>,
    },
}

impl Cli {
    /// Runs the command. A wrong or missing answer is in the report; see [`Report::verdict`].
    pub async fn run(self) -> Result<Arc<Report>> {
        let report = Arc::new(Report::new(self.json.clone()));
        let mut terminate = signal(SignalKind::terminate())?;
        // Dropping the run stops whatever it started and puts the store's faults back.
        tokio::select! {
            result = self.dispatch(&report) => result,
            _ = tokio::time::sleep(Duration::from_secs(self.time_limit_s)) => Err(anyhow!("--time-limit-s has passed")),
            _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
            _ = terminate.recv() => Err(anyhow!("terminated")),
        }
        .unwrap_or_else(|error| report.fail(&error));
        report.save()?;
        Ok(report)
    }

    async fn dispatch(&self, report: &Arc<Report>) -> Result<()> {
        let bench = async || Bench::open(&self.target, &self.plan, report).await;
        match &self.command {
            Command::Generate(options) => generate::run(options, bench, report).await,
            Command::Storm(options) => storm::run(options, &bench().await?).await,
            Command::Capacity(options) => capacity::run(options, &bench().await?).await,
            Command::Sessions(options) => sessions::run(options, &bench().await?).await,
            Command::Week(options) => {
                week::run(options, &Bench::open(&options.target(&self.target), &self.plan, report).await?)
                    .await
            }
            Command::Strain(options) => strain::run(options, &bench().await?).await,
            Command::Faults(options) => {
                faults::run(options, &Bench::open(&options.target(&self.target), &self.plan, report).await?)
                    .await
            }
            Command::Peak(options) => {
                peak::run(options, &Bench::open(&options.target(&self.target), &self.plan, report).await?)
                    .await
            }
            Command::Writers(options) => writers::run(options, &bench().await?).await,
            Command::Hot(options) => hot::run(options, &bench().await?).await,
            Command::Idle(options) => idle::run(options, &bench().await?).await,
            Command::Versus(options) => versus::run(options, &self.target, bench, report).await,
            Command::Interactive(options) => interactive::run(options, &self.target, bench, report).await,
            Command::Interfaces(options) => interfaces::run(options, &bench().await?).await,
            Command::Failover(options) => failover::run(options, &bench().await?).await,
            Command::Balance(options) => balance::run(options, &bench().await?).await,
            Command::UploadLag(options) => upload_lag::run(options, &bench().await?).await,
            Command::Churn(options) => churn::run(options, &bench().await?).await,
            Command::Branches(options) => branches::run(options, &bench().await?).await,
            Command::Migrate(options) => migrate::run(options, &bench().await?).await,
            Command::Count(options) => count::run(options, &bench().await?).await,
            Command::Calls(options) => calls::run(options, &bench().await?).await,
            Command::Feed(options) => scenarios::feed::run(options, &bench().await?).await,
            Command::Sync(options) => scenarios::sync::run(options, &bench().await?).await,
            Command::Merge { files, plot, of } => {
                for path in files {
                    report.merge(path).with_context(|| format!("reading {}", path.display()))?;
                }
                plot.iter().try_for_each(|path| Ok(std::fs::write(path, report.plot(of)?)?))
            }
        }
    }
}

//! The page role: follows the log, serves a page at a position, and turns records into layers in the store.
//!
//! It keeps nothing that the store and the log lack. While the catalog assigns it a database, it has a [`database::Database`] with two
//! tasks: one ingests records, and a keeper uploads, compacts and deletes as [`schedule`] says. Once the catalog
//! releases the database, only cache entries remain.

mod absentees;
mod changes;
mod damage;
mod database;
mod footprint;
mod history;
mod ingest;
mod keeper;
mod lessons;
mod loans;
mod memory;
mod metrics;
mod pages;
mod playbooks;
mod purges;
mod reads;
mod residency;
mod routes;
mod schedule;
mod server;
mod station;
mod survey;
mod turns;
mod vouching;

use tidewell_core::{Guide, TreeShape};
use tidewell_node::{Node, NodeArgs};
use tidewell_wire::fleet::Role;

use crate::server::Server;

/// What the process takes for its code, threads and connections.
const OWN_BYTES: u64 = 64 << 20;
const INGEST_MB_MIN: u64 = 4;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Memory for heads, layers and warm-ups read from the store. With --ingest-mb, this is the server's budget
    #[arg(long, value_name = "MB", default_value_t = 1280, value_parser = clap::value_parser!(u64).range(16..))]
    pub cache_mb: u64,
    /// Disk for what is read from the store or uploaded, which is kept across restarts. By default, two thirds of the
    /// disk's room beyond a reserve
    #[arg(long, value_name = "MB")]
    pub disk_cache_mb: Option<u64>,
    /// The most that is written to that disk in a second
    #[arg(long, value_name = "MB", default_value_t = 500, value_parser = clap::value_parser!(u64).range(1..))]
    pub disk_write_mb_s: u64,
    /// Memory for records that no checkpoint holds yet, up to a third of the budget. Large checkpoints borrow from both
    #[arg(long, value_name = "MB", default_value_t = 640, value_parser = clap::value_parser!(u64).range(INGEST_MB_MIN..))]
    pub ingest_mb: u64,
    /// The most of a database that is fetched ahead of a session, while the link has room for it
    #[arg(long, value_name = "MB", default_value_t = tidewell_layer_reader::StoreOptions::WARM_MB)]
    pub warm_mb: u64,
    /// About how long a commit waits for its upload when nothing hurries it
    #[arg(long, value_name = "MS", default_value_t = 120_000)]
    pub upload_age_ms: u64,
    /// How long an object outlives the last head that needed it
    #[arg(long, value_name = "MS", default_value_t = 30_000, value_parser = clap::value_parser!(u64).range(100..))]
    pub grace_ms: u64,
    /// How long a page server may be down or drained before the databases on its disk get other homes
    #[arg(long, value_name = "MS", default_value_t = 600_000, value_parser = clap::value_parser!(u64).range(1000..=1 << 40))]
    pub rehome_after_ms: u64,
    /// Send each read of the store once, not twice at once
    // It saves requests and bytes. Off by default, since one stalled read then holds up a wake for seconds. Turn it on
    // where the store's bill matters more than the slowest wakes. See journal/store-client.md.
    #[arg(long)]
    pub no_hedge: bool,
}

impl Options {
    pub fn budget_bytes(&self) -> u64 {
        (self.cache_mb + self.ingest_mb) << 20
    }

    /// A record is copied for its upload, and again for its checkpoint.
    fn ingest_bytes(&self) -> u64 {
        (self.budget_bytes().saturating_sub(OWN_BYTES) / 3).clamp(INGEST_MB_MIN << 20, self.ingest_mb << 20)
    }

    /// Half an hour by default. S3 refuses a request 15 minutes after it was signed.
    fn last_look_ms(&self) -> u64 {
        self.grace_ms.saturating_mul(60)
    }
}

/// `shape` describes the pages of databases that start empty. A stored database carries its own.
pub async fn run(args: NodeArgs, options: Options, shape: TreeShape, guide: Guide) -> anyhow::Result<()> {
    let node = Node::start(args, Role::Page).await?;
    let server = Server::new(node.clone(), options, shape, guide)?;
    footprint::watch(server.store.share(), server.options.budget_bytes())?;
    server.tier.withhold();
    // The first wakes would otherwise find the tier empty.
    server.tier.scrub().await;
    node.serve(server.routes())?;
    let reporter = server.clone();
    node.report(move || reporter.vitals());
    tokio::select! {
        () = node.until_its_era_ends() => match tidewell_node::start_again()? {},
        never = server.absentees.watch(&node, server.options.last_look_ms()) => never,
        never = residency::run(&server) => never,
        never = server.count_failing() => never,
        never = purges::patrol(&server) => never,
        never = memory::reclaim(&server) => never,
        never = server.turns.watch(&server.store, &node.info.name, &server.metrics.upload_failures) => never,
    }
}

//! `tidewell node ROLE`: one node, with explicit addresses.

use anyhow::Result;
use rustix::process::{getpriority_process, setpriority_process};
use tidewell_node::NodeArgs;

/// A commit waits for a log node and never for a page server, so where they share cores the page server gives way.
const PAGE_NICENESS: i32 = 5;

#[derive(clap::Subcommand)]
pub enum Role {
    /// Checks tokens, routes requests and serves the management calls
    Gateway(Arguments<tidewell_gateway::Options>),
    /// Runs SQL
    Compute(Arguments<tidewell_compute::Options>),
    /// Makes commits durable until they are uploaded
    Log(Arguments<tidewell_log::Options>),
    /// Serves pages, and turns the log into layers in the store
    Page(Arguments<tidewell_page::Options>),
    /// Keeps a row for each database, replicated by Raft
    Catalog(Arguments<tidewell_catalog::Options>),
    /// Stands in for S3
    Store(Arguments<tidewell_store::Options>),
}

#[derive(clap::Args)]
pub struct Arguments<O: clap::Args> {
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    options: O,
    #[arg(skip)]
    niceness: i32,
}

pub fn run(role: Role) -> Result<()> {
    // A broken invariant ends the process in every kind of build: a restart is safe, and carrying on may not be.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort()
    }));
    match role {
        Role::Gateway(arguments) => arguments.run(tidewell_gateway::run),
        Role::Compute(arguments) => arguments.run(tidewell_compute::run),
        Role::Log(arguments) => arguments.run(tidewell_log::run),
        Role::Page(arguments) => Arguments { niceness: PAGE_NICENESS, ..arguments }
            .run(async |node, options| tidewell_page::run(node, options, tidewell_engine::TREE_SHAPE).await),
        Role::Catalog(arguments) => arguments.run(tidewell_catalog::run),
        Role::Store(arguments) => arguments.run(tidewell_store::run),
    }
}

impl<O: clap::Args> Arguments<O> {
    fn run(self, role: impl AsyncFnOnce(NodeArgs, O) -> Result<()>) -> Result<()> {
        let threads = self.node.thread_count()?;
        let niceness = getpriority_process(None)? + self.niceness;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads.get())
            // Linux keeps a priority for each thread, so the heartbeat's keeps the process's own.
            .on_thread_start(move || _ = setpriority_process(None, niceness))
            .enable_all()
            .build()?;
        let ended = runtime.block_on(role(self.node, self.options));
        // The executor's threads run until the process ends, and would panic at the timers of a stopped runtime.
        std::mem::forget(runtime);
        ended
    }
}

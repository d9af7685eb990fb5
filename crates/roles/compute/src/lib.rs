//! The compute: thousands of SQLite databases in one process, with nothing durable of its own.
//!
//! Every wait, for a page, the write lock or the log, is a future's, so none blocks a thread.
//!
//! The modules form layers. Each imports only from the rows below its own, and `checks/layers` checks that by this table.
//!
//! | modules | job | shared by all databases |
//! | --- | --- | --- |
//! | `routes` | hands each call to the part that answers it | |
//! | `control` | drains, moves, surveys, and questions from operators and other nodes | |
//! | `requests` | clients' requests, from their JSON to their answers | `Desk` |
//! | `host` | lists the databases that are here, and wakes them | `Host` |
//! | `supervisor` | the one task of a database: its time limits, its usage and its suspend | |
//! | `marks` | carries local copies' marks across a restore or a reset | |
//! | `permit` | holds a request to its token | |
//! | `database` | one awake database: its engine, and the requests in it | `Commons` |
//! | `primary`, `replica`, `streams` | its commits, its following of the log, and its held connections | `AllStreams` |
//! | `pages` | its snapshots, and its reads from a page server | `Paging` |
//! | `claim` | the right to serve it, and the catalog's row that grants that | |
//! | `spending` | holds it to a budget or a block | |
//! | `context` | the process's threads, and its ways to other nodes | `Context` |
//! | `batches`, `bulk` | waits that databases share: for a batch of wakes or suspends, and for memory | |
//! | `failure`, `metrics`, `options`, `ownership` | types that need nothing else here | |
//!
//! A commit has to ask the request that makes it. It does so through `primary::Requester`, which `permit` implements.

mod batches;
mod bulk;
mod claim;
mod context;
mod control;
mod database;
mod failure;
mod host;
mod marks;
mod metrics;
mod options;
mod ownership;
mod pages;
mod permit;
mod primary;
mod replica;
mod requests;
mod routes;
mod spending;
mod streams;
mod supervisor;

use std::time::Duration;

use tidewell_net::Router;
use tidewell_node::{Node, NodeArgs};
use tidewell_sqlite::crash;
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::Role;

use crate::context::Context;
use crate::control::{departure, hog};
use crate::host::Host;
pub use crate::options::{Options, cache_mb_of, memory_mb};
use crate::requests::Desk;
use crate::routes::routes;

/// Long enough for an election. The compute's restart waits for it.
const REPORT_TIME_MAX: Duration = Duration::from_secs(5);

/// Runs a compute until `terminated`, and then until it has handed its databases on.
pub async fn run(
    args: NodeArgs,
    options: Options,
    terminated: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let node = Node::start(args, Role::Compute).await?;
    if let Some((database, signal)) = crash::culprit() {
        node.network.route(Router::new());
        let report = Command::Crashed { database, crash: rand::random() };
        let reported = node.catalog.call_within(REPORT_TIME_MAX, &report).await.is_ok();
        tracing::error!(%database, signal = signal.as_str(), reported, "crashed in work for a database");
        anyhow::bail!("the compute crashed with {signal} in work for the database {database}");
    }
    crash::watch(tidewell_node::bequest())?;
    let host = Host::new(Context::new(node.clone(), options)?)?;
    node.serve(host.context.log.routes(routes(&Desk::new(host.clone()))))?;
    let reporter = host.clone();
    node.report(move || reporter.vitals());
    host.paging.start();
    tokio::spawn(host.clone().patrol());
    let mut is_rebuilt = false;
    let end = async {
        tokio::select! {
            () = node.drained_after(terminated) => {}
            () = node.until_its_era_ends() => is_rebuilt = true,
        }
    };
    hog::watch_until(&host, end).await;
    if is_rebuilt {
        tidewell_node::start_again()?;
    }
    departure::leave(&host).await;
    Ok(())
}

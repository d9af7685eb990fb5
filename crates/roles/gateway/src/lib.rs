//! The gateway: the one address that clients see. It keeps nothing that it can't read again from the catalog.
//!
//! `server` accepts connections and sorts requests. `sql` speaks the libSQL protocol, `api` the management calls,
//! and `console` serves the web pages. `auth` turns a token into a `grant`. `routing` finds a database's compute and
//! queues wakes, and `deliver` decides what may be sent again after a failure. All of them share a `gateway`.
//! `memory` divides its budget, and `work` runs whatever reads a tenant's pages.

mod api;
mod auth;
mod body;
mod console;
mod crashes;
mod deliver;
mod departures;
mod failure;
mod gateway;
mod grant;
mod memory;
mod meter;
mod metrics;
mod names;
mod options;
mod pace;
mod phases;
mod places;
mod recorder;
mod routing;
mod server;
mod sharing;
mod sql;
mod transfers;
mod work;

use std::time::Duration;

use tidewell_net::Router;
use tidewell_node::{Node, NodeArgs};
use tidewell_wire::baton::IsServing;
use tidewell_wire::fleet::Role;

pub use crate::api::USAGE_FIGURES;
use crate::gateway::Gateway;
pub use crate::options::Options;

const LAST_REPORT_TIME_MAX: Duration = Duration::from_secs(2);

/// Serves until `terminated`, and then until the requests in hand are answered.
pub async fn run(
    args: NodeArgs,
    options: Options,
    terminated: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    anyhow::ensure!(
        args.listen.ip().is_loopback() || options.tls_cert.is_some() || options.plain_http || args.plaintext,
        "tokens would cross the network in the clear: give --tls-cert and --tls-key, or --plain-http behind a proxy"
    );
    let knows_no_url =
        !args.listen.ip().is_loopback() && options.tls_cert.is_none() && options.public_url.is_none();
    let node = Node::start(args, Role::Gateway).await?;
    if knows_no_url {
        tracing::warn!(
            "without --public-url, the serverless drivers can send a transaction only as one batch"
        );
    }
    let gateway = Gateway::new(node.clone(), options)?;
    let server = server::Server::bind(gateway.clone())?;
    let leaving = gateway.leaving.clone();
    node.join(Router::new().call(move |IsServing| std::future::ready(!leaving.is_cancelled())))?;
    tokio::spawn(api::take_over_migrations(gateway.clone()));
    let keeper = gateway.clone();
    tokio::spawn(async move { keeper.authority.recoveries.keep().await });
    let keeper = gateway.clone();
    tokio::spawn(async move { keeper.authority.teams.keep(&keeper.node).await });
    let meter = gateway.meter.clone();
    node.report(move || gateway.vitals());
    server.run(node.drained_after(terminated)).await?;
    tokio::time::timeout(LAST_REPORT_TIME_MAX, meter.report_all()).await.ok();
    Ok(())
}

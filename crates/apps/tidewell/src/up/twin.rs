//! Keeps a copy of a cluster's folder from starting beside the cluster itself.
//!
//! The copy's nodes have the same names, disks and secret, and remember the same addresses. So the two sets would take
//! each other for their own, and commits would go to the wrong disks.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use tidewell_core::Incarnation;
use tidewell_net::{Identity, Network, Router};
use tidewell_wire::Ping;
use tidewell_wire::row::Process;
use tokio::time::timeout;

/// Another program may have a port by now, and never answer.
const ANSWER_TIME: Duration = Duration::from_secs(3);

/// Fails if a node that knows the cluster's secret answers at any of its old addresses.
pub async fn refuse_if_running(dir: &Path, secret: &str, addresses: Vec<SocketAddr>) -> Result<()> {
    let process = Process { node: "up".into(), incarnation: Incarnation::random() };
    let network = Network::new(Identity { process, secret: secret.into(), plaintext: false });
    network.route(Router::new());
    let ask = async |address: SocketAddr| {
        let link = network.link(&address.to_string());
        timeout(ANSWER_TIME, link.call(&Ping)).await.ok();
        link.peer().map(|peer| format!("{} at {address}", peer.node))
    };
    if let Some(node) = join_all(addresses.into_iter().map(ask)).await.into_iter().flatten().next() {
        bail!(
            "the cluster in {} is already running, from another copy of its folder: {node} answers. Two copies \
             would mix up their commits, so stop that one first",
            dir.display()
        );
    }
    Ok(())
}

//! Heartbeats to the catalog's leader, whose replies keep this node's view of the fleet.
//!
//! They have a thread and a connection of their own, so that a node that is merely busy doesn't look dead.
//! The clock's calls keep a connection to each follower open and in use too. Otherwise
//! every node would dial a new leader
//! at the same moment, over paths that the network may have forgotten, just as it starts to count their silence.

use std::sync::Arc;

use tidewell_net::{Network, Router};
use tidewell_wire::fleet::{HEARTBEAT_INTERVAL, Heartbeat};

use crate::Node;

pub fn start(node: Arc<Node>) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::Builder::new().name("heartbeat".into()).spawn(move || runtime.block_on(beat(&node)))?;
    Ok(())
}

async fn beat(node: &Arc<Node>) {
    let network = Network::new(node.network.identity().clone());
    network.route(Router::new());
    tokio::spawn(crate::clock::keep(network.clone(), node.clone()));
    let catalog = node.catalog.on(network, 2 * HEARTBEAT_INTERVAL);
    loop {
        let next = tokio::time::sleep(node.heartbeat_interval());
        let heartbeat =
            Heartbeat { info: node.info.clone(), vitals: node.vitals(), known: node.fleet().version };
        if let Ok((update, progress)) = catalog.call_within(8 * HEARTBEAT_INTERVAL, &heartbeat).await {
            node.witness.hear(progress);
            node.fleet.send_if_modified(|fleet| {
                let newer = update.version > fleet.version;
                if newer {
                    node.stamp.renew();
                    let fleet = Arc::make_mut(fleet);
                    fleet.version = update.version;
                    fleet.nodes.extend(update.changed.into_iter().map(|node| (node.info.name.clone(), node)));
                }
                newer
            });
        }
        tokio::select! {
            () = next => {}
            // Spaced out, so that a flood of misses can't become a flood of heartbeats.
            () = async { tokio::time::sleep(HEARTBEAT_INTERVAL / 10).await; node.beat_now.notified().await } => {}
        }
    }
}

//! Finds another page server for a database's reads, when its own has failed and the catalog can't name the next.
//!
//! A committed page never changes, so any server that reads the row's head and log gives the same bytes.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use tidewell_core::NodeName;
use tidewell_wire::fleet::Role;
use tidewell_wire::page::StandIn;
use tidewell_wire::row::Row;
use tidewell_wire::version::Version;
use tokio::time::{sleep, timeout};

use crate::claim::Claim;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A server answers before it reads anything.
const ANSWER_TIME: Duration = Duration::from_millis(500);

/// Returns when a read that waits for `server` would do better to begin again.
pub async fn until_replaced(claim: &Claim, server: Option<&NodeName>) {
    let node = &claim.context.node;
    loop {
        sleep(LOOK_EVERY).await;
        if claim.page_server().as_ref() != server {
            return;
        }
        if node.is_catalog_silent()
            && node.versions().may_use(Version::RELEASE_0_4)
            && let Some((found, was_serving)) = Box::pin(find(claim, server)).await
        {
            let is_new = !was_serving || Some(&found) != server;
            *claim.stand_in.lock() = Some(found);
            if is_new {
                return;
            }
        }
    }
}

/// The first server that answers, and whether it was serving the database already. One that is only slow is kept.
async fn find(claim: &Claim, present: Option<&NodeName>) -> Option<(NodeName, bool)> {
    let (row, fleet) = (claim.row(), claim.context.node.fleet());
    let servers = fleet.nodes.values().filter(|node| node.info.role == Role::Page && node.alive);
    let mut servers = Vec::from_iter(servers.map(|node| &node.info.name));
    // A primary and its replicas choose alike, and a lost server's databases spread over the rest.
    servers.sort_by_cached_key(|&server| {
        let is_named = Some(server) == row.page_server.as_ref();
        (Some(server) != present, !is_named, FxBuildHasher.hash_one((server, row.id)))
    });
    for server in servers {
        let answer = claim.context.page_link(server).call(&StandIn(Row::clone(&row)));
        if let Ok(Ok(Ok(was_serving))) = timeout(ANSWER_TIME, answer).await {
            return Some((server.clone(), was_serving));
        }
    }
    None
}

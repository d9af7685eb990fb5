//! Finds another page server for a database's reads, when its own has failed and the catalog can't name the next.
//!
//! A committed page never changes, so any server that reads the row's head and log gives the same bytes.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use tidewell_core::{DatabaseId, NodeName};
use tidewell_wire::fleet::Role;
use tidewell_wire::page::StandIn;
use tidewell_wire::row::Row;
use tidewell_wire::version::Version;
use tokio::time::{Instant, sleep, timeout};

use crate::claim::Claim;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A server answers before it reads anything.
const ANSWER_TIME: Duration = Duration::from_millis(500);
/// A server that answers, and gives a read no page for so long, may be cut off from the log or the store.
const TURN_TIME: Duration = Duration::from_secs(8);

/// Returns when a read that has waited for `server` `since` then would do better to begin again.
pub async fn until_replaced(claim: &Claim, server: Option<&NodeName>, since: Instant) {
    let node = &claim.context.node;
    loop {
        sleep(LOOK_EVERY).await;
        if claim.page_server().as_ref() != server {
            return;
        }
        if node.is_catalog_silent()
            && node.versions().may_use(Version::RELEASE_0_4)
            && let Some((found, was_serving)) =
                Box::pin(find(claim, server, since.elapsed() > TURN_TIME)).await
        {
            let is_new = !was_serving || Some(&found) != server;
            *claim.stand_in.lock() = Some(found);
            if is_new {
                return;
            }
        }
    }
}

/// The same for a primary and its replicas. A lost server's databases spread evenly over the rest.
fn order(servers: &mut [&NodeName], database: DatabaseId, named: Option<&NodeName>) {
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    servers.sort_by_cached_key(|&server| (Some(server) != named, hasher.hash_one((server, database))));
}

/// The first server that answers, and whether it was serving the database already. The present one is kept until its turn is over.
async fn find(claim: &Claim, present: Option<&NodeName>, is_turn_over: bool) -> Option<(NodeName, bool)> {
    let (row, fleet) = (claim.row(), claim.context.node.fleet());
    let servers = fleet.nodes.values().filter(|node| node.info.role == Role::Page && node.alive);
    let mut servers = Vec::from_iter(servers.map(|node| &node.info.name));
    order(&mut servers, row.id, row.page_server.as_ref());
    if let Some(place) = servers.iter().position(|&server| Some(server) == present) {
        servers.rotate_left(place + usize::from(is_turn_over));
    }
    for server in servers {
        let answer = claim.context.page_link(server).call(&StandIn(Row::clone(&row)));
        if let Ok(Ok(Ok(was_serving))) = timeout(ANSWER_TIME, answer).await {
            return Some((server.clone(), was_serving));
        }
    }
    None
}

#[test]
fn a_lost_servers_databases_spread_evenly() {
    let names = ["page-1", "page-2", "page-3", "page-4", "page-5"].map(NodeName::from);
    for left in [2, 5] {
        let first = |id: u128| {
            let mut servers = Vec::from_iter(&names[..left]);
            order(&mut servers, DatabaseId((1_800_000_000_000 << 80) + id), None);
            servers[0]
        };
        for name in &names[..left] {
            let taken = (0..1000).filter(|id| first(*id) == name).count();
            assert!(taken.abs_diff(1000 / left) < 200 / left, "{name} of {left} takes {taken}");
        }
    }
}

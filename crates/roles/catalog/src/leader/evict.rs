//! Empties the caches of the few nodes that have had a database. The leader does it, since it knows which they are
//! and already has a connection to each.

use std::time::Duration;

use futures::future::join_all;
use tidewell_catalog_state::{Op, read};
use tidewell_core::{DatabaseId, NodeName};
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::fleet::Role;
use tidewell_wire::page::Evict;

use super::Leader;

/// Under the time for which the sender waits.
const CALL_TIME: Duration = Duration::from_secs(4);

impl Leader {
    pub async fn evict(&self, database: DatabaseId) -> Answer<()> {
        // For the page servers that this doesn't reach.
        self.member.proposer.propose(Op::Evicting(database)).await?;
        let Some(entry) = self.member.state.read(|table| read::entry(table, database)) else { return Ok(()) };
        let nodes: Vec<NodeName> = match entry.cached_on() {
            Some(nodes) => nodes.into_iter().cloned().collect(),
            None => [Role::Compute, Role::Page]
                .into_iter()
                .flat_map(|role| self.nodes(role))
                .map(|node| node.info.name)
                .collect(),
        };
        let replies = join_all(nodes.iter().map(|node| self.call(node, CALL_TIME, Evict(database)))).await;
        let is_alive = |node| self.desk.lock().fleet.peer(node).is_some_and(|peer| peer.state.alive);
        for (node, reply) in nodes.iter().zip(&replies) {
            if let Some(error) = reply.as_ref().err().filter(|_| is_alive(node)) {
                return Err(CatalogError::Unavailable(format!("{node} can't be told to evict it: {error}")));
            }
        }
        // A node that seems dead may only be paused, so it stays on the list.
        if entry.has_visited_others() && replies.iter().all(Result::is_ok) {
            drop(self.member.proposer.propose(Op::Evicted { database, version: entry.row.version }));
        }
        Ok(())
    }
}

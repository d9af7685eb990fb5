//! Empties the caches of the few nodes that have had a database. The leader does it, since it knows which they are
//! and already has a connection to each.

use std::time::Duration;

use futures::future::join_all;
use tidewell_catalog_state::{Entry, Op, read};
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
        // A node that seems dead may only be paused, so it stays on the list.
        if self.evict_from_all_but(&entry, &[]).await? && entry.has_visited_others() {
            drop(self.member.proposer.propose(Op::Evicted { database, version: entry.row.version }));
        }
        Ok(())
    }

    /// Gives the homes that are alive, whose turn comes next. A database that is to have no foothold is simply evicted.
    pub async fn age_elsewhere(&self, database: DatabaseId) -> Answer<Vec<NodeName>> {
        let read = || self.member.state.read(|table| read::entry(table, database));
        self.member.barrier.pass().await?;
        let Some(entry) = read().filter(|it| it.merits_foothold() && self.keeps_footholds()) else {
            return self.evict(database).await.map(|()| Vec::new());
        };
        self.house(database, entry.row.extras.evicted_at).await?;
        let entry = read().unwrap_or(entry);
        let homes = Vec::from_iter(entry.homes().filter(|home| self.is_alive(home)).cloned());
        if homes.is_empty() {
            return Err(CatalogError::Unavailable("neither of the database's homes is alive".into()));
        }
        self.evict_from_all_but(&entry, &homes).await.map(|_| homes)
    }

    fn is_alive(&self, node: &NodeName) -> bool {
        self.desk.lock().fleet.peer(node).is_some_and(|peer| peer.state.alive)
    }

    /// Gives whether all have answered.
    async fn evict_from_all_but(&self, entry: &Entry, spared: &[NodeName]) -> Answer<bool> {
        let mut nodes: Vec<NodeName> = match entry.cached_on() {
            Some(nodes) => nodes.into_iter().cloned().collect(),
            None => [Role::Compute, Role::Page]
                .into_iter()
                .flat_map(|role| self.nodes(role))
                .map(|node| node.info.name)
                .collect(),
        };
        nodes.retain(|node| !spared.contains(node));
        let replies =
            join_all(nodes.iter().map(|node| self.call(node, CALL_TIME, Evict(entry.row.id)))).await;
        for (node, reply) in nodes.iter().zip(&replies) {
            if let Some(error) = reply.as_ref().err().filter(|_| self.is_alive(node)) {
                return Err(CatalogError::Unavailable(format!("{node} can't be told to evict it: {error}")));
            }
        }
        Ok(replies.iter().all(Result::is_ok))
    }
}

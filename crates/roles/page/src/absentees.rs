//! Has erased databases listed once more, when a node that was silent during their listing comes back or is removed.
//!
//! Such a node may have been frozen with an upload in hand. If it lives on after sending that, it asks for a listing
//! itself. If it is killed first, only this server knows which databases it may concern.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidewell_core::{DatabaseId, NodeName};
use tidewell_node::Node;
use tidewell_wire::fleet::{Fleet, NodeState, Role};
use tokio::sync::Notify;

/// A dead machine that nobody retires stays silent for ever.
const DATABASES_MAX: usize = 100_000;
const CALLS_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Absentees {
    /// By the nodes that were silent while they were listed.
    databases: Mutex<BTreeMap<BTreeSet<NodeName>, BTreeSet<DatabaseId>>>,
    has_more: Notify,
}

/// The nodes that may be frozen, of the roles that upload.
fn silent(fleet: &Fleet) -> BTreeSet<NodeName> {
    let uploads = |node: &&NodeState| matches!(node.info.role, Role::Gateway | Role::Compute | Role::Page);
    let nodes = fleet.nodes.values().filter(uploads).filter(|node| !node.alive && !node.is_removed());
    nodes.map(|node| node.info.name.clone()).collect()
}

impl Absentees {
    /// An erased database is about to be listed, perhaps for the last time.
    pub fn note(&self, database: DatabaseId, fleet: &Fleet) {
        let (silent, mut databases) = (silent(fleet), self.databases.lock());
        if !silent.is_empty() && databases.values().map(BTreeSet::len).sum::<usize>() < DATABASES_MAX {
            databases.entry(silent).or_default().insert(database);
            self.has_more.notify_one();
        }
    }

    /// Runs for as long as the process does. The next listing is `after_ms` away, and notes whoever is silent then.
    pub async fn watch(&self, node: &Node, after_ms: u64) -> ! {
        let mut fleet = node.watch_fleet();
        loop {
            let still = silent(&fleet.borrow_and_update());
            let due: Vec<_> =
                self.databases.lock().extract_if(.., |were, _| !were.is_subset(&still)).collect();
            stream::iter(due.into_iter().flat_map(|(_, databases)| databases))
                .for_each_concurrent(CALLS_AT_ONCE, |database| node.catalog.list_again(database, after_ms))
                .await;
            tokio::select! {
                Ok(()) = fleet.changed() => {}
                () = self.has_more.notified() => {}
            }
        }
    }
}

//! Has erased databases listed once more, when a node that was silent during their listing comes back or is removed.
//!
//! Such a node may have been frozen with an upload in hand. If it lives on after sending that, it asks for a listing
//! itself. If it is killed first, only the catalog knows which databases it may concern.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewell_core::{DatabaseId, NodeName};
use tidewell_node::Node;
use tidewell_wire::catalog::{Command, ListAbsentees};
use tidewell_wire::fleet::{Fleet, NodeState, Role};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::failure::RETRY_PAUSE;

/// In case a server dies just after it has noted a node that is back.
const LOOK_EVERY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Absentees {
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
    pub async fn note(self: &Arc<Self>, node: &Arc<Node>, database: DatabaseId) {
        let (nodes, absentees, own) = (Vec::from_iter(silent(&node.fleet())), self.clone(), node.clone());
        if nodes.is_empty() {
            return;
        }
        let noted = tokio::spawn(async move {
            let note = Command::NoteAbsentees { database, nodes };
            while own.catalog.call(&note).await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
            absentees.has_more.notify_one();
        });
        noted.await.ok();
    }

    /// Runs for as long as the process does. The next listing is `again_ms` away, and notes whoever is silent then.
    pub async fn watch(&self, node: &Node, again_ms: u64) -> ! {
        let mut fleet = node.watch_fleet();
        loop {
            let still = silent(&fleet.borrow_and_update());
            if !recall(node, &still, again_ms).await {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            tokio::select! {
                biased;
                true = async { fleet.wait_for(|fleet| silent(fleet) != still).await.is_ok() } => {}
                () = self.has_more.notified() => {}
                () = sleep(LOOK_EVERY) => {}
            }
        }
    }
}

/// Gives whether nothing was left to do.
async fn recall(node: &Node, silent: &BTreeSet<NodeName>, again_ms: u64) -> bool {
    let Ok(mut back) = node.catalog.call(&ListAbsentees).await else { return false };
    back.retain(|absentee| !silent.contains(absentee));
    for absentee in &back {
        node.catalog.call(&Command::RecallAbsentee { node: absentee.clone(), again_ms }).await.ok();
    }
    back.is_empty()
}

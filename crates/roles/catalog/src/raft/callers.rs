//! The nodes that have greeted this member.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewell_catalog_state::read;
use tidewell_core::{ClusterId, NodeName};
use tidewell_net::Router;
use tidewell_wire::fleet::{Greet, NodeInfo, Role};

use crate::probe::glance;
use crate::raft::gate::Gate;

#[derive(Clone, Default)]
pub struct Callers {
    greetings: Arc<Mutex<BTreeMap<NodeName, Greet>>>,
    /// The whole cluster seems to have [moved](crate::identity), so their disks prove nothing. Absent if this member
    /// started with no table to tell that by.
    pub(crate) may_be_copies: Arc<OnceLock<bool>>,
}

impl Callers {
    pub fn routes(&self, router: Router, gate: &Arc<Gate>) -> Router {
        let (callers, gate) = (self.clone(), gate.clone());
        router.call(move |greeting: Greet| {
            let (callers, gate) = (callers.clone(), gate.clone());
            async move {
                if !callers.is_taken(&gate, &greeting.info).await {
                    callers.greetings.lock().insert(greeting.info.name.clone(), greeting);
                }
                // A folder from another cluster never gets through the gate.
                gate.state.read(read::cluster).filter(|_| gate.is_open())
            }
        })
    }

    /// Whether the disk that the table has under this caller's name is running elsewhere.
    async fn is_taken(&self, gate: &Gate, new: &NodeInfo) -> bool {
        let recorded = gate.state.read(|table| read::node(table, &new.name)).map(|it| it.state.info.disk);
        let holder = self.greetings.lock().get(&new.name).map(|greeting| greeting.info.clone());
        let rival = holder.filter(|it| it.address != new.address && Some(it.disk) == recorded);
        let Some(rival) = rival.filter(|it| !matches!(it.role, Role::Gateway | Role::Store)) else {
            return false;
        };
        glance(gate.node.network.link_to(&rival)).await == Some(rival.incarnation)
    }

    /// The latest process of each node, unless its folder belongs to another cluster than this.
    pub fn of(&self, cluster: Option<ClusterId>) -> Vec<NodeInfo> {
        let callers = self.greetings.lock();
        let ours = |caller: &&Greet| caller.cluster.zip(cluster).is_none_or(|(theirs, ours)| theirs == ours);
        callers.values().filter(ours).map(|caller| caller.info.clone()).collect()
    }
}

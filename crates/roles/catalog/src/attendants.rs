//! The nodes' standing calls to this member, through which it reaches their heartbeats' threads.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tidewell_core::NodeName;
use tidewell_net::{Replies, Router};
use tidewell_wire::fleet::{Attend, Stalls, Summon, Summons};

#[derive(Clone, Default)]
pub struct Attendants(Arc<RwLock<HashMap<NodeName, Attendant>>>);

struct Attendant {
    replies: Replies<Attend>,
    stall: Duration,
}

impl Attendants {
    pub fn routes(&self, router: Router) -> Router {
        let [listed, stalling, passing] = [(); 3].map(|()| self.clone());
        router
            .stream(move |Attend, replies| {
                if let Some(name) = replies.link.peer().map(|peer| peer.node.clone()) {
                    listed.0.write().insert(name, Attendant { replies, stall: Duration::ZERO });
                }
                std::future::ready(())
            })
            .notice(move |Stalls(stall), link| {
                let mut attendants = stalling.0.write();
                if let Some(attendant) = link.peer().and_then(|peer| attendants.get_mut(&peer.node)) {
                    attendant.stall = stall;
                }
            })
            .notice(move |Summon(node), _| passing.tell(&node, &Summons::Beat { from_leader: false }))
    }

    pub fn has(&self, node: &NodeName) -> bool {
        self.0.read().get(node).is_some_and(|it| !it.replies.link.is_closed())
    }

    /// How long each has lately had to wait for a core. A new leader has no heartbeat to tell it.
    pub fn stalls(&self) -> Vec<(NodeName, Duration)> {
        self.0.read().iter().map(|(name, it)| (name.clone(), it.stall)).collect()
    }

    pub fn tell(&self, node: &NodeName, summons: &Summons) {
        self.0.read().get(node).inspect(|it| it.replies.send(summons));
    }

    pub fn tell_all(&self, summons: &Summons) {
        self.0.read().values().for_each(|it| it.replies.send(summons));
    }
}

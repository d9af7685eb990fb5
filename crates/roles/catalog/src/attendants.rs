//! The nodes' standing calls to this member, through which it reaches their heartbeats' threads.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::RwLock;
use tidewell_core::NodeName;
use tidewell_net::{Replies, Router};
use tidewell_wire::fleet::{Attend, Summon, Summons};

#[derive(Clone, Default)]
pub struct Attendants(Arc<RwLock<HashMap<NodeName, Replies<Attend>>>>);

impl Attendants {
    pub fn routes(&self, router: Router) -> Router {
        let (listed, passing) = (self.clone(), self.clone());
        router
            .stream(move |Attend, replies| {
                if let Some(name) = replies.link.peer().map(|peer| peer.node.clone()) {
                    listed.0.write().insert(name, replies);
                }
                std::future::ready(())
            })
            .notice(move |Summon(node), _| passing.tell(&node, &Summons::Beat { from_leader: false }))
    }

    pub fn has(&self, node: &NodeName) -> bool {
        self.0.read().get(node).is_some_and(|replies| !replies.link.is_closed())
    }

    pub fn tell(&self, node: &NodeName, summons: &Summons) {
        self.0.read().get(node).inspect(|replies| replies.send(summons));
    }

    pub fn tell_all(&self, summons: &Summons) {
        self.0.read().values().for_each(|replies| replies.send(summons));
    }
}

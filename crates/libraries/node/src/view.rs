//! Each thread's own copy of a node's fleet and links.
//!
//! A commit asks for both several times. Through a shared lock and reference count, each time would move a cache line
//! between cores. Here it only reads a stamp that seldom changes.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;

use rustc_hash::FxHashMap;
use tidewell_core::NodeName;
use tidewell_net::Link;
use tidewell_wire::fleet::{Fleet, FleetUpdate, NodeState};
use tidewell_wire::links::{BadLinks, Condition, Far};

use crate::{Node, remembered};

/// Not to be kept across a wait.
#[derive(Default)]
pub struct View {
    stamp: u64,
    /// A node that has yet to hear from the catalog has the peers that it [remembers](remembered).
    pub fleet: Arc<Fleet>,
    bad_links: BadLinks,
    links: RefCell<FxHashMap<NodeName, Link>>,
}

impl View {
    pub fn has_slow_link_to(&self, peer: &NodeName) -> bool {
        !self.bad_links.is_empty() && self.bad_links.get(&Far::Node(peer.clone())) == Some(&Condition::Slow)
    }
}

impl Node {
    pub(crate) fn leaders_fleet(&self) -> Arc<Fleet> {
        self.leaders_fleet.lock().clone()
    }

    /// Waits until the node has heard of all that were in the fleet when it started.
    pub async fn whole_fleet(&self) -> Arc<Fleet> {
        self.has_whole_fleet.subscribe().wait_for(|has| *has).await.expect("the node has the sender");
        self.fleet()
    }

    pub(crate) fn update_fleet(&self, update: FleetUpdate) {
        let is_last_part = update.changed.len() < FleetUpdate::NODES_MAX;
        self.take_in(update);
        self.catalog.set_fleet_size(self.fleet().nodes.len());
        if is_last_part && !self.fleet().nodes.is_empty() {
            self.has_whole_fleet.send_if_modified(|has| !std::mem::replace(has, true));
        }
    }

    fn take_in(&self, update: FleetUpdate) {
        {
            let mut fleet = self.leaders_fleet.lock();
            if update.version <= fleet.version {
                return;
            }
            if fleet.version.has_outlived(self.info.role, update.version.era) {
                return self.era_ended.notify_one();
            }
            let is_about_this = |node: &&NodeState| node.info.incarnation == self.info.incarnation;
            if update.changed.iter().find(is_about_this).is_some_and(|node| !node.alive) {
                self.refresh_fleet();
            }
            let fleet = Arc::make_mut(&mut fleet);
            fleet.version = update.version;
            fleet.nodes.extend(update.changed.into_iter().map(|node| (node.info.name.clone(), node)));
        }
        self.show_fleet();
    }

    /// Gives the roles the leader's view, with the nodes that this one is cut from as good as dead.
    pub(crate) fn show_fleet(&self) {
        let mut fleet = self.leaders_fleet();
        for (far, _) in self.links.bad.lock().iter().filter(|(_, condition)| **condition == Condition::Cut) {
            if let Far::Node(name) = far
                && let Some(node) = Arc::make_mut(&mut fleet).nodes.get_mut(name)
            {
                node.alive = false;
            }
        }
        self.fleet.send_if_modified(|shown| {
            let differs = *shown != fleet;
            if differs {
                self.stamp.renew();
                *shown = fleet;
            }
            differs
        });
    }

    pub fn view(&self) -> Rc<View> {
        thread_local! {
            static VIEW: RefCell<Rc<View>> = RefCell::default();
        }
        let stamp = self.stamp.0.load(Acquire);
        VIEW.with_borrow_mut(|view| {
            if view.stamp != stamp {
                let bad_links = self.links.bad.lock().clone();
                let mut fleet = self.fleet();
                if fleet.nodes.is_empty() {
                    fleet = remembered::fleet(self).into();
                }
                *view = Rc::new(View { stamp, fleet, bad_links, links: RefCell::default() });
            }
            view.clone()
        })
    }

    /// The link to a node. It is already broken if this node hasn't heard of that one yet.
    pub fn link(&self, name: &NodeName) -> Link {
        let view = self.view();
        if let Some(link) = view.links.borrow().get(name).filter(|link| !link.is_closed()) {
            return link.clone();
        }
        let Some(node) = view.fleet.nodes.get(name) else {
            self.refresh_fleet();
            return self.network.unreachable();
        };
        let link = self.network.link_to(&node.info);
        view.links.borrow_mut().insert(name.clone(), link.clone());
        link
    }
}

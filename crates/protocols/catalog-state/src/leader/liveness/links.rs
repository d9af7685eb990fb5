//! The nodes' reports of their own links, and the measures that follow from them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewell_core::NodeName;
use tidewell_wire::fleet::Role;
use tidewell_wire::links::{BadLinks, Condition, Far, Measure};

use super::{Liveness, Peer};
use crate::leader::blame::{Census, measures};

const CONGESTION_LINGERS: Duration = Duration::from_secs(2);
/// About as long as hot writers take to fill an empty cache. That can itself make a line slow, and a move would begin it again.
const SLOW_SPELL: Duration = Duration::from_secs(20);

impl Liveness {
    /// Takes in the links that came with a heartbeat. They are judged at the next tick.
    pub fn reported(&mut self, name: &NodeName, links: BadLinks) {
        let Some(peer) = self.peers.get_mut(name).filter(|peer| peer.links != links) else { return };
        if links.iter().any(|(far, it)| *it == Condition::Cut && peer.links.get(far) != Some(it)) {
            self.to_review.insert(name.clone());
        }
        (peer.links, self.must_blame) = (links, true);
    }

    /// The nodes of a role to which `from` reports a link that is at least this bad.
    pub fn out_of_reach(&self, from: &NodeName, role: Role, least: Condition) -> Vec<NodeName> {
        let links = self.peer(from).into_iter().flat_map(|peer| &peer.links);
        let bad = links.filter(|(_, condition)| **condition >= least).filter_map(|(far, _)| match far {
            Far::Node(name) => self.peer(name).map(|peer| &peer.state.info).filter(|info| info.role == role),
            Far::Store => None,
        });
        bad.map(|info| info.name.clone()).collect()
    }

    /// Each node's bad links, with those that only the other end has reported.
    pub fn links_at_both_ends(&self) -> BTreeMap<NodeName, BadLinks> {
        let mut all = BTreeMap::<_, BadLinks>::new();
        let mut add = |name: &NodeName, far: Far, condition: Condition| {
            let known = all.entry(name.clone()).or_default().entry(far).or_insert(condition);
            *known = condition.max(*known);
        };
        for (name, peer) in &self.peers {
            for (far, condition) in &peer.links {
                add(name, far.clone(), *condition);
                if let Far::Node(other) = far {
                    add(other, Far::Node(name.clone()), *condition);
                }
            }
        }
        all
    }

    /// Whether its work is to move only for slow links, which may yet prove to be a hiccup.
    pub fn is_in_slow_spell(&self, name: &NodeName) -> bool {
        let is_only_slow = |peer: &Peer| peer.measure == Some(Measure::Drained) && peer.state.takes_work();
        self.slow_spells.get(name).is_some_and(|left| !left.is_zero())
            && self.peer(name).is_some_and(is_only_slow)
    }

    /// Slow stretches add up until the links have recovered, so a line that flaps keeps no database for ever.
    pub(super) fn count_slow_spells(&mut self, elapsed: Duration) {
        self.slow_spells.retain(|name, left| {
            let measure = self.peers.get(name).and_then(|peer| peer.measure);
            if measure == Some(Measure::Drained) && !left.is_zero() {
                *left = left.saturating_sub(elapsed);
                self.to_review.extend(left.is_zero().then(|| name.clone()));
            }
            measure.is_some()
        });
    }

    /// Gives the nodes whose measures have changed.
    pub(super) fn blame(&mut self) -> BTreeSet<NodeName> {
        // A node that is overdue with this leader too is probably dead. When a zone is, every compute has bad links to many.
        let is_overdue = |far: &Far| match far {
            Far::Node(name) => self.peer(name).is_some_and(|peer| peer.state.alive && self.is_overdue(peer)),
            Far::Store => false,
        };
        let mut has_passed_over = false;
        let telling = |peer: &Peer| {
            let mut links = peer.links.clone();
            links.retain(|far, _| !is_overdue(far));
            has_passed_over |= links.len() < peer.links.len();
            links
        };
        let working = || self.peers().filter(|peer| peer.state.takes_work());
        let links = Vec::from_iter(working().map(telling));
        let others = self.peers().filter(|peer| !peer.state.takes_work() && !peer.state.is_removed());
        let reporters = self.peers().filter(|peer| !peer.links.is_empty());
        let census = Census {
            nodes: working()
                .zip(&links)
                .map(|(it, links)| (&it.state.info.name, (it.state.info.role, links)))
                .collect(),
            machines: reporters
                .map(|peer| (&peer.state.info.name, peer.state.info.machine.as_str()))
                .collect(),
            other_log_nodes: others.filter(|peer| peer.state.info.role == Role::Log).count(),
        };
        let (mut measures, is_congested) = (measures(&census), census.shows_congestion());
        self.congested_until = match is_congested {
            true => Duration::MAX,
            false => self.congested_until.min(self.age + CONGESTION_LINGERS),
        };
        self.must_blame = has_passed_over;
        let mut reweighed = BTreeSet::new();
        for (name, peer) in &mut self.peers {
            let old = std::mem::replace(&mut peer.measure, measures.remove(name));
            if old != peer.measure {
                reweighed.insert(name.clone());
                let left = self.slow_spells.entry(name.clone()).or_insert(SLOW_SPELL);
                if peer.measure > Some(Measure::Drained) {
                    *left = Duration::ZERO;
                }
                self.to_review
                    .extend((old.max(peer.measure) > Some(Measure::PassedOver)).then(|| name.clone()));
                self.rings = Default::default();
            }
        }
        reweighed
    }
}

//! Who is alive, and whose links are bad.
//!
//! A node owes a heartbeat when its interval has passed, or at once when it is *summoned*, as it is when another
//! reports it. So the time to a verdict doesn't depend on the interval. It is shortest for a node that a peer has
//! found silent too, unless it is short of CPU, or heartbeats have lately come late from nodes that were alive.
//!
//! Silence is counted in the leader's own ticks and not by the clock, so a leader that stalls, or shares a stalled
//! machine with its nodes, blames nobody. A new leader starts every count at zero, and until it has heard from a
//! node or given up on it, takes nothing away from that node. A peer's report counts for it as for any leader.
//!
//! When most of a zone is missed together, its nodes get only the least patience.
//!
//! The leader acts on its verdicts at once, but other nodes hear of one only after it is recorded. What they know
//! is then good under any leader, and a new one needn't send every node the whole fleet.

mod drains;
mod links;
mod names;
mod zones;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewell_core::{Incarnation, NodeName};
use tidewell_wire::fleet::{
    FleetUpdate, FleetVersion, HEARTBEAT_INTERVAL, NodeInfo, NodeState, Role, Vitals, heartbeat_interval,
};
use tidewell_wire::links::{BadLinks, Measure};
use tidewell_wire::ring::Ring;

use self::drains::Vacancy;
use super::{ByName, slot};
use crate::{NodeRecord, Op};

/// Once a heartbeat is this late the leader dials the node, and gives it no new work if there is a choice.
const DOUBT_AFTER: Duration = Duration::from_millis(350);
/// Seldom, since every node seems late to a leader that is overloaded.
const PROBE_EVERY: Duration = Duration::from_millis(500);
const DEAD_AFTER: Duration = Duration::from_millis(1500);
/// For a node that a peer has found silent, from then. It is also at least this many times the worst recent lateness.
const MISSED_DEAD_AFTER: Duration = Duration::from_millis(350);
const LATENESS_MARGIN: u32 = 4;
/// And this many times the longest that the node has lately waited for a core, since such waits have a long tail.
const STALL_MARGIN: u32 = 50;
const LATENESS_HALF_LIFE: Duration = Duration::from_secs(10);
/// How long a node that answers may take to find a new leader.
const FINDING_TIME_MAX: Duration = Duration::from_secs(5);
const ANSWERED_AT_ONCE: usize = 100;
const ANSWER_TIME: Duration = Duration::from_millis(1);
/// The most silence that one tick can count, however late it comes.
const TICK_MAX: Duration = Duration::from_millis(100);
/// One log node or another hears this often how far the catalog has come, so that most of them together are never far behind.
const WITNESS_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct Peer {
    pub state: NodeState,
    pub vitals: Vitals,
    /// This leader has heard from it or given up on it. Until then `state` is the last leader's view.
    pub judged: bool,
    /// It is dead, and take-overs needn't wait for it.
    pub is_given_up: bool,
    /// As it reports them.
    pub links: BadLinks,
    pub measure: Option<Measure>,
    /// When it owes a heartbeat, in the leader's time.
    due: Duration,
    /// When a peer found it silent, if it hasn't been heard since.
    missed: Option<Duration>,
    /// It isn't dialed again before then.
    next_probe: Duration,
    stall: Duration,
    /// The process before this one, whose last heartbeats may still be on their way.
    previous: Option<Incarnation>,
    /// Its record's key in `published`.
    pub changed: u64,
    /// The version of the fleet that its last heartbeat named.
    known: FleetVersion,
    vacancy: Option<Vacancy>,
    /// When a draining compute said that it was ending, if it hasn't been heard since.
    farewell: Option<Duration>,
}

impl Peer {
    pub fn takes_work(&self) -> bool {
        self.state.takes_work() && self.measure < Some(Measure::Drained)
    }
}

/// How a process that a row names stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Fine,
    /// It works, but its work should move.
    Leaving,
    Gone,
}

/// What came of dialing a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probe {
    Answered(Incarnation),
    Refused,
    Silent,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Tick {
    pub dead: Vec<NodeName>,
    pub to_probe: Vec<NodeName>,
    /// The nodes whose rows need another look, on account of links.
    pub to_review: BTreeSet<NodeName>,
    /// The nodes whose measures have changed, which may matter only to new placements.
    pub reweighed: BTreeSet<NodeName>,
}

pub struct Liveness {
    /// Every compute can take a segment over from its anchor alone, once the other two members are given up.
    pub may_go_by_anchor: bool,
    peers: ByName<Peer>,
    log_nodes: u32,
    era: u64,
    /// The nodes' records in order of their last change, so that a heartbeat's answer costs only what it holds.
    published: BTreeMap<u64, NodeState>,
    age: Duration,
    /// Until then a new leader is busy with the answers to its first summons.
    grace: Duration,
    /// No node is in doubt before then, so a tick needn't look at any.
    next_look: Duration,
    /// The latest that a live node's heartbeat has been, fading with time.
    lateness: Duration,
    /// Until then the whole network is slow, and a verdict takes twice the longest usual time.
    congested_until: Duration,
    silent_zone: Option<String>,
    to_review: BTreeSet<NodeName>,
    /// How much longer each node with bad links may be drained for slow ones, before that counts as more than a hiccup.
    slow_spells: BTreeMap<NodeName, Duration>,
    /// The measures are out of date.
    must_blame: bool,
    /// By role. Emptied whenever a node's state changes.
    rings: [OnceCell<Ring<NodeName>>; Role::Store as usize + 1],
}

impl Liveness {
    pub fn new(era: u64, records: impl IntoIterator<Item = NodeRecord>) -> Self {
        let (peers, published, age, next_look, lateness, to_review, must_blame, rings) = Default::default();
        let mut liveness = Self {
            may_go_by_anchor: false,
            peers,
            log_nodes: 0,
            congested_until: Duration::ZERO,
            silent_zone: None,
            slow_spells: BTreeMap::new(),
            era,
            published,
            age,
            grace: Duration::ZERO,
            next_look,
            lateness,
            to_review,
            must_blame,
            rings,
        };
        for record in records {
            liveness.recorded(&record);
        }
        // All are summoned at once, and their answers take the leader a while.
        let grace = ANSWER_TIME * liveness.peers.len().saturating_sub(ANSWERED_AT_ONCE) as u32;
        liveness.peers.values_mut().for_each(|peer| peer.due += grace);
        liveness.grace = grace;
        liveness
    }

    fn add(&mut self, state: NodeState) -> &mut Peer {
        let (name, (vitals, links)) = (state.info.name.clone(), Default::default());
        let due = self.age + HEARTBEAT_INTERVAL;
        self.next_look = self.age;
        self.log_nodes += u32::from(state.info.role == Role::Log && !self.peers.contains_key(&name));
        slot(&mut self.peers, &name, || Peer {
            state,
            vitals,
            judged: false,
            is_given_up: false,
            links,
            measure: None,
            due,
            next_probe: Duration::ZERO,
            missed: None,
            stall: Duration::ZERO,
            previous: None,
            changed: 0,
            known: FleetVersion::default(),
            vacancy: None,
            farewell: None,
        })
    }

    /// The op that brings a node's record up to this leader's view, if it is behind.
    pub fn to_record(&self, peer: &Peer) -> Option<Op> {
        let NodeState { info, alive, .. } = &peer.state;
        let recorded =
            self.published.get(&peer.changed).is_some_and(|old| old.info == *info && old.alive == *alive);
        (peer.judged && !recorded).then(|| Op::Node { info: info.clone(), alive: *alive })
    }

    pub fn peer(&self, name: &NodeName) -> Option<&Peer> {
        self.peers.get(name)
    }

    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values()
    }

    pub fn doubts(&self, peer: &Peer) -> bool {
        peer.due + DOUBT_AFTER <= self.age || peer.missed.is_some()
    }

    /// Whether it has kept this leader waiting, whatever its peers say.
    fn is_overdue(&self, peer: &Peer) -> bool {
        !peer.judged || peer.due + DOUBT_AFTER <= self.age
    }

    /// The nodes of a role that take work.
    pub fn workers(&self, role: Role) -> impl Iterator<Item = &Peer> {
        self.peers().filter(move |peer| peer.state.info.role == role && peer.takes_work())
    }

    /// The same nodes, each beside its neighbours.
    pub fn ring(&self, role: Role) -> &Ring<NodeName> {
        self.rings[role as usize]
            .get_or_init(|| Ring::new(self.workers(role).map(|peer| &peer.state.info)).names())
    }

    /// Gives true if the node's rows need another look.
    pub fn heard(&mut self, info: NodeInfo, vitals: Vitals) -> bool {
        let name = info.name.clone();
        if !self.peers.contains_key(&name) {
            self.add(NodeState {
                info: info.clone(),
                alive: false,
                draining: false,
                retired_disks: Vec::new(),
            });
        }
        if self.peer(&name).is_some_and(|peer| peer.previous == Some(info.incarnation) && !self.doubts(peer))
        {
            return false;
        }
        let due = self.age + self.heartbeat_interval(info.role);
        self.next_look = self.next_look.min(due + DOUBT_AFTER);
        let peer = self.peers.get_mut(&name).expect("it was just added");
        let restarted = peer.state.info.incarnation != info.incarnation;
        let changed = restarted || peer.state.alive != vitals.ready;
        if !restarted && peer.judged {
            // A long absence was a fault, and says nothing of how late a sound node can be.
            let late = Some(self.age.saturating_sub(peer.due)).filter(|late| *late < DEAD_AFTER);
            self.lateness = self.lateness.max(late.unwrap_or_default());
        }
        (peer.due, peer.missed, peer.next_probe) = (due, None, Duration::ZERO);
        peer.is_given_up = false;
        if restarted {
            peer.previous = Some(peer.state.info.incarnation);
            peer.state.draining = false;
            peer.state.info = info;
        }
        let is_ending = peer.state.info.role == Role::Compute && peer.state.draining && !vitals.ready;
        peer.farewell = is_ending.then_some(self.age);
        (peer.state.alive, peer.vitals) = (vitals.ready, vitals);
        let first = !std::mem::replace(&mut peer.judged, true);
        if changed {
            self.states_changed();
        }
        changed || first
    }

    fn states_changed(&mut self) {
        (self.rings, self.must_blame) = (Default::default(), true);
    }

    /// Takes in how long a node has lately had to wait for a core.
    pub fn stalls(&mut self, name: &NodeName, stall: Duration) {
        if let Some(peer) = self.peers.get_mut(name) {
            peer.stall = stall;
        }
    }

    /// Gives true if the node's rows need another look.
    pub fn set_given_up(&mut self, name: &NodeName, is_given_up: bool) -> bool {
        let peer = self.peers.get_mut(name).filter(|peer| peer.judged && !peer.state.alive);
        peer.is_some_and(|peer| std::mem::replace(&mut peer.is_given_up, is_given_up) != is_given_up)
    }

    /// Makes a node owe a heartbeat now. Gives whether it has to be told so.
    pub fn summon(&mut self, name: &NodeName, is_silent: bool) -> bool {
        let Some(peer) = self.peers.get_mut(name).filter(|peer| peer.state.alive) else { return false };
        let is_missed = is_silent && peer.missed.is_none();
        if is_missed {
            peer.missed = Some(self.age);
        }
        let was_due = peer.due;
        peer.due = was_due.min(self.age);
        self.next_look = self.age;
        is_missed || peer.due < was_due
    }

    /// Takes in a node's new record. Gives true if it brings an operator's drain or retirement.
    pub fn recorded(&mut self, record: &NodeRecord) -> bool {
        let NodeState { info, draining, retired_disks, .. } = &record.state;
        let peer = self.add(record.state.clone());
        let draining = *draining && info.incarnation == peer.state.info.incarnation;
        let state = NodeState { draining, retired_disks: retired_disks.clone(), ..peer.state.clone() };
        let news = std::mem::replace(&mut peer.state, state) != peer.state;
        let replaced = std::mem::replace(&mut peer.changed, record.changed);
        self.states_changed();
        self.published.remove(&replaced);
        self.published.insert(record.changed, record.state.clone());
        news
    }

    /// Takes in a probe that began while `expected` was the node's process. Gives true if the node is now dead.
    pub fn probed(&mut self, name: &NodeName, expected: Incarnation, probe: Probe) -> bool {
        let Some(peer) = self.peers.get_mut(name).filter(|peer| peer.state.info.incarnation == expected)
        else {
            return false;
        };
        match probe {
            Probe::Refused => self.find_dead(name),
            Probe::Answered(other) if other != expected && peer.judged => self.find_dead(name),
            Probe::Answered(_) if !peer.judged && self.age < FINDING_TIME_MAX => {
                (peer.due, peer.missed) = (self.age + HEARTBEAT_INTERVAL, None);
                false
            }
            Probe::Answered(_) => {
                peer.missed = None;
                false
            }
            Probe::Silent => false,
        }
    }

    fn find_dead(&mut self, name: &NodeName) -> bool {
        let peer = self.peers.get_mut(name).expect("the node is known");
        let news = peer.state.alive || !peer.judged;
        (peer.state.alive, peer.judged, peer.vitals.ready) = (false, true, false);
        (peer.links, peer.missed) = Default::default();
        self.states_changed();
        news
    }

    pub fn heartbeat_interval(&self, role: Role) -> Duration {
        let usual = heartbeat_interval(self.peers.len());
        match role {
            // The members are few, and nobody else watches them.
            Role::Catalog => HEARTBEAT_INTERVAL,
            Role::Log => (WITNESS_EVERY * self.log_nodes).clamp(HEARTBEAT_INTERVAL, usual),
            _ => usual,
        }
    }

    pub fn tick(&mut self, elapsed: Duration) -> Tick {
        let elapsed = elapsed.min(TICK_MAX);
        self.age += elapsed;
        self.lateness = self.lateness.mul_f64(0.5f64.powf(elapsed.div_duration_f64(LATENESS_HALF_LIFE)));
        let mut tick = if self.next_look <= self.age { self.look() } else { Tick::default() };
        for name in &tick.dead {
            self.find_dead(name);
        }
        if std::mem::take(&mut self.must_blame) {
            tick.reweighed = self.blame();
        }
        self.count_slow_spells(elapsed);
        tick.to_review = std::mem::take(&mut self.to_review);
        tick
    }

    fn look(&mut self) -> Tick {
        self.heed_zones();
        let (mut tick, now) = (Tick::default(), self.age);
        self.next_look = Duration::MAX;
        for (name, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.state.alive || !peer.judged) {
            let is_in_silent_zone = self.silent_zone.is_some() && peer.state.info.zone == self.silent_zone;
            let missed =
                peer.missed.map(|at| if peer.judged || is_in_silent_zone { at } else { at.max(self.grace) });
            let doubted_from = peer.missed.unwrap_or(Duration::MAX).min(peer.due + DOUBT_AFTER);
            self.next_look = self.next_look.min(doubted_from);
            if now < doubted_from {
                continue;
            }
            let patience =
                MISSED_DEAD_AFTER.max(LATENESS_MARGIN * self.lateness).max(STALL_MARGIN * peer.stall);
            let is_dead = match now < self.congested_until {
                _ if is_in_silent_zone && missed.is_some_and(|at| at + MISSED_DEAD_AFTER <= now) => true,
                true => peer.due + 2 * DEAD_AFTER <= now,
                false => peer.due + DEAD_AFTER <= now || missed.is_some_and(|at| at + patience <= now),
            };
            if is_dead {
                tick.dead.push(name.clone());
            } else if peer.next_probe <= now && missed.is_none_or(|at| at <= now) {
                peer.next_probe = now + PROBE_EVERY;
                tick.to_probe.push(name.clone());
            }
        }
        tick
    }

    pub fn version(&self) -> FleetVersion {
        FleetVersion { era: self.era, changes: self.published.last_key_value().map_or(0, |(key, _)| *key) }
    }

    pub fn update_since(&self, known: FleetVersion) -> FleetUpdate {
        let since = if known.era == self.era { known.changes } else { 0 };
        let changed = || self.published.range(since + 1..).take(FleetUpdate::NODES_MAX);
        let version =
            FleetVersion { era: self.era, changes: changed().last().map_or(since, |(changes, _)| *changes) };
        FleetUpdate { version, changed: changed().map(|(_, state)| state.clone()).collect() }
    }

    /// Without an incarnation, whichever process now has the name will do.
    pub fn standing(&self, name: &NodeName, incarnation: Option<Incarnation>) -> Standing {
        let Some(Peer { state, judged, measure, .. }) = self.peers.get(name) else {
            return if self.age < HEARTBEAT_INTERVAL + DEAD_AFTER { Standing::Fine } else { Standing::Gone };
        };
        if !judged {
            Standing::Fine
        } else if !state.alive || incarnation.is_some_and(|named| named != state.info.incarnation) {
            Standing::Gone
        } else {
            match (state.info.role, measure) {
                (Role::Compute, Some(Measure::Replaced)) => Standing::Gone,
                (Role::Compute | Role::Page, Some(Measure::Drained | Measure::Replaced)) => Standing::Leaving,
                // Each writer leaves the log nodes that it can't reach.
                _ if state.takes_work() => Standing::Fine,
                _ => Standing::Leaving,
            }
        }
    }
}

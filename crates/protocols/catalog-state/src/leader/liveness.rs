//! Who is alive, and whose links are bad.
//!
//! A node owes a heartbeat when its interval has passed, or at once when it is *summoned*, as it is when another
//! reports it. So the time to a verdict doesn't depend on the interval. It is shortest for a node that a peer has
//! found silent too, unless it is short of CPU, or heartbeats have lately come late from nodes that were alive.
//!
//! Silence is counted in the leader's own ticks and not by the clock, so a leader that stalls, or shares a stalled
//! machine with its nodes, blames nobody. A new leader starts every count at zero, and until it has heard from a
//! node or given up on it, takes nothing away from that node.
//!
//! The leader acts on its verdicts at once, but other nodes hear of one only after it is recorded. What they know
//! is then good under any leader, and a new one needn't send every node the whole fleet.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewell_core::{Incarnation, NodeName};
use tidewell_wire::fleet::{
    FleetUpdate, FleetVersion, HEARTBEAT_INTERVAL, NodeInfo, NodeState, Role, Vitals, heartbeat_interval,
};
use tidewell_wire::links::{BadLinks, Condition, Far, Measure};
use tidewell_wire::ring::Ring;

use super::blame::{Census, measures};
use crate::{NodeRecord, Op};

/// Once a heartbeat is this late the leader dials the node, and gives it no new work if there is a choice.
const DOUBT_AFTER: Duration = Duration::from_millis(350);
const DEAD_AFTER: Duration = Duration::from_millis(1500);
/// For a node that a peer has found silent, from then. It is also at least this many times the worst recent lateness.
const MISSED_DEAD_AFTER: Duration = Duration::from_millis(350);
const LATENESS_MARGIN: u32 = 4;
/// And this many times the longest that the node has lately waited for a core, since such waits have a long tail.
const STALL_MARGIN: u32 = 50;
const LATENESS_HALF_LIFE: Duration = Duration::from_secs(10);
/// How long a node that answers may take to find a new leader.
const FINDING_TIME_MAX: Duration = Duration::from_secs(5);
/// The most silence that one tick can count, however late it comes.
const TICK_MAX: Duration = Duration::from_millis(100);
const UPDATE_NODES_MAX: usize = 256;

#[derive(Clone, Debug)]
pub struct Peer {
    pub state: NodeState,
    pub vitals: Vitals,
    /// This leader has heard from it or given up on it. Until then `state` is the last leader's view.
    pub judged: bool,
    /// As it reports them.
    pub links: BadLinks,
    pub measure: Option<Measure>,
    silence: Duration,
    /// The silence after which it owes a heartbeat.
    due: Duration,
    /// The silence at which a peer first found it silent.
    missed: Option<Duration>,
    stall: Duration,
    /// The process before this one, whose last heartbeats may still be on their way.
    previous: Option<Incarnation>,
    /// Its record's key in `published`.
    pub changed: u64,
}

impl Peer {
    fn late(&self) -> Duration {
        self.silence.saturating_sub(self.due)
    }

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
}

pub struct Liveness {
    peers: BTreeMap<NodeName, Peer>,
    era: u64,
    /// The nodes' records in order of their last change, so that a heartbeat's answer costs only what it holds.
    published: BTreeMap<u64, NodeState>,
    age: Duration,
    /// The latest that a live node's heartbeat has been, fading with time.
    lateness: Duration,
    to_review: BTreeSet<NodeName>,
    /// The measures are out of date.
    must_blame: bool,
    /// By role. Emptied whenever a node's state changes.
    rings: [OnceCell<Ring<NodeName>>; Role::Store as usize + 1],
}

impl Liveness {
    pub fn new(era: u64, records: impl IntoIterator<Item = NodeRecord>) -> Self {
        let (peers, published, age, lateness, to_review, must_blame, rings) = Default::default();
        let mut liveness = Self { peers, era, published, age, lateness, to_review, must_blame, rings };
        for record in records {
            liveness.recorded(&record);
        }
        liveness
    }

    fn add(&mut self, state: NodeState) -> &mut Peer {
        let (name, (vitals, links, silence)) = (state.info.name.clone(), Default::default());
        self.peers.entry(name).or_insert(Peer {
            state,
            vitals,
            judged: false,
            links,
            measure: None,
            silence,
            due: HEARTBEAT_INTERVAL,
            missed: None,
            stall: Duration::ZERO,
            previous: None,
            changed: 0,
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
        peer.late() >= DOUBT_AFTER || peer.missed.is_some()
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
        let due = self.heartbeat_interval(info.role);
        let peer = self.peers.get_mut(&name).expect("it was just added");
        let restarted = peer.state.info.incarnation != info.incarnation;
        let changed = restarted || peer.state.alive != vitals.ready;
        if !restarted && peer.judged {
            // A long absence was a fault, and says nothing of how late a sound node can be.
            let late = Some(peer.late()).filter(|late| *late < DEAD_AFTER);
            self.lateness = self.lateness.max(late.unwrap_or_default());
        }
        (peer.due, peer.missed) = (due, None);
        if restarted {
            peer.previous = Some(peer.state.info.incarnation);
            peer.state.draining = false;
            peer.state.info = info;
        }
        (peer.state.alive, peer.vitals, peer.silence) = (vitals.ready, vitals, Duration::ZERO);
        let first = !std::mem::replace(&mut peer.judged, true);
        if changed {
            self.states_changed();
        }
        changed || first
    }

    fn states_changed(&mut self) {
        (self.rings, self.must_blame) = (Default::default(), true);
    }

    /// Takes in the links that came with a heartbeat. They are judged at the next tick.
    pub fn reported(&mut self, name: &NodeName, links: BadLinks) {
        let Some(peer) = self.peers.get_mut(name).filter(|peer| peer.links != links) else { return };
        if links.iter().any(|(far, it)| *it == Condition::Cut && peer.links.get(far) != Some(it)) {
            self.to_review.insert(name.clone());
        }
        (peer.links, self.must_blame) = (links, true);
    }

    /// Takes in how long a node has lately had to wait for a core.
    pub fn stalls(&mut self, name: &NodeName, stall: Duration) {
        if let Some(peer) = self.peers.get_mut(name) {
            peer.stall = stall;
        }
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

    /// Makes a node owe a heartbeat now. Gives whether it has to be told so.
    pub fn summon(&mut self, name: &NodeName, is_silent: bool) -> bool {
        let Some(peer) = self.peers.get_mut(name).filter(|peer| peer.state.alive) else { return false };
        let is_missed = is_silent && peer.missed.is_none() && peer.judged;
        if is_missed {
            peer.missed = Some(peer.silence);
        }
        let was_due = peer.due;
        peer.due = was_due.min(peer.silence);
        is_missed || peer.due < was_due
    }

    fn blame(&mut self) {
        let working = self.peers().filter(|peer| peer.state.takes_work());
        let others = self.peers().filter(|peer| !peer.state.takes_work() && !peer.state.is_removed());
        let mut measures = measures(&Census {
            nodes: working.map(|peer| (&peer.state.info.name, (peer.state.info.role, &peer.links))).collect(),
            other_log_nodes: others.filter(|peer| peer.state.info.role == Role::Log).count(),
        });
        for (name, peer) in &mut self.peers {
            let measure = measures.remove(name);
            if std::mem::replace(&mut peer.measure, measure) != measure {
                self.to_review.insert(name.clone());
                self.rings = Default::default();
            }
        }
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
            Probe::Refused => self.give_up(name),
            Probe::Answered(other) if other != expected && peer.judged => self.give_up(name),
            Probe::Answered(_) if !peer.judged && self.age < FINDING_TIME_MAX => {
                peer.silence = Duration::ZERO;
                false
            }
            Probe::Answered(_) => {
                peer.missed = None;
                false
            }
            Probe::Silent => false,
        }
    }

    fn give_up(&mut self, name: &NodeName) -> bool {
        let peer = self.peers.get_mut(name).expect("the node is known");
        let news = peer.state.alive || !peer.judged;
        (peer.state.alive, peer.judged, peer.vitals.ready) = (false, true, false);
        (peer.links, peer.missed) = Default::default();
        self.states_changed();
        news
    }

    /// The members are few, and nobody else watches them.
    pub fn heartbeat_interval(&self, role: Role) -> Duration {
        if role == Role::Catalog { HEARTBEAT_INTERVAL } else { heartbeat_interval(self.peers.len()) }
    }

    pub fn tick(&mut self, elapsed: Duration) -> Tick {
        let elapsed = elapsed.min(TICK_MAX);
        self.age += elapsed;
        self.lateness = self.lateness.mul_f64(0.5f64.powf(elapsed.div_duration_f64(LATENESS_HALF_LIFE)));
        let (mut tick, missed_dead_after) =
            (Tick::default(), MISSED_DEAD_AFTER.max(LATENESS_MARGIN * self.lateness));
        for (name, peer) in &mut self.peers {
            peer.silence += elapsed;
            if (peer.state.alive || !peer.judged) && (peer.late() >= DOUBT_AFTER || peer.missed.is_some()) {
                let patience = missed_dead_after.max(STALL_MARGIN * peer.stall);
                let is_dead =
                    peer.late() >= DEAD_AFTER || peer.missed.is_some_and(|at| at + patience <= peer.silence);
                let list = if is_dead { &mut tick.dead } else { &mut tick.to_probe };
                list.push(name.clone());
            }
        }
        for name in &tick.dead {
            self.give_up(name);
        }
        if std::mem::take(&mut self.must_blame) {
            self.blame();
        }
        Tick { to_review: std::mem::take(&mut self.to_review), ..tick }
    }

    pub fn version(&self) -> FleetVersion {
        FleetVersion { era: self.era, changes: self.published.last_key_value().map_or(0, |(key, _)| *key) }
    }

    pub fn update_since(&self, known: FleetVersion) -> FleetUpdate {
        let since = if known.era == self.era { known.changes } else { 0 };
        let changed = || self.published.range(since + 1..).take(UPDATE_NODES_MAX);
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

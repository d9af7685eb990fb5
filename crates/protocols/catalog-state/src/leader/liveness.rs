//! Who is alive, from one heartbeat for each node.
//!
//! Silence is counted in the leader's own ticks and not by the clock, so a leader that stalls, or shares a stalled
//! machine with its nodes, blames nobody. A new leader starts every count at zero, and until it has heard from a
//! node or given up on it, takes nothing away from that node.
//!
//! The leader acts on its verdicts at once, but other nodes hear of one only after it is recorded. What they know
//! is then good under any leader, and a new one needn't send every node the whole fleet.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

use tidewell_core::{Incarnation, NodeName};
use tidewell_wire::fleet::{
    FleetUpdate, FleetVersion, NodeInfo, NodeState, Role, Vitals, heartbeat_interval,
};
use tidewell_wire::ring::Ring;

use crate::{NodeRecord, Op};

/// Once a heartbeat is this late the leader dials the node, and gives it no new work if there is a choice.
const DOUBT_AFTER: Duration = Duration::from_millis(350);
const DEAD_AFTER: Duration = Duration::from_millis(1500);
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
    silence: Duration,
    /// The process before this one, whose last heartbeats may still be on their way.
    previous: Option<Incarnation>,
    /// Its record's key in `published`.
    pub changed: u64,
}

impl Peer {
    /// How much of its silence is beyond the time between heartbeats.
    fn late(&self, interval: Duration) -> Duration {
        self.silence.saturating_sub(interval)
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
}

pub struct Liveness {
    peers: BTreeMap<NodeName, Peer>,
    era: u64,
    /// The nodes' records in order of their last change, so that a heartbeat's answer costs only what it holds.
    published: BTreeMap<u64, NodeState>,
    age: Duration,
    /// By role. Emptied whenever a node's state changes.
    rings: [OnceCell<Ring<NodeName>>; Role::Store as usize + 1],
}

impl Liveness {
    pub fn new(era: u64, records: impl IntoIterator<Item = NodeRecord>) -> Self {
        let (peers, published, age, rings) = Default::default();
        let mut liveness = Self { peers, era, published, age, rings };
        for record in records {
            liveness.recorded(&record);
        }
        liveness
    }

    fn add(&mut self, state: NodeState) -> &mut Peer {
        let (name, (vitals, silence)) = (state.info.name.clone(), Default::default());
        self.peers.entry(name).or_insert(Peer {
            state,
            vitals,
            judged: false,
            silence,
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
        peer.late(self.heartbeat_interval()) >= DOUBT_AFTER
    }

    /// The nodes of a role that take work.
    pub fn workers(&self, role: Role) -> impl Iterator<Item = &Peer> {
        self.peers().filter(move |peer| peer.state.info.role == role && peer.state.takes_work())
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
        let peer = self.peers.get_mut(&name).expect("it was just added");
        let restarted = peer.state.info.incarnation != info.incarnation;
        let changed = restarted || peer.state.alive != vitals.ready;
        if restarted {
            peer.previous = Some(peer.state.info.incarnation);
            peer.state.draining = false;
            peer.state.info = info;
        }
        (peer.state.alive, peer.vitals, peer.silence) = (vitals.ready, vitals, Duration::ZERO);
        let first = !std::mem::replace(&mut peer.judged, true);
        if changed {
            self.rings = Default::default();
        }
        changed || first
    }

    /// Takes in a node's new record. Gives true if it brings an operator's drain or retirement.
    pub fn recorded(&mut self, record: &NodeRecord) -> bool {
        let NodeState { info, draining, retired_disks, .. } = &record.state;
        let peer = self.add(record.state.clone());
        let draining = *draining && info.incarnation == peer.state.info.incarnation;
        let state = NodeState { draining, retired_disks: retired_disks.clone(), ..peer.state.clone() };
        let news = std::mem::replace(&mut peer.state, state) != peer.state;
        let replaced = std::mem::replace(&mut peer.changed, record.changed);
        self.rings = Default::default();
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
            Probe::Answered(_) | Probe::Silent => false,
        }
    }

    fn give_up(&mut self, name: &NodeName) -> bool {
        let peer = self.peers.get_mut(name).expect("the node is known");
        let news = peer.state.alive || !peer.judged;
        (peer.state.alive, peer.judged, peer.vitals.ready) = (false, true, false);
        self.rings = Default::default();
        news
    }

    fn heartbeat_interval(&self) -> Duration {
        heartbeat_interval(self.peers.len())
    }

    pub fn tick(&mut self, elapsed: Duration) -> Tick {
        let elapsed = elapsed.min(TICK_MAX);
        self.age += elapsed;
        let (mut tick, interval) = (Tick::default(), self.heartbeat_interval());
        for (name, peer) in &mut self.peers {
            peer.silence += elapsed;
            let late = peer.late(interval);
            if (peer.state.alive || !peer.judged) && late >= DOUBT_AFTER {
                let list = if late >= DEAD_AFTER { &mut tick.dead } else { &mut tick.to_probe };
                list.push(name.clone());
            }
        }
        for name in &tick.dead {
            self.give_up(name);
        }
        tick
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
        let Some(Peer { state, judged, .. }) = self.peers.get(name) else {
            return if self.age < self.heartbeat_interval() + DEAD_AFTER {
                Standing::Fine
            } else {
                Standing::Gone
            };
        };
        if !judged {
            Standing::Fine
        } else if !state.alive || incarnation.is_some_and(|named| named != state.info.incarnation) {
            Standing::Gone
        } else if state.takes_work() {
            Standing::Fine
        } else {
            Standing::Leaving
        }
    }
}

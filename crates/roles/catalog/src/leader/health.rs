//! The leader's watch over the nodes: heartbeats, summonses, probes, and the list of their health.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tidewell_catalog_state::backup::Musts;
use tidewell_catalog_state::leader::{Peer, Probe};
use tidewell_core::NodeName;
use tidewell_wire::compute::ListAwaited;
use tidewell_wire::fleet::{
    FleetVersion, HEARTBEAT_INTERVAL, Heartbeat, HeartbeatReply, NodeInfo, NodeReport, NodeState, Progress,
    Role, Summon, Summons, Suspect, Vitals,
};
use tidewell_wire::links::Measure;
use tidewell_wire::notes::Mark;
use tidewell_wire::row::Process;
use tokio::time::timeout;

use super::reviews::Scan;
use super::{Desk, Leader};
use crate::member::Member;
use crate::probe::dial;
use crate::raft::members;

/// How long a report of a silent node waits for that node's answer.
const SUSPECT_WAIT: Duration = Duration::from_millis(200);
/// News goes to every node, so it is gathered for this long for each of them.
const NEWS_GAP_FOR_EACH_NODE: Duration = Duration::from_micros(250);

/// Gateways and stores speak HTTP at their addresses, so only their heartbeats tell of them.
fn can_be_dialed(info: &NodeInfo) -> bool {
    !matches!(info.role, Role::Gateway | Role::Store)
}

/// How much of the fleet's news has gone out.
pub(super) struct Told {
    pub version: FleetVersion,
    pub next_at: Instant,
}

impl Leader {
    /// Makes a new leader known, and finds at once whatever died along with the last.
    pub(super) fn summon_all(self: &Arc<Self>) {
        let desk = &mut *self.desk.lock();
        let names: Vec<_> = desk.fleet.peers().map(|peer| peer.state.info.name.clone()).collect();
        let absent = names.iter().filter(|name| !self.member.attendants.has(name));
        absent.for_each(|name| self.start_probe(desk, name));
        self.member.attendants.tell_all(&Summons::Beat { from_leader: true });
    }

    pub(super) fn judge(self: &Arc<Self>, desk: &mut Desk, elapsed: Duration) {
        let tick = desk.fleet.tick(elapsed);
        tick.dead.iter().for_each(|name| self.died(desk, name));
        if !tick.to_probe.is_empty() {
            self.pursue(desk, &tick.to_probe);
        }
        tick.to_review.iter().for_each(|name| self.scan_node(desk, name, Scan::Urgent));
        for name in tick.to_review.union(&tick.reweighed) {
            let measure = desk.fleet.peer(name).and_then(|peer| peer.measure).map(Measure::as_str);
            tracing::warn!(node = %name, measure, "a node's links have been judged");
            self.heed_change(desk, name);
        }
    }

    pub(super) fn spread_news(&self, desk: &Desk, told: &mut Told) {
        if desk.fleet.version() > told.version && told.next_at <= Instant::now() {
            let (since, update) = (told.version, desk.fleet.update_since(told.version));
            let gap = NEWS_GAP_FOR_EACH_NODE * desk.fleet.peers().count() as u32;
            *told = Told { version: update.version, next_at: Instant::now() + gap };
            self.member.attendants.tell_all(&Summons::News { since, update });
        }
    }

    pub(super) fn died(&self, desk: &mut Desk, name: &NodeName) {
        self.member.metrics.deaths.inc();
        self.node_changed(desk, name, Scan::Urgent);
    }

    pub fn heartbeat(self: &Arc<Self>, heartbeat: Heartbeat) -> HeartbeatReply {
        let Heartbeat { info, mut vitals, links, stall, known } = heartbeat;
        let version = self.version();
        let mut notes =
            vec![Mark::Heard.at(Progress { era: self.era, index: self.member.state.applied_index() })];
        if info.role == Role::Log {
            notes.extend(self.member.state.read(Musts::of).notes());
        }
        // The answer has such a process start again.
        vitals.ready &= !known.has_outlived(info.role, self.era);
        let desk = &mut *self.desk.lock();
        let (name, role) = (info.name.clone(), info.role);
        if !desk.fleet.admits(&info) {
            // The holder of its name may have just stopped.
            desk.fleet.summon(&name, false);
            self.pursue(desk, &[name]);
            let update = desk.fleet.update_since(known);
            return HeartbeatReply { update, notes: Vec::new(), version, interval: HEARTBEAT_INTERVAL };
        }
        let process = |desk: &Desk| desk.fleet.peer(&name).map(|peer| peer.state.info.incarnation);
        let state = |desk: &Desk| desk.fleet.peer(&name).map(|peer| (peer.state.alive, process(desk)));
        let (before, state_before) = (process(desk), state(desk));
        self.member.gate.roll.heard(&name);
        vitals.ready &= !self.holds_back(desk, &info);
        let is_news = desk.fleet.heard(info, vitals);
        if is_news {
            if before.is_some() && before != process(desk) {
                self.fence_restarted(desk, &name);
            }
            let scan = if state(desk) == state_before { Scan::Inherited } else { Scan::Urgent };
            self.node_changed(desk, &name, scan);
        }
        desk.fleet.reported(&name, links);
        desk.fleet.stalls(&name, stall);
        desk.fleet.knows(&name, known);
        let update = desk.fleet.update_since(known);
        let has_all = update.version >= desk.fleet.version();
        // Nodes that were summoned together, or started together, are spread out.
        let share = if is_news { rand::random() } else { 1.0 };
        let interval = desk.fleet.heartbeat_interval(role).mul_f64(if has_all { share } else { 0.0 });
        HeartbeatReply { update, notes, version, interval }
    }

    async fn probe(&self, info: &NodeInfo) -> Probe {
        let probe = dial(|| self.member.node.network.link_to(info)).await;
        let desk = &mut *self.desk.lock();
        if desk.fleet.probed(&info.name, info.incarnation, probe) {
            self.died(desk, &info.name);
        }
        probe
    }

    fn start_probe(self: &Arc<Self>, desk: &mut Desk, name: &NodeName) {
        let Some(peer) = desk.fleet.peer(name).filter(|peer| peer.state.alive || !peer.judged) else {
            return;
        };
        let (leader, info) = (self.clone(), peer.state.info.clone());
        if can_be_dialed(&info) && desk.probing.insert(name.clone()) {
            tokio::spawn(async move {
                leader.probe(&info).await;
                leader.desk.lock().probing.remove(&info.name);
            });
        }
    }

    fn summon(&self, name: &NodeName, is_silent: bool) {
        if self.desk.lock().fleet.summon(name, is_silent) {
            self.member.attendants.tell(name, &Summons::Beat { from_leader: true });
        }
    }

    /// Gives whether the node answered.
    pub async fn suspect(&self, Suspect { node, is_silent }: Suspect) -> bool {
        self.summon(&node, is_silent);
        let info = {
            let fleet = &self.desk.lock().fleet;
            let peer = fleet.peer(&node).filter(|peer| peer.state.alive || !peer.judged);
            peer.map(|peer| peer.state.info.clone()).filter(can_be_dialed)
        };
        let Some(info) = info else { return false };
        timeout(SUSPECT_WAIT, self.probe(&info)).await == Ok(Probe::Answered(info.incarnation))
    }

    /// Tries every way to some nodes that owe a heartbeat, since the fault may be in this member's own links.
    fn pursue(self: &Arc<Self>, desk: &mut Desk, late: &[NodeName]) {
        let Member { node, attendants, .. } = &*self.member;
        let members = desk.fleet.ring(Role::Catalog).nodes().iter().filter(|name| **name != node.info.name);
        let members: Vec<_> = members.map(|name| node.link(name)).collect();
        for name in late {
            attendants.tell(name, &Summons::Beat { from_leader: true });
            members.iter().for_each(|member| _ = member.notify(&Summon(name.clone())));
            self.start_probe(desk, name);
        }
    }

    pub fn link_closed(self: &Arc<Self>, process: &Process) {
        let desk = &mut *self.desk.lock();
        let dialed = desk.fleet.peer(&process.node).is_some_and(|peer| can_be_dialed(&peer.state.info));
        if dialed {
            self.start_probe(desk, &process.node);
        } else if desk.fleet.probed(&process.node, process.incarnation, Probe::Refused) {
            self.died(desk, &process.node);
        }
    }

    /// No row shows that a writer can't find a commit, so the computes are asked, if a log node in question is dead.
    async fn awaited_by_writers(&self, only: Option<&NodeName>) -> Vec<NodeName> {
        let is_missed = |node: &NodeState| {
            !node.alive && !node.is_retired() && only.is_none_or(|name| *name == node.info.name)
        };
        if !self.nodes(Role::Log).iter().any(is_missed) {
            return Vec::new();
        }
        let computes = self.nodes(Role::Compute);
        let answers = computes
            .iter()
            .filter(|node| node.alive)
            .map(|node| self.call(&node.info.name, SUSPECT_WAIT, ListAwaited));
        join_all(answers).await.into_iter().flatten().flatten().collect()
    }

    /// Dials each node too: its last heartbeat may be from a process that has just been killed.
    pub async fn list_nodes(self: &Arc<Self>, only: Option<&NodeName>) -> Vec<NodeReport> {
        let is_wanted = |peer: &&Peer| only.is_none_or(|name| *name == peer.state.info.name);
        let alive: Vec<_> = {
            let desk = self.desk.lock();
            let alive = desk.fleet.peers().filter(is_wanted).filter(|peer| peer.state.alive);
            alive.map(|peer| (peer.state.info.clone(), peer.is_still_in_use())).collect()
        };
        let answers = alive.into_iter().map(async |(info, is_draining)| {
            // In a large fleet, nothing else would soon show that a gateway has stopped, or that a drain is over.
            if !can_be_dialed(&info) || is_draining {
                self.summon(&info.name, false);
            }
            let answered =
                !can_be_dialed(&info) || self.probe(&info).await == Probe::Answered(info.incarnation);
            answered.then_some((info.name, info.incarnation))
        });
        let (answers, by_writers) = tokio::join!(join_all(answers), self.awaited_by_writers(only));
        let answering: HashMap<_, _> = answers.into_iter().flatten().collect();
        let mut desk = self.desk.lock();
        self.catch_up(&mut desk);
        let mut unrepaired: HashSet<_> = desk.short.values().flatten().collect();
        let scan = &desk.scans[Scan::LogNodes as usize];
        let unreviewed: HashSet<_> = scan.waiting.iter().chain(&scan.present).collect();
        unrepaired.extend(&unreviewed);
        let awaited: HashSet<_> = desk.awaited.values().flatten().chain(&by_writers).collect();
        let mut links = desk.fleet.links_at_both_ends();
        let reports = desk.fleet.peers().filter(is_wanted).map(|peer| {
            let NodeInfo { name, incarnation, role, .. } = &peer.state.info;
            let seated =
                *role != Role::Catalog || members::voter_id(&self.member.raft, name.as_str()).is_some();
            let present = peer.judged
                && peer.state.alive
                && seated
                && !peer.state.is_retired()
                && answering.get(name) == Some(incarnation);
            let is_hampered = peer.measure > Some(Measure::PassedOver);
            let is_unrepaired = unrepaired.contains(name) || *role == Role::Log && !peer.judged;
            // Until its rows are reviewed, the list lacks the log nodes that they wait for.
            let is_unreviewed = *role == Role::Compute && desk.scans.iter().any(|scan| scan.has(name));
            // To stop this member before it has handed over would cost an election.
            let still_leads = peer.state.draining && *name == self.member.node.info.name;
            NodeReport {
                state: peer.state.clone(),
                vitals: Vitals { databases: peer.databases().max(still_leads.into()), ..peer.vitals.clone() },
                changed: peer.changed,
                healthy: present && !is_unrepaired && !is_hampered && !peer.vitals.is_unsound,
                is_unrepaired: is_unrepaired || is_unreviewed,
                is_awaited: awaited.contains(name) && !peer.state.alive,
                is_given_up: peer.is_given_up && !unreviewed.contains(name),
                links: links.remove(name).unwrap_or_default(),
                measure: peer.measure,
            }
        });
        reports.collect()
    }
}

//! The leader's watch over the nodes: heartbeats, probes, health, and the review of a changed node's rows.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::join_all;
use openraft::Instant as _;
use tidewell_catalog_state::leader::{Peer, Probe, Standing};
use tidewell_catalog_state::read;
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::Call;
use tidewell_wire::fleet::{
    Heartbeat, HeartbeatReply, NodeInfo, NodeReport, NodeState, Progress, Role, Summon, Summons, Suspect,
};
use tidewell_wire::links::Measure;
use tidewell_wire::row::Process;
use tokio::time::{sleep, timeout};

use super::{Desk, Leader};
use crate::member::Member;
use crate::probe::dial;
use crate::raft::members;

const TICK: Duration = Duration::from_millis(50);
/// A leader that its quorum hasn't answered for this long may have been replaced, and judges nobody.
const QUORUM_SILENCE_MAX: Duration = Duration::from_secs(1);
/// How long a report of a silent node waits for that node's answer.
const SUSPECT_WAIT: Duration = Duration::from_millis(200);
/// News goes to every node, so it is gathered for this long for each of them.
const NEWS_GAP_FOR_EACH_NODE: Duration = Duration::from_micros(250);
const PURSUE_EVERY_TICKS: u64 = 3;
const DUE_ROWS_PER_TICK: usize = 32;
/// How many rows that aren't awake a page server may hold, on average, before due work waits.
const ASLEEP_ROWS_PER_SERVER: u64 = 8192;
const SCAN_ROWS: usize = 128;
/// A scan of a log node's rows rests this many times as long as it works.
const LOG_SCAN_REST: u32 = 3;
const TEND_EVERY: Duration = Duration::from_millis(500);
/// For how many rounds a compute must hold fewer databases than the rows give it before it is sent them again.
const AUDIT_AFTER_ROUNDS: u32 = 10;
const MOVES_PER_ROUND: usize = 8;

/// Gateways and stores speak HTTP at their addresses, so only their heartbeats tell of them.
fn can_be_dialed(info: &NodeInfo) -> bool {
    !matches!(info.role, Role::Gateway | Role::Store)
}

/// Each has a task of its own.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scan {
    /// At leisure, since no client waits for them and a review holds the desk, which every wake needs.
    LogNodes,
    OtherNodes,
}

impl Scan {
    fn of(role: Role) -> Self {
        if role == Role::Log { Self::LogNodes } else { Self::OtherNodes }
    }
}

impl Leader {
    pub fn heartbeat(self: &Arc<Self>, heartbeat: Heartbeat) -> HeartbeatReply {
        let Heartbeat { info, vitals, links, stall, known } = heartbeat;
        let progress = Progress { era: self.era, index: self.member.state.applied_index() };
        let desk = &mut *self.desk.lock();
        let (name, role) = (info.name.clone(), info.role);
        let process = |desk: &Desk| desk.fleet.peer(&name).map(|peer| peer.state.info.incarnation);
        let before = process(desk);
        if desk.fleet.heard(info, vitals) {
            if before.is_some() && before != process(desk) {
                self.fence_restarted(desk, &name);
            }
            self.node_changed(desk, &name);
        }
        desk.fleet.reported(&name, links);
        desk.fleet.stalls(&name, stall);
        let update = desk.fleet.update_since(known);
        let has_all = update.version >= desk.fleet.version();
        let interval = if has_all { desk.fleet.heartbeat_interval(role) } else { Duration::ZERO };
        HeartbeatReply { update, progress, interval }
    }

    /// Raises the generation of a restarted page server's rows, so that what its last process sent is void.
    fn fence_restarted(self: &Arc<Self>, desk: &Desk, name: &NodeName) {
        if desk.fleet.peer(name).is_none_or(|peer| peer.state.info.role != Role::Page) {
            return;
        }
        let (leader, name) = (self.clone(), name.clone());
        self.spawn(async move {
            let mut after = None;
            loop {
                let entries =
                    leader.member.state.read(|table| read::entries_on(table, &name, after, SCAN_ROWS));
                let Some(last) = entries.last() else { return };
                after = Some(last.row.id);
                join_all(entries.iter().map(|entry| leader.assign(&entry.row, name.clone()))).await;
            }
        });
    }

    pub(super) fn node_changed(&self, desk: &mut Desk, name: &NodeName) {
        let Some(peer) = desk.fleet.peer(name) else { return };
        let NodeState { info, alive, draining, .. } = &peer.state;
        self.record(desk, peer);
        tracing::info!(node = %name, incarnation = %info.incarnation, alive, draining, "a node's standing");
        self.review_node(desk, name);
    }

    fn review_node(&self, desk: &mut Desk, name: &NodeName) {
        desk.fleet.peer(name).inspect(|peer| desk.placer.joined(&desk.fleet, &peer.state.info));
        desk.to_scan.insert(name.clone());
        self.scan_wanted.send_replace(());
        self.fleet_changed.send_replace(());
    }

    /// Doesn't wait for the outcome: `tend_fleet` proposes it again if need be.
    fn record(&self, desk: &Desk, peer: &Peer) {
        drop(desk.fleet.to_record(peer).map(|op| self.member.proposer.propose(op)));
    }

    fn died(&self, desk: &mut Desk, name: &NodeName) {
        self.member.metrics.deaths.inc();
        self.node_changed(desk, name);
    }

    pub fn nodes(&self, role: Role) -> Vec<NodeState> {
        let desk = self.desk.lock();
        desk.fleet
            .peers()
            .filter(|peer| peer.state.info.role == role)
            .map(|peer| peer.state.clone())
            .collect()
    }

    async fn probe(&self, info: &NodeInfo) -> Probe {
        let probe = dial(&self.member.node.network, &info.address).await;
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

    /// Gives whether the node answered.
    pub async fn suspect(&self, Suspect { node, is_silent }: Suspect) -> bool {
        let info = {
            let fleet = &mut self.desk.lock().fleet;
            if fleet.summon(&node, is_silent) {
                self.member.attendants.tell(&node, &Summons::Beat { from_leader: true });
            }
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

    /// Calls a node, and gives up as soon as it is declared dead.
    pub(super) async fn call<C: Call>(
        &self,
        name: &NodeName,
        time: Duration,
        request: C,
    ) -> anyhow::Result<C::Reply> {
        let address = || {
            let desk = self.desk.lock();
            desk.fleet.peer(name).filter(|peer| peer.state.alive).map(|peer| peer.state.info.address.clone())
        };
        let mut changes = self.fleet_changed.subscribe();
        let link = self.member.node.network.link(&address().with_context(|| format!("{name} is dead"))?);
        let dead = async { while changes.changed().await.is_ok() && address().is_some() {} };
        let reply = link.call(&request);
        drop(request);
        tokio::select! {
            reply = timeout(time, reply) => Ok(reply??),
            () = dead => anyhow::bail!("{name} has died"),
        }
    }

    /// Dials each node too: its last heartbeat may be from a process that has just been killed.
    pub async fn list_nodes(&self) -> Vec<NodeReport> {
        let alive: Vec<_> = {
            let desk = self.desk.lock();
            desk.fleet.peers().filter(|peer| peer.state.alive).map(|peer| peer.state.info.clone()).collect()
        };
        let answers = alive.into_iter().map(async |info| {
            let answered =
                !can_be_dialed(&info) || self.probe(&info).await == Probe::Answered(info.incarnation);
            answered.then_some((info.name, info.incarnation))
        });
        let answering: HashMap<_, _> = join_all(answers).await.into_iter().flatten().collect();
        let desk = self.desk.lock();
        let mut unrepaired: HashSet<_> = desk.short.values().flatten().collect();
        let is_log =
            |name: &&NodeName| desk.fleet.peer(name).is_some_and(|peer| peer.state.info.role == Role::Log);
        unrepaired.extend(desk.to_scan.iter().chain(&desk.scanning).filter(is_log));
        let mut links = desk.fleet.links_at_both_ends();
        let reports = desk.fleet.peers().map(|peer| {
            let NodeInfo { name, incarnation, role, .. } = &peer.state.info;
            let seated =
                *role != Role::Catalog || members::voter_id(&self.member.raft, name.as_str()).is_some();
            let present =
                peer.judged && peer.state.alive && seated && answering.get(name) == Some(incarnation);
            let is_hampered = peer.measure > Some(Measure::PassedOver);
            NodeReport {
                state: peer.state.clone(),
                vitals: peer.vitals.clone(),
                changed: peer.changed,
                healthy: present && !unrepaired.contains(name) && !is_hampered,
                links: links.remove(name).unwrap_or_default(),
                measure: peer.measure,
            }
        });
        reports.collect()
    }

    pub(super) async fn tick(self: Arc<Self>) {
        {
            // Whatever died along with the last leader is found at once.
            let desk = &mut *self.desk.lock();
            let names: Vec<_> = desk.fleet.peers().map(|peer| peer.state.info.name.clone()).collect();
            names.iter().for_each(|name| self.start_probe(desk, name));
        }
        self.member.attendants.tell_all(&Summons::Beat { from_leader: true });
        let (mut last, mut told) = (Instant::now(), (self.desk.lock().fleet.version(), Instant::now()));
        for round in 0u64.. {
            sleep(TICK).await;
            let elapsed = std::mem::replace(&mut last, Instant::now()).elapsed();
            let raft = &self.member.raft;
            let acked = raft.as_leader().ok().and_then(|leader| leader.last_quorum_acked());
            let has_quorum =
                raft.voter_ids().count() == 1 || acked.is_some_and(|at| at.elapsed() < QUORUM_SILENCE_MAX);
            self.has_quorum.store(has_quorum, Ordering::Relaxed);

            let desk = &mut *self.desk.lock();
            desk.placer.tick(elapsed);
            for ((role, reason), count) in desk.placer.take_placed() {
                let labels = [("role", role.as_str()), ("to", reason.as_str())];
                self.member.metrics.placements.get_or_create(&labels).inc_by(count);
            }
            self.member.metrics.chores.set(desk.running.len() as i64);
            self.member.metrics.short_of_copies.set(desk.short.len() as i64);
            if !has_quorum {
                continue;
            }
            let tick = desk.fleet.tick(elapsed);
            tick.dead.iter().for_each(|name| self.died(desk, name));
            if !tick.to_probe.is_empty() && round.is_multiple_of(PURSUE_EVERY_TICKS) {
                self.pursue(desk, &tick.to_probe);
            }
            for name in &tick.to_review {
                let measure = desk.fleet.peer(name).and_then(|peer| peer.measure).map(Measure::as_str);
                tracing::warn!(node = %name, measure, "a node's links have been judged");
                self.review_node(desk, name);
            }
            if desk.fleet.version() > told.0 && told.1 <= last {
                let (since, update) = (told.0, desk.fleet.update_since(told.0));
                told = (update.version, last + NEWS_GAP_FOR_EACH_NODE * desk.fleet.peers().count() as u32);
                self.member.attendants.tell_all(&Summons::News { since, update });
            }
            self.start_due_work(desk);
        }
    }

    /// Due work can wait, so it starts no faster than the page servers finish it.
    fn start_due_work(self: &Arc<Self>, desk: &mut Desk) {
        let held = || desk.fleet.workers(Role::Page).map(|peer| desk.placer.held(&peer.state.info.name));
        let due = self.member.state.read(|table| {
            let asleep = held().sum::<u64>().saturating_sub(read::totals(table).awake);
            let room = (ASLEEP_ROWS_PER_SERVER * held().count() as u64).saturating_sub(asleep);
            read::due(table, Timestamp::now(), DUE_ROWS_PER_TICK.min(room as usize))
        });
        due.iter().for_each(|entry| drop(self.review(desk, entry)));
    }

    /// Reviews each changed node's rows, and sends them to it again. Dead nodes go first.
    pub(super) async fn scan_nodes(self: Arc<Self>, scan: Scan) {
        let mut wanted = self.scan_wanted.subscribe();
        loop {
            let next = {
                let desk = &mut *self.desk.lock();
                let states = desk.to_scan.iter().filter_map(|name| Some(&desk.fleet.peer(name)?.state));
                let ours = states.filter(|state| Scan::of(state.info.role) == scan);
                let next = ours.min_by_key(|state| state.alive).cloned();
                let name = next.as_ref().and_then(|state| desk.to_scan.take(&state.info.name));
                if scan == Scan::LogNodes {
                    desk.scanning = name;
                }
                next
            };
            let Some(NodeState { info, .. }) = next else {
                wanted.changed().await.ok();
                continue;
            };
            let (mut after, mut began) = (None, Instant::now());
            while let Some(last) = self.review_some(&info, after) {
                tokio::task::yield_now().await;
                if scan == Scan::LogNodes {
                    sleep(LOG_SCAN_REST * began.elapsed()).await;
                }
                (after, began) = (Some(last), Instant::now());
            }
        }
    }

    fn review_some(self: &Arc<Self>, node: &NodeInfo, after: Option<DatabaseId>) -> Option<DatabaseId> {
        let desk = &mut *self.desk.lock();
        let entries = self.member.state.read(|table| read::entries_on(table, &node.name, after, SCAN_ROWS));
        entries.iter().for_each(|entry| drop(self.review(desk, entry)));
        if node.role != Role::Log {
            self.tell(desk, &node.name, entries.iter().map(|entry| entry.row.id));
        }
        entries.last().map(|entry| entry.row.id)
    }

    /// The work that no event sets off.
    pub(super) async fn tend_fleet(self: Arc<Self>) {
        let mut short_rounds = HashMap::new();
        loop {
            sleep(TEND_EVERY).await;
            members::advance(&self.member.raft, &self.member.directory).await;
            self.hand_over_if_leaving().await;
            {
                let desk = self.desk.lock();
                desk.fleet.peers().for_each(|peer| self.record(&desk, peer));
            }
            self.tend_outboxes(&mut self.desk.lock());
            self.audit_computes(&mut short_rounds);
            self.cool_hot_spot().await;
        }
    }

    async fn hand_over_if_leaving(&self) {
        let raft = &self.member.raft;
        if self.desk.lock().fleet.standing(&self.member.node.info.name, None) == Standing::Leaving {
            let mut heirs = self.nodes(Role::Catalog).into_iter().filter(NodeState::takes_work);
            if let Some(heir) = heirs.find_map(|heir| members::voter_id(raft, heir.info.name.as_str())) {
                raft.trigger().transfer_leader(heir).await.ok();
            }
        }
    }

    /// A wake can be recorded after its compute has given up on it. The row then names a live process that knows
    /// nothing of it, which shows as a count that stays too low. Sent its rows again, the compute recovers them.
    fn audit_computes(self: &Arc<Self>, short_rounds: &mut HashMap<NodeName, (u32, u64)>) {
        let (desk, mut behind) = (&mut *self.desk.lock(), Vec::new());
        for peer in desk.fleet.workers(Role::Compute) {
            let name = &peer.state.info.name;
            // Its count is a heartbeat old, so it is compared with the least that it has held since it first fell short.
            let ((rounds, least), held) =
                (short_rounds.entry(name.clone()).or_default(), desk.placer.held(name));
            *least = if *rounds == 0 { held } else { held.min(*least) };
            *rounds = if peer.vitals.databases < *least { *rounds + 1 } else { 0 };
            if *rounds >= AUDIT_AFTER_ROUNDS
                && (*rounds / AUDIT_AFTER_ROUNDS).is_power_of_two()
                && (*rounds).is_multiple_of(AUDIT_AFTER_ROUNDS)
            {
                tracing::info!(compute = %name, "a compute holds fewer databases than the rows give it");
                behind.push(name.clone());
            }
        }
        desk.to_scan.extend(behind);
        self.scan_wanted.send_replace(());
    }

    async fn cool_hot_spot(&self) {
        let moves: Vec<_> = {
            let Desk { placer, fleet, .. } = &mut *self.desk.lock();
            let Some(hot) = placer.hot_spot(fleet) else { return };
            let from = Some(DatabaseId::random());
            let entries =
                self.member.state.read(|table| read::entries_on(table, &hot, from, MOVES_PER_ROUND));
            // Only awake databases: the others will leave by themselves.
            let awake = entries.into_iter().filter(|entry| entry.is_awake());
            let placed = awake.filter_map(|entry| Some((placer.page_server(fleet, &entry)?, entry.row)));
            placed.filter(|(to, _)| *to != hot).collect()
        };
        join_all(moves.into_iter().map(|(to, row)| self.assign(&row, to))).await;
    }
}

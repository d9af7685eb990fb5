//! The leader's rounds, and what follows a change in a node's standing.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::join_all;
use openraft::Instant as _;
use tidewell_catalog_state::leader::{Peer, Standing};
use tidewell_catalog_state::{Op, read};
use tidewell_core::{NodeName, Timestamp};
use tidewell_wire::Call;
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::{NodeInfo, NodeState, Role};
use tokio::time::{sleep, timeout};

use super::health::Told;
use super::reviews::Scan;
use super::{Desk, Leader};
use crate::membership;
use crate::raft::members;

const TICK: Duration = Duration::from_millis(50);
/// A leader that its quorum hasn't answered for this long may have been replaced, and judges nobody.
const QUORUM_SILENCE_MAX: Duration = Duration::from_secs(1);
/// A deleted database falls due twice: as it leaves the trash, and for its last listing.
const DUE_ROWS_PER_TICK: usize = 256;
/// How many rows that aren't awake a page server may hold, on average, before due work waits.
const ASLEEP_ROWS_PER_SERVER: u64 = 8192;
const SCAN_ROWS: usize = 128;
const TEND_EVERY: Duration = Duration::from_millis(500);
/// For how many rounds a compute must hold fewer databases than the rows give it before it is sent them again.
const AUDIT_AFTER_ROUNDS: u32 = 10;

impl Leader {
    /// Raises the generation of a restarted page server's rows, so that what its last process sent is void.
    pub(super) fn fence_restarted(self: &Arc<Self>, desk: &Desk, name: &NodeName) {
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

    pub(super) fn node_changed(&self, desk: &mut Desk, name: &NodeName, scan: Scan) {
        let Some(peer) = desk.fleet.peer(name) else { return };
        let NodeState { info, alive, draining, .. } = &peer.state;
        self.record(desk, peer);
        desk.footholds.note_node(&peer.state);
        tracing::info!(node = %name, incarnation = %info.incarnation, alive, draining, "a node's standing");
        if !alive {
            self.deaths.send_replace(());
        }
        self.scan_node(desk, name, scan);
        self.heed_change(desk, name);
    }

    pub(super) fn heed_change(&self, desk: &mut Desk, name: &NodeName) {
        desk.fleet.peer(name).inspect(|peer| desk.placer.joined(&desk.fleet, &peer.state.info));
        desk.agenda.hurry();
        self.agenda_changed.notify_one();
        self.fleet_changed.send_replace(());
    }

    /// Doesn't wait for the outcome: `tend_fleet` proposes it again if need be.
    fn record(&self, desk: &Desk, peer: &Peer) {
        let op = desk.fleet.to_record(peer).map(|op| match op {
            Op::Node { info, alive: false } if info.role == Role::Log && peer.has_ended_its_drain() => {
                Op::Left(info)
            }
            op => op,
        });
        drop(op.map(|op| self.member.proposer.propose(op)));
    }

    pub fn nodes(&self, role: Role) -> Vec<NodeState> {
        let desk = self.desk.lock();
        desk.fleet
            .peers()
            .filter(|peer| peer.state.info.role == role)
            .map(|peer| peer.state.clone())
            .collect()
    }

    /// Calls a node, and gives up as soon as it is declared dead.
    pub(super) async fn call<C: Call>(
        &self,
        name: &NodeName,
        time: Duration,
        request: C,
    ) -> anyhow::Result<C::Reply> {
        let place = || {
            let desk = self.desk.lock();
            let info = &desk.fleet.peer(name).filter(|peer| peer.state.alive)?.state.info;
            Some((info.role, info.address.clone()))
        };
        let mut changes = self.deaths.subscribe();
        let (role, address) = place().with_context(|| format!("{name} is dead"))?;
        let link = self.member.node.network.link(name, role, &address);
        let dead = async { while changes.changed().await.is_ok() && place().is_some() {} };
        let reply = link.call(&request);
        drop(request);
        tokio::select! {
            reply = timeout(time, reply) => Ok(reply??),
            () = dead => anyhow::bail!("{name} has died"),
        }
    }

    pub(super) async fn tick(self: Arc<Self>) {
        self.summon_all();
        let mut last = Instant::now();
        let mut told = Told { version: self.desk.lock().fleet.version(), next_at: last };
        loop {
            sleep(TICK).await;
            let elapsed = std::mem::replace(&mut last, Instant::now()).elapsed();
            let raft = &self.member.raft;
            let acked = raft.as_leader().ok().and_then(|leader| leader.last_quorum_acked());
            let has_quorum =
                raft.voter_ids().count() == 1 || acked.is_some_and(|at| at.elapsed() < QUORUM_SILENCE_MAX);
            self.has_quorum.store(has_quorum, Ordering::Relaxed);
            self.member.metrics.leading.set(has_quorum.into());

            let awake = self.member.state.read(read::totals).awake;
            let desk = &mut *self.desk.lock();
            desk.pacing.awake = awake;
            desk.placer.tick(elapsed);
            for ((role, reason), count) in desk.placer.take_placed() {
                let labels = [("role", role.as_str()), ("to", reason.as_str())];
                self.member.metrics.placements.get_or_create(&labels).inc_by(count);
            }
            self.member.metrics.chores.set(desk.agenda.len() as i64);
            self.member.metrics.short_of_copies.set(desk.short.len() as i64);
            if !has_quorum {
                continue;
            }
            self.heed_roll(desk);
            self.judge(desk, elapsed);
            self.spread_news(desk, &mut told);
            self.repeat_closings(desk);
            self.start_due_work(desk);
        }
    }

    /// Due work can wait, so it starts no faster than the page servers finish it.
    fn start_due_work(self: &Arc<Self>, desk: &mut Desk) {
        if self.member.state.read(|table| read::due(table, Timestamp::now(), 1)).is_empty() {
            return;
        }
        let held = || desk.fleet.workers(Role::Page).map(|peer| desk.placer.held(&peer.state.info.name));
        let due = self.member.state.read(|table| {
            let asleep = held().sum::<u64>().saturating_sub(read::totals(table).awake);
            let room = (ASLEEP_ROWS_PER_SERVER * held().count() as u64).saturating_sub(asleep);
            read::due(table, Timestamp::now(), DUE_ROWS_PER_TICK.min(room as usize))
        });
        due.iter().for_each(|entry| drop(self.review(desk, entry)));
    }

    /// The work that no event sets off.
    pub(super) async fn tend_fleet(self: Arc<Self>) {
        let mut short_rounds = HashMap::new();
        loop {
            sleep(TEND_EVERY).await;
            membership::advance(&self.member).await;
            for absent in self.nodes(Role::Catalog).iter().filter(|it| !it.alive) {
                membership::introduce(&self.member, absent.info.name.as_str());
            }
            self.unseat_the_retired().await;
            self.hand_over_if_leaving().await;
            {
                let desk = self.desk.lock();
                desk.fleet.peers().for_each(|peer| self.record(&desk, peer));
                for peer in desk.fleet.peers().filter(|peer| desk.fleet.is_due_to_retire(peer)) {
                    let (node, disk) = (peer.state.info.name.clone(), peer.state.info.disk);
                    tracing::info!(%node, "retiring a compute that has drained and ended");
                    drop(self.member.proposer.propose(Command::Retire { node, disk }.into()));
                }
            }
            self.tend_outboxes(&mut self.desk.lock());
            self.audit_computes(&mut short_rounds);
            self.settle_version().await;
        }
    }

    /// Earlier releases let a retired disk join again.
    async fn unseat_the_retired(&self) {
        let members = self.nodes(Role::Catalog);
        let alive = Vec::from_iter(members.iter().filter(|it| it.alive).map(|it| it.info.name.as_str()));
        for NodeState { info, .. } in members.iter().filter(|it| it.is_removed()) {
            // A rebuilt catalog may have a new member of that name, which has yet to send a heartbeat.
            let is_new = |caller: &NodeInfo| caller.name == info.name && caller.disk != info.disk;
            let is_judged = self.desk.lock().fleet.peer(&info.name).is_some_and(|peer| peer.judged);
            if is_judged && !self.member.callers.of(None).iter().any(is_new) {
                membership::remove(&self.member.raft, info.name.as_str(), &alive).await.ok();
            }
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
        behind.iter().for_each(|name| self.scan_node(desk, name, Scan::Inherited));
    }
}

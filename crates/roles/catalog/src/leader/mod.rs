//! What a member does while it leads. All of it is rebuilt from the rows and the next heartbeats, and dropped whole
//! when the member stops leading.
//!
//! A row is *reviewed* when it changes, when a node that it names changes, and when its time comes. A review starts
//! a task for each chore that the row needs (`chores`). `health` watches the nodes, and `notify` tells them of
//! changed rows. `balance` moves busy databases.

mod absences;
mod admissions;
mod arrivals;
mod balance;
mod bulletin;
mod bury;
mod chores;
mod closings;
mod evict;
mod fleet;
mod followers;
mod footholds;
mod health;
mod homes;
mod late_reads;
mod moves;
mod news;
mod notify;
mod recent;
mod set_aside;
mod terms;
mod unsettled;
mod upgrade;
mod zones;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use openraft::metrics::RaftServerMetrics;
use parking_lot::Mutex;
use tidewell_catalog_state::leader::{Chore, Liveness, Placer, Want, awaited, lost_by, still_commits};
use tidewell_catalog_state::{Entry, Op, Outcome, budgets, read};
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::catalog::{Answer, CatalogError, Change, Command, Placement};
use tidewell_wire::fleet::Role;
use tidewell_wire::names::{Naming, Unnamed};
use tidewell_wire::row::Row;
use tokio::sync::{Notify, Semaphore, oneshot, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::disk::Watcher;
use crate::member::Member;
use crate::raft::Types;
use crate::{backup, identity};

pub struct Leader {
    pub member: Arc<Member>,
    pub era: u64,
    /// Locked before the state is read, so that no review is of an older row than the one before it.
    desk: Mutex<Desk>,
    has_quorum: AtomicBool,
    /// Marks each change of a node's standing.
    fleet_changed: watch::Sender<()>,
    scan_wanted: watch::Sender<()>,
    found_unsettled: Notify,
    /// Bounds each kind of chore, so that waiting clients, whose wakes come another way, go first.
    turns: [Semaphore; Chore::ALL.len()],
    /// Seals that wait for their answers, by nonce.
    seals: Mutex<HashMap<u64, oneshot::Sender<()>>>,
    awaited: news::Awaited,
    /// Absent until somebody follows a team. Locked before the state is read.
    bulletin: Mutex<Option<bulletin::Bulletin>>,
    witnessed: terms::Witnessed,
    announced: admissions::Announced,
    ended: CancellationToken,
}

struct Desk {
    fleet: Liveness,
    placer: Placer,
    recent: recent::Recent,
    closings: closings::Closings,
    footholds: footholds::Footholds,
    moves: moves::Moves,
    running: HashSet<(DatabaseId, Chore)>,
    /// The rows that are short of copies, and the nodes that lost them.
    short: HashMap<DatabaseId, Vec<NodeName>>,
    /// The rows whose take-overs wait, and the dead log nodes that they wait for.
    awaited: HashMap<DatabaseId, Vec<NodeName>>,
    unsettled: BTreeSet<DatabaseId>,
    /// The nodes whose rows wait for a review, and the log node whose rows are having it.
    to_scan: BTreeSet<NodeName>,
    scanning: Option<NodeName>,
    probing: HashSet<NodeName>,
    /// The log nodes whose arrival has yet to reach a witness.
    arriving: HashSet<NodeName>,
    /// The nodes that were down when this member began to lead, and so may have been arriving.
    found_down: HashSet<NodeName>,
    /// The log processes that the backup may still have as left, and that may have come back.
    returners: HashSet<tidewell_core::Incarnation>,
    /// When each page server may next be asked for a repair's upload.
    next_repair: HashMap<NodeName, tokio::time::Instant>,
    outboxes: HashMap<NodeName, notify::Outbox>,
}

/// Leads whenever Raft says so.
pub async fn take_turns(member: &Arc<Member>) -> anyhow::Result<()> {
    loop {
        let Some(term) = leads_in_other_than(member, None).await? else { continue };
        tokio::select! {
            deposed = leads_in_other_than(member, Some(term)) => { deposed?; }
            ended = lead(member, term) => ended?,
        }
        if let Some(leader) = member.leader.write().take() {
            leader.ended.cancel();
            tracing::info!(term, "no longer leading the catalog");
        }
        for gauge in [
            &member.metrics.leading,
            &member.metrics.chores,
            &member.metrics.short_of_copies,
            &member.metrics.backup_behind,
        ] {
            gauge.set(0);
        }
    }
}

/// Waits until the term in which this member leads, if any, is not `known`. A worker watches, as for elections.
async fn leads_in_other_than(member: &Member, known: Option<u64>) -> anyhow::Result<Option<u64>> {
    let leading = |now: &RaftServerMetrics<Types>| {
        (now.state == ServerState::Leader).then_some(now.vote.leader_id.term)
    };
    let mut metrics = member.raft.server_metrics();
    let watch = tokio::spawn(async move { metrics.wait_until(|now| leading(now) != known).await });
    Ok(leading(&AbortOnDropHandle::new(watch).await??))
}

/// Returns if the catalog turns out to be behind, so as to start again with its recovery.
async fn lead(member: &Arc<Member>, term: u64) -> anyhow::Result<()> {
    while member.barrier.pass().await.is_err() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let era = identity::establish(member).await?;
    upgrade::ensure_version(member).await;
    while !member.state.read(read::counts_sizes) {
        if !member.proposer.propose(Op::CountSizes).await.is_ok_and(|applied| applied.verdict.is_ok()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    let leader = member.state.watch(|table, departures| {
        let down = read::nodes(table).into_iter().filter(|it| !it.state.alive);
        let mut desk = Desk {
            fleet: Liveness::new(era, read::nodes(table)),
            placer: Placer::new(read::duty_counts(table)),
            recent: recent::Recent::new(tokio::time::Instant::now()),
            closings: closings::Closings::default(),
            footholds: footholds::Footholds::new(read::nodes(table).into_iter().map(|it| it.state)),
            moves: moves::Moves::default(),
            running: HashSet::new(),
            short: HashMap::new(),
            awaited: HashMap::new(),
            unsettled: BTreeSet::new(),
            to_scan: BTreeSet::new(),
            scanning: None,
            probing: HashSet::new(),
            arriving: HashSet::new(),
            returners: arrivals::drained(table),
            found_down: down.map(|it| it.state.info.name).collect(),
            next_repair: HashMap::new(),
            outboxes: HashMap::new(),
        };
        for (node, database) in departures {
            desk.outboxes.entry(node.clone()).or_default().waiting.insert(*database);
        }
        Arc::new(Leader {
            member: member.clone(),
            era,
            desk: Mutex::new(desk),
            has_quorum: AtomicBool::new(true),
            fleet_changed: watch::Sender::new(()),
            scan_wanted: watch::Sender::new(()),
            found_unsettled: Notify::new(),
            turns: Chore::ALL.map(|chore| Semaphore::new(chores::at_once(chore))),
            seals: Mutex::default(),
            awaited: news::Awaited::default(),
            bulletin: Mutex::default(),
            witnessed: terms::Witnessed::default(),
            announced: admissions::Announced::default(),
            ended: CancellationToken::new(),
        })
    });
    *member.leader.write() = Some(leader.clone());
    member.metrics.leading.set(1);
    tracing::info!(term, "leading the catalog");
    leader.spawn(leader.clone().tick());
    leader.spawn(leader.clone().scan_nodes(fleet::Scan::LogNodes));
    leader.spawn(leader.clone().scan_nodes(fleet::Scan::OtherNodes));
    leader.spawn(leader.clone().tend_fleet());
    leader.spawn(leader.clone().tend_footholds());
    leader.spawn(leader.clone().balance());
    leader.spawn(crate::archive::keep(member.clone()));
    leader.spawn(leader.clone().settle());
    leader.spawn(leader.clone().bind_zones());
    leader.spawn(leader.clone().call_witnesses());
    leader.spawn(leader.clone().announce_arrivals());
    leader.spawn(crate::hours::keep(member.clone()));
    leader.spawn(crate::hours::sweep(member.clone()));
    tokio::select! {
        failed = backup::keep(&leader) => failed,
        () = member.behind.until_in(era) => Ok(()),
    }
}

impl Leader {
    pub fn has_quorum(&self) -> bool {
        self.has_quorum.load(Ordering::Relaxed)
    }

    /// Gives the answer only if it is complete while this member still leads. The table may be emptied afterwards.
    pub async fn answer<T>(&self, answer: impl Future<Output = Answer<T>>) -> Answer<T> {
        let answer = self.ended.run_until_cancelled(answer).await.filter(|_| !self.ended.is_cancelled());
        answer.unwrap_or_else(|| Err(crate::raft::not_leader(&self.member.raft)))
    }

    /// Runs a task until this member stops leading.
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.ended.clone().run_until_cancelled_owned(task));
    }

    fn review(self: &Arc<Self>, desk: &mut Desk, entry: &Entry) -> Vec<Chore> {
        let id = entry.row.id;
        match lost_by(entry, &desk.fleet) {
            lost if lost.is_empty() => desk.short.remove(&id),
            lost => desk.short.insert(id, lost),
        };
        match awaited(&entry.row, &desk.fleet) {
            None => desk.awaited.remove(&id),
            Some(awaited) => desk.awaited.insert(id, awaited.nodes),
        };
        if entry.row.extras.unsettled.is_none() {
            desk.unsettled.remove(&id);
        } else if desk.unsettled.insert(id) {
            self.found_unsettled.notify_one();
        }
        let chores = tidewell_catalog_state::leader::chores(entry, &desk.fleet, Timestamp::now());
        for &chore in &chores {
            if desk.running.insert((id, chore)) {
                self.spawn(self.clone().see_to(id, chore));
            }
        }
        chores
    }

    /// Whether the command is a roll-over that no commit waits for, as far as this leader can tell.
    pub fn is_precaution(&self, command: &Command) -> bool {
        let (Command::Switch(switch) | Command::AnchoredSwitch(switch, _)) = command else { return false };
        matches!(switch.change, Change::Roll { .. })
            && (self.member.state.read(|table| read::row(table, switch.database)))
                .is_some_and(|row| still_commits(&row, &self.desk.lock().fleet))
    }

    /// Gives the id instead, if the name's database is in the middle of its deletion.
    pub fn route(
        &self,
        name: &str,
        want: Want,
        gateway: Option<&NodeName>,
    ) -> Answer<Result<Option<Placement>, DatabaseId>> {
        self.require_one_meaning(name)?;
        // An idle database's blocks are unpacked first, so that other routes needn't wait for that.
        self.member.state.read(|table| read::lookup(table, name));
        let mut desk = self.desk.lock();
        match self.member.state.read(|table| read::lookup(table, name)) {
            None => Ok(Ok(None)),
            Some(entry) if entry.deleting => Ok(Err(entry.row.id)),
            Some(entry)
                if self
                    .member
                    .state
                    .read(|table| read::crashes(table, Timestamp::now(), &entry.row))
                    .set_aside
                    .is_some() =>
            {
                Err(CatalogError::SetAside)
            }
            Some(entry) if let Some(damage) = entry.row.damage() => Err(CatalogError::Damaged(damage)),
            Some(entry) if entry.row.extras.halted_until.is_some() && gateway.is_some() => {
                Err(CatalogError::Unavailable("the database is being reset".into()))
            }
            Some(entry) if entry.row.extras.next_name.is_some() && gateway.is_some() => {
                Err(CatalogError::Unavailable("the database is being renamed".into()))
            }
            Some(entry) => Ok(Ok(Some(self.place(&mut desk, entry, want, gateway)?))),
        }
    }

    fn place(
        &self,
        desk: &mut Desk,
        entry: Entry,
        want: Want,
        gateway: Option<&NodeName>,
    ) -> Answer<Placement> {
        if (want == Want::Primary || entry.row.extras.unsettled.is_some()) && gateway.is_some() {
            self.require_log_nodes(desk, &entry.row)?;
        }
        // An awake one may have a transaction to finish, and its compute refuses the rest.
        let would_start = match want {
            Want::Primary => entry.row.owner.is_none() && gateway.is_some(),
            Want::Replica => entry.row.replicas.is_empty() && gateway.is_some(),
            Want::AnotherReplica => true,
        };
        let allowance = |table: &_| budgets::allowance(table, Timestamp::now(), &entry.row);
        if would_start && let Some(halt) = self.member.state.read(allowance).and_then(|it| it.halt) {
            return Err(CatalogError::Halted(halt));
        }
        let (admitted, storage_room) = self.member.state.read(|table| {
            let kept = desk.moves.kept_from(table, &entry);
            (read::admit_wake_beside(table, &entry, kept), read::storage_room(table, &entry.row))
        });
        admitted.map_err(|refusal| CatalogError::Quota(refusal.to_string()))?;
        let none = |role| CatalogError::Unavailable(format!("no {role} is alive"));
        let Desk { placer, fleet, .. } = desk;
        let compute = placer.compute(fleet, &entry, want, gateway).ok_or_else(|| none("compute"))?;
        let page_server = entry.row.page_server.clone().or_else(|| placer.page_server(fleet, &entry));
        let page_server = page_server.ok_or_else(|| none("page server"))?;
        let naming = self.naming(desk, &entry.row);
        Ok(Placement { row: entry.row, compute, page_server, storage_room, naming })
    }

    pub fn require_one_meaning(&self, name: &str) -> Answer<()> {
        let reason = self.member.state.read(|table| read::ambiguity(table, name));
        reason.map(CatalogError::AmbiguousHost).map_or(Ok(()), Err)
    }

    pub fn resolve(&self, name: &str) -> Option<(Row, Naming)> {
        let desk = self.desk.lock();
        let row = self.member.state.read(|table| read::lookup(table, name))?.row;
        let naming = self.naming(&desk, &row);
        Some((row, naming))
    }

    fn naming(&self, desk: &Desk, row: &Row) -> Naming {
        let at = self.member.state.read(|table| read::named_at(table, row.id));
        desk.recent.naming(row.token_id(), at, Timestamp::now(), tokio::time::Instant::now())
    }

    pub fn unnamed(&self, name: &str) -> Unnamed {
        let ids = self.desk.lock().recent.unnamed(name);
        let rows = self
            .member
            .state
            .read(|table| ids.iter().filter_map(|id| read::row_or_tombstone(table, *id)).collect());
        Unnamed { rows, ousted: self.ousted(&ids) }
    }

    pub fn all_ousted(&self) -> Vec<(NodeName, Duration)> {
        let ids = self.desk.lock().recent.deserted();
        let mut ousted = self.ousted(&ids);
        ousted.sort_unstable_by(|one, other| other.cmp(one));
        ousted.dedup_by(|next, longest| next.0 == longest.0);
        ousted
    }

    pub fn ousted(&self, ids: &[DatabaseId]) -> Vec<(NodeName, Duration)> {
        let computes = self.nodes(Role::Compute).into_iter().filter(|node| !node.is_removed());
        self.desk.lock().recent.ousted(ids, computes.map(|node| node.info.name), tokio::time::Instant::now())
    }
}

impl Watcher for Leader {
    fn applied(self: Arc<Self>, outcomes: &[Outcome]) {
        self.awaited.tell(outcomes);
        if let Some(bulletin) = &mut *self.bulletin.lock() {
            outcomes.iter().flat_map(|outcome| &outcome.rows).for_each(|change| bulletin.row_changed(change));
        }
        let desk = &mut *self.desk.lock();
        for outcome in outcomes {
            if let Some(record) = outcome.node.as_ref().filter(|record| desk.fleet.recorded(record)) {
                self.node_changed(desk, &record.state.info.name);
            }
            for change in &outcome.rows {
                self.member.metrics.backup_behind.inc();
                desk.placer.row_changed(change);
                desk.closings.note(change);
                desk.recent.note(change, tokio::time::Instant::now());
                if let Some(after) = &change.after {
                    self.announce(desk, change.before.as_ref().map(|before| &before.row), &after.row);
                    change.before.iter().for_each(|before| self.tell_home(desk, before, after));
                    desk.footholds.note_row(change.before.as_ref(), after);
                    self.review(desk, after);
                }
            }
        }
    }
}

//! What a member does while it leads. All of it is rebuilt from the rows and the next heartbeats, and dropped whole
//! when the member stops leading.
//!
//! A row is *reviewed* when it changes, when a node that it names changes, and when its time comes (`reviews`). A review
//! puts each chore that the row needs on the `agenda`, and `chores` carries them out. `health` watches the nodes, and
//! `notify` tells them of changed rows. `routes` places wakes, and `balance` moves busy databases.

mod absences;
mod admissions;
mod agenda;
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
mod listings;
mod moves;
mod news;
mod notify;
mod recent;
mod renewals;
mod reviews;
mod routes;
mod set_aside;
pub mod slot;
mod terms;
mod unsettled;
mod upgrade;
pub mod witnesses;
mod zones;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use openraft::metrics::RaftServerMetrics;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tidewell_catalog_state::leader::{Liveness, Placer, still_commits};
use tidewell_catalog_state::{Op, read};
use tidewell_core::{DatabaseId, NodeName};
use tidewell_wire::catalog::{Answer, Change, Command};
use tokio::sync::{Notify, oneshot, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use self::reviews::Scan;
use self::slot::Slot;
use crate::entries::Types;
use crate::member::Member;
use crate::{backup, identity};

pub struct Leader {
    pub member: Arc<Member>,
    pub era: u64,
    /// What followers and tiers know this era by.
    pub rebuild_number: u64,
    /// Each of these three is locked before the state is read, and never while another is held.
    desk: Mutex<Desk>,
    recent: RwLock<recent::Recent>,
    moves: RwLock<moves::Moves>,
    inbox: reviews::Inbox,
    has_quorum: AtomicBool,
    /// Marks each change of a node's standing.
    fleet_changed: watch::Sender<()>,
    /// Marks each death.
    deaths: watch::Sender<()>,
    scan_wanted: [Notify; Scan::ALL.len()],
    agenda_changed: Notify,
    found_unsettled: Notify,
    /// Seals that wait for their answers, by nonce.
    seals: Mutex<HashMap<u64, oneshot::Sender<()>>>,
    awaited: news::Awaited,
    /// Absent until somebody follows a team. Locked before the state is read.
    bulletin: Mutex<Option<bulletin::Bulletin>>,
    listings: listings::Listings,
    witnessed: terms::Witnessed,
    announced: admissions::Announced,
    ended: CancellationToken,
}

struct Desk {
    fleet: Liveness,
    placer: Placer,
    closings: closings::Closings,
    footholds: footholds::Footholds,
    agenda: agenda::Agenda,
    pacing: chores::Pacing,
    /// The rows that are short of copies, and the nodes that lost them.
    short: FxHashMap<DatabaseId, Vec<NodeName>>,
    /// The rows whose take-overs wait, and the dead log nodes that they wait for.
    awaited: FxHashMap<DatabaseId, Vec<NodeName>>,
    unsettled: BTreeSet<DatabaseId>,
    scans: [reviews::Scanning; Scan::ALL.len()],
    probing: HashSet<NodeName>,
    /// The log nodes whose arrival has yet to reach a witness.
    arriving: HashSet<NodeName>,
    /// The nodes that were down when this member began to lead, and so may have been arriving.
    found_down: HashSet<NodeName>,
    /// The log processes that the backup may still have as left, and that may have come back.
    returners: HashSet<tidewell_core::Incarnation>,
    outboxes: FxHashMap<NodeName, notify::Outbox>,
    /// How many of those have a task.
    deliveries: u32,
}

/// Leads whenever Raft says so.
pub async fn take_turns(member: &Arc<Member>, slot: &Slot) -> anyhow::Result<()> {
    loop {
        let Some(term) = leads_in_other_than(member, None).await? else { continue };
        tokio::select! {
            deposed = leads_in_other_than(member, Some(term)) => { deposed?; }
            ended = lead(member, slot, term) => ended?,
        }
        if let Some(leader) = slot.leader.write().take() {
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
async fn lead(member: &Arc<Member>, slot: &Slot, term: u64) -> anyhow::Result<()> {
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
            closings: closings::Closings::default(),
            footholds: footholds::Footholds::new(read::nodes(table).into_iter().map(|it| it.state)),
            agenda: agenda::Agenda::default(),
            pacing: chores::Pacing::default(),
            short: FxHashMap::default(),
            awaited: FxHashMap::default(),
            unsettled: BTreeSet::new(),
            scans: Default::default(),
            probing: HashSet::new(),
            arriving: HashSet::new(),
            returners: arrivals::drained(table),
            found_down: down.map(|it| it.state.info.name).collect(),
            outboxes: FxHashMap::default(),
            deliveries: 0,
        };
        member.attendants.stalls().into_iter().for_each(|(node, stall)| desk.fleet.stalls(&node, stall));
        for (node, database) in departures {
            desk.outboxes.entry(node.clone()).or_default().waiting.insert(*database);
        }
        Arc::new(Leader {
            member: member.clone(),
            era,
            rebuild_number: tidewell_catalog_state::backup::hold::rebuild_number(table),
            desk: Mutex::new(desk),
            recent: recent::Recent::new(tokio::time::Instant::now()).into(),
            moves: RwLock::default(),
            inbox: reviews::Inbox::default(),
            has_quorum: AtomicBool::new(true),
            fleet_changed: watch::Sender::new(()),
            deaths: watch::Sender::new(()),
            scan_wanted: Default::default(),
            agenda_changed: Notify::new(),
            found_unsettled: Notify::new(),
            seals: Mutex::default(),
            awaited: news::Awaited::default(),
            bulletin: Mutex::default(),
            listings: listings::Listings::default(),
            witnessed: terms::Witnessed::default(),
            announced: admissions::Announced::default(),
            ended: CancellationToken::new(),
        })
    });
    *slot.leader.write() = Some(leader.clone());
    member.metrics.leading.set(1);
    tracing::info!(term, "leading the catalog");
    leader.spawn(leader.clone().tick());
    leader.spawn(leader.clone().review_changes());
    Scan::ALL.into_iter().for_each(|scan| leader.spawn(leader.clone().scan_nodes(scan)));
    leader.spawn(leader.clone().start_chores());
    leader.spawn(leader.clone().tend_fleet());
    leader.spawn(leader.clone().tend_footholds());
    leader.spawn(leader.clone().balance());
    leader.spawn(crate::archive::keep(member.clone()));
    leader.spawn(leader.clone().settle());
    leader.spawn(leader.clone().bind_zones());
    leader.spawn(leader.clone().renew_allowances());
    leader.spawn(leader.clone().call_witnesses());
    leader.spawn(leader.clone().announce_arrivals());
    leader.spawn(crate::hours::keep(member.clone()));
    leader.spawn(crate::hours::sweep(member.clone()));
    tokio::select! {
        failed = backup::keep(member, || witnesses::witnesses(&leader)) => failed,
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

    /// Whether work that clients may be waiting for has to queue.
    fn is_pressed(&self, desk: &Desk) -> bool {
        desk.agenda.is_behind() || self.member.proposer.is_behind()
    }

    /// Whether the command is a roll-over that no commit waits for, as far as this leader can tell.
    pub fn is_precaution(&self, command: &Command) -> bool {
        let (Command::Switch(switch) | Command::AnchoredSwitch(switch, _)) = command else { return false };
        matches!(switch.change, Change::Roll { .. })
            && (self.member.state.read(|table| read::row(table, switch.database)))
                .is_some_and(|row| still_commits(&row, &self.desk.lock().fleet))
    }
}

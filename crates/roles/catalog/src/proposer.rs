//! Gathers ops into Raft entries, the most urgent first.
//!
//! Only a few entries are in flight, so under load the backlog forms here, where it can be ordered and refused,
//! and each entry's fsync is shared by many ops. An op that finds nothing in flight goes at once, unless wakes come
//! in a [`Crowd`]. Every lane has a share of each entry, so a flood in one slows the others and never stops them.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_catalog_state::Op;
use tidewell_core::Timestamp;
use tidewell_node::Node;
use tidewell_node::metrics::{Counter, Histogram};
use tidewell_wire::catalog::{Answer, Applied, CatalogError, Change, Command};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::{sleep, sleep_until, timeout};

use crate::crowd::{Crowd, gap};
use crate::entries::Batch;
use crate::raft::{Raft, not_leader};

/// How many ops must be waiting for each further entry to be in flight. The later ones keep a busy leader applying one
/// entry while the next are replicated.
const OPS_FOR_AN_ENTRY: [usize; 4] = [1, 1, PILE_OPS, PILE_OPS];
const PILE_OPS: usize = 96;
const BATCH_OPS_MAX: usize = 512;
const LANE_OPS_MAX: usize = 16_384;
/// Just under the time after which a sender gives up on one copy of a command and sends another.
const WAIT_MAX: Duration = Duration::from_secs(4);
const COMPANY_WAIT: Duration = Duration::from_millis(4);
const LEISURE_OPS_MAX: usize = 32;
/// Its sender then tries again, by when the op may have become urgent.
const LEISURE_WAIT_MAX: Duration = Duration::from_secs(2);
/// An entry that takes longer may never commit, as when most members' disks hang.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// For so long, one entry's commit shows that the next can commit.
const COMMIT_SHOWS_FOR: Duration = Duration::from_millis(100);

/// Work that frees resources goes before work that takes more, or an overload would feed itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    TakeOvers,
    Heads,
    Suspends,
    Wakes,
    Rest,
}

impl Lane {
    const ALL: [Self; 5] = [Self::TakeOvers, Self::Heads, Self::Suspends, Self::Wakes, Self::Rest];

    /// How many of an entry's ops are kept for it.
    fn share(self) -> usize {
        if self == Self::Wakes { BATCH_OPS_MAX / 4 } else { BATCH_OPS_MAX / 32 }
    }
}

fn lane(op: &Op) -> Lane {
    let command = match op {
        Op::Command(command) => command.bare(),
        Op::UsageMoved(_) | Op::House(..) | Op::RenewAllowances(_) => return Lane::Rest,
        _ => return Lane::TakeOvers,
    };
    match command {
        Command::Switch(switch) | Command::AnchoredSwitch(switch, _) => match switch.change {
            Change::Roll { .. } | Change::Rewind { .. } => Lane::TakeOvers,
            Change::Suspend { .. } => Lane::Suspends,
            Change::Wake { .. } => Lane::Wakes,
        },
        Command::RaiseTerm { .. }
        | Command::HandOver { .. }
        | Command::Lose { .. }
        | Command::NoteLostObject { .. }
        | Command::NoteSuspect { .. }
        | Command::AcceptLoss { .. }
        | Command::Crashed { .. }
        | Command::Drain { .. }
        | Command::Retire { .. } => Lane::TakeOvers,
        Command::SwapHead { .. }
        | Command::SwapHeadUnchecked { .. }
        | Command::Reserve { .. }
        | Command::ReserveExactly { .. }
        | Command::Overdraw { .. }
        | Command::GiveBack { .. }
        | Command::Settle { .. }
        | Command::Pin(_)
        | Command::Unpin { .. }
        | Command::Intend { .. }
        | Command::IntendBranch { .. }
        | Command::BorrowOnly { .. }
        | Command::Trimmed { .. }
        | Command::NoteAbsentees { .. }
        | Command::RecallAbsentee { .. }
        | Command::Purge { .. } => Lane::Heads,
        Command::RemoveReplica { .. }
        | Command::Delete { .. }
        | Command::Erase { .. }
        | Command::Trash { .. }
        | Command::TrashAndEvict { .. }
        | Command::Undelete { .. }
        | Command::UndeleteAsNew { .. }
        | Command::Discount { .. }
        | Command::HandOnLosses { .. }
        | Command::RevokeTokens { .. }
        | Command::RevokeTeamTokens { .. }
        | Command::ChangeKeyring { .. }
        | Command::SetTerms { .. }
        | Command::Allot { .. }
        | Command::ConfigureTeam { .. } => Lane::Suspends,
        Command::AddReplica { .. } => Lane::Wakes,
        Command::Guarded { .. } => unreachable!("a bare command has no guard"),
        Command::Create { .. }
        | Command::BeginBranch { .. }
        | Command::CreateBranch { .. }
        | Command::Configure { .. }
        | Command::Meter { .. }
        | Command::CountSent { .. }
        | Command::CountUsed { .. }
        | Command::NoteKeysOff { .. }
        | Command::RaiseFramesFrom { .. }
        | Command::ChangeStops { .. }
        | Command::ForgetNamesakes { .. }
        | Command::OweMarks { .. }
        | Command::MoveHome { .. }
        | Command::NoteCopier { .. }
        | Command::Audit(_)
        | Command::RecordCall { .. }
        | Command::Reinstate { .. }
        | Command::AcceptRebuild(_)
        | Command::Rename { .. }
        | Command::ChangeMigration { .. }
        | Command::SetExpiry { .. }
        | Command::DeleteTeam { .. }
        | Command::CreateTeam { .. } => Lane::Rest,
    }
}

type Reply = oneshot::Sender<Answer<Applied>>;

#[derive(Default)]
struct Lanes([VecDeque<(Instant, Op, Reply)>; Lane::ALL.len()]);

impl Lanes {
    /// Dropping a reply refuses its op.
    fn push(&mut self, now: Instant, lane: Lane, op: Op, reply: Reply) {
        let lane = &mut self.0[lane as usize];
        if lane.len() < LANE_OPS_MAX {
            lane.push_back((now, op, reply));
        }
    }

    fn len(&self) -> usize {
        self.0.iter().map(VecDeque::len).sum()
    }

    fn take(&mut self, now: Instant) -> (Vec<Op>, Vec<Reply>) {
        for lane in &mut self.0 {
            while lane.pop_front_if(|(queued, ..)| now - *queued > WAIT_MAX).is_some() {}
        }
        let kept = Lane::ALL.map(|lane| self.0[lane as usize].len().min(lane.share()));
        let mut spare = BATCH_OPS_MAX - kept.iter().sum::<usize>();
        let taken = self.0.iter_mut().zip(kept).flat_map(|(waiting, kept)| {
            let count = waiting.len().min(kept + spare);
            spare -= count - kept;
            waiting.drain(..count)
        });
        taken.map(|(_, op, reply)| (op, reply)).unzip()
    }
}

/// Members whose disks hang still confirm reads, so only the entries themselves show whether commands can commit.
#[derive(Default)]
struct Flight {
    /// When each entry that is under way began.
    began: [Option<Instant>; OPS_FOR_AN_ENTRY.len()],
    committed_at: Option<Instant>,
}

pub struct Proposer {
    flight: Mutex<Flight>,
    lanes: Mutex<Lanes>,
    crowd: Mutex<Crowd>,
    queued: Notify,
    piled_up: Notify,
    leisure: Arc<Semaphore>,
    refused: Counter,
    seconds: Histogram,
}

impl Proposer {
    pub fn start(raft: Raft, node: &Arc<Node>) -> Arc<Self> {
        let metrics = &node.metrics;
        let proposer = Arc::new(Self {
            flight: Mutex::default(),
            lanes: Mutex::default(),
            crowd: Mutex::default(),
            queued: Notify::new(),
            piled_up: Notify::new(),
            leisure: Arc::new(Semaphore::new(LEISURE_OPS_MAX)),
            refused: metrics.counter("catalog_commands_refused", "Commands refused for overload"),
            seconds: metrics.seconds("catalog_command_seconds", "From a command's arrival to its answer"),
        });
        for seat in 0..OPS_FOR_AN_ENTRY.len() {
            tokio::spawn(proposer.clone().propose_entries(raft.clone(), node.clone(), seat));
        }
        proposer
    }

    /// Queues the op at once, so that ops of one lane apply in the order of these calls.
    pub fn propose(self: &Arc<Self>, op: Op) -> impl Future<Output = Answer<Applied>> + use<> {
        let answer = self.queue(op);
        self.queued.notify_one();
        answer
    }

    /// For an op that others are about to follow. It joins any entry that starts within a moment, and only then starts one.
    pub async fn propose_with_others(self: &Arc<Self>, op: Op) -> Answer<Applied> {
        let mut answer = pin!(self.queue(op));
        if let Ok(answer) = timeout(COMPANY_WAIT, &mut answer).await {
            return answer;
        }
        self.queued.notify_one();
        answer.await
    }

    fn queue(self: &Arc<Self>, op: Op) -> impl Future<Output = Answer<Applied>> + use<> {
        let (proposer, queued, (reply, answer)) = (self.clone(), Instant::now(), oneshot::channel());
        let lane = lane(&op);
        let in_crowd = (lane == Lane::Wakes).then(|| self.crowd.lock().join(queued));
        self.lanes.lock().push(queued, lane, op, reply);
        if self.lanes.lock().len() >= PILE_OPS {
            self.piled_up.notify_one();
        }
        async move {
            let answer = answer.await.inspect_err(|_| _ = proposer.refused.inc());
            drop(in_crowd);
            proposer.seconds.observe(queued.elapsed().as_secs_f64());
            answer.unwrap_or(Err(CatalogError::Overloaded))
        }
    }

    /// Whether more ops wait than the next entry takes.
    pub fn is_behind(&self) -> bool {
        self.lanes.lock().len() > BATCH_OPS_MAX
    }

    /// Whether an entry has waited long for its commit, and no other has committed meanwhile.
    pub fn is_stalled(&self) -> bool {
        let flight = self.flight.lock();
        let oldest = flight.began.iter().flatten().min();
        oldest.is_some_and(|&began| {
            flight.committed_at.map_or(began, |at| at.max(began)).elapsed() > STALLED_AFTER
        })
    }

    /// Returns once an entry has just committed. If none has, it proposes one that changes nothing.
    pub async fn show_commit(self: &Arc<Self>) -> Answer<()> {
        if self.flight.lock().committed_at.is_none_or(|at| at.elapsed() > COMMIT_SHOWS_FOR) {
            self.propose(Op::BlindEnds(Vec::new())).await?;
        }
        Ok(())
    }

    /// Refuses every op that is still queued.
    pub fn discard(&self) {
        *self.lanes.lock() = Lanes::default();
    }

    /// For an op that nothing waits for. A few go at a time, and each then rests as long as it took, so the slower
    /// this member gets, the fewer it takes, and the less of the work that follows from them.
    pub async fn propose_at_leisure(self: &Arc<Self>, op: Op) -> Answer<Applied> {
        let Ok(turn) = timeout(LEISURE_WAIT_MAX, self.leisure.clone().acquire_owned()).await else {
            return Err(CatalogError::Overloaded);
        };
        let began = Instant::now();
        let answer = self.propose(op).await;
        let rest = sleep(began.elapsed());
        tokio::spawn(async move {
            rest.await;
            drop(turn);
        });
        answer
    }

    async fn propose_entries(self: Arc<Self>, raft: Raft, node: Arc<Node>, seat: usize) {
        let ops_min = OPS_FOR_AN_ENTRY[seat];
        loop {
            let gap = gap(&node, self.crowd.lock().last_entry_took);
            let turn = self.crowd.lock().turn(Instant::now(), gap);
            if let Some(turn) = turn {
                sleep_until(turn.into()).await;
                continue;
            }
            if self.lanes.lock().len() < ops_min {
                if ops_min == 1 { &self.queued } else { &self.piled_up }.notified().await;
                continue;
            }
            let (ops, replies) = self.lanes.lock().take(Instant::now());
            if ops.is_empty() {
                continue;
            }
            node.until_clock_is_set().await;
            let began = Instant::now();
            self.crowd.lock().entry_starts(began);
            self.flight.lock().began[seat] = Some(began);
            let written = raft.client_write(Batch { now: Timestamp::now(), ops }).await;
            {
                let flight = &mut *self.flight.lock();
                flight.began[seat] = None;
                flight.committed_at = written.is_ok().then(Instant::now);
            }
            self.crowd.lock().last_entry_took = began.elapsed();
            let mut results = written.map(|written| written.data).unwrap_or_default().into_iter();
            for reply in replies {
                reply.send(results.next().ok_or_else(|| not_leader(&raft))).ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_core::DatabaseId;

    use super::*;

    /// Queues so many ops in each lane, and counts each lane's ops in the next entry.
    fn entry(queued: [usize; 5]) -> [usize; 5] {
        let (mut lanes, now) = (Lanes::default(), Instant::now());
        let op = |lane| Op::ExpirePins { database: DatabaseId(lane as u128) };
        for (lane, count) in Lane::ALL.into_iter().zip(queued) {
            (0..count).for_each(|_| lanes.push(now, lane, op(lane), oneshot::channel().0));
        }
        let (ops, _) = lanes.take(now);
        Lane::ALL.map(|lane| ops.iter().filter(|taken| **taken == op(lane)).count())
    }

    #[test]
    fn a_flood_in_one_lane_stops_no_other() {
        assert_eq!(entry([5000; 5]), [336, 16, 16, 128, 16]);
        assert_eq!(entry([5000, 0, 0, 3, 0]), [509, 0, 0, 3, 0]);
        assert_eq!(entry([0, 0, 5000, 5000, 0]), [0, 0, 384, 128, 0]);
    }
}

//! Gathers ops into Raft entries, the most urgent first.
//!
//! Only a few entries are in flight, so under load the backlog forms here, where it can be ordered and refused,
//! and each entry's fsync is shared by many ops. An op that finds nothing in flight goes at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_catalog_state::Op;
use tidewell_core::Timestamp;
use tidewell_node::metrics::{Counter, Histogram, Metrics};
use tidewell_wire::catalog::{Answer, Applied, CatalogError, Change, Command};
use tokio::sync::{Notify, oneshot};

use crate::raft::{Batch, Raft, not_leader};

const ENTRIES_IN_FLIGHT: usize = 2;
const BATCH_OPS_MAX: usize = 512;
const LANE_OPS_MAX: usize = 16_384;
/// Just under the time after which a sender gives up on one copy of a command and sends another.
const WAIT_MAX: Duration = Duration::from_secs(4);

/// Work that frees resources goes before work that takes more, or an overload would feed itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    TakeOvers,
    Heads,
    Suspends,
    Wakes,
    Rest,
}

fn lane(op: &Op) -> Lane {
    let Op::Command(command) = op else { return Lane::TakeOvers };
    match command {
        Command::Switch(switch) => match switch.change {
            Change::Roll { .. } => Lane::TakeOvers,
            Change::Suspend { .. } => Lane::Suspends,
            Change::Wake { .. } => Lane::Wakes,
        },
        Command::RaiseTerm { .. } | Command::Drain { .. } | Command::Retire { .. } => Lane::TakeOvers,
        Command::SwapHead { .. }
        | Command::Reserve { .. }
        | Command::Pin(_)
        | Command::Unpin { .. }
        | Command::Intend { .. }
        | Command::Purge { .. } => Lane::Heads,
        Command::RemoveReplica { .. }
        | Command::Delete { .. }
        | Command::RevokeTokens { .. }
        | Command::RevokeTeamTokens { .. }
        | Command::ConfigureTeam { .. } => Lane::Suspends,
        Command::AddReplica { .. } => Lane::Wakes,
        Command::Create { .. }
        | Command::Configure { .. }
        | Command::Meter { .. }
        | Command::CreateTeam { .. } => Lane::Rest,
    }
}

type Reply = oneshot::Sender<Answer<Applied>>;

#[derive(Default)]
struct Lanes([VecDeque<(Instant, Op, Reply)>; Lane::Rest as usize + 1]);

impl Lanes {
    /// Dropping a reply refuses its op.
    fn push(&mut self, now: Instant, op: Op, reply: Reply) {
        let lane = &mut self.0[lane(&op) as usize];
        if lane.len() < LANE_OPS_MAX {
            lane.push_back((now, op, reply));
        }
    }

    fn take(&mut self, now: Instant) -> (Vec<Op>, Vec<Reply>) {
        for lane in &mut self.0 {
            while lane.pop_front_if(|(queued, ..)| now - *queued > WAIT_MAX).is_some() {}
        }
        let waiting = self.0.iter_mut().flat_map(|lane| std::iter::from_fn(|| lane.pop_front()));
        waiting.take(BATCH_OPS_MAX).map(|(_, op, reply)| (op, reply)).unzip()
    }
}

pub struct Proposer {
    lanes: Mutex<Lanes>,
    queued: Notify,
    refused: Counter,
    seconds: Histogram,
}

impl Proposer {
    pub fn start(raft: Raft, metrics: &Metrics) -> Arc<Self> {
        let proposer = Arc::new(Self {
            lanes: Mutex::default(),
            queued: Notify::new(),
            refused: metrics.counter("catalog_commands_refused", "Commands refused for overload"),
            seconds: metrics.seconds("catalog_command_seconds", "From a command's arrival to its answer"),
        });
        for _ in 0..ENTRIES_IN_FLIGHT {
            tokio::spawn(proposer.clone().propose_entries(raft.clone()));
        }
        proposer
    }

    /// Queues the op at once, so that ops of one lane apply in the order of these calls.
    pub fn propose(self: &Arc<Self>, op: Op) -> impl Future<Output = Answer<Applied>> + use<> {
        let (proposer, queued, (reply, answer)) = (self.clone(), Instant::now(), oneshot::channel());
        self.lanes.lock().push(queued, op, reply);
        self.queued.notify_one();
        async move {
            let answer = answer.await.inspect_err(|_| _ = proposer.refused.inc());
            proposer.seconds.observe(queued.elapsed().as_secs_f64());
            answer.unwrap_or(Err(CatalogError::Overloaded))
        }
    }

    async fn propose_entries(self: Arc<Self>, raft: Raft) {
        loop {
            let (ops, replies) = self.lanes.lock().take(Instant::now());
            if ops.is_empty() {
                self.queued.notified().await;
                continue;
            }
            let written = raft.client_write(Batch { now: Timestamp::now(), ops }).await;
            let mut results = written.map(|written| written.data).unwrap_or_default().into_iter();
            for reply in replies {
                reply.send(results.next().ok_or_else(|| not_leader(&raft))).ok();
            }
        }
    }
}

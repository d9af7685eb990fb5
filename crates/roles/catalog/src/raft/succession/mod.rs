//! Replaces a leader that is silent or slow, sooner than Raft would or where it never would.
//!
//! Members take each other's pulse ten times a second, and `board` decides. A leader hands over, and a follower stands,
//! exactly as in any transfer of leadership, so a wrong decision costs an election and nothing else.

mod board;
pub mod store;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_net::Router;
use tidewell_wire::Call;
use tidewell_wire::callers::Callers;
use tokio::time::{Instant, sleep_until, timeout};

use self::board::{Board, Move, Pulse, TICK};
use super::Raft;
use super::gate::Gate;

const ANSWER_TIME: Duration = Duration::from_secs(5);

/// For the member with this id.
#[derive(Serialize, Deserialize)]
struct TakePulse(u64);

impl Call for TakePulse {
    const METHOD: u16 = 0x01d8;
    const CALLERS: Callers = Callers::MEMBERS;
    type Reply = Option<Pulse>;
}

pub struct Succession {
    gate: Arc<Gate>,
    board: Mutex<Board>,
}

impl Succession {
    pub fn new(gate: Arc<Gate>) -> Arc<Self> {
        Arc::new(Self { gate, board: Mutex::default() })
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        let this = self.clone();
        store::routes(self, router).call(move |TakePulse(id)| {
            std::future::ready(this.gate.raft_for(id).map(|raft| this.pulse(raft)))
        })
    }

    fn pulse(&self, raft: &Raft) -> Pulse {
        let Gate { node, log, .. } = &*self.gate;
        let vote = raft.server_metrics().borrow_watched().vote;
        let last_log = raft.data_metrics().borrow_watched().last_log;
        let is_draining = node.fleet().nodes.get(&node.info.name).is_some_and(|own| own.draining);
        let board = self.board.lock();
        Pulse {
            vote,
            last_log,
            may_lead: self.gate.is_open() && !is_draining,
            sync: log.sync_time(),
            majority: board.majority(),
            leader_silence: board.silence_of(vote.leader_id.node_id),
        }
    }

    /// Ends only if Raft stops.
    pub async fn watch(&self, raft: &Raft) -> anyhow::Result<()> {
        let (me, Gate { node, directory, .. }) = (*raft.node_id(), &*self.gate);
        let (mut asked, mut answers, mut next_tick) =
            (BTreeSet::new(), FuturesUnordered::new(), Instant::now());
        loop {
            tokio::select! {
                biased;
                Some((id, pulse, took)) = answers.next() => {
                    asked.remove(&id);
                    Option::into_iter(pulse).for_each(|pulse| self.board.lock().heard(id, pulse, took));
                }
                () = sleep_until(next_tick) => {
                    let seen = raft.server_metrics().borrow_watched().clone();
                    let others: Vec<_> = seen.membership_config.voter_ids().filter(|id| *id != me).collect();
                    self.board.lock().tick(&others, seen.vote.leader_id.term, next_tick.elapsed());
                    let now = Instant::now();
                    next_tick = now + TICK;
                    for (&id, seat) in seen.membership_config.nodes() {
                        if others.contains(&id) && asked.insert(id) {
                            let reply = timeout(ANSWER_TIME, directory.link(&node.network, seat).call(&TakePulse(id)));
                            answers.push(async move { (id, reply.await.ok().and_then(|reply| reply.ok()?), now.elapsed()) });
                        }
                    }
                }
            }
            let own = self.pulse(raft);
            let decided = self.board.lock().decide(me, &own);
            match decided {
                Some(Move::Stand) => {
                    tracing::warn!("standing for election, since a majority finds the leader silent");
                    raft.handle_transfer_leader(TransferLeaderRequest::new(own.vote, me, None)).await?.ok();
                }
                Some(Move::HandOver { to, reason }) => {
                    tracing::warn!(to, reason, "the leader hands over");
                    raft.trigger().transfer_leader(to).await?;
                }
                None => {}
            }
        }
    }
}

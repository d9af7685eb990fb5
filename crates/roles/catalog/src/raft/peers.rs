//! Raft's traffic between members. A reply of `None` means that the member isn't taking part, or not yet.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2, Snapshot};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_core::ClusterId;
use tidewell_net::{Network, Router};
use tidewell_wire::Call;
use tidewell_wire::callers::Callers;
use tokio::task::spawn_blocking;

use super::behind::Behind;
use super::gate::Gate;
use super::holdings::Holdings;
use super::members::{self, Directory};
use super::pledges::{Pledge, Pledges, unless_shunned};
use crate::disk::{Image, LogStore, Pairs, Transfer, nearly_applied};
use crate::entries::{LogId, Seat, SnapshotMeta, Types, Vote};

/// Far above Raft's own deadlines, so that a slow disk slows replication and doesn't stop it.
const CALL_TIME: Duration = Duration::from_secs(10);
/// Enough to slow a leader to a follower's pace, but a follower whose table's disk hangs still makes a quorum.
const APPLY_WAIT_MAX: Duration = Duration::from_millis(500);
const SNAPSHOT_CALL_TIME: Duration = Duration::from_secs(60);
/// How long the news of a commit waits for the next entry to carry it. Followers answer nobody, so nothing waits for
/// them to apply, and a message of its own would double an entry's packets.
const COMMIT_NEWS_DELAY: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
pub struct Ask {
    pub nonce: u64,
    pub from: Seat,
    pub cluster: Option<ClusterId>,
    pub told: Told,
}

/// What a member knows of [`Behind`], and its [leap](super::leap). The answer to an [`Ask`] says that this is recorded.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Told {
    pub behind: Option<u64>,
    pub restarted_at: Option<u64>,
    pub leap: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Reply {
    pub nonce: u64,
    pub seat: Seat,
    pub holdings: Holdings,
    pub restarted_at: Option<u64>,
    /// Its own pledge, for the asker to hold.
    pub pledge: Option<Pledge>,
    /// The pledges that it holds for others.
    pub held: Vec<Pledge>,
}

/// Withdraws the pledge of the member with this id. Answered with the holder's name.
#[derive(Serialize, Deserialize)]
pub struct Forget(pub u64);

/// A message, and the id of the member that it is for.
#[derive(Serialize, Deserialize)]
struct To<T>(u64, T);

#[derive(Serialize, Deserialize)]
enum Appended {
    Matched(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

#[derive(Serialize, Deserialize)]
struct Ballot {
    request: VoteRequest<Types>,
    trial: bool,
}

#[derive(Serialize, Deserialize)]
struct SnapshotPart(Transfer, Pairs);

#[derive(Serialize, Deserialize)]
struct SnapshotEnd(Transfer, Vote, SnapshotMeta);

macro_rules! calls {
    ($($method:literal: $request:ty => $reply:ty;)*) => {$(
        impl Call for $request {
            const METHOD: u16 = $method;
            const CALLERS: Callers = Callers::MEMBERS;
            type Reply = Option<$reply>;
        }
    )*};
}

calls! {
    0x01c1: Ask => Reply;
    0x01cf: Forget => String;
    0x01c2: To<AppendEntriesRequest<Types>> => Appended;
    0x01c3: To<Ballot> => (VoteResponse<Types>, Told);
    0x01c4: To<TransferLeaderRequest<Types>> => TransferLeaderResponse<Types>;
    0x01c5: To<SnapshotPart> => ();
    0x01c6: To<SnapshotEnd> => SnapshotResponse<Types>;
}

pub fn routes(router: Router, gate: &Arc<Gate>) -> Router {
    fn with<C, F>(gate: &Arc<Gate>, handler: fn(Arc<Gate>, C) -> F) -> impl Fn(C) -> F + use<C, F> {
        let gate = gate.clone();
        move |request| handler(gate.clone(), request)
    }
    let introduced = gate.clone();
    router
        .notice(move |members::Introduce { to, cluster, leader }, _| {
            let node = &introduced.node;
            if node.info.name.as_str() == to && node.cluster().is_none_or(|ours| Some(ours) == cluster) {
                introduced.directory.learn(&leader);
            }
        })
        .call(with(gate, |gate, Ask { nonce, from, cluster, told }| async move {
            if gate.node.cluster().zip(cluster).is_some_and(|(ours, theirs)| ours != theirs) {
                return None;
            }
            gate.behind.learn(told).await.inspect_err(|error| tracing::warn!(%error)).ok()?;
            if let Some(term) = told.leap {
                gate.leap_to(term).await.inspect_err(|error| tracing::warn!(%error)).ok()?;
            }
            let holdings = gate.holdings().await?;
            if members::is_held_by_another(&gate, &holdings.membership, &from).await {
                return None;
            }
            gate.directory.learn(&from);
            let mut pledges = gate.pledges.lock();
            let pledge =
                members::find(&holdings.membership, &from.name).and_then(|(id, _)| pledges.give_to(id));
            let restarted_at = gate.behind.restarted_at();
            Some(Reply { nonce, seat: gate.seat(), holdings, restarted_at, pledge, held: pledges.held() })
        }))
        .call(with(gate, |gate, Forget(maker)| async move {
            gate.pledges.lock().forget(maker);
            Some(gate.seat().name)
        }))
        .call(with(gate, append))
        .call(with(gate, vote))
        .call(with(gate, |gate, To(id, request): To<TransferLeaderRequest<Types>>| async move {
            gate.raft_for(id).filter(|_| gate.is_open())?.handle_transfer_leader(request).await.ok()
        }))
        .call(with(gate, |gate, To(id, SnapshotPart(transfer, pairs))| async move {
            gate.raft_for(id)?;
            let received = spawn_blocking(move || gate.state.receive(transfer, &pairs)).await.ok()?;
            received.inspect_err(|error| tracing::warn!(%error, "can't receive a snapshot")).ok()
        }))
        .call(with(gate, |gate, To(id, SnapshotEnd(transfer, vote, meta))| async move {
            let (raft, snapshot) = (gate.raft_for(id)?, gate.state.received(transfer)?);
            let install = raft.install_full_snapshot(vote, Snapshot { meta, snapshot });
            unless_shunned(&gate.pledges, vote.leader_id.node_id, install).await?.ok()
        }))
}

async fn append(gate: Arc<Gate>, To(id, request): To<AppendEntriesRequest<Types>>) -> Option<Appended> {
    let raft = gate.raft_for(id)?;
    gate.check_applied(&request).await.inspect_err(|error| tracing::warn!(%error)).ok()?;
    let committed = request.leader_commit.filter(|_| !request.entries.is_empty());
    let (from, append) = (request.vote.leader_id.node_id, raft.append_entries(request));
    let append = async {
        let appended = append.await;
        if let Ok(Ok(matched)) = appended
            && let Some(known) = committed.min(matched)
        {
            tokio::time::timeout(APPLY_WAIT_MAX, nearly_applied(&gate.log, &gate.state, known.index))
                .await
                .ok();
        }
        appended
    };
    Some(match unless_shunned(&gate.pledges, from, append).await?.ok()? {
        Ok(matched) => Appended::Matched(matched),
        Err(AppendError::Conflict { log_id, hint }) => {
            Appended::Conflict(log_id, hint.map(|hint| hint.log_ids))
        }
        Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
    })
}

async fn vote(gate: Arc<Gate>, To(id, ballot): To<Ballot>) -> Option<(VoteResponse<Types>, Told)> {
    let Ballot { request, trial } = ballot;
    let raft = gate.raft_for(id).filter(|_| gate.admits_candidate(request.last_log_id))?;
    let (from, end) = (request.vote.leader_id.node_id, request.last_log_id.index());
    let vote = async { if trial { raft.pre_vote(request).await } else { raft.vote(request).await } };
    let response = unless_shunned(&gate.pledges, from, vote).await?.ok()?;
    // A command after the restart shows that the fence has been raised, but this candidate's may be from before it.
    if !trial && response.vote_granted && response.last_log_id.index() <= gate.behind.restarted_at() {
        gate.behind.note_restart(gate.behind.restarted_at().and(end));
    }
    Some((response, gate.behind.told()))
}

pub struct Peers(Network, Directory, LogStore, Arc<Mutex<Pledges>>, Behind);

impl Peers {
    pub fn of(gate: &Gate) -> Self {
        Self(
            gate.threads.network.clone(),
            gate.directory.clone(),
            gate.log.clone(),
            gate.pledges.clone(),
            gate.behind.clone(),
        )
    }
}

pub struct Peer {
    network: Network,
    directory: Directory,
    pledges: Arc<Mutex<Pledges>>,
    behind: Behind,
    id: u64,
    seat: Seat,
    /// Present if it carries entries, and not heartbeats.
    log: Option<LogStore>,
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, id: u64, seat: &Seat) -> Peer {
        Peer { log: Some(self.2.clone()), ..self.new_heartbeat_client(id, seat).await }
    }

    async fn new_heartbeat_client(&mut self, id: u64, seat: &Seat) -> Peer {
        let (network, directory, pledges) = (self.0.clone(), self.1.clone(), self.3.clone());
        Peer { network, directory, pledges, behind: self.4.clone(), id, seat: seat.clone(), log: None }
    }
}

impl Peer {
    async fn call<M, T>(&self, time: Duration, message: M) -> Result<T, Unreachable<Types>>
    where
        To<M>: Call<Reply = Option<T>>,
    {
        let (link, message) = (self.directory.link(&self.network, &self.seat), To(self.id, message));
        let reply = unless_shunned(&self.pledges, self.id, async move { link.call(&message).await });
        let reply = tokio::time::timeout(time, reply).await.map_err(|error| Unreachable::new(&error))?;
        let reply =
            reply.ok_or_else(|| Unreachable::new(&io::Error::other("the member counts as absent")))?;
        let reply = reply.map_err(|error| Unreachable::new(&error))?;
        reply.ok_or_else(|| Unreachable::new(&io::Error::other("the member is still starting")))
    }

    /// A vote counts only once this member knows what the voter does, since the restart gate may have passed over it.
    async fn canvass(&self, ballot: Ballot) -> Sent<VoteResponse<Types>> {
        let (response, told) = self.call(CALL_TIME, ballot).await?;
        self.behind.learn(told).await.map_err(|error| Unreachable::new(&error))?;
        Ok(response)
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Image>,
    ) -> Result<SnapshotResponse<Types>, Unreachable<Types>> {
        tracing::info!(to = self.seat.name, "sending a snapshot");
        let mut transfer = Transfer::start();
        let mut parts = snapshot.snapshot.parts();
        while let Some(pairs) = parts.recv().await {
            let pairs = pairs.map_err(|error| Unreachable::new(&error))?;
            self.call(SNAPSHOT_CALL_TIME, SnapshotPart(transfer, pairs)).await?;
            transfer = transfer.next();
        }
        self.call(SNAPSHOT_CALL_TIME, SnapshotEnd(transfer, vote, snapshot.meta)).await
    }
}

type Sent<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Image;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        Ok(match self.call(CALL_TIME, request).await? {
            Appended::Matched(matched) => Ok(matched),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    /// Raft makes each request when it is asked for one, so this asks only once there is a further entry to send.
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Sent<BoxStream<'s, Sent<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let start = (requests, self.log.clone(), None);
        let paced = stream::unfold(start, |(mut requests, log, unsent)| async move {
            if let Some((log, unsent)) = log.as_ref().zip(unsent) {
                tokio::time::timeout(COMMIT_NEWS_DELAY, log.reaches(unsent)).await.ok();
            }
            let request = requests.next().await?;
            let unsent = request.prev_log_id.next_index() + request.entries.len() as u64;
            Some((request, (requests, log, Some(unsent))))
        });
        stream_append_sequential(self, paced.boxed(), option)
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        self.canvass(Ballot { request, trial: false }).await
    }

    async fn pre_vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        self.canvass(Ballot { request, trial: true }).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        Ok(self.call(CALL_TIME, request).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Image>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            sent = self.send_snapshot(vote, snapshot) => Ok(sent?),
        }
    }
}

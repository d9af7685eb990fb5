//! The restart gate. Raft assumes that a disk never forgets, but a member's may be old or empty.
//!
//! Before Raft starts, the member asks *every* other voter for its vote and its last log id. It saves the highest
//! vote, so that it can't vote twice in a term or follow a deposed leader. The newest log id becomes its floor:
//! whatever it once acknowledged, the leader that it told has at least that. Until its own log reaches the floor it
//! doesn't stand, and ignores candidates below the floor. It keeps asking, since the floor falls if the entries
//! at its top turn out never to have committed.
//!
//! That suffices while most disks are sound. [`super::behind`] covers the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::join_all;
use openraft::storage::{RaftLogStorage, RaftStateMachine};
use openraft::{RaftLogReader, StorageHelper};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_catalog_state::read;
use tidewell_core::ClusterId;
use tidewell_node::Node;
use tidewell_store_client::Client;
use tidewell_wire::fleet::Progress;
use tokio::time::{sleep, timeout};

use super::behind::{self, Behind, Memory, Recall, Verdict};
use super::history;
use super::members::{self, Directory, Join};
use super::peers::{Ask, Peers};
use super::{LogId, Membership, Raft, Seat, Types, Vote};
use crate::disk::{LogStore, State};

const ANSWER_TIME: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(25);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

/// What a member has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    vote: Option<Vote>,
    last_log: Option<LogId>,
    pub membership: Membership,
    cluster: Option<ClusterId>,
    /// Absent until the catalog is founded.
    era: Option<u64>,
    /// The index of an entry that is known to be committed.
    applied: u64,
    runs_raft: bool,
    /// By the member's name.
    recalls: BTreeMap<String, Recall>,
}

impl Holdings {
    fn history(&self) -> Option<u64> {
        self.last_log.map(history::of)
    }

    /// Whether it is from before a rebuild that `other` has been through. Its log may then have gone another way.
    fn is_replaced_by(&self, other: &Self) -> bool {
        let Some((own, theirs)) = self.history().zip(other.history()) else { return false };
        // A history can be rebuilt in place, so an earlier one may have the later era.
        let (own_era, their_era) = self.era.zip(other.era).unwrap_or_default();
        // A member that runs Raft has taken part in that, and only lags.
        (own_era, own) < (their_era, theirs) && (own != theirs || !self.runs_raft)
    }

    /// The same members, with nothing.
    fn forgotten(self) -> Self {
        let recalls = self.recalls.into_keys().map(|name| (name, Recall { memory: Memory::Lost, index: 0 }));
        Self { cluster: self.cluster, recalls: recalls.collect(), ..Self::default() }
    }

    fn merge(mut self, mut other: Self) -> Self {
        if self.is_replaced_by(&other) {
            self = self.forgotten();
        } else if other.is_replaced_by(&self) {
            other = other.forgotten();
        }
        Self {
            vote: if other.vote > self.vote { other.vote } else { self.vote },
            last_log: self.last_log.max(other.last_log),
            membership: std::cmp::max_by_key(self.membership, other.membership, |members| *members.log_id()),
            cluster: self.cluster.or(other.cluster),
            era: self.era.max(other.era),
            applied: self.applied.max(other.applied),
            runs_raft: self.runs_raft || other.runs_raft,
            recalls: self.recalls.into_iter().chain(other.recalls).collect(),
        }
    }
}

/// One round of questions.
struct Round {
    /// The highest of each thing among the others.
    others: Holdings,
    /// The same, counting this member's own.
    all: Holdings,
    /// Who answered, by the address that was dialed.
    answered: BTreeMap<String, Seat>,
    /// The voters that didn't.
    missing: Vec<String>,
    /// What they were told of [`Behind`].
    told: Option<u64>,
}

pub struct Gate {
    pub node: Arc<Node>,
    pub log: LogStore,
    pub state: State,
    pub directory: Directory,
    pub behind: Behind,
    /// Has no guard, since it serves to check the store.
    pub store: Client,
    on_disk: Holdings,
    raft: OnceLock<Raft>,
    /// Absent once the gate is open.
    floor: Mutex<Option<Option<LogId>>>,
    /// How far the weakest majority's logs went in the last round that found them behind.
    suspected: Mutex<Option<Progress>>,
}

impl Gate {
    pub async fn new(node: Arc<Node>, mut log: LogStore, mut state: State) -> anyhow::Result<Arc<Self>> {
        let members = StorageHelper::<Types, _, _>::new(&mut log, &mut state).get_membership().await?;
        let on_disk = Holdings {
            vote: log.read_vote().await?,
            last_log: log.get_log_state().await?.last_log_id.max(state.applied_state().await?.0),
            membership: Membership::clone(members.effective()),
            ..Holdings::default()
        };
        Ok(Arc::new(Self {
            behind: Behind::load(&node.args.data_dir)?,
            store: node.args.store.connect(&node.credentials)?,
            suspected: Mutex::default(),
            node,
            log,
            state,
            directory: Directory::default(),
            on_disk,
            raft: OnceLock::new(),
            floor: Mutex::new(Some(None)),
        }))
    }

    pub fn is_open(&self) -> bool {
        self.floor.lock().is_none()
    }

    pub(super) fn admits_candidate(&self, last_log: Option<LogId>) -> bool {
        self.floor.lock().is_none_or(|floor| last_log >= floor)
    }

    /// This member's Raft, once it runs, if the message is meant for it and not for a former member at its address.
    pub(super) fn raft_for(&self, id: u64) -> Option<&Raft> {
        self.raft.get().filter(|raft| *raft.node_id() == id)
    }

    pub async fn holdings(&self) -> Option<Holdings> {
        let held = match self.raft.get() {
            None => self.on_disk.clone(),
            Some(raft) => {
                let held = raft.with_raft_state(|state| Holdings {
                    vote: Some(*state.vote_ref()),
                    last_log: state.log_ids.last().copied(),
                    membership: Membership::clone(state.membership_state.effective()),
                    ..Holdings::default()
                });
                held.await.ok()?
            }
        };
        let is_refilled = || held.last_log.is_some() && self.admits_candidate(held.last_log);
        let memory = if self.is_open() {
            Memory::Whole
        } else if self.on_disk.last_log.is_some() || is_refilled() {
            Memory::Unproven
        } else {
            Memory::Lost
        };
        Some(Holdings {
            cluster: self.node.cluster(),
            era: self.state.read(read::backup).map(|backup| backup.era),
            applied: self.state.applied_index(),
            runs_raft: self.raft.get().is_some(),
            recalls: [(
                self.seat().name,
                Recall { memory, index: held.last_log.map_or(0, |last| last.index) },
            )]
            .into(),
            ..held
        })
    }

    pub(super) fn seat(&self) -> Seat {
        Seat { name: self.node.info.name.to_string(), address: self.node.info.address.clone() }
    }

    async fn ask(&self, address: String, behind: Option<u64>) -> Option<(String, Seat, Holdings)> {
        let nonce = rand::random();
        let ask = Ask { nonce, from: self.seat(), cluster: self.node.cluster(), behind };
        let answer = self.node.network.link(&address).call(&ask);
        let (echo, seat, holdings) = timeout(ANSWER_TIME, answer).await.ok()?.ok()??;
        self.directory.learn(&seat);
        (echo == nonce).then_some((address, seat, holdings))
    }

    /// Asks the members on the command line, and every voter of the newest membership that anyone knows.
    async fn round(&self, own: Holdings) -> Round {
        let (me, told) = (self.seat(), self.behind.era());
        let listed: Vec<_> = self.node.args.catalog.iter().filter(|at| **at != me.address).cloned().collect();
        let (mut asked, mut answered) = (BTreeSet::new(), BTreeMap::<String, Seat>::new());
        let mut others = Holdings::default();
        loop {
            let all = others.clone().merge(own.clone());
            let voters: Vec<_> =
                all.membership.voter_ids().filter_map(|id| all.membership.get_node(&id)).collect();
            let silent = voters
                .into_iter()
                .filter(|voter| answered.values().chain([&me]).all(|seat| seat.name != voter.name));
            let missing: Vec<_> = match all.membership.log_id() {
                Some(_) => silent.map(|voter| self.directory.address(voter)).collect(),
                None => listed.iter().filter(|address| !answered.contains_key(*address)).cloned().collect(),
            };
            let to_ask = listed.iter().chain(&missing).filter(|address| asked.insert((*address).clone()));
            let questions: Vec<_> = to_ask.map(|address| self.ask(address.clone(), told)).collect();
            if questions.is_empty() {
                return Round { others, all, answered, missing, told };
            }
            for (address, seat, holdings) in join_all(questions).await.into_iter().flatten() {
                // An empty member gets answers from any cluster, and must not mix them.
                if others.cluster.zip(holdings.cluster).is_none_or(|(one, other)| one == other) {
                    answered.insert(address, seat);
                    others = others.merge(holdings);
                }
            }
        }
    }

    /// Whether a round may set the floor: it is whole, and the members either lack nothing or all know that they do.
    async fn is_conclusive(&self, Round { all, missing, told, .. }: &Round) -> anyhow::Result<bool> {
        if !missing.is_empty() {
            return Ok(false);
        }
        let Some(era) = all.era.filter(|era| *told < Some(*era)) else { return Ok(true) };
        let weakest = behind::weakest_majority(&all.membership, &all.recalls);
        let held = Progress { era, index: weakest.index };
        let cause = match behind::judge(self, weakest.memory, held, all.applied, all.cluster).await {
            Verdict::Sound => return Ok(true),
            Verdict::Unknown => return Ok(false),
            Verdict::Behind(cause) => cause,
        };
        // Answers come at different moments, so a catalog that is moving on can seem behind for one round.
        if self.suspected.lock().replace(held) == Some(held) {
            tracing::error!("the catalog may lack its latest changes, and will be rebuilt: {cause}");
            self.behind.record(Some(era)).await?;
        }
        Ok(false)
    }

    /// Finds this member's id, and waits for a whole round of answers unless the id is new.
    async fn enter(&self) -> anyhow::Result<(u64, Round)> {
        let (me, empty) = (self.seat(), self.on_disk.last_log.is_none());
        let place = self.node.args.catalog.iter().position(|member| *member == me.address);
        let new_id = rand::random_range(1 << 16..1 << 48);
        let mut complained = Instant::now();
        loop {
            let own = self.holdings().await.expect("Raft hasn't started");
            let round = self.round(own.clone()).await;
            if own.is_replaced_by(&round.others) {
                history::start_afresh(&self.node.args.data_dir)?;
            }
            let (members, whole) = (&round.all.membership, self.is_conclusive(&round).await?);
            let id = match (members.log_id(), members::find(members, &me.name)) {
                (None, _) => place.filter(|_| whole).map(|place| place as u64 + 1),
                (_, Some((id, _))) => whole.then_some(id),
                // An id that has never voted has nothing to forget, so a dead voter needn't hold it up.
                (_, None) if empty => {
                    let joined = self.node.catalog.call(&Join { id: new_id, seat: me.clone() }).await;
                    joined.ok().filter(|id| *id == new_id)
                }
                (_, None) if whole => {
                    anyhow::bail!(
                        "{} is no longer a member. To join as a new one, empty the data folder",
                        me.name
                    )
                }
                (_, None) => None,
            };
            if let Some(id) = id {
                return Ok((id, round));
            }
            if complained.elapsed() > COMPLAIN_EVERY && (place.is_none() || !round.missing.is_empty()) {
                complained = Instant::now();
                let (listed, silent) = (place.is_some(), &round.missing);
                tracing::warn!(?silent, listed, "waiting for every other member of the catalog to answer");
            }
            sleep(PAUSE).await;
        }
    }

    /// `may_found` is asked only if every member is empty, and gives the new history's number.
    pub async fn start_raft(&self, may_found: impl Future<Output = u64>) -> anyhow::Result<Raft> {
        let (id, round) = self.enter().await?;
        if id == 1 && round.all.last_log.is_none() {
            let seat = |address| round.answered.get(address).cloned().unwrap_or_else(|| self.seat());
            let seats = self.node.args.catalog.iter().map(seat);
            history::begin(&mut self.log.clone(), may_found.await, seats).await?;
        } else if let Some(vote) = round.all.vote.filter(|_| round.all.vote > self.on_disk.vote) {
            self.log.clone().save_vote(&vote).await?;
        }
        self.directory.learn(&self.seat());
        *self.floor.lock() = Some(round.others.last_log);
        let (config, peers) = (
            Arc::new(super::config().validate()?),
            Peers(self.node.network.clone(), self.directory.clone(), self.log.clone()),
        );
        let raft = Raft::new(id, config, peers, self.log.clone(), self.state.clone()).await?;
        Ok(self.raft.get_or_init(|| raft).clone())
    }

    /// Lets the member stand and vote freely, once its log has reached the floor.
    pub async fn open(&self) -> anyhow::Result<()> {
        loop {
            let own = self.holdings().await.context("Raft has stopped")?;
            if own.last_log.is_some() && self.admits_candidate(own.last_log) {
                break;
            }
            let round = self.round(own).await;
            let floor = Some(round.others.last_log);
            if floor < *self.floor.lock() && self.is_conclusive(&round).await? {
                *self.floor.lock() = floor;
            }
            sleep(PAUSE).await;
        }
        *self.floor.lock() = None;
        self.raft.get().expect("Raft has started").runtime_config().elect(true);
        tracing::info!("caught up with the catalog");
        self.node.refresh_fleet();
        Ok(())
    }
}

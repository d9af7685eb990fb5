//! The restart gate. Raft assumes that a disk never forgets, but a member's may be old or empty.
//!
//! Before Raft starts, the member asks *every* other voter for its vote and its last log id. It saves the highest
//! vote, so that it can't vote twice in a term or follow a deposed leader. The newest log id becomes its floor:
//! whatever it once acknowledged, the leader that it told has at least that. Until its own log reaches the floor it
//! doesn't stand, and ignores candidates below the floor. It keeps asking, since the floor falls if the entries
//! at its top turn out never to have committed.
//!
//! That suffices while most disks are sound. [`super::behind`] covers the rest. A [pledge](super::pledges) can speak
//! for a voter that is silent, and [`super::round`] says when one can be passed over.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use openraft::storage::{RaftLogStorage, RaftStateMachine};
use openraft::{RaftLogReader, StorageHelper};
use parking_lot::Mutex;
use tidewell_catalog_state::read;
use tidewell_node::{Node, refuse};
use tidewell_store_client::Client;
use tidewell_wire::fleet::Progress;
use tokio::time::{sleep, timeout};

use super::behind::{self, Behind, Memory, Recall, Verdict};
use super::holdings::Holdings;
use super::members::{self, Directory, Join};
use super::peers::{Ask, Peers, Reply, Told};
use super::pledges::Pledges;
use super::roll::Roll;
use super::round::Round;
use super::stall::{Absentees, Stall};
use super::threads::Threads;
use super::{Raft, absence, history};
use crate::disk::{LogStore, State};
use crate::entries::{LogId, Membership, Seat, Types};
use crate::marker;
use crate::options::Options;
use crate::raft::callers::Callers;
use crate::waivers::Waivers;

pub(super) const ANSWER_TIME: Duration = Duration::from_secs(1);
const STORE_PATIENCE_MAX: Duration = Duration::from_secs(32);
const PAUSE: Duration = Duration::from_millis(25);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);
/// Long enough for a leader to miss a member, and to introduce itself.
const INTRODUCTION_TIME: Duration = Duration::from_secs(4);

pub struct Gate {
    pub node: Arc<Node>,
    pub threads: Threads,
    pub log: LogStore,
    pub state: State,
    pub directory: Directory,
    pub behind: Behind,
    pub callers: Callers,
    pub waivers: Waivers,
    pub(super) pledges: Arc<Mutex<Pledges>>,
    pub stall: Stall,
    pub roll: Roll,
    /// Has no guard, since it serves to check the store.
    pub store: Client,
    /// How long a round waits for the store. It grows whenever that wasn't enough.
    store_patience: Mutex<Duration>,
    pub(super) on_disk: Mutex<Holdings>,
    /// Held while Raft takes the vote over from the gate.
    pub(super) starting: tokio::sync::Mutex<()>,
    pub(super) raft: OnceLock<Raft>,
    /// The term that this process has the others [leap](super::leap) to.
    pub(super) leap: OnceLock<u64>,
    /// Absent once the gate is open.
    floor: Mutex<Option<Option<LogId>>>,
    /// How far the weakest majority's logs went in the last round that found them behind.
    suspected: Mutex<Option<Progress>>,
}

impl Gate {
    pub async fn new(
        node: Arc<Node>,
        mut log: LogStore,
        mut state: State,
        options: &Options,
    ) -> anyhow::Result<Arc<Self>> {
        let members = StorageHelper::<Types, _, _>::new(&mut log, &mut state).get_membership().await?;
        let on_disk = Holdings {
            vote: log.read_vote().await?,
            last_log: log.get_log_state().await?.last_log_id.max(state.applied_state().await?.0),
            membership: Membership::clone(members.effective()),
            ..Holdings::default()
        };
        Ok(Arc::new(Self {
            behind: Behind::load(&node.args.data_dir)?,
            store: node.args.store.connect(node.store_access()?)?,
            callers: Callers::default(),
            waivers: Waivers::new(options.rebuild_without.clone()),
            roll: Roll::new(options.give_up_after_ms.map(Duration::from_millis)),
            store_patience: Mutex::new(2 * ANSWER_TIME),
            suspected: Mutex::default(),
            pledges: Arc::default(),
            stall: Stall::default(),
            threads: Threads::start(&node.network)?,
            node,
            log,
            state,
            directory: Directory::default(),
            on_disk: Mutex::new(on_disk),
            starting: Default::default(),
            leap: OnceLock::new(),
            raft: OnceLock::new(),
            floor: Mutex::new(Some(None)),
        }))
    }

    /// Whether this process has seen the catalog serve.
    pub fn has_served(&self) -> bool {
        self.node.fleet().version != Default::default()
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
            None => self.on_disk.lock().clone(),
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
        } else if self.on_disk.lock().last_log.is_some() || is_refilled() {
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

    /// Gives a question to the store as long as a round may wait. If that is too short, it gives whether the next round
    /// will wait longer.
    pub(super) async fn within_patience<T>(&self, question: impl Future<Output = T>) -> Result<T, bool> {
        let patience = *self.store_patience.lock();
        timeout(patience, question).await.map_err(|_| {
            *self.store_patience.lock() = STORE_PATIENCE_MAX.min(2 * patience);
            patience < STORE_PATIENCE_MAX
        })
    }

    pub(super) async fn ask(&self, address: &str, told: Told) -> Option<Reply> {
        let nonce = rand::random();
        let ask = Ask { nonce, from: self.seat(), cluster: self.node.cluster(), told };
        let reply =
            timeout(ANSWER_TIME, self.node.network.link_to_member(address).call(&ask)).await.ok()?.ok()??;
        self.directory.learn(&reply.seat);
        // The fence may still be due when every member has restarted again, in turn.
        self.behind.note_restart(reply.restarted_at);
        (reply.nonce == nonce).then_some(reply)
    }

    /// Whether a round may set the floor: it is whole, and the members either lack nothing or all know that they do.
    async fn is_conclusive(&self, round: &Round) -> anyhow::Result<bool> {
        let Round { all, missing, told, .. } = round;
        if !missing.is_empty() {
            return Ok(false);
        }
        if let Some(highest) = all.vote.filter(|_| round.passes_over && told.leap.is_none()) {
            self.leap_to(self.leap_past(highest)).await?;
            return Ok(false);
        }
        let Some(era) = all.era.filter(|era| told.behind < Some(*era)) else { return Ok(true) };
        let weakest = behind::weakest_majority(&all.membership, &all.recalls);
        let held = Progress { era, index: weakest.index };
        let end = all.last_log.map(|last| last.index);
        if weakest.memory == Memory::Unproven && told.restarted_at < end {
            self.behind.note_restart(end);
            return Ok(false);
        }
        let verdict = behind::judge(self, weakest.memory, held, all.applied, all.cluster).await;
        // Answers come at different moments, so a catalog that is moving on can seem behind for one round.
        let is_sure = || self.suspected.lock().replace(held) == Some(held);
        match verdict {
            Verdict::Sound => return Ok(true),
            Verdict::Behind(cause) if is_sure() => {
                tracing::error!("the catalog may lack its latest changes, and will be rebuilt: {cause}");
                self.behind.record(Some(era)).await?;
            }
            Verdict::Supplanted if is_sure() => refuse(format_args!(
                "{} is not the store of this cluster: another catalog has been rebuilt on it, as in a drill, and no \
                 log node has heard of that. Name the real store. If only this one is left, empty every member's \
                 folder and start the first with --rebuild",
                self.node.args.store
            )),
            _ => {}
        }
        Ok(false)
    }

    /// Finds this member's id, and waits for a whole round of answers unless the id is new.
    async fn enter(&self) -> anyhow::Result<(u64, Round)> {
        let (me, empty) = (self.seat(), self.on_disk.lock().last_log.is_none());
        let place = self.node.args.catalog.iter().position(|member| *member == me.address);
        let new_id = rand::random_range(1 << 16..1 << 48);
        let (began, mut complained) = (Instant::now(), Instant::now());
        loop {
            let own = self.holdings().await.expect("Raft hasn't started");
            let round = Round::ask(self, own.clone()).await;
            if own.is_replaced_by(&round.others) {
                history::start_afresh(&self.node.args.data_dir)?;
            }
            let (members, whole) = (&round.all.membership, self.is_conclusive(&round).await?);
            let id = match (members.log_id(), members::find(members, &me.name)) {
                (None, _) if began.elapsed() < INTRODUCTION_TIME && self.may_have_grown().await => None,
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
            if complained.elapsed() > COMPLAIN_EVERY {
                complained = Instant::now();
                let (listed, silent) = (place.is_some(), &round.missing);
                let advice = self.standstill().map(|it| it.advice);
                tracing::warn!(
                    ?silent,
                    listed,
                    advice,
                    "waiting for the other members of the catalog, and for its witnesses"
                );
            }
            sleep(PAUSE).await;
        }
    }

    /// `may_found` is asked only if every member is empty, and gives the new history's number.
    pub async fn start_raft(&self, may_found: impl Future<Output = u64>) -> anyhow::Result<Raft> {
        let (id, round) = self.enter().await?;
        self.stall.note_witnesses(Vec::new());
        self.stall.note_store(false);
        if id == 1 && round.all.last_log.is_none() {
            let seat = |address| round.answered.get(address).cloned().unwrap_or_else(|| self.seat());
            let seats = self.node.args.catalog.iter().map(seat);
            history::begin(&mut self.log.clone(), may_found.await, seats).await?;
        } else if let Some(highest) = round.all.vote {
            let _starting = self.starting.lock().await;
            self.adopt(highest).await?;
        }
        // No pledge is made until the cluster has an id.
        if round.all.membership.get_node(&id).is_some() && round.all.cluster.is_some() {
            // This process doesn't know what its predecessors pledged, so it can't keep to that.
            let others = round.all.membership.nodes().filter(|(other, _)| **other != id);
            absence::withdraw(
                self,
                &round.all,
                id,
                &others.map(|(_, seat)| seat.clone()).collect::<Vec<_>>(),
            )
            .await;
        }
        self.directory.learn(&self.seat());
        *self.floor.lock() = Some(round.floor());
        let (config, peers) = (Arc::new(super::config().validate()?), Peers::of(self));
        let _starting = self.starting.lock().await;
        let raft = Raft::new(id, config, peers, self.log.clone(), self.state.clone());
        let raft = self.threads.runtime.spawn(raft).await?;
        if raft.is_err() {
            self.log.check().await?;
        }
        let raft = raft?;
        Ok(self.raft.get_or_init(|| raft).clone())
    }

    /// Whether a catalog that began with this member alone may have others, which its list can't lead it to.
    async fn may_have_grown(&self) -> bool {
        self.node.args.catalog.len() == 1 && marker::exists(&self.store, None).await.unwrap_or(true)
    }

    /// Lets the member stand and vote freely, once its log has reached the floor.
    pub async fn open(&self) -> anyhow::Result<()> {
        loop {
            let own = self.holdings().await.context("Raft has stopped")?;
            if own.last_log.is_some() && self.admits_candidate(own.last_log) {
                break;
            }
            let round = Round::ask(self, own).await;
            let floor = Some(round.floor());
            if floor < *self.floor.lock() && self.is_conclusive(&round).await? {
                *self.floor.lock() = floor;
            }
            sleep(PAUSE).await;
        }
        *self.floor.lock() = None;
        self.stall.note_absentees(Absentees::default());
        self.stall.note_witnesses(Vec::new());
        self.stall.note_store(false);
        self.raft.get().expect("Raft has started").runtime_config().elect(true);
        tracing::info!("caught up with the catalog");
        self.node.refresh_fleet();
        Ok(())
    }
}

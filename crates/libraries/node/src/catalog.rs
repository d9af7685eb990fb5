//! The catalog's client. It finds the leader, and sends a request again, unchanged, until that leader answers.

mod standstill;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_net::{CallError, Network};
use tidewell_wire::Call;
use tidewell_wire::catalog::{Answer, Applied, CatalogError, Command, Commands, ReadRows};
use tidewell_wire::fleet::Role;
use tidewell_wire::rebuild::ReadEra;
use tidewell_wire::row::Row;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use self::standstill::{Inquiry, UNSTALL_TIME};
use crate::identity::Allegiance;

const PATIENCE: Duration = Duration::from_secs(15);
/// Long, since heartbeats notice a silent leader sooner, and a resend only adds to a slow one's load.
const ATTEMPT_TIME: Duration = Duration::from_secs(5);
/// A member that takes longer to connect is passed over for one turn, and the dial goes on meanwhile.
const CONNECT_TIME: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_millis(100);
/// So a whole fleet's messages that nobody waits for take about 2,000 packets a second each way, however many they are.
const LEISURE_FOR_EACH_NODE: Duration = Duration::from_micros(500);
const LEISURE_MAX: Duration = Duration::from_millis(400);

pub struct Delivered<T> {
    pub answer: T,
    /// An earlier copy of the request may have run.
    pub may_be_repeat: bool,
}

#[derive(Clone)]
pub struct Catalog {
    network: Network,
    /// Those that it started with.
    listed: Arc<[String]>,
    joined: Arc<Mutex<Vec<String>>>,
    /// The member that last answered as leader.
    leader: watch::Sender<Option<String>>,
    attempt_time: Duration,
    /// Absent in a tool, which belongs to no cluster.
    allegiance: Option<Arc<Allegiance>>,
    inquiry: Arc<Inquiry>,
    /// It fails at once during a lasting standstill, since a client waits for each of its answers.
    is_impatient: bool,
    is_at_leisure: bool,
    /// In the fleet.
    nodes: Arc<AtomicU32>,
}

impl Catalog {
    pub fn new(network: Network, members: &[String]) -> Self {
        Self {
            network,
            listed: members.into(),
            joined: Arc::default(),
            leader: watch::Sender::new(None),
            attempt_time: ATTEMPT_TIME,
            allegiance: None,
            inquiry: Arc::default(),
            is_impatient: false,
            is_at_leisure: false,
            nodes: Arc::default(),
        }
    }

    /// A client that talks only to members of this node's own cluster.
    pub(crate) fn bound_by(self, allegiance: Arc<Allegiance>) -> Self {
        Self { is_impatient: allegiance.info().role == Role::Gateway, allegiance: Some(allegiance), ..self }
    }

    /// A client on another network, which shares what it learns of the leader with this one.
    pub(crate) fn on(&self, network: Network, attempt_time: Duration) -> Self {
        Self { network, attempt_time, is_impatient: false, ..self.clone() }
    }

    /// A client for work that nobody waits for. Each call may wait for [a while](Self::leisure) to share another's packet.
    pub fn at_leisure(&self) -> Self {
        Self { is_at_leisure: true, ..self.clone() }
    }

    /// How long a message to or from the leader may be held back, if nobody waits for it.
    pub fn leisure(&self) -> Duration {
        LEISURE_MAX.min(LEISURE_FOR_EACH_NODE * self.nodes.load(Relaxed))
    }

    pub(crate) fn set_fleet_size(&self, nodes: usize) {
        self.nodes.store(nodes as u32, Relaxed);
    }

    /// Has it try these members as well, in place of any that were given before.
    pub(crate) fn set_joined(&self, members: &[String]) {
        *self.joined.lock() = members.iter().filter(|it| !self.listed.contains(it)).cloned().collect();
    }

    fn members(&self) -> Vec<String> {
        [&self.listed[..], &self.joined.lock()].concat()
    }

    /// Takes a member's word that it leads, for the requests that are waiting too.
    pub fn leader_is(&self, address: &str) {
        self.leader.send_if_modified(|leader| leader.replace(address.into()).as_deref() != Some(address));
    }

    /// Tries for 15 s. After `NotLeader` a command's outcome is unknown; after another error it did nothing.
    pub async fn call<T, C: Call<Reply = Answer<T>>>(&self, request: &C) -> Answer<T> {
        self.call_within(PATIENCE, request).await
    }

    pub async fn call_within<T, C: Call<Reply = Answer<T>>>(
        &self,
        patience: Duration,
        request: &C,
    ) -> Answer<T> {
        Ok(self.deliver(patience, request).await?.answer)
    }

    /// Like [`Self::call`], for a command that the catalog may refuse because an earlier copy of it took effect.
    pub async fn propose(&self, command: &Command) -> Answer<Delivered<Applied>> {
        self.deliver(PATIENCE, command).await
    }

    async fn deliver<T, C: Call<Reply = Answer<T>>>(
        &self,
        patience: Duration,
        request: &C,
    ) -> Answer<Delivered<T>> {
        let no_leader = CatalogError::NotLeader { leader_address: None };
        if self.listed.is_empty() {
            return Err(no_leader);
        }
        if self.is_impatient && self.last_standstill().is_some_and(|it| it.is_lasting) {
            Box::pin(self.require_hope()).await?;
        }
        // A command may have run, which only `NotLeader` says.
        let is_read = ![Command::METHOD, Commands::METHOD].contains(&C::METHOD);
        let explained = async {
            let mut standstill = None;
            if patience >= 4 * UNSTALL_TIME && is_read {
                let watch = async {
                    match self.is_impatient {
                        true => self.until_hopeless().await,
                        false => std::future::pending().await,
                    }
                };
                if let Ok(refusal) = timeout(patience - UNSTALL_TIME, watch).await {
                    return Err(refusal);
                }
                (standstill, ()) = tokio::join!(Box::pin(self.standstill()), sleep(UNSTALL_TIME));
            } else {
                sleep(patience).await;
            }
            Err(standstill.map_or(no_leader, |it| CatalogError::Unavailable(it.advice)))
        };
        tokio::select! {
            biased;
            answer = self.find_leader(request) => answer,
            refusal = explained => refusal,
        }
    }

    /// Reads one row linearizably.
    pub async fn row(&self, database: DatabaseId) -> Answer<Option<Row>> {
        Ok(self.call(&ReadRows(vec![database])).await?.pop().flatten())
    }

    async fn attempt<C: Call>(&self, address: &str, request: &C) -> Result<C::Reply, CallError> {
        let link = self.network.link_to_member(address);
        if let Some(allegiance) = &self.allegiance {
            let mut admits = std::pin::pin!(allegiance.admits(&link));
            let is_admitted = match timeout(CONNECT_TIME, &mut admits).await {
                Ok(is_admitted) => is_admitted,
                Err(_) => link.peer().is_some() && admits.await,
            };
            if !is_admitted {
                return Err(CallError::NotSent);
            }
        }
        link.call_within(if self.is_at_leisure { self.leisure() } else { Duration::ZERO }, request).await
    }

    /// Gives a leader that another request has found, or the one that was passed over for this member, once it answers.
    async fn until_another_leads(&self, address: &str) -> String {
        let mut leader = self.leader.subscribe();
        let known = leader.borrow_and_update().clone().filter(|known| known != address);
        let confirmed = async {
            let Some(known) = &known else { return std::future::pending().await };
            loop {
                sleep(CONNECT_TIME).await;
                if let Ok(Ok(_)) = Box::pin(self.attempt(known, &ReadEra)).await {
                    return known.clone();
                }
            }
        };
        let is_news = |new: &Option<String>| *new != known && new.as_ref().is_some_and(|new| new != address);
        let found = async { leader.wait_for(is_news).await.ok()?.clone() };
        tokio::select! {
            biased;
            Some(new) = found => new,
            known = confirmed => known,
        }
    }

    async fn find_leader<T, C: Call<Reply = Answer<T>>>(&self, request: &C) -> Answer<Delivered<T>> {
        let mut next = self.leader.borrow().clone();
        let mut turn = rand::random_range(0..self.listed.len());
        let mut may_have_run = false;
        let started = Instant::now();
        for attempt in 1usize.. {
            let address = next.take().unwrap_or_else(|| {
                turn += 1;
                let mut members = self.members();
                members.swap_remove(turn % members.len())
            });
            let reply = timeout(self.attempt_time, self.attempt(&address, request));
            let reply = tokio::select! {
                biased;
                reply = reply => reply.ok(),
                leader = self.until_another_leads(&address) => { next = Some(leader);
                    None
                }
            };
            match reply {
                Some(Ok(Ok(answer))) => {
                    self.leader.send_if_modified(|leader| leader.replace(address.clone()) != Some(address));
                    self.inquiry.forget();
                    return Ok(Delivered { answer, may_be_repeat: may_have_run });
                }
                Some(Ok(Err(CatalogError::NotLeader { leader_address }))) => {
                    next = leader_address.filter(|hint| *hint != address);
                    may_have_run = true;
                }
                // An earlier copy may have run, so a refusal of this one proves nothing.
                Some(Ok(Err(_)))
                    if may_have_run && [Command::METHOD, Commands::METHOD].contains(&C::METHOD) =>
                {
                    next = Some(address);
                }
                Some(Ok(Err(refusal))) => return Err(refusal),
                Some(Err(error)) => may_have_run |= error.may_have_run(),
                None => may_have_run = true,
            }
            if attempt >= self.listed.len() {
                sleep((started.elapsed() / 4).clamp(Duration::from_millis(5), PAUSE_MAX)).await;
            }
        }
        unreachable!("the attempts never run out")
    }
}

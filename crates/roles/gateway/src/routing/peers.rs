//! Calls to computes and page servers, which end when the peer answers or is given up for lost.
//!
//! A query may rightly take a minute, so a call has no time-out. Instead, while any call to a peer is overdue,
//! one task pings that peer. A missed ping makes it *silent*: the catalog is told, and new requests are held
//! back, where they are still safe to send elsewhere. It is *lost* once the catalog agrees, or after a long silence.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::RwLock;
use scopeguard::ScopeGuard;
use tidewell_core::NodeName;
use tidewell_net::{CallError, Link};
use tidewell_node::Node;
use tidewell_wire::{Call, Ping};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::metrics::{Counted, Metrics};

const OVERDUE_AFTER: Duration = Duration::from_millis(150);
const PING_INTERVAL: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// How long a ping may go unanswered. Holding requests back costs little, and each that is sent may end in doubt.
const SILENT_AFTER: Duration = Duration::from_millis(100);
/// For a peer that the catalog still hears, though this gateway doesn't.
const LOST_AFTER: Duration = Duration::from_secs(10);
/// How long a peer that the catalog can't hear, though this gateway does, gets to finish its calls.
const DEAD_GRACE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Health {
    Answering,
    Silent,
    Lost,
}

pub type Pending<C> = Awaited<<C as Call>::Reply>;
type Awaited<T> = BoxFuture<'static, Result<T, CallError>>;

pub struct Peers {
    node: Arc<Node>,
    metrics: Arc<Metrics>,
    watched: RwLock<HashMap<NodeName, watch::Sender<Health>>>,
}

impl Peers {
    pub fn new(node: Arc<Node>, metrics: Arc<Metrics>) -> Arc<Self> {
        Arc::new(Self { node, metrics, watched: RwLock::default() })
    }

    pub fn is_alive(&self, peer: &NodeName) -> bool {
        self.node.view().fleet.nodes.get(peer).is_some_and(|node| node.alive)
    }

    /// Known only while a call to it is overdue.
    pub fn is_silent(&self, peer: &NodeName) -> bool {
        self.watched.read().get(peer).is_some_and(|it| *it.borrow() != Health::Answering)
    }

    /// Gives `NotSent` rather than send to a peer that is thought to be dead, or has hung up.
    pub async fn call<C: Call>(
        self: &Arc<Self>,
        peer: &NodeName,
        request: &C,
    ) -> Result<C::Reply, CallError> {
        self.call_or_bequeath(peer, |link| Box::pin(link.call(request)), drop).await
    }

    /// As [`Peers::call`]. If this is dropped after the request was sent, `heir` gets the reply to wait for.
    pub async fn call_or_bequeath<T>(
        self: &Arc<Self>,
        peer: &NodeName,
        send: impl FnOnce(&Link) -> Awaited<T>,
        heir: impl FnOnce(Awaited<T>),
    ) -> Result<T, CallError> {
        if self.is_silent(peer)
            && Box::pin(self.until(peer, |health| health != Health::Silent)).await == Health::Lost
        {
            return Err(CallError::NotSent);
        }
        if !self.is_alive(peer) {
            self.node.refresh_fleet();
            return Err(CallError::NotSent);
        }
        let link = self.node.link(peer);
        if link.has_hung_up() {
            self.node.suspect(peer);
            return Err(CallError::NotSent);
        }
        let mut reply = scopeguard::guard(send(&link), heir);
        let outcome = match timeout(OVERDUE_AFTER, &mut *reply).await {
            Ok(outcome) => outcome,
            Err(_) => {
                let _overdue = Counted::by(&self.metrics.calls_overdue);
                tokio::select! {
                    biased;
                    outcome = &mut *reply => outcome,
                    _ = Box::pin(self.until(peer, |health| health == Health::Lost)) => Err(CallError::Lost),
                }
            }
        };
        drop(ScopeGuard::into_inner(reply));
        outcome.inspect_err(|_| self.node.suspect(peer))
    }

    async fn until(self: &Arc<Self>, peer: &NodeName, reached: impl Fn(Health) -> bool) -> Health {
        let mut health = {
            let mut watched = self.watched.write();
            let health = watched.entry(peer.clone()).or_insert_with(|| {
                let health = watch::Sender::new(Health::Answering);
                tokio::spawn(self.clone().watch(peer.clone(), health.clone()));
                health
            });
            health.subscribe()
        };
        health.wait_for(|health| reached(*health)).await.map_or(Health::Lost, |health| *health)
    }

    async fn watch(self: Arc<Self>, peer: NodeName, health: watch::Sender<Health>) {
        // A ping has been owed an answer since `asked`, which may be still to come.
        let (mut asked, mut alive, mut reported) = (Instant::now(), Instant::now(), Instant::now());
        let mut fleet = self.node.watch_fleet();
        // A ping stays open through a silence, so a long pause doesn't pile them up.
        let ping_after = |pause| {
            let (node, peer) = (self.node.clone(), peer.clone());
            Box::pin(async move {
                sleep(pause).await;
                node.link(&peer).call(&Ping).await
            })
        };
        let mut ping = ping_after(Duration::ZERO);
        loop {
            tokio::select! {
                biased;
                pong = &mut ping => {
                    asked = if pong.is_ok() { Instant::now() + PING_INTERVAL } else { asked };
                    ping = ping_after(PING_INTERVAL);
                }
                _ = fleet.changed() => {}
                () = sleep(LOOK_EVERY) => {}
            }
            let silent = asked.elapsed() > SILENT_AFTER;
            let dead = !self.is_alive(&peer);
            alive = if dead { alive } else { Instant::now() };
            let now = match (silent, dead) {
                (true, true) => Health::Lost,
                _ if asked.elapsed() > LOST_AFTER || alive.elapsed() > DEAD_GRACE => Health::Lost,
                (true, false) => Health::Silent,
                (false, _) => Health::Answering,
            };
            health.send_if_modified(|health| std::mem::replace(health, now) != now);
            if silent && !dead {
                if reported.elapsed() > PING_INTERVAL {
                    self.node.suspect(&peer);
                    reported = Instant::now();
                }
                continue;
            }
            let mut watched = self.watched.write();
            if health.receiver_count() == 0 {
                watched.remove(&peer);
                return;
            }
        }
    }
}

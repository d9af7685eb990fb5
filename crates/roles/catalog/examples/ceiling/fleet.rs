//! The pretended nodes: their heartbeats, their view of each other, and the zone that falls silent.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tidewell_core::{DiskId, Incarnation, NodeName};
use tidewell_net::{Identity, Network, Router};
use tidewell_node::Catalog;
use tidewell_wire::Ping;
use tidewell_wire::fleet::{
    Attend, FleetUpdate, FleetVersion, HEARTBEAT_INTERVAL, Heartbeat, NodeInfo, Role, Summons, Suspect,
    Vitals,
};
use tidewell_wire::links::{Condition, Far};
use tidewell_wire::notes::AddNotes;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::members::Members;

pub const INCARNATION: Incarnation = Incarnation(1);
const ZONES: usize = 3;
/// How long a node takes to notice a silent peer, and then to report it again.
const NOTICE_TIME: Duration = Duration::from_millis(400);

pub struct Node {
    pub info: NodeInfo,
    /// Zone 0 is the one that is lost.
    pub zone: usize,
    network: Network,
    listener: Mutex<Option<TcpListener>>,
    pub catalog: Catalog,
    /// As the leader has told any node.
    is_alive: AtomicBool,
    known: Mutex<FleetVersion>,
    summoned: Notify,
}

pub struct Fleet {
    pub nodes: Vec<Arc<Node>>,
    by_name: HashMap<NodeName, Arc<Node>>,
    by_role: HashMap<Role, Vec<Arc<Node>>>,
    has_lost_zone: AtomicBool,
    known: Mutex<FleetVersion>,
}

impl Node {
    pub fn is_alive(&self) -> bool {
        self.is_alive.load(Relaxed)
    }
}

impl Fleet {
    pub async fn new(members: &Members, counts: [(Role, usize); 4]) -> anyhow::Result<Arc<Self>> {
        let (mut nodes, mut by_role) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        for (role, number) in
            counts.into_iter().flat_map(|(role, count)| (0..count).map(move |it| (role, it)))
        {
            let name = NodeName::from(format!("{}-{number}", role.as_str()).as_str());
            let network = Network::new(Identity {
                versions: Default::default(),
                process: tidewell_wire::row::Process { node: name.clone(), incarnation: INCARNATION },
                keys: tidewell_net::Keys::of_secrets(&[&members.credentials.secret], None),
                plaintext: true,
                waits_for_version: |_| false,
            });
            let (listener, zone) = (TcpListener::bind("127.0.0.1:0").await?, number % ZONES);
            let kind = if matches!(role, Role::Log | Role::Page) { "storage" } else { "front" };
            let info = NodeInfo {
                name,
                role,
                address: listener.local_addr()?.to_string(),
                machine: format!("{kind}-{number}"),
                zone: Some(zone.to_string()),
                incarnation: INCARNATION,
                disk: DiskId::random(),
            };
            let catalog = Catalog::new(network.clone(), &members.addresses);
            let (listener, (is_alive, known, summoned)) = (Some(listener).into(), Default::default());
            let node = Arc::new(Node { info, zone, network, listener, catalog, is_alive, known, summoned });
            by_role.entry(role).or_default().push(node.clone());
            nodes.push(node);
        }
        let by_name = nodes.iter().map(|node| (node.info.name.clone(), node.clone())).collect();
        Ok(Arc::new(Self { nodes, by_name, by_role, has_lost_zone: false.into(), known: Mutex::default() }))
    }

    /// Returns once the leader counts every node as alive. `routes` gives what a node serves besides pings and notes.
    pub async fn start(self: &Arc<Self>, members: &Members, routes: impl Fn(&Arc<Node>) -> Router) {
        for node in &self.nodes {
            let router = self.serve(routes(node), node, |Ping| async { INCARNATION });
            node.network.route(self.serve(router, node, |_: AddNotes| async { Ok(()) }));
            node.network.listen(node.listener.lock().take().expect("it starts once"));
            tokio::spawn(self.clone().beat(node.clone()));
            for member in &members.addresses {
                tokio::spawn(self.clone().attend(node.clone(), member.clone()));
            }
        }
        while !self.nodes.iter().all(|node| node.is_alive()) {
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Adds a call that the node answers until it falls silent.
    pub fn serve<C: tidewell_wire::Call, F: Future<Output = C::Reply> + Send + 'static>(
        self: &Arc<Self>,
        router: Router,
        node: &Arc<Node>,
        handler: impl Fn(C) -> F + Send + Sync + 'static,
    ) -> Router {
        let (fleet, node) = (self.clone(), node.clone());
        router.call(move |request| {
            let answer = (!fleet.is_silent(&node)).then(|| handler(request));
            async {
                match answer {
                    Some(answer) => answer.await,
                    None => std::future::pending().await,
                }
            }
        })
    }

    pub fn node(&self, name: &NodeName) -> &Arc<Node> {
        &self.by_name[name]
    }

    pub fn all(&self, role: Role) -> &[Arc<Node>] {
        &self.by_role[&role]
    }

    /// Every node of a role that runs, in a ring that starts anywhere.
    pub fn running(&self, role: Role) -> impl Iterator<Item = &Arc<Node>> {
        let (before, after) = self.all(role).split_at(rand::random_range(0..self.all(role).len()));
        after.iter().chain(before).filter(|node| !self.is_silent(node))
    }

    pub fn any(&self, role: Role) -> &Arc<Node> {
        self.running(role).next().expect("some node runs")
    }

    pub fn is_silent(&self, node: &Node) -> bool {
        node.zone == 0 && self.has_lost_zone.load(Relaxed)
    }

    pub fn lose_zone(self: &Arc<Self>) {
        self.has_lost_zone.store(true, Relaxed);
        for lost in self.nodes.iter().filter(|node| self.is_silent(node)) {
            let (fleet, lost) = (self.clone(), lost.clone());
            tokio::spawn(async move {
                while lost.is_alive() {
                    sleep(NOTICE_TIME).await;
                    fleet.any(Role::Compute).summoned.notify_one();
                    let report = Suspect { node: lost.info.name.clone(), is_silent: true };
                    fleet.any(Role::Page).catalog.call(&report).await.ok();
                }
            });
        }
    }

    fn hear(&self, node: &Node, update: FleetUpdate) {
        let mut known = self.known.lock();
        if update.version > *known {
            *known = update.version;
            for state in &update.changed {
                self.by_name.get(&state.info.name).inspect(|it| it.is_alive.store(state.alive, Relaxed));
            }
        }
        let mut own = node.known.lock();
        *own = update.version.max(*own);
    }

    async fn beat(self: Arc<Self>, node: Arc<Node>) {
        sleep(HEARTBEAT_INTERVAL.mul_f64(rand::random())).await;
        while !self.is_silent(&node) {
            // It claims to hold everything, or the leader would ask it to recover databases.
            let vitals = Vitals { ready: true, databases: u64::MAX, ..Vitals::default() };
            let peers = self.nodes.iter().step_by(7).filter(|_| node.info.role == Role::Compute);
            let silent = peers.filter(|peer| self.is_silent(peer) && peer.is_alive());
            let links = silent.map(|peer| (Far::Node(peer.info.name.clone()), Condition::Silent)).collect();
            let known = *node.known.lock();
            let heartbeat =
                Heartbeat { info: node.info.clone(), vitals, links, stall: Duration::ZERO, known };
            let reply = node.catalog.call(&heartbeat).await;
            let interval = reply.as_ref().map_or(HEARTBEAT_INTERVAL, |reply| reply.interval);
            reply.into_iter().for_each(|reply| self.hear(&node, reply.update));
            sleep(HEARTBEAT_INTERVAL / 10).await;
            timeout(interval.saturating_sub(HEARTBEAT_INTERVAL / 10), node.summoned.notified()).await.ok();
        }
    }

    async fn attend(self: Arc<Self>, node: Arc<Node>, member: String) {
        // A silent node still follows the leader, so that calls which it had begun don't linger in the figures.
        loop {
            let mut summonses = node.network.link_to_whoever_has(&member).stream(&Attend);
            while let Some(Ok(summons)) = summonses.next().await {
                match summons {
                    Summons::News { since, update } if since <= *node.known.lock() => {
                        self.hear(&node, update)
                    }
                    Summons::News { .. } | Summons::Beat { from_leader: false } => node.summoned.notify_one(),
                    Summons::Beat { from_leader: true } => {
                        node.catalog.leader_is(&member);
                        node.summoned.notify_one();
                    }
                }
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }
}

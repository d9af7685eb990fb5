//! One run's nodes, and the delivery of a message to one.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use tidewell_catalog_state::{Op, apply};
use tidewell_core::{DatabaseId, DiskId, Incarnation, SegmentId, Term};
use tidewell_wire::fleet::{Fleet, NodeInfo, Role, log_zones_min};

use crate::basics::NodeId;
use crate::env::{CATALOG, Env, Event, Io, Link, Node};
use crate::hosts::{CatalogHost, ComputeHost, Host, LogHost, PageHost};
use crate::message::Message;

const PAGE_SERVERS: usize = 2;
const HEARTBEAT_EVERY: Duration = Duration::from_millis(400);

pub struct World {
    pub env: Env,
    /// The catalog, then the log nodes, the computes and the page servers.
    pub nodes: Vec<Node>,
    pub catalog: CatalogHost,
    pub logs: Vec<LogHost>,
    pub computes: Vec<ComputeHost>,
    pages: Vec<PageHost>,
    pub losses: Losses,
}

/// What the last fault that lost data may still put at risk.
#[derive(Default)]
pub struct Losses {
    /// The segments that the node had a part in.
    pub segments: Vec<(DatabaseId, SegmentId, Term)>,
    /// The node kept running, so nothing tells the catalog.
    pub silent: bool,
    pub count: u32,
    pub has_two_old_disks: bool,
    pub destroyed: Option<NodeId>,
}

impl World {
    pub fn new(seed: u64, trace: bool) -> Self {
        let mut env = Env::new(seed, trace);
        let (log_nodes, computes) = (env.weather.log_nodes, env.weather.computes);
        let roles = [
            (Role::Catalog, 1),
            (Role::Log, log_nodes),
            (Role::Compute, computes),
            (Role::Page, PAGE_SERVERS),
        ];
        let first_late = 3 - env.weather.late_zones;
        // Three log nodes are there from the start.
        let zone_of = |id: NodeId| match id {
            1..=3 => id % first_late,
            4 if first_late == 2 => 2,
            _ => id % 3,
        };
        let mut nodes = Vec::new();
        for role in roles.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count)) {
            let name = format!("{}-{}", role.as_str(), nodes.len());
            let info = NodeInfo {
                name: name.as_str().into(),
                role,
                address: String::new(),
                machine: name,
                zone: match env.weather.zones {
                    0 => None,
                    3 => Some(zone_of(nodes.len()).to_string()),
                    zones => Some(env.rng.random_range(0..zones).to_string()),
                },
                incarnation: Incarnation(0),
                disk: DiskId(0),
            };
            env.names.push(info.name.clone());
            let is_late = role == Role::Log && zone_of(nodes.len()) >= first_late;
            let start_at =
                if is_late { env.weather.storm.mul_f64(env.rng.random()) / 2 } else { Duration::ZERO };
            env.schedule(start_at, Event::Start(nodes.len()));
            nodes.push(Node {
                info,
                fleet: Fleet::default(),
                up: false,
                life: 0,
                paused_until: Duration::ZERO,
            });
        }
        let mut catalog = CatalogHost::new();
        if env.weather.zones == 3 {
            let bits = |zone| (0..nodes.len()).filter(|id| zone_of(*id) == zone).map(|id| 1 << id).sum();
            env.oracle.zones = (0..3).map(bits).collect();
        }
        if env.weather.zones == 3 && env.weather.late_zones == 0 {
            // A zone counts only once the catalog has heard of it.
            for node in nodes.iter().filter(|node| node.info.role == Role::Log) {
                apply(
                    &mut catalog.table,
                    env.timestamp(),
                    Op::Node { info: node.info.clone(), alive: false },
                );
            }
            env.oracle.bind_zones();
        }
        env.links = vec![vec![Link::default(); nodes.len()]; nodes.len()];
        env.schedule(env.weather.fault_gap, Event::Fault);
        env.schedule(env.weather.storm, Event::Heal);
        Self {
            nodes,
            catalog,
            logs: (0..log_nodes).map(|_| LogHost::new(&mut env)).collect(),
            computes: (0..computes).map(|_| ComputeHost::default()).collect(),
            pages: (0..PAGE_SERVERS).map(|_| PageHost::default()).collect(),
            losses: Losses::default(),
            env,
        }
    }

    pub fn log_ids(&self) -> Range<NodeId> {
        1..1 + self.logs.len()
    }

    pub fn compute_ids(&self) -> Range<NodeId> {
        self.log_ids().end..self.log_ids().end + self.computes.len()
    }

    fn host(&mut self, id: NodeId) -> (&mut dyn Host, Io<'_>) {
        let (logs, computes) = (self.log_ids(), self.compute_ids());
        let host: &mut dyn Host = match self.nodes[id].info.role {
            Role::Log => &mut self.logs[id - logs.start],
            Role::Compute => &mut self.computes[id - computes.start],
            Role::Page => &mut self.pages[id - computes.end],
            _ => &mut self.catalog,
        };
        (host, Io { env: &mut self.env, id, node: &self.nodes[id] })
    }

    pub fn start(&mut self, id: NodeId) {
        if self.nodes[id].up || self.losses.destroyed == Some(id) {
            return;
        }
        let disk = self.log_ids().contains(&id).then(|| self.logs[id - 1].disk.id);
        let node = &mut self.nodes[id];
        (node.up, node.life, node.fleet) = (true, node.life + 1, Fleet::default());
        node.info.incarnation = Incarnation(self.env.rng.random());
        node.info.disk = disk.unwrap_or(node.info.disk);
        self.env.note(format_args!("{} starts", node.info.name));
        let (host, mut io) = self.host(id);
        host.start(&mut io);
        if !matches!(io.node.info.role, Role::Catalog | Role::Log) {
            io.timer(io.env.now, Message::Beat);
        }
    }

    pub fn deliver(&mut self, from: NodeId, to: NodeId, message: Message) {
        let node = &mut self.nodes[to];
        if !node.up || matches!(&message, Message::Answer(call, _) if !self.env.calls.remove(&call.id)) {
            return;
        }
        self.env.note(format_args!("{} > {}: {message:?}", self.env.names[from], node.info.name));
        if let Message::Fleet(incarnation, update) = &message
            && *incarnation == node.info.incarnation
            && update.version > node.fleet.version
        {
            node.fleet.version = update.version;
            node.fleet
                .nodes
                .extend(update.changed.iter().map(|state| (state.info.name.clone(), state.clone())));
            if self.compute_ids().all(|id| log_zones_min(self.nodes[id].fleet.nodes.values()) > 0) {
                self.env.oracle.bind_zones();
            }
        }
        let is_judged =
            |world: &Self| !world.log_ids().contains(&to) || world.logs[to - 1].judged_disk().is_some();
        let was_judged = is_judged(self);
        let (host, mut io) = self.host(to);
        match message {
            Message::Beat => {
                io.send(CATALOG, Message::Heartbeat(io.node.info.clone().into(), io.node.fleet.version));
                io.timer(io.env.now + HEARTBEAT_EVERY, Message::Beat);
            }
            message => host.handle(&mut io, from, message),
        }
        if !was_judged && is_judged(self) {
            self.nodes[to].info.disk = self.logs[to - 1].disk.id;
            let (_, mut io) = self.host(to);
            io.timer(io.env.now, Message::Beat);
        }
    }
}

//! Time and the network, and what a node's code can do to them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::catalog::CatalogError;
use tidewell_wire::fleet::{Fleet, NodeInfo};
use tidewell_wire::row::Process;

use crate::basics::{NodeId, Rng};
use crate::marks::Mark;
use crate::message::{Asker, Call, Message, Question};
use crate::oracle::Oracle;
use crate::weather::Weather;

pub const CATALOG: NodeId = 0;
const CALL_TIME_MAX: Duration = Duration::from_millis(600);

const STORMY_BACKLOG_MAX: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub enum Event {
    /// A message may outlive its sender's process, and its receiver's.
    Deliver {
        from: NodeId,
        to: NodeId,
        message: Message,
    },
    /// A timer dies with the process that set it.
    Timer {
        node: NodeId,
        life: u32,
        message: Message,
    },
    Start(NodeId),
    Fault,
    /// A fault aimed at this node.
    Ambush(NodeId),
    /// This compute has just acknowledged a commit that only these log nodes have.
    Strand {
        compute: NodeId,
        holders: [NodeId; 2],
    },
    /// The catalog has forgotten a wake. These log nodes have its segment, and restart, which seals it and leaves no trace.
    Fence([NodeId; 3]),
    Heal,
    /// Looks whether everything has converged.
    Inspect,
}

/// One direction between two nodes.
#[derive(Clone, Copy, Default)]
pub struct Link {
    pub cut_until: Duration,
    /// While cut it keeps messages and delivers them afterwards, as TCP would.
    pub holds: bool,
    last_arrival: Duration,
    /// When the records that it has been given will all have left.
    busy_until: Duration,
}

/// What every role has.
pub struct Node {
    pub info: NodeInfo,
    pub fleet: Fleet,
    pub up: bool,
    /// Counts its processes.
    pub life: u32,
    pub paused_until: Duration,
}

pub struct Env {
    pub now: Duration,
    pub rng: Rng,
    pub weather: Weather,
    pub healed: bool,
    pub oracle: Oracle,
    pub links: Vec<Vec<Link>>,
    pub names: Vec<NodeName>,
    pub trace: bool,
    pub store_down_until: Duration,
    /// Calls that have had no answer yet.
    pub calls: BTreeSet<u64>,
    pub marks: Vec<u64>,
    queue: BTreeMap<(Duration, u64), Box<Event>>,
    scheduled: u64,
}

impl Env {
    pub fn new(seed: u64, trace: bool) -> Self {
        let mut rng = Rng::seed_from_u64(seed);
        Self {
            now: Duration::ZERO,
            weather: Weather::draw(seed, &mut rng),
            rng,
            healed: false,
            oracle: Oracle::default(),
            links: Vec::new(),
            names: Vec::new(),
            trace,
            store_down_until: Duration::ZERO,
            calls: BTreeSet::new(),
            marks: vec![0; Mark::ALL.len()],
            queue: BTreeMap::new(),
            scheduled: 0,
        }
    }

    pub fn schedule(&mut self, at: Duration, event: Event) {
        self.scheduled += 1;
        self.queue.insert((at.max(self.now), self.scheduled), event.into());
    }

    /// Moves time on to the next event.
    pub fn next(&mut self) -> Event {
        let ((at, _), event) = self.queue.pop_first().expect("heartbeats never stop");
        self.now = at;
        *event
    }

    pub fn timestamp(&self) -> Timestamp {
        Timestamp(self.now.as_millis() as u64)
    }

    pub fn mark(&mut self, mark: Mark, reached: bool) {
        self.marks[mark as usize] |= u64::from(reached);
    }

    /// Adds a line to a replay's trace.
    pub fn note(&self, line: std::fmt::Arguments<'_>) {
        if self.trace {
            println!("{:>12.6?} {line}", self.now);
        }
    }

    /// A chance that holds only until the cluster is healed.
    pub fn mishap(&mut self, chance: f64) -> bool {
        !self.healed && chance > 0.0 && self.rng.random_bool(chance)
    }

    /// An exponential time with this mean.
    pub fn around(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(-self.rng.random_range(1e-3..1.0f64).ln())
    }

    pub fn id_of(&self, name: &NodeName) -> NodeId {
        self.names.iter().position(|known| known == name).expect("the node exists")
    }

    pub fn send(&mut self, from: NodeId, to: NodeId, message: Message) {
        let Weather { duplication, lost_news, .. } = self.weather;
        if matches!(message, Message::Row(_)) && self.mishap(lost_news) {
            return;
        }
        if self.mishap(duplication) {
            self.transmit(from, to, message.clone(), 0.5);
        }
        let is_call = matches!(message, Message::Ask(..) | Message::Answer(..));
        let long_delay = self.weather.long_delay + if is_call { self.weather.slow_catalog } else { 0.0 };
        self.transmit(from, to, message, long_delay);
    }

    fn transmit(&mut self, from: NodeId, to: NodeId, message: Message, long_delay: f64) {
        let Weather { loss, latency, reordering, fault_length, .. } = self.weather;
        let link = self.links[from][to];
        if (link.cut_until > self.now && !link.holds) || self.mishap(loss) {
            return;
        }
        let sending = self.weather.record_byte_time * message.record_bytes() as u32;
        let mut at = self.now.max(link.cut_until);
        if !sending.is_zero() {
            // Each message that the storm loses has all those behind it sent again, which TCP would spare the link.
            if !self.healed && link.busy_until > at + STORMY_BACKLOG_MAX {
                return;
            }
            at = at.max(link.busy_until) + sending;
            self.links[from][to].busy_until = at;
        }
        at += self.around(latency);
        if self.mishap(long_delay) {
            at += self.around(fault_length);
        } else if !self.mishap(reordering) {
            at = at.max(link.last_arrival);
            self.links[from][to].last_arrival = at;
        }
        self.schedule(at, Event::Deliver { from, to, message });
    }
}

/// The world as one node's code sees it, for one step.
pub struct Io<'a> {
    pub env: &'a mut Env,
    pub id: NodeId,
    pub node: &'a Node,
}

impl Io<'_> {
    pub fn process(&self) -> Process {
        Process { node: self.node.info.name.clone(), incarnation: self.node.info.incarnation }
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        self.env.send(self.id, to, message);
    }

    pub fn send_to(&mut self, to: &NodeName, message: Message) {
        self.send(self.env.id_of(to), message);
    }

    pub fn timer(&mut self, at: Duration, message: Message) {
        self.env.schedule(at, Event::Timer { node: self.id, life: self.node.life, message });
    }

    pub fn after(&mut self, mean: Duration, message: Message) {
        let at = self.env.now + self.env.around(mean);
        self.timer(at, message);
    }

    /// Has the sync that now begins end in its time.
    pub fn sync(&mut self) {
        let at = self.env.now + self.env.weather.sync_time_min + self.env.around(self.env.weather.sync_time);
        self.timer(at, Message::Synced);
    }

    /// Calls the catalog. Exactly one answer comes, and a command may still take effect after a time-out.
    pub fn ask(&mut self, database: DatabaseId, asker: Asker, question: Question) -> u64 {
        let call = Call { id: self.env.rng.random(), database, asker };
        self.env.calls.insert(call.id);
        if self.env.mishap(self.env.weather.slow_catalog / 8.0) {
            self.timer(self.env.now, Message::Answer(call, Err(CatalogError::Overloaded).into()));
            return call.id;
        }
        if matches!(question, Question::Apply(_)) {
            self.ambush(self.id);
        }
        self.send(CATALOG, Message::Ask(call, question));
        let unknown = Err(CatalogError::NotLeader { leader_address: None });
        self.timer(self.env.now + CALL_TIME_MAX, Message::Answer(call, unknown.into()));
        call.id
    }

    /// Perhaps has something happen to `node` very soon.
    pub fn ambush(&mut self, node: NodeId) {
        if self.env.mishap(self.env.weather.ambush / 2.0) {
            let at = self.env.now + self.env.around(4 * self.env.weather.latency);
            self.env.schedule(at, Event::Ambush(node));
        }
    }
}

//! Links that can be slowed or cut, one way or both, without privileges.
//!
//! Nodes advertise the address of a proxy, which finds out which node is calling. A cut holds bytes
//! back and delivers them when it heals, as TCP would, so old requests and answers turn up late.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::owner::owner;
use crate::{Way, carry};

const PACKET_BYTES: usize = 1500;
/// How long TCP takes to send a lost packet again, at the least, if no later one shows the loss.
const RETRANSMIT_AFTER: Duration = Duration::from_millis(200);
/// A real line drops what its queue can't hold, so a lone packet doesn't wait behind all of the bulk.
const QUEUE_TIME_MAX: Duration = Duration::from_millis(50);

/// A node's place in its owner's list.
pub type NodeId = usize;

/// What is wrong with one node's line.
#[derive(Clone, Copy, Default)]
pub struct Line {
    /// Added to whatever it sends.
    pub delay: Duration,
    /// The share of what it sends that has to be sent again.
    pub loss: f64,
    /// For each direction.
    pub bytes_per_s: Option<f64>,
}

#[derive(Default)]
struct Rules {
    /// Nothing that the first sends reaches the second.
    cuts: HashSet<(NodeId, NodeId)>,
    /// The most by which each piece that a node sends or gets is delayed.
    delays_ms: HashMap<NodeId, u64>,
    lines: HashMap<NodeId, Line>,
    /// How often each node's connections have been broken.
    resets: HashMap<NodeId, u64>,
}

#[derive(Clone, Default)]
pub struct Network {
    rules: watch::Sender<Rules>,
    pids: Arc<Mutex<HashMap<NodeId, u32>>>,
    /// When each capped line will have carried all that it has been given, by node and by whether that node sends.
    busy_until: Arc<Mutex<HashMap<(NodeId, bool), Instant>>>,
    /// How many more pieces a connection may hold while one is delayed.
    read_ahead: usize,
}

impl Network {
    /// A network whose delays don't also limit a connection's rate.
    pub fn pipelined() -> Self {
        Self { read_ahead: 63, ..Self::default() }
    }

    pub fn impair(&self, node: NodeId, line: Line) {
        self.rules.send_modify(|rules| _ = rules.lines.insert(node, line));
    }

    /// Holds back whatever any of `from` sends to any of `to`.
    pub fn cut_one_way(&self, from: &[NodeId], to: &[NodeId]) {
        let pairs = from.iter().flat_map(|from| to.iter().map(move |to| (*from, *to)));
        self.rules.send_modify(|rules| rules.cuts.extend(pairs));
    }

    pub fn cut(&self, side: &[NodeId], other_side: &[NodeId]) {
        self.cut_one_way(side, other_side);
        self.cut_one_way(other_side, side);
    }

    /// Lifts the cuts between two sides, and no others.
    pub fn join(&self, side: &[NodeId], other_side: &[NodeId]) {
        let crosses = |from, to| side.contains(&from) && other_side.contains(&to);
        self.rules.send_modify(|rules| rules.cuts.retain(|&(a, b)| !crosses(a, b) && !crosses(b, a)));
    }

    pub fn delay(&self, node: NodeId, ms: u64) {
        self.rules.send_modify(|rules| _ = rules.delays_ms.insert(node, ms));
    }

    /// Breaks the node's present connections. What a cut was holding back on them is lost.
    pub fn reset(&self, node: NodeId) {
        self.rules.send_modify(|rules| *rules.resets.entry(node).or_default() += 1);
    }

    pub fn heal(&self) {
        self.rules.send_modify(|rules| (rules.cuts, rules.delays_ms, rules.lines) = Default::default());
    }

    /// Says which process the node now is.
    pub fn started(&self, node: NodeId, pid: u32) {
        self.pids.lock().insert(node, pid);
    }

    /// Passes connections on to `callee` at `target`. `caller` is given where only one node uses the listener.
    pub async fn proxy(
        self,
        listener: TcpListener,
        caller: Option<NodeId>,
        callee: NodeId,
        target: SocketAddr,
    ) {
        while let Ok((socket, peer)) = listener.accept().await {
            let network = self.clone();
            tokio::spawn(async move {
                let caller = match caller {
                    Some(caller) => caller,
                    None => {
                        let (pids, local) = (network.pids.lock().clone(), socket.local_addr().ok()?);
                        tokio::task::spawn_blocking(move || owner(peer, local, &pids)).await.ok()??
                    }
                };
                network.connect(socket, caller, callee, target).await.ok()
            });
        }
    }

    async fn connect(
        &self,
        near: TcpStream,
        caller: NodeId,
        callee: NodeId,
        target: SocketAddr,
    ) -> std::io::Result<()> {
        let resets = |rules: &Rules| [caller, callee].map(|node| rules.resets.get(&node).copied());
        let mut rules = self.rules.subscribe();
        let before = resets(&rules.borrow());
        let carry = async {
            self.passage(caller, callee, 0).await;
            let hold = |way, bytes| match way {
                Way::ToTarget => self.passage(caller, callee, bytes),
                Way::Back => self.passage(callee, caller, bytes),
            };
            carry(near, target, 1 + self.read_ahead, hold).await
        };
        tokio::select! {
            biased;
            _ = async { rules.wait_for(|rules| resets(rules) != before).await.map(drop) } => Ok(()),
            ended = carry => ended,
        }
    }

    async fn passage(&self, from: NodeId, to: NodeId, bytes: usize) {
        let mut rules = self.rules.subscribe();
        let (delay_ms, [out, into]) = {
            let rules = rules.wait_for(|rules| !rules.cuts.contains(&(from, to))).await.unwrap();
            let delay_ms = [from, to].iter().filter_map(|node| rules.delays_ms.get(node)).max().copied();
            (delay_ms, [from, to].map(|node| rules.lines.get(&node).copied()))
        };
        if let Some(ms) = delay_ms {
            sleep(Duration::from_millis(fastrand::u64(..=ms))).await;
        }
        if let Some(line) = out {
            self.queue((from, true), line, bytes).await;
            sleep(line.delay + RETRANSMIT_AFTER * u32::from(fastrand::f64() < line.loss)).await;
        }
        if let Some(line) = into {
            self.queue((to, false), line, bytes).await;
        }
    }

    async fn queue(&self, way: (NodeId, bool), line: Line, bytes: usize) {
        let Some(rate) = line.bytes_per_s else { return };
        let now = Instant::now();
        let carried = {
            let mut busy_until = self.busy_until.lock();
            let until = busy_until.entry(way).or_insert(now);
            *until = now.max(*until) + Duration::from_secs_f64(bytes as f64 / rate);
            *until
        };
        let mut rules = self.rules.subscribe();
        tokio::select! {
            () = sleep_until(if bytes > PACKET_BYTES { carried } else { carried.min(now + QUEUE_TIME_MAX) }) => {}
            _ = rules.wait_for(|rules| !rules.lines.contains_key(&way.0)) => drop(self.busy_until.lock().remove(&way)),
        }
    }
}

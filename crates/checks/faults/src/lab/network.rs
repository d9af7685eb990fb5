//! Links that can be cut, one way or both, without privileges.
//!
//! Nodes advertise the address of a proxy, which finds out from `/proc` which node is calling. A cut holds bytes
//! back and delivers them when it heals, as TCP would, so old requests and answers turn up late.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_relay::Way;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::sleep_ms;

/// A node's place in the lab's list.
pub type NodeId = usize;

#[derive(Default)]
struct Rules {
    /// Nothing that the first sends reaches the second.
    cuts: HashSet<(NodeId, NodeId)>,
    /// The most by which each piece that a node sends or gets is delayed.
    delays_ms: HashMap<NodeId, u64>,
    /// How often each node's connections have been broken.
    resets: HashMap<NodeId, u64>,
}

#[derive(Clone, Default)]
pub struct Network {
    rules: watch::Sender<Rules>,
    pids: Arc<Mutex<HashMap<NodeId, u32>>>,
}

impl Network {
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
        self.rules.send_modify(|rules| (rules.cuts, rules.delays_ms) = Default::default());
    }

    pub(super) fn started(&self, node: NodeId, pid: u32) {
        self.pids.lock().insert(node, pid);
    }

    /// Passes connections on to `callee` at `target`. `caller` is given where only one node uses the listener.
    pub(super) async fn proxy(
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
            self.passage(caller, callee).await;
            let hold = |way| match way {
                Way::ToTarget => self.passage(caller, callee),
                Way::Back => self.passage(callee, caller),
            };
            tidewell_relay::carry(near, target, 1, hold).await
        };
        tokio::select! {
            biased;
            _ = async { rules.wait_for(|rules| resets(rules) != before).await.map(drop) } => Ok(()),
            ended = carry => ended,
        }
    }

    async fn passage(&self, from: NodeId, to: NodeId) {
        let mut rules = self.rules.subscribe();
        let delay_ms = {
            let rules = rules.wait_for(|rules| !rules.cuts.contains(&(from, to))).await.unwrap();
            [from, to].iter().filter_map(|node| rules.delays_ms.get(node)).max().copied()
        };
        if let Some(ms) = delay_ms {
            sleep_ms(fastrand::u64(..=ms)).await;
        }
    }
}

/// The node that holds the socket from `caller` to `proxy`, unless it has closed it already.
fn owner(caller: SocketAddr, proxy: SocketAddr, pids: &HashMap<NodeId, u32>) -> Option<NodeId> {
    let hex = |address| match address {
        SocketAddr::V4(v4) => format!("{:08X}:{:04X}", u32::from_ne_bytes(v4.ip().octets()), v4.port()),
        SocketAddr::V6(_) => unreachable!("the lab uses IPv4"),
    };
    let ends = format!(": {} {} ", hex(caller), hex(proxy));
    let mut table = BufReader::new(File::open("/proc/net/tcp").ok()?).lines().map_while(Result::ok);
    let line = table.find(|line| line.contains(&ends))?;
    let socket = format!("socket:[{}]", line.split_whitespace().nth(9)?);
    let holds = |pid: u32| {
        let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        files.any(|file| fs::read_link(file.path()).is_ok_and(|link| link.as_os_str() == &*socket))
    };
    pids.iter().find(|(_, pid)| holds(**pid)).map(|(node, _)| *node)
}

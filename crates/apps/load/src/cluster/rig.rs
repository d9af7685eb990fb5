//! A local cluster whose every link passes through a relay, so that any of them can be cut or slowed.
//!
//! `tidewell up` plans the nodes. They are then started from here, each behind its relay, and a killed one stays dead.

use std::{
    fs::File,
    net::SocketAddr,
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Context, Result};
use nix::sys::signal::Signal;
use parking_lot::Mutex;
use tidewell_relay::{Network, NodeId};
use tokio::net::{TcpListener, TcpSocket};
use tokio_util::task::AbortOnDropHandle;

use super::{Node, Process, cores::Cores};

pub struct Rig {
    pub network: Network,
    slots: Vec<Mutex<Slot>>,
    logs: PathBuf,
    /// The nodes' cores, and the store's.
    cores: Option<(Cores, Cores)>,
    _store_relays: Vec<AbortOnDropHandle<()>>,
}

struct Slot {
    node: Node,
    /// Where other nodes find it, unless it speaks HTTP.
    relay: Option<SocketAddr>,
    /// A dead node refuses connections, so its relay ends with it.
    running: Option<(Process, Option<AbortOnDropHandle<()>>)>,
}

impl Rig {
    pub fn start(nodes: Vec<Node>, logs: PathBuf, cores: Option<(Cores, Cores)>) -> Result<Self> {
        let store = nodes.iter().position(|node| node.role == "store");
        let store = store.context("cutting links needs the cluster's own stand-in store")?;
        let (network, store_address) = (Network::pipelined(), nodes[store].address);
        let (mut slots, mut _store_relays) = (Vec::new(), Vec::new());
        for (id, mut node) in nodes.into_iter().enumerate() {
            let listener = listen(([127, 0, 0, 2], 0).into())?;
            node.set_option("--store-url", format!("http://{}", listener.local_addr()?));
            let relaying = network.clone().proxy(listener, Some(id), store, store_address);
            _store_relays.push(AbortOnDropHandle::new(tokio::spawn(relaying)));
            let relay = (!["store", "gateway"].contains(&node.role.as_str())).then_some(node.address);
            if let Some(relay) = relay {
                // The relay takes the address that the cluster remembers.
                node.address.set_ip([127, 0, 0, 2].into());
                node.set_option("--listen", node.address.to_string());
                node.command.push(format!("--advertise={relay}"));
            }
            slots.push(Mutex::new(Slot { node, relay, running: None }));
        }
        let rig = Self { network, slots, logs, cores, _store_relays };
        rig.revive().map(|()| rig)
    }

    /// In the order of their ids.
    pub fn nodes(&self) -> Vec<Node> {
        self.slots.iter().map(|slot| slot.lock().node.clone()).collect()
    }

    pub fn kill(&self, id: NodeId) {
        let running = self.slots[id].lock().running.take();
        tokio::task::block_in_place(|| drop(running));
    }

    /// Starts every node that doesn't run.
    pub fn revive(&self) -> Result<()> {
        for (id, slot) in self.slots.iter().enumerate() {
            let Slot { node, relay, running: running @ None } = &mut *slot.lock() else { continue };
            let log = File::options()
                .create(true)
                .append(true)
                .open(self.logs.join(format!("{}.log", node.name)))?;
            let mut command = Command::new(&node.command[0]);
            command.args(&node.command[1..]).env("TIDEWELL_PARENT_PID", std::process::id().to_string());
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            let child = match &self.cores {
                Some((_, others)) if node.role == "store" => others.inherited_by(|| command.spawn())?,
                Some((nodes, _)) => nodes.inherited_by(|| command.spawn())?,
                None => command.spawn(),
            };
            let process = Process(child.with_context(|| format!("starting {}", node.name))?, Signal::SIGKILL);
            node.pid = process.0.id() as i32;
            self.network.started(id, process.0.id());
            let relaying = |listener| self.network.clone().proxy(listener, None, id, node.address);
            let relaying = relay.map(listen).transpose()?.map(relaying).map(tokio::spawn);
            *running = Some((process, relaying.map(AbortOnDropHandle::new)));
        }
        Ok(())
    }
}

impl Node {
    pub(super) fn set_option(&mut self, option: &str, value: String) {
        if let Some(at) = self.command.iter().position(|word| word == option) {
            self.command[at + 1] = value;
        }
    }
}

fn listen(address: SocketAddr) -> Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).with_context(|| format!("listening on {address}"))?;
    Ok(socket.listen(4096)?)
}

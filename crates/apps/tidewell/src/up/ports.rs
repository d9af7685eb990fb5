//! Loopback ports that stay a node's own across its restarts, and across the cluster's where possible.
//!
//! Each port is held by a socket that is bound but doesn't listen. With `SO_REUSEADDR` on both, the node can
//! listen there, while another cluster that looks for a free port finds it taken even when the node is down.
//! A cluster that comes back to its old port binds as a node does, so each port also has a lock.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixDatagram};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidewell_wire::fleet::Role;
use tokio::net::TcpSocket;

/// Below the range that Linux gives to outgoing connections, so none takes a port while the cluster is stopped.
const RANGE: Range<u16> = 10_000..32_000;
const DRAWS_MAX: usize = 10_000;

pub struct Ports {
    path: PathBuf,
    remembered: BTreeMap<String, u16>,
    held: Vec<(TcpSocket, UnixDatagram)>,
}

impl Ports {
    pub fn load(dir: &Path) -> Self {
        let path = dir.join("ports.json");
        let remembered = std::fs::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok());
        Self { path, remembered: remembered.unwrap_or_default(), held: Vec::new() }
    }

    pub fn save(&self) -> Result<()> {
        Ok(tidewell_node::write_atomically(&self.path, &serde_json::to_vec_pretty(&self.remembered)?)?)
    }

    /// The most nodes of this role that an earlier run had.
    pub fn count(&self, role: Role) -> u16 {
        self.addresses(role).len() as u16
    }

    /// Where the nodes of this role last listened.
    pub fn addresses(&self, role: Role) -> Vec<SocketAddr> {
        let ports = (1..).map_while(|n| self.remembered.get(&format!("{}-{n}", role.as_str())));
        ports.map(|port| (Ipv4Addr::LOCALHOST, *port).into()).collect()
    }

    pub fn exactly(&mut self, port: u16) -> Result<SocketAddr> {
        self.hold(port, true).with_context(|| format!("port {port} is not free: choose another with --port"))
    }

    /// The port that this had before, if it is still free, or else any.
    pub fn any(&mut self, purpose: &str) -> Result<SocketAddr> {
        let old = self.remembered.get(purpose).copied().and_then(|port| self.hold(port, true).ok());
        let drawn = || (0..DRAWS_MAX).find_map(|_| self.hold(rand::random_range(RANGE), false).ok());
        let address = old.or_else(drawn).context("no port is free")?;
        self.remembered.insert(purpose.into(), address.port());
        Ok(address)
    }

    /// With `reuse`, connections that linger from an earlier run don't count as using the port.
    fn hold(&mut self, port: u16, reuse: bool) -> io::Result<SocketAddr> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let (lock, socket) = (lock(&format!("tidewell-{address}"))?, TcpSocket::new_v4()?);
        socket.set_reuseaddr(reuse)?;
        socket.bind(address)?;
        socket.set_reuseaddr(true)?;
        self.held.push((socket, lock));
        Ok(address)
    }
}

/// Fails with `AddrInUse` if it is held. It is a socket's name, so it covers as much as loopback does, holds while its
/// process is paused, and ends with it.
pub fn lock(name: &str) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&unix::SocketAddr::from_abstract_name(name)?)
}

#[test]
fn a_cluster_does_not_go_back_to_a_port_that_another_holds_for_a_node_that_is_down() {
    let dir = tempfile::tempdir().unwrap();
    let mut holder = Ports::load(dir.path());
    let held = holder.any("log-1").unwrap();
    holder.save().unwrap();
    let mut other = Ports::load(dir.path());
    assert_ne!(other.any("log-1").unwrap(), held);
    assert!(other.exactly(held.port()).is_err());
}

//! Loopback ports that stay a node's own across its restarts, and across the cluster's where possible.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidewell_ports::Port;
use tidewell_wire::fleet::Role;

pub struct Ports {
    path: PathBuf,
    remembered: BTreeMap<String, u16>,
    held: Vec<Port>,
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
        let held = Port::exactly(port);
        Ok(self.keep(held.with_context(|| format!("port {port} is not free: choose another with --port"))?))
    }

    /// The port that this had before, if it is still free, or else any.
    pub fn any(&mut self, purpose: &str) -> Result<SocketAddr> {
        let old = self.remembered.get(purpose).and_then(|port| Port::exactly(*port).ok());
        let port = old.map_or_else(Port::any, Ok)?;
        self.remembered.insert(purpose.into(), port.number());
        Ok(self.keep(port))
    }

    fn keep(&mut self, port: Port) -> SocketAddr {
        self.held.push_mut(port).address()
    }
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

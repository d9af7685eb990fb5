//! Keeps a copy of a cluster's folder from running beside the cluster itself.
//!
//! The copy's nodes have the same names, disks and secret, and remember the same addresses. So the two sets would take
//! each other for their own, and commits would go to the wrong disks.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::net::UnixDatagram;

use anyhow::{Context, Result, bail};
use tidewell_core::checksum;

use super::ports::lock;

/// Locks that say "a cluster with this secret has a node at this address".
#[derive(Default)]
pub struct Claims(BTreeMap<SocketAddr, UnixDatagram>);

impl Claims {
    pub fn take(&mut self, secret: &str, addresses: Vec<SocketAddr>) -> Result<()> {
        for address in addresses {
            let Entry::Vacant(claim) = self.0.entry(address) else { continue };
            let name = format!("tidewell-{:08x}-{address}", checksum(secret.as_bytes()));
            match lock(&name) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => bail!(
                    "this cluster is already running, from another copy of its folder, with its catalog at {address}. \
                     Two copies would mix up their commits, so stop that one first"
                ),
                socket => {
                    claim.insert(socket.context("can't tell whether a copy of this cluster is running")?)
                }
            };
        }
        Ok(())
    }
}

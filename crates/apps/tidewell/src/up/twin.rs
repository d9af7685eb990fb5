//! Keeps a copy of a cluster's folder from running beside the cluster itself.
//!
//! The copy's nodes have the same names and disks, and remember the same addresses. So the two sets would take
//! each other for their own, and commits would go to the wrong disks.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::net::UnixDatagram;
use std::path::Path;

use anyhow::{Context, Result, bail};
use tidewell_core::checksum;
use tidewell_ports::lock;

/// Locks that say "a cluster with this secret, or this member's disk, has a node at this address".
#[derive(Default)]
pub struct Claims(BTreeMap<String, UnixDatagram>);

impl Claims {
    /// A new folder has no disks yet, and an old copy may be from before a rotation of the secret.
    pub fn take(&mut self, dir: &Path, secret: &str, addresses: Vec<SocketAddr>) -> Result<()> {
        let disks =
            (1..=addresses.len()).filter_map(|n| fs::read(dir.join(format!("catalog-{n}/disk"))).ok());
        let marks = disks.chain([secret.into()]).map(|bytes| checksum(&bytes));
        for (mark, address) in marks.flat_map(|mark| addresses.iter().map(move |address| (mark, address))) {
            let name = format!("tidewell-{mark:08x}-{address}");
            let Entry::Vacant(claim) = self.0.entry(name.clone()) else { continue };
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

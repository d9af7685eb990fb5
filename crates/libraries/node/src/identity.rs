//! Ties a node's folder to one cluster.
//!
//! The folder takes the id of the first catalog that answers. From then on the node greets each process of the catalog
//! before it sends it anything, and uses only those that give the same id. So a log node never drops records on the
//! word of a catalog that has simply never heard of them.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tidewell_core::{ClusterId, DiskId, Format, Incarnation};
use tidewell_net::Link;
use tidewell_wire::callers::Callers;
use tidewell_wire::fleet::{Greet, NodeInfo};

use crate::logs::refuse;
use crate::store_check::StoreCheck;
use crate::{read_label, write_atomically};

#[derive(Serialize, Deserialize)]
struct ClusterLabel(ClusterId);

impl Format for ClusterLabel {
    const NAME: &'static str = "cluster label";
    const MAGIC: [u8; 4] = *b"TWcu";
    const VERSION: u16 = 1;
}

pub(crate) struct Allegiance {
    /// What the node says of itself now.
    info: RwLock<NodeInfo>,
    folder: PathBuf,
    cluster: OnceLock<ClusterId>,
    store: Arc<StoreCheck>,
    /// Whether each process that has named its cluster is of this one.
    greeted: RwLock<HashMap<Incarnation, bool>>,
}

const LABEL: &str = "cluster";

impl Allegiance {
    pub fn load(folder: &Path, info: NodeInfo, store: Arc<StoreCheck>) -> io::Result<Self> {
        let label = read_label(&folder.join(LABEL))?;
        let cluster = label.map_or_else(OnceLock::new, |ClusterLabel(cluster)| cluster.into());
        Ok(Self { info: info.into(), folder: folder.into(), cluster, store, greeted: RwLock::default() })
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster.get().copied()
    }

    pub fn info(&self) -> NodeInfo {
        self.info.read().clone()
    }

    /// Each member of the catalog is greeted again, under that id.
    pub fn relabel(&self, disk: DiskId) {
        self.info.write().disk = disk;
        self.greet_again();
    }

    pub fn greet_again(&self) {
        self.greeted.write().clear();
    }

    /// Whether the catalog member at the other end is known to be of this node's cluster, and to have its store.
    pub async fn admits(&self, link: &Link) -> bool {
        // Another role may have got hold of a member's address.
        if link.peer().is_some() && !link.is_with(Callers::MEMBERS) {
            return false;
        }
        if let Some(ours) = link.peer().and_then(|peer| self.greeted.read().get(&peer.incarnation).copied()) {
            return ours;
        }
        let greeting = Greet { info: self.info(), cluster: self.cluster() };
        let (Ok(Some(theirs)), Some(peer)) = (link.call(&greeting).await, link.peer()) else {
            return false;
        };
        if !link.is_with(Callers::MEMBERS) {
            return false;
        }
        let ours = *self.cluster.get_or_init(|| self.join(theirs));
        if ours == theirs && !self.store.admits(link).await {
            return false;
        }
        let mut greeted = self.greeted.write();
        if greeted.insert(peer.incarnation, ours == theirs).is_none() && ours != theirs {
            let reason = format!(
                "the data folder {} belongs to cluster {ours}, but {} at {} is of cluster {theirs}. Correct \
                 --data-dir or --catalog, or empty the folder if nothing in it is needed",
                self.folder.display(),
                peer.node,
                link.dialed().unwrap_or_default(),
            );
            // A node that has worked for its own catalog waits for that to come back.
            if !greeted.values().any(|ours| *ours) {
                refuse(reason);
            }
            tracing::error!("{reason}");
        }
        ours == theirs
    }

    fn join(&self, cluster: ClusterId) -> ClusterId {
        tracing::info!(%cluster, "joining the cluster");
        if let Err(error) = write_atomically(&self.folder.join(LABEL), &ClusterLabel(cluster).encode()) {
            tracing::warn!(%error, "can't record the cluster's id");
        }
        cluster
    }
}

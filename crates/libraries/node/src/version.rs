//! The cluster's version, as this node's folder records it. An older release refuses the folder by that record, before
//! it could take newer files for damaged ones.
//!
//! A node with a new folder can't know which formats and rules hold. Until it has heard, it isn't ready, and it answers only
//! the catalog's members.

use std::path::Path;
use std::sync::Arc;

use tidewell_core::Format;
use tidewell_wire::catalog::Answer;
use tidewell_wire::version::{ClusterVersion, ReadVersion, Version, Versions};
use tokio::sync::watch;

use crate::disk::{outwait_full_disk, write_atomically};
use crate::{Node, NodeArgs, read_label, refuse};

const FILE: &str = "version";

pub fn recorded_version(folder: &Path) -> std::io::Result<Option<ClusterVersion>> {
    read_label(&folder.join(FILE))
}

/// A folder from before this release's oldest version is raised to that, before the node does anything else.
pub fn load(args: &NodeArgs) -> anyhow::Result<Versions> {
    let newest = args.newest_version.map_or(Version::NEWEST, Version);
    let (oldest, recorded) = (Version::OLDEST.min(newest), recorded_version(&args.data_dir)?);
    let versions =
        Versions { oldest, newest, cluster: recorded.map(|it| it.merged(ClusterVersion::at(oldest))) };
    if let Some(cluster) = versions.cluster {
        require_fit(&versions, cluster);
        if recorded != Some(cluster) {
            let complain = |error: &_| tracing::warn!(%error, "waiting for room on the disk");
            outwait_full_disk(complain, || {
                Ok(write_atomically(&args.data_dir.join(FILE), &cluster.encode())?)
            })?;
            tracing::info!(version = %oldest, "this folder now refuses releases that don't know this version");
        }
    }
    Ok(versions)
}

fn require_fit(versions: &Versions, cluster: ClusterVersion) {
    if let Err(misfit) = versions.fit(cluster) {
        refuse(format_args!("this node can't take part: {misfit}"));
    }
}

/// Records each rise that the catalog's leader tells of. A write that fails is tried again after the next heartbeat.
pub async fn remember(node: Arc<Node>, mut heard: watch::Receiver<Option<ClusterVersion>>) {
    let mut recorded = recorded_version(&node.args.data_dir).ok().flatten();
    while heard.changed().await.is_ok() {
        let Some(told) = *heard.borrow_and_update() else { continue };
        let cluster = recorded.map_or(told, |recorded| recorded.merged(told));
        require_fit(&node.versions(), cluster);
        if recorded != Some(cluster) && node.record(FILE, &cluster).await {
            recorded = Some(cluster);
        }
        // On a full disk it is enough that the folder is new, or already refuses older releases.
        if recorded.is_none_or(|it| it.required == cluster.required) {
            node.use_version(cluster);
        }
    }
}

impl Node {
    pub fn versions(&self) -> Versions {
        *self.network.identity().versions.borrow()
    }

    pub fn knows_version(&self) -> bool {
        self.versions().cluster.is_some()
    }

    /// Has a gateway use the version at once, without waiting for a heartbeat or for its disk. It keeps no data there.
    pub async fn ask_version(&self) -> Answer<ClusterVersion> {
        let cluster = self.catalog.call(&ReadVersion).await?;
        require_fit(&self.versions(), cluster);
        self.use_version(cluster);
        Ok(cluster)
    }

    fn use_version(&self, cluster: ClusterVersion) {
        let raise = |versions: &mut Versions| {
            let raised = versions.cluster.map_or(cluster, |it| it.merged(cluster));
            versions.cluster.replace(raised) != Some(raised)
        };
        if self.network.identity().versions.send_if_modified(raise) {
            self.refresh_fleet();
        }
    }
}

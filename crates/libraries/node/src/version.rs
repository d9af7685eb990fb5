//! The cluster's version, as this node's folder records it. An older release refuses the folder by that record, before
//! it could take newer files for damaged ones.

use std::path::Path;
use std::sync::Arc;

use tidewell_wire::version::{ClusterVersion, Version, Versions};
use tokio::sync::watch;

use crate::{Node, NodeArgs, read_label, refuse};

const FILE: &str = "version";

pub fn recorded_version(folder: &Path) -> std::io::Result<Option<ClusterVersion>> {
    read_label(&folder.join(FILE))
}

pub fn load(args: &NodeArgs) -> std::io::Result<Versions> {
    let versions = Versions {
        newest: args.newest_version.map_or(Version::NEWEST, Version),
        cluster: recorded_version(&args.data_dir)?,
        ..Versions::default()
    };
    if let Some(cluster) = versions.cluster {
        require_fit(&versions, cluster);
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
    while heard.changed().await.is_ok() {
        let Some(told) = *heard.borrow_and_update() else { continue };
        let versions = node.versions();
        let cluster = versions.cluster.map_or(told, |recorded| recorded.merged(told));
        require_fit(&versions, cluster);
        if versions.cluster != Some(cluster) && node.record(FILE, &cluster).await {
            node.network.identity().versions.send_replace(Versions { cluster: Some(cluster), ..versions });
            node.refresh_fleet();
        }
    }
}

impl Node {
    pub fn versions(&self) -> Versions {
        *self.network.identity().versions.borrow()
    }
}

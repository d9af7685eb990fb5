//! When the cluster's version may rise.

use tidewell_wire::version::{ClusterVersion, Laggards, Versions};

use crate::leader::{Liveness, Peer};

impl Liveness {
    /// A node that is down may come back, so it counts until it is retired.
    fn versions(&self) -> impl Iterator<Item = (&Peer, Option<Versions>)> {
        self.peers().filter(|peer| !peer.state.is_removed()).map(|peer| (peer, peer.vitals.versions))
    }

    /// Requires the newest version that any node knows, if every node runs and knows it.
    pub fn finalized(&self, present: ClusterVersion) -> Result<ClusterVersion, Laggards> {
        let running = self.versions().filter(|(peer, _)| peer.state.alive);
        let version = running.filter_map(|(_, it)| Some(it?.newest)).fold(present.required, Ord::max);
        let lags = |(peer, versions): &(&Peer, Option<Versions>)| {
            !peer.state.alive || versions.is_none_or(|it| it.newest < version)
        };
        let nodes: Vec<_> =
            self.versions().filter(lags).map(|(peer, _)| peer.state.info.name.clone()).collect();
        if version > present.required && !nodes.is_empty() {
            return Err(Laggards { version, nodes });
        }
        Ok(ClusterVersion { required: version, ..present })
    }

    /// Puts the required version to use once every folder has recorded it. It also takes in what the folders
    /// remember, since a catalog that was rebuilt from an old backup may have forgotten an upgrade.
    pub fn settled(&self, present: ClusterVersion) -> ClusterVersion {
        let recorded = || self.versions().map(|(_, versions)| versions?.cluster);
        let known = recorded().flatten().fold(present, ClusterVersion::merged);
        let is_everywhere = recorded().all(|it| it.is_some_and(|it| it.required == known.required));
        if is_everywhere && recorded().next().is_some() { ClusterVersion::at(known.required) } else { known }
    }
}

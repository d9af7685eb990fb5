//! The nodes that a gateway or a page server last knew of, and needs if it restarts while the catalog is down. A gateway
//! asks the computes what is awake, and a page server reads those databases' records from the log nodes.
//!
//! The list is only a guess at where to ask, since each of those nodes checks a request itself.

use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_wire::fleet::{Fleet, NodeInfo, NodeState, Role};

use crate::{Node, read_label};

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Peers(Vec<NodeInfo>);

impl Format for Peers {
    const NAME: &'static str = "list of peers";
    const MAGIC: [u8; 4] = *b"TWco";
    const VERSION: u16 = 1;
}

/// The role that a node remembers, and the file that lists it.
fn needed_by(node: &Node) -> Option<(Role, &'static str)> {
    match node.info.role {
        Role::Gateway => Some((Role::Compute, "computes")),
        Role::Page => Some((Role::Log, "log-nodes")),
        Role::Compute | Role::Log | Role::Catalog | Role::Store => None,
    }
}

/// Stands in for the fleet until the catalog has been heard. Any of them may be alive.
pub fn fleet(node: &Node) -> Fleet {
    let recorded = needed_by(node).and_then(|(_, file)| read_label(&node.args.data_dir.join(file)).ok()?);
    let Peers(peers) = recorded.unwrap_or_default();
    let state = |info| NodeState { info, alive: true, draining: false, retired_disks: Vec::new() };
    Fleet { nodes: peers.into_iter().map(|it| (it.name.clone(), state(it))).collect(), ..Fleet::default() }
}

/// Records each change, for ever.
pub async fn keep(node: &Node) {
    let Some((role, file)) = needed_by(node) else { return };
    let (mut fleet, mut recorded) = (node.watch_fleet(), Peers::default());
    fleet.mark_changed();
    while fleet.changed().await.is_ok() {
        let fleet = node.leaders_fleet();
        let peers = fleet.nodes.values().filter(|it| it.info.role == role && !it.is_removed());
        let peers = Peers(peers.map(|it| it.info.clone()).collect());
        if peers != recorded && node.record(file, &peers).await {
            recorded = peers;
        }
    }
}

#[test]
fn the_first_version_is_read() {
    use tidewell_core::{DiskId, Incarnation};

    let bytes = b"TWco\x01\0\x2c\0\0\0\x01\x07compute\x01\x06host:7\x04host\x01\x04zone\
        \x02\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\x30\xcc\xb4\x7a";
    let compute = NodeInfo {
        name: "compute".into(),
        role: Role::Compute,
        address: "host:7".into(),
        machine: "host".into(),
        zone: Some("zone".into()),
        incarnation: Incarnation(2),
        disk: DiskId(3),
    };
    assert_eq!(Peers::decode(bytes).unwrap().0, [compute]);
}

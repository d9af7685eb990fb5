//! The computes that a gateway last knew of. If it restarts while the catalog is down, it can still ask them what is awake.
//!
//! The list is only a guess at where to ask, since a compute checks each request's database, name and token itself.

use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_wire::fleet::{Fleet, NodeInfo, NodeState, Role};

use crate::{Node, read_label};

const FILE: &str = "computes";

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Computes(Vec<NodeInfo>);

impl Format for Computes {
    const NAME: &'static str = "list of computes";
    const MAGIC: [u8; 4] = *b"TWco";
    const VERSION: u16 = 1;
}

/// Stands in for the fleet until the catalog has been heard. Any of them may be alive.
pub fn remembered(node: &Node) -> Fleet {
    let Computes(computes) = read_label(&node.args.data_dir.join(FILE)).ok().flatten().unwrap_or_default();
    let state = |info| NodeState { info, alive: true, draining: false, retired_disks: Vec::new() };
    Fleet { nodes: computes.into_iter().map(|it| (it.name.clone(), state(it))).collect(), ..Fleet::default() }
}

/// Records each change, for ever.
pub async fn remember(node: &Node) {
    let (mut fleet, mut recorded) = (node.watch_fleet(), Computes::default());
    fleet.mark_changed();
    while fleet.changed().await.is_ok() {
        let fleet = node.leaders_fleet();
        let computes = fleet.nodes.values().filter(|it| it.info.role == Role::Compute && !it.is_removed());
        let computes = Computes(computes.map(|it| it.info.clone()).collect());
        if computes != recorded && node.record(FILE, &computes).await {
            recorded = computes;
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
    assert_eq!(Computes::decode(bytes).unwrap().0, [compute]);
}

//! Whether the machines leave room for a commit's receipt on a disk that none of its log nodes has.

use std::collections::BTreeSet;

use tidewell_wire::fleet::{NodeState, Role};

/// A segment is on three machines, and its writer shuns those as witnesses only if two others can be.
pub fn risk<'a>(nodes: impl Iterator<Item = &'a NodeState> + Clone) -> Option<String> {
    let machines = |roles: &[Role]| {
        let working = nodes.clone().filter(|node| roles.contains(&node.info.role) && node.takes_work());
        BTreeSet::from_iter(working.map(|node| &node.info.machine))
    };
    let witnesses = machines(&[Role::Compute, Role::Page]);
    let shared = witnesses.intersection(&machines(&[Role::Log])).count().min(3);
    (shared > 0 && witnesses.len() - shared < 2).then(|| {
        "a commit's receipt may be on one of its log nodes' machines, so two machines whose disks go back could lose it with \
         no report. Run computes or page servers on more machines"
            .into()
    })
}

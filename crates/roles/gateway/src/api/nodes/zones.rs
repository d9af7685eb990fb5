//! Whether the cluster would go on if a zone were lost.

use std::collections::BTreeSet;

use serde::Serialize;
use tidewell_wire::fleet::{NodeState, Role};
use utoipa::ToSchema;

#[derive(Debug, PartialEq, Serialize, ToSchema)]
pub struct ZoneRisk {
    /// Null if no node names its zone.
    zone: Option<String>,
    message: String,
}

pub fn risks<'a>(nodes: impl Iterator<Item = &'a NodeState>) -> Vec<ZoneRisk> {
    let nodes: Vec<_> = nodes.filter(|node| node.info.role != Role::Store && !node.is_retired()).collect();
    let zones: BTreeSet<_> = nodes.iter().filter_map(|node| node.info.zone.as_ref()).collect();
    if zones.is_empty() {
        let message = "no node has a --zone, so the cluster may not survive a zone's loss".into();
        return vec![ZoneRisk { zone: None, message }];
    }
    let risk = |zone: &String| {
        let lacks = Some(lacks_without(zone, &nodes).join("; ")).filter(|lacks| !lacks.is_empty())?;
        let message = format!("the cluster would not survive the loss of zone {zone}: {lacks}");
        Some(ZoneRisk { zone: Some(zone.clone()), message })
    };
    zones.into_iter().filter_map(risk).collect()
}

fn lacks_without(zone: &String, nodes: &[&NodeState]) -> Vec<String> {
    let of = |role| nodes.iter().filter(move |node| node.info.role == role);
    // A drained member still votes.
    let working = |role| of(role).filter(move |it| it.takes_work() || it.alive && role == Role::Catalog);
    // A node that names no zone may be in this one.
    let left = |role| working(role).filter(|node| node.info.zone.as_ref().is_some_and(|its| its != zone));
    let mut lacks = Vec::new();
    let (members, voters) = (of(Role::Catalog).count(), left(Role::Catalog).count());
    if 2 * voters <= members {
        lacks.push(format!("{voters} of {members} catalog members would be left"));
    }
    let machines = Role::Log.stand_ins(left(Role::Log).copied());
    let log_zones: Vec<_> = working(Role::Log).filter_map(|node| node.info.zone.as_ref()).collect();
    if machines < Role::Log.stand_ins_needed() {
        lacks.push(format!("{machines} of the 3 log machines that a wake needs would be left"));
    } else if BTreeSet::from_iter(&log_zones).len() < 3
        && log_zones.iter().filter(|it| **it == zone).count() > 1
    {
        lacks.push("it can hold both copies of a commit, since the log nodes aren't in three zones".into());
    }
    for (role, name) in [(Role::Compute, "compute"), (Role::Page, "page server"), (Role::Gateway, "gateway")]
    {
        lacks.extend(left(role).next().is_none().then(|| format!("no {name} would be left")));
    }
    lacks
}

#[cfg(test)]
mod tests {
    use tidewell_core::{DiskId, Incarnation};
    use tidewell_wire::fleet::NodeInfo;

    use super::*;

    /// Each letter is a node in that zone. A capital is dead, and `?` names no zone.
    fn at_risk(members: &str, logs: &str, others: &str) -> String {
        let roles = [Role::Catalog, Role::Log, Role::Compute, Role::Page, Role::Gateway];
        let mut nodes = Vec::new();
        for (role, zones) in roles.into_iter().zip([members, logs, others, others, others]) {
            for zone in zones.chars() {
                let name = nodes.len().to_string();
                let info = NodeInfo {
                    name: name.as_str().into(),
                    role,
                    address: name.clone(),
                    machine: name,
                    zone: (zone != '?').then(|| zone.to_lowercase().collect()),
                    incarnation: Incarnation(1),
                    disk: DiskId(1),
                };
                nodes.push(NodeState {
                    info,
                    alive: !zone.is_uppercase(),
                    draining: false,
                    retired_disks: vec![],
                });
            }
        }
        risks(nodes.iter()).into_iter().map(|risk| risk.zone.unwrap_or("?".into())).collect()
    }

    #[test]
    fn a_zone_is_named_if_the_rest_could_not_serve() {
        assert_eq!(at_risk("abc", "abcab", "ab"), "");
        assert_eq!(at_risk("abcab", "abcabc", "abc"), "");
        assert_eq!(at_risk("abc", "abca", "ab"), "a");
        assert_eq!(at_risk("abb", "abcab", "ab"), "b");
        assert_eq!(at_risk("abc", "aaabbb", "ab"), "ab");
        assert_eq!(at_risk("abc", "abcab", "cc"), "c");
        assert_eq!(at_risk("abC", "abcabc", "abc"), "ab");
        assert_eq!(at_risk("abc", "abcab", "a?"), "a");
        assert_eq!(at_risk("???", "????", "??"), "?");
    }
}

//! The catalog's part in the promise of two zones.

use tidewell_catalog_state::{Op, zones};
use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::fleet::NodeInfo;

use crate::{Catalog, DB};

fn name_zone(catalog: &mut Catalog, number: usize, zone: Option<&str>) {
    let (name, zone) = (format!("log-{number}").as_str().into(), zone.map(String::from));
    catalog.ok(Op::Node { info: NodeInfo { name, zone, ..crate::chain::node(number) }, alive: true });
}

/// Segments are on the first three of these log nodes.
fn requiring(zones: [Option<&str>; 4]) -> Catalog {
    let mut catalog = Catalog::at(0);
    (1..).zip(zones).for_each(|(number, zone)| name_zone(&mut catalog, number, zone));
    catalog.ok(Op::Zones(zones::next_step(&catalog.table).unwrap()));
    catalog
}

fn wakes(mut catalog: Catalog, anchors: &[&str]) -> bool {
    let Command::Switch(switch) = catalog.wake(DB) else { unreachable!() };
    catalog.run(Command::AnchoredSwitch(switch, anchors.iter().map(|it| (*it).into()).collect())).is_ok()
}

#[test]
fn no_segment_is_recorded_that_could_commit_in_one_zone() {
    let [a, b, c] = ["a", "b", "c"].map(Some);
    for (zones, anchors, is_recorded) in [
        ([a, b, c, a], &[][..], true),
        ([a, a, b, c], &[], false),
        ([a, a, b, c], &["log-1"], false),
        ([a, a, b, c], &["log-3"], true),
        ([a, None, b, c], &["log-3"], false),
        ([a, None, b, c], &["log-1", "log-3"], true),
    ] {
        assert_eq!(wakes(requiring(zones), anchors), is_recorded, "{zones:?} with {anchors:?}");
    }
}

#[test]
fn a_node_that_changes_its_zone_voids_what_the_leader_has_found() {
    let mut catalog = requiring(["a", "b", "c", "c"].map(Some));
    let bind = Op::Zones(zones::next_step(&catalog.table).unwrap());
    name_zone(&mut catalog, 3, Some("a"));
    assert_eq!(zones::rule(&catalog.table), None);
    catalog.ok(Op::Zones(zones::next_step(&catalog.table).unwrap()));
    assert_eq!(catalog.run(bind), Err(Refusal::Superseded));
}

#[test]
fn so_does_a_fence_which_may_have_marked_rows() {
    let mut catalog = requiring(["a", "b", "c", "c"].map(Some));
    name_zone(&mut catalog, 4, Some("a"));
    let require = Op::Zones(zones::next_step(&catalog.table).unwrap());
    catalog.ok(Op::Fenced(Vec::new()));
    assert_eq!(catalog.run(require), Err(Refusal::Superseded));
}

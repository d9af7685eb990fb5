//! A log node that a rebuild would pass over stays down until the backup has its arrival.

use tidewell_catalog_state::{Op, read};
use tidewell_core::{DiskId, Incarnation};
use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::fleet::NodeInfo;
use tidewell_wire::version::Version;

use crate::Catalog;
use crate::chain::node;
use crate::terms::at_version;

/// Gives whether the table then has it as alive.
fn hear(catalog: &mut Catalog, info: &NodeInfo) -> bool {
    catalog.ok(Op::Node { info: info.clone(), alive: true });
    read::node(&catalog.table, &info.name).unwrap().state.alive
}

fn admission(catalog: &Catalog) -> Op {
    Op::Admit(node(0).name, read::arrival(&catalog.table, &node(0).name).expect("it is arriving"))
}

fn drain(draining: bool) -> Command {
    Command::Drain { node: node(0).name, seen: u64::MAX, draining }
}

fn with_a_node() -> Catalog {
    let mut catalog = at_version(Version::RELEASE_0_4);
    assert!(!hear(&mut catalog, &node(0)), "a new node waits");
    catalog.ok(admission(&catalog));
    assert!(hear(&mut catalog, &node(0)));
    catalog
}

fn restarted() -> NodeInfo {
    NodeInfo { incarnation: Incarnation(99), ..node(0) }
}

#[test]
fn a_node_that_dies_in_its_drain_comes_back_at_once() {
    let mut catalog = with_a_node();
    catalog.ok(drain(true));
    catalog.ok(Op::Node { info: node(0), alive: false });
    assert!(hear(&mut catalog, &restarted()));
}

#[test]
fn one_that_has_left_waits_however_it_comes_back() {
    for (info, is_undrained) in [(node(0), false), (node(0), true), (restarted(), false), (restarted(), true)]
    {
        let mut catalog = with_a_node();
        catalog.ok(drain(true));
        catalog.ok(Op::Left(node(0)));
        if is_undrained {
            catalog.ok(drain(false));
        }
        assert!(!hear(&mut catalog, &info) && !hear(&mut catalog, &info));
        catalog.ok(admission(&catalog));
        assert!(hear(&mut catalog, &info));
    }
}

#[test]
fn the_successor_of_a_retired_disk_waits_for_its_own_admission() {
    let mut catalog = at_version(Version::RELEASE_0_4);
    hear(&mut catalog, &node(0));
    let earlier = admission(&catalog);
    catalog.ok(Command::Retire { node: node(0).name, disk: node(0).disk });
    let successor = NodeInfo { disk: DiskId(99), ..restarted() };
    assert!(!hear(&mut catalog, &successor));
    assert_eq!(catalog.run(earlier), Err(Refusal::Superseded));
    catalog.ok(admission(&catalog));
    assert!(hear(&mut catalog, &successor));
}

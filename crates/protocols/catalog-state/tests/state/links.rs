//! What the leader makes of the nodes' reports of each other.

use std::time::Duration;

use tidewell_catalog_state::leader::{Chore, Liveness, Placer, Probe, Want, chores};
use tidewell_catalog_state::read;
use tidewell_core::NodeName;
use tidewell_wire::fleet::{NodeInfo, Role, Vitals};
use tidewell_wire::links::Condition::{self, Cut, Detoured, Recovering, Silent, Slow};
use tidewell_wire::links::Far;
use tidewell_wire::links::Measure::{self, Drained, PassedOver, Replaced};

use crate::leader::{TICK, beat, info, kill};
use crate::*;

/// Two gateways, three computes and page servers, and so many log nodes.
fn fleet(logs: usize) -> Liveness {
    let mut fleet = Liveness::new(1, []);
    for (role, count) in [("gateway", 2), ("compute", 3), ("page", 3), ("log", logs)] {
        (1..=count).for_each(|n| beat(&mut fleet, &format!("{role}-{n}"), 1));
    }
    fleet
}

/// A node, and its links in one condition.
type Report<'a> = (&'a str, Condition, &'a str);

/// Adds to what the nodes have reported, and gives the nodes whose rows are then reviewed.
fn report(fleet: &mut Liveness, reports: &[Report]) -> Vec<NodeName> {
    for (from, condition, to) in reports {
        let far = |name: &str| if name == "store" { Far::Store } else { Far::Node(name.into()) };
        let mut links = fleet.peer(&(*from).into()).unwrap().links.clone();
        links.extend(to.split(' ').map(|name| (far(name), *condition)));
        fleet.reported(&(*from).into(), links);
    }
    fleet.tick(Duration::ZERO).to_review.into_iter().collect()
}

fn measures(fleet: &Liveness) -> Vec<(&str, Measure)> {
    fleet.peers().filter_map(|peer| Some((peer.state.info.name.as_str(), peer.measure?))).collect()
}

#[track_caller]
fn judged(logs: usize, reports: &[Report], expected: &[(&str, Measure)]) {
    let mut fleet = fleet(logs);
    report(&mut fleet, reports);
    assert_eq!(measures(&fleet), expected);
}

#[test]
fn a_node_that_reaches_too_little_is_blamed_and_those_it_complains_of_are_not() {
    let replaced = |name| [(name, Replaced)];
    judged(4, &[("compute-1", Cut, "log-1 log-2")], &replaced("compute-1"));
    judged(
        4,
        &[("compute-1", Cut, "page-1"), ("compute-1", Silent, "page-2 page-3")],
        &replaced("compute-1"),
    );
    judged(4, &[("gateway-1", Cut, "compute-1"), ("gateway-1", Silent, "compute-2")], &replaced("gateway-1"));
    judged(4, &[("page-2", Cut, "store")], &replaced("page-2"));
    judged(4, &[("page-2", Cut, "log-1 log-2 log-3")], &replaced("page-2"));
    judged(300, &[("compute-1", Cut, "log-1 log-2 log-3 log-4 log-5")], &replaced("compute-1"));
    judged(4, &[("compute-1", Slow, "log-1 log-2 log-3")], &[("compute-1", Drained)]);
    judged(4, &[("compute-1", Slow, "log-1 log-2 page-1")], &[("compute-1", Drained)]);
    judged(4, &[("compute-1", Slow, "log-1 page-1 page-2 page-3")], &[("compute-1", PassedOver)]);
    judged(4, &[("compute-1", Detoured, "log-1 log-2 log-3 log-4")], &[("compute-1", PassedOver)]);
}

#[test]
fn a_link_that_can_be_done_without_is_blamed_on_nobody() {
    judged(4, &[("compute-1", Cut, "log-1 page-1 page-2"), ("page-1", Cut, "log-1 log-2")], &[]);
    judged(6, &[("compute-1", Cut, "log-1 log-2 log-3")], &[]);
    // It still commits, but can open no segment.
    judged(3, &[("compute-1", Cut, "log-1")], &[("compute-1", PassedOver)]);
}

#[test]
fn a_node_that_most_complain_of_is_blamed_and_they_are_not() {
    judged(4, &[("gateway-1", Cut, "compute-2")], &[("compute-2", Replaced)]);
    for (condition, measure) in [(Cut, Replaced), (Slow, PassedOver)] {
        let reports = [("compute-1", condition, "page-3"), ("compute-2", condition, "page-3")];
        judged(4, &reports, &[("page-3", measure)]);
    }
}

#[test]
fn what_ails_a_whole_role_moves_nothing() {
    judged(4, &["page-1", "page-2", "page-3"].map(|page| (page, Cut, "store")), &[]);
    judged(4, &["compute-1", "compute-2"].map(|compute| (compute, Slow, "page-1 page-2 page-3")), &[]);
    let both = |gateway| [(gateway, Cut, "compute-1"), (gateway, Silent, "compute-2 compute-3")];
    judged(4, &[both("gateway-1"), both("gateway-2")].concat(), &[]);

    let mut fleet = fleet(3);
    kill(&mut fleet, "log-3");
    report(&mut fleet, &[("compute-1", Cut, "log-1")]);
    assert!(measures(&fleet).iter().all(|(_, measure)| *measure == PassedOver));
}

#[test]
fn a_replaced_compute_loses_its_databases_and_gets_none_until_its_links_have_recovered() {
    let (mut catalog, mut fleet) = (Catalog::at(0), fleet(4));
    catalog.ok(catalog.wake(DB));
    let place = |fleet: &Liveness, catalog: &Catalog| {
        Placer::default().compute(fleet, &catalog.entry(DB), Want::Primary, None).unwrap()
    };
    assert_eq!(report(&mut fleet, &[("compute-1", Cut, "log-1 log-2")]), ["compute-1".into()]);
    assert_eq!(catalog.chores(&fleet), [Chore::TakeOver]);
    assert_ne!(place(&fleet, &catalog).as_str(), "compute-1");
    report(&mut fleet, &[("compute-1", Slow, "log-1 log-2 log-3")]);
    assert_eq!(catalog.chores(&fleet), [Chore::Vacate]);
    report(&mut fleet, &[("compute-1", Recovering, "log-1 log-2 log-3")]);
    assert_eq!(catalog.chores(&fleet), []);
    catalog.ok(catalog.suspend(DB, 0, commits(0)));
    assert_ne!(place(&fleet, &catalog).as_str(), "compute-1");
    fleet.reported(&"compute-1".into(), Default::default());
    report(&mut fleet, &[]);
    assert_eq!(place(&fleet, &catalog).as_str(), "compute-1");
}

#[test]
fn only_a_hot_writer_sits_out_slow_links_and_only_for_a_while_even_if_they_flap() {
    let mut catalog = Catalog::at(0);
    catalog.ok(catalog.wake(DB));
    let (mut light, mut hot) = (catalog.entry(DB), catalog.entry(DB));
    (light.row.page_count, hot.row.page_count, hot.row.usage) =
        (1 << 20, 1 << 20, crate::placement::HOT_USAGE);
    for (name, chore) in [("compute-1", Chore::Vacate), ("page-1", Chore::AssignPageServer)] {
        let needs = |fleet: &Liveness| [&light, &hot].map(|entry| chores(entry, fleet, catalog.now));
        let set = |fleet: &mut Liveness, condition| report(fleet, &[(name, condition, "log-1 log-2 log-3")]);
        // Gives the nodes whose rows are reviewed meanwhile.
        let pass = |fleet: &mut Liveness, seconds| {
            let ticks = (0..Duration::from_secs(seconds).as_millis() / TICK.as_millis()).flat_map(|_| {
                let tick = fleet.tick(TICK);
                tick.to_probe.iter().for_each(|late| beat(fleet, late.as_str(), 1));
                tick.to_review
            });
            Vec::from_iter(ticks)
        };
        let fleet = &mut fleet(4);
        for _ in 0..2 {
            for _ in 0..2 {
                set(fleet, Recovering);
                assert_eq!((pass(fleet, 2), needs(fleet)), (vec![], [vec![], vec![]]));
                set(fleet, Slow);
                assert_eq!((pass(fleet, 9), needs(fleet)), (vec![], [vec![chore], vec![]]));
            }
            assert_eq!((pass(fleet, 3), needs(fleet)), (vec![name.into()], [vec![chore], vec![chore]]));
            fleet.reported(&name.into(), Default::default());
            pass(fleet, 2);
        }

        // A cut ends the spell at once.
        for condition in [Recovering, Slow, Cut] {
            set(fleet, condition);
        }
        assert!(needs(fleet).iter().all(|chores| !chores.is_empty()));
    }
}

#[test]
fn a_database_gets_a_page_server_that_its_compute_reaches() {
    let (mut catalog, mut fleet) = (Catalog::at(0), fleet(4));
    catalog.ok(catalog.wake(DB));
    report(&mut fleet, &[("compute-2", Cut, "page-1")]);
    assert_eq!(catalog.chores(&fleet), []);
    fleet.reported(&"compute-2".into(), Default::default());
    assert_eq!(report(&mut fleet, &[("compute-1", Cut, "page-1 page-2")]), ["compute-1".into()]);
    assert_eq!(catalog.chores(&fleet), [Chore::AssignPageServer]);
    assert_eq!(Placer::default().page_server(&fleet, &catalog.entry(DB)), Some("page-3".into()));
}

/// How long after a summons that it doesn't answer a node is declared dead, while the others beat when they must.
fn verdict_ms(fleet: &mut Liveness, name: &str, is_silent: bool) -> u128 {
    assert!(fleet.summon(&name.into(), is_silent));
    let ticks = (1..).find(|_| {
        let tick = fleet.tick(TICK);
        let others = tick.to_probe.iter().filter(|other| other.as_str() != name);
        others.for_each(|other| beat(fleet, other.as_str(), 1));
        assert!(tick.dead.iter().all(|dead| dead.as_str() == name));
        !tick.dead.is_empty()
    });
    (TICK * ticks.unwrap()).as_millis()
}

#[test]
fn neither_the_rate_of_heartbeats_nor_the_time_to_a_verdict_grows_with_the_fleet() {
    for logs in [100, 1000, 3000] {
        let mut fleet = fleet(logs);
        let names: Vec<_> = fleet.peers().map(|peer| peer.state.info.name.clone()).collect();
        names.iter().for_each(|name| beat(&mut fleet, name.as_str(), 1));
        assert!(names.len() as f64 / fleet.heartbeat_interval(Role::Log).as_secs_f64() < 101.0);
        assert!(logs as f64 / fleet.heartbeat_interval(Role::Log).as_secs_f64() >= 20.0);
        assert_eq!(verdict_ms(&mut fleet, "log-1", true), 350);
        assert_eq!(verdict_ms(&mut fleet, "log-2", false), 1500);
    }
}

#[test]
fn while_the_whole_network_is_slow_nobody_is_drained_and_a_verdict_takes_longer() {
    let mut fleet = fleet(4);
    report(&mut fleet, &[("compute-1", Slow, "log-1 log-2 log-3"), ("page-1", Slow, "log-3 log-4")]);
    assert_eq!(measures(&fleet), [("compute-1", PassedOver)]);
    assert_eq!(verdict_ms(&mut fleet, "compute-2", true), 3000);
}

#[test]
fn a_node_that_answers_either_way_is_spared_and_late_answers_buy_the_next_more_time() {
    let (mut fleet, name) = (fleet(1000), NodeName::from("page-1"));
    let names: Vec<_> = fleet.peers().map(|peer| peer.state.info.name.clone()).collect();
    names.iter().for_each(|name| beat(&mut fleet, name.as_str(), 1));
    fleet.stalls(&"log-2".into(), Duration::from_millis(20));
    assert_eq!(verdict_ms(&mut fleet, "log-2", true), 1000);
    fleet.summon(&name, true);
    fleet.probed(&name, Incarnation(1), Probe::Answered(Incarnation(1)));
    assert!((0..12).all(|_| fleet.tick(TICK).dead.is_empty()));
    beat(&mut fleet, "page-1", 1);
    assert_eq!(verdict_ms(&mut fleet, "log-1", true), 1500);
}

/// A new leader's view of so many log nodes and three computes, in three zones. Those of zone 0 have yet to answer it.
fn inherited(logs: usize) -> (Liveness, Vec<NodeName>) {
    let names = (0..logs).map(|n| (format!("log-{n}"), n)).chain((0..3).map(|n| (format!("compute-{n}"), n)));
    let nodes =
        Vec::from_iter(names.map(|(name, n)| NodeInfo { zone: Some((n % 3).to_string()), ..info(&name, 1) }));
    let mut catalog = Catalog::at(0);
    nodes.iter().for_each(|info| catalog.ok(Op::Node { info: info.clone(), alive: true }));
    let mut fleet = Liveness::new(1, read::nodes(&catalog.table));
    let (lost, others): (Vec<_>, _) = nodes.into_iter().partition(|info| info.zone.as_deref() == Some("0"));
    others.into_iter().for_each(|info| _ = fleet.heard(info, Vitals { ready: true, ..Vitals::default() }));
    (fleet, lost.into_iter().map(|info| info.name).collect())
}

#[test]
fn bad_links_to_a_lost_zone_are_blamed_on_nobody_before_its_verdicts() {
    let (mut fleet, _) = inherited(30);
    let reports = [("compute-1", Cut, "log-0 log-3 log-6 log-9 log-12")];
    report(&mut fleet, &reports);
    assert_eq!(measures(&fleet), []);
    reports[0].2.split(' ').for_each(|name| beat(&mut fleet, name, 1));
    report(&mut fleet, &[]);
    assert_eq!(measures(&fleet), [("compute-1", Replaced)]);
}

#[test]
fn nodes_that_stall_get_no_more_time_if_most_of_their_zone_is_silent() {
    let dead_after_400_ms = |reported: usize| {
        let (mut fleet, lost) = inherited(300);
        lost.iter().for_each(|name| fleet.stalls(name, Duration::from_millis(30)));
        lost.iter().take(reported).for_each(|name| _ = fleet.summon(name, true));
        (0..8).map(|_| fleet.tick(TICK).dead.len()).sum::<usize>()
    };
    assert_eq!([40, 60].map(dead_after_400_ms), [0, 101]);
}

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewell_catalog_state::leader::{
    Chore, Liveness, Placer, Probe, Standing, Want, chores, copy_target, lost_by,
};
use tidewell_catalog_state::{Entry, RowChange};
use tidewell_core::NodeName;
use tidewell_wire::fleet::{FleetVersion, NodeInfo, Role, Vitals};
use tidewell_wire::row::Replica;

use crate::*;

pub const TICK: Duration = Duration::from_millis(50);
const NODES: [&str; 9] =
    ["compute-1", "compute-2", "compute-3", "page-1", "page-2", "log-1", "log-2", "log-3", "log-4"];

pub fn info(name: &str, incarnation: u64) -> NodeInfo {
    let role = [Role::Gateway, Role::Compute, Role::Page, Role::Log]
        .into_iter()
        .find(|role| name.starts_with(role.as_str()))
        .unwrap();
    let (incarnation, disk) = (Incarnation(incarnation), DiskId(incarnation));
    NodeInfo {
        name: name.into(),
        role,
        address: name.into(),
        machine: name.into(),
        zone: None,
        incarnation,
        disk,
    }
}

pub fn beat(fleet: &mut Liveness, name: &str, incarnation: u64) {
    fleet.heard(info(name, incarnation), Vitals { ready: true, ..Vitals::default() });
}

fn fleet() -> Liveness {
    let mut fleet = Liveness::new(1, []);
    NODES.iter().for_each(|name| beat(&mut fleet, name, 1));
    fleet
}

pub fn kill(fleet: &mut Liveness, name: &str) {
    assert!(fleet.probed(&name.into(), Incarnation(1), Probe::Refused));
}

impl Catalog {
    pub fn record(&mut self, fleet: &mut Liveness) {
        for op in fleet.peers().filter_map(|peer| fleet.to_record(peer)).collect::<Vec<_>>() {
            fleet.recorded(&apply(&mut self.table, self.now, op).node.unwrap());
        }
    }

    pub fn entry(&self, id: DatabaseId) -> Entry {
        read::entry(&self.table, id).unwrap()
    }

    pub fn chores(&self, fleet: &Liveness) -> Vec<Chore> {
        chores(&self.entry(DB), fleet, self.now)
    }
}

#[test]
fn silence_kills_in_under_two_seconds_but_a_stalled_leader_kills_nobody() {
    let mut fleet = fleet();
    assert!(fleet.tick(Duration::from_secs(60)).dead.is_empty());
    let mut dead = Vec::new();
    for _ in 0..38 {
        NODES[1..].iter().for_each(|name| beat(&mut fleet, name, 1));
        dead.extend(fleet.tick(TICK).dead);
    }
    assert_eq!(dead, [NodeName::from("compute-1")]);
}

#[test]
fn a_new_leader_waits_a_full_timeout_and_longer_for_a_node_that_answers() {
    let mut catalog = Catalog::default();
    catalog.record(&mut fleet());
    let mut fleet = Liveness::new(1, read::nodes(&catalog.table));
    let (silent, answering) = (NodeName::from("compute-1"), NodeName::from("compute-2"));
    for tick in 1..=60 {
        if fleet.tick(TICK).to_probe.contains(&answering) {
            fleet.probed(&answering, Incarnation(1), Probe::Answered(Incarnation(1)));
        }
        assert_eq!(fleet.standing(&silent, Some(Incarnation(1))) == Standing::Gone, tick >= 35);
        assert_eq!(fleet.standing(&answering, Some(Incarnation(1))), Standing::Fine);
    }
}

#[test]
fn heartbeats_carry_only_changes_even_under_a_new_leader() {
    let (mut catalog, mut fleet) = (Catalog::default(), fleet());
    catalog.record(&mut fleet);
    let known = fleet.update_since(FleetVersion::default()).version;
    for (name, incarnation) in [("log-2", 1), ("log-1", 2), ("log-1", 1)] {
        beat(&mut fleet, name, incarnation);
    }
    assert_eq!(fleet.standing(&"log-1".into(), Some(Incarnation(1))), Standing::Gone);
    catalog.record(&mut fleet);
    for leader in [fleet, Liveness::new(1, read::nodes(&catalog.table))] {
        let changed: Vec<_> = leader.update_since(known).changed.into_iter().map(|node| node.info).collect();
        assert_eq!(changed, [info("log-1", 2)]);
        assert_eq!(leader.update_since(FleetVersion { era: 0, ..known }).changed.len(), NODES.len());
    }
}

#[test]
fn a_drained_node_counts_as_empty_only_after_every_gateway_has_known_of_it_for_a_while() {
    let (mut catalog, mut fleet) = (Catalog::default(), fleet());
    beat(&mut fleet, "gateway-1", 1);
    catalog.record(&mut fleet);
    let (compute, before) = (NodeName::from("compute-1"), fleet.version());
    let drain = Command::Drain { node: compute.clone(), seen: before.changes, draining: true };
    fleet.recorded(&apply(&mut catalog.table, catalog.now, Op::Command(drain)).node.unwrap());
    let after = fleet.version();
    let mut shown_after = |ticks: u32, by_gateway, by_compute| {
        for _ in 0..ticks {
            fleet.tick(TICK);
            for (name, known) in [("gateway-1", by_gateway), ("compute-1", by_compute)] {
                beat(&mut fleet, name, 1);
                fleet.knows(&name.into(), known);
            }
        }
        fleet.peer(&compute).unwrap().databases()
    };
    assert_eq!([shown_after(20, before, after), shown_after(20, after, before)], [1, 1]);
    assert_eq!([shown_after(10, after, after), shown_after(1, after, after)], [1, 0]);

    let new_leader = Liveness::new(1, read::nodes(&catalog.table));
    assert_eq!(new_leader.peer(&compute).unwrap().databases(), 1);
}

#[test]
fn a_restarted_log_node_is_unhealthy_until_its_segments_are_copied() {
    let (mut catalog, mut fleet) = (Catalog::at(0), fleet());
    catalog.ok(catalog.wake(DB));
    assert_eq!(catalog.chores(&fleet), []);
    beat(&mut fleet, "log-1", 2);
    assert_eq!(catalog.chores(&fleet), [Chore::RollOver]);
    catalog.ok(catalog.suspend(DB, 4, commits(0)));
    assert_eq!(catalog.chores(&fleet), [Chore::Repair]);
    assert_eq!(lost_by(&catalog.entry(DB), &fleet), [NodeName::from("log-1")]);

    let short = catalog.row(DB).segments.remove(0);
    let targets = [0, 1].map(|attempt| copy_target(&short, &fleet, attempt).unwrap());
    assert!(targets.contains(&info("log-1", 2)) && targets.contains(&info("log-4", 1)));
    catalog.ok(Op::Copied { database: DB, segment: short.id, holder: process("log-4") });
    assert_eq!((catalog.chores(&fleet), lost_by(&catalog.entry(DB), &fleet)), (vec![], vec![]));
    kill(&mut fleet, "log-4");
    kill(&mut fleet, "page-1");
    assert_eq!(catalog.chores(&fleet), [Chore::AssignPageServer, Chore::Repair]);
}

#[test]
fn a_closed_segment_in_one_zone_is_copied_to_another() {
    let (mut catalog, mut fleet) = (Catalog::at(0), Liveness::new(1, []));
    for name in NODES {
        let zone = Some(if name == "log-4" { "b" } else { "a" }.into());
        fleet.heard(NodeInfo { zone, ..info(name, 1) }, Vitals { ready: true, ..Vitals::default() });
    }
    catalog.ok(catalog.wake(DB));
    catalog.ok(catalog.suspend(DB, 4, commits(0)));
    assert_eq!(catalog.chores(&fleet), [Chore::Repair]);
    let crowded = catalog.row(DB).segments.remove(0);
    assert_eq!(copy_target(&crowded, &fleet, 1).unwrap().name, "log-4".into());
    catalog.ok(Op::Copied { database: DB, segment: crowded.id, holder: process("log-4") });
    assert_eq!(catalog.chores(&fleet), []);
    kill(&mut fleet, "log-4");
    assert_eq!(catalog.chores(&fleet), [], "no other zone can take a copy");
}

#[test]
fn routes_agree_return_to_their_cache_and_keep_replicas_apart() {
    let (mut catalog, mut fleet, mut placer) = (Catalog::at(0), fleet(), Placer::default());
    let first = placer.compute(&fleet, &catalog.entry(DB), Want::Primary, None);
    assert_eq!(placer.compute(&fleet, &catalog.entry(DB), Want::Primary, None), first);
    assert_ne!(placer.compute(&fleet, &catalog.entry(DB), Want::Replica, None), first);

    catalog.write(DB, 1);
    let mut placer = Placer::new([("compute-1".into(), 3), ("page-1".into(), 3)].into());
    assert_eq!(placer.compute(&fleet, &catalog.entry(DB), Want::Primary, None), Some("compute-1".into()));
    assert_eq!(placer.page_server(&fleet, &catalog.entry(DB)), Some("page-1".into()));

    catalog.ok(catalog.wake(DB));
    let replica = Replica { process: process("compute-2"), claim: 7 };
    catalog.ok(Command::AddReplica {
        database: DB,
        version: catalog.row(DB).version,
        replica,
        page_server: "page-2".into(),
    });
    assert_eq!(placer.compute(&fleet, &catalog.entry(DB), Want::Replica, None), Some("compute-2".into()));
    assert_eq!(
        placer.compute(&fleet, &catalog.entry(DB), Want::AnotherReplica, None),
        Some("compute-3".into())
    );
    kill(&mut fleet, "compute-1");
    assert_eq!(catalog.chores(&fleet), [Chore::TakeOver]);
    assert_eq!(placer.compute(&fleet, &catalog.entry(DB), Want::Primary, None), Some("compute-3".into()));
}

/// Each second's wakes for each of four page servers, in a storm of databases that were all last on `page-1`.
/// `page-4` joins, empty, at the third second.
fn storm(slow: Option<&str>) -> Vec<BTreeMap<NodeName, u32>> {
    let held = (1..4).map(|n| (format!("page-{n}").as_str().into(), 5000)).collect();
    let (mut fleet, mut placer, mut catalog) = (Liveness::new(1, []), Placer::new(held), Catalog::at(0));
    catalog.write(DB, 1);
    let mut entry = catalog.entry(DB);
    let second = |second| {
        (1..=if second < 2 { 3 } else { 4 }).for_each(|n| beat(&mut fleet, &format!("page-{n}"), 1));
        if second == 2 {
            placer.joined(&fleet, &info("page-4", 1));
        }
        let mut counts = BTreeMap::<_, u32>::new();
        for wake in 0..1000 {
            entry.row.id.0 += 1;
            *counts.entry(placer.page_server(&fleet, &entry).unwrap()).or_default() += 1;
            if wake % 50 == 0 {
                placer.tick(TICK);
                slow.inspect(|slow| placer.answered(&(*slow).into(), 4 * TICK));
            }
        }
        counts
    };
    (0..6).map(second).collect()
}

#[test]
fn a_storm_falls_on_neither_a_favourite_nor_a_newcomer_and_spares_a_slow_server() {
    for slow in [None, Some("page-2")] {
        for (second, counts) in storm(slow).iter().enumerate() {
            let mean = if second < 2 { 333 } else { 250 };
            assert!(
                counts.values().all(|count| *count < mean * 3 / 2),
                "{slow:?}, second {second}: {counts:?}"
            );
            assert!(slow.is_none() || second < 3 || !counts.contains_key(&"page-2".into()), "{counts:?}");
        }
    }
}

/// A fleet of the target's size, in which wakes land at once.
struct Large {
    fleet: Liveness,
    placer: Placer,
    entry: Entry,
}

impl Large {
    fn new() -> Self {
        let mut fleet = Liveness::new(1, []);
        for (role, count) in [("gateway", 20), ("compute", 40), ("page", 300)] {
            (0..count).for_each(|n| beat(&mut fleet, &format!("{role}-{n}"), 1));
        }
        Self { fleet, placer: Placer::default(), entry: Catalog::at(0).entry(DB) }
    }

    /// Wakes a database through one of the gateways, at 1,000 a second. Gives the gateway, compute and page server.
    fn wake(&mut self, home: Option<&[NodeName; 3]>) -> [NodeName; 3] {
        let Self { fleet, placer, entry } = self;
        entry.row.id.0 += 1;
        if entry.row.id.0.is_multiple_of(50) {
            placer.tick(TICK);
        }
        let scatter = tidewell_core::checksum(&entry.row.id.0.to_le_bytes());
        let gateway = NodeName::from(format!("gateway-{}", scatter % 20).as_str());
        [entry.last_compute, entry.last_page_server] = [1, 2].map(|role| home.map(|home| home[role].clone()));
        let compute = placer.compute(fleet, entry, Want::Primary, Some(&gateway)).unwrap();
        let page_server = placer.page_server(fleet, entry).unwrap();
        let mut awake = entry.clone();
        awake.row.owner = Some(Owner { process: process(compute.as_str()), claim: 0, taking_over: false });
        awake.row.page_server = Some(page_server.clone());
        (awake.row.term, awake.row.generation) = (entry.row.term.next(), entry.row.generation.next());
        placer.row_changed(&RowChange { before: Some(entry.clone()), after: Some(awake) });
        [gateway, compute, page_server]
    }
}

#[test]
fn a_large_fleet_stays_level_with_few_peers_and_warm_wakes_go_home_in_a_storm() {
    let mut large = Large::new();
    let wakes: Vec<_> = (0..20_000).map(|_| large.wake(None)).collect();
    for (from, peers_max) in [(0, 4), (1, 16)] {
        let (mut peers, mut load) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::<_, usize>::new());
        for wake in &wakes {
            peers.entry(&wake[from]).or_default().insert(&wake[from + 1]);
            *load.entry(&wake[from + 1]).or_default() += 1;
        }
        assert!(peers.values().all(|peers| peers.len() <= peers_max), "{peers:?}");
        assert!(load.values().all(|held| held * load.len() < wakes.len() * 7 / 5), "{load:?}");
    }

    beat(&mut large.fleet, "page-new", 1);
    large.placer.joined(&large.fleet, &info("page-new", 1));
    let mut at_home = 0;
    for home in &wakes[..1000] {
        (0..9).for_each(|_| drop(large.wake(None)));
        at_home += usize::from(large.wake(Some(home))[1..] == home[1..]);
    }
    assert_eq!(at_home, 1000);
    assert!(large.placer.held(&"page-new".into()) > 10_000 / 300);
}

#[test]
fn a_retired_disk_does_not_take_the_name_of_a_stopped_replacement_elsewhere() {
    let (mut catalog, mut fleet) = (Catalog::default(), fleet());
    catalog.record(&mut fleet);
    let mut retire = |fleet: &mut Liveness, disk| {
        let command = Command::Retire { node: "log-1".into(), disk: DiskId(disk) };
        fleet.recorded(&apply(&mut catalog.table, catalog.now, command.into()).node.unwrap());
    };
    retire(&mut fleet, 2);
    kill(&mut fleet, "log-1");
    let elsewhere = NodeInfo { address: "old".into(), ..info("log-1", 2) };
    assert!(!fleet.admits(&elsewhere));
    assert!(fleet.admits(&info("log-1", 2)), "it was put back in its replacement's place");
    retire(&mut fleet, 1);
    assert!(fleet.admits(&elsewhere));
}

#[test]
fn a_name_keeps_its_role_until_it_is_retired() {
    let (mut catalog, mut fleet) = (Catalog::default(), fleet());
    catalog.record(&mut fleet);
    kill(&mut fleet, "page-1");
    let claimant = NodeInfo { role: Role::Log, ..info("page-1", 2) };
    assert!(fleet.admits(&info("page-1", 2)));
    assert!(!fleet.admits(&claimant));
    let command = Command::Retire { node: "page-1".into(), disk: DiskId(1) };
    fleet.recorded(&apply(&mut catalog.table, catalog.now, command.into()).node.unwrap());
    assert!(fleet.admits(&claimant));
}

#[test]
fn a_new_leader_acts_on_a_peers_report_unless_the_node_answers_its_probe() {
    let mut catalog = Catalog::default();
    catalog.record(&mut fleet());
    let mut fleet = Liveness::new(1, read::nodes(&catalog.table));
    let (silent, answering) = (NodeName::from("compute-1"), NodeName::from("compute-2"));
    assert!(fleet.summon(&silent, true) && fleet.summon(&answering, true));
    fleet.probed(&answering, Incarnation(1), Probe::Answered(Incarnation(1)));
    for tick in 1..=20 {
        fleet.tick(TICK);
        assert_eq!(fleet.standing(&silent, Some(Incarnation(1))) == Standing::Gone, tick >= 7);
        assert_eq!(fleet.standing(&answering, Some(Incarnation(1))), Standing::Fine);
    }
}

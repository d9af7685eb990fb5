//! The balancer against a model of a cluster, in which every move succeeds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewell_catalog_state::leader::{Balancer, Liveness, Move, Workers};
use tidewell_core::{DatabaseId, NodeName, mix};
use tidewell_wire::balance::{Candidate, HEAVY_LOAD, Total, Weighing};
use tidewell_wire::fleet::{NodeInfo, Role, Vitals};
use tidewell_wire::links::{Condition, Far};

use crate::Catalog;
use crate::leader::info;

/// At the usual 4 s each.
const ROUNDS_IN_TWO_MINUTES: usize = 30;
const USUAL: &str = "compute-1 compute-2 compute-3 page-1 page-2 log-1 log-2 log-3 log-4 log-5";
const FIRSTS: &str = "compute-1 page-1 log-1 log-2 log-3";

#[derive(Clone)]
struct Database {
    load: f64,
    /// Its compute comes first.
    nodes: Vec<NodeName>,
    home: Option<NodeName>,
    reads_from_disk: bool,
    is_large: bool,
    may_move: bool,
}

struct Model {
    catalog: Catalog,
    fleet: Liveness,
    balancer: Balancer,
    databases: Vec<Database>,
    /// Each measurement of a database is off by up to this share.
    noise: f64,
    ticks: u64,
}

impl Model {
    /// A node may be written as `NAME@ZONE`.
    fn new(nodes: &str) -> Self {
        let (fleet, balancer) = (Liveness::new(1, []), Balancer::new(200.0));
        let mut model = Self {
            catalog: Catalog::default(),
            fleet,
            balancer,
            databases: Vec::new(),
            noise: 0.0,
            ticks: 0,
        };
        nodes.split(' ').for_each(|node| model.start(node));
        model
    }

    fn start(&mut self, node: &str) {
        self.ticks += 1;
        let (name, zone) =
            node.split_once('@').map_or((node, None), |(name, zone)| (name, Some(zone.into())));
        self.fleet
            .heard(NodeInfo { zone, ..info(name, self.ticks) }, Vitals { ready: true, ..Vitals::default() });
        self.catalog.record(&mut self.fleet);
    }

    fn add(&mut self, count: usize, load: f64, nodes: &str) -> &mut [Database] {
        let (nodes, before) = (nodes.split(' ').map(Into::into).collect(), self.databases.len());
        self.databases.resize(
            before + count,
            Database { load, nodes, home: None, reads_from_disk: false, is_large: false, may_move: true },
        );
        &mut self.databases[before..]
    }

    fn round(&mut self) -> Vec<Move> {
        let role = |node: &NodeName| self.fleet.peer(node).unwrap().state.info.role;
        let (computes, strained) = (self.fleet.ring(Role::Compute).nodes(), self.balancer.strained());
        let mut reports =
            BTreeMap::from_iter(computes.iter().map(|name| (name.clone(), Weighing::default())));
        for (id, Database { load, nodes, home, reads_from_disk, is_large, may_move }) in
            (0..).zip(&self.databases)
        {
            self.ticks += 1;
            let load = load * (1.0 + self.noise * ((mix(self.ticks) % 2001) as f64 / 1000.0 - 1.0));
            for node in nodes {
                let are_caches = |other| role(other) != Role::Log && role(node) != Role::Log;
                let counts = |other| role(other) == role(node) || *is_large && are_caches(other);
                let Weighing { burdens, heavy } = reports.get_mut(&nodes[0]).unwrap();
                if load >= HEAVY_LOAD {
                    *heavy.entry(node.clone()).or_default() += Total::of_one(load);
                }
                let burden = burdens.entry(node.clone()).or_default();
                burden.total += Total::of_one(load);
                burden.candidates.extend((*may_move && strained.contains(node)).then(|| Candidate {
                    database: DatabaseId(id),
                    load,
                    bytes: 0,
                    beside: nodes.iter().filter(|it| *it != node && counts(*it)).cloned().collect(),
                    home: home.clone().filter(|_| role(node) == Role::Page),
                    reads_from_disk: *reads_from_disk,
                }));
            }
        }
        let moves = self.balancer.round(&Workers::new(&self.fleet), reports);
        for Move { database, from, to, .. } in &moves {
            let nodes = &mut self.databases[database.0 as usize].nodes;
            assert!(!nodes.contains(to));
            *nodes.iter_mut().find(|node| *node == from).unwrap() = to.clone();
        }
        moves
    }

    fn run(&mut self, rounds: usize) -> Vec<Move> {
        (0..rounds).flat_map(|_| self.round()).collect()
    }

    fn load(&self, node: &str) -> f64 {
        self.databases.iter().filter(|it| it.nodes.contains(&node.into())).map(|it| it.load).sum()
    }

    /// The busiest node's load, in times the mean.
    fn worst(&self, role: Role) -> f64 {
        let loads: Vec<_> =
            self.fleet.ring(role).nodes().iter().map(|node| self.load(node.as_str())).collect();
        loads.iter().copied().fold(0.0, f64::max) * loads.len() as f64 / loads.iter().sum::<f64>()
    }

    fn assert_level(&self) {
        let worst = [Role::Compute, Role::Page, Role::Log].map(|role| self.worst(role));
        assert!(worst.iter().all(|it| *it <= 1.3), "{worst:?}");
    }
}

#[test]
fn uneven_noisy_load_is_level_within_two_minutes_and_then_stays_where_it_is() {
    let mut model = Model::new(USUAL);
    model.noise = 0.5;
    (0..600).for_each(|rank| _ = model.add(1, 3000.0 / f64::from(rank + 20), FIRSTS));
    let moves = model.run(ROUNDS_IN_TWO_MINUTES);
    model.assert_level();
    assert!(moves.iter().all(|it| FIRSTS.contains(it.from.as_str()) && !FIRSTS.contains(it.to.as_str())));
    assert_eq!(model.run(200), []);
}

#[test]
fn a_round_moves_only_a_small_share() {
    let mut model = Model::new("compute-1 compute-2 page-1 log-1 log-2 log-3");
    model.add(400, 1.0, FIRSTS);
    assert_eq!([(); 8].map(|()| model.round().len()), [0, 0, 50, 44, 39, 34, 25, 0]);
}

#[test]
fn a_full_compute_is_relieved_in_one_step_soon_after_another_starts() {
    let mut model = Model::new(FIRSTS);
    model.add(400, 1.0, FIRSTS);
    let info = model.fleet.peer(&"compute-1".into()).unwrap().state.info.clone();
    model.fleet.heard(info, Vitals { ready: true, pressure: 1000, ..Vitals::default() });
    assert_eq!(model.run(5), []);
    model.start("compute-2");
    assert_eq!([(); 4].map(|()| model.round().len()), [0, 192, 0, 0]);
}

#[test]
fn a_relief_that_turns_out_too_small_goes_on() {
    let mut model = Model::new("compute-1 compute-2 page-1 log-1 log-2 log-3");
    model.add(200, 1.2, FIRSTS);
    model.add(200, 0.8, FIRSTS);
    model.run(9);
    model.databases.iter_mut().for_each(|it| it.load = 1.0);
    assert!((1.15..=1.2).contains(&model.worst(Role::Compute)));
    model.run(5);
    assert!(model.worst(Role::Compute) < 1.05);
}

#[test]
fn a_light_load_and_short_bursts_move_nothing() {
    let mut model = Model::new(USUAL);
    model.add(150, 1.0, FIRSTS);
    for _ in 0..10 {
        for (load, rounds) in [(1.0, 5), (100.0, 2)] {
            model.databases.iter_mut().for_each(|it| it.load = load);
            assert_eq!(model.run(rounds), []);
        }
    }
}

#[test]
fn one_huge_database_stays_and_its_busy_neighbours_leave() {
    let mut model = Model::new(USUAL);
    model.noise = 0.3;
    model.add(1, 20_000.0, FIRSTS);
    model.add(20, 100.0, FIRSTS);
    model.add(100, 1.0, FIRSTS);
    assert!(model.run(ROUNDS_IN_TWO_MINUTES).iter().all(|it| (1..=20).contains(&it.database.0)));
    assert!(model.load("compute-1") <= 20_200.0);
    model.run(ROUNDS_IN_TWO_MINUTES);
    assert_eq!(model.run(200), []);
}

#[test]
fn light_databases_do_not_make_room_for_heavy_ones_that_must_stay() {
    for heavy in [1, 3] {
        let mut model = Model::new("compute-1 compute-2 page-1 page-2 log-1 log-2 log-3");
        model.noise = 0.5;
        model.add(heavy, 4000.0 / heavy as f64, FIRSTS).iter_mut().for_each(|it| it.may_move = false);
        model.add(2000, 2.0, FIRSTS);
        model.add(2000, 2.0, "compute-2 page-2 log-1 log-2 log-3");
        assert_eq!(model.run(ROUNDS_IN_TWO_MINUTES).len(), 0);
        model.add(4000, 2.0, FIRSTS);
        model.run(ROUNDS_IN_TWO_MINUTES);
        assert!((8000.0..9000.0).contains(&(model.load("compute-1") - 4000.0)), "they level their own load");
    }
}

#[test]
fn writers_that_are_being_filled_leave_a_compute_for_their_count_and_not_for_their_pace() {
    let moved = |counts: [usize; 2], loads: [f64; 2]| {
        let mut model = Model::new("compute-1 compute-2 page-1 log-1 log-2 log-3");
        model.add(counts[0], loads[0], FIRSTS);
        model.add(counts[1], loads[1], "compute-2 page-1 log-1 log-2 log-3");
        model.databases.iter_mut().for_each(|it| it.reads_from_disk = true);
        model.run(ROUNDS_IN_TWO_MINUTES).len()
    };
    assert_eq!(moved([10, 10], [2000.0, 500.0]), 0);
    assert_eq!(moved([20, 0], [1000.0, 1000.0]), 8);
}

#[test]
fn three_hot_databases_do_not_go_round_two_computes() {
    let mut model = Model::new("compute-1 compute-2 page-1 log-1 log-2 log-3");
    model.noise = 0.1;
    model.add(3, 5000.0, FIRSTS);
    assert_eq!(model.run(500).len(), 1);
}

#[test]
fn databases_that_keep_coming_back_are_moved_ever_less_often() {
    let mut model = Model::new("compute-1 compute-2 page-1 log-1 log-2 log-3");
    let mut round = || {
        model.databases.clear();
        model.add(2, 5000.0, FIRSTS);
        model.round().iter().any(|it| it.database == DatabaseId(0))
    };
    assert_eq!(Vec::from_iter((1..300).filter(|_| round())), [3, 11, 27, 59, 123, 251]);
}

#[test]
fn a_node_that_keeps_restarting_soon_gets_nothing_until_it_stops() {
    let mut model = Model::new("compute-1 compute-2 page-1 log-1 log-2 log-3");
    let got_work = [(); 20].map(|()| {
        model.start("compute-2");
        model.databases.clear();
        model.add(40, 10.0, FIRSTS);
        !model.run(8).is_empty()
    });
    assert!(got_work[0] && !got_work[2..].contains(&true), "{got_work:?}");
    model.run(150);
    model.assert_level();
}

#[test]
fn a_link_that_has_been_slow_keeps_work_only_from_the_node_that_is_blamed_for_it() {
    for (condition, receivers) in [(Condition::Recovering, "compute-2 compute-3"), (Condition::Slow, "")] {
        let mut model = Model::new(&format!("{USUAL} page-3"));
        model.add(400, 1.0, FIRSTS);
        for compute in ["compute-1", "compute-2", "compute-3"] {
            model.fleet.reported(&compute.into(), [(Far::Node("page-3".into()), condition)].into());
        }
        model.fleet.tick(Duration::ZERO);
        let moves = model.run(ROUNDS_IN_TWO_MINUTES);
        let to =
            |role| BTreeSet::from_iter(moves.iter().filter(|it| it.role == role).map(|it| it.to.as_str()));
        assert_eq!(to(Role::Compute), receivers.split_whitespace().collect());
        assert_eq!(to(Role::Page), ["page-2"].into());
    }
}

#[test]
fn no_primary_moves_while_it_could_not_wake() {
    let mut model = Model::new("compute-1 compute-2 page-1 log-1 log-2");
    model.add(400, 1.0, "compute-1 page-1 log-1 log-2");
    assert_eq!(model.run(10), []);
    model.start("log-3");
    assert_ne!(model.round(), []);
}

#[test]
fn a_segment_stays_in_three_zones() {
    let mut model = Model::new("compute-1 page-1 log-1@a log-2@b log-3@c log-4@a log-5@b");
    model.add(600, 1.0, FIRSTS);
    let moves = model.run(100);
    let ways = BTreeSet::from_iter(moves.iter().map(|it| (it.from.as_str(), it.to.as_str())));
    assert_eq!(ways, [("log-1", "log-4"), ("log-2", "log-5")].into());
}

#[test]
fn databases_go_home_first_and_one_that_reads_from_its_homes_disk_stays() {
    let mut model = Model::new("compute-1 page-1 page-2 page-3 log-1 log-2 log-3");
    for (count, load, home) in [(8, 100.0, "page-1"), (10, 10.0, "page-3")] {
        for it in model.add(count, load, FIRSTS) {
            (it.home, it.reads_from_disk) = (Some(home.into()), true);
        }
    }
    model.add(1, 200.0, "compute-1 page-3 log-1 log-2 log-3");
    model.run(ROUNDS_IN_TWO_MINUTES);
    assert_eq!(["page-1", "page-2", "page-3"].map(|node| model.load(node)), [800.0, 0.0, 300.0]);
    model.databases.iter_mut().for_each(|it| it.reads_from_disk = false);
    model.run(ROUNDS_IN_TWO_MINUTES);
    model.assert_level();
}

#[test]
fn a_database_with_no_home_stays_with_the_pages_that_it_is_reading() {
    let mut model = Model::new("compute-1 page-1 page-2 page-3 log-1 log-2 log-3");
    model.add(9, 100.0, FIRSTS).iter_mut().for_each(|it| it.reads_from_disk = true);
    model.run(ROUNDS_IN_TWO_MINUTES);
    assert_eq!(model.load("page-1"), 700.0, "it sheds only what is over 2.4 times the mean");
}

#[test]
fn a_move_brings_a_large_databases_compute_and_page_server_into_one_zone_only_from_a_node_in_great_need() {
    let together = |is_large, others_load| {
        let mut model = Model::new("compute-1@a compute-2@b compute-3@c page-1@a page-2@b page-3@c");
        model.add(60, 50.0, "compute-1 page-2").iter_mut().for_each(|it| it.is_large = is_large);
        model.add(1, others_load, "compute-3 page-3");
        assert!(!model.run(ROUNDS_IN_TWO_MINUTES).is_empty());
        let zone = |node| &model.fleet.peer(node).unwrap().state.info.zone;
        model.databases[..60].iter().filter(|it| zone(&it.nodes[0]) == zone(&it.nodes[1])).count()
    };
    assert_eq!(together(true, 900.0), 0);
    assert!(together(false, 900.0) > 10);
    assert!(together(true, 100.0) > 0);
}

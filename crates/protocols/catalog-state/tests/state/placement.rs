//! Where hot writers go when they wake together, or are taken over together.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewell_catalog_state::leader::{Liveness, Placer, Want};
use tidewell_catalog_state::{Entry, RowChange};
use tidewell_core::{NodeName, mix};
use tidewell_wire::fleet::{NodeInfo, Role, Vitals};
use tidewell_wire::links::{Condition, Far};
use tidewell_wire::row::Usage;

use crate::leader::{TICK, info, kill};
use crate::*;

const HOT_A_SHARE: usize = 10;
const ORDINARY_A_HOT: usize = 6;
/// A minute of a writer of 2 MB/s.
pub const HOT_USAGE: Usage = Usage {
    active_us: 30_000_000,
    cpu_us: 12_000_000,
    wakes: 1,
    commits: 1800,
    bytes_written: 150_000_000,
    rows_read: 0,
    rows_written: 340_000,
    requests: 1800,
    errors: 0,
    awake_ms: 60_000,
    bytes_sent: 0,
};
const HOT_LOAD: f64 = 1180.0;

/// A *share* is a gateway, a compute and a page server, with its writers.
struct Fleet {
    shares: usize,
    nodes: Liveness,
    placer: Placer,
    entries: Vec<Entry>,
}

fn name(role: &str, number: usize) -> NodeName {
    format!("{role}-{number}").as_str().into()
}

fn is_hot(entry: &Entry) -> bool {
    entry.row.page_count > 1000
}

impl Fleet {
    fn new(shares: usize, usage: Usage) -> Self {
        let entry = |number: usize| {
            let mut entry = Catalog::at(0).entry(DB);
            entry.row.id.0 += number as u128;
            if number.is_multiple_of(1 + ORDINARY_A_HOT) {
                (entry.row.page_count, entry.row.usage) = (1 << 18, usage);
            }
            entry
        };
        let entries = (0..shares * HOT_A_SHARE * (1 + ORDINARY_A_HOT)).map(entry).collect();
        let mut fleet = Self { shares, nodes: Liveness::new(1, []), placer: Placer::default(), entries };
        for role in ["gateway", "compute", "page"] {
            (0..shares).for_each(|number| fleet.start(role, number, 1));
        }
        fleet
    }

    fn start(&mut self, role: &str, number: usize, incarnation: u64) {
        let zone = Some(format!("zone-{}", number % 3));
        let info = NodeInfo { zone, ..info(name(role, number).as_str(), incarnation) };
        self.nodes.heard(info.clone(), Vitals { ready: true, ..Vitals::default() });
        self.placer.joined(&self.nodes, &info);
    }

    fn with_homes(mut self, home: impl Fn(usize) -> usize) -> Self {
        for (number, entry) in self.entries.iter_mut().enumerate().filter(|(_, entry)| is_hot(entry)) {
            entry.row.extras.home = Some(name("page", home(number) % self.shares));
        }
        self
    }

    fn change(&mut self, number: usize, change: impl FnOnce(&mut Entry)) {
        let before = Some(self.entries[number].clone());
        change(&mut self.entries[number]);
        self.placer.row_changed(&RowChange { before, after: Some(self.entries[number].clone()) });
    }

    /// Gives every database the nodes that it lacks, at a thousand a second. Each share's wakes come together, through its gateway.
    fn place_all(&mut self) {
        for number in 0..self.entries.len() {
            if number % 50 == 0 {
                self.placer.tick(TICK);
            }
            let Self { nodes, placer, entries, shares } = self;
            let (entry, gateway) = (&entries[number], name("gateway", number * *shares / entries.len()));
            let gateway = entry.row.owner.is_none().then_some(&gateway);
            let compute = placer.compute(nodes, entry, Want::Primary, gateway).unwrap();
            let server = entry.row.page_server.clone().filter(|it| nodes.peer(it).unwrap().state.alive);
            let server = server.or_else(|| placer.page_server(nodes, entry));
            let incarnation = nodes.peer(&compute).unwrap().state.info.incarnation;
            self.change(number, |entry| {
                let process = Process { node: compute.clone(), incarnation };
                entry.row.owner = Some(Owner { process, claim: 0, taking_over: false });
                (entry.row.term, entry.row.generation) = (entry.row.term.next(), entry.row.generation.next());
                (entry.last_compute, entry.last_page_server) = (Some(compute), server.clone());
                entry.row.page_server = server;
            });
        }
    }

    /// Lets two minutes pass, and measures the computes.
    fn settle(&mut self) {
        (0..120).for_each(|_| self.placer.tick(Duration::from_secs(1)));
        let loads = self.hot(Role::Compute).into_iter().map(|(node, count)| (node, count as f64 * HOT_LOAD));
        self.placer.weighed(&loads.collect());
    }

    fn hot(&self, role: Role) -> BTreeMap<NodeName, usize> {
        let mut counts = BTreeMap::from_iter(self.nodes.ring(role).nodes().iter().map(|it| (it.clone(), 0)));
        for entry in self.entries.iter().filter(|it| is_hot(it)) {
            let node = if role == Role::Page { &entry.last_page_server } else { &entry.last_compute };
            *counts.get_mut(node.as_ref().unwrap()).unwrap() += 1;
        }
        counts
    }

    #[track_caller]
    fn assert_at_most(&self, role: Role, most: usize) {
        let counts = self.hot(role);
        assert!(counts.values().all(|count| *count <= most), "{:?}", counts.values());
    }

    /// How many hot writers have both of their nodes in one zone.
    fn in_one_zone(&self) -> usize {
        let zone =
            |node: &Option<NodeName>| &self.nodes.peer(node.as_ref().unwrap()).unwrap().state.info.zone;
        let hot = self.entries.iter().filter(|it| is_hot(it));
        hot.filter(|it| zone(&it.last_compute) == zone(&it.last_page_server)).count()
    }

    fn lose_a_zone(&mut self) {
        for role in ["gateway", "compute", "page"] {
            (0..self.shares).step_by(3).for_each(|number| kill(&mut self.nodes, name(role, number).as_str()));
        }
    }
}

fn at_random(number: usize) -> usize {
    mix(number as u64) as usize
}

#[test]
fn large_databases_with_no_past_that_wake_together_spread_evenly() {
    for shares in [3, 9, 30] {
        let mut homeless = Fleet::new(shares, Usage::default());
        homeless.place_all();
        homeless.assert_at_most(Role::Page, 12);
        let mut housed = Fleet::new(shares, Usage::default()).with_homes(at_random);
        housed.place_all();
        for fleet in [homeless, housed] {
            fleet.assert_at_most(Role::Compute, 12);
            assert!(fleet.in_one_zone() <= shares / 10);
        }
    }
}

#[test]
fn heavy_databases_leave_a_home_and_a_last_compute_that_too_many_share() {
    let mut fleet = Fleet::new(9, HOT_USAGE).with_homes(|number| number % 2);
    fleet.entries.iter_mut().for_each(|it| it.last_compute = Some(name("compute", 2)));
    fleet.place_all();
    fleet.assert_at_most(Role::Compute, 12);
    fleet.assert_at_most(Role::Page, 13);
    assert_eq!(fleet.in_one_zone(), 0);
}

#[test]
fn a_large_database_that_has_been_light_goes_home_however_many_others_do() {
    let mut fleet = Fleet::new(3, Usage { wakes: 100, ..HOT_USAGE }).with_homes(|_| 0);
    fleet.entries.retain(is_hot);
    fleet.entries.truncate(12);
    fleet.place_all();
    assert_eq!(fleet.hot(Role::Page)[&name("page", 0)], 12);
}

#[test]
fn a_lost_zones_writers_spread_over_all_the_rest_under_a_new_leader_too() {
    for (shares, has_new_leader) in [(9, false), (9, true), (30, false), (30, true)] {
        let mut fleet = Fleet::new(shares, HOT_USAGE);
        fleet.place_all();
        fleet.settle();
        fleet.lose_a_zone();
        if has_new_leader {
            let nodes = fleet.nodes.peers().map(|peer| &peer.state.info.name);
            fleet.placer = Placer::new(nodes.map(|it| (it.clone(), fleet.placer.held(it))).collect());
        }
        fleet.place_all();
        fleet.assert_at_most(Role::Compute, 17);
        fleet.assert_at_most(Role::Page, 17);
        assert_eq!(fleet.in_one_zone(), 0);
    }
}

#[test]
fn a_restarted_compute_gets_its_writers_back() {
    let mut fleet = Fleet::new(9, HOT_USAGE);
    fleet.place_all();
    fleet.settle();
    fleet.start("compute", 4, 2);
    fleet.place_all();
    assert!(fleet.hot(Role::Compute)[&name("compute", 4)] >= 9);
}

#[test]
fn writers_with_no_past_stay_spread_while_computes_restart_in_turn() {
    let mut fleet = Fleet::new(9, Usage::default()).with_homes(at_random);
    fleet.place_all();
    for number in 0..9 {
        kill(&mut fleet.nodes, name("compute", number).as_str());
        fleet.place_all();
        fleet.start("compute", number, 2);
        fleet.assert_at_most(Role::Compute, 14);
    }
}

#[test]
fn a_compute_that_is_passed_over_gets_heavy_databases_unless_it_is_out_of_reach() {
    for (condition, share) in [(Condition::Recovering, 8..=10), (Condition::Silent, 0..=0)] {
        let (mut fleet, compute) = (Fleet::new(3, HOT_USAGE), name("compute", 1));
        fleet.nodes.reported(&name("gateway", 0), [(Far::Node(compute.clone()), condition)].into());
        fleet.nodes.tick(Duration::ZERO);
        assert!(fleet.nodes.peer(&compute).unwrap().measure.is_some());
        fleet.place_all();
        assert!(share.contains(&fleet.hot(Role::Compute)[&compute]), "{:?}", fleet.hot(Role::Compute));
    }
}

#[test]
fn the_one_compute_that_answers_quickly_does_not_get_every_heavy_database() {
    let mut fleet = Fleet::new(9, HOT_USAGE);
    (1..9).for_each(|number| fleet.placer.answered(&name("compute", number), Duration::from_secs(1)));
    fleet.place_all();
    fleet.assert_at_most(Role::Compute, 12);
}

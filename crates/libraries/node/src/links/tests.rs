//! The watch, on a pretended network whose links answer after a set time, or never.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidewell_core::{DiskId, Incarnation};
use tidewell_wire::fleet::{Fleet, NodeInfo, NodeState, Role};
use tidewell_wire::links::Condition::{self, Cut, Recovering, Silent, Slow};
use tidewell_wire::links::Far;

use super::peers::wards;
use super::watch::{Action, Activity, Pong, Testimony, Watch, Way};

const TICK_MS: u64 = 50;

fn far(name: &str) -> Far {
    if name == "store" { Far::Store } else { Far::Node(name.into()) }
}

#[derive(Default)]
struct World {
    watch: Watch,
    now_ms: u64,
    /// A link that isn't listed answers at once.
    round_trips_ms: BTreeMap<Far, u64>,
    /// What the node does with each link in each tick.
    load: BTreeMap<Far, Activity>,
    testimony: Testimony,
    /// A ping that isn't small gets no answer, nor does any behind it.
    loses_full_packets: bool,
    pings: Vec<(Far, Way, u64)>,
    actions: Vec<Action>,
}

impl World {
    fn using(name: &str) -> Self {
        let load = [(far(name), Activity { sent: true, ..Activity::default() })].into();
        Self { load, testimony: Testimony::Answers, ..Self::default() }
    }

    fn set(&mut self, name: &str, round_trip_ms: u64) {
        self.round_trips_ms.insert(far(name), round_trip_ms);
    }

    fn step(&mut self) {
        self.now_ms += TICK_MS;
        for action in self.watch.tick(Duration::from_millis(TICK_MS)) {
            match &action {
                Action::Ping(far, way) => self.pings.push((far.clone(), *way, self.now_ms)),
                Action::AskWitness(far) => self.watch.witnessed(far, self.testimony),
                Action::Compare(_) => {}
            }
            self.actions.push(action);
        }
        self.load.iter().for_each(|(far, activity)| self.watch.saw(far, *activity));
        let is_small = |way: &Way| matches!(way, Way::Usual | Way::Aside);
        if self.loses_full_packets && !self.pings.iter().all(|(_, way, _)| is_small(way)) {
            return;
        }
        self.pings.retain(|(far, way, sent_ms)| {
            let took_ms = self.now_ms - sent_ms;
            let is_answered = took_ms >= self.round_trips_ms.get(far).copied().unwrap_or(0);
            if is_answered {
                self.watch.pinged(far, *way, Pong::Answered(Some(Duration::from_millis(took_ms))));
            }
            !is_answered
        });
    }

    fn condition(&self, name: &str) -> Option<Condition> {
        self.watch.bad_links().get(&far(name)).copied()
    }

    /// How long it takes the link to come into a condition, if it does so within ten minutes.
    fn until(&mut self, name: &str, condition: Option<Condition>) -> Option<u64> {
        let began_ms = self.now_ms;
        while self.condition(name) != condition {
            if self.now_ms - began_ms > 600_000 {
                return None;
            }
            self.step();
        }
        Some(self.now_ms - began_ms)
    }

    fn run(&mut self, ms: u64) {
        (0..ms / TICK_MS).for_each(|_| self.step());
    }
}

#[test]
fn a_link_is_cut_only_if_a_witness_reaches_the_other_end() {
    for (name, within_ms) in [("log", 600), ("store", 850)] {
        let mut world = World::using(name);
        world.set(name, u64::MAX);
        assert!(world.until(name, Some(Cut)).unwrap() <= within_ms);

        let mut world = World { testimony: Testimony::Nothing, ..World::using(name) };
        world.set(name, u64::MAX);
        assert_eq!(world.until(name, Some(Cut)), None);
        let asked = world.actions.iter().filter(|action| matches!(action, Action::AskWitness(_))).count();
        assert!(asked < 50, "the witness was asked {asked} times in ten minutes");
    }
}

#[test]
fn a_link_that_passes_pings_and_loses_the_works_full_packets_is_cut() {
    let mut world = World { loses_full_packets: true, ..World::using("log") };
    assert!(world.until("log", Some(Cut)).unwrap() <= 2000);
    assert_eq!(World::using("log").until("log", Some(Cut)), None);
}

#[test]
fn a_node_that_runs_but_answers_nobody_is_given_time_and_then_given_up() {
    let mut world = World { testimony: Testimony::Runs, ..World::using("log") };
    world.set("log", u64::MAX);
    assert!((3000..4000).contains(&world.until("log", Some(Cut)).unwrap()));
}

#[test]
fn a_link_that_brings_anything_is_not_cut_however_late_its_pings_are() {
    let mut world = World::using("log");
    world.set("log", u64::MAX);
    world.load.insert(far("log"), Activity { sent: true, heard: true, ..Activity::default() });
    assert_eq!(world.until("log", Some(Cut)), None);
}

#[test]
fn a_node_that_stalls_blames_nobody() {
    let mut world = World::using("log");
    world.set("log", u64::MAX);
    world.run(100);
    let actions = world.watch.tick(Duration::from_secs(60));
    assert!(!actions.contains(&Action::AskWitness(far("log"))) && world.watch.bad_links().is_empty());
}

#[test]
fn silences_that_end_by_themselves_make_the_next_harder_to_believe() {
    let mut world = World::using("log");
    for stall_ms in [400, 600, 800, 1000, 1200] {
        world.set("log", u64::MAX);
        world.run(stall_ms);
        assert_ne!(world.condition("log"), Some(Cut), "after {stall_ms} ms");
        world.set("log", 0);
        world.run(200);
    }
    world.run(30_000);
    world.set("log", u64::MAX);
    assert!(world.until("log", Some(Cut)).unwrap() <= 600);
}

#[test]
fn a_steady_delay_is_slow_but_stray_ones_and_a_node_s_own_backlog_are_not() {
    let mut world = World::using("log");
    world.set("log", 100);
    let plain_ms = world.until("log", Some(Slow)).unwrap();
    assert!(plain_ms <= 500);
    assert!(world.actions.contains(&Action::Compare(far("log"))));

    let mut world = World::using("log");
    for (round_trip_ms, lasts_ms) in [(100, 200), (0, 400)].repeat(50) {
        world.set("log", round_trip_ms);
        world.run(lasts_ms);
        assert_eq!(world.condition("log"), None);
    }
    world.set("log", 100);
    assert!(
        world.until("log", Some(Slow)).unwrap() > plain_ms,
        "the stray ones made it no harder to believe"
    );
    let mut world = World::using("log");
    world.set("log", 100);
    world.load.insert(far("log"), Activity { sent: true, is_backed_up: true, ..Activity::default() });
    assert_eq!(world.until("log", Some(Slow)), None);
}

fn time(world: &mut World, stall_ms: u64, round_trip: Duration) {
    world.watch.stalled(Duration::from_millis(stall_ms));
    world.watch.saw(&far("log"), world.load[&far("log")]);
    world.watch.pinged(&far("log"), Way::Aside, Pong::Answered(Some(round_trip)));
    world.watch.tick(Duration::from_millis(TICK_MS));
}

/// Times a link whose pings take from 0 to 100 ms, while this node waits `stall_ms` for a core.
fn an_often_late_link_stays_slow(stall_ms: u64) {
    let mut world = World::using("log");
    for (ping, round_trip_ms) in [55, 25, 95, 5, 65, 35, 45, 85, 15, 75].repeat(10).into_iter().enumerate() {
        time(&mut world, stall_ms, Duration::from_millis(round_trip_ms));
        assert!(ping < 20 || world.condition("log") == Some(Slow), "the link passes for a sound one");
    }
}

#[test]
fn a_link_that_is_only_often_late_is_slow() {
    an_often_late_link_stays_slow(0);
}

#[test]
fn a_link_that_is_only_often_late_is_slow_on_a_busy_machine_too() {
    an_often_late_link_stays_slow(20);
}

#[test]
fn a_sound_link_is_not_slow_though_each_ping_waits_four_times_for_a_core() {
    let (mut world, mut rng) = (World::using("log"), StdRng::seed_from_u64(0));
    for _ in 0..2000 {
        let round_trip = Duration::from_millis((0..4).map(|_| rng.random_range(0..20u64)).sum());
        time(&mut world, 20, round_trip);
        assert_eq!(world.condition("log"), None);
    }
}

#[test]
fn a_link_that_flaps_is_distrusted_ever_longer_though_nothing_uses_it() {
    let mut world = World::using("log");
    let load = std::mem::take(&mut world.load);
    let recoveries_s = [(); 4].map(|()| {
        world.load = load.clone();
        world.set("log", u64::MAX);
        world.until("log", Some(Cut)).unwrap();
        world.load.clear();
        world.run(5000);
        world.set("log", 0);
        assert!(world.until("log", Some(Recovering)).unwrap() <= 100);
        (world.until("log", None).unwrap() + 100) / 1000
    });
    assert_eq!(recoveries_s, [5, 20, 80, 80]);
}

#[test]
fn a_silence_is_reported_only_beside_a_cut() {
    let mut world = World::using("log-1");
    ["log-1", "log-2"].into_iter().for_each(|name| world.set(name, u64::MAX));
    world.run(200);
    world.watch.include(far("log-2"));
    world.run(250);
    assert!(world.watch.bad_links().is_empty());
    world.until("log-1", Some(Cut)).unwrap();
    assert_eq!(world.condition("log-2"), Some(Silent));
}

#[test]
fn pings_are_few_however_many_links_are_busy_and_end_with_their_use() {
    let busy = Activity { sent: true, heard: true, ..Activity::default() };
    let load = (0..400).map(|n| (far(&format!("compute-{n}")), busy)).collect();
    let mut world = World { load, ..World::default() };
    world.run(1000);
    assert!(world.actions.len() <= 160, "{} pings", world.actions.len());
    world.load.clear();
    world.run(3000);
    world.actions.clear();
    world.run(60_000);
    assert!(world.actions.is_empty() && world.watch.tick_time() >= Duration::from_millis(200));
}

#[test]
fn trouble_with_a_link_that_no_work_uses_sets_off_no_further_pings() {
    let mut world = World::default();
    world.watch.set_wards(vec![far("ward")]);
    world.watch.include(far("compared"));
    for round_trip_ms in [100, u64::MAX] {
        ["ward", "compared"].into_iter().for_each(|name| world.set(name, round_trip_ms));
        world.run(1000);
        assert_eq!(world.condition("ward"), None);
    }
    assert!(world.actions.contains(&Action::AskWitness(far("ward"))));
    assert!(!world.actions.iter().any(|action| matches!(action, Action::Compare(_))));
}

#[test]
fn every_node_of_a_large_fleet_has_two_watchers_and_a_small_fleet_needs_none() {
    for (size, watchers) in [(20, None), (1000, Some(2))] {
        let mut fleet = Fleet::default();
        for (n, role) in [Role::Compute, Role::Log, Role::Page].into_iter().cycle().take(size).enumerate() {
            let name = format!("{}-{n}", role.as_str());
            let info = NodeInfo {
                name: name.as_str().into(),
                role,
                address: name.clone(),
                machine: name,
                zone: None,
                incarnation: Incarnation(1),
                disk: DiskId(1),
            };
            let state = NodeState { info, alive: n % 10 != 0, draining: false, retired_disks: Vec::new() };
            fleet.nodes.insert(state.info.name.clone(), state);
        }
        let live = || fleet.nodes.values().filter(|node| node.alive).map(|node| &node.info);
        let mut counts = BTreeMap::new();
        live().flat_map(|node| wards(&fleet, node)).for_each(|ward| *counts.entry(ward).or_insert(0) += 1);
        assert!(live().all(|node| counts.get(&node.name).copied() == watchers));
    }
}

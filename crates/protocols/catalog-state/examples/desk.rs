//! Times what the leader does under its one lock, in a fleet of 300 storage machines that has just lost a zone.
//!
//! ```text
//! cargo run --release -p tidewell-catalog-state --example desk
//! ```

use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidewell_catalog_state::leader::{Liveness, Placer, Probe, Want, awaited, chores, lost_by};
use tidewell_catalog_state::{Entry, MemoryTable, apply, read};
use tidewell_core::{
    DatabaseId, DiskId, Handle, Incarnation, NodeName, Position, SegmentId, Term, Timestamp, checksum,
};
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::{NodeInfo, Role, Vitals};
use tidewell_wire::links::{Condition, Far};
use tidewell_wire::row::{Member, Owner, Process, Row, Segment};

const FLEET: [(Role, usize); 4] =
    [(Role::Gateway, 18), (Role::Compute, 18), (Role::Log, 300), (Role::Page, 300)];
const TICK: Duration = Duration::from_millis(50);
const TICKS: u32 = 200;
const WAKES_IN_A_TICK: u32 = 100;
const PROCESS: Incarnation = Incarnation(1);

fn name(role: Role, number: usize) -> NodeName {
    format!("{}-{number}", role.as_str()).as_str().into()
}

fn info(role: Role, number: usize) -> NodeInfo {
    let (machine, zone) = (format!("machine-{number}"), Some((number % 3).to_string()));
    let address = machine.clone();
    NodeInfo { name: name(role, number), role, address, machine, zone, incarnation: PROCESS, disk: DiskId(1) }
}

/// Zone 0 is the lost one.
fn nodes(are_lost: bool) -> impl Iterator<Item = NodeInfo> {
    let all = FLEET.into_iter().flat_map(|(role, count)| (0..count).map(move |number| (role, number)));
    all.filter(move |(_, number)| (number % 3 == 0) == are_lost).map(|(role, number)| info(role, number))
}

fn fleet() -> Liveness {
    let mut fleet = Liveness::new(1, []);
    for node in nodes(false).chain(nodes(true)) {
        fleet.heard(node, Vitals { ready: true, ..Vitals::default() });
    }
    nodes(true).for_each(|node| _ = fleet.probed(&node.name, PROCESS, Probe::Refused));
    for compute in nodes(false).filter(|node| node.role == Role::Compute) {
        let silent = nodes(true).step_by(7).map(|node| (Far::Node(node.name), Condition::Silent));
        fleet.reported(&compute.name, silent.collect());
    }
    fleet
}

fn idle() -> Entry {
    let (mut table, row) = (MemoryTable::default(), Box::new(Row::new(DatabaseId(1), "shop".into())));
    apply(&mut table, Timestamp::now(), Command::Create { row, branch_of: None }.into());
    read::entry(&table, DatabaseId(1)).expect("it was just created")
}

/// One of its log nodes is in the lost zone.
fn wake(row: &mut Row, compute: NodeName, page_server: NodeName, first_log: usize) {
    let members = [0, 1, 2].map(|next| Member {
        node: name(Role::Log, first_log + next),
        handle: Handle(1),
        disk: DiskId(1),
        incarnation: PROCESS,
    });
    let (id, term, first) = (SegmentId(1), Term(1), Position(1));
    row.segments = vec![Segment { id, term, first, end: None, members, copies: Vec::new() }];
    let process = Process { node: compute, incarnation: PROCESS };
    row.owner = Some(Owner { process, claim: 1, taking_over: false });
    row.page_server = Some(page_server);
}

/// A busy leader finds its nodes' answers late by up to `lag`, and so finds many of them unfit.
fn measure(lag: Duration) {
    let (fleet, mut rng) = (fleet(), StdRng::seed_from_u64(1));
    let mut placer = Placer::new(nodes(false).map(|node| (node.name, 100)).collect());
    let (idle, gateway, mut choices) = (idle(), name(Role::Gateway, 1), String::new());
    let [mut placing, mut reviewing] = [Duration::ZERO; 2];
    for _ in 0..TICKS {
        placer.tick(TICK);
        nodes(false).for_each(|node| placer.answered(&node.name, lag.mul_f64(rng.random())));
        for _ in 0..WAKES_IN_A_TICK {
            let mut entry = idle.clone();
            entry.row.id = DatabaseId(rng.random());
            let began = Instant::now();
            let compute = placer.compute(&fleet, &entry, Want::Primary, Some(&gateway)).expect("some work");
            let page_server = placer.page_server(&fleet, &entry).expect("some work");
            placing += began.elapsed();
            choices += page_server.as_str();

            wake(&mut entry.row, compute, page_server, rng.random_range(0..298));
            let (now, began) = (Timestamp::now(), Instant::now());
            black_box((lost_by(&entry, &fleet), awaited(&entry.row, &fleet), chores(&entry, &fleet, now)));
            reviewing += began.elapsed();
        }
    }
    let [placing, reviewing] = [placing, reviewing].map(|total| total / (TICKS * WAKES_IN_A_TICK));
    let choices = checksum(choices.as_bytes());
    println!(
        "lags of up to {lag:?}: a placement {placing:.1?}, a review {reviewing:.1?}, choices {choices:08x}"
    );
}

fn main() {
    [5, 300, 1500].map(Duration::from_millis).into_iter().for_each(measure);
}

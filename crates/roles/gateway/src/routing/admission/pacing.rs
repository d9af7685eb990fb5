//! Learns what the cluster can take, ten times a second while wakes are many.
//!
//! A wake's own time says little, since it is mostly the store's. So page servers are asked for their room, which
//! follows their link to the store. Processors are measured by pings: while a compute's answers are late, as an awake
//! database's would be, the limit on wakes falls.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::IndexedRandom;
use tidewell_core::NodeName;
use tidewell_node::Node;
use tidewell_wire::compute::PingWakes;
use tidewell_wire::fleet::Role;
use tidewell_wire::page::RoomForWakes;
use tidewell_wire::ring::{Ring, Stretch};
use tidewell_wire::{Call, Ping};
use tokio::time::{Instant, sleep, timeout};

use super::WakeQueue;
use super::lines::{RUNNING_MIN, Room, Team};

/// A sudden flood starts from here, and not from a limit that nothing has tested. It is enough for 1,000 wakes a second.
const LIMIT_AT_REST: usize = 384;
/// About 500 cold wakes a second, so that a machine that is busy with something else still wakes.
const LIMIT_MIN: usize = 192;
/// For a round's median ping, so that one slow compute among many sets no limit.
const DELAY_MAX: Duration = Duration::from_millis(3);
const ROUND: Duration = Duration::from_millis(100);
const PINGS_PER_ROUND: usize = 5;
/// Any other team has too few wakes here to matter.
const TEAMS_ASKED_ABOUT: usize = 16;

/// The nodes that this gateway's wakes go to first.
struct Neighbours {
    computes: Vec<NodeName>,
    page_servers: Vec<NodeName>,
    /// This gateway's part of each page server's room.
    share: f64,
}

pub async fn pace(queue: Arc<WakeQueue>, node: Arc<Node>, running_max: usize) {
    let (mut limit, mut room, mut quickest) = (LIMIT_AT_REST, Room::default(), ROUND);
    loop {
        limit = limit.min(running_max);
        let (running, teams) = queue.update(|lines| {
            lines.set_pace(limit, std::mem::take(&mut room), Instant::now().into_std());
            (lines.running(), lines.busiest(TEAMS_ASKED_ABOUT))
        });
        if running < RUNNING_MIN / 2 {
            limit = LIMIT_AT_REST;
            sleep(ROUND).await;
            continue;
        }
        let (near, busiest) = (Neighbours::of(&node), PingWakes(teams.first().cloned().flatten()));
        let (times, wakes_time) = tokio::join!(pings(&node, &near), ping(&node, &near, &busiest));
        // Last, so that it is fresh.
        room = ask_for_room(&node, &near, teams).await;
        // The network's own round trip. It creeps up, in case that changes.
        quickest = times[0].min(quickest + Duration::from_micros(5));
        let crowded = times[PINGS_PER_ROUND / 2] - quickest > DELAY_MAX || wakes_time >= ROUND;
        // While reads stand in line at the page servers, more turns would only make each wake slower.
        let reads_stand = room.teams.values().any(|&left| left < room.all - room.all / 16);
        let next = next_limit(limit, queue.lines.lock().running(), crowded);
        limit = if reads_stand { next.min(limit) } else { next };
    }
}

/// A cut starts from what is running, so that it takes effect at once, and only a limit that is in use grows.
fn next_limit(limit: usize, running: usize, crowded: bool) -> usize {
    if crowded {
        limit.min(running) * 9 / 10
    } else {
        (limit + limit / 8).min(LIMIT_AT_REST.max(2 * running))
    }
    .max(LIMIT_MIN)
}

impl Neighbours {
    fn of(node: &Node) -> Self {
        let fleet = node.fleet();
        let [gateways, computes, page_servers] = [Role::Gateway, Role::Compute, Role::Page].map(|role| {
            let working = fleet.nodes.values().filter(|peer| peer.info.role == role && peer.takes_work());
            Ring::new(working.map(|peer| &peer.info)).names()
        });
        let stretch = gateways.stretch_of(|peer| *peer == node.info.name).unwrap_or(Stretch::WHOLE);
        let near = |ring: &Ring<NodeName>| ring.around(stretch, PINGS_PER_ROUND).cloned().collect::<Vec<_>>();
        let asked = near(&page_servers);
        let share = page_servers.nodes().len() as f64 / (gateways.nodes().len() * asked.len()).max(1) as f64;
        Self { computes: near(&computes), page_servers: asked, share }
    }
}

/// Takes a round, and gives the quickest first.
async fn pings(node: &Node, near: &Neighbours) -> [Duration; PINGS_PER_ROUND] {
    let mut times = [Duration::ZERO; PINGS_PER_ROUND];
    for time in &mut times {
        (*time, ()) = tokio::join!(ping(node, near, &Ping), sleep(ROUND / PINGS_PER_ROUND as u32));
    }
    times.sort();
    times
}

async fn ping<C: Call>(node: &Node, near: &Neighbours, call: &C) -> Duration {
    let Some(compute) = near.computes.choose(&mut rand::rng()) else { return ROUND };
    let sent = Instant::now();
    ask(node, compute, call).await.map_or(ROUND, |_| sent.elapsed())
}

/// A page server that is too busy to answer has none.
async fn ask_for_room(node: &Node, near: &Neighbours, teams: Vec<Team>) -> Room {
    let question = RoomForWakes(teams);
    let answers = join_all(near.page_servers.iter().map(|server| ask(node, server, &question))).await;
    let answers = || answers.iter().flatten();
    let part = |wakes: u64| (wakes as f64 * near.share).ceil() as usize;
    let of_team = |index| part(answers().filter_map(|room| room.by_team.get(index)).sum());
    Room {
        all: part(answers().map(|room| room.all).sum()),
        teams: question.0.into_iter().enumerate().map(|(index, team)| (team, of_team(index))).collect(),
    }
}

async fn ask<C: Call>(node: &Node, peer: &NodeName, call: &C) -> Option<C::Reply> {
    timeout(ROUND, node.link(peer).call(call)).await.ok()?.ok()
}

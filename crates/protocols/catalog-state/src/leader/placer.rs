//! Where a database's compute and page server go.
//!
//! This remembers what each node has been given, and what a new placement should stay close to. [`super::choice`]
//! picks the node. A database's compute should be beside its page server, or else beside the gateway that asks, and
//! its page server beside its compute. A large database has the two in different zones.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidewell_core::format::mix;
use tidewell_core::{DatabaseId, NodeName};
use tidewell_wire::fleet::{NodeInfo, Role};
use tidewell_wire::links::Condition;
use tidewell_wire::ring::Stretch;
use tidewell_wire::row::{Process, Row};

use super::blame::can_spare;
use super::choice::{Load, Reason, SLOW_MARGIN_S, Survey, Wish, choose, is_within_reach};
use super::chores::unusable_page_servers;
use super::outlook::{Outlook, is_large};
use super::{ByName, Liveness, Standing, slot};
use crate::{Entry, RowChange, duties_beyond};

/// How long a placement that no row shows yet is remembered and counted.
const FLIGHT_TIME: Duration = Duration::from_secs(2);
const HEAT_HALF_LIFE: Duration = Duration::from_millis(500);
/// A node that gives no news is forgiven by degrees.
const LAG_HALF_LIFE: Duration = Duration::from_secs(2);
/// About as long as it takes to measure a database that starts cold.
const ARRIVALS_HALF_LIFE: Duration = Duration::from_secs(8);
const COLD_AFTER: Duration = Duration::from_secs(90);
const LAG_WEIGHED_OVER: Duration = Duration::from_millis(200);
const LAG_WEIGHT_MIN: f64 = 1.0 / 32.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Want {
    Primary,
    Replica,
    /// A replica on a compute that has none yet.
    AnotherReplica,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Slot {
    Primary,
    Replica,
    Pages,
}

#[derive(Default)]
pub struct Placer {
    loads: ByName<Load>,
    /// Each placement in flight, and when it lapses.
    flights: FxHashMap<(DatabaseId, Slot), (NodeName, Duration)>,
    lapses: VecDeque<(Duration, (DatabaseId, Slot))>,

    now: Duration,
    /// From then on no node has any heat or lag left to lose.
    cold_at: Duration,
    /// Taken at most once a tick, so that a placement needn't look at every node.
    surveys: BTreeMap<Role, Survey>,
    placed: BTreeMap<(Role, Reason), u64>,
}

impl Placer {
    /// Starts from [`crate::read::duty_counts`].
    pub fn new(held: BTreeMap<NodeName, u64>) -> Self {
        let loads = held.into_iter().map(|(node, held)| (node, Load { held, ..Load::default() })).collect();
        Self { loads, ..Self::default() }
    }

    /// How many duties the rows give a node.
    pub fn held(&self, node: &NodeName) -> u64 {
        self.load(node).held
    }

    fn load(&self, node: &NodeName) -> Load {
        self.loads.get(node).copied().unwrap_or_default()
    }

    pub fn tick(&mut self, elapsed: Duration) {
        self.now += elapsed;
        self.surveys.clear();

        let [cooling, forgiving, fading] = [HEAT_HALF_LIFE, LAG_HALF_LIFE, ARRIVALS_HALF_LIFE]
            .map(|half| 0.5f64.powf(elapsed.div_duration_f64(half)));
        if self.now < self.cold_at {
            for load in self.loads.values_mut() {
                load.recent *= cooling;
                load.lag_s *= forgiving;
                load.arrivals.fade(fading);
            }
        }
        while let Some((lapses, key)) = self.lapses.pop_front_if(|(lapses, _)| *lapses <= self.now) {
            if self.flights.get(&key).is_some_and(|flight| flight.1 == lapses) {
                self.land(key);
            }
        }
    }

    /// Counts the placements since the last call.
    pub fn take_placed(&mut self) -> BTreeMap<(Role, Reason), u64> {
        std::mem::take(&mut self.placed)
    }

    /// Starts a node at its hottest peer's heat. From zero it would take every wake until it had caught up with them.
    pub fn joined(&mut self, fleet: &Liveness, node: &NodeInfo) {
        let peers =
            fleet.workers(node.role).map(|peer| &peer.state.info.name).filter(|peer| **peer != node.name);
        let hottest = peers.map(|peer| self.load(peer).recent).fold(0.0, f64::max);
        let load = slot(&mut self.loads, &node.name, Load::default);
        load.recent = hottest;
        if load.process.replace(node.incarnation) != Some(node.incarnation) {
            (load.measured, load.arrivals) = Default::default();
        }
        self.surveys.clear();
    }

    /// Takes in [`super::Balancer::loads`].
    pub fn weighed(&mut self, measured: &BTreeMap<NodeName, f64>) {
        for (node, load) in &mut self.loads {
            load.measured = measured.get(node).copied().unwrap_or_default();
        }
        self.surveys.clear();
    }

    /// Takes in how long a node took to answer a call that asks no work of it.
    ///
    /// A long wait counts for more, since more wakes would have met it. A node that stalls and then runs for a moment
    /// answers many calls in that moment.
    pub fn answered(&mut self, node: &NodeName, took: Duration) {
        self.cold_at = self.now + COLD_AFTER;
        let weight = took.div_duration_f64(took + LAG_WEIGHED_OVER).max(LAG_WEIGHT_MIN);
        self.loads
            .entry(node.clone())
            .and_modify(|load| load.lag_s += (took.as_secs_f64() - load.lag_s) * weight);
    }

    /// The nodes that may be slow. Calling them shows whether they still are, which a wake would pay to find out.
    pub fn lagging(&self) -> Vec<NodeName> {
        self.loads
            .iter()
            .filter(|(_, load)| load.lag_s > SLOW_MARGIN_S / 2.0)
            .map(|(node, _)| node.clone())
            .collect()
    }

    pub fn row_changed(&mut self, change: &RowChange) {
        let [old, new] = [&change.before, &change.after].map(Option::as_ref);
        for (node, _) in duties_beyond(new, old) {
            slot(&mut self.loads, node, Load::default).held += 1;
        }
        for (node, _) in duties_beyond(old, new) {
            self.loads.get_mut(node).into_iter().for_each(|load| load.held = load.held.saturating_sub(1));
        }
        let [before, after] = [old, new].map(|entry| entry.map(|entry| &entry.row));
        let (Some(before), Some(after)) = (before, after) else { return };

        let landed = [
            (Slot::Primary, before.term != after.term),
            (Slot::Replica, after.replicas.iter().any(|replica| !before.replicas.contains(replica))),
            (Slot::Pages, before.generation != after.generation),
        ];
        landed.into_iter().filter(|(_, landed)| *landed).for_each(|(slot, _)| self.land((after.id, slot)));
    }

    fn land(&mut self, key: (DatabaseId, Slot)) {
        if let Some((node, _)) = self.flights.remove(&key) {
            self.loads.entry(node).and_modify(|load| load.in_flight -= 1);
        }
    }

    /// The compute that has the primary or a replica, or that should start it. `gateway` is the one that asks.
    pub fn compute(
        &mut self,
        fleet: &Liveness,
        entry: &Entry,
        want: Want,
        gateway: Option<&NodeName>,
    ) -> Option<NodeName> {
        let row = &entry.row;
        let near = || {
            entry
                .page_servers()
                .find_map(|server| stretch(fleet, Role::Page, Some(server)))
                .or_else(|| stretch(fleet, Role::Gateway, gateway))
        };

        let standing = |process: &Process| fleet.standing(&process.node, Some(process.incarnation));
        let owner = row.owner.as_ref().map(|owner| &owner.process);
        let primary = owner.filter(|owner| standing(owner) != Standing::Gone).map(|owner| owner.node.clone());
        let replicas = row.replicas.iter().map(|replica| &replica.process);
        let mut taken: Vec<_> = replicas
            .filter(|replica| standing(replica) == Standing::Fine)
            .map(|replica| replica.node.clone())
            .collect();
        let [cut, ill_linked] = &badly_linked(fleet, gateway, Role::Compute);
        let wish = Wish { cut, ill_linked, ..Wish::any(Role::Compute) };
        if want == Want::Primary {
            if primary.is_some() {
                return primary;
            }
            let coming = self.flights.get(&(row.id, Slot::Pages)).map(|flight| &flight.0);
            let servers = row.page_server.iter().chain(coming).chain(entry.page_servers());
            let apart_from = zone_to_leave(fleet, row, servers);
            let outlook = Outlook::of(entry, Role::Compute);
            let wish = Wish { outlook, near: near(), apart_from, avoid: &taken, ..wish };
            // A home stays where it is, so the compute follows it.
            let is_near = |last: &&NodeName| row.extras.home.is_none() || is_within_reach(fleet, &wish, last);
            let last = entry.last_compute.as_ref().filter(is_near);
            return self.place(fleet, (row.id, Slot::Primary), Wish { last, ..wish });
        }
        // With no primary, stay off the compute where it would wake.
        let waking = self.flights.get(&(row.id, Slot::Primary)).map(|flight| flight.0.clone());
        let primary = primary.or(waking).or_else(|| entry.last_compute.clone().filter(|_| taken.is_empty()));
        let apart = taken.iter().filter(|node| Some(*node) != primary.as_ref());
        let running = apart.min_by_key(|node| self.held(node)).cloned();
        taken.extend(primary);
        let room = || fleet.workers(Role::Compute).any(|peer| !taken.contains(&peer.state.info.name));
        if running.is_some() && (want == Want::Replica || !room()) {
            return running;
        }
        self.place(fleet, (row.id, Slot::Replica), Wish { near: near(), avoid: &taken, ..wish })
    }

    /// The page server for a row that has none, or whose own must be replaced.
    pub fn page_server(&mut self, fleet: &Liveness, entry: &Entry) -> Option<NodeName> {
        self.page_server_besides(fleet, entry, None)
    }

    /// The same, though `late` only if there is no other.
    pub fn page_server_besides(
        &mut self,
        fleet: &Liveness,
        entry: &Entry,
        late: Option<&NodeName>,
    ) -> Option<NodeName> {
        let row = &entry.row;
        let flight = |slot| self.flights.get(&(row.id, slot)).map(|flight| &flight.0);
        let owner = row.owner.as_ref().map(|owner| &owner.process.node);
        let replica = row.replicas.first().map(|replica| &replica.process.node);
        let computes =
            [flight(Slot::Primary), owner, flight(Slot::Replica), replica, entry.last_compute.as_ref()];
        let near = computes.into_iter().find_map(|compute| stretch(fleet, Role::Compute, compute));
        let [mut cut, ill_linked] = badly_linked(fleet, computes.into_iter().flatten().next(), Role::Page);
        cut.extend(unusable_page_servers(row, fleet));
        cut.extend(late.cloned());
        let outlook = Outlook::of(entry, Role::Page);
        let (home, last) = (row.extras.home.as_ref(), entry.last_page_server.as_ref());
        let second_home = row.extras.second_home.as_ref().filter(|_| row.extras.has_foothold);
        let wish = Wish {
            role: Role::Page,
            outlook,
            home,
            second_home,
            has_foothold: row.extras.has_foothold,
            last,
            near,
            apart_from: zone_to_leave(fleet, row, [flight(Slot::Primary), owner].into_iter().flatten()),
            avoid: &[],
            cut: &cut,
            ill_linked: &ill_linked,
        };
        self.place(fleet, (row.id, Slot::Pages), wish)
    }

    fn place(&mut self, fleet: &Liveness, key: (DatabaseId, Slot), wish: Wish) -> Option<NodeName> {
        let usable = |node| {
            fleet.peer(node).is_some_and(|peer| peer.takes_work() && !fleet.doubts(peer))
                && !wish.cut.contains(node)
        };
        if let Some((node, _)) = self.flights.get(&key).filter(|flight| usable(&flight.0)) {
            return Some(node.clone());
        }
        self.land(key);
        let survey =
            self.surveys.entry(wish.role).or_insert_with(|| Survey::take(fleet, &self.loads, wish.role));
        let (node, reason) = choose(fleet, &self.loads, survey, &wish, mix(key.0.0 as u64))?;
        survey.add_placement(wish.outlook);
        *self.placed.entry((wish.role, reason)).or_default() += 1;
        let load = slot(&mut self.loads, &node, Load::default);
        load.in_flight += 1;
        load.recent += 1.0;
        load.arrivals.add(wish.outlook);
        self.cold_at = self.now + COLD_AFTER;
        self.flights.insert(key, (node.clone(), self.now + FLIGHT_TIME));
        self.lapses.push_back((self.now + FLIGHT_TIME, key));
        Some(node)
    }
}

/// The nodes of a role that are cut from `from`, and those with any bad link to it. The second is empty if the
/// rest couldn't take their share.
fn badly_linked(fleet: &Liveness, from: Option<&NodeName>, role: Role) -> [Vec<NodeName>; 2] {
    let Some(from) = from else { return Default::default() };
    let [cut, mut any] = [Condition::Cut, Condition::Recovering].map(|it| fleet.out_of_reach(from, role, it));
    any.retain(|node| fleet.peer(node).is_some_and(|peer| peer.state.alive));
    let works = |node: &&NodeName| fleet.peer(node).is_some_and(|peer| peer.takes_work());
    let can_avoid = can_spare(any.iter().filter(works).count(), fleet.ring(role).nodes().len());
    [cut, if can_avoid { any } else { Vec::new() }]
}

/// The zone of the first of these nodes that works. With both its compute and its page server lost, a busy database would
/// have to fetch its indexes from the store, which takes a small one no time.
fn zone_to_leave<'a, 'b>(
    fleet: &'a Liveness,
    row: &Row,
    nodes: impl Iterator<Item = &'b NodeName>,
) -> Option<&'a str> {
    is_large(row).then_some(())?;
    nodes.filter_map(|node| fleet.peer(node)).find(|peer| peer.takes_work())?.state.info.zone.as_deref()
}

fn stretch(fleet: &Liveness, role: Role, node: Option<&NodeName>) -> Option<Stretch> {
    node.and_then(|node| fleet.ring(role).stretch_of(|name| name == node))
}

//! Which busy databases should move, so that no compute, page server or log node has much more load than its peers.
//!
//! Each round takes in the computes' measurements, and gives out a few moves. Time is counted in rounds. Four things keep
//! work from going back and forth:
//!
//! - a node is relieved only once it has been well above the mean for some rounds, and then down to nearly the mean;
//! - a move must narrow the gap between its two nodes, so none invites its own reversal;
//! - a database rests after a move, and twice as long after each further one;
//! - a node gets work only once it has been steady for some rounds, and twice as many after each lapse.
//!
//! Light databases leave a node only if it has more than its share of light load too. Hundreds would have to go to make up for
//! one heavy database, and others would wake in their place.
//!
//! A compute that is *full*, as when it refuses requests, can't wait for all that. It is relieved at once and in one step,
//! by nodes that have been steady for half as long.

mod workers;

use std::collections::{BTreeMap, BTreeSet};

use tidewell_core::{DatabaseId, NodeName};
use tidewell_wire::balance::{Candidate, HEAVY_LOAD, Total, Weighing};
use tidewell_wire::fleet::Role;

pub use self::workers::Workers;

/// In times the mean.
const STRAINED_ABOVE: f64 = 1.2;
const RELIEVED_BELOW: f64 = 1.08;
const AIM: f64 = 1.04;
/// For a database that would then read from the store, or have its compute and page server in one zone. A wake leaves its home at the same load.
const LEAVES_ITS_PAGES_ABOVE: f64 = 2.4;
const STRAINED_ROUNDS_MIN: u32 = 3;
/// The databases that seem busiest go first, so a relief is smaller than it seems. The lower limit holds until that shows.
const RELIEF_SETTLES_ROUNDS: u64 = 6;
/// Of a node's load, in one round.
const SHED_SHARE_MAX: f64 = 0.125;
const FULL_SHED_SHARE_MAX: f64 = 0.5;
/// For the whole fleet, since each costs the catalog a command or two.
const MOVES_MAX: usize = 1024;
/// Of the gap between the two nodes. A load of half the gap levels them.
const GAP_SHARE_MAX: f64 = 0.75;
/// Databases with less than this share of their node's mean can't amount to more than this share of its load.
const TRIFLING_SHARE: f64 = 0.1;
const REST_ROUNDS: u64 = 8;
const STEADY_ROUNDS: u64 = 2;
const DOUBLINGS_MAX: u32 = 6;
/// A wait that ended this long ago is forgotten.
const MEMORY_ROUNDS: u64 = 150;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    pub database: DatabaseId,
    pub role: Role,
    pub from: NodeName,
    pub to: NodeName,
}

/// A wait that doubles each time that it is needed again.
#[derive(Clone, Copy, Default)]
struct Wait {
    halfway: u64,
    until: u64,
    doublings: u32,
}

impl Wait {
    fn begin(&mut self, now: u64, rounds: u64) {
        let length = rounds << self.doublings;
        (self.halfway, self.until) = (now + length / 2, now + length);
        self.doublings = DOUBLINGS_MAX.min(self.doublings + 1);
    }

    fn is_forgotten(&self, now: u64) -> bool {
        self.until + MEMORY_ROUNDS < now
    }
}

#[derive(Default)]
pub struct Balancer {
    /// A node with no more load than this, apart from its busiest database, is left alone.
    light_load: f64,
    round: u64,
    /// Each compute's latest. Its candidates last for one round.
    reports: BTreeMap<NodeName, Weighing>,
    loads: BTreeMap<NodeName, f64>,
    /// For how many rounds each has been so.
    strained: BTreeMap<NodeName, u32>,
    /// The last round in which a database left each, if that was lately.
    relieved: BTreeMap<NodeName, u64>,
    /// Each node's last change, and its wait since then.
    trials: BTreeMap<NodeName, (Option<u64>, Wait)>,
    rests: BTreeMap<(DatabaseId, Role), Wait>,
}

/// One role's loads, as they will be after the moves that are planned so far.
struct Plan<'a> {
    role: Role,
    workers: &'a Workers,
    loads: BTreeMap<&'a NodeName, f64>,
    mean: f64,
    /// How many heavy databases each has, and the mean of that.
    heavy: BTreeMap<&'a NodeName, f64>,
    heavy_mean: f64,
    /// The nodes that have room, with their waits since they last changed.
    receivers: BTreeMap<&'a NodeName, Wait>,
    round: u64,
}

/// Of one node.
struct Strain {
    total: Total,
    /// How much light load may leave.
    light_excess: f64,
    /// Each comes with its compute.
    candidates: Vec<(NodeName, Candidate)>,
}

impl Balancer {
    pub fn new(light_load: f64) -> Self {
        Self { light_load, ..Self::default() }
    }

    /// The nodes for which the next round needs candidates.
    pub fn strained(&self) -> Vec<NodeName> {
        let due = self.strained.iter().filter(|(_, rounds)| **rounds + 1 >= STRAINED_ROUNDS_MIN);
        due.map(|(name, _)| name.clone()).collect()
    }

    /// Each node's, once the last round's moves are made.
    pub fn loads(&self) -> &BTreeMap<NodeName, f64> {
        &self.loads
    }

    /// A compute that is missing from `reports` is taken to be as it last was, and gets nothing.
    pub fn round(&mut self, workers: &Workers, reports: BTreeMap<NodeName, Weighing>) -> Vec<Move> {
        self.round += 1;
        self.rests.retain(|_, rest| !rest.is_forgotten(self.round));
        self.relieved.retain(|_, round| self.round <= *round + RELIEF_SETTLES_ROUNDS);
        let mut receivers = self.with_room(workers);
        receivers.retain(|name, _| workers.role(name) != Some(Role::Compute) || reports.contains_key(name));
        self.reports.extend(reports);
        self.reports.retain(|compute, _| workers.role(compute).is_some());
        let [mut totals, mut heavy_totals] = [(); 2].map(|()| BTreeMap::<NodeName, Total>::new());
        let mut candidates = BTreeMap::<NodeName, Vec<_>>::new();
        for (compute, Weighing { burdens, heavy }) in &mut self.reports {
            heavy.iter().for_each(|(node, total)| *heavy_totals.entry(node.clone()).or_default() += *total);
            for (node, burden) in burdens {
                *totals.entry(node.clone()).or_default() += burden.total;
                let offered = burden.candidates.drain(..).map(|candidate| (compute.clone(), candidate));
                candidates.entry(node.clone()).or_default().extend(offered);
            }
        }

        let total = |name: &NodeName| totals.get(name).copied().unwrap_or_default();
        let heavy_total = |name: &NodeName| heavy_totals.get(name).copied().unwrap_or_default();
        let light = |name: &NodeName| total(name).load - heavy_total(name).load;
        let moves_max = MOVES_MAX.div_ceil(self.strained().len().max(1));
        let (before, mut moves) = (std::mem::take(&mut self.strained), Vec::new());
        self.loads.clear();
        for role in [Role::Compute, Role::Page, Role::Log] {
            let names = workers.of(role);
            let loads: BTreeMap<_, _> = names.iter().map(|name| (name, total(name).load)).collect();
            let heavy: BTreeMap<_, _> =
                names.iter().map(|it| (it, heavy_total(it).databases as f64)).collect();
            let sums: [f64; 3] = [loads.values().sum(), heavy.values().sum(), names.iter().map(light).sum()];
            let [mean, heavy_mean, light_mean] = sums.map(|sum| sum / names.len() as f64);
            let (receivers, round) = (receivers.clone(), self.round);
            let mut plan = Plan { role, workers, loads, mean, heavy, heavy_mean, receivers, round };
            for name in names {
                let (total, is_full) = (total(name), workers.is_full_compute(name));
                let rounds =
                    if is_full { STRAINED_ROUNDS_MIN } else { before.get(name).map_or(1, |it| it + 1) };
                let limit =
                    if is_full || self.relieved.contains_key(name) { RELIEVED_BELOW } else { STRAINED_ABOVE };
                if total.load > limit * mean && total.load - total.heaviest > self.light_load {
                    self.strained.insert(name.clone(), rounds.min(STRAINED_ROUNDS_MIN));
                    let offered = candidates.remove(name).filter(|_| rounds >= STRAINED_ROUNDS_MIN);
                    let light_excess =
                        if light(name) > limit * light_mean { light(name) - AIM * light_mean } else { 0.0 };
                    let strain = Strain { total, light_excess, candidates: offered.unwrap_or_default() };
                    self.relieve(&mut plan, name, strain, moves_max, &mut moves);
                }
            }
            self.loads.extend(plan.loads.into_iter().map(|(name, load)| (name.clone(), load)));
        }
        moves
    }

    fn with_room<'a>(&mut self, workers: &'a Workers) -> BTreeMap<&'a NodeName, Wait> {
        let mut with_room = BTreeMap::new();
        for (name, worker) in workers.all() {
            let (changed, wait) = self.trials.entry(name.clone()).or_default();
            if changed.replace(worker.changed) != Some(worker.changed) {
                *wait = if wait.is_forgotten(self.round) { Wait::default() } else { *wait };
                wait.begin(self.round, STEADY_ROUNDS);
            }
            with_room.extend(worker.has_room.then_some((name, *wait)));
        }
        with_room
    }

    fn relieve(
        &mut self,
        plan: &mut Plan,
        from: &NodeName,
        Strain { total, mut light_excess, mut candidates }: Strain,
        moves_max: usize,
        moves: &mut Vec<Move>,
    ) {
        let (role, moving) = (plan.role, BTreeSet::from_iter(moves.iter().map(|it| it.database)));
        candidates.retain(|(_, it)| {
            it.load > TRIFLING_SHARE * total.load / total.databases as f64
                && !moving.contains(&it.database)
                && self.rests.get(&(it.database, role)).is_none_or(|rest| rest.until <= self.round)
        });
        candidates.sort_by(|(_, a), (_, b)| a.cmp_for_leaving(b, from));
        let share_max = if plan.workers.is_full_compute(from) { FULL_SHED_SHARE_MAX } else { SHED_SHARE_MAX };
        let floor = (AIM * plan.mean).max((1.0 - share_max) * total.load);
        let moves_max = moves.len() + moves_max;
        for (compute, candidate) in candidates {
            if plan.loads[from] <= floor || moves.len() == moves_max {
                break;
            }
            let is_light = candidate.load < HEAVY_LOAD;
            if let Some(to) = plan.shift(from, &compute, &candidate, !is_light || light_excess > 0.0) {
                light_excess -= if is_light { candidate.load } else { 0.0 };
                self.rests.entry((candidate.database, role)).or_default().begin(self.round, REST_ROUNDS);
                self.relieved.insert(from.clone(), self.round);
                moves.push(Move { database: candidate.database, role, from: from.clone(), to });
            }
        }
    }
}

impl Plan<'_> {
    /// Finds a node for a database's load, and counts it there. One that isn't `in_excess` may only go home.
    fn shift(
        &mut self,
        from: &NodeName,
        compute: &NodeName,
        candidate: &Candidate,
        in_excess: bool,
    ) -> Option<NodeName> {
        let Candidate { load, ref beside, ref home, reads_from_disk, .. } = *candidate;
        let is_urgent = self.workers.is_full_compute(from);
        let is_dire = self.loads[from] > LEAVES_ITS_PAGES_ABOVE * self.mean;
        let is_steady = |wait: &Wait| self.round >= if is_urgent { wait.halfway } else { wait.until };
        // While writers start from cold, loads say more of how quickly each is served than of what it will cost.
        let goes_by_count = reads_from_disk && self.role == Role::Compute && !is_dire;
        let evens_counts = |to: &NodeName| {
            let (here, there) = (self.heavy[from], self.heavy.get(to).copied().unwrap_or_default());
            here > STRAINED_ABOVE * self.heavy_mean && there < self.heavy_mean && there + 1.0 < here
        };
        let suits = |to: &&NodeName| {
            self.receivers.get(to).is_some_and(is_steady)
                && (!goes_by_count || evens_counts(to))
                && self.loads.get(to).is_some_and(|&there| {
                    there < self.mean && load <= GAP_SHARE_MAX * (self.loads[from] - there)
                })
                && self.workers.may_replace(from, to, beside)
                && (is_urgent || is_dire || self.workers.keeps_caches_apart(from, to, beside))
        };
        let may_roam = in_excess && (!reads_from_disk || is_dire || goes_by_count);
        let emptiest_neighbour = || {
            self.workers
                .neighbourhoods(self.role, compute)
                .find_map(|nodes| nodes.filter(suits).min_by(|a, b| self.loads[a].total_cmp(&self.loads[b])))
        };
        let to = home.as_ref().filter(suits).or_else(|| may_roam.then(emptiest_neighbour)?)?.clone();
        *self.loads.get_mut(from)? -= load;
        *self.loads.get_mut(&to)? += load;
        if load >= HEAVY_LOAD {
            *self.heavy.get_mut(from)? -= 1.0;
            *self.heavy.get_mut(&to)? += 1.0;
        }
        Some(to)
    }
}

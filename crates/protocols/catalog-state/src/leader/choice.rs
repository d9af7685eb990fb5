//! Picks one compute or page server.
//!
//! Two measures count. What a node *holds*, placements still in flight included, keeps the fleet level over time.
//! Its *heat*, which is its recent placements plus the wakes that it hasn't finished, keeps a storm from falling on
//! a node that has just joined or is slow. A node is *fit* unless it is well above the fleet's mean on either, or
//! answers the leader far later than its peers. The choice is the first of these that exists:
//!
//! 1. the database's home or else its second home, if it is fit by looser limits, since a wake there is cheap and any other may be cold;
//! 2. the node that had it last, if it is fit;
//! 3. the emptiest fit neighbour, in a window of the ring that doubles until it has one;
//! 4. the node with the fewest drawbacks.
//!
//! The second and third prefer a node outside the zone of the database's other cache, so that no zone's loss takes both.
//!
//! Counts say nothing of a heavy database, so a node must also have *room* for its [`Outlook`]. A heavy one keeps its home or
//! its last node only while that has little more load than the mean, and otherwise takes the least loaded of a wide window.
//! Large ones that wake together, with no node to return to, are dealt out evenly in case they are heavy.
//!
//! In a large fleet the window doubles only twice if one of its nodes is merely unfit, so a placement's cost has a bound.
//!
//! The third stops filling a node some way short of unfit, which leaves room for the databases that it has cached.

use tidewell_core::{Incarnation, NodeName};
use tidewell_wire::balance::HEAVY_LOAD;
use tidewell_wire::fleet::Role;
use tidewell_wire::links::{Condition, Far, Measure};
use tidewell_wire::ring::Stretch;

use super::outlook::{Arrivals, Outlook};
use super::{ByName, Liveness, Peer};

/// Slow is this many times the quickest node's lag, and a margin more.
const SLOW_FACTOR: f64 = 2.0;
pub const SLOW_MARGIN_S: f64 = 0.03;
/// How far above the fleet's mean a node may be and still be fit.
const ABOVE_MEAN_MAX: f64 = 1.2;
const ABOVE_MEAN_BESIDE_SLOW_MAX: f64 = 1.35;
/// How many more recent placements than its fit neighbours a node may have and still get a database that it hasn't cached.
const ABOVE_NEIGHBOURS_MAX: f64 = 1.1;
/// Differences this small say nothing.
const SLACK: f64 = 2.0;
/// A home may have this many times the load of another fit node, and this much more lag.
const AT_HOME_FACTOR: f64 = 2.0;
const SLOW_AT_HOME_MARGIN_S: f64 = 0.075;
/// In thousandths of its tightest budget.
pub const PRESSURE_HIGH: u16 = 900;
/// With no more nodes than this, all are neighbours.
const FEW: usize = 4;
/// With so many, a database that needs to be near no node is given the best of a few, since a lost zone leaves thousands such.
const MANY: usize = 32;
const WIDTHS_AMONG_MANY: usize = 3;
/// Heavy databases are few, so they add few peers however far they go.
const HEAVY_WINDOW: usize = 16;
/// How far above the mean a node's load may be, or its count of large arrivals, for it to have room for more of the kind.
const ROOM_ABOVE_MEAN: f64 = 1.05;

struct Limits {
    window_min: usize,
    /// Heat below this is harmless, whatever the mean: about a tenth of a core's worth of wakes.
    harmless_heat: f64,
    held_slack: f64,
    /// A compute's cache answers a whole query, so it is worth some lag. A page server that lags can't load in time.
    slow_if_cached_margin_s: f64,
}

const COMPUTES: Limits =
    Limits { window_min: 2, harmless_heat: 96.0, held_slack: 32.0, slow_if_cached_margin_s: 0.1 };
const PAGE_SERVERS: Limits =
    Limits { window_min: 4, harmless_heat: 12.0, held_slack: 8.0, slow_if_cached_margin_s: SLOW_MARGIN_S };

#[derive(Clone, Copy, Default)]
pub struct Load {
    pub held: u64,
    pub in_flight: u64,
    pub recent: f64,
    /// A running mean of how long it takes to answer the leader.
    pub lag_s: f64,
    /// As the balancer last measured it.
    pub measured: f64,
    /// These fade as measurements take them in.
    pub arrivals: Arrivals,
    /// Whose those two are.
    pub process: Option<Incarnation>,
}

type Loads = ByName<Load>;

pub struct Wish<'a> {
    pub role: Role,
    pub outlook: Outlook,
    pub home: Option<&'a NodeName>,
    pub second_home: Option<&'a NodeName>,
    /// Those two keep its foothold, which spares a wake more than a slow link costs it.
    pub has_foothold: bool,
    /// The node that had it last, and may have it cached.
    pub last: Option<&'a NodeName>,
    /// Where the node that it will talk to stands.
    pub near: Option<Stretch>,
    /// That node's zone, if the database would be slow to start with neither.
    pub apart_from: Option<&'a str>,
    pub avoid: &'a [NodeName],
    /// Those that are cut from a node that it will talk to, and those with any bad link to one.
    pub cut: &'a [NodeName],
    pub ill_linked: &'a [NodeName],
}

impl Wish<'_> {
    pub fn any(role: Role) -> Self {
        Self {
            role,
            outlook: Outlook::Small,
            home: None,
            second_home: None,
            has_foothold: false,
            last: None,
            near: None,
            apart_from: None,
            avoid: &[],
            cut: &[],
            ill_linked: &[],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// It went to its home, or without one to the node that last had it.
    Home,
    /// It had been on none, and went to a neighbour.
    Neighbour,
    /// The same, but no neighbour was fit.
    Further,
    /// That node was passed over.
    Moved,
}

impl Reason {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Home => "home",
            Self::Neighbour => "neighbour",
            Self::Further => "further",
            Self::Moved => "moved",
        }
    }
}

#[derive(Clone, Copy)]
struct Candidate<'a> {
    peer: &'a Peer,
    in_doubt: bool,
    held: f64,
    recent: f64,
    heat: f64,
    lag_s: f64,
    /// Its measured load, and that which is expected on top.
    burden: f64,
    large: f64,
}

impl<'a> Candidate<'a> {
    fn new(fleet: &Liveness, peer: &'a Peer, loads: &Loads) -> Self {
        let load = loads.get(&peer.state.info.name).copied().unwrap_or_default();
        let (held, heat) = ((load.held + load.in_flight) as f64, load.recent + peer.vitals.waking as f64);
        let Load { recent, lag_s, measured, arrivals, .. } = load;
        let (burden, large) = (measured + arrivals.load, arrivals.large);
        Self { peer, in_doubt: fleet.doubts(peer), held, recent, heat, lag_s, burden, large }
    }

    fn name(&self) -> &'a NodeName {
        &self.peer.state.info.name
    }

    /// A worse kind of node is used only if there is no better one.
    fn drawbacks(&self, wish: &Wish) -> [bool; 7] {
        let (Peer { measure, vitals, .. }, name) = (self.peer, self.name());
        [
            *measure == Some(Measure::Replaced),
            wish.cut.contains(name),
            !self.peer.takes_work(),
            self.in_doubt,
            measure.is_some() || wish.ill_linked.contains(name),
            wish.avoid.contains(name),
            vitals.pressure >= PRESSURE_HIGH,
        ]
    }

    /// Whether it is fit for work, but for links that are or were slow. On busy machines that comes and goes in seconds.
    fn is_at_worst_slow(&self, fleet: &Liveness, wish: &Wish) -> bool {
        let is_silent = |condition: &Condition| *condition >= Condition::Silent;
        let is_hampered = || {
            let far = Far::Node(self.name().clone());
            self.peer.links.values().chain(fleet.peers().filter_map(|it| it.links.get(&far))).any(is_silent)
        };
        match self.drawbacks(wish) {
            [false, false, false, false, has_bad_links, false, false] => !has_bad_links || !is_hampered(),
            _ => false,
        }
    }

    fn is_apart(&self, wish: &Wish) -> bool {
        wish.apart_from.is_none() || self.peer.state.info.zone.as_deref() != wish.apart_from
    }

    fn emptiness(&self, wish: &Wish) -> (u64, u64, u64) {
        let burden = if let Outlook::Heavy(_) = wish.outlook { self.burden } else { 0.0 };
        (burden as u64, self.held as u64, self.heat as u64)
    }
}

/// Totals over the nodes of one role that have no drawback, or over all that work if none is without.
pub struct Survey {
    count: f64,
    held: f64,
    recent: f64,
    heat: f64,
    large: f64,
    /// These two are over all that work.
    burden: f64,
    workers: f64,
    /// The quickest's lag, or among many the median's. Of hundreds, some have never been called while the leader was busy.
    quick_s: f64,
    slowest_s: f64,
}

impl Survey {
    pub fn take(fleet: &Liveness, loads: &Loads, role: Role) -> Self {
        let mut all: Vec<_> = fleet.workers(role).map(|peer| Candidate::new(fleet, peer, loads)).collect();
        let (burden, workers) = (all.iter().map(|one| one.burden).sum(), all.len().max(1) as f64);
        let best = all.iter().map(|one| one.drawbacks(&Wish::any(role))).min();
        all.retain(|one| Some(one.drawbacks(&Wish::any(role))) == best);
        let mut lags = Vec::from_iter(all.iter().map(|one| one.lag_s));
        lags.sort_unstable_by(f64::total_cmp);
        Self {
            count: all.len().max(1) as f64,
            held: all.iter().map(|one| one.held).sum(),
            recent: all.iter().map(|one| one.recent).sum(),
            heat: all.iter().map(|one| one.heat).sum(),
            large: all.iter().map(|one| one.large).sum(),
            burden,
            workers,
            quick_s: *lags.get(if lags.len() < MANY { 0 } else { lags.len() / 2 }).unwrap_or(&f64::INFINITY),
            slowest_s: *lags.last().unwrap_or(&0.0),
        }
    }

    pub fn add_placement(&mut self, outlook: Outlook) {
        let Arrivals { load, large } = outlook.into();
        self.burden += load;
        self.large += large;
        self.held += 1.0;
        self.recent += 1.0;
        self.heat += 1.0;
    }

    fn is_slow(&self, lag_s: f64, margin_s: f64) -> bool {
        lag_s > SLOW_FACTOR * self.quick_s + margin_s
    }

    /// `slack` is in times the database's own load.
    fn has_room(&self, one: &Candidate, outlook: Outlook, slack: f64) -> bool {
        let mean = self.burden / self.workers;
        match outlook {
            Outlook::Small => true,
            Outlook::Large => {
                one.large <= ROOM_ABOVE_MEAN * self.large / self.count + slack
                    && one.burden <= ABOVE_MEAN_MAX * mean + HEAVY_LOAD
            }
            Outlook::Heavy(load) => one.burden <= ROOM_ABOVE_MEAN * mean + slack * load,
        }
    }

    /// The most that a fit node has, given the fleet's total.
    fn limit(&self, total: f64) -> f64 {
        let any_slow = self.is_slow(self.slowest_s, SLOW_MARGIN_S);
        total / self.count * if any_slow { ABOVE_MEAN_BESIDE_SLOW_MAX } else { ABOVE_MEAN_MAX }
    }
}

fn limits(role: Role) -> Limits {
    if role == Role::Page { PAGE_SERVERS } else { COMPUTES }
}

/// Where on the ring to look first, and at how many nodes.
fn neighbourhood(fleet: &Liveness, wish: &Wish) -> (Stretch, usize) {
    let ring = fleet.ring(wish.role);
    let near = wish.near.filter(|_| ring.nodes().len() > FEW).unwrap_or(Stretch::WHOLE);
    (near, ring.beside(near).len().max(limits(wish.role).window_min))
}

/// A node that the fleet's growth has left far from the one that it would talk to is given up, or peers would only multiply.
pub fn is_within_reach(fleet: &Liveness, wish: &Wish, node: &NodeName) -> bool {
    let (near, window) = neighbourhood(fleet, wish);
    fleet.ring(wish.role).around(near, 3 * window).any(|other| other == node)
}

pub fn choose(
    fleet: &Liveness,
    loads: &Loads,
    survey: &Survey,
    wish: &Wish,
    draw: u64,
) -> Option<(NodeName, Reason)> {
    let limits = limits(wish.role);
    let held_max = survey.limit(survey.held) + limits.held_slack;
    // Recent placements have a limit of their own, or its peers' backlogs would let one node take everything.
    let [recent_max, heat_max] =
        [survey.recent, survey.heat].map(|total| (survey.limit(total) + SLACK).max(limits.harmless_heat));
    let fit = |name: &NodeName, slow_margin_s, factor: f64| {
        let one = Candidate::new(fleet, fleet.peer(name)?, loads);
        let is_linked = match wish.has_foothold && [wish.home, wish.second_home].contains(&Some(name)) {
            true => one.is_at_worst_slow(fleet, wish),
            false => !one.drawbacks(wish).contains(&true),
        };
        let sound = is_linked && !survey.is_slow(one.lag_s, slow_margin_s);
        let loads = [(one.held, held_max), (one.recent, recent_max), (one.heat, heat_max)];
        (sound && loads.iter().all(|(load, max)| *load <= factor * max)).then_some(one)
    };

    let is_heavy = matches!(wish.outlook, Outlook::Heavy(_));
    let return_to = |name: &NodeName, slow_margin_s, factor| {
        fit(name, slow_margin_s, factor).filter(|one| !is_heavy || survey.has_room(one, wish.outlook, factor))
    };
    let go_to = |name: &NodeName| match wish.outlook {
        Outlook::Small => fit(name, SLOW_MARGIN_S, 1.0),
        Outlook::Large => fit(name, limits.slow_if_cached_margin_s, 1.0),
        // It stays for long after heat, lag and slow links have passed.
        Outlook::Heavy(_) => Some(Candidate::new(fleet, fleet.peer(name)?, loads))
            .filter(|one| one.is_at_worst_slow(fleet, wish)),
    };

    let ring = fleet.ring(wish.role);
    let (near, window) = match neighbourhood(fleet, wish) {
        (Stretch::WHOLE, MANY..) => (ring.any_stretch(draw), 2 * limits.window_min),
        neighbourhood => neighbourhood,
    };
    let window = if is_heavy { window.max(HEAVY_WINDOW) } else { window };
    let chosen = |one: Candidate, reason| {
        let by_home =
            wish.home.or(wish.last).map(|home| if home == one.name() { Reason::Home } else { Reason::Moved });
        (one.name().clone(), by_home.unwrap_or(reason))
    };
    let home = wish
        .home
        .into_iter()
        .chain(wish.second_home)
        .find_map(|home| return_to(home, SLOW_AT_HOME_MARGIN_S, AT_HOME_FACTOR));
    let last = || wish.last.filter(|last| wish.role != Role::Page || is_within_reach(fleet, wish, last));
    let last = || return_to(last()?, limits.slow_if_cached_margin_s, 1.0);
    // A page server's disk outlasts a compute's memory, so it is the compute that gives way.
    if let Some(one) = home.or_else(|| last().filter(|one| wish.role == Role::Page || one.is_apart(wish))) {
        return Some(chosen(one, Reason::Home));
    }

    let rank = |one: &Candidate| {
        (
            one.drawbacks(wish),
            one.recent > recent_max,
            survey.is_slow(one.lag_s, SLOW_MARGIN_S),
            one.emptiness(wish),
        )
    };
    for (turn, width) in (1..).zip(ring.widths_from(window)) {
        let mut pool: Vec<_> = ring.around(near, width).filter_map(go_to).collect();
        if pool.iter().any(|one| one.is_apart(wish)) {
            pool.retain(|one| one.is_apart(wish));
        } else if let Some(one) = last() {
            return Some(chosen(one, Reason::Home));
        }
        let is_widest =
            width >= ring.nodes().len() || turn >= WIDTHS_AMONG_MANY && ring.nodes().len() >= MANY;
        let has_room = |one: &Candidate| survey.has_room(one, wish.outlook, 0.5);
        if !is_widest || pool.iter().any(has_room) {
            pool.retain(has_room);
        }
        let mean = pool.iter().map(|one| one.recent).sum::<f64>() / pool.len() as f64;
        let is_cool = |one: &Candidate| match is_heavy {
            true => has_room(one) && fit(one.name(), SLOW_MARGIN_S, 1.0).is_some(),
            false => one.recent <= ABOVE_NEIGHBOURS_MAX * mean + SLACK,
        };
        if let Some(one) = pool.into_iter().min_by_key(|one| (!is_cool(one), one.emptiness(wish))) {
            return Some(chosen(one, if width == window { Reason::Neighbour } else { Reason::Further }));
        }
        if turn >= WIDTHS_AMONG_MANY && ring.nodes().len() >= MANY {
            let around = ring
                .around(near, width)
                .filter_map(|name| Some(Candidate::new(fleet, fleet.peer(name)?, loads)));
            if let Some(one) = around.min_by_key(rank).filter(|one| !one.drawbacks(wish).contains(&true)) {
                return Some(chosen(one, Reason::Further));
            }
        }
    }

    let alive = fleet.peers().filter(|peer| peer.state.info.role == wish.role && peer.state.alive);
    alive
        .map(|peer| Candidate::new(fleet, peer, loads))
        .min_by_key(rank)
        .map(|one| chosen(one, Reason::Further))
}

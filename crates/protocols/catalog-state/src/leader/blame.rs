//! From every node's report of its own bad links, to the fewest nodes whose work must go elsewhere.
//!
//! Most bad links need nobody blamed: a database just gets a compute and a page server that reach each other, and a
//! compute chooses its own log nodes. A node is blamed in two steps.
//!
//! 1. On its own word, if it reaches too few of the nodes that it needs. Its other complaints then count for nothing.
//! 2. On the word of the rest, if most of those who need it complain. A compute needs only one gateway's complaint,
//!    since that gateway's clients may want any of its databases.
//!
//! Blame leads to a [`Measure`] only if the work has somewhere better to go. So what ails a whole role moves nothing.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_core::NodeName;
use tidewell_wire::fleet::Role;
use tidewell_wire::links::{BadLinks, Condition, Far, Measure};

/// However large the fleet, this many bad links at one node are that node's fault.
const MANY: usize = 5;
const SEGMENT_MEMBERS: usize = 3;

/// How badly a node's links hamper it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Plight {
    Sound,
    Unsteady,
    Slow,
    /// It can go on with its work, or may be able to, but can't start more.
    Hampered,
    CutOff,
}

impl Plight {
    /// For links that may be slow because the far end is busy. Moving work on that account makes the next node busy.
    fn unless_busy(self) -> Self {
        if self == Self::Slow { Self::Unsteady } else { self }
    }
}

impl From<Condition> for Plight {
    fn from(condition: Condition) -> Self {
        match condition {
            Condition::Recovering | Condition::Detoured => Self::Unsteady,
            Condition::Slow => Self::Slow,
            Condition::Silent => Self::Hampered,
            Condition::Cut => Self::CutOff,
        }
    }
}

/// The nodes that take work.
pub struct Census<'a> {
    pub nodes: BTreeMap<&'a NodeName, (Role, &'a BadLinks)>,
    /// Of those that report any bad link.
    pub machines: BTreeMap<&'a NodeName, &'a str>,
    /// The log nodes that don't take work, which segments may still have as members.
    pub other_log_nodes: usize,
}

impl Census<'_> {
    /// Whether more nodes have several slow links than one fault would explain.
    pub fn shows_congestion(&self) -> bool {
        let troubled = self.nodes.values().filter(|(_, links)| slow(links).count() >= 2).count();
        troubled >= (self.nodes.len() / 8).max(2)
    }
}

pub fn measures(census: &Census) -> BTreeMap<NodeName, Measure> {
    let mut counts = [0; Role::Store as usize + 1];
    census.nodes.values().for_each(|(role, _)| counts[*role as usize] += 1);
    let mut found_slow = BTreeMap::<_, BTreeSet<_>>::new();
    for (name, (_, links)) in &census.nodes {
        slow(links).for_each(|(far, _)| _ = found_slow.entry(far).or_default().insert(census.machines[name]));
    }
    let judge = Judge { census, counts, found_slow };
    let complainers = census.nodes.iter().filter(|(_, (_, links))| !links.is_empty());
    let mut plights: BTreeMap<_, _> =
        complainers.map(|(name, (role, links))| (*name, judge.by_own_word(*role, links))).collect();
    let blamed = judge.weigh(&plights);
    for (name, plight) in judge.by_others_word(&blamed) {
        let own = plights.entry(name).or_insert(plight);
        *own = plight.max(*own);
    }
    judge.weigh(&plights)
}

/// Whether a role's other nodes can take on the share of some that work, though badly.
pub fn can_spare(some: usize, of: usize) -> bool {
    some < of && some <= of.div_ceil(4)
}

struct Judge<'a> {
    census: &'a Census<'a>,
    counts: [usize; Role::Store as usize + 1],
    /// The machines from which each is.
    found_slow: BTreeMap<&'a Far, BTreeSet<&'a str>>,
}

fn slow(links: &BadLinks) -> impl Iterator<Item = (&Far, &Condition)> {
    links.iter().filter(|(_, condition)| **condition == Condition::Slow)
}

/// The worst condition that at least `count` of the links are in.
fn shared_by(count: usize, mut links: Vec<Condition>) -> Option<Condition> {
    links.sort_by(|a, b| b.cmp(a));
    links.get(count.max(1) - 1).copied()
}

impl<'a> Judge<'a> {
    fn count(&self, role: Role) -> usize {
        self.counts[role as usize]
    }

    fn role(&self, name: &NodeName) -> Option<Role> {
        Some(self.census.nodes.get(name)?.0)
    }

    fn by_own_word(&self, role: Role, links: &BadLinks) -> Plight {
        let is_a = |far: &Far, role| matches!(far, Far::Node(name) if self.role(name) == Some(role));
        // Its plight if at least so many of its links to a role are bad.
        let with = |count: usize, to| {
            let links: Vec<_> = links.iter().filter(|(far, _)| is_a(far, to)).map(|(_, it)| *it).collect();
            let any_cut = links.contains(&Condition::Cut);
            match shared_by(count.min(MANY), links) {
                Some(Condition::Silent) if any_cut => Plight::CutOff,
                condition => condition.map_or(Plight::Sound, Plight::from),
            }
        };
        let logs = self.count(Role::Log);
        // Log nodes are seldom short of CPU, so they are the best witnesses to a slow line, unless others find them slow too.
        let slow_logs = || slow(links).filter(|(far, _)| is_a(far, Role::Log));
        let is_line_slow = slow(links).count() >= 3
            && slow_logs().count() >= 2
            && slow_logs().all(|(far, _)| self.found_slow[far].len() == 1);
        let line = if is_line_slow { Plight::Slow } else { Plight::Sound };
        match role {
            Role::Gateway => with(self.count(Role::Compute) / 2 + 1, Role::Compute).unless_busy(),
            Role::Compute => {
                let no_new_segment = (logs + 1).saturating_sub(SEGMENT_MEMBERS);
                let no_majority = 2usize.saturating_sub(self.census.other_log_nodes).max(no_new_segment);
                // With too few log nodes for anybody's segment, a take-over would only stop what still commits.
                let worst = if no_new_segment == 0 { Plight::Hampered } else { Plight::CutOff };
                let needs = [
                    with(no_new_segment, Role::Log).min(Plight::Hampered),
                    with(no_majority, Role::Log).min(worst),
                    with(self.count(Role::Page), Role::Page),
                ];
                needs.map(Plight::unless_busy).into_iter().fold(line, Plight::max)
            }
            Role::Page => {
                let store = links.get(&Far::Store).map_or(Plight::Sound, |it| (*it).into());
                with(logs.min(SEGMENT_MEMBERS), Role::Log).unless_busy().max(store).max(line)
            }
            Role::Log | Role::Catalog | Role::Store => Plight::Sound,
        }
    }

    fn by_others_word(&self, blamed: &BTreeMap<NodeName, Measure>) -> Vec<(&'a NodeName, Plight)> {
        let mut complaints = BTreeMap::<_, Vec<_>>::new();
        let mut believed = [0; Role::Store as usize + 1];
        for (_, (role, links)) in self.census.nodes.iter().filter(|(name, _)| !blamed.contains_key(**name)) {
            believed[*role as usize] += 1;
            for (far, condition) in *links {
                if let Far::Node(name) = far
                    && let Some((name, (to, _))) = self.census.nodes.get_key_value(name)
                    && let (Role::Gateway, Role::Compute) | (Role::Compute, Role::Page | Role::Log) =
                        (role, to)
                {
                    complaints.entry((*name, *role)).or_default().push(*condition);
                }
            }
        }
        let plights = complaints.into_iter().map(|((name, from), conditions)| {
            let enough = if from == Role::Gateway { 1 } else { MANY.min(believed[from as usize] / 2 + 1) };
            (name, shared_by(enough, conditions).map_or(Plight::Sound, Plight::from).unless_busy())
        });
        plights.collect()
    }

    fn weigh(&self, plights: &BTreeMap<&NodeName, Plight>) -> BTreeMap<NodeName, Measure> {
        let measure = |name: &NodeName, plight: Plight| {
            let role = self.role(name)?;
            let peers = || plights.iter().filter(|(other, _)| self.role(other) == Some(role));
            let no_worse = |than| self.count(role) - peers().filter(|(_, other)| **other > than).count();
            let has_room = can_spare(self.count(role) - no_worse(Plight::Sound), self.count(role));
            match plight {
                Plight::CutOff if no_worse(Plight::Slow) > 0 => Some(Measure::Replaced),
                Plight::Hampered if no_worse(Plight::Slow) > 0 => Some(Measure::PassedOver),
                Plight::Slow if has_room => Some(Measure::Drained),
                Plight::Unsteady if has_room => Some(Measure::PassedOver),
                _ => None,
            }
        };
        plights.iter().filter_map(|(name, plight)| Some(((*name).clone(), measure(name, *plight)?))).collect()
    }
}

//! When a restarted or rebuilt catalog has heard enough of a segment to end it, or to list it.
//!
//! Nobody ends a segment on less evidence than a take-over needs. A log node doesn't know a segment's other members, so
//! any node may be one, until three have shown its records. A segment is *settled* if no possible member is silent, or:
//!
//! - members that still have their handles meet every quorum;
//! - it is unlisted, one machine is silent, and no other has restarted since the catalog last heard of it; or
//! - one machine is silent and given up, and every other has the disk that it had. Where the catalog
//!   [requires zones](crate::zones), a whole zone counts as that machine.

use std::borrow::Cow;
use std::collections::BTreeSet;

use tidewell_core::{DiskId, Timestamp};
use tidewell_wire::awaited::{Awaited, Presence};
use tidewell_wire::fleet::{NodeInfo, NodeState, Role};
use tidewell_wire::row::{DoubtedStep, Member, Row, Segment, Unsettled};
use tidewell_wire::version::Version;

use super::{Holdings, Logged};
use crate::{Table, read, zones};

/// How the log nodes have answered the catalog.
#[derive(Clone)]
pub struct Canvass {
    /// Every node of the table.
    known: Vec<NodeInfo>,
    read: Vec<NodeInfo>,
    silent: Vec<NodeInfo>,
    given_up: Vec<NodeInfo>,
    /// Those whose disks are replaced, old or declared lost, as they were before that.
    lost: Vec<NodeInfo>,
    /// Those that are drained and down, and so weren't asked, or have come back on an old disk. Only a marked row misses them.
    drained: Vec<(NodeInfo, Absence)>,
    has_restarts: bool,

    /// Every `Switch` that the table lacks, or that a mark is in doubt about, led to a segment that commits only in two zones.
    requires_zones: bool,
    may_go_by_anchor: bool,
}

/// What an operator has said of a silent log node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Absence {
    Unexplained,
    GivenUp,
    Lost,
}

impl Canvass {
    /// `table` must be as it was before the catalog stopped. `stamp` gives that of a disk which was read, if it is known.
    pub fn new(
        table: &impl Table,
        read: Vec<NodeInfo>,
        stamp: impl Fn(DiskId) -> Option<Timestamp>,
        unread: &[(NodeInfo, Absence)],
    ) -> Self {
        let those = |absence: Absence| -> Vec<_> {
            unread.iter().filter(|(_, kind)| *kind == absence).map(|(node, _)| node.clone()).collect()
        };
        let known: Vec<_> = read::nodes(table).into_iter().map(|record| record.state).collect();
        let logs = || known.iter().filter(|node| node.info.role == Role::Log && !node.is_retired());
        let asked = || read.iter().chain(unread.iter().map(|(node, _)| node));
        let is_excused = |node: &NodeState| read::has_left(table, node);
        let in_use = logs().filter(|node| !is_excused(node));
        let is_old = |disk| stamp(disk).is_some_and(|stamp| stamp < read::stamp(table, disk));
        let is_changed = |old: &NodeInfo| asked().all(|node| node.disk != old.disk) || is_old(old.disk);
        let drained = logs().filter(|node| is_excused(node)).filter_map(|node| {
            let old = &node.info;
            if is_old(old.disk) {
                return Some((old.clone(), Absence::Lost));
            }
            let is_unasked = asked().all(|node| node.name != old.name && node.disk != old.disk);
            is_unasked.then(|| (old.clone(), Absence::Unexplained))
        });
        Self {
            silent: [those(Absence::Unexplained), those(Absence::GivenUp)].concat(),
            given_up: those(Absence::GivenUp),
            lost: in_use
                .map(|node| node.info.clone())
                .filter(is_changed)
                .chain(those(Absence::Lost))
                .collect(),
            drained: drained.collect(),
            has_restarts: read
                .iter()
                .any(|node| known.iter().all(|old| old.info.incarnation != node.incarnation)),

            requires_zones: false,
            may_go_by_anchor: false,
            read,
            known: known.into_iter().map(|node| node.info).collect(),
        }
    }

    /// Lets a whole zone be given up. A rebuild doesn't, since its table may be of any age.
    #[must_use]
    pub fn heed_zones(self, table: &impl Table) -> Self {
        Self {
            requires_zones: zones::rule(table).is_some(),
            may_go_by_anchor: read::version(table).is_some_and(|it| it.in_use >= Version::RELEASE_0_4),
            ..self
        }
    }

    /// Takes in what an operator has said of the drained nodes that weren't asked.
    #[must_use]
    pub fn explain_drained(mut self, explain: impl Fn(&NodeInfo) -> Absence) -> Self {
        for (node, absence) in self.drained.iter_mut().filter(|(_, it)| *it == Absence::Unexplained) {
            *absence = explain(node);
        }
        self
    }

    /// For a row that an earlier fence has marked. Any node may have restarted since, and any of its disks have been replaced.
    /// A drain moves nothing of such a row, so it excuses no node.
    fn since_mark(&self, row: &Row) -> Cow<'_, Self> {
        let Some(mark) = &row.extras.unsettled else { return Cow::Borrowed(self) };
        let mut since = Self { has_restarts: true, ..self.clone() };
        let is_marked = |node: &NodeInfo| mark.disks.iter().any(|(_, disk)| *disk == node.disk);
        for (node, absence) in self.drained.iter().filter(|(node, _)| is_marked(node)) {
            let those = if *absence == Absence::Lost { &mut since.lost } else { &mut since.silent };
            those.push(node.clone());
            since.given_up.extend((*absence == Absence::GivenUp).then(|| node.clone()));
        }
        let replaced = mark.disks.iter().filter(|(_, disk)| since.nodes().all(|node| node.disk != *disk));
        let as_it_was = |(name, disk): &(_, DiskId)| {
            let node = self.known.iter().chain(self.nodes()).find(|node| node.name == *name)?;
            Some(NodeInfo { disk: *disk, ..node.clone() })
        };
        let lost = replaced.filter_map(as_it_was).chain(since.lost.iter().cloned()).collect();
        Cow::Owned(Self { lost, ..since })
    }

    fn nodes(&self) -> impl Iterator<Item = &NodeInfo> {
        self.silent.iter().chain(&self.lost).chain(&self.read)
    }

    /// Who takes the seats of a settled segment that no holder has, in order. Those that may have had its records come
    /// first, so that a take-over misses them. It can do without only one, so a zone that is given up gets one seat.
    pub fn stand_ins(&self) -> Vec<NodeInfo> {
        let mut seated = BTreeSet::new();
        let mut nodes = Vec::from_iter(self.nodes().filter(|node| seated.insert(&node.name)).cloned());
        if self.lacks_only_one_zone() {
            nodes.sort_by_key(|node| self.given_up.iter().skip(1).any(|it| it == node));
        }
        nodes
    }

    /// Whether every commit of an unlisted segment is also on a node that answers from the disk that it had.
    fn lacks_only_one_zone(&self) -> bool {
        let zones = BTreeSet::from_iter(self.silent.iter().chain(&self.lost).map(|node| &node.zone));
        self.requires_zones && zones.len() == 1 && !zones.contains(&None)
    }

    fn unsound_machines(&self) -> usize {
        self.silent.iter().chain(&self.lost).map(|node| &node.machine).collect::<BTreeSet<_>>().len()
    }

    fn wait_for<'a>(&self, nodes: impl Iterator<Item = &'a NodeInfo>, can_give_up: bool) -> Option<Awaited> {
        let presence = |node| if self.given_up.contains(node) { Presence::GivenUp } else { Presence::Silent };
        Awaited::among(nodes.map(|node| (&node.name, presence(node))), can_give_up)
    }

    fn awaited_by_unlisted(&self, logged: &Logged) -> Option<Awaited> {
        let members = logged.members().count();
        let handles = match members {
            0 => logged.copies.iter().filter(|(_, copy)| copy.handle.is_some()).count(),
            _ => logged.members().filter(|(_, copy)| copy.handle.is_some()).count(),
        };
        let lacks_only_one = self.unsound_machines() <= 1;
        let is_known = handles >= 2 || lacks_only_one && !self.has_restarts;
        // A take-over can miss only those that get a seat.
        let seats_all = members + self.silent.len() - self.given_up.len() <= 3;
        if members >= 3 || is_known && seats_all {
            return None;
        }
        self.wait_for(self.silent.iter(), is_known || lacks_only_one || self.lacks_only_one_zone())
    }

    fn awaited_by_open(&self, row: &Row, held: &Holdings) -> Option<Awaited> {
        if held.has_trusted_quorum(row) {
            return None;
        }
        let has = |nodes: &[NodeInfo], member: &Member| nodes.iter().any(|node| node.disk == member.disk);
        Awaited::of_members(row, self.may_go_by_anchor, |member| match member {
            _ if has(&self.given_up, member) => Presence::GivenUp,
            _ if has(&self.silent, member) => Presence::Silent,
            _ if has(&self.read, member) && !has(&self.lost, member) => Presence::Sound,
            _ => Presence::Lost,
        })
    }

    fn silent_members(&self, row: &Row) -> impl Iterator<Item = &NodeInfo> {
        let members = row.open_segment().into_iter().flat_map(|open| &open.members);
        self.silent.iter().filter(move |node| members.clone().any(|member| member.disk == node.disk))
    }
}

/// What a restarted catalog does about a row.
pub enum Ruling {
    Keep,
    RollOver(Segment),
    Rebuild,
    Wait(Awaited),
}

impl Holdings {
    /// Unlisted segments must be sealed, and all of the database's if they [outrun](Self::outrun) the row.
    pub fn ruling(&self, row: &Row, canvass: &Canvass) -> Ruling {
        let canvass = &*canvass.since_mark(row);
        let outrun = self.outrun(row, |name| canvass.read.iter().any(|node| node.name == *name));
        // Two machines may hold commits of which the rest show nothing.
        let is_wary = canvass.unsound_machines() >= 2;
        let doubted = self.successors(row).filter(|logged| is_wary || outrun && logged.has_records());
        if let Some(awaited) = self.awaited(row, canvass, doubted, outrun) {
            return Ruling::Wait(awaited);
        }
        if !outrun {
            return Ruling::Keep;
        }
        if row.extras.unsettled.as_ref().is_some_and(|mark| mark.step == DoubtedStep::Wake) {
            // A wake writes nothing until it is recorded, so the catalog has forgotten that.
            return Ruling::Rebuild;
        }
        let Some(next) = self.unfinished_roll(row, &canvass.stand_ins()) else {
            let restarted = Canvass { has_restarts: true, ..canvass.clone() };
            let ruling = self.without_unlisted_handles(row).map(|held| held.ruling(row, &restarted));
            return ruling.filter(|it| matches!(it, Ruling::RollOver(_))).unwrap_or(Ruling::Rebuild);
        };
        let may_have_second_copy = canvass.silent_members(row).filter(|_| self.has_lone_copies(row, &next));
        match canvass.wait_for(may_have_second_copy, true) {
            Some(awaited) => Ruling::Wait(awaited),
            None => Ruling::RollOver(self.past_second_copies(row, next)),
        }
    }

    /// The mark by which a row can wait alone. It can't if the catalog has surely forgotten a whole term.
    pub fn mark(&self, row: &Row, canvass: &Canvass, awaited: Awaited) -> Option<Unsettled> {
        if let Some(mark) = &row.extras.unsettled {
            return Some(Unsettled { awaited, ..Unsettled::clone(mark) });
        }
        let is_listed = |id| row.segments.iter().any(|listed| listed.id == id);
        let (step, terms) = match (&row.owner, self.highest_term() > row.term) {
            _ if self.highest_term() > row.next_term() => return None,
            (Some(_), false) => (DoubtedStep::Switch, row.term..),
            (Some(_), true) => (DoubtedStep::Succession, row.term..),
            (None, true) => (DoubtedStep::Wake, row.term.next()..),
            (None, false) => return None,
        };
        let unlisted = self.0.iter().filter(|(id, logged)| terms.contains(&logged.term) && !is_listed(**id));
        Some(Unsettled {
            segments: unlisted.map(|(id, _)| *id).collect(),
            disks: canvass.nodes().map(|node| (node.name.clone(), node.disk)).collect(),
            awaited,
            step,
        })
    }

    /// Whom a rebuild must hear, before it works out the [chain](Self::chain) from the backup's row.
    pub fn awaited_by_rebuild(&self, row: &Row, canvass: &Canvass) -> Option<Awaited> {
        let may_leave = self.successors(row).any(|logged| logged.members().next().is_some());
        self.awaited(row, &canvass.since_mark(row), self.successors(row), may_leave)
    }

    fn awaited<'a>(
        &self,
        row: &Row,
        canvass: &Canvass,
        unlisted: impl Iterator<Item = &'a Logged>,
        may_leave_open: bool,
    ) -> Option<Awaited> {
        let of_open = canvass.awaited_by_open(row, self).filter(|_| may_leave_open);
        let mut marked = row.extras.unsettled.iter().flat_map(|mark| &mark.segments);
        let is_hidden = marked.any(|id| !self.0.contains_key(id));
        let of_hidden = is_hidden.then(|| canvass.awaited_by_unlisted(&Logged::default())).flatten();
        unlisted
            .filter_map(|logged| canvass.awaited_by_unlisted(logged))
            .chain(of_hidden)
            .chain(of_open)
            .reduce(Awaited::and)
    }

    /// The segments, even empty ones, to which a `Switch` that the row lacks may have led.
    fn successors<'a>(&'a self, row: &'a Row) -> impl Iterator<Item = &'a Logged> {
        let may_follow = |logged: &&Logged| match logged.has_records() {
            _ if logged.term != row.term => logged.term > row.term,
            true => logged.end() > row.position,
            false => row.owner.is_some(),
        };
        let unlisted = self.0.iter().filter(|(id, _)| row.segments.iter().all(|listed| listed.id != **id));
        unlisted.map(|(_, logged)| logged).filter(may_follow)
    }
}

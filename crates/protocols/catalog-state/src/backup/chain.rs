//! Works out a database's log from what the log nodes hold, when its row is out of date.
//!
//! Nodes also hold records that never committed: a replaced writer's tail, and copies in a segment that lost its race.
//! Three facts tell them apart.
//!
//! - A record at or below its segment's commit point is committed, and the segment's later records follow from it.
//! - A writer makes records only once it has every commit. So of two at one position, only the later term's can count.
//! - Terms never fall along the log, and a record whose term is not below its predecessor's follows from it.
//!
//! Those hold within a [`lineage`]. Records that an earlier rebuild missed count only until the database is written again.

mod rewinds;
mod settled;
mod strangers;
mod unlisted;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tidewell_core::{Handle, Incarnation, Position, SegmentId, Term, Timestamp};
use tidewell_wire::fleet::NodeInfo;
use tidewell_wire::rebuild::{HeldSegment, LEAP, Need, Stamp, lineage};
use tidewell_wire::row::{Member, Process, Row, Segment};

pub use self::settled::{Absence, Canvass, Ruling};

/// The last commit that the store has.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tip {
    pub position: Position,
    pub timestamp: Timestamp,
    pub term: Option<Term>,
    /// The latest that it can be of, which stands in for a term that isn't known.
    pub lineage: u64,
    /// An earlier rebuild couldn't vouch that this was the last. Otherwise, what that rebuild left out never committed.
    pub is_doubted: bool,
}

/// One segment, as all its holders together have it.
#[derive(Clone, Debug, Default)]
struct Logged {
    term: Term,
    commit: Position,
    copies: Vec<(NodeInfo, HeldSegment)>,
    stamps: BTreeMap<Position, Stamp>,
    /// The records that are held, but can't be replayed.
    struck: Vec<Stamp>,
}

impl Logged {
    fn held(&self) -> impl Iterator<Item = &RangeInclusive<Position>> {
        self.copies.iter().flat_map(|(_, copy)| &copy.held)
    }

    fn has_records(&self) -> bool {
        self.held().next().is_some()
    }

    /// The copies that were written to. Any other may be a spare's, which answered the `Open` too late.
    fn members(&self) -> impl Iterator<Item = &(NodeInfo, HeldSegment)> + Clone {
        self.copies
            .iter()
            .filter(|(_, it)| !it.held.is_empty() || !it.unreadable.is_empty() || it.commit > Position(0))
    }

    fn is_on_two(&self, position: Position) -> bool {
        self.held().filter(|held| held.contains(&position)).count() >= 2
    }

    /// Whether the record there may have been on two disks, of which one is damaged and the other too, or unread.
    /// One bad frame beside two sound copies that lack it was never committed.
    fn may_have_lost(&self, position: Position) -> bool {
        let damaged = self.copies.iter().filter(|(_, copy)| copy.unreadable.contains(&position)).count();
        damaged >= 2 || damaged == 1 && self.copies.len() < 3
    }

    /// Forgets the records from `first` to `last`.
    fn cut(&mut self, first: Position, last: Position) {
        self.stamps.retain(|at, _| !(first..=last).contains(at));
        for (_, copy) in &mut self.copies {
            let sides = copy.held.iter().flat_map(|held| {
                let after = Position(last.0.saturating_add(1));
                [*held.start()..=first.previous().min(*held.end()), after.max(*held.start())..=*held.end()]
            });
            copy.held = sides.filter(|side| !side.is_empty()).collect();
        }
    }

    /// The end of the unbroken run of records that starts here.
    fn run_from(&self, first: Position) -> Option<Position> {
        let end_of = |at| self.held().filter(|range| range.contains(&at)).map(|range| *range.end()).max();
        std::iter::successors(end_of(first), |end| end_of(end.next())).last()
    }
}

/// A stretch of the log, and the segment that has it.
#[derive(Clone, Copy, Debug)]
struct Link {
    id: SegmentId,
    first: Position,
    last: Position,
}

/// What the log nodes hold of one database.
#[derive(Clone, Debug, Default)]
pub struct Holdings(BTreeMap<SegmentId, Logged>);

/// How a row's segments must be, to lead from its head to the end of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chain {
    pub segments: Vec<Segment>,
    pub end: Position,
    /// The page count at `end`, if a segment that the row had open, or didn't have, ends there.
    pub page_count: Option<u32>,
    /// The log nodes know of commits up to here, or may, which don't follow on from `end`.
    pub lost_through: Option<Position>,
    /// The record after `end` is damaged, and may have been committed.
    pub ends_at_damage: bool,
}

impl Holdings {
    pub fn add(&mut self, node: &NodeInfo, copy: HeldSegment) {
        let logged = self.0.entry(copy.id).or_default();
        (logged.term, logged.commit) = (copy.term, logged.commit.max(copy.commit));
        logged.stamps.extend(copy.stamps.iter().map(|stamp| (stamp.position, *stamp)));
        logged.copies.push((node.clone(), copy));
    }

    /// Counts damaged ones too.
    pub fn has_records(&self) -> bool {
        let is_damaged = |logged: &Logged| logged.copies.iter().any(|(_, copy)| !copy.unreadable.is_empty());
        self.0.values().any(|logged| !logged.stamps.is_empty() || is_damaged(logged))
    }

    pub fn highest_term(&self) -> Term {
        self.0.values().map(|logged| logged.term).max().unwrap_or_default()
    }

    /// When the last record was made.
    pub fn last_time(&self) -> Timestamp {
        self.stamps().map(|stamp| stamp.timestamp).max().unwrap_or_default()
    }

    /// The highest term in which any record was made.
    pub fn last_written(&self) -> Term {
        self.stamps().map(|stamp| stamp.term).max().unwrap_or_default()
    }

    fn stamps(&self) -> impl Iterator<Item = &Stamp> {
        self.0.values().flat_map(|logged| logged.stamps.values())
    }

    /// A position from which the database has gone another way than it did in that lineage.
    pub fn fork_from(&self, earlier: u64) -> Option<Position> {
        let is_written = |logged: &&Logged| logged.stamps.values().any(|it| lineage(it.term.0) > earlier);
        self.0.values().filter(is_written).flat_map(Logged::held).map(|held| *held.start()).min()
    }

    /// What the records need of the store, each with the page count after it.
    pub fn needs(&self) -> BTreeSet<(Position, Need, u32)> {
        self.stamps().filter_map(|stamp| Some((stamp.position, stamp.need?, stamp.page_count))).collect()
    }

    /// Leaves out the record that has this need, which the store can't meet.
    pub fn strike(&mut self, position: Position, need: Need) {
        for logged in self.0.values_mut() {
            if let Some(&stamp) = logged.stamps.get(&position).filter(|stamp| stamp.need == Some(need)) {
                logged.struck.push(stamp);
                logged.cut(position, position);
            }
        }
    }

    /// Raises commit points to what the row and the store prove. A restarted node has forgotten the last that it heard.
    /// Also gives the tip its term, if a node still has that record.
    pub fn learn(&mut self, row: &Row, tip: &mut Tip) {
        let forks: Vec<_> = self.0.values().map(|logged| self.fork_from(lineage(logged.term.0))).collect();
        self.cut_at(forks);
        for segment in &row.segments {
            let logged = self.0.entry(segment.id).or_default();
            let proven = segment.end.unwrap_or(segment.first.previous().max(row.uploaded()));
            (logged.term, logged.commit) = (segment.term, logged.commit.max(proven));
        }
        for logged in self.0.values_mut() {
            let is_tip =
                |stamp: &Stamp| tip.term.map_or(stamp.timestamp == tip.timestamp, |t| t == stamp.term);
            if let Some(stamp) = logged.stamps.get(&tip.position).copied().filter(is_tip) {
                (logged.commit, tip.term) = (logged.commit.max(tip.position), Some(stamp.term));
            }
        }
        self.drop_rewound(*tip);
    }

    /// Forgets what the segments of terms before `term` have past `position`, since that never committed.
    pub fn drop_tails(&mut self, position: Position, term: Term) {
        let forks = self.0.values().map(|logged| (logged.term < term).then(|| position.next())).collect();
        self.cut_at(forks);
    }

    /// Ends each segment, in order, before its fork.
    fn cut_at(&mut self, forks: Vec<Option<Position>>) {
        for (logged, fork) in self.0.values_mut().zip(forks) {
            if let Some(fork) = fork {
                logged.cut(fork, Position(u64::MAX));
                logged.commit = logged.commit.min(fork.previous());
            }
        }
    }

    /// Whether the nodes hold what the row's closed segments have after `uploaded`, up to `last`.
    fn has_closed_segments(&self, row: &Row, uploaded: Position, last: Position) -> bool {
        row.segments.iter().all(|segment| {
            let (first, last) = (segment.first.max(uploaded.next()), segment.end.min(Some(last)));
            last < Some(first) || self.0[&segment.id].run_from(first) >= last
        })
    }

    /// Whether the row's own segments can't be followed to their end with only the members that were read.
    pub fn is_stranded(&self, row: &Row, tip: Tip, is_read: impl Fn(&Member) -> bool) -> bool {
        let lacks_two = |open: &Segment| open.members.iter().filter(|member| !is_read(member)).count() >= 2;
        let has_gap = |open: &Segment| {
            let (logged, first) = (&self.0[&open.id], open.first.max(tip.position.next()));
            logged.commit >= first && logged.run_from(first) < Some(logged.commit)
        };
        row.open_segment().is_some_and(|open| lacks_two(open) || has_gap(open))
            || !self.has_closed_segments(row, tip.position, row.position)
    }

    /// Whether the log leads as far from a head at `uploaded` as it does from the tip.
    pub fn bridges(&self, row: &Row, uploaded: Position, tip: Tip) -> bool {
        let end_from = |uploaded: Position| {
            let start = uploaded.max(row.position);
            self.walk(row, start, tip).last().map_or(start, |link| link.last)
        };
        self.has_closed_segments(row, uploaded, tip.position) && end_from(uploaded) >= end_from(tip.position)
    }

    /// The longest run of committed records that starts at `first`.
    fn committed_run(&self, among: &BTreeSet<SegmentId>, first: Position) -> Option<Link> {
        let run = |&id: &SegmentId| {
            let logged = &self.0[&id];
            Some(Link { id, first, last: logged.run_from(first)?.min(logged.commit) })
        };
        among.iter().filter_map(run).filter(|link| link.last >= first).max_by_key(|link| link.last)
    }

    /// Follows the log from after `end`, where a head or the row's last closed segment ends.
    fn walk(&self, row: &Row, mut end: Position, tip: Tip) -> Vec<Link> {
        let (mut among, open) = (self.later_than(row, end, tip), row.open_segment().map(|open| open.id));
        let mut links = Vec::<Link>::new();
        loop {
            let (first, current) = (end.next(), links.last().map(|link| link.id));
            let before = self.term_at(&links, tip);
            // It may have been acknowledged, though no node heard so.
            let in_doubt = || {
                let stamped =
                    among.iter().filter_map(|id| Some((id, &self.0[id], self.0[id].stamps.get(&first)?)));
                // If any of them follows on, so does the one with the highest term.
                let follows = |(_, logged, stamp): &(_, &Logged, &Stamp)| {
                    logged.commit >= end || before.is_some_and(|term| stamp.term >= term)
                };
                stamped.clone().find(follows)?;
                let (id, ..) = stamped.max_by_key(|&(id, logged, stamp)| {
                    let (is_current, is_open) = (current == Some(*id), open == Some(*id));
                    (stamp.term, is_current, logged.is_on_two(first), logged.run_from(first), is_open)
                })?;
                (first > tip.position).then_some(Link { id: *id, first, last: first })
            };
            let Some(link) = self.committed_run(&among, first).or_else(in_doubt) else { return links };
            end = link.last;
            match links.last_mut() {
                Some(last) if last.id == link.id => last.last = end,
                _ => {
                    // A row lists a segment once.
                    current.inspect(|left| _ = among.remove(left));
                    links.push(link);
                }
            }
        }
    }

    /// The term of the record at which the links end, or else of the tip.
    fn term_at(&self, links: &[Link], tip: Tip) -> Option<Term> {
        links.last().map_or(tip.term, |link| Some(self.0[&link.id].stamps.get(&link.last)?.term))
    }

    /// The segments that the row lists as open, or that may have come after it was written.
    fn later_than(&self, row: &Row, end: Position, tip: Tip) -> BTreeSet<SegmentId> {
        let from_term = |least: Term| -> BTreeSet<_> {
            let recent = self.0.iter().filter(|(id, logged)| logged.term >= least && !is_closed(row, **id));
            recent.map(|(id, _)| *id).collect()
        };
        let later = from_term(first_open_term(row));
        let written =
            end > tip.position || later.iter().any(|id| self.0[id].stamps.keys().any(|at| *at > end));
        let least = tip.term.unwrap_or(Term(tip.lineage * LEAP));
        // An earlier rebuild may have missed some, and the database has had no commit since.
        if tip.is_doubted && !written && lineage(row.term.0) > lineage(least.0) {
            from_term(least)
        } else {
            later
        }
    }

    /// Call [`Self::learn`] first. `uploaded` is the position of the head that the row is to have. A segment that only
    /// one or two nodes have takes its other members from `log_nodes`, in that order.
    pub fn chain(&self, row: &Row, uploaded: Position, tip: Tip, log_nodes: &[NodeInfo]) -> Chain {
        let (start, open) = (uploaded.max(row.position), row.open_segment());
        let among = self.later_than(row, start, tip);
        let links = self.walk(row, start, tip);
        let end = links.last().map_or(start, |link| link.last);
        let last_term = self.term_at(&links, tip);
        // A take-over has recovered the tail of any segment that the log leaves for a later term's.
        let writer = links.iter().map(|link| self.0[&link.id].term).max();
        let is_left =
            |id: &SegmentId| Some(self.0[id].term) < writer && links.iter().any(|link| link.id == *id);
        let was_missed = |id: &SegmentId| {
            let since = last_term.map_or(0, |term| lineage(term.0));
            tip.is_doubted
                && (since..lineage(row.term.0)).contains(&lineage(self.0[id].term.0))
                && !is_closed(row, *id)
        };
        let others = self.0.iter().filter(|(id, _)| (among.contains(id) || was_missed(id)) && !is_left(id));
        let ends_at_damage = others
            .clone()
            .any(|(_, logged)| Some(logged.term) >= last_term && logged.may_have_lost(end.next()));
        let beyond = others.flat_map(|(_, logged)| {
            let stamps = logged.stamps.values().chain(&logged.struck);
            let may_count = stamps.filter(|stamp| Some(stamp.term) >= last_term);
            may_count.map(|stamp| stamp.position).chain([logged.commit])
        });
        let mut chain = Chain {
            segments: row.segments.clone(),
            end,
            page_count: None,
            lost_through: beyond.max().filter(|beyond| *beyond > end),
            ends_at_damage,
        };

        // A take-over recovers the row's own segment, and waits for members that haven't answered here.
        let is_last = |open: &Segment| {
            let follows = self.0[&open.id].commit >= tip.position || tip.term.is_some_and(|t| t <= open.term);
            follows && links.iter().all(|link| link.id == open.id)
        };
        if open.is_some_and(is_last) {
            return chain;
        }
        chain.segments.retain(|segment| segment.end.is_some());
        chain.segments.extend(links.iter().map(|link| self.segment(*link, log_nodes)));
        if let (Some(link), Some(segment)) = (links.last(), chain.segments.last_mut()) {
            let logged = &self.0[&link.id];
            chain.page_count = logged.stamps.get(&end).map(|stamp| stamp.page_count);
            // Records in doubt may have one copy, so a take-over commits them before anyone reads them.
            if logged.commit < end && segment.copies.is_empty() && log_nodes.len() >= segment.members.len() {
                segment.end = None;
            }
        }
        chain
    }

    fn segment(&self, Link { id, first, last }: Link, log_nodes: &[NodeInfo]) -> Segment {
        let logged @ Logged { term, .. } = &self.0[&id];
        let holders = logged.members().map(|(node, copy)| (node, Some(copy)));
        let others =
            log_nodes.iter().filter(|node| logged.members().all(|(holder, _)| holder.name != node.name));
        let member = |(node, copy): (&NodeInfo, Option<&HeldSegment>)| {
            let held = copy.iter().flat_map(|copy| &copy.held);
            let is_whole = held.clone().any(|range| range.contains(&first) && range.contains(&last));
            Member {
                node: node.name.clone(),
                handle: copy.and_then(|copy| copy.handle).unwrap_or(Handle(0)),
                disk: node.disk,
                // Under another process's name, the copy counts as lost and is repaired.
                incarnation: if is_whole { node.incarnation } else { Incarnation(0) },
            }
        };
        let mut members = holders.clone().chain(others.map(|node| (node, None))).cycle().map(member);
        let further = holders.skip(3).map(member);
        Segment {
            id,
            term: *term,
            first,
            end: Some(last),
            members: std::array::from_fn(|_| members.next().expect("a link has a holder")),
            copies: further.map(|it| Process { node: it.node, incarnation: it.incarnation }).collect(),
        }
    }
}

/// No segment of an earlier term can commit past the row's position.
pub(super) fn first_open_term(row: &Row) -> Term {
    row.open_segment().map_or(row.term.next(), |open| open.term)
}

fn is_closed(row: &Row, id: SegmentId) -> bool {
    row.segments.iter().any(|listed| listed.id == id && listed.end.is_some())
}

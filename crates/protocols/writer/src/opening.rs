//! Opens a new segment on three log nodes, on three machines.
//!
//! It asks the best three, and then spares whenever one is slow. The first three to answer are the members. A node
//! whose disk is stalled, or has been filled by something else, says so, and is taken only if no other will do.
//! Speed never costs the segment a [zone](crate::zones), unless a whole zone is silent for a second.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewell_core::{DatabaseId, NodeName, Position, SegmentId, Term};
use tidewell_wire::fleet::NodeInfo;
use tidewell_wire::log::{Reply, Request};
use tidewell_wire::row::{Member, Segment};

use crate::machine::{Context, backoff};
use crate::patience::SILENT_AFTER;
use crate::replication::Replication;
use crate::zones;

const SPARE_AFTER: Duration = Duration::from_millis(20);
/// For this many rounds of asking, a cramped node is passed over.
const CHOOSY_ROUNDS: u32 = 3;
/// A segment with two of them may never commit, so a spare that is far away is worth a longer wait.
const CHOOSY_ROUNDS_FOR_SECOND: u32 = 5;
/// Then it starts again, with a newer view of the fleet and a later first position.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);

pub struct Opening {
    pub id: SegmentId,
    pub first: Position,
    term: Term,
    request: Request,
    candidates: Vec<NodeInfo>,
    /// How many of the candidates have been asked.
    asked: usize,
    opened: Vec<Opened>,
    cramped: Vec<NodeName>,
    is_optional: bool,
    zones_needed: usize,
    rounds: u32,
    retry_at: Duration,
    began_at: Duration,
}

struct Opened {
    member: Member,
    machine: String,
    zone: Option<String>,
    allowance_bytes: u64,
    record_bytes_max: u64,
}

pub struct Plan {
    pub id: SegmentId,
    pub database: DatabaseId,
    pub term: Term,
    pub first: Position,
    pub recovering_to: Option<Position>,
    /// The present segment works, so no segment is better than one with a cramped node, or without a zone.
    pub is_optional: bool,
}

impl Opening {
    /// Gives `None` if the candidates aren't on three machines, or in enough zones.
    pub fn start(plan: Plan, candidates: Vec<NodeInfo>, cx: &mut Context<'_>) -> Option<Self> {
        let [a, b, c] = candidates.first_chunk()?;
        if a.machine == b.machine || a.machine == c.machine || b.machine == c.machine {
            return None;
        }
        let Plan { id, database, term, first, recovering_to, is_optional } = plan;
        let mut opening = Self {
            id,
            first,
            term,
            request: Request::Open { database, term, first, recovering_to },
            candidates,
            asked: 0,
            opened: Vec::new(),
            cramped: Vec::new(),
            is_optional,
            zones_needed: zones::needed(cx.fleet, |_| !is_optional),
            rounds: 0,
            retry_at: cx.now,
            began_at: cx.now,
        };
        if !zones::can_span(opening.candidates[..3].iter().map(|node| &node.zone), opening.zones_needed) {
            return None;
        }
        opening.tick(cx);
        Some(opening)
    }

    pub fn tick(&mut self, cx: &mut Context<'_>) {
        if self.retry_at > cx.now {
            return;
        }
        self.count_zones(cx);
        for _ in self.opened.len()..3 {
            self.add_spare();
        }
        for node in self.candidates[..self.asked].iter().filter(|node| self.has_seat_for(node)) {
            cx.send(&node.name, self.id, self.request.clone());
        }
        self.retry_at = cx.now + backoff(SPARE_AFTER, self.rounds, GIVE_UP_AFTER / 4);
        self.rounds += 1;
    }

    fn count_zones(&mut self, cx: &Context<'_>) {
        let is_late = self.began_at + SILENT_AFTER <= cx.now;
        let is_cramped = |zone: &String| {
            let mut nodes = self.candidates.iter().filter(|node| node.zone.as_ref() == Some(zone));
            nodes.all(|node| self.cramped.contains(&node.name))
        };
        self.zones_needed =
            zones::needed(cx.fleet, |zone| !self.is_optional && (is_late || is_cramped(zone)));
    }

    fn has_seat_for(&self, node: &NodeInfo) -> bool {
        self.opened.iter().all(|opened| opened.machine != node.machine)
            && zones::can_span(
                self.opened.iter().map(|opened| &opened.zone).chain([&node.zone]),
                self.zones_needed,
            )
    }

    /// Counts the best candidate that could still be a member among those that are asked.
    fn add_spare(&mut self) -> Option<NodeName> {
        let skipped = self.candidates[self.asked..].iter().position(|node| self.has_seat_for(node))?;
        self.candidates[self.asked..=self.asked + skipped].rotate_right(1);
        self.asked += 1;
        Some(self.candidates[self.asked - 1].name.clone())
    }

    pub fn deadline(&self) -> Duration {
        self.retry_at.min(self.began_at + GIVE_UP_AFTER)
    }

    pub fn is_cramped(&self, node: &NodeName) -> bool {
        self.cramped.contains(node)
    }

    pub fn has_run_out(&self, cx: &Context<'_>) -> bool {
        self.began_at + GIVE_UP_AFTER <= cx.now
    }

    /// Gives the segment once its third member has answered.
    pub fn hear(&mut self, from: &NodeName, reply: &Reply, cx: &mut Context<'_>) -> Option<Replication> {
        if matches!(reply, Reply::Cramped) && !self.cramped.contains(from) {
            self.cramped.push(from.clone());
            self.count_zones(cx);
            if let Some(spare) = self.add_spare() {
                cx.send(&spare, self.id, self.request.clone());
            }
        }
        let &Reply::Opened { handle, disk, incarnation, allowance_bytes, record_bytes_max } = reply else {
            return None;
        };
        let node = self.candidates.iter().find(|node| node.name == *from)?;
        let (machine, zone) = (node.machine.clone(), node.zone.clone());
        if !self.has_seat_for(node) || self.can_do_without(from) {
            return None;
        }
        let member = Member { node: from.clone(), handle, disk, incarnation };
        self.opened.push(Opened { member, machine, zone, allowance_bytes, record_bytes_max });
        let opened: &[Opened; 3] = self.opened.first_chunk()?;
        let members = opened.each_ref().map(|opened| opened.member.clone());
        self.release(&members, cx);
        let segment = Segment {
            id: self.id,
            term: self.term,
            first: self.first,
            end: None,
            members,
            copies: Vec::new(),
        };
        let record_bytes_max = opened.iter().map(|opened| opened.record_bytes_max).min()?;
        Some(Replication::new(
            segment,
            (self.zones_needed >= 2).then(|| zones::anchors(opened.each_ref().map(|opened| &opened.zone))),
            opened.each_ref().map(|opened| opened.allowance_bytes),
            record_bytes_max,
        ))
    }

    /// Whether there are nodes with room for all the seats that are left. If they don't answer, this one is asked again.
    fn can_do_without(&self, node: &NodeName) -> bool {
        let has_choice = || {
            let roomy =
                self.candidates.iter().filter(|it| !self.is_cramped(&it.name) && self.has_seat_for(it));
            let is_second = self.opened.iter().any(|it| self.is_cramped(&it.member.node));
            self.rounds <= if is_second { CHOOSY_ROUNDS_FOR_SECOND } else { CHOOSY_ROUNDS }
                && self.opened.len() + roomy.map(|it| &it.machine).collect::<BTreeSet<_>>().len() >= 3
        };
        self.cramped.contains(node) && (self.is_optional || has_choice())
    }

    /// Lets every node that was asked, except `members`, forget the segment.
    pub fn release(&self, members: &[Member], cx: &mut Context<'_>) {
        for node in &self.candidates[..self.asked] {
            if !members.iter().any(|member| member.node == node.name) {
                cx.send(&node.name, self.id, Request::Closed { end: None });
            }
        }
    }
}

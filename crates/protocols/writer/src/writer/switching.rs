//! How a writer comes by its segments, and gives the last one up.
//!
//! A wake, a roll-over and the end of a take-over are one procedure: open a segment, bring it up to date, and have
//! the catalog `Switch` to it. They differ in what came before: nothing, a segment that still works, or a sealed one.

use std::time::Duration;

use rand::RngExt;
use tidewell_core::{NodeName, SegmentId, Term};
use tidewell_wire::catalog::{Answer, Applied, CatalogError, Change, Command, Refusal, Switch};
use tidewell_wire::fleet::{NodeInfo, Role, roll_over_spread};
use tidewell_wire::row::Row;

use super::{End, Phase, Status, Writer};
use crate::audit::{Audit, Finding};
use crate::dropped::Dropped;
use crate::machine::{Asking, Context, Output, Parties, backoff};
use crate::opening::{Opening, Plan};
use crate::placement::{candidates, could_span_more_zones};
use crate::replication::Trouble;

/// Leaving a slow node loads the others, which can make them slow, so that happens rarely.
const SLOW_SPREAD: Duration = Duration::from_secs(10);
/// A segment that has left a zone, or failed to return to it, tries again after this long and a spread.
const ZONES_RETRY_AFTER: Duration = Duration::from_secs(4);
/// Writers leave a slow node, which then looks as if it had room for them.
const RETURN_AFTER: Duration = Duration::from_secs(600);

const FAILURES_PER_LOOK: u32 = 8;

impl Writer {
    /// Moves the change of segments, or the suspend, one step on.
    pub(super) fn steer(&mut self, cx: &mut Context<'_>) {
        // A suspend adds no commit, so it needn't wait for a silent holder. Nor for reads, which only that one could confirm.
        let is_quiet = self.audit.is_none() && self.nonce_confirmed == self.nonce_wanted;
        if self.witnessed == self.tail.end()
            && (is_quiet || self.is_audit_held_up())
            && !matches!(self.phase, Phase::Joint(_, Some(_)))
            && let Some((page_count, usage)) = self.suspend.take()
        {
            self.drop_next(cx);
            let change = Change::Suspend { replaces: self.replaces(), end: self.commit, page_count, usage };
            self.phase = Phase::Bequeathed(Switch { database: self.row.id, term: self.term, change }.into());
        }
        if let Some(Switch { term, change, .. }) = self.bequest().filter(|_| !self.has_heir).cloned() {
            self.phase = Phase::Closing(self.propose(term, change, Vec::new(), cx));
        }
        if self.zones_retry_at.take_if(|at| *at <= cx.now).is_some() {
            self.zones_tried = None;
        }
        if matches!(self.phase, Phase::Steady | Phase::Due(..)) {
            self.schedule(cx);
        }
        let is_stuck =
            || self.current.as_ref().is_none_or(|current| current.trouble(cx) == Some(Trouble::Stuck));
        match &mut self.phase {
            &mut Phase::Due(at, trouble) if at <= cx.now && self.turn.is_none() && !is_stuck() => {
                cx.out.push(Output::AskForTurn);
                self.phase = Phase::Queued(trouble);
            }
            &mut Phase::Due(at, trouble) if at <= cx.now => self.open(trouble, cx),
            Phase::Queued(_) if is_stuck() => self.open(Trouble::Stuck, cx),
            Phase::Opening(opening) if opening.has_run_out(cx) => self.start_again(cx),
            Phase::Opening(opening) => opening.tick(cx),
            Phase::Joint(_, None) if self.audit.is_some() => self.switch_if_whole(cx),
            Phase::Joint(next, None) => {
                // The `Switch` lets the old segment's members drop these, and its receipts then say nothing of them.
                let needed = if self.current.is_some() { self.witnessed } else { self.tail.end() };
                let has_caught_up = next.synced() >= needed.max(self.commit);
                if has_caught_up && next.witnessed() >= needed {
                    self.switch_if_whole(cx);
                } else if next.is_overdue(cx) || has_caught_up && !next.is_fit(cx) {
                    self.avoid = next.laggards(cx);
                    self.patience.gave_up();
                    self.start_again(cx);
                }
            }
            Phase::Joint(_, Some(asking)) | Phase::Closing(asking) => asking.tick(cx),
            Phase::New
            | Phase::Recovering(_)
            | Phase::Steady
            | Phase::Due(..)
            | Phase::Queued(_)
            | Phase::Bequeathed(_) => {}
        }
        if self.is_audit_held_up() || !matches!(self.phase, Phase::Opening(_) | Phase::Joint(..)) {
            self.turn = None;
        }
    }

    /// Sets or clears the time of the next roll-over.
    fn schedule(&mut self, cx: &Context<'_>) {
        let Some(current) = &self.current else { return };
        let crowded = self.zones_tried != Some(cx.fleet.version)
            && (matches!(self.phase, Phase::Due(_, Trouble::Crowded))
                || current.is_bound_late()
                || current.is_anchored() && !crate::zones::are_binding(cx.fleet)
                || could_span_more_zones(
                    cx.fleet,
                    &self.owner.process.node,
                    self.row.id,
                    &current.segment.members,
                ));
        if !crowded {
            self.zones_tried = Some(cx.fleet.version);
        }
        match (current.trouble(cx).or(crowded.then_some(Trouble::Crowded)), &self.phase) {
            (None, _) => self.phase = Phase::Steady,
            (Some(trouble), Phase::Due(_, known)) if trouble <= *known => {}
            (Some(trouble), _) => {
                let spread = match trouble {
                    Trouble::Crowded | Trouble::Slow => SLOW_SPREAD,
                    Trouble::Weak => {
                        let computes = cx.fleet.nodes.values().filter(|node| node.info.role == Role::Compute);
                        roll_over_spread(cx.machines * computes.filter(|node| node.alive).count() as u64)
                    }
                    Trouble::Stuck => Duration::ZERO,
                };
                self.phase = Phase::Due(cx.now + spread.mul_f32(self.rng.random()), trouble);
            }
        }
    }

    /// Begins a roll-over that takes load off one log node, and gives whether it has. If that fails, the segment stays.
    pub fn replace_member(&mut self, from: &NodeName, to: &NodeName, cx: &mut Context<'_>) -> bool {
        let (Status::Serving, Phase::Steady, Some(current)) = (&self.status, &self.phase, &self.current)
        else {
            return false;
        };
        let staying = current.segment.members.iter().map(|member| &member.node).filter(|node| *node != from);
        let working = |name| Some(cx.fleet.nodes.get(name).filter(|node| node.takes_work())?.info.clone());
        let members: Option<Vec<_>> = staying.chain([to]).map(working).collect();
        let (laggards, left_at) = &self.left_behind;
        let has_lagged = laggards.contains(to) && cx.now < *left_at + RETURN_AFTER;
        let Some(members) = members.filter(|members| members.len() == 3 && !has_lagged) else { return false };
        self.open_on(members, true, cx);
        self.advance(cx);
        matches!(self.phase, Phase::Opening(_))
    }

    fn open(&mut self, trouble: Trouble, cx: &mut Context<'_>) {
        let laggards = self.current.as_ref().map(|current| current.laggards(cx)).unwrap_or_default();
        let avoid = [std::mem::take(&mut self.avoid), laggards.clone()].concat();
        if trouble == Trouble::Slow {
            self.left_behind = (laggards, cx.now);
        }
        self.zones_tried = (trouble <= Trouble::Slow).then_some(cx.fleet.version);
        self.zones_retry_at = self.zones_tried.map(|_| cx.now + ZONES_RETRY_AFTER);
        // Nothing waits for a roll-over that only adds a zone, so it takes the best three or none.
        let (avoid, most) = if trouble == Trouble::Crowded { (Vec::new(), 3) } else { (avoid, usize::MAX) };
        let mut candidates = candidates(cx.fleet, &self.owner.process.node, self.row.id, &avoid);
        candidates.truncate(most);
        self.open_on(candidates, trouble == Trouble::Crowded, cx);
    }

    fn open_on(&mut self, candidates: Vec<NodeInfo>, is_optional: bool, cx: &mut Context<'_>) {
        // On a slow link the opening waits behind the records, so they may have been answered by its end.
        self.has_lost_patience = self.current.as_ref().is_some_and(|current| current.is_overdue(cx));
        let plan = Plan {
            id: SegmentId(self.rng.random()),
            database: self.row.id,
            term: self.term,
            first: self.commit.next(),
            recovering_to: (self.tail.end() > self.commit).then_some(self.tail.end()),
            is_optional,
        };
        match Opening::start(plan, candidates, cx) {
            Some(opening) => self.phase = Phase::Opening(opening.into()),
            None => self.start_again(cx),
        }
    }

    pub(super) fn start_again(&mut self, cx: &mut Context<'_>) {
        self.drop_next(cx);
        let pause = backoff(Duration::from_millis(20), self.failures, Duration::from_millis(500));
        self.failures += 1;
        // Log nodes forget the segments of a term that is over, and news of its end can be lost.
        if self.failures.is_multiple_of(FAILURES_PER_LOOK) {
            cx.out.push(Output::ReadRow { ticket: self.rng.random() });
        }
        self.phase = Phase::Due(cx.now + pause, Trouble::Stuck);
    }

    /// Gives up a segment that the row will never list.
    fn drop_next(&mut self, cx: &mut Context<'_>) {
        self.audit = None;
        match std::mem::replace(&mut self.phase, Phase::Steady) {
            Phase::Opening(opening) => opening.release(&[], cx),
            Phase::Joint(next, _) => {
                next.close(None, cx);
                self.dropped.add(&next.segment);
            }
            _ => {}
        }
    }

    fn is_waking(&self) -> bool {
        self.current.is_none() && !self.owner.taking_over
    }

    fn replaces(&self) -> SegmentId {
        let own = self.current.as_ref().map(|current| &current.segment);
        own.or(self.row.open_segment()).expect("only a waking row has no open segment").id
    }

    /// Proposes the `Switch`, but first has the old segment audited if a member that synced it has left it, or if records
    /// would commit above it while none is known to live. Later records wait for the survey.
    fn switch_if_whole(&mut self, cx: &mut Context<'_>) {
        let (Some(old), Phase::Joint(next, _)) = (&self.current, &self.phase) else { return self.switch(cx) };
        if self.audit.is_none() {
            let mut is_seen = false;
            for (holder, _) in old.holders_for(next).filter(|(_, has_left)| !has_left) {
                if next.segment.members.iter().any(|member| member.node == holder.node) {
                    let held = [old.segment.first..=next.segment.first.previous()];
                    self.survey.note(old.segment.id, &holder.node, &held, cx);
                    is_seen = true;
                }
            }
            if (is_seen || self.commit == self.tail.end())
                && !old.holders_for(next).any(|(_, has_left)| has_left)
            {
                return self.switch(cx);
            }
        }
        let audit = self.audit.get_or_insert_with(|| Audit::new(next.segment.id, cx.now).into());
        match audit.advance(old, next, &self.row, cx) {
            Some(Finding::Whole) => {
                self.audit = None;
                self.switch(cx);
            }
            Some(Finding::Short) => {
                // So the take-over's end is reported, even if no member was known to miss a commit.
                cx.out.push(Output::Receipt {
                    segment: old.segment.id,
                    commit: self.commit,
                    parties: Parties::of(&old.segment, self.row.page_server.as_ref()),
                });
                self.drop_next(cx);
                self.end(End::Fenced(Some(self.row.clone().into())));
            }
            None => {}
        }
    }

    fn switch(&mut self, cx: &mut Context<'_>) {
        let Phase::Joint(next, None) = std::mem::replace(&mut self.phase, Phase::Steady) else { return };
        let segment = next.segment.clone();
        let (term, change) = if self.is_waking() {
            let (owner, page_server) = (self.owner.clone(), self.page_server.clone());
            (self.row.term, Change::Wake { owner, segment, page_server })
        } else if let Some(end) = self.blind_end {
            (self.term, Change::Rewind { replaces: self.replaces(), segment, end })
        } else {
            (self.term, Change::Roll { replaces: self.replaces(), segment })
        };
        let asking = self.propose(term, change, next.anchor_names(), cx);
        self.phase = Phase::Joint(next, Some(asking));
    }

    fn propose(
        &mut self,
        term: Term,
        change: Change,
        anchors: Vec<NodeName>,
        cx: &mut Context<'_>,
    ) -> Box<Asking> {
        let switch = Switch { database: self.row.id, term, change }.into();

        let command = match self.inherited.take() {
            Some(suspend) => Command::HandOver { suspend, wake: switch, anchors },
            None if anchors.is_empty() => Command::Switch(switch),
            None => Command::AnchoredSwitch(switch, anchors),
        };
        Asking::start(self.rng.random(), Some(command), cx).into()
    }

    /// Learns a proposal's fate from the row, not from the verdict: an earlier copy of it may be what won.
    pub(super) fn applied(&mut self, ticket: u64, answer: Answer<Applied>, cx: &mut Context<'_>) {
        let waking = self.is_waking();
        let (Phase::Joint(_, Some(asking)) | Phase::Closing(asking)) = &mut self.phase else { return };
        if !asking.is(ticket) {
            return;
        }
        asking.retry_later(cx);
        match answer {
            Ok(Applied { row: None, .. }) => self.end(End::Fenced(None)),
            Ok(Applied { verdict: Err(refusal @ (Refusal::Quota(_) | Refusal::Damaged(_))), .. })
                if waking =>
            {
                self.drop_next(cx);
                self.end(End::Refused(refusal));
            }
            // It is in the trash.
            Ok(Applied { verdict: Err(Refusal::NotFound), row: Some(row) })
                if waking && row.term < self.term && !row.deleted =>
            {
                self.drop_next(cx);
                self.end(End::Fenced(None));
            }
            Ok(Applied { row: Some(row), verdict }) => {
                self.see(row.clone(), cx);
                // The row shows neither this proposal nor a successor, so the catalog has forgotten an earlier one.
                if verdict.is_err() && matches!(self.phase, Phase::Joint(_, Some(_)) | Phase::Closing(_)) {
                    self.end(End::Fenced(Some(row.into())));
                }
            }
            Err(error @ (CatalogError::Overloaded | CatalogError::Unavailable(_)))
                if waking && asking.is_first_attempt() =>
            {
                self.drop_next(cx);
                self.end(End::Overloaded(error.to_string()));
            }
            Err(_) => {}
        }
    }

    /// Any copy of the row is proof of what the catalog has recorded, however stale it is.
    pub(super) fn see(&mut self, row: Row, cx: &mut Context<'_>) {
        if row.id != self.row.id || row.version < self.row.version || (row.term < self.term && !row.deleted) {
            return;
        }
        let open = row.open_segment().map(|segment| segment.id);
        let mine =
            row.term == self.term && row.owner.as_ref().is_some_and(|owner| owner.claim == self.owner.claim);
        match std::mem::replace(&mut self.phase, Phase::Steady) {
            // A restarted catalog has left more to the old segment than this writer would tell its members to keep.
            Phase::Joint(next, _) if open == Some(next.segment.id) && row.position >= next.segment.first => {
                self.end(End::Fenced(Some(row.clone().into())));
            }
            Phase::Joint(next, Some(_)) if mine && open == Some(next.segment.id) => {
                let end = next.segment.first.previous();
                if let Some(old) = self.current.replace(*next) {
                    if self.has_lost_patience || old.is_overdue(cx) {
                        self.patience.gave_up();
                    }
                    old.close(Some(end), cx);
                } else {
                    // What a take-over has recovered is committed now, even if zones have begun to bind meanwhile.
                    self.count(cx);
                }
                (self.failures, self.blind_end, self.dropped) = (0, None, Dropped::default());
                if self.status == Status::Starting {
                    self.status = Status::Serving;
                }
            }
            // A head that is past a blind take-over's end refuses its `Switch` for good. The next one goes by that head.
            phase if mine && self.blind_end.is_none_or(|end| row.uploaded() <= end) => self.phase = phase,
            Phase::Bequeathed(_) | Phase::Closing(_) => {
                // Under a later term a take-over may have come first, and it needs the nodes to remember.
                let is_closed = |id| row.segments.iter().all(|it| it.id != id || it.end == Some(self.commit));
                if let Some(current) = self.current.as_ref().filter(|it| is_closed(it.segment.id)) {
                    current.close(Some(self.commit), cx);
                }
                self.end(End::Suspended);
            }
            phase => {
                let listed = |id| row.segments.iter().any(|segment| segment.id == id);
                if !matches!(&phase, Phase::Joint(next, _) if listed(next.segment.id)) {
                    self.phase = phase;
                    self.drop_next(cx);
                }
                self.end(End::Fenced(Some(row.clone().into())));
            }
        }
        self.row = row;
    }
}

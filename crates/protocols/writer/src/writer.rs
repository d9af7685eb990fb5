//! One term of one database's log, from its wake or take-over to its suspend or fencing.
//!
//! Here are its records, commit point and confirmations. `switching` changes its segments, and `hand_over` its compute.

mod hand_over;
mod switching;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tidewell_core::{NodeName, Position, SegmentId, Term};
use tidewell_wire::catalog::Switch;
use tidewell_wire::fleet::FleetVersion;
use tidewell_wire::log::Reply;
use tidewell_wire::row::{Member, Owner, Process, Row, Segment, Usage};

use crate::audit::Audit;
use crate::dropped::Dropped;
use crate::end::End;
use crate::machine::{Asking, Context, Input, Machine, Turn, earliest};
use crate::opening::Opening;
use crate::patience::{PATIENCE_LASTS, Patience};
use crate::recovery::{Recovered, Recovery};
use crate::replication::{Goal, Replication, Trouble};
use crate::survey::Survey;
use crate::tail::Tail;
use crate::zones;

/// The most that may be uncommitted, unless it is a single record.
const UNCOMMITTED_BYTES_MAX: u64 = 16 << 20;
/// The last commit point is announced once more after this much quiet, in case it was lost.
const REANNOUNCE_AFTER: Duration = Duration::from_secs(2);

pub struct Start {
    /// Fresh from the catalog. If it has an open segment the writer takes it over, and otherwise wakes it.
    pub row: Row,
    pub process: Process,
    /// Used if a waking row has none.
    pub page_server: NodeName,
    /// Must be random: segment ids come from it.
    pub seed: [u8; 32],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    Starting,
    Serving,
    Suspending,
    Ended(End),
}

pub struct Writer {
    /// The newest copy seen.
    row: Row,
    term: Term,
    owner: Owner,
    page_server: NodeName,
    rng: Xoshiro256PlusPlus,
    status: Status,
    phase: Phase,
    /// The open segment that the row lists, if it is this writer's.
    current: Option<Replication>,
    /// Of `current`, while it holds up a roll-over's `Switch`.
    audit: Option<Box<Audit>>,
    survey: Survey,
    turn: Option<Turn>,
    /// Where its take-over has ended the log, if that was blind.
    blind_end: Option<Position>,
    tail: Tail,
    commit: Position,
    witnessed: Position,
    /// Rounds of confirmation: the latest asked for, sent and completed.
    nonce_wanted: u64,
    nonce_sent: u64,
    nonce_confirmed: u64,
    /// The page count and usage for the `Switch` that suspends.
    suspend: Option<(u32, Usage)>,
    /// Another writer is to propose that `Switch`.
    has_heir: bool,
    /// The last writer's suspend, which this one's wake carries.
    inherited: Option<Box<Switch>>,
    /// The current segment had outlasted the writer's patience when its successor was opened.
    has_lost_patience: bool,
    /// Openings that have failed in a row, and the nodes that held up the last.
    failures: u32,
    avoid: Vec<NodeName>,
    /// The nodes that it last left for lagging, and when.
    left_behind: (Vec<NodeName>, Duration),
    dropped: Dropped,
    patience: Patience,
    /// Since when it has had nothing to commit.
    resting_since: Option<Duration>,
    /// The view of the fleet in which more zones were last out of reach, or were tried for.
    zones_tried: Option<FleetVersion>,
    /// When to try again in the same view, since a node that is slow for a while never changes it.
    zones_retry_at: Option<Duration>,
    reannounce_at: Option<Duration>,
}

enum Phase {
    New,
    Recovering(Box<Recovery>),
    Steady,
    /// Opens a segment at this time.
    Due(Duration, Trouble),
    /// The segment still commits, so its roll-over waits for a turn. It waits here, and not at the catalog, since a writer
    /// that has proposed can neither suspend nor roll over again.
    Queued(Trouble),
    Opening(Box<Opening>),
    /// The new segment is open. Until it is dropped or the `Switch` is decided, both segments must agree to every
    /// commit and confirmation. It is proposed once it holds everything that may have been acknowledged.
    Joint(Box<Replication>, Option<Box<Asking>>),
    /// It leaves this suspend for its heir to propose.
    Bequeathed(Box<Switch>),
    Closing(Box<Asking>),
}

impl Writer {
    /// Does nothing until its first [`Input::Tick`].
    pub fn new(start: Start) -> Self {
        let Start { row, process, page_server, seed } = start;
        let mut rng = Xoshiro256PlusPlus::from_seed(seed);
        let claim = rng.random();
        Self {
            term: row.next_term(),
            owner: Owner { process, claim, taking_over: row.open_segment().is_some() },
            page_server,
            rng,
            status: Status::Starting,
            phase: Phase::New,
            current: None,
            audit: None,
            survey: Survey::new(claim),
            turn: None,
            blind_end: None,
            tail: Tail::after(row.position),
            commit: row.position,
            witnessed: row.position,
            nonce_wanted: 0,
            nonce_sent: 0,
            nonce_confirmed: 0,
            suspend: None,
            has_heir: false,
            inherited: None,
            has_lost_patience: false,
            failures: 0,
            avoid: Vec::new(),
            left_behind: Default::default(),
            dropped: Dropped::default(),
            patience: Patience::default(),
            resting_since: None,
            zones_tried: None,
            zones_retry_at: None,
            reannounce_at: None,
            row,
        }
    }

    pub fn status(&self) -> &Status {
        &self.status
    }

    pub fn row(&self) -> &Row {
        &self.row
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn claim(&self) -> u64 {
        self.owner.claim
    }

    /// Every record up to here is on two disks, and every later term will have it.
    pub fn committed(&self) -> Position {
        self.commit
    }

    /// Every record up to here is committed, and a third disk knows of it. No answer may depend on a later one.
    pub fn witnessed(&self) -> Position {
        self.witnessed
    }

    /// A take-over can't tell which of its records were acknowledged.
    fn may_be_acknowledged(&self) -> Position {
        if self.current.is_some() { self.commit } else { self.tail.end() }
    }

    pub fn appended(&self) -> Position {
        self.tail.end()
    }

    /// The latest round from [`Writer::confirm`] that has completed.
    pub fn confirmed(&self) -> u64 {
        self.nonce_confirmed
    }

    pub fn record_bytes_max(&self) -> u64 {
        self.current.as_ref().map_or(0, |current| current.record_bytes_max)
    }

    pub fn allowance_bytes(&self) -> u64 {
        self.current.as_ref().map_or(0, Replication::allowance_bytes)
    }

    /// Whether it can't find an earlier commit, and so takes no new one.
    pub fn is_searching(&self) -> bool {
        !self.survey.has_passed(&self.row) || self.is_audit_held_up()
    }

    fn is_audit_held_up(&self) -> bool {
        self.audit.as_ref().is_some_and(|audit| audit.is_held_up())
    }

    /// Whether another `bytes` may be appended now.
    pub fn admits(&self, bytes: u64) -> bool {
        let total = self.tail.bytes_above(self.commit) + bytes;
        // Allowances grow while nothing is synced, and a small log must have room for a second copy of the tail.
        let uncommitted_max = UNCOMMITTED_BYTES_MAX.min(2 * self.record_bytes_max());
        self.status == Status::Serving
            && !self.is_searching()
            && total <= self.allowance_bytes().min(uncommitted_max.max(bytes))
    }

    /// Asks the log nodes for room. Repeat it while waiting, since it may be lost.
    pub fn want(&mut self, bytes: u64, cx: &mut Context<'_>) {
        if let Some(current) = &mut self.current {
            current.want(self.tail.bytes_above(self.commit) + bytes, cx);
            self.advance(cx);
        }
    }

    /// Queues the record at the next position, and sends it. Gives false, and does nothing, unless it is serving.
    #[must_use]
    pub fn append(&mut self, position: Position, record: Bytes, cx: &mut Context<'_>) -> bool {
        let is_queued = self.queue(position, record);
        if is_queued {
            self.send(cx);
        }
        is_queued
    }

    /// As [`Writer::append`], but the record leaves only with the next input, so that several can share a message.
    #[must_use]
    pub fn queue(&mut self, position: Position, record: Bytes) -> bool {
        if self.status != Status::Serving {
            return false;
        }
        assert_eq!(position, self.tail.end().next(), "records are appended in order");
        self.tail.push(record);
        true
    }

    /// Gives a round that completes only if no later term had begun to serve by now. `None` unless it is serving.
    pub fn confirm(&mut self, cx: &mut Context<'_>) -> Option<u64> {
        (self.status == Status::Serving).then(|| {
            self.nonce_wanted = self.nonce_sent + 1;
            self.advance(cx);
            self.nonce_wanted
        })
    }

    /// Whether a request that has arrived by now needs no round, if this writer comes to serve. The `Switch` that lets it
    /// has yet to be proposed, and takes effect only if there is no later term.
    pub fn start_will_confirm(&self) -> bool {
        self.status == Status::Starting && !matches!(self.phase, Phase::Joint(_, Some(_)))
    }

    /// Checks that the segment's members still hold their handles, and rolls over if one doesn't.
    pub fn probe(&mut self, cx: &mut Context<'_>) {
        self.confirm(cx);
    }

    /// Stops serving, lets the tail commit, and gives the database up.
    pub fn suspend(&mut self, page_count: u32, usage: Usage, cx: &mut Context<'_>) {
        if self.status == Status::Serving {
            self.status = Status::Suspending;
            self.suspend = Some((page_count, usage));
            self.advance(cx);
        } else if self.status == Status::Suspending && std::mem::take(&mut self.has_heir) {
            self.advance(cx);
        }
    }

    /// Whether a segment that a writer of `term` has opened will take no more commits, and will never be proposed.
    pub fn has_left(&self, term: Term, id: SegmentId) -> bool {
        let next = match &self.phase {
            Phase::Opening(opening) => Some(opening.id),
            Phase::Joint(next, _) => Some(next.segment.id),
            _ => None,
        };
        // Until it has a segment in the row, a rival may win its term.
        term == self.term
            && next != Some(id)
            && self.current.as_ref().is_some_and(|current| current.segment.id != id)
    }

    /// The log nodes that were sent commits which it can't find.
    pub fn awaited(&self) -> impl Iterator<Item = &NodeName> {
        let audited = self.current.iter().filter(|_| self.is_audit_held_up()).map(|current| &current.segment);
        let unseen = self
            .survey
            .unseen(&self.row)
            .filter(|_| self.status == Status::Serving && self.is_searching() && self.survey.is_held_up());
        let attested = matches!(&self.phase, Phase::Recovering(recovery) if recovery.lacks_a_commit());
        let taken_over = self.row.open_segment().filter(|_| attested);
        audited.chain(unseen).chain(taken_over).flat_map(Segment::holders)
    }

    /// What it waits for, in words for an operator.
    pub fn waiting_for(&self, cx: &Context<'_>) -> String {
        let holders: BTreeSet<_> = self.awaited().map(NodeName::as_str).collect();
        match &self.phase {
            Phase::Recovering(recovery) => recovery.waiting_for(cx),
            _ if !holders.is_empty() => format!(
                "earlier commits aren't uploaded, and no log node that answers has them. They were sent to {}: start any \
             that is down or, if its disk is lost for good, run `tidewell nodes retire NAME`",
                Vec::from_iter(holders).join(" and ")
            ),
            _ if self.witnessed < self.commit => {
                "a commit is on two log nodes, and waits for a third disk: a log node's, its compute's or its page server's"
                    .to_owned()
            }
            Phase::Due(..) | Phase::Opening(_) if zones::are_binding(cx.fleet) => {
                "three log nodes on three machines are needed, in at least two zones".to_owned()
            }
            Phase::Due(..) | Phase::Opening(_) => "three log nodes on three machines are needed".to_owned(),
            Phase::Joint(_, Some(_)) | Phase::Bequeathed(_) | Phase::Closing(_) => "the catalog isn't answering".to_owned(),
            Phase::New | Phase::Steady | Phase::Queued(_) | Phase::Joint(_, None) => {
                "the log nodes are slow or full".to_owned()
            }
        }
    }

    fn end(&mut self, end: End) {
        self.status = Status::Ended(end);
        self.phase = Phase::Steady;
        self.current = None;
        self.audit = None;
        self.reannounce_at = None;
        self.zones_retry_at = None;
        self.suspend = None;
    }

    fn recover(&mut self, input: Input, cx: &mut Context<'_>) {
        let Phase::Recovering(recovery) = &mut self.phase else { return };
        match recovery.step(input, cx) {
            Some(Ok(Recovered { row, committed, tail, is_blind, answers })) => {
                if let Some(old) = row.open_segment() {
                    for (member, answer) in old.members.iter().zip(answers) {
                        answer.inspect(|answer| self.survey.note(old.id, &member.node, &answer.held, cx));
                    }
                }
                self.blind_end = is_blind.then_some(tail.end());
                (self.row, self.commit, self.witnessed, self.tail) = (row, committed, committed, tail);
                self.phase = Phase::Due(cx.now, Trouble::Stuck);
            }
            Some(Err(end)) => self.end(end),
            None => {}
        }
    }

    fn hear(&mut self, from: &NodeName, segment: SegmentId, reply: &Reply, cx: &mut Context<'_>) {
        let (end, now) = (self.tail.end(), cx.now);
        self.survey.hear(from, segment, reply, cx);
        if let (Some(audit), Some(old), Phase::Joint(next, _)) = (&mut self.audit, &self.current, &self.phase)
            && old.segment.id == segment
            && old.holders_for(next).any(|(member, _)| member.node == *from)
        {
            audit.hear(from, reply);
        }
        if let Some(replication) =
            segments(&mut self.current, &mut self.phase).find(|it| it.segment.id == segment)
        {
            return replication.hear(from, reply, end, now, &mut self.patience);
        }
        if let Phase::Opening(opening) = &mut self.phase
            && opening.id == segment
            && let Some(next) = opening.hear(from, reply, cx)
        {
            // The tail would only join the same queues again, or others as long.
            let is_no_better = |current: &Replication| {
                let is_known = |new: &Member| {
                    current.segment.members.iter().any(|old| old.incarnation == new.incarnation)
                };
                current.is_fit(cx)
                    && !current.is_bound_late()
                    && (!current.is_anchored() || next.is_anchored())
                    && next.segment.members.iter().all(|new| is_known(new) || opening.is_cramped(&new.node))
            };
            if self.current.as_ref().is_some_and(is_no_better) {
                if self.has_lost_patience {
                    self.patience.gave_up();
                }
                return self.start_again(cx);
            }
            self.dropped.close_again(&next.segment, cx);
            self.phase = Phase::Joint(next.into(), None);
        }
    }

    /// The segments that must agree.
    fn segments(&mut self) -> impl Iterator<Item = &mut Replication> {
        segments(&mut self.current, &mut self.phase)
    }

    /// Acts on whatever has changed.
    fn advance(&mut self, cx: &mut Context<'_>) {
        self.current.iter_mut().for_each(|current| current.heed_zones(cx));
        self.count(cx);
        self.steer(cx);
        if self.may_append_again() {
            self.survey.advance(&self.row, cx);
        }
        self.send(cx);
    }

    fn may_append_again(&self) -> bool {
        matches!(self.status, Status::Starting | Status::Serving)
    }

    /// Sends each log node what it is due, and forgets the records that none needs.
    fn send(&mut self, cx: &mut Context<'_>) {
        if self.nonce_confirmed == self.nonce_sent {
            self.nonce_sent = self.nonce_wanted;
        }
        if self.commit == self.tail.end() {
            self.resting_since.get_or_insert(cx.now);
        } else if cx.is_due(self.resting_since.take().map(|since| since + PATIENCE_LASTS)) {
            self.patience = Patience::default();
        }
        let goal = Goal {
            tail: &self.tail,
            commit: self.commit,
            witnessed: self.witnessed,
            may_be_acknowledged: self.may_be_acknowledged(),
            nonce: self.nonce_sent,
            patience: self.patience,
            page_server: self.row.page_server.as_ref(),
        };
        let mut needless = self.commit;
        for replication in segments(&mut self.current, &mut self.phase) {
            if cx.is_due(self.reannounce_at) {
                replication.announce_again();
            }
            replication.pump(&goal, cx);
            needless = replication.delivered().map_or(needless, |delivered| delivered.min(needless));
        }
        self.reannounce_at.take_if(|at| *at <= cx.now);
        if let Phase::Opening(opening) = &self.phase {
            needless = needless.min(opening.first.previous());
        }
        self.tail.drop_through(needless);
    }

    /// Raises the commit point and the confirmed round to what every segment agrees to. Gives whether a quorum had more
    /// than was committed.
    fn count(&mut self, cx: &Context<'_>) -> bool {
        if self.current.is_none() {
            return false;
        }
        let synced = self.segments().map(|replication| replication.synced()).min().unwrap_or_default();
        let confirmed = self.segments().map(|replication| replication.confirmed()).min().unwrap_or_default();
        let has_more = synced > self.commit;
        if has_more
            && let Some(current) = &mut self.current
            && let commit = current.in_enough_zones(synced)
            && commit > self.commit
        {
            self.commit = commit;
            let sync_time = self.segments().map(|replication| replication.sync_time()).max();
            self.patience.committed(sync_time.unwrap_or_default());
            self.reannounce_at = Some(cx.now + REANNOUNCE_AFTER);
        }
        if self.witnessed < self.commit {
            let commit = self.commit;
            let witnessed = self.segments().map(|it| it.witnessed()).fold(commit, Position::min);
            self.witnessed = self.witnessed.max(witnessed);
            self.reannounce_at = Some(cx.now + REANNOUNCE_AFTER);
        }
        self.nonce_confirmed = self.nonce_confirmed.max(confirmed.min(self.nonce_sent));
        has_more
    }
}

fn segments<'a>(
    current: &'a mut Option<Replication>,
    phase: &'a mut Phase,
) -> impl Iterator<Item = &'a mut Replication> {
    let next = if let Phase::Joint(next, _) = phase { Some(&mut **next) } else { None };
    current.iter_mut().chain(next)
}

impl Machine for Writer {
    fn step(&mut self, input: Input, cx: &mut Context<'_>) {
        if matches!(self.status, Status::Ended(_)) {
            return;
        }
        match (&self.phase, input) {
            (Phase::New, _) if self.row.deleted => self.end(End::Fenced(Some(self.row.clone().into()))),
            (Phase::New, _) if self.owner.taking_over => {
                let first_ticket = self.rng.random::<u64>() >> 1;
                let recovery = Recovery::start(self.row.clone(), self.owner.clone(), first_ticket, cx);
                self.phase = Phase::Recovering(recovery.into());
            }
            (Phase::New, _) => self.phase = Phase::Due(cx.now, Trouble::Stuck),
            (Phase::Recovering(_), Input::Row(row)) if row.term > self.term => self.see(*row, cx),
            (Phase::Recovering(_), input) => self.recover(input, cx),
            // Two of a commit's three acknowledgements decide nothing, and one look for trouble is enough.
            (Phase::Steady, Input::Log { from, segment, reply: reply @ Reply::Synced { .. } })
                if self.status == Status::Serving =>
            {
                self.hear(&from, segment, &reply, cx);
                if self.count(cx) {
                    self.steer(cx);
                }
                return self.send(cx);
            }
            (_, Input::Log { from, segment, reply }) => self.hear(&from, segment, &reply, cx),
            (_, Input::LinkDown(node)) => {
                let now = cx.now;
                self.segments().for_each(|replication| replication.link_down(&node, now));
                if self.current.as_ref().is_some_and(|current| current.segment.holders().any(|n| *n == node))
                {
                    self.probe(cx);
                }
            }
            (_, Input::Witnessed { segment, commit }) => self
                .segments()
                .filter(|it| it.segment.id == segment)
                .for_each(|it| it.witnessing.hear(commit)),
            (_, Input::Applied { ticket, answer }) => self.applied(ticket, answer, cx),
            (_, Input::Row(row)) => self.see(*row, cx),
            (_, Input::Read { ticket, answer: Ok(Some(row)) }) => {
                self.audit.iter_mut().for_each(|audit| audit.row_read(ticket));
                self.survey.row_read(ticket);
                self.see(row, cx);
            }
            (_, Input::Read { answer: Ok(None), .. }) => self.end(End::Fenced(None)),
            (&Phase::Queued(trouble), Input::Turn(turn)) => {
                (self.phase, self.turn) = (Phase::Due(cx.now, trouble), Some(turn))
            }
            (
                _,
                Input::Tick
                | Input::Turn(_)
                | Input::Read { .. }
                | Input::Followed { .. }
                | Input::Attested(_),
            ) => {}
        }
        self.advance(cx);
    }

    fn deadline(&self) -> Option<Duration> {
        let phase = match &self.phase {
            Phase::New => Some(Duration::ZERO),
            Phase::Recovering(recovery) => recovery.deadline(),
            Phase::Steady | Phase::Queued(_) | Phase::Bequeathed(_) => None,
            Phase::Due(at, _) => Some(*at),
            Phase::Opening(opening) => Some(opening.deadline()),
            Phase::Joint(next, asking) => {
                earliest([next.deadline(), asking.as_ref().and_then(|a| a.deadline())])
            }
            Phase::Closing(asking) => asking.deadline(),
        };
        earliest([
            phase,
            self.current.as_ref().and_then(Replication::deadline),
            self.audit.as_ref().map(|audit| audit.deadline()),
            self.survey.deadline().filter(|_| self.may_append_again()),
            self.reannounce_at,
            self.zones_retry_at,
        ])
    }
}

//! The first half of a take-over: raise the term, seal the open segment, decide where the log ends, and fetch the
//! records that may or may not have committed. The writer then commits them all, in a segment of its own.
//!
//! Restarted log nodes can't tell whether their disks have gone back, so a take-over that trusts neither two members nor
//! the anchor is *blind*, and ends in a rewind.
//!
//! That makes the page server drop what it has, so it is asked first. If it has records
//! that the log may lack, the take-over waits for its upload and decides again. Otherwise it goes on, and
//! the catalog records its end for the computes that have receipts.
//!
//! Before it does without a member that is given up, it asks for those receipts. One past the log's end shows that the
//! member is needed.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{Generation, NodeName, Position, Term};
use tidewell_wire::awaited::{Awaited, Presence};
use tidewell_wire::catalog::Command;
use tidewell_wire::log::{ReadFollowed, Reply, Request, SealAnswer, Until};
use tidewell_wire::row::{Member, Owner, Row, Segment};
use tidewell_wire::version::Version;

use crate::end::End;
use crate::machine::{Asking, Context, Input, Output, backoff};
use crate::tail::Tail;
use crate::zones;

const RESEAL_AFTER: Duration = Duration::from_millis(50);
const RESEALS_PER_LOOK: u32 = 8;
const FETCH_TIME: Duration = Duration::from_millis(300);
const FETCH_TIME_MAX: Duration = Duration::from_secs(30);
const FETCH_BYTES_MAX: u32 = 4 << 20;
const CONSULT_TIME: Duration = Duration::from_secs(1);
const UPLOAD_WAIT: Duration = Duration::from_millis(500);

pub struct Recovery {
    row: Row,
    owner: Owner,
    /// The term that this take-over makes.
    term: Term,
    /// Numbers catalog requests and seals, so that a late answer can't pass for a fresh one.
    round: u64,
    /// Fetches that got no answer in time. Each gives the next twice as long, whatever the round.
    late_fetches: u32,
    /// The page server's last word of how far it has followed the log.
    followed: Option<(Generation, Position)>,
    /// It has waited for the page server to upload what the log nodes may lack.
    has_awaited_upload: bool,
    has_reported_loss: bool,
    /// The highest receipt for the open segment, once the witnesses have been asked.
    attested: Option<Position>,
    stage: Stage,
}

enum Stage {
    Raising(Box<Asking>),
    Sealing(Sealing),
    Rereading(Answers, Box<Asking>),
    Canvassing(Answers),
    /// Each of these two lasts until that time.
    Consulting(Answers, Ends, Duration),
    AwaitingUpload(Duration),
    Fetching(Fetching),
}

/// In the order of the segment's members.
pub type Answers = [Option<SealAnswer>; 3];

#[derive(Clone, Copy)]
struct Ends {
    /// Everything up to here is known to be committed.
    committed: Position,
    /// Anything up to here may be.
    end: Position,
    /// The store and the log nodes are known to have everything up to here.
    held: Position,
}

struct Sealing {
    answers: Answers,
    /// Two answers showed a gap, which only a third can decide.
    needs_all: bool,
    /// A commit that has a receipt, and that only a member which is given up can have.
    lacks: Option<Position>,
    retry_at: Duration,
    retries: u32,
}

struct Fetching {
    answers: Answers,
    committed: Position,
    end: Position,
    tail: Tail,
    /// How many holders of the next record have been tried.
    tried: usize,
    is_unanswered: bool,
    give_up_at: Duration,
}

pub struct Recovered {
    pub row: Row,
    /// Everything up to here was committed. The old segment closes here.
    pub committed: Position,
    /// The records above that.
    pub tail: Tail,
    /// A quorum gave no trusted answer, so there may have been later commits.
    pub is_blind: bool,
    pub answers: Answers,
}

type Outcome = Option<Result<Recovered, End>>;

impl Recovery {
    pub fn start(row: Row, owner: Owner, first_ticket: u64, cx: &mut Context<'_>) -> Self {
        let command = Command::RaiseTerm { database: row.id, term: row.term, owner: owner.clone() };
        let stage = Stage::Raising(Asking::start(first_ticket, Some(command), cx).into());
        let (late_fetches, followed, has_awaited_upload, has_reported_loss) = Default::default();
        let (term, round) = (row.next_term(), first_ticket);
        Self {
            term,
            row,
            owner,
            round,
            late_fetches,
            followed,
            has_awaited_upload,
            has_reported_loss,
            attested: None,
            stage,
        }
    }

    pub fn step(&mut self, input: Input, cx: &mut Context<'_>) -> Outcome {
        match (&mut self.stage, input) {
            (Stage::Raising(asking), Input::Applied { ticket, answer }) if asking.is(ticket) => {
                match answer {
                    Ok(applied) => {
                        if !self.is_mine(applied.row.as_ref()) {
                            return Some(Err(End::Fenced(applied.row.map(Box::new))));
                        }
                        self.row = applied.row?;
                        self.seal(false, cx);
                    }
                    Err(_) => asking.retry_later(cx),
                }
            }
            (
                Stage::Sealing(sealing),
                Input::Log { from, segment, reply: Reply::Sealed { nonce, answer } },
            ) if nonce == self.round && segment == open(&self.row).id => {
                sealing.answers[index_of(&self.row, &from)?] = Some(answer);
            }
            (Stage::Sealing(_), Input::Read { answer: Ok(row), .. })
                if row.as_ref().is_none_or(|row| row.term > self.term) =>
            {
                return Some(Err(End::Fenced(row.map(Box::new))));
            }
            (Stage::Sealing(_), Input::Read { answer: Ok(Some(row)), .. }) => self.see(row, cx),
            (Stage::Sealing(_), Input::Row(row)) => self.see(*row, cx),
            (Stage::Rereading(answers, asking), Input::Read { ticket, answer }) if asking.is(ticket) => {
                match answer {
                    Ok(row) => {
                        let answers = std::mem::take(answers);
                        if !self.is_mine(row.as_ref()) {
                            return Some(Err(End::Fenced(row.map(Box::new))));
                        }
                        self.row = row?;
                        self.decide(answers, cx);
                    }
                    Err(_) => asking.retry_later(cx),
                }
            }
            (Stage::Canvassing(answers), Input::Attested(commit)) => {
                let answers = std::mem::take(answers);
                self.attested = Some(commit);
                self.decide(answers, cx);
            }
            (Stage::Consulting(.., until), Input::Followed { ticket, position }) if ticket == self.round => {
                self.followed = position.map(|position| (self.row.generation, position)).or(self.followed);
                *until = cx.now;
            }
            (
                Stage::Fetching(fetching),
                Input::Log { segment, reply: Reply::Records { from, records, .. }, .. },
            ) if segment == open(&self.row).id && from == fetching.tail.end().next() => {
                fetching.take(records, cx.now);
            }
            _ => {}
        }
        self.advance(cx)
    }

    fn advance(&mut self, cx: &mut Context<'_>) -> Outcome {
        let segment = self.row.open_segment();
        match &mut self.stage {
            Stage::Raising(asking) | Stage::Rereading(_, asking) => asking.tick(cx),
            Stage::Sealing(sealing) if sealing.obstacle(&self.row, cx).is_none() => {
                // The row is read after the answers, so that its uploaded position covers whatever they had trimmed.
                self.round += 1;
                let answers = std::mem::take(&mut sealing.answers);
                self.stage = Stage::Rereading(answers, Asking::start(self.round, None, cx).into());
            }
            Stage::Sealing(sealing) => sealing.tick(segment?, self.round, cx),
            Stage::Consulting(answers, ends, until) if *until <= cx.now => {
                let (answers, ends) = (std::mem::take(answers), *ends);
                self.conclude(answers, ends, cx);
                return self.advance(cx);
            }
            Stage::AwaitingUpload(until) if *until <= cx.now => self.seal(false, cx),
            Stage::Canvassing(_) | Stage::Consulting(..) | Stage::AwaitingUpload(_) => {}
            Stage::Fetching(fetching) if fetching.tail.end() == fetching.end => {
                let tail = std::mem::replace(&mut fetching.tail, Tail::after(fetching.end));
                let (committed, is_blind) = (fetching.committed, is_blind(&self.row, &fetching.answers));
                let answers = std::mem::take(&mut fetching.answers);
                return Some(Ok(Recovered { row: self.row.clone(), committed, tail, is_blind, answers }));
            }
            Stage::Fetching(fetching) => {
                let is_due = fetching.give_up_at <= cx.now;
                self.late_fetches += u32::from(is_due && fetching.is_unanswered);
                if is_due && !fetching.ask(segment?, self.late_fetches, cx) {
                    self.seal(false, cx);
                    return self.advance(cx);
                }
            }
        }
        None
    }

    fn is_mine(&self, row: Option<&Row>) -> bool {
        row.is_some_and(|row| {
            row.term == self.term && row.owner.as_ref() == Some(&self.owner) && row.open_segment().is_some()
        })
    }

    /// A newer row may show that an operator has forsaken the disks that it waits for.
    fn see(&mut self, row: Row, cx: &Context<'_>) {
        if row.version > self.row.version && self.is_mine(Some(&row)) {
            if is_forsaken(&row) && !is_forsaken(&self.row) {
                // A disk may have been put back since its node answered.
                self.seal(false, cx);
            }
            self.row = row;
        }
    }

    fn seal(&mut self, needs_all: bool, cx: &Context<'_>) {
        self.round += 1;
        self.stage = Stage::Sealing(Sealing {
            answers: Answers::default(),
            needs_all,
            lacks: None,
            retry_at: cx.now,
            retries: 0,
        });
    }

    /// Finds C, up to which everything is known to be committed, and E, up to which anything may be.
    fn decide(&mut self, answers: Answers, cx: &mut Context<'_>) {
        let start = open(&self.row).first.previous().max(self.row.uploaded());
        let ranges = || answers.iter().flatten().flat_map(|answer| &answer.held);
        let held = run_after(start, ranges());
        let mut known = answers.iter().flatten().map(|answer| answer.commit).fold(start, Position::max);
        if is_forsaken(&self.row) {
            // Their loss is accepted already, so commits that nobody has needn't stop the database again.
            known = known.min(held);
        }
        let committed = synced_on_quorum(&self.row, &answers, known, cx);
        let end = run_after(committed, ranges());
        let gap = ranges().any(|range| *range.start() > end);
        let needs_all = gap || is_blind(&self.row, &answers);
        if needs_all && awaited(&self.row, &answers, true, cx).is_some() {
            return self.seal(gap, cx);
        }
        if needs_all && awaited(&self.row, &answers, false, cx).is_some() {
            let Some(attested) = self.attested else {
                cx.out.push(Output::AskWitnesses(open(&self.row).id));
                self.stage = Stage::Canvassing(answers);
                return;
            };
            if attested > end {
                self.stage = Stage::Sealing(Sealing {
                    answers,
                    needs_all: gap,
                    lacks: Some(attested),
                    retry_at: cx.now,
                    retries: 0,
                });
                return;
            }
        }
        let doubted = self.row.segments.iter().find(|it| it.end.is_some() && !is_vouched_for(it, cx));
        let held = doubted.map_or(held, |doubted| doubted.first.previous().max(self.row.uploaded()));
        let ends = Ends { committed, end, held };
        let Some(to) = self.row.page_server.clone().filter(|_| is_blind(&self.row, &answers)) else {
            return self.conclude(answers, ends, cx);
        };
        let Row { id: database, generation, .. } = self.row;
        let question = ReadFollowed { database, term: self.term, generation, end: held };
        cx.out.push(Output::AskPageServer { ticket: self.round, to, question });
        self.stage = Stage::Consulting(answers, ends, cx.now + CONSULT_TIME);
    }

    /// The row's page server has records past `end`.
    fn is_followed_past(&self, end: Position) -> bool {
        self.followed
            .is_some_and(|(generation, position)| generation == self.row.generation && position > end)
    }

    fn conclude(&mut self, answers: Answers, Ends { committed, end, held }: Ends, cx: &mut Context<'_>) {
        self.has_awaited_upload = self.is_followed_past(held);
        if self.has_awaited_upload {
            if self.is_followed_past(end) && !std::mem::replace(&mut self.has_reported_loss, true) {
                let nodes = untrusted(open(&self.row), &answers);
                cx.out.push(Output::Doubt { position: end.next(), nodes });
            }
            self.stage = Stage::AwaitingUpload(cx.now + UPLOAD_WAIT);
            return;
        }
        if let Some(nodes) = may_have_lost(&self.row, &answers, end.next(), cx) {
            cx.out.push(Output::Doubt { position: end.next(), nodes });
        }
        let tail = Tail::after(committed);
        self.stage = Stage::Fetching(Fetching {
            answers,
            committed,
            end,
            tail,
            tried: 0,
            is_unanswered: false,
            give_up_at: cx.now,
        });
    }

    pub fn deadline(&self) -> Option<Duration> {
        match &self.stage {
            Stage::Raising(asking) | Stage::Rereading(_, asking) => asking.deadline(),
            Stage::Sealing(sealing) => Some(sealing.retry_at),
            Stage::Canvassing(_) => None,
            Stage::Consulting(.., until) | Stage::AwaitingUpload(until) => Some(*until),
            Stage::Fetching(fetching) => Some(fetching.give_up_at),
        }
    }

    /// Whether it waits for a member although that is given up.
    pub fn lacks_a_commit(&self) -> bool {
        matches!(&self.stage, Stage::Sealing(sealing) if sealing.lacks.is_some())
    }

    /// What it waits for, in words for an operator.
    pub fn waiting_for(&self, cx: &Context<'_>) -> String {
        match &self.stage {
            _ if self.has_reported_loss && self.is_followed_past(self.row.uploaded()) => {
                "its log nodes have lost commits, and the take-over waits for the page server to upload them"
                    .to_owned()
            }
            _ if self.has_awaited_upload && self.is_followed_past(self.row.uploaded()) => {
                "its log nodes may have lost commits, and the take-over waits for them to be uploaded or copied"
                    .to_owned()
            }
            Stage::Consulting(..) | Stage::AwaitingUpload(_) => {
                "the take-over waits for the page server".to_owned()
            }
            Stage::Raising(_) | Stage::Rereading(..) => "the take-over waits for the catalog".to_owned(),
            Stage::Sealing(sealing) => sealing.obstacle(&self.row, cx).unwrap_or_default(),
            Stage::Canvassing(_) => "the take-over asks other nodes for their receipts".to_owned(),
            Stage::Fetching(_) => "the take-over is fetching the log's last records".to_owned(),
        }
    }
}

fn open(row: &Row) -> &Segment {
    row.open_segment().expect("a row that is being taken over has an open segment")
}

fn index_of(row: &Row, node: &NodeName) -> Option<usize> {
    open(row).members.iter().position(|member| member.node == *node)
}

fn untrusted(segment: &Segment, answers: &Answers) -> Vec<NodeName> {
    let members = segment.members.iter().zip(answers);
    let doubted = members.filter(|(_, answer)| !answer.as_ref().is_some_and(|it| it.trusted));
    doubted.map(|(member, _)| member.node.clone()).collect()
}

fn answer_of<'a>(row: &Row, answers: &'a Answers, member: &Member) -> Option<&'a SealAnswer> {
    answers[index_of(row, &member.node)?].as_ref()
}

fn is_blind(row: &Row, answers: &Answers) -> bool {
    !row.meets_every_quorum(|member| answer_of(row, answers, member).is_some_and(|answer| answer.trusted))
}

fn is_forsaken(row: &Row) -> bool {
    row.extras.forsaken == Some(open(row).id)
}

/// Whether a closed segment's commits are all with processes that took them: any two members', or one further copy's.
fn is_vouched_for(segment: &Segment, cx: &Context<'_>) -> bool {
    let lives =
        |node, process| cx.fleet.nodes.get(node).is_some_and(|it| it.alive && it.info.incarnation == process);
    segment.members.iter().filter(|member| lives(&member.node, member.incarnation)).count() >= 2
        || segment.copies.iter().any(|copy| lives(&copy.node, copy.incarnation))
}

/// The end of the unbroken run of positions after `start` that the ranges hold between them.
pub fn run_after<'a>(
    start: Position,
    ranges: impl Iterator<Item = &'a RangeInclusive<Position>>,
) -> Position {
    let mut ranges: Vec<_> = ranges.collect();
    ranges.sort_by_key(|range| range.start());
    ranges
        .into_iter()
        .fold(start, |end, range| if *range.start() <= end.next() { end.max(*range.end()) } else { end })
}

pub fn is_retired(member: &Member, cx: &Context<'_>) -> bool {
    cx.fleet.nodes.get(&member.node).is_some_and(|node| node.retired_disks.contains(&member.disk))
}

/// Whether the member's own disk is out of the take-over's reach for good.
fn is_gone(member: &Member, answer: Option<&SealAnswer>, cx: &Context<'_>) -> bool {
    answer.map_or(is_retired(member, cx), |answer| answer.disk != member.disk)
}

/// The silent members that must still answer. `may_give_up` is false where it is known that none can be spared.
fn awaited(row: &Row, answers: &Answers, may_give_up: bool, cx: &Context<'_>) -> Option<Awaited> {
    let is_given_up = |member: &Member| {
        row.has_given_up(member) && !cx.fleet.nodes.get(&member.node).is_some_and(|node| node.alive)
    };
    Awaited::of_members(row, (cx.may_use)(Version::RELEASE_0_4), |member| {
        match answer_of(row, answers, member) {
            answer if is_retired(member, cx) || is_gone(member, answer, cx) => Presence::Lost,
            Some(_) => Presence::Sound,
            None if may_give_up && is_given_up(member) => Presence::GivenUp,
            None => Presence::Silent,
        }
    })
}

/// The end of the unbroken run after `known` whose records a quorum has synced, each to its own disk. Those are
/// as safe as any commit, so they needn't be written again, for which there may be no room.
fn synced_on_quorum(row: &Row, answers: &Answers, known: Position, cx: &Context<'_>) -> Position {
    let has_synced = |member: &Member, position| {
        let own = answer_of(row, answers, member)
            .filter(|answer| answer.disk == member.disk && !is_retired(member, cx));
        own.is_some_and(|answer| answer.synced.iter().any(|range| range.contains(&position)))
    };
    // The row has no anchor for a segment that opened before zones bound. A new process can't tell yet whether they do.
    let may_bind = cx.fleet.nodes.is_empty() || zones::are_binding(cx.fleet);
    let is_spread = |position| {
        !may_bind
            || zones::are_in_two(
                cx.fleet,
                open(row).members.iter().filter(|member| has_synced(member, position)),
            )
    };
    let mut end = known;
    while row.is_quorum(|member| has_synced(member, end.next())) && is_spread(end.next()) {
        end = end.next();
    }
    end
}

/// The members that may have acknowledged a record that none now holds, if they are enough to have committed it.
///
/// A frame that a crash tore looks like a damaged one, and one torn frame beside one lost disk loses nothing. So this is
/// a reason to report, and not to refuse. Bad frames with no header are left by most power cuts, and count only beside
/// better evidence.
fn may_have_lost(
    row: &Row,
    answers: &Answers,
    position: Position,
    cx: &Context<'_>,
) -> Option<Vec<NodeName>> {
    let (mut nodes, mut has_evidence) = (Vec::new(), false);
    for (member, answer) in open(row).members.iter().zip(answers.each_ref().map(Option::as_ref)) {
        let lost = is_gone(member, answer, cx) || answer.is_some_and(|it| it.unreadable.contains(&position));
        // A blind take-over lacks an answer only from a member that is retired or given up.
        if lost || answer.is_none_or(|answer| answer.has_nameless_damage) {
            nodes.push(member.node.clone());
        }
        has_evidence |= lost;
    }
    (has_evidence && is_blind(row, answers) && row.is_quorum(|member| nodes.contains(&member.node)))
        .then_some(nodes)
}

impl Sealing {
    fn tick(&mut self, segment: &Segment, nonce: u64, cx: &mut Context<'_>) {
        if self.retry_at > cx.now {
            return;
        }
        // A node that answered from another disk is asked again, since its own disk may be put back.
        for (member, answer) in segment.members.iter().zip(&self.answers) {
            if answer.as_ref().is_none_or(|answer| answer.disk != member.disk) {
                cx.send(&member.node, segment.id, Request::Seal { handle: member.handle, nonce });
            }
        }
        self.retry_at = cx.now + backoff(RESEAL_AFTER, self.retries, Duration::from_millis(500));
        self.retries += 1;
        // A later take-over may have ended the wait, and news of it can be lost.
        if self.retries.is_multiple_of(RESEALS_PER_LOOK) {
            cx.out.push(Output::ReadRow { ticket: nonce });
        }
    }

    /// Why the answers so far might miss a committed record, if they might.
    fn obstacle(&self, row: &Row, cx: &Context<'_>) -> Option<String> {
        let members = || open(row).members.iter().zip(&self.answers);
        let names = |which: &dyn Fn(&Member, Option<&SealAnswer>) -> bool| -> Vec<&str> {
            members().filter(|(m, answer)| which(m, answer.as_ref())).map(|(m, _)| m.node.as_str()).collect()
        };
        if !self.needs_all && !is_blind(row, &self.answers) {
            return None;
        }
        let gone = names(&|member, answer| is_gone(member, answer, cx));
        if gone.len() >= 2 && !is_forsaken(row) {
            let (gone, name) = (gone.join(" and "), &row.name);
            return Some(format!(
                "the disks of {gone} are changed or retired, so a commit may be missing: put one back or, to go on \
                 with what is left, run `tidewell db accept-loss {name}`"
            ));
        }
        if self.lacks > Some(row.uploaded()) {
            let whom = Awaited { can_give_up: false, ..awaited(row, &self.answers, false, cx)? }.advice();
            return Some(format!(
                "a receipt shows a commit that the other log nodes lack, so the take-over waits for {whom}"
            ));
        }
        let whom = awaited(row, &self.answers, true, cx)?.advice();
        let why = if self.needs_all { "a record is torn or damaged, so " } else { "" };
        Some(format!("{why}the take-over waits for {whom}"))
    }
}

impl Fetching {
    /// Asks the next holder of the next record. Gives false if there is none left.
    fn ask(&mut self, segment: &Segment, late_fetches: u32, cx: &mut Context<'_>) -> bool {
        let from = self.tail.end().next();
        let holds = |answer: &SealAnswer| answer.held.iter().any(|range| range.contains(&from));
        let holders = segment
            .members
            .iter()
            .zip(&self.answers)
            .filter(|(_, answer)| answer.as_ref().is_some_and(holds));
        // Twice around, since a large record takes longer than the first tries allow.
        let Some((member, _)) = holders.clone().chain(holders).nth(self.tried) else { return false };
        let read = Request::Read { from, until: Until::End(self.end), bytes_max: FETCH_BYTES_MAX, nonce: 0 };
        cx.send(&member.node, segment.id, read);
        self.give_up_at = cx.now + backoff(FETCH_TIME, late_fetches, FETCH_TIME_MAX);
        self.is_unanswered = true;
        self.tried += 1;
        true
    }

    fn take(&mut self, records: Vec<Bytes>, now: Duration) {
        for record in records.into_iter().take((self.end.0 - self.tail.end().0) as usize) {
            self.tail.push(record);
            self.tried = 0;
        }
        (self.give_up_at, self.is_unanswered) = (now, false);
    }
}

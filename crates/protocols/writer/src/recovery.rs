//! The first half of a take-over: raise the term, seal the open segment, decide where the log ends, and fetch the
//! records that may or may not have committed. The writer then commits them all, in a segment of its own.
//!
//! Restarted log nodes can't tell whether their disks have gone back, so the page server is then asked too. If it has
//! followed the log past that end, the take-over waits for its upload and decides again. Otherwise it goes on, and
//! has the computes compare that end with their receipts.

use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{Generation, NodeName, Position, Term};
use tidewell_wire::catalog::Command;
use tidewell_wire::log::{ReadFollowed, Reply, Request, SealAnswer, Until, UntrustedEnd};
use tidewell_wire::row::{Member, Owner, Row, Segment};

use crate::machine::{Asking, Context, Input, Output, backoff};
use crate::tail::Tail;
use crate::writer::End;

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
    has_reported_loss: bool,
    stage: Stage,
}

enum Stage {
    Raising(Box<Asking>),
    Sealing(Sealing),
    Rereading(Answers, Box<Asking>),
    /// Each of these two lasts until that time.
    Consulting(Answers, Ends, Duration),
    AwaitingUpload(Duration),
    Fetching(Fetching),
}

/// In the order of the segment's members.
type Answers = [Option<SealAnswer>; 3];

/// Everything up to the first is known to be committed, and anything up to the second may be.
type Ends = (Position, Position);

struct Sealing {
    answers: Answers,
    /// Two answers showed a gap, which only a third can decide.
    needs_all: bool,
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
}

type Outcome = Option<Result<Recovered, End>>;

impl Recovery {
    pub fn start(row: Row, owner: Owner, first_ticket: u64, cx: &mut Context<'_>) -> Self {
        let command = Command::RaiseTerm { database: row.id, term: row.term, owner: owner.clone() };
        let stage = Stage::Raising(Asking::start(first_ticket, Some(command), cx).into());
        let (late_fetches, followed, has_reported_loss) = Default::default();
        let (term, round) = (row.term.next(), first_ticket);
        Self { term, row, owner, round, late_fetches, followed, has_reported_loss, stage }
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
            Stage::Sealing(sealing) if sealing.obstacle(segment?, cx).is_none() => {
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
            Stage::Consulting(..) | Stage::AwaitingUpload(_) => {}
            Stage::Fetching(fetching) if fetching.tail.end() == fetching.end => {
                let tail = std::mem::replace(&mut fetching.tail, Tail::after(fetching.end));
                return Some(Ok(Recovered { row: self.row.clone(), committed: fetching.committed, tail }));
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

    fn seal(&mut self, needs_all: bool, cx: &Context<'_>) {
        self.round += 1;
        self.stage =
            Stage::Sealing(Sealing { answers: Answers::default(), needs_all, retry_at: cx.now, retries: 0 });
    }

    /// Finds C, up to which everything is known to be committed, and E, up to which anything may be.
    fn decide(&mut self, answers: Answers, cx: &mut Context<'_>) {
        let heard = answers.iter().flatten().map(|answer| answer.commit);
        let known = heard.fold(open(&self.row).first.previous().max(self.row.uploaded()), Position::max);
        let committed = synced_on_two(open(&self.row), &answers, known, cx);
        let mut held: Vec<_> = answers.iter().flatten().flat_map(|answer| &answer.held).collect();
        held.sort_by_key(|range| range.start());
        let mut end = committed;
        let mut gap = false;
        for range in held {
            gap |= *range.start() > end.next();
            if !gap {
                end = end.max(*range.end());
            }
        }
        // A retired disk can show nothing but the gap, as an empty one would.
        let mut members = open(&self.row).members.iter().zip(&answers);
        if gap && members.any(|(member, answer)| answer.is_none() && !is_retired(member, cx)) {
            return self.seal(true, cx);
        }
        let is_trusted = untrusted(open(&self.row), &answers).len() < 2;
        let Some(to) = self.row.page_server.clone().filter(|_| !is_trusted) else {
            return self.conclude(answers, (committed, end), cx);
        };
        let question =
            ReadFollowed { database: self.row.id, term: self.term, generation: self.row.generation, end };
        cx.out.push(Output::AskPageServer { ticket: self.round, to, question });
        self.stage = Stage::Consulting(answers, (committed, end), cx.now + CONSULT_TIME);
    }

    /// The row's page server has records past `end`, which only it can save.
    fn is_followed_past(&self, end: Position) -> bool {
        self.followed
            .is_some_and(|(generation, position)| generation == self.row.generation && position > end)
    }

    fn conclude(&mut self, answers: Answers, (committed, end): Ends, cx: &mut Context<'_>) {
        if self.is_followed_past(end) {
            if !std::mem::replace(&mut self.has_reported_loss, true) {
                let nodes = untrusted(open(&self.row), &answers);
                cx.out.push(Output::Doubt { position: end.next(), nodes });
            }
            self.stage = Stage::AwaitingUpload(cx.now + UPLOAD_WAIT);
            return;
        }
        if let Some(nodes) = may_have_lost(open(&self.row), &answers, end.next(), cx) {
            cx.out.push(Output::Doubt { position: end.next(), nodes });
        }
        let nodes = untrusted(open(&self.row), &answers);
        if nodes.len() >= 2 {
            let (database, segment) = (self.row.id, open(&self.row).id);
            cx.out.push(Output::UntrustedEnd(UntrustedEnd { database, segment, end, nodes }));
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
            Stage::Consulting(.., until) | Stage::AwaitingUpload(until) => Some(*until),
            Stage::Fetching(fetching) => Some(fetching.give_up_at),
        }
    }

    /// What it waits for, in words for an operator.
    pub fn waiting_for(&self, cx: &Context<'_>) -> String {
        match &self.stage {
            _ if self.has_reported_loss && self.is_followed_past(self.row.uploaded()) => {
                "its log nodes have lost commits, and the take-over waits for the page server to upload them"
                    .to_owned()
            }
            Stage::Consulting(..) | Stage::AwaitingUpload(_) => {
                "the take-over waits for the page server".to_owned()
            }
            Stage::Raising(_) | Stage::Rereading(..) => "the take-over waits for the catalog".to_owned(),
            Stage::Sealing(sealing) => sealing.obstacle(open(&self.row), cx).unwrap_or_default(),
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

pub fn is_retired(member: &Member, cx: &Context<'_>) -> bool {
    cx.fleet.nodes.get(&member.node).is_some_and(|node| node.retired_disks.contains(&member.disk))
}

/// Whether the member's own disk is out of the take-over's reach for good.
fn is_gone(member: &Member, answer: Option<&SealAnswer>, cx: &Context<'_>) -> bool {
    answer.map_or(is_retired(member, cx), |answer| answer.disk != member.disk)
}

/// The end of the unbroken run after `known` whose records two members have each synced to their own disks. Those are
/// as safe as any commit, so they needn't be written again, for which there may be no room.
fn synced_on_two(segment: &Segment, answers: &Answers, known: Position, cx: &Context<'_>) -> Position {
    let own =
        |(member, answer): &(&Member, &SealAnswer)| answer.disk == member.disk && !is_retired(member, cx);
    let answered =
        segment.members.iter().zip(answers).filter_map(|(member, it)| Some((member, it.as_ref()?)));
    let ranges: Vec<_> = answered.filter(own).flat_map(|(_, answer)| &answer.synced).collect();
    let mut end = known;
    while ranges.iter().filter(|range| range.contains(&end.next())).count() >= 2 {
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
    segment: &Segment,
    answers: &Answers,
    position: Position,
    cx: &Context<'_>,
) -> Option<Vec<NodeName>> {
    let (mut nodes, mut has_evidence) = (Vec::new(), false);
    for (member, answer) in segment.members.iter().zip(answers.each_ref().map(Option::as_ref)) {
        let lost = is_gone(member, answer, cx) || answer.is_some_and(|it| it.unreadable.contains(&position));
        if lost || answer.is_some_and(|answer| answer.has_nameless_damage) {
            nodes.push(member.node.clone());
        }
        has_evidence |= lost;
    }
    (has_evidence && nodes.len() >= 2).then_some(nodes)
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
    fn obstacle(&self, segment: &Segment, cx: &Context<'_>) -> Option<String> {
        let members = || segment.members.iter().zip(&self.answers);
        let names = |which: &dyn Fn(&Member, Option<&SealAnswer>) -> bool| -> Vec<&str> {
            members().filter(|(m, answer)| which(m, answer.as_ref())).map(|(m, _)| m.node.as_str()).collect()
        };
        let retired = |member: &Member| is_retired(member, cx);
        if !self.needs_all && names(&|_, answer| answer.is_some_and(|answer| answer.trusted)).len() >= 2 {
            return None;
        }
        let gone = names(&|member, answer| is_gone(member, answer, cx));
        if gone.len() >= 2 {
            let gone = gone.join(" and ");
            return Some(format!("the disks of {gone} are changed or retired, so a commit may be missing"));
        }
        let missing = names(&|member, answer| answer.is_none() && !retired(member));
        let (first, all) = (missing.first()?, missing.join(" and "));
        let why = if self.needs_all { "a record is torn or damaged, so " } else { "" };
        Some(format!(
            "{why}the take-over waits for {all}: start it again or, if its disk is lost for good, \
             run `tidewell nodes retire {first}`"
        ))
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

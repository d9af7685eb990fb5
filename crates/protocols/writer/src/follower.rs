//! Reads a database's committed records in order, for a page server or a replica.
//!
//! It reads only from segments that it has seen in the row, and only up to a segment's own commit point or closed
//! end. It asks one holder at a time, which waits for the next commit, and moves on from one that has nothing.
//! It asks only when its consumer wants more, so a slow consumer leaves records on the log nodes.
//!
//! It keeps to one history, and ends when the row shows another. If no holder of a closed segment gives the next record,
//! it [searches](crate::search) for it.

use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{NodeName, Position, SegmentId};
use tidewell_wire::catalog::Applied;
use tidewell_wire::log::{Reply, Request, Until};
use tidewell_wire::row::{Rewind, Row, Segment};

use crate::machine::{Asking, Context, Input, Machine, Output, backoff, earliest};
use crate::search::Search;

const READ_BYTES_MAX: u32 = 1 << 20;
/// How long a node waits for a commit. It doubles while the database is quiet.
const WAIT: Duration = Duration::from_secs(1);
const WAIT_MAX: Duration = Duration::from_secs(8);
/// The wait for a segment's first commit, where no client reads what is followed. Many wakes never make one.
const WAIT_FOR_FIRST: Duration = Duration::from_secs(40);
/// How long a node may take over a record that is known to be committed, before another is asked too.
const HEDGE_AFTER: Duration = Duration::from_millis(40);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// Reads that fail in a row before a search. A seal would stop the appends that a slow member has yet to get.
const MISSES_BEFORE_SEARCH: u32 = 15;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Followed {
    /// Consecutive committed records.
    Records { first: Position, records: Vec<Bytes> },
    /// The log no longer holds the next record. Everything up to here is in the store, and it goes on from there.
    Skipped { uploaded: Position },
    /// The row has begun another history, in which what was read so far may never have happened. Nothing follows.
    Rewound,
}

pub struct Follower {
    row: Row,
    next: Position,
    /// Someone knows this to be committed, and waits for it.
    wanted: Position,
    /// Clients read whatever it has got, so a node that hears nothing of the writer mustn't hold it up for long.
    is_replica: bool,
    /// The consumer is waiting for more.
    hungry: bool,
    ready: Option<Followed>,
    asked: Option<Asked>,
    /// Which holder to ask.
    turn: usize,
    nonce: u64,
    /// Waits in a row that saw no commit, and reads in a row that failed.
    quiet: u32,
    misses: u32,
    resume_at: Option<Duration>,
    rereading: Option<Asking>,
    search: Option<Search>,
    /// The position that the last search has found on no holder.
    missing: Option<Position>,
}

struct Asked {
    node: NodeName,
    segment: SegmentId,
    until: Until,
    at: Duration,
    give_up_at: Duration,
}

impl Follower {
    /// Follows from the record after `after`.
    pub fn new(row: Row, after: Position) -> Self {
        Self {
            next: after.next(),
            wanted: after,
            is_replica: false,
            hungry: false,
            ready: None,
            asked: None,
            turn: (row.id.0 >> 64) as usize % 3,
            nonce: 0,
            quiet: 0,
            misses: 0,
            resume_at: None,
            rereading: None,
            search: None,
            missing: None,
            row,
        }
    }

    /// The same for a read replica, which asks another node sooner.
    pub fn for_replica(row: Row, after: Position) -> Self {
        Self { is_replica: true, ..Self::new(row, after) }
    }

    /// The newest copy seen.
    pub fn row(&self) -> &Row {
        &self.row
    }

    pub fn is_ready(&self) -> bool {
        self.ready.is_some()
    }

    /// Takes what has arrived. If nothing has, it starts to fetch.
    pub fn take(&mut self, cx: &mut Context<'_>) -> Option<Followed> {
        self.hungry = true;
        self.advance(cx);
        if self.is_rewound() {
            return Some(Followed::Rewound);
        }
        self.ready.take().inspect(|_| self.hungry = false)
    }

    /// Says that `position` is committed and awaited, so that a silent node isn't waited for.
    pub fn want(&mut self, position: Position, cx: &mut Context<'_>) {
        if position >= self.next && self.wanted < self.next {
            if let Some(asked) = &mut self.asked {
                asked.give_up_at = asked.give_up_at.min(cx.now + HEDGE_AFTER);
            }
            (self.resume_at, self.misses) = (None, 0);
        }
        self.wanted = self.wanted.max(position);
        self.advance(cx);
    }

    /// Forgets what earlier searches have found, so that [`Self::lacks`] goes by a new one.
    pub fn look_again(&mut self, cx: &mut Context<'_>) {
        (self.missing, self.search, self.resume_at) = (None, None, None);
        self.advance(cx);
    }

    /// Whether no holder has this position. Gives nothing until it has read that, or a search has ended.
    pub fn lacks(&self, position: Position) -> Option<bool> {
        let is_missing = self.missing == Some(position);
        let has_passed = self.next > position || self.is_rewound();
        (is_missing || has_passed).then_some(!has_passed)
    }

    pub fn missing(&self) -> Option<Position> {
        self.missing
    }

    fn is_rewound(&self) -> bool {
        self.ready == Some(Followed::Rewound)
    }

    fn segment(&self) -> Option<&Segment> {
        let holds_next =
            |segment: &&Segment| segment.first <= self.next && segment.end.is_none_or(|end| self.next <= end);
        self.row.segments.iter().find(holds_next)
    }

    fn see(&mut self, row: Row, cx: &mut Context<'_>) {
        if row.id != self.row.id || row.version <= self.row.version {
            return;
        }
        if row.history() != self.row.history() {
            let is_new = |new: &Rewind| self.row.extras.rewind.is_none_or(|old| old.term < new.term);
            if let Some(Rewind { end, .. }) = row.extras.rewind.filter(is_new)
                && end.next() < self.next
            {
                let nodes =
                    self.row.segments.last().into_iter().flat_map(Segment::holders).cloned().collect();
                cx.out.push(Output::Doubt { position: end.next(), nodes });
            }
            (self.ready, self.asked, self.resume_at, self.rereading) =
                (Some(Followed::Rewound), None, None, None);
        }
        let before = self.segment().cloned();
        (self.row, self.search) = (row, None);
        if self.segment() != before.as_ref() {
            (self.asked, self.resume_at, self.misses, self.quiet) = (None, None, 0, 0);
        }
    }

    /// Any node's records will do, even those of one that was given up: all copies of a segment agree.
    fn receive(&mut self, segment: SegmentId, first: Position, mut records: Vec<Bytes>) -> bool {
        let Some(segment) = self.segment().filter(|current| current.id == segment && first == self.next)
        else {
            return false;
        };
        if let Some(end) = segment.end {
            records.truncate((end.0 + 1 - first.0) as usize);
        }
        if records.is_empty() || self.ready.is_some() {
            return false;
        }
        self.next = Position(first.0 + records.len() as u64);
        (self.ready, self.search) = (Some(Followed::Records { first, records }), None);
        (self.asked, self.resume_at, self.misses, self.quiet) = (None, None, 0, 0);
        true
    }

    /// Moves on from a node that gave nothing. Once all have failed, the row may know why.
    fn miss(&mut self, cx: &mut Context<'_>) {
        let Some(asked) = self.asked.take() else { return };
        self.turn += 1;
        if let Until::Committed { wait_ms } = asked.until
            && self.wanted < self.next
            && cx.now >= asked.at + Duration::from_millis(wait_ms.into()) / 2
        {
            self.quiet += 1;
            return;
        }
        self.misses += 1;
        if self.misses.is_multiple_of(3) {
            self.reread(cx);
            self.start_search(cx);
        }
    }

    /// Not for a replica, since the page server may have the record and go on to upload it.
    fn start_search(&mut self, cx: &mut Context<'_>) {
        let is_settled = self.row.extras.lost == Some(self.next) && self.missing == Some(self.next);
        if self.misses >= MISSES_BEFORE_SEARCH && !self.is_replica && !is_settled {
            self.nonce += 1;
            let closed = self.segment().filter(|segment| segment.end.is_some());
            self.search = closed.map(|segment| Search::start(segment, self.next, self.nonce, cx));
        }
    }

    fn reread(&mut self, cx: &mut Context<'_>) {
        self.resume_at = Some(cx.now + backoff(Duration::from_millis(5), self.misses / 3, PAUSE_MAX));
        if self.rereading.is_none() {
            self.nonce += 1;
            self.rereading = Some(Asking::start(self.nonce, None, cx));
        }
    }

    fn advance(&mut self, cx: &mut Context<'_>) {
        if let Some(rereading) = &mut self.rereading {
            rereading.tick(cx);
        }
        let is_alive = |node: &NodeName| cx.fleet.nodes.get(node).is_none_or(|node| node.alive);
        let any_alive = self.segment().is_some_and(|segment| segment.holders().any(is_alive));
        if self
            .asked
            .as_ref()
            .is_some_and(|asked| asked.give_up_at <= cx.now || (any_alive && !is_alive(&asked.node)))
        {
            self.miss(cx);
        }
        self.resume_at.take_if(|at| *at <= cx.now);
        if self.search.take_if(|search| search.conclude(&self.row, cx)).is_some() {
            self.missing = Some(self.next);
        }
        if !self.hungry || self.ready.is_some() || self.asked.is_some() || self.row.deleted {
            return;
        }
        let uploaded = self.row.uploaded();
        if self.next <= uploaded && (self.misses > 0 || self.segment().is_none()) {
            self.ready = Some(Followed::Skipped { uploaded });
            (self.next, self.misses, self.resume_at, self.search) = (uploaded.next(), 0, None, None);
        } else if self.resume_at.is_none() {
            self.ask(cx);
        }
    }

    fn ask(&mut self, cx: &mut Context<'_>) {
        let Some(segment) = self.segment() else {
            if self.wanted >= self.next {
                self.misses += 3;
                self.reread(cx);
            }
            return;
        };
        let alive = |node: &&NodeName| cx.fleet.nodes.get(*node).is_none_or(|node| node.alive);
        let mut holders: Vec<_> = segment.holders().filter(alive).collect();
        if holders.is_empty() {
            holders.extend(segment.holders());
        }
        let node = holders[self.turn % holders.len()].clone();
        let may_stay_empty = self.next == segment.first && self.row.segments.len() == 1;
        let wait = match may_stay_empty && !self.is_replica {
            true => WAIT_FOR_FIRST,
            false => backoff(WAIT, self.quiet, WAIT_MAX),
        };
        let until = segment.end.map_or(Until::Committed { wait_ms: wait.as_millis() as u32 }, Until::End);
        let patience = if segment.end.is_some() || self.wanted >= self.next {
            backoff(HEDGE_AFTER, self.misses, WAIT_MAX)
        } else {
            wait + WAIT
        };
        let segment = segment.id;
        self.nonce += 1;
        cx.send(
            &node,
            segment,
            Request::Read { from: self.next, until, bytes_max: READ_BYTES_MAX, nonce: self.nonce },
        );
        self.asked = Some(Asked { node, segment, until, at: cx.now, give_up_at: cx.now + patience });
    }
}

impl Machine for Follower {
    fn step(&mut self, input: Input, cx: &mut Context<'_>) {
        match input {
            Input::Log { segment, reply: Reply::Records { nonce, from, records }, .. } => {
                let awaited =
                    nonce == self.nonce && self.asked.as_ref().is_some_and(|asked| asked.segment == segment);
                if !self.receive(segment, from, records) && awaited {
                    self.miss(cx);
                }
            }
            Input::Log { from, reply: Reply::Sealed { nonce, answer }, .. } => {
                self.search.iter_mut().for_each(|search| search.hear(&from, nonce, &answer));
            }
            Input::LinkDown(node) if self.asked.as_ref().is_some_and(|asked| asked.node == node) => {
                self.miss(cx)
            }
            Input::Row(row) => self.see(*row, cx),
            Input::Applied { answer: Ok(Applied { row: Some(row), .. }), .. } => self.see(row, cx),
            Input::Read { ticket, answer }
                if self.rereading.as_ref().is_some_and(|asking| asking.is(ticket)) =>
            {
                self.rereading = None;
                if let Ok(Some(row)) = answer {
                    self.see(row, cx);
                }
            }
            _ => {}
        }
        self.advance(cx);
    }

    fn deadline(&self) -> Option<Duration> {
        earliest([self.asked.as_ref().map(|asked| asked.give_up_at), self.resume_at])
    }
}

//! What goes into a state machine, and what comes out.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use tidewell_core::{NodeName, Position, SegmentId};
use tidewell_wire::catalog::{Answer, Applied, Command};
use tidewell_wire::fleet::Fleet;
use tidewell_wire::log::{ReadFollowed, Reply, Request};
use tidewell_wire::row::{Row, Segment};
use tidewell_wire::version::Version;

pub trait Machine {
    fn step(&mut self, input: Input, cx: &mut Context<'_>);

    /// When it next wants [`Input::Tick`]. Ask again after every call.
    fn deadline(&self) -> Option<Duration>;
}

/// Leave to roll over as a precaution. It passes to another writer when it is dropped.
pub type Turn = Arc<dyn Debug + Send + Sync>;

#[derive(Clone, Debug)]
pub enum Input {
    /// Time has passed, or the fleet has changed. Also starts a new machine.
    Tick,
    Log {
        from: NodeName,
        segment: SegmentId,
        reply: Reply,
    },
    /// The connection to a log node broke, so messages may have been lost. Only a hint.
    LinkDown(NodeName),
    /// Answers [`Output::Propose`]. Every proposal must get an answer: `NotLeader` if its outcome is unknown.
    Applied {
        ticket: u64,
        answer: Answer<Applied>,
    },
    /// Answers [`Output::ReadRow`]. Every read must get an answer.
    Read {
        ticket: u64,
        answer: Answer<Option<Row>>,
    },
    /// Answers [`Output::AskPageServer`], which may also go unanswered.
    Followed {
        ticket: u64,
        position: Option<Position>,
    },
    /// A copy of the row, which may be stale.
    Row(Box<Row>),
    /// A witness has synced an [`Output::Receipt`], which may also go unanswered.
    Witnessed {
        segment: SegmentId,
        commit: Position,
    },
    /// Answers [`Output::AskWitnesses`] with the highest receipt, or position 0. Every such request must get an answer.
    Attested(Position),
    /// Answers [`Output::AskForTurn`]. Every such request must get an answer.
    Turn(Turn),
}

#[derive(Clone, Debug)]
pub enum Output {
    Log {
        to: NodeName,
        segment: SegmentId,
        request: Request,
    },
    Propose {
        ticket: u64,
        command: Command,
    },
    /// Reads the machine's row, linearizably.
    ReadRow {
        ticket: u64,
    },
    AskPageServer {
        ticket: u64,
        to: NodeName,
        question: ReadFollowed,
    },
    AskForTurn,
    /// Asks the computes and page servers that run for their receipts.
    AskWitnesses(SegmentId),
    /// A take-over has ended the log before `position`, though these nodes may have acknowledged that and then lost it.
    Doubt {
        position: Position,
        nodes: Vec<NodeName>,
    },
    /// The segment has commits up to here that one of its members misses. Have witnesses keep that on their
    /// disks. The first to sync it answers.
    Receipt {
        segment: SegmentId,
        commit: Position,
        parties: Box<Parties>,
    },
    /// All three members have synced the segment up to here, so receipts that go no further can be dropped.
    CaughtUp {
        segment: SegmentId,
        synced: Position,
        parties: Box<Parties>,
    },
}

/// The nodes by which a segment's witnesses are chosen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parties {
    pub members: [NodeName; 3],
    pub page_server: Option<NodeName>,
}

impl Parties {
    pub(crate) fn of(segment: &Segment, page_server: Option<&NodeName>) -> Box<Self> {
        let members = segment.members.each_ref().map(|member| member.node.clone());
        Self { members, page_server: page_server.cloned() }.into()
    }
}

pub struct Context<'a> {
    /// Since any fixed moment.
    pub now: Duration,
    pub fleet: &'a Fleet,
    /// How many machines this process runs.
    pub machines: u64,
    /// Whether the cluster allows what a version added.
    pub may_use: &'a dyn Fn(Version) -> bool,
    pub out: &'a mut Vec<Output>,
}

impl Context<'_> {
    pub(crate) fn send(&mut self, to: &NodeName, segment: SegmentId, request: Request) {
        self.out.push(Output::Log { to: to.clone(), segment, request });
    }

    #[inline]
    pub(crate) fn is_due(&self, at: Option<Duration>) -> bool {
        at.is_some_and(|at| at <= self.now)
    }
}

/// `first`, doubled for each attempt so far, up to `max`.
pub(crate) fn backoff(first: Duration, attempts: u32, max: Duration) -> Duration {
    (first * (1 << attempts.min(16))).min(max)
}

#[inline]
pub(crate) fn earliest(times: impl IntoIterator<Item = Option<Duration>>) -> Option<Duration> {
    let mut earliest = None;
    for time in times {
        if time.is_some_and(|time| earliest.is_none_or(|earliest| time < earliest)) {
            earliest = time;
        }
    }
    earliest
}

/// One request to the catalog, repeated unchanged until it is answered.
pub(crate) struct Asking {
    /// Absent for a read of the row.
    command: Option<Command>,
    ticket: u64,
    retry_at: Option<Duration>,
    attempts: u32,
}

impl Asking {
    /// `ticket` must be new, so that the answer to an earlier request can't pass for this one's.
    pub fn start(ticket: u64, command: Option<Command>, cx: &mut Context<'_>) -> Self {
        let mut asking = Self { command, ticket, retry_at: Some(cx.now), attempts: 0 };
        asking.tick(cx);
        asking
    }

    pub fn is(&self, ticket: u64) -> bool {
        self.ticket == ticket
    }

    pub fn is_first_attempt(&self) -> bool {
        self.attempts == 1
    }

    pub fn retry_later(&mut self, cx: &Context<'_>) {
        self.retry_at =
            Some(cx.now + backoff(Duration::from_millis(10), self.attempts, Duration::from_secs(1)));
    }

    pub fn tick(&mut self, cx: &mut Context<'_>) {
        if cx.is_due(self.retry_at) {
            self.retry_at = None;
            self.attempts += 1;
            let ticket = self.ticket;
            cx.out.push(match self.command.clone() {
                Some(command) => Output::Propose { ticket, command },
                None => Output::ReadRow { ticket },
            });
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.retry_at
    }
}

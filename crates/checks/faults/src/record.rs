//! What clients sent and got back: one JSON line for each [`Event`], in the order of their ends.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::library::Joined;
use crate::model::{Change, Digest};
pub use crate::model::{Life, Op};
use crate::promise::Promise;

/// Since the record began, on the clients' one monotonic clock.
pub type Micros = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub start: Micros,
    pub end: Micros,
    pub life: Life,
    pub what: What,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum What {
    /// A database was made, given its life's number in one commit, and read.
    Create {
        name: String,
        from: Option<(Life, Target)>,
        seen: Seen,
    },
    /// `commit_sent` is false if the client never asked for the commit.
    Write {
        op: Op,
        how: String,
        changes: Vec<Change>,
        commit_sent: bool,
        result: Result<Ack, Failure>,
    },
    /// Several views come from one stream, and from one transaction unless `how` is [`What::SEPARATELY`].
    Read {
        how: String,
        source: Source,
        seen: Vec<Seen>,
        failure: Option<Failure>,
    },
    Restore {
        target: Target,
        failure: Option<Failure>,
    },
    Vacuum {
        failure: Option<Failure>,
    },
    Delete {
        failure: Option<Failure>,
    },
    Undelete {
        failure: Option<Failure>,
    },
    /// Any other call, or a failed attempt at a create.
    Call {
        call: String,
        failure: Option<Failure>,
    },
    /// The positions that one stream's requests made or saw, in the order in which they were sent.
    Turns {
        positions: Vec<u64>,
    },
    /// A stream's setting, last rowid and count of temporary objects.
    Recall {
        expected: Vec<u64>,
        result: Result<Vec<u64>, Failure>,
    },
    Show {
        result: Result<Status, Failure>,
    },
    Usage {
        result: Result<Usage, Failure>,
    },
    /// Names that were listed, beside those that must and may be, and the most that a quota allows.
    List {
        required: Vec<String>,
        optional: Vec<String>,
        most: Option<usize>,
        result: Result<Vec<String>, Failure>,
    },
    /// A request with a token that doesn't allow it, or a write to a replica.
    Trespass {
        #[serde(default)]
        how: String,
        failure: Option<Failure>,
    },
    /// A commit that adds bytes which don't compress to one of a team's databases. The life is the team's.
    Grow {
        bytes: u64,
        failure: Option<Failure>,
    },
    /// What all of that team's databases hold of those bytes in the end, if each could be read.
    Holdings {
        quota_bytes: u64,
        held_bytes: Option<u64>,
    },
    /// The history window was set, at the creation or later.
    Window {
        history_ms: u64,
        failure: Option<Failure>,
    },
    /// A point that was still the present at `since` was said to be outside the window.
    Expired {
        since: Micros,
    },
    /// A node of this role had a full disk for the length of the event.
    FullDisk {
        role: String,
    },
    /// One of the database's objects was spoilt or missing for the length of the event.
    DamagedObject,
    /// A compute was reading its disk cache when this struck.
    DiskCacheInUse {
        mishap: String,
    },
    /// A loss of power left a file of a node of this role with any of its unsynced sectors.
    Torn {
        role: String,
    },
    /// Most of the catalog's disks were lost at the event's start, and it had been rebuilt by its end.
    LostCatalog,
    /// Two log disks went back at the event's start. One had returned by its end, and every database had committed.
    OldLogDisks {
        /// When their copies were made.
        saved: Micros,
    },
    /// A fault, for whoever reads the record.
    Note(String),
    /// A breach that was plain at the time, such as a crash.
    Broken {
        promise: Promise,
        evidence: String,
    },
}

impl What {
    pub const SEPARATELY: &str = "separately";
    /// The `how` of the first request that any replica of the life was sent.
    pub const FIRST: &str = "first";
    /// Begins the `how` of a write through a published client, whose name follows.
    pub const THROUGH: &str = "write through ";
    /// Begins the `how` of a write that can be replayed. Its `BEGIN` follows, in quotes.
    pub const LATE: &str = "write after ";
    /// Begins the `how` of a request whose token has expired.
    pub const EXPIRED: &str = "expired";
    /// The `how` of a read of a local copy that has just pulled.
    pub const PULL: &str = "pull";
    /// The `call` of a clerk's transaction, which its own reader checks.
    pub const ENTRY: &str = "entry in a book";
    /// The `call` that cancels a statement.
    pub const CANCEL: &str = "cancel";
    /// The `call`s that suspend a database.
    pub const SUSPENDS: [&str; 2] = ["suspend", "evict"];
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    Primary,
    Replica { min_position: Option<u64> },
}

/// A point in a database's history.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Now,
    Position(u64),
    Time(Micros),
}

/// A row of the journal table: `op` was applied to the state `parent`, and made `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    pub position: u64,
    pub op: Op,
    pub parent: Op,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ack {
    pub link: Link,
    /// `Tidewell-Position`, where the transport has it.
    pub header: Option<u64>,
    /// What the transaction read after its last change.
    pub seen: Option<Seen>,
    /// The write returned no row, so the link's position is the header's, and its parent isn't known.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub blind: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub told: Option<Told>,
}

/// What a transaction read of some cells before and after its changes, without learning where in history it was.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Told {
    pub keys: std::ops::Range<u64>,
    pub before: Digest,
    pub after: Digest,
}

impl Ack {
    pub fn new(link: Link, header: Option<u64>) -> Self {
        Self { link, header, seen: None, blind: false, told: None }
    }
}

/// Part of what `GET databases/NAME` gives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub state: String,
    pub term: u64,
    pub position: u64,
    pub uploaded_position: u64,
}

/// The totals of `GET databases/NAME/usage` that only rise.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub active_ms: u64,
    pub cpu_ms: u64,
    pub wakes: u64,
    pub commits: u64,
    pub bytes_written: u64,
}

/// One statement's view of a database.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    /// `tidewell_position()`.
    pub position: u64,
    pub header: Option<u64>,
    /// The journal's last write.
    pub state: Op,
    /// The journal's last rows, less those that the record already holds.
    pub links: Vec<Link>,
    pub keys: std::ops::Range<u64>,
    pub digest: Digest,
    pub audit: Option<Audit>,
    /// From another statement of the same transaction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub joined: Option<Joined>,
}

/// What only a read of the whole database shows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Audit {
    pub writes: u64,
    pub op_sum: u64,
    pub integrity: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Failure {
    /// 200 for a statement's error, and 0 if no answer came.
    pub status: u16,
    pub code: String,
    pub message: String,
    pub retry_after: bool,
    /// The stream had a transaction open.
    pub in_transaction: bool,
}

impl Failure {
    /// No connection could be made, so nothing was sent.
    pub const NOT_SENT: &str = "NOT_SENT";
    pub const NO_ANSWER: &str = "NO_ANSWER";
    /// The answer doesn't follow the protocol.
    pub const MALFORMED: &str = "MALFORMED";
    /// The point asked for is older than the history window.
    pub const TOO_OLD: &str = "TOO_OLD";

    /// A failure that the client found for itself.
    pub fn local(code: &str, message: impl ToString) -> Self {
        Self { code: code.into(), message: message.to_string(), ..Self::default() }
    }

    pub fn may_have_committed(&self) -> bool {
        [Self::NO_ANSWER, Self::MALFORMED, "OUTCOME_UNKNOWN"].contains(&&*self.code)
    }

    pub fn is_refusal(&self) -> bool {
        ["OVERLOADED", "UNAVAILABLE"].contains(&&*self.code)
    }

    /// The database that it says is stopped until a loss is accepted.
    pub fn stopped_database(&self) -> Option<&str> {
        Some(self.message.split_once("`tidewell db accept-loss ")?.1.split_once('`')?.0)
    }
}

pub struct Recorder {
    began: Instant,
    began_at: jiff::Timestamp,
    file: Mutex<BufWriter<File>>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("can't create {}", path.display()))?;
        let (began, began_at) = (Instant::now(), jiff::Timestamp::now());
        let recorder = Self { began, began_at, file: Mutex::new(BufWriter::new(file)) };
        recorder.note(format!("the record begins at {began_at}"));
        Ok(recorder)
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as u64
    }

    pub fn timestamp(&self, time: Micros) -> jiff::Timestamp {
        self.began_at + Duration::from_micros(time)
    }

    /// Records something that began at `start` and has just ended.
    pub fn add(&self, start: Micros, life: Life, what: What) {
        let line = serde_json::to_string(&Event { start, end: self.now(), life, what }).unwrap();
        writeln!(self.file.lock(), "{line}").expect("the record can be written");
    }

    pub fn note(&self, text: String) {
        eprintln!("{:9.3} {text}", self.now() as f64 / 1e6);
        self.add(self.now(), 0, What::Note(text));
        self.flush();
    }

    pub fn broken(&self, life: Life, promise: Promise, evidence: String) {
        eprintln!("{:9.3} BROKEN {promise:?}: {evidence}", self.now() as f64 / 1e6);
        self.add(self.now(), life, What::Broken { promise, evidence });
    }

    pub fn flush(&self) {
        self.file.lock().flush().expect("the record can be written");
    }
}

pub fn load(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("can't open {}", path.display()))?;
    let parse = |(index, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?).with_context(|| format!("line {} is no event", index + 1))
    };
    BufReader::new(file).lines().enumerate().map(parse).collect()
}

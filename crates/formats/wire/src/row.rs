//! A database's row in the catalog. For an idle database this is all that exists outside the store.

mod marks;
mod quorums;
mod stored;
mod unsettled;
mod usage;

use serde::{Deserialize, Serialize};
use tidewell_core::{
    DatabaseId, DiskId, Generation, Handle, HeadRef, Incarnation, NodeName, PageSize, PinId, Position,
    SegmentId, TeamId, Term, Timestamp,
};

use crate::allowance::{Allowance, Budget, Figures, Month};
use crate::leaps::{LEAP, lineage};

pub use self::marks::OwedMark;
pub use self::unsettled::{DoubtedStep, Unsettled};
pub use self::usage::Usage;

/// Its [stored form](stored) never changes. A new field goes into [`Extras`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub id: DatabaseId,
    /// Rises with every change, so that a holder of two copies keeps the newer.
    pub version: u64,
    /// Unique in the cluster: `NAME`, or [`NAME.TEAM`](crate::names) if another had that first.
    pub name: String,
    pub team: Option<String>,
    pub settings: Settings,
    pub page_size: PageSize,
    pub term: Term,
    pub owner: Option<Owner>,
    /// The end of the last closed segment. With no open segment, this is the database's position.
    pub position: Position,
    /// The page count as of the last suspend, creation or head. Exact while there is no open segment.
    pub page_count: u32,
    /// The segments that hold positions not yet uploaded, oldest first. Only the last can be open.
    pub segments: Vec<Segment>,
    pub page_server: Option<NodeName>,
    pub generation: Generation,
    /// Absent until a new database's first upload.
    pub head: Option<HeadRef>,
    pub replicas: Vec<Replica>,
    pub usage: Usage,
    /// Tokens made under an earlier epoch are revoked.
    pub token_epoch: u32,
    /// A tombstone: the name is free, and the row stays until its objects are gone.
    pub deleted: bool,
    pub extras: Extras,
}

stored::extras! {
    /// The latest point from which positions may have been given out again.
    1 => rewind: Option<Rewind>,
    /// Replicas had read it before that rewind, and one that is cut off may not know of it yet.
    52 => had_replicas: bool,
    /// No log node has the commit at this position, so the database is stopped. The mark goes once the row has no
    /// segment left: because the commit has turned up and all are uploaded, or because its loss has been accepted.
    /// Until then `page_count` may be wrong.
    2 => lost: Option<Position>,
    /// An operator lets this open segment be taken over, although two of its disks are changed or retired.
    3 => forsaken: Option<SegmentId>,
    /// When it was last evicted or deleted. A page server that missed that drops what it has kept from before.
    7 => evicted_at: Option<Timestamp>,
    /// Digests of the latest tokens that turned foreign keys off on a stream which closed at once, the oldest first.
    8 => keys_off: Vec<u64>,
    /// The page server that counts its wakes and keeps its foothold. A small database has none before its first session.
    10 => home: Option<NodeName>,
    /// Its homes are to keep a part of it on their disks. An eviction clears this until it has been awake again.
    120 => has_foothold: bool,
    /// A page server in another zone, which keeps the smallest part of its foothold.
    121 => second_home: Option<NodeName>,
    /// The name that it takes once its computes have stopped.
    18 => next_name: Option<String>,
    /// Absent for its team's default group.
    19 => group: Option<String>,
    /// It runs no SQL, and only keeps a name for a file that is to come.
    20 => awaits_upload: bool,
    /// The id that its tokens are made for, if not its own. An upload or a reset passes that on.
    21 => replaces: Option<DatabaseId>,
    /// No embedded replica is given an earlier position of this history, which has deleted rows.
    36 => frames_from: Option<(History, Position)>,
    /// Since then its embedded replicas go by [stops](crate::stops), and the formula numbers no more of its positions.
    64 => stops_since: Option<Timestamp>,
    /// The number of the last change to its name, position or history, among those of all databases.
    37 => change: u64,
    /// The take-over of this open segment may do without this member, which is silent and has been given up.
    40 => given_up: Option<(SegmentId, NodeName)>,
    /// The same for a second member, beside an anchor.
    117 => also_given_up: Option<(SegmentId, NodeName)>,
    /// The database that it was branched from, and where.
    42 => parent: Option<(DatabaseId, Position)>,
    /// When it goes to the trash.
    43 => expires_at: Option<Timestamp>,
    /// Its computes are stopped until then, for a reset.
    44 => halted_until: Option<Timestamp>,
    /// Only in the command that creates it: the [round](crate::migrations::ReadRound) in which its source was read.
    45 => round: Option<u64>,
    /// Only in the command that creates it: the branch whose place it takes.
    46 => resets: Option<DatabaseId>,
    /// The id that its tokens were made for, until a reset or an upload gave those to another.
    47 => former_token_id: Option<DatabaseId>,
    /// Every quorum of this open segment includes each of these members, since the other two may share a zone.
    53 => anchors: Option<(SegmentId, Vec<NodeName>)>,
    /// How far into its lineage the last rebuild began its terms.
    55 => salt: u32,
    /// A restarted catalog has yet to hear enough of a segment that may follow the open one.
    51 => unsettled: Option<Box<Unsettled>>,
    /// When the catalog added it. Rows from before the cluster's version 8 lack this.
    67 => made_at: Option<Timestamp>,
    /// The store has lost an object of its present state, so each commit needs its page server's leave. That server
    /// had applied this position, and the next must get as far before it can tell that nothing is lost.
    73 => lost_object: Option<(History, Position)>,
    /// Its least and its greatest page count since deletions have been taking it past its team's quota.
    76 => overdraft: Option<(u32, u32)>,
    /// What reads have found missing or damaged. Each stays until its page server finds it sound, or no longer in use.
    75 => suspects: Vec<tidewell_core::Suspect>,
    /// The latest names that it has given up, the oldest first.
    90 => former_names: Vec<String>,
    /// When it last took another name, and how many first bytes all its names have in common.
    173 => renamed: Option<(Timestamp, u8)>,
    /// A [namesake](crate::trash::ListNamesakes) had its name before it, and copies may have pushed to that one.
    91 => has_namesakes: bool,
    /// It was made under the cluster's version 9 or later, so no copy of Turso's sync has had triggers that write.
    92 => has_only_muted_copies: bool,
    /// The marks of local copies that a restore or a reset has taken from it, until they are written again.
    63 => owed_marks: Vec<OwedMark>,
    /// So many terms after its own are given to nobody, since a restarted catalog may have forgotten that it gave them out.
    111 => skipped_terms: u64,
    /// How many of the catalog's fences its term and that number allow for.
    112 => fences: u64,
    /// Only in the command that creates it: the era of the catalog that it was first sent to.
    141 => sent_in_era: Option<u64>,
    /// Present while it is awake under a budget or a block.
    160 => allowance: Option<Box<Allowance>>,
    /// The last month that it was used in, and its usage before that. Absent while that is the month it was made in.
    161 => month_start: Option<Box<(Month, Figures)>>,
}

/// A position names one state within a history. Each rewind and each rebuild begins a greater one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct History(Term);

impl History {
    pub fn number(self) -> u64 {
        self.0.0
    }
}

/// From `term` and `generation` on, the positions after `end` may name other states than they did before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewind {
    pub term: Term,
    pub generation: Generation,
    pub end: Position,
}

impl Rewind {
    /// Whether it has lost a position that was known to be committed in `term`.
    pub fn loses(&self, term: Term, committed: Position) -> bool {
        term < self.term && committed > self.end
    }
}

impl Row {
    /// Whose shares of a node it uses.
    pub fn tenant(&self) -> TeamId {
        TeamId::of_database(self.team.as_deref(), self.id)
    }

    /// Whether each commit needs its page server's leave.
    pub fn may_lack_an_object(&self) -> bool {
        self.extras.lost_object.is_some() || !self.extras.suspects.is_empty()
    }

    /// The row of a new, empty database.
    pub fn new(id: DatabaseId, name: String) -> Self {
        Self {
            id,
            version: 0,
            name,
            team: None,
            settings: Settings::default(),
            page_size: PageSize::DEFAULT,
            term: Term(0),
            owner: None,
            position: Position(0),
            page_count: 0,
            segments: Vec::new(),
            page_server: None,
            generation: Generation(0),
            head: None,
            replicas: Vec::new(),
            usage: Usage::default(),
            token_epoch: 0,
            deleted: false,
            extras: Extras::default(),
        }
    }

    /// Stands for a row that has been dropped. The time is its version, and so is above any that the row had.
    pub fn tombstone(id: DatabaseId, now: Timestamp) -> Self {
        Self { version: now.0, deleted: true, ..Self::new(id, String::new()) }
    }

    /// The term that the next wake or take-over gets.
    pub fn next_term(&self) -> Term {
        Term(self.term.0 + self.extras.skipped_terms).next()
    }

    pub fn open_segment(&self) -> Option<&Segment> {
        self.segments.last().filter(|segment| segment.end.is_none())
    }

    /// Every commit up to here is in the store.
    pub fn uploaded(&self) -> Position {
        self.head.as_ref().map_or(Position(0), |head| head.position)
    }

    pub fn history(&self) -> History {
        let rebuilt = Term(lineage(self.term.0) * LEAP + u64::from(self.extras.salt));
        History(self.extras.rewind.map_or(rebuilt, |rewind| rewind.term.max(rebuilt)))
    }

    /// The segment that lacks the lost commit, once all before that is uploaded. No copy of it can be made.
    pub fn holed_segment(&self) -> Option<&Segment> {
        let lost = self.extras.lost.filter(|lost| *lost == self.uploaded().next())?;
        self.segments.iter().find(|segment| segment.first <= lost && Some(lost) <= segment.end)
    }

    /// What its clients are told, if it is stopped for a lost commit.
    pub fn damage(&self) -> Option<String> {
        self.extras.lost.map(|position| {
            format!(
                "the database is stopped, since no log node has its commit at position {position}. Put back the \
                 disk that has it, or run `tidewell db accept-loss {}` to go on without it and all later commits",
                self.name
            )
        })
    }

    /// The oldest position in its history.
    pub fn floor(&self) -> Position {
        self.head.as_ref().map_or(Position(0), |head| head.floor)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredSettings", into = "StoredSettings")]
pub struct Settings {
    /// Absent for the cluster's default.
    pub idle_timeout_ms: Option<u64>,
    /// How far back a branch or a restore can reach.
    pub history_ms: u64,
    /// A plain `BEGIN` means `BEGIN CONCURRENT`.
    // Off by default, since the application must then retry conflicts. Turn it on where transactions of several requests
    // wait for the lock. See journal/decisions/commits/overlap-by-default.md.
    pub concurrent_transactions: bool,
    pub delete_protection: bool,
    pub limits: Limits,
    /// Present while its changed rows can be followed. It is drawn anew each time that is turned on.
    // Off by default, since each commit then notes the paths to its rows. Turn it on to follow them. See
    // journal/decisions/clients/changed-rows.md.
    pub feed: Option<u32>,
    /// Its own budget, if that has any limit.
    pub monthly: Option<Box<Budget>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// No commit may grow the database beyond this.
    pub size_bytes: Option<u64>,
    /// It runs no SQL.
    pub block_reads: bool,
    /// It commits nothing.
    pub block_writes: bool,
}

impl Limits {
    /// The setting that refuses commits, if one does.
    pub fn block_on_writes(&self) -> Option<&'static str> {
        self.block_writes.then_some("block_writes").or(self.block_reads.then_some("block_reads"))
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            idle_timeout_ms: None,
            history_ms: 24 * 60 * 60 * 1000,
            concurrent_transactions: false,
            delete_protection: false,
            limits: Limits::default(),
            feed: None,
            monthly: None,
        }
    }
}

/// Rows lie inside many stored formats, so settings carry a version of their own. The first version was an optional
/// time-out and a window, and has the same bytes as the first two variants.
#[derive(Serialize, Deserialize)]
enum StoredSettings {
    Window(u64),
    TimeoutAndWindow(u64, u64),
    Second {
        idle_timeout_ms: Option<u64>,
        history_ms: u64,
        concurrent_transactions: bool,
        delete_protection: bool,
    },
    Third {
        idle_timeout_ms: Option<u64>,
        history_ms: u64,
        concurrent_transactions: bool,
        delete_protection: bool,
        limits: Limits,
    },
    Fourth {
        idle_timeout_ms: Option<u64>,
        history_ms: u64,
        concurrent_transactions: bool,
        delete_protection: bool,
        limits: Limits,
        feed: u32,
    },
    Budgeted(Box<Settings>, Box<Budget>),
}

impl From<Settings> for StoredSettings {
    fn from(mut settings: Settings) -> Self {
        if let Some(monthly) = settings.monthly.take() {
            return Self::Budgeted(settings.into(), monthly);
        }
        let Settings {
            idle_timeout_ms,
            history_ms,
            concurrent_transactions,
            delete_protection,
            limits,
            feed,
            monthly: _,
        } = settings;
        match idle_timeout_ms {
            _ if let Some(feed) = feed => Self::Fourth {
                idle_timeout_ms,
                history_ms,
                concurrent_transactions,
                delete_protection,
                limits,
                feed,
            },
            _ if limits != Limits::default() => Self::Third {
                idle_timeout_ms,
                history_ms,
                concurrent_transactions,
                delete_protection,
                limits,
            },
            _ if concurrent_transactions || delete_protection => {
                Self::Second { idle_timeout_ms, history_ms, concurrent_transactions, delete_protection }
            }
            Some(timeout) => Self::TimeoutAndWindow(timeout, history_ms),
            None => Self::Window(history_ms),
        }
    }
}

impl From<StoredSettings> for Settings {
    fn from(stored: StoredSettings) -> Self {
        match stored {
            StoredSettings::Window(history_ms) => Self { history_ms, ..Self::default() },
            StoredSettings::TimeoutAndWindow(timeout, history_ms) => {
                Self { idle_timeout_ms: Some(timeout), history_ms, ..Self::default() }
            }
            StoredSettings::Second {
                idle_timeout_ms,
                history_ms,
                concurrent_transactions,
                delete_protection,
            } => Self {
                idle_timeout_ms,
                history_ms,
                concurrent_transactions,
                delete_protection,
                ..Self::default()
            },
            StoredSettings::Third {
                idle_timeout_ms,
                history_ms,
                concurrent_transactions,
                delete_protection,
                limits,
            } => Self {
                idle_timeout_ms,
                history_ms,
                concurrent_transactions,
                delete_protection,
                limits,
                feed: None,
                monthly: None,
            },
            StoredSettings::Fourth {
                idle_timeout_ms,
                history_ms,
                concurrent_transactions,
                delete_protection,
                limits,
                feed,
            } => Self {
                idle_timeout_ms,
                history_ms,
                concurrent_transactions,
                delete_protection,
                limits,
                feed: Some(feed),
                monthly: None,
            },
            StoredSettings::Budgeted(rest, monthly) => Self { monthly: Some(monthly), ..*rest },
        }
    }
}

/// One run of a node's process.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Process {
    pub node: NodeName,
    pub incarnation: Incarnation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub process: Process,
    /// Drawn for each wake or take-over, so that a writer knows its own proposal from another in its process.
    pub claim: u64,
    /// Set from the raise of the term until the `Switch` that ends the take-over.
    pub taking_over: bool,
}

/// A write-once stretch of the log, with one writer and the same three log nodes for life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub id: SegmentId,
    pub term: Term,
    pub first: Position,
    /// Its last position, once closed: `first - 1` if it is empty.
    pub end: Option<Position>,
    pub members: [Member; 3],
    /// Further nodes that a repair gave the whole closed segment to.
    pub copies: Vec<Process>,
}

impl Segment {
    /// Every node that may hold its records.
    pub fn holders(&self) -> impl Iterator<Item = &NodeName> {
        self.members.iter().map(|member| &member.node).chain(self.copies.iter().map(|copy| &copy.node))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeName,
    pub handle: Handle,
    pub disk: DiskId,
    /// The process that issued the handle. Under any other, the node counts as having lost its copy.
    pub incarnation: Incarnation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub process: Process,
    /// Drawn for each registration.
    pub claim: u64,
}

/// Holds a database's objects against deletion. Pins are rows of their own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub id: PinId,
    pub database: DatabaseId,
    pub purpose: PinPurpose,
}

impl Pin {
    /// The id of a pin that stops all history from expiring. A rebuilt catalog makes it for the
    /// commits in the log: any of them may be a restore whose own pin is lost.
    pub const ALL_HISTORY: PinId = PinId(0);
    /// The id of a pin that keeps the objects which no head lists, since a later rebuild may find commits in them.
    pub const STRAYS: PinId = PinId(1);
    /// The id of a doubt that holds nothing. It says that no term before its own has committed past its position.
    pub const SETTLED: PinId = PinId(2);
    /// The id of the pin with which a rebuild that can't prove its backup whole keeps all of a database's objects.
    pub const HOLD: PinId = PinId(u128::MAX);
    /// The position of a branch whose packs a rebuild found in no snapshot of the ancestor's head. It holds no history,
    /// but every object from before the latest rebuild, whatever the ancestor's heads say of it.
    pub const UNPLACED: Position = Position(u64::MAX);

    /// The position that it keeps readable.
    pub fn held(&self) -> Option<Position> {
        match self.purpose {
            PinPurpose::Read { position, .. }
            | PinPurpose::Branch { position, .. }
            | PinPurpose::Siblings { position }
            | PinPurpose::Restore { position, .. } => Some(position),
            PinPurpose::Upload { .. } | PinPurpose::Doubt { .. } => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PinPurpose {
    /// A copy, an export or a branch in the making reads `position`. Lapses unless renewed.
    Read { position: Position, expires: Timestamp },
    /// `child` uses this database's layers as of `position`, until it is gone.
    Branch { position: Position, child: DatabaseId },
    /// A restore to `position`, made in `term`.
    Restore { position: Position, term: Term },
    /// A large transaction of `term` uploads under this pin's key prefix, to commit at `position`.
    Upload { position: Position, term: Term },
    /// A rebuild ended the database at `position`, in `term` or before, and may have missed later commits. Lasts until
    /// another commit is uploaded.
    Doubt { position: Position, term: Term },
    /// Stands for every branch that holds this position and borrows the same objects.
    Siblings { position: Position },
}

#[cfg(test)]
mod tests {
    use tidewell_core::format::append_postcard;

    use super::*;

    #[test]
    fn settings_read_their_first_version_and_their_own() {
        for idle_timeout_ms in [None, Some(0), Some(30_000)] {
            let first = append_postcard(&(idle_timeout_ms, 77_u64), Vec::new());
            let plain = Settings { idle_timeout_ms, history_ms: 77, ..Settings::default() };
            assert_eq!(postcard::from_bytes(&first), Ok(plain.clone()));
            let concurrent = Settings { concurrent_transactions: true, ..plain };
            assert_eq!(postcard::from_bytes(&append_postcard(&concurrent, Vec::new())), Ok(concurrent));
        }
    }
}

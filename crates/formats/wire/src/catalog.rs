//! Commands that change the catalog, and linearizable reads of it. Only the leader answers.
//!
//! Every command names what it expects to replace, so one whose reply was lost can be sent again unchanged.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::{
    DatabaseId, DiskId, Generation, HeadRef, Lent, Loans, NodeName, ObjectRef, PinId, Position, SegmentId,
    Term, Timestamp,
};

use crate::audit::{AuditEntry, CallKind};
use crate::budget::{Halt, Sent, Terms};
use crate::callers::{Callers, callers};
use crate::row::{Owner, Pin, Replica, Row, Segment, Settings, Usage};
use crate::team::Quota;

/// Beyond so many, [`Command::NoteKeysOff`] would drop a row's oldest token, so a compute sends none.
pub const KEYS_OFF_TOKENS_MAX: usize = 64;

pub type Answer<T> = Result<T, CatalogError>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CatalogError {
    /// A command that gets this may still take effect.
    #[error("the catalog has no leader")]
    NotLeader { leader_address: Option<String> },
    /// Nothing was done.
    #[error("the catalog is overloaded")]
    Overloaded,
    /// Nothing was done, for the reason given.
    #[error("{0}")]
    Unavailable(String),
    /// A wake would exceed its team's quota, so there is no point in holding it.
    #[error("{0}")]
    Quota(String),
    #[error(
        "the database has been set aside, since it or several others of its team kept crashing the computes that ran \
         them. Its data is safe, and can be exported. An operator can bring it back with `tidewell db reinstate`"
    )]
    SetAside,
    /// The leader still has every change, and has waited some seconds for the store.
    #[error("the store isn't taking the catalog's backup")]
    BackupStalled,
    /// The store has every change, and the leader has waited some seconds for the log nodes.
    #[error("too few log nodes answer to take a note of the catalog's backup")]
    NotesStalled,
    /// The database is stopped for a lost commit.
    #[error("{0}")]
    Damaged(String),
    /// The name was read from a host that could mean another database.
    #[error("{0}")]
    AmbiguousHost(String),
    /// Nothing was done, and nothing can be until a silent node is back or given up.
    #[error("{0}")]
    Awaits(String),
    /// The database is idle, and may not wake.
    #[error("{0}")]
    Halted(Halt),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Adds an idle row. A branch brings its pins, and inherits its parent's.
    Create {
        row: Box<Row>,
        branch_of: Option<(DatabaseId, Position)>,
    },
    /// Raises the term and makes the row a tombstone, once its open segment is sealed.
    Delete {
        database: DatabaseId,
    },
    /// Superseded if another has applied since the row's `version`.
    Configure {
        database: DatabaseId,
        version: u64,
        settings: Settings,
    },
    /// Revokes the tokens of `epoch` and before.
    RevokeTokens {
        database: DatabaseId,
        epoch: u32,
    },
    /// Starts a take-over of a row that has an open segment, if its term is still `term`.
    RaiseTerm {
        database: DatabaseId,
        term: Term,
        owner: Owner,
    },
    Switch(Box<Switch>),
    /// A `SwapHead` whose only premises are the positions in `kept`. Raft logs of 0.1.0 hold it, and no node sends it.
    SwapHeadUnchecked {
        database: DatabaseId,
        generation: Generation,
        replaces: Option<ObjectRef>,
        head: HeadRef,
        kept: Vec<Position>,
    },
    /// Makes or renews a tombstone for an id whose objects are being written. `Create` replaces it. If that hasn't
    /// come after `lasts_ms`, the objects are deleted, and both commands are `Superseded`.
    Intend {
        database: DatabaseId,
        lasts_ms: u64,
    },
    /// Says that a tombstone's objects are gone. The first time, it falls due again after `again_ms`, in case an
    /// upload lands late. The second time, it is dropped. Generation 0, which no page server has, brings a
    /// dropped one back for another last look.
    Purge {
        database: DatabaseId,
        generation: Generation,
        again_ms: u64,
    },
    /// `page_server` is used if the row has none. Superseded if a replica has left since the row's `version`,
    /// so that a late copy can't undo a removal.
    AddReplica {
        database: DatabaseId,
        version: u64,
        replica: Replica,
        page_server: NodeName,
    },
    /// `usage` is the claim's total.
    RemoveReplica {
        database: DatabaseId,
        claim: u64,
        usage: Usage,
    },
    /// Adds or renews a pin. One on history needs floor ≤ position ≤ uploaded, or another pin at its position.
    Pin(Pin),
    Unpin {
        database: DatabaseId,
        pin: PinId,
    },
    /// Reports the total usage so far of the owner's or a replica's `claim`. The row gains what is new in it.
    Meter {
        database: DatabaseId,
        claim: u64,
        usage: Usage,
    },
    /// A `Reserve` that may also lower what is set aside. Raft logs of 0.1.0 hold it, and no node sends it.
    ReserveExactly {
        database: DatabaseId,
        term: Term,
        page_count: u32,
    },
    /// Lasts until it is lifted or the node restarts. Superseded if the node has had another, or has restarted,
    /// since the fleet had `seen` changes.
    Drain {
        node: NodeName,
        seen: u64,
        draining: bool,
    },
    /// Declares `disk`, and the node's earlier disks, lost for good.
    Retire {
        node: NodeName,
        disk: DiskId,
    },
    /// `NameTaken` unless the name is free, or its team has this id.
    CreateTeam {
        name: String,
        id: u64,
        quota: Quota,
    },
    ConfigureTeam {
        name: String,
        quota_version: u32,
        quota: Quota,
    },
    /// Revokes the tokens of `epoch` and before.
    RevokeTeamTokens {
        name: String,
        epoch: u32,
    },
    /// Needs `generation` to be the row's, `replaces` to be its head, and every pin on history to be at or
    /// above the floor, or among the premises. A row keeps its page server while its head is due.
    SwapHead {
        database: DatabaseId,
        generation: Generation,
        replaces: Option<ObjectRef>,
        head: HeadRef,
        premises: Premises,
    },
    /// Sets aside room in the team's quota for the owner in `term` to grow the database to `page_count`. It never
    /// lowers what is set aside, so that a late copy can't give away room that a later one was granted.
    Reserve {
        database: DatabaseId,
        term: Term,
        page_count: u32,
    },
    /// A `BeginBranch` whose branch shares no pin. Older Raft logs hold it, and no node sends it.
    IntendBranch {
        database: DatabaseId,
        lasts_ms: u64,
        parent: DatabaseId,
        position: Position,
    },
    /// Lowers what is set aside for a database that has shrunk to `page_count`, if the row is still at `version`. Its
    /// owner reserves nothing until it has a verdict, after which no copy of this can apply. Older Raft logs hold it,
    /// and no node sends it.
    GiveBack {
        database: DatabaseId,
        term: Term,
        version: u64,
        page_count: u32,
    },
    /// A compute has crashed in work for the database. `crash` is drawn for each, so that a copy counts for nothing.
    Crashed {
        database: DatabaseId,
        crash: u64,
    },
    /// Forgives the crashes of a database that has been set aside `since` then.
    Reinstate {
        database: DatabaseId,
        since: Timestamp,
    },
    /// Says that a branch will use nothing of its ancestors but these objects, and unpins those that lend it none.
    BorrowOnly {
        branch: DatabaseId,
        loans: Loans,
    },
    /// Says that a tombstone has been cut down to its [`Remains`], which take `stored_bytes`, if they were known.
    Trimmed {
        database: DatabaseId,
        generation: Generation,
        changes: u64,
        stored_bytes: Option<u64>,
    },
    /// A `Trash` that also erases the oldest of its team's trash, beyond the quota. Older Raft logs hold it, and no node
    /// sends it.
    TrashAndEvict {
        database: DatabaseId,
        version: u64,
    },
    /// An `Undelete` that needs room in the quota for its history too. Older Raft logs hold it, and no node sends it.
    UndeleteAsNew {
        database: DatabaseId,
        trashed_at: Timestamp,
        name: String,
    },
    Audit(Box<AuditEntry>),
    /// As `Delete`, but superseded if the database has been configured, or brought back, since the row's `version`.
    Erase {
        database: DatabaseId,
        version: u64,
    },
    /// As `GiveBack`, but it also raises what is set aside, whatever the quota: the database has that size already.
    Settle {
        database: DatabaseId,
        term: Term,
        version: u64,
        page_count: u32,
    },
    /// Stops counting the bytes of an erased database and of its erased ancestors, unless something still uses them.
    /// Their objects last a few seconds more.
    Discount {
        database: DatabaseId,
    },
    /// Brings a database back from the trash. Its team's quota must have room for its size.
    Undelete {
        database: DatabaseId,
        trashed_at: Timestamp,
        name: String,
    },
    /// `Create` and `BorrowOnly` in one, since no page server may ever visit the branch to say what it uses.
    CreateBranch {
        row: Box<Row>,
        parent: DatabaseId,
        position: Position,
        loans: Loans,
    },
    /// Deletes a database so that it can be brought back. Superseded if it has been configured, or brought back, since
    /// the row's `version`.
    Trash {
        database: DatabaseId,
        version: u64,
    },
    /// It does nothing. Only stored logs and backups hold it.
    HandOnLosses {
        database: DatabaseId,
        term: Term,
        losses: Vec<LostStream>,
    },
    /// Adds a call to the audit log, or its status. It replaces `Audit`, which only stored logs still hold.
    RecordCall {
        entry: Box<AuditEntry>,
        kind: CallKind,
    },
    /// Stops a database, since every holder of a closed segment has said that it lacks `position`. They were asked
    /// after the row had `version`, so if it still has, no upload or copy explains that.
    Lose {
        database: DatabaseId,
        version: u64,
        position: Position,
    },
    AcceptLoss {
        database: DatabaseId,
        loss: Loss,
    },
    /// Adds a token to the row's `keys_off`, or removes it, if the row is still at `version`.
    NoteKeysOff {
        database: DatabaseId,
        version: u64,
        token: u64,
        is_off: bool,
    },
    /// Frees some of what a rebuild holds. Superseded after a later rebuild, or if it allows deletion beside an orphan.
    AcceptRebuild(crate::rebuild::Acceptance),
    /// Makes `to` the row's home, if that is still `from`.
    MoveHome {
        database: DatabaseId,
        from: Option<NodeName>,
        to: NodeName,
    },
    /// A page server is about to copy the database to its disk, so evictions must reach it.
    NoteCopier {
        database: DatabaseId,
        node: NodeName,
    },
    /// Has a database's computes stopped, and then gives it the name if that is still free. Superseded if it has been
    /// configured or renamed since the row's `version`.
    Rename {
        database: DatabaseId,
        version: u64,
        name: String,
    },
    /// Needs the team to have no database, even in its trash. Its name is never used again.
    DeleteTeam {
        name: String,
    },
    /// An `Intend` that also gives a branch its pins, and answers with the parent's row. The pins go only with the
    /// tombstone, so a branch that is made from that row's head is either whole or refused. `page_server` will have
    /// both heads cached.
    BeginBranch {
        database: DatabaseId,
        lasts_ms: u64,
        parent: DatabaseId,
        position: Position,
        page_server: Option<NodeName>,
    },
    ChangeKeyring {
        team: String,
        change: crate::keyring::KeyChange,
    },
    /// Sets the row's `frames_from`, unless it has a later one. Superseded if the row has another history.
    RaiseFramesFrom {
        database: DatabaseId,
        history: crate::row::History,
        position: Position,
    },
    ChangeMigration {
        team: Option<String>,
        change: Box<crate::migrations::MigrationChange>,
    },
    /// Superseded if it has been configured since the row's `version`.
    SetExpiry {
        database: DatabaseId,
        version: u64,
        at: Option<Timestamp>,
    },
    /// Sets or clears the row's `lost_object`, for the page server of that generation.
    NoteLostObject {
        database: DatabaseId,
        generation: Generation,
        applied: Option<Position>,
    },
    /// Applies `command` only if the guard holds.
    Guarded {
        guard: Box<crate::guard::Guard>,
        command: Box<Command>,
    },
    /// A `Switch` to a segment whose every quorum includes these members.
    AnchoredSwitch(Box<Switch>, Vec<NodeName>),
    /// Sets the row's `owed_marks`. Superseded unless it has this `version`.
    OweMarks {
        database: DatabaseId,
        version: u64,
        marks: Vec<crate::sync::OwedMark>,
    },
    /// Superseded if the row has another history.
    ChangeStops {
        database: DatabaseId,
        history: crate::row::History,
        change: crate::stops::StopChange,
    },
    /// A suspend, and another writer's wake in the same step. The wake applies even if the suspend already has.
    HandOver {
        suspend: Box<Switch>,
        wake: Box<Switch>,
        anchors: Vec<NodeName>,
    },
    /// Adds one of the row's `suspects`, or takes it out.
    NoteSuspect {
        database: DatabaseId,
        suspect: tidewell_core::Suspect,
        is_cleared: bool,
    },
    /// As `Reserve`, for a commit that stores no value and grows a database of `from` pages. Whatever the quota, such commits
    /// may double a database between two that the quota has room for.
    Overdraw {
        database: DatabaseId,
        term: Term,
        from: u32,
        page_count: u32,
    },
    /// These nodes were silent while an erased database was listed, and may have been frozen with an upload to it.
    NoteAbsentees {
        database: DatabaseId,
        nodes: Vec<NodeName>,
    },
    /// Has some of the databases that were noted under this node listed again, after so long.
    RecallAbsentee {
        node: NodeName,
        again_ms: u64,
    },
    /// Clears the row's `has_namesakes`. Superseded if it may have got its name since this `version`.
    ForgetNamesakes {
        database: DatabaseId,
        version: u64,
    },
    /// Superseded unless the team's tab has this `version`.
    SetTerms {
        team: String,
        version: u32,
        terms: Box<Terms>,
    },
    /// Brings the row's allowance up to date, as any change to it does.
    Allot {
        database: DatabaseId,
    },
    /// A gateway's report. `run` is drawn for each of its processes, and a `number` that isn't new counts for nothing.
    CountSent {
        run: u64,
        number: u64,
        sent: Vec<Sent>,
    },
}

/// Asks for the nodes under which databases are [noted](Command::NoteAbsentees).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAbsentees;

/// What keeps a database stopped until its disks are back, or an operator accepts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// Two disks of this open segment are changed or retired. Accepting that lets its take-over go by what is left.
    Disks(SegmentId),
    /// The row is marked lost at `position`. Accepting that rewinds it to its head, which must end just before, and
    /// needs it to have no owner and still to be in `term`.
    Commit { term: Term, position: Position },
}

/// Several `Switch`es, of different databases, answered in order. An error speaks for all of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commands(pub Vec<Command>);

/// What a head's floor and due time were worked out from. Any of it may have changed by the time of the swap.
///
/// If more must be kept by then, a head that gives it up is refused. If less, the head is recorded as due at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Premises {
    pub history_ms: u64,
    /// The pinned positions, in order.
    pub positions: Vec<Position>,
    /// The pins of large transactions' uploads, in order.
    pub uploads: Vec<PinId>,
}

impl Premises {
    pub fn new(settings: &Settings, pins: &[Pin]) -> Self {
        let positions: BTreeSet<_> = pins.iter().filter_map(Pin::held).collect();
        let uploads: BTreeSet<_> = pins.iter().filter(|pin| pin.held().is_none()).map(|pin| pin.id).collect();
        Self {
            history_ms: settings.history_ms,
            positions: positions.into_iter().collect(),
            uploads: uploads.into_iter().collect(),
        }
    }

    /// Whether they keep anything that `present` doesn't.
    pub fn keep_more_than(&self, present: &Self) -> bool {
        self.history_ms > present.history_ms
            || self.positions.iter().any(|position| present.positions.binary_search(position).is_err())
            || self.uploads.iter().any(|pin| present.uploads.binary_search(pin).is_err())
    }
}

/// Closes a database's open segment, opens another, or both. Takes effect only if the row's term is `term`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Switch {
    pub database: DatabaseId,
    pub term: Term,
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// On an ownerless row: raises the term, which `segment` carries. `page_server` is used if the row has none.
    Wake { owner: Owner, segment: Segment, page_server: NodeName },
    /// A roll-over, or the end of a take-over: closes `replaces` just before `segment` starts.
    Roll { replaces: SegmentId, segment: Segment },
    /// Closes `replaces` at `end`, clears the owner, and meters `usage`, the claim's total.
    Suspend { replaces: SegmentId, end: Position, page_count: u32, usage: Usage },
    /// A `Roll` that ends a take-over which couldn't trust two of its log nodes, and found the log to end at `end`.
    /// It may have missed later commits, so it begins a new history. Superseded if the head is past `end`.
    Rewind { replaces: SegmentId, segment: Segment, end: Position },
}

/// A command's result, with the row as the command left it. `row` is absent if there is no such row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    pub verdict: Result<(), Refusal>,
    pub row: Option<Row>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it does not exist")]
    NotFound,
    #[error("the database has delete_protection set; turn that off first")]
    Protected,
    #[error("the name is taken")]
    NameTaken,
    /// The row is not as the command expected, perhaps because an earlier copy of the command took effect.
    #[error("the database has changed meanwhile")]
    Superseded,
    #[error("the position is outside the history, which runs from {floor} to {uploaded}")]
    OutsideHistory { floor: Position, uploaded: Position },
    #[error("position {position} is pinned")]
    Pinned { position: Position },
    #[error("{0}")]
    Quota(String),
    /// The database is stopped for a lost commit.
    #[error("{0}")]
    Damaged(String),
    /// Something else must be done first, which the text names.
    #[error("{0}")]
    Conflict(String),
    #[error("a migration has changed the source meanwhile")]
    SourceMigrated,
    /// The command has had them told to stop, and is to be sent again.
    #[error("the database's computes have yet to stop")]
    StillAwake,
    #[error("another call has renamed or replaced the database meanwhile, so this one did nothing")]
    Moved,
    #[error("the token has expired or been revoked")]
    TokenEnded,
    #[error("the database has {0} set")]
    Blocked(String),
    #[error("{0}")]
    Halted(Halt),
}

/// Reads rows by id, tombstones too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRows(pub Vec<DatabaseId>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPins(pub DatabaseId);

/// Reads a live row by name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup(pub String);

/// Like [`Lookup`] for each name, but not confirmed with the quorum, so a leader that has just been replaced may answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peek(pub Vec<String>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    pub team: Option<String>,
    /// Of that team.
    pub group: Option<String>,
    pub prefix: String,
    pub after: Option<String>,
    pub limit: u32,
}

/// Reads a row by name, and says where its primary or a replica should run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Route {
    pub name: String,
    pub replica: bool,
    /// The gateway that asks. It treats any route as a guess, so a row that is found isn't confirmed with the quorum.
    pub gateway: Option<NodeName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub row: Row,
    /// For a primary, the owner if it is alive. Otherwise the compute that should wake it or take it over.
    pub compute: NodeName,
    /// The row's page server, or the one to use if it has none.
    pub page_server: NodeName,
    /// What is left of the team's quota of stored bytes, if it has one.
    pub storage_room: Option<u64>,
    pub naming: crate::names::Naming,
}

/// Part of [`Command::HandOnLosses`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostStream {
    pub stream: Option<u64>,
    pub age: Duration,
}

/// Like a replica's [`Route`], for one that is busy: names a compute that has no replica of it yet, if any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spread(pub String);

/// The leader sends each new version of a row to its page server and its computes, those that the change
/// removed too, until they answer. A restarted node, and every node under a new leader, gets all of its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowsChanged(pub Vec<Row>);

/// Has every node that may have a database cached drop it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvictEverywhere(pub DatabaseId);

/// Asks which page server should store a new branch's first head, and then serve its first wake.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlaceBranch {
    pub database: DatabaseId,
    pub parent: DatabaseId,
}

/// Asks for each ancestor that a branch pins, and what it has listed of that one's objects, if it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBorrowed(pub DatabaseId);

pub type Borrowed = BTreeMap<DatabaseId, Option<Lent>>;

/// Asks what a tombstone must keep. The answer is `None` if nothing pins it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRemains(pub DatabaseId);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remains {
    /// Rises whenever `lent` may have changed.
    pub changes: u64,
    /// Absent if a pin's holder may read anything.
    pub lent: Option<Lent>,
}

/// From a compute whose reads are late: give the database another page server, if it still has that of `generation`.
/// Answered with the row, which may be stale.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeavePageServer {
    pub database: DatabaseId,
    pub generation: Generation,
}

impl Command {
    /// The roles whose job needs this command.
    fn senders(&self) -> Callers {
        match self {
            Self::Create { .. }
            | Self::Configure { .. }
            | Self::RevokeTokens { .. }
            | Self::Intend { .. }
            | Self::Retire { .. }
            | Self::CreateTeam { .. }
            | Self::ConfigureTeam { .. }
            | Self::RevokeTeamTokens { .. }
            | Self::Reinstate { .. }
            | Self::Erase { .. }
            | Self::Discount { .. }
            | Self::Undelete { .. }
            | Self::CreateBranch { .. }
            | Self::Trash { .. }
            | Self::RecordCall { .. }
            | Self::AcceptLoss { .. }
            | Self::AcceptRebuild(..)
            | Self::Rename { .. }
            | Self::DeleteTeam { .. }
            | Self::BeginBranch { .. }
            | Self::ChangeKeyring { .. }
            | Self::RaiseFramesFrom { .. }
            | Self::ChangeMigration { .. }
            | Self::SetExpiry { .. }
            | Self::ChangeStops { .. }
            | Self::ForgetNamesakes { .. }
            | Self::SetTerms { .. }
            | Self::Allot { .. }
            | Self::CountSent { .. } => callers!([Gateway]),
            Self::RaiseTerm { .. }
            | Self::Switch(..)
            | Self::AnchoredSwitch(..)
            | Self::HandOver { .. }
            | Self::AddReplica { .. }
            | Self::RemoveReplica { .. }
            | Self::Reserve { .. }
            | Self::Overdraw { .. }
            | Self::Crashed { .. }
            | Self::NoteKeysOff { .. }
            | Self::OweMarks { .. } => callers!([Compute]),
            Self::SwapHead { .. }
            | Self::BorrowOnly { .. }
            | Self::Trimmed { .. }
            | Self::MoveHome { .. }
            | Self::NoteCopier { .. }
            | Self::NoteLostObject { .. }
            | Self::NoteAbsentees { .. }
            | Self::RecallAbsentee { .. } => callers!([Page]),
            Self::Pin(..) | Self::Meter { .. } | Self::Settle { .. } => callers!([Gateway, Compute]),
            Self::NoteSuspect { .. } => callers!([Gateway, Page]),
            Self::Lose { .. } => callers!([Compute, Page]),
            Self::Unpin { .. } | Self::Purge { generation: Generation(0), .. } => {
                callers!([Gateway, Compute, Page])
            }
            Self::Purge { .. } => callers!([Page]),
            // A node drains itself before it stops.
            Self::Drain { .. } => Callers::ANY,
            Self::Guarded { command, .. } => command.senders().and(callers!([Gateway])),
            // Only stored logs and backups hold these.
            Self::Delete { .. }
            | Self::SwapHeadUnchecked { .. }
            | Self::ReserveExactly { .. }
            | Self::IntendBranch { .. }
            | Self::GiveBack { .. }
            | Self::TrashAndEvict { .. }
            | Self::UndeleteAsNew { .. }
            | Self::Audit(..)
            | Self::HandOnLosses { .. } => Callers::NONE,
        }
    }
}

impl Commands {
    fn senders(&self) -> Callers {
        self.0.iter().map(Command::senders).fold(Callers::ANY, Callers::and)
    }
}

crate::calls! {
    0x0128: LeavePageServer => Answer<Option<Row>>, from [Compute, Page];
    0x0160: PlaceBranch => Answer<Option<NodeName>>, from [Gateway];
    0x010e: ReadBorrowed => Answer<Borrowed>, from [Page];
    0x0175: ListAbsentees => Answer<Vec<NodeName>>, from [Page];
    0x010f: ReadRemains => Answer<Option<Remains>>, from [Page];
    0x0100: Command => Answer<Applied>, from any by Command::senders;
    0x0107: Commands => Answer<Vec<Applied>>, from [Compute] by Commands::senders;
    0x0101: ReadRows => Answer<Vec<Option<Row>>>, from [Gateway, Compute, Page];
    0x0102: ReadPins => Answer<Vec<Pin>>, from [Gateway, Compute, Page];
    0x0103: Lookup => Answer<Option<Row>>, from [Gateway];
    0x0104: List => Answer<Vec<Row>>, from [Gateway];
    0x0105: Route => Answer<Option<Placement>>, from [Gateway, Log];
    0x0106: Spread => Answer<Option<Placement>>, from [Gateway];
    0x0111: Peek => Answer<Vec<Option<Row>>>, from [Gateway];
    0x0110: EvictEverywhere => Answer<()>, from [Gateway];
    0x0002: RowsChanged => (), from [Gateway, Compute, Catalog];
}

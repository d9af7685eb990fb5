//! Every command names what it expects to replace, so one whose reply was lost can be sent again unchanged.

use serde::{Deserialize, Serialize};
use tidewell_core::{
    DatabaseId, DiskId, Generation, HeadRef, Loans, NodeName, ObjectRef, PinId, Position, Term, Timestamp,
};

use super::arguments::{Loss, LostStream, Premises, Switch};
use crate::audit::{AuditEntry, CallKind};
use crate::budget::{Sent, Terms};
use crate::row::{OwedMark, Owner, Pin, Replica, Row, Settings, Usage};
use crate::team::Quota;

/// Beyond so many, [`Command::NoteKeysOff`] would drop a row's oldest token, so a compute sends none.
pub const KEYS_OFF_TOKENS_MAX: usize = 64;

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
    /// Says that a tombstone has been cut down to its [`Remains`](super::Remains), which take `stored_bytes`, if they were known.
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
        marks: Vec<OwedMark>,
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
    /// The same with CPU and rows too, from [`crate::version::Version::RELEASE_0_5`] on.
    CountUsed {
        run: u64,
        number: u64,
        used: Vec<crate::budget::Used>,
    },
}

/// Several commands that don't depend on each other, answered in order. An error speaks for all of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commands(pub Vec<Command>);

//! The promises that a record is held against.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// Each position has one state, for good: no acknowledged commit is lost, and no term has two writers.
    OneHistory,
    /// The primary shows everything that was answered before the request began.
    RealTime,
    /// A state holds exactly the writes before it, each whole.
    Contents,
    /// A transaction sees one snapshot, a writer reads what it commits on, and one that was aborted stays so.
    Atomic,
    /// What was refused, aborted or rolled back never commits, and nothing commits twice.
    Refusal,
    /// Positions count commits and restores, and nothing else.
    Positions,
    /// A replica answers at the position asked for or later, and a stream never goes back.
    MinPosition,
    /// A replica starts with every commit, and never answers from more than 10 s ago.
    Freshness,
    /// A branch, copy or restore shows exactly its point in history.
    PointInTime,
    /// A deleted database stays gone.
    Deletion,
    /// A stream runs its requests in order, keeps its own settings, and has no other's.
    Streams,
    /// A database's status is current, and never goes back.
    Status,
    /// A list has the databases that exist, and a team's has only its own, within its quota.
    Lists,
    /// A team's databases don't grow past its quota, and hold exactly the commits that it allowed.
    Quota,
    /// A point stays within reach for as long as the history window says, whenever that changes.
    Window,
    /// Usage never goes back, and counts no commit twice.
    Usage,
    /// A replica, a read-only token or another database's doesn't write, and a revoked or expired token does nothing.
    Access,
    /// Every error is a documented one, in its documented form.
    Errors,
    /// No node ends by itself.
    NoCrash,
    /// A log node's folder stays within its limit.
    DiskLimit,
    /// Deleted databases leave nothing in the store, or in the totals.
    Leftovers,
    /// A rebuild that can't prove its backup whole deletes nothing until an operator allows that.
    Hold,
    /// Once faults end, every node turns healthy and every database works.
    Progress,
}

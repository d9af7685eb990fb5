//! The larger parts of commands.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, NodeName, PinId, Position, SegmentId, Term};

use crate::row::{Owner, Pin, Segment, Settings, Usage};

/// What keeps a database stopped until its disks are back, or an operator accepts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// Two disks of this open segment are changed or retired. Accepting that lets its take-over go by what is left.
    Disks(SegmentId),
    /// The row is marked lost at `position`. Accepting that rewinds it to its head, which must end just before, and
    /// needs it to have no owner and still to be in `term`.
    Commit { term: Term, position: Position },
}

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

/// Part of [`super::Command::HandOnLosses`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostStream {
    pub stream: Option<u64>,
    pub age: Duration,
}

//! What Raft replicates, and what comes of it.

use serde::{Deserialize, Serialize};
use tidewell_core::{ClusterId, DatabaseId, DiskId, Generation, NodeName, SegmentId, Term, Timestamp};
use tidewell_wire::catalog::{Applied, Command};
use tidewell_wire::fleet::NodeInfo;
use tidewell_wire::log::BlindEnd;
use tidewell_wire::row::{Process, Row, Segment, Unsettled};
use tidewell_wire::version::ClusterVersion;

use crate::archive::{Archiving, LongQueue};
use crate::records::Musts;
use crate::{Backup, Entry};

/// A node's command, or one of the leader's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Command(Command),
    /// Gives a row that needs a page server this one, if its generation is still `generation`.
    Assign {
        database: DatabaseId,
        generation: Generation,
        page_server: NodeName,
    },
    /// Ends a deletion that had to wait until `sealed` could take no more commits.
    Bury {
        database: DatabaseId,
        sealed: SegmentId,
    },
    /// `holder` has synced all of a closed segment that isn't uploaded.
    Copied {
        database: DatabaseId,
        segment: SegmentId,
        holder: Process,
    },
    /// Also deletes a row whose time in the trash is up, trashes one that has expired, and ends a halt.
    ExpirePins {
        database: DatabaseId,
    },
    /// Every node that had the database as of the row's `version` has dropped it from its caches.
    Evicted {
        database: DatabaseId,
        version: u64,
    },
    /// Records the leader's view of a node, for the next leader to start from.
    Node {
        info: NodeInfo,
        alive: bool,
    },
    /// Records how far the backup reaches. The first one founds the catalog, once the store holds its marker.
    BackedUp(Backup),
    /// Adds keys and values from a backup, to a catalog that isn't founded yet.
    Load(Vec<(Vec<u8>, Vec<u8>)>),
    /// Gives the cluster its id, unless it has one.
    Identify(ClusterId),
    /// Unfounds a catalog that is still in `era`, and removes some of an unfounded one's keys.
    Clear {
        era: Option<u64>,
    },
    /// From now on, a database counts against its team's quota for its size, if that is more than it stores.
    CountSizes,
    /// Gives a database that a rebuild found without a name the name, team and settings of its `Create`.
    Christen(Box<Row>),
    /// Raises each part of the cluster's version that is lower.
    RaiseVersion(ClusterVersion),
    /// A `BackedUp` that also records the last changes that the backup must hold.
    Saved(Backup, Musts),
    /// A log disk has synced this stamp.
    Stamp {
        disk: DiskId,
        stamp: Timestamp,
    },
    /// A restarted catalog may have forgotten changes to the nodes, and to the rows whose segments it has sealed. Each
    /// passes any version and generation that a node can have heard of, and rolls over to its segment, if it has one.
    Fenced(Vec<(DatabaseId, Option<Segment>)>),
    /// Blind take-overs of an earlier release, which kept their ends on the computes' disks.
    BlindEnds(Vec<(DatabaseId, SegmentId, BlindEnd)>),
    /// Notes the time of an eviction in the row.
    Evicting(DatabaseId),
    /// The store has taken some old hours of usage, or has erased them.
    UsageMoved(crate::hours::Moved),
    /// Lets the take-over of this open segment do without a member that has been given up.
    GiveUp {
        database: DatabaseId,
        segment: SegmentId,
        node: NodeName,
    },
    /// Records which secrets the keys from before version 8 may rest on, unless that is known.
    FirstSecrets(Vec<tidewell_wire::signed::Fingerprint>),
    /// Drops the hours of usage that an earlier release left of an erased database.
    ForgetUsage(DatabaseId),
    /// Uses up the term of a wake that was never recorded, so that log nodes can forget its segment.
    EndWake(DatabaseId, Term),
    /// The leader has stored or deleted pieces of the audit log.
    Archive(LongQueue, Archiving),
    /// As `Fenced`, and marks the rows that must wait for silent log nodes.
    FencedInPart(Vec<(DatabaseId, Option<Segment>)>, Vec<(DatabaseId, Unsettled)>),
    /// Fences such a row at last, or else renews its mark.
    Settle(DatabaseId, Box<Result<Option<Segment>, Unsettled>>),
    /// Records the death of a log node whose drain had ended.
    Left(NodeInfo),
    /// It may already be this late, so a deletion's time in the trash counts from no sooner.
    TrashFrom(Timestamp),
    /// As `GiveUp`, for both of the members beside an anchor.
    GiveUpTwo {
        database: DatabaseId,
        segment: SegmentId,
        nodes: [NodeName; 2],
    },
    /// Takes the next step towards the promise of two zones.
    Zones(crate::zones::Step),
    /// The backup has this [arrival](read::arrival) of a log node, which may now take work.
    Admit(NodeName, u64),
    House(DatabaseId, crate::Housing),
    /// Brings the next few of a team's [allowances](crate::budgets) up to date.
    RenewAllowances(String),
}

impl From<Command> for Op {
    fn from(command: Command) -> Self {
        Self::Command(command)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub applied: Applied,
    pub rows: Vec<RowChange>,
    /// The node whose record changed.
    pub node: Option<crate::NodeRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowChange {
    pub before: Option<Entry>,
    pub after: Option<Entry>,
}

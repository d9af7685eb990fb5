//! The cluster's nodes, as the catalog's leader sees them, and the heartbeats that keep that view.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::{ClusterId, DiskId, Incarnation, NodeName, Timestamp};

use crate::answer::Answer;
use crate::callers::{Callers, callers};
use crate::links::{BadLinks, Measure};
use crate::version::{ClusterVersion, Versions};

pub use crate::notes::Progress;

pub use crate::callers::Role;

impl Role {
    /// How many others of the role must take work for the cluster to serve without one of them.
    pub fn stand_ins_needed(self) -> usize {
        match self {
            Self::Log => 3,
            Self::Catalog => 2,
            Self::Gateway | Self::Compute | Self::Page => 1,
            // Each holds objects that no other has.
            Self::Store => usize::MAX,
        }
    }

    /// How many of those it has among these nodes. Log nodes of one machine count as one, since a segment takes only one.
    pub fn stand_ins<'a>(self, nodes: impl IntoIterator<Item = &'a NodeState>) -> usize {
        let workers = nodes.into_iter().filter(|node| node.info.role == self && node.takes_work());
        let mut machines = BTreeSet::new();
        let counted = workers.filter(|node| self != Self::Log || machines.insert(&node.info.machine));
        counted.take(self.stand_ins_needed()).count()
    }

    /// Whether a cluster of these nodes has enough of the role to serve, even `without` one of them.
    pub fn is_filled_by<'a>(
        self,
        nodes: impl Iterator<Item = &'a NodeState> + Clone,
        without: Option<&NodeName>,
    ) -> bool {
        let workers = nodes.clone().filter(|node| node.takes_work() && Some(&node.info.name) != without);
        self.stand_ins(workers.clone()) == self.stand_ins_needed()
            && (self != Self::Log || log_zones(workers).len() >= log_zones_min(nodes))
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Gateway => "gateway",
            Self::Compute => "compute",
            Self::Log => "log",
            Self::Page => "page",
            Self::Catalog => "catalog",
            Self::Store => "store",
        }
    }
}

/// The zones that the log nodes among these name. Only retiring its nodes takes a zone away.
pub fn log_zones<'a>(nodes: impl Iterator<Item = &'a NodeState>) -> BTreeSet<&'a String> {
    let logs = nodes.filter(|node| node.info.role == Role::Log && !node.is_retired());
    logs.filter_map(|node| node.info.zone.as_ref()).collect()
}

/// The fewest zones that a segment may span, in a cluster of these nodes.
pub fn log_zones_min<'a>(nodes: impl Iterator<Item = &'a NodeState>) -> usize {
    if log_zones(nodes).len() >= 3 { 2 } else { 0 }
}

/// What a node says of itself. Fixed for the life of its process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub name: NodeName,
    pub role: Role,
    pub address: String,
    pub machine: String,
    pub zone: Option<String>,
    pub incarnation: Incarnation,
    pub disk: DiskId,
}

/// What changes from one heartbeat to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// It has recovered and caught up, and can take work.
    pub ready: bool,
    /// A log node that the rows count as a copy, but that lacks records or can't sync them.
    pub is_unsound: bool,
    pub databases: u64,
    /// How full its tightest budget is, in thousandths.
    pub pressure: u16,
    /// Log bytes held (a log node), or not yet uploaded (a page server).
    pub backlog_bytes: u64,
    /// Wakes that wait or are under way.
    pub waking: u64,
    /// The p99 of its recent wakes.
    pub wake_p99_ms: u32,
    /// The cores that its process has lately kept busy, in thousandths.
    pub millicores: u32,
    /// Its release.
    pub version: String,
    /// Absent until the leader has heard from it.
    pub versions: Option<Versions>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeState {
    pub info: NodeInfo,
    /// The leader hears from it, and it is ready.
    pub alive: bool,
    pub draining: bool,
    /// An operator has declared this disk lost for good.
    pub retired_disks: Vec<DiskId>,
}

impl NodeState {
    /// Whether new work may be placed on it.
    pub fn takes_work(&self) -> bool {
        self.alive && !self.draining && !self.is_retired()
    }

    /// Whether its present disk has been declared lost.
    pub fn is_retired(&self) -> bool {
        self.retired_disks.contains(&self.info.disk)
    }

    /// Whether that process is on one of its retired disks, and a disk at another address has taken that one's place.
    pub fn has_replaced(&self, other: &NodeInfo) -> bool {
        self.retired_disks.contains(&other.disk) && !self.is_retired() && self.info.address != other.address
    }

    /// It has been retired, and its process has ended. Only its retired disks still matter.
    pub fn is_removed(&self) -> bool {
        !self.alive && self.is_retired()
    }
}

/// Every node's copy of the membership. It guides placement, and no promise depends on its being fresh.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fleet {
    pub version: FleetVersion,
    pub nodes: BTreeMap<NodeName, NodeState>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FleetVersion {
    /// How many times the catalog has been rebuilt.
    pub era: u64,
    pub changes: u64,
}

impl FleetVersion {
    /// Whether a process that knows this version must not go on in `era`. What a compute or a page server has in memory may
    /// be of heads and commits that a rebuild has given up.
    pub fn has_outlived(self, role: Role, era: u64) -> bool {
        matches!(role, Role::Compute | Role::Page) && self != Self::default() && self.era < era
    }
}

/// The nodes that changed since the version that a heartbeat named, or the first of them if there are many.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FleetUpdate {
    pub version: FleetVersion,
    pub changed: Vec<NodeState>,
}

impl FleetUpdate {
    /// More may follow an update of so many nodes. The limit keeps a leader's answers small when a whole fleet asks at once.
    pub const NODES_MAX: usize = 256;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub info: NodeInfo,
    pub vitals: Vitals,
    pub links: BadLinks,
    /// The longest that its heartbeat's thread has lately waited for a core.
    pub stall: Duration,
    pub known: FleetVersion,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub update: FleetUpdate,
    pub version: Option<ClusterVersion>,
    /// How far the catalog has come and, for a log node, how far its backup must reach.
    pub notes: Vec<crate::notes::Note>,
    /// When the next is due, if the node has no news before then.
    pub interval: Duration,
}

impl HeartbeatReply {
    /// Another process has the sender's name, or the sender's disk has another name. Every other answer has a note.
    pub fn ignores_the_sender(&self) -> bool {
        self.notes.is_empty()
    }
}

/// A node's standing call to each member of the catalog, which answers whenever it has something for the node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attend;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Summons {
    /// The leader wants a heartbeat now. It is this member, or else has asked this member to pass the word on.
    Beat { from_leader: bool },
    /// What has changed in the fleet.
    News { since: FleetVersion, update: FleetUpdate },
}

/// Has a member pass on the leader's wish for a heartbeat from a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summon(pub NodeName);

impl crate::Notice for Summon {
    const METHOD: u16 = 0x0184;
    const CALLERS: Callers = callers!([Catalog]);
}

/// Tells a member that the sender [stalls](Heartbeat::stall) for about so long, in case that member comes to lead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stalls(pub Duration);

impl crate::Notice for Stalls {
    const METHOD: u16 = 0x0185;
    const CALLERS: Callers = Callers::ANY;
}

/// Reports a node that didn't answer. The leader tries it at once, decides for itself, and says whether it answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Suspect {
    pub node: NodeName,
    /// Nothing at all has come from it for a while, not even the answer to a ping.
    pub is_silent: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListNodes;

/// One entry of [`ListNodes`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadNode(pub NodeName);

/// Asks whether every commit that the log holds, or will take, is in two zones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DoZonesBind;

/// Asks whether a log node is in an open segment whose take-over may be unable to do without it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsLogNeeded(pub NodeName);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub state: NodeState,
    pub vitals: Vitals,
    /// Alive, sound, not to blame for any bad link, and nothing that it lost is still short of copies.
    pub healthy: bool,
    /// Something that it lost is still short of copies, or the leader can't tell yet.
    pub is_unrepaired: bool,
    /// It is silent, and the catalog or a take-over waits for it.
    pub is_awaited: bool,
    /// It is silent, and the cluster goes on without it wherever that can be done.
    pub is_given_up: bool,
    /// Whichever end has found them.
    pub links: BadLinks,
    pub measure: Option<Measure>,
    /// How many changes the fleet had had after this node's last.
    pub changed: u64,
}

/// How long a gateway goes by its route to a compute whose databases may be leaving, before it asks the catalog again.
pub const UNSETTLED_ROUTE_LASTS: Duration = Duration::from_millis(250);

/// In a small fleet.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// The leader hears about 100 heartbeats a second from a fleet at rest, however large. Where that makes them too
/// rare to show a failure, the nodes watch each other.
pub fn heartbeat_interval(nodes: usize) -> Duration {
    Duration::from_millis(10 * nodes as u64).max(HEARTBEAT_INTERVAL)
}

/// The least time between the heartbeats of a node whose load keeps changing.
pub fn busy_heartbeat_interval(nodes: usize) -> Duration {
    Duration::from_micros(1250 * nodes as u64).max(HEARTBEAT_INTERVAL)
}

/// Roll-overs that can wait are spread over this long, so that those which a dead node causes leave the catalog
/// room for wakes. If a third of the `awake` databases roll, that is 3,300 a second.
pub fn roll_over_spread(awake: u64) -> Duration {
    Duration::from_micros(100 * awake).clamp(Duration::from_millis(200), Duration::from_secs(10))
}

/// A node's first message to each process of the catalog, which answers with its cluster once it is sure of that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greet {
    pub info: NodeInfo,
    /// Absent if the node's folder is new.
    pub cluster: Option<ClusterId>,
}

/// Asks the catalog's leader whether the cluster's store holds the probe that a node has just written to its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindProbe(pub u128);

/// Asks a log node how far the catalog of this cluster had come, by its last heartbeat and the newest of its notes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadProgress(pub ClusterId);

/// Asks a catalog member for the time, and shows it the caller's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadClock {
    /// Absent for the stand-in store, whose clock counts only as any store's does.
    pub machine: Option<String>,
    /// The cluster's if the caller is sure of that, or else its machine's.
    pub time: Timestamp,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    /// By the member's machine.
    pub own: Timestamp,
    /// The cluster's time, if the member is sure of it.
    pub clusters: Option<Timestamp>,
    /// How many other machines' clocks agree with the member's own.
    pub backing: u32,
}

impl Greet {
    /// A node greets only in the role that its credentials have.
    fn senders(&self) -> Callers {
        Callers::of(&[self.info.role])
    }
}

impl Heartbeat {
    /// A node joins only in the role that its credentials have.
    fn senders(&self) -> Callers {
        Callers::of(&[self.info.role])
    }
}

crate::calls! {
    0x018c: Greet => Option<ClusterId>, from any by Greet::senders;
    0x018d: FindProbe => Answer<bool>, from [Gateway, Compute, Page];
    0x018e: ReadProgress => Option<Progress>, from [Catalog];
    0x018f: ReadClock => ClockReading, from any;
    0x0180: Heartbeat => Answer<HeartbeatReply>, from any by Heartbeat::senders;
    0x0181: Suspect => Answer<bool>, from any;
    0x0183: Attend => Summons, from any;
    0x0182: ListNodes => Answer<Vec<NodeReport>>, from [Gateway];
    0x0172: ReadNode => Answer<Option<NodeReport>>, from any;
    0x017b: IsLogNeeded => Answer<bool>, from [Log];
    0x017d: DoZonesBind => Answer<bool>, from [Gateway];
}

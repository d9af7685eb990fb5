//! The records that most rules read: rows, pins, teams, nodes and the backup's. [`crate::read`] passes them on.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, DiskId, Format, NodeName, Timestamp};
use tidewell_wire::fleet::{NodeState, Progress};
use tidewell_wire::names::{name_in_label, split};
use tidewell_wire::row::{Pin, Row};
use tidewell_wire::team::Team;

use crate::table::{collect, decode, load};
use crate::{Entry, Table, keys};

/// A backup is a *base*, which is the whole table at one index of Raft's log, and the log's entries since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    /// How many times the catalog has been rebuilt. Raft's indexes start again each time.
    pub era: u64,
    /// The last index that the store holds. Absent until the era's first base.
    pub through: Option<u64>,
    pub base_bytes: u64,
    pub log_bytes: u64,
    pub log_objects: u64,
}

impl Format for Backup {
    const NAME: &'static str = "backup record";
    const MAGIC: [u8; 4] = *b"TWbk";
    const VERSION: u16 = 1;
}

pub fn ids(table: &impl Table) -> Vec<DatabaseId> {
    ids_by_bytes(table, |_| true)
}

/// Those of [`ids`] whose entries pass a test, in one pass over the table.
pub(crate) fn ids_where(table: &impl Table, test: impl Fn(&Entry) -> bool) -> Vec<DatabaseId> {
    ids_by_bytes(table, |entry| test(&decode(entry)))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub state: NodeState,
    /// The count of all nodes' changes when it last changed: the fleet's version, which outlives a leader.
    pub changed: u64,
    /// That count when it was last drained, undrained or restarted.
    pub(crate) ordered: u64,
    /// Disks that it had before, oldest first. Segments may still name them.
    pub(crate) earlier_disks: Vec<DiskId>,
}

impl Format for NodeRecord {
    const NAME: &'static str = "node record";
    const MAGIC: [u8; 4] = *b"TWno";
    const VERSION: u16 = 1;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredPin(pub Pin);

impl Format for StoredPin {
    const NAME: &'static str = "pin";
    const MAGIC: [u8; 4] = *b"TWpi";
    const VERSION: u16 = 1;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredTeam(pub Team);

impl StoredTeam {
    pub(crate) fn exists(&self) -> bool {
        !self.0.name.is_empty() && self.0.token_epoch != DELETED
    }
}

impl Format for StoredTeam {
    const NAME: &'static str = "team";
    const MAGIC: [u8; 4] = *b"TWte";
    const VERSION: u16 = 1;
}

/// What a team's trashed databases store.
pub(crate) fn trash_bytes(table: &impl Table, team: &str) -> u64 {
    table
        .get(&keys::trash_bytes(team))
        .map_or(0, |bytes| u64::from_be_bytes(bytes.try_into().expect("it is a u64")))
}

/// The most that one page of a list holds.
pub const PAGE_MAX: usize = 10_000;

pub fn entry(table: &impl Table, id: DatabaseId) -> Option<Entry> {
    let mut entry: Entry = load(table, &keys::row(id))?;
    crate::terms::allow_for_fences(table, &mut entry.row);
    Some(entry)
}

pub fn row(table: &impl Table, id: DatabaseId) -> Option<Row> {
    entry(table, id).map(|entry| entry.row)
}

pub fn lookup(table: &impl Table, name: &str) -> Option<Entry> {
    let (own, team) = split(name);
    let find = |own| Some((own, keys::last_id(&table.get(&keys::name(team, own))?)));
    let (own, id) = find(own).or_else(|| find(name_in_label(own, name.split_once('@')?.1)?))?;
    let entry = entry(table, id).filter(|entry| entry.row.own_name() == own);
    Some(entry.expect("this catalog member's disk is damaged: a name leads to the wrong row"))
}

/// When a database got its name: as its creation began, unless it was undeleted or renamed since.
pub fn named_at(table: &impl Table, id: DatabaseId) -> Timestamp {
    let time = |bytes: Vec<u8>| Timestamp(u64::from_be_bytes(bytes.try_into().expect("it is a u64")));
    table.get(&keys::named(id)).map_or(id.time(), time)
}

/// All of a team's databases, with those in its trash.
pub fn owned(table: &impl Table, team: &str) -> Vec<DatabaseId> {
    let mut ids = collect(table, &keys::name(Some(team), ""), |_, id| keys::last_id(id));
    ids.extend(collect(table, &keys::trash_named(Some(team), None), |key, _| keys::last_id(key)));
    ids.sort_unstable();
    ids.dedup();
    ids
}

pub fn pins(table: &impl Table, database: DatabaseId) -> Vec<Pin> {
    collect(table, &keys::pins_on(database), |_, pin| decode::<StoredPin>(pin).0)
}

pub fn nodes(table: &impl Table) -> Vec<NodeRecord> {
    collect(table, keys::NODES, |_, record| decode(record))
}

pub fn team(table: &impl Table, name: &str) -> Option<Team> {
    load(table, &keys::team(name)).filter(StoredTeam::exists).map(|team| without_trash(table, team))
}

/// Absent until the catalog is founded.
pub fn backup(table: &impl Table) -> Option<Backup> {
    load(table, keys::BACKUP)
}

pub fn node(table: &impl Table, name: &NodeName) -> Option<NodeRecord> {
    load(table, &keys::node(name))
}

/// A team is billed for what its deleted databases store, but that doesn't count against its quota.
pub(crate) fn without_trash(table: &impl Table, StoredTeam(mut team): StoredTeam) -> Team {
    team.totals.stored_bytes -= trash_bytes(table, &team.name);
    team
}

pub(crate) fn ids_by_bytes(table: &impl Table, test: impl Fn(&[u8]) -> bool) -> Vec<DatabaseId> {
    let is_row = |key: &[u8]| key.len() == keys::ROWS.len() + size_of::<DatabaseId>();
    let mut ids = Vec::new();
    collect(table, keys::ROWS, |key, entry| {
        ids.extend((is_row(key) && test(entry)).then(|| keys::last_id(key)))
    });
    ids
}

/// The epoch of a deleted team. Its record stays, to keep its name and to count what its tombstones store.
pub(crate) const DELETED: u32 = u32::MAX;

/// Where the last such change is in the backup, and the last revocation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Musts {
    pub changed: Progress,
    pub revoked: Progress,
}

impl Format for Musts {
    const NAME: &'static str = "last changes that the backup must hold";
    const MAGIC: [u8; 4] = *b"TWmu";
    const VERSION: u16 = 1;
}

#[test]
fn the_first_versions_of_a_rebuilds_pins_are_read() {
    use tidewell_core::Position;
    use tidewell_wire::row::PinPurpose;
    let purpose = |bytes: &[u8]| StoredPin::decode(bytes).unwrap().0.purpose;
    let unplaced = b"TWpi\x01\0\x3b\0\0\0\x02\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\0\0\0\0\0\
        \0\0\0\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x02\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x31\xcb\x33\xbb";
    assert_eq!(purpose(unplaced), PinPurpose::Branch { position: Pin::UNPLACED, child: DatabaseId(2) });
    let doubt = b"TWpi\x01\0\x24\0\0\0\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\
        \0\0\x04\xac\x02\x07\xae\x50\xae\x70";
    assert_eq!(purpose(doubt), PinPurpose::Doubt { position: Position(300), term: tidewell_core::Term(7) });
}

//! A row as it is stored, with what only the catalog needs, and the index keys that follow from it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewell_core::{Format, NodeName, Timestamp};
use tidewell_wire::row::{Row, Usage};

use crate::keys::{self, Duty};

const VISITED_MAX: usize = 6;
/// Room for an awake row.
pub(crate) const ENCODED_BYTES_USUAL: usize = 768;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub row: Row,
    /// The term is raised for a deletion, and the name stays taken until the open segment is sealed.
    pub deleting: bool,
    /// The nodes that it goes back to, since they may still have its pages cached.
    pub last_compute: Option<NodeName>,
    pub last_page_server: Option<NodeName>,
    /// The others that have had it since it was last evicted. A list of over `VISITED_MAX` is not complete.
    pub(crate) visited: Vec<NodeName>,
    /// What each present claim has reported so far.
    pub(crate) meters: Vec<(u64, Usage)>,
    /// The row's version when a replica last left.
    pub(crate) replica_left: u64,
    /// The row's version when its settings were last set.
    pub(crate) configured: u64,
    pub(crate) pinned: bool,
    /// The earliest expiry among its pins.
    pub(crate) pins_expire: Option<Timestamp>,
    /// A head was recorded under a pin, which may have kept garbage alive. With no head: an upload was abandoned.
    pub(crate) held_back: bool,
    /// The size that its team's quota has room set aside for.
    pub(crate) reserved_page_count: u32,
    pub(crate) grave: Option<Grave>,
}

/// What is to become of a tombstone's objects, if they aren't simply waiting for its last pin to go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Grave {
    /// They are being written, for a database that may yet be created.
    Intended(Timestamp),
    /// They have been deleted, and only a late upload can have added any.
    Swept(Timestamp),
    /// Its branches may use fewer of them than it has. This counts the changes since it was last trimmed.
    Untrimmed(u64),
    /// It is no tombstone yet, but [in the trash](crate::trash).
    Trashed { at: Timestamp, until: Timestamp, has_name: bool },
}

impl Format for Entry {
    const NAME: &'static str = "catalog row";
    const MAGIC: [u8; 4] = *b"TWro";
    const VERSION: u16 = 1;
}

/// Every node that a row names. An idle row names none.
pub fn duties(row: &Row) -> BTreeSet<(&NodeName, Duty)> {
    each_duty(row).collect()
}

/// The same with repeats.
fn each_duty(row: &Row) -> impl Iterator<Item = (&NodeName, Duty)> {
    let owner = row.owner.iter().map(|owner| (&owner.process.node, Duty::Owner));
    let replicas = row.replicas.iter().map(|replica| (&replica.process.node, Duty::Replica));
    let pages = row.page_server.iter().map(|node| (node, Duty::Pages));
    let log = row.segments.iter().flat_map(|segment| segment.holders()).map(|node| (node, Duty::Log));
    owner.chain(replicas).chain(pages).chain(log)
}

/// The duties that one version of a row gives and the other doesn't. Every command asks this several times.
pub fn duties_beyond<'a>(one: Option<&'a Entry>, other: Option<&'a Entry>) -> Vec<(&'a NodeName, Duty)> {
    let mut beyond = Vec::new();
    one.into_iter().flat_map(|one| each_duty(&one.row)).for_each(|duty| {
        if !other.is_some_and(|other| each_duty(&other.row).any(|it| it == duty)) && !beyond.contains(&duty) {
            beyond.push(duty);
        }
    });
    beyond
}

impl Entry {
    pub(crate) fn new(row: Row) -> Self {
        Self {
            row,
            deleting: false,
            last_compute: None,
            last_page_server: None,
            visited: Vec::new(),
            meters: Vec::new(),
            replica_left: 0,
            configured: 0,
            pinned: false,
            pins_expire: None,
            held_back: false,
            reserved_page_count: 0,
            grave: None,
        }
    }

    pub fn is_awake(&self) -> bool {
        self.row.owner.is_some() || !self.row.replicas.is_empty()
    }

    /// Whether its primary and its replicas must leave.
    pub fn is_stopped(&self) -> bool {
        self.is_trashed()
            || self.row.extras.lost.is_some()
            || self.row.extras.next_name.is_some()
            || self.row.extras.halted_until.is_some()
    }

    /// The nodes that may have it cached, or `None` if any may.
    pub fn cached_on(&self) -> Option<BTreeSet<&NodeName>> {
        let nodes = self.visited.iter().chain(&self.last_compute).chain(self.page_servers());
        (self.visited.len() <= VISITED_MAX).then(|| nodes.collect())
    }

    pub fn has_visited_others(&self) -> bool {
        !self.visited.is_empty()
    }

    pub(crate) fn note_visit(&mut self, node: Option<NodeName>) {
        let full = self.visited.len() > VISITED_MAX;
        if let Some(node) = node.filter(|node| !full && !self.visited.contains(node)) {
            self.visited.push(node);
        }
    }

    /// Whether it only stands for a database that may yet be created, and no page server has come for its objects.
    pub(crate) fn is_intended(&self) -> bool {
        matches!(self.grave, Some(Grave::Intended(_))) && self.row.generation.0 == 0
    }

    pub(crate) fn awaits_sweep(&self) -> bool {
        self.held_back && self.row.head.is_none() && !self.row.deleted
    }

    pub fn needs_page_server(&self, now: Timestamp) -> bool {
        self.needs_page_server_from().is_some_and(|from| from <= now)
    }

    fn needs_page_server_from(&self) -> Option<Timestamp> {
        if self.row.deleted {
            match self.grave {
                Some(Grave::Untrimmed(_)) => Some(Timestamp(0)),
                Some(Grave::Intended(time) | Grave::Swept(time)) => (!self.pinned).then_some(time),
                None | Some(Grave::Trashed { .. }) => (!self.pinned).then_some(Timestamp(0)),
            }
        } else if self.is_awake() || !self.row.segments.is_empty() || self.awaits_sweep() {
            Some(Timestamp(0))
        } else {
            self.row.head.as_ref()?.due
        }
    }

    /// When the leader must look at the row, if nothing else happens to it.
    fn due(&self) -> Option<Timestamp> {
        let unserved = self.needs_page_server_from().filter(|_| self.row.page_server.is_none());
        unserved.into_iter().chain(self.expires()).min()
    }

    /// When a pin lapses, it expires, or its time in the trash is up. Each of these leads to an erasure.
    pub fn deadlines(&self) -> impl Iterator<Item = Timestamp> {
        [self.pins_expire, self.trashed_until(), self.expiry()].into_iter().flatten()
    }

    /// The first of those, or the end of its halt.
    pub(crate) fn expires(&self) -> Option<Timestamp> {
        self.deadlines().chain(self.row.extras.halted_until).min()
    }

    /// Besides those of its duties and its name.
    pub(crate) fn index_keys(&self) -> BTreeSet<Vec<u8>> {
        let due = self.due().map(|at| keys::due(at, self.row.id));
        due.into_iter().chain(self.trash_keys()).chain(self.former_name_keys()).collect()
    }

    /// Whether it is a database that nobody has deleted.
    pub fn is_in_use(&self) -> bool {
        !(self.row.deleted || self.deleting || self.is_trashed())
    }

    /// The name that leads to it, if any does.
    pub fn name(&self) -> Option<&str> {
        let has_name =
            !self.row.deleted && !matches!(self.grave, Some(Grave::Trashed { has_name: false, .. }));
        has_name.then_some(&self.row.name)
    }

    pub(crate) fn has_come_to_its_name_since(&self, before: Option<&Self>) -> bool {
        self.name().is_some()
            && !self.is_trashed()
            && before.is_none_or(|it| it.is_trashed() || it.name() != self.name())
    }

    /// All that its name's keys follow from.
    pub(crate) fn naming(&self) -> impl PartialEq {
        (self.name(), &self.row.team, &self.row.extras.group)
    }

    pub(crate) fn name_keys(&self) -> BTreeSet<Vec<u8>> {
        let Some(name) = self.name() else { return BTreeSet::new() };
        let (team, own) = (self.row.team.as_deref(), self.row.own_name());
        let group =
            self.row.extras.group.as_deref().filter(|group| *group != tidewell_wire::keyring::DEFAULT_GROUP);
        let in_group = team.zip(group).map(|(team, group)| keys::in_group(team, group, own));
        [keys::name(None, name), keys::name(team, own)].into_iter().chain(in_group).collect()
    }
}

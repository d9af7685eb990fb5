//! Reviews rows: each as it changes, and all that name a node as that node changes.
//!
//! The thread that applies commands only leaves their changes in an inbox, so a busy desk never holds up the log. Reviews
//! therefore lag a little. They keep the order of the changes, so a row's last review is of its last version.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tidewell_catalog_state::leader::{Chore, awaited, chores, lost_by};
use tidewell_catalog_state::{Entry, NodeRecord, RowChange, read};
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::fleet::{NodeInfo, Role};
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::sleep;

use super::{Desk, Leader};
use crate::disk::Watcher;

/// So many rows are reviewed in one turn at the desk, which every wake needs.
const ROWS_A_TURN: usize = 64;
/// Beyond this many changes, applying waits for their reviews.
const INBOX_MAX: usize = 8192;
/// A scan that can wait rests this many times as long as it works, and a while more if the leader is pressed.
const SCAN_REST: u32 = 3;
const PRESSED_REST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Inbox {
    /// Taken from only at the desk.
    changes: Mutex<VecDeque<RowChange>>,
    filled: Notify,
}

/// Each has a task of its own.
#[derive(Clone, Copy, PartialEq)]
pub enum Scan {
    /// Of computes and page servers that have changed. Clients may be waiting for their rows.
    Urgent,
    LogNodes,
    /// Of the others that a new leader finds as they were recorded.
    Inherited,
}

impl Scan {
    pub const ALL: [Self; 3] = [Self::Urgent, Self::LogNodes, Self::Inherited];
}

#[derive(Default)]
pub struct Scanning {
    pub waiting: BTreeSet<NodeName>,
    pub present: Option<NodeName>,
    /// The rows that have been reviewed since it began to read its next ones, which may therefore be out of date.
    reviewed: Option<FxHashSet<DatabaseId>>,
}

impl Scanning {
    pub fn has(&self, node: &NodeName) -> bool {
        self.waiting.contains(node) || self.present.as_ref() == Some(node)
    }
}

impl Leader {
    /// `entry` must be at least as new as at the row's last review, or else a change in the inbox must follow.
    pub(super) fn review(&self, desk: &mut Desk, entry: &Entry) -> Vec<Chore> {
        let id = entry.row.id;
        desk.scans.iter_mut().flat_map(|scan| &mut scan.reviewed).for_each(|ids| _ = ids.insert(id));
        match lost_by(entry, &desk.fleet) {
            lost if lost.is_empty() => desk.short.remove(&id),
            lost => desk.short.insert(id, lost),
        };
        match awaited(&entry.row, &desk.fleet) {
            None => desk.awaited.remove(&id),
            Some(awaited) => desk.awaited.insert(id, awaited.nodes),
        };
        if entry.row.extras.unsettled.is_none() {
            desk.unsettled.remove(&id);
        } else if desk.unsettled.insert(id) {
            self.found_unsettled.notify_one();
        }
        let chores = chores(entry, &desk.fleet, Timestamp::now());
        self.plan(desk, &entry.row, &chores);
        chores
    }

    /// Reviews the row as it is now.
    pub(super) fn review_afresh(&self, desk: &mut Desk, id: DatabaseId) {
        match self.member.state.read(|table| read::entry(table, id)) {
            Some(entry) => drop(self.review(desk, &entry)),
            None => _ = desk.agenda.review(id, &[], |_| unreachable!("nothing is needed")),
        }
    }

    /// Gives whether more changes wait.
    fn take_in_some(self: &Arc<Self>, desk: &mut Desk) -> bool {
        for _ in 0..ROWS_A_TURN {
            let Some(change) = self.inbox.changes.lock().pop_front() else { return false };
            desk.placer.row_changed(&change);
            desk.closings.note(&change);
            if let Some(after) = &change.after {
                self.announce(desk, change.before.as_ref().map(|before| &before.row), &after.row);
                change.before.iter().for_each(|before| self.tell_home(desk, before, after));
                desk.footholds.note_row(change.before.as_ref(), after);
                self.review(desk, after);
            }
        }
        true
    }

    /// Has the desk show every command that has been answered.
    pub(super) fn catch_up(self: &Arc<Self>, desk: &mut Desk) {
        let turns = self.inbox.changes.lock().len().div_ceil(ROWS_A_TURN);
        (0..turns).for_each(|_| _ = self.take_in_some(desk));
    }

    pub(super) async fn review_changes(self: Arc<Self>) {
        loop {
            self.inbox.filled.notified().await;
            while self.take_in_some(&mut self.desk.lock()) {
                tokio::task::consume_budget().await;
            }
        }
    }

    /// Has the node's rows reviewed, and sent to it again.
    pub(super) fn scan_node(&self, desk: &mut Desk, name: &NodeName, scan: Scan) {
        let is_log = desk.fleet.peer(name).is_some_and(|peer| peer.state.info.role == Role::Log);
        let scan = if is_log { Scan::LogNodes } else { scan };
        desk.scans[Scan::Inherited as usize].waiting.remove(name);
        desk.scans[scan as usize].waiting.insert(name.clone());
        self.scan_wanted[scan as usize].notify_one();
    }

    /// Dead nodes go first.
    pub(super) async fn scan_nodes(self: Arc<Self>, scan: Scan) {
        loop {
            let next = {
                let Desk { scans, fleet, .. } = &mut *self.desk.lock();
                let Scanning { waiting, present, .. } = &mut scans[scan as usize];
                let states = waiting.iter().filter_map(|name| Some(&fleet.peer(name)?.state));
                let next = states.min_by_key(|state| state.alive).map(|state| state.info.clone());
                *present = next.as_ref().and_then(|info| waiting.take(&info.name));
                next
            };
            let Some(info) = next else {
                self.scan_wanted[scan as usize].notified().await;
                continue;
            };
            let (mut after, mut began) = (None, Instant::now());
            while let Some((last, is_pressed)) = self.review_some(scan, &info, after) {
                yield_now().await;
                if scan != Scan::Urgent {
                    sleep(SCAN_REST * began.elapsed() + PRESSED_REST * is_pressed.into()).await;
                }
                (after, began) = (Some(last), Instant::now());
            }
        }
    }

    /// The rows are read away from the desk. One that is reviewed meanwhile has had what this scan is for.
    fn review_some(
        self: &Arc<Self>,
        scan: Scan,
        node: &NodeInfo,
        after: Option<DatabaseId>,
    ) -> Option<(DatabaseId, bool)> {
        let state = &self.member.state;
        let ids = state.read(|table| read::rows_on(table, &node.name, after, 2 * ROWS_A_TURN));
        let last = *ids.last()?;
        self.desk.lock().scans[scan as usize].reviewed = Some(FxHashSet::default());
        let entries = Vec::from_iter(ids.iter().filter_map(|id| state.read(|table| read::entry(table, *id))));
        let desk = &mut *self.desk.lock();
        let reviewed = desk.scans[scan as usize].reviewed.take().unwrap_or_default();
        for entry in entries.iter().filter(|entry| !reviewed.contains(&entry.row.id)) {
            self.review(desk, entry);
        }
        if node.role != Role::Log {
            self.tell(desk, &node.name, ids);
        }
        Some((last, self.is_pressed(desk)))
    }
}

impl Watcher for Leader {
    fn applied(self: Arc<Self>, changes: Vec<RowChange>, nodes: Vec<NodeRecord>) {
        self.awaited.tell(&changes);
        if let Some(bulletin) = &mut *self.bulletin.lock() {
            changes.iter().for_each(|change| bulletin.row_changed(change));
        }
        let (mut recent, now) = (self.recent.write(), tokio::time::Instant::now());
        changes.iter().for_each(|change| recent.note(change, now));
        drop(recent);
        self.member.metrics.backup_behind.inc_by(changes.len() as i64);
        if !nodes.is_empty() {
            let desk = &mut *self.desk.lock();
            for record in &nodes {
                if desk.fleet.recorded(record) {
                    self.node_changed(desk, &record.state.info.name, Scan::Urgent);
                }
            }
        }
        if !changes.is_empty() {
            self.inbox.changes.lock().extend(changes);
            self.inbox.filled.notify_one();
        }
        while self.inbox.changes.lock().len() > INBOX_MAX {
            self.take_in_some(&mut self.desk.lock());
        }
    }
}

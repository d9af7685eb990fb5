//! A third record of commits that only two log nodes have, on the disks of their compute and their page server.
//!
//! If both log disks go back too little for their stamps to show it, nothing in the log shows that the commits were
//! made. So while a member misses commits, those two nodes keep a receipt: the segment and its commit point. The catalog
//! records where a take-over that can't trust the log's disks has ended a segment, and a node with a later receipt
//! reports the loss.
//!
//! This is one node's list. [`crate::witnesses`] fills it, and holds answers until it is synced.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Position, SegmentId};
use tidewell_wire::fleet::{Fleet, Role};
use tidewell_wire::log::{BlindEnd, Ending, KeepReceipts, PollRows, ReadEndings};
use tidewell_wire::row::Row;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use crate::client::Shared;
use crate::reserved::Reserved;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A little less than a writer takes to repeat a receipt.
const STUCK_AFTER: Duration = Duration::from_millis(200);
const CHECK_EVERY: Duration = Duration::from_secs(2);
/// Long enough for a compute that has just started to [hand on its ends](crate::untold).
const CHECKS_WITH_ALL_UP: u32 = 30;
const SEGMENTS_A_CALL_MAX: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Stored {
    serial: u64,
    commits: BTreeMap<SegmentId, (DatabaseId, Position)>,
}

impl Format for Stored {
    const NAME: &'static str = "list of receipts";
    const MAGIC: [u8; 4] = *b"TWrp";
    const VERSION: u16 = 1;
}

impl Reserved for Stored {
    const STEM: &'static str = "receipts";

    fn serial(&self) -> u64 {
        self.serial
    }
}

pub struct Receipts {
    stored: Mutex<Stored>,
    /// Counts of the list's changes: all, and those that are synced.
    changes: watch::Sender<u64>,
    saved: watch::Sender<u64>,
    added: Notify,
    /// When the first try of the present write began.
    writing_since: Mutex<Option<Instant>>,
}

impl Receipts {
    pub fn load(folder: &Path) -> Self {
        let (changes, saved, added, writing_since) = Default::default();
        Self { stored: Stored::load(folder).unwrap_or_default().into(), changes, saved, added, writing_since }
    }

    /// Whether this node's disk hangs or fails.
    pub fn is_stuck(&self) -> bool {
        self.writing_since.lock().is_some_and(|since| since.elapsed() >= STUCK_AFTER)
    }

    /// Changes the list at once. The future ends when the new receipts are synced.
    pub fn keep(
        &self,
        KeepReceipts { receipts, caught_up }: KeepReceipts,
    ) -> impl Future<Output = ()> + use<> {
        let commits = &mut self.stored.lock().commits;
        for &(segment, receipt) in &receipts {
            commits.entry(segment).and_modify(|known| *known = receipt.max(*known)).or_insert(receipt);
        }
        // These alone aren't worth a write.
        for (segment, synced) in caught_up {
            if commits.get(&segment).is_some_and(|(_, commit)| *commit <= synced) {
                commits.remove(&segment);
            }
        }
        let mut awaited = 0;
        if !receipts.is_empty() {
            self.changes.send_modify(|count| *count += 1);
            self.added.notify_one();
            awaited = *self.changes.borrow();
        }
        let mut saved = self.saved.subscribe();
        async move { drop(saved.wait_for(|count| *count >= awaited).await) }
    }

    pub fn of(&self, segments: &[SegmentId]) -> Vec<(SegmentId, Position)> {
        let commits = &self.stored.lock().commits;
        segments.iter().filter_map(|segment| Some((*segment, commits.get(segment)?.1))).collect()
    }

    fn take(&self, segment: SegmentId, up_to: Position) -> Option<Position> {
        let commits = &mut self.stored.lock().commits;
        commits.get(&segment).filter(|(_, commit)| *commit <= up_to)?;
        self.changes.send_modify(|count| *count += 1);
        commits.remove(&segment).map(|(_, commit)| commit)
    }
}

/// A compute that is told to end drains itself, so a drain doesn't show that it has left.
fn are_all_computes_up(fleet: &Fleet) -> bool {
    let computes = fleet.nodes.values().filter(|node| node.info.role == Role::Compute && !node.is_removed());
    computes.map(|node| node.alive).min() == Some(true)
}

impl Shared {
    pub async fn save_receipts(self: Arc<Self>) {
        let folder = self.node.args.data_dir.clone();
        let writing_since = &self.receipts.writing_since;
        *writing_since.lock() = Some(Instant::now());
        tokio::task::spawn_blocking(move || Stored::reserve(&folder)).await.ok();
        *writing_since.lock() = None;
        let (mut changes, saved) = (self.receipts.changes.subscribe(), &self.receipts.saved);
        loop {
            let count =
                *changes.wait_for(|count| *count > *saved.borrow()).await.expect("it holds the sender");
            let (mut next, folder) = (self.receipts.stored.lock().clone(), self.node.args.data_dir.clone());
            next.serial += 1;
            writing_since.lock().get_or_insert_with(Instant::now);
            let save = tokio::task::spawn_blocking(move || next.save(&folder));
            if let Err(error) = save.await.map_err(std::io::Error::other).flatten() {
                tracing::warn!(%error, "can't save the receipts of commits that have only two copies");
                sleep(RETRY_PAUSE).await;
            } else {
                self.receipts.stored.lock().serial += 1;
                *writing_since.lock() = None;
                saved.send_replace(count);
            }
        }
    }

    /// Those of the receipts that no `Switch` which is still on its way can need.
    async fn spent(&self, unlisted: Vec<(DatabaseId, SegmentId)>) -> Vec<(SegmentId, Position)> {
        let (databases, segments): (_, Vec<_>) = unlisted.into_iter().unzip();
        let commits = BTreeMap::from_iter(self.receipts.of(&segments));
        if commits.is_empty() {
            return Vec::new();
        }
        let rows = self.node.catalog.call(&PollRows(databases)).await.unwrap_or_default();
        let if_spent = |(segment, row): (SegmentId, Option<Row>)| {
            let commit = *commits.get(&segment)?;
            row.is_none_or(|row| row.owner.is_none() || row.position >= commit).then_some((segment, commit))
        };
        segments.into_iter().zip(rows).filter_map(if_spent).collect()
    }

    /// Drops the receipts of segments that have ended, and reports those that a blind take-over has ended too early. An
    /// earlier process's stay until all computes have been up for a while, since one may have an end that the catalog lacks.
    pub async fn check_receipts(self: Arc<Self>) {
        // Only an ending that is read after the row is the last word.
        let mut spent = BTreeMap::new();
        let mut inherited: BTreeSet<_> = self.receipts.stored.lock().commits.keys().copied().collect();
        let mut checks_with_all_up = 0;
        loop {
            if self.receipts.stored.lock().commits.is_empty() {
                self.receipts.added.notified().await;
            }
            sleep(CHECK_EVERY).await;
            if !are_all_computes_up(&self.node.fleet()) {
                checks_with_all_up = 0;
            } else if checks_with_all_up >= CHECKS_WITH_ALL_UP {
                inherited.clear();
            }
            let were_spent = std::mem::take(&mut spent);
            let kept: Vec<_> = self
                .receipts
                .stored
                .lock()
                .commits
                .iter()
                .map(|(id, (database, _))| (*database, *id))
                .collect();
            checks_with_all_up += 1;
            for chunk in kept.chunks(SEGMENTS_A_CALL_MAX) {
                let Ok(endings) = self.node.catalog.call(&ReadEndings(chunk.to_vec())).await else {
                    checks_with_all_up = 0;
                    break;
                };
                let mut unlisted = Vec::new();
                for (&(database, segment), ending) in chunk.iter().zip(endings) {
                    match ending {
                        Ending::Open => {}
                        Ending::Blind(BlindEnd { end, nodes }) => {
                            if let Some(commit) =
                                self.receipts.take(segment, Position(u64::MAX)).filter(|commit| *commit > end)
                            {
                                self.report_loss(database, end.next(), Some(commit), &nodes);
                            }
                        }
                        Ending::Other if inherited.contains(&segment) => {}
                        Ending::Other if let Some(commit) = were_spent.get(&segment) => {
                            _ = self.receipts.take(segment, *commit)
                        }
                        Ending::Other => unlisted.push((database, segment)),
                    }
                }
                spent.extend(self.spent(unlisted).await);
            }
        }
    }
}

#[test]
fn the_first_version_is_read() {
    let bytes = b"TWrp\x01\0\x24\0\0\0\x03\x01\x02\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\0\0\
        \0\0\0\0\0\0\xac\x02\x1d\x77\x32\xd9";
    let Stored { serial, commits } = Stored::decode(bytes).unwrap();
    assert_eq!((serial, commits), (3, [(SegmentId(2), (DatabaseId(1), Position(300)))].into()));
}

//! A third record of commits that only two log nodes have, on the disks of their compute and their page server.
//!
//! If both log disks go back too little for their stamps to show it, nothing in the log shows that the commits were
//! made. So while a member misses commits, those two nodes keep a receipt: the segment and its commit point. The catalog
//! records where a take-over that can't trust the log's disks has ended a segment, and a node with a later receipt
//! reports the loss.
//!
//! No commit and no take-over waits for any of this.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, NodeName, Position, SegmentId};
use tidewell_wire::fleet::{Fleet, Role};
use tidewell_wire::log::{BlindEnd, Ending, KeepReceipts, ReadEndings};
use tidewell_wire::version::Version;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::client::Shared;
use crate::reserved::Reserved;

const SAVE_PAUSE: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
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
    changed: Notify,
    added: Notify,
    /// The segments whose receipts each page server has yet to get.
    unshared: Mutex<BTreeMap<NodeName, BTreeSet<SegmentId>>>,
    to_share: Notify,
}

impl Receipts {
    pub fn load(folder: &Path) -> Self {
        Self {
            stored: Stored::load(folder).unwrap_or_default().into(),
            changed: Notify::new(),
            added: Notify::new(),
            unshared: Mutex::default(),
            to_share: Notify::new(),
        }
    }

    pub fn keep(&self, database: DatabaseId, segment: SegmentId, commit: Position) {
        self.stored
            .lock()
            .commits
            .entry(segment)
            .and_modify(|(_, known)| *known = commit.max(*known))
            .or_insert((database, commit));
        self.changed.notify_one();
        self.added.notify_one();
    }

    pub fn share(&self, segment: SegmentId, page_server: NodeName) {
        self.unshared.lock().entry(page_server).or_default().insert(segment);
        self.to_share.notify_one();
    }

    fn take(&self, segment: SegmentId) -> Option<Position> {
        let (_, commit) = self.stored.lock().commits.remove(&segment)?;
        self.changed.notify_one();
        Some(commit)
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
        tokio::task::spawn_blocking(move || Stored::reserve(&folder)).await.ok();
        loop {
            self.receipts.changed.notified().await;
            let (mut next, folder) = (self.receipts.stored.lock().clone(), self.node.args.data_dir.clone());
            next.serial += 1;
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || next.save(&folder)).await {
                tracing::warn!(%error, "can't save the receipts of commits that have only two copies");
                self.receipts.changed.notify_one();
                sleep(RETRY_PAUSE).await;
            } else {
                self.receipts.stored.lock().serial += 1;
                sleep(SAVE_PAUSE).await;
            }
        }
    }

    /// Apart from their saving, which a stalled disk holds up.
    pub async fn share_receipts(self: Arc<Self>) {
        loop {
            self.receipts.to_share.notified().await;
            let unshared = std::mem::take(&mut *self.receipts.unshared.lock());
            if self.node.versions().may_use(Version::RELEASE_0_3) {
                for (page_server, segments) in unshared {
                    tokio::spawn(self.clone().send_receipts(page_server, segments));
                }
            }
            sleep(SAVE_PAUSE).await;
        }
    }

    async fn send_receipts(self: Arc<Self>, page_server: NodeName, segments: BTreeSet<SegmentId>) {
        let kept = |segment| Some((segment, *self.receipts.stored.lock().commits.get(&segment)?));
        let request = KeepReceipts(segments.into_iter().filter_map(kept).collect());
        if !matches!(timeout(CHECK_EVERY, self.node.link(&page_server).call(&request)).await, Ok(Ok(()))) {
            sleep(RETRY_PAUSE).await;
            request.0.into_iter().for_each(|(segment, _)| self.receipts.share(segment, page_server.clone()));
        }
    }

    /// Drops the receipts of segments that have ended, and reports those that a blind take-over has ended too early. An
    /// earlier process's stay until all computes have been up for a while, since one may have an end that the catalog lacks.
    pub async fn check_receipts(self: Arc<Self>) {
        // A segment may have had its `Switch` on the way, so its receipt outlasts one such answer.
        let mut unlisted = BTreeSet::new();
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
            let were_unlisted = std::mem::take(&mut unlisted);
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
                for (&(database, segment), ending) in chunk.iter().zip(endings) {
                    match ending {
                        Ending::Open => {}
                        Ending::Blind(BlindEnd { end, nodes }) => {
                            if let Some(commit) = self.receipts.take(segment).filter(|commit| *commit > end) {
                                self.report_loss(database, end.next(), Some(commit), &nodes);
                            }
                        }
                        Ending::Other if inherited.contains(&segment) => {}
                        Ending::Other if were_unlisted.contains(&segment) => _ = self.receipts.take(segment),
                        Ending::Other => _ = unlisted.insert(segment),
                    }
                }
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

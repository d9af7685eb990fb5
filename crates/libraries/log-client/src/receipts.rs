//! A third record of commits that only two log nodes have, on their writer's own disk.
//!
//! If both of those disks go back, nothing in the log shows that the commits were made. So while a member misses commits,
//! their compute keeps a receipt: the segment and its commit point. A take-over that can't trust the log's disks tells
//! every compute where it has ended the segment, and one with a later receipt reports the loss.
//!
//! No commit and no take-over waits for any of this.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Position, SegmentId};
use tidewell_wire::log::{PollRows, UntrustedEnd};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::client::Shared;
use crate::reserved::Reserved;
use crate::untold::computes;

const SAVE_PAUSE: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Long enough for take-overs to reach a compute that has just started, before it drops what they ask about.
const PRUNE_EVERY: Duration = Duration::from_secs(60);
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
}

impl Receipts {
    pub fn load(folder: &Path) -> Self {
        Self {
            stored: Stored::load(folder).unwrap_or_default().into(),
            changed: Notify::new(),
            added: Notify::new(),
        }
    }

    pub fn keep(&self, database: DatabaseId, segment: SegmentId, commit: Position) {
        self.stored.lock().commits.insert(segment, (database, commit));
        self.changed.notify_one();
        self.added.notify_one();
    }

    fn take(&self, segment: SegmentId) -> Option<Position> {
        let (_, commit) = self.stored.lock().commits.remove(&segment)?;
        self.changed.notify_one();
        Some(commit)
    }

    fn has_past(&self, segment: SegmentId, end: Position) -> bool {
        self.stored.lock().commits.get(&segment).is_some_and(|(_, commit)| *commit > end)
    }
}

impl Shared {
    pub fn check_receipts(&self, ends: &[UntrustedEnd]) {
        for UntrustedEnd { database, segment, end, nodes } in ends {
            if self.receipts.has_past(*segment, *end)
                && let Some(committed) = self.receipts.take(*segment)
            {
                self.report_loss(*database, end.next(), Some(committed), nodes);
            }
        }
    }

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

    /// Drops the receipts of segments that are no longer open, since the row then has their ends. An earlier process's stay
    /// while any compute is down, since that may have a take-over to tell of.
    pub async fn prune_receipts(self: Arc<Self>) {
        let inherited: BTreeSet<_> = self.receipts.stored.lock().commits.keys().copied().collect();
        let are_all_up = || computes(&self.node.fleet()).map(|node| node.alive).min() == Some(true);
        loop {
            if self.receipts.stored.lock().commits.is_empty() {
                self.receipts.added.notified().await;
            }
            let were_all_up = are_all_up();
            sleep(PRUNE_EVERY).await;
            let mut kept: Vec<_> = self.receipts.stored.lock().commits.clone().into_iter().collect();
            if !(were_all_up && are_all_up()) {
                kept.retain(|(segment, _)| !inherited.contains(segment));
            }
            for chunk in kept.chunks(SEGMENTS_A_CALL_MAX) {
                let poll = PollRows(chunk.iter().map(|(_, (database, _))| *database).collect());
                let Ok(rows) = self.node.catalog.call(&poll).await else { break };
                for ((segment, _), row) in chunk.iter().zip(rows) {
                    if row.as_ref().and_then(|row| row.open_segment()).is_none_or(|open| open.id != *segment)
                    {
                        self.receipts.take(*segment);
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

//! A third record of commits that only two log nodes have, on their writer's own disk.
//!
//! If both of those disks go back, nothing in the log shows that the commits were made. So while a member misses commits,
//! their compute keeps a receipt: the segment and its commit point. A take-over that can't trust the log's disks tells
//! every compute where it has ended the segment, and one with a later receipt reports the loss.
//!
//! No commit and no take-over waits for any of this.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nix::fcntl::{FallocateFlags, fallocate};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Position, SegmentId};
use tidewell_wire::log::{PollRows, UntrustedEnd};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::client::Shared;
use crate::untold::computes;

const SAVE_PAUSE: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Long enough for take-overs to reach a compute that has just started, before it drops what they ask about.
const PRUNE_EVERY: Duration = Duration::from_secs(60);
const SEGMENTS_A_CALL_MAX: usize = 256;
/// Each file keeps this much of the disk, which holds about 6,000 receipts, and is written in place.
const RESERVED_BYTES: i64 = 256 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Stored {
    /// Two files are written in turn, so that a power cut leaves one whole.
    serial: u64,
    commits: BTreeMap<SegmentId, (DatabaseId, Position)>,
}

impl Format for Stored {
    const NAME: &'static str = "list of receipts";
    const MAGIC: [u8; 4] = *b"TWrp";
    const VERSION: u16 = 1;
}

fn path_of(folder: &Path, serial: u64) -> PathBuf {
    folder.join(format!("receipts.{}", serial % 2))
}

fn open(folder: &Path, serial: u64) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path_of(folder, serial))?;
    // Without it, a write may still succeed.
    fallocate(&file, FallocateFlags::empty(), 0, RESERVED_BYTES).ok();
    Ok(file)
}

impl Stored {
    fn load(folder: &Path) -> Self {
        let read = |serial| Some(Self::decode_first(&fs::read(path_of(folder, serial)).ok()?).ok()?.0);
        [0, 1].into_iter().filter_map(read).max_by_key(|stored| stored.serial).unwrap_or_default()
    }

    fn save(&self, folder: &Path) -> io::Result<()> {
        let mut file = open(folder, self.serial)?;
        file.write_all(&self.encode())?;
        file.sync_data()?;
        File::open(folder)?.sync_all()
    }
}

pub struct Receipts {
    stored: Mutex<Stored>,
    changed: Notify,
    added: Notify,
}

impl Receipts {
    pub fn load(folder: &Path) -> Self {
        Self { stored: Stored::load(folder).into(), changed: Notify::new(), added: Notify::new() }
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
        let reserve = move || [0, 1].map(|serial| open(&folder, serial));
        tokio::task::spawn_blocking(reserve).await.ok();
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

//! The disk cache's I/O: it writes the shelves' files, reads pages back from them, and shares out the disk.
//!
//! Each file has no name, so it goes with its shelf or its process. Nothing waits for a write, and a read that fails or is
//! late is a miss.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use nix::fcntl::{FallocateFlags, OFlag, fallocate};
use parking_lot::Mutex;
use tidewell_core::PageSize;
use tidewell_direct_io::{BATCH_BYTES_MAX, Readers, read_each, write_all};
use tidewell_node::metrics::{Counter, Gauge, Metrics};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::budget::Budget;
use super::shelf::{Recipe, Shelf};

const SHELVES_MAX: usize = 256;
/// A log on the same disk waits behind all their reads. Only a backlog keeps them all busy, and it ends sooner for that.
const READERS: usize = 8;
/// A longer read goes in parts, which other databases' reads can pass.
const PAGES_A_PART: usize = 96;
const PARTS_AT_ONCE: usize = 2;
/// With the wait for a thread. A disk that is only slow is never late, and its queue would have no end.
const READ_TIME_MAX: Duration = Duration::from_millis(500);
/// So that pages which are dropped at about the same time share a batch.
const GATHERING_TIME: Duration = Duration::from_millis(10);
/// While little waits, they gather this many times as long, and the shelves are written one at a time.
const GATHERINGS_MAX: usize = 4;
const UNHURRIED_SHARE_MAX: f64 = 0.04;
/// Of different shelves. A log on the same disk never waits behind more.
const BATCHES_AT_ONCE: usize = 6;
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// A page that isn't used for between one and two of these is dropped.
const AGE: Duration = Duration::from_secs(1800);
/// So is a whole shelf, once nothing has been recalled from it for this long.
const IDLE_TIME_MAX: Duration = Duration::from_secs(300);
/// After a failure, no page is fetched only to be put on the disk for this long.
const DISTRUST_TIME: Duration = Duration::from_secs(10);

pub struct Disk {
    folder: PathBuf,
    limit_bytes: Option<u64>,
    budget: Arc<Budget>,
    readers: Readers,
    /// Those that [`Disk::run`] has yet to take over, and how many it has.
    shelves: Mutex<(Vec<Kept>, usize)>,
    failed_at: Mutex<Option<Instant>>,
    held_bytes: Gauge,
    capacity_bytes: Gauge,
    read_bytes: Counter,
    written_bytes: Counter,
    failures: Counter,
}

struct Kept {
    shelf: Weak<Mutex<Shelf>>,
    /// Freeing a large file's blocks takes a long time, so the shelf is never the last to hold it.
    file: Option<Arc<File>>,
    file_bytes: u64,
    /// At this size it has used half of the growth that the last look at the disk allowed.
    look_at_bytes: u64,
    /// Its count of recalls, and since when it has had that.
    idle: (u32, Instant),
}

impl Disk {
    pub fn new(
        folder: PathBuf,
        limit_bytes: Option<u64>,
        budget: Arc<Budget>,
        metrics: &Metrics,
    ) -> io::Result<Self> {
        let gauge = |name, help| metrics.gauge(&format!("compute_disk_cache_{name}"), help);
        let counter = |name, help| metrics.counter(&format!("compute_disk_cache_{name}"), help);
        Ok(Self {
            folder,
            limit_bytes,
            budget,
            readers: Readers::new("cache-read", READERS)?,
            shelves: Mutex::default(),
            failed_at: Mutex::default(),
            held_bytes: gauge("bytes", "The size of the disk cache"),
            capacity_bytes: gauge("capacity_bytes", "The most that it may hold, while it is in use"),
            read_bytes: counter("read_bytes", "Bytes read from it"),
            written_bytes: counter("written_bytes", "Bytes written to it"),
            failures: counter("failures", "Its reads and writes that failed or were late"),
        })
    }

    /// `None` if the cache is turned off, or has all the shelves that it may.
    pub fn new_shelf(&self, page_size: PageSize) -> Option<Arc<Mutex<Shelf>>> {
        let (new, older) = &mut *self.shelves.lock();
        (self.limit_bytes != Some(0) && new.len() + *older < SHELVES_MAX).then_some(())?;
        let shelf = Arc::new(Mutex::new(Shelf::new(page_size, self.budget.clone())));
        new.push(Kept {
            shelf: Arc::downgrade(&shelf),
            file: None,
            file_bytes: 0,
            look_at_bytes: u64::MAX,
            idle: (0, Instant::now()),
        });
        self.budget.shelves_need_care.notify_one();
        Some(shelf)
    }

    pub fn is_trusted(&self) -> bool {
        self.failed_at.lock().is_none_or(|at| at.elapsed() > DISTRUST_TIME)
    }

    fn fail(&self, what: &dyn std::fmt::Display) {
        self.failures.inc();
        if self.is_trusted() {
            tracing::warn!(%what, "the disk cache has failed, so pages come from page servers");
        }
        *self.failed_at.lock() = Some(Instant::now());
    }

    /// Each recipe with its page, unless that couldn't be made. It stops short if the disk is late.
    pub async fn read(
        &self,
        shelf: &Mutex<Shelf>,
        page_bytes: usize,
        recipes: Vec<Recipe>,
    ) -> Vec<(Recipe, Option<Bytes>)> {
        let (mut made, mut recipes) = (Vec::with_capacity(recipes.len()), recipes.into_iter());
        let next_part =
            || Some(Vec::from_iter(recipes.by_ref().take(PAGES_A_PART))).filter(|it| !it.is_empty());
        let parts = Vec::from_iter(std::iter::from_fn(next_part));
        let mut reads =
            stream::iter(parts).map(|part| self.read_part(shelf, page_bytes, part)).buffered(PARTS_AT_ONCE);
        while let Some(part) = reads.next().await.flatten() {
            made.extend(part);
        }
        made
    }

    async fn read_part(
        &self,
        shelf: &Mutex<Shelf>,
        page_bytes: usize,
        recipes: Vec<Recipe>,
    ) -> Option<Vec<(Recipe, Option<Bytes>)>> {
        let (file, slot_bytes) = {
            let shelf = shelf.lock();
            (shelf.file.clone(), shelf.slot_bytes())
        };
        let stored = recipes.iter().filter(|recipe| recipe.unwritten.is_none());
        let spans = Vec::from_iter(stored.map(|recipe| (recipe.offset, slot_bytes)));
        let bytes = spans.len() * slot_bytes;
        let read = move || {
            let mut made = Vec::from_iter(recipes.into_iter().map(|recipe| {
                let image = recipe.unwritten.as_ref().and_then(|base| recipe.make(base));
                (recipe, image)
            }));
            let mut stored = made.iter_mut().filter(|(recipe, _)| recipe.unwritten.is_none());
            if let Some(file) = file {
                read_each(&file, &spans, |slot| {
                    let (recipe, image) = stored.next().expect("each span is a recipe's");
                    *image = slot.ok().and_then(|slot| recipe.make(&slot[..page_bytes]));
                });
            }
            made
        };
        let made = match bytes {
            0 => Some(read()),
            _ => timeout(READ_TIME_MAX, self.readers.run(read)).await.ok().flatten(),
        };
        let Some(made) = made else {
            // The fill goes on, since the pages that wait to be written hold it back if the disk has stalled.
            self.failures.inc();
            return None;
        };
        self.read_bytes.inc_by(bytes as u64);
        for (recipe, _) in made.iter().filter(|(_, image)| image.is_none()) {
            if shelf.lock().reject(recipe) {
                self.fail(&"a page didn't come back as it was written");
            }
        }
        Some(made)
    }

    /// Looks after the shelves, for ever.
    pub async fn run(&self) {
        let (mut all, mut tidied) = (Vec::new(), Instant::now());
        loop {
            let count = all.len();
            {
                let (new, older) = &mut *self.shelves.lock();
                all.append(new);
                *older = all.len();
            }
            let is_growing = all.iter().any(|kept| kept.file_bytes >= kept.look_at_bytes);
            if all.len() > count || is_growing || tidied.elapsed() >= TIDY_EVERY {
                self.tidy(&mut all, tidied.elapsed().min(2 * TIDY_EVERY)).await;
                tidied = Instant::now();
            }
            let writes = Vec::from_iter(all.iter_mut().map(|kept| self.write(kept)));
            let at_once = if self.is_hurried() { BATCHES_AT_ONCE } else { 1 };
            let are_full: Vec<_> = stream::iter(writes).buffer_unordered(at_once).collect().await;
            let has_more = are_full.contains(&true);
            if all.is_empty() {
                self.budget.shelves_need_care.notified().await;
            } else if !has_more {
                timeout(TIDY_EVERY, self.budget.shelves_need_care.notified()).await.ok();
                for _ in (0..GATHERINGS_MAX).take_while(|&done| done == 0 || !self.is_hurried()) {
                    sleep(GATHERING_TIME).await;
                }
            }
        }
    }

    fn is_hurried(&self) -> bool {
        self.budget.unwritten_share() > UNHURRIED_SHARE_MAX
    }

    /// Writes one batch, and gives whether that was full.
    async fn write(&self, kept: &mut Kept) -> bool {
        let Some(shelf) = kept.shelf.upgrade() else { return false };
        let (batch, slot_bytes, file_bytes) = {
            let shelf = shelf.lock();
            (shelf.to_write(BATCH_BYTES_MAX), shelf.slot_bytes(), shelf.file_bytes())
        };
        drop(shelf);
        if batch.is_empty() {
            return false;
        }
        let (file, folder, allocated) = (kept.file.clone(), self.folder.clone(), kept.file_bytes);
        let write = move || {
            let written = file.map_or_else(|| nameless_file(folder).map(Arc::new), Ok).map(|file| {
                let pieces = Vec::from_iter(
                    batch.iter().map(|(slot, image)| (u64::from(*slot) * slot_bytes as u64, &image[..])),
                );
                let outcome = extend(&file, allocated, file_bytes).and_then(|()| write_all(&file, &pieces));
                (file, outcome)
            });
            (batch, written)
        };
        let (batch, written) = spawn_blocking(write).await.expect("writing doesn't panic");
        let outcome = written.and_then(|(file, outcome)| {
            kept.file = Some(file);
            outcome
        });
        match &outcome {
            Ok(()) => {
                kept.file_bytes = kept.file_bytes.max(file_bytes);
                self.written_bytes.inc_by((batch.len() * slot_bytes) as u64);
            }
            Err(error) => self.fail(error),
        }
        if let Some(shelf) = kept.shelf.upgrade() {
            let mut shelf = shelf.lock();
            shelf.file = kept.file.clone().filter(|_| !shelf.is_closed);
            shelf.written(&batch, outcome.is_ok());
        }
        batch.len() * slot_bytes == BATCH_BYTES_MAX
    }

    /// Drops what has long gone unused, and sets each shelf's size by what the disk can spare.
    async fn tidy(&self, all: &mut Vec<Kept>, since_last: Duration) {
        let mut shelves = Vec::new();
        let has_ended = |kept: &mut Kept| {
            let Some(held) = kept.shelf.upgrade() else { return true };
            let mut shelf = held.lock();
            if shelf.recalls() != kept.idle.0 {
                kept.idle = (shelf.recalls(), Instant::now());
            }
            if kept.idle.1.elapsed() > IDLE_TIME_MAX {
                shelf.cut_to(0);
                (shelf.is_closed, shelf.bytes_max, shelf.file) = (true, 0, None);
                return true;
            }
            shelf.age(since_last.div_duration_f64(AGE));
            shelves.push((kept.shelf.clone(), shelf.file_bytes()));
            false
        };
        let ended = Vec::from_iter(all.extract_if(.., has_ended));
        if !ended.is_empty() {
            spawn_blocking(move || drop(ended));
        }
        let folder = self.folder.clone();
        let disk = spawn_blocking(move || tidewell_tier::Disk::at(&folder));
        let disk = disk.await.expect("looking doesn't panic").inspect_err(|error| self.fail(error)).ok();
        let own_bytes = all.iter().map(|kept| kept.file_bytes).sum();
        let capacity = disk.map_or(0, |disk| disk.capacity(own_bytes, self.limit_bytes));
        let growth = disk.map_or(0, |disk| disk.round_bytes_max());
        let sizes = Vec::from_iter(shelves.iter().map(|(_, bytes)| *bytes));
        let mut held_bytes = 0;
        for (kept, bytes_max) in all.iter_mut().zip(share_out(capacity, growth, &sizes)) {
            let Some(shelf) = kept.shelf.upgrade() else { continue };
            let bytes = {
                let mut shelf = shelf.lock();
                shelf.bytes_max = bytes_max - bytes_max % shelf.slot_bytes() as u64;
                shelf.cut_to(bytes_max);
                shelf.file_bytes()
            };
            held_bytes += bytes;
            kept.look_at_bytes = bytes + (bytes_max.saturating_sub(bytes) / 2).max(BATCH_BYTES_MAX as u64);
            if let Some(file) = kept.file.clone().filter(|_| bytes < kept.file_bytes) {
                match spawn_blocking(move || file.set_len(bytes)).await.expect("cutting doesn't panic") {
                    Ok(()) => kept.file_bytes = bytes,
                    Err(error) => self.fail(&error),
                }
            }
        }
        self.held_bytes.set(held_bytes as i64);
        self.capacity_bytes.set(capacity as i64);
    }
}

fn nameless_file(folder: PathBuf) -> io::Result<File> {
    let flags = OFlag::O_TMPFILE | OFlag::O_DIRECT;
    File::options().read(true).write(true).mode(0o600).custom_flags(flags.bits()).open(folder)
}

/// A write past a file's end would keep its readers waiting.
fn extend(file: &File, from: u64, to: u64) -> io::Result<()> {
    if from < to {
        fallocate(file, FallocateFlags::empty(), from as i64, (to - from) as i64)?;
    }
    Ok(())
}

/// How large each of some shelves may be until the next look. Each may grow by `growth`, and if that is too much in all, the
/// largest are held to one size.
fn share_out(capacity: u64, growth: u64, sizes: &[u64]) -> Vec<u64> {
    let growth = growth.min(capacity / 8) / sizes.len().isqrt().max(1) as u64;
    let mut wishes = Vec::from_iter(sizes.iter().map(|size| size + growth));
    wishes.sort_unstable();
    let (mut left, mut level) = (capacity, u64::MAX);
    for (wish, sharers) in wishes.into_iter().zip((1..=sizes.len() as u64).rev()) {
        if wish > left / sharers {
            level = left / sharers;
            break;
        }
        left -= wish;
    }
    sizes.iter().map(|size| level.min(size + growth)).collect()
}

#[test]
fn shelves_never_get_more_than_the_capacity_and_the_largest_make_room() {
    assert_eq!(share_out(1000, 50, &[100, 200]), [150, 250]);
    assert_eq!(share_out(1000, 50, &[0, 1000]), [50, 950]);
    assert_eq!(share_out(1000, 50, &[700, 100, 600]), [425, 150, 425]);
    assert_eq!(share_out(0, 50, &[700, 0]), [0, 0]);
}

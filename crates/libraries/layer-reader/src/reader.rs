//! Finds a snapshot's pages in as few rounds of requests as possible.
//!
//! A group says when a page has left it, so a guess at a page's group is safe: either the page is there, or the
//! directory is asked. A leader's group is in the table, and a leaf's is that of the leader just read.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tidewell_core::{DatabaseId, PageNo, PageSize, ReadClass};
use tidewell_layer_format::{Block, Entry, Error, Extent, GroupKey, Kind, Manifest, Result, Sheet};

use crate::pieces::{load_piece, requests_for, transfer_piece};
use crate::{CacheKey, Cached, Store, fetch_many};

/// How many leaders' children are remembered, so that a leaf is found without the directory.
const LEADERS_REMEMBERED: usize = 64;
/// A snapshot's first fetches are a wake's. Keeping those on disk would make a storm compete with the log's syncs.
const FETCHES_BEFORE_DISK: u32 = 96;
/// Fetching a group's stretch saves a round for several times the bytes, which only a wake's first read is worth.
const STRETCHES_FETCHED: u32 = 1;
const STRETCH_BYTES_MAX: u32 = 4 << 20;
const STRETCH_REQUESTS_MAX: usize = 3;
/// A scan of rows that overflow reads one bucket after another. One long row spans a few, and is no scan.
const BUCKET_STEPS_BEFORE_TRUST: u32 = 2;
const BUCKETS_AHEAD_MAX: u32 = 48;

/// What a snapshot's reads have been, since it was loaded.
#[derive(Default)]
pub struct Habits {
    /// The newest first, each with its children in ascending order.
    recent_leaders: Mutex<VecDeque<(GroupKey, Vec<PageNo>)>>,
    fetches: AtomicU32,
    stretches: AtomicU32,
    /// Held while a stretch is on its way.
    stretching: tokio::sync::Mutex<()>,
    /// The last bucket read, and how many ascending steps led to it.
    buckets: Mutex<(u32, u32)>,
}

impl Habits {
    /// A database that has a new snapshot is no more waking than it was.
    pub fn go_on_from(&self, earlier: &Self) {
        self.fetches.store(earlier.fetches.load(Relaxed).min(FETCHES_BEFORE_DISK), Relaxed);
        self.stretches.store(earlier.stretches.load(Relaxed), Relaxed);
    }
}

/// A manifest in memory.
pub struct Snapshot {
    manifest: Manifest,
    pub habits: Habits,
}

impl From<Manifest> for Snapshot {
    fn from(manifest: Manifest) -> Self {
        Self { manifest, habits: Habits::default() }
    }
}

impl Deref for Snapshot {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.manifest
    }
}

impl Cached for Snapshot {
    fn bytes(&self) -> usize {
        self.encoded.len() + self.outline.sheets.len() * 32 + self.outline.packs.len() * 64 + (16 << 10)
    }

    /// In a storm the cache can turn over while a wake waits for one group, and its next read needs this again.
    fn stays_while_held(&self) -> bool {
        true
    }
}

/// A snapshot with the means to read it.
#[derive(Clone)]
pub struct Reader {
    pub store: Store,
    pub database: DatabaseId,
    pub snapshot: Arc<Snapshot>,
}

impl Reader {
    pub fn size(&self) -> PageSize {
        self.snapshot.outline.page_size
    }

    /// A page's image, perhaps still compressed.
    pub async fn image(&self, page: PageNo) -> Result<Entry> {
        if let Some(entry) = self.snapshot.wake_set.get(page) {
            return Ok(entry);
        }
        let bucket = GroupKey::bucket_of(page, self.size());
        let crown = &self.snapshot.outline.crown;
        let in_no_group = [&crown.upper, &crown.wide].iter().any(|pages| pages.binary_search(&page).is_ok());
        if in_no_group && let Some(entry) = self.search(bucket, page).await? {
            return Ok(entry);
        }
        let found = match self.snapshot.sheet_extent(Sheet::number(page)) {
            None => self.search(bucket, page).await?,
            Some(extent) => match self.store.cache().get::<Sheet>(extent.cache_key(self.database)) {
                Some(sheet) => self.search(sheet.home(page, self.size()), page).await?,
                None => self.search_by_guess(extent, bucket, page).await?,
            },
        };
        found.ok_or_else(|| Error::damaged(format_args!("page {page}"), "its group doesn't hold it"))
    }

    async fn search_by_guess(&self, sheet: Extent, bucket: GroupKey, page: PageNo) -> Result<Option<Entry>> {
        if let Some(group) = self.guess(page)
            && let Some(entry) = self.search(group, page).await?
        {
            return Ok(Some(entry));
        }
        // A signpost may have sent for the stretch that holds it.
        drop(self.snapshot.habits.stretching.lock().await);
        // A page that no leader names is probably in its bucket, so that is fetched beside the directory.
        let exact = async { self.search(self.sheet(sheet).await?.home(page, self.size()), page).await };
        tokio::select! {
            biased;
            Ok(Some(entry)) = self.search(bucket, page) => Ok(Some(entry)),
            found = exact => found,
        }
    }

    fn guess(&self, page: PageNo) -> Option<GroupKey> {
        self.group_led_by(page).or_else(|| {
            let leaders = self.snapshot.habits.recent_leaders.lock();
            leaders
                .iter()
                .find(|(_, children)| children.binary_search(&page).is_ok())
                .map(|&(group, _)| group)
        })
    }

    pub fn group_led_by(&self, page: PageNo) -> Option<GroupKey> {
        GroupKey::led_by(page).filter(|&group| self.snapshot.table.has(group))
    }

    /// Brings the group that a page leads into the cache.
    pub async fn prefetch(&self, page: PageNo) {
        if let Some(group) = self.group_led_by(page) {
            self.stack(group).await.ok();
        }
    }

    /// Notes a page that is being served. If it has children in its group, one of them is likely to be read next.
    pub fn remember(&self, page: PageNo, image: &[u8]) {
        if let Some(mut children) = self.snapshot.outline.shape.and_then(|shape| shape.children(page, image))
            && self.snapshot.outline.crown.upper.binary_search(&page).is_err()
            && let Some(group) = self.guess(page)
        {
            children.sort_unstable();
            let mut leaders = self.snapshot.habits.recent_leaders.lock();
            leaders.retain(|(_, others)| *others != children);
            leaders.truncate(LEADERS_REMEMBERED - 1);
            leaders.push_front((group, children));
        }
    }

    pub async fn sheet(&self, extent: Extent) -> Result<Arc<Sheet>> {
        load_piece(extent, &self.store, self.database, Sheet::decode).await
    }

    fn extents(&self, group: GroupKey) -> impl Iterator<Item = Extent> {
        self.snapshot.table.stack(group).map(|row| self.snapshot.layer(row).extent)
    }

    async fn block(&self, extent: Extent) -> Result<Arc<Block>> {
        let begin = |transfer| {
            let is_awake = self.snapshot.habits.fetches.fetch_add(1, Relaxed) >= FETCHES_BEFORE_DISK;
            transfer_piece(
                extent,
                transfer,
                self.database,
                extent.key(self.database),
                is_awake,
                Block::decode,
            )
        };
        self.store.load(extent.cache_key(self.database), begin).await
    }

    /// The blocks of the buckets among a group's leaves, if they are worth fetching beside it.
    fn stretch(&self, group: GroupKey) -> Option<Vec<Extent>> {
        let (stretches, habits) = (&self.snapshot.outline.crown.stretches, &self.snapshot.habits);
        let (_, first, last) =
            stretches[stretches.binary_search_by_key(&group.0, |stretch| stretch.0.0).ok()?];
        let cached = |extent: &Extent| self.store.cache().has::<Block>(extent.cache_key(self.database));
        if habits.stretches.load(Relaxed) >= STRETCHES_FETCHED || cached(&self.extents(group).next()?) {
            return None;
        }
        let [first, last] = [first, last].map(|page| GroupKey::bucket_of(page, self.size()).0);
        let extents: Vec<_> = (first..=last).flat_map(|bucket| self.extents(GroupKey(bucket))).collect();
        let bytes: u32 = extents.iter().map(|extent| extent.length).sum();
        let own: u32 = self.extents(group).map(|extent| extent.length).sum();
        let worth_it =
            (own / 4..=STRETCH_BYTES_MAX).contains(&bytes) && requests_for(&extents) <= STRETCH_REQUESTS_MAX;
        (worth_it && habits.stretches.fetch_add(1, Relaxed) < STRETCHES_FETCHED).then_some(extents)
    }

    /// Fetches a group's whole stack in one round.
    async fn stack(&self, group: GroupKey) -> Result<Vec<Arc<Block>>> {
        let extents: Vec<_> = self.extents(group).collect();
        let stack = try_join_all(extents.into_iter().map(|extent| self.block(extent)));
        let Some(stretch) = self.stretch(group) else { return stack.await };
        let _stretching = self.snapshot.habits.stretching.try_lock();
        // Copied, or the one block that stays in the cache would keep the whole answer alive.
        let decode = |piece: Bytes| Block::decode(Bytes::copy_from_slice(&piece));
        let stretch = fetch_many(&self.store, stretch, |extent| extent.key(self.database), decode);
        let (stack, stretch) = tokio::join!(stack, Box::pin(stretch));
        for (extent, block) in stretch.unwrap_or_default() {
            self.store.cache().insert(extent.cache_key(self.database), Arc::new(block));
        }
        stack
    }

    /// Notes that a page was found in a bucket, and fetches ahead if that goes on a run of them.
    fn read_ahead(&self, bucket: GroupKey) {
        let steps = {
            let (last, steps) = &mut *self.snapshot.habits.buckets.lock();
            match bucket.0.wrapping_sub(*last) as i32 {
                -8..=0 => return,
                1..=8 => *steps += 1,
                _ => *steps = 0,
            }
            *last = bucket.0;
            steps.saturating_sub(BUCKET_STEPS_BEFORE_TRUST)
        };
        let ahead =
            (1..=(steps * 4).min(BUCKETS_AHEAD_MAX)).map(|ahead| GroupKey(bucket.0.saturating_add(ahead)));
        for extent in ahead.flat_map(|bucket| self.extents(bucket)) {
            if !self.store.cache().has::<Block>(extent.cache_key(self.database)) {
                let reader = Self { store: self.store.in_class(ReadClass::Prefetch), ..self.clone() };
                tokio::spawn(async move { reader.block(extent).await.ok() });
            }
        }
    }

    async fn search(&self, group: GroupKey, page: PageNo) -> Result<Option<Entry>> {
        let entries: Vec<_> = self.stack(group).await?.iter().filter_map(|block| block.get(page)).collect();
        if entries.last().is_none_or(|entry| entry.kind == Kind::Gone) {
            return Ok(None);
        }
        if group.leader().is_none() && self.store.class() != ReadClass::Background {
            self.read_ahead(group);
        }
        Entry::fold(entries.iter(), self.size()).map(Some).map_err(Error::in_page(page))
    }
}

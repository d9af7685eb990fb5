//! Finds a snapshot's pages in as few rounds of requests as possible.
//!
//! A group says when a page has left it, so a guess at a page's group is safe: either the page is there, or the
//! directory is asked. A leader's group is in the table, a leaf's is that of the leader just read, and an overflow
//! page's is that of the leaf or the overflow page before it.

mod clippings;
mod habits;
mod outlines;
mod parts;
mod picks;
mod saved_copies;
mod underlying;
mod upper;
mod warming;

use std::borrow::Borrow;
use std::ops::Deref;
use std::sync::Arc;

use futures::future::try_join_all;
use tidewell_core::{DatabaseId, PageNo, PageSize, ReadClass};
use tidewell_layer_format::{Block, Entry, Error, Extent, GroupKey, Manifest, Result, Sheet, find_in};

pub use self::clippings::Recalled;
use self::habits::Habits;
use self::parts::PartSource;
pub use self::parts::WholeSnapshot;
pub use self::underlying::Changed;
use crate::store::bundles::Bundle;
use crate::store::pieces::{load_piece, transfer_piece};
use crate::store::transfers::Transfer;
use crate::usage::{Predictor, Usage};
use crate::{CacheKey, Cached, Object, Store, TakenRoom};

/// How many groups of a long chain are fetched ahead of its reader. SQLite reads as many in about one round.
const SEQUELS_AHEAD: usize = 48;

/// A manifest in memory.
pub struct Snapshot {
    manifest: Manifest,
    parts: PartSource,
    pub habits: Habits,
}

impl From<Manifest> for Snapshot {
    fn from(manifest: Manifest) -> Self {
        Self { manifest, parts: PartSource::default(), habits: Habits::default() }
    }
}

impl Deref for Snapshot {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.manifest
    }
}

impl Borrow<Manifest> for Snapshot {
    fn borrow(&self) -> &Manifest {
        &self.manifest
    }
}

impl Cached for Snapshot {
    fn bytes(&self) -> usize {
        self.encoded.len()
            + self.parts_bytes()
            + self.outline.sheets.len() * 32
            + self.outline.packs.len() * 64
            + (16 << 10)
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

    pub(crate) fn rely_on(&self, extents: impl IntoIterator<Item = Extent>) {
        if let Some(reliance) = self.store.reliance() {
            reliance.add(extents.into_iter().map(|extent| Object::holding(extent, self.database)));
        }
    }

    /// A page's image, perhaps still compressed.
    pub async fn image(&self, page: PageNo) -> Result<Entry> {
        self.prefetch_sequels(page);
        if let Some(number) = self.snapshot.missing_part_for_page(page) {
            Box::pin(self.load_part(number)).await?;
        }
        if let Some(entry) = self.snapshot.carried(page) {
            self.count(|usage| usage.read_some(Predictor::WakeSet, page.0, entry.bytes.len() as u64));
            return Ok(entry);
        }
        self.clipped_or(page, self.image_in_group(page)).await
    }

    async fn image_in_group(&self, page: PageNo) -> Result<Entry> {
        let bucket = GroupKey::bucket_of(page, self.size());
        let crown = &self.snapshot.outline.crown;
        let in_no_group = [&crown.upper, &crown.wide].iter().any(|pages| pages.binary_search(&page).is_ok());
        if in_no_group && let Some(entry) = self.search(bucket, page).await? {
            return Ok(entry);
        }
        let found = match self.snapshot.sheet_extent(Sheet::number(page)) {
            None => self.search(bucket, page).await?,
            Some(extent) => match self.store.cache().get::<Sheet>(extent.cache_key(self.database)) {
                Some(sheet) => self.search_by_sheet(extent, &sheet, page).await?,
                None => self.search_by_guess(extent, bucket, page).await?,
            },
        };
        found.ok_or_else(|| Error::damaged(format_args!("page {page}"), "its group doesn't hold it"))
    }

    async fn search_by_sheet(&self, extent: Extent, sheet: &Sheet, page: PageNo) -> Result<Option<Entry>> {
        self.rely_on([extent]);
        self.search(sheet.home(page, self.size()), page).await
    }

    async fn search_by_guess(&self, sheet: Extent, bucket: GroupKey, page: PageNo) -> Result<Option<Entry>> {
        let parents = self.snapshot.habits.parents_group(page);
        if parents.is_none()
            && let Some(entry) = self.search_recent(page)?
        {
            return Ok(Some(entry));
        }
        // A group outlives its leader if that is freed, so a parent is the better witness.
        for group in parents.into_iter().chain(self.group_led_by(page)) {
            if let Some(entry) = self.search(group, page).await? {
                return Ok(Some(entry));
            }
        }
        // A page that no leader names is probably in its bucket, so that is fetched beside the directory.
        self.load_rows(bucket).await?;
        self.predict(Predictor::Bucket, bucket);
        let exact = async { self.search_by_sheet(sheet, &*self.sheet(sheet).await?, page).await };
        tokio::select! {
            biased;
            Ok(Some(entry)) = self.search(bucket, page) => Ok(Some(entry)),
            found = exact => found,
        }
    }

    /// Looks in the groups that were read lately, as far as they are in memory.
    fn search_recent(&self, page: PageNo) -> Result<Option<Entry>> {
        let cached = |extent: Extent| self.store.cache().get::<Block>(extent.cache_key(self.database));
        let mut groups = self.snapshot.habits.groups();
        groups.retain(|&group| self.snapshot.missing_part_for_group(group).is_none());
        let search = |group| {
            let stack: Vec<_> = self.extents(group).map(cached).collect::<Option<_>>()?;
            self.find_in(&stack, page).transpose().inspect(|_| self.note_found(page, group))
        };
        groups.into_iter().find_map(search).transpose()
    }

    /// Only a guess, if the table isn't loaded there.
    pub(crate) fn group_led_by(&self, page: PageNo) -> Option<GroupKey> {
        let is_unknown = |group| self.snapshot.missing_part_for_group(group).is_some();
        GroupKey::led_by(page).filter(|&group| is_unknown(group) || self.snapshot.table.has(group))
    }

    /// Brings the group that a page leads into the cache, unless the tier has it.
    pub async fn prefetch(&self, page: PageNo) {
        if let Some(group) = GroupKey::led_by(page)
            && self.load_rows(group).await.is_ok()
            && !self.extents(group).next().is_some_and(|bottom| self.has_cached(bottom))
        {
            self.prefetch_group(Predictor::Signposts, group).await.ok();
        }
    }

    pub(crate) async fn prefetch_group(&self, predictor: Predictor, group: GroupKey) -> Result<()> {
        self.load_rows(group).await?;
        self.predict(predictor, group);
        self.stack(group).await.map(drop)
    }

    /// Notes a page that is being served. If it has children in its group, one of them is likely to be read next.
    pub fn remember(&self, page: PageNo, image: &[u8]) {
        if let Some(children) = self.snapshot.outline.shape.and_then(|shape| shape.children(page, image))
            && self.snapshot.outline.crown.upper.binary_search(&page).is_err()
            && let Some(group) = self.group_led_by(page).or_else(|| self.snapshot.habits.parents_group(page))
        {
            self.snapshot.habits.note_parent(page, group, children);
        }
    }

    /// Counts a group's blocks as a predictor's, if they have to be fetched.
    fn predict(&self, predictor: Predictor, group: GroupKey) {
        for extent in self.extents(group).filter(|&extent| !self.is_cached(extent)) {
            self.count(|usage| usage.ask(predictor, extent));
        }
    }

    pub(crate) fn is_cached(&self, block: Extent) -> bool {
        self.store.cache().has::<Block>(block.cache_key(self.database))
    }

    pub(crate) fn count(&self, note: impl FnOnce(&mut Usage)) {
        if self.store.class().serves_a_statement() {
            let carried = [
                (Predictor::WakeSet, self.snapshot.wake_set.memory_bytes() as u64),
                (Predictor::HeadParts, self.snapshot.parts.guessed_bytes()),
            ];
            let new = || Usage::new(self.store.prefetched().clone(), carried);
            note(self.snapshot.habits.usage.lock().get_or_insert_with(new));
        }
    }

    pub async fn sheet(&self, extent: Extent) -> Result<Arc<Sheet>> {
        load_piece(extent, &self.store, self.database, Sheet::decode).await
    }

    pub fn extents(&self, group: GroupKey) -> impl Iterator<Item = Extent> {
        self.snapshot.table.stack(group).map(|row| self.snapshot.layer(row).extent)
    }

    pub(crate) async fn block(&self, extent: Extent) -> Result<Arc<Block>> {
        self.block_from(None, extent).await
    }

    pub(crate) async fn block_from(&self, bundle: Option<Bundle>, extent: Extent) -> Result<Arc<Block>> {
        let database = self.database;
        let begin = |transfer: Transfer| async move {
            let store = transfer.store.clone();
            let cut = match bundle {
                Some(bundle) => bundle.cut(extent, &transfer).await,
                None => None,
            };
            let block = match cut.and_then(|piece| Block::decode(piece).ok()) {
                Some(block) => block,
                None => {
                    let key = extent.key(database);
                    Box::pin(transfer_piece(extent, transfer, database, key, Block::decode)).await?
                }
            };
            store.remember_slots(database, extent, &block);
            Ok(block)
        };
        self.store.load(extent.cache_key(database), begin).await
    }

    /// Fetches a group's whole stack in one round.
    pub(crate) async fn stack(&self, group: GroupKey) -> Result<Vec<Arc<Block>>> {
        let extents: Vec<_> = self.extents(group).collect();
        let _room = self.room_for(&extents).await;
        try_join_all(extents.iter().map(|&extent| self.block(extent))).await
    }

    /// No read may ask for room while it holds some.
    async fn room_for(&self, blocks: &[Extent]) -> Option<TakenRoom> {
        let missing = || blocks.iter().filter(|&&block| self.is_missing(block)).map(|block| block.length);
        self.store.group_room()?.take(missing).await
    }

    pub(crate) fn is_missing(&self, block: Extent) -> bool {
        !self.is_cached(block) && !self.store.is_loading::<Block>(block.cache_key(self.database))
    }

    /// If a page leads part of a long chain, sends for the parts that follow.
    fn prefetch_sequels(&self, page: PageNo) {
        let crown = &self.snapshot.outline.crown;
        let first = crown.sequel(page).filter(|_| self.store.class().serves_a_statement());
        let sequels = std::iter::successors(first, |&leader| crown.sequel(leader)).take(SEQUELS_AHEAD);
        let is_missing = |&group: &GroupKey| {
            self.snapshot.missing_part_for_group(group).is_some()
                || self.extents(group).any(|extent| !self.is_cached(extent))
        };
        for group in sequels.filter_map(GroupKey::led_by).filter(is_missing) {
            let reader = Self { store: self.store.in_class(ReadClass::Prefetch), ..self.clone() };
            tokio::spawn(async move { reader.prefetch_group(Predictor::Sequels, group).await.ok() });
        }
    }

    async fn search(&self, group: GroupKey, page: PageNo) -> Result<Option<Entry>> {
        self.load_rows(group).await?;
        let needs_store = |block| self.is_missing(block) && !self.has_cached(block);
        let _room = match self.store.group_room() {
            Some(room) => room.begin_read(|| self.extents(group).any(needs_store)).await,
            None => None,
        };
        let found = match self.pick_unless_warmed(group, page).await {
            None => match self.stack(group).await {
                Ok(stack) => self.find_in(&stack, page)?,
                Err(failure) => Box::pin(self.pick_saved_or(group, page, failure)).await?,
            },
            Some(picked) => picked,
        };
        if found.is_some() {
            self.note_found(page, group);
            self.count(|usage| usage.read(self.extents(group)));
            self.snapshot.habits.note_group(group);
        }
        Ok(found)
    }

    pub(crate) fn find_in(&self, stack: &[Arc<Block>], page: PageNo) -> Result<Option<Entry>> {
        find_in(stack, page, self.size())
    }
}

//! Reads many leaves a group at a time, for a compute that is filling its cache with a whole tree.
//!
//! Page by page, each would find its group and its blocks afresh, which costs more than expanding it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tidewell_core::{DatabaseId, PageNo};
use tidewell_layer_format::{Block, Error, Extent, GroupKey, Result, Sheet};

use crate::store::bundles::{Bundle, Sealed};
use crate::{CacheKey, Reader, Store, View};

const SAMPLE_PAGES: usize = 16;

/// Pages that the snapshot has in one group, or else that it lacks.
pub struct Siblings {
    pub pages: Vec<PageNo>,
    blocks: Vec<Extent>,
    stack: Vec<Arc<Block>>,
}

/// A group that is in memory for a fill that has yet to ask for it.
pub struct Opened {
    store: Store,
    database: DatabaseId,
    blocks: Vec<Extent>,
    /// Its only block, as that was read.
    unkept: Option<Sealed>,
    asked: Instant,
}

impl Siblings {
    /// The lengths of the blocks that they hold once they are loaded.
    pub fn block_lengths(&self) -> impl Iterator<Item = u32> {
        self.blocks.iter().map(|block| block.length)
    }

    /// It names their group.
    pub fn bottom(&self) -> Option<Extent> {
        self.blocks.first().copied()
    }
}

impl Opened {
    /// Waits for the tier to take the group, which may then leave memory. False if it can't, or if the group has several
    /// blocks, so that each leaf would take as many reads.
    pub async fn put_aside(&self) -> bool {
        let (Self { store, database, asked, .. }, &[block]) = (self, &self.blocks[..]) else { return false };
        let key = &block.key(*database);
        let is_kept = match self.unkept.as_ref().and_then(Sealed::get) {
            _ if store.has_kept(key, block.range()) => true,
            Some(sealed) => store.keep_in_turn(key, block.offset.into(), sealed, *asked).await,
            None => false,
        };
        if is_kept {
            spend(store, *database, &self.blocks);
        }
        is_kept
    }
}

fn spend(store: &Store, database: DatabaseId, blocks: &[Extent]) {
    store.cache().spend::<Block>(blocks.iter().map(|block| (block.cache_key(database), block.length.into())));
}

impl View {
    /// Whether most of these pages, by a sample, are the top ones of their groups.
    pub fn are_mostly_leaders(&self, pages: impl ExactSizeIterator<Item = PageNo>) -> bool {
        let step = pages.len().div_ceil(SAMPLE_PAGES).max(1);
        let sample = pages.step_by(step);
        sample.len() < 2 * sample.filter(|&page| self.led_group(page).is_some()).count()
    }

    fn led_group(&self, page: PageNo) -> Option<GroupKey> {
        let snapshot = &self.reader.snapshot;
        let is_known = |&group: &GroupKey| snapshot.missing_part_for_group(group).is_none();
        self.reader.group_led_by(page).filter(is_known)
    }

    /// Sorts pages into their groups, and those into batches of neighbours whose blocks take about so many bytes.
    pub async fn siblings(&self, pages: &[PageNo], batch_bytes: u64) -> Result<Vec<Vec<Siblings>>> {
        let (snapshot, size) = (&self.reader.snapshot, self.page_size());
        let is_stored = |page: &PageNo| page.0 <= snapshot.outline.page_count;
        // A leader needs no directory. Looking each leaf up in the table would cost more than that does.
        let asks_table = self.are_mostly_leaders(pages.iter().copied());
        let led_group = |page| asks_table.then(|| self.led_group(page)).flatten();
        let led = pages.iter().copied().filter(|&page| is_stored(&page) && led_group(page).is_none());
        let numbers = BTreeSet::from_iter(led.map(Sheet::number));
        let stored = numbers.into_iter().filter_map(|number| Some((number, snapshot.sheet_extent(number)?)));
        let load = async |(number, extent)| {
            self.reader.rely_on([extent]);
            Ok::<_, Error>((number, self.reader.sheet(extent).await?))
        };
        let sheets = BTreeMap::from_iter(try_join_all(Vec::from_iter(stored.map(load))).await?);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for &page in pages {
            let home = || match sheets.get(&Sheet::number(page)) {
                Some(sheet) => sheet.home(page, size),
                None => GroupKey::bucket_of(page, size),
            };
            let group = is_stored(&page).then(|| led_group(page).unwrap_or_else(home));
            groups.entry(group).or_default().push(page);
        }
        try_join_all(Vec::from_iter(groups.keys().flatten().map(|&group| self.reader.load_rows(group))))
            .await?;
        let siblings = |(group, pages): (Option<GroupKey>, _)| {
            let blocks = Vec::from_iter(group.into_iter().flat_map(|group| self.reader.extents(group)));
            Siblings { pages, blocks, stack: Vec::new() }
        };
        let mut groups = Vec::from_iter(groups.into_iter().map(siblings));
        // Pages that are newer than the snapshot go last, since they are made from those of the groups.
        groups.sort_by_key(|siblings| (siblings.blocks.is_empty(), siblings.blocks.last().copied()));
        let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), 0);
        for siblings in groups {
            let own_bytes: u64 = siblings.block_lengths().map(u64::from).sum();
            match batches.last_mut().filter(|_| bytes + own_bytes <= batch_bytes || own_bytes == 0) {
                Some(batch) => batch.push(siblings),
                None => {
                    batches.push(vec![siblings]);
                    bytes = 0;
                }
            }
            bytes += own_bytes;
        }
        Ok(batches)
    }

    /// Blocks that lie side by side come in one request. A group that fails is left to the reads of its pages.
    pub async fn load_siblings(&self, batch: &mut [Siblings]) {
        self.load_from(self.bundle(&self.reader.store, batch.iter()), batch).await;
    }

    /// The same, but the tier gets a group of one block only once that is [put aside](Opened::put_aside). A tier that is
    /// behind then takes none that the fill has had. Gives each of the batch's groups.
    pub async fn open_siblings(&self, batch: &mut [Siblings]) -> Vec<Opened> {
        let (Reader { store, database, .. }, asked) = (&self.reader, Instant::now());
        let mut bundles =
            self.bundle(&store.keeping_nothing(), batch.iter().filter(|it| it.blocks.len() == 1));
        let unkept = Vec::from_iter(batch.iter().map(|it| Some(bundles.get(&it.bottom()?)?.sealed.clone())));
        // Upper blocks are so short that the link would seem to have room for two requests for each.
        bundles.extend(self.bundle(&store.unhedged(), batch.iter().filter(|it| it.blocks.len() > 1)));
        self.load_from(bundles, batch).await;
        let opened = |(siblings, unkept): (&Siblings, Option<Sealed>)| {
            let blocks = siblings.blocks.clone();
            Opened { store: store.clone(), database: *database, blocks, unkept, asked }
        };
        batch.iter().zip(unkept).map(opened).collect()
    }

    fn bundle<'a>(
        &self,
        store: &Store,
        groups: impl Iterator<Item = &'a Siblings>,
    ) -> BTreeMap<Extent, Bundle> {
        let reader @ &Reader { database, .. } = &self.reader;
        let blocks = groups.flat_map(|siblings| siblings.blocks.iter().copied());
        let missing =
            blocks.filter(|&block| reader.is_missing(block) && !store.has_sent_for(database, block));
        store.bundle(database, missing.collect())
    }

    async fn load_from(&self, mut bundles: BTreeMap<Extent, Bundle>, batch: &mut [Siblings]) {
        let reader = &self.reader;
        let loads = Vec::from_iter(batch.iter_mut().map(|siblings| {
            let load = |&block: &Extent| reader.block_from(bundles.remove(&block), block);
            let stack = try_join_all(Vec::from_iter(siblings.blocks.iter().map(load)));
            async move {
                if let Ok(stack) = stack.await {
                    reader.rely_on(siblings.blocks.iter().copied());
                    siblings.stack = stack;
                }
            }
        }));
        join_all(loads).await;
    }

    /// As [`Self::read`], and quicker for one of these siblings once they are loaded.
    pub async fn read_among(&self, siblings: &Siblings, page: PageNo) -> Result<Bytes> {
        self.read_over(&siblings.stack, page).await
    }

    /// Their reader has them now. So a cache that is short of room drops their group, and keeps one that is still to be read.
    pub fn release(&self, siblings: Siblings) {
        spend(&self.reader.store, self.reader.database, &siblings.blocks);
    }
}

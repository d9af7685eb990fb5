//! Reads single pages out of the blocks in a tier. A first page needs a few pages of each of fifty groups, and reading
//! those whole would take most of its time.
//!
//! Such a *pick* can't check its block's seal, and the tier keeps bytes as the store sent them. So it counts only if the
//! directory has the page in that group, the block's end names its place, its slots are in order, and the page matches
//! its checksum. Otherwise the whole block is read as ever.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tidewell_core::PageNo;
use tidewell_layer_format::{Block, Entry, Error, Extent, GroupKey, Layer, Sheet, Slots};
use tokio::sync::OnceCell;

use crate::{CacheKey, Cached, Reader, Store};

/// A shorter block costs little more than one page of it.
const BLOCK_BYTES_MIN: u32 = 128 << 10;
/// A block that is asked for more pages is being scanned, or is busy, and is read whole.
const PICKS_MAX: usize = 12;

/// What has been read of one group's bottom block.
struct Picks {
    layer: Layer,
    slots: Slots,
    /// Each as a block of its own.
    pages: Mutex<BTreeMap<PageNo, Arc<OnceCell<Arc<Block>>>>>,
}

impl Cached for Picks {
    fn bytes(&self) -> usize {
        let members = usize::from(self.layer.members);
        Slots::bytes_for(members) + PICKS_MAX * self.layer.extent.length as usize / members.max(1)
    }
}

async fn part(store: &Store, key: &str, block: Extent, within: Range<usize>) -> Option<Bytes> {
    let start = block.range().start;
    store.kept(key, start + within.start as u64..start + within.end as u64).await
}

impl Picks {
    async fn read(store: Store, key: String, layer: Layer) -> Option<Self> {
        let Layer { extent, members } = layer;
        let seal = Extent::seal(Vec::new(), extent.object, extent.offset).1;
        let (length, place) = (extent.length as usize - seal.len(), &seal[..seal.len() - size_of::<u32>()]);
        let (start, end) = tokio::join!(
            part(&store, &key, extent, 0..Slots::bytes_for(members.into())),
            part(&store, &key, extent, length..length + place.len())
        );
        let slots = Slots::decode(length, start?).ok()?;
        (end? == place).then(|| Self { layer, slots, pages: Mutex::default() })
    }
}

impl Reader {
    /// A page of this group, if the wake relies on the tier and a pick is the quickest way to it.
    pub(crate) async fn pick(&self, group: GroupKey, page: PageNo) -> Option<Entry> {
        let bottom = self.snapshot.layer(self.snapshot.table.stack(group).next()?);
        let is_worthwhile = bottom.extent.length >= BLOCK_BYTES_MIN
            && !self.is_cached(bottom.extent)
            && self.store.class().serves_a_statement()
            && self.extents(group).chain(self.sheet_of(page)).all(|extent| self.has_cached(extent))
            && self.store.allow_pick(self.database);
        if is_worthwhile { Box::pin(self.pick_from(bottom, group, page)).await } else { None }
    }

    async fn pick_from(&self, bottom: Layer, group: GroupKey, page: PageNo) -> Option<Entry> {
        let begin = |_| {
            let read = Picks::read(self.store.clone(), bottom.extent.key(self.database), bottom);
            async { read.await.ok_or_else(|| Error::Unavailable("the tier has no sound slots".into())) }
        };
        let (sheet, picks, upper) = tokio::join!(
            self.sheet(self.sheet_of(page)?),
            self.store.load(bottom.extent.cache_key(self.database), begin),
            try_join_all(self.extents(group).skip(1).map(|extent| self.block(extent)))
        );
        (sheet.ok()?.home(page, self.size()) == group).then_some(())?;
        let stack = [vec![self.pick_bottom(&*picks.ok()?, page).await?], upper.ok()?].concat();
        self.find_in(&stack, page).ok()?.filter(|entry| entry.page(self.size()).is_ok())
    }

    async fn pick_bottom(&self, picks: &Picks, page: PageNo) -> Option<Arc<Block>> {
        let (extent, key) = (picks.layer.extent, picks.layer.extent.key(self.database));
        let (within, block) = picks.slots.locate(page)?;
        let cell = {
            let mut pages = picks.pages.lock();
            (pages.len() < PICKS_MAX || pages.contains_key(&page))
                .then(|| pages.entry(page).or_default().clone())?
        };
        let read = async { part(&self.store, &key, extent, within).await.map(block).map(Arc::new).ok_or(()) };
        cell.get_or_try_init(|| read).await.ok().cloned()
    }

    /// Stands for a block in reads of this page, if that has been picked from it.
    pub(crate) fn picked(&self, block: Extent, page: PageNo) -> Option<Arc<Block>> {
        let picks = self.store.cache().get::<Picks>(block.cache_key(self.database))?;
        picks.pages.lock().get(&page)?.get().cloned()
    }

    fn sheet_of(&self, page: PageNo) -> Option<Extent> {
        self.snapshot.sheet_extent(Sheet::number(page))
    }
}

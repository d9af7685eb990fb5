//! The single pages that a tier had of a pack that the store has lost or damaged, saved beside its other remnants.
//!
//! No seal covers a page that was read alone, so it can't be saved as a range. It goes into a copy of its block's map
//! instead, in an outline at `KEY.saved/pages_FIRST_LAST_CHECKSUM`. The two numbers are offsets of blocks.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use tidewell_core::{DatabaseId, PageNo, PageSize, checksum};
use tidewell_layer_format::{Block, BlockMap, Entry, Extent, Kind, PackOutline, Result};

use crate::store::remnants::FOLDER;
use crate::{CacheKey, Object, Store};

/// A read of one page fetches a whole outline, so one ends once it has this much.
const OUTLINE_BYTES: usize = 1 << 20;

type Pages = BTreeMap<PageNo, Entry>;

fn blocks_of(name: &str) -> Option<RangeInclusive<u32>> {
    let mut numbers = name.split_once(FOLDER)?.1.strip_prefix("pages_")?.split('_');
    Some(numbers.next()?.parse().ok()?..=numbers.next()?.parse().ok()?)
}

fn map_in(outline: &Bytes, block: Extent) -> Option<BlockMap> {
    let index = outline.get(..PackOutline::index_length(outline)? as usize)?;
    let piece = PackOutline::decode(block.object, outline.slice_ref(index)).ok()?.map_of(block.offset)?;
    let sealed = outline.get(piece.offset as usize..piece.range().end as usize)?;
    BlockMap::decode(block, piece.unseal(outline.slice_ref(sealed)).ok()?).ok()
}

fn pages_in(map: &BlockMap) -> impl Iterator<Item = (PageNo, Entry)> {
    map.slots.pages().filter_map(|(page, _)| Some((page, map.kept(page)?)))
}

fn with_pages(block: Extent, map: &BlockMap, pages: &Pages) -> Vec<u8> {
    let is_overflow = |page| map.slots.find(page).is_some_and(|index| map.is_overflow(index));
    BlockMap::encode(block, &map.slots, is_overflow, pages)
}

impl Store {
    /// The outlines that have been saved of a pack, and that may have one of these blocks.
    async fn saved_outlines(&self, key: &str, blocks: &[Extent]) -> Result<Vec<Bytes>> {
        let mut outlines = Vec::new();
        for name in self.list(&format!("{key}{FOLDER}")).await? {
            if blocks_of(&name).is_some_and(|offsets| blocks.iter().any(|it| offsets.contains(&it.offset))) {
                outlines.push(self.get(&name).await?);
            }
        }
        Ok(outlines)
    }

    /// A block's map, with every page that any server has saved. A garbled image hides no sound one.
    pub(crate) async fn saved_map(
        &self,
        key: &str,
        block: Extent,
        size: PageSize,
    ) -> Result<Option<BlockMap>> {
        let outlines = self.saved_outlines(key, &[block]).await?;
        let maps: Vec<_> = outlines.iter().filter_map(|outline| map_in(outline, block)).collect();
        let may_be_sound = |(_, entry): &(_, Entry)| entry.kind != Kind::Image || entry.page(size).is_ok();
        let pages = maps.iter().flat_map(pages_in).filter(may_be_sound).collect();
        Ok(maps.first().and_then(|map| BlockMap::decode(block, with_pages(block, map, &pages).into()).ok()))
    }

    /// What the tier has of a block's pages, in its outline or by themselves.
    async fn kept_pages(&self, key: &str, block: Extent, map: &BlockMap) -> Result<Pages> {
        let (mut pages, start) = (Pages::from_iter(pages_in(map)), block.range().start);
        for (index, (page, _)) in map.slots.pages().enumerate() {
            let own = map.slots.range(index);
            let range = start + own.start as u64..start + own.end as u64;
            if !range.is_empty() && !pages.contains_key(&page) && self.has_kept(key, range.clone()) {
                pages.insert(page, map.slots.entry(index, self.last_copy(key, range).await?));
            }
        }
        Ok(pages)
    }

    /// Uploads the pages of those of a database's blocks that lie in an object, and that no cache has whole.
    pub async fn save_pages(
        &self,
        (database, pieces): (DatabaseId, &[Extent]),
        object: Object,
    ) -> Result<()> {
        let key = &object.key();
        let is_whole =
            |it: &Extent| self.has_kept(key, it.range()) || self.cache().has::<Block>(it.cache_key(database));
        let mut blocks =
            Vec::from_iter(pieces.iter().copied().filter(|it| it.object == object.id && !is_whole(it)));
        blocks.sort_unstable_by_key(|block| block.offset);
        let (saved, mut maps, mut bytes) = (self.saved_outlines(key, &blocks).await?, BTreeMap::new(), 0);
        for block in blocks {
            let Some(mapped) = self.mapped(database, block).await else { continue };
            let pages = self.kept_pages(key, block, &mapped.map).await?;
            let earlier: Vec<_> = saved.iter().filter_map(|outline| map_in(outline, block)).collect();
            let is_saved = |(page, entry): (&PageNo, &Entry)| {
                earlier.iter().filter_map(|map| map.kept(*page)).any(|it| it.bytes == entry.bytes)
            };
            // The slots of an upper block count by themselves, since they say that it has no newer image of a page.
            if !earlier.is_empty() && pages.iter().all(is_saved) {
                continue;
            }
            let map = with_pages(block, &mapped.map, &pages);
            bytes += map.len();
            maps.insert(block.offset, map);
            if bytes >= OUTLINE_BYTES {
                self.save_outline(object, std::mem::take(&mut maps)).await?;
                bytes = 0;
            }
        }
        self.save_outline(object, maps).await
    }

    async fn save_outline(&self, object: Object, maps: BTreeMap<u32, Vec<u8>>) -> Result<()> {
        let Some((&first, &last)) = maps.keys().next().zip(maps.keys().next_back()) else { return Ok(()) };
        let outline = PackOutline::encode(object.id, maps);
        self.put(&format!("{}{FOLDER}pages_{first}_{last}_{:x}", object.key(), checksum(&outline)), outline)
            .await
    }
}

//! Derives the outlines of a snapshot's packs, and keeps them in the tier.
//!
//! Of a large bottom block it reads only the slots and the interior pages, which no seal covers. They count if the seal
//! before them names their pack, the slots and the blocks above them give just the pages that the directory has in that
//! group, and each page matches its checksum. Any other block is read whole.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewell_core::PageNo;
use tidewell_layer_format::{
    Block, BlockMap, Directory, Entry, Error, Extent, GroupKey, Kind, Layer, ObjectId, PackOutline, Result,
    Role, SEAL_BYTES, Sheet, Slots,
};

use crate::store::maps::outline_of;
use crate::{CacheKey, Reader, Store, fetch_many};

/// An outline has all the pages of a block of up to this size.
const KEPT_BYTES_MAX: u32 = 8 << 10;
/// Two requests cost more than this many bytes, so a smaller block is read whole, and a smaller gap is read too.
const REQUEST_BYTES: u32 = 32 << 10;
const BLOCKS_AT_ONCE: usize = 128;
/// Of the blocks that are read whole.
const BATCH_BYTES: u64 = 16 << 20;

/// A live block.
#[derive(Clone, Copy)]
struct Placed {
    group: GroupKey,
    layer: Layer,
    is_bottom: bool,
}

impl Placed {
    fn is_read_whole(&self) -> bool {
        needs_its_seal(self.layer.extent, self.is_bottom)
    }
}

/// Whether a block is only ever taken from the store whole. Any other can be [salvaged](Reader::salvage_bottom).
pub(super) fn needs_its_seal(block: Extent, is_bottom: bool) -> bool {
    !is_bottom || block.length <= REQUEST_BYTES || block.offset == 0
}

impl Reader {
    /// Whether its pack's outline has all of a block's pages.
    pub fn is_in_outline(&self, block: Extent) -> bool {
        block.length <= KEPT_BYTES_MAX
    }

    /// The live blocks of each pack that has any. Packs of upper blocks are first, since bottom ones are checked by those.
    fn live_blocks(&self) -> Vec<Vec<Placed>> {
        let (mut packs, mut last) = (BTreeMap::<ObjectId, Vec<_>>::new(), None);
        for row in self.snapshot.table.rows() {
            let (layer, is_bottom) = (self.snapshot.layer(row), last.replace(row.group) != Some(row.group));
            packs.entry(layer.extent.object).or_default().push(Placed { group: row.group, layer, is_bottom });
        }
        let mut packs: Vec<_> = packs.into_values().collect();
        packs.sort_by_cached_key(|blocks| blocks.iter().all(|it| it.is_bottom));
        packs
    }

    fn outline_key(&self, blocks: &[Placed]) -> String {
        outline_of(blocks[0].layer.extent).key(self.database)
    }

    /// The tier's key for the outline of each pack that has a live block. The snapshot must have all its parts.
    pub fn outline_keys(&self) -> Vec<String> {
        self.live_blocks().iter().map(|blocks| self.outline_key(blocks)).collect()
    }

    /// The size of those outlines, which is an estimate for any that the tier lacks.
    pub fn outline_bytes(&self) -> u64 {
        let estimate = |it: &Placed| match it.layer.extent {
            extent if self.is_in_outline(extent) => u64::from(extent.length) * 9 / 8,
            _ if it.is_bottom => {
                (Slots::bytes_for(it.layer.members.into()) + self.size().bytes() * 3 / 4) as u64
            }
            extent => u64::from(extent.length).min(Slots::bytes_for(it.layer.members.into()) as u64 * 8) / 8,
        };
        let bytes = |blocks: &Vec<Placed>| match self.store.kept_length(&self.outline_key(blocks)) {
            0 => blocks.iter().map(estimate).sum(),
            kept => kept,
        };
        self.live_blocks().iter().map(bytes).sum()
    }

    /// The outline of these blocks' pack, if the tier has all of it.
    async fn whole_outline(&self, blocks: &[Placed]) -> Option<PackOutline> {
        let outline = self.store.read_outline(self.database, blocks[0].layer.extent).await?;
        self.store.has_kept(&self.outline_key(blocks), 0..outline.length()).then_some(outline)
    }

    /// Whether the tier has outlines of all the snapshot's blocks.
    pub async fn has_outlines(&self) -> bool {
        for blocks in self.live_blocks() {
            if !lacking(self.whole_outline(&blocks).await.as_ref(), &blocks).is_empty() {
                return false;
            }
        }
        true
    }

    /// Whether the tier has begun an outline for packs that hold most of the snapshot. It reads nothing.
    pub fn is_mostly_outlined(&self) -> bool {
        let (mut outlined, mut all) = (0, 0);
        for pack in &self.snapshot.outline.packs {
            let key = pack.id.outline().key(pack.owner.unwrap_or(self.database));
            outlined += if self.store.has_kept(&key, 0..1) { pack.length } else { 0 };
            all += pack.length;
        }
        outlined > all / 4 * 3
    }

    /// Derives and keeps whatever the tier lacks of the outlines. Gives how many bytes that has read from the store.
    pub async fn keep_outlines(&self) -> Result<u64> {
        let deriver = Deriver::new(self);
        for blocks in self.live_blocks() {
            let old = self.whole_outline(&blocks).await;
            let lacking = lacking(old.as_ref(), &blocks);
            if !lacking.is_empty() {
                deriver.keep(old, lacking).await?;
            }
        }
        Ok(deriver.fetched.into_inner())
    }

    /// A map of a group's bottom block, with this page's entry, in two rounds of small reads. Gives nothing if the block
    /// must be read whole.
    pub(super) async fn fetch_map(&self, group: GroupKey, page: PageNo) -> Option<BlockMap> {
        let (deriver, placed) = (Deriver::new(self), self.bottom_with_slots(group)?);
        let upper = try_join_all(Vec::from_iter(self.extents(group).skip(1).map(|block| self.block(block))));
        let (slots, _upper) = tokio::try_join!(deriver.unchecked_slots(&placed), upper).ok()?;
        let (slots, block) = (slots?, placed.layer.extent);
        let wanted = Vec::from_iter(slots.find(page).map(|index| (index, page)));
        let (agrees, kept) = tokio::try_join!(
            deriver.agrees_with_directory(group, &slots),
            deriver.entries(block, &slots, &wanted)
        )
        .ok()?;
        BlockMap::decode(block, deriver.encode(block, &slots, &kept.filter(|_| agrees)?).into()).ok()
    }

    /// A group's bottom block, unless it is only ever read whole.
    fn bottom_with_slots(&self, group: GroupKey) -> Option<Placed> {
        let layer = self.snapshot.layer(self.snapshot.table.stack(group).next()?);
        Some(Placed { group, layer, is_bottom: true }).filter(|it| !it.is_read_whole())
    }

    /// A map with every entry of a group's bottom block, whatever its seal says, if an outline would accept its slots.
    /// Each entry must still match its own checksum.
    pub(super) async fn salvage_bottom(&self, group: GroupKey) -> Result<Option<BlockMap>> {
        let deriver = Deriver::new(self);
        let Some(placed) = self.bottom_with_slots(group) else { return Ok(None) };
        let salvage = async {
            let Some(slots) = deriver.checked_slots(&placed).await? else { return Ok(None) };
            let block = placed.layer.extent;
            let bytes = deriver.read(&block.key(self.database), block.range()).await?;
            let entry = |(index, (page, _))| {
                Some((page, slots.entry(index, bytes.slice_ref(bytes.get(slots.range(index))?))))
            };
            let entries = slots.pages().enumerate().filter_map(entry).collect();
            Ok(BlockMap::decode(block, deriver.encode(block, &slots, &entries).into()).ok())
        };
        salvage.await.or_else(|error: Error| if error.is_damage() { Ok(None) } else { Err(error) })
    }
}

fn lacking(outline: Option<&PackOutline>, blocks: &[Placed]) -> Vec<Placed> {
    let lacks = |it: &&Placed| outline.is_none_or(|outline| outline.map_of(it.layer.extent.offset).is_none());
    blocks.iter().filter(lacks).copied().collect()
}

struct Deriver<'a> {
    reader: &'a Reader,
    store: Store,
    /// The sheets that have been needed.
    directory: Mutex<Directory>,
    fetched: AtomicU64,
}

impl<'a> Deriver<'a> {
    fn new(reader: &'a Reader) -> Self {
        let directory = Directory { size: reader.size(), sheets: Default::default() }.into();
        Self { reader, store: reader.store.keeping_nothing(), directory, fetched: AtomicU64::new(0) }
    }

    /// Replaces a pack's outline with one that has these blocks too. A branch may still need the old one's.
    async fn keep(&self, old: Option<PackOutline>, mut blocks: Vec<Placed>) -> Result<()> {
        let (Reader { store, database, .. }, asked) = (self.reader, Instant::now());
        let (key, first) = (self.reader.outline_key(&blocks), blocks[0].layer.extent);
        let refused = || Error::Unavailable("the page server's disk can't take an outline".into());
        store.tier().filter(|tier| tier.capacity() > 0).ok_or_else(refused)?;

        let mut maps = BTreeMap::new();
        if let Some(old) = old {
            let bytes = store.kept(&key, 0..old.length()).await.ok_or_else(refused)?;
            for (block, map) in old.blocks().filter_map(|block| Some((block, old.map_of(block)?))) {
                let sealed = bytes.slice(map.offset as usize..map.range().end as usize);
                maps.extend(map.unseal(sealed).ok().map(|map| (block, map.to_vec())));
            }
        }
        blocks.sort_unstable_by_key(|it| it.layer.extent);
        let (mut whole, large): (Vec<_>, Vec<_>) = blocks.into_iter().partition(Placed::is_read_whole);
        let reads: Vec<_> = large.iter().map(|block| self.map_by_slots(block)).collect();
        let by_slots: Vec<_> = stream::iter(reads).buffered(BLOCKS_AT_ONCE).try_collect().await?;
        for (block, map) in large.into_iter().zip(by_slots) {
            match map {
                Some(map) => drop(maps.insert(block.layer.extent.offset, map)),
                None => whole.push(block),
            }
        }
        whole.sort_unstable_by_key(|it| it.layer.extent);
        let batch_of = |it: &Placed| u64::from(it.layer.extent.offset) / BATCH_BYTES;
        let mut batches = Vec::new();
        for batch in whole.chunk_by(|a, b| batch_of(a) == batch_of(b)) {
            batches.push(self.map_whole(batch));
        }
        maps.extend(stream::iter(batches).buffered(4).try_concat().await?);

        let outline = PackOutline::encode(first.object, maps);
        store.forget(&key);
        store.cache().remove::<PackOutline>(outline_of(first).cache_key(*database));
        store.keep_in_turn(&key, 0, outline, asked).await.then_some(()).ok_or_else(refused)
    }

    fn count(&self, key: &str, range: Range<u64>) {
        if !self.store.has_kept(key, range.clone()) {
            self.fetched.fetch_add(range.end - range.start, Relaxed);
        }
    }

    async fn read(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        self.count(key, range.clone());
        self.store.get_range(key, range).await
    }

    async fn load_sheets(&self, slots: &Slots) -> Result<()> {
        let mut numbers: Vec<_> = slots.pages().map(|(page, _)| Sheet::number(page)).collect();
        numbers.dedup();
        numbers.retain(|number| !self.directory.lock().sheets.contains_key(number));
        let load = async |number| {
            let sheet = match self.reader.snapshot.sheet_extent(number) {
                Some(extent) => self.reader.sheet(extent).await?,
                None => Arc::new(Sheet::blank()),
            };
            self.directory.lock().sheets.entry(number).or_insert(sheet);
            Ok(())
        };
        try_join_all(numbers.into_iter().map(load).collect::<Vec<_>>()).await.map(drop)
    }

    /// The slots of the interior pages that a descent may need, and that the head doesn't carry.
    fn interior(&self, group: GroupKey, slots: &Slots) -> Vec<(usize, PageNo)> {
        let (directory, snapshot) = (self.directory.lock(), &self.reader.snapshot);
        let crown = &snapshot.outline.crown;
        let is_interior = |page: PageNo| match directory.role(page) {
            Role::Inner => true,
            Role::Overflow => false,
            _ if group.leader().is_some() => group.leader() == Some(page),
            _ => [&crown.upper, &crown.wide].iter().any(|pages| pages.binary_search(&page).is_ok()),
        };
        slots.pages().map(|(page, _)| page).enumerate().filter(|&(_, page)| is_interior(page)).collect()
    }

    fn encode(&self, block: Extent, slots: &Slots, kept: &BTreeMap<PageNo, Entry>) -> Vec<u8> {
        let directory = self.directory.lock();
        BlockMap::encode(block, slots, |page| directory.role(page) == Role::Overflow, kept)
    }

    /// Takes blocks of one pack, in order.
    async fn map_whole(&self, blocks: &[Placed]) -> Result<Vec<(u32, Vec<u8>)>> {
        let extents: Vec<_> = blocks.iter().map(|it| it.layer.extent).collect();
        let (key, mut maps) = (extents[0].key(self.reader.database), Vec::new());
        extents.iter().for_each(|extent| self.count(&key, extent.range()));
        let read = fetch_many(&self.store, extents, |_| key.clone(), Block::decode).await?;
        for (placed, (extent, block)) in blocks.iter().zip(read) {
            let slots = Slots::of(&block);
            self.load_sheets(&slots).await?;
            let kept = match self.reader.is_in_outline(extent) {
                true => block.entries().collect(),
                false => {
                    let interior = self.interior(placed.group, &slots).into_iter();
                    interior.filter_map(|(_, page)| Some((page, block.get(page)?))).collect()
                }
            };
            maps.push((extent.offset, self.encode(extent, &slots, &kept)));
        }
        Ok(maps)
    }

    /// A bottom block's slots, unless they fail a check.
    async fn checked_slots(&self, placed: &Placed) -> Result<Option<Slots>> {
        let Some(slots) = self.unchecked_slots(placed).await? else { return Ok(None) };
        Ok(self.agrees_with_directory(placed.group, &slots).await?.then_some(slots))
    }

    /// The same, before they have been compared with the directory.
    async fn unchecked_slots(&self, &Placed { layer, .. }: &Placed) -> Result<Option<Slots>> {
        let (block, start) = (layer.extent, layer.extent.range().start);
        let key = &block.key(self.reader.database);
        let end = start + Slots::bytes_for(layer.members.into()) as u64;
        let mut bytes = self.read(key, start.saturating_sub(SEAL_BYTES as u64)..end).await?;
        let is_of_pack = bytes.split_to(SEAL_BYTES).starts_with(&block.object.nonce.to_le_bytes());
        let is_sound = |slots: &Slots| is_of_pack && slots.count() == usize::from(layer.members);
        let Some(slots) = Slots::decode(block, bytes).ok().filter(is_sound) else { return Ok(None) };
        // A wrong number could name any of thousands of sheets.
        let is_in_file = |(page, _): (PageNo, _)| page.0 <= self.reader.snapshot.outline.page_count;
        Ok(Some(slots).filter(|slots| slots.pages().all(is_in_file)))
    }

    /// Gives nothing if what it has read fails a check.
    async fn map_by_slots(&self, placed @ &Placed { group, layer, .. }: &Placed) -> Result<Option<Vec<u8>>> {
        let Some(slots) = self.checked_slots(placed).await? else { return Ok(None) };
        let kept = self.entries(layer.extent, &slots, &self.interior(group, &slots)).await?;
        Ok(kept.map(|kept| self.encode(layer.extent, &slots, &kept)))
    }

    /// The entries of these slots of a bottom block, unless one doesn't match its checksum.
    async fn entries(
        &self,
        block: Extent,
        slots: &Slots,
        wanted: &[(usize, PageNo)],
    ) -> Result<Option<BTreeMap<PageNo, Entry>>> {
        let (key, start, mut kept) = (&block.key(self.reader.database), block.range().start, BTreeMap::new());
        let is_near = |a: &(usize, _), b: &(usize, _)| {
            slots.range(b.0).start - slots.range(a.0).end <= REQUEST_BYTES as usize
        };
        for run in Vec::from_iter(wanted.chunk_by(is_near)) {
            let (from, to) = (slots.range(run[0].0).start, slots.range(run[run.len() - 1].0).end);
            let bytes = self.read(key, start + from as u64..start + to as u64).await?;
            for &(index, page) in run {
                let own = slots.range(index);
                let entry = slots.entry(index, bytes.slice(own.start - from..own.end - from));
                if entry.page(self.reader.size()).is_err() {
                    return Ok(None);
                }
                kept.insert(page, entry);
            }
        }
        Ok(Some(kept))
    }

    /// Whether a bottom block with these slots would leave its group with just the pages that it should have.
    async fn agrees_with_directory(&self, group: GroupKey, bottom: &Slots) -> Result<bool> {
        let Reader { store, database, snapshot } = self.reader;
        self.load_sheets(bottom).await?;
        let images = bottom.pages().filter(|&(_, kind)| kind == Kind::Image);
        let mut members: BTreeSet<_> = images.map(|(page, _)| page).collect();
        let mut is_sound = members.len() == bottom.count();
        for extent in Vec::from_iter(self.reader.extents(group).skip(1)) {
            let upper: Vec<_> = match store.mapped(*database, extent).await {
                Some(mapped) => mapped.map.slots.pages().collect(),
                None if let Some(block) = store.cache().get::<Block>(extent.cache_key(*database)) => {
                    Slots::of(&block).pages().collect()
                }
                None => {
                    let key = extent.key(*database);
                    let sealed = self.read(&key, extent.range()).await?;
                    let Ok(block) = extent.open(&key, sealed, Block::decode) else { return Ok(false) };
                    Slots::of(&block).pages().collect()
                }
            };
            for (page, kind) in upper {
                match kind {
                    Kind::Gone => is_sound &= members.remove(&page),
                    _ => drop(members.insert(page)),
                }
            }
        }
        let directory = self.directory.lock();
        let is_placed = |(page, _): (PageNo, _)| !members.contains(&page) || directory.home(page) == group;
        Ok(is_sound && members.len() == snapshot.table.members(group) && bottom.pages().all(is_placed))
    }
}

//! Reads one page of a group alone, from the tier or from the store. A first page needs a leaf or two of each of a hundred
//! groups, and a hot writer one leaf of each of thousands.
//!
//! Such a *pick* can't check its block's seal. So it goes only by slots that have been checked, and counts only if its page
//! matches its checksum. Otherwise the group is read whole. If that meets damage, the page is picked from what is left.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::join_all;
use tidewell_core::{PageNo, ReadClass};
use tidewell_layer_format::{Block, Entry, Error, Extent, GroupKey, Kind, Result, fold};

use super::outlines::needs_its_seal;
use crate::store::maps::{Cut, Mapped, PICK_BYTES, absent};
use crate::store::transfers::Transfer;
use crate::{CacheKey, Cached, Key, Reader};

/// A leaf brings the overflow pages that lie this close to it.
const OVERFLOW_REACH_BYTES: usize = 24 << 10;

/// Some of a block's bytes, unchecked.
struct CutBytes(Bytes);

impl Cached for CutBytes {
    fn bytes(&self) -> usize {
        self.0.len()
    }
}

/// A block of a group's stack, with its map unless it is to be read whole.
type Level = (Extent, Option<Arc<Mapped>>);

impl Reader {
    /// What this group has for a page, unless the group is better read whole.
    pub(crate) async fn pick(&self, group: GroupKey, page: PageNo) -> Option<Option<Entry>> {
        let is_worthwhile = self.store.tier().is_some()
            && !self.store.reads_whole_groups()
            && self.store.class() != ReadClass::Background
            && !self.extents(group).all(|extent| self.is_cached(extent));
        is_worthwhile.then_some(())?;
        Box::pin(async {
            self.map_if_crowded(group, page).await;
            self.pick_from(group, page).await
        })
        .await
    }

    /// On a full link, a read that is made ahead fetches the map of its group's bottom block in place of the block.
    ///
    /// A read that a statement is blocked on doesn't wait for that, since it passes the queue and needs only one round.
    /// Nor does one that is made in bulk.
    async fn map_if_crowded(&self, group: GroupKey, page: PageNo) -> Option<Arc<Mapped>> {
        let (store, bottom) = (&self.store, self.extents(group).next()?);
        (!store.reads_in_bulk()).then_some(())?;
        let place = bottom.cache_key(self.database);
        let is_crowded = || store.is_crowded(self.database, bottom.length.into());
        (!store.class().blocks_a_statement() && (is_crowded() || store.is_loading::<Mapped>(place)))
            .then_some(())?;
        let is_coming = store.is_loading::<Block>(place) || store.has_sent_for(self.database, bottom);
        if needs_its_seal(bottom, true) || is_coming || self.has_cached(bottom) {
            return None;
        }
        if let Some(mapped) = store.mapped(self.database, bottom).await {
            return Some(mapped);
        }
        // Prefetches may come to share it.
        let reader = Self { store: store.in_class(ReadClass::Prefetch), ..self.clone() };
        let fetch = async move { reader.fetch_map(group, page).await.map(Mapped::from).ok_or_else(absent) };
        store.load(place, |_| fetch).await.ok()
    }

    pub(super) async fn pick_from(&self, group: GroupKey, page: PageNo) -> Option<Option<Entry>> {
        let level = async |extent| match self.is_cached(extent) {
            true => (extent, None),
            false => (extent, self.store.mapped(self.database, extent).await),
        };
        let stack: Vec<Level> = join_all(self.extents(group).map(level).collect::<Vec<_>>()).await;
        self.pick_in(stack, group, page).await
    }

    /// For a group that can't be read whole. Reads past the tier, and checkpoints, pass over saved pages.
    pub(crate) async fn pick_saved_or(
        &self,
        group: GroupKey,
        page: PageNo,
        failure: Error,
    ) -> Result<Option<Entry>> {
        if !failure.is_damage() || self.store.tier().is_none() || self.store.class() == ReadClass::Background
        {
            return Err(failure);
        }
        let mut stack = Vec::new();
        for extent in Vec::from_iter(self.extents(group)) {
            match self.store.saved_map(&extent.key(self.database), extent, self.size()).await {
                Ok(map) => stack.push((extent, map)),
                Err(error) if error.is_damage() => return Err(failure),
                Err(_) => return Err(Error::Unsure(failure.into())),
            }
        }
        // An outline would let this leaf be read, and take a commit. So it can be read without one, too.
        if let Some((_, bottom @ None)) = stack.first_mut() {
            *bottom = self.salvage_bottom(group).await?;
        }
        let stack = stack.into_iter().map(|(extent, map)| (extent, map.map(|map| Arc::new(map.into()))));
        let stack: Vec<Level> = stack.collect();
        let maps = stack.iter().map(|(_, map)| map.clone()).collect();
        let found = match self.pick_in(stack, group, page).await {
            Some(found) => found,
            None => match Box::pin(self.image_over_copies(group, page, maps)).await {
                Ok(Some(image)) => Some(image),
                Err(error) if !error.is_damage() => return Err(Error::Unsure(failure.into())),
                _ => return Err(failure),
            },
        };
        self.store.reliance().inspect(|reliance| reliance.hear_of(&failure));
        Ok(found)
    }

    async fn pick_in(&self, stack: Vec<Level>, group: GroupKey, page: PageNo) -> Option<Option<Entry>> {
        stack.iter().any(|(_, mapped)| mapped.is_some()).then_some(())?;

        // A difference may copy from other pages, which are known only once it has come.
        let (mut entries, mut asked, mut wanted) =
            (BTreeMap::new(), BTreeSet::new(), vec![(page, stack.len())]);
        while !wanted.is_empty() {
            let mut places: Vec<_> = wanted.drain(..).flat_map(|it| places_of(&stack, it)).collect();
            places.retain(|&place| asked.insert(place));
            let reads: Vec<_> =
                places.iter().map(|&(page, level)| self.entry_in(&stack[level], level == 0, page)).collect();
            for ((page, level), entry) in places.into_iter().zip(join_all(reads).await) {
                let Some(entry) = entry? else { continue };
                if has_sources(entry.kind) {
                    let sources = entry.sources(page, self.size()).ok()?;
                    wanted.extend(sources.into_iter().map(|source| (source, level)));
                }
                entries.insert((page, level), entry);
            }
        }
        let newest = |page, below: u64| {
            let highest = entries.range((page, 0)..(page, below as usize)).next_back();
            Ok(highest.map(|(&(_, level), entry)| (level as u64, Cow::Borrowed(entry))))
        };
        match fold(page, stack.len() as u64, self.size(), newest).ok()? {
            Some(entry) if entry.kind != Kind::Gone => {
                let image = entry.expanded(self.size()).ok()?;
                image.page(self.size()).ok()?;
                let (&(_, source), _) = entries.range((page, 0)..(page, stack.len())).next_back()?;
                self.note_picked(page, group, (stack[source].0, stack.last()?.0), entry);
                Some(Some(image))
            }
            _ => Some(None),
        }
    }

    /// A page's entry in one block. Gives nothing after a failure.
    async fn entry_in(
        &self,
        (extent, mapped): &Level,
        is_bottom: bool,
        page: PageNo,
    ) -> Option<Option<Entry>> {
        let from_whole = async {
            let room = self.room_for(std::slice::from_ref(extent)).await;
            let entry = self.block(*extent).await.ok()?.get(page);
            // It would keep its whole block while the other levels come.
            Some(if room.is_some() { entry.map(Entry::detached) } else { entry })
        };
        let Some(mapped) = mapped else { return from_whole.await };
        let slots = &mapped.map.slots;
        let Some(index) = slots.find(page) else { return Some(None) };
        let own = slots.range(index);
        if let Some(entry) =
            mapped.map.kept(page).or(own.is_empty().then(|| slots.entry(index, Bytes::new())))
        {
            return Some(Some(entry));
        }
        let mut cut = mapped.cut_with(&own);
        if cut.is_none() {
            // A request's other pages are counted meanwhile. While this one waits for the whole block, they choose that too.
            mapped.wanted.fetch_add(1, Relaxed);
            scopeguard::defer!(_ = mapped.wanted.fetch_sub(1, Relaxed));
            tokio::task::yield_now().await;
            cut = mapped.cut_with(&own).or_else(|| self.choose_cut(*extent, mapped, is_bottom, index));
            if cut.is_none() {
                return from_whole.await;
            }
        }
        let (cut, length) = (cut?, own.len());
        let bytes = self.read_cut(*extent, &cut).await?;
        Some(Some(
            slots.entry(index, bytes.slice_ref(bytes.get(own.start - cut.range.start..)?.get(..length)?)),
        ))
    }

    /// The range of a block to read for this slot, unless the whole block is the better buy.
    fn choose_cut(&self, block: Extent, mapped: &Mapped, is_bottom: bool, index: usize) -> Option<Cut> {
        let own = mapped.map.slots.range(index);
        let (range, has_more) = mapped.map.with_overflow(index, OVERFLOW_REACH_BYTES);
        let is_kept = self.store.has_kept(&block.key(self.database), within(block, &range));
        let is_coming =
            self.store.is_loading::<Block>(block.cache_key(self.database)) || self.is_cached(block);
        let is_long_chain = has_more && mapped.map.is_overflow(index);
        // Only an outline says where overflow pages are. Without one, each of them would take a round of its own.
        let is_blind = !is_kept && !mapped.map.is_from_outline();
        let needs_seal = !is_kept && needs_its_seal(block, is_bottom);

        let (mut cuts, cuts_max) = (mapped.cuts.lock(), block.length as usize / PICK_BYTES);
        let fetched = if is_kept { 0 } else { cuts.iter().filter(|cut| cut.is_fetched).count() };
        if mapped.wanted.load(Relaxed) + fetched > cuts_max
            || is_coming
            || is_long_chain
            || is_blind
            || needs_seal
        {
            return None;
        }
        if !is_kept {
            self.store.note_cold_read(self.database);
        }
        let cut =
            Cut { is_shared: !is_kept || range != own, range, made_for: own.start, is_fetched: !is_kept };
        if cut.is_shared {
            let excess = cuts.len().saturating_sub(cuts_max);
            cuts.drain(..excess);
            cuts.push(cut.clone());
        }
        Some(cut)
    }

    async fn read_cut(&self, block: Extent, cut: &Cut) -> Option<Bytes> {
        let (key, range) = (block.key(self.database), within(block, &cut.range));
        // Nobody shares such a cut, and the disk has it for less than a transfer and a place in the cache would cost.
        if !cut.is_shared
            && let Some(bytes) = self.store.kept(&key, range.clone()).await
        {
            return Some(bytes);
        }
        let place = Key { offset: block.offset + cut.made_for as u32, ..block.cache_key(self.database) };
        let begin = |transfer: Transfer| async move { transfer.get_range(&key, range).await.map(CutBytes) };
        Some(self.store.load(place, begin).await.ok()?.0.clone())
    }
}

/// Where a range of a block lies in its pack.
fn within(block: Extent, range: &Range<usize>) -> Range<u64> {
    block.range().start + range.start as u64..block.range().start + range.end as u64
}

fn has_sources(kind: Kind) -> bool {
    matches!(kind, Kind::Diff | Kind::Ranges)
}

/// The levels that may have a say in a page as it is beneath this one: down to the first that has no difference.
fn places_of(
    stack: &[Level],
    (page, below): (PageNo, usize),
) -> impl Iterator<Item = (PageNo, usize)> + use<> {
    let is_last = |(_, mapped): &Level| {
        let slots = mapped.as_ref().map(|mapped| &mapped.map.slots);
        slots.and_then(|slots| Some(slots.kind(slots.find(page)?))).is_some_and(|kind| !has_sources(kind))
    };
    (stack[..below].iter().rposition(is_last).unwrap_or(0)..below).map(move |level| (page, level))
}

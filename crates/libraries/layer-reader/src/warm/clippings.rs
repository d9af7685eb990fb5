//! Reads pages from a hot set's copies, and makes such copies.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_core::{Habit, HeadRef, HotObject, PageNo, ReadClass};
use tidewell_layer_format::{Block, Clipping, Entry, Extent, GroupKey, Heat, HotPart, Result, Sheet};
use tokio::sync::watch;

use super::WarmUp;
use crate::pieces::fetch_piece;
use crate::usage::Predictor;
use crate::{CacheKey, Reader, Store};

/// How many pages' groups are remembered for those who learn from a wake.
const FOUND_MAX: usize = 4096;
/// The parts that a statement is likely to wait for, which don't count as speculation.
const URGENT_PARTS: usize = 8;

#[derive(Default)]
pub(super) struct Clippings {
    landed: watch::Sender<Landed>,
    /// The group of each page that was lately read from one.
    found: Mutex<HashMap<PageNo, GroupKey>>,
}

/// Filled once its part has come, or has failed to.
type Slot = Option<Option<Arc<HotPart>>>;

#[derive(Default)]
struct Landed {
    object: Option<HotObject>,
    parts: Vec<Slot>,
    places: HashMap<PageNo, (u16, u16)>,
    bytes: u64,
    /// It outlasts the pages, since a later plan needs it.
    heat: Heat,
}

/// What is known of a page that was lately read.
pub struct Recalled {
    pub group: GroupKey,
    /// If that took no request.
    pub clipping: Option<Clipping>,
    pub was_hot: bool,
}

impl Landed {
    fn get(&self, page: PageNo) -> Option<&Clipping> {
        let &(part, index) = self.places.get(&page)?;
        self.parts[usize::from(part)].as_ref()?.as_ref()?.pages[usize::from(index)].clipping.as_ref()
    }
}

impl Clippings {
    pub fn bytes(&self) -> u64 {
        self.landed.borrow().bytes
    }

    pub fn clear(&self) {
        self.landed
            .send_modify(|it| *it = Landed { heat: std::mem::take(&mut it.heat), ..Landed::default() });
        *self.found.lock() = HashMap::new();
    }

    pub async fn heat(&self) -> Heat {
        self.first_part().await;
        self.landed.borrow().heat.clone()
    }

    async fn first_part(&self) -> Option<Arc<HotPart>> {
        let is_ready = |landed: &Landed| landed.parts.first().is_none_or(Option::is_some);
        self.landed.subscribe().wait_for(is_ready).await.ok()?.parts.first()?.clone()?
    }

    /// Waits until a part has the page, or none is left to come.
    async fn get(&self, page: PageNo) -> Option<Clipping> {
        let is_known = |it: &Landed| it.places.contains_key(&page) || it.parts.iter().all(Option::is_some);
        self.landed.subscribe().wait_for(is_known).await.ok()?.get(page).cloned()
    }
}

impl WarmUp {
    pub(super) fn fetch_clippings(self: &Arc<Self>, store: &Store, object: HotObject) {
        let parts = HotPart::extents(object).map(|_| None).collect();
        self.clippings.landed.send_replace(Landed { object: Some(object), parts, ..Landed::default() });
        for (number, extent) in HotPart::extents(object).enumerate() {
            let class = if number < URGENT_PARTS { ReadClass::Prefetch } else { ReadClass::Speculative };
            let (this, store) = (self.clone(), store.in_class(class));
            tokio::spawn(async move {
                let part = fetch_piece(extent, &store, this.database, HotPart::unpadded).await.ok();
                store.prefetched()[Predictor::HotPages as usize]
                    .asked
                    .fetch_add(extent.length.into(), Relaxed);
                this.clippings.landed.send_modify(|landed| {
                    let Some(slot) = landed.parts.get_mut(number) else { return };
                    let pages = part.iter().flat_map(|part| (0..=u16::MAX).zip(&part.pages));
                    landed.places.extend(pages.map(|(index, hot)| (hot.page, (number as u16, index))));
                    if let Some(first) = part.as_ref().filter(|_| number == 0) {
                        landed.heat.clone_from(&first.heat);
                    }
                    landed.bytes += u64::from(extent.length);
                    *slot = Some(part.map(Arc::new));
                });
            });
        }
    }
}

impl Store {
    /// The playbook in a head's hot set. It takes no request of its own where the wake warms up.
    pub async fn playbook(&self, database: tidewell_core::DatabaseId, head: &HeadRef) -> Option<Bytes> {
        let extent = HotPart::extents(head.hot_pages()?).next()?;
        if head.habit() != Habit::Light {
            self.recall_pages(database, head);
        }
        let first = match async { self.warm_ups().get(database)?.clippings.first_part().await }.await {
            Some(first) => first,
            None => fetch_piece(extent, &self.background(), database, HotPart::unpadded).await.ok()?.into(),
        };
        Some(first.playbook.clone()?.0)
    }

    /// The parts of a hot set: as a warm-up has them, or else from the store. Those that can't be read are left out.
    pub async fn hot_parts(
        &self,
        database: tidewell_core::DatabaseId,
        object: HotObject,
    ) -> Vec<Arc<HotPart>> {
        let warm_up = self.warm_ups().get(database);
        let part = async |(number, extent): (usize, Extent)| {
            let held = warm_up.as_ref().and_then(|warm_up| {
                let landed = warm_up.clippings.landed.borrow();
                landed.parts.get(number).filter(|_| landed.object == Some(object))?.clone()?
            });
            match held {
                Some(part) => Some(part),
                None => fetch_piece(extent, self, database, HotPart::unpadded).await.ok().map(Arc::new),
            }
        };
        let parts: Vec<_> = HotPart::extents(object).enumerate().map(part).collect();
        futures::future::join_all(parts).await.into_iter().flatten().collect()
    }
}

impl Reader {
    /// Whether a copy is known to be the page in this snapshot.
    pub fn is_current(&self, clipping: &Clipping) -> bool {
        let group = GroupKey(clipping.group);
        self.snapshot.missing_part_for_group(group).is_none()
            && self.extents(group).last().is_some_and(|top| clipping.top == top.into())
    }

    /// A page from the hot set, or from its group if that comes first.
    pub(crate) async fn clipped_or(
        &self,
        page: PageNo,
        from_group: impl Future<Output = Result<Entry>>,
    ) -> Result<Entry> {
        let Some(warm_up) = self.store.warm_ups().get(self.database) else { return from_group.await };
        let clipped = async {
            let clipping = warm_up.clippings.get(page).await?;
            self.load_rows(GroupKey(clipping.group)).await.ok()?;
            self.is_current(&clipping).then_some(clipping)
        };
        tokio::select! {
            biased;
            Some(clipping) = clipped => {
                self.rely_on(self.extents(GroupKey(clipping.group)));
                let image = clipping.image();
                self.store.prefetched()[Predictor::HotPages as usize].used.fetch_add(image.bytes.len() as u64, Relaxed);
                Ok(image)
            }
            image = from_group => image,
        }
    }

    pub(crate) fn note_found(&self, page: PageNo, group: GroupKey) {
        self.rely_on(self.extents(group));
        if let Some(warm_up) = self.store.warm_ups().get(self.database) {
            let mut found = warm_up.clippings.found.lock();
            if found.len() >= FOUND_MAX {
                found.clear();
            }
            found.insert(page, group);
        }
    }

    pub fn recall(&self, page: PageNo) -> Option<Recalled> {
        let warm_up = self.store.warm_ups().get(self.database);
        let known = warm_up.as_ref().and_then(|it| it.clippings.landed.borrow().get(page).cloned());
        if let Some(clipping) = known.filter(|clipping| self.is_current(clipping)) {
            return Some(Recalled {
                group: GroupKey(clipping.group),
                clipping: Some(clipping),
                was_hot: true,
            });
        }
        let found = warm_up.and_then(|it| it.clippings.found.lock().get(&page).copied());
        let group =
            found.or_else(|| self.snapshot.habits.parents_group(page)).or_else(|| self.group_led_by(page))?;
        self.snapshot.missing_part_for_group(group).is_none().then_some(())?;
        let cached = |extent: Extent| {
            self.store.cache().get(extent.cache_key(self.database)).or_else(|| self.picked(extent, page))
        };
        Some(Recalled { group, clipping: self.clip(page, group, cached), was_hot: false })
    }

    /// Copies a page out of its group's blocks.
    pub fn clip(
        &self,
        page: PageNo,
        group: GroupKey,
        block: impl Fn(Extent) -> Option<Arc<Block>>,
    ) -> Option<Clipping> {
        let extents: Vec<_> = self.extents(group).collect();
        let stack: Vec<_> = extents.iter().copied().map(block).collect::<Option<_>>()?;
        let source = extents[stack.iter().rposition(|block| block.get(page).is_some())?];
        let image = self.find_in(&stack, page).ok()??;
        image.page(self.size()).ok()?;
        Some(Clipping::new(group.0, source.into(), (*extents.last()?).into(), image))
    }

    pub(crate) fn has_cached(&self, extent: Extent) -> bool {
        let (cache, key) = (self.store.cache(), extent.cache_key(self.database));
        cache.has::<Block>(key)
            || cache.has::<Sheet>(key)
            || self.store.has_kept(&extent.key(self.database), extent.range())
    }
}

#[cfg(test)]
mod tests {
    use tidewell_layer_format::Tree;

    use super::*;

    #[tokio::test]
    async fn the_heat_outlasts_the_pages() {
        let (clippings, tree) = (Clippings::default(), Tree { root: PageNo(2), grows_right: true });
        clippings.landed.send_modify(|it| it.heat.add_session([(tree, 0, 1.0)].into_iter()));
        clippings.clear();
        assert!(!clippings.heat().await.is_a_guess());
    }
}

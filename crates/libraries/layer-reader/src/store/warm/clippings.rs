//! Reads pages from a hot set's copies, and makes such copies.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_core::{Habit, HeadRef, HotObject, PageNo, ReadClass};
use tidewell_layer_format::{Clipping, Extent, GroupKey, Heat, HotPart};
use tokio::sync::watch;

use super::WarmUp;
use crate::Store;
use crate::store::pieces::fetch_piece;
use crate::usage::Predictor;

/// The parts that a statement is likely to wait for, which don't count as speculation.
const URGENT_PARTS: usize = 8;

#[derive(Default)]
pub struct Clippings {
    landed: watch::Sender<Landed>,
    /// The group of each page that was lately read from one.
    pub found: Mutex<HashMap<PageNo, GroupKey>>,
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

    /// The page, if its part has come.
    pub fn landed(&self, page: PageNo) -> Option<Clipping> {
        self.landed.borrow().get(page).cloned()
    }

    async fn first_part(&self) -> Option<Arc<HotPart>> {
        let is_ready = |landed: &Landed| landed.parts.first().is_none_or(Option::is_some);
        self.landed.subscribe().wait_for(is_ready).await.ok()?.parts.first()?.clone()?
    }

    /// Waits until a part has the page, or none is left to come.
    pub async fn get(&self, page: PageNo) -> Option<Clipping> {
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

#[cfg(test)]
mod tests {
    use tidewell_layer_format::Tree;

    use super::*;

    #[tokio::test]
    async fn the_heat_outlasts_the_pages() {
        let (clippings, tree) = (Clippings::default(), Tree { root: PageNo(2), grows_right: true });
        clippings.landed.send_modify(|it| it.heat.add_session(1.0, [(tree, 0, 1.0)].into_iter()));
        clippings.clear();
        assert!(!clippings.heat().await.is_a_guess());
    }
}

//! Reads pages from the copies in a hot set, and makes such copies.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_core::{Generation, PageNo};
use tidewell_layer_format::{Block, Clipping, Entry, Extent, GroupKey, ObjectId, Result, Sheet};

use crate::usage::Predictor;
use crate::{CacheKey, Cached, Key, Reader};

/// How many pages' groups are remembered for those who learn from a wake.
const FOUND_MAX: usize = 4096;

const FIRST_SESSIONS_TIME: Duration = Duration::from_secs(60);

struct Picked {
    group: GroupKey,
    source: Extent,
    top: Extent,
    image: Entry,
}

impl Cached for Picked {
    fn bytes(&self) -> usize {
        self.image.bytes.len()
    }
}

/// What is known of a page that was lately read.
pub struct Recalled {
    pub group: GroupKey,
    /// If that took no request.
    pub clipping: Option<Clipping>,
    pub was_hot: bool,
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
        let known = warm_up.as_ref().and_then(|it| it.clippings.landed(page));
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
        let cached = |extent: Extent| self.store.cache().get(extent.cache_key(self.database));
        let picked = || {
            let picked = self.store.cache().get::<Picked>(self.key_of_picked(page))?;
            let clipping =
                Clipping::new(picked.group.0, picked.source.into(), picked.top.into(), picked.image.clone());
            Some(clipping).filter(|clipping| self.is_current(clipping))
        };
        Some(Recalled { group, clipping: self.clip(page, group, cached).or_else(picked), was_hot: false })
    }

    fn key_of_picked(&self, page: PageNo) -> Key {
        Key {
            database: self.database,
            object: ObjectId { generation: Generation(0), nonce: 0 },
            offset: page.0,
        }
    }

    /// Keeps a page that was read alone for the wake's lesson, which would otherwise fetch its group to copy it.
    pub(crate) fn note_picked(
        &self,
        page: PageNo,
        group: GroupKey,
        (source, top): (Extent, Extent),
        image: Entry,
    ) {
        if self.store.warm_ups().get(self.database).is_some_and(|it| it.began.elapsed() < FIRST_SESSIONS_TIME)
        {
            let picked = Picked { group, source, top, image: image.detached() };
            self.store.cache().insert(self.key_of_picked(page), Arc::new(picked));
        }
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

//! Reads many leaves a group at a time, for a compute that is filling its cache with a whole tree.
//!
//! Page by page, each would find its group and its blocks afresh, which costs more than expanding it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tidewell_core::PageNo;
use tidewell_layer_format::{Block, Error, GroupKey, Result, Sheet};

use crate::{CacheKey, Reader, View};

/// Pages that the snapshot has in one group, or else that it lacks.
pub struct Siblings {
    pub pages: Vec<PageNo>,
    group: Option<GroupKey>,
    stack: Vec<Arc<Block>>,
}

impl View {
    /// Sorts pages by the directory.
    pub async fn siblings(&self, pages: &[PageNo]) -> Result<Vec<Siblings>> {
        let (snapshot, size) = (&self.reader.snapshot, self.page_size());
        let numbers = BTreeSet::from_iter(pages.iter().copied().map(Sheet::number));
        let stored = numbers.into_iter().filter_map(|number| Some((number, snapshot.sheet_extent(number)?)));
        let load = async |(number, extent)| {
            self.reader.rely_on([extent]);
            Ok::<_, Error>((number, self.reader.sheet(extent).await?))
        };
        let sheets = BTreeMap::from_iter(try_join_all(Vec::from_iter(stored.map(load))).await?);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for &page in pages {
            let home = match sheets.get(&Sheet::number(page)) {
                Some(sheet) => sheet.home(page, size),
                None => GroupKey::bucket_of(page, size),
            };
            groups.entry((page.0 <= snapshot.outline.page_count).then_some(home)).or_default().push(page);
        }
        Ok(groups.into_iter().map(|(group, pages)| Siblings { pages, group, stack: Vec::new() }).collect())
    }

    /// The lengths of the blocks that these siblings hold once they are loaded.
    pub async fn block_lengths(&self, siblings: &Siblings) -> Result<Vec<u32>> {
        let Some(group) = siblings.group else { return Ok(Vec::new()) };
        self.reader.load_rows(group).await?;
        Ok(self.reader.extents(group).map(|block| block.length).collect())
    }

    pub async fn load_siblings(&self, siblings: &mut Siblings) -> Result<()> {
        if let Some(group) = siblings.group {
            self.reader.load_rows(group).await?;
            siblings.stack = self.reader.stack(group).await?;
            self.reader.rely_on(self.reader.extents(group));
        }
        Ok(())
    }

    /// As [`Self::read`], and quicker for one of these siblings once they are loaded.
    pub async fn read_among(&self, siblings: &Siblings, page: PageNo) -> Result<Bytes> {
        self.read_over(&siblings.stack, page).await
    }

    /// Their reader has them now. So a cache that is short of room drops their group, and keeps one that is still to be read.
    pub fn release(&self, siblings: Siblings) {
        let Reader { store, database, .. } = &self.reader;
        let cache = store.cache();
        if let Some(group) = siblings.group.filter(|_| cache.bytes() > cache.capacity() / 4 * 3) {
            self.reader.extents(group).for_each(|block| cache.remove::<Block>(block.cache_key(*database)));
        }
    }
}

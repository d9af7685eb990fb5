//! Finds the blocks that some changes rest on, and that a cache here could have served in the store's place.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{Generation, PageNo};
use tidewell_layer_format::{Error, Extent, GroupKey, Result, Sheet};

use crate::Reader;

const SHEETS_AT_ONCE: usize = 64;

impl Reader {
    /// Those in the groups of these pages, in the groups that this generation's checkpoints have changed, and on the way
    /// down to them. It leaves out the blocks that this generation has uploaded.
    pub async fn cached_blocks_under(&self, pages: &[PageNo], generation: Generation) -> Result<Vec<Extent>> {
        self.load_parts().await?;
        let is_new = |block: Extent| block.owner.is_none() && block.object.generation == generation;
        let mut groups = self.groups_of(pages).await?;
        groups.extend(self.visited_crown());
        if self.snapshot.outline.packs.iter().any(|pack| pack.id.generation == generation) {
            let rows = self.snapshot.table.rows().filter(|&row| is_new(self.snapshot.layer(row).extent));
            groups.extend(rows.map(|row| row.group));
        }
        let blocks = groups.into_iter().flat_map(|group| self.extents(group)).filter(|&block| !is_new(block));
        let mut cached = Vec::new();
        for block in Vec::from_iter(blocks) {
            if self.has_cached(block) || self.store.mapped(self.database, block).await.is_some() {
                cached.push(block);
            }
        }
        Ok(cached)
    }

    /// The buckets with pages above the groups that the wake set lacks, if they have been read lately. Nothing records
    /// which of those a commit has passed through, and a large database has thousands.
    fn visited_crown(&self) -> impl Iterator<Item = GroupKey> {
        let crown = &self.snapshot.outline.crown;
        let is_in_memory = |block| self.is_cached(block) || self.store.knows_slots(self.database, block);
        let lacking = crown.upper.iter().chain(&crown.wide).filter(|&&page| !self.snapshot.carries(page));
        let buckets = lacking.map(|&page| GroupKey::bucket_of(page, self.size()));
        buckets.filter(move |&bucket| self.extents(bucket).any(is_in_memory))
    }

    /// A page of the wake set is read without its group. The pages must ascend.
    async fn groups_of(&self, pages: &[PageNo]) -> Result<BTreeSet<GroupKey>> {
        let is_read =
            |page: &PageNo| page.0 <= self.snapshot.outline.page_count && !self.snapshot.carries(*page);
        let pages: Vec<_> = pages.iter().copied().filter(is_read).collect();
        let in_one_sheet = async |pages: &[PageNo]| {
            let sheet = match self.snapshot.sheet_extent(Sheet::number(pages[0])) {
                Some(extent) => Some(self.sheet(extent).await?),
                None => None,
            };
            let home = |&page: &PageNo| match &sheet {
                Some(sheet) => sheet.home(page, self.size()),
                None => GroupKey::bucket_of(page, self.size()),
            };
            Ok::<Vec<_>, Error>(pages.iter().map(home).collect())
        };
        let sheets: Vec<_> =
            pages.chunk_by(|&a, &b| Sheet::number(a) == Sheet::number(b)).map(in_one_sheet).collect();
        Ok(stream::iter(sheets).buffered(SHEETS_AT_ONCE).try_concat().await?.into_iter().collect())
    }
}

//! Makes a new snapshot from an old one and some changes. Imports, compaction and restores all come through here.
//!
//! 1. Find the changed interior pages and chains, and let [`crate::layout`] place pages in groups.
//! 2. Give each group with traffic a new block, merged with as much of its stack as [`crate::merge`] says.
//! 3. Store the directory sheets that changed, and gather the wake set.

mod changes;
mod interiors;
mod order;
mod placement;
mod rewrite;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{Generation, PageNo, TreeShape};
use tidewell_layer_format::{
    Directory, Entry, Extent, GroupKey, Layer, Manifest, ObjectId, Outline, Pack, Result, Row, Sheet, Table,
};
use tidewell_layer_reader::{CacheKey, GroupRoom, Reader, Snapshot, WholeSnapshot, blocking, fetch_many};

pub(crate) use self::changes::{Changes, pack};
pub(crate) use self::interiors::{Images, Interiors};
use crate::layout::Layout;
use crate::room::Room;
use crate::wake_set;

const READS_IN_FLIGHT: usize = 32;

pub(crate) struct Checkpoint {
    pub base: Reader,
    pub changes: Changes,
    pub page_count: u32,
    pub shape: Option<TreeShape>,
    pub generation: Generation,
    /// The most blocks that a stack may be left with.
    pub blocks_max: usize,
    /// The length of its packs, but for a bulk load's images.
    pub pack_bytes: usize,
    /// Every root, if the changes are a whole database and the caller knows them.
    pub roots: Option<Vec<PageNo>>,
    pub interiors: Arc<Interiors>,
}

/// Where everything in a snapshot is.
struct Contents {
    groups: BTreeMap<GroupKey, Vec<Layer>>,
    sheets: BTreeMap<u32, Extent>,
    /// The lengths of the objects that this checkpoint wrote.
    written: BTreeMap<ObjectId, u64>,
}

impl Checkpoint {
    /// Uploads the new snapshot's packs. The snapshot itself goes into a head.
    pub async fn run(mut self) -> Result<WholeSnapshot> {
        let group_bytes = Room::of(&self.base.store).group_bytes(self.changes.bytes());
        self.base.store = self.base.store.holding_groups_in(GroupRoom::new(group_bytes).into());
        self.base.load_parts().await?;
        let this = Arc::new(self);
        let layout = this.clone().place().await?;
        let planner = this.clone();
        let (heirs, traffic, layout) = blocking(move || {
            let Self { base, changes, .. } = &*planner;
            let heirs = layout.heirs(|group| base.snapshot.table.members(group));
            let traffic = layout.traffic(&heirs, |page| changes.is_image(page), changes.borrowers());
            Ok((heirs, traffic, layout))
        })
        .await?;
        let Layout { before, after: mut directory, mut crown, .. } = layout;
        directory.sheets.retain(|number, sheet| !Arc::ptr_eq(sheet, &before.sheets[number]));
        drop(before);
        crown.learned.clear();
        if let Some(roots) = &this.roots {
            crown.roots = roots.iter().copied().collect::<BTreeSet<_>>().into_iter().collect();
        }
        let contents = rewrite::rewrite(&this, heirs, traffic, directory, &crown).await?;

        let old: BTreeMap<_, _> =
            this.base.snapshot.outline.packs.iter().map(|pack| (pack.id, pack.length)).collect();
        let (mut packs, mut numbers) = (Vec::new(), BTreeMap::new());
        let mut number = |extent: &Extent| {
            *numbers.entry(extent.object).or_insert_with(|| {
                let length =
                    contents.written.get(&extent.object).copied().unwrap_or_else(|| old[&extent.object]);
                packs.push(Pack { owner: extent.owner, id: extent.object, length });
                u16::try_from(packs.len() - 1).expect("small packs are emptied before there are so many")
            })
        };
        let layers =
            contents.groups.iter().flat_map(|(&group, stack)| stack.iter().map(move |layer| (group, layer)));
        let table = Table::encode(layers.map(|(group, Layer { extent, members })| Row {
            group,
            offset: extent.offset,
            length: extent.length,
            object: number(extent),
            members: *members,
        }));
        let sheets =
            contents.sheets.iter().map(|(&sheet, at)| (sheet, (number(at), at.offset, at.length))).collect();
        let images = this.changes.pages().into_iter().filter(|&page| this.changes.is_rewritten(page)).count();
        let outline = Outline {
            page_size: this.base.size(),
            page_count: this.page_count,
            shape: this.shape,
            packs,
            sheets,
            crown,
            images: this.base.snapshot.outline.images + images as u64,
        };
        let wake_set = wake_set::gather(&outline, |page| this.image(page)).await?;
        Ok(Snapshot::made(Manifest::assemble(
            &outline,
            &table,
            wake_set,
            this.base.store.manifest_bytes_max(),
        )))
    }

    /// A page's image after the changes.
    async fn image(&self, page: PageNo) -> Result<Entry> {
        match self.changes.entry(page)? {
            Some(entry) => entry.over(page, self.base.size(), |source| self.old_image(source)).await,
            None => self.old_image(page).await,
        }
    }

    async fn old_image(&self, page: PageNo) -> Result<Entry> {
        match self.interiors.before.get(&page) {
            Some(image) => Ok(image.clone()),
            None => self.base.image(page).await,
        }
    }

    async fn images(&self, pages: Vec<PageNo>) -> Result<BTreeMap<PageNo, Entry>> {
        let read = |page| async move { Ok((page, self.image(page).await?.detached())) };
        stream::iter(pages).map(read).buffer_unordered(READS_IN_FLIGHT).try_collect().await
    }

    async fn load_sheets(&self, directory: &mut Directory, numbers: BTreeSet<u32>) -> Result<()> {
        let Reader { store, database, snapshot } = &self.base;
        let mut missing = BTreeMap::new();
        let blank = Arc::new(Sheet::blank());
        for number in numbers {
            directory.sheets.entry(number).or_insert_with(|| {
                let Some(extent) = snapshot.sheet_extent(number) else { return blank.clone() };
                store.cache().get(extent.cache_key(*database)).unwrap_or_else(|| {
                    missing.insert(extent, number);
                    blank.clone()
                })
            });
        }
        let extents = missing.keys().copied().collect();
        for (extent, sheet) in
            fetch_many(store, extents, |extent| extent.key(*database), Sheet::decode).await?
        {
            let sheet = Arc::new(sheet);
            store.cache().insert(extent.cache_key(*database), sheet.clone());
            directory.sheets.insert(missing[&extent], sheet);
        }
        Ok(())
    }
}

//! The copies that a hot set or a wake set had of a damaged pack's pages, saved beside its other remnants.
//!
//! A copy is the page as some blocks of its group give it, so it needs none of those, and later blocks are laid over it.
//! They lie at `KEY.saved/copies_NONCE`, in the format of a hot set's part.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewell_core::{Format, FormatError, Generation, PageNo};
use tidewell_layer_format::{
    Block, BlockId, Clipping, Entry, Extent, GroupKey, HotPage, HotPart, Kind, ObjectId, Result, fold,
};

use crate::store::maps::Mapped;
use crate::store::remnants::FOLDER;
use crate::{Object, Reader};

const NAME: &str = "copies_";

/// What is left of a block.
enum Remains {
    Whole(Arc<Block>),
    Part(Option<Arc<Mapped>>),
}

impl Reader {
    pub async fn saved_copies(&self, object: Object) -> Result<Vec<(PageNo, Clipping)>> {
        let (folder, mut copies) = (format!("{}{FOLDER}", object.key()), Vec::new());
        for key in self.store.list(&folder).await? {
            if key.strip_prefix(&folder).is_some_and(|name| name.starts_with(NAME)) {
                let pages = HotPart::decode(&self.store.get(&key).await?).into_iter().flat_map(|it| it.pages);
                copies.extend(pages.filter_map(|hot| Some((hot.page, hot.clipping?))));
            }
        }
        Ok(copies)
    }

    /// Uploads those of these copies that can stand in for a block of the object, unless that has been done. The snapshot
    /// must have all its parts.
    pub async fn save_copies(&self, object: Object, mut copies: Vec<(PageNo, Clipping)>) -> Result<()> {
        let homes = self.homes(Vec::from_iter(copies.iter().map(|(page, _)| *page))).await?;
        copies.retain(|(page, copy)| {
            let stack =
                Vec::from_iter(self.extents(homes.get(page).copied().unwrap_or(GroupKey(copy.group))));
            levels_of(copy, &stack).is_some() && stack.iter().any(|block| block.object == object.id)
        });
        if copies.is_empty() {
            return Ok(());
        }
        let saved = self.saved_copies(object).await?;
        let saved = BTreeSet::from_iter(saved.iter().map(|(page, copy)| (*page, copy.source, copy.top)));
        copies.retain(|(page, copy)| !saved.contains(&(*page, copy.source, copy.top)));
        if copies.is_empty() {
            return Ok(());
        }
        let pages = copies.into_iter().map(|(page, copy)| HotPage { page, score: 0, clipping: Some(copy) });
        let part = HotPart::new(Default::default(), pages.collect(), None).encode();
        let name = format!("{}{FOLDER}{NAME}{:x}", object.key(), ObjectId::new(Generation(0)).nonce);
        self.store.put(&name, part.into()).await
    }

    /// Whether a copy can stand in for any blocks of this group.
    pub fn can_use(&self, group: GroupKey, copy: &Clipping) -> bool {
        levels_of(copy, &Vec::from_iter(self.extents(group))).is_some()
    }

    /// A page of a damaged group, from the saved copies and what is left of its blocks. `maps` are the saved ones.
    pub(super) async fn image_over_copies(
        &self,
        group: GroupKey,
        page: PageNo,
        maps: Vec<Option<Arc<Mapped>>>,
    ) -> Result<Option<Entry>> {
        let stack = Vec::from_iter(self.extents(group));
        let (mut levels, mut copies) = (Vec::new(), BTreeMap::new());
        for (&extent, map) in stack.iter().zip(maps) {
            match self.block(extent).await {
                Ok(block) => levels.push(Remains::Whole(block)),
                Err(error) if error.is_damage() => {
                    levels.push(Remains::Part(map));
                    for (page, copy) in self.saved_copies(Object::holding(extent, self.database)).await? {
                        let levels = levels_of(&copy, &stack).into_iter().flatten();
                        copies.extend(levels.map(|level| ((page, level), copy.image())));
                    }
                }
                Err(error) => return Err(error),
            }
        }
        let newest = |page, below: u64| {
            const LOST: FormatError = FormatError::Malformed("block");
            for level in (0..below as usize).rev() {
                let entry = match (copies.get(&(page, level)), &levels[level]) {
                    (Some(image), _) => Some(image.clone()),
                    (None, Remains::Whole(block)) => block.get(page),
                    (None, Remains::Part(mapped)) => {
                        let map = &mapped.as_ref().ok_or(LOST)?.map;
                        map.slots.find(page).map(|_| map.kept(page).ok_or(LOST)).transpose()?
                    }
                };
                if let Some(entry) = entry {
                    return Ok(Some((level as u64, Cow::Owned(entry))));
                }
            }
            Ok(None)
        };
        let image = fold(page, stack.len() as u64, self.size(), newest).ok().flatten();
        Ok(image.filter(|image| image.kind == Kind::Image && image.page(self.size()).is_ok()))
    }
}

/// The levels of a stack at which a copy is the page.
fn levels_of(copy: &Clipping, stack: &[Extent]) -> Option<RangeInclusive<usize>> {
    let level_of = |id: BlockId| stack.iter().position(|&block| BlockId::from(block) == id);
    let source = level_of(copy.source)?;
    Some(source..=level_of(copy.top).unwrap_or(source))
}

//! Checks the [seals](super::seals) under the copies of pages that a new head no longer has.

use std::collections::BTreeSet;

use tidewell_core::PageNo;
use tidewell_layer_format::{Clipping, Extent, GroupKey, Result};
use tidewell_layer_reader::{Changed, Head, Reader};

use super::seals::{Seals, reader_of};

#[derive(Clone, Copy, PartialEq)]
pub enum Dropped {
    /// The upper and wide pages that leave the wake set. Any earlier commit may lie below them.
    Crown,
    /// The changed groups of any pages that leave the wake set or the hot set, or whose copies there turn stale.
    Copies,
    All,
}

pub(super) fn dropped_crown(before: &Reader, after: &Reader) -> BTreeSet<Extent> {
    let crown = &after.snapshot.outline.crown;
    let is_dropped = |page: &PageNo| before.snapshot.carries(*page) && !after.snapshot.carries(*page);
    let dropped = crown.upper.iter().chain(&crown.wide).copied().filter(is_dropped);
    dropped.flat_map(|page| after.extents(GroupKey::bucket_of(page, after.size()))).collect()
}

impl Seals<'_> {
    pub async fn cover_dropped(&self, which: Dropped) -> Result<()> {
        let Some(old) = self.timeline.head() else { return Ok(()) };
        let is_folded = self.head.root.epoch.snapshot != old.root.epoch.snapshot;
        let has_copies = which != Dropped::Crown && self.covered().position < self.head.reference.position;
        if !(is_folded || has_copies && self.is_relearned(&old)) {
            return Ok(());
        }
        let work = async {
            let (before, after) = tokio::try_join!(reader_of(&old), reader_of(self.head))?;
            let mut blocks = BTreeSet::new();
            if which != Dropped::Copies {
                blocks = dropped_crown(&before, &after);
            }
            if has_copies {
                blocks.extend(self.note_damage(self.under_dropped_copies(&old, &before, &after).await)?);
            }
            if !blocks.is_empty() {
                self.read(blocks).await?;
                self.rescue().await?;
            }
            Ok(())
        };
        self.note_damage(work.await)
    }

    fn is_relearned(&self, old: &Head) -> bool {
        old.reference.hot_pages() != self.head.reference.hot_pages()
    }

    async fn under_dropped_copies(&self, old: &Head, before: &Reader, after: &Reader) -> Result<Vec<Extent>> {
        let (hot, is_relearned) =
            (before.hot_copies(old.reference.hot_pages()).await, self.is_relearned(old));
        let is_dropped = |copy: &Clipping| is_relearned || before.is_current(copy) && !after.is_current(copy);
        let hot = hot.iter().filter(|(_, copy)| is_dropped(copy)).map(|(page, _)| *page);
        let carried = before.snapshot.carried_pages().filter(|&page| !after.snapshot.carries(page));
        let dropped = after.homes(Vec::from_iter(hot.chain(carried))).await?;
        if dropped.is_empty() {
            return Ok(Vec::new());
        }
        let epoch = self.head.root.epoch.start.position..=self.head.reference.position;
        let Changed { pages, mut groups } = self.changed(after, epoch).await?;
        groups.extend(after.homes(pages).await?.into_values());
        let groups = dropped.into_values().filter(|group| groups.contains(group));
        Ok(groups.flat_map(|group| after.extents(group)).collect())
    }
}

//! Finds the pieces that a check of [seals](super::seals) has to read.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewell_core::{DatabaseId, PageNo, Position};
use tidewell_layer_format::{Extent, Result};
use tidewell_layer_reader::{Changed, Reader, changed_pages};

use super::Seals;

/// What earlier checks have read, each piece after the commits up to this position that it underlies.
struct Shown {
    position: Position,
    pieces: Arc<BTreeSet<Extent>>,
    /// Whose checks those were, if not the database's own.
    parent: Option<DatabaseId>,
}

impl Seals<'_> {
    /// The way through a snapshot to all that has changed since the last check. The `epoch` runs from that snapshot to the
    /// last of its records.
    pub(super) async fn way(
        &self,
        reader: &Reader,
        epoch: RangeInclusive<Position>,
    ) -> Result<BTreeSet<Extent>> {
        let (covered, end) = (self.covered(), *epoch.end());
        let lacking = reader.lacks_crown_pages().then(|| self.head.reference.hot_pages()).flatten();
        let (copies, changed) = (reader.hot_copies(lacking).await, self.changed(reader, epoch).await?);
        // A checkpoint's groups and a branch's records may have had their changes before an earlier check.
        let shown = self.shown().filter(|it| it.parent.is_some() || !changed.groups.is_empty());
        let mut way = reader.way_to(changed, &copies).await?;
        way.extend(reader.snapshot.sheet_extents().into_values().filter(|&it| covered.is_after(it)));
        if let Some(Shown { position, pieces, parent }) = shown
            && let Some(pages) = self.pages_changed(position, end).await?
        {
            let later = Changed { pages: pages.into_iter().collect(), ..Changed::default() };
            let under_later = reader.way_to(later, &copies).await?;
            let owner = |piece: &Extent| piece.owner.filter(|&owner| Some(owner) != parent);
            way.retain(|it| {
                under_later.contains(it) || !pieces.contains(&Extent { owner: owner(it), ..*it })
            });
        }
        Ok(way)
    }

    /// What the commits since the last check have changed, in an epoch's records or through checkpoints.
    pub(super) async fn changed(&self, reader: &Reader, epoch: RangeInclusive<Position>) -> Result<Changed> {
        let covered = self.covered();
        let pages = self.pages_changed(covered.position.max(*epoch.start()), *epoch.end()).await?;
        let (snapshot, rows) = (&reader.snapshot, reader.snapshot.table.rows());
        let groups = rows.filter(|&row| covered.is_after(snapshot.layer(row).extent)).map(|row| row.group);
        Ok(Changed { pages: pages.into_iter().flatten().collect(), groups: groups.collect() })
    }

    async fn pages_changed(&self, from: Position, to: Position) -> Result<Option<Vec<PageNo>>> {
        changed_pages(|at| self.timeline.view(at..=at), from, to).await
    }

    /// Gives nothing unless the records of all later commits are at hand.
    fn shown(&self) -> Option<Shown> {
        let own = self.covered();
        let shown = match self.database.row().extras.parent.filter(|_| own.pieces.is_empty()) {
            None => Shown { position: own.position, pieces: own.pieces, parent: None },
            Some((parent, position)) => {
                let theirs = self.server.attached(parent)?.verdict.covered.lock().clone();
                Shown { position: position.min(theirs.position), pieces: theirs.pieces, parent: Some(parent) }
            }
        };
        Some(shown).filter(|it| !it.pieces.is_empty() && it.position >= self.timeline.backlog().checkpointed)
    }
}

//! Commits after which a database needs nothing of its last snapshot, and so gets past any damage in that.
//!
//! A restore is one. So is a span that is *whole*: it has an image of every page, as a `VACUUM` can give it.

use std::sync::Arc;

use tidewell_core::{PageNo, Position};
use tidewell_layer_format::{Kind, LargeManifest, Manifest, Outline, Result, Table, WakeSet};
use tidewell_layer_reader::{Snapshot, Span, large};

use super::Timeline;
use crate::large::BLOCK_BYTES;

/// What the checkpoint of a whole span can build on instead of this.
pub(super) fn blank_after(snapshot: &Snapshot) -> Arc<Snapshot> {
    let Outline { page_size, images, .. } = snapshot.outline;
    let outline = Outline { images, ..Manifest::empty(page_size).outline };
    Arc::new(Manifest::assemble(&outline, &Table::default(), WakeSet::default(), usize::MAX).into())
}

impl Timeline {
    pub(super) fn spans(&self) -> Vec<Span> {
        let state = self.state.lock();
        state.closed.iter().cloned().chain([Span::Records(state.open.clone())]).collect()
    }

    /// How many of these spans the state after the last is known to do without.
    pub(super) async fn first_needed(&self, spans: &[Span]) -> Result<usize> {
        for (at, span) in spans.iter().enumerate().skip(1).rev() {
            if matches!(span, Span::Restore(..)) || self.escapes_damage(span).await? {
                return Ok(at);
            }
        }
        Ok(0)
    }

    /// The large transactions that the present state needs, and that have no checkpoint yet.
    pub async fn large_transactions(&self) -> Result<Vec<Arc<LargeManifest>>> {
        let spans = self.spans();
        let first = self.first_needed(&spans).await?;
        let manifest = |span| if let Span::Large(_, manifest) = span { Some(manifest) } else { None };
        Ok(spans.into_iter().skip(first).filter_map(manifest).collect())
    }

    /// The position whose checkpoint will leave the recorded snapshot behind, if there is one.
    pub async fn fresh_start(&self) -> Result<Option<Position>> {
        for span in self.spans().iter().rev() {
            if matches!(span, Span::Restore(..)) || self.is_whole(span).await? {
                return Ok(Some(span.end().position));
            }
        }
        Ok(None)
    }

    /// Has the checkpoints do without the recorded snapshot, as soon as a span lets them.
    pub fn distrust_snapshot(&self) {
        self.state.lock().is_distrusted = true;
    }

    /// The snapshot that the last restore has brought back, until a head has taken that up.
    pub fn restored_snapshot(&self) -> Option<Result<Arc<Snapshot>>> {
        self.state.lock().closed.iter().rev().find_map(|span| match span {
            Span::Restore(_, target) => Some(target.view.clone().map(|view| view.reader.snapshot)),
            _ => None,
        })
    }

    /// Closes the newest records if they get past damage, though an earlier span still waits for its checkpoint.
    pub(super) async fn close_if_fresh(&self) -> Result<()> {
        let (open, is_behind) = {
            let state = self.state.lock();
            (Span::Records(state.open.clone()), !state.closed.is_empty())
        };
        if is_behind && self.escapes_damage(&open).await? {
            self.state.lock().close_records();
        }
        Ok(())
    }

    /// The last span that needs none of those before it, if those meet damage and can go up without checkpoints.
    pub(super) async fn way_past_damage(&self, closed: &[Span], uploaded: Position) -> Result<Option<Span>> {
        let (is_thwarted, reach) = {
            let state = self.state.lock();
            (state.is_thwarted || state.is_distrusted, state.uploadable().next())
        };
        for span in closed.iter().skip(1).rev() {
            let is_restore = matches!(span, Span::Restore(_, target) if target.position <= uploaded);
            if span.first() <= reach && (is_thwarted && is_restore || self.escapes_damage(span).await?) {
                return Ok(Some(span.clone()));
            }
        }
        Ok(None)
    }

    /// Whether this span's checkpoint is to build on nothing.
    pub(super) async fn escapes_damage(&self, span: &Span) -> Result<bool> {
        let is_distrusted = self.state.lock().is_distrusted;
        Ok(is_distrusted && self.is_whole(span).await?)
    }

    async fn is_whole(&self, span: &Span) -> Result<bool> {
        match span {
            Span::Restore(..) | Span::Unread(..) => Ok(false),
            Span::Large(end, manifest) => match self.has_every_page(manifest, end.page_count).await {
                Err(error) if error.is_damage() => Ok(false),
                answer => answer,
            },
            Span::Records(records) => {
                let (end, size) = (records.end(), self.shelf.page_size);
                let is_image = |page| matches!(records.entry(PageNo(page), end.position, size), Ok(Some(it)) if it.kind == Kind::Image);
                Ok(end != records.after && (1..=end.page_count).all(is_image))
            }
        }
    }

    /// Every block but the last has the same number of pages, so only that one need be read.
    async fn has_every_page(&self, manifest: &LargeManifest, page_count: u32) -> Result<bool> {
        let Some(((first, ..), others)) = manifest.blocks.split_last() else { return Ok(false) };
        if first.0 as usize != 1 + others.len() * (BLOCK_BYTES / self.shelf.page_size.bytes()) {
            return Ok(false);
        }
        for page in first.0..=page_count {
            if large::image(manifest, &self.shelf.store, PageNo(page)).await?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

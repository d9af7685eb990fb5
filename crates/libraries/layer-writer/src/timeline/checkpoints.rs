//! Makes the checkpoint of a closed span, within an upload or beside those of records.

use std::sync::Arc;

use tidewell_core::TreeShape;
use tidewell_layer_format::{Error, Result};
use tidewell_layer_reader::{Reader, Span, Store, WholeSnapshot, blocking};

use super::fresh_starts::blank_after;
use super::strays::Strays;
use super::{Depth, Timeline, Upload};
use crate::Spool;
use crate::checkpoint::{Changes, Checkpoint, Interiors, pack};
use crate::merge::{BLOCKS_ACTIVE, BLOCKS_AT_REST};
use crate::multipart::PART_BYTES;
use crate::pack::PACK_BYTES_MAX;
use crate::room::Room;
use crate::scan::copy_pages;

/// A checkpoint leaves the next one interior pages of up to this part of its records' size.
const RECORD_BYTES_AN_INTERIOR_BYTE: usize = 4;

/// Large packs save a busy database requests, where the store is quick and there is memory for them.
fn pack_bytes(store: &Store, span: &Span, upload: &Upload) -> usize {
    let is_busy = upload.depth != Depth::Settle && matches!(span, Span::Records(_));
    let wanted = if is_busy { upload.log_bytes_max / 2 } else { 0 };
    Room::of(store).pack_bytes(wanted.clamp(PART_BYTES, PACK_BYTES_MAX))
}

fn own_shape(base: &Reader) -> Option<TreeShape> {
    base.snapshot.outline.shape.filter(|shape| shape.overflow.is_some())
}

impl Timeline {
    pub(super) async fn base(&self, store: &Store) -> Result<Reader> {
        let snapshot = self.head().and_then(|head| head.root.epoch.snapshot);
        Ok(Reader { store: store.background(), ..self.shelf.reader(snapshot).await? })
    }

    /// Whether enough records have gathered for [`Self::pack`].
    pub fn needs_packing(&self) -> bool {
        self.state.lock().open.needs_packing()
    }

    /// Does part of the next checkpoint early, so that the records take less memory. `shape` is as for an [`Upload`].
    pub async fn pack(&self, shape: TreeShape) -> Result<()> {
        let base = self.shelf.lazy_reader(self.head().and_then(|head| head.root.epoch.snapshot)).await?;
        let (shape, size) = (own_shape(&base).unwrap_or(shape), self.shelf.page_size);
        let records = self.state.lock().open.clone();
        blocking(move || {
            pack(&records, size, &shape);
            Ok(())
        })
        .await
    }

    /// Ends the span that the next checkpoint is of, unless one is waiting already.
    pub fn close_span(&self) {
        let mut state = self.state.lock();
        if state.closed.is_empty() {
            state.close_records();
        }
    }

    /// Makes the checkpoint that is waiting and uploads its packs, for a later upload to take in. Uploads at
    /// [`Depth::Log`] may run meanwhile.
    pub async fn checkpoint(&self, upload: Upload<'_>) -> Result<()> {
        let span = {
            let state = self.state.lock();
            state.closed.front().cloned().filter(|_| state.ready.is_none())
        };
        let Some(span) = span else { return Ok(()) };
        let (store, written) = self.attempt();
        let mut base = self.base(&store).await?;
        if matches!(span, Span::Records(_)) {
            // A slow store shares itself among requests, and the records beside this must get their part.
            let packs = upload.log_bytes_max / (pack_bytes(&store, &span, &upload) / 4);
            base.store = base.store.with_packs_in_flight(packs);
        }
        let snapshot = self.fold(base, &span, &upload).await;
        let mut state = self.state.lock();
        state.is_thwarted = snapshot.as_ref().is_err_and(Error::is_damage);
        let snapshot = snapshot.inspect_err(|_| state.strays.extend(Strays::of(&written, None)))?;
        assert!(state.start().position < span.end().position, "one checkpoint is made at a time");
        state.ready = Some(snapshot);
        Ok(())
    }

    pub(super) async fn fold(
        &self,
        mut base: Reader,
        span: &Span,
        upload: &Upload<'_>,
    ) -> Result<WholeSnapshot> {
        let size = self.shelf.page_size;
        let shape = own_shape(&base).or(upload.shape);
        if self.escapes_damage(span).await? {
            base.snapshot = blank_after(&base.snapshot);
        }
        let changes = match &self.mended(span).await? {
            Span::Unread(..) => unreachable!("it has been loaded"),
            Span::Records(records) => {
                Changes::of_records(records.clone(), records.end(), size, shape).await?
            }
            Span::Large(_, manifest) => Changes::Spool(
                crate::large::to_spool(manifest, &base.store, upload.scratch, size, shape).await?,
            ),
            Span::Restore(_, target) => {
                // Everything up to the target is recorded by now.
                let stored = match self.head() {
                    Some(head) => head.view(target.position).await?,
                    None => target.view.clone()?,
                };
                if let Some(records) = stored.records() {
                    base.snapshot = stored.reader.snapshot;
                    Changes::of_records(records, stored.point, size, shape).await?
                } else {
                    let (reader, pages) = stored.differences().await?;
                    let spool = Arc::new(Spool::new(upload.scratch, size, shape));
                    base.snapshot = reader.snapshot;
                    Box::pin(copy_pages(&stored, pages, &spool)).await?;
                    Changes::Spool(spool)
                }
            }
        };
        let blocks_max = if upload.depth == Depth::Settle { BLOCKS_AT_REST } else { BLOCKS_ACTIVE };
        let pack_bytes = pack_bytes(&base.store, span, upload);
        let packs_max = Room::of(&base.store).packs_at_once(pack_bytes);
        base.store.packs_in_flight = base.store.packs_in_flight.min(packs_max);
        let (page_count, generation) = (span.end().page_count, upload.generation);
        let interiors = Arc::new(self.interiors_for(span, upload.depth));
        let checkpoint = Checkpoint {
            base,
            changes,
            page_count,
            shape,
            generation,
            blocks_max,
            pack_bytes,
            roots: None,
            interiors: interiors.clone(),
        };
        let snapshot = checkpoint.run().await?;
        let kept = interiors.take_kept();
        let memory = self.shelf.store.reserve_kept(kept.values().map(|image| image.bytes.len()).sum());
        self.state.lock().interiors = memory.map(|memory| (span.end().position, kept, memory));
        Ok(snapshot)
    }

    fn interiors_for(&self, span: &Span, depth: Depth) -> Interiors {
        let left = self.state.lock().interiors.take();
        let Span::Records(records) = span else { return Interiors::default() };
        let left = left.filter(|(at, ..)| *at == records.after.position);
        let before = left.map(|(_, images, _)| images).unwrap_or_default();
        let bytes = if depth == Depth::Settle { 0 } else { records.memory_bytes() + records.saved_bytes() };
        Interiors::new(before, bytes / RECORD_BYTES_AN_INTERIOR_BYTE)
    }
}

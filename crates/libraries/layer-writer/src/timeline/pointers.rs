//! Has large transactions and restores go up with the records, while damage keeps checkpoints from being made.
//!
//! Otherwise only a checkpoint stores one, so no later commit could be uploaded, and no restore could get past the damage.
//! This reads no older object. If the transaction's own upload is lost, it waits until that is back, or until a later commit
//! needs none of it. The log then names a missing object for each lost block.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{Format, Generation, PageNo};
use tidewell_layer_format::{Error, Extent, LargeManifest, ObjectId, Pointer, Result};
use tidewell_layer_reader::{Span, Store, fetch_many};

use super::Timeline;
use super::strays::Strays;

const BLOCKS_AT_ONCE: usize = 16;

impl Timeline {
    /// Lets uploads of records pass the next large transaction or restore. No upload or checkpoint may run meanwhile.
    pub async fn log_pointer(&self, generation: Generation) -> Result<()> {
        let Some(span) = self.state.lock().barrier().cloned() else { return Ok(()) };
        let (store, written) = self.attempt();
        let stored = self.store_pieces(&store.background(), &span, generation).await;
        let (mut state, point) = (self.state.lock(), span.end());
        let (pointer, pieces) = stored.inspect_err(|_| state.strays.extend(Strays::of(&written, None)))?;
        if let Pointer::Blocks(ranges) = &pointer {
            // Its compute's uploads go once a head covers it.
            let at = state.closed.partition_point(|span| span.end().position < point.position);
            state.closed[at] =
                Span::Large(point, LargeManifest::in_log(self.shelf.database, ranges, &pieces).into());
        }
        state.logged_pointer = point.position;
        state.await_upload(point, pointer.encode().into(), false, pieces.into());
        Ok(())
    }

    async fn store_pieces(
        &self,
        store: &Store,
        span: &Span,
        generation: Generation,
    ) -> Result<(Pointer, Vec<Extent>)> {
        let put = |piece: Bytes| async move {
            let (extent, sealed) = Extent::seal(piece.into(), ObjectId::new(generation), 0);
            store.put(&extent.key(self.shelf.database), sealed).await.map(|()| extent)
        };
        let (spans, end) = (self.spans(), span.end());
        let is_passed = end.position < spans[self.first_needed(&spans).await?].first();
        let lost = |error: Error| match is_passed && error.is_damage() {
            true => Ok(Extent::seal(Vec::new(), ObjectId::new(generation), 0).0),
            false => Err(error),
        };
        let span = match self.mended(span).await {
            Ok(span) => span,
            Err(error) => {
                return Ok((Pointer::Blocks(vec![(PageNo(1), PageNo(end.page_count))]), vec![lost(error)?]));
            }
        };
        match &span {
            Span::Unread(..) | Span::Records(_) => unreachable!("it is a barrier that has been loaded"),
            Span::Restore(_, target) => {
                Ok((Pointer::Restore(target.position), vec![put(Bytes::new()).await?]))
            }
            Span::Large(_, manifest) => {
                let (ranges, blocks): (_, Vec<_>) =
                    manifest.blocks.iter().map(|&(first, last, block)| ((first, last), block)).unzip();
                let copy = |block| async move {
                    match fetch_many(store, vec![block], |block| manifest.key(block), Ok).await {
                        Ok(mut fetched) => put(fetched.remove(0).1).await,
                        Err(error) => lost(error),
                    }
                };
                let pieces = stream::iter(blocks).map(copy).buffered(BLOCKS_AT_ONCE).try_collect().await?;
                Ok((Pointer::Blocks(ranges), pieces))
            }
        }
    }
}

//! Has large transactions and restores go up with the records, while damage keeps checkpoints from being made.
//!
//! Otherwise only a checkpoint stores one, so no later commit could be uploaded, and no restore could get past the damage.
//! This reads no older object. If the transaction's own upload is lost, the log names the upload itself, which can still be
//! put back.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{Format, Generation};
use tidewell_layer_format::{Error, Extent, LargeManifest, ObjectId, Pointer, Result};
use tidewell_layer_reader::{Span, Store, StoredCommits, fetch_many};

use super::Timeline;
use super::strays::Strays;

const BLOCKS_AT_ONCE: usize = 16;

impl Timeline {
    /// Lets uploads of records pass the next large transaction or restore. No upload or checkpoint may run meanwhile.
    pub async fn log_pointer(&self, generation: Generation) -> Result<()> {
        let Some(span) = self.state.lock().barrier().cloned() else { return Ok(()) };
        let (store, written) = self.attempt();
        let store = store.background();
        let stored = match self.copy_to_log(&store, &span, generation).await {
            Err(error) => {
                self.state.lock().strays.extend(Strays::of(&written, None));
                self.name_upload(&store, &span, generation, error).await
            }
            copied => copied,
        };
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

    async fn copy_to_log(
        &self,
        store: &Store,
        span: &Span,
        generation: Generation,
    ) -> Result<(Pointer, Vec<Extent>)> {
        match &self.mended(span).await? {
            Span::Unread(..) | Span::Records(_) => unreachable!("it is a barrier that has been loaded"),
            Span::Restore(_, target) => Ok((
                Pointer::Restore(target.position),
                vec![self.put(store, Bytes::new(), generation).await?],
            )),
            Span::Large(_, manifest) => {
                let (ranges, blocks): (_, Vec<_>) =
                    manifest.blocks.iter().map(|&(first, last, block)| ((first, last), block)).unzip();
                let copy = |block| async move {
                    let mut fetched = fetch_many(store, vec![block], |block| manifest.key(block), Ok).await?;
                    self.put(store, fetched.remove(0).1, generation).await
                };
                let pieces = stream::iter(blocks).map(copy).buffered(BLOCKS_AT_ONCE).try_collect().await?;
                Ok((Pointer::Blocks(ranges), pieces))
            }
        }
    }

    /// For a large transaction that could not be copied. Fails so unless that is by a missing object, or by damage that
    /// has been met before or that the present state does without.
    async fn name_upload(
        &self,
        store: &Store,
        span: &Span,
        generation: Generation,
        failure: Error,
    ) -> Result<(Pointer, Vec<Extent>)> {
        if !failure.is_damage() {
            return Err(failure);
        }
        // One bad read may be a passing one, and a copy in the log is better than a name.
        let is_again = std::mem::replace(&mut self.state.lock().uncopied, span.first()) == span.first();
        let spans = self.spans();
        if !is_again
            && !matches!(failure, Error::Missing(_))
            && spans[self.first_needed(&spans).await?].first() <= span.end().position
        {
            return Err(failure);
        }
        let manifest = match span {
            Span::Large(_, manifest) => crate::large::stored(manifest).0,
            Span::Unread(_, unread) if let StoredCommits::Large(manifest) = &unread.commits => {
                manifest.clone()
            }
            _ => return Err(failure),
        };
        Ok((Pointer::Upload(manifest), vec![self.put(store, Bytes::new(), generation).await?]))
    }

    async fn put(&self, store: &Store, piece: Bytes, generation: Generation) -> Result<Extent> {
        let (extent, sealed) = Extent::seal(piece.into(), ObjectId::new(generation), 0);
        store.put(&extent.key(self.shelf.database), sealed).await.map(|()| extent)
    }
}

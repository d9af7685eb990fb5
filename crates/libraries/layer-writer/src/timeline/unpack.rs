//! Turns a large transaction into an ordinary record, while damage keeps checkpoints from being made.
//!
//! Otherwise only a checkpoint stores it, so no later commit could be uploaded, and no restore could get past the damage.
//! One that there is no memory for gets makeshift checkpoints instead, which are a last resort since they slow later reads.

use std::sync::Arc;

use tidewell_core::{Body, Content, PageChange, Record, Term};
use tidewell_layer_format::{Block, Entry, Error, LargeManifest, Point, Records, Result};
use tidewell_layer_reader::{Shelf, Snapshot, Span, blocking, fetch_many};

use super::{State, Timeline};
use crate::checkpoint::Checkpoint;
use crate::large::BLOCK_BYTES;

/// So that one bad read doesn't spoil a layout, and there has been time to unpack.
const THWARTED_MIN: u32 = 2;

/// A closed span that is a large transaction.
pub(super) struct Large {
    before: Point,
    point: Point,
    term: Term,
    manifest: Arc<LargeManifest>,
}

impl Large {
    pub fn bytes_max(&self) -> usize {
        self.manifest.blocks.len() * BLOCK_BYTES
    }

    async fn record(&self, shelf: &Shelf) -> Result<Record> {
        let Self { point: Point { position, timestamp, page_count }, term, ref manifest, .. } = *self;
        let (store, size) = (shelf.store.background(), shelf.page_size);
        let extents = manifest.blocks.iter().map(|block| block.2).collect();
        let blocks = fetch_many(&store, extents, |extent| manifest.key(extent), Block::decode).await?;
        let change = move |(page, entry): (_, Entry)| {
            let content = Content::Image(entry.page(size).map_err(Error::in_page(page))?);
            Ok(PageChange { page, checksum: entry.checksum, content })
        };
        let mut changes: Vec<_> =
            blocking(move || blocks.iter().flat_map(|(_, block)| block.entries()).map(change).collect())
                .await?;
        changes.sort_unstable_by_key(|change| change.page);
        Ok(Record {
            database: shelf.database,
            term,
            position,
            timestamp,
            page_count,
            body: Body::Pages(changes),
        })
    }
}

impl State {
    /// The large transaction at which uploads of records stop, if they stop at one.
    pub(super) fn next_to_unpack(&self) -> Option<Large> {
        let mut before = self.start();
        for span in &self.closed {
            match span {
                Span::Records(records) => before = records.end(),
                Span::Large(point, manifest) => {
                    let term = self.term_at(point.position)?;
                    return Some(Large { before, point: *point, term, manifest: manifest.clone() });
                }
                Span::Restore(..) => break,
            }
        }
        None
    }
}

impl Timeline {
    /// Runs the checkpoint of the first span, as a makeshift one if damage holds up a large transaction.
    pub(super) async fn run_despite_damage(&self, checkpoint: Checkpoint) -> Result<Snapshot> {
        let is_makeshift = {
            let state = self.state.lock();
            state.thwarted >= THWARTED_MIN && state.next_to_unpack().is_some()
        };
        let outcome = Checkpoint { is_makeshift, ..checkpoint }.run().await;
        match &outcome {
            Ok(_) => self.state.lock().thwarted = 0,
            Err(error) => self.state.lock().thwarted += u32::from(error.is_damage()),
        }
        outcome
    }

    /// No upload or checkpoint may run meanwhile.
    pub async fn unpack(&self) -> Result<()> {
        let Some(large) = self.state.lock().next_to_unpack() else { return Ok(()) };
        let (point, before) = (large.point, large.before);
        let _memory = self.shelf.store.reserve_work(3 * large.bytes_max() as u64).await;
        let (record, records) = (large.record(&self.shelf).await?, Arc::new(Records::new(before)));
        let indexed = records.clone();
        let (encoded, is_shared) = blocking(move || {
            let encoded = record.encode();
            let (decoded, is_shared) = Record::decode_in_place(&encoded, record.database, point.position)
                .map_err(|cause| Error::damaged("a large transaction", cause))?;
            let Body::Pages(changes) = decoded.body else { unreachable!("it was just encoded") };
            indexed.push(point, changes, !is_shared);
            Ok((encoded, is_shared))
        })
        .await?;
        let mut state = self.state.lock();
        let at = state.closed.partition_point(|span| span.end().position < point.position);
        state.closed[at] = Span::Records(records);
        state.await_upload(point, encoded, is_shared);
        Ok(())
    }
}

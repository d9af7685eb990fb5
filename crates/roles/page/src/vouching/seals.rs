//! Reads the blocks under a wake's commits from the store itself, before the wake ends.
//!
//! A cache hides a block that the store has garbled, and no listing shows that. So a commit can build on such a block. Its row
//! survives if the damage is found while this server still has the block's slots and the leaf.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::Position;
use tidewell_layer_format::{Error, Extent};
use tidewell_layer_reader::{Head, Object, Shelf, changed_pages};
use tidewell_layer_writer::Timeline;
use tidewell_wire::page::PageError;
use tidewell_wire::row::Row;
use tokio::time::timeout;

use super::PATIENCE;
use super::questions::check;
use crate::database::Database;
use crate::server::Server;
use crate::verdict::WORD_TIME;

const BLOCKS_AT_ONCE: usize = 64;

/// For the commits after `since` in a head that is about to be recorded.
pub async fn cover_blocks(
    server: &Arc<Server>,
    database: &Database,
    timeline: &Timeline,
    (head, since): (&Head, Position),
) {
    let (reliance, epoch) = (database.verdict.reliance(), &head.root.epoch);
    let shelf = Shelf { store: head.shelf.store.background(), ..head.shelf };
    let read = async |block: Extent| {
        let object = Object::holding(block, database.id);
        if shelf.store.has_word_on_piece(object, block.offset, WORD_TIME) {
            return Ok(());
        }
        let outcome = shelf.store.confirm_piece(object, (block.offset, block.length)).await;
        outcome.or_else(|error| {
            reliance.hear_of(&error);
            if error.is_damage() { Ok(()) } else { Err(error) }
        })
    };
    let read_all = async {
        let (from, to) = (since.max(epoch.start.position), head.reference.position);
        let pages = changed_pages(|at| timeline.view(at..=at), from, to).await?.unwrap_or_default();
        let reader = shelf.lazy_reader(epoch.snapshot).await?;
        let blocks = reader.cached_blocks_under(&pages, head.root.id.generation).await?;
        let reads: Vec<_> = blocks.into_iter().map(read).collect();
        stream::iter(reads).buffer_unordered(BLOCKS_AT_ONCE).try_collect::<()>().await
    };
    read_all.await.unwrap_or_else(|error: Error| reliance.hear_of(&error));
    if reliance.suspects.borrow().is_empty() {
        return;
    }
    // The next server can read what has been saved, so only the row can tell it of the damage.
    if let Err(PageError::Damaged(_)) = check(server, database, timeline, BTreeSet::new(), WORD_TIME).await {
        let is_noted = |row: &Row| row.extras.lost_object.is_some() && !row.extras.suspects.is_empty();
        timeout(PATIENCE, database.row.subscribe().wait_for(|row| is_noted(row))).await.ok();
    }
}

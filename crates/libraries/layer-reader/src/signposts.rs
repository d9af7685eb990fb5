//! Follows signposts beside the head.

use futures::future::join_all;
use tidewell_core::{Clue, DatabaseId, HeadRef};
use tidewell_layer_format::signposts::{BUCKET_BYTES, bucket_of, object, search};
use tidewell_layer_format::{Extent, Result};

use crate::store::pieces::fetch_piece;
use crate::{Head, Store};

const CLUES_MAX: usize = 4;

impl Head {
    /// Fetches into the cache the groups that these clues lead to. Nothing comes of a failure.
    ///
    /// It does nothing once the head is at hand: the index's group can then be asked for as soon as a signpost.
    pub fn follow(
        store: &Store,
        database: DatabaseId,
        head: HeadRef,
        clues: &[Clue],
    ) -> Option<impl Future<Output = ()> + use<>> {
        let is_kept =
            || store.has_kept(&head.object.key, head.object.length.saturating_sub(1)..head.object.length);
        let signposts = head.signposts.filter(|_| !store.has_cached_head(database, &head) && !is_kept())?;
        let known = clues.iter().filter(|clue| signposts.classes & clue.class_bit() != 0);
        let (store, clues): (_, Vec<_>) = (store.clone(), known.take(CLUES_MAX).copied().collect());
        Some(async move {
            let (store, head) = (&store, &head);
            let follow = async |clue| {
                let offset = bucket_of(clue, signposts.buckets) * BUCKET_BYTES;
                let extent = Extent {
                    owner: signposts.owner,
                    object: object(&signposts),
                    offset,
                    length: BUCKET_BYTES,
                };
                // Held from its arrival, since a busy cache may not keep it until the bucket's.
                let reader = async {
                    let head = Self::open(store, database, head).await?;
                    head.shelf.lazy_reader(head.root.epoch.snapshot).await
                };
                let (pages, reader) = tokio::try_join!(
                    fetch_piece(extent, store, database, |bucket| search(&bucket, clue)),
                    reader
                )?;
                join_all(pages.into_iter().map(|page| reader.prefetch(page))).await;
                Result::<()>::Ok(())
            };
            join_all(clues.into_iter().map(follow)).await;
        })
    }
}

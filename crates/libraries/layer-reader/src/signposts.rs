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
    /// Once the head is at hand, the index's group can be asked for as soon as a signpost. So it then follows only the
    /// signposts that the tier has.
    pub fn follow(
        store: &Store,
        database: DatabaseId,
        head: HeadRef,
        clues: &[Clue],
    ) -> Option<impl Future<Output = ()> + use<>> {
        let signposts = head.signposts?;
        let is_at_hand = store.has_cached_head(database, &head) || store.has_kept_head(&head);
        let bucket = |clue: Clue| {
            let offset = bucket_of(clue, signposts.buckets) * BUCKET_BYTES;
            (
                clue,
                Extent { owner: signposts.owner, object: object(&signposts), offset, length: BUCKET_BYTES },
            )
        };
        let known = clues.iter().copied().filter(|clue| signposts.classes & clue.class_bit() != 0);
        let mut clues: Vec<_> = known.take(CLUES_MAX).map(bucket).collect();
        clues.retain(|(_, extent)| !is_at_hand || store.has_kept(&extent.key(database), extent.range()));
        let store = (!clues.is_empty()).then(|| store.clone())?;
        Some(async move {
            let (store, head) = (&store, &head);
            let follow = async |(clue, extent)| {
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

//! Lets the transfers of pieces that lie side by side share one read, which is a *bundle*.
//!
//! A checkpoint lays a few KB over each group of a random index, in the order of the tree. So neighbouring groups take one
//! request for each level of their stacks. A piece that its bundle fails to bring is read by itself.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tidewell_core::DatabaseId;
use tidewell_layer_format::Extent;

use crate::Store;
use crate::store::pieces::{KEPT_GAP_BYTES_MAX, runs_within};
use crate::store::transfers::Transfer;

/// Less than a group, so a narrow link carries none that wasn't asked for.
const GAP_BYTES_MAX: u64 = 32 << 10;
/// One request brings this much in 10 ms.
const BYTES_MAX: u64 = 1 << 20;

/// One piece's share in a read.
pub(crate) struct Bundle {
    start: u64,
    bytes: Shared<BoxFuture<'static, Option<Bytes>>>,
    pub sealed: Sealed,
}

/// A piece as it is stored, from when it has been cut and for as long as something else keeps it in memory.
#[derive(Clone, Default)]
pub(crate) struct Sealed(Arc<OnceLock<Weak<Vec<u8>>>>);

struct Owner(Arc<Vec<u8>>);

impl AsRef<[u8]> for Owner {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Sealed {
    pub fn get(&self) -> Option<Bytes> {
        Some(Bytes::from_owner(Owner(self.0.get()?.upgrade()?)))
    }
}

impl Store {
    /// Nothing is read until a piece is cut from it.
    pub(crate) fn bundle(&self, database: DatabaseId, pieces: Vec<Extent>) -> BTreeMap<Extent, Bundle> {
        let (kept, stored) = pieces.into_iter().partition(|it| self.has_kept(&it.key(database), it.range()));
        let mut bundles = BTreeMap::new();
        for (pieces, is_kept) in [(kept, true), (stored, false)] {
            let gap_max = if is_kept { KEPT_GAP_BYTES_MAX } else { GAP_BYTES_MAX };
            let runs = runs_within(BYTES_MAX, pieces, |gap, _| gap <= gap_max);
            for (range, members) in runs {
                let (store, key, start) = (self.clone(), members[0].key(database), range.start);
                let read = async move {
                    match is_kept {
                        true => store.kept(&key, range).await,
                        false => store.fetch_range(&key, range).await.ok(),
                    }
                };
                let bytes = read.boxed().shared();
                let share =
                    |piece| (piece, Bundle { start, bytes: bytes.clone(), sealed: Sealed::default() });
                bundles.extend(members.into_iter().map(share));
            }
        }
        bundles
    }
}

impl Bundle {
    /// The piece, if its seal passes. A statement that is blocked on it doesn't wait for the bundle's turn.
    pub(crate) async fn cut(self, piece: Extent, transfer: &Transfer) -> Option<Bytes> {
        let bytes = tokio::select! {
            biased;
            bytes = self.bytes => bytes?,
            () = transfer.until_urgent_or_unwanted() => return None,
        };
        let sealed =
            bytes.get((piece.range().start - self.start) as usize..)?.get(..piece.length as usize)?;
        // A slice would keep the whole bundle in memory, uncounted.
        let sealed = Arc::new(sealed.to_vec());
        let unsealed = piece.unseal(Bytes::from_owner(Owner(sealed.clone()))).ok()?;
        self.sealed.0.get_or_init(|| Arc::downgrade(&sealed));
        Some(unsealed)
    }
}

//! Fetches a head's bytes.
//!
//! A small head is one request. Of a large one a wake waits only for the end, which has the root and the manifest. The
//! front has the manifest's parts. It is fetched beside the end while the window has room, which saves a round for each
//! part that is needed. Otherwise those few parts are fetched alone.

use std::ops::Range;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tidewell_core::{ObjectRef, ReadClass};
use tidewell_layer_format::Result;

use crate::store::transfers::Transfer;

pub(crate) struct HeadBytes {
    /// The bytes from `cut` on.
    pub end: Bytes,
    pub cut: u64,
    front: Option<Shared<BoxFuture<'static, Option<Bytes>>>>,
}

impl HeadBytes {
    pub async fn fetch(transfer: &Transfer, head: &ObjectRef) -> Result<Self> {
        // A manifest without parts, with the records of a settled head, is under three of these.
        let end_bytes = transfer.store.manifest_bytes_max() as u64 / 2;
        let cut = if head.length > 3 * end_bytes { head.length - end_bytes } else { 0 };
        // A short front costs about what a group does, and nearly every wake needs some of it.
        let is_short = cut <= 4 * end_bytes && transfer.store.class().serves_a_statement();
        let front = (cut > 0 && (is_short || transfer.store.has_room_ahead(cut))).then(|| {
            let class = if is_short { transfer.store.class() } else { ReadClass::Prefetch };
            let (store, key) = (transfer.store.in_class(class), head.key.clone());
            let front = tokio::spawn(async move { store.get_range(&key, 0..cut).await });
            front.map(|front| front.ok()?.ok()).boxed().shared()
        });
        Ok(Self { end: transfer.get_range(&head.key, cut..head.length).await?, cut, front })
    }

    /// How many bytes were asked for before anybody needed them.
    pub fn guessed_bytes(&self) -> u64 {
        self.front.as_ref().map_or(0, |_| self.cut)
    }

    /// These bytes of the head, if they have come or are on their way.
    pub async fn get(&self, range: Range<u64>) -> Option<Bytes> {
        let [start, end, cut] = [range.start, range.end, self.cut].map(|at| at as usize);
        let in_end = self.end.get(start.saturating_sub(cut)..end.saturating_sub(cut))?;
        if start >= cut {
            return Some(self.end.slice_ref(in_end));
        }
        let in_front = self.front.clone()?.await?.slice(start..end.min(cut));
        Some(if in_end.is_empty() { in_front } else { [&in_front, in_end].concat().into() })
    }
}

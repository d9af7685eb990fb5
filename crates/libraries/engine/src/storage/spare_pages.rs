//! Buffers for written pages, made from the images that earlier commits have replaced.
//!
//! Those lie all over the heap, so the allocator would take its slow path for each, and then hand out memory that no
//! processor cache holds. One that was just compared with its successor is still warm.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};
use tidewell_allocator::prefetch;

/// For each thread. It is about one large commit's worth.
const BYTES_MAX: usize = 2 << 20;
/// Of the next buffer. The processor fetches the rest by itself.
const PREFETCHED_BYTES: usize = 512;

thread_local! {
    static SPARE: RefCell<Vec<BytesMut>> = const { RefCell::new(Vec::new()) };
}

/// Takes an image that is no longer wanted. Neither function is inlined, since a fiber may change threads between two calls.
#[inline(never)]
pub fn recycle_page(image: Bytes) {
    let Ok(buffer) = image.try_into_mut() else { return };
    SPARE.with_borrow_mut(|spare| {
        // All are of one size, which follows the databases that are being written.
        if spare.last().is_some_and(|last| last.len() != buffer.len()) {
            spare.clear();
        }
        if buffer.capacity() == buffer.len() && spare.len() * buffer.len() < BYTES_MAX {
            spare.push(buffer);
        }
    });
}

#[inline(never)]
pub fn copy_page(image: &[u8]) -> Bytes {
    let take = |spare: &mut Vec<BytesMut>| {
        let buffer = spare.pop_if(|last| last.len() == image.len())?;
        spare.last().inspect(|next| prefetch(&next[..PREFETCHED_BYTES.min(next.len())]));
        Some(buffer)
    };
    match SPARE.with_borrow_mut(take) {
        Some(mut buffer) => {
            buffer.copy_from_slice(image);
            // Split off, it keeps its count of references from one use to the next, and needs no allocation at all.
            buffer.split().freeze()
        }
        None => Bytes::copy_from_slice(image),
    }
}

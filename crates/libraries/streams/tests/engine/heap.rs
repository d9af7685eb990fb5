//! An allocator that counts each thread's whole heap, so that a structure that nobody has charged shows.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

/// So many copies of a request's own text may exist at once.
const COPIES_MAX: usize = 6;

thread_local! {
    /// What this thread holds, and the most that it has.
    static HEAP: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[inline(never)]
fn count(bytes: isize) {
    HEAP.with(|heap| heap.update(|(held, peak)| (held + bytes, peak.max(held + bytes))));
}

// SAFETY: every call is passed on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's promise.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: the caller's promise.
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        count(bytes as isize - layout.size() as isize);
        // SAFETY: the caller's promise.
        unsafe { System.realloc(block, layout, bytes) }
    }
}

/// The most that this thread's heap grows by during `work`.
pub async fn peak_bytes(work: impl Future) -> usize {
    HEAP.set((0, 0));
    work.await;
    HEAP.get().1 as usize
}

/// What a request may take under its database's limit on memory.
pub fn allowed_bytes(limit_bytes: usize, request: &str) -> usize {
    limit_bytes * 5 / 4 + COPIES_MAX * request.len()
}

//! A thread that ends must leave no block behind. This needs a global allocator of its own.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::hint::black_box;

use tidewell_allocator::{Reusing, keep_blocks, release_blocks};

#[global_allocator]
static ALLOCATOR: Reusing<Counting> = Reusing(Counting);

thread_local! {
    static HELD_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

// SAFETY: it only watches the system's.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD_BYTES.set(HELD_BYTES.get() + layout.size() as isize);
        // SAFETY: the caller's.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HELD_BYTES.set(HELD_BYTES.get() - layout.size() as isize);
        // SAFETY: the caller's.
        unsafe { System.dealloc(block, layout) }
    }
}

#[test]
fn a_thread_releases_every_block_that_it_kept() {
    let use_every_size = || (1..9000).for_each(|bytes| drop(black_box([vec![1u8; bytes], vec![1; bytes]])));
    let before = HELD_BYTES.get();
    keep_blocks();
    use_every_size();
    assert!(HELD_BYTES.get() > before + (256 << 10));
    release_blocks();
    use_every_size();
    assert_eq!(HELD_BYTES.get(), before);
}

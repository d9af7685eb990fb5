//! Lets a thread reuse the blocks that it has just freed, while they are in its core's cache.
//!
//! mimalloc hands out all of a page's free blocks before any that were freed since. So each of a request's fifty
//! short-lived blocks would be one that no cache holds. Here a thread keeps a few freed blocks of each small size, and
//! takes the last of them first. See journal/decisions/commits/request-cost.md.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

/// Sizes are rounded up to the small step, and from `LARGE_FROM_BYTES` on to the large one. mimalloc's own are no finer.
const SMALL_STEP_BYTES: usize = 16;
const LARGE_FROM_BYTES: usize = 1024;
const LARGE_STEP_BYTES: usize = 256;
const BLOCK_BYTES_MAX: usize = 8192;
const SIZES: usize = LARGE_FROM_BYTES / SMALL_STEP_BYTES + BLOCK_BYTES_MAX / LARGE_STEP_BYTES + 1;
/// For each size and thread.
const KEPT_BYTES_MAX: usize = 16 << 10;

/// Free blocks of one size. Each starts with the address of the next.
struct List {
    first: Cell<*mut u8>,
    room_bytes: Cell<usize>,
}

thread_local! {
    static LISTS: [List; SIZES] =
        const { [const { List { first: Cell::new(ptr::null_mut()), room_bytes: Cell::new(0) } }; SIZES] };
}

/// Has the calling thread keep freed blocks. They are lost with it, unless it calls [`release_blocks`].
pub fn keep_blocks() {
    LISTS.with(|lists| lists.iter().for_each(|list| list.room_bytes.set(KEPT_BYTES_MAX)));
}

/// Frees the blocks that the calling thread has kept, and has it keep no more.
pub fn release_blocks() {
    for bytes in (1..=BLOCK_BYTES_MAX).step_by(SMALL_STEP_BYTES) {
        let (index, layout) = Layout::array::<u8>(bytes).ok().and_then(list_of).expect("the size has a list");
        let mut block = LISTS.with(|lists| {
            lists[index].room_bytes.set(0);
            lists[index].first.take()
        });
        while !block.is_null() {
            // SAFETY: it holds an address, and came from the global allocator with this layout.
            unsafe {
                let next = block.cast::<*mut u8>().read();
                std::alloc::dealloc(block, layout);
                block = next;
            }
        }
    }
}

#[inline(always)]
fn own_list(index: usize) -> *const List {
    LISTS.try_with(|lists| &raw const lists[index]).expect("the lists have no destructor")
}

/// Starts to bring a value, with the counts of any `Arc` around it, into the cache. Code that then reads its fields one by
/// one waits for memory once, and not for each.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    for_each_line(value, prefetch_line);
}

/// The same for a value that is about to change. Other cores lose their copies now, so a write needn't wait for that.
#[inline]
pub fn prefetch_to_write<T: ?Sized>(value: &T) {
    for_each_line(value, prefetch_line_to_write);
}

#[inline(always)]
fn for_each_line<T: ?Sized>(value: &T, visit: impl Fn(*const u8)) {
    const LINE_BYTES: usize = 64;
    let start = ptr::from_ref(value).cast::<u8>();
    let mut line = start.wrapping_sub(2 * size_of::<usize>()).map_addr(|it| it - it % LINE_BYTES);
    while line < start.wrapping_add(size_of_val(value)) {
        visit(line);
        line = line.wrapping_add(LINE_BYTES);
    }
}

#[inline(always)]
fn prefetch_line(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it is only a hint, and takes any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch(_address.cast(), std::arch::x86_64::_MM_HINT_T0)
    };
}

#[inline(always)]
fn prefetch_line_to_write(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it is only a hint, and takes any address. The intrinsic would need a flag of the compiler's.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) _address, options(nostack, readonly, preserves_flags))
    };
}

/// Stands before another allocator. It must be the global one, since a thread has only one set of lists.
pub struct Reusing<A>(pub A);

/// The list for blocks of this layout, and the layout that all of its blocks really have.
#[inline]
fn list_of(layout: Layout) -> Option<(usize, Layout)> {
    let (first_list, step) = match layout.size() {
        _ if layout.align() > SMALL_STEP_BYTES => return None,
        ..=LARGE_FROM_BYTES => (0, SMALL_STEP_BYTES.ilog2()),
        bytes if bytes <= BLOCK_BYTES_MAX => (LARGE_FROM_BYTES / SMALL_STEP_BYTES, LARGE_STEP_BYTES.ilog2()),
        _ => return None,
    };
    let steps = (layout.size() + (1 << step) - 1) >> step;
    Some((first_list + steps, Layout::from_size_align(steps << step, SMALL_STEP_BYTES).ok()?))
}

// SAFETY: a listed block came from the inner allocator with its list's layout, which fits every layout of that list, and
// only its thread can reach it. Methods that use the lists are never inlined, since a fiber may change threads between
// two calls.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Reusing<A> {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layouts aren't empty, and a listed block holds an address.
        unsafe {
            let Some((list, layout)) = list_of(layout) else { return self.0.alloc(layout) };
            let list = &*own_list(list);
            let block = list.first.get();
            if block.is_null() {
                return self.0.alloc(layout);
            }
            list.first.set(block.cast::<*mut u8>().read());
            // A list goes cold while its thread sleeps.
            prefetch_line_to_write(list.first.get());
            list.room_bytes.set(list.room_bytes.get() + layout.size());
            block
        }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives the block up, and it has the room and the alignment for an address.
        unsafe {
            let Some((list, layout)) = list_of(layout) else { return self.0.dealloc(block, layout) };
            let list = &*own_list(list);
            let Some(room_bytes) = list.room_bytes.get().checked_sub(layout.size()) else {
                return self.0.dealloc(block, layout);
            };
            block.cast::<*mut u8>().write(list.first.replace(block));
            list.room_bytes.set(room_bytes);
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layout isn't empty, and is the one with which `dealloc` frees it.
        unsafe { self.0.alloc_zeroed(list_of(layout).map_or(layout, |(_, rounded)| rounded)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and the new size. What is copied fits in both blocks.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(bytes, layout.align());
            match (list_of(layout), list_of(new_layout)) {
                (None, None) => self.0.realloc(block, layout, bytes),
                (old, new) if old == new => block,
                _ => {
                    let new = self.alloc(new_layout);
                    if !new.is_null() {
                        new.copy_from_nonoverlapping(block, bytes.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    new
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::collections::HashMap;
    use std::sync::Mutex;

    use super::*;

    /// Insists that each block comes back once, with the layout that it left with.
    #[derive(Default)]
    struct Strict(Mutex<HashMap<usize, Layout>>);

    // SAFETY: it only watches the system's.
    unsafe impl GlobalAlloc for Strict {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: the caller's.
            let block = unsafe { System.alloc(layout) };
            self.0.lock().unwrap().insert(block.addr(), layout);
            block
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            assert_eq!(self.0.lock().unwrap().remove(&block.addr()), Some(layout));
            // SAFETY: the caller's.
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[test]
    fn blocks_keep_their_bytes_and_the_last_freed_goes_out_first() {
        keep_blocks();
        let (allocator, mut live) = (Reusing(Strict::default()), Vec::new());
        let size = |turn: usize| 1 + turn * 7919 % [40, 1100, 9000][turn % 3];
        // SAFETY: each block is used within its size, and freed once with its layout.
        unsafe {
            let holds = |block, bytes, byte| {
                std::slice::from_raw_parts::<u8>(block, bytes).iter().all(|it| *it == byte)
            };
            for turn in 0..30_000 {
                let layout = Layout::from_size_align(size(turn), 1 << (turn % 7)).unwrap();
                let is_zeroed = turn % 5 == 0;
                let block = if is_zeroed { allocator.alloc_zeroed(layout) } else { allocator.alloc(layout) };
                assert!(!is_zeroed || holds(block, layout.size(), 0));
                block.write_bytes(turn as u8, layout.size());
                let resized = Layout::from_size_align(size(turn / 2), layout.align()).unwrap();
                let block = allocator.realloc(block, layout, resized.size());
                let real = allocator.0.0.lock().unwrap()[&block.addr()];
                assert!(real.size() >= resized.size() && real.align() >= resized.align());
                live.push((block, resized, layout.size().min(resized.size()), turn as u8));
                while turn % 1000 == 999
                    && let Some((block, layout, filled, byte)) = live.pop()
                {
                    assert!(holds(block, filled, byte));
                    allocator.dealloc(block, layout);
                }
            }
            let kept: usize = allocator.0.0.lock().unwrap().values().map(Layout::size).sum();
            assert!((1..=SIZES * KEPT_BYTES_MAX).contains(&kept), "{kept}");
            let layout = Layout::new::<[u8; 24]>();
            let blocks = [allocator.alloc(layout), allocator.alloc(layout)];
            blocks.iter().for_each(|block| allocator.dealloc(*block, layout));
            assert_eq!(allocator.alloc(layout), blocks[1]);
        }
    }
}

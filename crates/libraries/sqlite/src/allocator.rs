//! SQLite's allocator: Rust's, with each byte counted against the database whose work is running.
//!
//! A block is `| size: u64 | size bytes |`. SQLite needs only 8-byte alignment.

use std::alloc::{self, Layout};
use std::ffi::{c_int, c_void};
use std::ptr;

use tidewell_budget::fiber::{count_memory, may_allocate};

use crate::raw::sys;

const HEADER: usize = size_of::<u64>();

const METHODS: sys::sqlite3_mem_methods = sys::sqlite3_mem_methods {
    xMalloc: Some(allocate),
    xFree: Some(free),
    xRealloc: Some(reallocate),
    xSize: Some(size),
    xRoundup: Some(round_up),
    xInit: Some(start),
    xShutdown: None,
    pAppData: ptr::null_mut(),
};

fn layout(bytes: c_int) -> Layout {
    Layout::from_size_align(HEADER + bytes as usize, HEADER).expect("SQLite asks for under 2 GiB")
}

/// Turns what Rust's allocator gave into what SQLite gets. `counted` is given back if that is nothing.
///
/// # Safety
/// `block` is null, or has `layout(bytes)`.
unsafe fn hand_over(block: *mut u8, bytes: c_int, counted: i64) -> *mut c_void {
    if block.is_null() {
        count_memory(-counted);
        return ptr::null_mut();
    }
    // SAFETY: the block begins with room for its header.
    unsafe {
        block.cast::<u64>().write(bytes as u64);
        block.add(HEADER).cast()
    }
}

extern "C" fn allocate(bytes: c_int) -> *mut c_void {
    if !may_allocate(bytes.into()) || !count_memory(bytes.into()) {
        return ptr::null_mut();
    }
    // SAFETY: the layout is never empty.
    unsafe { hand_over(alloc::alloc(layout(bytes)), bytes, bytes.into()) }
}

unsafe extern "C" fn free(memory: *mut c_void) {
    // SAFETY: SQLite passes only live memory from `hand_over`, whose header gives its layout.
    unsafe {
        let bytes = size(memory);
        count_memory(-i64::from(bytes));
        alloc::dealloc(memory.cast::<u8>().sub(HEADER), layout(bytes));
    }
}

unsafe extern "C" fn reallocate(memory: *mut c_void, bytes: c_int) -> *mut c_void {
    // SAFETY: as in `free`.
    unsafe {
        let old_bytes = size(memory);
        let growth = i64::from(bytes - old_bytes);
        if !may_allocate(bytes.into()) || !count_memory(growth) {
            return ptr::null_mut();
        }
        let block = alloc::realloc(memory.cast::<u8>().sub(HEADER), layout(old_bytes), layout(bytes).size());
        hand_over(block, bytes, growth)
    }
}

unsafe extern "C" fn size(memory: *mut c_void) -> c_int {
    // SAFETY: as in `free`.
    unsafe { memory.cast::<u64>().sub(1).read() as c_int }
}

extern "C" fn round_up(bytes: c_int) -> c_int {
    (bytes + 7) & !7
}

extern "C" fn start(_: *mut c_void) -> c_int {
    sys::SQLITE_OK
}

/// SQLite takes its global settings only before its first use, which any crate in the process might make.
#[ctor::ctor(unsafe)]
fn configure() {
    // SAFETY: this runs before `main`, so on one thread and before SQLite is initialized. It only stores values,
    // and each option gets the arguments that SQLite documents for it.
    unsafe {
        // The statistics would put one mutex around every allocation in the process.
        sys::sqlite3_config(sys::SQLITE_CONFIG_MEMSTATUS, 0 as c_int);
        // With no preallocation, each connection's page cache grows as needed and shares no mutex.
        sys::sqlite3_config(sys::SQLITE_CONFIG_PAGECACHE, ptr::null_mut::<c_void>(), 0 as c_int, 0 as c_int);
        sys::sqlite3_config(sys::SQLITE_CONFIG_LOOKASIDE, 0 as c_int, 0 as c_int);
        sys::sqlite3_config(sys::SQLITE_CONFIG_MALLOC, &METHODS);
    }
}

//! All of the crate's `unsafe`: SQLite's C interface, and the stack switching that lets it wait.
//!
//! Connections are opened without mutexes and move between threads. That is sound because a connection, its
//! statements and its hooks have one owner, [`crate::connection::Connection`], and travel together.
#![allow(unsafe_code)]

mod allocator;
mod call;
mod codes;
pub mod crash;
mod data_version;
mod digits;
mod extras;
pub mod fiber;
mod functions;
mod handle;
mod json_patch;
mod math;
mod patched;
mod regexp;
mod regexp_cost;
mod sandbox;
mod snippet;
mod statement;
mod table;
mod text;
pub mod vector;
mod vfs;
mod watch;

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;

pub use codes::SqliteError;
pub use digits::use_digits;
pub use functions::add_functions;
pub use handle::Handle;
pub use rusqlite::ffi as sys;
pub use statement::Statement;
pub use watch::RowChange;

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
        sys::sqlite3_config(sys::SQLITE_CONFIG_MALLOC, &allocator::METHODS);
    }
}

/// # Safety
/// `text` is null, or a C string that outlives `'a`.
unsafe fn bytes_of<'a>(text: *const c_char) -> Option<&'a [u8]> {
    // SAFETY: the caller's promise.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_bytes())
}

/// # Safety
/// `text` is null or a C string.
unsafe fn string_of(text: *const c_char) -> Option<String> {
    // SAFETY: the caller's promise, and the bytes are copied at once.
    unsafe { bytes_of(text) }.map(lossy)
}

/// # Safety
/// `start` is null, or points to `length` bytes that outlive `'a`.
unsafe fn slice_of<'a>(start: *const c_void, length: c_int) -> &'a [u8] {
    // SAFETY: the caller's promise. SQLite gives null for an empty blob.
    if start.is_null() { &[] } else { unsafe { std::slice::from_raw_parts(start.cast(), length as usize) } }
}

fn lossy(bytes: &[u8]) -> String {
    // Plain validation is much faster than the lossy scan.
    str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes).into_owned(), str::to_owned)
}

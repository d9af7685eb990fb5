//! Reads what SQLite's C interface hands over.

use std::ffi::{CStr, c_char, c_int, c_void};

pub use rusqlite::ffi as sys;

/// # Safety
/// `text` is null, or a C string that outlives `'a`.
pub unsafe fn bytes_of<'a>(text: *const c_char) -> Option<&'a [u8]> {
    // SAFETY: the caller's promise.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_bytes())
}

/// # Safety
/// `text` is null or a C string.
pub unsafe fn string_of(text: *const c_char) -> Option<String> {
    // SAFETY: the caller's promise, and the bytes are copied at once.
    unsafe { bytes_of(text) }.map(lossy)
}

/// # Safety
/// `start` is null, or points to `length` bytes that outlive `'a`.
pub unsafe fn slice_of<'a>(start: *const c_void, length: c_int) -> &'a [u8] {
    // SAFETY: the caller's promise. SQLite gives null for an empty blob.
    if start.is_null() { &[] } else { unsafe { std::slice::from_raw_parts(start.cast(), length as usize) } }
}

pub fn lossy(bytes: &[u8]) -> String {
    // Plain validation is much faster than the lossy scan.
    str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes).into_owned(), str::to_owned)
}

//! The C library's functions that a simulated thread must not reach. The linker prefers these definitions to its.
//!
//! Each takes what its manual page says, and trusts its pointers as the real one does. A function with a variable
//! count of arguments is declared with the most that it takes, which Linux passes in the same registers.

#![allow(clippy::undocumented_unsafe_blocks)]

/// Defines functions that run their bodies on a simulated thread, if their conditions hold, and otherwise the real ones.
macro_rules! calls {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty $(where ($condition:expr))? $body:block)*) => {$(
        #[unsafe(no_mangle)]
        #[allow(unused_unsafe, unreachable_code, clippy::diverging_sub_expression)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            unsafe {
                if crate::is_simulated() $(&& $condition)? {
                    return $body;
                }
                real!($name($($argument: $type),*) -> $result)
            }
        }
    )*};
}

/// Calls the C library's own function.
macro_rules! real {
    ($name:ident($($argument:ident: $type:ty),*) -> $result:ty) => {{
        static ADDRESS: std::sync::atomic::AtomicPtr<std::ffi::c_void> = std::sync::atomic::AtomicPtr::new(std::ptr::null_mut());
        let address = crate::calls::find(&ADDRESS, concat!(stringify!($name), "\0"));
        std::mem::transmute::<*mut std::ffi::c_void, unsafe extern "C" fn($($type),*) -> $result>(address)($($argument),*)
    }};
}

mod batches;
mod files;
mod sockets;
mod threads;

use std::ffi::c_void;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

use crate::{Nanos, Result};

fn find(known: &AtomicPtr<c_void>, name: &str) -> *mut c_void {
    if known.load(Relaxed).is_null() {
        known.store(unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr().cast()) }, Relaxed);
    }
    known.load(Relaxed)
}

/// A result as C gives it: a count, or -1 and `errno`.
fn count(result: Result<usize>) -> isize {
    result.inspect_err(|error| error.set()).map_or(-1, |count| count as isize)
}

fn status(result: Result<()>) -> i32 {
    count(result.map(|()| 0)) as i32
}

fn nanos_of(time: &libc::timespec) -> Nanos {
    (time.tv_sec as Nanos).saturating_mul(1_000_000_000).saturating_add(time.tv_nsec as Nanos).min(1 << 62)
}

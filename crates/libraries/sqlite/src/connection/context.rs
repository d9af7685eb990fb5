//! Finds the connection on which an SQL function is called, and holds the call to that connection's limits.

use std::ffi::CStr;

use tidewell_budget::fiber;

use super::handle::Handle;
use crate::raw::sys;

pub type Context = *mut sys::sqlite3_context;

pub const HANDLE_KEY: &CStr = c"tidewell";

/// A call with less work than this isn't worth a look at the clock.
const WORK_SMALL: u64 = 1 << 16;

/// One with more may keep its thread for tens of milliseconds.
const WORK_HEAVY: u64 = 1 << 24;

/// # Safety
/// `context` is live during `'a`, and on a connection that has its functions.
pub unsafe fn handle_of<'a>(context: Context) -> &'a Handle {
    // SAFETY: the caller's promise.
    unsafe { own_handle(context).expect("the connection is the engine's") }
}

/// `None` on a local connection.
///
/// # Safety
/// `context` is live during `'a`.
pub unsafe fn own_handle<'a>(context: Context) -> Option<&'a Handle> {
    // SAFETY: the caller's promise, and the data is the connection's handle or null.
    unsafe {
        sys::sqlite3_get_clientdata(sys::sqlite3_context_db_handle(context), HANDLE_KEY.as_ptr())
            .cast::<Handle>()
            .as_ref()
    }
}

/// Whether a call may begin `work` that nothing can interrupt. If not, it has been given its error.
///
/// SQLite looks at the clock only where its program jumps, and one expression can hold thousands of calls.
///
/// # Safety
/// As for [`handle_of`].
pub unsafe fn may_work(context: Context, work: u64, work_max: u64, refusal: &CStr) -> bool {
    // SAFETY: the caller's promise, and SQLite copies the message.
    unsafe {
        if work > work_max {
            sys::sqlite3_result_error(context, refusal.as_ptr(), -1);
            sys::sqlite3_result_error_code(context, sys::SQLITE_TOOBIG);
            return false;
        }
        may_begin(context, work)
    }
}

/// As [`may_work`], for a call that bounds its work itself.
///
/// # Safety
/// `context` is live.
pub unsafe fn may_begin(context: Context, work: u64) -> bool {
    // SAFETY: the caller's promise.
    unsafe {
        let may_go_on = |handle: &Handle| {
            (work < WORK_HEAVY || fiber::become_heavy().is_ok()) && handle.hooks.may_go_on()
        };
        let may = work <= WORK_SMALL || own_handle(context).is_none_or(may_go_on);
        if !may {
            sys::sqlite3_result_error_code(context, sys::SQLITE_INTERRUPT);
        }
        may
    }
}

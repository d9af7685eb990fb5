//! Variance and standard deviation, by Welford's method, which loses no digits to a large mean.

use std::ffi::{CStr, c_int};
use std::ptr;

use super::{Arguments, Registry};
use crate::connection::Context;
use crate::raw::sys;

struct Function {
    is_of_sample: bool,
    is_root: bool,
}

static FUNCTIONS: [(&CStr, Function); 6] = [
    (c"stddev", Function { is_of_sample: true, is_root: true }),
    (c"stddev_samp", Function { is_of_sample: true, is_root: true }),
    (c"stddev_pop", Function { is_of_sample: false, is_root: true }),
    (c"variance", Function { is_of_sample: true, is_root: false }),
    (c"var_samp", Function { is_of_sample: true, is_root: false }),
    (c"var_pop", Function { is_of_sample: false, is_root: false }),
];

/// It begins as zeros.
struct Sums {
    count: f64,
    mean: f64,
    squares: f64,
}

pub(super) fn register(to: &Registry) -> Result<(), c_int> {
    FUNCTIONS.iter().try_for_each(|(name, function)| {
        let (name, data) = (name.as_ptr(), ptr::from_ref(function).cast_mut().cast());
        let flags = sys::SQLITE_UTF8 | sys::SQLITE_INNOCUOUS | sys::SQLITE_DETERMINISTIC;
        // SAFETY: the connection is open, `step` takes one argument, and `end` takes its data for a static `Function`.
        match unsafe {
            sys::sqlite3_create_function_v2(to.0, name, 1, flags, data, None, Some(step), Some(end), None)
        } {
            sys::SQLITE_OK => Ok(()),
            code => Err(code),
        }
    })
}

unsafe extern "C" fn step(context: Context, _: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context and the one argument. Its memory is zeroed at first, and aligned for floats.
    unsafe {
        if sys::sqlite3_value_type(*arguments) == sys::SQLITE_NULL {
            return;
        }
        let sums = sys::sqlite3_aggregate_context(context, size_of::<Sums>() as c_int);
        let Some(sums) = sums.cast::<Sums>().as_mut() else {
            return sys::sqlite3_result_error_nomem(context);
        };
        let value = sys::sqlite3_value_double(*arguments);
        let difference = value - sums.mean;
        sums.count += 1.0;
        sums.mean += difference / sums.count;
        // Only an overflow makes the product negative.
        sums.squares += (difference * (value - sums.mean)).abs();
    }
}

unsafe extern "C" fn end(context: Context) {
    // SAFETY: SQLite passes a live context with the data from `register`, and the memory from `step` if there is any.
    unsafe {
        let function = &*sys::sqlite3_user_data(context).cast::<Function>();
        let Some(sums) = sys::sqlite3_aggregate_context(context, 0).cast::<Sums>().as_ref() else { return };
        // A sample of one gives NaN, which SQLite turns into NULL.
        let variance = sums.squares / (sums.count - f64::from(function.is_of_sample));
        sys::sqlite3_result_double(context, if function.is_root { variance.sqrt() } else { variance });
    }
}

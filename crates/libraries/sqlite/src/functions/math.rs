//! SQLite's math functions, which the bundled build leaves out. An argument that isn't a number, or a result that
//! isn't one, gives NULL.
//!
//! An index may hold their results, so they must be SQLite's to the last bit: the same routines of the C library, and
//! the same arithmetic around them.

use std::f64::consts::PI;
use std::ffi::{CStr, c_int};

use super::{Arguments, Registry};
use crate::connection::Context;
use crate::raw::sys;

enum Math {
    Constant(f64),
    /// Leaves an integer as it is.
    Rounding(fn(f64) -> f64),
    Unary(fn(f64) -> f64),
    Binary(fn(f64, f64) -> f64),
}

use Math::{Binary, Constant, Rounding, Unary};

// Rust's methods of these names are formulas of its own, and not calls to these.
unsafe extern "C" {
    safe fn asinh(x: f64) -> f64;
    safe fn acosh(x: f64) -> f64;
    safe fn atanh(x: f64) -> f64;
}

static FUNCTIONS: [(&CStr, Math); 30] = [
    (c"pi", Constant(PI)),
    (c"ceil", Rounding(f64::ceil)),
    (c"ceiling", Rounding(f64::ceil)),
    (c"floor", Rounding(f64::floor)),
    (c"trunc", Rounding(f64::trunc)),
    (c"ln", Unary(|x| positive(x).ln())),
    (c"log", Unary(|x| positive(x).log10())),
    (c"log10", Unary(|x| positive(x).log10())),
    (c"log2", Unary(|x| positive(x).log2())),
    (c"exp", Unary(f64::exp)),
    (c"sqrt", Unary(f64::sqrt)),
    (c"degrees", Unary(|x| x * (180.0 / PI))),
    (c"radians", Unary(|x| x * (PI / 180.0))),
    (c"sin", Unary(f64::sin)),
    (c"cos", Unary(f64::cos)),
    (c"tan", Unary(f64::tan)),
    (c"asin", Unary(f64::asin)),
    (c"acos", Unary(f64::acos)),
    (c"atan", Unary(f64::atan)),
    (c"sinh", Unary(f64::sinh)),
    (c"cosh", Unary(f64::cosh)),
    (c"tanh", Unary(f64::tanh)),
    (c"asinh", Unary(|x| asinh(x))),
    (c"acosh", Unary(|x| acosh(x))),
    (c"atanh", Unary(|x| atanh(x))),
    (c"log", Binary(|base, x| if base == 1.0 { f64::NAN } else { positive(x).ln() / positive(base).ln() })),
    (c"pow", Binary(f64::powf)),
    (c"power", Binary(f64::powf)),
    (c"mod", Binary(|x, y| x % y)),
    (c"atan2", Binary(f64::atan2)),
];

fn positive(x: f64) -> f64 {
    if x > 0.0 { x } else { f64::NAN }
}

pub(super) fn register(to: &Registry) -> Result<(), c_int> {
    FUNCTIONS.iter().try_for_each(|(name, math)| {
        let arity = match math {
            Constant(_) => 0,
            Rounding(_) | Unary(_) => 1,
            Binary(_) => 2,
        };
        // SAFETY: `call` takes its data for a `Math` of this arity, and the table is static.
        unsafe { to.create(name, arity, sys::SQLITE_DETERMINISTIC, math, call) }
    })
}

unsafe extern "C" fn call(context: Context, _: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context with the data from `register`, and as many arguments as the arity.
    unsafe {
        let kind = |index| sys::sqlite3_value_numeric_type(*arguments.add(index));
        let number = |index| {
            matches!(kind(index), sys::SQLITE_INTEGER | sys::SQLITE_FLOAT)
                .then(|| sys::sqlite3_value_double(*arguments.add(index)))
        };
        let result = match *sys::sqlite3_user_data(context).cast::<Math>() {
            Constant(value) => Some(value),
            Rounding(_) if kind(0) == sys::SQLITE_INTEGER => {
                return sys::sqlite3_result_int64(context, sys::sqlite3_value_int64(*arguments));
            }
            Rounding(function) | Unary(function) => number(0).map(function),
            Binary(function) => number(0).zip(number(1)).map(|(x, y)| function(x, y)),
        };
        // SQLite turns NaN into NULL.
        sys::sqlite3_result_double(context, result.unwrap_or(f64::NAN));
    }
}

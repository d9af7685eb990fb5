//! `generate_series(start, stop, step)`, as SQLite's shell has it.
//!
//! SQLite's library leaves that out. rusqlite's port overflows at the largest integer, and counts down otherwise.

use std::ffi::{CStr, c_int, c_void};
use std::ptr;

use super::table::{self, Cursor, Plan};
use super::{Arguments, Registry};
use crate::codes::SqliteError;
use crate::connection::Context;
use crate::raw::sys;

const DEFAULTS: [i64; 3] = [0, u32::MAX as i64, 1];
/// A plan has a bit for each input that it uses: the three arguments, and then these two bounds on `value`.
const AT_LEAST: usize = 3;
const AT_MOST: usize = 4;
/// This one is both.
const EXACTLY: usize = 5;
const INPUTS: usize = 6;

#[derive(Default)]
struct Series {
    arguments: [i64; 3],
    value: i64,
    last: i64,
    has_value: bool,
}

impl Series {
    /// Leaves out the values beyond the bounds.
    fn begin(&mut self, [start, stop, step]: [i64; 3], at_least: i64, at_most: i64) {
        let step = if step == 0 { 1 } else { step };
        self.arguments = [start, stop, step];
        let [from, to] = match step > 0 {
            true => [start.max(at_least), stop.min(at_most)],
            false => [start.min(at_most), stop.max(at_least)],
        };
        let (start, step) = (i128::from(start), i128::from(step));
        let [from, to] = [from, to].map(|end| (i128::from(end) - start) * step.signum());
        let [first, last] = [from + step.abs() - 1, to].map(|distance| distance.div_euclid(step.abs()));
        [self.value, self.last] = [first, last].map(|steps| (start + steps * step) as i64);
        self.has_value = first <= last;
    }
}

pub fn register(to: &Registry) -> Result<(), c_int> {
    // SAFETY: the connection is open, and the table needs no more.
    unsafe { table::register::<Series>(to.0, c"generate_series", ptr::null_mut()) }
}

impl Cursor for Series {
    const COLUMNS: &CStr = c"CREATE TABLE x (value, start HIDDEN, stop HIDDEN, step HIDDEN)";
    const FIRST_ARGUMENT: usize = 1;
    const IS_INNOCUOUS: bool = true;

    fn plan(plan: Plan<'_>) -> Result<bool, SqliteError> {
        let (given, usable) = plan.inputs::<INPUTS>(|column, operator| match (column, operator) {
            (1.., sys::SQLITE_INDEX_CONSTRAINT_EQ) => Some(column as usize - 1),
            (0, sys::SQLITE_INDEX_CONSTRAINT_GE | sys::SQLITE_INDEX_CONSTRAINT_GT) => Some(AT_LEAST),
            (0, sys::SQLITE_INDEX_CONSTRAINT_LE | sys::SQLITE_INDEX_CONSTRAINT_LT) => Some(AT_MOST),
            (0, sys::SQLITE_INDEX_CONSTRAINT_EQ) => Some(EXACTLY),
            _ => None,
        });
        if !given[0] {
            let message = "first argument to \"generate_series()\" missing or unusable".into();
            return Err(SqliteError { extended_code: sys::SQLITE_ERROR, message, has_offset: false });
        }
        if (0..DEFAULTS.len()).any(|input| given[input] && usable[input].is_none()) {
            return Ok(false);
        }
        let rows = match usable {
            [.., Some(_)] => 1,
            [_, Some(_), ..] | [.., Some(_), _] => 1000,
            _ => i32::MAX,
        };
        plan.take(&usable, rows.into(), rows.into());
        Ok(true)
    }

    unsafe fn start(&mut self, _: *mut c_void, inputs: c_int, values: Arguments) -> Result<(), SqliteError> {
        let (mut arguments, mut at_least, mut at_most) = (DEFAULTS, i64::MIN, i64::MAX);
        self.has_value = false;
        // SAFETY: the caller's promise.
        unsafe {
            for (at, input) in (0..INPUTS).filter(|input| inputs >> input & 1 == 1).enumerate() {
                let value = *values.add(at);
                match (sys::sqlite3_value_type(value), input) {
                    (sys::SQLITE_NULL, _) => return Ok(()),
                    (_, ..AT_LEAST) => arguments[input] = sys::sqlite3_value_int64(value),
                    // Cutting off a fraction leaves out no integer that the bound lets in.
                    (sys::SQLITE_INTEGER | sys::SQLITE_FLOAT, _) => {
                        let bound = sys::sqlite3_value_int64(value);
                        at_least = if input == AT_MOST { at_least } else { at_least.max(bound) };
                        at_most = if input == AT_LEAST { at_most } else { at_most.min(bound) };
                    }
                    _ => {}
                }
            }
        }
        self.begin(arguments, at_least, at_most);
        Ok(())
    }

    fn advance(&mut self) {
        self.has_value &= self.value != self.last;
        self.value = self.value.wrapping_add(self.arguments[2]);
    }

    fn rowid(&self) -> Option<i64> {
        self.has_value.then_some(self.value)
    }

    unsafe fn give(&self, column: usize, context: Context) {
        let [start, stop, step] = self.arguments;
        // SAFETY: the caller's promise.
        unsafe { sys::sqlite3_result_int64(context, [self.value, start, stop, step][column]) }
    }
}

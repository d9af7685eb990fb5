//! `vector_top_k(index, vector, k)`, a table of the nearest rows' keys.

use std::ffi::{CStr, c_int, c_void};
use std::ptr;

use rusqlite::types::ValueRef;

use super::vector_of;
use crate::codes::{SqliteError, refusal};
use crate::connection::{Context, Handle, Key, value_of};
use crate::functions::Arguments;
use crate::functions::table::{self, ARGUMENTS, Cursor, Plan};
use crate::memory::Charge;
use crate::raw::sys;

/// Dear enough that a join never runs the search once for each row of another table. That also keeps its order, on
/// which queries without `ORDER BY` rely.
const COST: f64 = 2000.0;
const ROWS: i64 = 10;

/// Its data is the connection's [`Handle`].
#[derive(Default)]
struct Nearest {
    keys: Vec<Key>,
    at: usize,
    charge: Charge,
}

pub fn register(handle: &Handle) -> Result<(), c_int> {
    // SAFETY: the connection is open, and the handle outlives it.
    unsafe { table::register::<Nearest>(handle.db, c"vector_top_k", ptr::from_ref(handle).cast_mut().cast()) }
}

impl Cursor for Nearest {
    const COLUMNS: &CStr = c"CREATE TABLE x (idx HIDDEN, vector HIDDEN, k HIDDEN, id)";
    const IS_INNOCUOUS: bool = true;

    fn plan(plan: Plan<'_>) -> Result<bool, SqliteError> {
        let (given, usable) = plan.inputs::<ARGUMENTS>(|column, operator| {
            Some(column as usize).filter(|at| *at < ARGUMENTS && operator == sys::SQLITE_INDEX_CONSTRAINT_EQ)
        });
        let count = given.iter().filter(|is_given| **is_given).count();
        if count < ARGUMENTS {
            return Err(refusal(format!("vector index(search): got {count} parameters, expected 3")));
        }
        if usable.contains(&None) {
            return Ok(false);
        }
        plan.take(&usable, ROWS, COST);
        Ok(true)
    }

    unsafe fn start(&mut self, handle: *mut c_void, _: c_int, values: Arguments) -> Result<(), SqliteError> {
        // SAFETY: the caller's promise, and the plan took all three arguments.
        let (handle, value) = unsafe { (&*handle.cast::<Handle>(), |at| value_of(*values.add(at))) };
        (self.keys, self.at) = (Vec::new(), 0);
        let (query, count, name) = (vector_of(value(1)?)?, count_of(value(2)?)?, value(0)?);
        let name = name
            .as_str()
            .map_err(|_| refusal("vector index(search): first parameter (index) must be a string"))?;
        self.keys = handle.hooks.nearest(handle, name, &query, count, &mut self.charge)?;
        Ok(())
    }

    fn advance(&mut self) {
        self.at += 1;
    }

    fn rowid(&self) -> Option<i64> {
        match self.keys.get(self.at)? {
            Key::Integer(integer) => Some(*integer),
            _ => Some(self.at as i64),
        }
    }

    unsafe fn give(&self, _: usize, context: Context) {
        let copy = sys::SQLITE_TRANSIENT();
        // SAFETY: the caller's promise. SQLite copies the bytes.
        unsafe {
            match self.keys.get(self.at) {
                None => sys::sqlite3_result_null(context),
                Some(Key::Integer(integer)) => sys::sqlite3_result_int64(context, *integer),
                Some(Key::Real(real)) => sys::sqlite3_result_double(context, *real),
                Some(Key::Text(text)) => {
                    sys::sqlite3_result_text(context, text.as_ptr().cast(), text.len() as c_int, copy)
                }
                Some(Key::Blob(blob)) => {
                    sys::sqlite3_result_blob(context, blob.as_ptr().cast(), blob.len() as c_int, copy)
                }
            }
        }
    }
}

fn count_of(value: ValueRef<'_>) -> Result<usize, SqliteError> {
    let fault = match value {
        ValueRef::Integer(count @ 0..) => return Ok(count as usize),
        ValueRef::Real(count) if count.fract() != 0.0 => "an integer, but float value",
        // JavaScript's clients send every number so.
        ValueRef::Real(count @ 0.0..) => return Ok(count as usize),
        ValueRef::Integer(_) | ValueRef::Real(_) => "a non-negative integer, but negative value",
        _ => "an integer, but unexpected type of value",
    };
    Err(refusal(format!("vector index(search): third parameter (k) must be {fault} were provided")))
}

//! `generate_series(start, stop, step)`, as SQLite's shell has it.
//!
//! SQLite's library leaves that out. rusqlite's port overflows at the largest integer, and counts down otherwise.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::{mem, ptr};

use crate::ffi::functions::{Arguments, Context, Registry};
use crate::ffi::sys;

const COLUMNS: &CStr = c"CREATE TABLE x (value, start HIDDEN, stop HIDDEN, step HIDDEN)";
const DEFAULTS: [i64; 3] = [0, u32::MAX as i64, 1];
/// A plan has a bit for each input that it uses: the three arguments, and then these two bounds on `value`.
const AT_LEAST: usize = 3;
const AT_MOST: usize = 4;
/// This one is both.
const EXACTLY: usize = 5;
const INPUTS: usize = 6;

const MODULE: &sys::sqlite3_module = &sys::sqlite3_module {
    xConnect: Some(connect),
    xBestIndex: Some(best_index),
    xDisconnect: Some(free),
    xOpen: Some(open),
    xClose: Some(free),
    xFilter: Some(filter),
    xNext: Some(next),
    xEof: Some(has_ended),
    xColumn: Some(column),
    xRowid: Some(rowid),
    // SAFETY: the rest are a version of 0 and absent methods. With no `xCreate`, the table exists only by its name.
    ..unsafe { mem::zeroed() }
};

/// It begins as zeros.
#[repr(C)]
struct Cursor {
    base: sys::sqlite3_vtab_cursor,
    arguments: [i64; 3],
    value: i64,
    last: i64,
    has_value: bool,
}

impl Cursor {
    /// Leaves out the values beyond the bounds.
    fn start(&mut self, [start, stop, step]: [i64; 3], at_least: i64, at_most: i64) {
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
    // SAFETY: the connection is open, and the module is static.
    match unsafe {
        sys::sqlite3_create_module_v2(to.0, c"generate_series".as_ptr(), MODULE, ptr::null_mut(), None)
    } {
        sys::SQLITE_OK => Ok(()),
        code => Err(code),
    }
}

/// Gives a zeroed `T` in SQLite's memory.
///
/// # Safety
/// `output` is writable.
unsafe fn allocate<T>(output: *mut *mut T) -> c_int {
    // SAFETY: the caller's promise, and the block has room for a `T`.
    unsafe {
        *output = sys::sqlite3_malloc64(size_of::<T>() as u64).cast();
        if (*output).is_null() {
            return sys::SQLITE_NOMEM;
        }
        (*output).write_bytes(0, 1);
    }
    sys::SQLITE_OK
}

unsafe extern "C" fn free<T>(memory: *mut T) -> c_int {
    // SAFETY: SQLite passes what `allocate` made, once.
    unsafe { sys::sqlite3_free(memory.cast()) };
    sys::SQLITE_OK
}

unsafe extern "C" fn connect(
    db: *mut sys::sqlite3,
    _: *mut c_void,
    _: c_int,
    _: *const *const c_char,
    table: *mut *mut sys::sqlite3_vtab,
    _: *mut *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes an open connection and a writable output.
    unsafe {
        match sys::sqlite3_declare_vtab(db, COLUMNS.as_ptr()) {
            sys::SQLITE_OK => sys::sqlite3_vtab_config(db, sys::SQLITE_VTAB_INNOCUOUS),
            code => return code,
        };
        allocate(table)
    }
}

unsafe extern "C" fn best_index(table: *mut sys::sqlite3_vtab, plan: *mut sys::sqlite3_index_info) -> c_int {
    // SAFETY: SQLite passes a live table and plan, whose two arrays have `nConstraint` items. It frees the message.
    unsafe {
        let plan = &mut *plan;
        let (mut given, mut usable) = ([false; INPUTS], [None; INPUTS]);
        for at in 0..plan.nConstraint as usize {
            let constraint = *plan.aConstraint.add(at);
            let input = match (constraint.iColumn, c_int::from(constraint.op)) {
                (column @ 1.., sys::SQLITE_INDEX_CONSTRAINT_EQ) => column as usize - 1,
                (0, sys::SQLITE_INDEX_CONSTRAINT_GE | sys::SQLITE_INDEX_CONSTRAINT_GT) => AT_LEAST,
                (0, sys::SQLITE_INDEX_CONSTRAINT_LE | sys::SQLITE_INDEX_CONSTRAINT_LT) => AT_MOST,
                (0, sys::SQLITE_INDEX_CONSTRAINT_EQ) => EXACTLY,
                _ => continue,
            };
            given[input] = true;
            usable[input] = usable[input].or((constraint.usable != 0).then_some(at));
        }
        if !given[0] {
            sys::sqlite3_free((*table).zErrMsg.cast());
            (*table).zErrMsg =
                sys::sqlite3_mprintf(c"first argument to \"generate_series()\" missing or unusable".as_ptr());
            return sys::SQLITE_ERROR;
        }
        if (0..DEFAULTS.len()).any(|input| given[input] && usable[input].is_none()) {
            return sys::SQLITE_CONSTRAINT;
        }
        let used = usable.iter().enumerate().filter_map(|(input, at)| Some((input, (*at)?)));
        for (number, (input, at)) in (1..).zip(used) {
            // SQLite tests the bounds again, so here they only save work.
            let omit = (input < DEFAULTS.len()).into();
            *plan.aConstraintUsage.add(at) = sys::sqlite3_index_constraint_usage { argvIndex: number, omit };
            plan.idxNum |= 1 << input;
        }
        plan.estimatedRows = match usable {
            [.., Some(_)] => 1,
            [_, Some(_), ..] | [.., Some(_), _] => 1000,
            _ => i32::MAX.into(),
        };
        plan.estimatedCost = plan.estimatedRows as f64;
    }
    sys::SQLITE_OK
}

unsafe extern "C" fn open(_: *mut sys::sqlite3_vtab, cursor: *mut *mut sys::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: SQLite passes a writable output.
    unsafe { allocate(cursor.cast::<*mut Cursor>()) }
}

unsafe extern "C" fn filter(
    cursor: *mut sys::sqlite3_vtab_cursor,
    plan: c_int,
    _: *const c_char,
    _: c_int,
    values: Arguments,
) -> c_int {
    // SAFETY: SQLite passes a live cursor from `open`, and a value for each bit of the plan.
    unsafe {
        let cursor = &mut *cursor.cast::<Cursor>();
        let (mut arguments, mut at_least, mut at_most) = (DEFAULTS, i64::MIN, i64::MAX);
        cursor.has_value = false;
        for (at, input) in (0..INPUTS).filter(|input| plan >> input & 1 == 1).enumerate() {
            let value = *values.add(at);
            match (sys::sqlite3_value_type(value), input) {
                (sys::SQLITE_NULL, _) => return sys::SQLITE_OK,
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
        cursor.start(arguments, at_least, at_most);
    }
    sys::SQLITE_OK
}

unsafe extern "C" fn next(cursor: *mut sys::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: SQLite passes a live cursor from `open`.
    let cursor = unsafe { &mut *cursor.cast::<Cursor>() };
    cursor.has_value &= cursor.value != cursor.last;
    cursor.value = cursor.value.wrapping_add(cursor.arguments[2]);
    sys::SQLITE_OK
}

unsafe extern "C" fn has_ended(cursor: *mut sys::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: as in `next`.
    (!unsafe { &*cursor.cast::<Cursor>() }.has_value).into()
}

unsafe extern "C" fn column(cursor: *mut sys::sqlite3_vtab_cursor, context: Context, column: c_int) -> c_int {
    // SAFETY: as in `next`, with a live context.
    unsafe {
        let &Cursor { value, arguments: [start, stop, step], .. } = &*cursor.cast();
        sys::sqlite3_result_int64(context, [value, start, stop, step][column as usize]);
    }
    sys::SQLITE_OK
}

unsafe extern "C" fn rowid(cursor: *mut sys::sqlite3_vtab_cursor, rowid: *mut i64) -> c_int {
    // SAFETY: as in `next`, with a writable output.
    unsafe { *rowid = (*cursor.cast::<Cursor>()).value };
    sys::SQLITE_OK
}

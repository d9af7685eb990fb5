//! `vector_top_k(index, vector, k)`, a table of the nearest rows' keys.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::{mem, ptr};

use rusqlite::types::ValueRef;

use super::{Charge, value_of, vector_of};
use crate::ffi::functions::{Arguments, Context};
use crate::ffi::{Handle, SqliteError, sys};
use crate::vector::{Key, refusal, top_k};

const COLUMNS: &CStr = c"CREATE TABLE x (idx HIDDEN, vector HIDDEN, k HIDDEN, id)";
const ARGUMENTS: usize = 3;
/// Dear enough that a join never runs the search once for each row of another table. That also keeps its order, on
/// which queries without `ORDER BY` rely.
const COST: f64 = 2000.0;
const ROWS: i64 = 10;

const MODULE: &sys::sqlite3_module = &sys::sqlite3_module {
    xConnect: Some(connect),
    xBestIndex: Some(best_index),
    xDisconnect: Some(disconnect),
    xOpen: Some(open),
    xClose: Some(close),
    xFilter: Some(filter),
    xNext: Some(next),
    xEof: Some(has_ended),
    xColumn: Some(column),
    xRowid: Some(rowid),
    // SAFETY: the rest are a version of 0 and absent methods. With no `xCreate`, the table exists only by its name.
    ..unsafe { mem::zeroed() }
};

#[repr(C)]
struct Table {
    base: sys::sqlite3_vtab,
    handle: *const Handle,
}

#[repr(C)]
struct Cursor {
    base: sys::sqlite3_vtab_cursor,
    keys: Vec<Key>,
    at: usize,
    charge: Charge,
}

pub fn register(handle: &Handle) -> Result<(), c_int> {
    let data = ptr::from_ref(handle).cast_mut().cast();
    // SAFETY: the connection is open, the module is static, and the handle outlives the connection.
    match unsafe { sys::sqlite3_create_module_v2(handle.db, c"vector_top_k".as_ptr(), MODULE, data, None) } {
        sys::SQLITE_OK => Ok(()),
        code => Err(code),
    }
}

unsafe extern "C" fn connect(
    db: *mut sys::sqlite3,
    handle: *mut c_void,
    _: c_int,
    _: *const *const c_char,
    table: *mut *mut sys::sqlite3_vtab,
    _: *mut *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes an open connection, the data from `register` and a writable output. It fills in the base.
    unsafe {
        let code = sys::sqlite3_declare_vtab(db, COLUMNS.as_ptr());
        if code == sys::SQLITE_OK {
            sys::sqlite3_vtab_config(db, sys::SQLITE_VTAB_INNOCUOUS);
            *table = Box::into_raw(Box::new(Table { base: mem::zeroed(), handle: handle.cast() })).cast();
        }
        code
    }
}

unsafe extern "C" fn disconnect(table: *mut sys::sqlite3_vtab) -> c_int {
    // SAFETY: SQLite passes what `connect` made, once.
    drop(unsafe { Box::from_raw(table.cast::<Table>()) });
    sys::SQLITE_OK
}

/// # Safety
/// `table` is live.
unsafe fn fail(table: *mut sys::sqlite3_vtab, error: SqliteError) -> c_int {
    let message = CString::new(error.message.replace('\0', "")).expect("it has no NUL");
    // SAFETY: the caller's promise. SQLite frees the message, which is in its own memory.
    unsafe {
        sys::sqlite3_free((*table).zErrMsg.cast());
        (*table).zErrMsg = sys::sqlite3_mprintf(c"%s".as_ptr(), message.as_ptr());
    }
    error.extended_code
}

unsafe extern "C" fn best_index(table: *mut sys::sqlite3_vtab, plan: *mut sys::sqlite3_index_info) -> c_int {
    // SAFETY: SQLite passes a live table and plan, whose two arrays have `nConstraint` items.
    unsafe {
        let plan = &mut *plan;
        let (mut given, mut usable) = ([false; ARGUMENTS], [None; ARGUMENTS]);
        for at in 0..plan.nConstraint as usize {
            let constraint = *plan.aConstraint.add(at);
            let argument = constraint.iColumn as usize;
            if argument < ARGUMENTS && c_int::from(constraint.op) == sys::SQLITE_INDEX_CONSTRAINT_EQ {
                given[argument] = true;
                usable[argument] = usable[argument].or((constraint.usable != 0).then_some(at));
            }
        }
        let count = given.iter().filter(|is_given| **is_given).count();
        if count < ARGUMENTS {
            return fail(table, refusal(format!("vector index(search): got {count} parameters, expected 3")));
        }
        for (number, at) in (1..).zip(usable) {
            let Some(at) = at else { return sys::SQLITE_CONSTRAINT };
            *plan.aConstraintUsage.add(at) =
                sys::sqlite3_index_constraint_usage { argvIndex: number, omit: 1 };
        }
        (plan.estimatedCost, plan.estimatedRows) = (COST, ROWS);
    }
    sys::SQLITE_OK
}

unsafe extern "C" fn open(_: *mut sys::sqlite3_vtab, cursor: *mut *mut sys::sqlite3_vtab_cursor) -> c_int {
    let base = sys::sqlite3_vtab_cursor { pVtab: ptr::null_mut() };
    let made = Box::new(Cursor { base, keys: Vec::new(), at: 0, charge: Charge::default() });
    // SAFETY: SQLite passes a writable output.
    unsafe { *cursor = Box::into_raw(made).cast() };
    sys::SQLITE_OK
}

unsafe extern "C" fn close(cursor: *mut sys::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: SQLite passes a cursor from `open`, once.
    drop(unsafe { Box::from_raw(cursor.cast::<Cursor>()) });
    sys::SQLITE_OK
}

unsafe extern "C" fn filter(
    cursor: *mut sys::sqlite3_vtab_cursor,
    _: c_int,
    _: *const c_char,
    _: c_int,
    arguments: Arguments,
) -> c_int {
    // SAFETY: SQLite passes a live cursor from `open`, whose table is from `connect`, and what `best_index` asked for.
    unsafe {
        let (table, cursor) = ((*cursor).pVtab, &mut *cursor.cast::<Cursor>());
        let handle = &*(*table.cast::<Table>()).handle;
        (cursor.keys, cursor.at) = (Vec::new(), 0);
        let mut search = || {
            let (query, count) =
                (vector_of(value_of(*arguments.add(1))?)?, count_of(value_of(*arguments.add(2))?)?);
            let name = value_of(*arguments)?;
            let name = name
                .as_str()
                .map_err(|_| refusal("vector index(search): first parameter (index) must be a string"))?;
            cursor.keys = top_k(handle, name, &query, count, &mut cursor.charge)?;
            Ok(())
        };
        search().map_or_else(|error| fail(table, error), |()| sys::SQLITE_OK)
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

unsafe extern "C" fn next(cursor: *mut sys::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: SQLite passes a live cursor from `open`.
    unsafe { (*cursor.cast::<Cursor>()).at += 1 };
    sys::SQLITE_OK
}

unsafe extern "C" fn has_ended(cursor: *mut sys::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: as in `next`.
    let cursor = unsafe { &*cursor.cast::<Cursor>() };
    (cursor.at >= cursor.keys.len()).into()
}

unsafe extern "C" fn column(cursor: *mut sys::sqlite3_vtab_cursor, context: Context, column: c_int) -> c_int {
    // SAFETY: as in `next`, with a live context. SQLite copies the bytes.
    unsafe {
        let (cursor, copy) = (&*cursor.cast::<Cursor>(), sys::SQLITE_TRANSIENT());
        match cursor.keys.get(cursor.at).filter(|_| column as usize == ARGUMENTS) {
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
    sys::SQLITE_OK
}

unsafe extern "C" fn rowid(cursor: *mut sys::sqlite3_vtab_cursor, rowid: *mut i64) -> c_int {
    // SAFETY: as in `next`, with a writable output.
    unsafe {
        let cursor = &*cursor.cast::<Cursor>();
        *rowid = match cursor.keys.get(cursor.at) {
            Some(Key::Integer(integer)) => *integer,
            _ => cursor.at as i64,
        };
    }
    sys::SQLITE_OK
}

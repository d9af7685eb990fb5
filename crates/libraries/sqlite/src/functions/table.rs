//! What SQLite needs of a read-only virtual table that exists only by its name. Each table is a [`Cursor`].

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::mem;
use std::ptr::NonNull;

use super::Arguments;
use crate::codes::SqliteError;
use crate::connection::Context;
use crate::raw::sys;

/// A table that has any has so many, as its first inputs.
pub const ARGUMENTS: usize = 3;

pub trait Cursor: Default {
    const COLUMNS: &CStr;
    /// The first of its arguments' hidden columns, which are side by side.
    const FIRST_ARGUMENT: usize = 0;
    /// Whether a schema's views and triggers may use it.
    const IS_INNOCUOUS: bool;

    /// Gives false if the table can't be read at this place in a join.
    fn plan(plan: Plan<'_>) -> Result<bool, SqliteError>;

    /// # Safety
    /// `data` is what [`register`] was given. `inputs` has a bit, and `values` a live value, for each that the plan took.
    unsafe fn start(
        &mut self,
        data: *mut c_void,
        inputs: c_int,
        values: Arguments,
    ) -> Result<(), SqliteError>;

    fn advance(&mut self);

    /// `None` after the last row.
    fn rowid(&self) -> Option<i64>;

    /// It isn't asked for an argument that was given.
    ///
    /// # Safety
    /// `context` is live, and on the connection that [`register`] was given.
    unsafe fn give(&self, column: usize, context: Context);
}

/// In some plans SQLite compares a hidden column with its argument again. So it must give that back unchanged.
#[derive(Default)]
struct Scan<C> {
    cursor: C,
    arguments: [Option<Argument>; ARGUMENTS],
}

struct Argument(NonNull<sys::sqlite3_value>);

impl Drop for Argument {
    fn drop(&mut self) {
        // SAFETY: it is a copy that nothing else has.
        unsafe { sys::sqlite3_value_free(self.0.as_ptr()) }
    }
}

pub struct Plan<'a>(&'a mut sys::sqlite3_index_info);

impl Plan<'_> {
    /// Whether each input is given, and its first usable constraint. `input_of` takes a constraint's column and operator.
    pub fn inputs<const N: usize>(
        &self,
        input_of: impl Fn(c_int, c_int) -> Option<usize>,
    ) -> ([bool; N], [Option<usize>; N]) {
        let (mut given, mut usable) = ([false; N], [None; N]);
        for at in 0..self.0.nConstraint as usize {
            // SAFETY: the array has `nConstraint` items.
            let constraint = unsafe { *self.0.aConstraint.add(at) };
            let Some(input) = input_of(constraint.iColumn, constraint.op.into()) else { continue };
            given[input] = true;
            usable[input] = usable[input].or((constraint.usable != 0).then_some(at));
        }
        (given, usable)
    }

    /// Asks for the values of these inputs. SQLite tests again those that follow the arguments.
    pub fn take(self, usable: &[Option<usize>], rows: i64, cost: f64) {
        let used = usable.iter().enumerate().filter_map(|(input, at)| Some((input, (*at)?)));
        for (number, (input, at)) in (1..).zip(used) {
            assert!(at < self.0.nConstraint as usize);
            let usage =
                sys::sqlite3_index_constraint_usage { argvIndex: number, omit: (input < ARGUMENTS).into() };
            // SAFETY: the array has `nConstraint` items.
            unsafe { *self.0.aConstraintUsage.add(at) = usage };
            self.0.idxNum |= 1 << input;
        }
        (self.0.estimatedRows, self.0.estimatedCost) = (rows, cost);
    }
}

/// One of SQLite's structures, followed by our part of it.
#[repr(C)]
struct Extended<Base, T> {
    base: Base,
    own: T,
}

/// # Safety
/// `db` is open. It and `data` are what `C` says that it needs, for as long as it stays open.
pub unsafe fn register<C: Cursor>(
    db: *mut sys::sqlite3,
    name: &CStr,
    data: *mut c_void,
) -> Result<(), c_int> {
    let module: &'static sys::sqlite3_module = const {
        &sys::sqlite3_module {
            xConnect: Some(connect::<C>),
            xBestIndex: Some(best_index::<C>),
            xDisconnect: Some(free::<_, *mut c_void>),
            xOpen: Some(open::<C>),
            xClose: Some(free::<_, Scan<C>>),
            xFilter: Some(filter::<C>),
            xNext: Some(next::<C>),
            xEof: Some(has_ended::<C>),
            xColumn: Some(column::<C>),
            xRowid: Some(rowid::<C>),
            // SAFETY: the rest are a version of 0 and absent methods.
            ..unsafe { mem::zeroed() }
        }
    };
    // SAFETY: the caller's promise, and the module is static.
    match unsafe { sys::sqlite3_create_module_v2(db, name.as_ptr(), module, data, None) } {
        sys::SQLITE_OK => Ok(()),
        code => Err(code),
    }
}

/// In SQLite's memory, which is charged to the database.
///
/// # Safety
/// `output` is writable, and all zeros are a `Base`.
unsafe fn allocate<Base, T>(output: *mut *mut Base, own: T) -> c_int {
    const { assert!(align_of::<Extended<Base, T>>() <= align_of::<u64>()) };
    // SAFETY: the caller's promise, and the block has the room and the alignment.
    unsafe {
        let block = sys::sqlite3_malloc64(size_of::<Extended<Base, T>>() as u64).cast::<Extended<Base, T>>();
        if block.is_null() {
            return sys::SQLITE_NOMEM;
        }
        block.write(Extended { base: mem::zeroed(), own });
        *output = block.cast();
    }
    sys::SQLITE_OK
}

/// # Safety
/// `allocate` made it with a `T`, which nothing else uses during `'a`.
unsafe fn own<'a, Base, T>(base: *mut Base) -> &'a mut T {
    // SAFETY: the caller's promise.
    unsafe { &mut (*base.cast::<Extended<Base, T>>()).own }
}

unsafe extern "C" fn free<Base, T>(base: *mut Base) -> c_int {
    // SAFETY: SQLite passes what `allocate` made, once.
    unsafe {
        base.cast::<Extended<Base, T>>().drop_in_place();
        sys::sqlite3_free(base.cast());
    }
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

unsafe extern "C" fn connect<C: Cursor>(
    db: *mut sys::sqlite3,
    data: *mut c_void,
    _: c_int,
    _: *const *const c_char,
    table: *mut *mut sys::sqlite3_vtab,
    _: *mut *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes an open connection and a writable output.
    unsafe {
        match sys::sqlite3_declare_vtab(db, C::COLUMNS.as_ptr()) {
            sys::SQLITE_OK if C::IS_INNOCUOUS => _ = sys::sqlite3_vtab_config(db, sys::SQLITE_VTAB_INNOCUOUS),
            sys::SQLITE_OK => {}
            code => return code,
        }
        allocate(table, data)
    }
}

unsafe extern "C" fn best_index<C: Cursor>(
    table: *mut sys::sqlite3_vtab,
    plan: *mut sys::sqlite3_index_info,
) -> c_int {
    // SAFETY: SQLite passes a live table and plan.
    unsafe {
        match C::plan(Plan(&mut *plan)) {
            Ok(true) => sys::SQLITE_OK,
            Ok(false) => sys::SQLITE_CONSTRAINT,
            Err(error) => fail(table, error),
        }
    }
}

unsafe extern "C" fn open<C: Cursor>(
    _: *mut sys::sqlite3_vtab,
    cursor: *mut *mut sys::sqlite3_vtab_cursor,
) -> c_int {
    // SAFETY: SQLite passes a writable output.
    unsafe { allocate(cursor, Scan::<C>::default()) }
}

unsafe extern "C" fn filter<C: Cursor>(
    cursor: *mut sys::sqlite3_vtab_cursor,
    inputs: c_int,
    _: *const c_char,
    _: c_int,
    values: Arguments,
) -> c_int {
    // SAFETY: SQLite passes a live cursor from `open`, whose table is from `connect`, and what the plan took.
    unsafe {
        let table = (*cursor).pVtab;
        let Scan { cursor, arguments } = own::<_, Scan<C>>(cursor);
        *arguments = Default::default();
        for (at, input) in (0..ARGUMENTS).filter(|input| inputs >> input & 1 == 1).enumerate() {
            let Some(copy) = NonNull::new(sys::sqlite3_value_dup(*values.add(at))) else {
                return sys::SQLITE_NOMEM;
            };
            arguments[input] = Some(Argument(copy));
        }
        let started = cursor.start(*own::<_, *mut c_void>(table), inputs, values);
        started.map_or_else(|error| fail(table, error), |()| sys::SQLITE_OK)
    }
}

unsafe extern "C" fn next<C: Cursor>(cursor: *mut sys::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: SQLite passes a live cursor from `open`.
    unsafe { own::<_, Scan<C>>(cursor) }.cursor.advance();
    sys::SQLITE_OK
}

unsafe extern "C" fn has_ended<C: Cursor>(cursor: *mut sys::sqlite3_vtab_cursor) -> c_int {
    // SAFETY: as in `next`.
    unsafe { own::<_, Scan<C>>(cursor) }.cursor.rowid().is_none().into()
}

unsafe extern "C" fn column<C: Cursor>(
    cursor: *mut sys::sqlite3_vtab_cursor,
    context: Context,
    column: c_int,
) -> c_int {
    // SAFETY: as in `next`, with a live context.
    unsafe {
        let (Scan { cursor, arguments }, column) = (own::<_, Scan<C>>(cursor), column as usize);
        match column.checked_sub(C::FIRST_ARGUMENT).and_then(|input| arguments.get(input)?.as_ref()) {
            Some(argument) => sys::sqlite3_result_value(context, argument.0.as_ptr()),
            None => cursor.give(column, context),
        }
    }
    sys::SQLITE_OK
}

unsafe extern "C" fn rowid<C: Cursor>(cursor: *mut sys::sqlite3_vtab_cursor, rowid: *mut i64) -> c_int {
    // SAFETY: as in `next`, with a writable output.
    unsafe { *rowid = own::<_, Scan<C>>(cursor).cursor.rowid().unwrap_or_default() };
    sys::SQLITE_OK
}

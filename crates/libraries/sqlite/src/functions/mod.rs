//! The SQL functions that Tidewell adds or replaces.

mod allowed;
mod call;
mod data_version;
mod json_patch;
mod math;
mod sandbox;
mod series;
mod snippet;
mod spread;
mod table;
mod text;
mod text_search;
mod vector;

use std::ffi::{CStr, c_int};
use std::ptr;

pub use allowed::has_module;
pub use call::{Answer, Call, Number, Scalar, create, create_nullable};
use tidewell_sql_text::ROWID_FUNCTION;
pub use vector::{VECTOR_INDEX_FUNCTION, vector_of};

use crate::codes::SqliteError;
use crate::connection::{Context, HANDLE_KEY, Handle, own_handle};
use crate::raw::sys;

pub(super) type Arguments = *mut *mut sys::sqlite3_value;
pub(super) type Function = unsafe extern "C" fn(Context, c_int, Arguments);

const FUNCTIONS: [(&CStr, c_int, Function); 3] = [
    (c"tidewell_position", 0, position),
    // SQLite's own hold a mutex that every commit in the process needs.
    (c"random", 0, random),
    (c"randomblob", 1, random_blob),
];

/// Adds the functions that are written outside this crate.
pub type MoreFunctions = fn(&Registry) -> Result<(), c_int>;

/// Due once, before any statement. Its own statements read the schema.
pub fn prepare_hooked(handle: &Handle, more: MoreFunctions) -> Result<(), SqliteError> {
    let to = Registry(handle.db);
    let all = || {
        for (name, arity, function) in FUNCTIONS {
            // SAFETY: these take their data for the handle, which stays where it is until the connection is closed.
            unsafe { to.create(name, arity, 0, handle, function)? };
        }
        // SAFETY: as for the others. No schema may name it, since plain SQLite lacks it.
        unsafe { to.create(ROWID_FUNCTION, 2, sys::SQLITE_DIRECTONLY, handle, rowid)? };
        // SAFETY: the connection is open, and the handle outlives it.
        match unsafe {
            sys::sqlite3_set_clientdata(
                handle.db,
                HANDLE_KEY.as_ptr(),
                ptr::from_ref(handle).cast_mut().cast(),
                None,
            )
        } {
            sys::SQLITE_OK => {}
            code => return Err(code),
        }
        // SAFETY: the connection has only just been opened.
        unsafe { super::digits::install(handle.db, handle.hooks.digits()) };
        json_patch::register(&to)?;
        text::register(&to)?;
        register_additions(&to, more)?;
        // Only now, since this reads the schema, which may use the others.
        // SAFETY: the connection is open.
        unsafe { snippet::install(handle.db)? };
        // After `snippet`, which needs a function that this takes away, and before our own modules.
        sandbox::apply(&to)?;
        vector::register_table(handle)?;
        series::register(&to)?;
        data_version::register(&to)
    };
    all().or_else(|code| handle.check(code))
}

/// Gives a local connection the functions that plain SQLite lacks and a schema may use, and takes away those that
/// aren't allowed. Due before it sees any of a user's SQL or schema.
pub fn prepare_local(connection: &rusqlite::Connection, more: MoreFunctions) -> rusqlite::Result<()> {
    // SAFETY: the connection stays open for the call.
    let to = Registry(unsafe { connection.handle() });
    register_additions(&to, more)
        .and_then(|()| sandbox::apply(&to))
        .and_then(|()| series::register(&to))
        .map_err(|code| rusqlite::Error::SqliteFailure(sys::Error::new(code), None))
}

fn register_additions(to: &Registry, more: MoreFunctions) -> Result<(), c_int> {
    // Schemas written for libSQL have these as column defaults.
    for name in [c"uuid4", c"gen_random_uuid"] {
        // SAFETY: it takes no arguments and no data.
        unsafe { to.create(name, 0, 0, &(), uuid)? };
    }
    math::register(to)?;
    spread::register(to)?;
    vector::register_functions(to)?;
    more(to)
}

/// An open connection, while it is given its functions.
pub struct Registry(*mut sys::sqlite3);

impl Registry {
    /// # Safety
    /// `function` must expect `arity` arguments and a `T` as its data, and `data` must outlive the connection.
    unsafe fn create<T>(
        &self,
        name: &CStr,
        arity: c_int,
        flags: c_int,
        data: &T,
        function: Function,
    ) -> Result<(), c_int> {
        let (data, flags) =
            (ptr::from_ref(data).cast_mut().cast(), flags | sys::SQLITE_UTF8 | sys::SQLITE_INNOCUOUS);
        // SAFETY: the connection is open, and the rest is the caller's promise.
        let code = unsafe {
            sys::sqlite3_create_function_v2(
                self.0,
                name.as_ptr(),
                arity,
                flags,
                data,
                Some(function),
                None,
                None,
                None,
            )
        };
        if code == sys::SQLITE_OK { Ok(()) } else { Err(code) }
    }
}

macro_rules! integer_function {
    ($name:ident, $value:expr) => {
        unsafe extern "C" fn $name(context: Context, _: c_int, _: Arguments) {
            let value: fn(&Handle) -> i64 = $value;
            // SAFETY: SQLite passes a live context, whose data `register` set.
            unsafe { sys::sqlite3_result_int64(context, value(&*sys::sqlite3_user_data(context).cast())) }
        }
    };
}

integer_function!(position, |handle| handle.hooks.position());
// The lowest value is left out because `abs` would overflow on it.
integer_function!(random, |handle| {
    let mut bytes = [0; 8];
    handle.hooks.fill_randomly(&mut bytes);
    i64::from_le_bytes(bytes).max(-i64::MAX)
});

unsafe extern "C" fn rowid(context: Context, _: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context, whose data `register` set, and the two arguments.
    unsafe {
        let (handle, given) = (&*sys::sqlite3_user_data(context).cast::<Handle>(), *arguments.add(1));
        sys::sqlite3_result_value(context, given);
        if sys::sqlite3_value_type(given) != sys::SQLITE_NULL {
            handle.hooks.note_given_rowid(&|| {
                // As SQLite will, so that '1e3' counts as 1000.
                sys::sqlite3_value_numeric_type(given);
                sys::sqlite3_value_int64(given)
            });
        } else if let Some(rowid) = handle.hooks.rowid_for(sys::sqlite3_value_int64(*arguments)) {
            sys::sqlite3_result_int64(context, rowid);
        }
    }
}

unsafe extern "C" fn random_blob(context: Context, _: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context and the one argument. The blob is initialized before it is borrowed,
    // and SQLite takes it over along with its destructor.
    unsafe {
        let length = sys::sqlite3_value_int64(*arguments).max(1);
        if length
            > sys::sqlite3_limit(sys::sqlite3_context_db_handle(context), sys::SQLITE_LIMIT_LENGTH, -1).into()
        {
            return sys::sqlite3_result_error_toobig(context);
        }
        let blob = sys::sqlite3_malloc64(length as u64);
        if blob.is_null() {
            return sys::sqlite3_result_error_nomem(context);
        }
        blob.cast::<u8>().write_bytes(0, length as usize);
        fill_randomly(context, std::slice::from_raw_parts_mut(blob.cast(), length as usize));
        sys::sqlite3_result_blob64(context, blob, length as u64, Some(sys::sqlite3_free));
    }
}

unsafe extern "C" fn uuid(context: Context, _: c_int, _: Arguments) {
    let mut bytes = [0; 16];
    // SAFETY: SQLite passes a live context.
    unsafe { fill_randomly(context, &mut bytes) };
    let text = uuid::Builder::from_random_bytes(bytes).into_uuid().to_string();
    // SAFETY: SQLite passes a live context, and copies the text.
    unsafe {
        sys::sqlite3_result_text(context, text.as_ptr().cast(), text.len() as c_int, sys::SQLITE_TRANSIENT())
    }
}

/// # Safety
/// `context` is live.
pub(super) unsafe fn fill_randomly(context: Context, bytes: &mut [u8]) {
    // SAFETY: the caller's promise.
    match unsafe { own_handle(context) } {
        Some(handle) => handle.hooks.fill_randomly(bytes),
        None => rand::fill(bytes),
    }
}

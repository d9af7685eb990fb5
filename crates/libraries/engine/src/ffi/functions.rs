//! The SQL functions that Tidewell adds or replaces.

use std::ffi::{CStr, c_int};
use std::ptr;

use super::{Handle, SqliteError, sys};
use crate::random::Random;
use crate::sql::ROWID_FUNCTION;

pub(super) type Context = *mut sys::sqlite3_context;
pub(super) type Arguments = *mut *mut sys::sqlite3_value;
pub(super) type Function = unsafe extern "C" fn(Context, c_int, Arguments);

const HANDLE_KEY: &CStr = c"tidewell";
/// A call with less work than this isn't worth a look at the clock.
const WORK_SMALL: u64 = 1 << 16;
/// One with more may keep its thread for tens of milliseconds.
const WORK_HEAVY: u64 = 1 << 24;

const FUNCTIONS: [(&CStr, c_int, Function); 3] = [
    (c"tidewell_position", 0, position),
    // SQLite's own hold a mutex that every commit in the process needs.
    (c"random", 0, random),
    (c"randomblob", 1, random_blob),
];

pub(super) fn register(handle: &Handle) -> Result<(), SqliteError> {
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
        unsafe { super::digits::install(handle.db, handle.hooks.file.borrow().digits) };
        super::json_patch::register(&to)?;
        super::text::register(&to)?;
        register_additions(&to)?;
        // Only now, since this reads the schema, which may use the others.
        // SAFETY: the connection is open.
        unsafe { super::snippet::install(handle.db)? };
        // After `snippet`, which needs a function that this takes away, and before our own modules.
        super::sandbox::apply(&to)?;
        super::vector::register_table(handle)?;
        super::extras::register_series(&to)?;
        super::data_version::register(&to)
    };
    all().or_else(|code| handle.check(code))
}

/// # Safety
/// `context` is live during `'a`, and on a connection that [`register`] was given.
pub(super) unsafe fn handle_of<'a>(context: Context) -> &'a Handle {
    // SAFETY: the caller's promise.
    unsafe { own_handle(context).expect("the connection is the engine's") }
}

/// `None` on a local connection.
///
/// # Safety
/// `context` is live during `'a`.
unsafe fn own_handle<'a>(context: Context) -> Option<&'a Handle> {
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
pub(super) unsafe fn may_work(context: Context, work: u64, work_max: u64, refusal: &CStr) -> bool {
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
pub(super) unsafe fn may_begin(context: Context, work: u64) -> bool {
    // SAFETY: the caller's promise.
    unsafe {
        let may_go_on = |handle: &Handle| {
            (work < WORK_HEAVY || super::fiber::become_heavy().is_ok()) && handle.hooks.may_go_on()
        };
        let may = work <= WORK_SMALL || own_handle(context).is_none_or(may_go_on);
        if !may {
            sys::sqlite3_result_error_code(context, sys::SQLITE_INTERRUPT);
        }
        may
    }
}

/// Gives a local connection the functions that plain SQLite lacks and a schema may use, and takes away those that
/// aren't allowed. Due before it sees any of a user's SQL or schema.
pub fn add_functions(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    // SAFETY: the connection stays open for the call.
    let to = Registry(unsafe { connection.handle() });
    register_additions(&to)
        .and_then(|()| super::sandbox::apply(&to))
        .and_then(|()| super::extras::register_series(&to))
        .map_err(|code| rusqlite::Error::SqliteFailure(sys::Error::new(code), None))
}

fn register_additions(to: &Registry) -> Result<(), c_int> {
    // Schemas written for libSQL have these as column defaults.
    for name in [c"uuid4", c"gen_random_uuid"] {
        // SAFETY: it takes no arguments and no data.
        unsafe { to.create(name, 0, 0, &(), uuid)? };
    }
    super::math::register(to)?;
    super::extras::register(to)?;
    super::vector::register_functions(to)?;
    super::regexp::register(to)
}

/// An open connection, while it is given its functions.
pub(super) struct Registry(pub *mut sys::sqlite3);

impl Registry {
    /// # Safety
    /// `function` must expect `arity` arguments and a `T` as its data, and `data` must outlive the connection.
    pub unsafe fn create<T>(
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

integer_function!(position, |handle| handle.hooks.file.borrow_mut().observe().0 as i64);
// The lowest value is left out because `abs` would overflow on it.
integer_function!(random, |handle| {
    let mut bytes = [0; 8];
    handle.hooks.random.borrow().fill(&mut bytes);
    i64::from_le_bytes(bytes).max(-i64::MAX)
});

unsafe extern "C" fn rowid(context: Context, _: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context, whose data `register` set, and the two arguments.
    unsafe {
        let (handle, given) = (&*sys::sqlite3_user_data(context).cast::<Handle>(), *arguments.add(1));
        sys::sqlite3_result_value(context, given);
        match &mut *handle.hooks.draw.borrow_mut() {
            Some(draw) if sys::sqlite3_value_type(given) == sys::SQLITE_NULL => {
                if let Some(rowid) = draw.rowid_for(sys::sqlite3_value_int64(*arguments)) {
                    sys::sqlite3_result_int64(context, rowid);
                }
            }
            Some(draw) => {
                // As SQLite will, so that '1e3' counts as 1000.
                sys::sqlite3_value_numeric_type(given);
                draw.note_given(sys::sqlite3_value_int64(given));
            }
            None => {}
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
        Some(handle) => handle.hooks.random.borrow().fill(bytes),
        None => Random::default().fill(bytes),
    }
}

//! Takes from a connection every function and virtual-table module that [`super::allowed`] doesn't list.
//!
//! An authorizer would not do. SQLite doesn't ask it about the CHECKs, defaults, generated columns and indexes of a
//! stored schema, nor about any module of a table that already exists.

use std::ffi::{CStr, CString, c_int};
use std::ptr;
use std::sync::OnceLock;

use rusqlite::Connection;

use super::{Arguments, Registry, allowed};
use crate::connection::Context;
use crate::raw::sys;

/// One of SQLite's functions that isn't allowed.
struct Withheld {
    name: CString,
    arity: c_int,
    /// Those that say where it may stand, so that a schema loads exactly when it does in plain SQLite.
    flags: c_int,
    refusal: String,
}

/// Asks the SQLite that was linked, so that a function that is new to us is withheld too.
fn withheld() -> rusqlite::Result<&'static [Withheld]> {
    static WITHHELD: OnceLock<Vec<Withheld>> = OnceLock::new();
    if let Some(withheld) = WITHHELD.get() {
        return Ok(withheld);
    }
    let mut found = Vec::new();
    Connection::open_in_memory()?.pragma_query(None, "function_list", |row| {
        let name: String = row.get("name")?;
        if !allowed::is_function(&name) {
            found.push(Withheld {
                refusal: format!("not authorized: the function {name}() is not available"),
                name: CString::new(name)?,
                arity: row.get::<_, c_int>("narg")?.max(-1),
                flags: row.get::<_, c_int>("flags")? & (sys::SQLITE_DETERMINISTIC | sys::SQLITE_DIRECTONLY),
            });
        }
        Ok(())
    })?;
    Ok(WITHHELD.get_or_init(|| found))
}

/// A built-in function can't be removed, so each is replaced with one that fails.
pub(super) fn apply(to: &Registry) -> Result<(), c_int> {
    // Only memory can fail a question to an empty database.
    for function in withheld().map_err(|_| sys::SQLITE_NOMEM)? {
        // SAFETY: `refuse` takes any arguments and its data for a `Withheld`, and the list is static.
        unsafe { to.create(&function.name, function.arity, function.flags, function, refuse)? };
    }
    let mut kept: Vec<_> = allowed::MODULES.map(CStr::as_ptr).into_iter().chain([ptr::null()]).collect();
    // SAFETY: the connection is open, and the list is of C strings and ends in null.
    match unsafe { sys::sqlite3_drop_modules(to.0, kept.as_mut_ptr()) } {
        sys::SQLITE_OK => Ok(()),
        code => Err(code),
    }
}

unsafe extern "C" fn refuse(context: Context, _: c_int, _: Arguments) {
    // SAFETY: SQLite passes a live context with the data from `apply`, and copies the message.
    unsafe {
        let refusal = &(*sys::sqlite3_user_data(context).cast::<Withheld>()).refusal;
        sys::sqlite3_result_error(context, refusal.as_ptr().cast(), refusal.len() as c_int);
        sys::sqlite3_result_error_code(context, sys::SQLITE_AUTH);
    }
}

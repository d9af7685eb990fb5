//! Bounds the work of `json_patch` and `jsonb_patch`, which search the target afresh for each member of the patch.
//!
//! The patching stays SQLite's own. A connection can't reach a built-in function that it has replaced, so it runs on
//! a plain, empty connection, which is opened at the first call.

use std::ffi::{CStr, c_int};

use rusqlite::Connection;
use rusqlite::types::ValueRef;

use super::{Arguments, Registry};
use crate::connection::{Context, Handle, handle_of, may_work};
use crate::raw::{slice_of, sys};

/// The most that the patch's members times the bytes of both arguments may be.
const WORK_MAX: u64 = 1 << 35;
const REFUSAL: &CStr =
    c"the patch has too many members for JSON this large: their number times both arguments' bytes may be 2^35";
const JSON_SUBTYPE: u32 = b'J' as u32;

static FUNCTIONS: [(&CStr, c_int, &str); 2] = [
    (c"json_patch", sys::SQLITE_RESULT_SUBTYPE, "SELECT json_patch(?, ?)"),
    (c"jsonb_patch", 0, "SELECT jsonb_patch(?, ?)"),
];

impl Handle {
    /// A plain connection with the same digits, and the same encoding, in which a blob that isn't JSONB is read as text.
    fn plain(&self) -> rusqlite::Result<&Connection> {
        if let Some(plain) = self.plain.get() {
            return Ok(plain);
        }
        // SAFETY: the connection is open. The wrapper neither owns it nor outlives this call.
        let letter: Vec<u8> = unsafe { Connection::from_handle(self.db) }?.query_row(
            "SELECT CAST('a' AS BLOB)",
            [],
            |row| row.get(0),
        )?;
        let plain = Connection::open_in_memory()?;
        crate::digits::use_digits(&plain, self.hooks.digits());
        if let [first, _] = letter[..] {
            plain.pragma_update(None, "encoding", if first == 0 { "UTF-16be" } else { "UTF-16le" })?;
        }
        Ok(self.plain.get_or_init(|| plain))
    }
}

pub(super) fn register(to: &Registry) -> Result<(), c_int> {
    FUNCTIONS.iter().try_for_each(|(name, flags, query)| {
        // SAFETY: `call` takes two arguments and its data for a query, and the table is static.
        unsafe { to.create(name, 2, sys::SQLITE_DETERMINISTIC | flags, query, call) }
    })
}

/// Counts the members of a JSONB object and of the objects among its values. Arrays are only ever copied whole.
fn members(mut jsonb: &[u8]) -> u64 {
    const OBJECT: u8 = 12;
    let mut elements = 0;
    while let [header, rest @ ..] = jsonb {
        let size_bytes = (header >> 4).checked_sub(12).map_or(0, |power| 1 << power);
        let Some((size, rest)) = rest.split_at_checked(size_bytes) else { break };
        let size = match size {
            [] => usize::from(header >> 4),
            // SQLite reads the last four bytes at most.
            bytes => bytes.iter().fold(0_u32, |size, byte| size << 8 | u32::from(*byte)) as usize,
        };
        jsonb = if header & 15 == OBJECT { rest } else { rest.get(size..).unwrap_or_default() };
        elements += 1;
    }
    elements / 2
}

/// # Safety
/// `value` is live, and is not converted again during `'a`.
unsafe fn borrow<'a>(value: *mut sys::sqlite3_value) -> rusqlite::Result<(ValueRef<'a>, u64)> {
    // SAFETY: the caller's promise.
    let (value, bytes) = unsafe {
        let kind = sys::sqlite3_value_type(value);
        let start = match kind {
            sys::SQLITE_TEXT => sys::sqlite3_value_text(value).cast(),
            sys::SQLITE_BLOB => sys::sqlite3_value_blob(value),
            sys::SQLITE_INTEGER => return Ok((ValueRef::Integer(sys::sqlite3_value_int64(value)), 0)),
            sys::SQLITE_FLOAT => return Ok((ValueRef::Real(sys::sqlite3_value_double(value)), 0)),
            _ => return Ok((ValueRef::Null, 0)),
        };
        let length = sys::sqlite3_value_bytes(value);
        if start.is_null() && (kind == sys::SQLITE_TEXT || length > 0) {
            return Err(rusqlite::Error::SqliteFailure(sys::Error::new(sys::SQLITE_NOMEM), None));
        }
        let bytes = slice_of(start, length);
        (if kind == sys::SQLITE_TEXT { ValueRef::Text(bytes) } else { ValueRef::Blob(bytes) }, bytes.len())
    };
    Ok((value, bytes as u64))
}

unsafe extern "C" fn call(context: Context, _: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context with the data from `register`, and two arguments, each converted once.
    // It copies results and messages.
    unsafe {
        let patch = || {
            let handle = handle_of(context);
            let plain = handle.plain()?;
            let ((target, target_bytes), (patch, patch_bytes)) =
                (borrow(*arguments)?, borrow(*arguments.add(1))?);
            let bytes = target_bytes + patch_bytes;
            let mut work = patch_bytes * bytes;
            if work > WORK_MAX {
                let count = |row: &rusqlite::Row<'_>| Ok(members(row.get_ref(0)?.as_blob()?));
                work = plain.query_row("SELECT jsonb(?)", [&patch], count)? * bytes;
            }
            if !may_work(context, work.max(bytes), WORK_MAX, REFUSAL) {
                return Ok(());
            }
            let query = *sys::sqlite3_user_data(context).cast::<&str>();
            plain.prepare_cached(query)?.query_row([target, patch], |row| {
                let copy = sys::SQLITE_TRANSIENT();
                match row.get_ref(0)? {
                    ValueRef::Text(text) => {
                        sys::sqlite3_result_text(context, text.as_ptr().cast(), text.len() as c_int, copy);
                        sys::sqlite3_result_subtype(context, JSON_SUBTYPE);
                    }
                    ValueRef::Blob(blob) => {
                        sys::sqlite3_result_blob(context, blob.as_ptr().cast(), blob.len() as c_int, copy)
                    }
                    _ => {}
                }
                Ok(())
            })
        };
        if let Err::<(), rusqlite::Error>(error) = patch() {
            let message = error.to_string();
            sys::sqlite3_result_error(context, message.as_ptr().cast(), message.len() as c_int);
            let code = error.sqlite_error().map_or(sys::SQLITE_ERROR, |error| error.extended_code.get());
            sys::sqlite3_result_error_code(context, code);
        }
    }
}

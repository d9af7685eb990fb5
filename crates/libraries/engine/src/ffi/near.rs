//! Bounds the work of FTS5's `NEAR`, which grows with the square of its phrases in a loop that nothing can interrupt.
//!
//! A query's text can be computed, so only the module's `xFilter` sees it. Each connection's `fts5` module is therefore
//! replaced by a copy with another `xFilter`. SQLite frees a module's state as it replaces it, and does nothing else to
//! FTS5's. The copy needs that state, so those frees are put off until the connection closes.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

use rusqlite::Connection;

use super::{allocator, slice_of, sys};

const PHRASES_MAX: usize = 32;
const REFUSAL: &CStr = c"fts5: a NEAR group may have 32 phrases";

struct Modules {
    own: sys::sqlite3_module,
    guarded: sys::sqlite3_module,
}

static MODULES: OnceLock<Modules> = OnceLock::new();

/// No call gives a built-in module, but a program's listing has the address of each table that it opens.
fn find_modules() -> rusqlite::Result<Modules> {
    let scratch = Connection::open_in_memory()?;
    scratch.execute_batch("CREATE VIRTUAL TABLE t USING fts5 (x)")?;
    let mut listing = scratch.prepare("EXPLAIN SELECT * FROM t")?;
    let operands =
        listing.query_map([], |row| row.get::<_, Option<String>>("p4"))?.collect::<Result<Vec<_>, _>>()?;
    let address =
        operands.iter().flatten().find_map(|it| usize::from_str_radix(it.strip_prefix("vtab:")?, 16).ok());
    let table =
        ptr::with_exposed_provenance::<sys::sqlite3_vtab>(address.expect("the listing names the table"));
    // SAFETY: the statement keeps the table, and its module is static.
    let own = unsafe { *(*table).pModule };
    Ok(Modules { own, guarded: sys::sqlite3_module { xFilter: Some(filter), ..own } })
}

/// # Safety
/// `db` is open and has no FTS5 table open, and `api` is its own. Whatever is to be added to `api` has been, and none
/// of it has a destructor, which would run as the module is replaced.
pub(super) unsafe fn install(db: *mut sys::sqlite3, api: *mut sys::fts5_api) -> Result<(), c_int> {
    let modules = match MODULES.get() {
        Some(modules) => modules,
        // Only memory can fail a question to an empty database.
        None => find_modules().map(|found| MODULES.get_or_init(|| found)).map_err(|_| sys::SQLITE_NOMEM)?,
    };
    // SAFETY: the caller's promise. The module is static, and FTS5's state starts with its `fts5_api`. SQLite calls
    // `release` once, after it has disconnected every table, or at once if the connection is of no use.
    let codes = unsafe {
        let replace =
            || sys::sqlite3_create_module_v2(db, c"fts5".as_ptr(), &modules.guarded, api.cast(), None);
        let (replaced, state) = allocator::withholding_frees(replace);
        [
            replaced,
            sys::sqlite3_set_clientdata(
                db,
                c"fts5 state".as_ptr(),
                Box::into_raw(Box::new(state)).cast(),
                Some(release),
            ),
        ]
    };
    codes.into_iter().find(|code| *code != sys::SQLITE_OK).map_or(Ok(()), Err)
}

unsafe extern "C" fn release(state: *mut c_void) {
    // SAFETY: `install` made this pointer from a box, and each block in it is SQLite's and has yet to be freed.
    unsafe {
        Box::from_raw(state.cast::<Vec<*mut c_void>>()).into_iter().for_each(|block| sys::sqlite3_free(block))
    }
}

unsafe extern "C" fn filter(
    cursor: *mut sys::sqlite3_vtab_cursor,
    plan: c_int,
    plan_text: *const c_char,
    count: c_int,
    arguments: *mut *mut sys::sqlite3_value,
) -> c_int {
    // SAFETY: SQLite passes a live cursor and `count` arguments, and frees the table's message.
    unsafe {
        for index in 0..count as usize {
            let Some(is_too_wide) = is_too_wide(*arguments.add(index)) else { return sys::SQLITE_NOMEM };
            if is_too_wide {
                let table = &mut *(*cursor).pVtab;
                sys::sqlite3_free(table.zErrMsg.cast());
                table.zErrMsg = sys::sqlite3_mprintf(REFUSAL.as_ptr());
                return sys::SQLITE_TOOBIG;
            }
        }
        let own = MODULES.get().and_then(|modules| modules.own.xFilter).expect("`install` found it");
        own(cursor, plan, plan_text, count, arguments)
    }
}

/// `None` if there is no memory to tell. FTS5 takes a blob with a locale as it is, and converts any other from the
/// database's encoding.
///
/// # Safety
/// `value` is a live argument.
unsafe fn is_too_wide(value: *mut sys::sqlite3_value) -> Option<bool> {
    // SAFETY: the caller's promise. Each length is read after its conversion, and the copy is freed after its last use.
    unsafe {
        let scan = |start: *const c_void, value| {
            // A query with a locale follows it, after a NUL.
            slice_of(start, sys::sqlite3_value_bytes(value)).split(|byte| *byte == 0).any(has_wide_group)
        };
        let scan_text = |value| {
            let text = sys::sqlite3_value_text(value);
            (!text.is_null()).then(|| scan(text.cast(), value))
        };
        match sys::sqlite3_value_type(value) {
            sys::SQLITE_TEXT => scan_text(value),
            sys::SQLITE_BLOB if scan(sys::sqlite3_value_blob(value), value) => Some(true),
            sys::SQLITE_BLOB => {
                // The conversion is in place, and FTS5 must still see a blob.
                let copy = ptr::NonNull::new(sys::sqlite3_value_dup(value))?.as_ptr();
                let verdict = scan_text(copy);
                sys::sqlite3_value_free(copy);
                verdict
            }
            _ => Some(false),
        }
    }
}

/// Whether an FTS5 query has a `NEAR` of too many phrases. A phrase is one string, or several with `+` between.
fn has_wide_group(mut query: &[u8]) -> bool {
    let is_bare = |byte: &&u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | 0x1a | 0x80..);
    let (mut previous, mut phrases) = (&query[..0], None);
    while let [first, rest @ ..] = query {
        let length = match first {
            b'"' => 2 + memchr::memchr(b'"', rest).unwrap_or(rest.len()),
            _ => query.iter().take_while(is_bare).count().max(1),
        };
        let (token, after) = query.split_at(length.min(query.len()));
        // A doubled quote is part of its string, which goes on.
        let goes_on = *first == b'"' && after.first() == Some(&b'"');
        match first {
            b'(' => phrases = (previous == b"NEAR").then_some(0),
            b')' | b',' => phrases = None,
            _ if (*first == b'"' || is_bare(&first)) && previous != b"+" && !goes_on => {
                phrases = phrases.map(|count| count + 1)
            }
            _ => {}
        }
        if phrases > Some(PHRASES_MAX) {
            return true;
        }
        if !first.is_ascii_whitespace() && !goes_on {
            previous = token;
        }
        query = after;
    }
    false
}

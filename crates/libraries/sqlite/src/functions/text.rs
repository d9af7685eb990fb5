//! Puts [`super::text_search`] in the place of SQLite's own functions. A NULL argument gives NULL.

use std::ffi::{CStr, c_int};

use super::{Arguments, Registry, text_search as text};
use crate::connection::{Context, may_begin};
use crate::raw::{slice_of, sys};

#[derive(Clone, Copy)]
enum Function {
    Instr,
    Replace,
    Trim { start: bool, end: bool },
    Unhex,
}

static FUNCTIONS: [(&CStr, c_int, Function); 6] = [
    (c"instr", 2, Function::Instr),
    (c"replace", 3, Function::Replace),
    (c"ltrim", 2, Function::Trim { start: true, end: false }),
    (c"rtrim", 2, Function::Trim { start: false, end: true }),
    (c"trim", 2, Function::Trim { start: true, end: true }),
    (c"unhex", 2, Function::Unhex),
];

pub(super) fn register(to: &Registry) -> Result<(), c_int> {
    FUNCTIONS.iter().try_for_each(|(name, arity, function)| {
        // SAFETY: `call` takes its data for a `Function` of this arity, and the table is static.
        unsafe { to.create(name, *arity, sys::SQLITE_DETERMINISTIC, function, call) }
    })
}

/// Reading a blob as text would change its type for the rest of the statement, so that is done to a copy.
struct Duplicate(*mut sys::sqlite3_value);

impl Drop for Duplicate {
    fn drop(&mut self) {
        // SAFETY: it came from `sqlite3_value_dup`, or is null.
        unsafe { sys::sqlite3_value_free(self.0) }
    }
}

unsafe extern "C" fn call(context: Context, _: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context with the data from `register`, and as many arguments as the arity. Each
    // value is converted once, so its bytes last for the call. Results are copied.
    unsafe {
        let function = *sys::sqlite3_user_data(context).cast::<Function>();
        let argument = |index| *arguments.add(index);
        let is = |index, kind| sys::sqlite3_value_type(argument(index)) == kind;
        let text_of = |value: *mut sys::sqlite3_value| {
            let start = (!value.is_null())
                .then(|| sys::sqlite3_value_text(value))
                .filter(|start| !start.is_null())?;
            Some(slice_of(start.cast(), sys::sqlite3_value_bytes(value)))
        };
        if is(0, sys::SQLITE_NULL) || is(1, sys::SQLITE_NULL) {
            return;
        }
        let is_instr = matches!(function, Function::Instr);
        if is_instr && is(0, sys::SQLITE_BLOB) && is(1, sys::SQLITE_BLOB) {
            let blob = |index| {
                slice_of(sys::sqlite3_value_blob(argument(index)), sys::sqlite3_value_bytes(argument(index)))
            };
            if may_begin(context, blob(0).len() as u64) {
                sys::sqlite3_result_int64(context, text::instr(blob(0), blob(1), false) as i64);
            }
            return;
        }
        let copies = [0, 1].map(|index| {
            (is_instr && is(index, sys::SQLITE_BLOB))
                .then(|| Duplicate(sys::sqlite3_value_dup(argument(index))))
        });
        let [Some(first), Some(second)] =
            [0, 1].map(|index| text_of(copies[index].as_ref().map_or(argument(index), |copy| copy.0)))
        else {
            return sys::sqlite3_result_error_nomem(context);
        };
        let (length, other) = (first.len() as u64, second.len() as u64);
        let is_product = matches!(function, Function::Trim { .. });
        if !may_begin(context, if is_product { (length + 1) * other } else { length + other }) {
            return;
        }
        let copy = sys::SQLITE_TRANSIENT();
        let result = match function {
            Function::Instr => {
                return sys::sqlite3_result_int64(context, text::instr(first, second, true) as i64);
            }
            Function::Unhex => {
                let Some(bytes) = text::unhex(first, second) else { return };
                return sys::sqlite3_result_blob64(context, bytes.as_ptr().cast(), bytes.len() as u64, copy);
            }
            Function::Trim { start, end } => text::trim(first, second, start, end),
            Function::Replace if matches!(second, [] | [0, ..]) => Some(first.into()),
            Function::Replace => {
                let Some(replacement) = text_of(argument(2)) else { return };
                let limit =
                    sys::sqlite3_limit(sys::sqlite3_context_db_handle(context), sys::SQLITE_LIMIT_LENGTH, -1);
                text::replace(first, second, replacement, limit as usize)
            }
        };
        match result {
            Some(text) => sys::sqlite3_result_text64(
                context,
                text.as_ptr().cast(),
                text.len() as u64,
                copy,
                sys::SQLITE_UTF8 as u8,
            ),
            None => sys::sqlite3_result_error_toobig(context),
        }
    }
}

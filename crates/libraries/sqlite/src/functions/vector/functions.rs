//! The scalar functions.

use std::ffi::{CStr, CString, c_int};
use std::ptr;

use rusqlite::types::ValueRef;
use tidewell_vector::{Format, Kind, Metric, Vector};

use super::vector_of;
use crate::codes::{SqliteError, refusal};
use crate::connection::{Context, may_begin, value_of};
use crate::functions::call::with_kept;
use crate::functions::{Arguments, Registry};
use crate::memory::Charge;
use crate::raw::sys;

pub const VECTOR_INDEX_FUNCTION: &str = "libsql_vector_idx";

enum Function {
    Make(Kind),
    Extract,
    Distance(Metric),
    /// Gives an index's entry if its last argument is a format, and otherwise, like libSQL's, its first argument.
    Index,
}

use Function::{Distance, Extract, Index, Make};

static FUNCTIONS: [(&CStr, Function); 10] = [
    (c"vector", Make(Kind::F32)),
    (c"vector32", Make(Kind::F32)),
    (c"vector64", Make(Kind::F64)),
    (c"vector1bit", Make(Kind::Bit)),
    (c"vector8", Make(Kind::F8)),
    (c"vector16", Make(Kind::F16)),
    (c"vectorb16", Make(Kind::B16)),
    (c"vector_extract", Extract),
    (c"vector_distance_cos", Distance(Metric::Cosine)),
    (c"vector_distance_l2", Distance(Metric::L2)),
];

/// A call's work for each byte of its arguments, at worst.
const WORK_A_BYTE: u64 = 8;

pub fn register(to: &Registry) -> Result<(), c_int> {
    let index = CString::new(VECTOR_INDEX_FUNCTION).expect("it has no NUL");
    let named = FUNCTIONS.iter().map(|(name, function)| (*name, function));
    named.chain([(&*index, &Index)]).try_for_each(|(name, function)| {
        let arity = match function {
            Make(_) | Extract => 1,
            Distance(_) => 2,
            Index => -1,
        };
        // SAFETY: `call` takes its data for a `Function` of this arity, and each is static.
        unsafe { to.create(name, arity, sys::SQLITE_DETERMINISTIC, function, call) }
    })
}

unsafe extern "C" fn call(context: Context, count: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context with the data from `register`, and `count` arguments, which is the arity
    // if there is one. It copies the message.
    unsafe {
        let arguments = if count == 0 { &[] } else { std::slice::from_raw_parts(arguments, count as usize) };
        match answer(context, &*sys::sqlite3_user_data(context).cast(), arguments) {
            Ok(()) => {}
            Err(error) if error.extended_code == sys::SQLITE_NOMEM => {
                sys::sqlite3_result_error_nomem(context)
            }
            Err(SqliteError { message, .. }) => {
                sys::sqlite3_result_error(context, message.as_ptr().cast(), message.len() as c_int)
            }
        }
    }
}

/// # Safety
/// The context and the arguments are those of a live call of `function`.
unsafe fn answer(
    context: Context,
    function: &Function,
    arguments: &[*mut sys::sqlite3_value],
) -> Result<(), SqliteError> {
    let [first, ..] = *arguments else {
        return Err(refusal(format!("{VECTOR_INDEX_FUNCTION} must contain at least one argument")));
    };
    // SAFETY: the caller's promise, and SQLite copies each result.
    unsafe {
        let (value, last) = (value_of(first)?, value_of(arguments[arguments.len() - 1])?);
        let bytes = |value: ValueRef<'_>| value.as_bytes().map_or(0, <[u8]>::len) as u64;
        if !may_begin(context, bytes(value).max(bytes(last)) * WORK_A_BYTE) {
            return Ok(());
        }
        let give = |blob: Vec<u8>| {
            sys::sqlite3_result_blob64(
                context,
                blob.as_ptr().cast(),
                blob.len() as u64,
                sys::SQLITE_TRANSIENT(),
            )
        };
        match (function, value) {
            (Make(kind), ValueRef::Text(text)) => give(Vector::from_text(text, *kind)?.into_blob()),
            (Make(kind), _) => give(vector_of(value)?.into_kind(*kind).into_blob()),
            (Extract, _) => {
                let text = vector_of(value)?.to_text();
                sys::sqlite3_result_text(
                    context,
                    text.as_ptr().cast(),
                    text.len() as c_int,
                    sys::SQLITE_TRANSIENT(),
                )
            }
            (Distance(metric), _) => {
                let (a, b) = (remembered(context, 0, value)?, remembered(context, 1, last)?);
                // SQLite turns NaN into NULL.
                sys::sqlite3_result_double(context, metric.distance(&a, &b)?.into())
            }
            (Index, ValueRef::Null) => sys::sqlite3_result_null(context),
            (Index, _) => {
                match last.as_str().ok().filter(|it| arguments.len() > 1 && Format::is_option(it)) {
                    Some(option) => {
                        let read = || {
                            let mut charge = Charge::default();
                            charge.set(option.len())?;
                            Ok((Format::from_option(option)?, charge))
                        };
                        give(with_kept(context, arguments.len() - 1, read, |(format, _)| {
                            Ok(format.entry(&vector_of(value)?)?)
                        })?)
                    }
                    None => sys::sqlite3_result_value(context, first),
                }
            }
        }
    }
    Ok(())
}

/// Parses a text argument only once if it is the same for every row, as a scan's query is.
///
/// # Safety
/// `value` is the argument `at` of the live call, and the result doesn't outlast that.
unsafe fn remembered(context: Context, at: c_int, value: ValueRef<'_>) -> Result<Vector<'_>, SqliteError> {
    if !matches!(value, ValueRef::Text(_)) {
        return vector_of(value);
    }
    // SAFETY: the caller's promise. The data is a length and then that many bytes, in memory that SQLite keeps at least
    // until the call ends, unless it frees it at once. It is not used after it is handed over.
    unsafe {
        let known = sys::sqlite3_get_auxdata(context, at).cast::<usize>();
        if !known.is_null() {
            return Ok(Vector::from_blob(std::slice::from_raw_parts(known.add(1).cast(), *known))?);
        }
        let vector = vector_of(value)?;
        let blob = vector.clone().into_blob();
        let kept = sys::sqlite3_malloc64((size_of::<usize>() + blob.len()) as u64).cast::<usize>();
        if kept.is_null() {
            return Err(SqliteError::out_of_memory());
        }
        kept.write(blob.len());
        ptr::copy_nonoverlapping(blob.as_ptr(), kept.add(1).cast(), blob.len());
        sys::sqlite3_set_auxdata(context, at, kept.cast(), Some(sys::sqlite3_free));
        Ok(vector)
    }
}

//! Scalar functions in safe code, within the limits on time, memory and a value's length. A NULL argument gives NULL,
//! unless the function is made by [`create_nullable`].

use std::borrow::Cow;
use std::ffi::{CStr, c_int, c_void};

use super::{Arguments, Registry, fill_randomly};
use crate::codes::{SqliteError, failure};
use crate::connection::{Context, may_begin};
use crate::memory::Charge;
use crate::raw::{slice_of, sys};

pub type Scalar = for<'a> fn(&mut Call<'a>) -> Result<Answer<'a>, SqliteError>;

pub struct Call<'a> {
    context: Context,
    arguments: &'a [*mut sys::sqlite3_value],
    answer: Charge,
}

pub enum Answer<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(Cow<'a, [u8]>),
    Blob(Vec<u8>),
}

#[derive(Clone, Copy)]
pub enum Number {
    Integer(i64),
    Real(f64),
}

impl Number {
    pub fn real(self) -> f64 {
        match self {
            Self::Integer(integer) => integer as f64,
            Self::Real(real) => real,
        }
    }
}

impl From<String> for Answer<'_> {
    fn from(text: String) -> Self {
        Self::Text(text.into_bytes().into())
    }
}

pub fn create(
    to: &Registry,
    name: &CStr,
    arity: c_int,
    flags: c_int,
    function: &'static Scalar,
) -> Result<(), c_int> {
    // SAFETY: `call` takes any arguments, and its data for a `Scalar`, which is static.
    unsafe { to.create(name, arity, flags, function, call::<false>) }
}

/// The function is called even if an argument is NULL, so it must ask [`Call::is_null`] before it reads one.
pub fn create_nullable(
    to: &Registry,
    name: &CStr,
    arity: c_int,
    flags: c_int,
    function: &'static Scalar,
) -> Result<(), c_int> {
    // SAFETY: as in `create`.
    unsafe { to.create(name, arity, flags, function, call::<true>) }
}

impl<'a> Call<'a> {
    pub fn is_null(&self, at: usize) -> bool {
        // SAFETY: the value is live.
        unsafe { sys::sqlite3_value_type(self.arguments[at]) == sys::SQLITE_NULL }
    }

    /// `None` for a text, even one of digits.
    pub fn number(&self, at: usize) -> Option<Number> {
        let value = self.arguments[at];
        // SAFETY: the value is live, and is read as what it is.
        unsafe {
            match sys::sqlite3_value_type(value) {
                sys::SQLITE_INTEGER => Some(Number::Integer(sys::sqlite3_value_int64(value))),
                sys::SQLITE_FLOAT => Some(Number::Real(sys::sqlite3_value_double(value))),
                _ => None,
            }
        }
    }

    pub fn is_blob(&self, at: usize) -> bool {
        // SAFETY: the value is live.
        unsafe { sys::sqlite3_value_type(self.arguments[at]) == sys::SQLITE_BLOB }
    }

    /// Whether an index, a check or a generated column makes it, so that its result must never change.
    pub fn is_stored(&self) -> bool {
        // SAFETY: the context is live.
        unsafe { crate::patches::tidewell_is_stored_call(self.context) != 0 }
    }

    pub fn integer(&self, at: usize) -> i64 {
        // SAFETY: the value is live, and this leaves its bytes where they are.
        unsafe { sys::sqlite3_value_int64(self.arguments[at]) }
    }

    /// A blob as it is, and anything else as text. Going through them once counts as work that has begun.
    pub fn bytes(&self, at: usize) -> Result<&'a [u8], SqliteError> {
        let (value, is_blob) = (self.arguments[at], self.is_blob(at));
        // SAFETY: the value is live. It is always read in one way, so its bytes stay for the call.
        let bytes = unsafe {
            let start =
                if is_blob { sys::sqlite3_value_blob(value) } else { sys::sqlite3_value_text(value).cast() };
            match sys::sqlite3_value_bytes(value) {
                length if start.is_null() && (length > 0 || !is_blob) => {
                    return Err(SqliteError::out_of_memory());
                }
                length => slice_of(start, length),
            }
        };
        self.begin(bytes.len() as u64).map(|()| bytes)
    }

    pub fn text(&self, at: usize) -> Result<&'a str, SqliteError> {
        str::from_utf8(self.bytes(at)?)
            .map_err(|_| failure(sys::SQLITE_ERROR, "a function's text isn't valid UTF-8"))
    }

    /// Due before work that nothing can interrupt.
    pub fn begin(&self, work: u64) -> Result<(), SqliteError> {
        // SAFETY: the context is live.
        let may = unsafe { may_begin(self.context, work) };
        may.then_some(()).ok_or_else(|| failure(sys::SQLITE_INTERRUPT, "interrupted"))
    }

    /// Due before the answer grows to this length.
    pub fn make_room(&mut self, bytes: usize) -> Result<(), SqliteError> {
        // SAFETY: the context is live.
        let bytes_max = unsafe {
            sys::sqlite3_limit(sys::sqlite3_context_db_handle(self.context), sys::SQLITE_LIMIT_LENGTH, -1)
        };
        if bytes > bytes_max as usize {
            return Err(failure(sys::SQLITE_TOOBIG, "string or blob too big"));
        }
        self.answer.set(bytes)
    }

    pub fn random<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        // SAFETY: the context is live.
        unsafe { fill_randomly(self.context, &mut bytes) };
        bytes
    }

    /// See [`with_kept`].
    pub fn with_kept<T: Send + 'static, R>(
        &mut self,
        at: usize,
        make: impl FnOnce(&Self) -> Result<T, SqliteError>,
        work: impl FnOnce(&mut Self, &mut T) -> Result<R, SqliteError>,
    ) -> Result<R, SqliteError> {
        let making = Self { answer: Charge::default(), ..*self };
        // SAFETY: the context is live, and no function asks again from within its work.
        unsafe { with_kept(self.context, at, || make(&making), |kept| work(self, kept)) }
    }
}

/// Works with what `make` makes of the argument `at`. While that is constant, a statement's run makes it only once.
///
/// # Safety
/// `context` is live. Its function keeps nothing but a `T` for that argument, and `work` doesn't ask for it again.
pub(super) unsafe fn with_kept<T: Send + 'static, R>(
    context: Context,
    at: usize,
    make: impl FnOnce() -> Result<T, SqliteError>,
    work: impl FnOnce(&mut T) -> Result<R, SqliteError>,
) -> Result<R, SqliteError> {
    unsafe extern "C" fn free<T>(kept: *mut c_void) {
        // SAFETY: the pointer was made from a box, and SQLite frees it once.
        drop(unsafe { Box::from_raw(kept.cast::<T>()) });
    }
    // SAFETY: the caller's promise, and nothing is touched after it has been handed over.
    unsafe {
        if let Some(kept) = sys::sqlite3_get_auxdata(context, at as c_int).cast::<T>().as_mut() {
            return work(kept);
        }
        let mut made = Box::new(make()?);
        let outcome = work(&mut made);
        sys::sqlite3_set_auxdata(context, at as c_int, Box::into_raw(made).cast(), Some(free::<T>));
        outcome
    }
}

unsafe extern "C" fn call<const TAKES_NULL: bool>(context: Context, count: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context with the data from `create`, and `count` arguments. It copies each result.
    unsafe {
        let arguments = if count == 0 { &[] } else { std::slice::from_raw_parts(arguments, count as usize) };
        if !TAKES_NULL && arguments.iter().any(|value| sys::sqlite3_value_type(*value) == sys::SQLITE_NULL) {
            return;
        }
        let (function, copy) = (*sys::sqlite3_user_data(context).cast::<Scalar>(), sys::SQLITE_TRANSIENT());
        let mut call = Call { context, arguments, answer: Charge::default() };
        match function(&mut call) {
            Ok(Answer::Null) => {}
            Ok(Answer::Integer(integer)) => sys::sqlite3_result_int64(context, integer),
            Ok(Answer::Real(real)) => sys::sqlite3_result_double(context, real),
            Ok(Answer::Text(text)) => {
                let utf8 = sys::SQLITE_UTF8 as u8;
                sys::sqlite3_result_text64(context, text.as_ptr().cast(), text.len() as u64, copy, utf8)
            }
            Ok(Answer::Blob(blob)) => {
                sys::sqlite3_result_blob64(context, blob.as_ptr().cast(), blob.len() as u64, copy)
            }
            Err(error) if error.extended_code == sys::SQLITE_NOMEM => {
                sys::sqlite3_result_error_nomem(context)
            }
            Err(SqliteError { extended_code, message, .. }) => {
                sys::sqlite3_result_error(context, message.as_ptr().cast(), message.len() as c_int);
                sys::sqlite3_result_error_code(context, extended_code);
            }
        }
    }
}

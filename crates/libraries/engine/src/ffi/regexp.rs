//! `text REGEXP pattern`, by automata, so that no pattern takes exponential time.

use std::ffi::{c_int, c_void};

use regex_automata::Input;
use regex_automata::meta::{Cache, Regex};

use super::functions::{Arguments, Context, Registry, may_begin};
use super::{fiber, lossy, slice_of, sys};
use crate::budget::Reservation;

const PATTERN_BYTES_MAX: usize = 8 << 10;
const PROGRAM_BYTES_MAX: usize = 4 << 20;
const CACHE_BYTES: usize = 256 << 10;
/// A search takes at worst the product of the program's size and the text's, and can't be interrupted.
const WORK_MAX: u64 = 1 << 37;

/// SQLite keeps this beside a constant pattern for as long as the statement runs.
struct Matcher {
    regex: Regex,
    cache: Cache,
    _memory: Option<Reservation>,
}

enum Refusal {
    NoMemory,
    Message(String),
}

impl Matcher {
    fn new(pattern: &[u8]) -> Result<Self, Refusal> {
        if pattern.len() > PATTERN_BYTES_MAX {
            return Err(Refusal::Message(format!("a REGEXP pattern may have {PATTERN_BYTES_MAX} bytes")));
        }
        let config =
            Regex::config().nfa_size_limit(Some(PROGRAM_BYTES_MAX)).hybrid_cache_capacity(CACHE_BYTES);
        // Groups capture nothing here, and would each cost memory in every state.
        let config = config.which_captures(regex_automata::nfa::thompson::WhichCaptures::Implicit);
        let regex = Regex::builder().configure(config).build(&lossy(pattern)).map_err(|error| {
            let cause = error.syntax_error().map_or("it is too complex".to_owned(), ToString::to_string);
            Refusal::Message(format!("the REGEXP pattern is not valid: {cause}"))
        })?;
        let mut memory = fiber::budget().map(Reservation::new);
        let bytes = 2 * (regex.memory_usage() + CACHE_BYTES);
        if !memory.as_mut().is_none_or(|memory| memory.resize(bytes)) {
            return Err(Refusal::NoMemory);
        }
        Ok(Self { cache: regex.create_cache(), regex, _memory: memory })
    }

    fn finds(&mut self, text: &[u8]) -> Result<bool, Refusal> {
        if self.regex.memory_usage() as u64 * text.len() as u64 > WORK_MAX {
            return Err(Refusal::Message(
                "the REGEXP pattern is too complex for a text this long".to_owned(),
            ));
        }
        Ok(self.regex.search_half_with(&mut self.cache, &Input::new(text).earliest(true)).is_some())
    }
}

pub(super) fn register(to: &Registry) -> Result<(), c_int> {
    // SAFETY: `call` takes two arguments, and no data.
    unsafe { to.create(c"regexp", 2, sys::SQLITE_DETERMINISTIC, &(), call) }
}

unsafe extern "C" fn call(context: Context, _: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context and two arguments, each converted once. Only this function sets the first
    // one's auxiliary data, and it doesn't touch a matcher after handing it over. SQLite copies the message.
    unsafe {
        let values = [*arguments, *arguments.add(1)];
        if values.iter().any(|value| sys::sqlite3_value_type(*value) == sys::SQLITE_NULL) {
            return;
        }
        let [Some(pattern), Some(text)] = values.map(|value| {
            let start = sys::sqlite3_value_text(value);
            (!start.is_null()).then(|| slice_of(start.cast(), sys::sqlite3_value_bytes(value)))
        }) else {
            return sys::sqlite3_result_error_nomem(context);
        };
        // Any pattern can compile to the largest program, which takes a while in itself.
        if !may_begin(context, PROGRAM_BYTES_MAX as u64 + text.len() as u64 * pattern.len() as u64) {
            return;
        }
        let found = match sys::sqlite3_get_auxdata(context, 0).cast::<Matcher>().as_mut() {
            Some(matcher) => matcher.finds(text),
            None => Matcher::new(pattern).and_then(|mut matcher| {
                let found = matcher.finds(text);
                sys::sqlite3_set_auxdata(context, 0, Box::into_raw(Box::new(matcher)).cast(), Some(free));
                found
            }),
        };
        match found {
            Ok(found) => sys::sqlite3_result_int(context, found.into()),
            Err(Refusal::NoMemory) => sys::sqlite3_result_error_nomem(context),
            Err(Refusal::Message(message)) => {
                sys::sqlite3_result_error(context, message.as_ptr().cast(), message.len() as c_int)
            }
        }
    }
}

unsafe extern "C" fn free(matcher: *mut c_void) {
    // SAFETY: `call` made this pointer from a box, and SQLite frees it once.
    drop(unsafe { Box::from_raw(matcher.cast::<Matcher>()) });
}

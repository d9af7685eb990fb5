//! Makes a connection turn reals into text as SQLite did before version 3.52, with [15 digits](crate::Digits).
//!
//! SQLite has a switch for conversions. But `quote()` and the functions that build JSON have 17 digits written into
//! them, so each is replaced with one that renders its reals first, and leaves the rest to SQLite's own. That takes
//! private structures, since no call reveals a built-in function or makes a value. [`builtin`] checks their layout.

use std::ffi::{CString, c_char, c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

use super::functions::{Arguments, Context, Function};
use super::{bytes_of, journal, sys};

/// A call of each.
const FUNCTIONS: [&str; 10] = [
    "quote(1)",
    "json_quote(1)",
    "json_array()",
    "jsonb_array()",
    "json_object()",
    "jsonb_object()",
    "json_group_array(1)",
    "jsonb_group_array(1)",
    "json_group_object(1, 1)",
    "jsonb_group_object(1, 1)",
];
const PUBLIC_FLAGS: c_int = sys::SQLITE_DETERMINISTIC | sys::SQLITE_SUBTYPE | sys::SQLITE_RESULT_SUBTYPE;
/// SQLite's `MEM_Str`, `MEM_Term`, `MEM_Subtype` and `MEM_Static`.
const STATIC_TEXT_WITH_SUBTYPE: u16 = 0x0002 | 0x0200 | 0x0800 | 0x2000;

type Finish = unsafe extern "C" fn(Context);

/// The start of SQLite's `FuncDef`.
#[repr(C)]
struct Definition {
    arity: i16,
    flags: u32,
    data: *mut c_void,
    _next: *const c_void,
    call: Function,
    finish: Option<Finish>,
    current: Option<Finish>,
    undo: Option<Function>,
    name: *const c_char,
}

// SAFETY: those that are kept are SQLite's built-in ones, which are static and don't change once it has started.
unsafe impl Sync for Definition {}

/// SQLite's `Mem`.
#[repr(C)]
struct Text {
    _number: u64,
    start: *const u8,
    length: c_int,
    flags: u16,
    encoding: u8,
    subtype: u8,
    /// No connection, and nothing to free.
    _rest: [usize; 8],
}

/// The start of SQLite's `sqlite3_context`.
#[repr(C)]
struct Call {
    _result: *const c_void,
    definition: *const Definition,
}

/// SQLite's `VdbeOp`.
#[repr(C)]
struct Instruction {
    _kinds: u32,
    operands: [c_int; 3],
    pointer: *const c_void,
}

static BUILTINS: OnceLock<[&Definition; FUNCTIONS.len()]> = OnceLock::new();

/// Gives a local connection 15 digits. Due before it sees any of a user's SQL or schema.
pub fn use_fifteen_digits(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    // SAFETY: the connection stays open for the call.
    unsafe { install(connection.handle()) }
        .map_err(|code| rusqlite::Error::SqliteFailure(sys::Error::new(code), None))
}

/// # Safety
/// `db` is open, and runs no statement.
pub(super) unsafe fn install(db: *mut sys::sqlite3) -> Result<(), c_int> {
    if BUILTINS.get().is_none() {
        // Only memory can fail a question to an empty database.
        let plain = rusqlite::Connection::open_in_memory().map_err(|_| sys::SQLITE_NOMEM)?;
        // SAFETY: that connection is open, and has only SQLite's own functions.
        let found: Option<Vec<_>> =
            FUNCTIONS.iter().map(|call| unsafe { builtin(plain.handle(), call) }).collect();
        _ = BUILTINS.set(found.and_then(|found| found.try_into().ok()).ok_or(sys::SQLITE_NOMEM)?);
    }
    let ours: [Function; FUNCTIONS.len()] = [
        quote, json::<1>, json::<2>, json::<3>, json::<4>, json::<5>, json::<6>, json::<7>, json::<8>,
        json::<9>,
    ];
    // SAFETY: the caller's promise. The switch takes these arguments, and each function is given SQLite's own data.
    unsafe {
        let mut digits: c_int = 0;
        sys::sqlite3_test_control(sys::SQLITE_TESTCTRL_FP_DIGITS, db, 15 as c_int, &raw mut digits);
        assert_eq!(digits, 15, "SQLite has no switch for the digits of reals");
        for (at, ours) in ours.into_iter().enumerate() {
            let &Definition { name, arity, flags, data, finish, current, undo, .. } = theirs(at);
            let flags = flags as c_int & PUBLIC_FLAGS | sys::SQLITE_UTF8 | sys::SQLITE_INNOCUOUS;
            let (arity, ours) = (arity.into(), Some(ours));
            let code = match finish {
                None => sys::sqlite3_create_function_v2(db, name, arity, flags, data, ours, None, None, None),
                _ => sys::sqlite3_create_window_function(
                    db, name, arity, flags, data, ours, finish, current, undo, None,
                ),
            };
            if code != sys::SQLITE_OK {
                return Err(code);
            }
        }
    }
    Ok(())
}

fn theirs(at: usize) -> &'static Definition {
    BUILTINS.get().expect("`install` found them")[at]
}

/// Finds the function in the program for `call`. `None` if memory runs out.
///
/// # Safety
/// `db` is open, and the function is a built-in one.
unsafe fn builtin(db: *mut sys::sqlite3, call: &str) -> Option<&'static Definition> {
    const WRONG: &str = "SQLite's programs or functions have another layout";
    let (sql, mut raw) = (CString::new(format!("EXPLAIN SELECT {call}")).ok()?, ptr::null_mut());
    // SAFETY: the caller's promise. The statement is finalized after its last use. An instruction is believed only once
    // its operands have been found to be those that `EXPLAIN` lists.
    unsafe {
        sys::sqlite3_prepare_v2(db, sql.as_ptr(), -1, &mut raw, ptr::null_mut());
        scopeguard::defer!(_ = sys::sqlite3_finalize(raw));
        while !raw.is_null() && sys::sqlite3_step(raw) == sys::SQLITE_ROW {
            let name = bytes_of(sys::sqlite3_column_text(raw, 1).cast())?;
            if name != b"Function" && name != b"AggStep" {
                continue;
            }
            let [address, operands @ ..] = [0, 2, 3, 4].map(|column| sys::sqlite3_column_int(raw, column));
            let instruction = &*journal::program_of(raw).cast::<Instruction>().add(address as usize);
            assert_eq!(instruction.operands, operands, "{WRONG}");
            let definition = match name {
                b"Function" => &*(*instruction.pointer.cast::<Call>()).definition,
                _ => &*instruction.pointer.cast::<Definition>(),
            };
            assert_eq!(bytes_of(definition.name), call.split('(').next().map(str::as_bytes), "{WRONG}");
            return Some(definition);
        }
        None
    }
}

/// With its NUL, and its length without.
fn render(real: f64) -> ([u8; 32], c_int) {
    let mut text = [0; 32];
    // SAFETY: the buffer has the length given, and the format takes a double.
    unsafe {
        sys::sqlite3_snprintf(text.len() as c_int, text.as_mut_ptr().cast(), c"%!0.15g".as_ptr(), real)
    };
    (text, text.iter().take_while(|byte| **byte != 0).count() as c_int)
}

/// Hands SQLite's function each real as text that is JSON already.
unsafe extern "C" fn json<const AT: usize>(context: Context, count: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context, which has its own function's data, and `count` arguments. That function only
    // reads the values that stand in, which outlive the call.
    unsafe {
        let given = |at| *arguments.add(at);
        let is_label = |at| FUNCTIONS[AT].contains("object") && at % 2 == 0;
        let is_real = |at: &usize| sys::sqlite3_value_type(given(*at)) == sys::SQLITE_FLOAT && !is_label(*at);
        let rendered = |at| (at, render(sys::sqlite3_value_double(given(at))));
        let reals: Vec<_> = (0..count as usize).filter(is_real).map(rendered).collect();
        if reals.is_empty() {
            return (theirs(AT).call)(context, count, arguments);
        }
        let stand_in = |(_, (text, length)): &(usize, ([u8; 32], c_int))| Text {
            _number: 0,
            start: text.as_ptr(),
            length: *length,
            flags: STATIC_TEXT_WITH_SUBTYPE,
            encoding: sys::SQLITE_UTF8 as u8,
            subtype: b'J',
            _rest: [0; 8],
        };
        let mut stand_ins: Vec<_> = reals.iter().map(stand_in).collect();
        let mut values: Vec<_> = (0..count as usize).map(given).collect();
        for ((at, _), text) in reals.iter().zip(&mut stand_ins) {
            values[*at] = ptr::from_mut(text).cast();
            assert_eq!(
                sys::sqlite3_value_subtype(values[*at]),
                u32::from(b'J'),
                "SQLite's values have another layout"
            );
        }
        (theirs(AT).call)(context, count, values.as_mut_ptr());
    }
}

/// A real that 15 digits don't give back has 18.
unsafe extern "C" fn quote(context: Context, count: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context, which has its own function's data, and one argument. It copies the text.
    unsafe {
        if sys::sqlite3_value_type(*arguments) != sys::SQLITE_FLOAT {
            return (theirs(0).call)(context, count, arguments);
        }
        let real = sys::sqlite3_value_double(*arguments);
        let (short, length) = render(real);
        let mut text = String::from_utf8_lossy(&short[..length as usize]).into_owned();
        if text.parse() != Ok(real)
            && let Some((digits, power)) = format!("{real:.40e}").split_once('e')
        {
            let digits = digits[..usize::from(real < 0.0) + 19].trim_end_matches('0');
            text = format!("{digits}e{:+03}", power.parse::<i32>().unwrap_or_default());
        }
        sys::sqlite3_result_text(context, text.as_ptr().cast(), text.len() as c_int, sys::SQLITE_TRANSIENT());
    }
}

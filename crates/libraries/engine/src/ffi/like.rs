//! Bounds the work of `LIKE` and `GLOB`, which SQLite can't interrupt.
//!
//! The matching stays SQLite's own: [`guarded`] looks at the lengths and the clock, and then calls it. But the planner
//! uses an index only for a function with a flag that no public call sets, and no call reveals a built-in function. So
//! this module reaches into two of SQLite's private structures. [`install`] checks their layout before any write.

use std::ffi::{CStr, c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

use super::functions::{Arguments, Context, Function, Registry, may_work};
use super::sys;

/// The most that the pattern's bytes times the text's may be.
const WORK_MAX: u64 = 1 << 33;

/// SQLite's `SQLITE_FUNC_LIKE` and `SQLITE_FUNC_CASE`.
const USES_INDEXES: u32 = 4;
const CASE_SENSITIVE: u32 = 8;
/// SQLite's `compareInfo` for `GLOB`: three wildcards, and whether to fold case.
static GLOB: [u8; 4] = *b"*?[\0";
const FUNCTIONS: [(&CStr, c_int); 3] = [(c"like", 2), (c"like", 3), (c"glob", 2)];

/// SQLite's `likeFunc`, which serves both operators.
static MATCH: OnceLock<Function> = OnceLock::new();

/// The start of SQLite's `FuncDef`.
#[repr(C)]
struct Definition {
    arity: i16,
    flags: u32,
    data: *const c_void,
    next: *const c_void,
    function: Function,
}

/// A connection's definitions of [`FUNCTIONS`]. They stay where they are until it closes.
#[derive(Clone, Copy)]
pub(super) struct Definitions([*mut Definition; 3]);

/// # Safety
/// `db` is open, and has run nothing yet.
pub(super) unsafe fn install(db: *mut sys::sqlite3) -> Result<Definitions, c_int> {
    // SAFETY: the caller's promise. `locate` takes any arguments and no data, and gives addresses of live definitions,
    // which are larger than `Definition`.
    unsafe {
        for (name, arity) in FUNCTIONS {
            Registry(db).create(name, arity, sys::SQLITE_DETERMINISTIC, &GLOB, locate)?;
        }
        let definitions = run(db, c"SELECT like(0, 0), like(0, 0, 0), glob(0, 0)")?
            .map(|address| ptr::with_exposed_provenance_mut::<Definition>(address as usize));
        for (definition, (_, arity)) in definitions.into_iter().zip(FUNCTIONS) {
            let found = (c_int::from((*definition).arity), (*definition).data);
            assert_eq!(found, (arity, GLOB.as_ptr().cast()), "SQLite's FuncDef has another layout");
        }
        let [like, _, glob] = definitions;
        let ours = (*like).function;
        // This puts SQLite's function, data and flags in the definitions of `like`.
        run(db, c"PRAGMA case_sensitive_like = 0")?;
        let has_changed = !ptr::fn_addr_eq((*like).function, ours) && (*like).flags & USES_INDEXES != 0;
        assert!(has_changed, "SQLite's FuncDef has another layout");
        MATCH.get_or_init(|| (*like).function);
        (*glob).flags |= USES_INDEXES | CASE_SENSITIVE;
        let definitions = Definitions(definitions);
        definitions.guard();
        Ok(definitions)
    }
}

impl Definitions {
    /// Puts back what `PRAGMA case_sensitive_like` takes away, which it does whenever it is prepared.
    ///
    /// # Safety
    /// The connection is open, and no other thread is using it.
    pub unsafe fn guard(self) {
        for definition in self.0 {
            // SAFETY: the caller's promise, and `install` checked the layout.
            let definition = unsafe { &mut *definition };
            definition.function = guarded;
            // The built-in one may stand in an index or a generated column.
            if definition.flags & CASE_SENSITIVE == 0 {
                definition.flags |= sys::SQLITE_DETERMINISTIC as u32;
            }
        }
    }
}

/// Gives three integers from the first row, or zeros.
///
/// # Safety
/// `db` is open.
unsafe fn run(db: *mut sys::sqlite3, sql: &CStr) -> Result<[i64; 3], c_int> {
    let (mut statement, mut row) = (ptr::null_mut(), [0; 3]);
    // SAFETY: the caller's promise. The statement is finalized once, after its last use.
    let code = unsafe {
        match sys::sqlite3_prepare_v2(db, sql.as_ptr(), -1, &mut statement, ptr::null_mut()) {
            sys::SQLITE_OK => {
                if sys::sqlite3_step(statement) == sys::SQLITE_ROW {
                    row = [0, 1, 2].map(|column| sys::sqlite3_column_int64(statement, column));
                }
                sys::sqlite3_finalize(statement)
            }
            code => code,
        }
    };
    if code == sys::SQLITE_OK { Ok(row) } else { Err(code) }
}

/// Gives the address of its own definition.
unsafe extern "C" fn locate(context: Context, _: c_int, _: Arguments) {
    // SAFETY: SQLite passes a live context, which starts with pointers to the result and to the definition.
    unsafe {
        let definition = context.cast::<*mut Definition>().add(1).read();
        sys::sqlite3_result_int64(context, definition.expose_provenance() as i64);
    }
}

unsafe extern "C" fn guarded(context: Context, count: c_int, arguments: Arguments) {
    // SAFETY: SQLite passes a live context with at least two arguments, and the definition's data is a `compareInfo`.
    unsafe {
        let [pattern, text] = [0, 1].map(|index| sys::sqlite3_value_bytes(*arguments.add(index)) as u64);
        let refusal =
            c"the LIKE or GLOB pattern is too long for a text this long: their lengths' product may be 2^33";
        if may_work(context, pattern * text, WORK_MAX, refusal) {
            MATCH.get().expect("`install` found it")(context, count, arguments);
        }
    }
}

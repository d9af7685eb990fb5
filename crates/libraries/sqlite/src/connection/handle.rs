//! An open SQLite connection, with its limits set and its callbacks pointing at its [`Hooks`].

use std::any::TypeId;
use std::cell::{Cell, OnceCell, RefCell};
use std::ffi::{CString, c_char, c_int, c_void};
use std::ptr;
use std::sync::Arc;

use tidewell_hrana::Error;
use tidewell_sql_text::Table;

use super::effects::Watcher;
use super::hooks::Hooks;
use super::vfs;
use crate::codes::SqliteError;
use crate::raw::{bytes_of, lossy, string_of, sys};

/// Virtual machine instructions between two looks at the clock.
const PROGRESS_INTERVAL: c_int = 200;
/// What a connection in a crowd keeps of SQLite's page cache. The host's shared cache has the pages anyway.
const CROWDED_PAGE_CACHE_BYTES_MAX: usize = 96 << 10;
const SQL_BYTES_MAX: c_int = 64 << 20;
/// A match takes the product of this and the text's length, and can't be interrupted.
const LIKE_PATTERN_BYTES_MAX: c_int = 2_000;

pub struct Handle {
    pub(crate) db: *mut sys::sqlite3,
    /// The statement that is inside its step, or null.
    pub(crate) stepping: Cell<*mut sys::sqlite3_stmt>,
    /// A connection on which `json_patch` is still SQLite's own.
    pub(crate) plain: OnceCell<rusqlite::Connection>,
    /// As last given to [`Self::leave_keys_to`].
    pub(crate) left_parents: RefCell<Vec<Table>>,
    /// As last given to [`Self::run_actions`].
    pub(crate) runs_actions: Cell<bool>,
    /// As last given to [`Self::watch_effects`].
    pub(crate) watcher: RefCell<Option<Watcher>>,
    pub(crate) hooks: Box<dyn Hooks>,
    hooks_type: TypeId,
}

// SAFETY: a handle is shared only with its statements, and they all travel together (see the crate's root).
unsafe impl Send for Handle {}
// SAFETY: as for `Send`.
unsafe impl Sync for Handle {}

impl Handle {
    pub fn open<H: Hooks>(hooks: H, value_bytes_max: u32) -> Result<Arc<Self>, Error> {
        // The handle's address must be final before SQLite learns it.
        let handle = Arc::new(Self {
            db: ptr::null_mut(),
            stepping: Cell::new(ptr::null_mut()),
            plain: OnceCell::new(),
            left_parents: RefCell::default(),
            runs_actions: Cell::new(true),
            watcher: RefCell::default(),
            hooks: Box::new(hooks),
            hooks_type: TypeId::of::<H>(),
        });
        let mut db = ptr::null_mut();
        let flags = sys::SQLITE_OPEN_READWRITE | sys::SQLITE_OPEN_NOMUTEX | sys::SQLITE_OPEN_EXRESCODE;
        // SAFETY: the names are C strings, and the hooks outlive the connection, which `drop` closes first.
        let code = vfs::opening(Arc::as_ptr(&handle), |name, vfs| unsafe {
            sys::sqlite3_open_v2(name, &mut db, flags, vfs)
        });
        // SAFETY: this is the only reference to the handle, and nothing borrows this field.
        unsafe { (&raw mut (*Arc::as_ptr(&handle).cast_mut()).db).write(db) };
        handle.check(code)?;

        handle.set_flag(sys::SQLITE_DBCONFIG_DEFENSIVE, true);
        handle.set_flag(sys::SQLITE_DBCONFIG_ENABLE_FKEY, true);
        handle.set_flag(sys::SQLITE_DBCONFIG_ENABLE_LOAD_EXTENSION, false);
        let own = Arc::as_ptr(&handle).cast_mut().cast();
        // SAFETY: the connection is open, and the callbacks take their pointers for what they are.
        unsafe {
            sys::sqlite3_limit(
                db,
                sys::SQLITE_LIMIT_LENGTH,
                value_bytes_max.try_into().unwrap_or(c_int::MAX),
            );
            sys::sqlite3_limit(db, sys::SQLITE_LIMIT_SQL_LENGTH, SQL_BYTES_MAX);
            sys::sqlite3_limit(db, sys::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, LIKE_PATTERN_BYTES_MAX);
            sys::sqlite3_limit(db, sys::SQLITE_LIMIT_WORKER_THREADS, 0);
            sys::sqlite3_progress_handler(db, PROGRESS_INTERVAL, Some(progress), own);
            crate::patches::tidewell_spare_page_one(db);
            crate::patches::tidewell_spare_namesakes(db);
            crate::patches::tidewell_erase_cells(db);
            crate::patches::tidewell_hide_samples(db);
            crate::patches::tidewell_keep_rowids(db);
            sys::sqlite3_set_authorizer(db, Some(authorize), own);
        }
        handle.use_patches();
        Ok(handle)
    }

    /// The hooks that it was opened with, which must be of this type.
    #[inline]
    pub fn hooks<H: Hooks>(&self) -> &H {
        assert!(self.hooks_type == TypeId::of::<H>(), "the connection has other hooks");
        // SAFETY: the box was made from an `H`.
        unsafe { &*ptr::from_ref(&*self.hooks).cast::<H>() }
    }

    /// Asks its hooks, as SQLite does between instructions.
    pub fn may_go_on(&self) -> bool {
        self.hooks.may_go_on()
    }

    /// `flag` is one of the `SQLITE_DBCONFIG` options that are on or off.
    pub fn set_flag(&self, flag: c_int, on: bool) {
        assert!(flag >= sys::SQLITE_DBCONFIG_ENABLE_FKEY);
        // SAFETY: the connection is open, and every option from that one up takes these arguments.
        unsafe { sys::sqlite3_db_config(self.db, flag, c_int::from(on), ptr::null_mut::<c_int>()) };
    }

    #[inline]
    pub fn is_autocommit(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { sys::sqlite3_get_autocommit(self.db) != 0 }
    }

    /// Whether a transaction has begun to write, if only to temporary tables.
    #[inline]
    pub fn is_writing(&self) -> bool {
        // SAFETY: the connection is open, and a null name stands for all of its databases.
        unsafe { sys::sqlite3_txn_state(self.db, std::ptr::null()) == sys::SQLITE_TXN_WRITE }
    }

    /// Whether SQLite counts any deferred foreign key as violated.
    pub fn has_deferred_violations(&self) -> bool {
        let (mut now, mut highest) = (0, 0);
        // SAFETY: the connection is open, and both pointers are to live integers.
        unsafe {
            sys::sqlite3_db_status(self.db, sys::SQLITE_DBSTATUS_DEFERRED_FKS, &mut now, &mut highest, 0)
        };
        now != 0
    }

    /// Whether the main schema has such a table. Unlike a query, this binds no transaction to its snapshot.
    pub fn has_table(&self, table: &str) -> Result<bool, SqliteError> {
        match self.describe_column(table, None) {
            Err(error) if error.extended_code == sys::SQLITE_ERROR => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// The collation of a column of a table in the main schema.
    pub fn collation(&self, table: &str, column: &str) -> Result<String, SqliteError> {
        self.describe_column(table, Some(column))
    }

    fn describe_column(&self, table: &str, column: Option<&str>) -> Result<String, SqliteError> {
        // A name with a NUL in it is no table's or column's.
        let name = |name: &str| CString::new(name).unwrap_or_default();
        let (table, column) = (name(table), column.map(name));
        let mut collation = ptr::null();
        // SAFETY: the connection is open, the names are C strings, and each output is writable or null.
        self.check(unsafe {
            sys::sqlite3_table_column_metadata(
                self.db,
                c"main".as_ptr(),
                table.as_ptr(),
                column.as_ref().map_or(ptr::null(), |column| column.as_ptr()),
                ptr::null_mut(),
                &mut collation,
                ptr::null_mut(),
                ptr::null_mut(),
                ptr::null_mut(),
            )
        })?;
        // SAFETY: it is a C string until the next call.
        Ok(unsafe { string_of(collation) }.unwrap_or_default())
    }

    /// Makes the running statement's next step fail, and undo what the statement did.
    pub fn interrupt(&self) {
        // SAFETY: the connection is open.
        unsafe { sys::sqlite3_interrupt(self.db) }
    }

    pub fn page_cache_bytes(&self) -> usize {
        let (mut bytes, mut peak) = (0, 0);
        // SAFETY: the connection is open, and both outputs are writable.
        unsafe { sys::sqlite3_db_status(self.db, sys::SQLITE_DBSTATUS_CACHE_USED, &mut bytes, &mut peak, 0) };
        bytes as usize
    }

    pub fn empty_page_cache(&self) {
        // SAFETY: the connection is open.
        unsafe { sys::sqlite3_db_release_memory(self.db) };
    }

    /// It may be called inside a statement, since SQLite frees only the pages that are neither in use nor changed.
    pub(crate) fn make_room_for_a_crowd(&self) {
        let is_wanted = self.hooks.wants_small_cache();
        if is_wanted && self.page_cache_bytes() > CROWDED_PAGE_CACHE_BYTES_MAX {
            self.empty_page_cache();
        }
    }

    /// Turns the code from the latest call into its error, if it is one.
    pub(crate) fn check(&self, code: c_int) -> Result<(), SqliteError> {
        if matches!(code, sys::SQLITE_OK | sys::SQLITE_ROW | sys::SQLITE_DONE) {
            return Ok(());
        }
        // SAFETY: both calls take any connection from `sqlite3_open_v2`, null included.
        let (message, offset) = unsafe {
            (bytes_of(sys::sqlite3_errmsg(self.db)).unwrap_or_default(), sys::sqlite3_error_offset(self.db))
        };
        Err(SqliteError {
            extended_code: code,
            // `RAISE` can make a message as long as any value.
            message: lossy(&message[..message.len().min(Error::MESSAGE_BYTES_MAX)]),
            has_offset: offset >= 0,
        })
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        // SAFETY: each statement keeps its handle alive, so none is left and nothing uses the connection again.
        let code = unsafe { sys::sqlite3_close(self.db) };
        assert_eq!(code, sys::SQLITE_OK, "a connection outlived its hooks");
    }
}

unsafe extern "C" fn progress(handle: *mut c_void) -> c_int {
    // SAFETY: `open` registered this pointer.
    let handle = unsafe { &*handle.cast::<Handle>() };
    let statement = handle.stepping.get();
    // SQLite also asks when a statement has just ended, and would report one that has committed as interrupted.
    // SAFETY: a statement is live during its own step.
    let has_ended = !statement.is_null() && unsafe { sys::sqlite3_stmt_busy(statement) } == 0;
    c_int::from(!has_ended && !handle.hooks.may_go_on())
}

unsafe extern "C" fn authorize(
    handle: *mut c_void,
    action: c_int,
    first: *const c_char,
    second: *const c_char,
    schema: *const c_char,
    _trigger: *const c_char,
) -> c_int {
    // SAFETY: `open` registered this pointer, and SQLite's strings last for the call.
    let (handle, texts) =
        unsafe { (&*handle.cast::<Handle>(), [first, second, schema].map(|text| bytes_of(text))) };
    handle.hooks.authorize(action, texts)
}

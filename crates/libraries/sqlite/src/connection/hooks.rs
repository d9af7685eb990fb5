//! What a connection asks of its owner.

use std::any::Any;
use std::ffi::{c_char, c_int, c_void};
use std::ptr;

use tidewell_sqlite_file::Digits;
use tidewell_vector::Vector;

use super::file::{File, Outcome};
use super::handle::Handle;
use super::key::Key;
use crate::codes::SqliteError;
use crate::memory::Charge;
use crate::raw::{bytes_of, sys};

/// SQLite calls these from inside a statement. Only [`Self::nearest`] may call SQLite in turn.
pub trait Hooks: Any + Send {
    /// Lends the main file for one call.
    fn with_file(&self, call: &mut dyn FnMut(&mut dyn File) -> Outcome) -> Outcome;

    /// The progress handler. False interrupts the statement.
    fn may_go_on(&self) -> bool;

    /// Takes the action and the first three texts of SQLite's authorizer, and gives its verdict.
    fn authorize(&self, action: c_int, texts: [Option<&[u8]>; 3]) -> c_int;

    /// Whether memory is so short that the page cache should stay small.
    fn wants_small_cache(&self) -> bool;

    fn digits(&self) -> Digits;

    /// The value of `tidewell_position()`.
    fn position(&self) -> i64;

    /// The value of `PRAGMA data_version`.
    fn data_version(&self) -> i64;

    fn fill_randomly(&self, bytes: &mut [u8]);

    /// The rowid for this row of an `INSERT` that reserves its rowids. `None` leaves the choice to SQLite.
    fn rowid_for(&self, row: i64) -> Option<i64>;

    /// Such an `INSERT` has a row whose rowid the user chose, and `rowid` reads that.
    fn note_given_rowid(&self, rowid: &dyn Fn() -> i64);

    /// A table of the main schema has a new row. It is called only after [`Handle::note_new_rows`].
    fn note_new_row(&self, table: &[u8], rowid: i64);

    /// The lowest rowid that SQLite may choose in the table that has this root under this counter of the schema.
    fn lowest_rowid(&self, cookie: [u8; 4], root: u32) -> Option<i64>;

    /// Answers `vector_top_k`. The keys' memory goes on `charge`.
    fn nearest(
        &self,
        handle: &Handle,
        index: &str,
        query: &Vector<'_>,
        count: usize,
        charge: &mut Charge,
    ) -> Result<Vec<Key>, SqliteError>;
}

unsafe extern "C" fn changed(
    handle: *mut c_void,
    action: c_int,
    schema: *const c_char,
    table: *const c_char,
    rowid: i64,
) {
    // SAFETY: `note_new_rows` registered this pointer, and SQLite's strings last for the call.
    let (handle, schema, table) = unsafe { (&*handle.cast::<Handle>(), bytes_of(schema), bytes_of(table)) };
    if let (sys::SQLITE_INSERT, Some(b"main"), Some(table)) = (action, schema, table) {
        handle.hooks.note_new_row(table, rowid);
    }
}

impl Handle {
    /// Says whether its hooks are to hear of each row that is added.
    pub fn note_new_rows(&self, notes: bool) {
        let handle = ptr::from_ref(self).cast_mut().cast();
        // SAFETY: the connection is open and has one owner, and a handle never moves.
        unsafe { sys::sqlite3_update_hook(self.db, if notes { Some(changed) } else { None }, handle) };
    }
}

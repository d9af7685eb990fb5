//! What a connection asks of its owner.

use std::any::Any;
use std::ffi::c_int;

use tidewell_sqlite_file::Digits;
use tidewell_vector::Vector;

use super::file::{File, Outcome};
use super::handle::Handle;
use super::key::Key;
use crate::codes::SqliteError;
use crate::memory::Charge;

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

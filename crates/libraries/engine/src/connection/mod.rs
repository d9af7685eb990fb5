//! One SQLite connection, which streams borrow in turn.
//!
//! Nothing that ran on it before may change an answer. [`settings`] gives it each stream's state, [`programs`] keeps
//! only the statements that are still good, and [`own`] hides the engine's own.

mod bytecode;
mod footprint;
mod hooks;
mod lookups;
mod own;
mod programs;
mod rowids;
mod settings;

use std::any::Any;
use std::cell::{Cell, RefCell, RefMut};
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

pub use bytecode::{Instruction, argument, explain};
pub use footprint::{Footprint, Footprints};
use hooks::Hooks;
pub use lookups::Lookups;
use programs::Programs;
pub use programs::{Effects, Prepared};
use rowids::Plans;
pub use rowids::{Draw, Numbering, Plan, Reserved};
use settings::Settings;
use tidewell_budget::{Budget, fiber};
use tidewell_hrana::{Error, code};
use tidewell_sqlite::{Handle, SqliteError, Statement, sys};

use crate::files::{DatabaseFile, Source};
use crate::policy::Mode;
use crate::report::stale;

/// What an idle connection may keep of SQLite's page cache. The host's shared cache has the pages anyway.
const IDLE_PAGE_CACHE_BYTES_MAX: usize = 128 << 10;
/// The same for one that is in such demand, or makes such large commits, that copying its pages back would take much of
/// its time: all that SQLite holds by default. SQLite then reuses its buffers, and allocates nothing.
const BUSY_PAGE_CACHE_BYTES_MAX: usize = 9 << 18;
/// More than one page of an application sends.
const BUSY_FROM_DEMAND: u8 = 24;

/// A scout's connection has run statements past SQLite's checks, so it never serves a stream.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Stream,
    Scout,
}

pub struct Connection {
    /// Absent only while dropping.
    handle: Option<Arc<Handle>>,
    budget: Arc<Budget>,
    programs: Programs,
    pub plans: Plans,
    settings: Settings,
    attached: RefCell<Option<Box<dyn Any + Send>>>,
    /// Rises each time that it is borrowed almost as soon as it was given back, and falls otherwise.
    pub demand: u8,
    /// It was borrowed within a fraction of a second of that.
    pub is_steady: bool,
    /// It was borrowed soon after it had made a large commit.
    pub follows_large_commit: bool,
    /// Absent if it may know more of its database than these pages say, and so can't serve another.
    source: Option<Source>,
    /// What SQLite holds for it, which moves with it from one budget to another.
    sqlite_bytes: Cell<i64>,
    /// The budget's count when the running statement began.
    scratch_refusals: u64,
}

impl Connection {
    /// `file` has begun a statement, so that the schema is read within the limits, and not again unless it changes.
    pub fn open(role: Role, mut file: DatabaseFile) -> Result<Self, Error> {
        let budget = file.budget.clone();
        file.source = Some(Source::default());
        let hooks = Hooks::new(file, &budget.config);
        let handle = Handle::open(hooks, budget.config.value_bytes_max)?;
        handle.allow_strings(budget.config.allows_quoted_strings);
        let mut connection = Self {
            handle: Some(handle),
            budget,
            programs: Programs::default(),
            plans: Plans::default(),
            settings: Settings::default(),
            attached: RefCell::default(),
            demand: 0,
            is_steady: false,
            follows_large_commit: false,
            source: None,
            sqlite_bytes: Cell::new(0),
            scratch_refusals: 0,
        };
        connection.hooks().start_clock();
        connection.hooks().policy.mode.set(Mode::Trusted);
        tidewell_sqlite::prepare_hooked(connection.handle(), tidewell_sql_functions::register)
            .map_err(|error| connection.explain(error))?;
        connection.hooks().policy.mode.set(Mode::User);
        connection.load_schema()?;
        // This is SQLite's default. An imported file's header can ask for any amount.
        connection.command("PRAGMA cache_size = -2000")?;
        let source = connection.file().source.take();
        connection.source = source.filter(|source| source.hash().is_some());
        // A virtual table remembers some of what its own tables hold, which only a scout can afford to have wrong.
        let virtuals = "SELECT 1 FROM sqlite_schema WHERE sql LIKE '%virtual%' LIMIT 1";
        if role == Role::Stream && !connection.run_own(virtuals, &[]).is_ok_and(|rows| rows.is_empty()) {
            connection.forget_source();
            if !connection.is_defensive() {
                connection.handle().set_flag(sys::SQLITE_DBCONFIG_DEFENSIVE, false);
            }
        }
        connection.end_statement();
        Ok(connection)
    }

    /// Whether its users' statements run in SQLite's defensive mode.
    pub fn is_defensive(&self) -> bool {
        !self.budget.config.writes_shadow_tables
    }

    pub fn source(&self) -> Option<&Source> {
        self.source.as_ref()
    }

    pub fn forget_source(&mut self) {
        self.source = None;
    }

    /// The memory that it holds, as of its last statement.
    pub fn bytes(&self) -> usize {
        self.sqlite_bytes.get().max(0) as usize + self.source().map_or(0, Source::bytes)
    }

    /// Due before the end of any work on it.
    fn count_memory(&self) {
        self.sqlite_bytes.update(|bytes| bytes + fiber::take_allocated());
    }

    /// Puts it on another file, between transactions and with an empty page cache. It keeps the schema that it has.
    pub fn move_to(&mut self, file: DatabaseFile) {
        self.budget.add_memory(-self.sqlite_bytes.get());
        self.budget = file.budget.clone();
        self.budget.add_memory(self.sqlite_bytes.get());
        self.hooks().file.replace(file);
    }

    #[inline]
    pub fn handle(&self) -> &Arc<Handle> {
        self.handle.as_ref().expect("the connection is open")
    }

    #[inline]
    pub fn hooks(&self) -> &Hooks {
        self.handle().hooks()
    }

    /// It must be dropped before SQLite is called again.
    #[inline]
    pub fn file(&self) -> RefMut<'_, DatabaseFile> {
        self.hooks().file.borrow_mut()
    }

    /// What a layer above the engine notes about the open transaction. It lasts until the connection goes back to its pool.
    /// There is room for one type.
    pub fn attached<T: Any + Send + Default>(&self) -> RefMut<'_, T> {
        RefMut::map(self.attached.borrow_mut(), |attached| {
            let attached = attached.get_or_insert_with(|| Box::<T>::default());
            attached.downcast_mut().expect("only one type is attached to a connection")
        })
    }

    /// Settles which snapshot the next statement is prepared and run on.
    pub fn begin_statement(&mut self) -> Result<(), Error> {
        self.hooks().start_clock();
        self.hooks().policy.denial.set(None);
        self.scratch_refusals = self.budget.scratch_refusals.load(Relaxed);
        self.release_leftover_lock()?;
        let schema_changed = self.file().begin_statement()?;
        if schema_changed {
            self.read_schema()
        } else if self.may_have_dropped_schema() {
            // Left to the statement, the reading would end a transaction, and `defer_foreign_keys` with it.
            self.load_schema()
        } else {
            Ok(())
        }
    }

    pub fn end_statement(&self) {
        // If this fails, the next statement tries again, and no other stream gets the connection.
        _ = self.release_leftover_lock();
        let is_autocommit = self.handle().is_autocommit();
        self.file().end_statement(is_autocommit);
        self.count_memory();
    }

    /// An R-Tree's open blob makes SQLite keep its read lock, and with it the snapshot, when an error rolls the
    /// transaction back. The end of any reading statement releases it.
    fn release_leftover_lock(&self) -> Result<(), Error> {
        if self.handle().is_autocommit() && !self.file().is_unlocked() {
            self.run_own("PRAGMA main.schema_version", &[])?;
        }
        Ok(())
    }

    /// This can't be left until a statement needs the schema. A connection whose first look at the file is a write
    /// believes that it was empty, and makes it so on a `ROLLBACK TO` the savepoint that began the transaction.
    fn read_schema(&mut self) -> Result<(), Error> {
        self.forget_source();
        self.forget_programs();
        let read = self.run_own("PRAGMA writable_schema = RESET", &[]).and_then(|_| self.load_schema());
        read.inspect_err(|_| self.file().distrust_schema())
    }

    /// Only preparing, unlike running, reads without binding an open transaction to this snapshot.
    fn load_schema(&self) -> Result<(), Error> {
        let prepared = self.aside(|| Statement::prepare(self.handle(), "SELECT 1 FROM sqlite_schema"));
        prepared.map(drop).map_err(|error| self.explain(error))
    }

    /// Makes sense of a step. SQLite ignores some failures: an integrity check calls an unread page damaged.
    pub fn stepped(&self, step: Result<bool, SqliteError>) -> Result<bool, Error> {
        let has_row = step.map_err(|error| self.explain(error))?;
        self.file().check().map(|()| has_row)
    }

    /// Puts in the reason behind an error, where the engine knows more than SQLite.
    pub fn explain(&self, error: SqliteError) -> Error {
        if error.extended_code == sys::SQLITE_NOMEM {
            // Memory is also refused to stop a call that never looks at the clock.
            self.hooks().may_go_on();
            let mut file = self.file();
            file.failure = file.failure.take().or_else(|| file.budget.crowding());
        }
        if let Some(failure) = self.file().failure.clone() {
            return failure;
        }
        // SQLite reports that as a plain SQLITE_BUSY unless it has a read transaction open.
        if self.file().was_stale() {
            return stale();
        }
        if let Some(denial) = self.hooks().policy.denial.take() {
            return Error::new(code::SQLITE_AUTH, denial);
        }
        let more = match error.extended_code {
            sys::SQLITE_NOMEM => ": the statement passed this database's limit on memory or nesting",
            // SQLite has the same code for a table that has no rowid left.
            sys::SQLITE_FULL if self.scratch_refusals != self.budget.scratch_refusals.load(Relaxed) => {
                match self.budget.is_over_spill_limit.load(Relaxed) {
                    true => ": the statement passed this database's limit on temporary space",
                    false => ": the compute's temporary space, or the team's share of it, is used up",
                }
            }
            _ => "",
        };
        SqliteError { message: error.message + more, ..error }.into()
    }

    /// Rolls back any transaction, without waiting. False if the connection is unusable afterwards.
    pub fn roll_back(&mut self) -> bool {
        fiber::run_cancelled(&self.budget, || {
            if !self.handle().is_autocommit() {
                // A failure leaves SQLite to drop its cache, which is as good.
                _ = self.command("ROLLBACK");
            }
            self.end_statement();
            self.handle().is_autocommit() && self.file().is_unlocked()
        })
    }

    /// Readies the connection to wait for another stream. False if no other may have it.
    pub fn retire(&mut self) -> bool {
        let is_busy =
            self.demand >= BUSY_FROM_DEMAND || self.follows_large_commit && self.file().made_large_commit;
        let bytes_max = if is_busy { BUSY_PAGE_CACHE_BYTES_MAX } else { IDLE_PAGE_CACHE_BYTES_MAX };
        if !self.is_steady {
            self.forget_long_program();
        }
        // It counts against the database's memory.
        self.attached.take();
        self.handle().leave_keys_to([].iter());
        if self.handle().page_cache_bytes() > bytes_max {
            self.handle().empty_page_cache();
        }
        self.count_memory();
        !self.hooks().policy.touched_temp.get() && self.handle().is_autocommit() && self.file().is_unlocked()
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let parts = (mem::take(&mut self.programs), self.handle.take());
        fiber::run_cancelled(&self.budget, || drop(parts));
    }
}

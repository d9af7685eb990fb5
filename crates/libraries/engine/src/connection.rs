//! One SQLite connection, which streams borrow in turn: its prepared statements, and how it takes on a stream's state.

use std::cell::{Cell, RefMut};
use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use tidewell_hrana::{Error, Stmt, Value, code};

use crate::SessionState;
use crate::budget::Budget;
use crate::ffi::{Handle, SqliteError, Statement, fiber, sys};
use crate::files::DatabaseFile;
use crate::hooks::Hooks;
use crate::pool::{Role, Source};
use crate::prefetch::{Lookups, Routes};
use crate::rowids::Plans;
use crate::sql::{self, Kind, Mode, Write, pragmas};

const CACHED_STATEMENTS_MAX: usize = 32;
const CACHED_SQL_BYTES_MAX: usize = 4096;
/// What an idle connection may keep of SQLite's page cache. The host's shared cache has the pages anyway.
const IDLE_PAGE_CACHE_BYTES_MAX: usize = 128 << 10;
/// The same for one that is in such demand that copying its pages back would take much of its time.
const BUSY_PAGE_CACHE_BYTES_MAX: usize = 1 << 20;
/// And for one that makes one large commit after another: all that SQLite holds by default.
const STEADY_PAGE_CACHE_BYTES_MAX: usize = 9 << 18;

pub(crate) struct Connection {
    /// Absent only while dropping.
    handle: Option<Arc<Handle>>,
    budget: Arc<Budget>,
    /// The most recently used is last.
    cached: Vec<Prepared>,
    pub plans: Plans,
    /// The settings that differ from their defaults.
    settings: BTreeMap<String, i64>,
    /// It was borrowed again almost as soon as it was last given back.
    pub is_in_demand: bool,
    /// It was borrowed soon after it had made a large commit.
    pub follows_large_commit: bool,
    /// Absent if it may know more of its database than these pages say, and so can't serve another.
    source: Option<Source>,
    /// What SQLite holds for it, which moves with it from one budget to another.
    sqlite_bytes: Cell<i64>,
}

pub(crate) struct Prepared {
    pub statement: Statement,
    pub kind: Kind,
    pub checks_integrity: bool,
    pub matches_patterns: bool,
    /// Absent until it has been run on a cold database.
    lookups: Option<Box<Lookups>>,
    /// The text as the client sent it, if the statement is worth keeping.
    key: Option<Box<str>>,
}

impl Prepared {
    /// The first call prepares `text`, which is its own, a second time.
    pub fn routes(&mut self, connection: &Connection, text: &str, stmt: &Stmt) -> Routes {
        self.lookups.get_or_insert_with(|| Lookups::of(connection, text).into()).routes(&self.statement, stmt)
    }

    pub fn whole_trees(&self) -> Vec<(u32, bool)> {
        self.lookups.as_ref().map(|lookups| lookups.whole_trees.clone()).unwrap_or_default()
    }

    pub fn is_plain_insert(&self) -> bool {
        self.lookups.as_ref().is_some_and(|lookups| lookups.is_plain_insert)
    }

    pub fn is_one_row(&self) -> bool {
        self.lookups.as_ref().is_some_and(|lookups| lookups.is_one_row)
    }
}

impl Connection {
    /// `file` has begun a statement, so that the schema is read within the limits, and not again unless it changes.
    pub fn open(role: Role, mut file: DatabaseFile) -> Result<Self, Error> {
        let budget = file.budget.clone();
        file.source = Some(Source::default());
        let hooks = Hooks::new(file, &budget.config);
        let handle = Handle::open(hooks, budget.config.value_bytes_max)?;
        let mut connection = Self {
            handle: Some(handle),
            budget,
            cached: Vec::new(),
            plans: Plans::default(),
            settings: BTreeMap::new(),
            is_in_demand: false,
            follows_large_commit: false,
            source: None,
            sqlite_bytes: Cell::new(0),
        };
        connection.hooks().start_clock();
        connection.hooks().policy.mode.set(Mode::Trusted);
        connection.handle().add_functions().map_err(|error| connection.explain(error))?;
        connection.hooks().policy.mode.set(Mode::User);
        connection.load_schema()?;
        let source = connection.file().source.take();
        connection.source = source.filter(|source| source.hash().is_some());
        // A virtual table remembers some of what its own tables hold, which only a scout can afford to have wrong.
        let virtuals = "SELECT 1 FROM sqlite_schema WHERE sql LIKE '%virtual%' LIMIT 1";
        if role == Role::Stream && !connection.run_own(virtuals, &[]).is_ok_and(|rows| rows.is_empty()) {
            connection.forget_source();
        }
        connection.end_statement();
        Ok(connection)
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

    pub fn handle(&self) -> &Arc<Handle> {
        self.handle.as_ref().expect("the connection is open")
    }

    pub fn hooks(&self) -> &Hooks {
        &self.handle().hooks
    }

    /// It must be dropped before SQLite is called again.
    pub fn file(&self) -> RefMut<'_, DatabaseFile> {
        self.hooks().file.borrow_mut()
    }

    /// Settles which snapshot the next statement is prepared and run on.
    pub fn begin_statement(&mut self) -> Result<(), Error> {
        self.hooks().start_clock();
        self.hooks().policy.denial.set(None);
        let schema_changed = self.file().begin_statement()?;
        if schema_changed { self.read_schema() } else { Ok(()) }
    }

    pub fn end_statement(&self) {
        let is_autocommit = self.handle().is_autocommit();
        self.file().end_statement(is_autocommit);
        self.count_memory();
    }

    /// This can't be left until a statement needs the schema. A connection whose first look at the file is a write
    /// believes that it was empty, and makes it so on a `ROLLBACK TO` the savepoint that began the transaction.
    fn read_schema(&mut self) -> Result<(), Error> {
        self.forget_source();
        self.cached.clear();
        self.plans.clear();
        let read = self.run_own("PRAGMA writable_schema = RESET", &[]).and_then(|_| self.load_schema());
        read.inspect_err(|_| self.file().distrust_schema())
    }

    /// Only preparing, unlike running, reads without binding an open transaction to this snapshot.
    fn load_schema(&self) -> Result<(), Error> {
        let prepared = Statement::prepare(self.handle(), "SELECT 1 FROM sqlite_schema");
        prepared.map(drop).map_err(|error| self.explain(error))
    }

    /// FTS5 notices other connections' commits when it is queried, but not when its integrity is checked, and then
    /// reports damage that isn't there.
    pub fn refresh_text_indexes(&self) -> Result<(), Error> {
        for table in self.run_own(
            "SELECT name FROM main.sqlite_schema WHERE rootpage = 0 AND sql LIKE 'CREATE VIRTUAL%fts5%'",
            &[],
        )? {
            let name = sql::quoted(table[0].as_text().unwrap_or_default());
            // Real damage is for the check itself to report.
            _ = self.run_own(&format!("SELECT 1 FROM main.{name} WHERE rowid = 0"), &[]);
        }
        self.file().check()
    }

    /// Makes sense of a step. SQLite ignores some failures: an integrity check calls an unread page damaged.
    pub fn stepped(&self, step: Result<bool, SqliteError>) -> Result<bool, Error> {
        let has_row = step.map_err(|error| self.explain(error))?;
        self.file().check().map(|()| has_row)
    }

    /// The kind of a statement that is ready to run.
    pub fn cached_kind(&self, key: &str) -> Option<Kind> {
        self.cached_index(key).map(|index| self.cached[index].kind)
    }

    fn cached_index(&self, key: &str) -> Option<usize> {
        self.cached.iter().rposition(|prepared| prepared.key.as_deref() == Some(key))
    }

    pub fn take_cached(&mut self, key: &str) -> Option<Prepared> {
        self.cached_index(key).map(|index| self.cached.remove(index))
    }

    /// The one statement in `text`, ready to run.
    pub fn prepared(&mut self, text: &str, kind: Kind) -> Result<Prepared, Error> {
        match self.take_cached(text) {
            Some(prepared) => Ok(prepared),
            None => self.prepare(text, sql::only_statement(text)?, kind).map_err(|error| self.explain(error)),
        }
    }

    /// What the statement in `text` would change.
    pub fn writes_of(&self, text: &str) -> Result<Vec<Write>, Error> {
        let (sql, written) = (sql::only_statement(text)?, &self.hooks().policy.written);
        written.replace(Some(Vec::new()));
        let prepared = Statement::prepare(self.handle(), sql).map(drop);
        let written = written.take().unwrap_or_default();
        prepared.map(|()| written).map_err(|error| self.explain(error))
    }

    /// Prepares `sql`, the one statement within `key`.
    pub fn prepare(&mut self, key: &str, sql: &str, kind: Kind) -> Result<Prepared, SqliteError> {
        if kind.may_change_schema() {
            self.forget_source();
        }
        let policy = &self.hooks().policy;
        policy.echo.set(None);
        policy.matches_patterns.set(false);
        let is_own_begin = matches!(kind, Kind::BeginReadOnly | Kind::BeginConcurrent);
        let mut statement = Statement::prepare(self.handle(), if is_own_begin { "BEGIN" } else { sql })?;
        let asks_version = matches!(kind, Kind::Pragma { .. }) && pragmas::is_data_version(sql);
        let echo = policy.echo.take().or(asks_version.then_some("data_version"));
        if let Some(name) = echo {
            statement = Statement::prepare(self.handle(), &pragmas::query(name))?;
        }
        // A PRAGMA acts while it is prepared, and the others are not run twice.
        let is_reusable =
            !matches!(kind, Kind::Pragma { .. } | Kind::Vacuum | Kind::Other) && !statement.is_explain();
        let key = (is_reusable && key.len() <= CACHED_SQL_BYTES_MAX).then(|| key.into());
        let checks_integrity =
            matches!(kind, Kind::Pragma { .. } | Kind::Query) && sql::mentions_integrity_check(sql);
        Ok(Prepared {
            statement,
            kind,
            checks_integrity,
            matches_patterns: policy.matches_patterns.get(),
            lookups: None,
            key,
        })
    }

    /// Ends a statement's run, and keeps it for the next.
    pub fn put_back(&mut self, mut prepared: Prepared) {
        prepared.statement.reset();
        if prepared.key.is_some() {
            if self.cached.len() == CACHED_STATEMENTS_MAX {
                self.cached.remove(0);
            }
            self.cached.push(prepared);
        }
    }

    /// Runs one of the engine's own statements, past the authorizer.
    pub fn run_own(&self, sql: &str, args: &[Value]) -> Result<Vec<Vec<Value>>, Error> {
        let mode = self.hooks().policy.mode.replace(Mode::Trusted);
        let run = || {
            let mut statement = Statement::prepare(self.handle(), sql)?;
            args.iter().enumerate().try_for_each(|(index, arg)| statement.bind(index, arg))?;
            let mut rows = Vec::new();
            while statement.step()? {
                rows.extend(statement.row(usize::MAX).map(|(row, _)| row));
            }
            Ok(rows)
        };
        let rows = run();
        self.hooks().policy.mode.set(mode);
        rows.map_err(|error| self.explain(error))
    }

    /// Puts in the reason behind an error, where the engine knows more than SQLite.
    pub fn explain(&self, error: SqliteError) -> Error {
        if error.extended_code == sys::SQLITE_NOMEM {
            // Memory is also refused to stop a call that never looks at the clock.
            self.hooks().may_go_on();
        }
        if let Some(failure) = self.file().failure.clone() {
            return failure;
        }
        if let Some(denial) = self.hooks().policy.denial.take() {
            return Error::new(code::SQLITE_AUTH, denial);
        }
        let more = match error.extended_code {
            sys::SQLITE_NOMEM => ": the statement passed this database's limit on memory or nesting",
            sys::SQLITE_FULL => ": the statement passed this database's limit on temporary space",
            sys::SQLITE_BUSY_SNAPSHOT => {
                ": another transaction committed after this one began to read; run it again"
            }
            _ => "",
        };
        SqliteError { message: error.message + more, ..error }.into()
    }

    /// Makes the connection look as if it had always been this stream's.
    pub fn adopt(&mut self, state: &SessionState) -> Result<(), Error> {
        self.hooks().inherit_counters(self.handle(), state.counters);
        self.file().own_commits = state.own_commits;
        if self.settings != state.pragmas {
            for name in self.settings.keys().chain(state.pragmas.keys()) {
                let Some(default) = pragmas::default(name) else { continue };
                self.run_own(
                    &pragmas::assignment(name, state.pragmas.get(name).copied().unwrap_or(default)),
                    &[],
                )?;
            }
            self.settings.clone_from(&state.pragmas);
            self.plans.clear();
        }
        Ok(())
    }

    /// Notes in `state` what a request did to the connection.
    pub fn record(&mut self, state: &mut SessionState) -> Result<(), Error> {
        state.counters = self.hooks().counters(self.handle());
        state.own_commits = self.file().own_commits;
        let mut touched = self.hooks().policy.touched_settings.take();
        // This one goes off by itself at the end of a transaction.
        touched.extend(Some("defer_foreign_keys").filter(|name| self.settings.contains_key(*name)));
        for name in touched {
            let value = self.run_own(&pragmas::query(name), &[])?.first().and_then(|row| row[0].as_integer());
            match value.filter(|value| Some(*value) != pragmas::default(name)) {
                Some(value) => self.settings.insert(name.to_owned(), value),
                None => self.settings.remove(name),
            };
            state.pragmas.clone_from(&self.settings);
        }
        self.record_temp_objects(state);
        self.count_memory();
        Ok(())
    }

    /// Notes whether there are temporary objects that a rollback would leave, which shows only between transactions.
    pub fn record_temp_objects(&self, state: &mut SessionState) {
        if self.hooks().policy.touched_temp.get() && self.handle().is_autocommit() {
            // The question itself is no transaction of the user's, and must not show in the report.
            let report = self.file().report;
            let objects = self.run_own("SELECT 1 FROM temp.sqlite_schema LIMIT 1", &[]);
            self.end_statement();
            self.file().report = report;
            state.has_temp_objects = !objects.is_ok_and(|objects| objects.is_empty());
        }
    }

    /// Rolls back any transaction, without waiting. False if the connection is unusable afterwards.
    pub fn roll_back(&mut self) -> bool {
        fiber::run_cancelled(&self.budget, || {
            if !self.handle().is_autocommit() {
                // A failure leaves SQLite to drop its cache, which is as good.
                _ = self.run_own("ROLLBACK", &[]);
            }
            self.end_statement();
            self.handle().is_autocommit() && self.file().is_unlocked()
        })
    }

    /// Readies the connection to wait for another stream. False if no other may have it.
    pub fn retire(&mut self) -> bool {
        let bytes_max = match (self.follows_large_commit && self.file().made_large_commit, self.is_in_demand)
        {
            (true, _) => STEADY_PAGE_CACHE_BYTES_MAX,
            (false, true) => BUSY_PAGE_CACHE_BYTES_MAX,
            (false, false) => IDLE_PAGE_CACHE_BYTES_MAX,
        };
        if self.handle().page_cache_bytes() > bytes_max {
            self.handle().empty_page_cache();
        }
        self.count_memory();
        !self.hooks().policy.touched_temp.get() && self.handle().is_autocommit() && self.file().is_unlocked()
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let parts = (mem::take(&mut self.cached), self.handle.take());
        fiber::run_cancelled(&self.budget, || drop(parts));
    }
}

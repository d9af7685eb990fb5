//! A connection's prepared statements.
//!
//! SQLite builds the settings and the schema into a program, and doesn't always notice when they change: a PRAGMA acts
//! even if it is never run, `defer_foreign_keys` goes off by itself, and a program that reads no table never checks the
//! schema. So whatever may change either one forgets every program.

use std::collections::BTreeSet;

use tidewell_hrana::{Error, Stmt, Value};
use tidewell_sql_text::optimizers::{self, Reach};
use tidewell_sql_text::{self as sql, Kind, pragmas};
use tidewell_sqlite::{SqliteError, Statement};

use super::Connection;
use super::lookups::Lookups;
use crate::policy::{READ_COLUMNS_MAX, Write, digest_of_name};
use crate::prefetch::Routes;

const CACHED_STATEMENTS_MAX: usize = 32;
const CACHED_SQL_BYTES_MAX: usize = 4096;
/// One longer statement is kept too, if it has parameters. An insert of many rows takes as long to prepare as to run.
const LONG_SQL_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Programs {
    /// The most recently used is last.
    cached: Vec<Prepared>,
    may_have_long: bool,
    /// They were made under `PRAGMA defer_foreign_keys`.
    defer_keys: bool,
    /// A rollback would take the schema back.
    schema_is_uncommitted: bool,
    /// Absent until it is asked for.
    optimizers: Option<Reach>,
}

/// What a change sets off.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effects {
    None,
    Triggers,
    TriggersAndActions,
}

pub struct Prepared {
    pub statement: Statement,
    pub kind: Kind,
    pub checks_integrity: bool,
    pub matches_patterns: bool,
    pub stores: bool,
    /// Absent until it has been run on a cold database.
    lookups: Option<Box<Lookups>>,
    /// The text as the client sent it, if the statement is worth keeping.
    key: Option<Box<str>>,
}

impl Prepared {
    /// The first call prepares `text`, which is its own, a second time, and lists its program.
    pub fn routes(&mut self, connection: &Connection, text: &str, stmt: &Stmt) -> Routes {
        self.lookups.get_or_insert_with(|| Lookups::of(connection, text).into()).routes(stmt)
    }

    pub fn whole_trees(&self) -> Vec<(u32, bool)> {
        self.lookups.as_ref().map(|lookups| lookups.whole_trees.clone()).unwrap_or_default()
    }

    pub fn is_plain_insert(&self) -> bool {
        self.lookups.as_ref().is_some_and(|lookups| lookups.is_plain_insert)
    }

    fn is_long(&self) -> bool {
        self.key.as_ref().is_some_and(|key| key.len() > CACHED_SQL_BYTES_MAX)
    }

    pub fn is_one_row(&self) -> bool {
        self.lookups.as_ref().is_some_and(|lookups| lookups.is_one_row)
    }
}

impl Connection {
    pub fn forget_programs(&mut self) {
        self.programs.cached.clear();
        self.programs.optimizers = None;
        self.plans.clear();
    }

    pub fn allow(&mut self, effects: Effects) {
        self.forget_programs();
        self.handle()
            .set_flag(tidewell_sqlite::sys::SQLITE_DBCONFIG_ENABLE_TRIGGER, effects != Effects::None);
        self.handle().run_actions(effects == Effects::TriggersAndActions);
    }

    pub(super) fn forget_long_program(&mut self) {
        if std::mem::take(&mut self.programs.may_have_long) {
            self.programs.cached.retain(|prepared| !prepared.is_long());
        }
    }

    /// How a statement that names none of the [`optimizers`] could use one. It may read the schema's table.
    pub fn optimizers(&mut self) -> Result<Reach, Error> {
        if let Some(known) = self.programs.optimizers {
            return Ok(known);
        }
        let mut definitions =
            "SELECT type, lower(name), sql FROM main.sqlite_schema WHERE rootpage = 0".to_owned();
        if self.hooks().policy.touched_temp.get() {
            definitions +=
                " UNION ALL SELECT type, lower(name), sql FROM temp.sqlite_schema WHERE rootpage = 0";
        }
        let (mut is_named, mut views, mut options) = (false, BTreeSet::new(), BTreeSet::new());
        self.for_each_row(&definitions, &[], |row| {
            let [kind, name, sql] = [0, 1, 2].map(|at| row[at].as_text().unwrap_or_default());
            is_named |= optimizers::are_named_in(sql);
            match kind {
                "view" => _ = views.insert(name.to_owned()),
                "table" => options.extend(optimizers::options(sql)),
                _ => {}
            }
            Ok(())
        })?;
        Ok(*self.programs.optimizers.insert(match (is_named, !views.is_disjoint(&options)) {
            (false, _) => Reach::None,
            (true, false) => Reach::Shown,
            (true, true) => Reach::Hidden,
        }))
    }

    /// SQLite does so when a change to it is rolled back.
    pub(super) fn may_have_dropped_schema(&self) -> bool {
        self.programs.schema_is_uncommitted && self.handle().is_autocommit()
    }

    /// Due before each of a stream's statements, once it has begun.
    pub fn expect(&mut self, kind: Kind) {
        let (is_autocommit, defer_keys) = (self.handle().is_autocommit(), self.handle().defers_keys());
        let has_new_setting = self.hooks().policy.has_new_setting.take();
        let Programs { schema_is_uncommitted, .. } = self.programs;
        let may_be_undone = schema_is_uncommitted && (is_autocommit || kind == Kind::Savepoint);
        if has_new_setting
            || defer_keys != self.programs.defer_keys
            || kind.may_change_schema()
            || may_be_undone
        {
            self.forget_programs();
        }
        self.programs.defer_keys = defer_keys;
        self.programs.schema_is_uncommitted =
            kind.may_change_schema() || schema_is_uncommitted && !is_autocommit;
    }

    /// The kind of a statement that is ready to run.
    pub fn cached_kind(&self, key: &str) -> Option<Kind> {
        self.cached_index(key).map(|index| self.programs.cached[index].kind)
    }

    fn cached_index(&self, key: &str) -> Option<usize> {
        self.programs.cached.iter().rposition(|prepared| prepared.key.as_deref() == Some(key))
    }

    pub fn take_cached(&mut self, key: &str) -> Option<Prepared> {
        self.cached_index(key).map(|index| self.programs.cached.remove(index))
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
        Ok(self.examine(text)?.0)
    }

    /// Whether the statement in `text` may read a column, through triggers and actions too.
    pub fn may_read(&self, text: &str, table: &str, column: &str) -> Result<bool, Error> {
        self.hooks().policy.read.replace(Some(BTreeSet::new()));
        let examined = self.examine(text);
        let read = self.hooks().policy.read.take().unwrap_or_default();
        examined?;
        Ok(read.len() == READ_COLUMNS_MAX || read.contains(&(digest_of_name(table), digest_of_name(column))))
    }

    /// What [`writes_of`](Self::writes_of) gives, with the statement's program.
    pub fn examine(&self, text: &str) -> Result<(Vec<Write>, Statement), Error> {
        let (sql, written) = (sql::only_statement(text)?, &self.hooks().policy.written);
        written.replace(Some(Ok(Vec::new())));
        let prepared = self.aside(|| Statement::prepare(self.handle(), sql));
        let written = written.take().unwrap_or(Ok(Vec::new()));
        written.and_then(|written| Ok((written, prepared?))).map_err(|error| self.explain(error))
    }

    /// Whether the program for `sql` has such an instruction, going by its name and first two operands.
    pub fn has_instruction(
        &self,
        sql: &str,
        is_such: impl Fn(&str, [i64; 2]) -> bool,
    ) -> Result<bool, Error> {
        let found = self.aside(|| {
            let mut program = Statement::prepare(self.handle(), &format!("EXPLAIN {sql}"))?;
            while program.step()? {
                let (row, _) = program.row(usize::MAX).ok_or_else(SqliteError::out_of_memory)?;
                if let [_, Value::Text(name), Value::Integer(first), Value::Integer(second), ..] = &row[..]
                    && is_such(name, [*first, *second])
                {
                    return Ok(true);
                }
            }
            Ok(false)
        });
        found.map_err(|error| self.explain(error))
    }

    /// The statement with the format that suits its table's rows, if it creates a vector index that could have clusters.
    /// SQLite must have accepted it. Nothing is read unless `may_read` allows it.
    pub fn fit_vector_index(
        &self,
        sql: &str,
        may_read: impl FnOnce() -> Result<bool, Error>,
    ) -> Result<Option<String>, Error> {
        match crate::vector::fitting(self.handle(), sql) {
            Some(fit) if may_read()? => self.aside(fit).map_err(|error| self.explain(error)),
            _ => Ok(None),
        }
    }

    /// Prepares `sql`, the one statement within `key`.
    pub fn prepare(&mut self, key: &str, sql: &str, kind: Kind) -> Result<Prepared, SqliteError> {
        if kind.may_change_schema() {
            self.forget_source();
        }
        let sql = &*crate::vector::complete(self.handle(), sql)?;
        let policy = &self.hooks().policy;
        policy.echo.set(None);
        policy.matches_patterns.set(false);
        policy.checks_integrity.set(false);
        policy.stores.set(false);
        let is_own_begin = matches!(kind, Kind::BeginReadOnly | Kind::BeginConcurrent);
        let prepare = || Statement::prepare(self.handle(), if is_own_begin { "BEGIN" } else { sql });
        // A virtual table runs statements of its own when a connection first uses it.
        let mut statement =
            if matches!(kind, Kind::Pragma { .. }) { prepare() } else { self.aside(prepare) }?;
        let asks_version = matches!(kind, Kind::Pragma { .. }) && pragmas::is_data_version(sql);
        let echo = policy.echo.take().or(asks_version.then_some("data_version"));
        if let Some(name) = echo {
            statement = Statement::prepare(self.handle(), &pragmas::query(name))?;
        }
        // A PRAGMA acts while it is prepared, and the others are not run twice.
        let is_reusable =
            !matches!(kind, Kind::Pragma { .. } | Kind::Vacuum | Kind::Other) && !statement.is_explain();
        let bytes_max =
            if statement.parameter_count() > 0 { LONG_SQL_BYTES_MAX } else { CACHED_SQL_BYTES_MAX };
        let key = (is_reusable && key.len() <= bytes_max).then(|| key.into());
        Ok(Prepared {
            statement,
            kind,
            checks_integrity: policy.checks_integrity.get(),
            matches_patterns: policy.matches_patterns.get(),
            stores: policy.stores.get(),
            lookups: None,
            key,
        })
    }

    /// Ends a statement's run, and keeps it for the next.
    pub fn put_back(&mut self, mut prepared: Prepared) {
        prepared.statement.reset();
        if prepared.is_long() {
            self.forget_long_program();
            self.programs.may_have_long = true;
        }
        if prepared.key.is_some() {
            if self.programs.cached.len() == CACHED_STATEMENTS_MAX {
                self.programs.cached.remove(0);
            }
            self.programs.cached.push(prepared);
        }
    }
}

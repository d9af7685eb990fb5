//! The engine's own statements, which run on a stream's connection and must not show in its answers.

use tidewell_hrana::{Error, Value, code};
use tidewell_sql_text::{self as sql, Counters};
use tidewell_sqlite::{Charge, Held, SqliteError, Statement, sys};

use super::Connection;
use crate::policy::Mode;

/// What merely running a statement can change, even one that fails or only reads.
#[derive(Clone, Copy)]
pub struct Traces {
    counters: Counters,
    defers_keys: bool,
}

fn text_bytes(row: &[Value]) -> usize {
    row.iter().filter_map(Value::as_text).map(str::len).sum()
}

impl Connection {
    /// Due before the engine allocates so much for a note of its own.
    pub fn hold(&self, bytes: usize) -> Result<Held, Error> {
        let held = Held::take(&self.file().budget, bytes);
        held.map_err(|error| self.explain(error))
    }

    pub fn traces(&self) -> Traces {
        Traces { counters: self.handle().counters(), defers_keys: self.handle().defers_keys() }
    }

    pub fn restore(&self, Traces { counters, defers_keys }: Traces) {
        self.handle().set_counters(counters);
        if defers_keys {
            self.handle().defer_keys();
        }
    }

    /// Runs `work`, which the stream didn't ask for, and leaves no trace of it. It fails if the transaction is gone
    /// afterwards: SQLite rolls back when memory runs out, even for a read whose failure nobody minds.
    pub fn aside<T>(&self, work: impl FnOnce() -> Result<T, SqliteError>) -> Result<T, SqliteError> {
        let (traces, was_in_transaction) = (self.traces(), !self.handle().is_autocommit());
        let outcome = work();
        if was_in_transaction && self.handle().is_autocommit() {
            self.handle().set_counters(traces.counters);
            let explains = |error: &SqliteError| {
                [sys::SQLITE_FULL, sys::SQLITE_INTERRUPT, sys::SQLITE_IOERR].contains(&error.primary_code())
            };
            return Err(outcome.err().filter(explains).unwrap_or_else(SqliteError::out_of_memory));
        }
        self.restore(traces);
        outcome
    }

    /// Runs one of the engine's own statements [aside](Self::aside), past the authorizer.
    pub fn run_own(&self, sql: &str, args: &[Value]) -> Result<Vec<Vec<Value>>, Error> {
        let (mut rows, mut bytes, mut memory) = (Vec::new(), 0, Charge::default());
        self.for_each_row(sql, args, |row| {
            bytes += size_of_val(&row) + size_of_val(&row[..]) + text_bytes(&row);
            memory.set(bytes)?;
            rows.push(row);
            Ok(())
        })?;
        Ok(rows)
    }

    /// The same, for more rows than are worth holding.
    pub fn for_each_row(
        &self,
        sql: &str,
        args: &[Value],
        each: impl FnMut(Vec<Value>) -> Result<(), SqliteError>,
    ) -> Result<(), Error> {
        self.aside(|| self.run_trusted(sql, args, each)).map_err(|error| self.explain(error))
    }

    /// Runs one that is meant to end the transaction, or to change a setting.
    pub fn command(&self, sql: &str) -> Result<(), Error> {
        self.run_trusted(sql, &[], |_| Ok(())).map_err(|error| self.explain(error))
    }

    fn run_trusted(
        &self,
        sql: &str,
        args: &[Value],
        mut each: impl FnMut(Vec<Value>) -> Result<(), SqliteError>,
    ) -> Result<(), SqliteError> {
        let mode = self.hooks().policy.mode.replace(Mode::Trusted);
        scopeguard::defer!(self.hooks().policy.mode.set(mode));
        let mut statement = Statement::prepare(self.handle(), sql)?;
        args.iter().enumerate().try_for_each(|(index, arg)| statement.bind(index, arg))?;
        while statement.step()? {
            each(statement.row(usize::MAX).ok_or_else(SqliteError::out_of_memory)?.0)?;
        }
        Ok(())
    }

    /// FTS5 notices other connections' commits when it is queried, but not when its integrity is checked, and then
    /// reports damage that isn't there.
    pub fn refresh_text_indexes(&self) -> Result<(), Error> {
        for table in self.run_own(
            "SELECT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0 AND instr(lower(sql), 'fts5')",
            &[],
        )? {
            let name = sql::quoted(table[0].as_text().unwrap_or_default());
            // Real damage is for the check itself to report.
            if let Err(error) = self.run_own(&format!("SELECT 1 FROM main.{name} WHERE rowid = 0"), &[])
                && [code::SQLITE_NOMEM, code::SQLITE_FULL, code::SQLITE_INTERRUPT]
                    .contains(&error.code.as_str())
            {
                return Err(error);
            }
        }
        self.file().check()
    }
}

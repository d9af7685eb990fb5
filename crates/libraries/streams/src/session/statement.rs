//! Running and describing one statement.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use tidewell_budget::fiber;
use tidewell_core::activity::Cost;
use tidewell_engine::{Access, Counts, Report, WriteLock, is_hosts};
use tidewell_hrana::{DescribeResult, Dialect, Error, Remains, Standing, Stmt, StmtResult, Verb, code};
use tidewell_sql_text::{self as sql, Kind, no_statement, only_statement};

use super::CANCELLED;
use super::replay::Setback;
use super::request::Request;
use super::standing::Failed;
use crate::cursor::Cursor;

/// Failures on which SQLite may roll back a whole transaction, though no rule of SQL's says so.
pub(super) const LIMIT_CODES: [&str; 6] = [
    code::SQLITE_NOMEM,
    code::SQLITE_FULL,
    code::SQLITE_INTERRUPT,
    code::RESPONSE_TOO_LARGE,
    "SQLITE_IOERR",
    "SQLITE_CORRUPT",
];

impl Request<'_> {
    /// Runs `text` with `stmt`'s arguments.
    pub fn run(
        &mut self,
        text: &str,
        stmt: &Stmt,
        cursor: Option<&mut Cursor<'_>>,
    ) -> Result<StmtResult, Error> {
        let began = Instant::now();
        let (lookout, cpu_before) = (self.stream.lookout.clone(), fiber::cpu_time_at(began));
        let watch = &lookout.watch;
        self.stream.tracker.begin(text, began);
        if self.stream.has_live_transaction() && self.take_cancellation() {
            self.stream.abort(CANCELLED);
        }
        // A `BEGIN` may come before it.
        let opens_request = self.index + self.step <= 1;
        let query = self.stream.database.follower().begin_query(text, stmt, opens_request);
        let was_open = self.stream.has_live_transaction();
        let mut result = self.run_unwatched(text, stmt, cursor, began);
        if let (Some(query), Ok(result)) = (&query, &result) {
            self.stream.database.follower().end_query(query, &result.rows);
        }
        if self.take_cancellation() && self.stream.has_live_transaction() {
            self.stream.abort(CANCELLED);
        }
        self.note_outcome((text, stmt), was_open, &result);
        let (Counts { rows_read, rows_written, .. }, ended) =
            (std::mem::take(&mut self.rows), Instant::now());
        if let Ok(result) = &mut result {
            (result.rows_read, result.rows_written) = (rows_read, rows_written);
            result.query_duration_ms = (ended - began).as_nanos() as u64 as f64 / 1e6;
        }
        watch.holds_lock.store(self.stream.holds_write_lock(), Relaxed);
        let cpu_us = fiber::cpu_time_at(ended).saturating_sub(cpu_before).as_micros() as u64;
        let failures = result.is_err().into();
        self.stream.uncounted += Counts { requests: 0, rows_read, rows_written, failures };
        self.stream
            .tracker
            .end(ended, Cost { calls: 1, failures, cpu_us, rows_read, rows_written, ..Cost::default() });
        result
    }

    /// A second run of the request would undo the cancellation, so it no longer gives way.
    fn take_cancellation(&mut self) -> bool {
        let is_cancelled = self.stream.lookout.watch.take_cancellation();
        self.held_up.take_if(|_| is_cancelled);
        is_cancelled
    }

    fn run_unwatched(
        &mut self,
        text: &str,
        stmt: &Stmt,
        cursor: Option<&mut Cursor<'_>>,
        began: Instant,
    ) -> Result<StmtResult, Error> {
        let early_lock = self.early_lock.take();
        // The `COMMIT` of an aborted transaction doesn't run, and its client must learn that nothing was stored.
        if self.stream.machine.standing != Standing::Aborted || sql::verb(text) != Verb::Commit {
            self.check_temp_objects()?;
        }
        // This also stops the rest of a cancelled request, which must not end the transaction that was aborted.
        fiber::share_thread_at(began)?;
        let machine = self.stream.machine;
        if let Some(answer) = self.rule_on(text, stmt) {
            return answer;
        }
        let before = self.stream.stream_state();
        let noted = self
            .check_budget(text, began)
            .and_then(|()| self.note_start(text, machine))
            .map_err(Failed::from);
        match noted.and_then(|()| self.run_admitted(text, stmt, cursor, early_lock)) {
            Err(failed) if self.must_run_again => Err(failed.error),
            Err(failed) => self.fail(text, before, failed),
            Ok(result) => {
                self.succeed(text, before);
                Ok(result)
            }
        }
    }

    fn run_admitted(
        &mut self,
        text: &str,
        stmt: &Stmt,
        cursor: Option<&mut Cursor<'_>>,
        early_lock: Option<Result<Box<dyn WriteLock>, Error>>,
    ) -> Result<StmtResult, Failed> {
        self.check_mark(text)?;
        self.check_setting(text)?;
        // The driver asks for the rows of just those statements that it has had described.
        if self.stream.manner.dialect == Dialect::Libsql && stmt.want_rows == Some(false) {
            sql::check_reprinted(text)?;
        }
        let access = if self.stream.is_readonly_transaction { Access::ReadOnly } else { self.access };
        let is_concurrent = access != Access::ReadOnly && self.stream.takes_for_concurrent(text, self.work);
        let text = if is_concurrent { "BEGIN CONCURRENT" } else { text };
        // Writers queue without a connection, so that they all use the same warm one in turn.
        let locks_first =
            || self.stream.connection.is_none() && access == Access::ReadWrite && Kind::of(text).needs_lock();
        let lock = match early_lock {
            None if locks_first() => {
                Some(fiber::block_on(self.stream.lookout.watch.lock(self.stream.database.storage().lock()))??)
            }
            lock => lock.transpose()?,
        };
        self.stream.connect(lock.is_some())?;
        let connection = self.stream.connection.as_mut().expect("it has just connected");
        let kind = connection.cached_kind(text).map_or_else(|| only_statement(text).map(Kind::of), Ok)?;
        if let Some(lock) = lock {
            connection.file().lend_write_lock(lock);
        }
        let (before, was_writing) = (connection.file().report, connection.handle().is_writing());
        connection.file().access = access;
        connection.file().next_snapshot = self.pinned.clone();

        let result = match self.run_giving_way((text, kind, stmt), cursor) {
            Ok(result) => result,
            Err(Setback::Refused(error)) => Err(error),
            Err(Setback::Lost(error)) => {
                // As in SQLite, a COMMIT that is busy leaves its transaction for the client to roll back.
                let is_ended = kind == Kind::Commit && error.code != code::SQLITE_BUSY;
                let remains = if is_ended { Remains::Undone { is_heeded: true } } else { Remains::Lost };
                return Err(Failed { error, remains });
            }
        };
        let connection = self.stream.connection.as_mut().expect("it has kept its connection");
        connection.end_statement();

        let is_autocommit = connection.handle().is_autocommit();
        // When a `RELEASE` fails to commit, SQLite undoes every write and yet leaves autocommit off.
        let has_lost_writes = result.is_err() && was_writing && !connection.handle().is_writing();
        let host_failed = connection.file().failure.is_some();
        let Report { commits, seen, .. } = connection.file().report;
        if kind == Kind::BeginConcurrent && access != Access::ReadOnly {
            // It shows nothing, so its answer needn't wait for the commits that are under way.
            let report = &mut connection.file().report;
            (report.seen, report.position) = (before.seen, before.position);
        }
        if commits > before.commits {
            self.mark_commit(seen);
        }
        let has_written = kind.may_write() || was_writing && kind != Kind::Rollback;
        if result.is_ok() && is_autocommit && has_written && self.stream.has_touched_temp() {
            self.changed_temp_at = Some(self.index);
        }
        self.stream.is_readonly_transaction &= !is_autocommit;
        self.stream.is_readonly_transaction |= kind == Kind::BeginReadOnly && result.is_ok();
        // The end of the request is too late for this if it has begun another transaction by then.
        if matches!(kind, Kind::Other | Kind::Commit | Kind::Savepoint)
            && let Some(connection) = &self.stream.connection
        {
            connection.record_temp_objects(&mut self.stream.state);
        }
        result.map_err(|error| {
            let is_own_doing = kind == Kind::Commit || error.code == code::SQLITE_CONSTRAINT && !host_failed;
            let remains = match is_autocommit {
                true if is_own_doing => Remains::Undone { is_heeded: self.is_heeded() },
                true => Remains::Lost,
                // Otherwise the rest of the transaction would commit without this part.
                false if has_lost_writes => Remains::Lost,
                false if host_failed && !LIMIT_CODES.contains(&error.code.as_str()) => Remains::Lost,
                false => Remains::Whole,
            };
            Failed { error, remains }
        })
    }

    /// Describes the first statement in `text`.
    pub fn describe(&mut self, text: &str) -> Result<DescribeResult, Error> {
        self.check_temp_objects()?;
        fiber::share_thread()?;
        let sql = sql::statements(text).next().ok_or_else(no_statement)?;
        let kind = Kind::of(sql);
        if self.stream.machine.standing == Standing::Aborted && !matches!(kind, Kind::Rollback | Kind::Commit)
        {
            return Err(self.stream.objection());
        }
        if self.stream.manner.dialect == Dialect::Libsql {
            sql::check_reprinting(text)?;
        }
        if kind == Kind::AlterColumn {
            return Ok(DescribeResult::default());
        }
        let was_in_transaction = !self.stream.connect(false)?.handle().is_autocommit();
        let described = self.stream.describe(sql, kind);
        if was_in_transaction
            && (!self.stream.has_live_transaction() || described.as_ref().is_err_and(is_hosts))
        {
            self.stream.abort("its schema could not be read");
        }
        let described = described?;
        self.room.take_for(&described.cols)?;
        let names = described.params.iter().flat_map(|param| &param.name).map(String::len);
        self.room.take(size_of_val(described.params.as_slice()) + names.sum::<usize>())?;
        Ok(described)
    }

    /// Without its temporary tables, a stream's statements could reach permanent ones of the same names.
    fn check_temp_objects(&self) -> Result<(), Error> {
        if self.stream.has_lost_temp_objects {
            return Err(Error::new(
                code::STREAM_EXPIRED,
                "this stream has lost its temporary objects; open a new one",
            ));
        }
        Ok(())
    }
}

//! Running and describing one statement, and what its failure does to the transaction.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use tidewell_core::activity::Cost;
use tidewell_hrana::{DescribeParam, DescribeResult, Error, Stmt, StmtResult, code};

use super::cursor::{CHUNK_BYTES, Cursor};
use super::replay::{Setback, stale};
use super::request::Request;
use super::room::{Room, too_large};
use super::transcript::Answer;
use super::{Access, CANCELLED, CommitMark, Report, alter, rebuild};
use crate::Database;
use crate::connection::{Connection, Prepared};
use crate::ffi::{SqliteError, fiber, sys};
use crate::rowids::{Draw, Lease, Numbering, Plan, Reserved};
use crate::sql::{self, Kind, Mode, no_statement, only_statement};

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
        let (lookout, cpu_before) = (self.stream.lookout.clone(), fiber::cpu_time_now());
        let watch = &lookout.watch;
        self.stream.tracker.begin(text);
        if self.stream.has_live_transaction() && watch.take_cancellation() {
            self.stream.abort(CANCELLED);
        }
        let mut result = self.run_unwatched(text, stmt, cursor);
        // The statements that were sent behind a BEGIN would otherwise commit one by one.
        let failed_to_begin = || result.is_err() && Kind::of(text).may_begin();
        if watch.take_cancellation() && (self.stream.has_live_transaction() || failed_to_begin()) {
            self.stream.abort(CANCELLED);
        }
        let scanned = watch.rows_scanned.swap(0, Relaxed);
        let (rows_read, rows_written) = result.as_mut().map_or((scanned, 0), |result| {
            result.rows_read = result.rows_read.max(scanned);
            (result.rows_read, result.rows_written)
        });
        watch.holds_lock.store(self.stream.holds_write_lock(), Relaxed);
        let cpu_us = fiber::cpu_time_now().saturating_sub(cpu_before).as_micros() as u64;
        let failures = result.is_err().into();
        self.stream.tracker.end(Cost {
            calls: 1,
            failures,
            cpu_us,
            rows_read,
            rows_written,
            ..Cost::default()
        });
        result
    }

    fn run_unwatched(
        &mut self,
        text: &str,
        stmt: &Stmt,
        cursor: Option<&mut Cursor<'_>>,
    ) -> Result<StmtResult, Error> {
        let early_lock = self.early_lock.take();
        self.check_temp_objects()?;
        // This also stops the rest of a cancelled request, which must not end the transaction that was aborted.
        fiber::share_thread()?;
        if let Some(reason) = &self.stream.aborted {
            let error = aborted_error(reason);
            let kind = Kind::of(only_statement(text)?);
            if matches!(kind, Kind::Rollback | Kind::Commit) {
                self.stream.aborted = None;
                self.stream.state.pragmas.remove("defer_foreign_keys");
            }
            return if kind == Kind::Rollback { Ok(StmtResult::default()) } else { Err(error) };
        }
        let started = Instant::now();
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
        let before = connection.file().report;
        let was_in_transaction = !connection.handle().is_autocommit();
        connection.file().access = access;

        let result = match self.run_until_done((text, kind, stmt), cursor) {
            Ok(result) => result,
            Err(Setback::Refused(error)) => Err(error),
            Err(Setback::Lost(error)) => {
                // As in SQLite, a COMMIT that is busy leaves its transaction for the client to roll back.
                if kind != Kind::Commit || error.code == code::SQLITE_BUSY || fiber::is_cancelled() {
                    self.stream.abort(&error.message);
                }
                return Err(error);
            }
        };
        let connection = self.stream.connection.as_mut().expect("it has kept its connection");
        connection.end_statement();

        let is_autocommit = connection.handle().is_autocommit();
        let host_failed = connection.file().failure.is_some();
        let Report { commits, seen, .. } = connection.file().report;
        if kind == Kind::BeginConcurrent && access != Access::ReadOnly {
            // It shows nothing, so its answer needn't wait for the commits that are under way.
            let report = &mut connection.file().report;
            (report.seen, report.position) = (before.seen, before.position);
        }
        if commits > before.commits {
            self.stream.commit_marks.push(CommitMark {
                request: self.index,
                step: self.step,
                position: seen,
            });
        }
        self.stream.is_readonly_transaction &= !is_autocommit;
        self.stream.is_readonly_transaction |= kind == Kind::BeginReadOnly && result.is_ok();
        // The end of the request is too late for this if it has begun another transaction by then.
        if matches!(kind, Kind::Other | Kind::Commit | Kind::Savepoint)
            && let Some(connection) = &self.stream.connection
        {
            connection.record_temp_objects(&mut self.stream.state);
        }
        match result {
            Ok(result) => {
                Ok(StmtResult { query_duration_ms: started.elapsed().as_secs_f64() * 1e3, ..result })
            }
            Err(error) => {
                // Otherwise the rest of the transaction would commit without this part, or statement by statement.
                let is_lost =
                    if LIMIT_CODES.contains(&error.code.as_str()) { is_autocommit } else { host_failed };
                // A failed COMMIT ends the transaction, unless the client will never hear of it.
                let was_ending =
                    is_autocommit && matches!(kind, Kind::Commit | Kind::Rollback) && !fiber::is_cancelled();
                if was_in_transaction && is_lost && !was_ending {
                    self.stream.abort(&error.message);
                }
                Err(error)
            }
        }
    }

    /// Describes the first statement in `text`.
    pub fn describe(&mut self, text: &str) -> Result<DescribeResult, Error> {
        self.check_temp_objects()?;
        fiber::share_thread()?;
        let sql = sql::statements(text).next().ok_or_else(no_statement)?;
        let kind = Kind::of(sql);
        if let Some(reason) =
            self.stream.aborted.as_ref().filter(|_| !matches!(kind, Kind::Rollback | Kind::Commit))
        {
            return Err(aborted_error(reason));
        }
        if kind == Kind::AlterColumn {
            return Ok(DescribeResult::default());
        }
        let connection = self.stream.connect(false)?;
        let was_in_transaction = !connection.handle().is_autocommit();
        connection.hooks().policy.mode.set(Mode::Describe);
        // It is prepared afresh, since a kept statement learns of a new schema only when it runs.
        let prepared = connection
            .begin_statement()
            .and_then(|()| connection.prepare(text, sql, kind).map_err(|error| connection.explain(error)));
        connection.hooks().policy.mode.set(Mode::User);
        connection.end_statement();
        if was_in_transaction && connection.handle().is_autocommit() {
            self.stream.abort("its schema could not be read");
        }
        let statement = prepared?.statement;
        let params: Vec<_> = (0..statement.parameter_count())
            .map(|index| DescribeParam { name: statement.parameter_name(index) })
            .collect();
        let cols = statement.columns();
        self.room.take_for(&cols)?;
        let names = params.iter().flat_map(|param| &param.name).map(String::len);
        self.room.take(size_of_val(params.as_slice()) + names.sum::<usize>())?;
        Ok(DescribeResult {
            params,
            cols,
            is_explain: statement.is_explain(),
            is_readonly: statement.is_readonly(),
        })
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

/// One try at a statement, on one snapshot.
pub(super) struct Run<'a, 'b> {
    pub connection: &'a mut Connection,
    pub database: &'a Database,
    pub lease: &'a mut Option<Lease>,
    pub room: &'a mut Room,
    pub cursor: Option<&'a mut Cursor<'b>>,
    /// Its request has no other statement.
    pub is_alone: bool,
    /// Present if the answer is for a transcript, or is to be compared with one.
    pub answer: Option<&'a mut Answer>,
    /// The rowids that it had before, if this is a replay. Its rows then go only to `answer`.
    pub replayed: Option<&'a Reserved>,
    /// The rowids that it has now.
    pub reserved: Reserved,
}

impl Run<'_, '_> {
    pub fn attempt(&mut self, text: &str, kind: Kind, stmt: &Stmt) -> Result<StmtResult, Error> {
        let (connection, rowids) = (&mut *self.connection, self.database.rowids());
        let may_add_rows = matches!(kind, Kind::Insert | Kind::UpdateOrDelete);
        let lease =
            (may_add_rows && rowids.is_used()).then(|| &*self.lease.get_or_insert_with(|| rowids.lease()));
        connection.begin_statement()?;
        let is_autocommit = connection.handle().is_autocommit();
        connection.plans.expect(kind, is_autocommit);
        let Some(lease) = lease else {
            if may_add_rows {
                rowids.note_unwatched(connection.file().snapshot().position());
            }
            return self.execute(text, kind, stmt);
        };

        let plan = Plan::of(connection, text, kind)?;
        if matches!(plan.numbering, Numbering::Natural) {
            connection.file().may_write_tentatively = false;
            if connection.file().is_tentative() {
                return Err(stale());
            }
        }
        if !Draw::begin(connection, rowids, lease, &plan, self.replayed)? {
            return Err(stale());
        }
        let sql = if let Numbering::Reserved { sql, .. } = &plan.numbering { sql } else { text };
        let result = self.execute(sql, kind, stmt);
        self.reserved = Draw::end(self.connection).ok_or_else(stale)?;
        result
    }

    fn execute(&mut self, text: &str, kind: Kind, stmt: &Stmt) -> Result<StmtResult, Error> {
        let (connection, keys_off) = (&mut *self.connection, self.database.keys_off());
        if kind == Kind::AlterColumn {
            connection.forget_source();
            let altered = alter::alter_column(connection, only_statement(text)?);
            return connection.file().check().and(altered).map(|()| StmtResult::default());
        }
        let mut prepared = connection.prepared(text, kind)?;
        let was_autocommit = connection.handle().is_autocommit();
        let has_keys = matches!(kind, Kind::Query | Kind::Insert | Kind::UpdateOrDelete);
        if has_keys && connection.file().expects_misses() {
            let routes = prepared.routes(connection, text, stmt);
            // Even listing a program makes SQLite roll back if memory runs out.
            if connection.handle().is_autocommit() != was_autocommit {
                let (extended_code, message) = (sys::SQLITE_NOMEM, "out of memory".to_owned());
                return Err(connection.explain(SqliteError { extended_code, message, has_offset: false }));
            }
            let mut file = connection.file();
            // Those who wait for a lock learn from its holder's watch that they should scout.
            file.needs_no_scout = self.is_alone && prepared.is_one_row() && !file.holds_write_lock();
            file.routes = routes;
            file.read_ahead.expect_whole(prepared.whole_trees());
        }
        if prepared.matches_patterns {
            fiber::expect_patterns();
        }
        if prepared.checks_integrity {
            connection.refresh_text_indexes()?;
            connection.file().reads_everything = true;
        }
        let ignores_keys = rebuild::before(connection, keys_off, kind, text)?;
        if ignores_keys {
            connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_FKEY, false);
        }
        connection.hooks().policy.mode.set(if kind == Kind::Vacuum { Mode::Vacuum } else { Mode::User });
        let result = sql::bind(&mut prepared.statement, stmt)
            .and_then(|()| self.step(&mut prepared, stmt.want_rows != Some(false)));
        self.connection.hooks().policy.mode.set(Mode::User);
        if ignores_keys {
            self.connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_FKEY, true);
        }
        let (steps, has_sorted) = prepared.statement.take_steps();
        if let Some(lookout) = &self.connection.file().lookout {
            // A loop's first row takes no step, and sorted rows take a second one.
            let again =
                result.as_ref().ok().filter(|_| has_sorted).map_or(0, |it| it.rows_read.saturating_sub(1));
            lookout.watch.rows_scanned.store((steps + u64::from(steps > 0)).saturating_sub(again), Relaxed);
        }
        self.connection.put_back(prepared);
        if result.is_ok() {
            rebuild::after(self.connection, keys_off, kind, text, was_autocommit)?;
        }
        result
    }

    /// Steps to the end, since only then is it known that an autocommit write has committed.
    fn step(
        &mut self,
        Prepared { statement, kind, .. }: &mut Prepared,
        want_rows: bool,
    ) -> Result<StmtResult, Error> {
        let connection = &*self.connection;
        let handle = connection.handle();
        let counts_changes = matches!(kind, Kind::Insert | Kind::UpdateOrDelete);
        let total_before = handle.total_changes();
        let first = statement.step();
        if counts_changes {
            connection.hooks().note_counted();
        }
        let mut has_row = connection.stepped(first)?;
        // A change of schema makes SQLite prepare the statement again in its first step.
        let mut result = StmtResult { cols: statement.columns(), ..StmtResult::default() };
        // A client takes a write's first row for its success, so a write's rows wait for its end.
        let mut cursor = self.cursor.as_deref_mut().filter(|_| statement.is_readonly());
        let mut fits = self.room.take_for(&result.cols);
        self.answer.iter_mut().for_each(|answer| answer.add_cols(&result.cols));
        while has_row && fits.is_ok() {
            result.rows_read += 1;
            if want_rows {
                fits =
                    statement.row(self.room.free_bytes()).ok_or_else(too_large).and_then(|(row, bytes)| {
                        self.answer.iter_mut().for_each(|answer| answer.add_row(&row));
                        if self.replayed.is_some() {
                            return Ok(());
                        }
                        self.room.take(bytes).map(|()| result.rows.push(row))
                    });
                if fits.is_err() || self.answer.as_ref().is_some_and(|it| it.cut_at == Some(it.rows)) {
                    break;
                }
                if let Some(cursor) = cursor.as_mut().filter(|_| self.room.used_bytes() >= CHUNK_BYTES) {
                    let seen = connection.file().report.seen;
                    cursor.send_rows(&mut result, self.room.hand_over(), seen)?;
                }
            }
            has_row = connection.stepped(statement.step())?;
        }
        if let Err(error) = fits {
            if statement.is_readonly() {
                return Err(error);
            }
            if has_row {
                // Merely resetting a write would commit it.
                handle.interrupt();
                while statement.step().is_ok_and(|has_row| has_row) {}
                return Err(error);
            }
            // The write is done, and must not be reported as failed.
            result.cols.clear();
        }
        result.rows_written = (handle.total_changes() - total_before) as u64;
        result.affected_row_count = if counts_changes { handle.changes() as u64 } else { 0 };
        result.last_insert_rowid = (*kind == Kind::Insert).then(|| handle.last_insert_rowid());
        Ok(result)
    }
}

fn aborted_error(reason: &str) -> Error {
    let message =
        format!("the server rolled this transaction back ({reason}); send ROLLBACK, and run it again");
    Error::new(code::TRANSACTION_ABORTED, message)
}

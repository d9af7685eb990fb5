//! One try at a statement: preparing it, stepping it and gathering its answer.

use std::sync::Arc;

use tidewell_budget::fiber;
use tidewell_claims::Ticket;
use tidewell_engine::{Connection, Counts, Draw, Mode, Numbering, Plan, Prepared, Reserved, stale};
use tidewell_hrana::{Col, DescribeParam, DescribeResult, Error, Stmt, StmtResult};
use tidewell_schema_changes::{alter, drops, migrations, schema};
use tidewell_sql_text::{Counters, Kind, only_statement};
use tidewell_sqlite::{SqliteError, sys};

use super::{Database, forgotten};
use crate::cursor::{CHUNK_BYTES, Cursor};
use crate::room::{Room, too_large};
use crate::transcript::Answer;

/// One try at a statement, on one snapshot.
pub(super) struct Run<'a, 'b> {
    pub connection: &'a mut Connection,
    pub database: &'a Database,
    pub ticket: Option<&'a Arc<Ticket>>,
    pub room: &'a mut Room,
    pub cursor: Option<&'a mut Cursor<'b>>,
    /// Its request has no other statement.
    pub is_alone: bool,
    /// Its stream has itself turned foreign keys on.
    pub wants_keys: bool,
    /// Present if the answer is for a transcript, or is to be compared with one.
    pub answer: Option<&'a mut Answer>,
    /// The rowids that it had before, if this is a replay. Its rows then go only to `answer`.
    pub replayed: Option<&'a Reserved>,
    /// The rowids that it has now.
    pub reserved: Reserved,
    /// Its cursor has sent rows, so there can be no other try.
    pub has_sent_rows: bool,
    /// The rows that it has read and written, even if it has failed.
    pub rows: Counts,
}

impl Run<'_, '_> {
    pub fn attempt(&mut self, text: &str, kind: Kind, stmt: &Stmt) -> Result<StmtResult, Error> {
        self.connection.begin_statement()?;
        self.connection.expect(kind);
        drops::begin(self.connection);
        if kind.may_write() {
            forgotten::guard(
                self.connection,
                !self.wants_keys && self.database.storage().client_has_keys_off(),
            );
        }
        let mut result = self.number_rows(text, kind, stmt);
        if let Err(error) = &result
            && migrations::copies_no_row(self.connection, text, error)?
        {
            let allowed_strings = self.connection.handle().allow_strings(true);
            result = self.number_rows(text, kind, stmt);
            self.connection.handle().allow_strings(allowed_strings);
            self.connection.forget_programs();
        }
        result.map_err(forgotten::explain)
    }

    /// Executes it, with reserved rowids if it has a ticket.
    fn number_rows(&mut self, text: &str, kind: Kind, stmt: &Stmt) -> Result<StmtResult, Error> {
        let Some(ticket) = self.ticket.filter(|_| kind == Kind::Insert) else {
            return self.execute(text, kind, stmt);
        };
        let connection = &mut *self.connection;
        let plan = Plan::of(connection, text, kind)?;
        if matches!(plan.numbering, Numbering::Natural) {
            connection.file().may_write_tentatively = false;
            if connection.file().is_tentative() {
                return Err(stale());
            }
        }
        let sql = Draw::begin(connection, ticket, (text, &plan), self.replayed)?;
        let result = self.execute(sql, kind, stmt);
        self.reserved = Draw::end(self.connection).ok_or_else(stale)?;
        result
    }

    fn execute(&mut self, text: &str, kind: Kind, stmt: &Stmt) -> Result<StmtResult, Error> {
        let (connection, database) = (&mut *self.connection, self.database);
        if matches!(kind, Kind::Other | Kind::AlterColumn)
            && let Some(call) = tidewell_sql_text::too_new(text, connection.file().cluster_version())
        {
            return Err(tidewell_sqlite::refusal(call.to_string()).into());
        }
        let had_added = !connection.file().adds_nothing && connection.handle().is_writing();
        connection.file().adds_nothing = false;
        let was_autocommit = connection.handle().is_autocommit();
        if kind == Kind::AlterColumn {
            return self
                .edit_schema(text, |connection| alter::alter_column(connection, only_statement(text)?));
        }
        let mut prepared = match connection.prepared(text, kind) {
            Err(error) if let Some(table) = schema::undroppable(text, &error) => {
                let remove = |connection: &Connection| schema::remove_virtual_table(connection, &table);
                return self.edit_schema(text, |connection| schema::as_one_statement(connection, remove));
            }
            prepared => prepared?,
        };
        if kind == Kind::Other
            && let Some(column) = alter::DoubtfulDefault::of(only_statement(text)?)
            && column.is_replicated(connection)?
        {
            let added = self.edit_schema(text, |connection| column.add(connection, prepared))?;
            forgotten::follow_schema(database, text);
            return Ok(added);
        }
        if kind == Kind::Other
            && let sql = only_statement(text)?
            && let Some(sql) =
                connection.fit_vector_index(sql, || schema::may_read_for_new_tree(connection, sql))?
        {
            prepared = connection.prepared(&sql, kind)?;
        }
        let adds_nothing =
            !had_added && tidewell_schema_changes::removals::adds_nothing(connection, &prepared, text, stmt)?;
        connection.file().adds_nothing = adds_nothing;
        let has_keys = matches!(kind, Kind::Query | Kind::Insert | Kind::UpdateOrDelete);
        if has_keys && connection.file().expects_misses() {
            let routes = connection.aside(|| Ok(prepared.routes(connection, text, stmt)));
            let routes = routes.map_err(|error| connection.explain(error))?;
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
        match kind {
            Kind::Other => migrations::keep_record(connection, text)?,
            Kind::Pragma { .. } => migrations::set_keys(connection, text)?,
            _ => {}
        }
        let effect = drops::before(connection, database, kind, text)?;
        if effect.ignores_keys {
            connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_FKEY, false);
        }
        connection.hooks().policy.mode.set(if kind == Kind::Vacuum { Mode::Vacuum } else { Mode::User });
        let written_before = connection.handle().rows_written();
        self.rows = Counts::default();
        let result = tidewell_sqlite::bind(&mut prepared.statement, stmt)
            .and_then(|()| self.step(&mut prepared, stmt.want_rows != Some(false)));
        self.connection.hooks().policy.mode.set(Mode::User);
        if effect.ignores_keys {
            self.connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_FKEY, true);
        }
        let (steps, has_sorted) = prepared.statement.take_steps();
        // A loop's first row takes no step, and sorted rows take a second one.
        let returned = self.rows.rows_read;
        let again = if has_sorted { returned.saturating_sub(1) } else { 0 };
        self.rows.rows_read = returned.max((steps + u64::from(steps > 0)).saturating_sub(again));
        self.connection.put_back(prepared);
        self.rows.rows_written =
            self.connection.handle().rows_written().wrapping_sub(written_before).max(0) as u64;
        if result.is_ok() {
            // SQLite rolls back when memory runs out in a virtual table's own read, which may then carry on.
            let may_end = matches!(kind, Kind::Commit | Kind::Rollback | Kind::Savepoint);
            if !was_autocommit && !may_end && self.connection.handle().is_autocommit() {
                return Err(self.connection.explain(SqliteError::out_of_memory()));
            }
            effect.take(self.connection, database, kind, text, was_autocommit);
            if kind == Kind::Other {
                forgotten::follow_schema(database, text);
            }
        }
        result
    }

    /// Carries out a change that SQLite can't make.
    fn edit_schema(
        &mut self,
        text: &str,
        edit: impl FnOnce(&mut Connection) -> Result<(), Error>,
    ) -> Result<StmtResult, Error> {
        let (connection, kind) = (&mut *self.connection, Kind::AlterColumn);
        connection.forget_source();
        let effect = drops::before(connection, self.database, kind, text)?;
        let edited = edit(connection);
        connection.file().check().and(edited)?;
        effect.take(connection, self.database, kind, text, connection.handle().is_autocommit());
        Ok(StmtResult::default())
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
        let has_journal = connection.hooks().draw.borrow().as_ref().map(|draw| draw.has_journal);
        let mut has_row = connection.stepped(match has_journal {
            Some(has_journal) => statement.begin_with_journal(has_journal),
            None => statement.step(),
        })?;
        // A change of schema makes SQLite prepare the statement again in its first step.
        let mut result = StmtResult { cols: statement.columns(), ..StmtResult::default() };
        // A client takes a write's first row for its success, so a write's rows wait for its end.
        let mut cursor = self.cursor.as_deref_mut().filter(|_| statement.is_readonly());
        let mut fits = self.room.take_for(&result.cols);
        self.answer.iter_mut().for_each(|answer| answer.add_cols(&result.cols));
        while has_row && fits.is_ok() {
            result.rows_read += 1;
            self.rows.rows_read += 1;
            if want_rows {
                fits =
                    statement.row(self.room.free_bytes()).ok_or_else(too_large).and_then(|(row, bytes)| {
                        // A PRAGMA's text is no value that could be written back.
                        if let Some(column) = statement.spoiled_column
                            && !matches!(kind, Kind::Pragma { .. })
                        {
                            return Err(not_utf8(&statement.columns()[column]));
                        }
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
                    self.has_sent_rows = true;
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
        let Counters { last_insert_rowid, changes, .. } = handle.counters();
        result.affected_row_count = if counts_changes { changes as u64 } else { 0 };
        result.last_insert_rowid = (*kind == Kind::Insert).then_some(last_insert_rowid);
        Ok(result)
    }
}

fn not_utf8(column: &Col) -> Error {
    let name = column.name.as_deref().unwrap_or_default();
    let message = format!(
        "a value of the column {name:.100} is text that isn't valid UTF-8, which can't be sent without changing it. \
         Read it with CAST(... AS BLOB) or hex()"
    );
    Error::new("SQLITE_MISMATCH", message)
}

/// The statement is left for the caller to end.
pub(super) fn describe(
    connection: &mut Connection,
    sql: &str,
    kind: Kind,
    answer: &mut Answer,
) -> Result<DescribeResult, Error> {
    connection.begin_statement()?;
    connection.hooks().policy.mode.set(Mode::Describe);
    // It is prepared afresh, since a kept statement learns of a new schema only when it runs.
    let prepared = connection.prepare(sql, sql, kind).map_err(|error| connection.explain(error));
    connection.hooks().policy.mode.set(Mode::User);
    let statement = prepared?.statement;
    let param = |index| DescribeParam { name: statement.parameter_name(index) };
    let described = DescribeResult {
        params: (0..statement.parameter_count()).map(param).collect(),
        cols: statement.columns(),
        is_explain: statement.is_explain(),
        is_readonly: statement.is_readonly(),
    };
    answer.add_description(&described);
    Ok(described)
}

//! Stores a [push](tidewell_hrana::push) whole and once, or not at all.
//!
//! A push looks like a batch, but it is a list of finished changes, with the effects of the copy's triggers among them.
//! So it sets off nothing twice, its foreign keys count only at its end, and its first failure rolls it back.
//!
//! [`repeats`] finds what has run before, [`actions`] deals with children whose parents go or move, [`rowids`] with tables
//! that have no key, [`effects`] with triggers, and [`garbled`] with clients' mistakes. A refused change comes again with every
//! later push, so checks wait for the end if they can, where a further write may have cured them. See journal/pushes.md.

mod actions;
mod change;
mod effects;
mod forwarding;
mod garbled;
mod keys;
mod moves;
mod notes;
mod receipt;
mod rehearsal;
mod repeats;
mod rowids;
mod strays;
mod triggers;

use std::collections::BTreeMap;

use actions::Actions;
use change::{Change, sql_of};
use effects::Span;
use forwarding::Forwarding;
use garbled::Garbled;
use receipt::Receipt;
pub use receipt::claim_marks;
pub(crate) use repeats::Pushers;
use repeats::Run;
use rowids::Rowids;
use strays::Strays;
use tidewell_budget::fiber;
use tidewell_engine::{Connection, Effects};
use tidewell_hrana::push::{Mark, Push, READ_MARK, finds_no_mark, reader_of_mark};
use tidewell_hrana::{BatchResult, Error, Stmt, StmtResult, StreamState, code, to_json};
use tidewell_sql_text::{Kind, TableChange, Work, only_statement};
use tidewell_sqlite::Held;

use super::request::Request;

/// A push whose transaction is open.
pub(super) struct Pushing {
    run: Run,
    actions: Actions,
    rowids: Rowids,
    garbled: Garbled,
    strays: Strays,
    /// Changes that wait for the next piece, which may have their causes or effects.
    waiting: Option<(Vec<Stmt>, Held)>,
}

fn refusal(why: impl std::fmt::Display) -> Error {
    Error::new(code::SQLITE_CONSTRAINT, format!("nothing of this push was stored, since {why}"))
}

fn ended() -> Error {
    refusal("its transaction has ended: push again")
}

impl<'a> Request<'a> {
    pub(super) fn as_push(&self) -> Option<Push<'a>> {
        let Work::Pipeline(requests) = self.work else { return None };
        Push::of(requests).filter(|push| !push.begins || self.stream.is_autocommit())
    }

    /// Due after any other batch.
    ///
    /// A gateway looks in a database's namesakes for a client that has no mark. If there are none to look in, such a client
    /// is told the mark that comes before every change.
    pub(super) fn note_read_of_mark(&self, result: &mut BatchResult) {
        let Work::Pipeline(requests) = self.work else { return };
        let (Some(client), database) = (reader_of_mark(requests), &self.stream.database) else { return };
        if let [Some(read)] = &result.step_results[..]
            && let Some(mark) = read.rows.first().and_then(|row| Mark::of(row))
        {
            database.pushers().note_read(client, mark);
        } else if finds_no_mark(result) && !database.storage().may_have_namesakes() {
            let mut read = result.step_results.pop().flatten().unwrap_or_default();
            read.rows = vec![vec![0.into(), 0.into()]];
            *result = BatchResult { step_results: vec![Some(read)], step_errors: vec![None] };
        }
    }

    /// A step that needn't run succeeds.
    pub(super) fn push(&mut self, push: Push<'_>) -> Result<BatchResult, Error> {
        let count = push.steps.len();
        let (mut step_results, mut step_errors) =
            (vec![Some(StmtResult::default()); count], vec![None; count]);
        let outcome = self.run_piece(push, &mut step_results);
        self.stream
            .connection
            .iter_mut()
            .for_each(|connection| connection.allow(Effects::TriggersAndActions));
        if let Err(error) = outcome {
            if self.refuses(&error) {
                return Err(error);
            }
            // A client ignores the errors of some steps, but never that of the last.
            let (failed, error) = (self.step as usize, self.room.fit(error));
            step_results[failed..].fill(None);
            (step_errors[failed], step_errors[count - 1]) = (Some(error.clone()), Some(error));
        }
        if self.stream.push.is_none() {
            self.stream.stand(StreamState::default(), "");
        }
        Ok(BatchResult { step_results, step_errors })
    }

    fn run_piece(&mut self, push: Push<'_>, results: &mut [Option<StmtResult>]) -> Result<(), Error> {
        let (write, commit) = (push.steps.len() - 2, push.steps.len() - 1);
        let (mut pushing, repeated) = match self.stream.push.take() {
            _ if push.begins => {
                results[0] = Some(self.run_step(push, 0)?);
                results[1] = Some(self.run_step(push, 1)?);
                let Some(admitted) = self.admit(push)? else { return Ok(()) };
                admitted
            }
            Some(pushing) => self.require_transaction().map(|()| (pushing, 0))?,
            None => return Err(ended()),
        };
        let steps = &push.steps[2..write];
        for step in steps {
            fiber::share_thread()?;
            pushing.run.add(&step.stmt)?;
        }
        let waiting = pushing.waiting.take();
        let earlier = waiting.as_ref().map_or(&[][..], |it| &it.0);
        let stmts = Vec::from_iter(earlier.iter().chain(steps.iter().skip(repeated).map(|step| &step.stmt)));
        let must_wait = !push.ends && !self.between_steps(effects::triggered_tables)?.is_empty();
        let due = if must_wait { earlier.len() } else { stmts.len() };
        // What an earlier piece's changes read and write counts for this one's second step.
        let step_of = |at: usize| at.checked_sub(earlier.len()).map_or(1, |at| 2 + repeated + at);
        let done = self.run_changes(&mut pushing, (&stmts, due), step_of, results)?;
        if !push.ends {
            let bytes = stmts[done..].iter().map(|stmt| size_of::<Stmt>() + to_json(stmt).len()).sum();
            let memory = self.stream.held().hold(bytes)?;
            pushing.waiting = Some((stmts[done..].iter().copied().cloned().collect(), memory));
            (self.stream.push, results[commit]) = (Some(pushing), None);
            return Ok(());
        }
        results[write] = Some(self.run_step(push, write)?);
        let Pushing { run, actions, rowids, garbled, .. } = *pushing;
        self.stream.held().allow(Effects::TriggersAndActions);
        actions.run(self)?;
        let database = self.stream.database.clone();
        self.between_steps(|connection| {
            garbled.finish(connection)?;
            Receipt::store(connection, &database, push, &run.tail)?;
            rowids.finish(connection)
        })?;
        // Another push may have the lock before the commit returns.
        if self.stream.holds_write_lock() {
            let position = self.stream.held().file().snapshot().position().next();
            database.pushers().note_push(push, run, position);
        }
        results[commit] = Some(self.run_step(push, commit)?);
        Ok(())
    }

    /// Runs the first `due` of `stmts`, and the effects of those. Gives how many that was.
    fn run_changes(
        &mut self,
        pushing: &mut Pushing,
        (stmts, due): (&[&Stmt], usize),
        step_of: impl Fn(usize) -> usize,
        results: &mut [Option<StmtResult>],
    ) -> Result<usize, Error> {
        let mut done = 0;
        self.stream.held().allow(Effects::None);
        self.stream.held().handle().defer_keys();
        for stmts in stmts.split_inclusive(|stmt| Kind::of(sql_of(stmt)).may_change_schema()) {
            if done >= due {
                break;
            }
            let (start, span) = (done, Span::plan(self.stream.held(), stmts)?);
            self.require_transaction()?;
            while done < due.min(start + stmts.len()) {
                self.step = step_of(done) as u32;
                let group = span.group(self, &mut pushing.strays, done - start)?;
                let fires = group.effects != Effects::None;
                let changes_before = self.stream.held().handle().counters().total_changes;
                if fires {
                    self.stream.held().allow(group.effects);
                }
                for (at, stmt) in &group.stmts {
                    if let Some((cause, writes)) = span.cause(*at) {
                        self.between_steps(|it| pushing.actions.require_parents(it, cause, writes))?;
                    }
                    let step = step_of(start + at);
                    let mut result = self.run_change(pushing, stmt, step)?;
                    if let Some(earlier) = &results[step] {
                        result.rows_read += earlier.rows_read;
                        result.rows_written += earlier.rows_written;
                    }
                    results[step] = Some(result);
                }
                if fires {
                    self.stream.held().allow(Effects::None);
                    if self.stream.held().handle().counters().total_changes > changes_before + 1 {
                        span.note_firing(&mut pushing.strays, done - start);
                    }
                }
                done += group.stmts.len();
            }
        }
        Ok(done)
    }

    /// Also says how many of its first changes have run before. `None` if the push has been stored already.
    fn admit(&mut self, push: Push<'_>) -> Result<Option<(Box<Pushing>, usize)>, Error> {
        let (database, arrival) = (self.stream.database.clone(), self.stream.arrival);
        if database.storage().owes_marks() {
            return Err(Error::refusal(code::UNAVAILABLE, "the database is being restored", 100));
        }
        self.between_steps(|connection| {
            let stored = connection.run_own(READ_MARK, &[push.client.into()])?;
            let stored = stored.first().and_then(|row| Mark::of(row));
            let stored = (stored, Receipt::load(connection, &database, push.client, stored)?);
            let is_upgrading = database.storage().is_upgrading();
            let Some((run, repeated)) = database.pushers().admit(push, stored, arrival, is_upgrading)? else {
                return Ok(None);
            };
            let (garbled, strays, waiting) = Default::default();
            let rowids = Rowids::load(connection, push, repeated > 0)?;
            let actions = Actions::new(&database, Forwarding::load(connection, push)?);
            Ok(Some((Pushing { run, actions, rowids, garbled, strays, waiting }.into(), repeated)))
        })
    }

    fn run_change(&mut self, pushing: &mut Pushing, stmt: &Stmt, step: usize) -> Result<StmtResult, Error> {
        self.step = step as u32;
        let sql = only_statement(sql_of(stmt))?;
        let (kind, change) = (Kind::of(sql), Change::parse(sql, &stmt.args));
        if matches!(kind, Kind::Commit | Kind::Rollback | Kind::Savepoint) {
            return Err(refusal("one of its changes would end or undo a part of it"));
        }
        if let Some(change) = &change
            && let Some(forwarded) =
                self.between_steps(|it| pushing.actions.forwarding.forward(it, change, stmt))?
        {
            // The copy may have written the row under its new key, or be replacing one that has taken the old.
            if change.action() == tidewell_sqlite::sys::SQLITE_DELETE {
                return Err(refusal(format_args!(
                    "it deletes from {} by a key that an earlier push has changed. Pull, delete the row if you still mean to, \
                     and push again",
                    change.table
                )));
            }
            return self.run_change(pushing, &forwarded, step);
        }
        let old_row = self.between_steps(|connection| match &change {
            Some(change) => pushing.actions.before(connection, change),
            None => pushing.garbled.before(connection, sql).map(|()| None),
        })?;
        let result = match self.execute(stmt, None) {
            // Another copy has pushed the same column.
            Err(error) if error.message.contains("duplicate column name") && change::adds_column(sql) => {
                StmtResult::default()
            }
            result => result?,
        };
        self.require_transaction()?;
        self.between_steps(|connection| pushing.garbled.note_values(connection, sql, &stmt.args))?;
        if let Some(change) = &change {
            pushing.garbled.after(change, &result)?;
            self.between_steps(|connection| {
                pushing.rowids.after(connection, change, &result)?;
                pushing.actions.after(connection, change, old_row, result.last_insert_rowid)
            })?;
        } else if kind.may_change_schema() {
            pushing.follow_schema(sql);
        }
        Ok(result)
    }

    fn require_transaction(&self) -> Result<(), Error> {
        self.stream.has_live_transaction().then_some(()).ok_or_else(ended)
    }

    fn run_step(&mut self, push: Push<'_>, step: usize) -> Result<StmtResult, Error> {
        self.step = step as u32;
        self.execute(&push.steps[step].stmt, None)
    }

    /// Gives the engine's own statements the limits of one step.
    fn between_steps<T>(&mut self, work: impl FnOnce(&Connection) -> Result<T, Error>) -> Result<T, Error> {
        let connection = self.stream.held();
        connection.hooks().start_clock();
        work(connection)
    }
}

impl Pushing {
    fn follow_schema(&mut self, sql: &str) {
        self.actions.forget_schema();
        self.rowids.forget_schema();
        if let Some(TableChange::Rename(old, new)) = TableChange::parse(sql) {
            let (old, new) = (old.name.to_ascii_lowercase(), new.to_ascii_lowercase());
            self.actions.rename(&old, &new);
            self.rowids.rename(&old, &new);
            self.garbled.rename(&old, &new);
        }
    }
}

fn rename<T>(tables: &mut BTreeMap<String, T>, old: &str, new: &str) {
    if let Some(notes) = tables.remove(old) {
        tables.insert(new.to_owned(), notes);
    }
}

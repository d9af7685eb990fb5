//! Stores a [push](tidewell_hrana::push) whole and once, or not at all.
//!
//! A push looks like a batch, but it is a list of finished changes. So its foreign keys count only at its end, and its first
//! failure rolls it back. It leaves the rows that an ordinary client would leave by the same changes, or it stores nothing.
//!
//! [`repeats`] finds what has run before, and [`apply`] runs the rest. [`actions`] deals with children whose parents go,
//! [`rowids`] with tables that have no key, [`triggers`] with what those write, and [`garbled`] with clients' mistakes.
//! A refused change comes again with every later push, so checks wait for the end if they can, where a further write may have
//! cured them. See journal/pushes.md.

mod actions;
mod apply;
mod change;
mod garbled;
mod keys;
mod notes;
mod other_forms;
mod receipt;
mod repeats;
mod rowids;
mod triggers;

use actions::Actions;
use apply::Changes;
use change::Change;
use garbled::Garbled;
use receipt::Receipt;
pub use receipt::claim_marks;
pub(crate) use repeats::Pushers;
use repeats::Run;
use rowids::Rowids;
use tidewell_budget::fiber;
use tidewell_engine::{Connection, Effects};
use tidewell_hrana::push::{MARKS_TABLE, Mark, Push, READ_MARK, UNMARKED, finds_no_mark, reader_of_mark};
use tidewell_hrana::{BatchResult, Error, Stmt, StmtResult, StreamState, code, to_json};
use tidewell_sql_text::Work;
use tidewell_sqlite::Held;
use tidewell_sqlite::sys;

use super::request::Request;

/// A push whose transaction is open.
pub(super) struct Pushing {
    run: Run,
    actions: Actions,
    rowids: Rowids,
    garbled: Garbled,
    /// Otherwise the copy may still run its own triggers.
    is_muted: bool,
    /// The copy has pulled since its last push, which turns an unpushed upsert into a deletion and an insert.
    may_be_replayed: bool,
    /// A deletion that waits for the next piece, which may insert its key again.
    waiting: Option<(Stmt, Held)>,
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
            // A client ignores the errors of some steps, but never that of the `COMMIT`.
            let (failed, error) = (self.step as usize, self.room.fit(error));
            step_results[failed..].fill(None);
            (step_errors[failed], step_errors[count - 1]) = (Some(error.clone()), Some(error));
        }
        if self.stream.push.is_none() {
            self.stream.stand(StreamState::default(), "");
        }
        step_results.extend(push.has_rollback.then_some(None));
        step_errors.extend(push.has_rollback.then_some(None));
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
        let mut stmts = push.changes();
        for (_, stmt) in &stmts {
            fiber::share_thread()?;
            pushing.run.add(stmt)?;
        }
        // What an earlier piece's change reads and writes counts for this one's second step.
        let waiting = pushing.waiting.take();
        stmts.splice(..repeated, waiting.iter().map(|it| (1, &it.0)));
        let deletes = |stmt| Change::of(stmt).is_some_and(|it| it.action() == sys::SQLITE_DELETE);
        let last = stmts.pop_if(|it| !push.ends && deletes(it.1)).map(|it| it.1);
        let mut changes = Changes::begin(self, &mut pushing, push.ends.then_some(&stmts))?;
        for (at, &(step, stmt)) in stmts.iter().enumerate() {
            results[step] = Some(changes.run((step, stmt), stmts.get(at + 1).map(|it| it.1))?);
        }
        if !push.ends {
            if let Some(stmt) = last {
                let memory = self.stream.held().hold(size_of::<Stmt>() + to_json(stmt).len())?;
                pushing.waiting = Some((stmt.clone(), memory));
            }
            (self.stream.push, results[commit]) = (Some(pushing), None);
            return Ok(());
        }
        results[write] = Some(self.run_step(push, write)?);
        let Pushing { run, actions, rowids, garbled, is_muted, .. } = *pushing;
        self.stream.held().allow(Effects::TriggersAndActions);
        actions.run(self)?;
        let database = self.stream.database.clone();
        self.between_steps(|connection| {
            garbled.finish(connection)?;
            Receipt::store(connection, &database, push, &run.tail, is_muted)?;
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

    /// Also says how many of its first changes have run before. `None` if the push has been stored already.
    fn admit(&mut self, push: Push<'_>) -> Result<Option<(Box<Pushing>, usize)>, Error> {
        let (database, arrival) = (self.stream.database.clone(), self.stream.arrival);
        if database.storage().owes_marks() {
            return Err(Error::refusal(code::UNAVAILABLE, "the database is being restored", 100));
        }
        self.between_steps(|connection| {
            let stored = connection.run_own(READ_MARK, &[push.client.into()])?;
            let stored = stored.first().and_then(|row| Mark::of(row));
            if stored.is_none() && !connection.run_own(READ_MARK, &[UNMARKED.into()])?.is_empty() {
                return Err(refusal(format_args!(
                    "a restore or a reset could not keep every copy's mark, so this copy's writes may be ones that it has \
                     discarded. Have every older copy start afresh, and then run DELETE FROM {MARKS_TABLE} WHERE client_id = \
                     '{UNMARKED}' on the server"
                )));
            }
            let (receipt, storage) = (Receipt::load(connection, &database, push.client, stored)?, database.storage());
            // An older copy whose triggers write is told to start afresh, so without any it has none of its own either.
            let is_muted = storage.mutes_copies()
                && (receipt.as_ref().is_none_or(|it| it.is_muted) || !triggers::any_write(connection)?);
            let admitted = database.pushers().admit(push, (stored, receipt), arrival, storage.is_upgrading())?;
            let Some((run, repeated)) = admitted else { return Ok(None) };
            let pushing = Pushing {
                run,
                actions: Actions::new(&database),
                rowids: Rowids::load(connection, push, repeated > 0)?,
                garbled: Garbled::load(connection, push)?,
                is_muted,
                may_be_replayed: push.mark.generation > stored.map_or(0, |it| it.generation),
                waiting: None,
            };
            Ok(Some((pushing.into(), repeated)))
        })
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

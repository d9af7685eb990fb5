//! Lets a transaction take the write lock late, after others have committed.
//!
//! Until it has the lock, a transaction keeps a [`Transcript`]. When it needs the lock, it takes it, rolls back, and
//! runs every statement again on the newest snapshot, with the same random numbers, times and rowids. If every answer
//! is the same, the client can't tell that it didn't hold the lock all along. What commits is that second run, which
//! is an ordinary serial one, so nothing here tracks what was read or written.
//!
//! A deferred transaction needs the lock at its first write. A concurrent one writes *tentatively*, to pages of its own,
//! and needs it at `COMMIT`, or at a statement that isn't worth running twice. It is also replayed without the lock, when
//! it is about to read what [its claims](super::line_up) say has changed. See journal/decisions/commits/concurrent-transactions.md.

use std::sync::Arc;

use tidewell_budget::fiber::{self, Time};
use tidewell_engine::{Access, Connection, Counts, Random, Reserved, Snapshot, WriteLock, busy, stale};
use tidewell_hrana::{DescribeResult, Error, Stmt, StmtResult, code};
use tidewell_sql_text::{Kind, SessionState, Work, tokens};

use super::Stream;
use super::bill::Cpu;
use super::request::Request;
use super::run::{Run, describe};
use super::statement::LIMIT_CODES;
use crate::cursor::Cursor;
use crate::room::Room;
use crate::transcript::{Answer, Entry, Form, Transcript};

/// How much of a statement a conflict's message quotes.
const QUOTED_BYTES_MAX: usize = 120;

/// How often a transaction may be replayed before it takes the lock. Each time costs as much as all that it has run.
const MOVES_MAX: u8 = 16;

/// A transaction didn't get the lock.
pub(super) enum Setback {
    /// It is open on its old snapshot, as it was before the statement.
    Refused(Error),
    /// It has been rolled back.
    Lost(Error),
}

/// How a replay went.
enum Verdict {
    Same,
    /// With the error that says which answer was not.
    Different(Error),
}

impl Request<'_> {
    /// Runs a statement on the stream's connection, as often as it takes. The statement is left for the caller to end.
    pub(super) fn run_until_done(
        &mut self,
        (text, kind, stmt): (&str, Kind, &Stmt),
        mut cursor: Option<&mut Cursor<'_>>,
    ) -> Result<Result<StmtResult, Error>, Setback> {
        self.stream.begin_transcript(kind, self.access, self.work).map_err(Setback::Refused)?;
        // It won't commit, so it has no use for the lock.
        if self.stream.has_given_way() {
            self.stream.transcript = None;
        }
        self.lock_for_later_write(kind)?;
        if self.stream.place.is_some() && self.stream.has_news() {
            self.stream.move_on(kind)?;
        }
        let has_room = self.stream.transcript.as_mut().is_some_and(|it| it.make_room(text, stmt));
        let is_concurrent = self.stream.transcript.as_ref().is_some_and(|it| it.is_concurrent);
        if is_concurrent {
            let may_wait = has_room && kind.is_replayable();
            if self.stream.held().file().is_tentative() {
                if !may_wait && kind != Kind::Rollback {
                    self.stream.take_lock()?;
                }
            } else if may_wait && kind.needs_lock() {
                // A transaction that will end within this request would gain nothing, and could fail.
                let may_commit = self.stream.may_commit(self.work);
                self.stream.held().file().may_write_tentatively = !may_commit;
            }
        }
        let used_bytes = self.room.used_bytes();
        let mut has_taken_lock = false;
        let form = if self.is_in_script() { Form::Outcome } else { Form::Result };
        loop {
            let stream = &mut *self.stream;
            let mut answer = (has_room && stream.transcript.is_some()).then(|| Answer::new(form, None));
            let (traces, cpu_before) = (stream.held().traces(), stream.bill.cpu());
            fiber::set_time(if answer.is_some() { Time::Unread } else { Time::Running });
            let mut run = stream.run(&mut self.room, answer.as_mut());
            run.cursor = cursor.as_deref_mut();
            let (result, rowids, has_sent_rows) =
                (run.attempt(text, kind, stmt), run.reserved, run.has_sent_rows);
            self.rows = run.rows;
            let time = fiber::set_time(Time::Running);
            if let Err(error) = &result {
                self.room.shrink_to(used_bytes);
                let may_try_again = is_stale(error) && !has_sent_rows && !stream.held().file().has_given_way;
                if may_try_again && stream.held().file().should_restart() {
                    stream.held().restore(traces);
                    stream.bill.waive_since(cpu_before);
                    continue;
                }
                if may_try_again && stream.transcript.is_some() && !has_taken_lock {
                    has_taken_lock = true;
                    stream.bill.waive_since(cpu_before);
                    stream.take_lock()?;
                    continue;
                }
            }
            stream.note((text, kind, stmt), (time, cpu_before), rowids, answer, &result);
            return Ok(result);
        }
    }
}

impl Stream {
    /// Describes one statement, on the stream's connection.
    pub(super) fn describe(&mut self, sql: &str, kind: Kind) -> Result<DescribeResult, Error> {
        let stmt = Stmt::default();
        let has_room = self.transcript.as_mut().is_some_and(|it| it.make_room(sql, &stmt));
        if !has_room && self.held().file().is_tentative() && !self.has_given_way() {
            self.take_lock().map_err(|(Setback::Refused(error) | Setback::Lost(error))| error)?;
        }
        let (mut answer, cpu_before) = (Answer::new(Form::Description, None), self.bill.cpu());
        let described = describe(self.held(), sql, kind, &mut answer);
        let outcome = described.as_ref().map(|_| StmtResult::default()).map_err(Clone::clone);
        self.note(
            (sql, kind, &stmt),
            (Time::Running, cpu_before),
            Reserved::default(),
            has_room.then_some(answer),
            &outcome,
        );
        self.held().end_statement();
        described
    }

    pub(super) fn wait_for_lock(&self) -> Result<Box<dyn WriteLock>, Error> {
        fiber::block_on(self.lookout.watch.lock(self.database.storage().lock()))?
    }

    pub(super) fn held(&mut self) -> &mut Connection {
        self.connection.as_mut().expect("a running statement has a connection")
    }

    fn run<'a, 'b>(&'a mut self, room: &'a mut Room, answer: Option<&'a mut Answer>) -> Run<'a, 'b> {
        Run {
            connection: self.connection.as_mut().expect("a running statement has a connection"),
            database: &self.database,
            ticket: self.place.as_ref().map(|place| &place.ticket),
            room,
            cursor: None,
            is_alone: self.is_single,
            wants_keys: self.state.wants_keys,
            answer,
            replayed: None,
            reserved: Reserved::default(),
            has_sent_rows: false,
            rows: Counts::default(),
        }
    }

    fn begin_transcript(&mut self, kind: Kind, access: Access, work: Work<'_>) -> Result<(), Error> {
        let may_begin = matches!(kind, Kind::Begin | Kind::BeginConcurrent | Kind::Savepoint);
        let connection = self.connection.as_mut().expect("a running statement has a connection");
        if may_begin && access != Access::ReadOnly && connection.handle().is_autocommit() {
            connection.record(&mut self.state)?;
            let is_concurrent = kind == Kind::BeginConcurrent;
            self.transcript =
                Some(Transcript::new(is_concurrent, &self.state, self.database.budget().clone()));
            connection.file().report.began_concurrent |= is_concurrent;
            if is_concurrent {
                self.take_place(work);
            }
        }
        Ok(())
    }

    /// Binds the transaction to a statement's answer, and adds that to the transcript, unless it is of no more use.
    fn note(
        &mut self,
        (text, kind, stmt): (&str, Kind, &Stmt),
        (time, cpu_before): (Time, Cpu),
        rowids: Reserved,
        answer: Option<Answer>,
        result: &Result<StmtResult, Error>,
    ) {
        if self.held().handle().is_autocommit() {
            return self.forget_transaction();
        }
        // A `ROLLBACK` that has failed has read and changed nothing. It alone runs tentatively without room in the transcript.
        if kind == Kind::Rollback {
            return;
        }
        // Rows bind it through SQLite's read lock, but an error or a description can come from the schema alone.
        let was_cut_short = result.as_ref().is_err_and(is_circumstantial);
        if !kind.may_begin() && !was_cut_short && !names_no_table(text) {
            self.held().file().bind();
        }
        let has_lock = self.held().file().is_writing_under_lock();
        let Some((transcript, mut answer)) = self.transcript.as_mut().zip(answer).filter(|_| !has_lock)
        else {
            self.transcript = None;
            return;
        };
        if was_cut_short && (kind == Kind::Query || answer.form == Form::Description) {
            if answer.rows == 0 {
                return;
            }
            answer.cut_at = Some(answer.rows);
        }
        let Stmt { args, named_args, want_rows, .. } = stmt;
        transcript.entries.push(Entry {
            text: text.into(),
            kind,
            form: answer.form,
            stmt: Stmt {
                args: args.clone(),
                named_args: named_args.clone(),
                want_rows: *want_rows,
                ..Stmt::default()
            },
            seed: self.lookout.random.seed(),
            time: time.reading(),
            rowids,
            cut_at: answer.cut_at,
            digest: answer.digest(result),
            cpu: self.bill.since(cpu_before).into(),
        });
    }

    pub(super) fn forget_transaction(&mut self) {
        self.transcript = None;
        if self.place.as_ref().is_some_and(|place| !place.lasts_request) {
            self.give_up_place();
        }
    }

    /// Brings the transaction to the newest snapshot, and lends the lock to its next statement.
    pub(super) fn take_lock(&mut self) -> Result<(), Setback> {
        let transcript = self.transcript.take().ok_or_else(|| self.lose(stale()))?;
        let connection = self.connection.as_mut().expect("a running statement has a connection");
        // From here on, `state` is what a setback must leave.
        let recorded = connection.record(&mut self.state);
        let was_tentative = connection.file().is_tentative();
        let old = connection.file().snapshot().clone();
        let error = match recorded.and_then(|()| self.catch_up(&transcript)) {
            Ok(Verdict::Same) => {
                self.transcript = Some(transcript);
                return Ok(());
            }
            Ok(Verdict::Different(conflict)) if !was_tentative && self.go_back(&transcript, old).is_ok() => {
                return Err(Setback::Refused(conflict));
            }
            Ok(Verdict::Different(error)) | Err(error) => error,
        };
        Err(self.lose(error))
    }

    /// Brings the transaction to the newest snapshot without the lock, so that its next statement is told what it would be
    /// told at the commit.
    fn move_on(&mut self, next: Kind) -> Result<(), Setback> {
        let Some(mut transcript) = self.transcript.take_if(|it| it.moves < MOVES_MAX) else { return Ok(()) };
        transcript.moves += 1;
        let connection = self.connection.as_mut().expect("a running statement has a connection");
        let recorded = connection.record(&mut self.state);
        let was_tentative = connection.file().is_tentative();
        let old = connection.file().snapshot().clone();
        let rewound = recorded.and_then(|()| rewind(connection, &transcript.start));
        match rewound.and_then(|()| self.replay_all(&transcript, &mut None)) {
            Ok(Verdict::Same) => {}
            Ok(Verdict::Different(conflict)) if !was_tentative && self.go_back(&transcript, old).is_ok() => {
                if next.may_write() {
                    self.give_up_place();
                    return Err(Setback::Refused(conflict));
                }
                // It may never write, and then it has no conflict.
                self.held().file().report.conflicts -= 1;
                self.place.iter().for_each(|place| place.ticket.withdraw());
                transcript.moves = MOVES_MAX;
            }
            Ok(Verdict::Different(error)) | Err(error) => return Err(self.lose(error)),
        }
        self.transcript = Some(transcript);
        Ok(())
    }

    /// Ends a transaction whose replay has failed, and leaves the stream's `state` as it is.
    fn lose(&mut self, error: Error) -> Setback {
        self.roll_back();
        self.state.pragmas.remove("defer_foreign_keys");
        if self.connection.as_mut().is_some_and(|connection| reset(connection, &self.state).is_err()) {
            self.drop_connection();
        }
        Setback::Lost(error)
    }

    fn catch_up(&mut self, transcript: &Transcript) -> Result<Verdict, Error> {
        let lock = self.held().file().take_back_write_lock();
        let is_current = |stream: &mut Self| {
            let file = stream.held().file();
            Ok::<_, Error>(file.is_tentative() && !file.is_stale()?)
        };
        // Others needn't wait for the rollback, if it is sure to be needed.
        let was_current = is_current(self)?;
        if !was_current {
            rewind(self.held(), &transcript.start)?;
        }
        let mut lock = Some(lock.map_or_else(|| self.wait_for_lock(), Ok)?);
        if !is_current(self)? {
            if was_current {
                rewind(self.held(), &transcript.start)?;
            }
            if let different @ Verdict::Different(_) = self.replay_all(transcript, &mut lock)? {
                return Ok(different);
            }
        }
        lock.into_iter().for_each(|lock| self.held().file().lend_write_lock(lock));
        Ok(Verdict::Same)
    }

    /// Without a `lock`, it writes tentatively again.
    fn replay_all(
        &mut self,
        transcript: &Transcript,
        lock: &mut Option<Box<dyn WriteLock>>,
    ) -> Result<Verdict, Error> {
        let is_tentative = lock.is_none();
        self.held().file().report.replays += 1;
        for (number, entry) in transcript.entries.iter().enumerate() {
            self.held().file().may_write_tentatively = is_tentative && entry.kind.needs_lock();
            if !self.replay(entry, lock)? {
                self.held().file().report.conflicts += 1;
                self.note_conflict(entry);
                return Ok(Verdict::Different(conflict(number, entry)));
            }
        }
        Ok(Verdict::Same)
    }

    /// Opens a transaction that had only read as it was before, since SQLite leaves it so.
    fn go_back(&mut self, transcript: &Transcript, old: Arc<dyn Snapshot>) -> Result<(), Error> {
        rewind(self.held(), &transcript.start)?;
        self.held().file().next_snapshot = Some(old);
        for entry in transcript.entries.iter().filter(|entry| entry.kind != Kind::Query) {
            if !self.replay(entry, &mut None)? {
                return Err(stale());
            }
        }
        let (counters, connection) = (self.state.counters, self.held());
        connection.handle().set_counters(counters);
        Ok(())
    }

    /// Whether the statement answers as it did. The transaction keeps `lock` if it begins to write.
    fn replay(&mut self, entry: &Entry, lock: &mut Option<Box<dyn WriteLock>>) -> Result<bool, Error> {
        fiber::share_thread()?;
        let billed = *entry.cpu.lock();
        self.bill.waive(billed);
        let cpu_before = self.bill.cpu();
        lock.take().into_iter().for_each(|lock| self.held().file().lend_write_lock(lock));
        let own_random = self.held().hooks().random.replace(Random::replaying(entry.seed).into());
        fiber::set_time(entry.time.map_or(Time::Running, Time::Fixed));
        let mut answer = Answer::new(entry.form, entry.cut_at);
        let result = if entry.form == Form::Description {
            describe(self.held(), &entry.text, entry.kind, &mut answer).map(|_| StmtResult::default())
        } else {
            let mut room = Room::new(self.database.budget().clone());
            let mut run = Run {
                replayed: Some(&entry.rowids),
                is_alone: false,
                ..self.run(&mut room, Some(&mut answer))
            };
            run.attempt(&entry.text, entry.kind, &entry.stmt)
        };
        fiber::set_time(Time::Running);
        *entry.cpu.lock() = self.bill.settle_replay(billed, cpu_before);
        let connection = self.held();
        connection.hooks().random.replace(own_random);
        connection.file().check()?;
        let is_open = !connection.handle().is_autocommit();
        let is_same = is_open && answer.digest(&result) == entry.digest;
        match result {
            Err(error) if !is_same && is_circumstantial(&error) => return Err(error),
            _ if is_same => _ = connection.file().observe(),
            _ => {}
        }
        *lock = connection.file().take_back_write_lock();
        connection.end_statement();
        Ok(is_same)
    }
}

/// Such a query, like the `SELECT 1` that probes a stream, learns nothing from the schema.
pub(super) fn names_no_table(sql: &str) -> bool {
    let mut words = tokens(sql);
    words.accept("SELECT") && !words.any(|word| word.is_any(&["FROM", "IN"]))
}

/// Takes a connection back to just before its transaction.
pub(super) fn rewind(connection: &mut Connection, start: &SessionState) -> Result<(), Error> {
    connection.file().may_write_tentatively = false;
    if !connection.handle().is_autocommit() {
        connection.command("ROLLBACK")?;
    }
    connection.end_statement();
    reset(connection, start)
}

/// A rollback undoes neither settings nor counters.
fn reset(connection: &mut Connection, to: &SessionState) -> Result<(), Error> {
    connection.record(&mut SessionState::default())?;
    connection.adopt(to)
}

/// Whether the same statement on the same data might not fail so.
pub(super) fn is_circumstantial(error: &Error) -> bool {
    let others = [code::CURSOR_NOT_OPEN, code::UNAVAILABLE, code::OVERLOADED, code::DAMAGED];
    LIMIT_CODES.iter().chain(&others).any(|code| error.code == *code)
}

pub(super) fn is_stale(error: &Error) -> bool {
    error.extended_code.as_deref() == Some("SQLITE_BUSY_SNAPSHOT")
}

fn conflict(number: usize, Entry { text, .. }: &Entry) -> Error {
    let text = text.trim();
    let quoted = &text[..text.floor_char_boundary(QUOTED_BYTES_MAX)];
    let more = if quoted.len() < text.len() { "..." } else { "" };
    busy(format!(
        "this transaction conflicts with one that committed first, which changed the answer to its statement \
         {number} ({quoted}{more}); send ROLLBACK, and run it again"
    ))
}

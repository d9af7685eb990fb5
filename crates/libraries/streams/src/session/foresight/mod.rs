//! Takes the write lock early for a transaction that reads and then writes within one request.
//!
//! Its client has seen none of its answers, so a conflict over them would be of no use to anyone. The lock is held from
//! its first read, and given up if the write doesn't come after all. Whatever is in doubt counts as a write: a needless
//! lock costs a wait, and a missing one a conflict.

mod writes;

use tidewell_budget::fiber;
use tidewell_engine::Access;
use tidewell_hrana::{Condition, Error};
use tidewell_schema_changes::Savepoints;
use tidewell_schema_changes::drops::Drops;
use tidewell_sql_text::{self as sql, Kind, Place, Text, tokens};

use self::writes::Judge;
use super::replay::Setback;
use super::request::Request;

/// Reads through a request once, ahead of its run.
pub(super) struct Foresight<'a> {
    texts: Vec<Text<'a>>,
    read: Progress,
    /// Where reading has stopped.
    next: Option<(Place, Event)>,
    /// Each statement after this one runs only if the one before it has succeeded.
    chain_start: Place,
}

/// How many texts have been read, and how much of the next.
#[derive(Clone, Copy, Default)]
struct Progress {
    texts: usize,
    statements: usize,
    bytes: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Event {
    Write,
    End,
}

impl Request<'_> {
    /// Due before each statement.
    pub(super) fn lock_for_later_write(&mut self, kind: Kind) -> Result<(), Setback> {
        let Some(transcript) = self.stream.transcript.as_ref().filter(|_| !self.stream.is_single) else {
            return Ok(());
        };
        let is_lock_free =
            self.access == Access::ReadOnly || transcript.is_concurrent && !self.stream.may_commit(self.work);
        let is_query_only = transcript.start.pragmas.get("query_only").is_some_and(|value| *value != 0);
        let ends = matches!(kind, Kind::Commit | Kind::Rollback);
        let reads = !kind.may_begin() && !ends;
        let is_first_read = reads && !self.stream.held().file().is_bound();
        let has_lock = self.stream.holds_write_lock();
        if is_lock_free || !is_first_read && !has_lock {
            return Ok(());
        }
        let will_write =
            !ends && self.will_write(is_query_only && !has_lock).map_err(|error| self.lose(error))?;
        if will_write && !has_lock {
            if self.stream.held().file().is_bound() {
                // The look at the schema took a snapshot, of which the client has been told nothing.
                self.stream.take_lock()?;
            } else {
                let lock = self.stream.wait_for_lock().map_err(|error| self.lose(error))?;
                self.stream.held().file().lend_write_lock(lock);
            }
        }
        self.stream.held().file().keeps_write_lock = will_write;
        Ok(())
    }

    fn lose(&mut self, error: Error) -> Setback {
        self.stream.roll_back();
        Setback::Lost(error)
    }

    /// Whether a later statement of this request may need the lock before the transaction ends.
    fn will_write(&mut self, is_query_only: bool) -> Result<bool, Error> {
        let now = self.stream.lookout.progress();
        let foresight = self.foresight.get_or_insert_with(|| {
            let texts = self.work.texts(&self.stream.state.stored_sql);
            let is_chained = |text: &&Text<'_>| text.condition.is_some_and(|it| needs_last(it, text.place));
            let chain_start = texts.iter().rfind(|text| !is_chained(text)).map_or(now, |text| text.place);
            Foresight { texts, read: Progress::default(), next: None, chain_start }
        });
        if foresight.next.is_none_or(|(place, event)| place < now || place == now && event == Event::Write) {
            let (start, mut judge) = (foresight.read, Judge::new(self.stream.held()));
            foresight.next = foresight.read_on(&mut judge, now, is_query_only)?;
            if !matches!(foresight.next, Some((_, Event::Write)))
                && let Some(mut judge) = judge.second()?
            {
                foresight.read = start;
                foresight.next = foresight.read_on(&mut judge, now, is_query_only)?;
            }
        }
        Ok(matches!(foresight.next, Some((_, Event::Write))))
    }
}

impl Foresight<'_> {
    /// Finds the transaction's first write after `now`, whatever its condition, or else where it is sure to be over.
    fn read_on(
        &mut self,
        judge: &mut Judge<'_>,
        now: Place,
        mut is_query_only: bool,
    ) -> Result<Option<(Place, Event)>, Error> {
        let mut savepoints = Drops::of(judge.connection).savepoints();
        let mut last_was_end = false;
        while let Some(text) = self.texts.get(self.read.texts) {
            fiber::share_thread()?;
            let (place, condition) = ((text.place.0, text.place.1 + self.read.statements), text.condition);
            let Some(sql) = sql::statements(&text.sql()[self.read.bytes..]).next() else {
                self.read = Progress { texts: self.read.texts + 1, ..Progress::default() };
                continue;
            };
            self.read.statements += 1;
            self.read.bytes = sql.as_ptr().addr() + sql.len() - text.sql().as_ptr().addr();
            if place < now {
                continue;
            }
            // It runs, or else nothing more does in this transaction.
            let is_sure = place == now
                || place >= self.chain_start
                || condition.is_none_or(|it| last_was_end && stands_in_for_last(it, place));
            let kind = Kind::of(sql);
            last_was_end = matches!(kind, Kind::Commit | Kind::Rollback)
                || kind == Kind::Savepoint && savepoints.commit_at(sql);
            let may_go_on = judge.may_break_keys && kind != Kind::Rollback && place < self.chain_start;
            match kind {
                _ if last_was_end && is_sure && !may_go_on => return Ok(Some((place, Event::End))),
                Kind::Savepoint if is_sure && !last_was_end => savepoints.follow(sql, false, &mut ()),
                Kind::Commit | Kind::Rollback | Kind::Savepoint => savepoints = Savepoints::default(),
                Kind::Pragma { .. } if let Some(is_on) = sets_query_only(sql) => {
                    is_query_only = is_on && is_sure
                }
                _ if !is_query_only && place != now && judge.may_write(kind, sql)? => {
                    return Ok(Some((place, Event::Write)));
                }
                _ => judge.pass(kind, sql),
            }
        }
        Ok(None)
    }
}

/// Whether the step at `place` runs only if the one before it has succeeded.
fn needs_last(condition: &Condition, place: Place) -> bool {
    match condition {
        Condition::Ok { step } => *step as usize + 1 == place.1,
        Condition::And { conds } => conds.iter().any(|it| needs_last(it, place)),
        _ => false,
    }
}

/// Whether it runs whenever that one hasn't, as a client's `ROLLBACK` does after its `COMMIT`.
fn stands_in_for_last(condition: &Condition, place: Place) -> bool {
    matches!(condition, Condition::Not { cond } if needs_last(cond, place))
}

fn sets_query_only(pragma: &str) -> Option<bool> {
    let mut words = tokens(pragma).map(|word| word.name().to_ascii_lowercase());
    words.find(|word| word == "query_only")?;
    words.nth(1).map(|value| ["1", "on", "true", "yes"].contains(&&*value))
}

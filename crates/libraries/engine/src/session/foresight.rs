//! Takes the write lock early for a transaction that reads and then writes within one request.
//!
//! Its client has seen none of its answers, so a conflict over them would be of no use to anyone. The lock is held from
//! its first read, and given up if the write doesn't come after all.

use std::collections::BTreeSet;

use tidewell_hrana::{Error, Value};

use super::Access;
use super::replay::is_circumstantial;
use super::request::Request;
use crate::connection::Connection;
use crate::ffi::{Statement, fiber};
use crate::prefetch::{Place, Text};
use crate::sql::{self, Kind, tokens};

/// Reads through a request once, ahead of its run.
pub(super) struct Foresight<'a> {
    /// What is left to read, last first. Of the next text, `read_bytes` have been read, and `place` is past those.
    texts: Vec<Text<'a>>,
    read_bytes: usize,
    /// Where reading has stopped.
    next: Option<(Place, Event)>,
    /// What conditions are judged by: that every step succeeds.
    successes: Vec<Option<bool>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Event {
    Write,
    End,
}

impl Request<'_> {
    /// Due before each statement.
    pub(super) fn lock_for_later_write(&mut self, kind: Kind) -> Result<(), Error> {
        let Some(transcript) = self.stream.transcript.as_ref().filter(|_| !self.stream.is_single) else {
            return Ok(());
        };
        let is_lock_free =
            self.access == Access::ReadOnly || transcript.is_concurrent && !self.stream.may_commit(self.work);
        let is_query_only = transcript.start.pragmas.get("query_only").is_some_and(|value| *value != 0);
        let ends = matches!(kind, Kind::Commit | Kind::Rollback);
        let reads = !kind.may_begin() && !ends;
        let is_first_read = reads && !self.stream.held().file().is_bound();
        if is_lock_free || !is_first_read && !self.stream.holds_write_lock() {
            return Ok(());
        }
        let will_write = !ends && self.will_write(is_query_only && !self.stream.holds_write_lock())?;
        if will_write && !self.stream.holds_write_lock() {
            let lock = self.stream.wait_for_lock()?;
            self.stream.held().file().lend_write_lock(lock);
        }
        self.stream.held().file().keeps_write_lock = will_write;
        Ok(())
    }

    /// Whether a later statement of this request may need the lock before the transaction ends.
    fn will_write(&mut self, is_query_only: bool) -> Result<bool, Error> {
        let now = self.stream.lookout.progress();
        let foresight = self.foresight.get_or_insert_with(|| {
            let mut texts = self.work.texts(&self.stream.state.stored_sql);
            texts.reverse();
            Foresight { texts, read_bytes: 0, next: None, successes: Vec::new() }
        });
        if foresight.next.is_none_or(|(place, event)| place < now || place == now && event == Event::Write) {
            foresight.next = foresight.read_on(self.stream.held(), now, is_query_only)?;
        }
        Ok(matches!(foresight.next, Some((_, Event::Write))))
    }
}

impl Foresight<'_> {
    /// Finds the transaction's first write after `now`, whatever its condition, or else where it ends if all goes well.
    fn read_on(
        &mut self,
        connection: &mut Connection,
        now: Place,
        mut is_query_only: bool,
    ) -> Result<Option<(Place, Event)>, Error> {
        let mut savepoints = connection.hooks().drops.borrow().savepoints.clone();
        let mut new_temps = BTreeSet::new();
        while let Some(text) = self.texts.last_mut() {
            fiber::share_thread()?;
            let (place, condition) = (text.place, text.condition);
            text.place.1 += 1;
            let Some(sql) = sql::statements(&text.sql()[self.read_bytes..]).next() else {
                self.texts.pop();
                self.read_bytes = 0;
                continue;
            };
            self.read_bytes = sql.as_ptr().addr() + sql.len() - text.sql().as_ptr().addr();
            if place < now {
                continue;
            }
            self.successes.resize(self.successes.len().max(place.1), Some(true));
            let is_expected = condition.is_none_or(|it| it.holds(&self.successes, false));
            match Kind::of(sql) {
                Kind::Commit | Kind::Rollback if is_expected => return Ok(Some((place, Event::End))),
                Kind::Savepoint if is_expected && savepoints.commit_at(sql) => {
                    return Ok(Some((place, Event::End)));
                }
                Kind::Savepoint if is_expected => savepoints.follow(sql, false),
                Kind::Pragma { .. } if let Some(is_on) = sets_query_only(sql) => {
                    is_query_only = is_on && is_expected
                }
                Kind::Other if let Some(name) = new_temp(sql) => _ = new_temps.insert(name),
                kind if is_query_only || place == now || !kind.may_write() => {}
                kind if writes_to_main(connection, kind, sql, &new_temps)? => {
                    return Ok(Some((place, Event::Write)));
                }
                _ => {}
            }
        }
        Ok(None)
    }
}

fn sets_query_only(pragma: &str) -> Option<bool> {
    let mut words = tokens(pragma).map(|word| word.name().to_ascii_lowercase());
    words.find(|word| word == "query_only")?;
    words.nth(1).map(|value| ["1", "on", "true", "yes"].contains(&&*value))
}

/// The name of the temporary object that `sql` creates.
fn new_temp(sql: &str) -> Option<String> {
    let mut words = tokens(sql);
    words.accept("CREATE").then_some(())?;
    let is_temp = words.accept("TEMP") || words.accept("TEMPORARY");
    let (in_temp, name) = target(sql)?;
    (is_temp || in_temp).then_some(name)
}

/// Whether the name of what a statement creates or writes is qualified with `temp`, and that name.
fn target(sql: &str) -> Option<(bool, String)> {
    let mut words = tokens(sql);
    words.find(|word| word.is_any(&["TABLE", "VIEW", "INDEX", "TRIGGER", "INTO", "UPDATE", "DELETE"]))?;
    _ = words.accept("FROM") || words.accept("OR") && words.next().is_some();
    let first = words.find(|word| !word.is_any(&["IF", "NOT", "EXISTS"]))?.name().to_ascii_lowercase();
    Some(match words.accept(".") {
        true => (first == "temp", words.next()?.name().to_ascii_lowercase()),
        false => (false, first),
    })
}

/// Temporary objects need no lock, and nor does a statement that finds nothing to do. `new_temps` will exist by then.
fn writes_to_main(
    connection: &mut Connection,
    kind: Kind,
    sql: &str,
    new_temps: &BTreeSet<String>,
) -> Result<bool, Error> {
    let is_known = |verb: sql::Token| verb.is_any(&["CREATE", "DROP", "ALTER", "ANALYZE", "REINDEX"]);
    let may_do_nothing = match kind {
        Kind::Insert | Kind::UpdateOrDelete => false,
        Kind::Other if tokens(sql).next().is_some_and(is_known) => {
            !new_temps.is_empty() || tokens(sql).take(4).any(|word| word.is("IF"))
        }
        _ => return Ok(kind != Kind::Other),
    };
    if target(sql).is_some_and(|(in_temp, name)| in_temp || new_temps.contains(&name)) {
        return Ok(false);
    }
    if !may_do_nothing && !connection.hooks().policy.touched_temp.get() {
        return Ok(true);
    }
    connection.begin_statement()?;
    let found = connection.aside(|| {
        let mut program = Statement::prepare(connection.handle(), &format!("EXPLAIN {sql}"))?;
        while program.step()? {
            if let Some((row, _)) = program.row(usize::MAX)
                && row[1..4] == ["Transaction".into(), Value::Integer(0), Value::Integer(1)]
            {
                return Ok(true);
            }
        }
        Ok(false)
    });
    let found = found.map_err(|error| connection.explain(error));
    connection.end_statement();
    match found {
        // It may read a temporary table that is still to come, or else be an index or a trigger on one.
        Err(error) if !is_circumstantial(&error) => {
            Ok(!new_temps.is_empty() && !tokens(sql).take(3).any(|word| word.is_any(&["INDEX", "TRIGGER"])))
        }
        found => found,
    }
}

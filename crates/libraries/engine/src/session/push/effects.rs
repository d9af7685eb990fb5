//! Stores a change only with the effects that the server's triggers give it.
//!
//! A push doesn't say which of its changes are effects. Those that a trigger could have made are *candidates*, and the
//! others that have triggers are *causes*. If there is no candidate, nothing can be doubled, and the triggers fire here.
//! Otherwise each cause is tried with triggers on, and undone. Each row that it changed must claim a candidate that does
//! the same. Effects can precede their cause, so it is tried ahead of each candidate too, until one try fits.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_hrana::push::Push;
use tidewell_hrana::{Error, Stmt, Value};

use super::{Change, refusal};
use crate::connection::{Connection, Effects};
use crate::ffi::{RowChange, fiber, sys};
use crate::session::request::Request;
use crate::session::schema::{primary_key, text};
use crate::session::standing::is_hosts;
use crate::sql::{Write, quoted, tokens};

/// Parts of the words with which SQL reads a clock or draws a number.
const VOLATILE: [&str; 11] = [
    "random",
    "uuid",
    "'now'",
    "\"now\"",
    "current_",
    "unixepoch",
    "strftime",
    "time()",
    "date()",
    "day()",
    "'subsec",
];
/// How many candidates that don't fit an effect may come before the one that does.
const MISFITS_MAX: usize = 64;

/// A piece's changes, by their steps.
pub type Changes<'a> = BTreeMap<usize, Change<'a>>;

/// What is still to be checked in one piece of a push.
#[derive(Default)]
pub struct Triggers {
    causes: BTreeSet<usize>,
    /// By table.
    candidates: BTreeMap<String, BTreeSet<usize>>,
    /// The actions and tables whose values may differ from run to run.
    volatile: BTreeSet<(std::ffi::c_int, String)>,
    fire_here: bool,
}

impl Triggers {
    /// The first changes of the piece are left out of `changes` if it `repeats` them.
    pub fn plan(
        connection: &mut Connection,
        push: Push<'_>,
        changes: &Changes<'_>,
        repeats: bool,
    ) -> Result<Self, Error> {
        let (mut plan, mut triggered) = (Self::default(), BTreeSet::new());
        let schema = "SELECT type, lower(tbl_name), lower(sql) FROM main.sqlite_schema \
            WHERE type IN ('table', 'trigger') AND EXISTS (SELECT 1 FROM main.sqlite_schema WHERE type = 'trigger')";
        for row in connection.run_own(schema, &[])? {
            let (table, sql) = (text(&row[1]), text(&row[2]));
            let is_volatile = VOLATILE.iter().any(|word| sql.contains(word));
            if text(&row[0]) == "trigger" {
                triggered.insert(table);
                for name in tokens(&sql).filter(|_| is_volatile).map(|it| it.name().to_ascii_lowercase()) {
                    plan.volatile.extend([(sys::SQLITE_INSERT, name.clone()), (sys::SQLITE_UPDATE, name)]);
                }
            } else if is_volatile {
                plan.volatile.insert((sys::SQLITE_INSERT, table));
            }
        }
        let sql_of = |step: usize| push.steps[step].stmt.sql.as_deref().unwrap_or_default();
        let (mut has_effects, mut effects) = (BTreeMap::new(), BTreeSet::new());
        for (&step, _) in changes.iter().filter(|it| triggered.contains(&it.1.table)) {
            if !has_effects.contains_key(sql_of(step)) {
                let found = effects_of(connection, sql_of(step))?;
                has_effects.insert(sql_of(step), !found.is_empty());
                effects.extend(
                    found
                        .into_iter()
                        .map(|it| (it.action, it.table.1, it.column.map(|it| it.to_ascii_lowercase()))),
                );
            }
        }
        for (&step, change) in changes {
            let is_effect = |column| effects.contains(&(change.action(), change.table.clone(), column));
            if is_effect(None)
                || !change.set.is_empty() && change.set.iter().all(|it| is_effect(Some(it.0.clone())))
            {
                plan.candidates.entry(change.table.clone()).or_default().insert(step);
            } else if has_effects.get(sql_of(step)) == Some(&true) {
                plan.causes.insert(step);
            }
        }
        // The effects of a cause at the edge may lie beyond it.
        let begins = push.begins && !repeats;
        if !begins {
            plan.causes.pop_first();
        }
        if !push.ends {
            plan.causes.pop_last();
        }
        plan.fire_here = begins && push.ends && plan.candidates.is_empty();
        Ok(plan)
    }

    /// Due before each step. Gives the statement to run in its place, if that is to fire triggers.
    pub fn before(
        &mut self,
        request: &mut Request<'_>,
        push: Push<'_>,
        changes: &Changes<'_>,
        step: usize,
    ) -> Result<Option<Stmt>, Error> {
        request.step = step as u32;
        let (Some(&cause), Some(change)) = (self.causes.first(), changes.get(&step)) else { return Ok(None) };
        if step != cause && !self.candidates.get(&change.table).is_some_and(|it| it.contains(&step)) {
            return Ok(None);
        }
        if step == cause && is_replaced(request, push, changes, step)? {
            self.causes.pop_first();
            return Ok(None);
        }
        if self.fire_here || self.claim(request, push, changes, (cause, step))? {
            self.causes.pop_first();
        } else if step == cause {
            // The change's own failure says more.
            request.run_step(push, step)?;
            return Err(refusal(format_args!(
                "it lacks some effects that the triggers of {} have on the server. Another client has changed what they \
                 use, or this one has left effects out. Don't pull: save what only this copy has, delete its files, and \
                 write that again in a new copy",
                change.table
            )));
        }
        self.fire_here
            .then(|| request.between_steps(|it| narrowed(it, change, &push.steps[step].stmt)))
            .transpose()
    }

    /// Tries `cause` now, and takes a candidate at or after `from` for each effect, if all have one.
    fn claim(
        &mut self,
        request: &mut Request<'_>,
        push: Push<'_>,
        changes: &Changes<'_>,
        (cause, from): (usize, usize),
    ) -> Result<bool, Error> {
        let stmt = request.between_steps(|it| narrowed(it, &changes[&cause], &push.steps[cause].stmt))?;
        let mut claimed = Vec::new();
        let fits = rehearse(request, push, &stmt, Effects::Triggers, |connection, mut rows| {
            rows.iter().position(|row| is_like(row, &changes[&cause])).map(|own| rows.remove(own));
            let is_volatile = rows.iter().any(|row| self.volatile.contains(&(row.action, row.table.clone())));
            let last =
                BTreeMap::from_iter(rows.iter().enumerate().map(|(at, row)| ((&row.table, row.rowid), at)));
            let inserts = rows.iter().enumerate().filter(|it| it.1.action == sys::SQLITE_INSERT);
            let last_inserts = BTreeMap::from_iter(inserts.map(|(at, row)| (&row.table, at)));
            'rows: for (at, row) in rows.iter().enumerate() {
                let Some(candidates) = self.candidates.get_mut(&row.table) else { return Ok(false) };
                let is_overwritten = last[&(&row.table, row.rowid)] != at
                    || row.action == sys::SQLITE_DELETE && last_inserts.get(&row.table) > Some(&at);
                for &step in candidates.range(from..).take(rows.len() + MISFITS_MAX) {
                    fiber::share_thread()?;
                    let change = &changes[&step];
                    if is_like(row, change)
                        && (is_overwritten || has_made(connection, row, change, is_volatile)?)
                    {
                        candidates.remove(&step);
                        claimed.push(step);
                        continue 'rows;
                    }
                }
                return Ok(false);
            }
            Ok(true)
        })? == Some(true);
        for step in claimed.into_iter().filter(|_| !fits) {
            self.candidates.entry(changes[&step].table.clone()).or_default().insert(step);
        }
        Ok(fits)
    }
}

/// An upsert is sent as if it set every column, which would fire each `UPDATE OF`. This sets only those that differ.
fn narrowed(connection: &Connection, change: &Change<'_>, stmt: &Stmt) -> Result<Stmt, Error> {
    let names = primary_key(connection, "main", &change.table)?;
    let key = Vec::from_iter(change.row.iter().filter(|it| names.contains(&it.0)));
    let is_upsert = stmt.sql.as_deref().is_some_and(|sql| sql.contains("DO UPDATE"));
    if !is_upsert || key.is_empty() || key.len() < names.len() {
        return Ok(stmt.clone());
    }
    let equal = |parts: &[&(String, &Value)], separator| {
        Vec::from_iter(parts.iter().map(|it| format!("{} = ?", quoted(&it.0)))).join(separator)
    };
    let (table, filter) = (quoted(&change.table), equal(&key, " AND "));
    let columns = Vec::from_iter(change.row.iter().map(|it| quoted(&it.0))).join(", ");
    let args = Vec::from_iter(key.iter().map(|it| it.1.clone()));
    let Some(old) =
        connection.run_own(&format!("SELECT {columns} FROM main.{table} WHERE {filter}"), &args)?.pop()
    else {
        return Ok(stmt.clone());
    };
    let mut set =
        Vec::from_iter(change.row.iter().zip(&old).filter(|(new, old)| new.1 != *old).map(|it| it.0));
    if set.is_empty() {
        set.push(key[0]);
    }
    let args = Vec::from_iter(set.iter().map(|it| it.1.clone()).chain(args));
    Ok(Stmt::new(format!("UPDATE main.{table} SET {} WHERE {filter}", equal(&set, ", "))).with_args(args))
}

/// Runs a step, shows `judge` the rows that it changed, and undoes it. `None` if the step failed.
fn rehearse(
    request: &mut Request<'_>,
    push: Push<'_>,
    stmt: &Stmt,
    effects: Effects,
    judge: impl FnOnce(&Connection, Vec<RowChange>) -> Result<bool, Error>,
) -> Result<Option<bool>, Error> {
    let connection = request.stream.held();
    connection.command("SAVEPOINT try")?;
    connection.allow(effects);
    // One row more than the piece has steps is enough to show that they don't fit.
    connection.handle().watch_rows(push.steps.len() + 1);
    let ran = request.execute(stmt, None);
    let rows = request.stream.connection.iter().flat_map(|it| it.handle().watched_rows()).collect();
    let verdict = match ran {
        Ok(_) => Some(request.between_steps(|connection| judge(connection, rows))?),
        Err(error) if is_hosts(&error) || !request.stream.has_live_transaction() => return Err(error),
        Err(_) => None,
    };
    let connection = request.stream.held();
    connection.allow(Effects::None);
    connection.command("ROLLBACK TO try")?;
    connection.command("RELEASE try").map(|()| verdict)
}

/// Whether a step deletes a row that is in the way of its table's next change. A `REPLACE` does, and fires nothing by it.
fn is_replaced(
    request: &mut Request<'_>,
    push: Push<'_>,
    changes: &Changes<'_>,
    step: usize,
) -> Result<bool, Error> {
    let change = &changes[&step];
    if change.action() != sys::SQLITE_DELETE {
        return Ok(false);
    }
    let next = changes.range(step + 1..).find(|it| it.1.table == change.table);
    let Some((&next, insert)) = next.filter(|it| it.1.action() == sys::SQLITE_INSERT) else {
        return Ok(false);
    };
    Ok(change.key.iter().all(|part| insert.row.contains(part))
        || rehearse(request, push, &push.steps[next].stmt, Effects::None, |_, _| Ok(true))?.is_none())
}

/// An upsert is sent as an insert, whichever it did.
fn is_like(row: &RowChange, change: &Change<'_>) -> bool {
    row.table == change.table && (row.action == sys::SQLITE_DELETE) == (change.action() == sys::SQLITE_DELETE)
}

/// Whether the row is now as `change` would leave it. Of volatile values, only a key that is the rowid counts.
fn has_made(
    connection: &Connection,
    row: &RowChange,
    change: &Change<'_>,
    is_volatile: bool,
) -> Result<bool, Error> {
    let deletes = row.action == sys::SQLITE_DELETE;
    let mut find = format!("SELECT 1 FROM main.{} WHERE ", quoted(&row.table));
    find += &if deletes { "1".into() } else { format!("_rowid_ = {}", row.rowid) };
    let key = if is_volatile { primary_key(connection, "main", &row.table)? } else { Vec::new() };
    let kept = change.key.iter().filter(|part| change.set.iter().all(|it| it.0 != part.0));
    let written = change.row.iter().chain(&change.set);
    let mut args = Vec::<Value>::new();
    for ((column, value), is_sure) in kept.map(|it| (it, true)).chain(written.map(|it| (it, !is_volatile))) {
        if is_sure || key.contains(column) {
            let name = quoted(column);
            find += &format!(" AND ({name} IS ? OR {} AND {name} IS NOT _rowid_)", u8::from(!is_sure));
            args.push((*value).clone());
        }
    }
    Ok(connection.run_own(&find, &args)?.is_empty() == deletes)
}

/// What a statement's triggers may change. Nothing, if it doesn't fit the schema yet.
fn effects_of(connection: &mut Connection, sql: &str) -> Result<Vec<Write>, Error> {
    let [all, own] = [Effects::Triggers, Effects::None].map(|effects| {
        connection.allow(effects);
        connection.writes_of(sql).or_else(|error| if is_hosts(&error) { Err(error) } else { Ok(Vec::new()) })
    });
    let mut all = all?;
    for own in own? {
        let is_own = |it: &Write| (it.action, &it.table, &it.column) == (own.action, &own.table, &own.column);
        all.iter().position(is_own).map(|at| all.swap_remove(at));
    }
    Ok(all)
}

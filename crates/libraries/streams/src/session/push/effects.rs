//! Stores a change only with the effects that the server's triggers give it.
//!
//! A push doesn't say which of its changes are effects. If no trigger could have made any, nothing can be doubled, and the
//! triggers fire here. Otherwise each change that has triggers is a *cause*, and its client has sent its effects right
//! beside it. That *group* is stored only if it leaves every row as the cause alone does with the server's triggers on.
//! A cause with no group fires them too, if they can only note the time.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use tidewell_budget::fiber::{self, Time};
use tidewell_engine::{Connection, Effects};
use tidewell_hrana::{Error, Stmt};
use tidewell_schema_changes::schema::text;
use tidewell_sql_text::quoted;
use tidewell_sqlite::sys::{SQLITE_DELETE, SQLITE_INSERT, SQLITE_UPDATE};

use super::change::{Change, Found, Writes, sql_of};
use super::refusal;
use super::rehearsal::{Outcome, Rehearsal, Volatile};
use super::strays::{Strays, first_time};
use super::triggers::Triggers;
use crate::session::request::Request;
use crate::session::standing::is_hosts;

/// How often a cause runs again, each time at a clock twice as far ahead, to show which of its values are volatile.
const RERUNS_MAX: u32 = 32;
/// Just over a second.
const TICK_MS: i64 = 1001;
/// By then, 136 years on, every period that the rows name is over.
const FAR_MS: i64 = TICK_MS << RERUNS_MAX;
/// How many changes ahead may be the cause of the next one, of those that may be effects too and of the others.
const CAUSES_AHEAD: usize = 3;

/// What a statement's triggers may change.
struct Reach {
    alone: Writes,
    /// In a copy that has foreign keys on.
    with_actions: Writes,
}

/// Changes among which the schema stays the same.
pub struct Span<'a> {
    stmts: &'a [&'a Stmt],
    /// Empty if the schema has no trigger.
    changes: BTreeMap<usize, Change<'a>>,
    reaches: BTreeMap<&'a str, Reach>,
    /// All that the causes may change.
    effects: Writes,
    causes: BTreeSet<usize>,
    /// The causes that can't be effects.
    sure_causes: BTreeSet<usize>,
    has_effects: bool,
    triggers: Triggers,
}

/// The changes to run next, with their places, in the order in which they are due.
pub struct Group<'a> {
    pub stmts: Vec<(usize, Cow<'a, Stmt>)>,
    pub effects: Effects,
}

/// One way in which a copy may have run a cause.
#[derive(Clone, Copy)]
struct Reading<'a> {
    cause: usize,
    stmt: &'a Stmt,
    effects: Effects,
}

pub fn triggered_tables(connection: &Connection) -> Result<BTreeSet<String>, Error> {
    let find = "SELECT lower(tbl_name) FROM main.sqlite_schema WHERE type = 'trigger'";
    Ok(connection.run_own(find, &[])?.iter().map(|row| text(&row[0])).collect())
}

/// What a statement's triggers may write. Leaves the connection with `effects` allowed.
pub fn of_triggers(connection: &mut Connection, sql: &str, effects: Effects) -> Result<Writes, Error> {
    if triggered_tables(connection)?.is_empty() {
        return Ok(Writes::new());
    }
    let reach = Reach::of(connection, sql);
    connection.allow(effects);
    Ok(reach?.alone)
}

impl<'a> Span<'a> {
    pub fn plan(connection: &mut Connection, stmts: &'a [&'a Stmt]) -> Result<Self, Error> {
        let triggered = triggered_tables(connection)?;
        let (mut changes, mut reaches, mut causes) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        for (at, stmt) in stmts.iter().enumerate().filter(|_| !triggered.is_empty()) {
            fiber::share_thread()?;
            let sql = sql_of(stmt);
            let Some(change) = Change::parse(sql, &stmt.args) else { continue };
            if triggered.contains(&change.table) {
                if !reaches.contains_key(sql) {
                    reaches.insert(sql, Reach::of(connection, sql)?);
                }
                causes.extend((!reaches[sql].alone.is_empty()).then_some(at));
            }
            changes.insert(at, change);
        }
        let effects = Writes::from_iter(reaches.values().flat_map(|it| it.alone.iter().cloned()));
        let is_effect = |change: &Change<'_>| change.writes().is_subset(&effects);
        let sure_causes = causes.iter().copied().filter(|at| !is_effect(&changes[at])).collect();
        let has_effects = changes.values().any(is_effect);
        let triggers = if causes.is_empty() { Triggers::default() } else { Triggers::read(connection)? };
        Ok(Self { stmts, changes, reaches, effects, causes, sure_causes, has_effects, triggers })
    }

    /// The change at a place, if it is a cause, and what its triggers may write.
    pub fn cause(&self, at: usize) -> Option<(&Change<'a>, &Writes)> {
        self.causes.contains(&at).then(|| (&self.changes[&at], &self.reaches[sql_of(self.stmts[at])].alone))
    }

    /// The group that begins at `from`, once all before that has run.
    pub fn group(
        &self,
        request: &mut Request<'_>,
        strays: &mut Strays,
        from: usize,
    ) -> Result<Group<'a>, Error> {
        let as_sent = |places: &[usize]| Group {
            stmts: places.iter().map(|&at| (at, Cow::Borrowed(self.stmts[at]))).collect(),
            effects: Effects::None,
        };
        if from == 0 {
            strays.begin_span();
        }
        let Some(change) = self.changes.get(&from) else { return Ok(as_sent(&[from])) };
        let is_cause = self.causes.contains(&from);
        if !self.has_effects {
            return self.ungrouped(request, strays, from);
        }
        let ahead = [&self.causes, &self.sure_causes].map(|it| it.range(from..).take(CAUSES_AHEAD).copied());
        let ahead = BTreeSet::from_iter(ahead.into_iter().flatten());
        // An effect can have triggers too, and come before its own cause.
        for &cause in ahead.iter().rev() {
            let fits = self.groups_of(request, from, cause)?;
            // What only a wider reading has may belong to the next cause. If not, it runs as a direct write.
            if let Some(places) = fits.first() {
                self.note(request, strays, cause, Some(&fits.concat()))?;
                return Ok(as_sent(places));
            }
        }
        if is_cause && !self.is_replaced(request, from)? && !self.lasting_writes(request, from)?.is_empty() {
            self.require_success(request, from)?;
            return Err(refusal(format_args!(
                "it lacks some effects that the triggers of {} have on the server. Another client or the clock has \
                 changed what they use, or this one has left effects out. Don't pull: save what only this copy has, delete its files, and \
                 write that again in a new copy",
                change.table
            )));
        }
        self.note(request, strays, from, None)?;
        self.ungrouped(request, strays, from)
    }

    /// A row that a trigger inserts here may get another key than it has in the copy, and later changes then miss it.
    fn ungrouped(&self, request: &mut Request<'_>, strays: &Strays, at: usize) -> Result<Group<'a>, Error> {
        let change = &self.changes[&at];
        if change.action() != SQLITE_INSERT
            && strays.filled.contains(&change.table)
            && request.between_steps(|it| change.find(it))? == Found::Nothing
        {
            return Err(refusal(format_args!(
                "it changes a row of {} to which a trigger may have given another key on the server. Don't pull: save \
                 what only this copy has, delete its files, and write that again in a new copy. Push and pull before \
                 you change such a row",
                change.table
            )));
        }
        self.alone(request, at)
    }

    /// Due once the server's triggers have written for the change at a place.
    pub fn note_firing(&self, strays: &mut Strays, at: usize) {
        if let Some((_, reach)) = self.cause(at).filter(|_| !self.has_effects) {
            strays.filled.extend(reach.iter().filter(|it| it.0 == SQLITE_INSERT).map(|it| it.1.clone()));
        }
    }

    /// What a change's triggers may have written, but for notes of the time, which do no harm twice.
    fn lasting_writes(&self, request: &mut Request<'_>, at: usize) -> Result<Writes, Error> {
        let reach = &self.reaches[sql_of(self.stmts[at])].alone;
        let mut writes = self.triggers.possible(request, &self.changes[&at], reach)?;
        writes.retain(|(_, table, column)| !column.iter().any(|it| self.triggers.only_stamp(table, it)));
        Ok(writes)
    }

    /// An upsert that updates is sent with the values that it left, and not those that it tried to insert. So a trigger
    /// that goes by those may write here, though it didn't in the copy.
    fn refuse_untried_values(&self, request: &mut Request<'_>, at: usize) -> Result<(), Error> {
        let change = &self.changes[&at];
        let attempt = change.attempt().filter(|_| self.triggers.judge_before_insert(&change.table));
        let Some(attempt) = attempt else { return Ok(()) };
        if request.between_steps(|it| change.find(it))? == Found::Nothing
            || self.lasting_writes(request, at)?.is_empty()
        {
            return Ok(());
        }
        let mut rehearsal = Rehearsal::begin(request, Effects::Triggers, 0)?;
        let count = rehearsal.run(&attempt)?;
        rehearsal.undo()?;
        if count.unwrap_or(0) == 0 {
            return Ok(());
        }
        Err(refusal(format_args!(
            "its upsert into {} would fire a BEFORE INSERT trigger for values that it may never have tried to insert. \
             Don't pull: save what only this copy has, delete its files, and write that again by UPDATE in a new copy",
            change.table
        )))
    }

    /// Gives the error of a change that is to be refused, or the one that a trigger raises. Those say more.
    fn require_success(&self, request: &mut Request<'_>, at: usize) -> Result<(), Error> {
        let mut rehearsal = Rehearsal::begin(request, Effects::None, 0)?;
        let fails = rehearsal.run(self.stmts[at])?.is_none();
        rehearsal.undo()?;
        if fails {
            return request.execute(self.stmts[at], None).map(drop);
        }
        let Group { stmts, effects } = self.alone(request, at)?;
        request.stream.held().allow(effects);
        match request.execute(&stmts[0].1, None) {
            // An effect can collide with the one that the copy has sent.
            Err(error) if is_hosts(&error) || !error.message.contains("constraint failed") => Err(error),
            _ => Ok(()),
        }
    }

    /// Whether the `columns` in which a change notes the time have one already, or get one from the next cause.
    fn renews_times(&self, request: &mut Request<'_>, at: usize, columns: &[String]) -> Result<bool, Error> {
        let change = &self.changes[&at];
        let tests = columns.iter().map(|it| format!("coalesce({} GLOB '*[1-9]*', 0)", quoted(it)));
        let test = Vec::from_iter(tests).join(" AND ");
        let has_times = |it: &Connection| Ok(change.read_before(it, &test)? == Some(vec![1.into()]));
        if request.between_steps(has_times)? {
            return Ok(true);
        }
        let next = self.sure_causes.range(at..).next().filter(|cause| self.may_belong(at, **cause));
        let Some(&cause) = next else { return Ok(false) };
        let mut rehearsal = Rehearsal::begin(request, Effects::Triggers, 0)?;
        rehearsal.run(self.stmts[cause])?;
        let gets_times = rehearsal.read(has_times)?;
        rehearsal.undo().map(|()| gets_times)
    }

    /// A change that came with no effects. It fires the server's triggers, even those that can only raise an error.
    fn alone(&self, request: &mut Request<'_>, at: usize) -> Result<Group<'a>, Error> {
        let (change, stmt) = (&self.changes[&at], self.stmts[at]);
        let fires = self.causes.contains(&at)
            || self.reaches.contains_key(sql_of(stmt))
                && request.between_steps(|connection| change.find(connection))? != Found::Same;
        if !fires || self.is_replaced(request, at)? {
            return Ok(Group { stmts: vec![(at, Cow::Borrowed(stmt))], effects: Effects::None });
        }
        self.refuse_untried_values(request, at)?;
        let stmt = request.between_steps(|it| Ok(change.narrowed(it, stmt, |_| false)?.swap_remove(0)))?;
        Ok(Group { stmts: vec![(at, stmt)], effects: Effects::Triggers })
    }

    /// Tells `strays` of a change that is taken for no effect, and of the `group` whose cause it is.
    fn note(
        &self,
        request: &mut Request<'_>,
        strays: &mut Strays,
        at: usize,
        group: Option<&[usize]>,
    ) -> Result<(), Error> {
        let (change, writes) = (&self.changes[&at], self.changes[&at].writes());
        let mut unmade =
            self.reaches.get(sql_of(self.stmts[at])).map(|it| it.alone.clone()).unwrap_or_default();
        let is_sure = !writes.is_subset(&self.effects);
        if is_sure && unmade.is_empty() {
            return strays.note_cause(unmade, false, true);
        }
        let (found, inserts) =
            (request.between_steps(|it| change.find(it))?, change.action() == SQLITE_INSERT);
        let is_idle = found == Found::Same || found == Found::Nothing && !inserts;
        // Two direct writes that could each have caused the other would refuse each other.
        if !is_sure && !is_idle && !writes.is_subset(&unmade) {
            match &found {
                Found::Differs(columns)
                    if !inserts && columns.iter().all(|it| self.triggers.only_stamp(&change.table, it)) =>
                {
                    if !self.renews_times(request, at, columns)? {
                        strays.note_direct(&writes.iter().map(first_time).collect(), &found)?;
                    }
                }
                _ => strays.note_direct(&writes, &found)?,
            }
        }
        let effects = group.into_iter().flatten().filter(|it| **it != at).map(|it| &self.changes[it]);
        let spares_table = match group {
            Some(group) if is_sure && !strays.is_inherited => self.spares_its_table(request, at, group)?,
            _ => false,
        };
        for (action, table, column) in Writes::from_iter(effects.flat_map(Change::writes)) {
            let searches = match &column {
                Some(column) => request.between_steps(|it| self.triggers.search(it, &table, column))?,
                None => false,
            };
            let may_stray = action == SQLITE_UPDATE && !(spares_table && table == change.table);
            unmade.retain(|it| {
                let is_other_update = may_stray && it.0 == action && (searches || it.2 != column);
                it.1 != table || (it.0 == SQLITE_DELETE) != (action == SQLITE_DELETE) || is_other_update
            });
        }
        if !unmade.is_empty() {
            unmade = &unmade
                & &self.triggers.possible(request, change, &self.reaches[sql_of(self.stmts[at])].alone)?;
        }
        // An insert brings its whole row, and a pull replays an upsert's time as a direct write. Only a search can be stale.
        let is_whole = inserts || !unmade.is_empty() && self.is_replaced(request, at)?;
        for write @ (_, table, column) in &unmade.clone() {
            if let Some(column) = column
                && (!is_whole || request.between_steps(|it| self.triggers.search(it, table, column))?)
            {
                unmade.insert(first_time(write));
            }
        }
        strays.note_cause(unmade, group.is_none() || is_idle || inserts && found != Found::Nothing, is_sure)
    }

    /// Whether a sure cause can have no stray in its own table. Its triggers keep to its row there, and of the changes
    /// beside it only its `group` has that row.
    fn spares_its_table(&self, request: &mut Request<'_>, at: usize, group: &[usize]) -> Result<bool, Error> {
        let (change, reach) = (&self.changes[&at], &self.reaches[sql_of(self.stmts[at])]);
        let may_be_effect =
            |at: &usize| self.changes.get(at).is_some_and(|it| it.writes().is_subset(&self.effects));
        let mut beside = (0..at).rev().take_while(may_be_effect).chain((at + 1..).take_while(may_be_effect));
        let group = BTreeSet::from_iter(group);
        Ok(change.action() == SQLITE_UPDATE
            && reach.with_actions == reach.alone
            && reach.alone.iter().all(|it| it.1 != change.table || it.0 == SQLITE_UPDATE)
            && beside.all(|it| group.contains(&it) || !self.changes[&it].may_name_row_of(change))
            && request.between_steps(|it| self.triggers.keep_to_their_row(it, change))?)
    }

    /// The places of a cause and all its effects, for each reading by which they begin at `from`.
    fn groups_of(
        &self,
        request: &mut Request<'_>,
        from: usize,
        cause: usize,
    ) -> Result<Vec<Vec<usize>>, Error> {
        let mut fits = Vec::new();
        if !self.may_belong(from, cause) || !self.may_belong(from.max(cause.saturating_sub(1)), cause) {
            return Ok(fits);
        }
        let (change, reach) = (&self.changes[&cause], &self.reaches[sql_of(self.stmts[cause])]);
        let has_neighbour = from < cause || self.may_belong(cause + 1, cause);
        let is_watched = |column: &str| has_neighbour && self.triggers.watch(&change.table, column);
        let narrowed = request.between_steps(|it| change.narrowed(it, self.stmts[cause], is_watched))?;
        let replacing = Vec::from_iter(change.replacing().filter(|_| from < cause).map(Cow::Owned));
        let actions = (reach.with_actions != reach.alone).then_some(Effects::TriggersAndActions);
        for stmts in [narrowed, replacing] {
            for stmt in &stmts {
                for effects in [Effects::Triggers].into_iter().chain(actions) {
                    if let Some(places) = self.fit(request, from, &Reading { cause, stmt, effects })? {
                        fits.push(places);
                        break;
                    }
                }
            }
            if !fits.is_empty() {
                break;
            }
        }
        Ok(fits)
    }

    /// The places of a cause and all its effects, if by this reading they begin at `from`.
    fn fit(
        &self,
        request: &mut Request<'_>,
        from: usize,
        reading: &Reading<'_>,
    ) -> Result<Option<Vec<usize>>, Error> {
        let Some(mut due) = self.fire(request, reading, &[], 0)? else { return Ok(None) };
        // Each change may come with the deletion of a row that it replaces.
        if reading.cause - from > 2 * due.count {
            return Ok(None);
        }
        let mut rehearsal = Rehearsal::begin(request, Effects::None, self.stmts.len())?;
        let Some(places) = self.run_group(&mut rehearsal, from, reading.cause, due.count)? else {
            return rehearsal.undo().map(|()| None);
        };
        let unnamed = places.iter().filter(|&&at| due.has_unnamed_rows || self.makes_way(at, reading.cause));
        let probes = Vec::from_iter(unnamed.map(|at| &self.changes[at]));
        let sent = rehearsal.outcome(&probes)?;
        rehearsal.undo()?;
        if !probes.is_empty() {
            let Some(probed) = self.fire(request, reading, &probes, 0)? else { return Ok(None) };
            due = probed;
        }
        let fits = sent.has_rows_of(&due)
            && sent.keeps_within(&due, &probes)
            && has_steady_values(&sent, &due, |ms| self.fire(request, reading, &probes, ms))?;
        Ok(fits.then_some(places))
    }

    /// What the server's triggers would do, so long from now. `None` if no group could do the same.
    fn fire(
        &self,
        request: &mut Request<'_>,
        reading: &Reading<'_>,
        probes: &[&Change<'_>],
        ahead_ms: i64,
    ) -> Result<Option<Outcome>, Error> {
        request.time = Time::Ahead(ahead_ms);
        let mut rehearsal = Rehearsal::begin(request, reading.effects, self.stmts.len())?;
        let count = rehearsal.run(reading.stmt)?.filter(|&it| it <= self.stmts.len());
        let outcome = count.map(|_| rehearsal.outcome(probes)).transpose()?;
        rehearsal.undo().map(|()| outcome)
    }

    /// Runs the changes from `from` on, through the cause, until they have changed exactly `due` rows.
    fn run_group(
        &self,
        rehearsal: &mut Rehearsal<'_, '_>,
        from: usize,
        cause: usize,
        mut due: usize,
    ) -> Result<Option<Vec<usize>>, Error> {
        // Clients send what a trigger does to its own row ahead of the change that makes or overwrites that row.
        let (late, early): (Vec<_>, Vec<_>) = (from..cause).partition(|at| {
            self.changes
                .get(at)
                .is_some_and(|it| it.action() == SQLITE_UPDATE && it.may_name_row_of(&self.changes[&cause]))
        });
        let (mut places, mut count) = (Vec::new(), 0);
        for at in early
            .into_iter()
            .chain([cause])
            .chain(late)
            .chain(cause + 1..)
            .take_while(|&at| self.may_belong(at, cause))
        {
            let Some(now) = rehearsal.run(self.stmts[at])? else { break };
            if self.makes_way(at, cause) {
                due += now - count;
            }
            count = now;
            places.push(at);
            if count > due {
                break;
            } else if count == due && from + places.len() > cause {
                return Ok(Some(places));
            }
        }
        Ok(None)
    }

    fn may_belong(&self, at: usize, cause: usize) -> bool {
        let reach = &self.reaches[sql_of(self.stmts[cause])].with_actions;
        at == cause
            || self
                .changes
                .get(&at)
                .is_some_and(|it| it.writes().is_subset(reach) || self.makes_way(at, cause))
    }

    /// Whether this can only be the deletion in a `REPLACE`, by the cause or by its trigger. SQLite doesn't count that.
    fn makes_way(&self, at: usize, cause: usize) -> bool {
        let (change, reach) = (&self.changes[&at], &self.reaches[sql_of(self.stmts[cause])].with_actions);
        let inserts = |it: &&Change<'_>| it.action() == SQLITE_INSERT && it.table == change.table;
        let by_trigger =
            || self.changes.get(&(at + 1)).filter(inserts).is_some_and(|it| it.writes().is_subset(reach));
        change.action() == SQLITE_DELETE
            && at != cause
            && !change.writes().is_subset(reach)
            && (at < cause && inserts(&&self.changes[&cause]) || by_trigger())
    }

    /// Whether a cause deletes a row that is in the way of the next insert. A `REPLACE` does, and fires nothing by it.
    fn is_replaced(&self, request: &mut Request<'_>, at: usize) -> Result<bool, Error> {
        let change = &self.changes[&at];
        if change.action() != SQLITE_DELETE {
            return Ok(false);
        }
        let next = self.changes.range(at + 1..).find(|&(&next, it)| {
            it.table == change.table || !self.may_belong(next, at) && !it.writes().is_subset(&self.effects)
        });
        let next = next.filter(|it| it.1.table == change.table && it.1.action() == SQLITE_INSERT);
        let Some((&next, insert)) = next else { return Ok(false) };
        if change.key.iter().all(|part| insert.row.contains(part)) {
            return Ok(true);
        }
        let mut rehearsal = Rehearsal::begin(request, Effects::None, 0)?;
        let fails = rehearsal.run(self.stmts[next])?.is_none();
        rehearsal.undo().map(|()| fails)
    }
}

/// Whether `sent` has the values of `due`, but for volatile ones. `rerun` fires the cause so many milliseconds ahead.
///
/// A time or a random number keeps changing. Today's total changes too when the day ends, but then it rests.
fn has_steady_values(
    sent: &Outcome,
    due: &Outcome,
    mut rerun: impl FnMut(i64) -> Result<Option<Outcome>, Error>,
) -> Result<bool, Error> {
    let mut volatile = Volatile::new();
    let mut fits_without = |more: Volatile| {
        volatile.extend(more);
        sent.has_values_of(due, &volatile)
    };
    if fits_without(Volatile::new()) {
        return Ok(true);
    }
    if let (Some(next), Some(last)) = (rerun(TICK_MS)?, rerun(2 * TICK_MS)?)
        && fits_without(&due.differences(&next) & &next.differences(&last))
    {
        return Ok(true);
    }
    let Some(far) = rerun(FAR_MS)? else { return Ok(false) };
    for doublings in 0..=RERUNS_MAX {
        if rerun(FAR_MS + (TICK_MS << doublings))?.is_some_and(|it| fits_without(far.differences(&it))) {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Reach {
    /// Leaves the connection with no effects allowed.
    fn of(connection: &mut Connection, sql: &str) -> Result<Self, Error> {
        let [with_actions, alone, own] =
            [Effects::TriggersAndActions, Effects::Triggers, Effects::None].map(|effects| {
                connection.allow(effects);
                // One that doesn't fit the schema fails when it runs.
                let writes = connection
                    .writes_of(sql)
                    .or_else(|it| if is_hosts(&it) { Err(it) } else { Ok(Vec::new()) })?;
                let writes = writes
                    .into_iter()
                    .map(|it| (it.action, it.table.1, it.column.map(|it| it.to_ascii_lowercase())));
                Ok::<_, Error>(Vec::from_iter(writes))
            });
        let own = own?;
        let others = |mut all: Vec<_>| {
            for own in &own {
                all.iter().position(|it| it == own).map(|at| all.swap_remove(at));
            }
            Writes::from_iter(all)
        };
        Ok(Self { alone: others(alone?), with_actions: others(with_actions?) })
    }
}

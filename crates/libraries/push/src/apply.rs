//! Runs a push's changes in order, with the server's [triggers](super::triggers) on.

use std::collections::BTreeMap;

use tidewell_engine::Effects;
use tidewell_hrana::{Error, Stmt, StmtResult};
use tidewell_sql_text::{Kind, TableChange, only_statement};
use tidewell_sqlite::sys::SQLITE_DELETE;

use super::actions::Later;
use super::change::{self, Change, sql_of};
use super::displaced::Displaced;
use super::triggers::Triggers;
use crate::pushing::Pushing;
use crate::refusal::refusal;
use crate::steps::Steps;

/// One piece's changes, as they run.
pub struct Changes<'r> {
    request: &'r mut dyn Steps,
    pushing: &'r mut Pushing,
    triggers: Triggers,
    /// What the connection allows. Changing that costs it its prepared statements.
    effects: Effects,
    /// Present if the schema has triggers, and this is the last piece.
    later: Option<Later>,
}

impl<'r> Changes<'r> {
    /// `last` has the changes of the push's last piece, if this is that.
    pub fn begin(
        request: &'r mut dyn Steps,
        pushing: &'r mut Pushing,
        last: Option<&[(usize, &Stmt)]>,
    ) -> Result<Self, Error> {
        request.connection().allow(Effects::Triggers);
        request.connection().handle().defer_keys();
        let triggers = request.between_steps(Triggers::read)?;
        let later = last
            .filter(|_| !triggers.is_empty())
            .map(|stmts| request.between_steps(|connection| pushing.actions.survey(connection, stmts)));
        Ok(Self { later: later.transpose()?, request, pushing, triggers, effects: Effects::Triggers })
    }

    fn allow(&mut self, effects: Effects) {
        if std::mem::replace(&mut self.effects, effects) != effects {
            self.request.connection().allow(effects);
        }
    }

    /// Runs the change of a step. The `next` one may insert the key that this deletes.
    pub fn run(&mut self, (step, stmt): (usize, &Stmt), next: Option<&Stmt>) -> Result<StmtResult, Error> {
        self.request.reach(step);
        let sql = only_statement(sql_of(stmt))?;
        let result = match Change::parse(sql, &stmt.args) {
            Some(change) => self.change_row(step, (&change, stmt), next)?,
            None => self.run_other(sql, stmt)?,
        };
        let garbled = &mut self.pushing.garbled;
        self.request.between_steps(|connection| garbled.note_values(connection, sql, &stmt.args))?;
        Ok(result)
    }

    fn change_row(
        &mut self,
        step: usize,
        (change, stmt): (&Change<'_>, &Stmt),
        next: Option<&Stmt>,
    ) -> Result<StmtResult, Error> {
        let table = &change.table;
        if !self.triggers.know(table) {
            self.allow(Effects::Triggers);
            self.request.between_steps(|connection| self.triggers.learn(connection, table))?;
        }
        let has_triggers = self.triggers.are_on(table);
        let next = next.filter(|_| change.action() == SQLITE_DELETE).and_then(Change::of);
        let insert = next.filter(|next| next.replaces(change));
        let is_replaced = insert.is_some();
        // As in a `REPLACE`, nothing fires for the row that goes.
        let is_quiet = is_replaced && self.triggers.bear_on(table);
        if let Some(insert) = insert.filter(|_| is_quiet) {
            let may_be_upsert = self.pushing.may_be_replayed;
            self.request
                .between_steps(|connection| self.triggers.judge_pair(connection, &insert, may_be_upsert))?;
        }
        self.rule_out_a_replace(change, stmt)?;
        let (actions, later) =
            (&mut self.pushing.actions, self.later.as_ref().filter(|_| !is_replaced).map(|it| (it, step)));
        let departures = actions.departures();
        let old_row = self.request.between_steps(|connection| actions.before(connection, change, later))?;
        // What a trigger deletes or changes has its actions at once, unless the change's own must wait.
        match (is_quiet, actions.departures() > departures) {
            (true, _) => self.allow(Effects::None),
            (_, true) => self.allow(Effects::Triggers),
            _ if has_triggers || !self.triggers.is_empty() && change.action() == SQLITE_DELETE => {
                self.allow(Effects::TriggersAndActions);
            }
            _ => {}
        }
        let Self { request, pushing, triggers, later, .. } = self;
        let stmt = triggers.judge(*request, (change, stmt), pushing.is_muted)?;
        let result = request.execute(&stmt)?;
        request.require_transaction()?;
        if let Some(deletions) = &mut pushing.deletions {
            deletions.after(triggers, change, &result)?;
        }
        pushing.garbled.after(change, &result)?;
        request.between_steps(|connection| {
            pushing.rowids.after(connection, change, &result)?;
            let is_skipped = change.action() == SQLITE_DELETE && result.affected_row_count == 0;
            if let Some(later) =
                later.as_ref().filter(|_| is_skipped && pushing.actions.departures() > departures)
            {
                let is_fixed = |column: &str| triggers.leave_alone(table, column);
                pushing.actions.stay(connection, (table, departures), (later, step), is_fixed)?;
            }
            pushing.actions.after(connection, change, old_row, result.last_insert_rowid)
        })?;
        Ok(result)
    }

    fn rule_out_a_replace(&mut self, change: &Change<'_>, stmt: &Stmt) -> Result<(), Error> {
        let displaced = &mut self.pushing.displaced;
        if change.action() == SQLITE_DELETE {
            if self.triggers.notice_a_replace(&change.table) {
                self.request.between_steps(|connection| displaced.note(connection, change, stmt))?;
            }
        } else if let Some(deleted) = displaced.take(change) {
            self.allow(Effects::None);
            deleted.require_no_conflict(self.request, &change.table, stmt)?;
            self.allow(Effects::Triggers);
        }
        Ok(())
    }

    /// A change of schema, or SQL that an application has put in a change's place.
    fn run_other(&mut self, sql: &str, stmt: &Stmt) -> Result<StmtResult, Error> {
        let kind = Kind::of(sql);
        if matches!(kind, Kind::Commit | Kind::Rollback | Kind::Savepoint) {
            return Err(refusal("one of its changes would end or undo a part of it"));
        }
        self.allow(Effects::Triggers);
        self.request.between_steps(|connection| self.pushing.garbled.before(connection, sql))?;
        let result = match self.request.execute(stmt) {
            // Another copy has pushed the same column.
            Err(error) if error.message.contains("duplicate column name") && change::adds_column(sql) => {
                StmtResult::default()
            }
            result => result?,
        };
        self.request.require_transaction()?;
        if kind.may_change_schema() {
            self.follow_schema(sql)?;
        }
        Ok(result)
    }

    fn follow_schema(&mut self, sql: &str) -> Result<(), Error> {
        let Pushing { actions, rowids, displaced, garbled, .. } = self.pushing;
        *displaced = Displaced::default();
        actions.forget_schema();
        rowids.forget_schema();
        if let Some(TableChange::Rename(old, new)) = TableChange::parse(sql) {
            let (old, new) = (old.name.to_ascii_lowercase(), new.to_ascii_lowercase());
            actions.rename(&old, &new);
            rowids.rename(&old, &new);
            garbled.rename(&old, &new);
        }
        (self.triggers, self.later) = (self.request.between_steps(Triggers::read)?, None);
        Ok(())
    }
}

pub fn rename<T>(tables: &mut BTreeMap<String, T>, old: &str, new: &str) {
    if let Some(notes) = tables.remove(old) {
        tables.insert(new.to_owned(), notes);
    }
}

//! Runs a push's changes at once and in order, with the server's triggers and its keys' actions on.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_engine::Effects;
use tidewell_hrana::{Error, Stmt, StmtResult};
use tidewell_sql_text::{Kind, TableChange, only_statement};
use tidewell_sqlite::sys::{SQLITE_DELETE, SQLITE_INSERT};

use crate::change::{self, Change, Identity, sql_of, with_clause};
use crate::pushing::Pushing;
use crate::refusal::refusal;
use crate::rowids;
use crate::steps::Steps;
use crate::table::{Table, for_each_child};
use crate::triggers::Triggers;
use crate::upserts::Upsert;

/// One piece's changes, as they run.
pub struct Changes<'r> {
    request: &'r mut dyn Steps,
    pushing: &'r mut Pushing,
    triggers: Triggers,
    tables: BTreeMap<String, Arc<Table>>,
}

impl<'r> Changes<'r> {
    pub fn begin(request: &'r mut dyn Steps, pushing: &'r mut Pushing) -> Result<Self, Error> {
        let (connection, lag) = (request.connection(), pushing.lag.clone());
        connection.handle().watch_effects(Some(Box::new(move |effect| lag.lock().add(effect))));
        connection.forget_programs();
        connection.handle().defer_keys();
        let triggers = request.between_steps(Triggers::read)?;
        Ok(Self { request, pushing, triggers, tables: BTreeMap::new() })
    }

    /// Does some `work` under fewer effects. That costs the connection its prepared statements.
    fn with_only<T>(
        &mut self,
        effects: Effects,
        work: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.request.connection().allow(effects);
        let done = work(self)?;
        self.request.require_transaction()?;
        self.request.connection().allow(Effects::TriggersAndActions);
        Ok(done)
    }

    pub fn run(&mut self, step: usize, stmt: &Stmt) -> Result<StmtResult, Error> {
        self.request.reach(step);
        self.pushing.lag.lock().advance();
        let sql = only_statement(sql_of(stmt))?;
        let result = match Change::parse(sql, &stmt.args) {
            Some(change) => self.change_row(&change, stmt).map_err(|error| self.triggers.explain(error))?,
            None => self.run_other(sql, stmt)?,
        };
        self.request.require_transaction()?;
        let Pushing { lag, deletions, garbled, .. } = self.pushing;
        lag.lock().require_no_followers()?;
        deletions.require_apart(&lag.lock().deleted_by_triggers)?;
        self.request.between_steps(|connection| garbled.note_values(connection, sql, &stmt.args))?;
        Ok(result)
    }

    fn table(&mut self, name: &str) -> Result<Arc<Table>, Error> {
        if !self.tables.contains_key(name) {
            if !self.triggers.is_empty() {
                self.with_only(Effects::Triggers, |Self { request, triggers, .. }| {
                    request.between_steps(|connection| triggers.learn(connection, name))
                })?;
            }
            let table = self.request.between_steps(|connection| Table::of(connection, name))?;
            self.tables.insert(name.to_owned(), table.into());
        }
        Ok(self.tables[name].clone())
    }

    fn change_row(&mut self, change: &Change<'_>, stmt: &Stmt) -> Result<StmtResult, Error> {
        let table = self.table(&change.table)?;
        rowids::require_same_rows(change, &table, &self.triggers)?;
        self.request.between_steps(|connection| self.triggers.require_not_owned(connection, change))?;
        let result = match change.action() {
            SQLITE_DELETE => self.delete(change, stmt, &table)?,
            SQLITE_INSERT => self.insert(change, stmt, &table)?,
            _ => self.update(change, stmt, &table)?,
        };
        self.request.require_transaction()?;
        self.pushing.garbled.after(change, &result)?;
        self.pushing.rowids.after(change, &table, &result);
        Ok(result)
    }

    fn delete(&mut self, change: &Change<'_>, stmt: &Stmt, table: &Table) -> Result<StmtResult, Error> {
        let Self { request, pushing: Pushing { lag, displaced, deletions, .. }, triggers, .. } = self;
        let (name, old) = (&change.table, change.old_identity(table));
        old.map_or(Ok(()), |it| lag.lock().require_not_spared(name, it.row))?;
        let slot = old.map(|it| it.slot);
        request.between_steps(|connection| displaced.note(connection, triggers, (change, stmt), slot))?;
        let result = request.execute(stmt)?;
        request.require_transaction()?;
        if result.affected_row_count > 0 {
            deletions.note(name);
        } else if triggers.on(name).may_keep_a_row {
            let spare = |table: &str, key: &[_]| lag.lock().note_spared(table, key);
            request.between_steps(|connection| for_each_child(connection, change, spare))?;
        }
        old.map_or(Ok(()), |it| lag.lock().note_deletion(name, it.row, it.slot))?;
        Ok(result)
    }

    fn update(&mut self, change: &Change<'_>, stmt: &Stmt, table: &Table) -> Result<StmtResult, Error> {
        let (name, old, new) = (&change.table, change.old_identity(table), change.new_identity(table));
        self.rule_out_a_replace(change, stmt, new)?;
        let (request, lag) = (&mut *self.request, &self.pushing.lag);
        if let Some(new) = new.filter(|_| new != old) {
            lag.lock().take_key(name, new.row, new.slot)?;
        }
        let Some(row) = old.map(|it| it.row).filter(|&row| lag.lock().knows(name, row)) else {
            return request.execute(&with_clause(stmt, "ABORT"));
        };
        if change.gives_any(&table.set_by_actions) {
            lag.lock().require_not_spared(name, row)?;
        }
        let may_repeat = lag.lock().may_repeat_an_action(change, row);
        change.set.iter().for_each(|it| lag.lock().catch_up(name, row, &it.0));
        match request.between_steps(|connection| change.differences(connection, &table.key))? {
            None => lag.lock().require_not_removed(name, row)?,
            Some(columns) if may_repeat && columns.is_empty() => {
                return Ok(StmtResult { affected_row_count: 1, ..StmtResult::default() });
            }
            Some(_) => {}
        }
        request.execute(&with_clause(stmt, "ABORT"))
    }

    fn insert(&mut self, change: &Change<'_>, stmt: &Stmt, table: &Table) -> Result<StmtResult, Error> {
        let (name, identity) = (&change.table, change.new_identity(table));
        self.rule_out_a_replace(change, stmt, identity)?;
        let Self { request, pushing: Pushing { lag, .. }, triggers, .. } = self;
        // An application's own upsert says what it means.
        let Some(plain) = change.as_plain_insert(stmt) else { return request.execute(stmt) };
        // Where nothing can tell which columns are set, setting them all is the same.
        let is_known = |it: &Identity| [it.row, it.slot].iter().any(|&hash| lag.lock().knows(name, hash));
        let Some(Identity { row, slot }) = identity.filter(|it| triggers.bear_on(name) || is_known(it))
        else {
            return request.execute(&with_clause(stmt, "ABORT"));
        };
        match request.between_steps(|connection| change.differences(connection, &table.key))? {
            Some(differing) if plain.len() < sql_of(stmt).len() => {
                Upsert { change, key: &table.key, row, differing }.run(*request, triggers, lag)
            }
            _ => {
                lag.lock().take_key(name, row, slot)?;
                let result = request
                    .execute(&with_clause(&Stmt { sql: Some(plain.into()), ..stmt.clone() }, "ABORT"))?;
                if result.affected_row_count == 0 && triggers.on(name).may_skip {
                    lag.lock().note_skipped(name, row, slot)?;
                }
                Ok(result)
            }
        }
    }

    fn rule_out_a_replace(
        &mut self,
        write: &Change<'_>,
        stmt: &Stmt,
        new: Option<Identity>,
    ) -> Result<(), Error> {
        let Self { request, pushing, triggers, .. } = self;
        let slot = new.map(|it| it.slot);
        let deleted = request.between_steps(|it| pushing.displaced.judge(it, triggers, write, slot))?;
        deleted.map_or(Ok(()), |deleted| {
            self.with_only(Effects::None, |it| deleted.require_no_conflict(it.request, &write.table, stmt))
        })
    }

    /// A change of schema, or SQL that an application has put in a change's place.
    fn run_other(&mut self, sql: &str, stmt: &Stmt) -> Result<StmtResult, Error> {
        let kind = Kind::of(sql);
        if matches!(kind, Kind::Commit | Kind::Rollback | Kind::Savepoint) {
            return Err(refusal("one of its changes would end or undo a part of it"));
        } else if !kind.may_change_schema() {
            return self.request.execute(stmt);
        }
        self.request.between_steps(|connection| self.pushing.garbled.before(connection, sql))?;
        // Without actions, a table's rebuild keeps its children.
        let result = self.with_only(Effects::Triggers, |it| match it.request.execute(stmt) {
            // Another copy has pushed the same column.
            Err(error) if error.message.contains("duplicate column name") && change::adds_column(sql) => {
                Ok(StmtResult::default())
            }
            result => result,
        })?;
        self.follow_schema(sql)?;
        Ok(result)
    }

    fn follow_schema(&mut self, sql: &str) -> Result<(), Error> {
        let Pushing { lag, rowids, displaced, garbled, .. } = self.pushing;
        displaced.forget_schema();
        match TableChange::parse(sql) {
            Some(TableChange::Rename(old, new)) => {
                let (old, new) = (old.name.to_ascii_lowercase(), new.to_ascii_lowercase());
                lag.lock().rename(&old, &new);
                rowids.rename(&old, &new);
                garbled.rename(&old, &new);
            }
            Some(TableChange::Drop(table)) => lag.lock().forget(&table.name.to_ascii_lowercase()),
            _ => {}
        }
        self.tables.clear();
        self.triggers = self.request.between_steps(Triggers::read)?;
        Ok(())
    }
}

pub fn rename<T>(tables: &mut BTreeMap<String, T>, old: &str, new: &str) {
    if let Some(notes) = tables.remove(old) {
        tables.insert(new.to_owned(), notes);
    }
}

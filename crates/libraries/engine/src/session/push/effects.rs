//! Refuses a push that lacks some of its triggers' effects.
//!
//! `@tursodatabase/sync` 0.7 loses those of an upsert, and of a statement that changes several rows. Which are missing
//! doesn't show, so they can't be made up for. Each of its changes is tried with triggers on, and undone. The push must
//! hold as many changes that could be effects as those tries have made.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_hrana::Error;
use tidewell_hrana::push::Push;

use super::{Change, refusal};
use crate::connection::{Connection, Effects};
use crate::ffi::{fiber, sys};
use crate::session::request::Request;
use crate::session::schema::text;
use crate::session::standing::is_hosts;
use crate::sql::Write;

/// Effects that are due, less the changes that may be some.
#[derive(Default)]
pub struct Shortfall(i64);

impl Shortfall {
    /// Gives the steps that are to be tried, each with the number of kinds of effect that it can have.
    pub fn plan(
        &mut self,
        connection: &mut Connection,
        push: Push<'_>,
        from: usize,
    ) -> Result<BTreeMap<usize, u64>, Error> {
        let triggered = connection
            .run_own("SELECT lower(tbl_name) FROM main.sqlite_schema WHERE type = 'trigger'", &[])?;
        let triggered = BTreeSet::from_iter(triggered.iter().map(|row| text(&row[0])));
        let mut changes = Vec::new();
        for (at, step) in push.steps.iter().enumerate().skip(from).filter(|_| !triggered.is_empty()) {
            fiber::share_thread()?;
            let sql = step.stmt.sql.as_deref().unwrap_or_default();
            changes.extend(Change::parse(sql, &step.stmt.args).map(|change| (at, sql, change)));
        }
        // Later releases compare keys with IS.
        let keyed = changes.iter().map(|it| it.2.filter).find(|filter| !filter.is_empty());
        if !keyed.map_or(push.client.starts_with("turso-sync-js"), |filter| filter.ends_with("= ?")) {
            return Ok(BTreeMap::new());
        }
        let (mut kinds, mut effects) = (BTreeMap::new(), BTreeSet::new());
        for (_, sql, _) in changes.iter().filter(|it| triggered.contains(&it.2.table)) {
            if !kinds.contains_key(sql) {
                let found = effects_of(connection, sql)?;
                kinds.insert(
                    sql,
                    BTreeSet::from_iter(found.iter().map(|it| (it.action, &it.table))).len() as u64,
                );
                effects.extend(
                    found
                        .into_iter()
                        .map(|it| (it.action, it.table.1, it.column.map(|it| it.to_ascii_lowercase()))),
                );
            }
        }
        let (mut tries, mut next_actions) = (BTreeMap::new(), BTreeMap::new());
        for (at, sql, change) in changes.iter().rev() {
            let (action, table) = (change.action(), &change.table);
            // The deletion that a `REPLACE` is sent as has fired nothing.
            let is_replaced = next_actions.insert(table, action) == Some(sys::SQLITE_INSERT)
                && action == sys::SQLITE_DELETE;
            let is_effect = |column| effects.contains(&(action, table.clone(), column));
            if is_effect(None)
                || !change.set.is_empty() && change.set.iter().all(|it| is_effect(Some(it.0.clone())))
            {
                self.0 -= 1;
            } else if let Some(&kinds @ 1..) = kinds.get(sql).filter(|_| !is_replaced) {
                tries.insert(*at, kinds);
            }
        }
        Ok(tries)
    }

    pub fn try_step(
        &mut self,
        request: &mut Request<'_>,
        push: Push<'_>,
        step: usize,
        kinds: u64,
    ) -> Result<(), Error> {
        request.stream.held().command("SAVEPOINT try")?;
        request.stream.held().allow(Effects::Triggers);
        match request.run_step(push, step) {
            // Here a trigger may reach more rows than it did in the copy.
            Ok(result) => {
                self.0 += result.rows_written.saturating_sub(result.affected_row_count).min(kinds) as i64
            }
            Err(error) if is_hosts(&error) || !request.stream.has_live_transaction() => return Err(error),
            // It may have met its own effect, which can come first.
            Err(_) => {}
        }
        let connection = request.stream.held();
        connection.allow(Effects::None);
        connection.command("ROLLBACK TO try").and_then(|()| connection.command("RELEASE try"))
    }

    pub fn finish(self) -> Result<(), Error> {
        let why = "it lacks some effects of its triggers. Its client loses those of an upsert, and of a statement that \
            changes several rows. Pull if the trigger is new. Otherwise save what only this copy has, and delete its files";
        if self.0 > 0 { Err(refusal(why)) } else { Ok(()) }
    }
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

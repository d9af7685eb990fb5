//! One try of a guess, on the scout's connection. It never waits: a row whose page is missing reads as NULLs, but for the
//! columns that its index has. So a try shows each key as soon as any page that has come holds it.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidewell_budget::Budget;
use tidewell_core::PageNo;
use tidewell_engine::{Connection, Engine, Snapshot, explain};
use tidewell_hrana::{Stmt, Value};
use tidewell_sql_text::{Kind, tokens};
use tidewell_sqlite::{Statement, sys};

use super::playbook::Rule;
use super::quotes::without_values;
use super::schema::{self, Reference};
use super::shape::{KEYS_MAX, Lookup, ShapeId, if_short};
use crate::hints::{QueryHints, WINDOW_MIN};
use crate::rig::{Rig, STATEMENT_TIME};

const ROW_BYTES_MAX: usize = 1 << 20;

pub struct Trials {
    rig: Rig,
    /// Absent for a shape that can't be tried.
    plans: FxHashMap<ShapeId, Option<Plan>>,
    references: Option<Vec<Reference>>,
}

struct Plan {
    sql: String,
    /// As in [`QueryHints`].
    rows: Option<usize>,
}

impl Trials {
    pub async fn begin(database: &Engine, cpu: &mut Duration) -> Option<Self> {
        let rig = Rig::take(database, cpu).await?;
        rig.connection.hooks().time_base.set(STATEMENT_TIME);
        Some(Self { rig, plans: FxHashMap::default(), references: None })
    }

    pub fn end(self, database: &Engine) {
        self.rig.keep(database);
    }

    pub fn budget(&self) -> Arc<Budget> {
        self.rig.budget.clone()
    }

    /// As [`schema::assumed`].
    pub fn assumed(
        &mut self,
        real: &Arc<dyn Snapshot>,
        sql: &str,
        reads_leaves: bool,
    ) -> Option<Vec<(Rule, String)>> {
        self.rig.attempt(real, Kind::Query, 0, None, |Rig { connection, .. }| {
            let references =
                self.references.get_or_insert_with(|| schema::references(connection).unwrap_or_default());
            schema::assumed(connection, references, sql, reads_leaves)
        })
    }

    /// The text of a sound shape, as it may be stored.
    pub fn vetted(&mut self, real: &Arc<dyn Snapshot>, sql: &str) -> Option<Arc<str>> {
        if !sql.contains('"') {
            return Some(sql.into());
        }
        let mut origins = |sql: &str| {
            self.rig.attempt(real, Kind::Query, 0, None, |Rig { connection, .. }| {
                Some(Statement::prepare(connection.handle(), sql).map(|statement| statement.origins()))
            })
        };
        let names = origins(sql)?.ok()?.into_iter().flatten().flatten();
        let names: Vec<_> = names.map(|name| name.to_ascii_lowercase()).collect();
        let compiles = |sql: &str| match origins(sql)? {
            Ok(_) => Some(true),
            Err(error) => (error.extended_code == sys::SQLITE_ERROR).then_some(false),
        };
        without_values(sql, &names, compiles).map(Into::into)
    }

    /// Gives its first rows and the pages that it missed, or `None` if its shape is no sound query.
    pub fn run(
        &mut self,
        real: &Arc<dyn Snapshot>,
        lookup: &Lookup,
    ) -> Option<(Vec<Vec<Value>>, Vec<PageNo>)> {
        let (Self { rig, plans, .. }, stmt) = (self, Stmt { args: lookup.args.clone(), ..Stmt::default() });
        let plan =
            || rig.attempt(real, Kind::Query, 0, None, |it| Plan::of(&it.connection, &lookup.sql, &stmt));
        let Plan { sql, rows: rows_wanted } = plans.entry(lookup.shape).or_insert_with(plan).as_ref()?;
        let mut rows = Vec::new();
        rig.attempt(real, Kind::Query, WINDOW_MIN, *rows_wanted, |rig| {
            let prepared = rig.connection.prepared(sql, Kind::Query).ok()?;
            rig.step_through(prepared, &stmt, |statement| {
                let row = (rows.len() < KEYS_MAX).then(|| statement.row(ROW_BYTES_MAX)).flatten();
                rows.extend(row.map(|(row, _)| row.iter().map(if_short).collect()));
            });
            Some(())
        });
        Some((rows, rig.pretend.take_missed()))
    }
}

impl Plan {
    fn of(connection: &Connection, sql: &str, stmt: &Stmt) -> Option<Self> {
        let trees = |sql: &str| {
            let (_, program) = explain(connection, sql).filter(|(statement, _)| statement.is_readonly())?;
            let opened = program.into_iter().filter(|it| it.name.starts_with("Open"));
            Some(opened.map(|it| (it.name, it.operands[1])).collect::<Vec<_>>())
        };
        let own = trees(sql).filter(|_| Kind::of(sql) == Kind::Query)?;
        let outer = Some(with_outer_joins(sql)).filter(|outer| outer != sql && trees(outer) == Some(own));
        let sql = outer.unwrap_or_else(|| sql.to_owned());
        Some(Self { rows: QueryHints::of(connection, &sql, stmt)?.rows, sql })
    }
}

/// An inner join drops a row until all its parts have come. An outer one shows the first part's keys meanwhile.
fn with_outer_joins(sql: &str) -> String {
    let (mut outer, mut copied) = (String::new(), 0);
    for (before, join) in tokens(sql).zip(tokens(sql).skip(1)).filter(|(_, token)| token.is("JOIN")) {
        if !before.is_any(&["LEFT", "RIGHT", "FULL", "OUTER", "CROSS"]) {
            outer.extend([&sql[copied..if before.is("INNER") { before.start } else { join.start }], "LEFT "]);
            copied = join.start;
        }
    }
    outer + &sql[copied..]
}

//! One try of a guess, on the scout's connection. It never waits: a row whose page is missing reads as NULLs, but for the
//! columns that its index has. So a try shows each key as soon as any page that has come holds it.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidewell_budget::Budget;
use tidewell_core::PageNo;
use tidewell_engine::{Connection, Engine, Leaf, LeafSearch, Lookups, Random, Snapshot, existing, explain};
use tidewell_hrana::{Stmt, Value};
use tidewell_sql_text::{Kind, tokens};
use tidewell_sqlite::{Statement, sys};
use tidewell_sqlite_file::Interior;

use super::playbook::Rule;
use super::quotes::without_values;
use super::schema::{self, Reference};
use super::shape::{KEYS_MAX, Lookup, ShapeId, if_short};
use crate::hints::{QueryHints, WINDOW_MIN};
use crate::rig::{Rig, STATEMENT_TIME, Trial};

const ROW_BYTES_MAX: usize = 1 << 20;

pub struct Trials {
    rig: Rig,
    /// Absent for a shape that can't be tried.
    plans: FxHashMap<ShapeId, Option<Plan>>,
    writes: FxHashMap<ShapeId, Option<Lookups>>,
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
        Some(Self { rig, plans: FxHashMap::default(), writes: FxHashMap::default(), references: None })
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

    /// Gives its first rows and the pages that it missed, or `None` if its shape is no sound statement.
    pub fn run(
        &mut self,
        real: &Arc<dyn Snapshot>,
        lookup: &Lookup,
        with_neighbours: bool,
    ) -> Option<(Vec<Vec<Value>>, Vec<PageNo>)> {
        let stmt = Stmt { args: lookup.args.clone(), ..Stmt::default() };
        if lookup.kind() != Kind::Query {
            return Some((Vec::new(), self.missed_by_write(real, lookup, &stmt, with_neighbours)?));
        }
        let Self { rig, plans, .. } = self;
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

    /// An insert isn't run, since the values that stand in for its unknown ones may break a constraint. Its keys lead to
    /// its leaves all the same.
    fn missed_by_write(
        &mut self,
        real: &Arc<dyn Snapshot>,
        lookup: &Lookup,
        stmt: &Stmt,
        with_neighbours: bool,
    ) -> Option<Vec<PageNo>> {
        let (Self { rig, writes, .. }, sql, kind) = (self, &*lookup.sql, lookup.kind());
        let lookups = || {
            rig.attempt(real, Kind::Query, 0, None, |Rig { connection, .. }| {
                explain(connection, sql).map(|_| Lookups::of(connection, sql))
            })
        };
        let lookups = writes.entry(lookup.shape).or_insert_with(lookups).as_ref()?;
        if kind != Kind::Insert {
            let trial =
                (kind == Kind::UpdateOrDelete).then_some(Trial { text: sql, sql, kind, stmt, index: 0 })?;
            return Some(rig.try_out(real, trial, Random::default().seed(), WINDOW_MIN, None).1);
        }
        let (mut search, mut missed) = (LeafSearch::default(), Vec::new());
        search.add(lookups.routes(stmt), lookups.appends_to);
        for leaf in search.advance(&**real).0.into_iter().filter(|leaf| real.cached(leaf.page).is_none()) {
            missed.push(leaf.page);
            missed.extend(
                with_neighbours.then(|| neighbours_in_index(&**real, leaf)).flatten().unwrap_or_default(),
            );
        }
        Some(missed)
    }
}

/// The missing pages among which SQLite would share out an index's full leaf.
fn neighbours_in_index(real: &dyn Snapshot, Leaf { page, parent }: Leaf) -> Option<Vec<PageNo>> {
    let parent = Interior::new(parent?.0, &real.cached(parent?)?).filter(|parent| !parent.is_table())?;
    let around = parent.around(parent.index_of(page.0)?).filter_map(|page| existing(real, page));
    Some(around.filter(|&page| real.cached(page).is_none()).collect())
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

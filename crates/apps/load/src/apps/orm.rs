//! What an application's pages are written against: it spells SQL as an ORM does, runs it on the model, and records
//! each statement with its answer.
//!
//! In SQL given to it, `@name` is a column of the statement's table, `@table.name` one of another, and `#table` a table.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::{Context, Result, ensure};
use rusqlite::{Connection, types::Value as SqliteValue};

use super::table::{Id, Schema};
use crate::client::{Outcome, Statement, Value};

/// A statement, and what it must give.
#[derive(Clone)]
pub struct Step {
    pub statement: Statement,
    /// None for a probe whose answer is the server's own, such as its version.
    expected: Option<Digest>,
}

#[derive(Clone, Copy, PartialEq, Debug)]
struct Digest {
    rows: usize,
    hash: u64,
    /// Only for a statement that writes.
    changed: Option<u64>,
}

impl Digest {
    fn of(rows: &[Vec<Value>], changed: Option<u64>) -> Self {
        Self { rows: rows.len(), hash: BuildHasherDefault::<DefaultHasher>::new().hash_one(rows), changed }
    }
}

impl Step {
    pub fn check(&self, outcome: &Outcome) -> Result<()> {
        let Some(expected) = self.expected else { return Ok(()) };
        let got = Digest::of(&outcome.rows, expected.changed.and(Some(outcome.changed)));
        let sql = &self.statement.sql;
        ensure!(got == expected, "wrong answer: got {got:?}, expected {expected:?}, for {sql}");
        Ok(())
    }
}

pub struct Rows {
    names: Vec<String>,
    rows: Vec<Vec<Value>>,
}

impl Rows {
    /// The different values in the first column of this name.
    pub fn all(&self, name: &str) -> Vec<Value> {
        let column = self.names.iter().position(|other| other == name).expect("the column was selected");
        let mut values = Vec::new();
        for row in &self.rows {
            if !values.contains(&row[column]) {
                values.push(row[column].clone());
            }
        }
        values
    }

    pub fn first(&self, name: &str) -> Result<Value> {
        self.all(name).into_iter().next().with_context(|| format!("the model has no row to take {name} from"))
    }
}

/// How an ORM spells a table's name: what comes before it, and its quotation mark.
pub type Spelling = (&'static str, char);

pub struct Orm<'a> {
    pub connection: Connection,
    pub schema: &'a Schema,
    pub spelling: Spelling,
    pub rng: &'a mut fastrand::Rng,
    /// How many rows each table has now.
    pub counts: &'a mut [u64],
    pub steps: Vec<Step>,
    /// The table and `id` of the last row inserted.
    pub inserted: Option<(Id, Value)>,
}

/// `?, ?, ?`, with a mark for each value.
pub fn marks(values: &[Value]) -> String {
    vec!["?"; values.len()].join(", ")
}

impl Orm<'_> {
    fn spell(&self, table: &str, sql: &str) -> String {
        let (prefix, quote) = self.spelling;
        let (mut spelled, mut rest) = (String::new(), sql);
        while let Some(at) = rest.find(['@', '#']) {
            let after = &rest[at + 1..];
            let end = after.find(|c: char| !c.is_alphanumeric() && !"_.".contains(c)).unwrap_or(after.len());
            let (owner, name) = after[..end].split_once('.').unwrap_or((table, &after[..end]));
            spelled += &match rest.as_bytes()[at] {
                b'#' => format!("{}{prefix}{quote}{name}{quote}", &rest[..at]),
                _ => format!("{}{prefix}{quote}{owner}{quote}.{quote}{name}{quote}", &rest[..at]),
            };
            rest = &after[end..];
        }
        spelled + rest
    }

    /// Runs a statement about a table.
    pub fn run(&mut self, table: &str, sql: &str, args: &[Value]) -> Result<Rows> {
        let sql = self.spell(table, sql);
        let mut prepared = self.connection.prepare(&sql)?;
        let names: Vec<_> = prepared.column_names().map(String::from).collect();
        let bound = rusqlite::params_from_iter(args.iter().cloned().map(SqliteValue::from));
        let cells = |row: &rusqlite::Row| {
            (0..names.len()).map(|at| row.get::<_, SqliteValue>(at).map(Value::from)).collect()
        };
        let rows: Vec<_> =
            prepared.query_map(bound, cells)?.collect::<Result<_, _>>().context(sql.clone())?;
        let writes = sql.starts_with("INSERT") || sql.starts_with("UPDATE");
        let expected = Some(Digest::of(&rows, writes.then(|| self.connection.changes())));
        self.steps.push(Step { statement: Statement::new(sql, args), expected });
        Ok(Rows { names, rows })
    }

    /// Records a statement that only has to succeed.
    pub fn probe(&mut self, sql: &'static str) {
        self.steps.push(Step { statement: Statement::new(sql, []), expected: None });
    }

    /// Every column of a table, by name.
    pub fn columns(&self, table: &str) -> String {
        let columns = &self.schema.tables[self.schema.find(table)].columns;
        columns.iter().fold(format!("@{table}.id"), |list, (name, _)| format!("{list}, @{table}.{name}"))
    }

    /// Selects whole rows. `rest` follows the table's name.
    pub fn select(&mut self, table: &str, rest: &str, args: &[Value]) -> Result<Rows> {
        self.run(table, &format!("SELECT {} FROM #{table} {rest}", self.columns(table)), args)
    }

    pub fn find(&mut self, table: &str, column: &str, value: &Value) -> Result<Rows> {
        self.select(table, &format!("WHERE @{column} = ? LIMIT ?"), &[value.clone(), 1.into()])
    }

    pub fn among(&mut self, table: &str, column: &str, values: &[Value]) -> Result<Rows> {
        self.select(table, &format!("WHERE @{column} IN ({})", marks(values)), values)
    }

    /// Selects whole rows, each with the whole row of another table that a column refers to.
    pub fn joined(
        &mut self,
        table: &str,
        (column, other): (&str, &str),
        rest: &str,
        args: &[Value],
    ) -> Result<Rows> {
        let (own, others) = (self.columns(table), self.columns(other));
        let join = format!("INNER JOIN #{other} ON (@{column} = @{other}.id)");
        self.run(table, &format!("SELECT {own}, {others} FROM #{table} {join} {rest}"), args)
    }

    /// Adds a table's next row, with some of its columns given, and gives its `id`.
    pub fn insert(&mut self, table: &str, given: &[(&str, &Value)]) -> Result<Value> {
        self.insert_many(table, 1, given)
    }

    /// Adds several in one statement, and gives the first one's `id`.
    pub fn insert_many(&mut self, name: &str, count: u64, given: &[(&str, &Value)]) -> Result<Value> {
        let (table, skipped) = (self.schema.find(name), usize::from(self.schema.assigns_ids()));
        let names = ["id"].into_iter().chain(self.schema.tables[table].columns.iter().map(|column| column.0));
        let mut args = Vec::new();
        for row in self.counts[table]..self.counts[table] + count {
            for (name, field) in names.clone().zip(self.schema.row(table, row)).skip(skipped) {
                args.push(
                    given.iter().find(|given| given.0 == name).map_or(field.into(), |given| given.1.clone()),
                );
            }
        }
        self.counts[table] += count;
        let quote = self.spelling.1;
        let names: Vec<_> = names.skip(skipped).map(|name| format!("{quote}{name}{quote}")).collect();
        let tuples = vec![format!("({})", marks(&args[..names.len()])); count as usize].join(", ");
        let sql =
            format!("INSERT INTO #{name} ({}) VALUES {tuples} RETURNING {quote}id{quote}", names.join(", "));
        let id = self.run(name, &sql, &args)?.first("id")?;
        self.inserted = Some((table, id.clone()));
        Ok(id)
    }

    /// The same one three times in four, and otherwise any.
    pub fn usual(&mut self, choices: &[Value]) -> Result<Value> {
        let choice = if self.rng.u8(..4) > 0 { choices.first() } else { self.rng.choice(choices) };
        choice.cloned().context("the model has no row to choose")
    }
}

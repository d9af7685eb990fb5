//! Has SQLite say whether a row meets a condition, so that a filter means just what it does in a `SELECT`.
//!
//! The row is put in a table with the columns' affinities and collations. A condition may come from a browser. So it can read
//! nothing but that row, gives the same for it at any time, and takes a time in proportion to its size.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use rusqlite::config::DbConfig;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Statement};
use serde_json::Value as Json;
use tidewell_sql_text::{quoted, tokens};

use crate::history::Error;
use crate::scratch::Conventions;
use crate::table::{Row, Table};
use crate::value::Value;

const SQL_BYTES_MAX: usize = 8 << 10;
/// A match takes the product of this and the text's length, and can't be interrupted.
const PATTERN_BYTES_MAX: usize = 100;
/// For one row, in bytes gone through. SQLite looks at the clock only where its program jumps, which may be never in a row.
const WORK_MAX: usize = 1 << 31;
const TOO_COSTLY: &str = "it takes too much time or memory";
const FUNCTIONS: [&str; 16] = [
    "->",
    "->>",
    "abs",
    "coalesce",
    "glob",
    "ifnull",
    "iif",
    "json_extract",
    "json_valid",
    "length",
    "like",
    "lower",
    "nullif",
    "substr",
    "typeof",
    "upper",
];

/// An expression in SQL, with the values of `$1`, `$2` and so on.
#[derive(Clone, Copy)]
pub struct Condition<'a> {
    pub sql: &'a str,
    pub params: &'a [Json],
}

impl Condition<'_> {
    fn param(&self, name: &str) -> Result<ValueRef<'_>, Error> {
        let number = name.strip_prefix('$').and_then(|number| number.parse::<usize>().ok()?.checked_sub(1));
        Ok(match number.and_then(|number| self.params.get(number)) {
            Some(Json::String(text)) => ValueRef::Text(text.as_bytes()),
            Some(Json::Bool(truth)) => ValueRef::Integer((*truth).into()),
            Some(Json::Number(number)) if let Some(integer) = number.as_i64() => ValueRef::Integer(integer),
            Some(Json::Number(number)) if let Some(real) = number.as_f64() => ValueRef::Real(real),
            Some(Json::Null) => ValueRef::Null,
            _ => {
                return Err(refusal(format_args!(
                    "params has no plain value for {name}: write $1, $2 and so on"
                )));
            }
        })
    }

    /// About how many bytes it may go through, for so many rows with so many bytes in all. One that is refused takes none.
    pub fn work(&self, rows: usize, bytes: usize) -> usize {
        let constants = self.params.iter().filter_map(Json::as_str).map(str::len);
        let constant_bytes = constants.fold(self.sql.len(), usize::max);
        self.check_text().unwrap_or(0).saturating_mul(bytes + rows * constant_bytes)
    }

    /// Refuses what SQLite's authorizer doesn't hear of. Gives about how many times it may go through a value.
    fn check_text(&self) -> Result<usize, Error> {
        if self.sql.len() > SQL_BYTES_MAX {
            return Err(refusal(format_args!("it is over {SQL_BYTES_MAX} bytes")));
        }
        let (mut depth, mut walks, mut all) = (0, 0, tokens(self.sql).peekable());
        while let Some(token) = all.next() {
            depth += token.nesting();
            let next = all.peek().map_or("", |it| it.text);
            let is_quoted = token.text.starts_with(['"', '\'', '`', '[']);
            let is_match = ["like", "glob"].iter().any(|it| token.name().eq_ignore_ascii_case(it));
            let pattern_bytes = || match self.param(next) {
                Ok(value) => Some(value.as_bytes().map_or(0, <[u8]>::len)),
                Err(_) => next.starts_with('\'').then(|| next.len().saturating_sub(2)),
            };
            if depth < 0 || token.is(";") || self.sql.contains('\0') {
                return Err(refusal("it must be one expression"));
            } else if token.is("|") && next == "|" {
                return Err(refusal("it may not join texts with ||"));
            } else if is_match
                && (!is_quoted || next == "(")
                && pattern_bytes().is_none_or(|it| it > PATTERN_BYTES_MAX)
            {
                return Err(refusal(format_args!(
                    "a pattern must be a string or a parameter of at most {PATTERN_BYTES_MAX} bytes"
                )));
            }
            walks += 1 + if is_match { pattern_bytes().unwrap_or(0) } else { 0 };
        }
        Ok(walks)
    }
}

fn refusal(why: impl std::fmt::Display) -> Error {
    Error::Shape(format!("the shape's filter can't be used: {why}"))
}

/// A database with a table of one row, which has only the columns that are `visible`.
pub fn scratch(
    table: &Table,
    visible: &[usize],
    conventions: Conventions,
    deadline: Instant,
) -> Result<Connection, Error> {
    let make = || {
        let mut scratch = conventions.open()?;
        // Or else `"owner" = $1` would outlast its column, and compare two texts.
        scratch.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
        scratch.progress_handler(16, Some(move || Instant::now() > deadline))?;
        let columns = visible.iter().map(|&it| &table.columns[it]);
        let columns =
            columns.map(|it| format!("{} {} COLLATE {}", quoted(&it.name), it.affinity, it.collation.name()));
        let (name, columns) = (quoted(&table.name), Vec::from_iter(columns).join(","));
        scratch.execute_batch(&format!(
            "BEGIN; CREATE TABLE {name} ({columns}); INSERT INTO {name} DEFAULT VALUES"
        ))?;
        Ok::<_, rusqlite::Error>(scratch)
    };
    make().map_err(refusal)
}

pub struct Filter<'a> {
    /// Those that the condition reads, and the statement that sets them.
    columns: Vec<usize>,
    set: Option<Statement<'a>>,
    test: Statement<'a>,
    /// How many times the test may go through a value, and the longest that it has apart from the row's.
    walks: usize,
    constant_bytes: usize,
}

impl<'a> Filter<'a> {
    pub fn new(scratch: &'a mut Connection, table: &Table, condition: Condition<'_>) -> Result<Self, Error> {
        let walks = condition.check_text()?;
        // The columns that are read, or what is wrong.
        let heard = Arc::new(Mutex::new(Ok(Vec::new())));
        let (hearing, mut selects, own) = (heard.clone(), 0, table.name.clone());
        let authorize = move |AuthContext { action, .. }: AuthContext<'_>| {
            let mut heard = hearing.lock().expect("nothing panics with it");
            match (action, &mut *heard) {
                (AuthAction::Select, _) if selects == 0 => selects = 1,
                (AuthAction::Read { table_name, column_name }, Ok(read)) if table_name == own => {
                    read.extend((!column_name.is_empty()).then(|| column_name.to_owned()));
                }
                (_, Err(_)) => {}
                (AuthAction::Function { function_name }, _) if FUNCTIONS.contains(&function_name) => {}
                (AuthAction::Function { function_name }, _) => {
                    *heard =
                        Err(format!("it may not call {function_name}(), but only {}", FUNCTIONS.join(", ")));
                }
                _ => *heard = Err("it may read only the row, and have no subquery".into()),
            }
            if heard.is_ok() { Authorization::Allow } else { Authorization::Deny }
        };
        scratch.authorizer(Some(authorize)).map_err(refusal)?;
        let name = quoted(&table.name);
        let sql = format!("SELECT 1 FROM {name} WHERE ({}\n)", condition.sql);
        let trial = scratch.prepare(&sql).map(drop);
        scratch.authorizer(None::<fn(AuthContext<'_>) -> Authorization>).map_err(refusal)?;
        let scratch = &*scratch;
        let test = trial.and_then(|()| scratch.prepare(&sql));
        let read = heard.lock().expect("nothing panics with it").clone().map_err(refusal)?;
        let mut test = test.map_err(|error| match error {
            rusqlite::Error::SqlInputError { msg, .. } => refusal(msg),
            error => refusal(error),
        })?;
        let mut constant_bytes = condition.sql.len();
        for number in 1..=test.parameter_count() {
            let value = condition.param(test.parameter_name(number).unwrap_or("?"))?;
            constant_bytes = constant_bytes.max(value.as_bytes().map_or(0, <[u8]>::len));
            test.raw_bind_parameter(number, value).map_err(refusal)?;
        }
        let column = |name: &String| {
            let found = table.columns.iter().position(|it| it.name == *name);
            found.ok_or_else(|| refusal(format_args!("no such column: {name}")))
        };
        let mut columns = read.iter().map(column).collect::<Result<Vec<_>, _>>()?;
        columns.sort_unstable();
        columns.dedup();
        let settings =
            Vec::from_iter(columns.iter().map(|&it| quoted(&table.columns[it].name) + " = ?")).join(",");
        let set = (!columns.is_empty()).then(|| scratch.prepare(&format!("UPDATE {name} SET {settings}")));
        Ok(Self { columns, set: set.transpose().map_err(refusal)?, test, walks, constant_bytes })
    }

    pub fn passes(&mut self, row: &Row<'_>) -> Result<bool, Error> {
        let length = |&column: &usize| row.values[column].bytes();
        if self.walks * self.columns.iter().map(length).fold(self.constant_bytes, usize::max) > WORK_MAX {
            return Err(refusal(TOO_COSTLY));
        }
        // SQLite's own words might quote a row that the client may not see.
        self.run(row).map_err(|error| match error.sqlite_error_code() {
            Some(rusqlite::ErrorCode::OperationInterrupted | rusqlite::ErrorCode::OutOfMemory) => {
                refusal(TOO_COSTLY)
            }
            _ => refusal("it fails on a row, as a function of JSON does on other text"),
        })
    }

    fn run(&mut self, row: &Row<'_>) -> rusqlite::Result<bool> {
        if let Some(set) = &mut self.set {
            for (number, &column) in (1..).zip(&self.columns) {
                let value = match &row.values[column] {
                    Value::Null => ValueRef::Null,
                    Value::Integer(integer) => ValueRef::Integer(*integer),
                    Value::Real(bits) => ValueRef::Real(f64::from_bits(*bits)),
                    Value::Text(bytes) => ValueRef::Text(bytes),
                    Value::Blob(bytes) => ValueRef::Blob(bytes),
                };
                set.raw_bind_parameter::<usize, _>(number, value)?;
            }
            set.raw_execute()?;
        }
        Ok(self.test.raw_query().next()?.is_some())
    }
}

//! Takes apart the statements in which a client sends its changes. Names come out in lower case.

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use tidewell_engine::Connection;
use tidewell_hrana::{Error, Stmt, Value, to_json};
use tidewell_schema_changes::schema::primary_key;
use tidewell_sql_text::{TableName, Tokens, quoted, tokens};
use tidewell_sqlite::sys;

use super::keys::list;

/// Actions as the authorizer has them, each with its table, and its column if it is an update.
pub type Writes = BTreeSet<(c_int, String, Option<String>)>;
/// A column, and its value.
type Part<'a> = (String, &'a Value);

/// What is done to one row.
pub struct Change<'a> {
    pub table: String,
    /// Empty but for an insert that names its columns.
    pub row: Vec<Part<'a>>,
    /// Empty but for an update.
    pub set: Vec<Part<'a>>,
    /// Empty for an insert.
    pub key: Vec<Part<'a>>,
    /// The key as it follows `WHERE`. That only compares columns with parameters, so it needs no authorizer.
    pub filter: &'a str,
}

/// What the server has under the key of a change.
#[derive(PartialEq)]
pub enum Found {
    Nothing,
    /// The row that it deletes.
    Row,
    /// A row with the values that it gives.
    Same,
    /// A row that differs in these columns.
    Differs(Vec<String>),
}

impl<'a> Change<'a> {
    /// `None` for a change of schema, and for most SQL that an application has put in a change's place.
    pub fn parse(sql: &'a str, mut args: &'a [Value]) -> Option<Self> {
        if let Some((table, rest)) = table_after(sql, &["INSERT", "INTO"]) {
            let row = row(rest, args).unwrap_or_default();
            return Some(Self { table, row, set: Vec::new(), key: Vec::new(), filter: "" });
        }
        let (table, mut rest) =
            table_after(sql, &["UPDATE"]).or_else(|| table_after(sql, &["DELETE", "FROM"]))?;
        let set = parts(&mut rest, ["SET", ","], &mut args)?;
        let filter = &sql[rest.clone().nth(1)?.start..];
        let key = parts(&mut rest, ["WHERE", "AND"], &mut args)?;
        rest.next().is_none().then_some(Self { table, row: Vec::new(), set, key, filter })
    }

    pub fn of(stmt: &'a Stmt) -> Option<Self> {
        Self::parse(sql_of(stmt), &stmt.args)
    }

    /// As the authorizer has it.
    pub fn action(&self) -> c_int {
        match (&self.set[..], &self.key[..]) {
            ([], []) => sys::SQLITE_INSERT,
            ([], _) => sys::SQLITE_DELETE,
            _ => sys::SQLITE_UPDATE,
        }
    }

    /// The one that it names, if its table has no key.
    pub fn rowid(&self) -> Option<i64> {
        let [(column, rowid)] = &self.key[..] else { return None };
        rowid.as_integer().filter(|_| ["rowid", "_rowid_", "oid"].contains(&&**column))
    }

    fn values(&self) -> &[Part<'a>] {
        if self.set.is_empty() { &self.row } else { &self.set }
    }

    pub fn given(&self, column: &str) -> Option<&'a Value> {
        self.values().iter().find(|it| it.0 == column).map(|it| it.1)
    }

    /// What it makes of the `old` values of some columns.
    pub fn applied(&self, columns: &[String], old: &[Value]) -> Vec<Value> {
        columns.iter().zip(old).map(|(name, old)| self.given(name).unwrap_or(old).clone()).collect()
    }

    pub fn gives_any(&self, columns: &[String]) -> bool {
        columns.iter().any(|column| self.given(column).is_some())
    }

    /// Whether it inserts the key that `deletion` has deleted. A key with a NULL conflicts with none, so it doesn't count.
    pub fn replaces(&self, deletion: &Self) -> bool {
        (deletion.action(), self.action()) == (sys::SQLITE_DELETE, sys::SQLITE_INSERT)
            && self.table == deletion.table
            && deletion.key.iter().all(|part| *part.1 != Value::Null && self.row.contains(part))
    }

    /// The key of the row that it reaches. An insert overwrites the one that has its primary key.
    fn target(&self, connection: &Connection) -> Result<Vec<Part<'a>>, Error> {
        if !self.key.is_empty() {
            return Ok(self.key.clone());
        }
        let part =
            |name: String| self.given(&name).filter(|it| **it != Value::Null).map(|value| (name, value));
        Ok(primary_key(connection, "main", &self.table)?
            .into_iter()
            .map(part)
            .collect::<Option<_>>()
            .unwrap_or_default())
    }

    /// Reads some columns of the row that it is about to reach.
    pub fn read_before(&self, connection: &Connection, columns: &str) -> Result<Option<Vec<Value>>, Error> {
        Ok(self.read_all(connection, columns)?.pop())
    }

    /// The same, once it has run.
    pub fn read_after(&self, connection: &Connection, columns: &str) -> Result<Option<Vec<Value>>, Error> {
        let mut key = self.target(connection)?;
        key.iter_mut().for_each(|part| part.1 = self.given(&part.0).unwrap_or(part.1));
        Ok(self.read(connection, columns, &key)?.pop())
    }

    /// The same as [`read_before`](Self::read_before), for an application's own SQL, which may reach several.
    pub fn read_all(&self, connection: &Connection, columns: &str) -> Result<Vec<Vec<Value>>, Error> {
        self.read(connection, columns, &self.target(connection)?)
    }

    fn read(
        &self,
        connection: &Connection,
        columns: &str,
        key: &[Part<'_>],
    ) -> Result<Vec<Vec<Value>>, Error> {
        if key.is_empty() {
            return Ok(Vec::new());
        }
        let find = format!(
            "SELECT {columns} FROM main.{} WHERE {}",
            quoted(&self.table),
            join(key, " IS ?", " AND ")
        );
        connection.run_own(&find, &args_of(key))
    }

    pub fn find(&self, connection: &Connection) -> Result<Found, Error> {
        let values = self.values();
        let columns = if values.is_empty() { "1".into() } else { join(values, "", ", ") };
        let Some(old) = self.read_before(connection, &columns)? else { return Ok(Found::Nothing) };
        let places = Vec::from_iter((0..values.len()).filter(|&at| *values[at].1 != old[at]));
        Ok(match (values, &places[..]) {
            ([], _) => Found::Row,
            (_, []) => Found::Same,
            _ => Found::Differs(places.into_iter().map(|at| values[at].0.clone()).collect()),
        })
    }

    /// A client's upsert, so that it sets only these `columns` of a row that is there. `None` for any other statement.
    pub fn setting(&self, stmt: &Stmt, columns: &[String]) -> Option<Stmt> {
        // An application's own upsert says what it means.
        let sets_all = |it: &(&str, &str)| tokens(it.1).count() + 1 == 6 * self.row.len();
        let (insert, _) = sql_of(stmt).rsplit_once(" DO UPDATE SET ").filter(sets_all)?;
        // An update that changes nothing still fires the triggers that name no column.
        let key = tokens(insert).skip_while(|it| !it.is("CONFLICT")).nth(2).map(|it| [it.name()]);
        let columns = if columns.is_empty() { &key?[..] } else { columns };
        let set = list(columns, ", ", |name, _| format!("{name} = excluded.{name}"));
        Some(Stmt { sql: Some(format!("{insert} DO UPDATE SET {set}")), ..stmt.clone() })
    }
}

/// The parts' columns, each with a `suffix`.
fn join(parts: &[Part<'_>], suffix: &str, separator: &str) -> String {
    Vec::from_iter(parts.iter().map(|it| quoted(&it.0) + suffix)).join(separator)
}

fn args_of(parts: &[Part<'_>]) -> Vec<Value> {
    parts.iter().map(|it| it.1.clone()).collect()
}

pub fn hash(values: &[Value]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(to_json(&values))
}

pub fn sql_of(stmt: &Stmt) -> &str {
    stmt.sql.as_deref().unwrap_or_default()
}

/// Takes `(column, ...)`.
fn row<'a>(mut rest: Tokens<'_>, mut args: &'a [Value]) -> Option<Vec<Part<'a>>> {
    let mut parts = Vec::new();
    while rest.accept("(") || rest.accept(",") {
        parts.push((rest.next()?.name().to_ascii_lowercase(), args.split_off_first()?));
    }
    Some(parts)
}

/// Takes each `column = ?` that follows one of `words`.
fn parts<'a>(rest: &mut Tokens<'_>, words: [&str; 2], args: &mut &'a [Value]) -> Option<Vec<Part<'a>>> {
    let mut parts = Vec::new();
    while words.iter().any(|word| rest.accept(word)) {
        parts.push((rest.next()?.name().to_ascii_lowercase(), args.split_off_first()?));
        ((rest.accept("=") || rest.accept("IS")) && rest.accept("?")).then_some(())?;
    }
    Some(parts)
}

/// With what follows it, if the statement begins with `words`.
fn table_after<'a>(sql: &'a str, words: &[&str]) -> Option<(String, Tokens<'a>)> {
    let mut rest = tokens(sql);
    words.iter().all(|word| rest.accept(word)).then_some(())?;
    Some((TableName::parse(&mut rest)?.name.to_ascii_lowercase(), rest))
}

pub fn created_table(sql: &str) -> Option<String> {
    Some(table_after(sql, &["CREATE", "TABLE", "IF", "NOT", "EXISTS"])?.0)
}

pub fn adds_column(sql: &str) -> bool {
    table_after(sql, &["ALTER", "TABLE"]).is_some_and(|(_, mut rest)| rest.accept("ADD"))
}

/// After its table.
pub fn dropped_column(sql: &str) -> Option<(String, String)> {
    let (table, mut rest) = table_after(sql, &["ALTER", "TABLE"])?;
    rest.accept("DROP").then_some((table, rest.last()?.name().to_ascii_lowercase()))
}

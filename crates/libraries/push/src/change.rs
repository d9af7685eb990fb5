//! Takes apart the statements in which a client sends its changes. Names come out in lower case.

use std::ffi::c_int;

use serde::Serialize;
use sha2::{Digest, Sha256};
use tidewell_engine::Connection;
use tidewell_hrana::{Error, Stmt, Value, to_json};
use tidewell_sql_text::{TableName, Tokens, quoted, tokens};
use tidewell_sqlite::sys;

use crate::table::Table;

/// A column, and its value.
type Part<'a> = (String, &'a Value);

/// The hashes of a row's key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Identity {
    /// Of its exact values, as an effect names it.
    pub row: u64,
    /// The same for all keys that the table takes for equal, such as `a` and `A` under `NOCASE`.
    pub slot: u64,
}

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

    pub fn gives_any(&self, columns: &[String]) -> bool {
        columns.iter().any(|column| self.given(column).is_some())
    }

    fn named(&self, column: &str) -> Option<&'a Value> {
        self.key.iter().find(|it| it.0 == column).map(|it| it.1)
    }

    /// The row that it names.
    pub fn old_identity(&self, table: &Table) -> Option<Identity> {
        self.identity(table, |column| self.named(column))
    }

    /// The same, once it has run. An inserted key with a NULL conflicts with none, so it names no row.
    pub fn new_identity(&self, table: &Table) -> Option<Identity> {
        self.identity(table, |column| {
            self.given(column).filter(|it| **it != Value::Null).or(self.named(column))
        })
    }

    fn identity(&self, table: &Table, value: impl Fn(&str) -> Option<&'a Value>) -> Option<Identity> {
        let key: Vec<_> = match &table.key[..] {
            [] => vec![Value::Integer(self.rowid()?)],
            key => key.iter().map(|it| value(it).cloned()).collect::<Option<_>>()?,
        };
        let (row, folded) = (hash(&key), table.fold(&key));
        Some(Identity { row, slot: if folded == key { row } else { hash(&folded) } })
    }

    /// Reads some columns of the row that has this `key`.
    pub fn read(
        &self,
        connection: &Connection,
        columns: &str,
        key: &[Part<'_>],
    ) -> Result<Option<Vec<Value>>, Error> {
        let find = format!(
            "SELECT {columns} FROM main.{} WHERE {} LIMIT 1",
            quoted(&self.table),
            join(key, " IS ?", " AND ")
        );
        Ok(connection.run_own(&find, &Vec::from_iter(key.iter().map(|it| it.1.clone())))?.pop())
    }

    /// The columns in which the server's row lacks the values that it gives. `None` if there is no such row.
    /// It must have an identity under this primary `key`.
    pub fn differences(&self, connection: &Connection, key: &[String]) -> Result<Option<Vec<String>>, Error> {
        let inserted = Vec::from_iter(self.row.iter().filter(|it| key.contains(&it.0)).cloned());
        let (values, key) = (self.values(), if self.key.is_empty() { &inserted } else { &self.key });
        let old = self.read(connection, &join(values, "", ", "), key)?;
        Ok(old.map(|old| {
            values.iter().zip(old).filter(|(it, old)| it.1 != old).map(|it| it.0.0.clone()).collect()
        }))
    }

    /// An insert's text without the clause by which a client sets every column at a conflict. `None` if it has another.
    pub fn as_plain_insert<'s>(&self, stmt: &'s Stmt) -> Option<&'s str> {
        let sql = sql_of(stmt);
        let Some(clause) =
            tokens(sql).zip(tokens(sql).skip(1)).find(|it| it.0.is("ON") && it.1.is("CONFLICT"))
        else {
            return Some(sql);
        };
        let (_, set) = sql.rsplit_once(" DO UPDATE SET ")?;
        (tokens(set).count() + 1 == 6 * self.row.len()).then_some(&sql[..clause.0.start])
    }
}

/// An insert or an update with `OR` and this word, which also holds in its triggers.
///
/// A client doesn't send the program's own. That matters only at a conflict, so `ABORT` is right wherever it succeeds.
pub fn with_clause(stmt: &Stmt, word: &str) -> Stmt {
    let sql = sql_of(stmt);
    let (verb, rest) = sql.split_at(tokens(sql).next().map_or(0, |it| it.end()));
    Stmt { sql: Some(format!("{verb} OR {word}{rest}")), ..stmt.clone() }
}

/// The parts' columns, each with a `suffix`.
fn join(parts: &[Part<'_>], suffix: &str, separator: &str) -> String {
    Vec::from_iter(parts.iter().map(|it| quoted(&it.0) + suffix)).join(separator)
}

/// `item` takes each column's quoted name, and its place.
pub fn list(columns: &[String], separator: &str, item: impl Fn(String, usize) -> String) -> String {
    Vec::from_iter(columns.iter().enumerate().map(|(at, name)| item(quoted(name), at))).join(separator)
}

/// Receipts store these, so they never change.
pub fn digest(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*Sha256::digest(bytes).first_chunk().expect("a digest is longer"))
}

pub fn hash(value: &impl Serialize) -> u64 {
    digest(&to_json(value))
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

//! Takes apart the statements in which a client sends its changes. Names come out in lower case.

use tidewell_hrana::Value;

use crate::ffi::sys;
use crate::sql::{TableName, Tokens, tokens};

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
    pub fn action(&self) -> std::ffi::c_int {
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

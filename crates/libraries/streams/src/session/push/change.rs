//! Takes apart the statements in which a client sends its changes. Names come out in lower case.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ffi::c_int;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use tidewell_engine::Connection;
use tidewell_hrana::{Error, Stmt, Value, to_json};
use tidewell_schema_changes::schema::primary_key;
use tidewell_sql_text::{TableName, Tokens, quoted, tokens};
use tidewell_sqlite::sys;

/// Of an upsert's unchanged columns that triggers watch, any beyond these are taken to be set together with the last.
const WATCHED_MAX: usize = 5;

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

    pub fn writes(&self) -> Writes {
        let columns = self.set.iter().map(|it| Some(it.0.clone())).chain(self.set.is_empty().then_some(None));
        columns.map(|column| (self.action(), self.table.clone(), column)).collect()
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

    /// Whether its key may be that of the row which `other` leaves.
    pub fn may_name_row_of(&self, other: &Self) -> bool {
        let left = |column| other.given(column).or(other.key.iter().find(|it| it.0 == column).map(|it| it.1));
        self.table == other.table
            && other.action() != sys::SQLITE_DELETE
            && self.key.iter().all(|(column, value)| left(column).is_none_or(|it| it == *value))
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

    /// An upsert is sent as if it set every column, which would fire each `UPDATE OF`. The first of these sets only those that
    /// differ. The others also set some of the `watched` columns to their old values.
    pub fn narrowed(
        &self,
        connection: &Connection,
        stmt: &'a Stmt,
        is_watched: impl Fn(&str) -> bool,
    ) -> Result<Vec<Cow<'a, Stmt>>, Error> {
        // An application's own upsert says what it means.
        let sets_all = |it: &(&str, &str)| tokens(it.1).count() + 1 == 6 * self.row.len();
        let Some((insert, _)) = sql_of(stmt).rsplit_once(" DO UPDATE SET ").filter(sets_all) else {
            return Ok(vec![Cow::Borrowed(stmt)]);
        };
        let key = self.target(connection)?;
        let differing = match self.find(connection)? {
            Found::Nothing | Found::Row => return Ok(vec![Cow::Borrowed(stmt)]),
            Found::Same => vec![key[0].0.clone()],
            Found::Differs(columns) => columns,
        };
        let same = self.row.iter().map(|it| &it.0).filter(|it| is_watched(it) && !differing.contains(it));
        let same = Vec::from_iter(same);
        let setting = |choice: u32| {
            let chosen = (0..)
                .zip(&same)
                .filter(|(at, _)| choice >> (WATCHED_MAX - 1).min(*at) & 1 == 1)
                .map(|it| *it.1);
            let columns = Vec::from_iter(differing.iter().chain(chosen));
            let set = columns.into_iter().map(|it| quoted(it)).map(|it| format!("{it} = excluded.{it}"));
            let sql = format!("{insert} DO UPDATE SET {}", Vec::from_iter(set).join(", "));
            Cow::Owned(Stmt::new(sql).with_args(args_of(&self.row)))
        };
        Ok((0..1 << same.len().min(WATCHED_MAX)).map(setting).collect())
    }

    /// Asks whether the values that it gives meet a `condition` on `new`. They have their columns' types and collations.
    pub fn test(&self, condition: &str) -> Option<Stmt> {
        let (columns, marks) = (join(self.values(), "", ", "), vec!["?"; self.values().len()].join(", "));
        let sql = format!(
            "WITH new AS MATERIALIZED (SELECT {columns} FROM main.{} WHERE 0 UNION ALL SELECT {marks}) \
             SELECT ({condition}) IS TRUE FROM new",
            quoted(&self.table)
        );
        (!marks.is_empty()).then(|| Stmt::new(sql).with_args(args_of(self.values())))
    }

    /// An insert, as the `REPLACE` that it may have been.
    pub fn replacing(&self) -> Option<Stmt> {
        self.inserting("REPLACE", "")
    }

    /// An insert that leaves an older row alone, and so fires only what comes before an insert.
    pub fn attempt(&self) -> Option<Stmt> {
        self.inserting("INSERT", "ON CONFLICT DO NOTHING")
    }

    fn inserting(&self, verb: &str, ending: &str) -> Option<Stmt> {
        let (columns, marks) = (join(&self.row, "", ", "), vec!["?"; self.row.len()].join(", "));
        let sql = format!("{verb} INTO main.{}({columns}) VALUES ({marks}) {ending}", quoted(&self.table));
        (!self.row.is_empty()).then(|| Stmt::new(sql).with_args(args_of(&self.row)))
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

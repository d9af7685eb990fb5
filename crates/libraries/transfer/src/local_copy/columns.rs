//! Tells whether a migration has moved a table's columns. Turso's sync keeps an unpushed write by its columns' places, and
//! a pull replays it into whichever columns have those places then.

use std::collections::BTreeMap;

use tidewell_core::fingerprint;
use tidewell_sql_text::{Token, tokens};

/// Whether some place holds another column after the change from one `CREATE TABLE` to the other. A column that has only
/// a new name is the same one if a later column has stayed. Otherwise it may be a new one, in a dropped one's place.
pub fn have_moved(old: &str, new: &str) -> bool {
    let (old, new) = (columns(old), columns(new));
    let has = |all: &[Column], column: &Column| all.iter().any(|it| it.name == column.name);
    let pairs = Vec::from_iter(old.iter().zip(&new));
    let has_moved = |(was, is): &(&Column, &Column)| {
        was.name != is.name && (has(&new, was) || has(&old, is) || was.kind != is.kind)
    };
    pairs.iter().any(has_moved) || pairs.last().is_some_and(|(was, is)| was.name != is.name)
}

/// A summary has this many characters for each table: hashes of its name and of its columns' names, and their count.
const ENTRY_BYTES: usize = 6 + 6 + 3;
/// A copy sends the summary with each poll, so it covers no more.
const TABLES_MAX: usize = 1000;

/// The names of each table's columns, in order.
#[derive(Default)]
pub struct Places(BTreeMap<String, Vec<String>>);

impl Places {
    pub(super) fn of(definitions: &BTreeMap<String, String>) -> Self {
        let names = |sql| columns(sql).into_iter().map(|it| it.name).collect();
        Self(definitions.iter().map(|(table, sql)| (table.clone(), names(sql))).collect())
    }

    /// What a copy keeps of them, for when its position can't be read any more.
    pub fn summary(&self) -> String {
        self.0
            .iter()
            .take(TABLES_MAX)
            .map(|(table, columns)| short_hash(table) + &describe(columns))
            .collect()
    }

    /// A table whose columns don't begin as in an earlier summary. That can't tell a move from a new name.
    pub fn changed_since(&self, summary: &str) -> Option<&str> {
        let entries =
            (0..summary.len()).step_by(ENTRY_BYTES).filter_map(|at| summary.get(at..at + ENTRY_BYTES));
        let earlier = BTreeMap::from_iter(entries.filter_map(|it| it.split_at_checked(6)));
        let has_changed = |table: &str, columns: &[String]| {
            let entry = *earlier.get(&*short_hash(table))?;
            let count = usize::from_str_radix(entry.get(6..)?, 16).ok()?;
            Some(columns.get(..count).is_none_or(|first| describe(first) != entry))
        };
        self.0.iter().find(|(table, columns)| has_changed(table, columns) == Some(true)).map(|it| &**it.0)
    }
}

fn short_hash(text: &str) -> String {
    format!("{:06x}", fingerprint(text.as_bytes()) & 0xff_ffff)
}

fn describe(columns: &[String]) -> String {
    format!("{}{:03x}", short_hash(&columns.join("\0")), columns.len())
}

struct Column {
    name: String,
    /// The first word after its name, if any.
    kind: Option<String>,
}

fn columns(sql: &str) -> Vec<Column> {
    let (all, mut depth) = (Vec::from_iter(tokens(sql).skip_while(|it| !it.is("(")).skip(1)), 0);
    let parts = all.split(|token| {
        depth += token.nesting();
        depth < 0 || depth == 0 && token.is(",")
    });
    let column = |part: &[Token<'_>]| {
        let name =
            part.first().filter(|it| !it.is_any(&["CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"]))?;
        Some(Column {
            name: name.name().to_ascii_lowercase(),
            kind: part.get(1).map(|it| it.text.to_ascii_lowercase()),
        })
    };
    parts.map_while(column).collect()
}

#[test]
fn only_a_place_that_holds_another_column_counts() {
    let moved = |new| {
        have_moved("CREATE TABLE t (id PRIMARY KEY, a TEXT, b DECIMAL(5, 2), CHECK (b > 0)) STRICT", new)
    };
    for same in ["(id, \"A\" TEXT, b, c)", "(id, a TEXT) WITHOUT ROWID", "(id, z TEXT, b DECIMAL(5, 2))"] {
        assert!(!moved(same), "{same}");
    }
    for other in [
        "(id, b DECIMAL(5, 2))",
        "(id, b, a)",
        "(id, z TEXT, a TEXT, b)",
        "(id, a, c TEXT)",
        "(id, a, c DECIMAL)",
    ] {
        assert!(moved(other), "{other}");
    }
}

#[test]
fn a_summary_shows_every_change_but_an_added_column_or_table() {
    let places =
        |t: &str, other: &str| Places::of(&[("t".into(), t.into()), (other.into(), "(n)".into())].into());
    let summary = places("(id, a, b)", "u").summary();
    assert_eq!(places("(id, A, b, c)", "v").changed_since(&summary), None);
    for other in ["(id, b)", "(id, b, a)", "(id, a, c)"] {
        assert_eq!(places(other, "u").changed_since(&summary), Some("t"));
    }
}

//! What the text of a database's triggers shows, where firing them here can't show it.

use std::collections::BTreeSet;
use std::ffi::c_int;

use tidewell_engine::Connection;
use tidewell_hrana::{Error, Value};
use tidewell_schema_changes::schema::{primary_key, text};
use tidewell_sql_text::{Token, tokens};
use tidewell_sqlite::sys::{SQLITE_DELETE, SQLITE_INSERT, SQLITE_UPDATE};

use super::change::{Change, Writes};
use crate::session::request::Request;
use crate::session::standing::is_hosts;

const TIME_FUNCTIONS: [&str; 5] = ["date", "time", "datetime", "julianday", "unixepoch"];
const CLOCKS: [&str; 6] =
    ["'now'", "'subsec'", "'subsecond'", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP"];

#[derive(Default)]
pub struct Triggers {
    all: Vec<Trigger>,
}

struct Trigger {
    table: String,
    event: c_int,
    is_before: bool,
    has_condition: bool,
    /// Those after `UPDATE OF`.
    columns: Vec<String>,
    /// The parts of its `WHEN` that must each hold, and that read neither a table nor the clock.
    conditions: Vec<String>,
    /// All in its body, in lower case.
    words: BTreeSet<String>,
    assignments: Vec<Assignment>,
}

struct Assignment {
    table: String,
    column: String,
    /// Whether it sets the time, whatever other rows hold. `None` if it only clears its own table's column.
    is_stamp: Option<bool>,
    /// The columns that its `WHERE` sets equal to something. `None` if it has none.
    filter: Option<Vec<String>>,
    /// Those that it sets equal to the same column of the trigger's own row.
    own_columns: Vec<String>,
}

impl Triggers {
    pub fn read(connection: &Connection) -> Result<Self, Error> {
        let mut triggers = Self::default();
        let find = "SELECT lower(tbl_name), sql, type FROM main.sqlite_schema WHERE type != 'index'";
        for row in connection.run_own(find, &[])? {
            let sql = row[1].as_text().unwrap_or_default();
            let all = Vec::from_iter(tokens(sql));
            if row[2].as_text() == Some("trigger") {
                triggers.all.push(Trigger::parse(text(&row[0]), sql, &all));
            }
        }
        Ok(triggers)
    }

    /// Whether some trigger fires on an `UPDATE OF` this column.
    pub fn watch(&self, table: &str, column: &str) -> bool {
        self.all.iter().any(|it| it.table == table && it.columns.iter().any(|it| it == column))
    }

    /// Whether one that fires before an insert has a condition.
    pub fn judge_before_insert(&self, table: &str) -> bool {
        self.all
            .iter()
            .any(|it| it.table == table && it.event == SQLITE_INSERT && it.is_before && it.has_condition)
    }

    fn assignments(&self, table: &str, column: &str) -> impl Iterator<Item = &Assignment> {
        self.all
            .iter()
            .flat_map(|it| &it.assignments)
            .filter(move |it| it.table == table && it.column == column)
    }

    /// Whether they only ever note a time in this column, or clear it.
    pub fn only_stamp(&self, table: &str, column: &str) -> bool {
        let mut all = self.assignments(table, column).filter_map(|it| it.is_stamp).peekable();
        all.peek().is_some() && all.all(|it| it)
    }

    /// Whether they search for the rows in which to set this column. A copy may then have found more than the server.
    pub fn search(&self, connection: &Connection, table: &str, column: &str) -> Result<bool, Error> {
        let key = primary_key(connection, "main", table)?;
        Ok(!self.assignments(table, column).flat_map(|it| &it.filter).all(|it| names_one_row(it, &key)))
    }

    /// Whether all that update a change's table are its own, and update only the row that fired them, under a fixed key.
    pub fn keep_to_their_row(&self, connection: &Connection, change: &Change<'_>) -> Result<bool, Error> {
        let key = primary_key(connection, "main", &change.table)?;
        let keeps = |trigger: &Trigger| {
            trigger.assignments.iter().filter(|it| it.table == change.table).all(|it| {
                trigger.table == it.table && names_one_row(&it.own_columns, &key) && !key.contains(&it.column)
            })
        };
        Ok(!key.is_empty() && !change.gives_any(&key) && self.all.iter().all(keeps))
    }

    /// Those of the writes in a change's `reach` that it could have set off in a copy, whatever rows that has.
    pub fn possible(
        &self,
        request: &mut Request<'_>,
        change: &Change<'_>,
        reach: &Writes,
    ) -> Result<Writes, Error> {
        let upserted = change.row.iter().map(|it| (SQLITE_UPDATE, change.table.clone(), Some(it.0.clone())));
        let (own, mut possible) = (Writes::from_iter(upserted.chain(change.writes())), Writes::new());
        for trigger in self.all.iter().filter(|it| it.fires_on(&own) || it.fires_on(reach)) {
            if !trigger.fires_on(&own) || !trigger.is_ruled_out(request, change, reach)? {
                let is_named = |name| trigger.words.contains(name);
                possible
                    .extend(reach.iter().filter(|it| is_named(&it.1) && it.2.iter().all(is_named)).cloned());
            }
        }
        Ok(possible)
    }
}

impl Trigger {
    fn parse(table: String, sql: &str, all: &[Token<'_>]) -> Self {
        let find = |from: usize, words: &[&str]| {
            (from..all.len())
                .find(|&at| all[at].is_any(words) && !all[at - 1].is_any(&[".", "ON"]))
                .unwrap_or(all.len() - 1)
        };
        let event = find(1, &["INSERT", "UPDATE", "DELETE"]);
        let on = find(event, &["ON"]);
        let begin = find(on, &["BEGIN"]);
        let (when, body) = (all.get(find(on, &["WHEN"]) + 1..begin).unwrap_or_default(), &all[begin..]);
        let is_chain = outer_parts(when, &["OR", "CASE", "BETWEEN"]).count() == 1;
        let conditions = outer_parts(when, if is_chain { &["AND"] } else { &[] })
            .filter(|it| !reads_a_table(it) && !reads_the_clock(it))
            .filter_map(|it| Some(sql[it.first()?.start..it.last()?.end()].to_owned()));
        let lists = outer_parts(body, &[";"]).flat_map(|statement| {
            let lists = outer_parts(statement, &["SET"]).skip(1);
            lists.filter_map(move |it| Some((statement, outer_parts(it, &["WHERE", "ON"]).next()?)))
        });
        let updates_only_its_table = body.windows(2).all(|it| !it[0].is("UPDATE") || name(&it[1]) == table);
        let mut assignments = Vec::new();
        for (statement, assignment) in
            lists.flat_map(|it| outer_parts(it.1, &[","]).map(move |part| (it.0, part)))
        {
            let (columns, value) =
                assignment.split_at(assignment.iter().position(|it| it.is("=")).unwrap_or(0));
            let only_clears =
                matches!(value, [_, it] if it.is("NULL")) && !reads_a_table(all) && updates_only_its_table;
            // In another table's row, whatever depends on a condition may overwrite a later client's value.
            let is_read = |column| {
                body.windows(2).filter(|it| !it[0].is(".") && name(&it[1]) == name(column)).count() > 1
            };
            let is_conditional =
                value.iter().any(|it| it.is_any(&["new", "CASE"])) || columns.iter().any(is_read);
            let is_stamp =
                is_stamp(value) && !reads_a_table(all) && (updates_only_its_table || !is_conditional);
            assignments.extend(columns.iter().map(|column| Assignment {
                table: target(statement),
                column: name(column),
                is_stamp: (!only_clears).then_some(is_stamp),
                filter: filter(statement),
                own_columns: own_columns(statement),
            }));
        }
        Self {
            table,
            event: match &*name(&all[event]) {
                "insert" => SQLITE_INSERT,
                "update" => SQLITE_UPDATE,
                _ => SQLITE_DELETE,
            },
            is_before: !all[event - 1].is_any(&["AFTER", "OF"]),
            has_condition: all.iter().any(|it| it.is_any(&["WHEN", "WHERE"])),
            columns: all[event..on].iter().skip(2).step_by(2).map(name).collect(),
            conditions: conditions.collect(),
            words: body.iter().map(name).collect(),
            assignments,
        }
    }

    fn fires_on(&self, writes: &Writes) -> bool {
        writes.iter().any(|(action, table, column)| {
            (*action, table) == (self.event, &self.table)
                && (self.columns.is_empty() || column.iter().any(|it| self.columns.contains(it)))
        })
    }

    /// Whether one of its conditions fails by the change's own values alone, which no write in `reach` alters.
    fn is_ruled_out(
        &self,
        request: &mut Request<'_>,
        change: &Change<'_>,
        reach: &Writes,
    ) -> Result<bool, Error> {
        let is_altered =
            |it: Token<'_>| reach.contains(&(SQLITE_UPDATE, self.table.clone(), Some(name(&it))));
        for condition in self.conditions.iter().filter(|it| !tokens(it).any(is_altered)) {
            let Some(test) = change.test(condition) else { break };
            // It fails if it reads anything else.
            match request.execute(&test, None) {
                Ok(result) if result.rows == [[Value::Integer(0)]] => return Ok(true),
                Err(error) if is_hosts(&error) || !request.stream.has_live_transaction() => {
                    return Err(error);
                }
                _ => {}
            }
        }
        Ok(false)
    }
}

fn name(token: &Token<'_>) -> String {
    token.name().to_ascii_lowercase()
}

/// The table of an update or an upsert.
fn target(statement: &[Token<'_>]) -> String {
    let words = ["BEGIN", "UPDATE", "INSERT", "OR", "ROLLBACK", "ABORT", "FAIL", "IGNORE", "REPLACE", "INTO"];
    statement.iter().find(|it| !it.is_any(&words)).map(name).unwrap_or_default()
}

fn names_one_row(columns: &[String], key: &[String]) -> bool {
    !key.is_empty() && key.iter().all(|it| columns.contains(it))
        || columns.iter().any(|it| ["rowid", "_rowid_", "oid"].contains(&&**it))
}

/// The parts of a statement's `WHERE` that must each hold. `None` if it has no `WHERE`.
fn terms<'t, 'a>(statement: &'t [Token<'a>]) -> Option<impl Iterator<Item = &'t [Token<'a>]>> {
    let condition = outer_parts(statement, &["WHERE"]).nth(1)?;
    let is_chain = outer_parts(condition, &["OR", "CASE", "BETWEEN"]).count() == 1;
    Some(outer_parts(condition, &["AND"]).filter(move |_| is_chain))
}

/// See [`Assignment::own_columns`].
fn own_columns(statement: &[Token<'_>]) -> Vec<String> {
    let own = |term: &[Token<'_>]| {
        let [column, equals, row, dot, same] = term else { return None };
        let is_own = equals.is("=") && row.is_any(&["new", "old"]) && dot.is(".");
        Some(name(column)).filter(|it| is_own && *it == name(same))
    };
    terms(statement).into_iter().flatten().filter_map(own).collect()
}

/// See [`Assignment::filter`].
fn filter(statement: &[Token<'_>]) -> Option<Vec<String>> {
    let sides =
        terms(statement)?.flat_map(|it| outer_parts(it, &["="]).filter(move |side| side.len() < it.len()));
    let column = |side: &[Token<'_>]| match side {
        [column] => Some(name(column)),
        [table, dot, column] if dot.is(".") && !table.is_any(&["new", "old"]) => Some(name(column)),
        _ => None,
    };
    let has_inequality = |it: &[Token<'_>]| it.last().is_some_and(|it| it.is_any(&["!", "<", ">"]));
    let sides = Vec::from_iter(sides);
    let is_compared = |at: usize| at > 0 && has_inequality(sides[at - 1]);
    Some((0..sides.len()).filter(|at| !is_compared(*at)).filter_map(|at| column(sides[at])).collect())
}

/// Splits at each of `words` that is outside all parentheses.
fn outer_parts<'t, 'a>(all: &'t [Token<'a>], words: &'t [&str]) -> impl Iterator<Item = &'t [Token<'a>]> {
    let mut depth = 0;
    all.split(move |token| {
        depth += token.nesting();
        depth == 0 && token.is_any(words)
    })
}

fn reads_a_table(all: &[Token<'_>]) -> bool {
    all.windows(2).any(|it| it[0].is("SELECT") || it[0].is("IN") && !it[1].is("("))
}

fn reads_the_clock(all: &[Token<'_>]) -> bool {
    all.iter().any(|it| it.is_any(&CLOCKS))
        || all.windows(3).any(|it| it[0].is_any(&TIME_FUNCTIONS) && it[1].is("(") && it[2].is(")"))
        || all.windows(4).any(|it| it[0].is("strftime") && it[3].is(")"))
}

/// Whether `= value` reads the present time, and no column but the new row's.
fn is_stamp(value: &[Token<'_>]) -> bool {
    let is_column = |(at, token): (usize, &Token<'_>)| {
        token.text.starts_with(|it: char| it.is_alphabetic() || "_\"`[".contains(it))
            && !token.is_any(&CLOCKS)
            && !token.is_any(&["new", "NULL", "CASE", "WHEN", "THEN", "ELSE", "END", "AS"])
            && !value[at - 1].is_any(&[".", "AS"])
            && !value.get(at + 1).is_some_and(|it| it.is("("))
    };
    // `||` may put together a modifier, or a text that says more than the time. Only the suffix of UTC does neither.
    let is_join = |it: &Token<'_>| it.is_any(&["|", "||"]);
    let mut pieces = value.split(is_join).skip(1).filter(|it| !it.is_empty());
    let is_shifted = value.iter().any(|it| it.text.starts_with("'+") || it.text.starts_with("'-"))
        || pieces.any(|it| !matches!(it, [suffix] if suffix.text == "'Z'"));
    // The row may decide whether a time is noted, but be no part of the result.
    let results = value.split(|it| it.is("THEN")).flat_map(|it| it.iter().take_while(|it| !it.is("WHEN")));
    let results = Vec::from_iter(results.cloned());
    reads_the_clock(&results)
        && !results.iter().any(|it| it.is("new"))
        && !is_shifted
        && !value.iter().enumerate().skip(1).any(is_column)
}

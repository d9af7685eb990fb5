//! Fits a script's PRAGMAs for foreign keys to one transaction, in which SQLite would ignore them.
//!
//! Each statement runs with the keys that its script asked for. What it may then do is for the engine to judge.

use tidewell_hrana::Verb;
use tidewell_sql_text::pragmas::Assignment;
use tidewell_sql_text::{tokens, verb};

pub struct Statement<'a> {
    pub sql: &'a str,
    /// Its place in the script, from 1.
    pub number: usize,
    /// Whether keys are on for it. Absent if they can't bear on it.
    pub has_keys: Option<bool>,
}

impl Statement<'_> {
    /// As `has_keys`, but also absent if they are on and have nothing to check.
    pub fn needed_keys(&self) -> Option<bool> {
        self.has_keys.filter(|&are_on| !are_on || !leaves_references(self.sql))
    }
}

/// Whether it is a write by which no row gains or loses a parent.
fn leaves_references(sql: &str) -> bool {
    let (has, mut words) = (|word| tokens(sql).any(|token| token.is(word)), tokens(sql));
    if words.accept("ALTER") {
        // A new column with no default refers to nothing yet.
        return !has("REFERENCES") || has("ADD") && !has("DEFAULT");
    }
    words.accept("DROP") && !words.accept("TABLE")
        || tokens(sql).next().is_some_and(|it| it.is_any(&["ANALYZE", "REINDEX", "PRAGMA"]))
}

fn sets(sql: &str, pragma: &str) -> Option<bool> {
    Assignment::parse(sql).filter(|it| it.name == pragma).map(|it| it.is_on())
}

/// Gives the statements to run.
pub fn settle<'a>(script: &[&'a str]) -> Vec<Statement<'a>> {
    let (mut statements, mut are_on) = (Vec::new(), true);
    for (number, &sql) in (1..).zip(script) {
        match sets(sql, "foreign_keys") {
            Some(value) => are_on = value,
            // SQLite would forget the violations so far. The commit ends the deferral anyway.
            None if sets(sql, "defer_foreign_keys") == Some(false) => {}
            None => {
                let may_depend = verb(sql) == Verb::Write && !tokens(sql).accept("CREATE");
                statements.push(Statement { sql, number, has_keys: may_depend.then_some(are_on) });
            }
        }
    }
    statements
}

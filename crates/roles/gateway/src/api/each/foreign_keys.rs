//! Fits a script's PRAGMAs for foreign keys to one transaction, in which SQLite can't turn keys on or off.
//!
//! A script that turns them off anywhere runs wholly without them. Where it expects them on, it may do only what they
//! don't bear on, or rebuild a table, since drizzle-kit turns them off only for a file's first rebuild.

use tidewell_engine::{Assignment, TableChange, inserted_table, tokens, verb};
use tidewell_hrana::Verb;

use crate::failure::{Failure, Result};

pub struct Statement<'a> {
    pub sql: &'a str,
    /// Its place in the script, from 1.
    pub number: usize,
    /// The table whose rebuild it ends, if the keys from and to that must then be checked.
    pub rebuilt: Option<String>,
}

fn sets(sql: &str, pragma: &str) -> Option<bool> {
    Assignment::parse(sql).filter(|it| it.name == pragma).map(|it| it.is_on())
}

fn starts_with(sql: &str, words: &[&str]) -> bool {
    let mut tokens = tokens(sql);
    words.iter().all(|word| tokens.accept(word))
}

/// Whether it could do anything else with keys on.
fn needs_keys(sql: &str) -> bool {
    let has = |word| tokens(sql).any(|token| token.is(word));
    if starts_with(sql, &["ALTER"]) {
        // A new column with no default refers to nothing yet.
        return has("REFERENCES") && (!has("ADD") || has("DEFAULT"));
    }
    let changes_rows =
        ["INSERT", "UPDATE", "DELETE", "REPLACE", "WITH"].iter().any(|it| starts_with(sql, &[it]));
    changes_rows && verb(sql) != Verb::Read || starts_with(sql, &["DROP", "TABLE"])
}

const REBUILD_LENGTH: usize = 4;

/// The table that these statements replace with a new one, if they do.
fn rebuilt_by([create, fill, drop, rename]: [&str; REBUILD_LENGTH]) -> Option<String> {
    let (TableChange::Drop(old), TableChange::Rename(new, name)) =
        (TableChange::parse(drop)?, TableChange::parse(rename)?)
    else {
        return None;
    };
    let is_new = [tokens(create).nth(2)?.name(), inserted_table(fill)?]
        .iter()
        .all(|it| it.eq_ignore_ascii_case(&new.name));
    let is_copy = starts_with(create, &["CREATE", "TABLE"]) && starts_with(fill, &["INSERT", "INTO"]);
    (is_new && is_copy && old.name.eq_ignore_ascii_case(&name)).then_some(name)
}

/// Gives the statements to run, and whether keys are on for them.
pub fn settle<'a>(script: &[&'a str]) -> Result<(Vec<Statement<'a>>, bool)> {
    let stay_on = !script.iter().any(|sql| sets(sql, "foreign_keys") == Some(false));
    let (mut statements, mut are_on, mut rebuild) = (Vec::new(), true, None);
    for (at, &sql) in script.iter().enumerate() {
        if let Some(value) = sets(sql, "foreign_keys") {
            are_on = value;
            continue;
        } else if sets(sql, "defer_foreign_keys") == Some(false) {
            // SQLite would forget the violations so far. The commit ends the deferral anyway.
            continue;
        }
        if are_on && !stay_on && rebuild.is_none() {
            rebuild =
                script[at..].first_chunk().and_then(|next| Some((at + REBUILD_LENGTH, rebuilt_by(*next)?)));
            if needs_keys(sql) {
                return Err(Failure::bad_request(format_args!(
                    "the script turns foreign keys off, which holds for all of it, but `{sql:.60}` expects them on: \
                     make it two migrations, or put that statement where they are off"
                )));
            }
        }
        let number = at + 1;
        let rebuilt = rebuild.take_if(|(last, _)| *last == number).map(|(_, table)| table);
        statements.push(Statement { sql, number, rebuilt });
    }
    Ok((statements, stay_on))
}

#[test]
fn nothing_that_expects_keys_runs_without_them() {
    let mixed = |sql| settle(&["PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = +1", sql]).is_ok();
    for sql in [
        "INSERT INTO t VALUES (1)",
        "WITH old AS (SELECT 1) DELETE FROM t",
        "drop table t",
        "ALTER TABLE t ADD x DEFAULT 1 REFERENCES u",
        "ALTER TABLE t ALTER COLUMN x TO x REFERENCES u",
    ] {
        assert!(!mixed(sql), "{sql}");
    }
    for sql in
        ["ALTER TABLE t ADD x REFERENCES u", "DROP INDEX i", "CREATE TABLE t (x DEFAULT 1 REFERENCES u)"]
    {
        assert!(mixed(sql), "{sql}");
    }
    assert!(settle(&["PRAGMA foreign_keys = +1"]).unwrap().1);
}

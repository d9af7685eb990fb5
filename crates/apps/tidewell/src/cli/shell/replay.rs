//! Runs a script's statements, and sees to those that a dump has.
//!
//! A dump expects the sqlite3 shell, where foreign keys are off and the schema can be written. What can be done alike
//! on a server is done. For the rest, the error points to `db import`, which builds the file on this machine.

use std::collections::HashSet;

use anyhow::{Result, anyhow, ensure};
use tidewell_hrana::{StmtResult, Value};
use tidewell_sql_text::{Token, tokens};
use tidewell_sqlite_file::Digits;

use super::stream::Stream;
use crate::cli::dump::with_own_tables;

const CHANGES: [&str; 7] = ["INSERT", "REPLACE", "UPDATE", "DELETE", "WITH", "ALTER", "DROP"];

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Start,
    /// It has opened as D1's exports do, by deferring foreign keys outside a transaction.
    Deferring,
    /// It is filling an empty database, in one transaction that was opened for it, with foreign keys checked at the end.
    /// Deferring them isn't enough, since a table's rows may come before its parent exists.
    Loading,
    Plain,
}

#[derive(Default)]
pub struct Replay {
    stage: Stage,
    has_created_tables: bool,
    /// It has had a statement that no dump has.
    is_no_dump: bool,
    /// It has named its source's digits of reals, and they are this database's.
    has_same_digits: bool,
    actions: Actions,
}

/// Knows what could set off a foreign key's action, such as a cascade. None runs during a load.
#[derive(Default)]
struct Actions {
    exist: bool,
    /// The names in the definitions by which an INSERT may update or delete rows: triggers, and `ON CONFLICT REPLACE`.
    triggering: HashSet<String>,
    replacing: HashSet<String>,
}

impl Actions {
    fn note(&mut self, definition: &str) {
        let words: Vec<_> = tokens(definition).collect();
        let has =
            |pair: [&[&str]; 2]| words.windows(2).any(|it| it[0].is_any(pair[0]) && it[1].is_any(pair[1]));
        self.exist |= has([&["DELETE", "UPDATE"], &["CASCADE", "SET"]]);
        let head = words.iter().take_while(|word| !word.is_any(&["(", "BEGIN"]));
        let names: Vec<_> = head.map(|word| word.name().to_lowercase()).collect();
        for (known, is_such) in [
            (&mut self.triggering, has([&["INSERT"], &["ON"]])),
            (&mut self.replacing, has([&["CONFLICT"], &["REPLACE"]])),
        ] {
            let renames_one = words.windows(3).any(|it| {
                starts_with(&it[1..], &["RENAME", "TO"]) && known.contains(&it[0].name().to_lowercase())
            });
            if is_such || renames_one {
                known.extend(names.iter().cloned());
            }
        }
    }

    fn may_follow(&self, change: &str) -> bool {
        let mut words = tokens(change);
        let is_plain_insert = words.accept("INSERT") && words.accept("INTO");
        self.exist
            && (!is_plain_insert
                || inserts_into(change, &self.triggering)
                || words.any(|word| word.is("UPDATE")))
    }

    /// Whether one may follow this INSERT only if its row conflicts with another.
    fn may_follow_conflict(&self, insert: &str) -> bool {
        self.exist && inserts_into(insert, &self.replacing) && !self.may_follow(insert)
    }
}

fn inserts_into(insert: &str, tables: &HashSet<String>) -> bool {
    let mut target = tokens(insert).skip(2).take_while(|word| !word.is_any(&["(", "VALUES"]));
    target.any(|word| tables.contains(&word.name().to_lowercase()))
}

fn starts_with(words: &[Token], start: &[&str]) -> bool {
    words.len() >= start.len() && words.iter().zip(start).all(|(word, wanted)| word.is(wanted))
}

impl Replay {
    pub async fn execute(&mut self, stream: &mut Stream, sql: &str) -> Result<StmtResult> {
        let words: Vec<_> = tokens(sql).take(4).collect();
        let is = |start: &[&str]| starts_with(&words, start);
        let is_third = |names: &[&str]| words.get(2).is_some_and(|word| names.contains(&&*word.name()));
        let fills = is(&["CREATE"])
            || is(&["INSERT", "INTO"])
            || is(&["ANALYZE"])
            || is(&["DELETE"]) && is_third(&["sqlite_sequence"]);
        self.has_created_tables |= is(&["CREATE", "TABLE"]);
        self.is_no_dump |= !fills && !["PRAGMA", "BEGIN", "COMMIT"].iter().any(|verb| is(&[verb]));
        let turns_on = words.get(3).is_some_and(|value| value.is_any(&["TRUE", "ON", "YES", "1"]));
        match self.stage {
            Stage::Start if is(&["PRAGMA", "defer_foreign_keys", "="]) && turns_on => {
                self.stage = Stage::Deferring
            }
            Stage::Deferring if is(&["CREATE", "TABLE"]) && begin_load(stream).await? => {
                self.stage = Stage::Loading
            }
            // An export's rows never conflict.
            Stage::Loading if self.actions.may_follow_conflict(sql) => {
                match stream.execute(&format!("INSERT OR ABORT {}", &sql[words[0].end()..]), Vec::new()).await
                {
                    Err(error) if error.to_string().contains("constraint failed") => {
                        self.finish(stream).await?
                    }
                    outcome => return outcome,
                }
            }
            Stage::Loading if fills && !is(&["INSERT"]) || is(&["SELECT"]) => {}
            Stage::Loading if CHANGES.iter().any(|verb| is(&[verb])) && !self.actions.may_follow(sql) => {}
            _ => self.finish(stream).await?,
        }
        if self.stage == Stage::Loading && (is(&["CREATE"]) || is(&["ALTER"])) {
            self.actions.note(sql);
        }
        if self.has_created_tables && !self.is_no_dump && !self.has_same_digits && is(&["INSERT"]) {
            check_reals(stream, sql).await?;
        }
        match with_own_tables(sql, async |sql| stream.execute(sql, Vec::new()).await).await {
            Err(error) if is(&["INSERT", "INTO"]) && is_third(&["sqlite_schema", "sqlite_master"]) => {
                Err(to_import(
                    error,
                    "A dump writes a virtual table, such as a full-text one, straight into the schema, which a server can't allow. ",
                ))
            }
            Err(error) if self.has_created_tables && !self.is_no_dump => {
                let cause = error.to_string();
                let is_order = cause.contains("FOREIGN KEY") || cause.starts_with("no such table: main.");
                Err(to_import(
                    error,
                    if is_order {
                        "Foreign keys are on here, unless a script starts with PRAGMA foreign_keys=OFF. "
                    } else {
                        ""
                    },
                ))
            }
            outcome => outcome,
        }
    }

    /// Fails unless the database turns reals into text as the dump's source did.
    pub async fn expect_digits(&mut self, stream: &mut Stream, digits: Digits) -> Result<()> {
        if std::mem::replace(&mut self.has_same_digits, true) {
            return Ok(());
        }
        let differs = format!("SELECT 1 WHERE {} != '{}'", Digits::QUESTION, digits.name());
        if stream.execute(&differs, Vec::new()).await?.rows.is_empty() {
            return Ok(());
        }
        let cause =
            anyhow!("the dump's source has other digits of reals ({}) than this database", digits.name());
        Err(to_import(cause, "Generated columns would change, and look-ups would miss. "))
    }

    /// Commits a load, if one is under way.
    pub async fn finish(&mut self, stream: &mut Stream) -> Result<()> {
        if std::mem::replace(&mut self.stage, Stage::Plain) != Stage::Loading {
            return Ok(());
        }
        let check = async {
            let orphans = "SELECT \"table\", parent FROM temp.pragma_foreign_key_check LIMIT 1";
            let found = stream.execute(orphans, Vec::new()).await?.rows.concat();
            let names: Vec<_> = found.iter().filter_map(Value::as_text).collect();
            ensure!(
                names.is_empty(),
                "FOREIGN KEY constraint failed: a row of {} refers to one that {} lacks",
                names[0],
                names[1]
            );
            Ok(())
        };
        check.await.map_err(|error| to_import(error, "Nothing was loaded. "))?;
        run(stream, &["COMMIT", "PRAGMA foreign_keys = ON"]).await
    }
}

/// A number of 16 or 17 digits that was stored in a text column can be found again only with its source's digits.
async fn check_reals(stream: &mut Stream, insert: &str) -> Result<()> {
    let is_such = |token: &Token| {
        token.text.len() <= 24 && ["e+15'", "e+16'"].iter().any(|end| token.text.ends_with(end))
    };
    let Some(text) = tokens(insert).find(is_such).map(|token| token.text) else { return Ok(()) };
    let real = format!("CAST({text} AS REAL)");
    let is_lost = format!("SELECT 1 WHERE printf('%!.15g', {real}) = {text} AND {real} || '' != {text}");
    if stream.execute(&is_lost, Vec::new()).await?.rows.is_empty() {
        return Ok(());
    }
    let cause = anyhow!("the dump has the number {text} as text of 15 digits");
    Err(to_import(cause, "This database writes 17, so a look-up by that number would miss it. "))
}

/// Does nothing, and gives false, unless the database is empty.
async fn begin_load(stream: &mut Stream) -> Result<bool> {
    let is_empty = stream.execute("SELECT 1 FROM sqlite_schema LIMIT 1", Vec::new()).await?.rows.is_empty();
    if is_empty {
        run(stream, &["PRAGMA foreign_keys = OFF", "BEGIN IMMEDIATE"]).await?;
    }
    Ok(is_empty)
}

async fn run(stream: &mut Stream, statements: &[&str]) -> Result<()> {
    for sql in statements {
        stream.execute(sql, Vec::new()).await?;
    }
    Ok(())
}

/// Adds the way forward. `why` is empty, or sentences with a space after each.
pub fn to_import(error: anyhow::Error, why: &str) -> anyhow::Error {
    anyhow!(
        "{error:#}. {why}To make a new database from a dump or a SQLite file, use `tidewell db import NAME FILE`"
    )
}

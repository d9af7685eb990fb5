//! A migration's script, as the one batch that each database is sent.
//!
//! The batch adds a row to a table of the database's own, in the script's transaction. So the record shares the fate of
//! the changes through any failure, restore or branch, and the batch can be sent any number of times.

use sha2::{Digest, Sha256};
use tidewell_hrana::{Batch, BatchResult, Stmt, Value, Verb};
use tidewell_schema_changes::migrations::{KEYS_PRAGMA, MIGRATIONS_TABLE as TABLE};
use tidewell_sql_text::{statements, tokens, verb};

use super::foreign_keys::{Statement, settle};
use crate::failure::{Failure, Result};

/// The step that reads the database's record. The script begins two after it.
const LOOK_UP: usize = 3;

pub struct Script {
    pub batch: Batch,
    /// Of its tokens, so that line endings and comments don't count.
    pub digest: String,

    /// For each step between the opening and the commit, the number of its statement in the script.
    numbers: Vec<usize>,
}

fn with(sql: String, texts: &[&str]) -> Stmt {
    Stmt { args: texts.iter().map(|&text| Value::Text(text.into())).collect(), ..Stmt::new(sql) }
}

impl Script {
    pub fn new(name: &str, sql: &str) -> Result<Self> {
        let body = Vec::from_iter(statements(sql.trim_start_matches('\u{feff}')));
        let words = || body.iter().flat_map(|sql| tokens(sql));
        if words().any(|word| word.name().eq_ignore_ascii_case(TABLE)) {
            return Err(Failure::bad_request(format_args!(
                "a script may not name {TABLE}, which records it"
            )));
        }
        let hash = words().fold(Sha256::new(), |hash, word| hash.chain_update(word.text).chain_update([0]));
        let digest = format!(
            "{:032x}",
            u128::from_be_bytes(*hash.finalize().first_chunk().expect("a hash has 32 bytes"))
        );
        let body = settle(&body);
        let body = match &body[..] {
            [first, within @ .., last]
                if (verb(first.sql), verb(last.sql)) == (Verb::Begin, Verb::Commit) =>
            {
                within
            }
            all => all,
        };
        if body.is_empty() {
            return Err(Failure::bad_request("the script has no statement"));
        } else if let Some(Statement { sql, .. }) =
            body.iter().find(|it| matches!(verb(it.sql), Verb::Begin | Verb::Commit | Verb::Rollback))
        {
            return Err(Failure::bad_request(format_args!(
                "a migration is one transaction, so it may have BEGIN only first, with COMMIT last: remove `{sql:.60}`"
            )));
        }
        let mut has_keys = body.iter().find_map(Statement::needed_keys).unwrap_or(true);

        let opening = [
            Stmt::new(if has_keys { "PRAGMA foreign_keys" } else { "PRAGMA foreign_keys = OFF" }),
            // Any other kind may be taken for `BEGIN CONCURRENT`.
            Stmt::new("BEGIN EXCLUSIVE"),
            Stmt::new(format!(
                "CREATE TABLE IF NOT EXISTS {TABLE} (name TEXT PRIMARY KEY, digest TEXT NOT NULL, applied_at TEXT NOT NULL) WITHOUT ROWID"
            )),
            with(format!("SELECT digest FROM {TABLE} WHERE name = ?"), &[name]),
            with(format!("INSERT OR ABORT INTO {TABLE} VALUES (?, ?, strftime('%FT%TZ'))"), &[name, &digest]),
        ];
        let (mut own, mut numbers) = (Vec::new(), Vec::new());
        for statement in body {
            if statement.has_keys == Some(!has_keys) {
                has_keys = !has_keys;
                own.push(Stmt::new(format!("PRAGMA {KEYS_PRAGMA} = {has_keys}")));
            }
            own.push(Stmt { want_rows: Some(false), ..Stmt::new(statement.sql) });
            numbers.resize(own.len(), statement.number);
        }
        let batch = Batch::chain(opening.into_iter().chain(own).chain([Stmt::new("COMMIT")]));
        Ok(Self { batch, digest, numbers })
    }

    /// Gives whether this batch applied it, rather than an earlier one.
    pub fn judge(&self, result: BatchResult) -> Result<bool> {
        let recorded =
            result.step_results.get(LOOK_UP).and_then(|it| it.as_ref()?.rows.first()?.first()?.as_text());
        let error = result.step_errors.into_iter().enumerate().find_map(|(at, error)| Some((at, error?)));
        match (recorded, error) {
            (Some(digest), _) if digest == self.digest => Ok(false),
            (Some(_), _) => {
                Err(Failure::conflict("CONFLICT", "the database has had another script under this name"))
            }
            (None, None) => Ok(true),
            (None, Some((at, mut error))) => {
                if let Some(number) = at.checked_sub(LOOK_UP + 2).and_then(|at| self.numbers.get(at)) {
                    error.message = format!("statement {number}: {}", error.message);
                }
                Err(Failure::of_statement(error))
            }
        }
    }
}

#[test]
fn a_script_is_one_transaction_however_it_was_saved() {
    let script = |sql| Script::new("one", sql);
    let digest = |sql| script(sql).unwrap().digest;
    assert_eq!(digest("\u{feff}-- Why.\r\nDROP  TABLE t;\r\n"), digest("DROP TABLE t"));
    assert_ne!(digest("DROP TABLE u"), digest("DROP TABLE t"));
    let rebuild =
        script("PRAGMA foreign_keys=OFF; BEGIN; DELETE FROM t; COMMIT; PRAGMA main.foreign_keys('on')")
            .unwrap();
    assert_eq!(
        (rebuild.numbers.len(), rebuild.batch.steps[0].stmt.sql.as_deref()),
        (1, Some("PRAGMA foreign_keys = OFF"))
    );
    for sql in [
        "; -- Nothing.",
        "DELETE FROM t; END; DELETE FROM u",
        "BEGIN; DELETE FROM t",
        "ROLLBACK",
        "DELETE FROM [_Tidewell_Migrations]",
    ] {
        assert!(script(sql).is_err(), "{sql}");
    }
}

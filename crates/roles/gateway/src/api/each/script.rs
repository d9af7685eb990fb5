//! A migration's script, as the one batch that each database is sent.
//!
//! The batch adds a row to a table of the database's own, in the script's transaction. So the record shares the fate of
//! the changes through any failure, restore or branch, and the batch can be sent any number of times.

use sha2::{Digest, Sha256};
use tidewell_hrana::{Batch, BatchResult, Stmt, Value, Verb};
use tidewell_schema_changes::migrations::{KEYS_PRAGMA, MIGRATIONS_TABLE as TABLE};
use tidewell_sql_text::{statements, tokens, verb};

use super::foreign_keys::{Statement, only_rebuilds, settle};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::gateway::is_0_3;

/// The step that reads the database's record. The script begins two after it.
const LOOK_UP: usize = 3;

pub struct Script {
    pub batch: Batch,
    /// Of its tokens, so that line endings and comments don't count.
    pub digest: String,
    /// It depends on turning foreign keys on or off inside its transaction, which an older compute would ignore.
    needs_switch: bool,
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
        let is_mixed = body.iter().any(|it| it.needed_keys() == Some(!has_keys));
        let needs_switch = is_mixed && !only_rebuilds(body);
        // An older compute, which ignores the switches, then has keys on for all the rebuilds.
        has_keys |= is_mixed && !needs_switch;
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
        Ok(Self { batch, digest, needs_switch, numbers })
    }

    /// Fails unless every compute would run it as it is meant.
    pub async fn check_version(&self, gateway: &Gateway) -> Result<()> {
        if self.needs_switch && !is_0_3(&gateway.node).await? {
            return Err(Failure::conflict(
                "CONFLICT",
                "the script writes both with foreign keys on and with them off: finalize the upgrade first, or make it two migrations",
            ));
        }
        Ok(())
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

#[cfg(test)]
const REBUILD: &str =
    "CREATE TABLE new (x); INSERT INTO new SELECT x FROM u; DROP TABLE u; ALTER TABLE new RENAME TO u";

#[test]
fn a_rebuild_waits_for_an_upgrade_only_beside_a_statement_that_needs_keys() {
    let rebuild = format!("PRAGMA foreign_keys=OFF; {REBUILD}; PRAGMA foreign_keys=ON");
    for (other, waits) in [
        ("ALTER TABLE t ADD title text", false),
        ("ALTER TABLE t ADD x REFERENCES u", false),
        ("ALTER TABLE t DROP COLUMN x", false),
        ("DROP INDEX i", false),
        ("PRAGMA user_version = 2", false),
        ("ALTER TABLE t ADD x DEFAULT 1 REFERENCES u", true),
        ("ALTER TABLE t ALTER COLUMN x TO x REFERENCES u", true),
        ("WITH old AS (SELECT 1) DELETE FROM t", true),
        ("INSERT INTO t VALUES (1)", true),
        ("drop table t", true),
    ] {
        for sql in [format!("{rebuild}; {other}"), format!("{other}; {rebuild}")] {
            let script = Script::new("one", &sql).unwrap();
            assert_eq!(script.needs_switch, waits, "{sql}");
            let opening = script.batch.steps[0].stmt.sql.as_deref();
            assert!(waits || opening == Some("PRAGMA foreign_keys = OFF"), "{sql}");
        }
    }
}

#[test]
fn drizzle_kits_file_of_two_rebuilds_runs_during_an_upgrade() {
    let sql = format!("PRAGMA foreign_keys=OFF; {REBUILD}; PRAGMA foreign_keys=ON; DROP INDEX i; {REBUILD}");
    let script = Script::new("one", &sql).unwrap();
    assert!(!script.needs_switch, "it waits for the upgrade");
    assert_eq!(script.batch.steps[0].stmt.sql.as_deref(), Some("PRAGMA foreign_keys"));
    for (plain, other) in
        [("SELECT x", "SELECT -x"), ("new SELECT", "new (y) SELECT"), ("DROP INDEX i", "DELETE FROM u")]
    {
        assert!(Script::new("one", &sql.replace(plain, other)).unwrap().needs_switch, "{other}");
    }
}

//! A migration's script, as the one batch that each database is sent.
//!
//! The batch adds a row to a table of the database's own, in the script's transaction. So the record shares the fate of
//! the changes through any failure, restore or branch, and the batch can be sent any number of times.

use sha2::{Digest, Sha256};
use tidewell_engine::{statements, tokens, verb};
use tidewell_hrana::{Batch, BatchResult, Condition, Step, Stmt, Value, Verb};

use crate::failure::{Failure, Result};

const TABLE: &str = "_tidewell_migrations";
/// The step that reads the database's record. The script begins two after it.
const LOOK_UP: usize = 3;

pub struct Script {
    pub batch: Batch,
    /// Of its tokens, so that line endings and comments don't count.
    pub digest: String,
    length: usize,
}

/// What it sets `foreign_keys` to, if it does.
fn sets_keys(sql: &str) -> Option<bool> {
    let mut words = tokens(sql);
    if !words.accept("PRAGMA") {
        return None;
    }
    let value = words.skip_while(|word| !word.name().eq_ignore_ascii_case("foreign_keys")).nth(2)?.name();
    Some(
        ["on", "yes", "true"].contains(&&*value.to_lowercase())
            || value.parse().is_ok_and(|number: u64| number > 0),
    )
}

/// Takes out the PRAGMAs for foreign keys, which a transaction would ignore. Gives whether keys are on for the whole.
fn settle_keys(body: &mut Vec<&str>) -> Result<bool> {
    let (stay_on, mut are_on) = (!body.iter().any(|sql| sets_keys(sql) == Some(false)), true);
    for sql in &*body {
        are_on = sets_keys(sql).unwrap_or(are_on);
        let mut words = tokens(sql).skip_while(|word| word.is_any(&["INSERT", "OR"]));
        if are_on
            && !stay_on
            && words.next().is_some_and(|word| word.is_any(&["DELETE", "UPDATE", "REPLACE", "WITH"]))
        {
            return Err(Failure::bad_request(format_args!(
                "the script turns foreign keys off, which holds for all of it, but `{sql:.60}` expects them on: make it two migrations"
            )));
        }
    }
    body.retain(|sql| sets_keys(sql).is_none());
    Ok(stay_on)
}

impl Script {
    pub fn new(name: &str, sql: &str) -> Result<Self> {
        let mut body = Vec::from_iter(statements(sql.trim_start_matches('\u{feff}')));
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
        let has_keys = settle_keys(&mut body)?;
        let body = match &body[..] {
            [first, within @ .., last] if (verb(first), verb(last)) == (Verb::Begin, Verb::Commit) => within,
            all => all,
        };
        if body.is_empty() {
            return Err(Failure::bad_request("the script has no statement"));
        } else if let Some(sql) =
            body.iter().find(|sql| matches!(verb(sql), Verb::Begin | Verb::Commit | Verb::Rollback))
        {
            return Err(Failure::bad_request(format_args!(
                "a migration is one transaction, so it may have BEGIN only first, with COMMIT last: remove `{sql:.60}`"
            )));
        }
        let with = |sql: String, texts: &[&str]| Stmt {
            args: texts.iter().map(|&text| Value::Text(text.into())).collect(),
            ..Stmt::new(sql)
        };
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
        let own = body.iter().map(|&sql| Stmt { want_rows: Some(false), ..Stmt::new(sql) });
        let chain = opening.into_iter().chain(own).chain([Stmt::new("COMMIT")]).zip(0u32..);
        let steps = chain
            .map(|(stmt, at)| Step { condition: at.checked_sub(1).map(|step| Condition::Ok { step }), stmt });
        Ok(Self { batch: Batch { steps: steps.collect() }, digest, length: body.len() })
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
                let number = at.saturating_sub(LOOK_UP + 1);
                if (1..=self.length).contains(&number) {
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
        (rebuild.length, rebuild.batch.steps[0].stmt.sql.as_deref()),
        (1, Some("PRAGMA foreign_keys = OFF"))
    );
    for sql in [
        "; -- Nothing.",
        "DELETE FROM t; END; DELETE FROM u",
        "BEGIN; DELETE FROM t",
        "ROLLBACK",
        "DELETE FROM [_Tidewell_Migrations]",
        "DELETE FROM t; PRAGMA foreign_keys = 0; DROP TABLE u",
    ] {
        assert!(script(sql).is_err(), "{sql}");
    }
}

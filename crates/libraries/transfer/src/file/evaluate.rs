//! The checks that take SQL: partial indexes, indexed expressions and virtual tables.
//!
//! They run once the walk has found the structure sound, on the engine that computes use, and so within its limits.
//! An index is compared with one scan of its table, by the walk's sum of hashes. `PRAGMA integrity_check` makes a random
//! read for each entry, so it sees only the tables that are still in doubt.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use tidewell_core::PageNo;
use tidewell_engine::Access;
use tidewell_hrana::{self as hrana, code};
use tidewell_layer_writer::Spool;
use tidewell_sql_text::{quoted, tokens};
use tidewell_streams::Database;

use super::index::hash_entry;
use super::record::Value;
use super::{Header, Pages, SchemaRow, damaged, spooled};
use crate::Error;

/// How SQLite says that it lacks an extension. What needs one can't be used, and so gives no wrong answer.
const LACKS: [&str; 4] = ["no such function", "unknown function", "no such collation", "no query solution"];
/// How its check says that a full-text table's index differs from its text.
const STALE_TEXT: [&str; 2] = ["fts5: checksum mismatch", "malformed inverted index"];
/// The check of one table stops at this many findings.
const FINDINGS_MAX: usize = 100;

/// What the walk couldn't resolve about one table.
#[derive(Debug)]
pub struct Doubts {
    pub table: String,
    pub indexes: Vec<Unmatched>,
    /// No scan would resolve it.
    pub takes_full_check: bool,
}

/// An index whose entries must be the rows of `query`.
#[derive(Debug)]
pub struct Unmatched {
    pub name: String,
    pub query: String,
    pub sum: u64,
}

impl Doubts {
    /// FTS4 would compare a table with content that it keeps elsewhere, which its owner may rightly have left out of it.
    pub fn of_virtual_table(row: &SchemaRow) -> Option<Self> {
        let pairs = || tokens(&row.sql).zip(tokens(&row.sql).skip(1));
        let follows_content = pairs().any(|(a, b)| a.is("USING") && b.name().eq_ignore_ascii_case("fts4"))
            && pairs().any(|(a, b)| a.is("content") && b.is("="));
        (row.kind == "table" && row.root == 0 && !follows_content).then(|| Self {
            table: row.name.clone(),
            indexes: Vec::new(),
            takes_full_check: true,
        })
    }
}

struct Judge {
    database: Database,
    encoding: u32,
}

/// It blocks its thread whenever it reads a page.
pub async fn evaluate(spool: Arc<Spool>, doubts: &[Doubts], temp_dir: &Path) -> Result<(), Error> {
    let encoding = Header::parse(&Pages::read(&*spool, PageNo(1))?)?.encoding;
    let (database, time_max) = spooled::open(spool, temp_dir);
    let judge = Judge { database, encoding };
    let started = Instant::now();
    for doubts in doubts {
        let verdict = judge.resolve(doubts);
        tokio::time::timeout(time_max.saturating_sub(started.elapsed()), verdict).await.map_err(|_| {
            Error::Invalid(format!("the indexes of table {:.100} take too long to check", doubts.table))
        })??;
    }
    Ok(())
}

/// As in "NULL value in t.b", or "non-INTEGER value in t.b" for a value of another type than its column's.
fn is_broken_constraint(finding: &str) -> bool {
    finding.split_once(' ').is_some_and(|(_kind, rest)| rest.starts_with("value in "))
}

impl Judge {
    async fn resolve(&self, doubts: &Doubts) -> Result<(), Error> {
        let mut differs = None;
        for index in &doubts.indexes {
            let mut sum = 0u64;
            let add = |row: Vec<hrana::Value>| {
                sum = sum.wrapping_add(hash_entry(row.iter().map(|value| self.hash(value))));
            };
            match self.run(&index.query, add).await {
                Ok(()) if sum == index.sum => {}
                Err(error) if LACKS.iter().any(|start| error.message.starts_with(start)) => {}
                // It may yet be sound: text that isn't Unicode, for one, doesn't come through unchanged.
                _ => differs = differs.or(Some(&index.name)),
            }
        }
        if differs.is_none() && !doubts.takes_full_check {
            return Ok(());
        }
        let (mut outcome, mut verdict, findings) = self.check(&quoted(&doubts.table)).await;
        if verdict.is_none() && findings >= FINDINGS_MAX {
            // Only the check of a whole file can be told to go on.
            (outcome, verdict, _) = self.check(&i32::MAX.to_string()).await;
        }
        let cause = match (&outcome, verdict.as_deref()) {
            (Ok(()), Some("ok") | None) => return Ok(()),
            (Err(error), _) if error.code == code::UNAVAILABLE => {
                return Err(tidewell_layer_format::Error::Unavailable(error.message.clone()).into());
            }
            (Err(error), _) if [code::SQLITE_NOMEM, code::SQLITE_INTERRUPT].contains(&&*error.code) => {
                let (table, cause) = (&doubts.table, &error.message);
                return Err(Error::Invalid(format!(
                    "the indexes of table {table:.100} can't be checked: {cause}"
                )));
            }
            // Modules, tokenizers and collations that we lack fail in many ways, but not as corruption.
            (Err(error), _) if differs.is_none() && error.code != "SQLITE_CORRUPT" => return Ok(()),
            (_, Some(verdict)) if verdict.starts_with("unable to validate") => return Ok(()),
            (Err(error), _) => &error.message,
            (_, Some(verdict)) => verdict,
        };
        Err(match differs {
            Some(index) => Error::Invalid(format!(
                "index {index:.100} disagrees with its table ({cause:.200}). The file is damaged, or was written by a \
                 SQLite that computes the index differently. Import it with another `--real-digits`, or import a dump"
            )),
            None if STALE_TEXT.iter().any(|words| cause.contains(words)) => Error::Invalid(format!(
                "the full-text table {:.100} fails its check ({cause:.200}). The file is damaged, or was written by a \
                 SQLite that indexed other digits of a real number. In that case, import it with another `--real-digits`, \
                 or import a dump",
                doubts.table
            )),
            None => damaged(format!("table {:.100} fails its check: {cause:.200}", doubts.table)),
        })
    }

    /// Runs SQLite's own check. Gives its first finding that isn't a broken constraint, and the number of all.
    async fn check(&self, argument: &str) -> (Result<(), hrana::Error>, Option<String>, usize) {
        let (mut verdict, mut findings) = (None, 0);
        let note = |row: Vec<hrana::Value>| {
            findings += 1;
            let finding = row.last().and_then(hrana::Value::as_text).filter(|it| !is_broken_constraint(it));
            verdict = verdict.take().or_else(|| finding.map(String::from));
        };
        let outcome = self.run(&format!("PRAGMA integrity_check({argument})"), note).await;
        (outcome, verdict, findings)
    }

    fn hash(&self, value: &hrana::Value) -> u64 {
        let wide = |text: &str, unit: fn(u16) -> [u8; 2]| {
            Value::text(&text.encode_utf16().flat_map(unit).collect::<Vec<_>>()).hash()
        };
        match value {
            hrana::Value::Null => Value::Null.hash(),
            hrana::Value::Integer(integer) => Value::Integer(*integer).hash(),
            hrana::Value::Float(real) => Value::real(*real).hash(),
            hrana::Value::Text(text) if self.encoding == 2 => wide(text, u16::to_le_bytes),
            hrana::Value::Text(text) if self.encoding == 3 => wide(text, u16::to_be_bytes),
            hrana::Value::Text(text) => Value::text(text.as_bytes()).hash(),
            hrana::Value::Blob(blob) => Value::blob(blob).hash(),
        }
    }

    async fn run(&self, sql: &str, take: impl FnMut(Vec<hrana::Value>)) -> Result<(), hrana::Error> {
        let statements = ["PRAGMA ignore_check_constraints = 1", sql];
        spooled::run(&self.database, &statements, Access::ReadOnly, take).await
    }
}

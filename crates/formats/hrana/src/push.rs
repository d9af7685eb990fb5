//! How Turso's sync sends a local copy's changes.
//!
//! The client reads its *mark* from [`MARKS_TABLE`] in one request, and sends all its changes above that in the next:
//!
//! ```text
//! | BEGIN IMMEDIATE | CREATE_MARKS | a statement for each change | WRITE_MARK | COMMIT |
//! ```
//!
//! From release 0.9 on, a `ROLLBACK` follows, and a query that probes for a column comes before each `ADD COLUMN`.
//! A push runs whole or not at all, so those steps are left out, and all conditions too.
//!
//! A gateway cuts a large push into pieces of that form, on one stream. They have [`JOINT`] at the ends where they meet.

use std::sync::LazyLock;

use memchr::memmem;

use crate::{BatchResult, Step, Stmt, StreamRequest, Value};

pub const MARKS_TABLE: &str = "turso_sync_last_change_id";
pub const CREATE_MARKS: &str = "CREATE TABLE IF NOT EXISTS turso_sync_last_change_id \
    (client_id TEXT PRIMARY KEY, pull_gen INTEGER, change_id INTEGER)";
pub const WRITE_MARK: &str = "INSERT INTO turso_sync_last_change_id(client_id, pull_gen, change_id) \
    VALUES (?, ?, ?) ON CONFLICT(client_id) DO UPDATE SET pull_gen=excluded.pull_gen, change_id=excluded.change_id";
pub const READ_MARK: &str = "SELECT pull_gen, change_id FROM turso_sync_last_change_id WHERE client_id = ?";
pub const JOINT: &str = "CONTINUE PUSH";
/// While a mark has this name, some copies' marks are lost, and no copy without one may push.
pub const UNMARKED: &str = "unmarked copies";
/// A restore carries no mark with a longer name, so no such client may push.
pub const CLIENT_BYTES_MAX: usize = 128;
const PROBE_START: &str = "SELECT \"probe\".";
/// A push's first two steps lie within this much of its JSON.
pub const OPENING_BYTES: usize = 1024;
/// Stands for an infinity, which clients send without its sign. No push that leaves one in a row is stored.
pub const LOST_INFINITY: f64 = 1.797_693_134_862_271_3e308;

/// How far a copy has pushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    /// Rises with each pull that brings pages. The copy then numbers its unpushed changes afresh.
    pub generation: i64,
    pub change: i64,
}

impl Mark {
    /// No push can pass it.
    pub const BAR: Self = Self { generation: i64::MAX, change: 0 };

    pub fn of(values: &[Value]) -> Option<Self> {
        let [generation, change] = values else { return None };
        Some(Self { generation: generation.as_integer()?, change: change.as_integer()? })
    }
}

/// A push that has changes, or a piece of one.
#[derive(Clone, Copy)]
pub struct Push<'a> {
    pub client: &'a str,
    pub mark: Mark,
    pub begins: bool,
    pub ends: bool,
    pub has_rollback: bool,
    /// Without the `ROLLBACK`.
    pub steps: &'a [Step],
}

impl<'a> Push<'a> {
    pub fn of(requests: &'a [StreamRequest]) -> Option<Self> {
        Self::of_steps(only_batch(requests)?)
    }

    pub fn of_steps(steps: &'a [Step]) -> Option<Self> {
        let has_rollback = is(steps.last()?, "ROLLBACK");
        let steps = &steps[..steps.len() - usize::from(has_rollback)];
        let [first, create, .., write, last] = steps else { return None };
        (is(create, CREATE_MARKS) && is(write, WRITE_MARK)).then_some(())?;
        let is_own = |step, sql| (is(step, sql) || is(step, JOINT)).then(|| is(step, sql));
        let (begins, ends) = (is_own(first, "BEGIN IMMEDIATE")?, is_own(last, "COMMIT")?);
        let (client, mark) = write.stmt.args.split_first()?;
        // A reset writes its bars in a batch of the same form.
        let mark = Mark::of(mark).filter(|it| *it != Mark::BAR)?;
        Some(Self { client: client.as_text()?, mark, begins, ends, has_rollback, steps })
    }

    /// Each with the index of its step.
    pub fn changes(self) -> Vec<(usize, &'a Stmt)> {
        let all = self.steps.iter().map(|step| &step.stmt).enumerate().take(self.steps.len() - 2).skip(2);
        all.filter(|(_, stmt)| !stmt.sql.as_ref().is_some_and(|sql| sql.starts_with(PROBE_START))).collect()
    }
}

/// The client, if the pipeline is its reading of its mark.
pub fn reader_of_mark(requests: &[StreamRequest]) -> Option<&str> {
    let [step] = only_batch(requests)? else { return None };
    step.stmt.args.first().filter(|_| is(step, READ_MARK))?.as_text()
}

/// Whether the answer to that tells the client that it has never pushed.
pub fn finds_no_mark(result: &BatchResult) -> bool {
    match (&result.step_results[..], &result.step_errors[..]) {
        ([Some(read)], _) => read.rows.is_empty(),
        (_, [Some(error)]) => error.message.contains("no such table"),
        _ => false,
    }
}

/// Whether a pipeline's JSON begins as a push's does.
pub fn seems_a_push(json: &[u8]) -> bool {
    // Making this takes a twentieth of a commit's instructions.
    static FINDER: LazyLock<memmem::Finder<'_>> = LazyLock::new(|| memmem::Finder::new(CREATE_MARKS));
    FINDER.find(&json[..json.len().min(OPENING_BYTES)]).is_some()
}

/// Whether it also has a push's mark.
pub fn seems_a_whole_push(json: &[u8]) -> bool {
    seems_a_push(json) && memmem::rfind(json, WRITE_MARK.as_bytes()).is_some()
}

/// Whether it is a push with a `ROLLBACK`, which a compute of release 0.3.0 would run as any batch.
pub fn seems_to_roll_back(json: &[u8]) -> bool {
    seems_a_push(json)
        && memmem::rfind(json, WRITE_MARK.as_bytes())
            .is_some_and(|at| memmem::find(&json[at..], b"\"ROLLBACK\"").is_some())
}

/// Puts [`LOST_INFINITY`] in each float whose value is `null`. No text can hold these bytes, since it escapes its quotes.
pub fn with_lost_infinities(json: &str) -> String {
    json.replace(r#""float","value":null"#, &format!(r#""float","value":{LOST_INFINITY:e}"#))
}

fn only_batch(requests: &[StreamRequest]) -> Option<&[Step]> {
    match requests {
        [StreamRequest::Batch { batch }] | [StreamRequest::Batch { batch }, StreamRequest::Close] => {
            Some(&batch.steps)
        }
        _ => None,
    }
}

fn is(step: &Step, sql: &str) -> bool {
    step.stmt.sql.as_deref() == Some(sql)
}

//! What a database keeps of each client's last push, so that any later primary can judge the next.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewell_engine::Connection;
use tidewell_hrana::push::{MARKS_TABLE, Mark, Push};
use tidewell_hrana::{Error, Stmt, to_json};
use tidewell_schema_changes::schema;

use super::change::{digest, sql_of};
use super::lag::Stale;
use super::notes;
use crate::refusal::refusal;
use crate::steps::Target;

const TAIL_CHANGES_MAX: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub struct Receipt {
    database: String,
    mark: (i64, i64),
    /// How many of the push's last changes `digest` covers.
    changes: usize,
    digest: u64,
    /// Always true. Without it, release 0.4.0 would refuse some of the copy's deletions.
    #[serde(skip_deserializing)]
    is_muted: bool,
    /// A version of the schema that the copy had pulled by then.
    #[serde(default)]
    pub pulled_schema: Option<i32>,
    /// The version that the push left.
    #[serde(default)]
    schema: Option<i32>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    stale: Vec<Stale>,
}

/// Digests of a push's latest changes.
#[derive(Default)]
pub struct Tail(VecDeque<u64>);

impl Tail {
    pub fn add(&mut self, change: &Stmt) {
        // A client names columns by the schema that it has when it pushes, so only the values are the same in each try.
        let bytes = if change.args.is_empty() { sql_of(change).into() } else { to_json(&change.args) };
        if self.0.len() == TAIL_CHANGES_MAX {
            self.0.pop_front();
        }
        self.0.push_back(digest(&bytes));
    }

    fn digest(&self, changes: usize) -> u64 {
        self.0
            .iter()
            .rev()
            .take(changes)
            .fold(0, |sum, it| sum.wrapping_mul(0x100_0000_01b3).wrapping_add(*it))
    }

    pub fn ends_as(&self, receipt: &Receipt) -> bool {
        self.digest(receipt.changes) == receipt.digest
    }
}

fn key(client: &str) -> String {
    format!("{client}/receipt")
}

/// Notes that the marks which have no receipt are this database's, so that no import or branch takes them for its own.
/// These receipts describe no push. A mark that bars its copy needs none.
pub fn claim_marks(database: &dyn Target) -> Stmt {
    let receipt =
        Receipt { database: database.identity(), mark: (-1, -1), is_muted: true, ..Receipt::default() };
    Stmt::new(format!(
        "INSERT OR IGNORE INTO {MARKS_TABLE} (client_id, change_id) \
         SELECT client_id || ?, ? FROM {MARKS_TABLE} WHERE pull_gen < ?"
    ))
    .with_args([key("").into(), notes::json(&receipt).into(), i64::MAX.into()])
}

impl Receipt {
    /// That of the push which left the `stored` mark. Fails if the mark came here in an import or a branch.
    pub fn load(
        connection: &Connection,
        database: &dyn Target,
        client: &str,
        stored: Option<Mark>,
    ) -> Result<Option<Self>, Error> {
        let receipt = notes::read::<Self>(connection, &key(client))?;
        if receipt.as_ref().is_some_and(|it| it.database != database.identity()) {
            return Err(refusal("its copy is of another database: delete its files, and sync again"));
        }
        Ok(receipt.filter(|it| Some(it.mark) == stored.map(|it| (it.generation, it.change))))
    }

    /// A version of the schema that the copy has pulled by its `next` push, and what it still lags in.
    pub fn knowledge(&self, next: Mark) -> (Option<i32>, &[Stale]) {
        if next.generation > self.mark.0 { (self.schema, &[]) } else { (self.pulled_schema, &self.stale) }
    }

    pub fn store(
        connection: &Connection,
        database: &dyn Target,
        push: Push<'_>,
        tail: &Tail,
        (pulled_schema, stale): (Option<i32>, Vec<Stale>),
    ) -> Result<(), Error> {
        let receipt = Self {
            database: database.identity(),
            mark: (push.mark.generation, push.mark.change),
            changes: tail.0.len(),
            digest: tail.digest(tail.0.len()),
            is_muted: true,
            pulled_schema,
            schema: Some(schema::version(connection)?),
            stale,
        };
        notes::write(connection, &key(push.client), &receipt)
    }
}

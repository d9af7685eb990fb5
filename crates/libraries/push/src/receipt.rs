//! What a database keeps of each client's last push, so that any later primary can judge the next.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewell_engine::Connection;
use tidewell_hrana::push::{MARKS_TABLE, Mark, Push};
use tidewell_hrana::{Error, Stmt, to_json};

use super::change::sql_of;
use super::notes;
use crate::refusal::refusal;
use crate::steps::Target;

const TAIL_CHANGES_MAX: usize = 64;

#[derive(Serialize, Deserialize)]
pub struct Receipt {
    database: String,
    mark: (i64, i64),
    /// How many of the push's last changes `digest` covers.
    changes: usize,
    digest: u64,
    /// Whether the copy's triggers are taken to be muted. Release 0.3.0 muted none, and didn't write this.
    #[serde(default)]
    pub is_muted: bool,
    /// Whether that is certain.
    #[serde(default)]
    is_certain: bool,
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
        self.0
            .push_back(u64::from_le_bytes(*Sha256::digest(bytes).first_chunk().expect("a digest is longer")));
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
    let receipt = Receipt {
        database: database.identity(),
        mark: (-1, -1),
        changes: 0,
        digest: 0,
        is_muted: true,
        is_certain: false,
    };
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

    /// Whether the copy of the next push is certain to be muted. One whose triggers write is refused any pull after a push.
    pub fn shows_muting(&self, next: Mark) -> bool {
        self.is_muted && (self.is_certain || next.generation > self.mark.0)
    }

    pub fn store(
        connection: &Connection,
        database: &dyn Target,
        push: Push<'_>,
        tail: &Tail,
        (is_muted, is_certain): (bool, bool),
    ) -> Result<(), Error> {
        let receipt = Self {
            database: database.identity(),
            mark: (push.mark.generation, push.mark.change),
            changes: tail.0.len(),
            digest: tail.digest(tail.0.len()),
            is_muted,
            is_certain,
        };
        notes::write(connection, &key(push.client), &receipt)
    }
}

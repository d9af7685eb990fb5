//! What a stream remembers apart from its connection, so that it can carry on anywhere.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewell_hrana::{Error, StreamRequest, code};

use crate::sql::{self, Kind};

const STORED_TEXTS_MAX: usize = 256;
const STORED_BYTES_MAX: usize = 1 << 20;

/// A stream's state, for a baton. The default is that of a new stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionState {
    /// The PRAGMAs that differ from their defaults.
    pub(crate) pragmas: BTreeMap<String, i64>,
    pub(crate) stored_sql: BTreeMap<i32, Arc<str>>,
    pub(crate) counters: Counters,
    pub(crate) in_transaction: bool,
    pub(crate) has_temp_objects: bool,
    /// For `PRAGMA data_version`. Too few only show a change that wasn't another's, but too many would hide one.
    #[serde(deserialize_with = "zero_if_absent")]
    pub(crate) own_commits: u64,
}

/// Clients keep their batons through an upgrade, and those of earlier releases end before this field.
fn zero_if_absent<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    Ok(u64::deserialize(from).unwrap_or(0))
}

/// What SQL's functions of the same names give.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Counters {
    pub last_insert_rowid: i64,
    pub changes: i64,
    pub total_changes: i64,
}

impl SessionState {
    /// Whether the client believes that a transaction is open. A session made from such a state is aborted.
    pub fn in_transaction(&self) -> bool {
        self.in_transaction
    }

    /// For a baton that is issued before its statements have run.
    pub fn assume_transaction(&mut self) {
        self.in_transaction = true;
    }

    /// A session made from such a state has lost them, and fails every statement.
    pub fn has_temp_objects(&self) -> bool {
        self.has_temp_objects
    }

    /// Whether the first thing that `requests` would do is to roll the whole transaction back.
    pub fn starts_with_rollback(&self, requests: &[StreamRequest]) -> bool {
        self.kinds(requests).first() == Some(&Kind::Rollback)
    }

    /// Whether `requests` hold statements, and none that could commit an open transaction.
    pub fn only_continues(&self, requests: &[StreamRequest]) -> bool {
        let kinds = self.kinds(requests);
        !kinds.is_empty() && !kinds.iter().any(|kind| matches!(kind, Kind::Commit | Kind::Savepoint))
    }

    /// The kind of each statement that `requests` would run or describe, whatever its condition.
    fn kinds(&self, requests: &[StreamRequest]) -> Vec<Kind> {
        let (mut stored, mut kinds) = (self.stored_sql.clone(), Vec::new());
        for request in requests {
            let mut add = |text: &Option<String>, id: &Option<i32>| {
                let text = text.as_deref().or_else(|| Some(stored.get(id.as_ref()?)?));
                kinds.extend(sql::statements(text.unwrap_or_default()).map(Kind::of));
            };
            match request {
                StreamRequest::Execute { stmt } => add(&stmt.sql, &stmt.sql_id),
                StreamRequest::Batch { batch } => {
                    batch.steps.iter().for_each(|step| add(&step.stmt.sql, &step.stmt.sql_id));
                }
                StreamRequest::Sequence { sql, sql_id } | StreamRequest::Describe { sql, sql_id } => {
                    add(sql, sql_id)
                }
                StreamRequest::StoreSql { sql_id, sql } => drop(stored.insert(*sql_id, sql.as_str().into())),
                _ => {}
            }
        }
        kinds
    }

    pub(crate) fn store_sql(&mut self, id: i32, sql: &str) -> Result<(), Error> {
        self.stored_sql.remove(&id);
        if self.stored_sql.len() >= STORED_TEXTS_MAX {
            let message = format!("a stream may store {STORED_TEXTS_MAX} SQL texts");
            return Err(Error::new(code::SQL_STORE_TOO_MANY, message));
        }
        if self.stored_sql.values().map(|text| text.len()).sum::<usize>() + sql.len() > STORED_BYTES_MAX {
            let message = format!("a stream may store {STORED_BYTES_MAX} bytes of SQL");
            return Err(Error::new(code::SQL_STORE_TOO_LARGE, message));
        }
        self.stored_sql.insert(id, sql.into());
        Ok(())
    }
}

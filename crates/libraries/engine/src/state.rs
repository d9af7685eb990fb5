//! What a stream remembers apart from its connection, so that it can carry on anywhere.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};
use tidewell_hrana::{Error, code};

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
    #[serde(deserialize_with = "default_if_absent")]
    pub(crate) own_commits: u64,
}

/// Clients keep their batons through an upgrade, and those of earlier releases end before the last field.
fn default_if_absent<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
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

    /// A session made from such a state has lost them, and fails every statement.
    pub fn has_temp_objects(&self) -> bool {
        self.has_temp_objects
    }

    /// Whether a new stream would serve as well as the one whose state starts `encoded`, once that has rolled back.
    pub fn rolls_back_to_nothing(encoded: &[u8]) -> bool {
        postcard::from_bytes(encoded).is_ok_and(|state: Self| {
            state.pragmas.keys().all(|name| name == "defer_foreign_keys")
                && state.stored_sql.is_empty()
                && !state.has_temp_objects
                && state.own_commits == 0
        })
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

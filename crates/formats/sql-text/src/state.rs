//! What a stream remembers apart from its connection, so that it can carry on anywhere.

use std::collections::BTreeMap;
use std::sync::Arc;

use prost::Message;
use serde::Deserialize;
use tidewell_hrana::{Error, code};

const STORED_TEXTS_MAX: usize = 256;
const STORED_BYTES_MAX: usize = 1 << 20;

/// A stream's state, for a baton. The default is that of a new stream.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SessionState {
    /// The PRAGMAs that differ from their defaults.
    pub pragmas: BTreeMap<String, i64>,
    pub stored_sql: BTreeMap<i32, Arc<str>>,
    pub counters: Counters,
    pub in_transaction: bool,
    pub has_temp_objects: bool,
    /// The open transaction may leave some. If it commits and the answer is lost, the stream has lost them.
    pub may_commit_temp_objects: bool,
    /// For `PRAGMA data_version`. Too few only show a change that wasn't another's, but too many would hide one.
    pub own_commits: u64,
    /// It has itself turned foreign keys on, whatever others with its token believe.
    pub wants_keys: bool,
}

/// A [`SessionState`] in a baton. A later field takes the next number, and is zero in older batons.
#[derive(Message)]
struct Fields {
    #[prost(btree_map = "string, sint64", tag = 1)]
    pragmas: BTreeMap<String, i64>,
    #[prost(btree_map = "sint32, string", tag = 2)]
    stored_sql: BTreeMap<i32, String>,
    #[prost(sint64, tag = 3)]
    last_insert_rowid: i64,
    #[prost(sint64, tag = 4)]
    changes: i64,
    #[prost(sint64, tag = 5)]
    total_changes: i64,
    #[prost(bool, tag = 6)]
    in_transaction: bool,
    #[prost(bool, tag = 7)]
    has_temp_objects: bool,
    #[prost(uint64, tag = 8)]
    own_commits: u64,
    #[prost(bool, tag = 9)]
    wants_keys: bool,
    #[prost(bool, tag = 10)]
    may_commit_temp_objects: bool,
}

/// The start of the state in a baton of version 2, as postcard. Later releases of that version add `own_commits`.
#[derive(Deserialize)]
struct Untagged {
    pragmas: BTreeMap<String, i64>,
    stored_sql: BTreeMap<i32, Arc<str>>,
    counters: [i64; 3],
    in_transaction: bool,
    has_temp_objects: bool,
}

/// What SQL's functions of the same names give.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub last_insert_rowid: i64,
    pub changes: i64,
    pub total_changes: i64,
}

impl SessionState {
    /// What a stream must not lose unawares, if it has any such: its lasting PRAGMAs, and that it has temporary objects.
    /// Its counters are left out, since a request whose answer was lost may have changed them.
    pub fn into_lasting(mut self) -> Option<Self> {
        self.pragmas.remove("defer_foreign_keys");
        let lasting = Self {
            stored_sql: BTreeMap::new(),
            counters: Counters::default(),
            in_transaction: false,
            own_commits: 0,
            has_temp_objects: self.has_temp_objects || self.may_commit_temp_objects,
            may_commit_temp_objects: false,
            ..self
        };
        (lasting != Self::default()).then_some(lasting)
    }

    pub fn has_settings(&self) -> bool {
        self.has_temp_objects || self.may_commit_temp_objects || !self.pragmas.is_empty()
    }

    pub fn stored_sql(&self) -> impl Iterator<Item = (i32, &str)> {
        self.stored_sql.iter().map(|(id, text)| (*id, &**text))
    }

    /// Whether the client believes that a transaction is open. A session made from such a state is aborted.
    pub fn in_transaction(&self) -> bool {
        self.in_transaction
    }

    /// A session made from such a state has lost them, and fails every statement.
    pub fn has_temp_objects(&self) -> bool {
        self.has_temp_objects
    }

    pub fn encode(&self) -> Vec<u8> {
        let Self {
            ref pragmas,
            ref stored_sql,
            counters,
            in_transaction,
            has_temp_objects,
            own_commits,
            wants_keys,
            may_commit_temp_objects,
        } = *self;
        let Counters { last_insert_rowid, changes, total_changes } = counters;
        let (pragmas, stored_sql) =
            (pragmas.clone(), stored_sql.iter().map(|(id, sql)| (*id, sql.to_string())).collect());
        Fields {
            pragmas,
            stored_sql,
            last_insert_rowid,
            changes,
            total_changes,
            in_transaction,
            has_temp_objects,
            own_commits,
            wants_keys,
            may_commit_temp_objects,
        }
        .encode_to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let fields = Fields::decode(bytes).ok()?;
        let Fields { last_insert_rowid, changes, total_changes, .. } = fields;
        Some(Self {
            pragmas: fields.pragmas,
            stored_sql: fields.stored_sql.into_iter().map(|(id, sql)| (id, sql.into())).collect(),
            counters: Counters { last_insert_rowid, changes, total_changes },
            in_transaction: fields.in_transaction,
            has_temp_objects: fields.has_temp_objects,
            own_commits: fields.own_commits,
            wants_keys: fields.wants_keys,
            may_commit_temp_objects: fields.may_commit_temp_objects,
        })
    }

    /// Reads the state in a baton of version 2.
    pub fn decode_untagged(bytes: &[u8]) -> Option<Self> {
        let (old, rest) = postcard::take_from_bytes::<Untagged>(bytes).ok()?;
        let [last_insert_rowid, changes, total_changes] = old.counters;
        Some(Self {
            pragmas: old.pragmas,
            stored_sql: old.stored_sql,
            counters: Counters { last_insert_rowid, changes, total_changes },
            in_transaction: old.in_transaction,
            has_temp_objects: old.has_temp_objects,
            own_commits: postcard::from_bytes(rest).unwrap_or_default(),
            wants_keys: false,
            may_commit_temp_objects: false,
        })
    }

    pub fn store_sql(&mut self, id: i32, sql: &str) -> Result<(), Error> {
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

#[test]
fn reads_the_bytes_of_each_version_of_the_baton() {
    let state = SessionState {
        pragmas: [("recursive_triggers".into(), 1)].into(),
        counters: Counters { last_insert_rowid: 7, changes: 1, total_changes: 1 },
        own_commits: 3,
        ..SessionState::default()
    };
    // Release 0.2.0 could append notes of its own.
    let untagged = b"\x01\x12recursive_triggers\x02\x00\x0e\x02\x02\x00\x00\x03\x00\x01\x05";
    assert_eq!(SessionState::decode_untagged(untagged).as_ref(), Some(&state));
    let tagged = b"\x0a\x16\x0a\x12recursive_triggers\x10\x02\x18\x0e\x20\x02\x28\x02\x40\x03";
    assert_eq!((&state.encode()[..], SessionState::decode(tagged).as_ref()), (&tagged[..], Some(&state)));
}

//! The keys of a database's objects in the store.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Generation, PinId, Suspect};

/// Names an object under a database's prefix. The generation says who wrote it, for sweeping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    pub generation: Generation,
    pub nonce: u64,
}

impl ObjectId {
    pub fn new(generation: Generation) -> Self {
        Self { generation, nonce: rand::random() }
    }

    pub fn key(self, database: DatabaseId) -> String {
        format!("{}{self}", prefix(database))
    }

    /// The same, for an object that may be of a large transaction's upload.
    pub fn key_under(self, database: DatabaseId, upload: Option<PinId>) -> String {
        upload.map_or_else(|| self.key(database), |pin| format!("{}{self}", upload_prefix(database, pin)))
    }

    pub fn suspected(self, piece: Option<(u32, u32)>) -> Suspect {
        Suspect { generation: self.generation, nonce: self.nonce, piece }
    }

    /// The inverse of [`Self::key`].
    pub fn parse(database: DatabaseId, key: &str) -> Option<Self> {
        Self::named(key.strip_prefix(&prefix(database))?)
    }

    /// From the last part of its key.
    pub fn named(name: &str) -> Option<Self> {
        let (generation, nonce) = name.split_once('-')?;
        Some(Self {
            generation: Generation(generation.parse().ok()?),
            nonce: u64::from_str_radix(nonce, 16).ok()?,
        })
    }
}

impl From<Suspect> for ObjectId {
    fn from(Suspect { generation, nonce, .. }: Suspect) -> Self {
        Self { generation, nonce }
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.generation, self.nonce)
    }
}

pub fn prefix(database: DatabaseId) -> String {
    format!("{ROOT}{database}/")
}

/// Where a large transaction's uploads go.
pub fn upload_prefix(database: DatabaseId, pin: PinId) -> String {
    format!("{}large/{pin}/", prefix(database))
}

/// The inverse of [`upload_prefix`], for any key under it.
pub fn upload_pin(database: DatabaseId, key: &str) -> Option<PinId> {
    key.strip_prefix(&prefix(database))?.strip_prefix("large/")?.split_once('/')?.0.parse().ok()
}

/// The prefix of every database's objects.
pub const ROOT: &str = "db/";

pub fn database_of(key: &str) -> Option<DatabaseId> {
    key.strip_prefix(ROOT)?.split_once('/')?.0.parse().ok()
}

/// The database that a head or a pack belongs to, and the generation that wrote it.
pub fn written_by(key: &str) -> Option<(DatabaseId, Generation)> {
    let database = database_of(key)?;
    Some((database, ObjectId::parse(database, key)?.generation))
}

/// The database and the pin that a large transaction's object belongs to.
pub fn uploaded_under(key: &str) -> Option<(DatabaseId, PinId)> {
    let database = database_of(key)?;
    Some((database, upload_pin(database, key)?))
}

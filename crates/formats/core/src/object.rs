//! References to objects in the store, as records and catalog rows hold them.

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, Generation, Position, Timestamp};

/// An exact key, with what a reader needs to refuse any other bytes found there.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectRef {
    pub key: String,
    pub length: u64,
    pub checksum: u32,
}

/// A head, and the facts about it that the catalog needs without reading it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadRef {
    pub object: ObjectRef,
    /// The uploaded position: the head's layers hold every commit up to here.
    pub position: Position,
    /// The history floor: the oldest position that the head can still show.
    pub floor: Position,
    /// The database's page count at `position`.
    pub page_count: u32,
    /// The size of the objects that this database owns.
    pub stored_bytes: u64,
    /// When the head next needs work even if nothing more is written: history to expire or garbage to delete.
    pub due: Option<Timestamp>,
    /// Named here so that a wake can read them without waiting for the head.
    pub signposts: Option<Signposts>,
}

impl HeadRef {
    /// This time is past on every clock, however far apart they are.
    pub const DUE_AT_ONCE: Timestamp = Timestamp(0);
    /// How much of the file's start a head carries. Small tables made with the database have their only page there.
    pub const FILE_START_BYTES: usize = 128 << 10;
}

/// An object that is a hash table from clues to pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signposts {
    /// The ancestor that owns the object, if it isn't the database's own.
    pub owner: Option<DatabaseId>,
    pub generation: Generation,
    pub nonce: u64,
    pub buckets: u32,
    /// The [`Clue::class_bit`] of each clue in it.
    pub classes: u8,
}

/// The hash of something that a request seeks. Only the engine knows of what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Clue(pub u64);

impl Clue {
    /// `class`, which is under 8, spares a request to a table that has no clue of that kind.
    pub fn new(hash: u64, class: u8) -> Self {
        Self(hash & !7 | u64::from(class))
    }

    pub fn class_bit(self) -> u8 {
        1 << (self.0 & 7)
    }
}

//! References to objects in the store, as records and catalog rows hold them.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{DatabaseId, Generation, Habit, HotObject, HotSet, Position, Timestamp};

/// An exact key, with what a reader needs to refuse any other bytes found there.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectRef {
    pub key: String,
    pub length: u64,
    pub checksum: u32,
}

/// A head, and the facts about it that the catalog needs without reading it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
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
    /// Named here and nowhere else, so a head that is found without its row has none.
    pub hot_set: Option<Box<HotSet>>,
}

/// A reference's last two fields, as they are stored. The first two cases have the bytes of an `Option<Signposts>`, which
/// is all that older rows, commands and backups have there.
#[derive(Serialize, Deserialize)]
enum Aids<H> {
    None,
    Signposts(Signposts),
    HotSet(Option<Signposts>, H),
}

impl Serialize for HeadRef {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let Self { object, position, floor, page_count, stored_bytes, due, signposts, hot_set } = self;
        let aids = match hot_set {
            Some(hot_set) => Aids::HotSet(*signposts, hot_set),
            None => signposts.map_or(Aids::None, Aids::Signposts),
        };
        (object, position, floor, page_count, stored_bytes, due, aids).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for HeadRef {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (object, position, floor, page_count, stored_bytes, due, aids) =
            Deserialize::deserialize(deserializer)?;
        let (signposts, hot_set) = match aids {
            Aids::None => (None, None),
            Aids::Signposts(signposts) => (Some(signposts), None),
            Aids::HotSet(signposts, hot_set) => (signposts, Some(hot_set)),
        };
        Ok(Self { object, position, floor, page_count, stored_bytes, due, signposts, hot_set })
    }
}

impl HeadRef {
    /// This time is past on every clock, however far apart they are.
    pub const DUE_AT_ONCE: Timestamp = Timestamp(0);
    /// How much of the file's start a head carries. Small tables made with the database have their only page there.
    pub const FILE_START_BYTES: usize = 128 << 10;
    /// A database of up to this size takes a wake one more request at most, so it needs no hot set.
    pub const SMALL_BYTES_MAX: usize = 256 << 10;

    pub fn hot_pages(&self) -> Option<HotObject> {
        let hot_set = self.hot_set.as_ref()?;
        // A branch that an earlier release made may name pages from after its position.
        hot_set.pages.filter(|pages| pages.owner.is_none() || hot_set.position <= self.position)
    }

    pub fn habit(&self) -> Habit {
        self.hot_set.as_ref().map(|hot_set| hot_set.habit).unwrap_or_default()
    }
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

/// An object that a read has found missing or damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspect {
    pub generation: crate::Generation,
    pub nonce: u64,
    /// The offset and the length of the piece that failed its seal, if one did.
    pub piece: Option<(u32, u32)>,
}

impl Suspect {
    /// The most that are kept of one database.
    pub const KEPT_MAX: usize = 16;
}

//! What a database's row says of the pages that its sessions need, so that a wake can ask for them beside the head.
//!
//! All of it is a cache. If it is stale, or names an object that is damaged or gone, a wake only takes longer.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, Generation, PageNo, Position};

/// The most that a hot set keeps of what computes have learned of its database's queries.
pub const PLAYBOOK_BYTES_MAX: usize = 120 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotSet {
    pub habit: Habit,
    /// The position of the snapshot that it was made from.
    pub position: Position,
    /// Copies of the pages that sessions have read.
    pub pages: Option<HotObject>,
    pub packs: Vec<HotObject>,
    /// Where the groups that sessions are likeliest to need lie in those packs, the best first.
    pub stretches: Vec<Stretch>,
    /// The row had no room for some stretches, which a wake finds once it has the head.
    pub is_abridged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotObject {
    /// The ancestor that owns it, if it isn't the database's own.
    pub owner: Option<DatabaseId>,
    pub generation: Generation,
    pub nonce: u64,
    pub length: u32,
}

/// Part of a pack, in units of 64 KiB.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub pack: u8,
    start: u16,
    units: u16,
}

/// What a database's last wakes were like, which decides how soon the next one speculates. A *session* is a wake in which
/// several statements need pages that the head lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Habit {
    /// Speculation has been in vain, so the next wake must first become a session.
    Light,
    /// A wake speculates at the first sign of a session.
    #[default]
    Unknown,
    /// The last wake but one was a session. This and the next speculate at once.
    Fading,
    Sessions,
}

/// The pages that one statement was the first of its wake to read or write, in that order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reads {
    pub pages: Vec<PageNo>,
    pub writes: bool,
    /// The application is known to have finished its first page.
    pub is_later: bool,
}

impl Habit {
    pub fn is_eager(self) -> bool {
        self >= Self::Fading
    }

    /// After a wake that speculated, and was no session.
    #[must_use]
    pub fn faded(self) -> Self {
        match self {
            Self::Sessions => Self::Fading,
            Self::Fading => Self::Unknown,
            Self::Unknown | Self::Light => Self::Light,
        }
    }
}

impl Stretch {
    const UNIT_BYTES: u64 = 64 << 10;

    /// The least that holds these bytes, which are in a pack's first 4 GiB.
    pub fn around(pack: u8, bytes: &Range<u64>) -> Self {
        let (start, end) = (bytes.start / Self::UNIT_BYTES, bytes.end.div_ceil(Self::UNIT_BYTES));
        Self { pack, start: start as u16, units: (end - start).min(u16::MAX.into()) as u16 }
    }
}

impl HotSet {
    /// Each stretch's pack and bytes.
    pub fn ranges(&self) -> impl Iterator<Item = (HotObject, Range<u64>)> {
        self.stretches.iter().filter_map(|&Stretch { pack, start, units }| {
            let (pack, start) = (*self.packs.get(usize::from(pack))?, u64::from(start) * Stretch::UNIT_BYTES);
            Some((pack, start..(start + u64::from(units) * Stretch::UNIT_BYTES).min(pack.length.into())))
        })
    }

    /// The same for a copy or a branch, with each object's owner changed. That has had no wakes, so it has no habit.
    #[must_use]
    pub fn reowned(mut self, owner: impl Fn(Option<DatabaseId>) -> Option<DatabaseId>) -> Self {
        self.packs.iter_mut().chain(&mut self.pages).for_each(|object| object.owner = owner(object.owner));
        Self { habit: Habit::Unknown, ..self }
    }
}

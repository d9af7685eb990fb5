//! How much of a database stays on its homes' disks, however long it sleeps. No I/O.

use tidewell_core::Timestamp;
use tidewell_layer_reader::Holdings;
use tidewell_wire::row::Row;

/// In thousandths of the database's size, for both homes together. The disk's own sectors add a little.
const SHARE: u64 = 68;
/// That is more than a little for a small database, which leaves them one part in so many, up to these bytes.
const SECTORS_PARTS: u64 = 8;
const SECTORS_BYTES_MAX: u64 = 256 << 10;
/// Before its first session there is only a guess at what an import needs, so it gets more for a while.
const IMPORT_SHARE: u64 = 117;
const IMPORT_FOR_MS: u64 = 7 * 24 * 60 * 60 * 1000;
/// The second home keeps the core, or what fits of that in one part in so many of the whole.
const SECOND_PARTS: u64 = 3;
/// It also keeps this part of the whole for what comes next. The best trees are the small ones that find a session's user,
/// and each spares it a round.
const SECOND_MORE_PARTS: u64 = 24;
/// What is left of each claim after each step of shrinking.
const STEP: f64 = 0.875;
const STEPS_MAX: i32 = 200;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Foothold {
    /// What both homes may keep together, on disks with room. It is 0 for a database that has no foothold here.
    pub claim: u64,
    pub is_second: bool,
    /// What this home has a use for, within that.
    pub wanted: u64,
}

/// How far a short disk has shrunk all of its footholds, in steps.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Shrinkage(i32);

impl Foothold {
    pub fn of(row: &Row, is_second: bool) -> Self {
        let Some(head) = row.head.as_ref().filter(|_| row.extras.has_foothold) else {
            return Self { is_second, ..Self::default() };
        };
        let size = u64::from(head.page_count) * row.page_size.bytes() as u64;
        let is_new_import = head.hot_pages().is_none()
            && row.usage.bytes_written < size / 100
            && row.id.time().0 + IMPORT_FOR_MS > Timestamp::now().0;
        let claim = size / 1000 * if is_new_import { IMPORT_SHARE } else { SHARE };
        let claim = claim - (claim / SECTORS_PARTS).min(SECTORS_BYTES_MAX);
        Self { claim, is_second, wanted: if is_second { claim / SECOND_PARTS } else { claim } }
    }

    pub fn fit_to(&mut self, holdings: &Holdings) {
        let second = holdings.core_bytes() + self.claim / SECOND_MORE_PARTS;
        let second = holdings.bytes_within(second.min(self.claim / SECOND_PARTS));
        self.wanted = if self.is_second { second } else { holdings.bytes_within(self.claim - second) };
    }

    pub fn room(&self, Shrinkage(steps): Shrinkage) -> u64 {
        self.wanted.min((self.claim as f64 * STEP.powi(steps)) as u64)
    }
}

impl Shrinkage {
    pub const TO_NOTHING: Self = Self(STEPS_MAX);

    /// The least at which the footholds fit in this room. They grow back only with some to spare, since each step is a copy.
    pub fn fit(self, footholds: impl Iterator<Item = Foothold> + Clone, room: u64) -> Self {
        let bytes = |steps| footholds.clone().map(|it| it.room(Self(steps))).sum::<u64>();
        let least = (self.0..STEPS_MAX).find(|&steps| bytes(steps) <= room).unwrap_or(STEPS_MAX);
        Self((0..least).rev().take_while(|&steps| bytes(steps) <= room / 16 * 15).last().unwrap_or(least))
    }

    pub fn percent_left(self) -> i64 {
        (100.0 * STEP.powi(self.0)) as i64
    }
}

//! Which of the databases that are at home here get room on the disk. No I/O.
//!
//! Most of the room is *earned*, a level of [`Holdings`] at a time, by the waits that each byte has lately been worth. So a
//! database that seldom wakes may have its first page's groups before a busy one has all of its trees. Some room goes first
//! to databases that were *warmed* on request, evenly between their teams. The rest keeps whatever other wakes fetch.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, TeamId, Timestamp};
use tidewell_layer_reader::Holdings;
use tidewell_wire::row::Row;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const HALF_LIFE_MS: u64 = 7 * DAY_MS;
const WARMED_FOR_MS: u64 = DAY_MS;
/// Staying awake for this long counts as another wake.
const ACTIVE_US_A_WAKE: u64 = 15 * 60 * 1_000_000;
/// One wake says little, and a copy costs as much as several cold ones.
const WAKES_MIN: f64 = 1.5;
/// A newcomer must be this much better than the resident whose room it takes.
const RESIDENTS_ADVANTAGE: f64 = 1.5;
pub const LEVELS: usize = Holdings::LEVELS;
/// With so many, a new user's first page seldom waits for the store.
pub const FIRST_PAGE_LEVELS: usize = 2;
/// What each level is worth to a wake.
const WORTH: [f64; LEVELS] = [0.15, 1.0, 0.2, 0.1];
/// In hundredths of the disk: what no warming can take, for all residents, and for one team's warmed databases.
const EARNED_PERCENT: u64 = 75;
const RESIDENT_PERCENT: u64 = 90;
const TEAM_PERCENT: u64 = 50;
const DATABASES_MAX: usize = 1 << 16;
const RESIDENTS_MAX: usize = DATABASES_MAX / 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ranking {
    faded_at: Timestamp,
    pub databases: BTreeMap<DatabaseId, Standing>,
}

impl Format for Ranking {
    const NAME: &'static str = "ranking of residents";
    const MAGIC: [u8; 4] = *b"TWrk";
    const VERSION: u16 = 2;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    team: Option<String>,
    /// The row's, as of the first wake that counts.
    pub evicted_at: Option<Timestamp>,
    /// How many wakes the row has shown so far.
    counted: u64,
    /// Each fades with time.
    pub wakes: f64,
    /// What each level would take on disk with those before it, once that is known.
    pub sizes: Option<[u64; LEVELS]>,
    pub warmed_at: Option<Timestamp>,
    /// How many have room.
    pub levels: usize,
}

fn wakes_of(row: &Row) -> u64 {
    row.usage.wakes + row.usage.active_us / ACTIVE_US_A_WAKE
}

impl Standing {
    /// The row's wakes so far count as `wakes`.
    pub fn new(row: &Row, wakes: f64) -> Self {
        let (team, evicted_at) = (row.team.clone(), row.extras.evicted_at);
        Self { team, evicted_at, counted: wakes_of(row), wakes, sizes: None, warmed_at: None, levels: 0 }
    }

    pub fn team(&self) -> TeamId {
        TeamId::of(self.team.as_deref())
    }

    /// Rows may come twice, or out of order.
    pub fn count(&mut self, row: &Row) {
        self.wakes += wakes_of(row).saturating_sub(self.counted) as f64;
        self.counted = self.counted.max(wakes_of(row));
    }

    pub fn is_candidate(&self) -> bool {
        self.wakes >= WAKES_MIN || self.is_resident() || self.warmed_at.is_some()
    }

    pub fn is_resident(&self) -> bool {
        self.levels > 0
    }

    /// What the first so many levels take.
    pub fn bytes(&self, levels: usize) -> Option<u64> {
        self.sizes.map(|sizes| sizes[..levels].last().copied().unwrap_or(0))
    }

    fn earned_levels(&self) -> usize {
        if self.warmed_at.is_none() { self.levels } else { 0 }
    }

    pub fn may_earn(&self) -> bool {
        self.sizes.is_some() && (self.earned_levels() > 0 || self.wakes >= WAKES_MIN)
    }

    /// In order, each with less merit than the one before. A level that has more goes together with that one.
    fn bids(&self, id: DatabaseId) -> Vec<Bid> {
        let mut bids = Vec::<Bid>::new();
        for (level, size) in self.sizes.filter(|_| self.may_earn()).into_iter().flatten().enumerate() {
            let advantage = if level < self.earned_levels() { RESIDENTS_ADVANTAGE } else { 1.0 };
            let bytes = size - self.bytes(level).unwrap_or(0);
            let mut bid =
                Bid { id, levels: level..level + 1, worth: self.wakes * WORTH[level] * advantage, bytes };
            while let Some(last) = bids.pop_if(|last| last.merit() <= bid.merit()) {
                (bid.levels.start, bid.worth, bid.bytes) =
                    (last.levels.start, last.worth + bid.worth, last.bytes + bid.bytes);
            }
            bids.push(bid);
        }
        bids
    }
}

/// A database's claim to room for some of its levels.
struct Bid {
    id: DatabaseId,
    levels: Range<usize>,
    worth: f64,
    bytes: u64,
}

impl Bid {
    fn merit(&self) -> f64 {
        self.worth / self.bytes.max(1) as f64
    }
}

/// How many levels each database has been given so far.
#[derive(Default)]
struct Grants(BTreeMap<DatabaseId, usize>);

impl Grants {
    fn of(&self, id: &DatabaseId) -> usize {
        self.0.get(id).copied().unwrap_or(0)
    }

    /// Grants each that fits in turn, and gives the room that is left.
    fn fill(&mut self, mut room: u64, bids: &[Bid]) -> u64 {
        for Bid { id, levels, bytes, .. } in bids {
            if *bytes <= room
                && self.of(id) == levels.start
                && (levels.start > 0 || self.0.len() < RESIDENTS_MAX)
            {
                room -= bytes;
                self.0.insert(*id, levels.end);
            }
        }
        room
    }
}

/// What has come of a choice.
#[derive(Default)]
pub struct Choice {
    /// The residents that are new, or have more or fewer levels than before.
    pub admitted: Vec<DatabaseId>,
    pub dismissed: Vec<DatabaseId>,
    /// The most that one team's warmed databases could take.
    pub team_room: u64,
}

impl Ranking {
    pub fn all_wakes(&self) -> f64 {
        self.databases.values().map(|it| it.wakes).sum()
    }

    /// When it is full, the eighth that wake least make way.
    pub fn enter(&mut self, id: DatabaseId, new: Standing) -> &mut Standing {
        if self.databases.len() >= DATABASES_MAX {
            let others = self.databases.iter().filter(|(_, it)| !it.is_resident());
            let mut others: Vec<_> = others.map(|(id, it)| (it.wakes, *id)).collect();
            others.sort_by(|a, b| a.0.total_cmp(&b.0));
            others.iter().take(DATABASES_MAX / 8).for_each(|(_, id)| _ = self.databases.remove(id));
        }
        self.databases.entry(id).or_insert(new)
    }

    /// Takes in the last process's ranking, which knows more of a database than this one's first moments can.
    pub fn take_in(&mut self, stored: Self) {
        for (id, new) in std::mem::replace(self, stored).databases {
            let standing = self.enter(id, new.clone());
            if new.is_resident() {
                *standing = new;
            }
        }
    }

    /// Chooses the residents of a disk of this size.
    pub fn choose(&mut self, capacity: u64, now: Timestamp) -> Choice {
        self.fade(now);
        let share = |percent| capacity / 100 * percent;
        let mut earning: Vec<_> = self.databases.iter().flat_map(|(id, it)| it.bids(*id)).collect();
        earning.sort_by(|a, b| b.merit().total_cmp(&a.merit()));
        let mut grants = Grants::default();
        let room = grants.fill(share(EARNED_PERCENT), &earning) + share(RESIDENT_PERCENT - EARNED_PERCENT);
        let mut choice = Choice { team_room: room.min(share(TEAM_PERCENT)), ..Choice::default() };
        let warmed = self.warmed_in_turn(&grants, choice.team_room);
        grants.fill(room, &warmed);
        // The others bid afresh for all that the warmed ones leave.
        grants.0.retain(|id, levels| *levels == LEVELS && self.databases[id].warmed_at.is_some());
        let taken: u64 = grants.0.keys().filter_map(|id| self.databases[id].bytes(LEVELS)).sum();
        grants.fill(share(RESIDENT_PERCENT) - taken, &earning);
        for (id, standing) in &mut self.databases {
            let levels = grants.of(id);
            if std::mem::replace(&mut standing.levels, levels) != levels {
                if levels > 0 { &mut choice.admitted } else { &mut choice.dismissed }.push(*id);
            }
        }
        choice
    }

    /// Bids for all that they haven't earned: each team's newest first, and in order of what the team would then have.
    fn warmed_in_turn(&self, grants: &Grants, team_room: u64) -> Vec<Bid> {
        let mut warmed: Vec<_> = self.databases.iter().filter(|(_, it)| it.warmed_at.is_some()).collect();
        warmed.sort_by_key(|(_, it)| Reverse(it.warmed_at));
        let mut taken = BTreeMap::<_, u64>::new();
        let turn = |(&id, it): (&DatabaseId, &Standing)| {
            let (taken, levels) = (taken.entry(it.team()).or_default(), grants.of(&id)..LEVELS);
            let bytes = Some(it.bytes(LEVELS)? - it.bytes(levels.start)?)
                .filter(|bytes| *taken + bytes <= team_room)?;
            *taken += bytes;
            Some((*taken, Bid { id, levels, worth: 0.0, bytes }))
        };
        let mut turns: Vec<_> = warmed.into_iter().filter_map(turn).collect();
        turns.sort_unstable_by_key(|(taken, bid)| (*taken, bid.id));
        turns.into_iter().map(|(_, bid)| bid).collect()
    }

    fn fade(&mut self, now: Timestamp) {
        let before = std::mem::replace(&mut self.faded_at, now);
        // The limit also covers a clock that has leapt.
        let elapsed_ms = if before.0 == 0 { 0 } else { now.0.saturating_sub(before.0).min(DAY_MS) };
        let left = 0.5f64.powf(elapsed_ms as f64 / HALF_LIFE_MS as f64);
        for standing in self.databases.values_mut() {
            standing.wakes *= left;
            standing.warmed_at.take_if(|at| at.0 + WARMED_FOR_MS <= now.0);
        }
    }
}

#[cfg(test)]
mod tests;

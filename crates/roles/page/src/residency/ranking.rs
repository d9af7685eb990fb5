//! Which of the databases that are at home here get room on the disk. No I/O.
//!
//! Footholds come first, and all shrink alike if they don't fit. Most of the other room is *earned*, a level of [`Holdings`] at a time, by the waits that each byte has lately been worth. So a
//! database that seldom wakes may have its first page's groups before a busy one has all of its trees. Some room goes first
//! to databases that were *warmed* on request, evenly between their teams. The rest keeps whatever other wakes fetch.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, TeamId, Timestamp};
use tidewell_layer_reader::Holdings;
use tidewell_wire::row::Row;

use super::foothold::{Foothold, Shrinkage};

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
/// In hundredths of the disk: what footholds may take and no warming can, for all that is kept, and for one team's warmed databases.
const EARNED_PERCENT: u64 = 75;
const RESIDENT_PERCENT: u64 = 90;
const TEAM_PERCENT: u64 = 50;
const DATABASES_MAX: usize = 1 << 16;
const RESIDENTS_MAX: usize = DATABASES_MAX / 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ranking {
    faded_at: Timestamp,
    pub databases: BTreeMap<DatabaseId, Standing>,
    #[serde(skip)]
    pub shrinkage: Shrinkage,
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
    #[serde(skip)]
    pub foothold: Foothold,
}

fn wakes_of(row: &Row) -> u64 {
    row.usage.wakes + row.usage.active_us / ACTIVE_US_A_WAKE
}

impl Standing {
    /// So many of the row's wakes are yet to be counted.
    pub fn new(row: &Row, uncounted: u64) -> Self {
        let (team, evicted_at) = (row.team.clone(), row.extras.evicted_at);
        let (counted, foothold) = (wakes_of(row).saturating_sub(uncounted), Foothold::default());
        Self { team, evicted_at, counted, wakes: 0.0, sizes: None, warmed_at: None, levels: 0, foothold }
    }

    pub fn tenant(&self, id: DatabaseId) -> TeamId {
        TeamId::of_database(self.team.as_deref(), id)
    }

    /// Rows may come twice, or out of order. Wakes count from the first session on, which a row shows only after its wake.
    pub fn count(&mut self, row: &Row, has_sessions: bool) {
        let counts = !self.foothold.is_second && (has_sessions || self.wakes > 0.0 || self.is_resident());
        self.wakes += if counts { wakes_of(row).saturating_sub(self.counted) as f64 } else { 0.0 };
        self.counted = self.counted.max(wakes_of(row).saturating_sub(u64::from(!counts)));
    }

    pub fn forget_wakes(&mut self, row: &Row) {
        (self.wakes, self.counted, self.warmed_at, self.levels) = (0.0, wakes_of(row), None, 0);
    }

    /// Takes in what a row asks for, and gives whether that is news.
    pub fn follow(&mut self, foothold: Foothold) -> bool {
        let is_news = (foothold.claim, foothold.is_second) != (self.foothold.claim, self.foothold.is_second);
        if is_news {
            self.foothold = foothold;
        }
        if foothold.is_second {
            (self.wakes, self.warmed_at, self.levels) = (0.0, None, 0);
        }
        is_news
    }

    pub fn has_claim(&self) -> bool {
        self.is_resident() || self.foothold.claim > 0
    }

    /// What it counts for when servers compare their homes. One that seldom wakes still has its foothold.
    pub fn weight(&self) -> f64 {
        self.wakes.max(if self.foothold.claim > 0 && !self.foothold.is_second { 1.0 } else { 0.0 })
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

    fn beyond_foothold(&self, levels: usize, shrinkage: Shrinkage) -> u64 {
        self.bytes(levels).unwrap_or(0).saturating_sub(self.foothold.room(shrinkage))
    }

    fn earned_levels(&self) -> usize {
        if self.warmed_at.is_none() { self.levels } else { 0 }
    }

    pub fn may_earn(&self) -> bool {
        self.sizes.is_some() && (self.earned_levels() > 0 || self.wakes >= WAKES_MIN)
    }

    /// In order, each with less merit than the one before. A level that has more goes together with that one.
    fn bids(&self, id: DatabaseId, shrinkage: Shrinkage) -> Vec<Bid> {
        let mut bids = Vec::<Bid>::new();
        for level in (0..LEVELS).filter(|_| self.may_earn()) {
            let advantage = if level < self.earned_levels() { RESIDENTS_ADVANTAGE } else { 1.0 };
            let bytes = self.beyond_foothold(level + 1, shrinkage) - self.beyond_foothold(level, shrinkage);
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
    /// Those whose room may have changed.
    pub changed: Vec<DatabaseId>,
    /// Those that must make way, since the ranking is full.
    pub displaced: Vec<DatabaseId>,
    /// The most that one team's warmed databases could take.
    pub team_room: u64,
}

impl Ranking {
    pub fn all_wakes(&self) -> f64 {
        self.databases.values().map(Standing::weight).sum()
    }

    fn foothold_room(&self, standing: &Standing) -> u64 {
        standing.foothold.room(self.shrinkage)
    }

    /// The most that it could have, whatever its head turns out to hold.
    pub fn foothold_room_max(&self, Standing { foothold, .. }: &Standing) -> u64 {
        Foothold { wanted: u64::MAX, ..*foothold }.room(self.shrinkage)
    }

    pub fn room(&self, standing: &Standing) -> u64 {
        // A resident without a head has no size, and keeps its place all the same.
        let resident = standing.bytes(standing.levels).unwrap_or(0).max(standing.is_resident().into());
        resident.max(self.foothold_room(standing))
    }

    pub fn enter(&mut self, id: DatabaseId, new: Standing) -> &mut Standing {
        self.databases.entry(id).or_insert(new)
    }

    /// When it is full, an eighth make way: those that wake least, and of those the ones with the least to keep.
    fn displaced(&self) -> Vec<DatabaseId> {
        if self.databases.len() < DATABASES_MAX {
            return Vec::new();
        }
        let mut others = Vec::from_iter(self.databases.iter().filter(|(_, it)| !it.is_resident()));
        others.sort_by(|(_, a), (_, b)| {
            a.weight().total_cmp(&b.weight()).then(a.foothold.claim.cmp(&b.foothold.claim))
        });
        others.iter().take(self.databases.len() - DATABASES_MAX / 8 * 7).map(|(id, _)| **id).collect()
    }

    /// Takes in the last process's ranking, which knows more of a database than this one's first moments can.
    pub fn take_in(&mut self, stored: Self) {
        for (id, new) in std::mem::replace(self, stored).databases {
            let standing = self.enter(id, new.clone());
            standing.foothold = new.foothold;
            if new.is_resident() || new.evicted_at > standing.evicted_at {
                *standing = new;
            }
        }
    }

    /// Chooses the residents of a disk of this size.
    pub fn choose(&mut self, capacity: u64, now: Timestamp) -> Choice {
        self.fade(now);
        let share = |percent| capacity / 100 * percent;
        let footholds = self.databases.values().map(|it| it.foothold);
        let shrinkage = self.shrinkage.fit(footholds.clone(), share(EARNED_PERCENT));
        let before = std::mem::replace(&mut self.shrinkage, shrinkage);
        let kept = footholds.map(|it| it.room(shrinkage)).sum::<u64>().min(share(EARNED_PERCENT));
        let mut earning: Vec<_> =
            self.databases.iter().flat_map(|(id, it)| it.bids(*id, shrinkage)).collect();
        earning.sort_by(|a, b| b.merit().total_cmp(&a.merit()));
        let mut grants = Grants::default();
        let room =
            grants.fill(share(EARNED_PERCENT) - kept, &earning) + share(RESIDENT_PERCENT - EARNED_PERCENT);
        let mut choice = Choice { team_room: room.min(share(TEAM_PERCENT)), ..Choice::default() };
        let warmed = self.warmed_in_turn(&grants, choice.team_room);
        grants.fill(room, &warmed);
        // The others bid afresh for all that the warmed ones leave.
        grants.0.retain(|id, levels| *levels == LEVELS && self.databases[id].warmed_at.is_some());
        let taken: u64 =
            grants.0.keys().map(|id| self.databases[id].beyond_foothold(LEVELS, shrinkage)).sum();
        grants.fill(share(RESIDENT_PERCENT) - kept - taken, &earning);
        for (id, standing) in &mut self.databases {
            let levels = grants.of(id);
            let foothold = standing.foothold;
            let is_resized = before != shrinkage && foothold.room(before) != foothold.room(shrinkage);
            if std::mem::replace(&mut standing.levels, levels) != levels || is_resized {
                choice.changed.push(*id);
            }
        }
        Choice { displaced: self.displaced(), ..choice }
    }

    /// Bids for all that they haven't earned: each team's newest first, and in order of what the team would then have.
    fn warmed_in_turn(&self, grants: &Grants, team_room: u64) -> Vec<Bid> {
        let mut warmed: Vec<_> = self.databases.iter().filter(|(_, it)| it.warmed_at.is_some()).collect();
        warmed.sort_by_key(|(_, it)| Reverse(it.warmed_at));
        let mut taken = BTreeMap::<_, u64>::new();
        let turn = |(&id, it): (&DatabaseId, &Standing)| {
            let (taken, levels) = (taken.entry(it.tenant(id)).or_default(), grants.of(&id)..LEVELS);
            let bytes =
                it.beyond_foothold(LEVELS, self.shrinkage) - it.beyond_foothold(levels.start, self.shrinkage);
            (it.sizes.is_some() && *taken + bytes <= team_room).then_some(())?;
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

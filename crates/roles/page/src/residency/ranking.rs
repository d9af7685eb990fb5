//! Which of the databases that are at home here get room on the disk. No I/O.
//!
//! Most of the room is *earned*, by recent wakes for each byte. What is left of it, and a little more, goes to databases that
//! were *warmed* on request, evenly between their teams. The rest of the disk keeps whatever other wakes fetch.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, TeamId, Timestamp};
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
/// In hundredths of the disk: for those that have earned it, for all residents, and for one team's warmed databases.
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
    const VERSION: u16 = 1;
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
    /// What it would take on disk, once that is known.
    pub bytes: Option<u64>,
    pub warmed_at: Option<Timestamp>,
    pub is_resident: bool,
}

fn wakes_of(row: &Row) -> u64 {
    row.usage.wakes + row.usage.active_us / ACTIVE_US_A_WAKE
}

impl Standing {
    /// The row's wakes so far count as `wakes`.
    pub fn new(row: &Row, wakes: f64) -> Self {
        let (team, evicted_at) = (row.team.clone(), row.extras.evicted_at);
        Self {
            team,
            evicted_at,
            counted: wakes_of(row),
            wakes,
            bytes: None,
            warmed_at: None,
            is_resident: false,
        }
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
        self.wakes >= WAKES_MIN || self.is_resident || self.warmed_at.is_some()
    }

    /// Its wakes for each byte, if it may earn room.
    pub fn merit(&self) -> Option<f64> {
        let has_earned = self.is_resident && self.warmed_at.is_none();
        let bytes = self.bytes.filter(|_| has_earned || self.wakes >= WAKES_MIN)?;
        Some(self.wakes / bytes.max(1) as f64 * if has_earned { RESIDENTS_ADVANTAGE } else { 1.0 })
    }
}

/// What has come of a choice.
#[derive(Default)]
pub struct Choice {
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
            let others = self.databases.iter().filter(|(_, it)| !it.is_resident);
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
            if new.is_resident {
                *standing = new;
            }
        }
    }

    /// Chooses the residents of a disk of this size.
    pub fn choose(&mut self, capacity: u64, now: Timestamp) -> Choice {
        self.fade(now);
        let share = |percent| capacity / 100 * percent;
        let mut earning: Vec<_> =
            self.databases.iter().filter_map(|(id, it)| Some((it.merit()?, (*id, it.bytes?)))).collect();
        earning.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut chosen = Vec::new();
        let unearned = fill(&mut chosen, share(EARNED_PERCENT), earning);
        let room = unearned + share(RESIDENT_PERCENT - EARNED_PERCENT);
        let mut choice = Choice { team_room: room.min(share(TEAM_PERCENT)), ..Choice::default() };
        let warmed = self.warmed_in_turn(&chosen, choice.team_room);
        fill(&mut chosen, room, warmed);
        for (id, standing) in &mut self.databases {
            let is_chosen = chosen.binary_search(id).is_ok();
            if std::mem::replace(&mut standing.is_resident, is_chosen) != is_chosen {
                if is_chosen { &mut choice.admitted } else { &mut choice.dismissed }.push(*id);
            }
        }
        choice
    }

    /// Each team's newest first, and in order of what the team would then have.
    fn warmed_in_turn(&self, chosen: &[DatabaseId], team_room: u64) -> Vec<(u64, (DatabaseId, u64))> {
        let is_waiting = |id, it: &Standing| it.warmed_at.is_some() && chosen.binary_search(id).is_err();
        let mut warmed: Vec<_> = self.databases.iter().filter(|(id, it)| is_waiting(*id, it)).collect();
        warmed.sort_by_key(|(_, it)| Reverse(it.warmed_at));
        let mut taken = BTreeMap::<_, u64>::new();
        let turn = |(id, it): (&DatabaseId, &Standing)| {
            let taken = taken.entry(it.team()).or_default();
            let bytes = it.bytes.filter(|bytes| *taken + bytes <= team_room)?;
            *taken += bytes;
            Some((*taken, (*id, bytes)))
        };
        let mut turns: Vec<_> = warmed.into_iter().filter_map(turn).collect();
        turns.sort_unstable();
        turns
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

/// Adds each that fits in turn, leaves the list sorted, and gives the room that is left.
fn fill<K>(chosen: &mut Vec<DatabaseId>, mut room: u64, turns: Vec<(K, (DatabaseId, u64))>) -> u64 {
    for (_, (id, bytes)) in turns {
        if bytes <= room && chosen.len() < RESIDENTS_MAX {
            room -= bytes;
            chosen.push(id);
        }
    }
    chosen.sort_unstable();
    room
}

#[cfg(test)]
mod tests;

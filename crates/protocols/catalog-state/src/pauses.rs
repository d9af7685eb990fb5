//! Pauses a team that crashes computes with one database after another.
//!
//! Nothing tells its sound databases from the next to crash one, so a pause keeps them all from getting a route. To
//! spare them, it stops none that runs, ends by itself, and is short unless the crashes go on.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Timestamp};

use crate::table::load;
use crate::{Table, TableMut, keys};

/// A faulty machine blames databases at random, so a few prove nothing about their team.
const PAUSED_AT_DATABASES: usize = 5;
const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const FIRST_PAUSE_MS: u64 = 60 * 1000;
const GROWTH: u64 = 4;

#[derive(Serialize, Deserialize)]
enum TeamsCrashes {
    /// The databases that were blamed within a day, each with its last time.
    Counting(Vec<(DatabaseId, Timestamp)>),
    /// The last pause.
    Paused { since: Timestamp, length_ms: u64 },
}

impl Format for TeamsCrashes {
    const NAME: &'static str = "record of a team's crashes";
    const MAGIC: [u8; 4] = *b"TWct";
    const VERSION: u16 = 1;
}

pub(crate) fn paused_since(table: &impl Table, now: Timestamp, team: &str) -> Option<Timestamp> {
    match load(table, &keys::teams_crashes(team))? {
        TeamsCrashes::Paused { since, length_ms } if now.0 < since.0 + length_ms => Some(since),
        _ => None,
    }
}

pub(crate) fn note(table: &mut impl TableMut, now: Timestamp, team: &str, database: DatabaseId) {
    let key = keys::teams_crashes(team);
    let next = match load(table, &key) {
        // Its request may have been running before the pause.
        Some(TeamsCrashes::Paused { since, length_ms }) if now.0 < since.0 + length_ms => return,
        Some(TeamsCrashes::Paused { since, length_ms }) if now.0 < since.0 + length_ms + DAY_MS => {
            TeamsCrashes::Paused { since: now, length_ms: DAY_MS.min(length_ms * GROWTH) }
        }
        Some(TeamsCrashes::Counting(mut blamed)) => {
            blamed.retain(|(other, at)| *other != database && now.0 < at.0 + DAY_MS);
            blamed.push((database, now));
            match blamed.len() {
                PAUSED_AT_DATABASES.. => TeamsCrashes::Paused { since: now, length_ms: FIRST_PAUSE_MS },
                _ => TeamsCrashes::Counting(blamed),
            }
        }
        _ => TeamsCrashes::Counting(vec![(database, now)]),
    };
    table.put(&key, &next.encode());
}

pub(crate) fn forgive(table: &mut impl TableMut, team: &str) {
    let key = keys::teams_crashes(team);
    // Before the cluster's version 8 there is none, and every member must make the same changes.
    if table.get(&key).is_some() {
        table.delete(&key);
    }
}

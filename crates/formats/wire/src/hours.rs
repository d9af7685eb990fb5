//! Usage by the hour. The catalog has each scope's recent hours, and the store has the older ones, in pieces.
//!
//! ```text
//! catalog/usage/{db/ID, team/NAME, all}/FIRST-UNTIL
//! ```
//!
//! Hours are counted from 1970. A piece has all that was recorded in its hours, so pieces may overlap, and a repeated or
//! late upload does no harm.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Timestamp};

use crate::row::Usage;

const HOUR_MS: u64 = 3_600_000;

pub fn hour_of(time: Timestamp) -> u32 {
    u32::try_from(time.0 / HOUR_MS).unwrap_or(u32::MAX)
}

/// The record of an hour in which something changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hour {
    pub usage: Usage,
    pub stored_bytes: u64,
}

impl Format for Hour {
    const NAME: &'static str = "hour of usage";
    const MAGIC: [u8; 4] = *b"TWus";
    const VERSION: u16 = 1;
}

/// The catalog's part of an answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentUsage {
    /// The hours that come first, and that only the store has.
    pub stored: Range<u32>,
    pub hours: Vec<HourlyUsage>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// Its own key, so that it is refused under any other.
    pub key: String,
    /// In order, and beginning with its first hour.
    pub records: Vec<(u32, Hour)>,
}

impl Format for Piece {
    const NAME: &'static str = "piece of usage";
    const MAGIC: [u8; 4] = *b"TWup";
    const VERSION: u16 = 1;
}

pub fn folder(scope: &Scope) -> String {
    match scope {
        Scope::Database(id) => format!("{DATABASES_FOLDER}{id}/"),
        Scope::Team(name) => format!("catalog/usage/team/{name}/"),
        Scope::All => "catalog/usage/all/".into(),
    }
}

pub const DATABASES_FOLDER: &str = "catalog/usage/db/";

/// The database in whose [`folder`] a key lies.
pub fn database_of(key: &str) -> Option<tidewell_core::DatabaseId> {
    key.strip_prefix(DATABASES_FOLDER)?.split_once('/')?.0.parse().ok()
}

pub fn key(scope: &Scope, Range { start, end }: &Range<u32>) -> String {
    format!("{}{start}-{end}", folder(scope))
}

pub fn hours_in(key: &str) -> Option<Range<u32>> {
    let (first, until) = key.rsplit_once('/')?.1.split_once('-')?;
    Some(first.parse().ok()?..until.parse().ok()?)
}

/// Which of a folder's pieces to read, and the hours to take from each. Gives the first hour that none has, if there is one.
///
/// Of those with an hour, the one that reaches furthest was written last. An earlier one may be a lost catalog's.
pub fn cover(keys: &[String], mut hours: Range<u32>) -> Result<Vec<(String, Range<u32>)>, Timestamp> {
    let pieces = Vec::from_iter(keys.iter().filter_map(|key| Some((key, hours_in(key)?))));
    let mut chosen = Vec::new();
    while !hours.is_empty() {
        let holders = pieces.iter().filter(|(_, held)| held.contains(&hours.start));
        let (key, held) = holders.max_by_key(|(_, held)| held.end).ok_or(start_of(hours.start))?;
        chosen.push(((*key).clone(), hours.start..held.end.min(hours.end)));
        hours.start = held.end;
    }
    Ok(chosen)
}

pub fn start_of(hour: u32) -> Timestamp {
    Timestamp(u64::from(hour) * HOUR_MS)
}

/// Each of these hours, none of which may come before the first record. Stored bytes carry forward.
pub fn report(records: &[(u32, Hour)], hours: Range<u32>) -> Vec<HourlyUsage> {
    let report = |hour: u32| {
        let (recorded, record) = &records[records.partition_point(|(recorded, _)| *recorded <= hour) - 1];
        let usage = if *recorded == hour { record.usage } else { Usage::default() };
        HourlyUsage { hour: start_of(hour), usage, stored_bytes: record.stored_bytes }
    };
    hours.map(report).collect()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    Database(DatabaseId),
    Team(String),
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HourlyUsage {
    /// The hour's start. Usage counts in the hour in which it was reported.
    pub hour: Timestamp,
    pub usage: Usage,
    /// As of the hour's end, or of now.
    pub stored_bytes: u64,
}

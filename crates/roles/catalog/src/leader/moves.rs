//! A database that is moved off its compute is idle for a moment. It keeps its place in its team's `awake` quota meanwhile.

use std::collections::HashMap;
use std::time::Duration;

use tidewell_catalog_state::{Entry, Table, read};
use tidewell_core::{DatabaseId, Term};
use tokio::time::Instant;

/// For each team, the term that each database had as it was asked to move, and until when its place is kept.
#[derive(Default)]
pub struct Moves(HashMap<String, HashMap<DatabaseId, (Term, Instant)>>);

impl Moves {
    pub fn note(&mut self, table: &impl Table, Entry { row, .. }: &Entry, time: Duration) {
        let team = row.team.as_ref().and_then(|name| read::team(table, name));
        let Some(team) = team.filter(|team| team.quota.awake.is_some()) else { return };
        let (moving, now) = (self.0.entry(team.name).or_default(), Instant::now());
        moving.retain(|_, (_, until)| *until > now);
        moving.insert(row.id, (row.term, now + time));
    }

    /// How many of the team's free places this database can't have, if that could matter.
    pub fn kept_from(&self, table: &impl Table, entry @ Entry { row, .. }: &Entry) -> u64 {
        let Some(moving) = row.team.as_ref().and_then(|team| self.0.get(team)) else { return 0 };
        // A thousand may be moving, and every other wake waits while their rows are read.
        if read::admit_wake_beside(table, entry, moving.len() as u64).is_ok() {
            return 0;
        }
        let now = Instant::now();
        let is_between = |id: DatabaseId, (term, until): (Term, Instant)| {
            let is_waiting = |it: Entry| it.row.term == term && !it.is_awake() && it.name().is_some();
            until > now && read::entry(table, id).is_some_and(is_waiting)
        };
        if moving.get(&row.id).is_some_and(|own| is_between(row.id, *own)) {
            return 0;
        }
        moving.iter().filter(|(id, it)| is_between(**id, **it)).count() as u64
    }
}

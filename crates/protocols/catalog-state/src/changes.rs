//! Numbers the changes to databases' contents and names, so that a team can ask which have changed since it last did.
//!
//! A row is written anyway when it gets its number, and no index leads to it, so a wake pays nothing for this.
//! A deletion outlasts its row, so it has a record of its own. So has a rename, which deletes the database for those who
//! follow only its old name.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Timestamp};
use tidewell_wire::changes::{Changed, Deletions, Followed};
use tidewell_wire::row::Row;

use crate::table::{collect_from, decode};
use crate::version::is_0_4;
use crate::{Entry, Table, TableMut, keys, records};

/// Numbers keep up with the clock, so that a catalog which has forgotten its last changes doesn't give theirs out again.
const NUMBERS_A_MS: u64 = 256;
const DELETIONS_KEPT_MS: u64 = 30 * 24 * 60 * 60 * 1000;

/// Every later change gets a higher number.
pub fn last_change(table: &impl Table) -> u64 {
    table.get(keys::LAST_CHANGE).map_or(0, |bytes| u64::from_be_bytes(bytes.try_into().expect("it is a u64")))
}

pub(crate) fn number(table: &mut impl TableMut, now: Timestamp, before: Option<&Entry>, after: &mut Entry) {
    let is_same = |before: &Entry| {
        let (old, new) = (&before.row, &after.row);
        (before.name(), old.position, old.history(), old.settings.feed)
            == (after.name(), new.position, new.history(), new.settings.feed)
    };
    let was_in_use = before.is_some_and(Entry::is_in_use);
    let has_come_or_gone = was_in_use != after.is_in_use() && is_0_4(table);
    if has_come_or_gone || after.name().is_some() && !before.is_some_and(is_same) {
        after.row.extras.change = (last_change(table) + 1).max(now.0.saturating_mul(NUMBERS_A_MS));
        table.put(keys::LAST_CHANGE, &after.row.extras.change.to_be_bytes());
    }
    let has_left = |before: &&Entry| !after.is_in_use() || before.name() != after.name();
    if let Some(before) = before.filter(|it| was_in_use && has_left(it) && is_0_4(table)) {
        note_deletion(table, &before.row, after.row.extras.change);
    }
}

#[derive(Serialize, Deserialize)]
struct Deletion {
    number: u64,
    team_id: Option<u64>,
    database: Changed,
}

impl Format for Deletion {
    const NAME: &'static str = "deletion";
    const MAGIC: [u8; 4] = *b"TWde";
    const VERSION: u16 = 1;
}

impl Deletion {
    fn keys(&self) -> impl Iterator<Item = Vec<u8>> {
        [None].into_iter().chain(self.team_id.map(Some)).map(|team_id| keys::deletion(team_id, self.number))
    }
}

/// Each takes two old ones away, so they never pile up.
fn note_deletion(table: &mut impl TableMut, row: &Row, number: u64) {
    let all = keys::deletions(None);
    for old in collect_from(table, &all, &all, 2, |_, old| decode::<Deletion>(old)) {
        if number.saturating_sub(old.number) > DELETIONS_KEPT_MS * NUMBERS_A_MS {
            old.keys().for_each(|key| table.delete(&key));
            table.put(keys::FORGOTTEN_DELETION, &old.number.to_be_bytes());
        }
    }
    let team_id = row.team.as_ref().and_then(|team| records::team(table, team)).map(|team| team.id);
    let deletion = Deletion { number, team_id, database: Changed::of(row, row.position) };
    deletion.keys().for_each(|key| table.put(&key, &deletion.encode()));
}

/// Whether one of the team's databases is in use now, under a name that is followed.
pub fn is_followed(table: &impl Table, followed: &Followed, id: DatabaseId) -> bool {
    records::entry(table, id)
        .is_some_and(|it| it.is_in_use() && followed.covers(&Changed::of(&it.row, it.row.position)))
}

/// Looks at up to `limit` deletions from this number on, and leaves out those whose databases are followed all the same. Gives
/// nothing if some may have been forgotten.
pub fn deletions(table: &impl Table, followed: &Followed, from: u64, limit: usize) -> Option<Deletions> {
    if table.get(keys::FORGOTTEN_DELETION).is_some_and(|last| last[..] >= from.to_be_bytes()[..]) {
        return None;
    }
    let mut found = match followed.team.as_ref().map(|team| records::team(table, team)) {
        Some(None) => Vec::new(),
        team => {
            let id = team.flatten().map(|team| team.id);
            collect_from(table, &keys::deletions(id), &keys::deletion(id, from), limit + 1, |_, it| {
                decode(it)
            })
        }
    };
    let left = found.split_off(limit.min(found.len())).pop().map(|it: Deletion| it.number);
    let stands = |it: &Changed| followed.covers(it) && !is_followed(table, followed, it.id);
    let deleted = found.into_iter().map(|it| it.database).filter(stands).collect();
    Some(Deletions { deleted, next: left.unwrap_or(last_change(table) + 1), has_more: left.is_some() })
}

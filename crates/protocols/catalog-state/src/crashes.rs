//! Sets aside a database that keeps crashing computes.
//!
//! Only a crash that its compute laid at this database's door counts. The record has a key of its own, so the many
//! databases that never crash anything pay nothing for it.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Timestamp};
use tidewell_wire::crashes::Crashes;
use tidewell_wire::row::Row;

use crate::table::load;
use crate::verdict::{Verdict, require};
use crate::version::is_0_3;
use crate::{Table, TableMut, keys, pauses};

/// One crash can be bad luck: memory that another database damaged, or a faulty machine.
const SET_ASIDE_AT: usize = 2;
const REMEMBERED_MS: u64 = 60 * 60 * 1000;
/// A database that is set aside runs no SQL, so this many means that even its take-over crashes computes.
const LEFT_ALONE_AT: usize = 5;

#[derive(Default, Serialize, Deserialize)]
struct Record {
    crashes: Crashes,
    /// The ids of the crashes that were last forgiven, so that a late copy of a report counts for nothing.
    forgiven: Vec<u64>,
}

impl Format for Record {
    const NAME: &'static str = "record of crashes";
    const MAGIC: [u8; 4] = *b"TWcr";
    const VERSION: u16 = 1;
}

fn record(table: &impl Table, database: DatabaseId) -> Record {
    load(table, &keys::crashes(database)).unwrap_or_default()
}

/// A database counts as set aside while its team is [paused](pauses).
pub fn crashes(table: &impl Table, now: Timestamp, row: &Row) -> Crashes {
    let Crashes { recent, set_aside } = record(table, row.id).crashes;
    Crashes {
        recent,
        set_aside: set_aside.or_else(|| pauses::paused_since(table, now, row.team.as_deref()?)),
    }
}

pub fn may_take_over(table: &impl Table, database: DatabaseId) -> bool {
    record(table, database).crashes.recent.len() < LEFT_ALONE_AT
}

pub(crate) fn note(table: &mut impl TableMut, now: Timestamp, row: &Row, crash: u64) -> Verdict {
    let mut record = record(table, row.id);
    let Crashes { recent, set_aside } = &mut record.crashes;
    let is_known = record.forgiven.contains(&crash) || recent.iter().any(|(known, _)| *known == crash);
    if !is_known && recent.len() < LEFT_ALONE_AT {
        if let Some(team) = row.team.as_deref().filter(|_| set_aside.is_none() && is_0_3(table)) {
            pauses::note(table, now, team, row.id);
        }
        recent.retain(|(_, at)| set_aside.is_some() || now.0.saturating_sub(at.0) < REMEMBERED_MS);
        recent.push((crash, now));
        if recent.len() >= SET_ASIDE_AT {
            set_aside.get_or_insert(now);
        }
        table.put(&keys::crashes(row.id), &record.encode());
    }
    Ok(())
}

pub(crate) fn reinstate(table: &mut impl TableMut, now: Timestamp, row: &Row, since: Timestamp) -> Verdict {
    let Crashes { recent, set_aside } = crashes(table, now, row);
    require(set_aside.is_none_or(|known| known == since))?;
    if let Some(team) = row.team.as_deref().filter(|team| pauses::paused_since(table, now, team).is_some()) {
        pauses::forgive(table, team);
    }
    if set_aside.is_some() && !recent.is_empty() {
        let record =
            Record { forgiven: recent.iter().map(|(crash, _)| *crash).collect(), ..Record::default() };
        table.put(&keys::crashes(row.id), &record.encode());
    }
    Ok(())
}

//! Ids that have been used or refused, and have no row any more.
//!
//! A key for each would grow for ever. But an id holds the time at which it was drawn, and a catalog knows of every
//! database that was created while it ran. So a *span* of time stands for all the ids of that time that have no row, and
//! only the last day's have keys. No span crosses a rebuild, since that may have lost a database whose objects must stay.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Timestamp};
use tidewell_wire::row::Row;

use crate::records::{self, entry, row};
use crate::table::{collect_from, load};
use crate::{Table, TableMut, keys, version};

/// How old an id must be before a span takes it in.
const AGE_MS: u64 = 24 * 60 * 60 * 1000;
/// Each new key looks at so many others. Once keys stop growing, about one in this many is older than `AGE_MS`.
const NEIGHBOURS: usize = 8;

/// Each with its era, oldest first.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Spans(Vec<(u64, Range<Timestamp>)>);

impl Format for Spans {
    const NAME: &'static str = "spans of spent ids";
    const MAGIC: [u8; 4] = *b"TWsp";
    const VERSION: u16 = 1;
}

impl Spans {
    fn of(table: &impl Table) -> Self {
        load(table, keys::SPENT_SPANS).unwrap_or_default()
    }

    fn cover(&self, id: DatabaseId) -> bool {
        self.0.iter().any(|(_, span)| span.contains(&id.time()))
    }
}

pub fn is_spent(table: &impl Table, id: DatabaseId) -> bool {
    table.get(&keys::spent(id)).is_some() || Spans::of(table).cover(id) && table.get(&keys::row(id)).is_none()
}

pub(crate) fn spend(table: &mut impl TableMut, now: Timestamp, id: DatabaseId) {
    table.put(&keys::spent(id), &[]);
    // A table from a release without spans has no version, so its log has the same effects when it is applied again.
    let Some(era) = version::version(table).and(records::backup(table)).map(|backup| backup.era) else {
        return;
    };
    let before = Spans::of(table);
    let mut spans = before.clone();
    if spans.0.last().is_none_or(|(last, _)| *last != era) {
        spans.0.push((era, now..now));
    }
    let neighbours =
        collect_from(table, keys::SPENT, &keys::spent(id), 1 + NEIGHBOURS, |key, _| keys::last_id(key));
    // Only as far as an id that was really drawn, so that a clock which leaps ahead carries no span past the present.
    let aged = neighbours.iter().map(|id| id.time().next()).filter(|time| time.0 + AGE_MS <= now.0);
    let (_, span) = spans.0.last_mut().expect("the era has a span");
    span.end = aged.fold(span.end, Ord::max);
    neighbours.into_iter().filter(|id| spans.cover(*id)).for_each(|id| table.delete(&keys::spent(id)));
    if spans != before {
        table.put(keys::SPENT_SPANS, &spans.encode());
    }
}

/// Whether a new database may have this id.
pub(crate) fn admit(table: &mut impl TableMut, now: Timestamp, id: DatabaseId) -> bool {
    unspend_the_present(table, now);
    !is_spent(table, id)
}

/// If the clock has been put far back, the spans give way to the ids that are being drawn now.
pub fn unspend_the_present(table: &mut impl TableMut, now: Timestamp) {
    let (before, limit) = (Spans::of(table), Timestamp(now.0.saturating_sub(AGE_MS / 2)));
    let mut spans = before.clone();
    for (_, span) in spans.0.iter_mut().filter(|(_, span)| span.start <= now) {
        span.end = span.end.min(limit).max(span.start);
    }
    if spans != before {
        table.put(keys::SPENT_SPANS, &spans.encode());
    }
}

/// The row, or a tombstone if it has been dropped.
pub fn row_or_tombstone(table: &impl Table, id: DatabaseId) -> Option<Row> {
    row(table, id).or_else(|| is_spent(table, id).then(|| Row::tombstone(id, Timestamp(0))))
}

/// The same, but absent for a database that was only announced. The table knows nothing of its creation.
pub fn row_unless_intended(table: &impl Table, id: DatabaseId) -> Option<Row> {
    row_or_tombstone(table, id).filter(|_| !entry(table, id).is_some_and(|entry| entry.is_intended()))
}

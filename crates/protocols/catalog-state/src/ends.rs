//! Where blind take-overs have ended a database's segments, for the computes that hold receipts for them.
//!
//! After a power cut the compute that wrote a segment may be the last to return, so the ends outlive their segments. Few
//! databases have any, so the list has a key of its own.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, SegmentId};
use tidewell_wire::log::{BlindEnd, Ending};

use crate::table::load;
use crate::{Table, TableMut, keys, records};

/// For each database. Each takes a restart of two log nodes beside its compute's.
const ENDS_MAX: usize = 16;

/// Oldest first.
#[derive(Default, Serialize, Deserialize)]
struct Ends(Vec<(SegmentId, BlindEnd)>);

impl Format for Ends {
    const NAME: &'static str = "list of blind ends";
    const MAGIC: [u8; 4] = *b"TWen";
    const VERSION: u16 = 1;
}

pub fn ending(table: &impl Table, database: DatabaseId, segment: SegmentId) -> Ending {
    let Ends(ends) = load(table, &keys::ends(database)).unwrap_or_default();
    let is_open = || {
        records::row(table, database)
            .is_some_and(|row| row.open_segment().is_some_and(|open| open.id == segment))
    };
    match ends.into_iter().find(|(id, _)| *id == segment) {
        Some((_, end)) => Ending::Blind(end),
        None if is_open() => Ending::Open,
        None => Ending::Other,
    }
}

pub(crate) fn note(table: &mut impl TableMut, database: DatabaseId, segment: SegmentId, end: BlindEnd) {
    let Ends(mut ends) = load(table, &keys::ends(database)).unwrap_or_default();
    ends.push((segment, end));
    ends.drain(..ends.len().saturating_sub(ENDS_MAX));
    table.put(&keys::ends(database), &Ends(ends).encode());
}

/// A segment that is still open gets its end from the take-over that closes it.
pub(crate) fn note_late(table: &mut impl TableMut, database: DatabaseId, segment: SegmentId, end: BlindEnd) {
    if records::row(table, database).is_some() && ending(table, database, segment) == Ending::Other {
        note(table, database, segment, end);
    }
}

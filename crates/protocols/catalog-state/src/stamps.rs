//! The latest stamp of each log disk, by which a log node that starts learns whether its disk has gone back.
//!
//! A stamp is kept by the disk's id, and for good, since an old copy may return at any time and under any node's name.

use serde::{Deserialize, Serialize};
use tidewell_core::{DiskId, Format, Timestamp};

use crate::table::load;
use crate::{Table, TableMut, keys};

#[derive(Serialize, Deserialize)]
struct RecordedStamp(Timestamp);

impl Format for RecordedStamp {
    const NAME: &'static str = "recorded stamp";
    const MAGIC: [u8; 4] = *b"TWrs";
    const VERSION: u16 = 1;
}

/// Zero if none has been recorded.
pub fn stamp(table: &impl Table, disk: DiskId) -> Timestamp {
    load(table, &keys::stamp(disk)).map_or(Timestamp(0), |RecordedStamp(stamp)| stamp)
}

pub(crate) fn record(table: &mut impl TableMut, disk: DiskId, new: Timestamp) {
    if new > stamp(table, disk) {
        table.put(&keys::stamp(disk), &RecordedStamp(new).encode());
    }
}

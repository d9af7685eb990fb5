//! The ranges that residents use.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use tidewell_core::DatabaseId;

use crate::entry::{Entry, Object, PAYLOAD_BYTES};

/// Fewer sectors than this aren't worth cutting out of an entry.
const CUT_SECTORS_MIN: u32 = 8;

/// Of one object, in order, and none overlap.
pub type Ranges = Arc<[Range<u32>]>;

#[derive(Default)]
pub struct Protected {
    by_resident: HashMap<DatabaseId, HashMap<Object, Ranges>>,
    /// How many use each list. A template's branches mostly have the same.
    users: HashMap<Object, HashMap<Ranges, u32>>,
}

impl Protected {
    pub fn set(&mut self, resident: DatabaseId, objects: HashMap<Object, Ranges>) {
        for (object, ranges) in &objects {
            *self.users.entry(*object).or_default().entry(ranges.clone()).or_default() += 1;
        }
        for (object, ranges) in self.by_resident.remove(&resident).into_iter().flatten() {
            let mut lists = self.users.remove(&object).expect("it was counted");
            let others = lists.remove(&ranges).expect("it was counted") - 1;
            lists.extend((others > 0).then_some((ranges, others)));
            self.users.extend((!lists.is_empty()).then_some((object, lists)));
        }
        self.by_resident.extend((!objects.is_empty()).then_some((resident, objects)));
    }

    pub fn has(&self, object: &Object) -> bool {
        self.users.contains_key(object)
    }

    pub fn is_used_by(&self, resident: DatabaseId, object: &Object) -> bool {
        self.by_resident.get(&resident).is_some_and(|own| own.contains_key(object))
    }

    pub fn users_of(&self, objects: impl Iterator<Item = Object>) -> Vec<DatabaseId> {
        let used: HashSet<_> = objects.filter(|object| self.has(object)).collect();
        if used.is_empty() {
            return Vec::new();
        }
        let users = self.by_resident.iter().filter(|(_, own)| own.keys().any(|object| used.contains(object)));
        users.map(|(id, _)| *id).collect()
    }

    /// The parts of an entry that hold its protected bytes, in the sectors where they lie now.
    pub fn parts_of(&self, entry: &Entry) -> Vec<Entry> {
        let count = entry.sectors().len() as u32;
        let mut spans = Vec::new();
        for ranges in self.users.get(&entry.object).into_iter().flat_map(HashMap::keys) {
            let later = &ranges[ranges.partition_point(|range| range.end <= entry.offset)..];
            for range in later.iter().take_while(|range| range.start < entry.end()) {
                let start = range.start.saturating_sub(entry.offset) / PAYLOAD_BYTES;
                let end = (range.end - entry.offset).div_ceil(PAYLOAD_BYTES);
                match (start < CUT_SECTORS_MIN, end + CUT_SECTORS_MIN > count) {
                    (true, true) => return vec![*entry],
                    (true, false) => spans.push(0..end),
                    (false, true) => spans.push(start..count),
                    (false, false) => spans.push(start..end),
                }
            }
        }
        spans.sort_unstable_by_key(|span| span.start);
        spans.dedup_by(|next, last| {
            (next.start < last.end + CUT_SECTORS_MIN).then(|| last.end = last.end.max(next.end)).is_some()
        });
        spans.into_iter().map(|span| entry.part(span)).collect()
    }
}

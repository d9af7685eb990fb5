//! What a page server must hold on disk for a database's sessions never to wait for the store.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidewell_layer_format::{HotPart, Result};

use crate::pieces::fetch_piece;
use crate::{Forest, Head, Tier, blocking};

/// A request costs about as much CPU as this many bytes, so a smaller gap is copied too.
const GAP_BYTES_MAX: u64 = 256 << 10;
const REQUEST_BYTES_MAX: u64 = 8 << 20;
/// Ranges are copied in order of their worth, to within this much.
const STAGE_BYTES: u64 = 128 << 20;

/// A head, its records, its hot set, and the groups of the trees that sessions use: their ranges, by stage and key.
#[derive(Default)]
pub struct Holdings(BTreeMap<(u64, String), Vec<Range<u64>>>);

fn join_neighbours(ranges: &mut Vec<Range<u64>>, gap_max: u64) {
    ranges.dedup_by(|next, last| {
        let joins = next.start <= last.end + gap_max;
        if joins {
            last.end = last.end.max(next.end);
        }
        joins
    });
}

impl Holdings {
    pub async fn of(head: &Head) -> Result<Self> {
        let (store, database, epoch) = (&head.shelf.store, head.shelf.database, &head.root.epoch);
        let mut extents: Vec<_> = head.reference.hot_pages().into_iter().flat_map(HotPart::extents).collect();
        let mut heat = Default::default();
        if let Some(&first) = extents.first() {
            match fetch_piece(first, store, database, HotPart::unpadded).await {
                Ok(part) => heat = part.heat,
                // A branch names its parent's, which the parent may have replaced.
                Err(error) if error.is_damage() => extents.clear(),
                Err(error) => return Err(error),
            }
        }
        extents.extend(epoch.extents().filter(|extent| extent.object != head.root.id));
        let (reader, mut all) = (head.shelf.reader(epoch.snapshot).await?, Self(BTreeMap::new()));
        all.0.entry((0, head.reference.object.key.clone())).or_default().push(0..head.object_bytes());
        blocking(move || {
            extents.extend(Forest::of(&reader.snapshot).used(&heat));
            let mut before = 0;
            for extent in extents {
                all.0.entry((before / STAGE_BYTES, extent.key(database))).or_default().push(extent.range());
                before += u64::from(extent.length);
            }
            for ranges in all.0.values_mut() {
                ranges.sort_unstable_by_key(|range| range.start);
                join_neighbours(ranges, 0);
            }
            Ok(all)
        })
        .await
    }

    pub fn bytes(&self) -> u64 {
        self.0.values().flatten().map(|range| range.end - range.start).sum()
    }

    pub fn keys(&self) -> BTreeSet<&str> {
        self.0.keys().map(|(_, key)| key.as_str()).collect()
    }

    /// The requests that would bring what a tier lacks, the most useful first.
    pub fn lacking(&self, tier: &Tier) -> Vec<(String, Range<u64>)> {
        let mut requests = Vec::new();
        for ((_, key), ranges) in &self.0 {
            let mut gaps: Vec<_> = ranges.iter().flat_map(|range| tier.missing(key, range.clone())).collect();
            join_neighbours(&mut gaps, GAP_BYTES_MAX);
            for Range { start, end } in gaps {
                let starts = (start..end).step_by(REQUEST_BYTES_MAX as usize);
                requests.extend(starts.map(|start| (key.clone(), start..end.min(start + REQUEST_BYTES_MAX))));
            }
        }
        requests
    }
}

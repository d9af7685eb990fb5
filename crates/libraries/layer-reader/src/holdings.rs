//! What a page server must hold on disk for a database's sessions never to wait for the store.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidewell_layer_format::{HotPart, Result};

use crate::store::pieces::fetch_piece;
use crate::{Forest, Head, Tier, blocking};

/// A request costs about as much CPU as this many bytes, so a smaller gap is copied too.
const GAP_BYTES_MAX: u64 = 256 << 10;
const REQUEST_BYTES_MAX: u64 = 8 << 20;
/// Ranges are copied in order of their worth, to within this much.
const STAGE_BYTES: u64 = 128 << 20;

/// Where the second level and the third end, as shares of the waits that sessions would have without any group.
const WAITS_SPARED: [f32; 2] = [0.93, 0.98];

/// What sessions use, in levels: a head with its records, directory and hot set; the groups that first pages need; those that
/// writes and many later pages need; and the rest of the used trees. It has their ranges by level, stage and key.
#[derive(Default)]
pub struct Holdings(BTreeMap<(usize, u64, String), Vec<Range<u64>>>);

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
    pub const LEVELS: usize = 4;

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
        all.0.entry((0, 0, head.reference.object.key.clone())).or_default().push(0..head.object_bytes());
        blocking(move || {
            let used = Forest::of(&reader.snapshot).used(&heat);
            let (all_waits, mut spared) = (used.iter().map(|it| it.1).sum::<f32>(), 0.0);
            let sheets = BTreeSet::from_iter(reader.snapshot.sheet_extents().into_values());
            let groups = used.into_iter().map(|(extent, waits)| {
                let level = 1 + WAITS_SPARED.partition_point(|share| share * all_waits <= spared);
                spared += waits;
                (if sheets.contains(&extent) { 0 } else { level }, extent)
            });
            let mut before = 0;
            for (level, extent) in extents.into_iter().map(|extent| (0, extent)).chain(groups) {
                let place = (level, before / STAGE_BYTES, extent.key(database));
                all.0.entry(place).or_default().push(extent.range());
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

    fn within(&self, levels: usize) -> impl Iterator<Item = (&String, &Vec<Range<u64>>)> {
        self.0.iter().take_while(move |(place, _)| place.0 < levels).map(|(place, ranges)| (&place.2, ranges))
    }

    /// What each level takes, with those before it.
    pub fn sizes(&self) -> [u64; Self::LEVELS] {
        std::array::from_fn(|level| {
            self.within(level + 1).flat_map(|it| it.1).map(|it| it.end - it.start).sum()
        })
    }

    /// Those of the first so many levels, in order.
    pub fn ranges(&self, levels: usize) -> BTreeMap<&str, Vec<Range<u64>>> {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        self.within(levels)
            .for_each(|(key, ranges)| by_key.entry(&**key).or_default().extend_from_slice(ranges));
        for ranges in by_key.values_mut() {
            ranges.sort_unstable_by_key(|range| range.start);
            join_neighbours(ranges, 0);
        }
        by_key
    }

    /// The requests that would bring what a tier lacks, the most useful first.
    pub fn lacking(&self, tier: &Tier, levels: usize) -> Vec<(String, Range<u64>)> {
        let mut requests = Vec::new();
        for (key, ranges) in self.within(levels) {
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

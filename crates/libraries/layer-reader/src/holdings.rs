//! What a page server's disk keeps of a database: one list of pieces, the most useful first, of which it has the start.
//!
//! | part | without it |
//! | --- | --- |
//! | the head with its records, and the playbook | every wake waits a round more |
//! | the directory and the packs' outlines | a read fetches a whole group for each leaf |
//! | the rest of the hot set | a returning user waits as a new one does |
//! | the signposts, unless its wakes are sessions | a row that is sought through an index takes a round more |
//! | the groups of the trees that sessions use, by the waits that they spare for their size | a read of them waits for the store |
//!
//! The first two rows are its *core*.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidewell_layer_format::{Extent, Heat, HotPart, Result, signposts};

use crate::store::pieces::fetch_piece;
use crate::{Forest, Head, Reader, blocking};

/// A request costs about as much CPU as this many bytes, so a smaller gap is copied too.
const GAP_BYTES_MAX: u64 = 256 << 10;
const REQUEST_BYTES_MAX: u64 = 8 << 20;
/// Ranges are copied in order of their worth, to within this much.
const STAGE_BYTES: u64 = 128 << 20;
const SIGNPOSTS_PIECE_BYTES: u32 = 64 << 10;
/// What the disk has counts for so much more, or each session's lesson would have some of it replaced.
const KEPT_ADVANTAGE: f32 = 0.5;

/// Where the second level and the third end, as shares of the waits that sessions would have without any group.
const WAITS_SPARED: [f32; 2] = [0.93, 0.98];

/// A resident has it up to the end of a *level*: all before the groups; the groups that first pages need; those that writes
/// and many later pages need; and the rest.
#[derive(Default)]
pub struct Holdings {
    /// Each with how many bytes it takes together with those before it.
    pieces: Vec<(Piece, u64)>,
    core_bytes: u64,
    sizes: [u64; Self::LEVELS],
    reader: Option<Reader>,
    /// The keys of its hot set and its signposts.
    hints: BTreeSet<String>,
}

enum Piece {
    Stored(Extent),
    Outlines,
}

/// What a tier lacks of the start of some holdings.
#[derive(Default)]
pub struct Lack {
    /// The most useful first.
    pub requests: Vec<(String, Range<u64>)>,
    /// What outlines take, if any has to be made.
    pub outline_bytes: u64,
}

impl Lack {
    pub fn bytes(&self) -> u64 {
        self.outline_bytes + self.requests.iter().map(|(_, range)| range.end - range.start).sum::<u64>()
    }
}

fn join_neighbours(ranges: &mut Vec<Range<u64>>, gap_max: u64) {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let joins = next.start <= last.end + gap_max;
        if joins {
            last.end = last.end.max(next.end);
        }
        joins
    });
}

fn signposts_of(head: &Head) -> Vec<Extent> {
    let Some(posts) = head.reference.signposts.filter(|_| !head.reference.habit().is_eager()) else {
        return Vec::new();
    };
    let (owner, object, end) =
        (posts.owner, signposts::object(&posts), signposts::object_bytes(&posts) as u32);
    let piece = |offset| Extent { owner, object, offset, length: SIGNPOSTS_PIECE_BYTES.min(end - offset) };
    (0..end).step_by(SIGNPOSTS_PIECE_BYTES as usize).map(piece).collect()
}

impl Holdings {
    pub const LEVELS: usize = 4;

    /// Of the [hints](Self::is_hint) that the store is known to lack, it has only what is in the tier.
    pub async fn of(head: &Head, missing_hints: &BTreeSet<String>) -> Result<Self> {
        let (store, database, epoch) = (&head.shelf.store, head.shelf.database, &head.root.epoch);
        let mut hot: Vec<_> = head.reference.hot_pages().into_iter().flat_map(HotPart::extents).collect();
        let mut heat = Heat::default();
        if let Some(&first) = hot.first() {
            match fetch_piece(first, store, database, HotPart::unpadded).await {
                Ok(part) => heat = part.heat,
                // A branch names its parent's, which the parent may have replaced.
                Err(error) if error.is_damage() => hot.clear(),
                Err(error) => return Err(error),
            }
        }
        let mut signposts = signposts_of(head);
        let hints = hot.first().into_iter().chain(signposts.first()).map(|it| it.key(database)).collect();
        for pieces in [&mut hot, &mut signposts] {
            pieces.retain(|it| {
                let key = it.key(database);
                !missing_hints.contains(&key) || store.has_kept(&key, it.range())
            });
        }
        let own = Extent { owner: None, object: head.root.id, offset: 0, length: head.object_bytes() as u32 };
        let (reader, mut all) = (head.shelf.reader(epoch.snapshot).await?, Self::default());
        all.add([own].into_iter().chain(epoch.extents().filter(|extent| extent.object != own.object)));
        all.add(hot.iter().copied().take(1));
        let sheets = BTreeSet::from_iter(reader.snapshot.sheet_extents().into_values());
        all.add(sheets.iter().copied());
        let upper = reader.upper_pages_at_hand().await;
        blocking(move || {
            all.core_bytes = all.bytes() + reader.outline_bytes();
            all.pieces.push((Piece::Outlines, all.core_bytes));
            all.add(hot.into_iter().skip(1).chain(signposts));
            all.sizes = [all.bytes(); Self::LEVELS];
            let mut groups = Forest::of(&reader.snapshot, &upper).used(&heat);
            groups.retain(|(extent, _)| !sheets.contains(extent));
            let is_kept = |extent: &Extent| reader.store.has_kept(&extent.key(database), extent.range());
            // Those of one worth are a part of one tree. They stay together, since a statement may need any of them.
            for part in groups.chunk_by_mut(|a, b| a.1 == b.1) {
                part.sort_by_cached_key(|(extent, _)| !is_kept(extent));
                let bytes =
                    |groups: &[(Extent, f32)]| groups.iter().map(|it| it.0.length as f32).sum::<f32>();
                let kept = bytes(&part[..part.partition_point(|(extent, _)| is_kept(extent))]) / bytes(part);
                for (extent, worth) in part {
                    // A block that its outline has only completes a pack, which can then be put back if the store loses it.
                    *worth *= if reader.is_in_outline(*extent) { 0.0 } else { 1.0 + KEPT_ADVANTAGE * kept };
                }
            }
            groups.sort_by(|a, b| b.1.total_cmp(&a.1));
            let waits = |(extent, worth): &(Extent, f32)| worth * extent.length as f32;
            let (all_waits, mut spared) = (groups.iter().map(waits).sum::<f32>(), 0.0);
            for group in &groups {
                let level = 1 + WAITS_SPARED.partition_point(|share| share * all_waits <= spared);
                spared += waits(group);
                all.add([group.0]);
                let bytes = all.bytes();
                all.sizes[level..].fill(bytes);
            }
            Ok(Self { reader: Some(reader), hints, ..all })
        })
        .await
    }

    fn bytes(&self) -> u64 {
        self.pieces.last().map_or(0, |last| last.1)
    }

    fn add(&mut self, extents: impl IntoIterator<Item = Extent>) {
        for extent in extents {
            self.pieces.push((Piece::Stored(extent), self.bytes() + u64::from(extent.length)));
        }
    }

    /// Whether the database does without this object. A branch names its parent's hints, which the parent may replace.
    pub fn is_hint(&self, key: &str) -> bool {
        self.hints.contains(key)
    }

    pub fn core_bytes(&self) -> u64 {
        self.core_bytes
    }

    /// What each level takes, with those before it.
    pub fn sizes(&self) -> [u64; Self::LEVELS] {
        self.sizes
    }

    fn within(&self, room: u64) -> &[(Piece, u64)] {
        &self.pieces[..self.pieces.partition_point(|piece| piece.1 <= room)]
    }

    /// What the pieces that fit in this room take.
    pub fn bytes_within(&self, room: u64) -> u64 {
        self.within(room).last().map_or(0, |last| last.1)
    }

    /// Their stored ranges, by stage and key.
    fn stored(&self, room: u64, stage_bytes: u64) -> BTreeMap<(u64, String), Vec<Range<u64>>> {
        let mut stored = BTreeMap::<_, Vec<_>>::new();
        for (piece, end) in self.within(room) {
            if let (Piece::Stored(extent), Some(reader)) = (piece, &self.reader) {
                stored
                    .entry((end / stage_bytes, extent.key(reader.database)))
                    .or_default()
                    .push(extent.range());
            }
        }
        stored.values_mut().for_each(|ranges| join_neighbours(ranges, 0));
        stored
    }

    fn outlined(&self, room: u64) -> Option<&Reader> {
        self.reader.as_ref().filter(|_| room >= self.core_bytes)
    }

    /// The ranges of the pieces that fit in this room, in order for each key.
    pub fn ranges(&self, room: u64) -> Vec<(String, Vec<Range<u64>>)> {
        let stored = self.stored(room, u64::MAX).into_iter().map(|((_, key), ranges)| (key, ranges));
        let outlines = self.outlined(room).into_iter().flat_map(Reader::outline_keys);
        stored.chain(outlines.map(|key| (key, Vec::from_iter(Some(0..u32::MAX.into()))))).collect()
    }

    pub async fn lack(&self, room: u64) -> Lack {
        let mut lack = Lack::default();
        let Some(tier) = self.reader.as_ref().and_then(|reader| reader.store.tier()) else { return lack };
        if let Some(reader) = self.outlined(room)
            && !reader.has_outlines().await
        {
            lack.outline_bytes = reader.outline_bytes().max(1);
        }
        for ((_, key), ranges) in self.stored(room, STAGE_BYTES) {
            let mut gaps: Vec<_> = ranges.into_iter().flat_map(|range| tier.missing(&key, range)).collect();
            join_neighbours(&mut gaps, GAP_BYTES_MAX);
            for Range { start, end } in gaps {
                let starts = (start..end).step_by(REQUEST_BYTES_MAX as usize);
                lack.requests
                    .extend(starts.map(|start| (key.clone(), start..end.min(start + REQUEST_BYTES_MAX))));
            }
        }
        lack
    }

    /// Makes those that the tier lacks, and gives how many bytes that has read from the store.
    pub async fn keep_outlines(&self) -> Result<u64> {
        match &self.reader {
            Some(reader) => reader.keep_outlines().await,
            None => Ok(0),
        }
    }
}

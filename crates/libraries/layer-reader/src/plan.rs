//! Ranks a snapshot's groups by [`Heat`], and turns the best into ranges of its packs. No I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use tidewell_core::{HotObject, HotSet, PageNo, Stretch};
use tidewell_layer_format::{BANDS, Entry, Extent, GroupKey, Heat, Layer, Manifest, ObjectId, Tree};

use crate::rounds::TreeWaits;

/// A database that is stored in no more than this is fetched whole.
const WHOLE_BYTES_MAX: u64 = 64 << 20;
/// What isn't expected to spare a session this many waits for each MB is left.
const WORTH_MIN: f32 = 1.0 / 500.0;
/// The same before any session, when the waits are spread over every tree, used or not.
const GUESSED_WORTH_MIN: f32 = 1.0 / 2000.0;
/// The directory is small, and any leaf may need it.
const SHEETS_WORTH: f32 = 0.2;
/// A request costs about as much CPU as this many bytes, so a smaller gap is fetched too.
const GAP_BYTES_MAX: u64 = 256 << 10;
/// Neighbours in a pack stay apart if they are this far apart in rank, so that a link with room for only some of a plan
/// carries its best. That isn't worth a request for a small range.
const TIER_BYTES: u64 = 56 << 20;
const TIER_SPAN_BYTES_MIN: u64 = 3 << 20;
const SMALL_TREES_IN_ALL: u64 = 500;
const RANGES_MAX: usize = 160;
/// With these, a row is at most about 300 bytes longer.
const ROW_PACKS_MAX: usize = 8;
const ROW_STRETCHES_MAX: usize = 36;
/// Stands for the groups that no tree leads to, which are mostly buckets of long values.
const REST: Tree = Tree { root: PageNo(0), grows_right: true };

/// A snapshot's groups, by tree.
pub struct Forest<'a> {
    snapshot: &'a Manifest,
    stacks: BTreeMap<GroupKey, Vec<Layer>>,
    /// Each one's groups from its right edge, with their bands.
    trees: Vec<(Tree, Vec<(GroupKey, usize)>)>,
}

pub struct Plan {
    /// The best first.
    ranges: Vec<(HotObject, Range<u64>)>,
    /// Of the waits that a session is expected to have for wanted pieces.
    pub spares_most: bool,
}

/// Chosen pieces that lie together.
struct Span {
    pack: ObjectId,
    bytes: Range<u64>,
    /// In proportion to the waits that it spares a session.
    waits: f32,
    tier: u64,
}

impl Span {
    fn length(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    fn worth(&self) -> f32 {
        self.waits / (self.length() + GAP_BYTES_MAX) as f32
    }

    /// Joins those neighbours that belong together.
    fn join(spans: &mut Vec<Self>, belong: impl Fn(&Self, &Self) -> bool) {
        spans.dedup_by(|next, last| {
            let joins = last.pack == next.pack
                && next.bytes.start <= last.bytes.end + GAP_BYTES_MAX
                && belong(last, next);
            if joins {
                (last.bytes.end, last.waits) = (next.bytes.end, last.waits + next.waits);
            }
            joins
        });
    }
}

fn waits_for(worth: f32, piece: Extent) -> f32 {
    worth * piece.length as f32 / 1e6
}

fn bytes_of(stack: &[Layer]) -> u64 {
    stack.iter().map(|layer| u64::from(layer.extent.length)).sum()
}

impl<'a> Forest<'a> {
    /// It goes by the pages that travel with the head, and by these others. A group below any other counts as in no tree.
    pub fn of(snapshot: &'a Manifest, upper: &BTreeMap<PageNo, Entry>) -> Self {
        let (outline, stacks) = (&snapshot.outline, snapshot.groups());
        let entry = |page| snapshot.carried(page).or_else(|| upper.get(&page).cloned());
        let image = |page| entry(page)?.page(outline.page_size).ok();
        let mut unplaced: BTreeSet<_> = stacks.keys().copied().collect();
        let mut unseen: BTreeSet<_> = outline.crown.upper.iter().copied().collect();
        let mut trees = Vec::new();
        for (&root, shape) in outline.crown.roots.iter().filter_map(|root| Some((root, outline.shape?))) {
            let (mut groups, mut next) = (Vec::new(), vec![root]);
            while let Some(page) = next.pop() {
                if unseen.remove(&page) {
                    next.extend(
                        image(page).and_then(|image| shape.children(page, &image)).into_iter().flatten(),
                    );
                } else {
                    groups.extend(GroupKey::led_by(page).filter(|group| unplaced.remove(group)));
                }
            }
            let grows_right = || image(root).is_some_and(|image| shape.is_keyed_by_number(root, &image));
            trees.extend((!groups.is_empty()).then(|| (Tree { root, grows_right: grows_right() }, groups)));
        }
        trees.push((REST, unplaced.into_iter().rev().collect()));
        let banded = |(tree, groups): (Tree, Vec<GroupKey>)| {
            let (total, mut before) = (groups.iter().map(|group| bytes_of(&stacks[group])).sum::<u64>(), 0);
            let band = |group| {
                let share = before as f32 / total as f32;
                before += bytes_of(&stacks[&group]);
                (group, Tree::band(share))
            };
            (tree, groups.into_iter().map(band).collect())
        };
        let trees = trees.into_iter().map(banded).collect();
        Self { snapshot, stacks, trees }
    }

    /// The tree and the band of each of these groups.
    pub fn places(&self, groups: &BTreeSet<GroupKey>) -> HashMap<GroupKey, (Tree, usize)> {
        let all = self.trees.iter().flat_map(|(tree, groups)| groups.iter().map(|it| (it.0, (*tree, it.1))));
        all.filter(|(group, _)| groups.contains(group)).collect()
    }

    /// Every block and sheet with its worth, the best first, and the bytes that are no use without it.
    fn ranked(&self, heat: &Heat, takes: impl Fn(Tree, u64) -> bool) -> Vec<(f32, Extent, u64)> {
        let sheets = self.snapshot.sheet_extents().into_values();
        let mut pieces: Vec<_> = sheets.map(|sheet| (SHEETS_WORTH, sheet, sheet.length.into())).collect();
        for (tree, groups) in &self.trees {
            let bytes = self.bytes_by_band(groups);
            if !takes(*tree, bytes.iter().sum()) {
                continue;
            }
            let worth = heat.worth(*tree, bytes);
            for (stack, band) in groups.iter().map(|(group, band)| (&self.stacks[group], *band)) {
                pieces.extend(stack.iter().map(|layer| (worth[band], layer.extent, bytes_of(stack))));
            }
        }
        pieces.sort_by(|a, b| b.0.total_cmp(&a.0));
        pieces
    }

    pub(crate) fn waits(&self, heat: &Heat, is_wanted: impl Fn(Extent) -> bool) -> Vec<TreeWaits> {
        let of_tree = |(tree, groups): &(Tree, Vec<(GroupKey, usize)>)| {
            let worth = heat.worth(*tree, self.bytes_by_band(groups));
            let mut waits = TreeWaits { root: tree.root, all: 0.0, left: 0.0 };
            for (stack, band) in groups.iter().map(|(group, band)| (&self.stacks[group], *band)) {
                for Layer { extent, .. } in stack {
                    waits.all += waits_for(worth[band], *extent);
                    waits.left += if is_wanted(*extent) { waits_for(worth[band], *extent) } else { 0.0 };
                }
            }
            waits
        };
        self.trees.iter().map(of_tree).collect()
    }

    fn bytes_by_band(&self, groups: &[(GroupKey, usize)]) -> [u64; BANDS] {
        let mut bytes = [0; BANDS];
        groups.iter().for_each(|(group, band)| bytes[*band] += bytes_of(&self.stacks[group]));
        bytes
    }

    /// The sheets, and the blocks of each tree that sessions use or that is small beside the rest, the best first. Each has
    /// its worth.
    pub(crate) fn used(&self, heat: &Heat) -> Vec<(Extent, f32)> {
        let small = self.stacks.values().map(|stack| bytes_of(stack)).sum::<u64>() / SMALL_TREES_IN_ALL;
        let pieces = self.ranked(heat, |tree, bytes| bytes <= small || heat.may_use(tree));
        pieces.into_iter().map(|(worth, extent, _)| (extent, worth)).collect()
    }

    /// Chooses up to `bytes` of pieces, and gives the ranges that hold those which are wanted.
    pub fn plan(&self, heat: &Heat, bytes: u64, is_wanted: impl Fn(Extent) -> bool) -> Plan {
        let (mut pieces, mut room) = (self.ranked(heat, |_, _| true), bytes);
        let takes_all = pieces.iter().map(|it| u64::from(it.1.length)).sum::<u64>() <= WHOLE_BYTES_MAX;
        let worth_min = if heat.is_a_guess() { GUESSED_WORTH_MIN } else { WORTH_MIN };
        let fits = |(worth, extent, _): &&(f32, Extent, u64)| {
            (takes_all || *worth >= worth_min)
                && room.checked_sub(extent.length.into()).map(|left| room = left).is_some()
        };
        let waits = |pieces: &[(f32, Extent, u64)]| {
            let wanted = pieces.iter().filter(|(_, extent, _)| is_wanted(*extent));
            wanted.map(|&(worth, extent, _)| waits_for(worth, extent)).sum::<f32>()
        };
        let chosen = pieces.iter().take_while(fits).count();
        let spares_most = waits(&pieces[..chosen]) > waits(&pieces[chosen..]);
        pieces.truncate(chosen);
        let mut before = 0;
        let span = |(worth, extent, group_bytes): (f32, Extent, u64)| {
            let tier = before / TIER_BYTES;
            before += u64::from(extent.length);
            let waits = worth * group_bytes as f32;
            is_wanted(extent).then(|| Span { pack: extent.object, bytes: extent.range(), waits, tier })
        };
        let mut spans: Vec<_> = pieces.into_iter().filter_map(span).collect();
        spans.sort_unstable_by_key(|span| (span.pack, span.bytes.start));
        Span::join(&mut spans, |a, b| a.tier == b.tier);
        Span::join(&mut spans, |a, b| a.length().min(b.length()) < TIER_SPAN_BYTES_MIN);
        spans.sort_by(|a, b| b.waits.total_cmp(&a.waits));
        spans.truncate(RANGES_MAX);
        spans.sort_by(|a, b| b.worth().total_cmp(&a.worth()));
        let packs: HashMap<_, _> = self.snapshot.outline.packs.iter().map(|pack| (pack.id, pack)).collect();
        let named = |Span { pack: id @ ObjectId { generation, nonce }, bytes, .. }| {
            let length = u32::try_from(packs[&id].length).ok()?;
            Some((HotObject { owner: packs[&id].owner, generation, nonce, length }, bytes))
        };
        let ranges = spans.into_iter().filter_map(named).collect();
        Plan { ranges, spares_most }
    }
}

impl Plan {
    pub(crate) fn ranges(self) -> impl Iterator<Item = (HotObject, Range<u64>)> {
        self.ranges.into_iter()
    }

    /// Names as much of it as a row has room for.
    pub fn write_into(self, hot_set: &mut HotSet) {
        let HotSet { packs, stretches, is_abridged, .. } = hot_set;
        (*packs, *stretches, *is_abridged) = Default::default();
        // Which ranges are left out goes by size, since the others take one request each after the head as before it.
        let mut sizes: Vec<_> = self.ranges.iter().map(|(_, range)| range.end - range.start).collect();
        sizes.sort_unstable_by(|a, b| b.cmp(a));
        let too_small = sizes.get(ROW_STRETCHES_MAX).copied().unwrap_or(0);
        for (pack, range) in self.ranges {
            let number = packs.iter().position(|&other| other == pack).unwrap_or(packs.len());
            if number == ROW_PACKS_MAX || range.end - range.start <= too_small {
                *is_abridged = true;
                continue;
            }
            packs.extend((number == packs.len()).then_some(pack));
            stretches.push(Stretch::around(number as u8, &range));
        }
    }
}

//! Decides how much of each group's stack a checkpoint rewrites, and which packs it empties. No I/O.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewell_layer_format::{Extent, GroupKey, Layer, ObjectId, Pack};

/// The most blocks in a stack while its database is being written, and once it is at rest. Fewer blocks mean
/// fewer requests for a wake, and more bytes rewritten.
pub(crate) const BLOCKS_ACTIVE: usize = 12;
pub(crate) const BLOCKS_AT_REST: usize = 3;
/// The most that a stack may waste once its database is at rest, in percent of its bottom block.
const WASTE_PERCENT_MAX: u64 = 40;
/// Until then it may waste this many times as much.
const BUSY_WASTE_TIMES: u64 = 3;
/// An object is worth this many dead bytes, since it lengthens every head and every copy.
const OBJECT_COST_BYTES: u64 = 64 << 10;
/// Dead bytes up to this much, plus a quarter of the live ones, are left alone.
const SLACK_BYTES: u64 = 1 << 20;
/// A snapshot numbers its packs with 16 bits. The rest of those are for the packs that one checkpoint adds.
const PACKS_MAX: usize = 60_000;
/// A database at rest has few packs with less than this in them. Each takes a warm-up a request, and room in the row.
const SCRAP_BYTES: u64 = 1 << 20;
const SCRAPS_MAX: usize = 5;
/// The most that one checkpoint gathers.
const SCRAPS_AT_ONCE: usize = 16;
/// Each ancestor that a branch borrows from costs it, and its own branches, a pin.
const LENDERS_MAX: usize = 32;

/// What a checkpoint lays over a group.
#[derive(Clone, Copy)]
pub(crate) struct Incoming {
    pub bytes: u64,
    /// How many pages' worth of its contents the larger changes replace, and what those take once compressed.
    pub replaced_pages: f64,
    pub replacing_bytes: u64,
}

fn length(layer: &Layer) -> u64 {
    layer.extent.length.into()
}

/// What a stack stores beyond its pages' first images: its upper blocks, and the images of pages that have left.
fn waste(image: &Layer, deltas: &[Layer], members: usize) -> u64 {
    let departed = u64::from(image.members).saturating_sub(members as u64);
    deltas.iter().map(length).sum::<u64>() + departed * length(image) / u64::from(image.members.max(1))
}

/// Whether a stack must be merged even if nothing is laid over it. It may be left with `most` blocks.
pub(crate) fn is_overgrown(stack: &[Layer], most: usize) -> bool {
    let [image, deltas @ ..] = stack else { return false };
    let members = deltas.last().unwrap_or(image).members.into();
    stack.len() > most
        || most == BLOCKS_AT_REST && waste(image, deltas, members) * 100 > length(image) * WASTE_PERCENT_MAX
}

/// How many blocks at the bottom of a stack stay as they are. The rest are merged with what is incoming. `chance` is
/// drawn from 0 to 1.
pub(crate) fn blocks_kept(
    group: GroupKey,
    stack: &[Layer],
    (Incoming { bytes: incoming, replaced_pages, replacing_bytes }, chance): (Incoming, f64),
    members: usize,
    most: usize,
) -> usize {
    let Some((image, deltas)) = stack.split_first() else { return 0 };
    let waste = waste(image, deltas, members) + incoming;
    // From 25% to 40%, by group: under even traffic they would otherwise all fall due in one checkpoint.
    let percent = WASTE_PERCENT_MAX - 15 + u64::from(group.0.wrapping_mul(0x9e37_79b9) >> 28);
    // Changes that compress far better than what they replace leave dead bytes that no block's length shows, and so no
    // later checkpoint would count. They bring on the rewrite by chance instead, as often as they would if they added up.
    let replaced = replaced_pages * length(image) as f64 / f64::from(image.members.max(1));
    let hides_dead_bytes = replaced > 2.0 * replacing_bytes as f64
        && replaced * 100.0 > chance * (length(image) * percent) as f64;
    // Until its database rests, a group that is changed little at a time may waste more, and fills its stack unmerged.
    // It may have split in two, but have lost no more than that.
    let is_busy = most > BLOCKS_AT_REST
        && (1..length(image) * percent).contains(&(incoming * 100))
        && members * 5 >= usize::from(image.members) * 2;
    let allowed = if is_busy { BUSY_WASTE_TIMES * percent } else { percent };
    if waste * 100 > length(image) * allowed || hides_dead_bytes {
        return 0;
    }
    if is_busy {
        return if stack.len() < most { stack.len() } else { beneath_small_blocks(stack, incoming) };
    }
    let (mut kept, mut merged) = (stack.len(), incoming);
    while kept > 1 && (kept >= most || merged * 2 >= length(&stack[kept - 1])) {
        kept -= 1;
        merged += length(&stack[kept]);
    }
    kept
}

/// How many blocks of a deep stack stay when it is merged: its bottom, and those on that which are large beside all that
/// lies above them. They have been merged before, so a change is as a rule written only twice.
pub(crate) fn beneath_small_blocks(stack: &[Layer], incoming: u64) -> usize {
    let mut above = stack[1..].iter().map(length).sum::<u64>() + incoming;
    let is_large = |layer: &&Layer| {
        above -= length(layer);
        4 * length(layer) > above
    };
    1 + stack[1..].iter().take(BLOCKS_ACTIVE / 2).take_while(is_large).count()
}

/// The emptiest of a database's own packs, as many as must go to bring dead bytes within bounds. If too many would
/// remain, also the smallest of the rest, whoever owns them. A database that comes to rest has its scraps gathered.
pub(crate) fn packs_to_empty(
    packs: &[Pack],
    live: impl Iterator<Item = Extent>,
    incoming: u64,
    is_at_rest: bool,
) -> BTreeSet<ObjectId> {
    let mut live_bytes = BTreeMap::<_, u64>::new();
    live.for_each(|extent| *live_bytes.entry(extent.object).or_default() += u64::from(extent.length));
    let mut own: Vec<_> = packs
        .iter()
        .filter(|pack| pack.owner.is_none())
        .filter_map(|pack| {
            live_bytes.get(&pack.id).map(|&live| (pack.id, live, pack.length - live + OBJECT_COST_BYTES))
        })
        .collect();
    own.sort_by_key(|&(_, live, dead)| live * 1024 / (live + dead));
    let allowed = SLACK_BYTES + (incoming + own.iter().map(|pack| pack.1).sum::<u64>()) / 4;
    let mut dead: u64 = own.iter().map(|pack| pack.2).sum();
    let over = |&(_, _, freed): &(ObjectId, u64, u64)| {
        dead -= freed;
        dead + freed > allowed
    };
    let mut emptied: BTreeSet<_> = own.iter().copied().take_while(over).map(|pack| pack.0).collect();

    own.retain(|(id, live, _)| *live < SCRAP_BYTES && !emptied.contains(id));
    if is_at_rest && own.len() > SCRAPS_MAX {
        own.sort_by_key(|&(_, live, _)| live);
        emptied.extend(own.iter().take(SCRAPS_AT_ONCE).map(|pack| pack.0));
    }

    emptied.extend(loans_to_end(packs, &live_bytes));

    if let Some(excess) = (live_bytes.len() - emptied.len()).checked_sub(PACKS_MAX) {
        let mut rest: Vec<_> = live_bytes.into_iter().filter(|(id, _)| !emptied.contains(id)).collect();
        rest.sort_by_key(|&(_, live)| live);
        emptied.extend(rest[..excess].iter().map(|&(id, _)| id));
    }
    emptied
}

/// The borrowed packs that a branch had better copy what it uses of. A pack may be kept for this branch alone, and
/// emptying one that is three quarters dead costs a third of what the branch has written over it.
fn loans_to_end(packs: &[Pack], live_bytes: &BTreeMap<ObjectId, u64>) -> Vec<ObjectId> {
    let borrowed = packs.iter().filter_map(|pack| Some((pack, pack.owner?, *live_bytes.get(&pack.id)?)));
    let mut lenders = BTreeMap::<_, u64>::new();
    borrowed.clone().for_each(|(_, owner, live)| *lenders.entry(owner).or_default() += live);
    let mut lenders = Vec::from_iter(lenders);
    lenders.sort_by_key(|&(_, live)| Reverse(live));
    let least: BTreeSet<_> = lenders.iter().skip(LENDERS_MAX).map(|&(owner, _)| owner).collect();
    let ended = borrowed.filter(|(pack, owner, live)| 4 * live < pack.length || least.contains(owner));
    ended.map(|(pack, ..)| pack.id).collect()
}

#[cfg(test)]
mod tests {
    use tidewell_core::{DatabaseId, Generation};

    use super::*;

    fn layer(length: u32) -> Layer {
        let object = ObjectId { generation: Generation(1), nonce: 1 };
        Layer { extent: Extent { owner: None, object, offset: 0, length }, members: 9 }
    }

    fn kept(stack: &[Layer], bytes: u64, most: usize) -> usize {
        let incoming = Incoming { bytes, replaced_pages: 0.0, replacing_bytes: 0 };
        blocks_kept(GroupKey(0), stack, (incoming, 0.5), 9, most)
    }

    #[test]
    fn a_busy_group_writes_each_change_at_most_twice_until_it_is_rewritten() {
        let (mut stack, mut written, mut checkpoints) = (vec![layer(100_000)], 0, 0);
        while let blocks @ 1.. = kept(&stack, 1500, BLOCKS_ACTIVE) {
            let bytes = 1500 + stack.drain(blocks..).map(|it| it.extent.length).sum::<u32>();
            stack.push(layer(bytes));
            assert!(stack.len() <= BLOCKS_ACTIVE);
            (written, checkpoints) = (written + bytes, checkpoints + 1);
        }
        assert_eq!(checkpoints, 50);
        assert!(written <= 2 * 1500 * checkpoints, "{written}");
    }

    #[test]
    fn a_busy_group_keeps_the_images_of_the_half_that_has_split_off_until_it_rests() {
        let kept = |bytes, members| {
            let incoming = Incoming { bytes, replaced_pages: 0.0, replacing_bytes: 0 };
            blocks_kept(GroupKey(0), &[layer(1000)], (incoming, 0.5), members, BLOCKS_ACTIVE)
        };
        assert_eq!([kept(10, 4), kept(10, 3), kept(0, 4)], [1, 0, 0]);
        assert!(is_overgrown(&[layer(1000), Layer { members: 4, ..layer(10) }], BLOCKS_AT_REST));
    }

    #[test]
    fn a_stack_is_trimmed_at_rest() {
        let stack = [1000, 110, 110, 110].map(layer);
        assert_eq!([BLOCKS_ACTIVE, BLOCKS_AT_REST].map(|most| kept(&stack[..3], 110, most)), [3, 0]);
        assert_eq!(kept(&[10_000, 110, 110, 110].map(layer), 0, BLOCKS_AT_REST), 1);
        let heavy = [1000, 250, 250].map(layer);
        assert!(is_overgrown(&heavy, BLOCKS_AT_REST) && !is_overgrown(&heavy, BLOCKS_ACTIVE));
        assert!(!is_overgrown(&stack[..3], BLOCKS_AT_REST) && is_overgrown(&stack, BLOCKS_AT_REST));
    }

    #[test]
    fn a_branch_stops_borrowing_sparse_packs_and_from_its_least_lenders() {
        let pack = |nonce: u64| Pack {
            owner: Some(DatabaseId(nonce.into())),
            id: ObjectId { generation: Generation(1), nonce },
            length: 1000,
        };
        let packs: Vec<_> = (0..LENDERS_MAX as u64 + 2).map(pack).collect();
        let ended = |live: &[u64]| {
            let live = packs.iter().zip(live).map(|(pack, live)| (pack.id, *live)).collect();
            Vec::from_iter(loans_to_end(&packs, &live).iter().map(|id| id.nonce))
        };
        assert_eq!(ended(&[249, 250, 1000]), [0]);
        assert_eq!(ended(&Vec::from_iter(500..600)), [0, 1]);
    }

    /// A database that is appended to in many small checkpoints leaves packs with no dead bytes at all.
    #[test]
    fn full_packs_are_emptied_before_a_snapshot_runs_out_of_numbers() {
        for owner in [None, Some(DatabaseId(1))] {
            let pack = |nonce| Pack {
                owner,
                id: ObjectId { generation: Generation(1), nonce },
                length: (300 << 10) + nonce,
            };
            let whole =
                |pack: &Pack| Extent { owner, object: pack.id, offset: 0, length: pack.length as u32 };
            let packs: Vec<_> = (0..u64::from(u16::MAX)).rev().map(pack).collect();
            let emptied = |packs: &[Pack]| packs_to_empty(packs, packs.iter().map(whole), 0, false);

            assert!(emptied(&packs[..1000]).is_empty());
            let at_rest = |count| packs_to_empty(&packs, packs[..count].iter().map(whole), 0, true).len();
            assert_eq!([5, 6, 1000].map(at_rest), if owner.is_none() { [0, 6, 16] } else { [0; 3] });
            let smallest = (0..(packs.len() - PACKS_MAX) as u64).map(|nonce| pack(nonce).id);
            assert!(emptied(&packs).into_iter().eq(smallest));
        }
    }
}

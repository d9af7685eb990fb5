//! Writes a checkpoint's blocks and directory sheets, a few batches of groups at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::PageNo;
use tidewell_layer_format::{
    Block, Crown, Directory, Entry, Error, Extent, GroupKey, Layer, Result, SLOT_BYTES, Sheet, flatten,
    prefix,
};
use tidewell_layer_reader::{CacheKey, blocking, fetch_many, joined};

use super::{Changes, Checkpoint, Contents};
use crate::layout::{Heirs, Traffic};
use crate::merge::{self, Incoming};
use crate::pack::{LARGE_OBJECT_BYTES, Packer};
use crate::room::{BATCHES_AT_ONCE, Room};

/// Of one batch, while it reads the pages that move.
const GROUPS_IN_FLIGHT: usize = 16;
/// A checkpoint smaller than this makes one object. A larger one keeps deltas, which die young, apart from images,
/// and waits for a share of the memory.
const SMALL_BYTES: u64 = 2 << 20;
/// Of the pages that a checkpoint adds to the file, the cache takes only this many bytes at the end. Their compute has them
/// all, and they would push out the groups that it misses.
const CACHED_END_BYTES: usize = 4 << 20;
/// Stacks are merged together once one in this many is full.
const JOBS_A_FULL_STACK: usize = 8;

/// One group's new block.
struct Job {
    group: GroupKey,
    traffic: Traffic,
    members: usize,
    /// The blocks that stay under the new one.
    kept: Vec<Layer>,
    /// The blocks that it replaces and has to read.
    merged: Vec<Layer>,
    incoming_bytes: u64,
}

impl Job {
    fn plan(checkpoint: &Checkpoint, group: GroupKey, traffic: Traffic, mut stack: Vec<Layer>) -> Self {
        let changes = &checkpoint.changes;
        let members = stack.last().map_or(0, |top| usize::from(top.members)) + traffic.arrived.len();
        let members = members.checked_sub(traffic.left.len()).expect("only a group's members leave it");
        let guess = checkpoint.base.size().bytes() / 2;
        let is_stranger = |page: &PageNo| traffic.strangers.binary_search(page).is_ok();
        let bytes = |page: &PageNo| {
            changes.entry_bytes(*page).filter(|_| !is_stranger(page)).unwrap_or(guess) + SLOT_BYTES
        };
        let incoming = || traffic.changed.iter().chain(&traffic.arrived);
        let incoming_bytes = incoming().map(bytes).sum::<usize>() as u64;
        if incoming().filter(|&page| changes.is_image(*page) || is_stranger(page)).count() == members {
            stack.clear();
        }
        let mut laid_over = Incoming { bytes: incoming_bytes, replaced_pages: 0.0, replacing_bytes: 0 };
        for &page in traffic.changed.iter().filter(|_| !stack.is_empty()) {
            let (pages, bytes) = changes.replaces(page, checkpoint.base.size());
            laid_over.replaced_pages += pages;
            laid_over.replacing_bytes += bytes as u64;
        }
        let kept =
            merge::blocks_kept(group, &stack, (laid_over, rand::random()), members, checkpoint.blocks_max);
        let merged = stack.split_off(kept);
        Self { group, traffic, members, kept: stack, merged, incoming_bytes }
    }

    fn merges_a_full_stack(&self) -> bool {
        !self.kept.is_empty() && self.kept.len() + self.merged.len() >= merge::BLOCKS_ACTIVE
    }

    fn bytes(&self) -> u64 {
        self.incoming_bytes + self.merged.iter().map(|layer| u64::from(layer.extent.length)).sum::<u64>()
    }

    /// A group that was cached stays whole in the cache, so that its next read waits for nothing.
    fn replace_in_cache(&self, checkpoint: &Checkpoint, extent: Extent, sealed: Bytes) {
        let base = &checkpoint.base;
        let end = checkpoint.page_count.saturating_sub((CACHED_END_BYTES / base.size().bytes()) as u32);
        let is_wanted = |page: &PageNo| page.0 <= base.snapshot.outline.page_count || page.0 > end;
        let (cache, key) = (base.store.cache(), |layer: &Layer| layer.extent.cache_key(base.database));
        let bottom = self.kept.first().or(self.merged.first()).map(key);
        let has_wanted = || self.traffic.changed.iter().chain(&self.traffic.arrived).any(is_wanted);
        let block = || Block::decode(Extent::inside(&sealed)).expect("it was just encoded");
        if self.kept.iter().chain(&self.merged).any(|it| base.store.knows_slots(base.database, it.extent)) {
            base.store.remember_slots(base.database, extent, &block());
        }
        if bottom.map_or_else(has_wanted, |bottom| cache.has::<Block>(bottom)) {
            cache.insert(extent.cache_key(base.database), Arc::new(block()));
        }
    }

    fn build(&self, checkpoint: &Checkpoint, inputs: &Inputs) -> Result<Vec<u8>> {
        let mut top = Vec::from_iter(self.traffic.left.iter().map(|&page| (page, Entry::GONE)));
        for &page in self.traffic.changed.iter().chain(&self.traffic.arrived) {
            let entry = match inputs.strangers.get(&page) {
                Some(image) => Some(image.clone().pack()),
                None => checkpoint.changes.entry(page)?,
            };
            top.push((page, entry.expect("a page that didn't move has changed")));
        }
        let (mut entries, is_whole) = (BTreeMap::from_iter(top), self.kept.is_empty());
        if is_whole || !self.merged.is_empty() {
            let stored = self.merged.iter().map(|layer| inputs.blocks[&layer.extent].entries().collect());
            let layers: Vec<BTreeMap<_, _>> = stored.chain([entries]).collect();
            entries = flatten(&layers, is_whole, checkpoint.base.size())?;
            // What was stored or has changed has had its chance to be compressed, unless it has been merged.
            for (page, entry) in entries.iter_mut().filter(|(_, entry)| entry.may_shrink()) {
                let is_from = |layer: &BTreeMap<_, Entry>| {
                    layer.get(page).is_some_and(|it| it.bytes.as_ptr() == entry.bytes.as_ptr())
                };
                if !layers.iter().any(is_from) {
                    *entry = entry.clone().pack();
                }
            }
        }
        for (page, entry) in &mut entries {
            if let Some(packed) = checkpoint.changes.packed(*page, entry) {
                *entry = packed.clone();
            }
        }
        if is_whole && entries.len() != self.members {
            return Err(Error::damaged(
                format_args!("group {}", self.group.0),
                "it has gained or lost pages",
            ));
        }
        Ok(Block::encode(&entries))
    }
}

struct Inputs {
    blocks: BTreeMap<Extent, Block>,
    /// The images that had to be made from other groups.
    strangers: BTreeMap<PageNo, Entry>,
}

async fn build_batch(checkpoint: Arc<Checkpoint>, jobs: Vec<Job>) -> Result<Vec<(Job, Vec<u8>)>> {
    let (store, database) = (&checkpoint.base.store, checkpoint.base.database);
    let (mut blocks, mut missing) = (BTreeMap::new(), Vec::new());
    let merged: Vec<_> = jobs.iter().flat_map(|job| &job.merged).map(|layer| layer.extent).collect();
    for extent in &merged {
        match store.cache().get::<Block>(extent.cache_key(database)).map(|block| Block::clone(&block)) {
            Some(block) => drop(blocks.insert(*extent, block)),
            None => missing.push(*extent),
        }
    }
    // One group's strangers mostly come from one other, so reading them in a row would wait for each group in turn.
    let lists = jobs.iter().map(|job| job.traffic.strangers.clone()).filter(|pages| !pages.is_empty());
    let reads = stream::iter(Vec::from_iter(lists)).map(|pages| checkpoint.images(pages));
    let strangers = reads.buffer_unordered(GROUPS_IN_FLIGHT).try_concat();
    let fetch = fetch_many(store, missing, |extent| extent.key(database), Block::decode);
    let (fetched, strangers) = tokio::try_join!(fetch, strangers)?;
    blocks.extend(fetched);
    let inputs = Inputs { blocks, strangers };
    blocking(move || {
        jobs.into_iter().map(|job| job.build(&checkpoint, &inputs).map(|block| (job, block))).collect()
    })
    .await
}

/// The small blocks of a busy tree lie side by side. So once many of its stacks are full, the others merge theirs too:
/// their packs are then read once, and die whole.
fn merge_together(jobs: &mut BTreeMap<GroupKey, Job>) {
    let full = jobs.values().filter(|job| job.merges_a_full_stack()).count();
    if full * JOBS_A_FULL_STACK < jobs.len() {
        return;
    }
    for job in jobs.values_mut().filter(|job| job.merged.is_empty() && job.kept.len() > merge::BLOCKS_AT_REST)
    {
        let kept = merge::beneath_small_blocks(&job.kept, job.incoming_bytes);
        job.merged = job.kept.split_off(kept);
    }
}

/// Plans a job for each group that has traffic, is overgrown, or has a block in a pack that is to be emptied.
/// `contents` is left with the other groups. Also gives the sheets that have to move.
fn plan(
    checkpoint: &Checkpoint,
    mut traffic: BTreeMap<GroupKey, Traffic>,
    contents: &mut Contents,
) -> (BTreeMap<GroupKey, Job>, BTreeSet<u32>) {
    let is_overgrown = |stack: &[Layer]| merge::is_overgrown(stack, checkpoint.blocks_max);
    for (&group, _) in contents.groups.iter().filter(|(_, stack)| is_overgrown(stack)) {
        traffic.entry(group).or_default();
    }
    let mut jobs = BTreeMap::new();
    for (group, traffic) in traffic {
        let job = Job::plan(checkpoint, group, traffic, contents.groups.remove(&group).unwrap_or_default());
        if job.members > 0 {
            jobs.insert(group, job);
        }
    }
    merge_together(&mut jobs);
    let packs = &checkpoint.base.snapshot.outline.packs;
    let layers = contents.groups.values().chain(jobs.values().map(|job| &job.kept)).flatten();
    let live = layers.map(|layer| layer.extent).chain(contents.sheets.values().copied());
    let incoming = jobs.values().map(Job::bytes).sum();
    let is_at_rest = checkpoint.blocks_max == merge::BLOCKS_AT_REST;
    let emptied = merge::packs_to_empty(packs, live, incoming, is_at_rest);
    let must_move = |layer: &Layer| emptied.contains(&layer.extent.object);
    for (group, stack) in contents.groups.extract_if(.., |_, stack| stack.iter().any(must_move)) {
        jobs.insert(group, Job::plan(checkpoint, group, Traffic::default(), stack));
    }
    for job in jobs.values_mut() {
        if let Some(lowest) = job.kept.iter().position(must_move) {
            job.merged.splice(0..0, job.kept.split_off(lowest));
        }
    }
    let sheets = contents.sheets.iter().filter(|(_, extent)| emptied.contains(&extent.object));
    (jobs, sheets.map(|(&number, _)| number).collect())
}

/// `directory` holds the sheets that have changed.
pub(super) async fn rewrite(
    checkpoint: &Arc<Checkpoint>,
    heirs: Heirs,
    traffic: BTreeMap<GroupKey, Traffic>,
    mut directory: Directory,
    crown: &Crown,
) -> Result<Contents> {
    let (store, database) = (&checkpoint.base.store, checkpoint.base.database);
    let planner = checkpoint.clone();
    let (mut contents, (jobs, moving_sheets)) = blocking(move || {
        let base = &planner.base.snapshot;
        let groups = base.groups().into_iter().filter_map(|(group, stack)| Some((heirs.of(group)?, stack)));
        let mut contents =
            Contents { groups: groups.collect(), sheets: base.sheet_extents(), written: BTreeMap::new() };
        let plan = plan(&planner, traffic, &mut contents);
        Ok((contents, plan))
    })
    .await?;
    checkpoint.load_sheets(&mut directory, moving_sheets).await?;

    let total_bytes: u64 = jobs.values().map(Job::bytes).sum();
    let (small, memory) = (total_bytes < SMALL_BYTES, Room::of(store));
    let _memory =
        if small { None } else { Some(store.reserve_work((total_bytes * 2).min(memory.bytes())).await) };
    let bulk = matches!(checkpoint.changes, Changes::Spool(_));
    let packer = |bytes| Packer::new(store, prefix(database), checkpoint.generation, bytes);
    let image_bytes = if bulk && !store.is_rehearsing() { LARGE_OBJECT_BYTES } else { checkpoint.pack_bytes };
    let (mut images, mut deltas) = (packer(image_bytes), packer(checkpoint.pack_bytes));

    let (mut batches, mut room) = (Vec::<Vec<Job>>::new(), 0);
    let mut jobs: Vec<_> = jobs.into_values().collect();
    if !small {
        let order = checkpoint.tree_order(crown).await?;
        jobs.sort_by_key(|job| order.get(&job.group).copied().unwrap_or(usize::MAX));
    }
    for job in jobs {
        if room == 0 {
            batches.push(Vec::new());
            room = memory.batch_bytes();
        }
        room = room.saturating_sub(job.bytes());
        batches.last_mut().expect("there is a batch").push(job);
    }
    // Splits in a random index change sheets all over the file.
    let sheets = tokio::task::spawn_blocking(move || {
        let encode = |(number, sheet): (u32, Arc<Sheet>)| {
            let encoded = (!sheet.is_blank()).then(|| sheet.encode());
            (number, sheet, encoded)
        };
        Ok(BTreeMap::from_iter(directory.sheets).into_iter().map(encode).collect::<Vec<_>>())
    });
    let build = |jobs| tokio::spawn(build_batch(checkpoint.clone(), jobs));
    let mut built = stream::iter(batches).map(build).buffered(BATCHES_AT_ONCE).map(joined).boxed();
    while let Some(batch) = built.try_next().await? {
        for (job, block) in batch {
            let packer = if small || job.kept.is_empty() { &mut images } else { &mut deltas };
            let (extent, block) = packer.append(block).await?;
            if !bulk {
                job.replace_in_cache(checkpoint, extent, block);
            }
            let members = u16::try_from(job.members).expect("a full group takes no more pages");
            contents.groups.insert(job.group, [job.kept, vec![Layer { extent, members }]].concat());
        }
    }
    for (number, sheet, encoded) in joined(sheets.await)? {
        contents.sheets.remove(&number);
        if let Some(encoded) = encoded {
            let (extent, _) = images.append(encoded).await?;
            contents.sheets.insert(number, extent);
            if !bulk {
                store.cache().insert(extent.cache_key(database), sheet);
            }
        }
    }
    let (images, deltas) = tokio::try_join!(images.finish(), deltas.finish())?;
    contents.written = images.into_iter().chain(deltas).collect();
    Ok(contents)
}

//! Chooses the pages that travel with the head.
//!
//! In order of worth: the first tree, which describes the others, with its overflow; each tree's root and right edge,
//! where appends land; the upper interior pages; the start of the file; and wide interior pages.

use std::collections::{BTreeMap, BTreeSet};
use std::future::Future;

use futures::future::try_join_all;
use tidewell_core::{Chain, HeadRef, PageNo, TreeShape};
use tidewell_layer_format::{Entry, Error, Outline, Result, WakeSet};

use crate::layout::DEPTH_MAX;
use crate::layout::chains::is_short;

const BYTES_MAX: usize = 2 << 20;
/// A split at the right edge rebalances this many pages.
const EDGE_LEAVES: usize = 3;
const NARROW_PAGES_MAX: usize = 16;
const READS_AT_ONCE: usize = 16;

struct Gatherer<'a, F> {
    outline: &'a Outline,
    image: F,
    entries: BTreeMap<PageNo, Entry>,
    /// Those that came only as part of a broad level.
    broad: BTreeSet<PageNo>,
    bytes: usize,
}

/// `image` reads a page at the snapshot's position.
pub(crate) async fn gather<F: Future<Output = Result<Entry>>>(
    outline: &Outline,
    image: impl Fn(PageNo) -> F,
) -> Result<WakeSet> {
    let crown = &outline.crown;
    let mut set = Gatherer { outline, image, entries: BTreeMap::new(), broad: BTreeSet::new(), bytes: 0 };
    let mut level = vec![PageNo(1)];
    while !level.is_empty() {
        level.sort_unstable();
        level.dedup();
        level.retain(|page| !set.entries.contains_key(page));
        set.add(level.clone()).await?;
        set.add_chains(&level, |_| true).await?;
        level = level.iter().map(|&page| set.children(page)).collect::<Result<Vec<_>>>()?.concat();
    }
    set.add(set.parse(PageNo(1), TreeShape::free_list)?.into_iter().collect()).await?;
    let is_upper = |page: &PageNo| crown.upper.binary_search(page).is_ok();
    let mut edge = crown.roots.clone();
    for _ in 0..DEPTH_MAX {
        set.add(edge.clone()).await?;
        let (mut next, mut siblings) = (Vec::new(), Vec::new());
        for page in edge {
            let children = set.children(page)?;
            next.extend(children.last());
            if !is_upper(&page) {
                siblings.extend(children.iter().rev().take(EDGE_LEAVES));
            }
        }
        set.add(siblings.clone()).await?;
        set.add_chains(&siblings, |chain| is_short(chain, outline.page_size.bytes())).await?;
        edge = next;
    }
    // A tree's level at a time, the smallest first. Part of a level would cost every wake and help few.
    let mut levels: Vec<_> =
        crown.roots.iter().filter(|root| is_upper(root)).map(|&root| vec![root]).collect();
    let mut unseen: BTreeSet<_> = crown.upper.iter().copied().collect();
    let mut all_fit = true;
    while let Some(smallest) = (0..levels.len()).min_by_key(|&at| levels[at].len()) {
        let mut level = levels.swap_remove(smallest);
        level.retain(|page| unseen.remove(page));
        all_fit &= set.add_whole(&level).await?;
        let children: Result<Vec<_>> = level.iter().map(|&page| set.children(page)).collect();
        let below: Vec<_> = children?.into_iter().flatten().filter(is_upper).collect();
        levels.extend((all_fit && !below.is_empty()).then_some(below));
    }
    let file_start =
        (1..=(HeadRef::FILE_START_BYTES / outline.page_size.bytes()) as u32).map(PageNo).collect();
    set.add(file_start).await?;
    set.add_whole(&unseen.into_iter().filter(|_| all_fit).collect::<Vec<_>>()).await?;
    set.add_whole(&crown.wide).await?;
    let (broad, first) = set.entries.into_iter().partition(|(page, _)| set.broad.contains(page));
    Ok(WakeSet { first, broad })
}

impl<F: Fn(PageNo) -> R, R: Future<Output = Result<Entry>>> Gatherer<'_, F> {
    async fn add(&mut self, mut pages: Vec<PageNo>) -> Result<()> {
        pages.retain(|page| {
            (1..=self.outline.page_count).contains(&page.0) && !self.entries.contains_key(page)
        });
        for batch in pages.chunks(READS_AT_ONCE) {
            if self.bytes >= BYTES_MAX {
                break;
            }
            let reads: Vec<_> = batch.iter().map(|&page| (self.image)(page)).collect();
            for (&page, entry) in batch.iter().zip(try_join_all(reads).await?) {
                let entry = entry.pack().detached();
                self.bytes += entry.bytes.len();
                self.entries.insert(page, entry);
            }
        }
        Ok(())
    }

    /// Adds the pages if a sample says that they will all fit, and gives whether it did.
    async fn add_whole(&mut self, pages: &[PageNo]) -> Result<bool> {
        if pages.len() > NARROW_PAGES_MAX {
            self.broad.extend(pages.iter().filter(|page| !self.entries.contains_key(page)));
        }
        let sample = &pages[..pages.len().min(READS_AT_ONCE)];
        self.add(sample.to_vec()).await?;
        let bytes: usize =
            sample.iter().filter_map(|page| self.entries.get(page)).map(|it| it.bytes.len()).sum();
        let fits = self.bytes + bytes * (pages.len() - sample.len()) / sample.len().max(1) <= BYTES_MAX;
        if fits {
            self.add(pages.to_vec()).await?;
        }
        Ok(fits)
    }

    /// Adds some of the chains of pages that are in the set.
    async fn add_chains(&mut self, owners: &[PageNo], wanted: impl Fn(Chain) -> bool) -> Result<()> {
        let mut pages = Vec::new();
        for &owner in owners {
            let chains = self.parse(owner, |shape, image| shape.chains(owner, image))?;
            pages.extend(chains.into_iter().filter(|&chain| wanted(chain)).map(|chain| chain.first));
        }
        while !pages.is_empty() {
            pages.retain(|page| !self.entries.contains_key(page));
            self.add(pages.clone()).await?;
            let next = |&page| self.parse(page, |shape, image| shape.next_in_chain(page, image)).transpose();
            pages = pages.iter().filter_map(next).collect::<Result<_>>()?;
        }
        Ok(())
    }

    fn children(&self, page: PageNo) -> Result<Vec<PageNo>> {
        Ok(self.parse(page, |shape, image| shape.children(page, image))?.unwrap_or_default())
    }

    /// What a page says, if it is in the set.
    fn parse<T: Default>(&self, page: PageNo, read: impl Fn(&TreeShape, &[u8]) -> T) -> Result<T> {
        let (Some(entry), Some(shape)) = (self.entries.get(&page), &self.outline.shape) else {
            return Ok(T::default());
        };
        Ok(read(shape, &entry.page(self.outline.page_size).map_err(Error::in_page(page))?))
    }
}

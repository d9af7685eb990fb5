//! Reads what [`layout`] needs to know of the changed pages and their neighbours, and no more: most changes are
//! differences, and replaying one may take a request.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewell_core::PageNo;
use tidewell_layer_format::{Byte, Directory, Entry, Error, Kind, Result, Role, Sheet};
use tidewell_layer_reader::blocking;

use super::{Changes, Checkpoint, READS_IN_FLIGHT};
use crate::layout::splits::{Evidence, Splits, numbers_written};
use crate::layout::trees::{self, Changed};
use crate::layout::{Layout, Links};
use crate::merge::BLOCKS_AT_REST;

const NUMBER_BYTES: usize = size_of::<u32>();

/// The links of the changed images, and of the other pages that have been read.
struct Known {
    links: Links,
    read: BTreeSet<PageNo>,
}

/// Chooses pages to read. It may go through every page of the database, so it runs where it can block.
type Choice = fn(&Checkpoint, &Layout, &Links) -> Result<BTreeSet<PageNo>>;

impl Checkpoint {
    pub(super) async fn place(self: Arc<Self>) -> Result<Layout> {
        let this = self.clone();
        let links = blocking(move || {
            let mut links = this.changes.links()?;
            links.tidy(this.page_count);
            Ok(links)
        });
        let known = Known { links: links.await?, read: BTreeSet::new() };
        let (layout, known) = self.clone().place_trees(known).await?;
        let (mut layout, known) = self.read_chains(layout, known).await?;
        blocking(move || {
            layout.place_chains(&self.base.snapshot.table, &known.links);
            Ok(layout)
        })
        .await
    }

    /// With their sheets, and those of their sources and of the pages cut off.
    async fn changed_pages(&self) -> Result<(Vec<PageNo>, Directory)> {
        let old_count = self.base.snapshot.outline.page_count;
        let mut pages = self.changes.pages();
        pages.retain(|page| page.0 <= self.page_count);
        let mut added = (old_count..self.page_count).map(|before| PageNo(before + 1));
        if let Some(page) = added.find(|&page| !self.changes.is_rewritten(page)) {
            return Err(Error::never_written(page));
        }

        let mut directory = Directory { size: self.base.size(), sheets: Default::default() };
        let cut_off = (self.page_count..old_count).map(|before| PageNo(before + 1));
        let sources = self.changes.borrowers().values().flatten();
        self.load_sheets(&mut directory, sheets_of(pages.iter().chain(sources).copied().chain(cut_off)))
            .await?;
        Ok((pages, directory))
    }

    async fn place_trees(self: Arc<Self>, mut known: Known) -> Result<(Layout, Known)> {
        let ((pages, directory), this) = (self.changed_pages().await?, self.clone());
        let (mut directory, mut splits, relinked) = blocking(move || {
            let splits = this.splits(&directory)?;
            let relinked = this.relinked(&directory, &splits)?;
            Ok((directory, splits, relinked))
        })
        .await?;
        let unexplained: Vec<_> = pages.iter().copied().filter(|page| !splits.contains_key(page)).collect();
        self.read(&mut known, relinked).await?;
        if let Some(roots) = &self.roots {
            trees::keep_reachable(&mut known.links.interiors, roots);
        }
        loop {
            let interiors = &known.links.interiors;
            self.load_sheets(&mut directory, sheets_of(interiors.values().flatten().copied())).await?;
            let unread = trees::unread_interiors(&self.base.snapshot, &directory, &unexplained, interiors);
            if !self.read(&mut known, unread).await? {
                break;
            }
        }

        blocking(move || {
            self.keep_unread_interiors(&known.links);
            let is_rewritten = &|page| self.changes.is_rewritten(page);
            splits.retain(|leader, _| !known.read.contains(leader));
            let (pages, links, splits) = (&pages, &known.links, &splits);
            let changed = Changed { page_count: self.page_count, pages, is_rewritten, links, splits };
            Ok((trees::place(&self.base.snapshot, directory, &changed), known))
        })
        .await
    }

    /// A database that comes to rest has every changed interior page read, since its wakes depend on its layout.
    fn splits(&self, before: &Directory) -> Result<Splits> {
        let mut splits = Splits::new();
        let Some(shape) = self.shape.filter(|_| self.blocks_max != BLOCKS_AT_REST) else { return Ok(splits) };
        let (base, is_image) = (&self.base.snapshot, &|page| self.changes.is_image(page));
        let evidence = Evidence { base, shape, before, page_count: self.page_count, is_image };
        for (page, difference) in self.differences() {
            let leaves = evidence.leaves_gained(page, difference).map_err(Error::in_page(page))?;
            splits.extend(leaves.map(|leaves| (page, leaves)));
        }
        Ok(splits)
    }

    /// Those that have come as images, and then those that haven't changed.
    fn keep_unread_interiors(&self, links: &Links) {
        let Changes::Memory(changes) = &self.changes else { return };
        let changed = links.interiors.keys().filter_map(|page| Some((page, changes.get(*page)?)));
        let stands = |page: &PageNo| page.0 <= self.page_count && changes.get(*page).is_none();
        let unchanged = self.interiors.before.iter().filter(|(page, _)| stands(page));
        for (&page, image) in changed.filter(|(_, entry)| entry.kind == Kind::Image).chain(unchanged) {
            self.interiors.keep(page, image);
        }
    }

    /// Reads the owners of the chains that may have to move, and then those chains.
    async fn read_chains(self: &Arc<Self>, mut layout: Layout, mut known: Known) -> Result<(Layout, Known)> {
        let mut pages;
        let owners: [Choice; 3] = [
            |_, layout, links| Ok(layout.moved_owners(links).collect()),
            Self::owners_at_hand,
            Self::likely_owners,
        ];
        for choice in owners {
            (layout, known, pages) = self.choose(layout, known, choice).await?;
            self.read_with_sheets(&mut layout, &mut known, pages).await?;
        }
        let unread: Choice = |_, layout, links| Ok(layout.unread_overflow(links));
        (layout, known, pages) = self.choose(layout, known, unread).await?;
        if pages.is_empty() {
            return Ok((layout, known));
        }
        // A chain in reused pages may be all differences, which can be read together. The rest is read link by link.
        let changed = self.differences().map(|(page, _)| page);
        let changed = changed.filter(|&page| layout.before.role(page) == Role::Overflow).collect();
        self.read_with_sheets(&mut layout, &mut known, changed).await?;
        (layout, known, pages) = self.choose(layout, known, unread).await?;
        let seen = Mutex::default();
        let followed: Vec<_> = pages.into_iter().map(|page| self.follow(page, &known.links, &seen)).collect();
        let next: Vec<_> = stream::iter(followed).buffer_unordered(READS_IN_FLIGHT).try_concat().await?;
        self.extend_sheets(&mut layout, next.iter().map(|link| link.0)).await?;
        known.links.next.extend(next);
        known.links.tidy(self.page_count);
        Ok((layout, known))
    }

    async fn choose(
        self: &Arc<Self>,
        layout: Layout,
        known: Known,
        choice: Choice,
    ) -> Result<(Layout, Known, BTreeSet<PageNo>)> {
        let this = self.clone();
        blocking(move || choice(&this, &layout, &known.links).map(|pages| (layout, known, pages))).await
    }

    /// The links of a chain from this page on, but for those that are known, and up to one that has been seen.
    async fn follow(
        &self,
        mut page: PageNo,
        known: &Links,
        seen: &Mutex<BTreeSet<PageNo>>,
    ) -> Result<Vec<(PageNo, PageNo)>> {
        let mut links = Vec::new();
        while (1..=self.page_count).contains(&page.0) && seen.lock().insert(page) {
            tokio::task::consume_budget().await;
            if let Some(next) = known.next_of(page) {
                page = next;
                continue;
            }
            let image = self.image(page).await?.page(self.base.size()).map_err(Error::in_page(page))?;
            let Some(next) = self.shape.and_then(|shape| shape.next_in_chain(page, &image)) else { break };
            links.push((std::mem::replace(&mut page, next), next));
        }
        Ok(links)
    }

    fn differences(&self) -> impl Iterator<Item = (PageNo, &Entry)> {
        let entries = match &self.changes {
            Changes::Memory(folded) => Some(&folded.entries),
            Changes::Spool(_) => None,
        };
        let entries = entries.into_iter().flatten().map(|(page, entry)| (*page, entry));
        entries.filter(|(page, entry)| entry.kind != Kind::Image && page.0 <= self.page_count)
    }

    /// The differences that may give a page other links. Most are of leaves that have none, before or after.
    fn relinked(&self, directory: &Directory, splits: &Splits) -> Result<BTreeSet<PageNo>> {
        let mut pages = BTreeSet::new();
        let Some(shape) = self.shape else { return Ok(pages) };
        let is_interior = |page| trees::is_interior(&self.base.snapshot.outline.crown, directory, page);
        // A leader whose group has only its children has no chain to pass on with a key.
        let is_bare = |&page: &PageNo| {
            !is_interior(page) && directory.role(page) == Role::Plain || splits.contains_key(&page)
        };
        for (page, entry) in self.differences().filter(|(page, _)| !splits.contains_key(page)) {
            let (kind, size) = (shape.kind_offset(page), self.base.size());
            let is_bare_leaf = |sources: &[PageNo]| {
                let is_leaf = match entry.byte_at(page, kind, size).map_err(Error::in_page(page))? {
                    Byte::Known(kind) => shape.is_leaf(kind),
                    Byte::Copied(source, offset) => {
                        offset == shape.kind_offset(source) && !is_interior(source)
                    }
                };
                Ok::<_, Error>(is_leaf && sources.iter().chain([&page]).all(is_bare))
            };
            let is_relinked = match self.changes.borrowers().get(&page) {
                Some(sources) => !is_bare_leaf(sources)?,
                None => {
                    let length = if directory.role(page) == Role::Overflow { NUMBER_BYTES } else { 1 };
                    is_interior(page)
                        || entry.touches(page, kind..kind + length, size).map_err(Error::in_page(page))?
                            && (self.blocks_max == BLOCKS_AT_REST || !is_bare_leaf(&[])?)
                }
            };
            pages.extend(is_relinked.then_some(page));
        }
        Ok(pages)
    }

    /// If a chain lacks an owner, the differences of the wake set's pages. Appends land there, and it takes no request.
    fn owners_at_hand(&self, layout: &Layout, links: &Links) -> Result<BTreeSet<PageNo>> {
        let changed = self.differences().map(|(page, _)| page);
        let at_hand: BTreeSet<_> =
            changed.filter(|&page| self.base.snapshot.wake_set.get(page).is_some()).collect();
        Ok(if at_hand.is_empty() || layout.unowned(links).is_empty() { BTreeSet::new() } else { at_hand })
    }

    /// The differences that write the number of an unowned chain. A number that replaces another may be written
    /// only in part, so if any such chain starts in a reused page, also those of leaves that have chains.
    fn likely_owners(&self, layout: &Layout, links: &Links) -> Result<BTreeSet<PageNo>> {
        let (mut pages, unowned) = (BTreeSet::new(), layout.unowned(links));
        let Some((lowest, highest)) = unowned.first().zip(unowned.last()) else { return Ok(pages) };
        let is_reuse = lowest.0 <= self.base.snapshot.outline.page_count;
        for (page, entry) in self.differences() {
            let steps = entry.plain(self.base.size()).map_err(Error::in_page(page))?;
            let is_unowned = |number| (lowest..=highest).contains(&&number) && unowned.contains(&number);
            if is_reuse && layout.before.role(page) == Role::Owner
                || numbers_written(&steps, page, self.base.size().bytes()).any(is_unowned)
            {
                pages.insert(page);
            }
        }
        Ok(pages)
    }

    /// Adds these pages' links, and gives whether any was still unread.
    async fn read(&self, known: &mut Known, mut pages: BTreeSet<PageNo>) -> Result<bool> {
        pages.retain(|&page| !self.changes.is_image(page) && known.read.insert(page));
        let Some(shape) = self.shape.filter(|_| !pages.is_empty()) else { return Ok(false) };
        let reads =
            stream::iter(pages).map(|page| async move { Ok::<_, Error>((page, self.image(page).await?)) });
        let mut images = reads.buffer_unordered(READS_IN_FLIGHT).boxed();
        while let Some((page, image)) = images.try_next().await? {
            known.links.note(&shape, page, &image.page(self.base.size()).map_err(Error::in_page(page))?);
            if known.links.interiors.contains_key(&page) {
                self.interiors.keep(page, &image);
            }
            tokio::task::consume_budget().await;
        }
        known.links.tidy(self.page_count);
        Ok(true)
    }

    /// Any page may turn out to own chains, and placing one takes the sheet of its first page.
    async fn read_with_sheets(
        &self,
        layout: &mut Layout,
        known: &mut Known,
        pages: BTreeSet<PageNo>,
    ) -> Result<()> {
        self.read(known, pages).await?;
        self.extend_sheets(layout, known.links.chains.iter().map(|(_, chain)| chain.first)).await
    }

    async fn extend_sheets(&self, layout: &mut Layout, pages: impl Iterator<Item = PageNo>) -> Result<()> {
        self.load_sheets(&mut layout.before, sheets_of(pages)).await?;
        for (&number, sheet) in &layout.before.sheets {
            layout.after.sheets.entry(number).or_insert_with(|| sheet.clone());
        }
        Ok(())
    }
}

fn sheets_of(pages: impl Iterator<Item = PageNo>) -> BTreeSet<u32> {
    let mut numbers = BTreeSet::new();
    numbers.extend(pages.map(Sheet::number));
    numbers
}

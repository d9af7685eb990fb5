//! The pages that an open transaction has written, and the commit that they become.
//!
//! A small transaction keeps them in a map. A large one moves to a sparse file with each page at its own offset, so
//! that its index is one bit a page.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::{io, iter};

use bytes::Bytes;
use tidewell_budget::spill::SpillFile;
use tidewell_budget::{Budget, Reservation};
use tidewell_core::{PageNo, Position, Touched};

use super::spare_pages::copy_page;
use crate::storage::{Paths, Snapshot};

/// A megabyte of small rows changes 20 MB of pages in indexes of random keys, and only pages in memory are logged as
/// differences.
const FILES_WORTH_IN_MEMORY: usize = 8;

pub struct WriteBuffer {
    page_bytes: usize,
    /// The database's size as the transaction sees it.
    pub page_count: u32,
    /// The snapshot's pages up to here still exist. One above it that wasn't written is zeros.
    pub kept_count: u32,
    /// Present if they are wanted, and lead to every change so far.
    pub paths: Option<Box<Paths>>,
    memory: BTreeMap<u32, Bytes>,
    reservation: Reservation,
    disk: Option<Spilled>,
}

/// Pages on disk, each at its own offset.
pub struct Spilled {
    file: SpillFile,
    present: Vec<u64>,
    pub count: u64,
}

impl Spilled {
    pub fn new(budget: &Arc<Budget>) -> io::Result<Self> {
        Ok(Self { file: SpillFile::new(budget)?, present: Vec::new(), count: 0 })
    }

    pub fn read(&self, page: u32, image: &mut [u8]) -> io::Result<()> {
        self.file.read(u64::from(page) * image.len() as u64, image)
    }

    pub fn has(&self, page: u32) -> bool {
        self.present.get(page as usize / 64).is_some_and(|word| word >> (page % 64) & 1 == 1)
    }

    pub fn insert(&mut self, page: u32, image: &[u8]) -> io::Result<()> {
        let count = self.count + u64::from(!self.has(page));
        self.file.write(u64::from(page) * image.len() as u64, image, count * image.len() as u64)?;
        self.present.resize(self.present.len().max(page as usize / 64 + 1), 0);
        self.present[page as usize / 64] |= 1 << (page % 64);
        self.count = count;
        Ok(())
    }

    fn remove(&mut self, page: u32) {
        if self.has(page) {
            self.present[page as usize / 64] &= !(1 << (page % 64));
            self.count -= 1;
        }
    }
}

impl WriteBuffer {
    pub fn new(page_bytes: usize, page_count: u32, budget: Arc<Budget>) -> Self {
        Self {
            page_bytes,
            page_count,
            kept_count: page_count,
            paths: None,
            memory: BTreeMap::new(),
            reservation: Reservation::new(budget),
            disk: None,
        }
    }

    /// `None` if the snapshot's image still holds.
    pub fn get(&self, page: u32) -> io::Result<Option<Bytes>> {
        if let Some(image) = self.memory.get(&page) {
            return Ok(Some(image.clone()));
        }
        let spilled = self.disk.as_ref().filter(|disk| disk.has(page));
        if spilled.is_none() && page <= self.kept_count {
            return Ok(None);
        }
        let mut image = vec![0; self.page_bytes];
        if let Some(disk) = spilled {
            disk.read(page, &mut image)?;
        }
        Ok(Some(image.into()))
    }

    pub fn insert(&mut self, page: u32, image: &[u8]) -> io::Result<()> {
        let held_bytes = self.memory.len() * self.page_bytes;
        if held_bytes > self.reservation.budget.config.spill_from_bytes * FILES_WORTH_IN_MEMORY
            || !self.reservation.resize(held_bytes)
        {
            let mut disk = Spilled::new(&self.reservation.budget)?;
            self.memory.iter().try_for_each(|(page, image)| disk.insert(*page, image))?;
            (self.disk, self.memory) = (Some(disk), BTreeMap::new());
        }
        match &mut self.disk {
            Some(disk) => disk.insert(page, image)?,
            None => _ = self.memory.insert(page, copy_page(image)),
        }
        self.page_count = self.page_count.max(page);
        self.touch(Touched::NO_TREE, &[page]);
        Ok(())
    }

    #[inline]
    pub fn touch(&mut self, root: u32, path: &[u32]) {
        self.paths.take_if(|paths| !paths.add(root, path));
    }

    pub fn remove(&mut self, page: u32) {
        self.memory.remove(&page);
        if let Some(disk) = &mut self.disk {
            disk.remove(page);
        }
    }

    pub fn truncate(&mut self, page_count: u32) {
        (page_count + 1..=self.page_count).for_each(|page| self.remove(page));
        self.page_count = page_count;
        self.kept_count = self.kept_count.min(page_count);
    }

    /// `None` if the cached pages show that the transaction changed nothing.
    pub fn into_commit(mut self, base: &dyn Snapshot) -> Option<Commit> {
        let mut olds = VecDeque::new();
        self.memory.retain(|&page, new| {
            match (page <= self.kept_count).then(|| base.cached(PageNo(page))).flatten() {
                Some(old) if old == *new => false,
                old => {
                    olds.extend(old.map(|old| (page, old)));
                    true
                }
            }
        });
        let rewritten = match &self.disk {
            Some(disk) => (1..=self.kept_count).filter(|&page| disk.has(page)).count(),
            None => self.memory.range(..=self.kept_count).count(),
        };
        let pages_left = rewritten as u64 + u64::from(self.page_count - self.kept_count);
        let (page_count, base_count) = (self.page_count, base.page_count());
        let (base, pages) = (base.position(), pages_left);
        let commit =
            Commit { base, page_count, only_removes: false, buffer: self, olds, last: 0, pages, pages_left };
        (pages_left > 0 || page_count != base_count).then_some(commit)
    }

    fn next_changed(&self, after: u32) -> u32 {
        let first_added = after.max(self.kept_count) + 1;
        let rewritten = match &self.disk {
            Some(disk) => (after + 1..first_added).find(|&page| disk.has(page)),
            None => self.memory.range(after + 1..first_added).next().map(|(page, _)| *page),
        };
        rewritten.unwrap_or(first_added)
    }
}

/// One transaction's pages, with an image of every page that it adds. It is an iterator over them, in ascending
/// order, that reads a large transaction back from disk and may be moved to another thread.
pub struct Commit {
    /// The position that the transaction started from.
    pub base: Position,
    pub page_count: u32,
    /// Its statements only delete, drop or compact. It may add pages even so, as a full-text index does to note a deletion.
    pub only_removes: bool,
    buffer: WriteBuffer,
    /// Ascending.
    olds: VecDeque<(u32, Bytes)>,
    last: u32,
    pages: u64,
    pages_left: u64,
}

pub struct ChangedPage {
    pub page: PageNo,
    /// The image at `base`, if that was cached and the transaction is small.
    pub old: Option<Bytes>,
    pub new: Bytes,
}

impl Commit {
    /// Absent unless the host [wants them](super::Storage::wants_paths), and for a `VACUUM` or a huge transaction.
    pub fn paths(&mut self) -> Option<Box<Paths>> {
        self.buffer.paths.take()
    }

    /// The pages to compare with their old images, in order, unless the commit is known to change something.
    pub fn unproven(&self, base_count: u32) -> Option<impl Iterator<Item = io::Result<(u32, Bytes)>>> {
        let with_image = |page| Ok((page, self.buffer.get(page)?.expect("the page was written or added")));
        (self.olds.is_empty() && self.page_count == base_count).then(|| self.numbers().map(with_image))
    }

    /// The pages that it changes or adds, in order.
    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        iter::successors(Some(0), |&page| Some(self.buffer.next_changed(page)))
            .skip(1)
            .take(self.pages as usize)
    }

    /// Whether it has an image of every page, and so needs nothing of its base.
    pub fn is_whole(&self) -> bool {
        self.buffer.kept_count == 0
    }

    /// The size of the pages that are left.
    pub fn bytes(&self) -> u64 {
        self.pages_left * self.buffer.page_bytes as u64
    }

    /// Starts again from the first page. Old images are given only once.
    pub fn rewind(&mut self) {
        (self.olds, self.last, self.pages_left) = (VecDeque::new(), 0, self.pages);
    }
}

impl Iterator for Commit {
    type Item = io::Result<ChangedPage>;

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.pages_left as usize, Some(self.pages_left as usize))
    }

    fn next(&mut self) -> Option<Self::Item> {
        self.pages_left = self.pages_left.checked_sub(1)?;
        let page = self.buffer.next_changed(self.last);
        self.last = page;
        Some(self.buffer.get(page).map(|new| ChangedPage {
            page: PageNo(page),
            old: self.olds.pop_front_if(|(of, _)| *of == page).map(|(_, old)| old),
            new: new.expect("the page was written or added"),
        }))
    }
}

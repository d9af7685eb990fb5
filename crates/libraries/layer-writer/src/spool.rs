//! A scratch file of compressed pages, written and read in any order.
//!
//! Tree order needs random access to pages that arrive as a stream, and a reader wants file order from pages that
//! arrive in tree order. A spool stands between. It holds each page as a block will, so nothing is compressed twice.
//!
//! ```text
//! each page: | tag: u8 | checksum: u32 | bytes |
//! ```

use std::collections::BTreeSet;
use std::path::Path;

use bytes::Bytes;
use parking_lot::RwLock;
use tidewell_core::{PageNo, PageSize, TreeShape};
use tidewell_layer_format::{Entry, Error, Result, word};

use crate::layout::Links;
use crate::scratch::Scratch;

const HEADER_BYTES: usize = 5;
const LENGTH_BITS: u32 = 17;
const SPARE_NAMES: usize = 8 << 20;

/// Its calls block, and several threads may make them at once. The file has no name, so it goes with the process.
pub struct Spool {
    file: Scratch,
    size: PageSize,
    shape: Option<TreeShape>,
    index: RwLock<Index>,
}

#[derive(Default)]
struct Index {
    /// By page number: the offset above the length, or zero.
    places: Vec<u64>,
    links: Links,
    /// How many pages those name. In real trees a page is named once, so far more than the pages means a bad file.
    named: usize,
    /// The pages that have been written again, whose links are out of date.
    rewritten: BTreeSet<PageNo>,
}

impl Spool {
    /// With no shape, a database made from the spool is laid out in page-number order.
    pub fn new(folder: impl AsRef<Path>, size: PageSize, shape: Option<TreeShape>) -> Self {
        Self { file: Scratch::new(folder.as_ref()), size, shape, index: RwLock::default() }
    }

    pub fn page_size(&self) -> PageSize {
        self.size
    }

    /// The highest page written.
    pub fn page_count(&self) -> u32 {
        self.index.read().places.len().saturating_sub(1) as u32
    }

    /// Writes one or more consecutive pages, in place of any written before.
    pub fn write(&self, first: PageNo, pages: &[u8]) -> Result<()> {
        assert!(first.0 > 0 && pages.len().is_multiple_of(self.size.bytes()), "whole pages, numbered from 1");
        let entry = |page| Entry::image(Bytes::copy_from_slice(page));
        self.write_entries((first.0..).map(PageNo).zip(pages.chunks(self.size.bytes()).map(entry)))
    }

    pub(crate) fn write_entries(&self, images: impl Iterator<Item = (PageNo, Entry)>) -> Result<()> {
        let (mut pages, mut pieces) = (Vec::new(), Vec::new());
        let mut links = Links::default();
        for (page, entry) in images {
            if let Some(shape) = &self.shape {
                links.note(shape, page, &entry.page(self.size).map_err(Error::in_page(page))?);
            }
            let entry = entry.pack();
            pages.push(page);
            pieces.push([&[entry.tag()][..], &entry.checksum.to_le_bytes(), &entry.bytes].concat());
        }
        let offsets = self.file.append(&pieces)?;
        let mut index = self.index.write();
        for ((page, piece), offset) in pages.into_iter().zip(pieces).zip(offsets) {
            if index.places.len() <= page.0 as usize {
                index.places.resize(page.0 as usize + 1, 0);
            }
            let place = offset << LENGTH_BITS | piece.len() as u64;
            if std::mem::replace(&mut index.places[page.0 as usize], place) != 0 {
                index.rewritten.insert(page);
            }
        }
        index.named += links.named();
        if index.named <= index.places.len() * 2 + SPARE_NAMES {
            index.links.extend(links);
        }
        Ok(())
    }

    /// Forgets the pages above `page_count`.
    pub fn truncate(&self, page_count: u32) {
        let index = &mut *self.index.write();
        let cut_off = (page_count as usize + 1..index.places.len()).filter(|&page| index.places[page] != 0);
        index.rewritten.extend(cut_off.map(|page| PageNo(page as u32)));
        index.places.truncate(page_count as usize + 1);
    }

    pub fn read(&self, page: PageNo) -> Result<Option<Bytes>> {
        self.entry(page)?.map(|entry| entry.page(self.size).map_err(Error::in_page(page))).transpose()
    }

    fn place(&self, page: PageNo) -> Option<(u64, usize)> {
        let place = *self.index.read().places.get(page.0 as usize).filter(|&&place| place != 0)?;
        Some((place >> LENGTH_BITS, (place % (1 << LENGTH_BITS)) as usize))
    }

    pub(crate) fn entry(&self, page: PageNo) -> Result<Option<Entry>> {
        let Some((offset, length)) = self.place(page) else { return Ok(None) };
        let bytes = self.file.read(offset, length)?;
        let (tag, checksum) = (bytes[0], word(&bytes, 1));
        let entry = Entry::tagged(tag, checksum, Bytes::from(bytes).slice(HEADER_BYTES..));
        entry.map(Some).map_err(Error::in_page(page))
    }

    pub(crate) fn entry_bytes(&self, page: PageNo) -> Option<usize> {
        self.place(page).map(|(_, length)| length - HEADER_BYTES)
    }

    pub(crate) fn pages(&self) -> Vec<PageNo> {
        let index = self.index.read();
        (0..).map(PageNo).zip(&index.places).filter(|&(_, &place)| place != 0).map(|(page, _)| page).collect()
    }

    pub(crate) fn shape(&self) -> Option<TreeShape> {
        self.shape
    }

    pub(crate) fn take_links(&self) -> Result<Links> {
        let (mut links, rewritten) = {
            let index = &mut *self.index.write();
            (std::mem::take(&mut index.links), std::mem::take(&mut index.rewritten))
        };
        links.retain(|page| !rewritten.contains(&page));
        for page in rewritten {
            if let Some((shape, image)) = self.shape.zip(self.read(page)?) {
                links.note(&shape, page, &image);
            }
        }
        Ok(links)
    }
}

//! Reads an index's leaf cell by cell, and makes up a tree's page. Anything out of bounds gives `None`.
//!
//! ```text
//! | kind: u8 | .. | cells: u16 at 3 | content start: u16 at 5 | .. | pointers: u16.. at 8 |
//! ```

use crate::interior::INDEX_LEAF;
use crate::words::u16_at;

const COUNT: usize = 3;
const CONTENT: usize = 5;
const POINTERS: usize = 8;

pub struct IndexLeaf<'a> {
    bytes: &'a [u8],
    pointers: &'a [[u8; 2]],
}

impl<'a> IndexLeaf<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Option<Self> {
        let pointers = bytes.get(POINTERS..POINTERS + 2 * u16_at(bytes, COUNT)?)?.as_chunks().0;
        (bytes[0] == INDEX_LEAF).then_some(Self { bytes, pointers })
    }

    #[inline(always)]
    pub fn cell_count(&self) -> usize {
        self.pointers.len()
    }

    /// The page from this cell on.
    #[inline(always)]
    pub fn cell(&self, index: usize) -> Option<&'a [u8]> {
        self.bytes.get(usize::from(u16::from_be_bytes(*self.pointers.get(index)?))..)
    }

    /// The gap between its pointers and its cells.
    pub fn free_bytes(&self) -> usize {
        u16_at(self.bytes, CONTENT).unwrap_or(0).saturating_sub(POINTERS + 2 * self.cell_count())
    }
}

/// A tree's page with these cells, which must fit in half of it. That keeps them clear of any reserved bytes at its end.
pub fn build_tree_page(
    page_bytes: usize,
    kind: u8,
    cells: impl IntoIterator<Item = impl AsRef<[u8]>>,
    last_child: Option<u32>,
) -> Vec<u8> {
    let mut page = vec![0; page_bytes];
    page[0] = kind;
    let mut pointer = POINTERS;
    if let Some(child) = last_child {
        page[POINTERS..][..4].copy_from_slice(&child.to_be_bytes());
        pointer += 4;
    }
    let (mut start, mut count) = (page_bytes / 2 + 16, 0u16);
    for cell in cells {
        start -= cell.as_ref().len();
        page[start..][..cell.as_ref().len()].copy_from_slice(cell.as_ref());
        page[pointer..][..2].copy_from_slice(&(start as u16).to_be_bytes());
        (pointer, count) = (pointer + 2, count + 1);
    }
    page[COUNT..][..2].copy_from_slice(&count.to_be_bytes());
    page[CONTENT..][..2].copy_from_slice(&(start as u16).to_be_bytes());
    page
}

#[test]
fn a_leaf_that_was_built_reads_back_and_a_false_count_is_refused() {
    let mut page = build_tree_page(512, INDEX_LEAF, [&b"first"[..], b"second"], None);
    let leaf = IndexLeaf::new(&page).unwrap();
    assert!(leaf.cell(0).unwrap().starts_with(b"first") && leaf.cell(1).unwrap().starts_with(b"second"));
    assert_eq!((leaf.cell(2), leaf.free_bytes()), (None, 272 - 11 - 12));
    page[COUNT] = 1;
    assert!(IndexLeaf::new(&page).is_none());
}

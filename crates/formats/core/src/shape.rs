//! How an engine's pages name other pages, as data.
//!
//! Page servers use this to store an interior page beside its leaves, and a leaf beside its overflow, without knowing
//! the engine. It steers layout only: a wrong shape, or a page that merely looks like part of a tree, costs speed and
//! never a wrong answer.

use serde::{Deserialize, Serialize};

use crate::PageNo;

/// Slotted pages. Offsets count from a page's header, whose first byte is its kind, and integers are big-endian.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeShape {
    /// Where the header starts on page 1. On every other page it starts at 0.
    pub first_page_header_offset: u16,
    /// The kinds of page that have children.
    pub interior_kinds: [u8; 2],
    /// A `u16` count of cells.
    pub count_offset: u16,
    /// The `u32` number of the child after the last cell.
    pub last_child_offset: u16,
    /// An array of `u16` offsets in the page, one for each cell. A cell starts with its child's `u32` number.
    pub pointers_offset: u16,
    pub overflow: Option<OverflowShape>,
}

/// How a long payload goes on in a *chain* of overflow pages, each of which starts with the next one's `u32` number.
///
/// The cell keeps as much as leaves the chain's last page full, if that is within its `local_max`, and otherwise
/// `local_min`. The number of the chain's first page follows that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OverflowShape {
    pub cells: [CellShape; 3],
    pub local_min: PageShare,
    /// Unused at the end of every page.
    pub reserved_bytes: u8,
    /// Where page 1, from its very start, has the `u32` number of the page that lists the free ones.
    pub free_list_offset: u16,
}

/// The cells of one kind of page. A varint is big-endian, with seven bits to a byte and eight in its ninth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellShape {
    pub kind: u8,
    pub pointers_offset: u16,
    /// Where the payload's length is, as a varint.
    pub length_offset: u8,
    /// How many more varints come before the payload.
    pub varints: u8,
    pub local_max: PageShare,
}

/// `(usable bytes - less) * per_255 / 255 - minus`
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageShare {
    pub less: u8,
    pub per_255: u8,
    pub minus: u8,
}

impl PageShare {
    fn of(self, usable: usize) -> usize {
        (usable.saturating_sub(self.less.into()) * usize::from(self.per_255) / 255)
            .saturating_sub(self.minus.into())
    }
}

/// A cell's overflow pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Chain {
    pub first: PageNo,
    pub pages: u32,
}

impl TreeShape {
    /// SQLite's b-trees, for the roles that don't know SQLite.
    pub const SQLITE: Self = {
        let index_max = PageShare { less: 12, per_255: 64, minus: 23 };
        let table_max = PageShare { less: 35, per_255: 255, minus: 0 };
        let overflow = OverflowShape {
            cells: [
                CellShape {
                    kind: 13,
                    pointers_offset: 8,
                    length_offset: 0,
                    varints: 1,
                    local_max: table_max,
                },
                CellShape {
                    kind: 10,
                    pointers_offset: 8,
                    length_offset: 0,
                    varints: 0,
                    local_max: index_max,
                },
                CellShape {
                    kind: 2,
                    pointers_offset: 12,
                    length_offset: 4,
                    varints: 0,
                    local_max: index_max,
                },
            ],
            local_min: PageShare { less: 12, per_255: 32, minus: 23 },
            reserved_bytes: 0,
            free_list_offset: 32,
        };
        Self {
            first_page_header_offset: 100,
            interior_kinds: [2, 5],
            count_offset: 3,
            last_child_offset: 8,
            pointers_offset: 12,
            overflow: Some(overflow),
        }
    };

    /// The same shape, for a file that leaves this much of each page unused.
    #[must_use]
    pub fn reserving(self, reserved_bytes: u8) -> Self {
        Self { overflow: self.overflow.map(|shape| OverflowShape { reserved_bytes, ..shape }), ..self }
    }

    /// Where a page's kind is.
    pub fn kind_offset(&self, page: PageNo) -> usize {
        if page == PageNo(1) { self.first_page_header_offset.into() } else { 0 }
    }

    pub fn is_leaf(&self, kind: u8) -> bool {
        let has_cells = |shape: OverflowShape| shape.cells.iter().any(|cell| cell.kind == kind);
        !self.interior_kinds.contains(&kind) && self.overflow.is_none_or(has_cells)
    }

    /// Where each cell starts.
    fn cells(&self, page: PageNo, bytes: &[u8], pointers_offset: u16) -> impl Iterator<Item = Option<usize>> {
        let header = self.kind_offset(page);
        let short = |at: usize| Some(usize::from(u16::from_be_bytes(*bytes.get(at..)?.first_chunk()?)));
        let count = short(header + usize::from(self.count_offset)).unwrap_or(0);
        (0..count).map(move |cell| short(header + usize::from(pointers_offset) + 2 * cell))
    }

    /// An interior page's children in key order, or `None` for any other page.
    pub fn children(&self, page: PageNo, bytes: &[u8]) -> Option<Vec<PageNo>> {
        let header = self.kind_offset(page);
        if !self.interior_kinds.contains(bytes.get(header)?) {
            return None;
        }
        self.cells(page, bytes, self.pointers_offset)
            .chain([Some(header + usize::from(self.last_child_offset))])
            .map(|at| number_at(bytes, at?))
            .collect()
    }

    /// Whether an interior page is of the second kind, whose trees are keyed by numbers that are mostly given out in order.
    pub fn is_keyed_by_number(&self, page: PageNo, bytes: &[u8]) -> bool {
        bytes.get(self.kind_offset(page)) == Some(&self.interior_kinds[1])
    }

    /// The chains that a page's cells go on in, in key order.
    pub fn chains(&self, page: PageNo, bytes: &[u8]) -> Vec<Chain> {
        let kind = bytes.get(self.kind_offset(page));
        let Some(shape) = &self.overflow else { return Vec::new() };
        let Some(cell) = shape.cells.iter().find(|cell| Some(&cell.kind) == kind) else { return Vec::new() };
        let usable = bytes.len().saturating_sub(shape.reserved_bytes.into());
        let (local_min, local_max) = (shape.local_min.of(usable), cell.local_max.of(usable));
        let chain = |start: usize| {
            let mut rest = bytes.get(start + usize::from(cell.length_offset)..)?;
            let payload = usize::try_from(take_varint(&mut rest)?).ok().filter(|&it| it > local_max)?;
            (0..cell.varints).try_for_each(|_| take_varint(&mut rest).map(drop))?;
            let page_bytes = usable.checked_sub(size_of::<u32>())?;
            let local = local_min + payload.checked_sub(local_min)?.checked_rem(page_bytes)?;
            let local = if local <= local_max { local } else { local_min };
            let pages = u32::try_from((payload - local).div_ceil(page_bytes)).ok()?;
            Some(Chain { first: number_at(rest, local)?, pages })
        };
        let starts = self.cells(page, bytes, cell.pointers_offset).map_while(|start| start);
        starts.filter_map(chain).take(usable / local_min.max(1)).collect()
    }

    /// The page after this one in its chain, which is page 0 at the end. `None` for a page of a tree.
    pub fn next_in_chain(&self, page: PageNo, bytes: &[u8]) -> Option<PageNo> {
        let kind = bytes.get(self.kind_offset(page))?;
        let is_in_tree = self.interior_kinds.contains(kind)
            || self.overflow.as_ref()?.cells.iter().any(|cell| cell.kind == *kind);
        number_at(bytes, 0).filter(|_| !is_in_tree)
    }

    /// The page that the next allocation reads, which is page 0 if none is free.
    pub fn free_list(&self, first_page: &[u8]) -> Option<PageNo> {
        number_at(first_page, self.overflow?.free_list_offset.into())
    }
}

fn number_at(bytes: &[u8], at: usize) -> Option<PageNo> {
    Some(PageNo(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?)))
}

fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*bytes.split_off_first()?))
}

//! One page of a b-tree, and the records in its cells.

use crate::parsed_header::HEADER_BYTES;
use crate::record::fields;
use crate::varint::take_varint;
use crate::words::{u16_at, u32_at};

const PAYLOAD_BYTES_MAX: u64 = i32::MAX as u64;

pub struct TreePage<'a> {
    /// Keyed by rowid. Indexes and `WITHOUT ROWID` tables are not.
    pub by_rowid: bool,
    pub cells: Vec<Cell<'a>>,
    /// Absent in a leaf.
    pub last_child: Option<u32>,
    /// Where the cells' offsets end.
    header_end: usize,
    /// Each cell and free block, in order: its start, the end of what SQLite reads of it, and its end.
    spans: Vec<[usize; 3]>,
}

#[derive(PartialEq, Eq)]
pub struct Cell<'a> {
    pub child: Option<u32>,
    pub rowid: Option<i64>,
    pub payload: Option<Payload<'a>>,
}

#[derive(PartialEq, Eq)]
pub struct Payload<'a> {
    pub total_bytes: u64,
    /// The part that is on this page.
    pub local: &'a [u8],
    pub first_overflow: u32,
}

/// Where a tree's page has its cells, for reading them one at a time.
#[derive(Clone, Copy)]
pub struct Layout {
    header: usize,
    pointers: usize,
    pub by_rowid: bool,
    pub is_leaf: bool,
    pub count: usize,
}

impl Layout {
    pub fn of(number: u32, bytes: &[u8]) -> Option<Self> {
        let header = if number == 1 { HEADER_BYTES } else { 0 };
        let (by_rowid, is_leaf) = match bytes.get(header)? {
            2 => (false, false),
            5 => (true, false),
            10 => (false, true),
            13 => (true, true),
            _ => return None,
        };
        let (count, pointers) = (u16_at(bytes, header + 3)?, header + if is_leaf { 8 } else { 12 });
        Some(Self { header, pointers, by_rowid, is_leaf, count })
    }

    #[inline]
    pub fn cell<'a>(&self, bytes: &'a [u8], index: usize) -> Option<Cell<'a>> {
        Some(parse_cell(bytes, u16_at(bytes, self.pointers + 2 * index)?, self.by_rowid, self.is_leaf)?.0)
    }

    /// The page from the start of a cell on.
    #[inline]
    pub fn bytes_from<'a>(&self, bytes: &'a [u8], index: usize) -> Option<&'a [u8]> {
        bytes.get(u16_at(bytes, self.pointers + 2 * index)?..)
    }

    /// The bytes of a cell that has a payload, and its first overflow page, or 0.
    #[inline]
    pub fn row_bytes<'a>(&self, bytes: &'a [u8], index: usize) -> Option<(&'a [u8], u32)> {
        let at = u16_at(bytes, self.pointers + 2 * index)?;
        let (cell, size) = parse_cell(bytes, at, self.by_rowid, self.is_leaf)?;
        Some((bytes.get(at..at + size)?, cell.payload?.first_overflow))
    }

    /// An interior page has one more child than cells.
    #[inline]
    pub fn child(&self, bytes: &[u8], index: usize) -> Option<u32> {
        u32_at(
            bytes,
            if index == self.count { self.header + 8 } else { u16_at(bytes, self.pointers + 2 * index)? },
        )
    }
}

impl<'a> TreePage<'a> {
    /// Parses a page's usable bytes, and checks that each belongs to one cell or free block, or is counted as lost.
    pub fn parse(number: u32, bytes: &'a [u8]) -> Result<Self, &'static str> {
        let Layout { header, by_rowid, is_leaf: leaf, count, pointers } =
            Layout::of(number, bytes).ok_or("is not a tree page")?;
        let field = |at| u16_at(bytes, header + at).unwrap_or_default();
        let content = if field(5) == 0 { 65_536 } else { field(5) };
        if pointers + 2 * count > content || content > bytes.len() {
            return Err("has a malformed header");
        }
        let mut cells = Vec::with_capacity(count);
        let mut spans = Vec::with_capacity(count + 4);
        for pointer in bytes[pointers..][..2 * count].as_chunks().0 {
            let at = usize::from(u16::from_be_bytes(*pointer));
            let (cell, size) =
                parse_cell(bytes, at, by_rowid, leaf).ok_or("has a cell that runs off its end")?;
            cells.push(cell);
            spans.push([at, at + size, at + size]);
        }
        let mut free = field(1);
        while free != 0 {
            let block = u16_at(bytes, free).zip(u16_at(bytes, free + 2));
            let sound = |&(next, size): &_| size >= 4 && (next == 0 || next > free + size + 3);
            let (next, size) = block.filter(sound).ok_or("has a malformed free block")?;
            spans.push([free, free + 4, free + size]);
            free = next;
        }
        spans.sort_unstable();
        let (mut covered, mut lost) = (content, 0);
        for [start, _, end] in spans.iter().copied().chain([[bytes.len(); 3]]) {
            lost += start.checked_sub(covered).ok_or("has cells that overlap")?;
            covered = end;
        }
        if lost != usize::from(bytes[header + 7]) {
            return Err("has bytes that nothing accounts for");
        }
        let last_child = u32_at(bytes, header + 8).filter(|_| !leaf);
        Ok(Self { by_rowid, cells, last_child, header_end: pointers + 2 * count, spans })
    }

    /// Zeroes the usable bytes that SQLite never reads, unless the page is malformed.
    pub fn wipe(number: u32, bytes: &mut [u8]) {
        let Ok(TreePage { header_end, spans, .. }) = TreePage::parse(number, bytes) else { return };
        let mut unused_from = header_end;
        for [start, read_end, _] in spans {
            bytes[unused_from..start].fill(0);
            unused_from = read_end;
        }
        bytes[unused_from..].fill(0);
    }

    /// Zeroes the values in a table's records, and leaves their types and lengths.
    pub fn blank(number: u32, bytes: &mut [u8]) {
        Self::cut_records(number, bytes, |record| Some(fields(record)?.0));
    }

    /// Zeroes each record past the number of bytes that `kept` gives for its part on this page.
    pub fn cut_records(number: u32, bytes: &mut [u8], kept: impl Fn(&[u8]) -> Option<usize>) {
        let Ok(page) = TreePage::parse(number, bytes) else { return };
        let ends = page.cells.iter().filter_map(|cell| {
            let local = cell.payload.as_ref()?.local;
            let start = local.as_ptr().addr() - bytes.as_ptr().addr();
            Some(start + kept(local)?.min(local.len())..start + local.len())
        });
        Vec::from_iter(ends).into_iter().for_each(|end| bytes[end].fill(0));
    }
}

#[inline]
fn parse_cell(page: &[u8], at: usize, by_rowid: bool, leaf: bool) -> Option<(Cell<'_>, usize)> {
    let take_page = |bytes: &mut &[u8]| u32_at(bytes.split_off(..4)?, 0);
    let mut rest = page.get(at..)?;
    let child = if leaf { None } else { Some(take_page(&mut rest)?) };
    let total_bytes = if by_rowid && !leaf { None } else { Some(take_varint(&mut rest)?) };
    let rowid = if by_rowid { Some(take_varint(&mut rest)? as i64) } else { None };
    let payload = match total_bytes {
        None => None,
        Some(total_bytes @ ..=PAYLOAD_BYTES_MAX) => {
            let local = rest.split_off(..local_bytes(total_bytes as usize, page.len(), by_rowid))?;
            let first_overflow = if local.len() as u64 == total_bytes { 0 } else { take_page(&mut rest)? };
            Some(Payload { total_bytes, local, first_overflow })
        }
        Some(_) => return None,
    };
    Some((Cell { child, rowid, payload }, (page.len() - at - rest.len()).max(4)))
}

/// The longest entry that lies whole on an index's page.
#[inline]
pub fn index_local_bytes_max(usable_bytes: usize) -> usize {
    (usable_bytes - 12) * 64 / 255 - 23
}

/// How much of a payload stays on the tree's page.
#[inline]
fn local_bytes(total: usize, usable: usize, by_rowid: bool) -> usize {
    let most = if by_rowid { usable - 35 } else { index_local_bytes_max(usable) };
    let least = (usable - 12) * 32 / 255 - 23;
    if total <= most {
        return total;
    }
    Some(least + (total - least) % (usable - 4)).filter(|&local| local <= most).unwrap_or(least)
}

impl Payload<'_> {
    /// Whether its fields add up to its length, as far as this page shows.
    pub fn is_record(&self) -> bool {
        match fields(self.local) {
            Some((header, fields)) => {
                fields.fold(header as u64, |sum, (_, bytes)| sum.saturating_add(bytes)) == self.total_bytes
            }
            None => self.first_overflow != 0,
        }
    }
}

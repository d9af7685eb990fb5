//! One SQLite b-tree, planned so that any of its pages can then be made alone.
//!
//! A tree whose keys arrive in order has full pages, as SQLite leaves them. In any other, pages are between three
//! quarters full and full, which is what SQLite's splits come to.

use rayon::prelude::*;

use super::field::Field;
use crate::pace::mix;

pub const PAGE_BYTES: usize = 4096;
const OVERFLOW_BYTES: usize = PAGE_BYTES - 4;
/// A longer record continues on overflow pages, and then keeps at least the second on its leaf.
const LOCAL_BYTES_MAX: usize = PAGE_BYTES - 35;
const LOCAL_BYTES_MIN: usize = (PAGE_BYTES - 12) * 32 / 255 - 23;
/// Leaves are planned this many entries at a time, in parallel.
const ENTRIES_A_TASK: u32 = 1 << 18;

/// Appends a row's fields, and gives its rowid if the tree is keyed by one.
pub type Entries = Box<dyn Fn(u64, &mut Vec<Field>) -> Option<u64> + Send + Sync>;

pub struct Tree {
    entries: Entries,
    count: u32,
    by_rowid: bool,
    /// The rows in key order. Empty if that is the order in which they arrive.
    rows: Vec<u32>,
    /// The leaves first.
    pub levels: Vec<Vec<Node>>,
}

#[derive(Clone, Copy, Default)]
pub struct Node {
    /// A leaf's entries, or an interior page's children.
    first: u32,
    end: u32,
    /// The entry that its parent holds after it.
    divider: u32,
    pub overflow_pages: u32,
    /// Its place in the file. Its overflow pages follow it.
    pub place: u32,
}

fn varint_bytes(value: u64) -> usize {
    (64 - value.leading_zeros() as usize).div_ceil(7).max(1)
}

fn write_varint(value: u64, out: &mut Vec<u8>) {
    assert!(value < 1 << 56, "no key here needs the ninth byte");
    let group = |index: usize| (value >> (7 * index)) as u8 & 0x7f | if index > 0 { 0x80 } else { 0 };
    out.extend((0..varint_bytes(value)).rev().map(group));
}

/// The lengths of a record's header and of the whole.
fn record_bytes(fields: &[Field]) -> (usize, usize) {
    let stored = fields.iter().map(|field| field.stored_as());
    stored.fold((1, 1), |(header, all), (kind, bytes)| {
        (header + varint_bytes(kind), all + varint_bytes(kind) + bytes)
    })
}

fn local_bytes(total: usize) -> usize {
    match total {
        ..=LOCAL_BYTES_MAX => total,
        _ => Some(LOCAL_BYTES_MIN + (total - LOCAL_BYTES_MIN) % OVERFLOW_BYTES)
            .filter(|&local| local <= LOCAL_BYTES_MAX)
            .unwrap_or(LOCAL_BYTES_MIN),
    }
}

impl Tree {
    pub fn plan(count: u64, entries: Entries) -> Self {
        let count = u32::try_from(count).expect("a table has under 2^32 rows");
        let by_rowid = entries(0, &mut Vec::new()).is_some();
        let mut tree = Self { entries, count, by_rowid, rows: Vec::new(), levels: Vec::new() };
        if !by_rowid {
            let key = |fields: &mut Vec<Field>, row: u32| {
                tree.entry(row, fields);
                // Any further column grows with the row's number, or the first two are unique.
                let [first, second] = [fields[0].order(), fields[1].order()];
                [(first >> 32) as u32, first as u32, (second >> 32) as u32, second as u32, row]
            };
            let mut keys: Vec<_> = (0..count).into_par_iter().map_init(Vec::new, key).collect();
            keys.par_sort_unstable();
            tree.rows = keys.iter().map(|key| key[4]).collect();
        }
        let tasks = (count / ENTRIES_A_TASK).max(1);
        let stretch = |task: u32| {
            // In an index, the entry between two stretches goes to an interior page.
            let end = (task + 1) * ENTRIES_A_TASK - u32::from(!by_rowid);
            tree.leaves(task * ENTRIES_A_TASK, if task + 1 == tasks { count } else { end })
        };
        let mut level: Vec<_> = (0..tasks).into_par_iter().flat_map_iter(stretch).collect();
        while level.len() > 1 {
            let parents = tree.branches(&level);
            tree.levels.push(std::mem::replace(&mut level, parents));
        }
        tree.levels.push(level);
        tree
    }

    /// When growth would have made a page, from 0 to `u64::MAX`: as one of its rows arrived.
    pub fn birth(&self, node: &Node) -> u64 {
        let entry = node.divider.min(self.count - 1);
        let row = self.rows.get(entry as usize).copied().unwrap_or(entry);
        u64::from(row) * (u64::MAX / u64::from(self.count))
    }

    fn entry(&self, index: u32, fields: &mut Vec<Field>) -> Option<u64> {
        fields.clear();
        (self.entries)(self.rows.get(index as usize).copied().unwrap_or(index).into(), fields)
    }

    fn room(&self, first: u32) -> usize {
        PAGE_BYTES - 12 - if self.by_rowid { 0 } else { mix(first.into()) as usize % (PAGE_BYTES / 4) }
    }

    fn leaves(&self, mut first: u32, stop: u32) -> Vec<Node> {
        let (mut nodes, fields) = (Vec::new(), &mut Vec::new());
        while first < stop {
            let (mut room, mut end, mut overflow_pages) = (self.room(first), first, 0);
            while end < stop {
                let rowid = self.entry(end, fields);
                let total = record_bytes(fields).1;
                let local = local_bytes(total);
                let link = if local < total { 4 } else { 0 };
                let cell = 2 + varint_bytes(total as u64) + rowid.map_or(0, varint_bytes) + local + link;
                let Some(left) = room.checked_sub(cell) else { break };
                overflow_pages += (total - local).div_ceil(OVERFLOW_BYTES) as u32;
                (room, end) = (left, end + 1);
            }
            // A divider needs an entry after it.
            end -= u32::from(!self.by_rowid && end + 1 == stop);
            let divider = end - u32::from(self.by_rowid);
            nodes.push(Node { first, end, divider, overflow_pages, place: 0 });
            first = divider + 1;
        }
        nodes
    }

    fn branches(&self, children: &[Node]) -> Vec<Node> {
        let (mut nodes, fields, stop) = (Vec::new(), &mut Vec::new(), children.len() as u32);
        let mut first = 0;
        while first < stop {
            let (mut room, mut end) = (self.room(first), first + 1);
            while end < stop {
                let key = match self.entry(children[end as usize - 1].divider, fields) {
                    Some(rowid) => varint_bytes(rowid),
                    None => Some(record_bytes(fields).1).map_or(0, |all| varint_bytes(all as u64) + all),
                };
                let Some(left) = room.checked_sub(6 + key) else { break };
                (room, end) = (left, end + 1);
            }
            // A interior page needs two children.
            end -= u32::from(end + 1 == stop);
            nodes.push(Node { first, end, divider: children[end as usize - 1].divider, ..Node::default() });
            first = end;
        }
        nodes
    }

    /// Appends a page and its overflow pages. `number` gives the page at a place in the file.
    pub fn write(&self, level: usize, index: usize, number: fn(u32) -> u32, out: &mut Vec<u8>) {
        let Node { first, end, place, .. } = self.levels[level][index];
        let (fields, mut record, mut cell) = (&mut Vec::new(), Vec::new(), Vec::new());
        let start = out.len();
        out.resize(start + PAGE_BYTES, 0);
        let child = |index: u32| self.levels[level - 1][index as usize];
        let (mut pointer, mut content) = (start + if level == 0 { 8 } else { 12 }, PAGE_BYTES);
        let cells = first..end - u32::from(level > 0);
        for index in cells.clone() {
            cell.clear();
            record.clear();
            let rowid = self.entry(if level == 0 { index } else { child(index).divider }, fields);
            if level > 0 {
                cell.extend(number(child(index).place).to_be_bytes());
            }
            if level == 0 || !self.by_rowid {
                record.push(record_bytes(fields).0 as u8);
                fields.iter().for_each(|field| write_varint(field.stored_as().0, &mut record));
                fields.iter().for_each(|field| field.write(&mut record));
                write_varint(record.len() as u64, &mut cell);
            }
            rowid.inspect(|&rowid| write_varint(rowid, &mut cell));
            let (local, rest) = record.split_at(local_bytes(record.len()));
            cell.extend_from_slice(local);
            let next_page = |out: &Vec<u8>| number(place + ((out.len() - start) / PAGE_BYTES) as u32);
            if !rest.is_empty() {
                cell.extend(next_page(out).to_be_bytes());
            }
            let mut pieces = rest.chunks(OVERFLOW_BYTES).peekable();
            while let Some(piece) = pieces.next() {
                let at = out.len();
                out.resize(at + PAGE_BYTES, 0);
                let next = pieces.peek().map_or(0, |_| next_page(out));
                out[at..at + 4].copy_from_slice(&next.to_be_bytes());
                out[at + 4..][..piece.len()].copy_from_slice(piece);
            }
            content -= cell.len();
            out[start + content..][..cell.len()].copy_from_slice(&cell);
            out[pointer..pointer + 2].copy_from_slice(&(content as u16).to_be_bytes());
            pointer += 2;
        }
        let header = &mut out[start..];
        header[0] = if self.by_rowid { 5 } else { 2 } + if level == 0 { 8 } else { 0 };
        header[3..5].copy_from_slice(&(cells.len() as u16).to_be_bytes());
        header[5..7].copy_from_slice(&(content as u16).to_be_bytes());
        if level > 0 {
            header[8..12].copy_from_slice(&number(child(end - 1).place).to_be_bytes());
        }
    }
}

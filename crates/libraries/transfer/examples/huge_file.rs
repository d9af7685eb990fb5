//! Streams a SQLite file of any size to standard output, so that imports can be tried beyond the size of the disk.
//!
//! `huge_file ROWS` makes the table `t (id, b)`, with one very compressible row on each 4 KiB page. The leaves
//! come first and the interior pages last, so that every page's number is known when it is named.

use std::io::{BufWriter, Result, Write};

const PAGE_BYTES: usize = 4096;
const BLOB_BYTES: usize = 4000;
const CHILDREN_MAX: usize = 400;
const LOCK_PAGE: u32 = (1 << 30) / PAGE_BYTES as u32 + 1;
const SQL: &[u8] = b"CREATE TABLE t(id INTEGER PRIMARY KEY,b)";

fn varint(value: usize) -> Vec<u8> {
    let groups = value.max(1).ilog2() / 7;
    (0..=groups)
        .rev()
        .map(|group| (value >> (7 * group)) as u8 & 0x7f | if group > 0 { 0x80 } else { 0 })
        .collect()
}

fn page(header_at: usize, cells: &[Vec<u8>], last_child: Option<u32>) -> Vec<u8> {
    let (mut page, mut end, mut pointers) = (vec![0; PAGE_BYTES], PAGE_BYTES, Vec::new());
    for cell in cells {
        end -= cell.len();
        page[end..][..cell.len()].copy_from_slice(cell);
        pointers.extend((end as u16).to_be_bytes());
    }
    let mut header = vec![if last_child.is_some() { 5 } else { 13 }, 0, 0];
    header.extend([cells.len(), end].into_iter().flat_map(|field| (field as u16).to_be_bytes()).chain([0]));
    header.extend(last_child.into_iter().flat_map(u32::to_be_bytes).chain(pointers));
    page[header_at..][..header.len()].copy_from_slice(&header);
    page
}

fn leaf(header_at: usize, rowid: usize, record: &[u8]) -> Vec<u8> {
    page(header_at, &[[&varint(record.len()), &varint(rowid), record].concat()], None)
}

/// Each child is a page and its largest rowid.
fn branch(children: &[(u32, usize)]) -> Vec<u8> {
    let (last, others) = children.split_last().expect("a branch has children");
    let cells: Vec<_> =
        others.iter().map(|&(page, rowid)| [&page.to_be_bytes()[..], &varint(rowid)].concat()).collect();
    page(0, &cells, Some(last.0))
}

fn main() -> Result<()> {
    let rows = std::env::args().nth(1).and_then(|rows| rows.parse().ok()).filter(|&rows| rows > 1);
    let rows: usize = rows.expect("give the number of rows, at least 2");
    let numbers = || (3..).filter(|&page| page != LOCK_PAGE);
    let mut unused = numbers();
    let mut level: Vec<_> = (1..=rows).map(|rowid| (unused.next().unwrap(), rowid)).collect();
    let (mut branches, mut page_count) = (Vec::new(), level[rows - 1].0);
    while level.len() > CHILDREN_MAX {
        let parents = level.len().div_ceil(CHILDREN_MAX);
        let add_parent = |parent: usize| {
            let children = &level[parent * level.len() / parents..(parent + 1) * level.len() / parents];
            branches.push(branch(children));
            page_count = unused.next().unwrap();
            (page_count, children[children.len() - 1].1)
        };
        level = (0..parents).map(add_parent).collect();
    }

    let mut first =
        leaf(100, 1, &[&[6, 23, 15, 15, 1, 13 + 2 * SQL.len() as u8], &b"tablett\x02"[..], SQL].concat());
    first[..24].copy_from_slice(b"SQLite format 3\0\x10\0\x01\x01\0\x40\x20\x20");
    for (at, field) in [(24, 1), (28, page_count), (40, 1), (44, 4), (56, 1), (92, 1), (96, 3_040_000)] {
        first[at..at + 4].copy_from_slice(&field.to_be_bytes());
    }
    let mut out = BufWriter::with_capacity(1 << 20, std::io::stdout().lock());
    out.write_all(&[first, branch(&level)].concat())?;
    let row = [&[4, 0][..], &varint(12 + 2 * BLOB_BYTES), &[b'x'; BLOB_BYTES]].concat();
    for (bytes, number) in (1..=rows).map(|rowid| leaf(0, rowid, &row)).chain(branches).zip(numbers()) {
        if number == LOCK_PAGE + 1 {
            out.write_all(&[0; PAGE_BYTES])?;
        }
        out.write_all(&bytes)?;
    }
    out.flush()
}

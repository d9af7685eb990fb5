//! Walks every tree and list in a file, and checks that together they use each page exactly once, and that
//! their records keep the schema's [`Rules`].
//!
//! Subtrees are walked in parallel. The memory needed is one bit for each page, the schema, and the list of stale ends.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
pub use tidewell_sqlite_file::SCHEMA_BYTES_MAX;

use parking_lot::Mutex;
use rayon::prelude::*;
use tidewell_core::{PageNo, mix};
use tidewell_sqlite_file::{Payload, SCHEMA_ROW_BYTES, TreePage};

use super::evaluate::Doubts;
use super::index::{self, Rules};
use super::record::{self, Value};
use super::schema::{self, SchemaRow};
use super::vector::VectorIndexes;
use super::{Header, damaged, free_trunk, next_overflow, u32_at};
use crate::Error;
use crate::threads::in_parallel;

/// SQLite's own limit.
pub const DEPTH_MAX: u32 = 20;

/// How much of a schema has been gathered in memory.
#[derive(Default)]
pub(super) struct SchemaBytes(AtomicU64);

impl SchemaBytes {
    pub(super) fn count(&self, row: &Payload<'_>) -> Result<(), Error> {
        if self.0.fetch_add(row.total_bytes + SCHEMA_ROW_BYTES, Relaxed) + row.total_bytes > SCHEMA_BYTES_MAX
        {
            return Err(Error::Invalid(format!(
                "the database's schema is over {} MiB",
                SCHEMA_BYTES_MAX >> 20
            )));
        }
        Ok(())
    }
}

pub trait Pages: Sync {
    fn read(&self, page: PageNo) -> Result<Bytes, Error>;
}

#[derive(Debug, Default)]
pub struct Verified {
    /// The root of every tree, the schema's first.
    pub roots: Vec<PageNo>,
    pub tables: usize,
    pub rows: u64,
    pub vector_indexes: VectorIndexes,
    /// The virtual tables whose modules the engine lacks, each with its module.
    pub unusable: Vec<(String, String)>,
    /// The unused ends of overflow pages, where they aren't all zeros.
    pub stale_ends: Vec<(PageNo, Range<u32>)>,
}

/// What a page is to the one that names it, numbered as in auto-vacuum's map.
#[derive(Clone, Copy)]
enum Link {
    Root = 1,
    Free = 2,
    FirstOverflow = 3,
    NextOverflow = 4,
    Child = 5,
}

/// Where in a tree a page is, and so what it has to be.
#[derive(Clone, Copy, Default)]
struct Expected<'a> {
    parent: u32,
    depth: u32,
    in_schema: bool,
    by_rowid: Option<bool>,
    rowids_above: Option<i64>,
    rowids_up_to: Option<i64>,
    keys_above: Option<&'a [Value<'a>]>,
    keys_below: Option<&'a [Value<'a>]>,
}

struct Subtree {
    entries: u64,
    leaf_depth: u32,
}

struct Walk<'a> {
    pages: &'a dyn Pages,
    header: Header,
    page_count: u32,
    used: Vec<AtomicU64>,
    /// The sum of a hash of every link that was followed. Auto-vacuum's map must add up to the same.
    link_sum: AtomicU64,
    /// By rowid, which is the order that SQLite loads them in.
    schema: Mutex<BTreeMap<Option<i64>, SchemaRow>>,
    schema_bytes: SchemaBytes,
    stale_ends: Mutex<Vec<(PageNo, Range<u32>)>>,
}

/// Also gives what only SQL can resolve. The schema is loaded on the caller's thread.
pub fn verify(pages: &dyn Pages, page_count: u32) -> Result<(Verified, Vec<Doubts>), Error> {
    let (walk, schema) = walk_schema(pages, page_count)?;
    let rules = schema::load(&schema, &walk.header)?;
    in_parallel(|| verify_trees(&walk, schema, rules))
}

/// Verifies only the schema's own tree.
pub fn schema_rows(pages: &dyn Pages, page_count: u32) -> Result<Vec<SchemaRow>, Error> {
    Ok(walk_schema(pages, page_count)?.1)
}

fn walk_schema(pages: &dyn Pages, page_count: u32) -> Result<(Walk<'_>, Vec<SchemaRow>), Error> {
    let header = Header::parse(&pages.read(PageNo(1))?)?;
    if header.page_count.is_some_and(|stated| stated != page_count) {
        return Err(damaged("its header has the wrong page count"));
    }
    let walk = Walk {
        pages,
        header,
        page_count,
        used: (0..=page_count / 64).map(|_| AtomicU64::new(0)).collect(),
        link_sum: AtomicU64::new(0),
        schema: Mutex::default(),
        schema_bytes: SchemaBytes::default(),
        stale_ends: Mutex::default(),
    };
    let top = Expected { in_schema: true, by_rowid: Some(true), ..Expected::default() };
    in_parallel(|| walk.tree(1, &Rules::default(), top))?;
    let schema: Vec<_> = std::mem::take(&mut *walk.schema.lock()).into_values().collect();
    Ok((walk, schema))
}

fn verify_trees(
    walk: &Walk,
    mut schema: Vec<SchemaRow>,
    rules: HashMap<String, Rules>,
) -> Result<(Verified, Vec<Doubts>), Error> {
    let header = walk.header;
    let mut doubts: Vec<_> = schema.iter().filter_map(Doubts::of_virtual_table).collect();
    let virtuals = schema.iter().filter_map(|row| row.module().map(|module| (row.name.clone(), module)));
    let unusable = virtuals.filter(|(_, module)| !tidewell_sqlite::has_module(module)).collect();
    schema.retain(|row| row.root != 0);
    schema.sort_by_key(|row| row.root);

    let count = |row: &SchemaRow| {
        let rules = rules.get(&row.name).ok_or_else(|| damaged("its schema names a tree wrongly"))?;
        let place = Expected { by_rowid: Some(rules.is_by_rowid()), ..Expected::default() };
        Ok(walk.tree(row.root, rules, place)?.entries)
    };
    let entries: Vec<u64> = schema.par_iter().map(count).collect::<Result<_, Error>>()?;
    let entries: HashMap<_, _> = schema.iter().map(|row| &row.name).zip(entries).collect();
    let tables: Vec<_> = schema.iter().filter(|row| row.kind == "table").map(|row| &row.name).collect();
    for (table, digest) in
        tables.iter().flat_map(|&it| rules[it].digests.iter().map(move |digest| (it, digest)))
    {
        let (index, rows) = (&digest.index, entries[table]);
        let entries = entries.get(index).copied().unwrap_or_default();
        if entries != rows {
            return Err(damaged(format!("index {index:.100} has {entries} entries for {rows} rows")));
        }
        if rules[index].digests.first().is_some_and(|of_index| digest.differs_from(of_index)) {
            return Err(damaged(format!("index {index:.100} disagrees with its table; REINDEX may mend it")));
        }
    }
    walk.free_list()?;
    let roots: Vec<_> = [1].into_iter().chain(schema.iter().map(|row| row.root)).map(PageNo).collect();
    if header.largest_root != 0 && roots.last() != Some(&PageNo(header.largest_root)) {
        return Err(damaged("its header names the wrong page as the last root"));
    }
    walk.account_for_the_rest()?;
    doubts.extend(tables.iter().filter_map(|table| index::doubts(&rules, table)));
    let rows = tables.iter().map(|table| entries[table]).sum();
    let vector_indexes = VectorIndexes::of(&schema);
    let stale_ends = std::mem::take(&mut *walk.stale_ends.lock());
    Ok((Verified { roots, tables: tables.len(), rows, vector_indexes, unusable, stale_ends }, doubts))
}

fn link_hash(page: u32, link: u8, parent: u32) -> u64 {
    mix(mix(u64::from(page) << 32 | u64::from(parent)) ^ u64::from(link))
}

impl Walk<'_> {
    fn claim(&self, page: u32, link: Link, parent: u32) -> Result<(), Error> {
        if page == 0 || page > self.page_count || page == self.header.lock_page() {
            return Err(damaged(format!("it refers to page {page}, which doesn't exist")));
        }
        let bit = 1 << (page % 64);
        if self.used[page as usize / 64].fetch_or(bit, Relaxed) & bit != 0 {
            return Err(damaged(format!("page {page} is used twice")));
        }
        if self.header.largest_root != 0 && page != 1 {
            self.link_sum.fetch_add(link_hash(page, link as u8, parent), Relaxed);
        }
        Ok(())
    }

    fn read(&self, page: u32) -> Result<Bytes, Error> {
        let mut bytes = self.pages.read(PageNo(page))?;
        bytes.truncate(self.header.usable_bytes);
        Ok(bytes)
    }

    fn tree(&self, number: u32, rules: &Rules, place: Expected) -> Result<Subtree, Error> {
        self.claim(number, if place.depth == 0 { Link::Root } else { Link::Child }, place.parent)?;
        let fault = |cause: &str| damaged(format!("page {number} {cause}"));
        let bytes = self.read(number)?;
        let page = TreePage::parse(number, &bytes).map_err(fault)?;
        let may_be_empty = number == 1 || place.depth == 0 && page.last_child.is_none();
        if place.by_rowid.is_some_and(|expected| expected != page.by_rowid)
            || place.depth >= DEPTH_MAX
            || page.cells.is_empty() && !may_be_empty
        {
            return Err(fault("doesn't fit its place in the tree"));
        }
        let (mut records, mut sums) = (Vec::new(), vec![0; rules.digests.len()]);
        let mut entries = 0;
        for cell in &page.cells {
            let Some(payload) = &cell.payload else { continue };
            if !payload.is_record() {
                return Err(fault("has a malformed row"));
            }
            let values = self.payload(number, cell.rowid, payload, place.in_schema, rules.reads_values())?;
            rules.add(&mut sums, cell.rowid, &values);
            records.extend(Some(values).filter(|_| !page.by_rowid));
            entries += 1;
        }
        rules.add_sums(&sums);
        let keys =
            || place.keys_above.into_iter().chain(records.iter().map(Vec::as_slice)).chain(place.keys_below);
        keys().zip(keys().skip(1)).try_for_each(|(a, b)| rules.check_order(a, b)).map_err(fault)?;

        let mut next =
            Expected { parent: number, depth: place.depth + 1, by_rowid: Some(page.by_rowid), ..place };
        let mut children = Vec::new();
        for (at, cell) in page.cells.iter().enumerate() {
            if cell.rowid.is_some_and(|rowid| {
                Some(rowid) <= next.rowids_above || place.rowids_up_to.is_some_and(|limit| rowid > limit)
            }) {
                return Err(fault("has rows out of order"));
            }
            let key = records.get(at).map(Vec::as_slice);
            let before = Expected { rowids_up_to: cell.rowid, keys_below: key, ..next };
            children.extend(cell.child.map(|child| (child, before)));
            (next.rowids_above, next.keys_above) = (cell.rowid, key);
        }
        children.extend(page.last_child.map(|child| (child, next)));
        let below = children.into_par_iter().map(|(child, place)| self.tree(child, rules, place));
        let below: Vec<Subtree> = below.collect::<Result<_, _>>()?;
        let leaf_depth = below.first().map_or(place.depth, |first| first.leaf_depth);
        if below.iter().any(|subtree| subtree.leaf_depth != leaf_depth) {
            return Err(fault("has children of different depths"));
        }
        Ok(Subtree {
            entries: entries + below.iter().map(|subtree| subtree.entries).sum::<u64>(),
            leaf_depth,
        })
    }

    /// Follows a payload's overflow pages, keeps it if it is a row of the schema, and gives its values if wanted.
    fn payload<'p>(
        &self,
        home: u32,
        rowid: Option<i64>,
        payload: &Payload<'p>,
        in_schema: bool,
        reads_values: bool,
    ) -> Result<Vec<Value<'p>>, Error> {
        if in_schema {
            self.schema_bytes.count(payload)?;
        }
        let mut record = in_schema.then(|| payload.local.to_vec());
        let spilled = payload.total_bytes as usize - payload.local.len();
        let (mut page, mut link, mut parent) = (payload.first_overflow, Link::FirstOverflow, home);
        let mut rest = (0..spilled).step_by(self.header.usable_bytes - 4).map(|before| {
            self.claim(page, link, parent)?;
            let bytes = self.read(page)?;
            let end = 4 + spilled - before;
            if bytes.get(end..).is_some_and(|unused| unused.iter().fold(0, |bits, byte| bits | byte) != 0) {
                self.stale_ends.lock().push((PageNo(page), end as u32..bytes.len() as u32));
            }
            record.iter_mut().for_each(|record| record.extend_from_slice(&bytes[4..]));
            (page, link, parent) = (next_overflow(&bytes), Link::NextOverflow, page);
            Ok(bytes.slice(4..))
        });
        let values = match (reads_values, spilled) {
            (false, _) => Vec::new(),
            (true, 0) => record::values(payload.local)?,
            (true, _) => record::spilled_values(payload.local, &mut rest)?,
        };
        rest.try_for_each(|piece| piece.map(drop))?;
        if page != 0 {
            return Err(damaged(format!("page {home} has a row that goes on past its end")));
        }
        if let Some(record) = record {
            let row = SchemaRow::parse(&record, self.header.encoding);
            self.schema.lock().insert(rowid, row.ok_or_else(|| damaged("its schema has a malformed row"))?);
        }
        Ok(values)
    }

    fn free_list(&self) -> Result<(), Error> {
        let (mut trunk, mut found) = (self.header.first_free_trunk, 0);
        while trunk != 0 {
            self.claim(trunk, Link::Free, 0)?;
            let bytes = self.read(trunk)?;
            let (next, mut leaves) =
                free_trunk(&bytes).ok_or_else(|| damaged("its free list is malformed"))?;
            (trunk, found) = (next, found + 1 + leaves.len() as u32);
            leaves.try_for_each(|leaf| self.claim(leaf, Link::Free, 0))?;
        }
        if found != self.header.free_pages {
            return Err(damaged("its free list has the wrong length"));
        }
        Ok(())
    }

    /// Checks that the only pages left are the lock page and auto-vacuum's map, and that the map is right.
    fn account_for_the_rest(&self) -> Result<(), Error> {
        let lock_page = self.header.lock_page();
        let stride = self.header.usable_bytes as u32 / 5 + 1;
        let is_map = |page: u32| {
            let regular = (page - 2) / stride * stride + 2;
            self.header.largest_root != 0 && page == regular + u32::from(regular == lock_page)
        };
        let (mut map, mut map_page, mut link_sum) = (Bytes::new(), 0, 0u64);
        for page in (2..=self.page_count).filter(|&page| page != lock_page) {
            let used = self.used[page as usize / 64].load(Relaxed) & 1 << (page % 64) != 0;
            match (is_map(page), used) {
                (true, true) => return Err(damaged(format!("page {page} is used twice"))),
                (false, false) => return Err(damaged(format!("nothing refers to page {page}"))),
                (true, false) => (map, map_page) = (self.read(page)?, page),
                (false, true) if map_page != 0 => {
                    let entry = &map[5 * (page - map_page - 1) as usize..];
                    link_sum = link_sum.wrapping_add(link_hash(
                        page,
                        entry[0],
                        u32_at(entry, 1).unwrap_or_default(),
                    ));
                }
                (false, true) => {}
            }
        }
        if link_sum != self.link_sum.load(Relaxed) {
            return Err(damaged("its auto-vacuum map is wrong"));
        }
        Ok(())
    }
}

//! Zeroes the bytes of a file that nothing uses, where SQLite leaves what it has deleted or moved.
//!
//! An export is also how a damaged database is rescued. So nothing here refuses a file, and a page that can't be
//! accounted for stays as it is.

use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use rayon::prelude::*;
use tidewell_core::PageNo;
use tidewell_sqlite_file::{Payload, TreePage};

use super::verify::{DEPTH_MAX, Pages, SchemaBytes};
use super::{Header, SchemaRow, free_trunk, next_overflow};
use crate::Error;

/// What a page is, unless it is so many bytes that are used, plus [`PREFIX`].
const UNKNOWN: u16 = 0;
const WHOLE: u16 = 1;
const TREE: u16 = 2;
const PREFIX: u16 = 3;

/// Which bytes of each page are used. It takes two bytes of memory for a page.
pub struct Leftovers {
    header: Header,
    uses: Vec<AtomicU16>,
    schema_bytes: SchemaBytes,
}

impl Leftovers {
    /// Gives the rows of `sqlite_schema`, without loading them.
    pub fn schema(pages: &dyn Pages, page_count: u32) -> Result<Vec<SchemaRow>, Error> {
        Ok(Self::of_schema(pages, page_count)?.1)
    }

    pub fn of(pages: &dyn Pages, page_count: u32) -> Result<Self, Error> {
        let (this, schema) = Self::of_schema(pages, page_count)?;
        schema.par_iter().try_for_each(|row| this.tree(pages, row.root, 0, false).map(drop))?;
        let mut trunk = this.header.first_free_trunk;
        while this.claim(trunk, WHOLE) {
            let bytes = pages.read(PageNo(trunk))?;
            let Some((next, leaves)) = free_trunk(&bytes) else { break };
            this.uses[trunk as usize].store(this.prefix(8 + 4 * leaves.len()), Relaxed);
            leaves.for_each(|leaf| _ = this.claim(leaf, PREFIX));
            trunk = next;
        }
        Ok(this)
    }

    pub fn wipe(&self, number: u32, page: &mut [u8]) {
        let page = &mut page[..self.header.usable_bytes];
        match self.uses[number as usize].load(Relaxed) {
            UNKNOWN | WHOLE => {}
            TREE => TreePage::wipe(number, page),
            used => page[usize::from(used - PREFIX)..].fill(0),
        }
    }

    fn of_schema(pages: &dyn Pages, page_count: u32) -> Result<(Self, Vec<SchemaRow>), Error> {
        let header = Header::parse(&pages.read(PageNo(1))?)?;
        let this = Self {
            header,
            uses: (0..=page_count).map(|_| UNKNOWN.into()).collect(),
            schema_bytes: SchemaBytes::default(),
        };
        let schema = this.tree(pages, 1, 0, true)?;
        Ok((this, schema))
    }

    /// The last bytes of the largest pages can't be counted, and hold no text worth the name.
    fn prefix(&self, bytes: usize) -> u16 {
        let used = u16::try_from(bytes + usize::from(PREFIX)).ok();
        used.filter(|_| bytes < self.header.usable_bytes).unwrap_or(WHOLE)
    }

    fn claim(&self, page: u32, usage: u16) -> bool {
        let slot = self.uses.get(page as usize).filter(|_| page != 0 && page != self.header.lock_page());
        slot.is_some_and(|slot| slot.compare_exchange(UNKNOWN, usage, Relaxed, Relaxed).is_ok())
    }

    fn tree(
        &self,
        pages: &dyn Pages,
        number: u32,
        depth: u32,
        is_schema: bool,
    ) -> Result<Vec<SchemaRow>, Error> {
        let mut rows = Vec::new();
        if depth >= DEPTH_MAX || !self.claim(number, TREE) {
            return Ok(rows);
        }
        let bytes = pages.read(PageNo(number))?;
        let Ok(page) = TreePage::parse(number, &bytes[..self.header.usable_bytes]) else { return Ok(rows) };
        for payload in page.cells.iter().filter_map(|cell| cell.payload.as_ref()) {
            if is_schema {
                self.schema_bytes.count(payload)?;
            }
            let record = self.payload(pages, payload, is_schema)?;
            rows.extend(record.and_then(|record| SchemaRow::parse(&record, self.header.encoding)));
        }
        let children: Vec<_> =
            page.cells.iter().filter_map(|cell| cell.child).chain(page.last_child).collect();
        let below = children.into_par_iter().map(|child| self.tree(pages, child, depth + 1, is_schema));
        rows.extend(below.collect::<Result<Vec<_>, _>>()?.into_iter().flatten());
        Ok(rows)
    }

    /// Follows its overflow pages, and gives its bytes if they are wanted.
    fn payload(
        &self,
        pages: &dyn Pages,
        payload: &Payload<'_>,
        is_wanted: bool,
    ) -> Result<Option<Vec<u8>>, Error> {
        let mut record = is_wanted.then(|| payload.local.to_vec());
        let (mut page, mut left) =
            (payload.first_overflow, payload.total_bytes as usize - payload.local.len());
        while left > 0 {
            let here = left.min(self.header.usable_bytes - 4);
            if !self.claim(page, self.prefix(4 + here)) {
                break;
            }
            let bytes = pages.read(PageNo(page))?;
            record.iter_mut().for_each(|record| record.extend_from_slice(&bytes[4..][..here]));
            (page, left) = (next_overflow(&bytes), left - here);
        }
        Ok(record)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    impl Pages for Bytes {
        fn read(&self, page: PageNo) -> Result<Bytes, Error> {
            Ok(self.slice((page.0 as usize - 1) * 4096..page.0 as usize * 4096))
        }
    }

    /// A database could grow such a schema under an earlier release.
    #[test]
    fn an_export_gathers_no_more_of_a_schema_than_an_import_takes() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let database = rusqlite::Connection::open(&file).unwrap();
        let gathered_after = |sql: &str| {
            database.execute_batch(sql).unwrap();
            let pages = Bytes::from(std::fs::read(&file).unwrap());
            Leftovers::schema(&pages, (pages.len() / 4096) as u32).map(|rows| rows.len())
        };
        let view = |at| format!("CREATE VIEW v{at} AS SELECT /* {} */ 1;", "x".repeat(23_000_000));
        let refusal = gathered_after(&String::from_iter((0..3).map(view))).unwrap_err();
        assert!(refusal.to_string().contains("schema is over 64 MiB"), "{refusal}");
        assert_eq!(gathered_after("DROP VIEW v0").unwrap(), 2);
    }
}

//! `vector_top_k`: offers every entry of an index to a search, and then reads the rows that it asks for.
//!
//! Entries come straight from the snapshot's pages where those tell the whole story, which is several times as fast as
//! from SQLite. Either way they come in the index's order, so the answer is the same.

use rusqlite::types::ValueRef;
use rusqlite::{Connection, Row, Statement};
use tidewell_vector::{Rows, Search, Vector};

use super::index::Index;
use super::pages::Pages;
use super::{Key, damage};
use crate::ffi::vector::{Charge, vector_of};
use crate::ffi::{Handle, SqliteError};

/// `db` is `handle`'s connection. `charge` is left with the answer's memory.
pub fn top_k(
    (handle, db): (&Handle, &Connection),
    name: &str,
    query: &Vector<'_>,
    count: usize,
    charge: &mut Charge,
) -> Result<Vec<Key>, SqliteError> {
    let index = Index::find(db, name)?;
    let mut search = Search::new(index.layout, query, count)?;
    // A scout would find nothing that the search doesn't fetch by itself, and sooner.
    let Some(pages) = Pages::of(handle).filter(|_| count > 0) else { return Ok(Vec::new()) };
    let mut is_scanned = false;
    if let Some(roots) = index.roots {
        // Within a write this only fetches what SQLite is about to read.
        let outline = pages.outline(roots.index)?;
        is_scanned = !handle.hooks.file.borrow().is_writing() && pages.scan(&outline, &mut search, charge)?;
    }
    if !is_scanned {
        search = Search::new(index.layout, query, count)?;
        scan(db, &index, &mut search, charge)?;
    }
    let mut table = Table { pages, index: &index, query, vector: db.prepare(&index.vector_sql)? };
    let mut nearest = search.shortlist().nearest(&mut table)?;
    // An index keeps a whole real number as an integer.
    for key in nearest.iter_mut().filter(|key| !index.has_rowids && matches!(key, Key::Integer(_))) {
        *key = table.read(key, |row| Key::of(row.get_ref(1)?).ok_or_else(damage))?;
    }
    charge.set(size_of_val(&*nearest) + nearest.iter().map(Key::heap_bytes).sum::<usize>())?;
    Ok(nearest)
}

fn scan(
    db: &Connection,
    index: &Index,
    search: &mut Search<Key>,
    charge: &mut Charge,
) -> Result<(), SqliteError> {
    let mut statement = db.prepare(&index.entries_sql)?;
    let (mut entries, mut key_bytes) = (statement.raw_query(), 0);
    while let Some(entry) = entries.next()? {
        let key = || Key::of(entry.get_ref(1).ok()?).inspect(|key| key_bytes += key.heap_bytes());
        match entry.get_ref(0)? {
            ValueRef::Null => {}
            ValueRef::Blob(code) => search.offer(code, key).ok_or_else(damage)?,
            _ => return Err(damage()),
        }
        charge.set(search.bytes() + key_bytes)?;
    }
    Ok(())
}

struct Table<'a> {
    pages: Pages<'a>,
    index: &'a Index,
    query: &'a Vector<'a>,
    vector: Statement<'a>,
}

impl Rows<Key> for Table<'_> {
    type Error = SqliteError;

    fn expect(&mut self, keys: &mut dyn Iterator<Item = &Key>) -> Result<(), SqliteError> {
        self.pages.go_on()?;
        self.index
            .roots
            .map_or(Ok(()), |roots| self.pages.fetch_rows(roots.table, self.index.key_order, keys))
    }

    fn distance(&mut self, key: &Key) -> Result<f32, SqliteError> {
        let (metric, query) = (self.index.layout.metric, self.query);
        self.read(key, |row| Ok(metric.distance(&vector_of(row.get_ref(0)?)?, query)?))
    }
}

impl Table<'_> {
    fn read<T>(
        &mut self,
        key: &Key,
        take: impl FnOnce(&Row<'_>) -> Result<T, SqliteError>,
    ) -> Result<T, SqliteError> {
        take(self.vector.query([key.value()])?.next()?.ok_or_else(damage)?)
    }
}

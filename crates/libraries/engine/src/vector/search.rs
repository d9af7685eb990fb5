//! `vector_top_k`: offers a search the entries that it wants, and then reads the rows that it asks for.
//!
//! Entries come straight from the snapshot's pages where those tell the whole story, which is several times as fast as
//! from SQLite. Either way they come in the index's order, so the answer is the same.

use std::cell::RefCell;

use rusqlite::types::ValueRef;
use tidewell_sqlite::{Charge, Handle, Key, Nested, SqliteError, vector_of};
use tidewell_vector::{Rows, Search, Vector};

use super::damage;
use super::entries::cluster_of;
use super::index::{Entries, Index};
use super::outline::Outline;
use super::pages::Pages;
use crate::files::DatabaseFile;

/// `charge` is left with the answer's memory.
pub fn top_k(
    handle: &Handle,
    file: &RefCell<DatabaseFile>,
    name: &str,
    query: &Vector<'_>,
    count: usize,
    charge: &mut Charge,
) -> Result<Vec<Key>, SqliteError> {
    let index = Index::find(handle, name)?;
    let mut search = Search::new(&index.format, query, count)?;
    // A scout would find nothing that the search doesn't fetch by itself, and sooner.
    let Some(pages) = Pages::of(handle, file).filter(|_| count > 0) else { return Ok(Vec::new()) };
    let mut is_direct = !file.borrow().is_writing();
    loop {
        // Within a write this only fetches what SQLite is about to read.
        let outline = index.roots.map_or(Ok(None), |roots| Outline::read(&pages, roots.index, &search))?;
        if !is_direct {
            scan(index.entries(handle)?, &mut search, charge)?;
        } else if !outline.map_or(Ok(false), |outline| pages.scan(&outline, &mut search, charge))? {
            (search, is_direct) = (Search::new(&index.format, query, count)?, false);
            continue;
        }
        if !search.go_on() {
            break;
        }
    }
    let mut table =
        Table { pages, index: &index, query, vector: Nested::prepare(handle, &index.vector_sql)? };
    let mut nearest = search.shortlist().nearest(&mut table)?;
    // An index keeps a whole real number as an integer.
    for key in nearest.iter_mut().filter(|key| !index.has_rowids && matches!(key, Key::Integer(_))) {
        *key = Key::of(table.row(key)?.value(1)?).ok_or_else(damage)?;
    }
    charge.set(size_of_val(&*nearest) + nearest.iter().map(Key::heap_bytes).sum::<usize>())?;
    Ok(nearest)
}

fn scan(entries: Entries<'_>, search: &mut Search<Key>, charge: &mut Charge) -> Result<(), SqliteError> {
    let (Entries { mut rows, can_seek }, mut key_bytes) =
        (entries, search.keys().map(Key::heap_bytes).sum::<usize>());
    let mut sought = 0;
    while rows.step()? {
        let entry = match rows.value(0)? {
            ValueRef::Null => continue,
            ValueRef::Blob(entry) => entry,
            _ => return Err(damage()),
        };
        // In a damaged tree a seek may lead back, and would do so again each time.
        let cluster = cluster_of(entry).filter(|cluster| *cluster >= sought).ok_or_else(damage)?;
        let Some(wanted) = search.next_wanted(cluster) else { break };
        if wanted > cluster && can_seek {
            sought = wanted;
            rows.bind(ValueRef::Blob(&wanted.to_be_bytes()))?;
            continue;
        }
        let key = rows.value(1)?;
        search
            .offer(&[entry].as_slice(), |_| Key::of(key).inspect(|key| key_bytes += key.heap_bytes()))
            .ok_or_else(damage)?;
        charge.set(search.bytes() + key_bytes)?;
    }
    Ok(())
}

struct Table<'a> {
    pages: Pages<'a>,
    index: &'a Index,
    query: &'a Vector<'a>,
    vector: Nested<'a>,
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
        let (metric, query) = (self.index.format.layout.metric, self.query);
        Ok(metric.distance(&vector_of(self.row(key)?.value(0)?)?, query)?)
    }
}

impl Table<'_> {
    fn row(&mut self, key: &Key) -> Result<&Nested<'_>, SqliteError> {
        self.vector.bind(key.value())?;
        self.vector.step()?.then_some(&self.vector).ok_or_else(damage)
    }
}

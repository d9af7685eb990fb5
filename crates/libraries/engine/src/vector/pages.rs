//! A search's own reads of the snapshot's pages. It asks for a whole level of a tree at once, so a cold search waits once
//! for the index and once for its rows.
//!
//! A tree's right edge comes with the head, ahead of its level and without the leaves below it. So those are asked for
//! before the rest of the level is waited for.
//!
//! The pages are untrusted, and within a write they may be out of date. Whatever makes no sense is left to SQLite.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_budget::Predictor;
use tidewell_core::PageNo;
use tidewell_sqlite::{Charge, Handle, Key, SqliteError, failure, sys};
use tidewell_sqlite_file::{KeyPart, TREE_SHAPE, header};
use tidewell_vector::Search;

use super::entries::Scan;
use super::outline::Outline;
use crate::files::DatabaseFile;
use crate::monitor::Lookout;
use crate::prefetch::{self, Descent, Order, Ties};

/// SQLite's own limit.
pub const DEPTH_MAX: usize = 20;
const LEAVES_A_LOOK: usize = 16;

pub struct Pages<'a> {
    handle: &'a Handle,
    file: &'a RefCell<DatabaseFile>,
    lookout: Arc<Lookout>,
}

impl<'a> Pages<'a> {
    /// `None` on a scout's connection.
    pub fn of(handle: &'a Handle, file: &'a RefCell<DatabaseFile>) -> Option<Self> {
        Some(Self { handle, file, lookout: file.borrow().lookout.clone()? })
    }

    pub fn go_on(&self) -> Result<(), SqliteError> {
        super::go_on(self.handle)
    }

    pub fn count(&self) -> usize {
        self.file.borrow().snapshot().page_count() as usize
    }

    pub fn read(&self, page: u32) -> Result<Option<Bytes>, SqliteError> {
        let mut file = self.file.borrow_mut();
        let image = if page == 0 { Ok(None) } else { file.planned_page(page) };
        image.map_err(|error| failure(sys::SQLITE_IOERR, &file.failure.get_or_insert(error).message))
    }

    pub fn ask(&self, pages: impl IntoIterator<Item = u32>) {
        let file = self.file.borrow();
        self.lookout.usage.prefetch(&**file.snapshot(), Predictor::Vector, pages.into_iter());
    }

    fn in_header<T: Default>(&self, field: fn(&[u8]) -> T) -> Result<T, SqliteError> {
        Ok(self.read(1)?.map(|first| field(&first)).unwrap_or_default())
    }

    /// Offers each entry of the outline. False if one overflows its page, or makes no sense.
    pub fn scan(
        &self,
        outline: &Outline,
        search: &mut Search<Key>,
        charge: &mut Charge,
    ) -> Result<bool, SqliteError> {
        let leaves = &outline.nodes;
        let read = |at: usize| leaves.get(at).map_or(Ok(None), |leaf| self.read(leaf.page));
        let reserved_bytes = usize::from(self.in_header(header::reserved_bytes)?);
        let key_bytes = search.keys().map(Key::heap_bytes).sum();
        let mut scan = Scan { search, is_utf8: self.in_header(header::is_utf8)?, key_bytes };
        let (mut coming, mut asked) = ([read(0)?, read(1)?], outline.stretch);
        for (at, leaf) in leaves.iter().enumerate() {
            // Asking would double a warm scan's looks into the cache.
            while asked <= at + outline.stretch && self.file.borrow().is_cold() {
                asked = asked.max(at);
                outline.ask(self, asked);
                asked += outline.stretch;
            }
            if at % LEAVES_A_LOOK == 0 {
                charge.set(scan.bytes())?;
                self.go_on()?;
                let soon = Vec::from_iter(
                    leaves.iter().skip(at + coming.len()).take(LEAVES_A_LOOK).map(|leaf| PageNo(leaf.page)),
                );
                self.file.borrow().snapshot().preload(&soon);
            }
            let [Some(image), next] = coming else { return Ok(false) };
            coming = [next, read(at + 2)?];
            let usable = &image[..image.len() - reserved_bytes];
            if scan
                .offer_leaf(usable, leaf.next.as_deref(), coming[1].as_deref().unwrap_or_default())
                .is_none()
            {
                return Ok(false);
            }
        }
        charge.set(scan.bytes()).map(|()| true)
    }

    /// Takes every key down its table together, and asks for the start of whatever overflows from the pages on the way.
    /// Without rowids, SQLite reads each row that it compares.
    pub fn fetch_rows(
        &self,
        root: u32,
        order: Order,
        keys: &mut dyn Iterator<Item = &Key>,
    ) -> Result<(), SqliteError> {
        let descent = |key: &Key| {
            let part = match key {
                Key::Integer(integer) => KeyPart::Integer(*integer),
                Key::Text(text) => KeyPart::Text(text),
                Key::Blob(blob) => KeyPart::Blob(blob),
                Key::Real(_) => return None,
            };
            Some((
                root,
                Descent { key: vec![(prefetch::Key::from(part), order)], ties: Ties::First, row: None },
            ))
        };
        let mut keys: Vec<_> = keys.collect();
        keys.sort_by_key(|key| Reverse(key.value().as_i64().ok()));
        let mut descents: Vec<_> = keys.into_iter().filter_map(descent).collect();
        let shape = TREE_SHAPE.reserving(self.in_header(header::reserved_bytes)?);
        for _ in 0..DEPTH_MAX {
            self.ask(descents.iter().map(|(page, _)| *page));
            let (mut chains, mut edge) = (Vec::new(), descents.first().map(|(page, _)| *page));
            for (page, mut descent) in std::mem::take(&mut descents) {
                if edge.take_if(|edge| *edge != page).is_some() {
                    self.ask(descents.iter().map(|(child, _)| *child));
                }
                let Some(image) = self.read(page)? else { continue };
                chains.extend(shape.chains(PageNo(page), &image).iter().map(|chain| chain.first.0));
                descents.extend(descent.step(page, &image).map(|child| (child, descent)));
            }
            self.ask(chains);
            if descents.is_empty() {
                break;
            }
        }
        Ok(())
    }
}

//! A search's own reads of the snapshot's pages. It asks for a whole level of a tree at once, so a cold search waits once
//! for the index and once for its rows.
//!
//! A tree's right edge comes with the head, ahead of its level and without the leaves below it. So those are asked for
//! before the rest of the level is waited for.
//!
//! The pages are untrusted, and within a write they may be out of date. Whatever makes no sense is left to SQLite.

use std::cmp::Reverse;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::PageNo;
use tidewell_vector::Search;

use super::entries::Scan;
use super::{Key, failure};
use crate::TREE_SHAPE;
use crate::ffi::vector::Charge;
use crate::ffi::{Handle, SqliteError, sys};
use crate::prefetch::{self, Descent, Interior, KeyPart, Lookout, Order, Predictor, Ties};

/// SQLite's own limit.
const DEPTH_MAX: usize = 20;
/// Leaves are asked for in stretches of this size, one ahead of the scan.
const STRETCH_BYTES: usize = 8 << 20;
const LEAVES_A_LOOK: usize = 16;
/// In the file's header.
const RESERVED_BYTES_OFFSET: usize = 20;
const ENCODING_OFFSET: usize = 59;

pub struct Pages<'a> {
    handle: &'a Handle,
    lookout: Arc<Lookout>,
}

/// An index in its order. Interior pages hold entries too: one after each leaf but the last.
#[derive(Default)]
pub struct Outline {
    leaves: Vec<u32>,
    /// Each is a page from the start of its cell's payload on.
    between: Vec<Bytes>,
    stretch: usize,
    _charge: Charge,
}

impl<'a> Pages<'a> {
    /// `None` on a scout's connection.
    pub fn of(handle: &'a Handle) -> Option<Self> {
        Some(Self { handle, lookout: handle.hooks.file.borrow().lookout.clone()? })
    }

    /// Shares the thread, and fails if the statement must stop.
    pub fn go_on(&self) -> Result<(), SqliteError> {
        self.handle
            .hooks
            .may_go_on()
            .then_some(())
            .ok_or_else(|| failure(sys::SQLITE_INTERRUPT, "interrupted"))
    }

    fn read(&self, page: u32) -> Result<Option<Bytes>, SqliteError> {
        let mut file = self.handle.hooks.file.borrow_mut();
        let image = if page == 0 { Ok(None) } else { file.page(page) };
        image.map_err(|error| failure(sys::SQLITE_IOERR, &file.failure.get_or_insert(error).message))
    }

    fn ask(&self, pages: impl IntoIterator<Item = u32>) {
        let file = self.handle.hooks.file.borrow();
        self.lookout.usage.prefetch(&**file.snapshot(), Predictor::Vector, pages.into_iter());
    }

    fn header_byte(&self, offset: usize) -> Result<u8, SqliteError> {
        Ok(self.read(1)?.map_or(0, |first| first[offset]))
    }

    /// Reads an index's interior pages, and asks for its first leaves. It has no leaves if they make no sense.
    pub fn outline(&self, root: u32) -> Result<Outline, SqliteError> {
        let Some(image) = self.read(root)? else { return Ok(Outline::default()) };
        let (stretch, page_count) =
            (STRETCH_BYTES / image.len(), self.handle.hooks.file.borrow().snapshot().page_count());
        let (mut level, mut between, mut charge) = (vec![root], Vec::new(), Charge::default());
        for _ in 0..DEPTH_MAX {
            self.ask(level.iter().copied().take(stretch));
            if let [_, .., last] = level[..]
                && let Some(edge) = self.read(last)?.and_then(|image| Interior::new(last, &image))
            {
                self.ask(edge.children());
            }
            let (mut below, mut all_between, mut above) = (Vec::new(), Vec::new(), between.iter().cloned());
            for (at, &page) in level.iter().enumerate() {
                let Some(image) = self.read(page)? else { return Ok(Outline::default()) };
                let Some(interior) = Interior::new(page, &image).filter(|it| !it.is_table()) else {
                    let leaves = if at == 0 { level } else { Vec::new() };
                    return Ok(Outline { leaves, between, stretch, _charge: charge });
                };
                if at % stretch == 0 {
                    self.ask(level.iter().copied().skip(at + stretch).take(stretch));
                }
                below.extend(interior.children());
                let cells = (0..interior.child_count() - 1).map_while(|cell| interior.key(cell));
                all_between.extend(cells.map(|cell| image.slice_ref(cell)).chain(above.next()));
                if below.len() > page_count as usize {
                    return Ok(Outline::default());
                }
                charge
                    .set(all_between.capacity() * size_of::<Bytes>() + below.capacity() * size_of::<u32>())?;
                self.go_on()?;
            }
            (level, between) = (below, all_between);
        }
        Ok(Outline::default())
    }

    /// Offers each entry of an index. False if one overflows its page, or makes no sense.
    pub fn scan(
        &self,
        outline: &Outline,
        search: &mut Search<Key>,
        charge: &mut Charge,
    ) -> Result<bool, SqliteError> {
        let &Outline { ref leaves, ref between, stretch, .. } = outline;
        if leaves.len() != between.len() + 1 {
            return Ok(false);
        }
        let reserved_bytes = usize::from(self.header_byte(RESERVED_BYTES_OFFSET)?);
        let mut scan = Scan { search, is_utf8: self.header_byte(ENCODING_OFFSET)? == 1, key_bytes: 0 };
        let mut next = self.read(leaves[0])?;
        for at in 0..leaves.len() {
            if at % stretch == 0 {
                self.ask(leaves.iter().copied().skip(at + stretch).take(stretch));
            }
            if at % LEAVES_A_LOOK == 0 {
                charge.set(scan.bytes())?;
                self.go_on()?;
            }
            let Some(image) = next else { return Ok(false) };
            next = leaves.get(at + 1).map_or(Ok(None), |leaf| self.read(*leaf))?;
            let usable = &image[..image.len() - reserved_bytes];
            if scan.offer_leaf(usable, between.get(at), next.as_deref().unwrap_or_default()).is_none() {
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
        let shape = TREE_SHAPE.reserving(self.header_byte(RESERVED_BYTES_OFFSET)?);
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

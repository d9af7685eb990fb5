//! Routes, which say what SQLite will read after a page, so that a page server can send those pages with it.
//!
//! Otherwise each page of a descent is a call of its own, and a call costs both nodes far more than its page. A route
//! goes with the request for a missed page, as bytes that only [`follow_route`] understands. It is a guess: a wrong
//! one wastes some pages, and changes no answer. The pages are untrusted, so whatever makes no sense ends a route.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::format::append_postcard;
use tidewell_core::{PageNo, ReadClass};
use tidewell_sqlite_file::{IndexLeaf, Interior, KeyPart, fields, key_parts, read_varint};

use super::{cached, existing};
use crate::storage::Snapshot;

/// Through an index and its table, at SQLite's greatest depth.
pub(super) const STEPS_MAX: usize = 40;

#[derive(Clone, Serialize, Deserialize)]
enum Route {
    /// Every page of a tree.
    Whole,
    Descent(Descent),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Descent {
    pub key: Vec<(Key, Order)>,
    pub ties: Ties,
    /// Where the entry that it finds leads.
    pub row: Option<RowOfEntry>,
}

/// A [`KeyPart`] that owns its bytes.
#[derive(Clone, Hash, Serialize, Deserialize)]
pub enum Key {
    Integer(i64),
    Text(Bytes),
    Blob(Bytes),
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Order {
    pub is_descending: bool,
    pub folds_case: bool,
}

/// Which of an index's entries that begin with the key is sought.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ties {
    First,
    Last,
    /// Any of them, or one that the key doesn't tell apart. The route ends at the first that it meets.
    Unknown,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RowOfEntry {
    pub root: u32,
    /// The entry's fields that are the table's key. Empty for a rowid, which is its last.
    pub fields: Vec<(usize, Order)>,
}

impl Key {
    /// The memory that it holds beside itself.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Integer(_) => 0,
            Self::Text(bytes) | Self::Blob(bytes) => bytes.len(),
        }
    }
}

impl From<KeyPart<'_>> for Key {
    fn from(part: KeyPart<'_>) -> Self {
        match part {
            KeyPart::Integer(number) => Self::Integer(number),
            KeyPart::Text(bytes) => Self::Text(Bytes::copy_from_slice(bytes)),
            KeyPart::Blob(bytes) => Self::Blob(Bytes::copy_from_slice(bytes)),
        }
    }
}

/// Takes a route past one of its pages, and gives the pages that come next. This is a [`tidewell_core::Guide`].
pub fn follow_route(route: &mut Bytes, page: PageNo, image: &Bytes) -> Vec<PageNo> {
    let next = match postcard::from_bytes(route) {
        Ok(Route::Whole) => Interior::new(page.0, image).map_or_else(Vec::new, |it| it.children().collect()),
        Ok(Route::Descent(mut descent)) => {
            let next = descent.step(page.0, image);
            *route = Route::Descent(descent).encode();
            next.into_iter().collect()
        }
        Err(_) => Vec::new(),
    };
    next.into_iter().map(PageNo).collect()
}

impl Route {
    fn encode(&self) -> Bytes {
        append_postcard(self, Vec::new()).into()
    }
}

/// One statement's descents, each with the page that it has come to.
#[derive(Default)]
pub struct Routes(pub(crate) Vec<(u32, Descent)>);

impl Routes {
    /// An index is searched for a conflict, and then for the entry's place.
    pub(super) fn one_for_each_tree(mut self) -> impl Iterator<Item = (u32, Descent)> {
        self.0.sort_by_key(|(root, _)| *root);
        self.0.dedup_by_key(|(root, _)| *root);
        self.0.into_iter()
    }

    /// Asks for page 1 with the rest of its tree, which a new connection reads whole.
    pub fn fetch_schema(snapshot: &dyn Snapshot, class: ReadClass) {
        snapshot.fetch_along(PageNo(1), class, Route::Whole.encode());
    }

    /// Asks for a missed page with those that follow it, if a descent has come to it.
    pub fn fetch(&mut self, snapshot: &dyn Snapshot, page: PageNo, class: ReadClass) {
        self.0.retain_mut(|(at, descent)| {
            for _ in 0..STEPS_MAX {
                let Some(image) = cached(snapshot, *at) else { return true };
                let Some(next) = descent.step(*at, &image) else { break };
                *at = next;
            }
            false
        });
        if let Some((_, descent)) = self.0.iter().find(|(at, _)| *at == page.0) {
            snapshot.fetch_along(page, class, Route::Descent(descent.clone()).encode());
        }
    }
}

/// An insert's descents that have yet to reach their leaves. Each has its parent, and which child of that it has come to.
pub struct InsertRoutes(Vec<(u32, Descent, Option<Branch>)>);

type Branch = (Interior, usize);

impl From<Routes> for InsertRoutes {
    fn from(routes: Routes) -> Self {
        Self(routes.one_for_each_tree().map(|(root, descent)| (root, descent, None)).collect())
    }
}

impl InsertRoutes {
    /// Goes on as far as pages are cached, and adds those that aren't. A full leaf will be balanced with two neighbours, so
    /// those count too.
    pub fn advance(&mut self, snapshot: &dyn Snapshot, missed: &mut Vec<PageNo>) {
        self.0.retain_mut(|(at, descent, above)| {
            for _ in 0..STEPS_MAX {
                let Some(image) = cached(snapshot, *at) else {
                    missed.extend(existing(snapshot, *at));
                    return true;
                };
                let Some(interior) = Interior::new(*at, &image) else {
                    if let Some((parent, index)) = above.as_ref().filter(|_| !descent.fits_in(&image)) {
                        let neighbours = parent.around(*index).filter_map(|page| existing(snapshot, page));
                        missed.extend(neighbours.filter(|&page| snapshot.cached(page).is_none()));
                    }
                    break;
                };
                let index = descent.child_index(&interior, &image);
                let Some((index, child)) = index.and_then(|index| Some((index, interior.child(index)?)))
                else {
                    break;
                };
                (*at, *above) = (child, Some((interior, index)));
            }
            false
        });
    }
}

impl Descent {
    /// About what an index's entry with the key takes.
    pub(super) fn entry_bytes(&self) -> usize {
        const NUMBER_BYTES: usize = 8;
        let bytes = |(key, _): &(Key, Order)| match key {
            Key::Integer(_) => NUMBER_BYTES,
            Key::Text(bytes) | Key::Blob(bytes) => bytes.len() + 1,
        };
        self.key.iter().map(bytes).sum::<usize>() + 2 * NUMBER_BYTES
    }

    /// False if this is an index's leaf whose free space is too little for such an entry.
    pub(super) fn fits_in(&self, leaf: &[u8]) -> bool {
        IndexLeaf::new(leaf).is_none_or(|leaf| self.entry_bytes() <= leaf.free_bytes())
    }

    /// The page after this one.
    pub fn step(&mut self, page: u32, image: &Bytes) -> Option<u32> {
        let Some(interior) = Interior::new(page, image) else { return self.leave_index(image) };
        interior.child(self.child_index(&interior, image)?)
    }

    pub(super) fn child_index(&self, interior: &Interior, image: &[u8]) -> Option<usize> {
        let cells = interior.child_count() - 1;
        match (interior.is_table(), &self.key[..]) {
            (true, [(Key::Integer(rowid), _)]) => {
                search(cells, Ties::First, |cell| Some(read_varint(interior.key(cell)?)?.0.cmp(rowid)))
            }
            (true, _) => None,
            (false, _) => search(cells, self.ties, |cell| self.compare(record(interior.key(cell)?, image)?)),
        }
    }

    /// At an index's leaf, becomes the descent to its entry's row, and gives that table's root.
    pub(super) fn leave_index(&mut self, leaf: &[u8]) -> Option<u32> {
        let (row, cells) = (self.row.take()?, IndexLeaf::new(leaf)?);
        let entry = |cell| record(cells.cell(cell)?, leaf);
        let after = search(cells.cell_count(), self.ties, |cell| self.compare(entry(cell)?))?;
        let found = entry(after.checked_sub(usize::from(self.ties == Ties::Last))?)?;
        self.compare(found).filter(|order| order.is_eq())?;
        let rowid = [(fields(found)?.1.count().checked_sub(1)?, Order::default())];
        let part = |&(field, order): &(usize, Order)| Some((key_parts(found).nth(field)??.into(), order));
        let wanted = if row.fields.is_empty() { &rowid[..] } else { &row.fields };
        (self.key, self.ties) = (wanted.iter().map(part).collect::<Option<_>>()?, Ties::Unknown);
        Some(row.root)
    }

    /// Where an entry stands against the key. `None` if their types differ, since SQLite may have converted the key.
    fn compare(&self, entry: &[u8]) -> Option<Ordering> {
        let mut parts = key_parts(entry);
        for (key, Order { is_descending, folds_case }) in &self.key {
            let order = match (parts.next()?, key) {
                (None, _) => Ordering::Less,
                (Some(KeyPart::Integer(number)), Key::Integer(key)) => number.cmp(key),
                (Some(KeyPart::Text(text)), Key::Text(key)) if *folds_case => {
                    text.iter().map(u8::to_ascii_lowercase).cmp(key.iter().map(u8::to_ascii_lowercase))
                }
                (Some(KeyPart::Text(bytes)), Key::Text(key))
                | (Some(KeyPart::Blob(bytes)), Key::Blob(key)) => bytes.cmp(key),
                _ => return None,
            };
            if order.is_ne() {
                return Some(if *is_descending { order.reverse() } else { order });
            }
        }
        Some(Ordering::Equal)
    }
}

/// How many of some cells come before the key.
fn search(cells: usize, ties: Ties, compare: impl Fn(usize) -> Option<Ordering>) -> Option<usize> {
    let (mut low, mut high) = (0, cells);
    while low < high {
        let middle = low.midpoint(high);
        match (compare(middle)?, ties) {
            (Ordering::Equal, Ties::Unknown) => return None,
            (Ordering::Less, _) | (Ordering::Equal, Ties::Last) => low = middle + 1,
            _ => high = middle,
        }
    }
    Some(low)
}

/// The part of an index cell's record that is sure to be on its page.
fn record<'a>(cell: &'a [u8], page: &[u8]) -> Option<&'a [u8]> {
    let (record_bytes, length_bytes) = read_varint(cell)?;
    let local_bytes = |share: usize| (page.len().saturating_sub(12) * share / 255).saturating_sub(23);
    let is_whole = record_bytes as usize <= local_bytes(64);
    cell[length_bytes..].get(..if is_whole { record_bytes as usize } else { local_bytes(32) })
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// A page server runs this on every tenant's pages, and a panic would end it.
    #[test]
    fn no_page_makes_a_route_panic() {
        let (mut random, mut moves) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..200_000 {
            let mut byte = || [0, 1, 2, 3, 13, 15, 128, 255, random.random()][random.random_range(0..9)];
            let (page, mut image) = (byte().into(), (0..512).map(|_| byte()).collect::<Vec<u8>>());
            (image[0], image[3]) = ([2, 5, 10][usize::from(byte()) % 3], 0);
            (8..32).step_by(2).for_each(|pointer| image[pointer] %= 2);
            let key = [Key::Integer(1), Key::Text("".into())][usize::from(byte()) % 2].clone();
            let ties = [Ties::First, Ties::Last, Ties::Unknown][usize::from(byte()) % 3];
            let row =
                Some(RowOfEntry { root: 2, fields: vec![(1, Order::default()); usize::from(byte()) % 2] });
            let mut route =
                Route::Descent(Descent { key: vec![(key, Order::default())], ties, row }).encode();
            moves += follow_route(&mut route, PageNo(page), &image.into()).len();
        }
        assert!(moves > 1000, "only {moves} pages made any sense");
    }
}

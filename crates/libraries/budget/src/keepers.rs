//! Tells the transactions that keep copies of pages which pages each commit has changed.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tidewell_core::Position;

/// What has been committed since a transaction began to keep pages.
pub struct Changes {
    pub pages: RoaringBitmap,
    /// Every commit up to here has reported.
    pub known_to: Position,
    /// Reports that came ahead of an earlier one: each commit's position, by its base.
    early: BTreeMap<Position, Position>,
}

/// The transactions of one database that keep pages.
#[derive(Default)]
pub struct Keepers(Mutex<Vec<Weak<Mutex<Changes>>>>);

impl Keepers {
    /// Due under the write lock, with the newest position.
    pub fn join(&self, at: Position) -> Arc<Mutex<Changes>> {
        let changes = Changes { pages: RoaringBitmap::new(), known_to: at, early: BTreeMap::new() };
        let changes = Arc::new(Mutex::new(changes));
        self.0.lock().push(Arc::downgrade(&changes));
        changes
    }

    /// Due under the write lock. The result takes the commit's position, if it gets one.
    pub fn announce(
        &self,
        base: Position,
        pages: &dyn Fn() -> RoaringBitmap,
    ) -> impl FnOnce(Position) + use<> {
        let mut keepers = self.0.lock();
        keepers.retain(|keeper| keeper.strong_count() > 0);
        let told = Vec::from_iter(keepers.iter().filter_map(Weak::upgrade));
        let pages = if told.is_empty() { RoaringBitmap::new() } else { pages() };
        move |position| {
            for changes in told {
                let changes = &mut *changes.lock();
                changes.pages |= &pages;
                changes.early.insert(base, position);
                while let Some(next) = changes.early.remove(&changes.known_to) {
                    changes.known_to = next;
                }
            }
        }
    }
}

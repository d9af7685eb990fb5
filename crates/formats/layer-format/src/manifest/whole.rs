//! What only a manifest with all its parts can do.

use std::borrow::Borrow;
use std::ops::Deref;

use bytes::Bytes;
use tidewell_core::DatabaseId;

use super::{Manifest, listed};
use crate::{Block, Extent};

/// A pointer to a manifest of which every part is loaded.
#[derive(Clone)]
pub struct Whole<P>(P);

impl<P> Deref for Whole<P> {
    type Target = P;

    fn deref(&self) -> &P {
        &self.0
    }
}

impl<P: Deref<Target: Borrow<Manifest>>> Whole<P> {
    pub fn new(pointer: P) -> Option<Self> {
        let whole = Self(pointer);
        let lacks_a_part = whole.manifest().missing_parts().next().is_some();
        (!lacks_a_part).then_some(whole)
    }

    fn manifest(&self) -> &Manifest {
        self.0.deref().borrow()
    }

    pub fn into_inner(self) -> P {
        self.0
    }

    /// Its stored form, in order.
    pub fn pieces(&self) -> impl Iterator<Item = &Bytes> {
        self.manifest().loaded_parts().chain([&self.manifest().encoded])
    }

    /// The same snapshot, with each pack's owner changed.
    pub fn reowned(&self, owner: impl Fn(Option<DatabaseId>) -> Option<DatabaseId>) -> Manifest {
        let Manifest { outline, table, wake_set, parts, .. } = self.manifest();
        let mut outline = outline.clone();
        outline.packs.iter_mut().for_each(|pack| pack.owner = owner(pack.owner));
        let table = if parts.is_empty() { table.packed() } else { listed(parts).into() };
        let wake_set = Block::encode(&wake_set.entries().collect());
        Manifest::of(&outline, &table, &wake_set, self.manifest().loaded_parts().cloned())
    }

    pub fn blocks(&self) -> impl Iterator<Item = Extent> {
        let manifest = self.manifest();
        manifest.table.rows().map(|row| manifest.layer(row).extent)
    }

    /// The blocks that a later snapshot no longer has.
    pub fn superseded_by(&self, later: &Self) -> impl Iterator<Item = Extent> {
        let mut kept = Vec::from_iter(later.blocks());
        kept.sort_unstable();
        self.blocks().filter(move |extent| kept.binary_search(extent).is_err())
    }
}

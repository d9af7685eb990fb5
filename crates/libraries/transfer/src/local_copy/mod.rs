//! How a database's pages look in a client's local copy.
//!
//! The copy is in WAL mode. Its free space is zeroed, and so are the samples that `ANALYZE` has taken, which outlive their
//! rows. A page is sent again only when it must be, so its look depends on nothing but its own bytes and on whether it is
//! free, or holds samples or an R-Tree's nodes. The exception is the [muted](muting) schema that Turso's sync gets.

mod columns;
mod muting;

use std::collections::BTreeMap;

use bytes::Bytes;
pub use columns::Places;
use muting::{Definition, Muting};
use roaring::RoaringBitmap;
use tidewell_core::Position;
use tidewell_engine::VectorIndex;
use tidewell_hrana::push::MARKS_TABLE;
use tidewell_sqlite_file::Digits;

use crate::file::{
    Extent, Header, NodePages, RTrees, ReadPages, SchemaRow, Tables, TreePage, empty_database, normalize,
};

/// From this many pages on, an overflow page can begin with the same byte as an index's interior page.
const AMBIGUOUS_FROM_PAGES: u32 = 2 << 24;

/// A copy at one position.
pub struct LocalCopy {
    header: Header,
    position: Position,
    pub page_count: u32,
    trunks: RoaringBitmap,
    free: RoaringBitmap,
    samples: Extent,
    nodes: NodePages,
    /// The pages of `sqlite_stat1`.
    pub statistics: RoaringBitmap,
    /// Something in the schema that only SQLite's own engine can load, in words.
    pub speciality: Option<String>,
    muting: Muting,
    /// Each table's definition, by its name in lower case. Empty for an embedded replica.
    definitions: BTreeMap<String, String>,
}

/// Whose copy it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keeper {
    EmbeddedReplica,
    /// Until the upgrade from 0.3.0 is final, it gets the schema as it is stored.
    TursosSync {
        is_muted: bool,
    },
}

impl LocalCopy {
    /// The only page of a copy that has nothing in it.
    pub fn empty() -> Bytes {
        let mut page = empty_database();
        mark_as_wal(&mut page);
        page.into()
    }

    /// Reads the schema, the statistics and the list of free pages.
    pub async fn at<R: ReadPages>(
        position: Position,
        tables: Tables<R>,
        keeper: Keeper,
    ) -> Result<Self, R::Error> {
        let (mut samples, mut statistics, mut speciality) = (Vec::new(), Vec::new(), None);
        let mut r_trees = RTrees::default();
        let (mut to_mute, mut definitions, encoding) = (Vec::new(), BTreeMap::new(), tables.header.encoding);
        // Turso's engine reads only UTF-8.
        let is_muted = keeper == Keeper::TursosSync { is_muted: true } && encoding < 2;
        let virtual_table = |name: &str| format!("the virtual table {name:.100}");
        let schema = tables.records_with_pieces(vec![1], |record, pieces| {
            let Some(row) = SchemaRow::parse(record, encoding) else { return };
            r_trees.note(&row);
            match (&*row.kind, &*row.name) {
                ("table", "sqlite_stat1") => statistics.push(row.root),
                ("table", "sqlite_stat2" | "sqlite_stat3" | "sqlite_stat4") => samples.push(row.root),
                ("table", name) if row.root == 0 && !is_muted => speciality = Some(virtual_table(name)),
                ("index", name) if VectorIndex::parse(&row.sql).is_some() => {
                    speciality = Some(format!("the index {name:.100}, on libsql_vector_idx"));
                }
                _ if is_muted && row.root == 0 => to_mute.extend(Definition::of(&row, record, pieces)),
                ("table", name) if keeper != Keeper::EmbeddedReplica => {
                    definitions.insert(name.to_ascii_lowercase(), row.sql);
                }
                _ => {}
            }
        });
        schema.await?;
        let (muting, unhidden) = Muting::of(&to_mute);
        let speciality = speciality.or(unhidden.map(virtual_table));
        let nodes = r_trees.find(&tables).await?;
        let (samples, statistics) =
            (tables.records(samples, |_| {}).await?, tables.records(statistics, |_| {}).await?);
        let (statistics, page_count) = (statistics.tree | statistics.overflow, tables.page_count);
        let (mut trunks, mut free) = (RoaringBitmap::new(), RoaringBitmap::new());
        let mut trunk = tables.header.first_free_trunk;
        while (2..=page_count).contains(&trunk) && trunks.insert(trunk) {
            let page = tables.page(trunk).await?;
            let mut words = used_words(&page).iter().copied().map(u32::from_be_bytes);
            trunk = words.next().unwrap_or_default();
            free.extend(words.skip(1));
        }
        let (header, free) = (tables.header, free | &trunks);
        Ok(Self {
            header,
            position,
            page_count,
            free,
            trunks,
            samples,
            nodes,
            statistics,
            speciality,
            muting,
            definitions,
        })
    }

    /// Whether muting has changed any trigger.
    pub fn has_writing_triggers(&self) -> bool {
        self.muting.has_writing_triggers
    }

    pub fn has_been_pushed_to(&self) -> bool {
        self.definitions.contains_key(MARKS_TABLE)
    }

    /// The pages that muting changes.
    pub fn muted_pages(&self) -> RoaringBitmap {
        self.muting.differences(&Muting::default())
    }

    pub fn places(&self) -> Places {
        Places::of(&self.definitions)
    }

    /// A table in which a migration has moved columns since `earlier`.
    pub fn rearranged_since(&self, earlier: &Self) -> Option<&str> {
        let has_moved = |name, new| {
            earlier.definitions.get(name).is_some_and(|old| old != new && columns::have_moved(old, new))
        };
        self.definitions.iter().find(|(name, new)| has_moved(*name, *new)).map(|it| &**it.0)
    }

    /// The pages that have come into use or gone out of it since `earlier`, or have become or ceased to be trunks or
    /// those of samples, or are muted otherwise. Their bytes may be the same as before.
    pub fn repurposed_since(&self, earlier: &Self) -> RoaringBitmap {
        (&self.free ^ &earlier.free)
            | (&self.trunks ^ &earlier.trunks)
            | (&self.samples.tree ^ &earlier.samples.tree)
            | (&self.samples.overflow ^ &earlier.samples.overflow)
            | self.muting.differences(&earlier.muting)
    }

    /// Turns a stored page into the copy's.
    pub fn present(&self, number: u32, page: &mut [u8]) {
        let page = &mut page[..self.header.usable_bytes];
        if self.free.contains(number) {
            let used = if self.trunks.contains(number) { 4 * used_words(page).len() } else { 0 };
            page[used..].fill(0);
        } else if self.samples.overflow.contains(number) {
            page[4..].fill(0);
        } else if !self.is_pointer_map(number) && (page[0] != 2 || self.page_count < AMBIGUOUS_FROM_PAGES) {
            TreePage::wipe(number, page);
        }
        if self.samples.tree.contains(number) {
            TreePage::blank(number, page);
        }
        self.nodes.hide_ends(number, page);
        self.muting.apply(number, page);
        if number == 1 {
            normalize(page, self.page_count);
            mark_as_wal(page);
            Digits::of_stored(page).mark_file(page);
            // After a restore, the stored schema version can come again with another schema. An open connection
            // would go on with the one that it has parsed.
            page[40..44].copy_from_slice(&((self.position.0 % (1 << 30)) as u32 + 1).to_be_bytes());
        }
    }

    fn is_pointer_map(&self, number: u32) -> bool {
        let is_due = |number: u32| number % (self.header.usable_bytes as u32 / 5 + 1) == 2;
        let is_displaced = number - 1 == self.header.lock_page() && is_due(number - 1);
        self.header.largest_root != 0 && (is_due(number) || is_displaced)
    }
}

fn mark_as_wal(first_page: &mut [u8]) {
    first_page[18..20].fill(2);
}

/// A trunk's successor, its count of leaves, and the leaves.
fn used_words(trunk: &[u8]) -> &[[u8; 4]] {
    let words = trunk.as_chunks().0;
    &words[..words.len().min(2 + u32::from_be_bytes(words[1]) as usize)]
}

//! A snapshot is every page at one position. Its manifest says where each is.
//!
//! ```text
//! | outline's length: u32 | table's length: u32 | outline | table of groups, or 0: u32 and a list of parts | wake set: a block |
//! ```
//!
//! Each page lives in exactly one group. The wake set holds copies. A large manifest has its table and its
//! broad levels of upper pages in [`parts`], so that what every wake must read stays small.

mod parts;
mod v3;
mod whole;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::format::append_postcard;
use tidewell_core::{DatabaseId, Format, FormatError, PageNo, PageSize, TreeShape};

use self::parts::Part;
use self::v3::OutlineV3;
pub use self::whole::Whole;
use crate::table::{PackedRows, PlainRows, Section};
use crate::{Block, Entry, Extent, GroupKey, Layer, ObjectId, Result, Row, Table, word};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    /// The ancestor that owns it, if it isn't the database's own.
    pub owner: Option<DatabaseId>,
    pub id: ObjectId,
    pub length: u64,
}

/// What a snapshot knows of the trees above its groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crown {
    /// Ascending, like the next two.
    pub roots: Vec<PageNo>,
    /// Interior pages whose children are interior pages.
    pub upper: Vec<PageNo>,
    /// Lowest interior pages with too many bytes below them to make one group.
    pub wide: Vec<PageNo>,
    /// Where a chain takes several groups: each one's leader, in ascending order, and the next one's.
    pub sequels: Vec<(PageNo, PageNo)>,
    /// Pages that earlier wakes needed first, from before there were hot sets. Nothing adds to them.
    pub learned: Vec<PageNo>,
}

impl Crown {
    pub fn sequel(&self, leader: PageNo) -> Option<PageNo> {
        self.sequels.binary_search_by_key(&leader, |pair| pair.0).ok().map(|at| self.sequels[at].1)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    pub page_size: PageSize,
    pub page_count: u32,
    pub shape: Option<TreeShape>,
    pub packs: Vec<Pack>,
    /// By number: the index in `packs`, the offset and the length.
    pub sheets: BTreeMap<u32, (u16, u32, u32)>,
    pub crown: Crown,
    /// How many pages have ever been written whole, which new pages are.
    pub images: u64,
}

impl Format for Outline {
    const NAME: &'static str = "manifest";
    const MAGIC: [u8; 4] = *b"TWsn";
    const VERSION: u16 = 4;
}

/// The pages that travel with the head.
#[derive(Default)]
pub struct WakeSet {
    pub first: BTreeMap<PageNo, Entry>,
    /// Levels of many upper pages, of which a read needs one.
    pub broad: BTreeMap<PageNo, Entry>,
}

pub struct Manifest {
    pub outline: Outline,
    pub table: Table,
    /// Without the pages that are in parts.
    pub wake_set: Block,
    parts: Vec<Part>,
    /// The stored form, but for the parts. `table` and `wake_set` point into it.
    pub encoded: Bytes,
}

/// A table of no slices.
const NO_ROWS: [u8; 4] = [0; 4];

fn listed(parts: &[Part]) -> Vec<u8> {
    append_postcard(parts, NO_ROWS.to_vec())
}

impl Manifest {
    /// How many parts fit in the largest manifest that has none.
    const PARTS_IN_WHOLE: usize = 8;

    pub fn empty(page_size: PageSize) -> Self {
        let (packs, sheets, crown) = Default::default();
        let outline = Outline { page_size, page_count: 0, shape: None, packs, sheets, crown, images: 0 };
        Self::assemble(&outline, &Table::default(), WakeSet::default(), usize::MAX)
    }

    /// It has parts if it would otherwise be longer than `whole_bytes_max`.
    pub fn assemble(outline: &Outline, table: &Table, wake_set: WakeSet, whole_bytes_max: usize) -> Self {
        let (WakeSet { mut first, mut broad }, rows) = (wake_set, table.packed());
        let page_bytes: usize = first.values().chain(broad.values()).map(|entry| entry.bytes.len()).sum();
        if rows.len() + page_bytes <= whole_bytes_max {
            first.append(&mut broad);
            return Self::of(outline, &rows, &Block::encode(&first), []);
        }
        let (parts, bytes): (Vec<_>, Vec<_>) =
            parts::cut(table, broad, whole_bytes_max.div_ceil(Self::PARTS_IN_WHOLE)).into_iter().unzip();
        Self::of(outline, &listed(&parts), &Block::encode(&first), bytes)
    }

    fn of(
        outline: &Outline,
        table: &[u8],
        wake_set: &[u8],
        contents: impl IntoIterator<Item = Bytes>,
    ) -> Self {
        let outline = outline.encode();
        let lengths = [outline.len(), table.len()].map(|length| (length as u32).to_le_bytes());
        let encoded = [lengths.as_flattened(), &outline, table, wake_set].concat();
        let manifest = Self::decode(encoded.into()).expect("it was just encoded");
        for (number, bytes) in contents.into_iter().enumerate() {
            manifest.fill(number, bytes).expect("it was just encoded");
        }
        manifest
    }

    /// None of its parts is loaded.
    pub fn decode(encoded: Bytes) -> Result<Self, FormatError> {
        const MALFORMED: FormatError = FormatError::Malformed(Outline::NAME);
        if encoded.len() < 8 || word(&encoded, 0) as usize + word(&encoded, 4) as usize > encoded.len() - 8 {
            return Err(FormatError::Length(Outline::NAME));
        }
        let mut rest = encoded.slice(8..);
        let outline = rest.split_to(word(&encoded, 0) as usize);
        let table = rest.split_to(word(&encoded, 4) as usize);
        let (section, parts, outline) = match Outline::decode(&outline) {
            Ok(outline) => {
                let list = table.strip_prefix(&NO_ROWS).filter(|list| !list.is_empty());
                let parts = list.map_or(Ok(Vec::new()), postcard::from_bytes).or(Err(MALFORMED))?;
                let rows = PackedRows::decode(table, outline.packs.len())?;
                (Section::Packed(rows), parts, outline)
            }
            Err(FormatError::Version(_, OutlineV3::VERSION)) => {
                let outline = Outline::from(OutlineV3::decode(&outline)?);
                (Section::Plain(PlainRows::decode(table, outline.packs.len())?), Vec::new(), outline)
            }
            Err(error) => return Err(error),
        };
        if outline.sheets.values().any(|&(pack, ..)| usize::from(pack) >= outline.packs.len()) {
            return Err(MALFORMED);
        }
        let table = parts::table_in(&parts).unwrap_or_else(|| section.into());
        Ok(Self { outline, table, wake_set: Block::decode(rest)?, parts, encoded })
    }

    pub fn own_packs(&self) -> impl Iterator<Item = &Pack> {
        self.outline.packs.iter().filter(|pack| pack.owner.is_none())
    }

    fn extent(&self, (pack, offset, length): (u16, u32, u32)) -> Extent {
        let Pack { owner, id, .. } = self.outline.packs[usize::from(pack)];
        Extent { owner, object: id, offset, length }
    }

    pub fn layer(&self, row: Row) -> Layer {
        Layer { extent: self.extent((row.object, row.offset, row.length)), members: row.members }
    }

    pub fn groups(&self) -> BTreeMap<GroupKey, Vec<Layer>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        self.table.rows().for_each(|row| groups.entry(row.group).or_default().push(self.layer(row)));
        groups
    }

    pub fn sheet_extents(&self) -> BTreeMap<u32, Extent> {
        self.outline.sheets.iter().map(|(&number, &place)| (number, self.extent(place))).collect()
    }

    pub fn sheet_extent(&self, number: u32) -> Option<Extent> {
        self.outline.sheets.get(&number).map(|&place| self.extent(place))
    }
}

//! The parts of a large manifest, which lie just before it in its head and are loaded as reads need them.
//!
//! ```text
//! | sections of the table | blocks of upper pages | the manifest, which lists them |      each one sealed
//! ```

use std::collections::BTreeMap;
use std::sync::OnceLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::{FormatError, PageNo};

use crate::table::{PackedRows, Section};
use crate::{Block, Entry, Extent, GroupKey, Manifest, SLOT_BYTES, Table};

/// A packed row's usual size.
const ROW_BYTES: usize = 7;
const MALFORMED: FormatError = FormatError::Malformed("list of a manifest's parts");

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Holds {
    /// The rows from this group on.
    Rows(GroupKey),
    /// Ascending, and after those of the part before.
    Pages(Vec<PageNo>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Part {
    holds: Holds,
    sealed_length: u32,
    #[serde(skip)]
    loaded: OnceLock<(Bytes, Option<Block>)>,
}

/// Cuts a table and some pages into parts of about this size, and gives each with its bytes.
pub(crate) fn cut(table: &Table, pages: BTreeMap<PageNo, Entry>, part_bytes: usize) -> Vec<(Part, Bytes)> {
    let rows: Vec<_> = table.rows().collect();
    let stacks: Vec<_> = rows.chunk_by(|low, high| low.group == high.group).collect();
    let sections = runs(stacks, part_bytes, |stack| stack.len() * ROW_BYTES).into_iter().map(|stacks| {
        (Holds::Rows(stacks[0][0].group), PackedRows::encode(stacks.concat().into_iter()).bytes)
    });
    let blocks =
        runs(pages, part_bytes, |(_, entry)| entry.bytes.len() + SLOT_BYTES).into_iter().map(|run| {
            let pages = run.iter().map(|&(page, _)| page).collect();
            (Holds::Pages(pages), Block::encode(&run.into_iter().collect()).into())
        });
    let part = |(holds, bytes): (Holds, Bytes)| {
        (Part { holds, sealed_length: Extent::sealed_length(&bytes), loaded: OnceLock::new() }, bytes)
    };
    sections.chain(blocks).map(part).collect()
}

fn runs<T>(items: impl IntoIterator<Item = T>, run_bytes: usize, bytes: fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut runs, mut room) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        if room == 0 {
            runs.push(Vec::new());
            room = run_bytes;
        }
        room = room.saturating_sub(bytes(&item));
        runs.last_mut().expect("there is a run").push(item);
    }
    runs
}

/// The table that these parts begin with, none of it loaded. There is none if they don't.
pub(crate) fn table_in(parts: &[Part]) -> Option<Table> {
    let section = |part: &Part| match part.holds {
        Holds::Rows(first) => Some((first, OnceLock::new())),
        Holds::Pages(_) => None,
    };
    Some(Table { sections: parts.iter().map_while(section).collect() }).filter(|it| !it.sections.is_empty())
}

impl Manifest {
    /// Where each part is, given where the manifest is.
    pub fn part_extents(&self, manifest: Extent) -> Result<Vec<Extent>, FormatError> {
        let mut offset =
            u32::try_from(self.parts_bytes()).ok().and_then(|it| manifest.offset.checked_sub(it));
        let extent = |part: &Part| {
            let extent = Extent { offset: offset?, length: part.sealed_length, ..manifest };
            offset = Some(extent.offset + extent.length);
            Some(extent)
        };
        self.parts.iter().map(extent).collect::<Option<_>>().ok_or(MALFORMED)
    }

    pub fn parts_bytes(&self) -> usize {
        self.parts.iter().map(|part| part.sealed_length as usize).sum()
    }

    /// Takes in a part's bytes.
    pub fn fill(&self, number: usize, bytes: Bytes) -> Result<(), FormatError> {
        let block = match self.table.sections.get(number) {
            Some((_, section)) if matches!(self.parts[number].holds, Holds::Rows(_)) => {
                _ = section
                    .set(Section::Packed(PackedRows::decode(bytes.clone(), self.outline.packs.len())?));
                None
            }
            _ => Some(Block::decode(bytes.clone())?),
        };
        _ = self.parts[number].loaded.set((bytes, block));
        Ok(())
    }

    pub fn missing_parts(&self) -> impl Iterator<Item = usize> {
        (0..self.parts.len()).filter(|&number| self.is_missing(number))
    }

    fn is_missing(&self, number: usize) -> bool {
        self.parts.get(number).is_some_and(|part| part.loaded.get().is_none())
    }

    /// The part that must be loaded before the table is asked about this group, unless it has been.
    pub fn missing_part_for_group(&self, group: GroupKey) -> Option<usize> {
        let number = self.table.section_of(group);
        self.table.sections[number].1.get().is_none().then_some(number)
    }

    /// The part that must be loaded before [`Self::carried`] gives this page, unless it has been.
    pub fn missing_part_for_page(&self, page: PageNo) -> Option<usize> {
        self.part_with(page).filter(|&number| self.is_missing(number))
    }

    fn part_with(&self, page: PageNo) -> Option<usize> {
        let has =
            |part: &Part| matches!(&part.holds, Holds::Pages(pages) if pages.binary_search(&page).is_ok());
        self.parts.iter().position(has)
    }

    /// Whether the page is in the wake set.
    pub fn carries(&self, page: PageNo) -> bool {
        self.wake_set.get(page).is_some() || self.part_with(page).is_some()
    }

    /// The pages of the wake set.
    pub fn carried_pages(&self) -> impl Iterator<Item = PageNo> {
        let in_parts = self.parts.iter().flat_map(|part| match &part.holds {
            Holds::Pages(pages) => &pages[..],
            Holds::Rows(_) => &[],
        });
        self.wake_set.entries().map(|(page, _)| page).chain(in_parts.copied())
    }

    /// A page of the wake set, if it is loaded.
    pub fn carried(&self, page: PageNo) -> Option<Entry> {
        let in_part = || self.parts[self.part_with(page)?].loaded.get()?.1.as_ref()?.get(page);
        self.wake_set.get(page).or_else(in_part)
    }

    pub(super) fn loaded_parts(&self) -> impl Iterator<Item = &Bytes> {
        self.parts.iter().filter_map(|part| Some(&part.loaded.get()?.0))
    }
}

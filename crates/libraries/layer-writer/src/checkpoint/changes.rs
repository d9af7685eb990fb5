//! What a checkpoint folds in: one entry for each changed page, from records or from a spool.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tidewell_core::{PageNo, PageSize, TreeShape};
use tidewell_layer_format::{Entry, Error, Kind, Point, Records, Result};
use tidewell_layer_reader::blocking;

use crate::Spool;
use crate::layout::Links;

const PAGES_A_TASK: usize = 1024;
const TASKS: usize = 6;
/// Compressing a shorter difference saves too little for its time, since it will soon be merged.
const PACK_DIFFERENCE_FROM_BYTES: usize = 768;

pub(crate) enum Changes {
    Memory(Folded),
    Spool(Arc<Spool>),
}

#[derive(Default)]
pub(crate) struct Folded {
    /// By ascending page. Most passes go in this order, which is also the directory's.
    pub entries: Vec<(PageNo, Entry)>,
    places: FxHashMap<PageNo, Place>,
    /// The differences among them that compress, as they will be stored unless they are merged.
    packed: FxHashMap<PageNo, Entry>,
    /// Of the images among them.
    links: Links,
    /// Each page whose difference *borrows*, which is to copy from another page, with all its sources.
    borrowers: FxHashMap<PageNo, Vec<PageNo>>,
}

/// It answers most questions about an entry, without a second miss of the processor's cache.
#[derive(Clone, Copy)]
struct Place {
    index: u32,
    length: u32,
    is_image: bool,
}

impl Folded {
    pub fn get(&self, page: PageNo) -> Option<&Entry> {
        self.places.get(&page).map(|place| &self.entries[place.index as usize].1)
    }
}

/// Compresses the images among some records that their checkpoint needn't look at again. It blocks.
pub(crate) fn pack(records: &Records, size: PageSize, shape: &TreeShape) {
    records.pack(|page, image| {
        let mut links = Links::default();
        image.page(size).map(|bytes| links.note(shape, page, &bytes)).is_ok() && links.is_empty()
    });
}

impl Changes {
    pub async fn of_records(
        records: Arc<Records>,
        at: Point,
        size: PageSize,
        shape: Option<TreeShape>,
    ) -> Result<Self> {
        let mut pages = records.pages(at);
        pages.sort_unstable();
        let batches: Vec<_> = pages.chunks(PAGES_A_TASK).map(<[_]>::to_vec).collect();
        let fold = |pages: Vec<PageNo>| {
            let records = records.clone();
            blocking(move || {
                let (mut entries, mut links, mut borrowers) = (Vec::new(), Links::default(), Vec::new());
                let mut packed = Vec::new();
                for page in pages {
                    let entry = records.entry(page, at.position, size)?.expect("it changed");
                    // Looked at before it is compressed. One that [`pack`] has compressed has no links.
                    if let Some(shape) = shape.filter(|_| entry.kind == Kind::Image && !entry.packed) {
                        links.note(&shape, page, &entry.page(size).map_err(Error::in_page(page))?);
                    }
                    let sources = entry.sources(page, size).map_err(Error::in_page(page))?;
                    if sources.iter().any(|&source| source != page) {
                        borrowers.push((page, sources));
                    }
                    // A difference is read again, so it is kept both ways.
                    if entry.kind != Kind::Image && entry.bytes.len() >= PACK_DIFFERENCE_FROM_BYTES {
                        packed.extend(Some((page, entry.clone().pack())).filter(|(_, it)| it.packed));
                    }
                    entries.push((page, if entry.kind == Kind::Image { entry.pack() } else { entry }));
                }
                Ok((entries, packed, links, borrowers))
            })
        };
        let parts: Vec<_> = stream::iter(batches).map(fold).buffered(TASKS).try_collect().await?;
        let (mut entries, mut folded) = (Vec::with_capacity(pages.len()), Folded::default());
        for (part, packed, links, borrowers) in parts {
            folded.packed.extend(packed);
            entries.extend(part);
            folded.links.extend(links);
            folded.borrowers.extend(borrowers);
        }
        let place = |(index, (page, entry)): (u32, &(PageNo, Entry))| {
            (*page, Place { index, length: entry.bytes.len() as u32, is_image: entry.kind == Kind::Image })
        };
        let places = (0..).zip(&entries).map(place).collect();
        Ok(Self::Memory(Folded { entries, places, ..folded }))
    }

    /// The links of the changed images. A spool gives its own up, so this is asked once.
    pub fn links(&self) -> Result<Links> {
        match self {
            Self::Memory(folded) => Ok(folded.links.clone()),
            Self::Spool(spool) => spool.take_links(),
        }
    }

    /// Ascending.
    pub fn pages(&self) -> Vec<PageNo> {
        match self {
            Self::Memory(folded) => folded.entries.iter().map(|&(page, _)| page).collect(),
            Self::Spool(spool) => spool.pages(),
        }
    }

    pub fn entry(&self, page: PageNo) -> Result<Option<Entry>> {
        match self {
            Self::Memory(folded) => Ok(folded.get(page).cloned()),
            Self::Spool(spool) => spool.entry(page),
        }
    }

    /// The compressed form of an entry, if that is the page's difference among these and has one.
    pub fn packed(&self, page: PageNo, entry: &Entry) -> Option<&Entry> {
        let Self::Memory(folded) = self else { return None };
        folded.packed.get(&page).filter(|_| folded.get(page) == Some(entry))
    }

    /// A spool's count as endless.
    pub fn bytes(&self) -> u64 {
        let Self::Memory(folded) = self else { return u64::MAX };
        folded.entries.iter().map(|(_, entry)| entry.bytes.len() as u64).sum()
    }

    pub fn entry_bytes(&self, page: PageNo) -> Option<usize> {
        match self {
            Self::Memory(folded) => folded.places.get(&page).map(|place| place.length as usize),
            Self::Spool(spool) => spool.entry_bytes(page),
        }
    }

    /// How much of a page its change replaces, and with how many bytes once those are compressed.
    pub fn replaces(&self, page: PageNo, size: PageSize) -> (f64, usize) {
        let Some(bytes) = self.entry_bytes(page) else { return (0.0, 0) };
        match self {
            Self::Memory(folded) if !self.is_image(page) => (
                (bytes as f64 / size.bytes() as f64).min(1.0),
                folded.packed.get(&page).map_or(bytes, |it| it.bytes.len()),
            ),
            _ => (1.0, bytes),
        }
    }

    pub fn is_image(&self, page: PageNo) -> bool {
        match self {
            Self::Memory(folded) => folded.places.get(&page).is_some_and(|place| place.is_image),
            Self::Spool(spool) => spool.entry_bytes(page).is_some(),
        }
    }

    pub fn borrowers(&self) -> &FxHashMap<PageNo, Vec<PageNo>> {
        static NONE: FxHashMap<PageNo, Vec<PageNo>> = FxHashMap::with_hasher(FxBuildHasher);
        if let Self::Memory(folded) = self { &folded.borrowers } else { &NONE }
    }

    /// Whether a page's contents may have nothing to do with what it held before.
    pub fn is_rewritten(&self, page: PageNo) -> bool {
        self.is_image(page) || self.borrowers().contains_key(&page)
    }
}

//! What a checkpoint folds in: one entry for each changed page, from records or from a spool.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{PageNo, PageSize, TreeShape};
use tidewell_layer_format::{Entry, Error, Kind, Point, Records, Result};
use tidewell_layer_reader::blocking;

use crate::Spool;
use crate::layout::Links;

const PAGES_A_TASK: usize = 1024;
const TASKS: usize = 6;

pub(crate) enum Changes {
    /// With the links of the images among them.
    Memory(BTreeMap<PageNo, Entry>, Links),
    Spool(Arc<Spool>),
}

impl Changes {
    pub async fn of_records(
        records: Arc<Records>,
        at: Point,
        size: PageSize,
        shape: Option<TreeShape>,
    ) -> Result<Self> {
        let batches: Vec<_> = records.pages(at).chunks(PAGES_A_TASK).map(<[_]>::to_vec).collect();
        let fold = |pages: Vec<PageNo>| {
            let records = records.clone();
            blocking(move || {
                let (mut entries, mut links) = (Vec::new(), Links::default());
                for page in pages {
                    let entry = records.entry(page, at.position, size)?.expect("it changed");
                    // Looked at before it is compressed.
                    if let Some(shape) = shape.filter(|_| entry.kind == Kind::Image) {
                        links.note(&shape, page, &entry.page(size).map_err(Error::in_page(page))?);
                    }
                    entries.push((page, entry.pack()));
                }
                Ok((entries, links))
            })
        };
        let folded: Vec<_> = stream::iter(batches).map(fold).buffer_unordered(TASKS).try_collect().await?;
        let (entries, parts): (Vec<_>, Vec<_>) = folded.into_iter().unzip();
        let mut links = Links::default();
        parts.into_iter().for_each(|part| links.extend(part));
        Ok(Self::Memory(entries.into_iter().flatten().collect(), links))
    }

    /// The links of the changed images. A spool gives its own up, so this is asked once.
    pub fn links(&self) -> Result<Links> {
        match self {
            Self::Memory(_, links) => Ok(links.clone()),
            Self::Spool(spool) => spool.take_links(),
        }
    }

    /// Ascending.
    pub fn pages(&self) -> Vec<PageNo> {
        match self {
            Self::Memory(entries, _) => entries.keys().copied().collect(),
            Self::Spool(spool) => spool.pages(),
        }
    }

    pub fn entry(&self, page: PageNo) -> Result<Option<Entry>> {
        match self {
            Self::Memory(entries, _) => Ok(entries.get(&page).cloned()),
            Self::Spool(spool) => spool.entry(page),
        }
    }

    pub fn entry_bytes(&self, page: PageNo) -> Option<usize> {
        match self {
            Self::Memory(entries, _) => entries.get(&page).map(|entry| entry.bytes.len()),
            Self::Spool(spool) => spool.entry_bytes(page),
        }
    }

    pub fn is_image(&self, page: PageNo) -> bool {
        match self {
            Self::Memory(entries, _) => entries.get(&page).is_some_and(|entry| entry.kind == Kind::Image),
            Self::Spool(spool) => spool.entry_bytes(page).is_some(),
        }
    }
}

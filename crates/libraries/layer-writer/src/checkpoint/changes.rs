//! What a checkpoint folds in: one entry for each changed page, from records or from a spool.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{PageNo, PageSize, TreeShape};
use tidewell_layer_format::{Entry, Error, Kind, Point, Records, Result};
use tidewell_layer_reader::blocking;

use crate::Spool;

const PAGES_A_TASK: usize = 1024;
const TASKS: usize = 6;

pub(crate) enum Changes {
    /// With the children of those images that are branch pages.
    Memory(BTreeMap<PageNo, Entry>, BTreeMap<PageNo, Vec<PageNo>>),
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
            let fold = move |page| {
                let entry = records.entry(page, at.position, size)?.expect("it changed");
                // Looked at before it is compressed, since few are branch pages.
                let children = match shape.filter(|_| entry.kind == Kind::Image) {
                    Some(shape) => shape.children(page, &entry.page(size).map_err(Error::in_page(page))?),
                    None => None,
                };
                Ok(((page, entry.pack()), children.map(|children| (page, children))))
            };
            blocking(move || pages.into_iter().map(fold).collect::<Result<Vec<_>>>())
        };
        let folded = stream::iter(batches).map(fold).buffer_unordered(TASKS).try_concat().await?;
        let (entries, branches): (Vec<_>, Vec<_>) = folded.into_iter().unzip();
        Ok(Self::Memory(entries.into_iter().collect(), branches.into_iter().flatten().collect()))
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

//! When a database's signposts are made again, and what whoever makes them reads.

use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::{DatabaseId, Generation, PageNo, Signposts, Timestamp};
use tidewell_layer_format::{Error, Result, Retention};
use tidewell_layer_reader::{Head, Reader, Store, View};

use crate::draft::Draft;
use crate::{SignpostWriter, Spool};

/// A smaller database gets no signposts.
const BYTES_MIN: u64 = 4 << 20;
/// A survey reads whole indexes, so it waits until one page in this many has been written whole since the last.
const PAGES_A_NEW_PAGE: u64 = 16;

/// A database's trees, as a survey reads them.
#[derive(Clone)]
pub struct Trees {
    pub(crate) reader: Reader,
    pub(crate) source: Source,
}

#[derive(Clone)]
pub(crate) enum Source {
    Stored(Box<View>),
    Import(Arc<Spool>),
}

impl Trees {
    pub async fn read(&self, page: PageNo) -> Result<Bytes> {
        match &self.source {
            Source::Stored(view) => view.read(page).await,
            Source::Import(spool) => spool.read(page)?.ok_or_else(|| Error::never_written(page)),
        }
    }

    pub fn page_count(&self) -> u32 {
        self.reader.snapshot.outline.page_count
    }

    pub fn is_above_groups(&self, page: PageNo) -> bool {
        self.reader.snapshot.outline.crown.upper.binary_search(&page).is_ok()
    }

    pub fn travels_with_head(&self, page: PageNo) -> bool {
        self.reader.snapshot.carries(page)
    }

    pub fn is_worth_a_survey(&self) -> bool {
        self.bytes() >= BYTES_MIN
    }

    fn bytes(&self) -> u64 {
        u64::from(self.page_count()) * self.reader.size().bytes() as u64
    }

    /// Uploads signposts. They are a stray until a head of this generation names them.
    pub async fn store(&self, writer: SignpostWriter, generation: Generation) -> Result<Option<Signposts>> {
        writer.finish(&self.reader.store, self.reader.database, generation, self.bytes()).await
    }
}

/// Whether so much has been written since the last survey that it is time for another.
pub fn wants_survey(head: &Head) -> bool {
    let pages = u64::from(head.root.epoch.start.page_count);
    pages * head.page_size().bytes() as u64 >= BYTES_MIN
        && head.root.images.abs_diff(head.root.images_surveyed) * PAGES_A_NEW_PAGE >= pages
}

/// The trees of a head's snapshot. A survey fails if later heads have that deleted meanwhile.
pub async fn trees(store: &Store, database: DatabaseId, head: &tidewell_core::HeadRef) -> Result<Trees> {
    let head = Head::open(&store.background(), database, head).await?;
    let view = head.view(head.root.epoch.start.position).await?;
    Ok(Trees { reader: view.reader.clone(), source: Source::Stored(view.into()) })
}

/// Uploads this settled head's successor, which has the signposts from a survey of the given date.
pub async fn with_signposts(
    head: &Head,
    signposts: Option<Signposts>,
    images_written: u64,
    generation: Generation,
    retention: &Retention,
    is_past_0_4: bool,
) -> Result<Head> {
    let mut draft = Draft::after(head, generation, Timestamp(0)).await?;
    draft.may_repeat_ledger = is_past_0_4;
    draft.restate(head.shelf.snapshot(head.root.epoch.snapshot).await?);
    draft.gather_log().await?;
    draft.signpost(signposts, images_written);
    draft.finish(retention).await
}

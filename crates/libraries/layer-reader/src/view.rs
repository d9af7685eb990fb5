//! A database at one position: a snapshot, with whatever has been committed since laid over it.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use tidewell_core::{ObjectRef, PageNo, PageSize, Position, ReadClass};
use tidewell_layer_format::{Block, Entry, Epoch, Error, LargeManifest, Point, Records, Result};

use crate::{GroupRoom, Reader, large};

/// A stretch of commits that no snapshot holds yet.
#[derive(Clone)]
pub enum Span {
    Records(Arc<Records>),
    Large(Point, Arc<LargeManifest>),
    Restore(Point, Arc<Target>),
    Unread(Point, Arc<Unread>),
}

/// Commits that damage has kept from being loaded. That fails only the reads that get so far, so a restore can get past it.
pub struct Unread {
    pub commits: StoredCommits,
    pub damage: Error,
}

#[derive(Clone)]
pub enum StoredCommits {
    Records(Epoch),
    /// A large transaction's manifest.
    Large(ObjectRef),
}

/// What a restore has brought back.
pub struct Target {
    pub position: Position,
    /// Damage there fails only the reads that get so far, so that a later restore can get past it.
    pub view: Result<View>,
}

impl Span {
    /// Stands for commits whose load has failed so. Fails for anything but damage.
    pub fn unread(end: Point, commits: StoredCommits, error: Error) -> Result<Self> {
        if !error.is_damage() {
            return Err(error);
        }
        Ok(Self::Unread(end, Arc::new(Unread { commits, damage: error })))
    }

    pub fn end(&self) -> Point {
        match self {
            Self::Records(records) => records.end(),
            Self::Large(point, _) | Self::Restore(point, _) | Self::Unread(point, _) => *point,
        }
    }

    /// Its last point that passes a test which earlier points all pass, or that from which its records start.
    pub fn last_point(&self, test: impl Fn(&Point) -> bool) -> Point {
        match self {
            Self::Records(records) => records.last_point(test),
            pointer => pointer.end(),
        }
    }

    pub fn first(&self) -> Position {
        match self {
            Self::Records(records) => records.after.position.next(),
            Self::Large(point, _) | Self::Restore(point, _) => point.position,
            Self::Unread(point, unread) => match &unread.commits {
                StoredCommits::Records(part) => part.start.position.next(),
                StoredCommits::Large(_) => point.position,
            },
        }
    }
}

#[derive(Clone)]
pub struct View {
    pub reader: Reader,
    /// Oldest first. A head's view has just one, of records, unless its log has pointers.
    pub spans: Vec<Span>,
    pub point: Point,
}

impl View {
    pub fn point(&self) -> Point {
        self.point
    }

    /// The same view, whose reads are made in this class.
    #[must_use]
    pub fn in_class(mut self, class: ReadClass) -> Self {
        self.reader.store = self.reader.store.in_class(class);
        self
    }

    /// The same view, for a reader that will go on to the rest of each page's group.
    #[must_use]
    pub fn reading_whole_groups(mut self) -> Self {
        self.reader.store = self.reader.store.reading_whole_groups();
        self
    }

    /// The same view, for a reader that will want many leaves of each group.
    #[must_use]
    pub fn reading_in_bulk(mut self) -> Self {
        self.reader.store = self.reader.store.reading_in_bulk();
        self
    }

    /// The same view, whose reads wait for room for their blocks.
    #[must_use]
    pub fn holding_groups_in(mut self, room: Arc<GroupRoom>) -> Self {
        self.reader.store = self.reader.store.holding_groups_in(room);
        self
    }

    pub fn page_count(&self) -> u32 {
        self.point.page_count
    }

    pub fn page_size(&self) -> PageSize {
        self.reader.size()
    }

    pub async fn read(&self, page: PageNo) -> Result<Bytes> {
        let image = self.read_over(&[], page).await?;
        self.reader.remember(page, &image);
        Ok(image)
    }

    /// The same, but it looks first in these blocks, which are none or the whole stack of one of the snapshot's groups.
    pub(crate) async fn read_over(&self, stack: &[Arc<Block>], page: PageNo) -> Result<Bytes> {
        if !(1..=self.page_count()).contains(&page.0) {
            return Err(Error::NoSuchPage { page, page_count: self.page_count() });
        }
        self.image_in(&self.spans, stack, page).await?.page(self.page_size()).map_err(Error::in_page(page))
    }

    /// The page that follows this one, if it is part of a chain.
    pub fn next_in_chain(&self, page: PageNo, image: &[u8]) -> Option<PageNo> {
        self.reader.snapshot.outline.shape?.next_in_chain(page, image).filter(|next| next.0 != 0)
    }

    /// A page's image, perhaps still compressed.
    pub async fn image(&self, page: PageNo) -> Result<Entry> {
        self.image_in(&self.spans, &[], page).await
    }

    /// The same, after only these spans.
    fn image_in<'a>(
        &'a self,
        spans: &'a [Span],
        stack: &'a [Arc<Block>],
        page: PageNo,
    ) -> BoxFuture<'a, Result<Entry>> {
        Box::pin(async move {
            for (at, span) in spans.iter().enumerate().rev() {
                let entry = match span {
                    Span::Records(records) => records.entry(page, self.point.position, self.page_size())?,
                    Span::Large(_, manifest) => {
                        Box::pin(large::image(manifest, &self.reader.store, page)).await?
                    }
                    Span::Unread(_, unread) => return Err(unread.damage.clone()),
                    Span::Restore(_, target) => {
                        let target = Box::new(target.view.clone()?.in_class(self.reader.store.class()));
                        Some(target.image_in(&target.spans, &[], page).await?)
                    }
                };
                if let Some(entry) = entry {
                    return entry
                        .over(page, self.page_size(), |source| self.image_in(&spans[..at], stack, source))
                        .await;
                }
            }
            match self.reader.find_in(stack, page)? {
                Some(entry) => Ok(entry),
                None => self.reader.image(page).await,
            }
        })
    }

    /// Its records, if they are all that it lays over its snapshot.
    pub fn records(&self) -> Option<Arc<Records>> {
        match &self.spans[..] {
            [Span::Records(records)] => Some(records.clone()),
            _ => None,
        }
    }
}

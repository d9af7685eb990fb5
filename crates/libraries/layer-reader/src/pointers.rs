//! Reads the large transactions and restores that lie in an epoch's log.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use tidewell_core::{Format, ObjectRef, PageNo, Position};
use tidewell_layer_format::{
    Epoch, Error, Extent, LargeManifest, LogPart, Point, Pointer, Result, in_object,
};

use crate::store::pieces::load_piece;
use crate::{Head, Reader, Shelf, Span, StoredChunk, StoredCommits, Target, View, large};

impl Shelf {
    /// A restore's target is left for [`Head::load_target`].
    pub async fn pointer(&self, point: Point, pieces: &[Extent]) -> Result<Span> {
        Ok(match self.read_pointer(pieces).await? {
            Pointer::Blocks(ranges) => {
                Span::Large(point, LargeManifest::in_log(self.database, &ranges, pieces).into())
            }
            Pointer::Upload(manifest) => match large::load(&self.store, self.database, &manifest).await {
                Ok(manifest) => Span::Large(point, manifest.into()),
                Err(error) => Span::unread(point, StoredCommits::Large(manifest), error)?,
            },
            Pointer::Restore(position) => {
                let view = Err(Error::Unavailable("a restore's target isn't loaded".into()));
                Span::Restore(point, Arc::new(Target { position, view }))
            }
        })
    }

    async fn read_pointer(&self, pieces: &[Extent]) -> Result<Pointer> {
        let &last = pieces.last().expect("a pointer has two pieces or more");
        let stored = load_piece(last, &self.store, self.database, |bytes| Ok(StoredChunk(bytes))).await?;
        Pointer::decode(&stored.0).map_err(in_object(&last.key(self.database)))
    }

    /// The manifests of the large transactions that an epoch has left where their computes put them.
    pub async fn uploads_of(&self, epoch: &Epoch) -> Result<Vec<ObjectRef>> {
        let mut manifests = Vec::new();
        for part in epoch.parts() {
            if let LogPart::Pointer(_, pieces) = part
                && !Pointer::is_restore(&pieces)
                && let Pointer::Upload(manifest) = self.read_pointer(&pieces).await?
            {
                manifests.push(manifest);
            }
        }
        Ok(manifests)
    }
}

impl Target {
    /// Fails for anything but damage.
    pub async fn new(position: Position, view: Result<View>) -> Result<Arc<Self>> {
        // The view may outlast the head that has its manifest.
        let whole = async {
            let view = view?;
            Box::pin(view.reader.load_parts()).await.map(|_| view)
        };
        match whole.await {
            Err(error) if !error.is_damage() => Err(error),
            view => Ok(Arc::new(Self { position, view })),
        }
    }
}

impl Head {
    /// Tries for the target of the last restore, unless that has one. No read gets past it to an earlier span.
    pub fn load_target<'a>(&'a self, spans: &'a mut [Span]) -> Option<BoxFuture<'a, Result<Span>>> {
        let (point, target) = spans.iter_mut().rev().find_map(|span| match span {
            Span::Restore(point, target) => Some((*point, target)),
            _ => None,
        })?;
        target.view.as_ref().err()?;
        Some(Box::pin(async move {
            *target = Target::new(target.position, self.view(target.position).await).await?;
            Ok(Span::Restore(point, target.clone()))
        }))
    }
}

impl View {
    /// The snapshot that it rests on, past any restores, and the pages that may differ from that one's.
    pub async fn differences(&self) -> Result<(Reader, BTreeSet<PageNo>)> {
        let (mut view, mut pages) = (self, BTreeSet::new());
        'views: loop {
            for span in view.spans.iter().rev() {
                match span {
                    Span::Records(records) => pages.extend(records.pages(view.point)),
                    Span::Large(_, manifest) => {
                        for &(.., extent) in &manifest.blocks {
                            let block = large::block(manifest, &self.reader.store, extent).await?;
                            pages.extend(block.entries().map(|(page, _)| page));
                        }
                    }
                    Span::Unread(_, unread) => return Err(unread.damage.clone()),
                    Span::Restore(_, target) => {
                        view = target.view.as_ref().map_err(Clone::clone)?;
                        continue 'views;
                    }
                }
            }
            pages.retain(|page| page.0 <= self.page_count());
            return Ok((view.reader.clone(), pages));
        }
    }
}

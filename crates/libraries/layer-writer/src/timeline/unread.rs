//! Commits that damage has kept from being loaded: a head's records, or a large transaction's manifest.
//!
//! The timeline goes on past them, since a later commit may need nothing of them. Until then, each use tries them again.

use tidewell_layer_format::{Point, Result};
use tidewell_layer_reader::{Shelf, Span, StoredCommits, large};

use super::Timeline;

impl Timeline {
    pub(super) async fn load(&self, end: Point, commits: StoredCommits) -> Result<Span> {
        let Shelf { store, database, .. } = &self.shelf;
        let loaded = match &commits {
            StoredCommits::Records(part) => self.shelf.records(part).await.map(|it| Span::Records(it.into())),
            StoredCommits::Large(manifest) => {
                large::load(store, *database, manifest).await.map(|it| Span::Large(end, it.into()))
            }
        };
        loaded.or_else(|error| Span::unread(end, commits, error))
    }

    pub fn has_unread_commits(&self) -> bool {
        self.state.lock().closed.iter().any(|span| matches!(span, Span::Unread(..)))
    }

    /// Fails unless all the commits that the present state needs are loaded, or can be now.
    pub async fn mend(&self) -> Result<()> {
        self.mend_spans(&mut self.spans()).await
    }

    pub(super) async fn mend_spans(&self, spans: &mut [Span]) -> Result<()> {
        let first = self.first_needed(spans).await?;
        for span in &mut spans[first..] {
            *span = self.mended(span).await?;
        }
        Ok(())
    }

    /// Loads a span if it is unread.
    pub(super) async fn mended(&self, span: &Span) -> Result<Span> {
        let Span::Unread(end, unread) = span else { return Ok(span.clone()) };
        let (_turn, is_same) = (self.mending.lock().await, |other: &Span| other.first() == span.first());
        let known = self.state.lock().closed.iter().find(|it| is_same(it)).cloned();
        let loaded = match known {
            None | Some(Span::Unread(..)) => Box::pin(self.load(*end, unread.commits.clone())).await?,
            Some(loaded) => return Ok(loaded),
        };
        if let Span::Unread(_, unread) = loaded {
            return Err(unread.damage.clone());
        }
        let closed = &mut self.state.lock().closed;
        if let Some(known @ Span::Unread(..)) = closed.iter_mut().find(|it| is_same(it)) {
            *known = loaded.clone();
        }
        Ok(loaded)
    }
}

//! Finds the pages that some commits wrote, from their records, and reads them.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tidewell_core::{PageNo, Position};
use tidewell_layer_format::{Error, Result};

use crate::{Span, View};

const READS_IN_FLIGHT: usize = 64;

/// The pages that the commits after `from` wrote, up to `to`, in ascending order. Some may no longer exist.
///
/// Gives `None` if one of those commits has no record of its pages: it has expired, or is a restore or a large transaction.
pub async fn changed_pages<F: Future<Output = Result<View>>>(
    view_at: impl Fn(Position) -> F,
    from: Position,
    to: Position,
) -> Result<Option<Vec<PageNo>>> {
    let (mut pages, mut next) = (BTreeSet::new(), to);
    while next > from {
        // The commit that a snapshot ends with is among the records of the epoch before.
        let mut found = None;
        for position in [next, next.previous()] {
            let spans = match view_at(position).await {
                Err(Error::OutsideHistory { .. }) => return Ok(None),
                view => view?.spans,
            };
            if let Some(span @ Span::Records(records)) = spans.last()
                && (span.first()..=span.end().position).contains(&next)
            {
                found = Some(records.clone());
                break;
            }
        }
        let Some(records) = found else { return Ok(None) };
        let after = from.max(records.after.position);
        records.written_between(after, next, &mut pages);
        next = after;
    }
    Ok(Some(pages.into_iter().collect()))
}

impl View {
    /// Gives copies, since a page that was stored uncompressed would keep its whole group in memory.
    pub async fn read_all(&self, pages: Vec<PageNo>) -> Result<Vec<Bytes>> {
        let copy = |page| self.read(page).map_ok(|image| Bytes::copy_from_slice(&image));
        stream::iter(pages).map(copy).buffered(READS_IN_FLIGHT).try_collect().await
    }
}

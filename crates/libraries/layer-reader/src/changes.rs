//! Finds what some commits did, from their records: the pages that they wrote, and the streams that they came from.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tidewell_core::{PageNo, Position, Trace};
use tidewell_layer_format::{Error, Records, Result};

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
    let mut pages = BTreeSet::new();
    let note = |records: &Records, after, last| records.written_between(after, last, &mut pages);
    let is_whole = walk_back(view_at, from, to, note).await?;
    Ok(is_whole.then(|| pages.into_iter().collect()))
}

/// What the commits after `from`, up to `to`, show of a stream. The search goes back only as far as they have records.
pub async fn trace_stream<F: Future<Output = Result<View>>>(
    view_at: impl Fn(Position) -> F,
    stream: u64,
    from: Position,
    to: Position,
) -> Result<Trace> {
    let mut trace = Trace::Absent;
    let note = |records: &Records, after, last| trace = records.trace(stream, after, last).followed_by(trace);
    let is_whole = walk_back(view_at, from, to, note).await?;
    Ok(if is_whole { trace } else { Trace::Unknown.followed_by(trace) })
}

/// Visits the records after `from`, up to `to`, a stretch at a time and the latest first. `visit` is given the position
/// before the stretch, and its last. It stops at a commit that has no record, and then gives false.
async fn walk_back<F: Future<Output = Result<View>>>(
    view_at: impl Fn(Position) -> F,
    from: Position,
    to: Position,
    mut visit: impl FnMut(&Records, Position, Position),
) -> Result<bool> {
    let mut next = to;
    while next > from {
        // The commit that a snapshot ends with is among the records of the epoch before.
        let mut found = None;
        for position in [next, next.previous()] {
            let spans = match view_at(position).await {
                Err(Error::OutsideHistory { .. }) => return Ok(false),
                view => view?.spans,
            };
            if let Some(span @ Span::Records(records)) = spans.last()
                && (span.first()..=span.end().position).contains(&next)
            {
                found = Some(records.clone());
                break;
            }
        }
        let Some(records) = found else { return Ok(false) };
        let after = from.max(records.after.position);
        visit(&records, after, next);
        next = after;
    }
    Ok(true)
}

impl View {
    /// Gives copies, since a page that was stored uncompressed would keep its whole group in memory.
    pub async fn read_all(&self, pages: Vec<PageNo>) -> Result<Vec<Bytes>> {
        let copy = |page| self.read(page).map_ok(|image| Bytes::copy_from_slice(&image));
        stream::iter(pages).map(copy).buffered(READS_IN_FLIGHT).try_collect().await
    }
}

//! Finds what some commits did, from their records: the pages that they wrote, and the streams that they came from.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tidewell_core::{Content, PageChange, PageNo, PastCommit, Position, Trace};
use tidewell_layer_format::{Error, Point, Records, Result};

use crate::{Span, View};

const READS_IN_FLIGHT: usize = 64;

/// A larger commit is read over many calls, each of which would bring all its changes again.
const CHANGES_BYTES_MAX: usize = 512 << 10;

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

/// The first commits after `from`, up to `to`: at least one, and no more than reach `bytes_max`. One that comes without
/// its changes comes alone.
pub async fn past_commits<F: Future<Output = Result<View>>>(
    view_at: impl Fn(Position) -> F,
    from: Position,
    to: Position,
    bytes_max: usize,
) -> Result<Vec<PastCommit>> {
    let first = view_at(from.next()).await?;
    let Some(records) = records_with(view_at, from.next()).await? else {
        let Point { timestamp, page_count, .. } = first.point();
        return Ok(vec![PastCommit { timestamp, page_count, touched: None, changes: None }]);
    };
    let (mut commits, mut bytes) = (Vec::new(), 0);
    for position in (from.0 + 1..=to.min(records.end().position).0).map(Position) {
        let commit = records
            .commit(position, first.page_size(), CHANGES_BYTES_MAX)
            .map_err(|cause| Error::damaged(format_args!("the record at position {position}"), cause))?;
        let Some(changes) = &commit.changes else {
            return Ok(if commits.is_empty() { vec![commit] } else { commits });
        };
        let length =
            |PageChange { content: Content::Image(bytes) | Content::Diff(bytes), .. }: &_| bytes.len();
        bytes += changes.iter().map(|change| size_of_val(change) + length(change)).sum::<usize>();
        bytes += size_of_val(&commit) + commit.touched.as_ref().map_or(0, |it| size_of_val(&*it.0));
        commits.push(commit);
        if bytes >= bytes_max {
            break;
        }
    }
    Ok(commits)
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
        let records = match records_with(&view_at, next).await {
            Ok(Some(records)) => records,
            Ok(None) | Err(Error::OutsideHistory { .. }) => return Ok(false),
            Err(error) => return Err(error),
        };
        let after = from.max(records.after.position);
        visit(&records, after, next);
        next = after;
    }
    Ok(true)
}

/// The records that have the commit at this position, unless it has no record.
async fn records_with<F: Future<Output = Result<View>>>(
    view_at: impl Fn(Position) -> F,
    commit: Position,
) -> Result<Option<Arc<Records>>> {
    // The commit that a snapshot ends with is among the records of the epoch before.
    for position in [commit, commit.previous()] {
        if let Some(span @ Span::Records(records)) = view_at(position).await?.spans.last()
            && (span.first()..=span.end().position).contains(&commit)
        {
            return Ok(Some(records.clone()));
        }
    }
    Ok(None)
}

impl View {
    /// Gives copies, since a page that was stored uncompressed would keep its whole group in memory.
    pub async fn read_all(&self, pages: Vec<PageNo>) -> Result<Vec<Bytes>> {
        let copy = |page| self.read(page).map_ok(|image| Bytes::copy_from_slice(&image));
        stream::iter(pages).map(copy).buffered(READS_IN_FLIGHT).try_collect().await
    }
}

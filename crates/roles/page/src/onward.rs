//! Serves one page with those that its reader will need next, which saves a call for each: the rest of a descent, of a
//! chain of overflow pages, or of a small database.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{HeadRef, PageNo, Position};
use tidewell_layer_reader::View;
use tidewell_net::Replies;
use tidewell_wire::page::{PageError, Pages, ReadPages};
use tokio::time::{Instant, timeout, timeout_at};

use crate::context::within;
use crate::database::Database;
use crate::reads::with_view;
use crate::server::Server;

/// Enough for a schema of a thousand tables.
const ONWARD_PAGES_MAX: usize = 256;
const ONWARD_BYTES_MAX: usize = 1 << 20;
/// Enough for a descent through the tier, and too little for the store.
const ONWARD_TIME_MAX: Duration = Duration::from_millis(3);

/// Follows the route as far as memory and the tier lead. The reader asks again from there, and joins that page's transfer.
pub async fn serve(
    server: &Arc<Server>,
    database: &Database,
    request: &ReadPages,
    (page, position): (PageNo, Position),
    mut route: Bytes,
    replies: &Replies<ReadPages>,
) -> Result<(), PageError> {
    let read = |view: View| async move {
        let view = view.in_class(request.class);
        Ok((view.read(page).await?, view))
    };
    let positions = position..=request.unchanged_until.max(position);
    let (image, view) =
        within(request.patience, server, with_view(server, database, positions, read)).await?;

    // The start of the file came with the head, and one call for all of it costs less than one for each page.
    let is_small = view.page_count() as usize * image.len() <= HeadRef::SMALL_BYTES_MAX;
    let sends_start = is_small && page == PageNo(1) && !route.is_empty();
    let mut after = |page, image: &Bytes| {
        (server.guide)(&mut route, page, image).into_iter().chain(view.next_in_chain(page, image))
    };
    let mut next: VecDeque<_> = match sends_start {
        true => (2..=view.page_count().min((HeadRef::FILE_START_BYTES / image.len()) as u32))
            .map(PageNo)
            .collect(),
        false => after(page, &image).collect(),
    };
    let (mut onward, mut unfinished, deadline) = (Vec::new(), None, Instant::now() + ONWARD_TIME_MAX);
    while let Some(page) = next.pop_front()
        && onward.len() < ONWARD_PAGES_MAX.min(ONWARD_BYTES_MAX / image.len())
    {
        let mut read = Box::pin(view.read(page));
        let Ok(image) = timeout_at(deadline, &mut read).await else {
            unfinished = Some(read);
            break;
        };
        // If the reader does need this page, it will hear of the failure when it asks.
        let Ok(image) = image else { break };
        if !sends_start {
            next.extend(after(page, &image));
        }
        onward.push((page, view.point().position, image));
    }
    server.metrics.pages.inc_by(onward.len() as u64);
    let (pages, doubt) = (vec![(page, position, image)], database.verdict.doubt(&server.store));
    replies.send(&Ok(Pages { database: database.id, pages, onward, doubt }));
    if let Some(read) = unfinished {
        timeout(request.patience, read).await.ok();
    }
    Ok(())
}

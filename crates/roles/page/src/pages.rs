//! Serves pages. Each is sent as soon as it is ready, so none waits for another's trip to the store.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewell_core::{PageNo, Position, ReadClass};
use tidewell_layer_reader::View;
use tidewell_net::Replies;
use tidewell_node::metrics::Gauge;
use tidewell_wire::page::{PageError, Pages, ReadPages};
use tokio::time::{Instant, sleep};

use crate::context::within;
use crate::database::Database;
use crate::reads::{REPLY_BYTES_MAX, UNSENT_BYTES_MAX, UNSENT_PAUSE, with_view};
use crate::server::Server;

/// A page that waits takes a few KB. So a request has this many under way, and more only while the server has few.
const UNDER_WAY_MIN: usize = 32;
const UNDER_WAY_MAX: usize = 1024;
const BUDGET_BYTES_A_PAGE: u64 = 120 << 10;
/// Each page may also hold a group, of up to a few MB. So beyond a few pages, a database's prefetches wait for room.
const BUDGET_BYTES_AN_UNCOUNTED_PAGE: u64 = 15 << 20;
/// A session's scouts and guesses have fewer pages than this under way, and ask for them a few at a time.
const SESSION_PAGES_MAX: usize = 640;

/// Counts a page for as long as it is being read.
struct UnderWay<'a>(&'a Gauge);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.dec();
    }
}

pub async fn read_pages(server: Arc<Server>, request: ReadPages, replies: Replies<ReadPages>) {
    let (began, request, replies) = (Instant::now(), Arc::new(request), Arc::new(replies));
    if let Err(error) = serve(&server, &request, &replies).await {
        if let PageError::Damaged(error) = &error {
            tracing::error!(database = %request.database, error, "a read found damage");
        }
        replies.send(&Err(error));
    }
    server.metrics.pages.inc_by(request.pages.len() as u64);
    server.metrics.read_seconds.observe(began.elapsed().as_secs_f64());
}

async fn serve(
    server: &Arc<Server>,
    request: &Arc<ReadPages>,
    replies: &Arc<Replies<ReadPages>>,
) -> Result<(), PageError> {
    let database =
        within(request.patience, server, server.find_to_read(request.database, Some(request.history)))
            .await?;
    if crate::fills::is_part_of_one(server, &database, request).await? {
        return crate::fills::serve(server, &database, request, replies).await;
    }
    // A cold writer's misses would take every core, and hold up both wakes and the fill that ends them. So would a flood.
    let (is_ahead, team) = (!request.class.blocks_a_statement(), database.row().tenant());
    if is_ahead && database.is_being_filled()
        || request.class != ReadClass::LockHolder && server.store.is_flooding(team)
    {
        let (own, request, replies) = (server.clone(), request.clone(), replies.clone());
        let work = async move { serve_each(&own, &database, &request, &replies).await };
        return server.fillers.run_in_group(team, work).await;
    }
    serve_each(server, &database, request, replies).await
}

async fn serve_each(
    server: &Arc<Server>,
    database: &Database,
    request: &ReadPages,
    replies: &Replies<ReadPages>,
) -> Result<(), PageError> {
    if let (Some(route), &[page], false) = (&request.route, &request.pages[..], request.wants_groups()) {
        return crate::onward::serve(server, database, request, page, route.clone(), replies).await;
    }
    let latest = Mutex::new(None);
    let prefetched = if request.class.blocks_a_statement() { 0 } else { request.pages.len() };
    let earlier = database.prefetching.fetch_add(prefetched, Relaxed);
    scopeguard::defer!(_ = database.prefetching.fetch_sub(prefetched, Relaxed));
    let uncounted_max = (server.options.budget_bytes() / BUDGET_BYTES_AN_UNCOUNTED_PAGE) as usize;
    let group_room = (prefetched > 0 && earlier + prefetched > uncounted_max)
        .then(|| database.group_room.get_or_init(|| server.group_room.clone().into()));
    let is_bulk = prefetched > uncounted_max || earlier > SESSION_PAGES_MAX;
    let manner = |view: View| {
        let view = if request.wants_groups() { view.reading_whole_groups() } else { view };
        let view = if let Some(room) = group_room { view.holding_groups_in(Arc::clone(room)) } else { view };
        if is_bulk { view.reading_in_bulk() } else { view }.in_class(request.class)
    };
    let all_under_way_max = (server.options.budget_bytes() / BUDGET_BYTES_A_PAGE) as i64;
    let all_under_way = server.metrics.pages_under_way.inner();
    let pages_a_reply = REPLY_BYTES_MAX / database.row().page_size.bytes();
    let (mut wanted, mut under_way) = (request.pages.iter(), FuturesUnordered::new());
    let mut unsent = request.pages.len();
    while unsent > 0 && !replies.link.is_closed() {
        let is_held_up =
            !request.class.blocks_a_statement() && replies.link.queued_bytes() > UNSENT_BYTES_MAX;
        let mut pages = Vec::new();
        let gather = poll_fn(|task| {
            while pages.len() < pages_a_reply {
                let next = under_way.poll_next_unpin(task)?;
                let room = if all_under_way.load(Relaxed) < all_under_way_max {
                    UNDER_WAY_MAX
                } else {
                    UNDER_WAY_MIN
                };
                if let Poll::Ready(Some(page)) = next {
                    pages.push(page);
                } else if !is_held_up
                    && under_way.len() < room
                    && let Some(&(page, position)) = wanted.next()
                {
                    under_way.push(read(server, database, request, (&latest, &manner), (page, position)));
                } else if next.is_pending() && pages.is_empty() {
                    return Poll::Pending;
                } else {
                    break;
                }
            }
            Poll::Ready(Ok(()))
        });
        within(request.patience, server, gather).await?;
        if pages.is_empty() {
            sleep(UNSENT_PAUSE).await;
            continue;
        }
        unsent -= pages.len();
        latest.lock().take();
        let doubt = database.verdict.doubt(&server.store);
        replies.send(&Ok(Pages { database: database.id, pages, onward: Vec::new(), doubt }));
        if unsent > 0 {
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}

/// Making a view costs a tenth as much as a read, so a page tries the `latest` that another page of its call has made.
async fn read(
    server: &Arc<Server>,
    database: &Database,
    request: &ReadPages,
    (latest, manner): (&Mutex<Option<Arc<View>>>, &impl Fn(View) -> View),
    (page, position): (PageNo, Position),
) -> Result<(PageNo, Position, Bytes), PageError> {
    server.metrics.pages_under_way.inc();
    let _counted = UnderWay(&server.metrics.pages_under_way);
    let positions = position..=request.unchanged_until.max(position);
    let shared = latest.lock().clone().filter(|view| positions.contains(&view.point().position));
    if let Some(view) = shared
        && let Ok(image) = view.read(page).await
    {
        return Ok((page, position, image));
    }
    let image = |view: View| async move {
        let view = latest.lock().insert(Arc::new(manner(view))).clone();
        view.read(page).await
    };
    Ok((page, position, Box::pin(with_view(server, database, positions, image)).await?))
}

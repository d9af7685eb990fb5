//! Serves a compute's fill, in batches of neighbouring groups. That expands whole indexes, so it runs on threads that give
//! way to other databases' reads.
//!
//! A compute first *opens* groups, by asking for their top pages. Those stay in memory, and it asks for the rest of
//! each as fast as it can take that.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{PageNo, Position, ReadClass};
use tidewell_layer_format::Result;
use tidewell_layer_reader::{Siblings, View};
use tidewell_net::Replies;
use tidewell_wire::page::{PageError, Pages, ReadPages};
use tokio::time::sleep;

use crate::context::within;
use crate::database::Database;
use crate::reads::{REPLY_BYTES_MAX, UNSENT_BYTES_MAX, UNSENT_PAUSE, with_view};
use crate::server::Server;

/// Of one call.
const BATCHES_AT_ONCE: usize = 16;
/// A batch's blocks take up to one part in this many of the server's budget.
const BATCH_PARTS: u64 = 512;

/// Pages that can all be read at one position.
struct Fill {
    server: Arc<Server>,
    database: Arc<Database>,
    replies: Arc<Replies<ReadPages>>,
    /// Those by which their reader knows them.
    positions: BTreeMap<PageNo, Position>,
    /// Their reader will be back for the rest of their groups.
    opens_groups: bool,
}

/// Whether the request is for this module. A scan wants whole groups too, but asks for their leaves.
pub async fn is_part_of_one(
    server: &Arc<Server>,
    database: &Database,
    request: &ReadPages,
) -> Result<bool, PageError> {
    let last = request.pages.iter().map(|&(_, position)| position).max().filter(|_| request.wants_groups());
    match (last, request.class) {
        (Some(_), ReadClass::Background) => Ok(true),
        (Some(last), ReadClass::Prefetch) => {
            let opens =
                async |view: View| Ok(view.are_mostly_leaders(request.pages.iter().map(|page| page.0)));
            let positions = last..=request.unchanged_until.max(last);
            within(request.patience, server, with_view(server, database, positions, opens)).await
        }
        _ => Ok(false),
    }
}

pub async fn serve(
    server: &Arc<Server>,
    database: &Arc<Database>,
    request: &ReadPages,
    replies: &Arc<Replies<ReadPages>>,
) -> Result<(), PageError> {
    // A scan opens groups too. If that counted, a reader could put off the check of seals for ever.
    let opens_groups = request.class != ReadClass::Background;
    if !opens_groups {
        database.note_fill();
    }
    let mut by_end = BTreeMap::<_, BTreeMap<_, _>>::new();
    for &(page, position) in &request.pages {
        by_end.entry(request.unchanged_until.max(position)).or_default().insert(page, position);
    }
    for (end, positions) in by_end {
        let start = *positions.values().max().expect("it has a page");
        let (server, database, replies) = (server.clone(), database.clone(), replies.clone());
        let fill = &Arc::new(Fill { server, database, replies, positions, opens_groups });
        let send = |view: View| fill.clone().send_all(view.in_class(request.class).reading_whole_groups());
        within(request.patience, &fill.server, with_view(&fill.server, &fill.database, start..=end, send))
            .await?;
    }
    Ok(())
}

impl Fill {
    async fn send_all(self: Arc<Self>, view: View) -> Result<()> {
        let team = self.database.row().tenant();
        let batch_bytes = self.server.options.budget_bytes() / BATCH_PARTS;
        let batches = view.siblings(&Vec::from_iter(self.positions.keys().copied()), batch_bytes).await?;
        let send = |batch| self.server.fillers.run_in_group(team, self.clone().send(view.clone(), batch));
        stream::iter(batches).map(send).buffer_unordered(BATCHES_AT_ONCE).try_collect().await
    }

    async fn send(self: Arc<Self>, view: View, mut batch: Vec<Siblings>) -> Result<()> {
        let Self { server, database, .. } = &*self;
        let lengths = Vec::from_iter(batch.iter().flat_map(Siblings::block_lengths));
        let (open, lengths) = (database.open_groups.get_or_init(Arc::default), || lengths.iter().copied());
        let _room = if self.opens_groups {
            // The room is for a cache of full size.
            let squeeze = (server.options.cache_mb << 20) as f64 / server.store.cache().capacity() as f64;
            let charge = |length| (f64::from(length) * squeeze) as u32;
            let lasting = open.room.get_or_init(|| server.open_room.clone());
            let mut lasting = lasting.take(|| lengths().map(charge)).await;
            let room =
                database.group_room.get_or_init(|| server.group_room.clone().into()).take(lengths).await;
            for (group, siblings) in view.open_siblings(&mut batch).await.into_iter().zip(&batch) {
                let bytes = siblings.block_lengths().map(|length| charge(length) as usize).sum();
                if let Some(bottom) = siblings.bottom() {
                    open.hold(bottom, group, lasting.as_mut().and_then(|room| room.split(bytes)));
                }
            }
            room
        } else {
            let room = database.fill_room.get_or_init(|| server.fill_room.clone()).take(lengths).await;
            view.load_siblings(&mut batch).await;
            room
        };
        let pages = Vec::from_iter(batch.iter().flat_map(|it| it.pages.iter().map(move |&page| (it, page))));
        let link = &self.replies.link;
        for pages in pages.chunks(REPLY_BYTES_MAX / view.page_size().bytes()) {
            while link.queued_bytes() > UNSENT_BYTES_MAX && !link.is_closed() {
                sleep(UNSENT_PAUSE).await;
            }
            let mut images = Vec::with_capacity(pages.len());
            for &(siblings, page) in pages {
                images.push((page, self.positions[&page], view.read_among(siblings, page).await?));
            }
            let doubt = database.verdict.doubt(&server.store);
            self.replies.send(&Ok(Pages { database: database.id, pages: images, onward: Vec::new(), doubt }));
            // Another team's batch may have the thread.
            tokio::task::yield_now().await;
        }
        if !self.opens_groups {
            batch.iter().filter_map(Siblings::bottom).for_each(|bottom| open.close(bottom));
            batch.into_iter().for_each(|siblings| view.release(siblings));
        }
        Ok(())
    }
}

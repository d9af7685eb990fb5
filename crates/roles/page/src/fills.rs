//! Serves a compute's fill, a group at a time. That expands whole indexes, so it runs on threads that give way to other
//! databases' reads.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{PageNo, Position};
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
const GROUPS_AT_ONCE: usize = 16;

/// Pages that can all be read at one position.
struct Fill {
    server: Arc<Server>,
    database: Arc<Database>,
    replies: Arc<Replies<ReadPages>>,
    /// Those by which their reader knows them.
    positions: BTreeMap<PageNo, Position>,
}

pub async fn serve(
    server: &Arc<Server>,
    database: &Arc<Database>,
    request: &ReadPages,
    replies: &Arc<Replies<ReadPages>>,
) -> Result<(), PageError> {
    database.note_fill();
    let mut by_end = BTreeMap::<_, BTreeMap<_, _>>::new();
    for &(page, position) in &request.pages {
        by_end.entry(request.unchanged_until.max(position)).or_default().insert(page, position);
    }
    for (end, positions) in by_end {
        let start = *positions.values().max().expect("it has a page");
        let (server, database) = (server.clone(), database.clone());
        let fill = &Arc::new(Fill { server, database, replies: replies.clone(), positions });
        let send = |view: View| fill.clone().send_all(view.in_class(request.class).reading_whole_groups());
        within(request.patience, &fill.server, with_view(&fill.server, &fill.database, start..=end, send))
            .await?;
    }
    Ok(())
}

impl Fill {
    async fn send_all(self: Arc<Self>, view: View) -> Result<()> {
        let team = self.database.row().tenant();
        let groups = view.siblings(&Vec::from_iter(self.positions.keys().copied())).await?;
        let send = |group| self.server.fillers.run_in_group(team, self.clone().send(view.clone(), group));
        stream::iter(groups).map(send).buffer_unordered(GROUPS_AT_ONCE).try_collect().await
    }

    async fn send(self: Arc<Self>, view: View, mut siblings: Siblings) -> Result<()> {
        let lengths = view.block_lengths(&siblings).await?;
        let room = self.database.fill_room.get_or_init(|| self.server.fill_room.clone());
        let _room = room.take(|| lengths.iter().copied()).await;
        view.load_siblings(&mut siblings).await?;
        let link = &self.replies.link;
        while link.queued_bytes() > UNSENT_BYTES_MAX && !link.is_closed() {
            sleep(UNSENT_PAUSE).await;
        }
        for pages in siblings.pages.chunks(REPLY_BYTES_MAX / view.page_size().bytes()) {
            let mut images = Vec::with_capacity(pages.len());
            for &page in pages {
                images.push((page, self.positions[&page], view.read_among(&siblings, page).await?));
            }
            let (database, doubt) = (self.database.id, self.database.verdict.doubt(&self.server.store));
            self.replies.send(&Ok(Pages { database, pages: images, onward: Vec::new(), doubt }));
        }
        view.release(siblings);
        Ok(())
    }
}

//! Commits that damage keeps from being loaded count as a loss, for as long as the present state needs them.

use std::sync::Arc;

use tidewell_layer_writer::Timeline;
use tidewell_wire::page::PageError;
use tokio::time::sleep;

use super::questions::hurry_fresh_start;
use crate::damage;
use crate::database::Database;
use crate::failure::RETRY_PAUSE;
use crate::server::Server;

/// Tries them again, and fails unless none is left.
pub async fn require_none(
    server: &Arc<Server>,
    database: &Database,
    timeline: &Timeline,
) -> Result<(), PageError> {
    let (unread, head) = (&database.verdict.unread, timeline.head());
    if !timeline.has_unread_commits() && unread.borrow().is_none() {
        return Ok(());
    }
    let Err(error) = Box::pin(timeline.mend()).await else {
        unread.send_if_modified(|unread| unread.take().is_some());
        database.share.set(&timeline.backlog());
        hurry_fresh_start(database, timeline).await;
        return Ok(());
    };
    let refusal = damage::judge(server, database, damage::object_of(head), error).await;
    if let PageError::Damaged(loss) = &refusal
        && unread.send_if_modified(|unread| unread.replace(refusal.clone()).is_none())
    {
        tracing::error!(database = %database.id, loss, "some commits can't be loaded, so later ones are refused");
        database.verdict.want_first_look();
    }
    Err(refusal)
}

pub async fn keep_trying(server: &Arc<Server>, database: &Database, timeline: &Timeline) -> ! {
    let mut progress = database.progress.subscribe();
    loop {
        if Box::pin(require_none(server, database, timeline)).await.is_err() {
            sleep(RETRY_PAUSE).await;
        } else {
            while progress.changed().await.is_ok() && !timeline.has_unread_commits() {}
        }
    }
}

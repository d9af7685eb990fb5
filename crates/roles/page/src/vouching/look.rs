//! Looks for all of a database's present objects, by listing their owners' keys.
//!
//! A listing grows with the history, so nothing waits for one but a database that is already stopped.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use futures::future::join_all;
use tidewell_core::DatabaseId;
use tidewell_layer_format::{Error, Result, prefix};
use tidewell_layer_reader::Object;
use tidewell_layer_writer::Timeline;
use tidewell_wire::page::PageError;
use tokio::time::timeout;

use super::{FRESH_TIME, check, present_objects};
use crate::database::Database;
use crate::failure::page_error;
use crate::server::Server;
use crate::verdict::{Listing, WORD_TIME};

/// After a failure, or a loss.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(30);

pub async fn keep_looking(server: &Arc<Server>, database: &Database, timeline: &Timeline) -> ! {
    let (verdict, mut pause) = (&database.verdict, WORD_TIME);
    if database.row().extras.lost_object.is_some() || Box::pin(is_kept_from_earlier(server, timeline)).await {
        verdict.want_first_look();
    }
    loop {
        let is_due = timeout(pause, verdict.look_is_wanted.notified()).await.is_err();
        if is_due || !*verdict.has_looked.borrow() {
            let found = Box::pin(look(server, database, timeline)).await;
            if let Ok(()) | Err(PageError::Damaged(_)) = found {
                verdict.has_looked.send_replace(true);
            }
            pause = if found.is_ok() { WORD_TIME } else { LOOK_AGAIN_AFTER };
        }
    }
}

/// Whether a cache gave the head, or the tier has any of its objects, that the store hasn't just sent.
async fn is_kept_from_earlier(server: &Server, timeline: &Timeline) -> bool {
    let Some(head) = timeline.head() else { return false };
    let is_kept = |object: Object| object.id == head.root.id || server.tier.has_any(&object.key());
    let is_old = |&object: &Object| !server.store.has_word_on(object, FRESH_TIME) && is_kept(object);
    present_objects(timeline, Some(&head)).await.map_or(true, |present| present.keys().any(is_old))
}

async fn look(server: &Arc<Server>, database: &Database, timeline: &Timeline) -> Result<(), PageError> {
    // Whatever keeps the head from being read, that is no word on its objects.
    let present = present_objects(timeline, timeline.head().as_ref())
        .await
        .map_err(|error| page_error(Error::Unavailable(error.to_string())))?;
    present.iter().for_each(|(&object, &length)| server.store.expect_length(object, length));
    let mut unlisted: BTreeSet<_> =
        present.keys().copied().filter(|&object| !server.store.has_word_on(object, FRESH_TIME)).collect();
    let owners: BTreeSet<_> = unlisted.iter().map(|object| object.owner).collect();
    // A listing may be short, or fail. Each object that it lacks, or shows cut short, is asked for by itself.
    for (asked, listed) in
        join_all(owners.into_iter().map(|owner| list(server, owner))).await.into_iter().flatten()
    {
        let is_whole =
            |object: &Object| listed.get(object).is_some_and(|it| it.is_none_or(|it| it >= present[object]));
        for object in unlisted.extract_if(.., is_whole) {
            server.store.hear_length(object, listed[&object]);
            server.store.hear_of(object, asked);
        }
    }
    check(server, database, timeline, unlisted, FRESH_TIME).await
}

async fn list(server: &Server, owner: DatabaseId) -> Result<Listing> {
    let latest = server.vouching.listings.0.get_or_insert_with(&owner, || Ok::<_, Error>(Arc::default()))?;
    let called = Instant::now();
    let mut latest = latest.lock().await;
    if let Some(fresh) = latest.clone().filter(|(asked, _)| *asked + FRESH_TIME > called) {
        return Ok(fresh);
    }
    let (asked, prefix, store) = (Instant::now(), prefix(owner), &server.store);
    let keys: Vec<_> =
        store.call(&prefix, store.client().listing_with_lengths(&prefix, None).try_collect()).await?;
    let objects = keys.iter().filter_map(|(key, length)| Some((Object::at(key)?, *length)));
    Ok(latest.insert((asked, Arc::new(objects.collect()))).clone())
}

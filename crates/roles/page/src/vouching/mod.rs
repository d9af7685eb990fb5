//! Keeps commits from resting on an object that the store has lost, and that some cache goes on serving.
//!
//! A commit builds only on objects that the store has lately confirmed. Reads never wait for that: their replies say that
//! there is a doubt, and the compute then calls [`vouch`], which asks the store for just the objects that were read.
//!
//! A [`look`] at all of the present state's objects runs in the background, since a compute may have pages that this server
//! never read. A commit can still come between a loss and its discovery, so a wake's objects are asked for again before
//! it ends, the [`seals`] under its commits are checked, and [`rescue`] saves what any cache has of them.
//!
//! A known loss is marked in the database's row, which stops its commits on any compute, and outlasts this process.

mod dropped;
mod look;
mod questions;
mod rescue;
mod seals;
pub mod suspects;
mod unread;
mod way;

use std::sync::Arc;
use std::time::Duration;

use tidewell_core::{Position, Timestamp};
use tidewell_layer_reader::Head;
use tidewell_layer_writer::Timeline;
use tidewell_wire::catalog::Command;
use tidewell_wire::page::{PageError, Vouch, VouchForHeads};
use tokio::time::sleep;

pub use self::dropped::Dropped;
use self::questions::{Questions, check, heads_of, present_objects};
pub use self::seals::{Seals, check_commits};
use crate::context::within;
use crate::database::Database;
use crate::failure::{self, RETRY_PAUSE};
use crate::server::Server;
use crate::verdict::{Covered, WORD_TIME};

/// The store's word counts for so long as an answer to a question. It covers a wake's own fetches.
const FRESH_TIME: Duration = Duration::from_secs(5);
/// Short, so that a compute soon looks into whether the store is down.
const PATIENCE: Duration = Duration::from_millis(2500);

/// Every page is found through the head that was loaded.
pub fn rely_on(database: &Database, head: &Head) {
    database.verdict.reliance().add(heads_of(head));
    *database.verdict.covered.lock() = Covered::by(head, database.row().generation);
}

pub async fn vouch(server: Arc<Server>, Vouch(id): Vouch) -> Result<(), PageError> {
    let work = async {
        let database = server.find_to_read(id, None).await?;
        let (verdict, timeline) = (&database.verdict, database.applied(Default::default()).await?);
        let (unconfirmed, is_marked) = (
            verdict.reliance().unconfirmed(&server.store, WORD_TIME),
            database.row().extras.lost_object.is_some(),
        );
        // Then the caller's pages came from elsewhere, or another process found the loss.
        if unconfirmed.is_empty() || is_marked {
            verdict.want_first_look();
        }
        if is_marked && verdict.loss().is_none() {
            verdict.has_looked.subscribe().wait_for(|has_looked| *has_looked).await.ok();
        }
        let checkpointed = timeline.backlog().checkpointed;
        // It outlasts this call, so the next one profits from a store that is slower than the caller's patience.
        let (server, detached) = (server.clone(), database.detached.clone());
        let check = async move {
            match check(&server, &database, &timeline, unconfirmed, WORD_TIME).await {
                Err(PageError::Damaged(_)) if is_getting_past(&database, checkpointed) => {
                    Err(PageError::Unavailable(
                        "the commit that gets past a lost object is still being stored".into(),
                    ))
                }
                answer => answer,
            }
        };
        let checked = tokio::spawn(detached.run_until_cancelled_owned(Box::pin(check))).await;
        checked.ok().flatten().unwrap_or(Err(PageError::NotHere))
    };
    within(PATIENCE, &server, work).await
}

/// Whether a restore or a `VACUUM` after that snapshot is on its way into a head.
fn is_getting_past(database: &Database, snapshot: Position) -> bool {
    snapshot < database.demands().fresh_start
        && !matches!(database.upload_failure(), Some(PageError::Damaged(_)))
}

pub async fn vouch_for_heads(server: Arc<Server>, VouchForHeads(id): VouchForHeads) -> Result<(), PageError> {
    let work = async {
        let database = server.find(id).await?;
        let timeline = database.applied(Default::default()).await?;
        let Some(head) = timeline.head() else { return Ok(()) };
        let heads = heads_of(&head).collect();
        Questions::about(&server, &database, &timeline, Some(head)).await?.ask_all(heads, FRESH_TIME).await
    };
    within(failure::PATIENCE, &server, Box::pin(work)).await
}

/// Asks again for the objects that the commits up to this time may rest on, unless the store's word came about then or later.
pub async fn cover(server: &Arc<Server>, database: &Database, timeline: &Timeline, time: Timestamp) {
    let age_max = Duration::from_millis(Timestamp::now().0.saturating_sub(time.0)) + FRESH_TIME;
    let objects = database.verdict.stay.objects().map(|(object, _)| object).collect();
    Box::pin(check(server, database, timeline, objects, age_max)).await.ok();
}

/// Runs for as long as the database is loaded.
pub async fn watch(server: &Arc<Server>, database: &Database, timeline: &Timeline) -> ! {
    // What is lost may be a large transaction's, which only the log names.
    if let Some((_, position)) = database.row().extras.lost_object.filter(|it| it.0 == database.history) {
        while let Err(PageError::Unavailable(_) | PageError::NotHere) = database.applied(position).await {
            sleep(RETRY_PAUSE).await;
        }
    }
    tokio::select! {
        biased;
        never = unread::keep_trying(server, database, timeline) => never,
        never = look::keep_looking(server, database, timeline) => never,
        never = suspects::keep_asking(server, database, timeline) => never,
        never = keep_mark(server, database, timeline) => never,
    }
}

/// Has the row say whether an object is lost. Only a whole look can tell that none is.
async fn keep_mark(server: &Arc<Server>, database: &Database, timeline: &Timeline) -> ! {
    let verdict = &database.verdict;
    let (mut lost, mut unread, mut has_looked) =
        (verdict.lost.subscribe(), verdict.unread.subscribe(), verdict.has_looked.subscribe());
    let marked = || database.row().extras.lost_object.map(|(_, position)| position);
    loop {
        let applied = verdict.loss().map(|_| timeline.applied().position);
        let is_known = *has_looked.borrow() || applied.is_some();
        if !is_known || marked() == applied {
            tokio::select! {
                biased;
                _ = lost.changed() => {}
                _ = unread.changed() => {}
                _ = has_looked.changed() => {}
            }
            continue;
        }
        let generation = database.row().generation;
        note(server, Command::NoteLostObject { database: database.id, generation, applied }).await;
        if marked() != applied {
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// For a database whose head is damaged. Its compute may have all the pages that it needs.
pub async fn note_unloadable(server: &Arc<Server>, database: &Database) {
    let row = database.row();
    database.verdict.has_looked.send_replace(false);
    if row.extras.lost_object.is_none() && row.owner.is_some() {
        let applied = Some(row.uploaded());
        note(server, Command::NoteLostObject { database: row.id, generation: row.generation, applied }).await;
    }
}

async fn note(server: &Arc<Server>, note: Command) {
    if let Ok(Some(row)) = Box::pin(server.node.catalog.call(&note)).await.map(|applied| applied.row) {
        server.learn(row);
    }
}

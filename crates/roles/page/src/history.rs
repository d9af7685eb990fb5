//! Work on a database's history for other nodes, which saves them fetching a head that this server has just written.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_core::{HeadRef, Loans, Position, TeamId, Timestamp};
use tidewell_layer_format::{Point, Retention};
use tidewell_layer_reader::Head;
use tidewell_layer_writer::{Depth, Upload};
use tidewell_wire::page::{Branch, FindTime, PageError, RehearseRestore, Rehearsed};
use tidewell_wire::version::Version;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::damage;
use crate::database::{Database, Rehearsal};
use crate::failure::{PATIENCE, page_error};
use crate::reads::description;
use crate::server::Server;
use crate::vouching::suspects;

pub async fn find_time(server: Arc<Server>, request: FindTime) -> Result<Option<Position>, PageError> {
    let head = Head::open(&server.store, request.database, &request.head).await.map_err(page_error)?;
    head.find_time(request.time).await.map_err(page_error)
}

/// A cache can outlast the store's copy of a template by days, so the store is asked for it beside the write.
pub async fn branch(server: Arc<Server>, request: Branch) -> Result<(HeadRef, Loans), PageError> {
    let store = server.store_for(TeamId::of_database(request.team.as_deref(), request.database));
    let head = Head::open(&store, request.database, &request.head).await.map_err(page_error)?;
    let _uploading = server.node.catalog.uploading(request.child);
    let (made, is_stored) = tokio::join!(
        tidewell_layer_writer::branch(&head, request.position, request.child),
        server.templates.is_stored(&store, &request.head.object.key)
    );
    if !is_stored {
        // No pin holds a head that a later one has replaced.
        let newest = server.node.catalog.row(request.database).await.ok().and_then(|row| row?.head);
        if newest.is_none_or(|newest| newest.object == request.head.object) {
            return Err(PageError::Unavailable("the store doesn't give the template's head".to_owned()));
        }
    }
    made.map_err(page_error)
}

pub async fn rehearse_restore(
    server: Arc<Server>,
    RehearseRestore { target, pin }: RehearseRestore,
) -> Result<Rehearsed, PageError> {
    let database = server.find_in(target.database, target.history).await?;
    let begin = || {
        let reads = Arc::<AtomicU64>::default();
        let work = rehearse(server.clone(), database.clone(), target.position, reads.clone());
        Rehearsal { task: AbortOnDropHandle::new(tokio::spawn(work)), reads }
    };
    let mut rehearsal = database.rehearsals.lock().remove(&pin).unwrap_or_else(begin);
    if let Ok(ended) = timeout(PATIENCE, &mut rehearsal.task).await {
        return ended.unwrap_or(Err(PageError::NotHere)).map(description).map(Rehearsed::Whole);
    }
    // On a store that is short of bandwidth, its reads share that and may all end late. Their bytes still show progress.
    let reads = rehearsal.reads.load(Relaxed) + server.store.counters().bytes_arriving.load(Relaxed);
    let mut rehearsals = database.rehearsals.lock();
    rehearsals.retain(|_, other| !other.task.is_finished());
    rehearsals.insert(pin, rehearsal);
    Ok(Rehearsed::SoFar { reads })
}

async fn rehearse(
    server: Arc<Server>,
    database: Arc<Database>,
    position: Position,
    reads: Arc<AtomicU64>,
) -> Result<Point, PageError> {
    let timeline = database.applied(position).await?;
    let head = timeline.head();
    if head.as_ref().map_or(Position(0), |head| head.reference().position) < position {
        return Err(PageError::Unavailable("the database's head has just been replaced".to_owned()));
    }
    let upload = Upload {
        // It reads the most.
        depth: Depth::Settle,
        log_bytes_max: 0,
        generation: database.row().generation,
        retention: &Retention { now: Timestamp::now(), history_ms: 0, grace_ms: 0, hold: None, pins: None },
        shape: Some(server.shape),
        lesson: None,
        scratch: &server.node.args.data_dir,
        is_past_0_3: server.node.versions().may_use(Version::RELEASE_0_4),
        is_past_0_4: server.node.versions().may_use(Version::RELEASE_0_5),
    };
    match Box::pin(timeline.rehearse_restore(position, upload, reads, &suspects::all(&database))).await {
        Ok(point) => Ok(point),
        Err(error) => Err(damage::judge(&server, &database, damage::object_of(head), error).await),
    }
}

//! Work on a database's history for other nodes, which saves them fetching a head that this server has just written.

use std::sync::Arc;

use tidewell_core::{HeadRef, Loans, Position, Timestamp};
use tidewell_layer_format::Retention;
use tidewell_layer_reader::Head;
use tidewell_layer_writer::{Depth, Upload};
use tidewell_wire::page::{Branch, Describe, Description, FindTime, PageError, RehearseRestore};

use crate::damage;
use crate::reads::{PATIENCE, describe, page_error, within};
use crate::server::Server;

pub async fn find_time(server: Arc<Server>, request: FindTime) -> Result<Option<Position>, PageError> {
    let head = Head::open(&server.store, request.database, &request.head).await.map_err(page_error)?;
    head.find_time(request.time).await.map_err(page_error)
}

pub async fn branch(server: Arc<Server>, request: Branch) -> Result<(HeadRef, Loans), PageError> {
    let head = Head::open(&server.store, request.database, &request.head).await.map_err(page_error)?;
    let _uploading = server.node.catalog.uploading(request.child);
    tidewell_layer_writer::branch(&head, request.position, request.child).await.map_err(page_error)
}

pub async fn rehearse_restore(
    server: Arc<Server>,
    RehearseRestore(target): RehearseRestore,
) -> Result<Description, PageError> {
    let description = describe(server.clone(), target.clone()).await?;
    // In a task of its own, so that one which outlasts its call is done when the caller asks again.
    let rehearsal = tokio::spawn(rehearse(server.clone(), target));
    within(PATIENCE, &server, async { rehearsal.await.unwrap_or(Err(PageError::NotHere)) }).await?;
    Ok(description)
}

async fn rehearse(server: Arc<Server>, Describe { database, position }: Describe) -> Result<(), PageError> {
    let database = server.find(database).await?;
    let (timeline, mut rehearsed) = (database.applied(position).await?, database.rehearsed.lock().await);
    if *rehearsed == Some(position) {
        return Ok(());
    }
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
    };
    if let Err(error) = Box::pin(timeline.rehearse_restore(position, upload)).await {
        return Err(damage::judge(&server, &database, damage::object_of(head), error).await);
    }
    *rehearsed = Some(position);
    Ok(())
}

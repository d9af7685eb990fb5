//! Work beside the commit path: asking the catalog about stale segments, and emptying sparse files.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{DatabaseId, NodeName};
use tidewell_layer_format::written_by;
use tidewell_log_state::FileId;
use tidewell_log_state::frame::{self, Frame};
use tidewell_wire::catalog::Route;
use tidewell_wire::compute::Recover;
use tidewell_wire::log::{EndWakes, ListLeft, PollRows};
use tidewell_wire::page::UploadSoon;
use tidewell_wire::rebuild::{Uploaded, lineage};
use tidewell_wire::row::Row;

use crate::server::Server;

const ROWS_PER_READ: usize = 256;
/// Abandoned databases that one poll reports. The rest wait for a later one.
const REPORTS_MAX: usize = 64;
const RECOVERY_TIME_MAX: Duration = Duration::from_secs(10);
/// How often to look for a sparse file, while there are few files and while there are many.
const LOOK_EVERY: [Duration; 2] = [Duration::from_secs(1), Duration::from_millis(20)];
/// The most that rewriting adds to one batch, and so to the wait of the commits in it.
const REWRITE_SLICE_BYTES: u64 = 512 << 10;

/// Reads the rows, unless an earlier poll is still waiting: these databases will come up again.
pub fn poll(server: &Arc<Server>, databases: Vec<DatabaseId>) {
    let Ok(turn) = server.polling.clone().try_acquire_owned() else { return };
    let server = server.clone();
    tokio::spawn(async move {
        let _turn = turn;
        let mut reports = 0;
        for chunk in databases.chunks(ROWS_PER_READ) {
            let Ok(rows) = server.node.catalog.call(&PollRows(chunk.to_vec())).await else { return };
            let uploaded = Vec::from_iter(
                rows.iter().flatten().map(|row| (row.id, Uploaded::of(row), lineage_of_head(row))),
            );
            server.note_uploads(uploaded).await;
            let mut uploads = BTreeMap::<NodeName, Vec<DatabaseId>>::new();
            let mut unlisted = BTreeMap::<NodeName, Vec<_>>::new();
            let mut dead_wakes = Vec::new();
            for (&database, row) in chunk.iter().zip(rows) {
                let concern = server.update(|state, now| state.row_read(now, database, row.as_ref()));
                let Some(row) = row else { continue };
                if let Some((position, committed)) = concern.lost.map(|lost| lost.into_inner()) {
                    tracing::error!(%database, %position, %committed, "commits from here on are lost: a take-over went on without them");
                }
                dead_wakes.extend(concern.dead_wake.map(|term| (database, term)));
                for (id, owner) in concern.unlisted.into_iter().zip(row.owner.iter().cycle()) {
                    unlisted.entry(owner.process.node.clone()).or_default().push((database, row.term, id));
                }
                concern.copies.into_iter().for_each(|copy| drop(server.short.try_send(copy)));
                if let Some(page_server) = row.page_server.clone().filter(|_| concern.upload) {
                    uploads.entry(page_server).or_default().push(database);
                }
                if concern.abandoned && reports < REPORTS_MAX {
                    reports += 1;
                    tokio::spawn(tokio::time::timeout(
                        RECOVERY_TIME_MAX,
                        ask_for_take_over(server.clone(), row),
                    ));
                }
            }
            for (page_server, databases) in uploads {
                server.node.link(&page_server).notify(&UploadSoon(databases));
            }
            for (owner, segments) in unlisted {
                let forget = forget_if_left(server.clone(), owner, ListLeft(segments));
                tokio::spawn(tokio::time::timeout(RECOVERY_TIME_MAX, forget));
            }
            if !dead_wakes.is_empty() {
                server.node.catalog.call(&EndWakes(dead_wakes)).await.ok();
            }
        }
    });
}

/// A writer's `Closed` can be lost, and a restarted catalog would take the segment for a roll-over that is under way.
async fn forget_if_left(server: Arc<Server>, owner: NodeName, question: ListLeft) {
    let left = server.node.link(&owner).call(&question).await.unwrap_or_default();
    server.update(|state, _| left.into_iter().for_each(|id| state.left(id)));
}

/// The row's own, unless its head is known to be from before its last rebuild.
fn lineage_of_head(row: &Row) -> u64 {
    match row.head.as_ref().and_then(|head| written_by(&head.object.key)) {
        Some((id, writer)) if id == row.id && lineage(writer.0) < lineage(row.generation.0) => {
            lineage(writer.0.min(row.term.0))
        }
        _ => lineage(row.term.0),
    }
}

/// Asks the compute that the catalog names to take the database over, if its segment is still the open one.
async fn ask_for_take_over(server: Arc<Server>, row: Row) {
    let route = Route { name: row.name.clone(), replica: false, gateway: None };
    if let Ok(Some(placement)) = server.node.catalog.call(&route).await
        && placement.row.open_segment() == row.open_segment()
    {
        server.node.link(&placement.compute).call(&Recover(placement)).await.ok();
    }
}

/// Moves live records out of sparse files, for ever.
pub async fn rewrite(server: Arc<Server>) {
    loop {
        let (sparse, allocated) =
            server.apply(|state, _| (state.sparse_file(), state.stats().allocated_share));
        if let Some((file, bytes)) = sparse {
            match empty(&server, file, bytes).await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => tracing::warn!(%error, %file, "can't rewrite a sparse file"),
            }
        }
        tokio::time::sleep(LOOK_EVERY[usize::from(allocated > 0.25)]).await;
    }
}

/// Gives false if there was no room to finish.
async fn empty(server: &Arc<Server>, file: FileId, bytes: u64) -> anyhow::Result<bool> {
    loop {
        let Ok(more) = server.update(|state, now| state.rewrite_cached(now, file, REWRITE_SLICE_BYTES))
        else {
            return Ok(false);
        };
        server.durable().await;
        if !more {
            break;
        }
    }
    if !server.apply(|state, _| state.needs(file)) {
        return Ok(true);
    }
    let folder = server.folder.clone();
    let scan = tokio::task::spawn_blocking(move || {
        let contents = match folder.read(file, 0, bytes) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Bytes::new(),
            contents => contents?,
        };
        anyhow::Ok(frame::scan(&contents, file.salt)?)
    });
    let frames: Vec<(u32, Frame)> = scan.await??.frames;
    let slice_of = |offset: u32| u64::from(offset) / REWRITE_SLICE_BYTES;
    for slice in frames.chunk_by(|(a, _), (b, _)| slice_of(*a) == slice_of(*b)) {
        if server.update(|state, now| state.rewrite(now, file, slice)).is_err() {
            return Ok(false);
        }
        server.durable().await;
    }
    let lost = server.update(|state, _| state.rewritten(file));
    if lost > 0 {
        tracing::error!(%file, records = lost, "records are damaged, and count as missing here");
    }
    Ok(true)
}

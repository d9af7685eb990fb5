//! Tells damage from a read that came too late.
//!
//! An object can be missing because a later head has replaced it, here or on another server. Clients are told not
//! to retry after damage, so a missing object counts as that only under the head that the catalog has now.

use std::sync::Arc;

use tidewell_core::ObjectRef;
use tidewell_layer_format::Error;
use tidewell_layer_reader::Head;
use tidewell_wire::page::PageError;

use crate::database::Database;
use crate::failure::{page_error, replaced};
use crate::server::Server;

pub fn object_of(head: Option<Head>) -> Option<ObjectRef> {
    head.map(|head| head.reference().object.clone())
}

/// What to answer after work that began under `head` has failed. An object that it blames is looked into.
pub async fn judge(
    server: &Arc<Server>,
    database: &Database,
    head: Option<ObjectRef>,
    error: Error,
) -> PageError {
    database.verdict.reliance().hear_of(&error);
    weigh(server, database, head, error).await
}

/// The same answer, for those who are looking into it.
pub async fn weigh(
    server: &Arc<Server>,
    database: &Database,
    head: Option<ObjectRef>,
    error: Error,
) -> PageError {
    match error {
        Error::Missing(_) => Box::pin(confirm(server, database, head, page_error(error))).await,
        Error::Scratch(_) if !database.is_guest => {
            Box::pin(server.give_away(&database.row())).await;
            page_error(error)
        }
        _ => page_error(error),
    }
}

/// Gives `damage` back if the database is still this server's, and still has that head.
pub async fn confirm(
    server: &Arc<Server>,
    database: &Database,
    head: Option<ObjectRef>,
    damage: PageError,
) -> PageError {
    match server.reread(database.id).await {
        Err(unanswered) => unanswered,
        Ok(()) if database.detached.is_cancelled() || database.row().deleted => PageError::NotHere,
        Ok(()) if database.row().head.as_ref().map(|head| &head.object) == head.as_ref() => damage,
        Ok(()) => replaced(),
    }
}

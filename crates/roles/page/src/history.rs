//! Work on a database's history for gateways, which saves them fetching a head that this server has just written.

use std::sync::Arc;

use tidewell_core::{HeadRef, Loans, Position};
use tidewell_layer_reader::Head;
use tidewell_wire::page::{Branch, FindTime, PageError};

use crate::reads::page_error;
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

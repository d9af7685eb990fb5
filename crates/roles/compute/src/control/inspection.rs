//! Tells other nodes where a database stands.

use std::sync::Arc;

use tidewell_core::{DatabaseId, Position};
use tidewell_wire::compute::{ComputeError, Inspection, Target};
use tidewell_wire::row::Row;

use crate::host::Host;

/// Reads a database's confirmed state, without keeping it awake. It may be for a pull.
pub async fn inspect(host: Arc<Host>, target: Target) -> Result<Inspection, ComputeError> {
    let database = host.find(&target).await?;
    let tip = database.tip_for_a_copy().await?;
    Ok(Inspection {
        position: tip.position,
        page_count: tip.page_count,
        claim: database.claim().id,
        usage: database.usage(),
    })
}

pub async fn vouch(host: Arc<Host>, database: DatabaseId) -> Result<(Position, Row), ComputeError> {
    let database = host.find(&Target::awake(database, false)).await?;
    Ok((database.confirmed_tip().await?.position, Row::clone(&database.claim().row())))
}

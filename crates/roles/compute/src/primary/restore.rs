//! A restore: one more commit, which says that the database is again as it was at an earlier position.

use std::sync::Arc;

use tidewell_core::{Body, Position};
use tidewell_wire::compute::ComputeError;
use tidewell_wire::page::{Describe, RehearseRestore};
use tidewell_wire::row::PinPurpose;

use super::Primary;
use super::large::Pinned;
use crate::pages::server;

impl Primary {
    /// `target` must be uploaded. Gives the new commit's position.
    pub async fn restore(self: &Arc<Self>, target: Position) -> Result<Position, ComputeError> {
        let claim = &self.pages.claim;
        let pin = Pinned::new(claim, PinPurpose::Restore { position: target, term: self.term }).await?;
        let rehearsal = RehearseRestore {
            target: Describe { database: claim.database(), position: target },
            pin: pin.id,
        };
        let page_count = loop {
            if let Some(rehearsed) = server::ask(claim, &rehearsal).await.map_err(server::refusal)? {
                break rehearsed.page_count;
            }
        };
        let turn = self.take_turn().await?;
        let from = self.pages.versions().tip().page_count;
        turn.resize(from, page_count).await?;
        let mut record = turn.blank_record(page_count);
        record.body = Body::Restore { target, pin: pin.id };
        turn.publish_pointer(&record, pin, 0, None).await?;
        let landed = self.catch_up() >= record.position;
        if landed { Ok(record.position) } else { Err(ComputeError::OutcomeUnknown) }
    }
}

//! SQL that the gateway writes itself, for a management call.

use std::sync::Arc;

use tidewell_core::Position;
use tidewell_hrana::{Batch, BatchResult};
use tidewell_wire::row::Row;

use super::forward::Sender;
use super::translate::Translator;
use crate::auth::Grant;
use crate::body::Charge;
use crate::failure::Result;
use crate::gateway::Gateway;
use crate::routing::{Destination, Meant};

impl Gateway {
    /// Runs a batch as a client with this grant would, on this database and no later one of its name.
    pub async fn run_batch(
        self: &Arc<Self>,
        grant: &Grant,
        row: &Row,
        batch: Batch,
        charge: &mut Charge,
    ) -> Result<(Position, BatchResult)> {
        let name = if grant.owner().is_some() { row.full_name() } else { row.name.clone() };
        let translator = Translator {
            id: Default::default(),
            gateway: self,
            to: Destination { grant, name: &name, meant: Meant::Exactly(row.id), replica: false },
            manner: Default::default(),
            min_position: None,
            allowance: &Default::default(),
            sender: Sender::Http,
        };
        translator.batch(batch, charge).await
    }
}

//! SQL that the gateway writes itself, for a management call.

use std::sync::Arc;

use tidewell_core::Position;
use tidewell_hrana::{Batch, BatchResult};
use tidewell_wire::row::Row;

use super::forward::Sender;
use super::translate::Translator;
use crate::auth::Grant;
use crate::body::{Allowance, Charge};
use crate::failure::Result;
use crate::gateway::Gateway;
use crate::routing::{Destination, Meant};

/// Stands for a client with this grant, on this database and no later one of its name.
pub struct OwnClient<'a> {
    gateway: &'a Arc<Gateway>,
    grant: &'a Grant,
    name: String,
    meant: Meant,
    allowance: Allowance,
}

impl<'a> OwnClient<'a> {
    pub fn new(gateway: &'a Arc<Gateway>, grant: &'a Grant, row: &Row) -> Self {
        let name = if grant.owner().is_some() { row.full_name() } else { row.name.clone() };
        Self { gateway, grant, name, meant: Meant::Exactly(row.id), allowance: Allowance::default() }
    }

    pub fn translator(&self) -> Translator<'_> {
        Translator {
            id: Default::default(),
            gateway: self.gateway,
            to: Destination { grant: self.grant, name: &self.name, meant: self.meant, replica: false },
            manner: Default::default(),
            min_position: None,
            allowance: &self.allowance,
            sender: Sender::Http,
            till: None,
        }
    }
}

impl Gateway {
    pub async fn run_batch(
        self: &Arc<Self>,
        grant: &Grant,
        row: &Row,
        batch: Batch,
        charge: &mut Charge,
    ) -> Result<(Position, BatchResult)> {
        OwnClient::new(self, grant, row).translator().batch(batch, charge).await
    }
}

//! Reads of many rows, each in its team's [turn](crate::pace).

use std::time::Duration;

use tidewell_core::TeamId;

use crate::auth::Grant;
use crate::failure::Result;
use crate::gateway::Gateway;
use crate::pace::{ReadMany, Turn, UNTIL_SERVED, WAIT_MAX};

impl Gateway {
    /// Reads in the team's turn. A caller that goes on to ask about each row keeps the turn meanwhile.
    pub(super) async fn read_many<R: ReadMany>(&self, grant: &Grant, read: &R) -> Result<(R::Found, Turn)> {
        self.read_many_within(WAIT_MAX, grant.tenant(), read).await
    }

    pub(super) async fn read_many_within<R: ReadMany>(
        &self,
        patience: Duration,
        tenant: TeamId,
        read: &R,
    ) -> Result<(R::Found, Turn)> {
        let (node, rows_max, read) = (self.node.clone(), read.rows_max(), read.clone());
        let read =
            async move { Ok(node.catalog.call(&read).await.map(|found| (R::rows_in(&found), found))?) };
        self.pace.read(patience, tenant, rows_max, read).await
    }

    pub(super) async fn read_patiently<R: ReadMany>(&self, team: &str, read: &R) -> Result<R::Found> {
        Ok(self.read_many_within(UNTIL_SERVED, TeamId::of(team), read).await?.0)
    }
}

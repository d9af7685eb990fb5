//! Stops a database that has just been set aside wherever it is still awake. Gateways have those routes cached.

use std::sync::Arc;
use std::time::Duration;

use tidewell_catalog_state::read;
use tidewell_core::Timestamp;
use tidewell_wire::compute::{Suspend, Target};
use tidewell_wire::row::Row;

use super::Leader;

const CALL_TIME: Duration = Duration::from_secs(10);

impl Leader {
    /// A compute that this misses keeps the database until it is idle, or until the next crash brings another try.
    pub fn crashed(self: &Arc<Self>, row: &Row) {
        let is_set_aside =
            self.member.state.read(|table| read::crashes(table, Timestamp::now(), row)).set_aside.is_some();
        tracing::warn!(database = %row.id, name = row.name, is_set_aside, "a database has crashed a compute");
        let primary = row.owner.iter().map(|owner| (&owner.process, false));
        let replicas = row.replicas.iter().map(|replica| (&replica.process, true));
        for (process, replica) in primary.chain(replicas).filter(|_| is_set_aside) {
            let (leader, node) = (self.clone(), process.node.clone());
            let suspend = Suspend(Target::awake(row.id, replica));
            self.spawn(async move { _ = leader.call(&node, CALL_TIME, suspend).await });
        }
    }
}

//! Takes a primary from the compute that has it, with no idle moment in between.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_log_client::Writer;
use tidewell_wire::balance::Inherit;
use tidewell_wire::catalog::{Placement, Switch};
use tidewell_wire::compute::ComputeError;
use tidewell_wire::row::Row;

use super::{Host, wake};
use crate::claim::Key;
use crate::failure;
use crate::ownership::Event;

impl Host {
    /// Checks all that a wake needs.
    pub async fn could_inherit(&self, placement: &Placement) -> Result<(), ComputeError> {
        let database = placement.row.id;
        self.context.node.catalog.row(database).await.map_err(failure::unavailable)?;
        let slots = self.slots.read();
        let is_here = slots.contains_key(&Key { database, replica: false });
        if is_here || self.is_leaving.load(Relaxed) || wake::lacks_log_nodes(&self.context) {
            return Err(failure::unavailable("the other compute can't wake it now"));
        }
        self.check_room(slots.len(), self.share_of(placement).as_ref())
    }

    pub async fn inherit(
        self: Arc<Self>,
        Inherit { placement, suspend }: Inherit,
    ) -> Result<Row, ComputeError> {
        let key = Key { database: placement.row.id, replica: false };
        self.start(key, &placement, Some(suspend))?;
        let (database, _) = self.bring(key, None, false).await?;
        // Its clients have yet to find it.
        database.ownership().note(Event::Requested);
        Ok(Row::clone(&database.claim().row()))
    }

    /// Leaves the placement as an idle database's would be. The page server is at work already, and must not see that row.
    pub(super) fn begin_as_heir(&self, placement: &mut Placement, suspend: Switch) -> Writer {
        let writer =
            self.context.log.writer(placement.row.clone(), placement.page_server.clone(), Some(suspend));
        placement.row = writer.row();
        writer.begin();
        writer
    }
}

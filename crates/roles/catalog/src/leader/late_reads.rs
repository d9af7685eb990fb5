//! Gives one database another page server because its compute asks, without any verdict on the first.

use std::time::Duration;

use tidewell_catalog_state::read;
use tidewell_wire::catalog::{Answer, LeavePageServer};
use tidewell_wire::row::Row;

use super::{Desk, Leader};

/// Placement counts a complaint as a wait this long, so the next wakes pass that server over.
const AS_LAG: Duration = Duration::from_millis(200);

impl Leader {
    pub async fn leave_page_server(&self, request: LeavePageServer) -> Answer<Option<Row>> {
        let (row, chosen) = {
            let Some(entry) = self.member.state.read(|table| read::entry(table, request.database)) else {
                return Ok(None);
            };
            let late = entry.row.page_server.as_ref().filter(|_| entry.row.generation == request.generation);
            let chosen = late.and_then(|late| {
                let Desk { placer, fleet, .. } = &mut *self.desk.lock();
                placer.answered(late, AS_LAG);
                placer.page_server_besides(fleet, &entry, Some(late)).filter(|chosen| chosen != late)
            });
            (entry.row, chosen)
        };
        match chosen {
            Some(chosen) => Ok(self.assign(&row, chosen).await?.row),
            None => Ok(Some(row)),
        }
    }
}

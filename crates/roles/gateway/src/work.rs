//! The one way to work on what a tenant has stored or sent as a file. [`Job`] says what that gives.

use std::time::Duration;

use tidewell_transfer::{Job, work_alone};
use tidewell_wire::row::Row;

use crate::failure::Result;
use crate::gateway::Gateway;
use crate::memory::Part;
use crate::meter::Till;

impl Gateway {
    /// `held` has the work's turns and room, which last until every thread that it has started has ended.
    pub async fn work_for<T>(
        &self,
        row: &Row,
        held: impl Send + Sync + 'static,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let till = Till::default();
        self.meter.aim(&till, row.id, row.team.as_deref());
        self.work_at(till, row, held, work).await
    }

    /// The same at a till of the caller's. An import's is aimed at nothing, since an import counts only as what it stores.
    pub async fn work_at<T>(
        &self,
        till: Till,
        row: &Row,
        held: impl Send + Sync + 'static,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.crashes.require_harmless(row.id)?;
        let job = Job {
            database: row.id,
            team: row.team.clone(),
            sql_bytes_max: self.memory.bytes_of(Part::Sqlite) as u64,
            held: Box::new(held),
            count_cpu: Box::new(move |time: Duration| till.count_cpu(time)),
        };
        job.run(Box::pin(work)).await
    }

    /// The same for work that blocks. It waits for one of its tenant's turns at a thread.
    pub async fn on_thread<T: Send + 'static>(
        &self,
        row: &Row,
        held: impl Send + Sync + 'static,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let turn = self.turn(self.transfers.threads.of(row.tenant()), "filters and loads of schemas").await?;
        self.work_for(row, (turn, held), async { Ok(work_alone(work).await) }).await
    }
}

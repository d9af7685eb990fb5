//! What the server tells the catalog and its metrics about itself.

use std::sync::Arc;
use std::time::Duration;

use tidewell_wire::fleet::Vitals;
use tidewell_wire::page::PageError;

use crate::database::Database;
use crate::server::Server;

const COUNT_FAILING_EVERY: Duration = Duration::from_secs(5);

pub fn vitals(server: &Server) -> Vitals {
    server.metrics.sample(&server.store, &server.memory);
    server.metrics.uploads_waiting.set(server.turns.waiting() as i64);
    Vitals {
        ready: true,
        databases: server.metrics.databases.get() as u64,
        pressure: server.memory.permille(),
        backlog_bytes: server.memory.unuploaded_bytes() as u64,
        waking: server.metrics.loading.get() as u64,
        wake_p99_ms: server.metrics.loads.p99_ms(),
        ..Vitals::default()
    }
}

/// An upload that hangs takes so long to fail that the rate of failures doesn't show it.
pub async fn count_failing(server: &Server) -> ! {
    let is_failing = |database: &&Arc<Database>| {
        let applied = database.progress.borrow().applied;
        applied > database.row().uploaded()
            && matches!(database.upload_failure(), Some(PageError::Unavailable(_)))
    };
    loop {
        let all = server.all_attached();
        server.metrics.failing_databases.set(all.iter().filter(is_failing).count() as i64);
        let stopped = all
            .into_iter()
            .filter(|it| it.row().extras.lost.is_some() || it.row().extras.lost_object.is_some());
        server.metrics.stopped_databases.set(stopped.count() as i64);
        tokio::time::sleep(COUNT_FAILING_EVERY).await;
    }
}

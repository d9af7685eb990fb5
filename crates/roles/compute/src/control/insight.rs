//! Answers operators' and tenants' questions about what databases are doing.

use std::sync::Arc;
use std::time::Duration;

use tidewell_core::activity::{Running, StatementCost, costliest};
use tidewell_core::{DatabaseId, NodeName};
use tidewell_wire::activity::{Cancel, Load, ReadLoad};
use tidewell_wire::row::Row;

use crate::database::Database;
use crate::host::Host;

pub fn statements(host: &Host, database: DatabaseId) -> Vec<StatementCost> {
    let awake = host.awake(database).flat_map(|database| database.engine.monitor().statements());
    costliest(awake.chain(host.memory.of(database)))
}

pub fn running(host: &Host, database: DatabaseId) -> Vec<Running> {
    host.awake(database).flat_map(|database| database.engine.monitor().running()).collect()
}

pub fn cancel(host: &Host, Cancel { database, stream }: Cancel) -> bool {
    let found = host.awake(database).find(|database| database.engine.monitor().cancel(stream));
    // One that waits for its client has no statement to notice.
    found.inspect(|database| _ = database.streams.expire(database.writer_waits())).is_some()
}

pub async fn load(host: Arc<Host>, ReadLoad { team, node }: ReadLoad) -> Vec<Load> {
    let works_for = |row: &Row, node: &NodeName| {
        *node == host.context.node.info.name
            || row.page_server.as_ref() == Some(node)
            || row.open_segment().is_some_and(|open| open.holders().any(|holder| holder == node))
    };
    let is_asked_for = |database: &Arc<Database>| {
        let row = database.claim().row();
        (team.is_none() || row.team == team) && node.as_ref().is_none_or(|node| works_for(&row, node))
    };
    let sample = |database: &Database| (database.usage(), database.engine.monitor().total().calls);
    let awake = host.all_awake().into_iter().filter(is_asked_for);
    let before: Vec<_> = awake.map(|database| (sample(&database), Arc::downgrade(&database))).collect();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let loads = before.into_iter().filter_map(|((was, calls_before), database)| {
        let database = database.upgrade()?;
        let ((is, calls), row) = (sample(&database), database.claim().row());
        Some(Load {
            name: row.name.clone(),
            team: row.team.clone(),
            cpu_us: is.cpu_us - was.cpu_us,
            statements: calls.saturating_sub(calls_before),
            commits: is.commits.saturating_sub(was.commits),
            bytes_written: is.bytes_written.saturating_sub(was.bytes_written),
        })
    });
    loads.filter(|load| load.cpu_us + load.statements > 0).collect()
}

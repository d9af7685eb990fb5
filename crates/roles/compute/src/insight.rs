//! Answers operators' and tenants' questions about what databases are doing.

use std::sync::Arc;
use std::time::Duration;

use quick_cache::sync::Cache;
use tidewell_core::activity::{Running, StatementCost, costliest};
use tidewell_core::{DatabaseId, NodeName};
use tidewell_wire::activity::{Cancel, Load, ReadLoad};
use tidewell_wire::row::Row;

use crate::database::Database;
use crate::host::Host;

const REMEMBERED_DATABASES: usize = 1000;
const REMEMBERED_STATEMENTS: usize = 20;
/// A stay is remembered if a statement took this much CPU, or this long waiting for the lock, in all.
const NOTABLE_US: u64 = 100_000;

/// The costliest statements of databases that have left, in bounded memory.
pub struct Memory(Cache<DatabaseId, Arc<[StatementCost]>>);

impl Default for Memory {
    fn default() -> Self {
        Self(Cache::new(REMEMBERED_DATABASES))
    }
}

impl Memory {
    pub fn keep(&self, database: &Database) {
        let (id, total) = (database.claim().database(), database.engine.monitor().total());
        if total.cpu_us.max(total.lock_us) >= NOTABLE_US {
            let all = costliest(self.of(id).into_iter().chain(database.engine.monitor().statements()));
            self.0.insert(id, all.into_iter().take(REMEMBERED_STATEMENTS).collect());
        }
    }

    fn of(&self, database: DatabaseId) -> Vec<StatementCost> {
        self.0.get(&database).map(|all| all.to_vec()).unwrap_or_default()
    }
}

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

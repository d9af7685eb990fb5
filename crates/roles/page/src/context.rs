//! What every part of a page server uses: its node, the log, the store, the disk and the budgets.

use std::sync::Arc;
use std::time::Duration;

use tidewell_core::{Guide, TeamId, TreeShape};
use tidewell_executor::Executor;
use tidewell_layer_reader::{GroupRoom, Store, StoreOptions, Tier, TierOptions};
use tidewell_log_client::LogClient;
use tidewell_node::Node;
use tidewell_wire::page::PageError;
use tidewell_wire::row::Row;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::failure::{chore_error, replaced};
use crate::memory::Memory;
use crate::metrics::Metrics;
use crate::options::Options;
use crate::turns::Turns;

/// Loads of heads that nobody waits for. A dead server leaves thousands, and all at once they would hold up wakes.
const UNAWAITED_LOADS_AT_ONCE: usize = 16;

pub struct Context {
    pub node: Arc<Node>,
    pub options: Options,
    pub shape: TreeShape,
    pub guide: Guide,
    pub log: LogClient,
    pub store: Store,
    pub tier: Arc<Tier>,
    pub memory: Memory,
    /// For large prefetches.
    pub group_room: GroupRoom,
    /// For the groups that fills are expanding or sending.
    pub fill_room: GroupRoom,
    /// For the groups that wait in the cache for their fills.
    pub open_room: GroupRoom,
    pub metrics: Metrics,
    pub turns: Turns,
    /// Threads that give way to all others, for fills, the prefetches beside them, and floods of reads.
    pub fillers: Executor,
    pub unawaited_loads: Semaphore,
}

impl Context {
    pub fn new(
        node: Arc<Node>,
        options: Options,
        shape: TreeShape,
        guide: Guide,
    ) -> anyhow::Result<Arc<Self>> {
        let limits = StoreOptions {
            hedge: !options.no_hedge,
            memory_bytes: options.budget_bytes(),
            cache_bytes: options.cache_mb << 20,
            work_bytes: options.work_bytes(),
            warm_bytes: options.warm_mb << 20,
            ..StoreOptions::default()
        };
        // Where releases up to 0.2.0 kept blocks.
        std::fs::remove_dir_all(node.args.data_dir.join("cache")).ok();
        let tier = Arc::new(Tier::start(TierOptions {
            folder: node.args.data_dir.join("tier"),
            limit_bytes: options.disk_cache_mb.map(|mb| mb.saturating_mul(1 << 20)),
            write_bytes_per_s: options.disk_write_mb_s.saturating_mul(1 << 20),
            queue_bytes: options.budget_bytes() / 8,
        })?);
        let client = node.store()?;
        node.watch_store(client.clone());
        let store = Store::new(client, limits).with_tier(tier.clone());
        let fillers = Executor::start_giving_way(node.args.thread_count()?.get())?;
        store.run_floods_on(fillers.clone());
        Ok(Arc::new(Self {
            log: LogClient::new(node.clone()),
            store,
            tier,
            memory: Memory::new(options.ingest_bytes() as usize),
            group_room: GroupRoom::new(options.prefetch_bytes()).with_reads(options.prefetch_bytes() / 2),
            fill_room: GroupRoom::new(options.prefetch_bytes() / 2),
            open_room: GroupRoom::new(options.open_bytes()),
            metrics: Metrics::new(&node.metrics),
            turns: Turns::new(),
            fillers,
            unawaited_loads: Semaphore::new(UNAWAITED_LOADS_AT_ONCE),
            node,
            options,
            shape,
            guide,
        }))
    }

    pub fn store_for(&self, tenant: TeamId) -> Store {
        self.store.for_tenant(tenant)
    }
}

pub async fn within<T>(
    patience: Duration,
    context: &Context,
    work: impl Future<Output = Result<T, PageError>>,
) -> Result<T, PageError> {
    let late = |_| format!("{} is still waiting for the log or the store", context.node.info.name);
    timeout(patience, work).await.map_err(late).map_err(PageError::Unavailable)?
}

/// What to report after work on this row's head has failed, on a server that needn't have the database.
pub async fn judge_by_row(context: &Context, row: &Row, error: anyhow::Error) -> PageError {
    let error = chore_error(error);
    let PageError::Damaged(_) = error else { return error };
    let head = |row: &Row| row.head.as_ref().map(|head| head.object.clone());
    match context.node.catalog.row(row.id).await {
        Err(unanswered) => PageError::Unavailable(unanswered.to_string()),
        Ok(Some(now)) if !now.deleted && head(&now) == head(row) => error,
        Ok(_) => replaced(),
    }
}

//! Takes over the migrations whose gateways have stopped reporting.

use std::sync::Arc;
use std::time::Duration;

use tidewell_wire::migrations::{ListRunning, Migration, ReadMigrations, State};

use crate::failure::Result;
use crate::gateway::Gateway;

/// A migration whose mark is the same at two looks has missed several reports.
const LOOK_EVERY: Duration = Duration::from_secs(3);

pub async fn take_over_migrations(gateway: Arc<Gateway>) {
    let mut before = Vec::new();
    while gateway.leaving.run_until_cancelled(tokio::time::sleep(LOOK_EVERY)).await.is_some() {
        let running = gateway.node.catalog.call(&ListRunning).await.unwrap_or_default();
        for (team, name, mark) in running.iter().filter(|it| before.binary_search(*it).is_ok()).cloned() {
            take_over(&gateway, ReadMigrations { team, name: Some(name) }, mark).await.ok();
        }
        before = running;
    }
}

async fn take_over(gateway: &Arc<Gateway>, read: ReadMigrations, seen: u64) -> Result<()> {
    if let Some(left) = gateway.node.catalog.call(&read).await?.1.pop().filter(|it| it.mark == seen)
        && let Some(mark) = gateway.advance(&left, State::Running, left.progress.clone(), false).await?
    {
        gateway.run_migration(Migration { mark, ..left });
    }
    Ok(())
}

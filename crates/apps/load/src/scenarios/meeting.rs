//! Keeps a run's shards in step. Each signs in to a table on the cluster under test, and waits for the rest.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result};
use serde_json::json;

use crate::{
    client::{Statement, hrana::Database},
    cluster::Cluster,
    pace::Shard,
};

const POLL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(900);

pub struct Meeting {
    database: Database,
    shard: Shard,
    held: AtomicU64,
}

impl Meeting {
    pub async fn open(cluster: &Cluster, run: &str, shard: Shard) -> Result<Self> {
        let name = format!("run-{run}");
        if shard.index == 0 {
            cluster.admin.create(&name, json!({})).await.context("each run needs a new --run name")?;
        }
        let made = wait_for(async || Ok(cluster.admin.names(&name).await?.contains(&name)));
        made.await.context("waiting for shard 0")?;
        let database = cluster.database(&name);
        let table = "CREATE TABLE IF NOT EXISTS arrivals (step INT, shard INT, PRIMARY KEY (step, shard))";
        database.execute(Statement::new(table, [])).await?;
        Ok(Self { database, shard, held: 0.into() })
    }

    /// Returns once every shard has called this as often.
    pub async fn hold(&self) -> Result<()> {
        let (step, Shard { index, count }) = (self.held.fetch_add(1, Relaxed), self.shard);
        let arrive = "INSERT OR IGNORE INTO arrivals VALUES (?1, ?2)";
        self.database.execute(Statement::new(arrive, [step.into(), (index as u64).into()])).await?;
        let arrived = || Statement::new("SELECT count(*) FROM arrivals WHERE step = ?1", [step.into()]);
        let everyone =
            wait_for(async || Ok(self.database.execute(arrived()).await?.number(0)? == count as u64));
        everyone.await.context("waiting for the other shards")
    }
}

async fn wait_for(condition: impl AsyncFn() -> Result<bool>) -> Result<()> {
    let polling = async {
        while !condition().await? {
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    };
    tokio::time::timeout(PATIENCE, polling).await?
}

//! Loads a database through SQL as one would load tens of gigabytes: rows in key order, then the indexes.
//!
//! Ordinary commits then add the last rows, so that the new indexes have split pages and differences all over.

use std::time::Duration;

use anyhow::Result;

use super::Bench;
use crate::{
    client::{Statement, hrana::Database},
    data::{
        dataset::Dataset,
        fill::{self, Order},
    },
};

const TRANSACTION_MB: u64 = 8;
/// What is left for ordinary commits, of a megabyte each.
const LAST_MB: u64 = 16;
const INDEX_PATIENCE: Duration = Duration::from_secs(3600);

/// Loads a database that is empty, or in which this was interrupted.
pub async fn load(bench: &Bench, dataset: Dataset, database: &Database) -> Result<()> {
    let plain = |sql: String| Statement::new(sql, []);
    let (indexes, tables): (Vec<_>, Vec<_>) =
        dataset.schema.statements().into_iter().map(plain).partition(|create| create.sql.contains("INDEX"));
    let steps = fill::steps(&dataset);
    let sorted_steps = steps - LAST_MB.min(steps / 2);
    let stage = |name: &str| {
        let stage = format!("{}, {name}", dataset.name());
        bench.say(&stage);
        stage
    };

    // `user_version` says whether the sorted rows are all in.
    if database.execute(plain("PRAGMA user_version".into())).await?.number(0)? == 0 {
        database.transact(&tables).await?;
        let order = tokio::task::spawn_blocking(move || Order::by_key(&dataset, sorted_steps)).await?;
        let rows = fill::insert(dataset, database, order, 0..sorted_steps, TRANSACTION_MB);
        bench.report_costs(&stage("sorted rows"), rows).await?;
        database.execute(plain("PRAGMA user_version = 1".into())).await?;
    }
    for (index, number) in indexes.into_iter().zip(1..) {
        let build = async { database.with_patience(INDEX_PATIENCE).execute(index).await.map(drop) };
        bench.report_costs(&stage(&format!("index {number}")), build).await?;
    }
    let rows = fill::insert(dataset, database, Order::default(), sorted_steps..steps, 1);
    bench.report_costs(&stage("last rows"), rows).await
}

//! Cuts an erased database's objects down to those that its branches still use.

use anyhow::ensure;
use tidewell_layer_writer::delete_all_but;
use tidewell_wire::catalog::{Command, ReadRemains, Remains};
use tokio::time::sleep;

use crate::failure::RETRY_PAUSE;
use crate::station::{Event, Station};

/// Deletes what no branch uses of a tombstone, until the catalog takes it away. Returns once nothing pins it.
pub async fn trim(station: &Station) {
    let (catalog, id) = (station.server.node.catalog.at_leisure(), station.row().id);
    loop {
        let trimmed = match catalog.call(&ReadRemains(id)).await {
            Ok(None) => return,
            Ok(Some(remains)) => trim_to(station, remains).await,
            Err(error) => Err(error.into()),
        };
        if let Err(error) = trimmed {
            station.server.metrics.erasure_failures.inc();
            tracing::warn!(database = %id, %error, "can't delete what its branches don't use");
        }
        sleep(RETRY_PAUSE).await;
    }
}

async fn trim_to(station: &Station, Remains { changes, lent }: Remains) -> anyhow::Result<()> {
    let row = station.row();
    if let Some(lent) = &lent {
        ensure!(station.deletion_is_backed_up().await?, "the catalog has been rebuilt");
        let _turn = station.turn().await;
        let count = delete_all_but(&station.server.store, row.id, lent).await?;
        station.report(Event::Deleted(count));
    }
    let stored_bytes = lent.map(|lent| lent.values().sum());
    let command = Command::Trimmed { database: row.id, generation: row.generation, changes, stored_bytes };
    station.learn(station.apply(&command).await?.row);
    Ok(())
}

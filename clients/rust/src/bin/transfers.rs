//! Four transfers, each in a transaction and a plain retry loop. The first try of each pauses, so that the test can
//! kill the gateway, and pauses again once it has failed.

use libsql::{Connection, Result};
use notes::pause;

async fn transfer(db: &Connection, pause_after: Option<u8>) -> Result<()> {
    let transaction = db.transaction().await?;
    for (id, change) in [(1, -10), (2, 10)] {
        transaction.execute("UPDATE accounts SET n = n + ?1 WHERE id = ?2", (change, id)).await?;
        if pause_after == Some(id) {
            pause().await;
        }
    }
    transaction.commit().await
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let (url, token) = (std::env::var("DATABASE_URL")?, std::env::var("DATABASE_TOKEN")?);
    let db = libsql::Builder::new_remote(url, token).build().await?.connect()?;
    for pause_after in [1, 1, 2, 2] {
        for tries in 1.. {
            match transfer(&db, (tries == 1).then_some(pause_after)).await {
                Ok(()) => break,
                Err(error) if tries == 5 => return Err(error.into()),
                Err(_) if tries == 1 => pause().await,
                Err(_) => {}
            }
        }
    }
    Ok(())
}

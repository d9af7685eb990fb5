//! Follows the orders of tests/cluster/clients/failures.rs, which describes them.

use std::error::Error;

use libsql::Connection;
use notes::pause;

async fn transfer(db: &Connection, pauses_at: &str, sql: &str) -> Result<(), Box<dyn Error>> {
    let reach = async |point| {
        if point == pauses_at {
            pause().await;
        }
    };
    reach("begin").await;
    let transaction = db.transaction().await?;
    transaction.execute("UPDATE accounts SET n = n - 10 WHERE id = 1", ()).await?;
    reach("statement").await;
    _ = transaction.execute(sql, ()).await;
    reach("rollback").await;
    if pauses_at == "rollback" {
        transaction.rollback().await?;
        return Err("it has changed its mind".into());
    }
    transaction.execute("UPDATE accounts SET n = n + 10 WHERE id = 2", ()).await?;
    reach("commit").await;
    Ok(transaction.commit().await?)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let (url, token) = (std::env::var("DATABASE_URL")?, std::env::var("DATABASE_TOKEN")?);
    let db = libsql::Builder::new_remote(url, token).build().await?.connect()?;
    while let Some(order) = tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await? {
        let done = match order?.split_once(' ').ok_or("an order has two parts")? {
            ("write", sql) => db.execute(sql, ()).await.map(drop).map_err(Into::into),
            (point, sql) => transfer(&db, point, sql).await,
        };
        println!("{}", done.map_or_else(|error| format!("{:?}", error.to_string()), |()| "ok".into()));
    }
    Ok(())
}

use libsql::TransactionBehavior;
use notes::pause;

const INSERT: &str = "INSERT INTO notes (body) VALUES (?1)";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (url, token) = (std::env::var("DATABASE_URL")?, std::env::var("DATABASE_TOKEN")?);
    // docs
    let db = libsql::Builder::new_remote(url, token).build().await?.connect()?;
    db.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT UNIQUE)", ()).await?;
    // end

    for round in 1..=3 {
        let mut returned = db.query(&format!("{INSERT} RETURNING id"), [format!("single {round}")]).await?;
        assert_eq!(returned.next().await?.unwrap().get::<i64>(0)?, 2 * round - 1);
        let transaction = db.transaction().await?;
        transaction.execute(INSERT, [format!("transaction {round}")]).await?;
        transaction.commit().await?;

        let reading = db.transaction_with_behavior(TransactionBehavior::ReadOnly).await?;
        assert!(reading.execute(INSERT, ["lost"]).await.unwrap_err().to_string().contains("SQLITE_READONLY"));
        reading.rollback().await?;
        // A long result, dropped after its first row.
        let many = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
            SELECT (SELECT count(*) FROM notes) FROM n";
        assert_eq!(db.query(many, ()).await?.next().await?.unwrap().get::<i64>(0)?, 2 * round);
        if round < 3 {
            pause().await;
        }
    }

    let doomed = db.transaction().await?;
    doomed.execute(INSERT, ["before"]).await?;
    pause().await;
    assert!(doomed.execute(INSERT, ["after"]).await.unwrap_err().to_string().contains("TRANSACTION_ABORTED"));
    assert!(doomed.commit().await.is_err());
    Ok(())
}

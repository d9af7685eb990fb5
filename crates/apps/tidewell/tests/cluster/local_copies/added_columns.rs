//! No replica starts on rows whose added column its older SQLite would read otherwise.

use super::*;

/// The text in an integer column keeps an import from storing the added value.
fn file_with(definition: &str, filler_bytes: u32) -> Vec<u8> {
    sqlite_file(&format!(
        "CREATE TABLE filler AS SELECT zeroblob({filler_bytes});
        CREATE TABLE orders (code CLOB, twice AS (code * 2), UNIQUE (code)); INSERT INTO orders VALUES ('007');
        ALTER TABLE orders ADD note; UPDATE orders SET note = 1;
        ALTER TABLE orders ADD {definition}; INSERT INTO orders (code) VALUES ('x');
        PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'CLOB', 'INTEGER')"
    ))
}

/// The refusal of a new replica's first file, if any.
async fn refusal_of_a_replica(api: &Api, name: &str) -> Option<String> {
    let get = async |path: &str| Api::send(api.request("GET", &format!("/db/{name}/{path}"))).await;
    let generation = get("info").await.unwrap().json::<Value>().await.unwrap()["current_generation"].take();
    let failure = get(&format!("export/{generation}")).await.err()?;
    assert_eq!(failure.status, 409, "{}", failure.message);
    Some(failure.message)
}

#[tokio::test]
async fn a_replica_is_refused_until_the_rows_hold_their_values() {
    const CURE: &str = r#"UPDATE "orders" SET "fee" = "fee""#;
    let cluster = start(&[]).await;
    let api = cluster.api();
    for (name, definition, filler_bytes) in
        [("small", "fee TEXT DEFAULT 0.00", 0), ("large", "fee DEFAULT 1.0", 9_000_000)]
    {
        let database = api.import(name, file_with(definition, filler_bytes)).await.unwrap();
        assert!(refusal_of_a_replica(&api, name).await.expect(name).contains(CURE));
        database.run(CURE).await;
        assert_eq!(refusal_of_a_replica(&api, name).await, None);
    }
    for (name, definition) in [("real", "fee REAL DEFAULT 0.00"), ("quoted", "fee TEXT DEFAULT '0.00'")] {
        api.import(name, file_with(definition, 0)).await.unwrap();
        assert_eq!(refusal_of_a_replica(&api, name).await, None);
    }
}

//! No replica starts or goes on with rows whose added column its older SQLite would read otherwise.

use super::*;

const CURE: &str = r#"UPDATE "orders" SET "fee" = "fee""#;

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

#[tokio::test]
async fn a_running_replica_is_refused_while_a_restore_has_brought_such_rows_back() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    let client = Client::new(vec![api.url.clone()], api.token.clone());
    let database = api.import("shop", file_with("fee TEXT DEFAULT 0.00", 0)).await.unwrap();
    database.run(CURE).await;
    let [mut copy, _] = LocalCopy::both();
    copy.pull(&client, "shop").await.unwrap();
    api.post("databases/shop/restore", json!({"position": 0})).await;
    let sound = copy.file.clone();
    let mut require_refusal = async || {
        let refusal = format!("{:?}", copy.pull(&client, "shop").await.expect_err("it would misread"));
        assert!(refusal.contains("UPDATE") && refusal.contains("don't repeat it"), "{refusal}");
        assert!(copy.file == sound);
    };
    require_refusal().await;
    database.run("INSERT INTO filler VALUES (1)").await;
    require_refusal().await;
    // A gateway that has given it no file knows as little as after an upgrade.
    for gateway in cluster.names("gateway") {
        cluster.restart(&gateway).await;
    }
    api.wait_until_healthy().await;
    require_refusal().await;
    let mended = database.run(CURE).await;
    copy.pull(&client, "shop").await.unwrap();
    assert_eq!(copy.position, mended);
}

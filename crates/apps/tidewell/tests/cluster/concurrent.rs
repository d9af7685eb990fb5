//! Concurrent transactions, and the setting that makes them the default.

use serde_json::json;

use crate::start;

#[tokio::test]
async fn the_setting_takes_effect_at_once_and_outlasts_a_restart() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (id INTEGER PRIMARY KEY, n); INSERT INTO t VALUES (1, 0); CREATE TABLE other AS SELECT 0 AS n").await;
    assert_eq!(api.get("databases/shop").await["concurrent_transactions"], false);
    api.call("PATCH", "databases/shop", json!({"concurrent_transactions": true})).await.unwrap();
    let changed = api.call("PATCH", "databases/shop", json!({"idle_timeout_ms": 60_000})).await.unwrap();
    assert_eq!(changed["concurrent_transactions"], true);

    for round in 1..=2 {
        let [mut first, mut second, mut loser] = [shop.stream(), shop.stream(), shop.stream()];
        // No key names this one's rows, so nobody waits for it.
        loser.rows("BEGIN IMMEDIATE").await;
        loser.rows("SELECT sum(n) FROM t").await;
        loser.rows("UPDATE other SET n = 1").await;
        for stream in [&mut first, &mut second] {
            stream.rows("BEGIN IMMEDIATE").await;
            stream.rows("UPDATE t SET n = n + 1 WHERE id = 1").await;
        }
        let add = async |mut stream: tidewell_testkit::Stream| {
            let told = stream.rows("INSERT INTO t (n) VALUES (random() % 999) RETURNING *").await[0].clone();
            stream.rows("COMMIT").await;
            told
        };
        let told = [add(second).await, add(first).await];
        let conflict = loser.execute("COMMIT", &[]).await.unwrap_err();
        assert_eq!((conflict.status, conflict.code.as_str()), (200, "SQLITE_BUSY"));
        assert_eq!(loser.execute("DELETE FROM t", &[]).await.unwrap_err().code, "TRANSACTION_ABORTED");
        loser.rows("ROLLBACK").await;

        api.evict("shop").await;
        for node in cluster.names("catalog") {
            cluster.kill(&node).await;
            cluster.restart(&node).await;
        }
        assert_eq!(shop.value("SELECT n FROM t WHERE id = 1").await, 2 * round);
        assert_eq!(shop.value("SELECT n FROM other").await, 0);
        assert_eq!(shop.rows("SELECT * FROM t ORDER BY id DESC LIMIT 2").await, json!([told[1], told[0]]));
    }
}

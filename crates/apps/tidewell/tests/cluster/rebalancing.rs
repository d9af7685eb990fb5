//! Commits that rebalance an index of random keys, whose pages are logged and stored as ranges of their neighbours.

use serde_json::json;
use tidewell_testkit::Database;

const ROWS_A_COMMIT: u64 = 200;
/// Keys are long, so that interior pages are rebalanced too.
const KEY_BYTES: u64 = 120;

fn commit() -> String {
    format!(
        "BEGIN IMMEDIATE;
         WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {ROWS_A_COMMIT})
         INSERT INTO t (k) SELECT randomblob({KEY_BYTES}) FROM n;
         DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id LIMIT {ROWS_A_COMMIT} / 4);
         COMMIT"
    )
}

async fn check(database: &Database, commits: u64) {
    let counts = "SELECT count(*), max(id), (SELECT * FROM pragma_integrity_check) FROM t WHERE k > x''";
    let rows = commits * ROWS_A_COMMIT;
    assert_eq!(database.rows(counts).await, json!([[rows / 4 * 3, rows, "ok"]]));
}

#[tokio::test]
async fn they_are_small_and_right_on_replicas_through_crashes_and_in_history() {
    let mut cluster = crate::start(&["--page-servers", "1"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    let start = shop.run("CREATE TABLE t (id INTEGER PRIMARY KEY, k UNIQUE)").await;
    for commits in 1..=120 {
        let position = shop.run(&commit()).await;
        if commits % 8 == 0 {
            check(&shop.replica(Some(position)), commits).await;
        }
        match commits {
            20 | 60 | 70 | 100 => api.evict("shop").await,
            40 | 90 => {
                cluster.kill("page-1").await;
                cluster.restart("page-1").await;
            }
            _ => {}
        }
    }
    api.evict("shop").await;
    check(&shop, 120).await;
    // Each key is in the table and in the index.
    let logged = api.get("databases/shop/usage").await["bytes_written"].as_u64().unwrap();
    assert!(logged < 120 * ROWS_A_COMMIT * KEY_BYTES * 2 * 2, "{logged} bytes");

    let from = json!({"database": "shop", "position": start + 85});
    api.post("databases", json!({"name": "earlier", "from": from})).await;
    check(&api.database("earlier"), 85).await;
    api.import("again", api.export("earlier").await.unwrap()).await.unwrap();
    check(&api.database("again"), 85).await;
}

//! A writer whose random index fits in no memory has its page server read little more than the leaves that it misses.

use super::fill;
use crate::{sqlite_file, start};

const ROWS: u64 = 400_000;
const COMMITS: u64 = 15;
const ROWS_A_COMMIT: u64 = 100;

#[tokio::test]
async fn a_missed_leaf_costs_little_more_than_itself() {
    let options = [
        "compute=--cache-mb=8",
        "compute=--disk-cache-mb=0",
        "page=--cache-mb=16",
        "page=--warm-mb=0",
        "page=--disk-cache-mb=500",
    ];
    let options = options.into_iter().flat_map(|option| ["--node-option", option]);
    let cluster = start(&Vec::from_iter(options.chain(["--computes", "1", "--page-servers", "1"]))).await;
    let rows = fill(ROWS, "hex(randomblob(100))");
    let file = sqlite_file(&format!("CREATE TABLE t (x); {rows}; CREATE UNIQUE INDEX by_x ON t (x)"));
    let shop = cluster.api().import("shop", file).await.unwrap();
    // The foothold's copy would count too, and so would the index's one trip from the store to the tier.
    cluster.api().age("shop").await;
    cluster.api().post("databases/shop/warm", serde_json::json!({})).await;
    let insert = |_| format!("INSERT INTO t VALUES ('{:032X}')", rand::random::<u128>());
    let write = async || {
        for _ in 0..COMMITS {
            shop.run(&format!("BEGIN; {}; COMMIT", Vec::from_iter((0..ROWS_A_COMMIT).map(insert)).join(";")))
                .await;
        }
        let from_tier =
            cluster.metric(&cluster.names("page")[0], "tidewell_page_disk_cache_read_bytes_total").await;
        from_tier.unwrap() as u64 + cluster.store().total("bytes_out").await
    };
    let before = write().await;
    let bytes_a_row = (write().await - before) / (COMMITS * ROWS_A_COMMIT);
    assert_eq!(shop.value("SELECT max(rowid) FROM t").await, ROWS + 2 * COMMITS * ROWS_A_COMMIT);
    assert!((512..10 << 10).contains(&bytes_a_row), "{bytes_a_row}");
}

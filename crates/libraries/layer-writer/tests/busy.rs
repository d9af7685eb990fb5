//! What the checkpoints of a database that is being written take from the store and from the cache.

mod shop;

use std::sync::atomic::Ordering::Relaxed;

use shop::*;
use tidewell_layer_writer::Depth;

#[tokio::test(start_paused = true)]
async fn only_the_first_checkpoint_reads_a_whole_tree_to_place_its_pages() {
    let mut shop = Shop::new(4096, Some(SHAPE), true);
    shop.write(150_000, 0);
    shop.import().await;
    let mut read_bytes = Vec::new();
    for round in 0..3 {
        // It splits a leaf under each interior page, and adds enough for those pages to be worth keeping.
        let sql = format!(
            "UPDATE orders SET note = randomblob(3000) WHERE id % 6000 = {round} * 500 + 1;
             INSERT INTO orders (code, note) SELECT '', zeroblob(1000) FROM orders LIMIT 500"
        );
        shop.sql.execute_batch(&sql).unwrap();
        shop.store.cache().evict(ID);
        let before = shop.store.counters().bytes_read.load(Relaxed);
        shop.commit(Depth::Checkpoint).await;
        read_bytes.push(shop.store.counters().bytes_read.load(Relaxed) - before);
    }
    assert!(read_bytes[2] < read_bytes[0] / 3, "{read_bytes:?}");
    for _ in 0..50 {
        shop.cold_read(&[2, 3]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_cache_takes_only_the_last_of_many_appended_pages() {
    let mut shop = Shop::new(4096, Some(SHAPE), true);
    shop.import().await;
    let rows = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 20000) SELECT i, '', randomblob(1000) FROM n";
    shop.sql.execute(&format!("INSERT INTO orders {rows}"), []).unwrap();
    shop.commit(Depth::Checkpoint).await;
    let cached_bytes = shop.store.cache().bytes();
    assert!((4 << 20..10 << 20).contains(&cached_bytes), "{cached_bytes}");
}

#[tokio::test(start_paused = true)]
async fn groups_that_split_are_read_side_by_side() {
    let mut shop = Shop::new(4096, Some(SHAPE), true);
    shop.write(150_000, 0);
    shop.commit(Depth::Checkpoint).await;
    // It splits each of the table's interior pages.
    shop.sql.execute("UPDATE orders SET note = zeroblob(3500) WHERE id % 6000 < 400", []).unwrap();
    shop.store.cache().evict(ID);
    shop.apply().await;
    let began = tokio::time::Instant::now();
    shop.upload(Depth::Checkpoint).await;
    assert!(began.elapsed() <= 8 * TICK, "{:?}", began.elapsed());
}

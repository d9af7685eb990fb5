//! What a cold read of long rows costs, wherever in the file their overflow pages lie.

mod shop;

use shop::{SHAPE, Shop};
use tidewell_layer_writer::Depth;

/// The root of the first table that a test adds.
const FILES: u32 = 4;

fn series(count: usize) -> String {
    format!("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})")
}

/// A number that looks random, and is the same in every run.
fn mix(of: &str, salt: usize) -> String {
    let once = format!("(({of} * 7919 + {salt} * 104729) * 48271 % 2147483647)");
    format!("({once} * {once} % 2147483647)")
}

fn shop() -> Shop {
    let shop = Shop::new(4096, Some(SHAPE), true);
    shop.sql.execute_batch("CREATE TABLE files(id INTEGER PRIMARY KEY, data BLOB)").unwrap();
    shop
}

/// Leaves a list of free pages in random order.
async fn age(shop: &mut Shop) {
    let fill = format!("{} INSERT INTO old SELECT {}, zeroblob(3000) FROM n", series(8000), mix("i", 0));
    shop.sql
        .execute_batch(&format!("CREATE TABLE old(k, data); {fill}; CREATE INDEX old_by_k ON old(k)"))
        .unwrap();
    shop.commit(Depth::Checkpoint).await;
    for part in 0..32 {
        shop.sql.execute("DELETE FROM old WHERE k & 63 = ?", [part]).unwrap();
    }
    shop.commit(Depth::Checkpoint).await;
}

async fn assert_rounds(shop: &mut Shop, reads: usize, most: u64) {
    for _ in 0..reads {
        let cost = shop.cold_read(&[FILES]).await;
        assert!(cost.rounds <= most, "{cost:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_chain_in_reused_pages_is_fetched_side_by_side() {
    let mut shop = shop();
    age(&mut shop).await;
    for statement in [
        "INSERT INTO files VALUES (1, randomblob(10000000))",
        // In place, in the same pages in another order, and as differences from what they held.
        "UPDATE files SET data = randomblob(10000000)",
        "DELETE FROM files; INSERT INTO files VALUES (1, zeroblob(9000000))",
        "DELETE FROM files; INSERT INTO files VALUES (1, zeroblob(8000000))",
        "UPDATE files SET data = randomblob(200000)",
    ] {
        shop.sql.execute_batch(statement).unwrap();
        shop.commit(Depth::Checkpoint).await;
        shop.upload(Depth::Settle).await;
        let cost = shop.cold_read(&[FILES]).await;
        assert!(cost.rounds <= 2 && cost.requests <= 24 && cost.bytes < 14 << 20, "{statement}: {cost:?}");
    }
    shop.sql.execute_batch("UPDATE files SET data = randomblob(10000000)").unwrap();
    shop.import().await;
    assert_rounds(&mut shop, 1, 2).await;
}

#[tokio::test(start_paused = true)]
async fn short_chains_stay_with_their_leaves_through_splits_and_updates() {
    let mut shop = shop();
    age(&mut shop).await;
    for round in 0..16 {
        let (id, length) = (mix("i", round), mix("i", round + 100));
        let insert =
            format!("INSERT OR IGNORE INTO files SELECT {id} % 1000000, zeroblob({length} % 14000) FROM n");
        shop.sql.execute_batch(&format!("{} {insert}", series(200))).unwrap();
        let (pick, length) = (mix("id", round), mix("id", round + 100));
        let update = format!("UPDATE files SET data = randomblob({length} % 14000) WHERE {pick} % 20 = 0");
        shop.sql.execute_batch(&update).unwrap();
        shop.commit(if round == 15 { Depth::Settle } else { Depth::Checkpoint }).await;
    }
    // A number that a difference writes only in part can hide a leaf's first chain, about once in 256 times.
    let mut slow = 0;
    for _ in 0..300 {
        slow += usize::from(shop.cold_read(&[FILES]).await.rounds > 2);
    }
    assert!(slow <= 5, "{slow} of 300 reads took over two rounds");
    shop.import().await;
    assert_rounds(&mut shop, 100, 2).await;
}

#[tokio::test(start_paused = true)]
async fn middling_chains_leave_their_leaves_small_and_take_one_more_round() {
    let mut shop = shop();
    age(&mut shop).await;
    // A leaf has room for only one of these.
    shop.sql
        .execute_batch(&format!("{} INSERT INTO files SELECT i, randomblob(60400) FROM n", series(300)))
        .unwrap();
    shop.commit(Depth::Settle).await;
    // A chain that starts in the wake set gives no sign of its group, and takes the directory too.
    let mut slow = 0;
    for _ in 0..100 {
        let cost = shop.cold_read(&[FILES]).await;
        assert!(cost.rounds <= 4 && cost.bytes < 4 << 20, "{cost:?}");
        slow += usize::from(cost.rounds > 3);
    }
    assert!(slow <= 10, "{slow} of 100 reads took over three rounds");
}

#[tokio::test(start_paused = true)]
async fn the_schemas_overflow_travels_with_the_head() {
    let mut shop = shop();
    age(&mut shop).await;
    for view in 0..20 {
        shop.sql
            .execute_batch(&format!("CREATE VIEW v{view} AS SELECT '{}'", "x".repeat(view * 5000)))
            .unwrap();
    }
    shop.commit(Depth::Checkpoint).await;
    shop.upload(Depth::Settle).await;
    for _ in 0..30 {
        assert_eq!(shop.cold_read(&[]).await.rounds, 1);
    }
}

//! What the checkpoints of a database that is being written take from the store and from the cache.

mod shop;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rand::prelude::*;
use shop::*;
use tidewell_core::{PageNo, PageSize, ReadClass, Timestamp};
use tidewell_layer_format::{GroupKey, Retention, Sheet};
use tidewell_layer_reader::{Head, Object, Reliance, StoreOptions};
use tidewell_layer_writer::{Depth, Timeline};

async fn bytes_read_by_three_checkpoints(shop: &mut Shop) -> Vec<u64> {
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
    for _ in 0..50 {
        shop.cold_read(&[2, 3]).await;
    }
    read_bytes
}

/// The depth of the deepest stack, and how many leaves of the index lie outside their parents' groups.
async fn depth_and_strays(shop: &Shop) -> (usize, usize) {
    let head = Head::open(&shop.store, ID, shop.head.as_ref().unwrap()).await.unwrap();
    let (view, mut pages, mut strays) =
        (head.view(head.reference.position).await.unwrap(), vec![PageNo(3)], 0);
    let home = async |page| match view.reader.snapshot.sheet_extent(Sheet::number(page)) {
        Some(sheet) => view.reader.sheet(sheet).await.unwrap().home(page, head.page_size()),
        None => GroupKey::bucket_of(page, head.page_size()),
    };
    while let Some(page) = pages.pop() {
        for child in SHAPE.children(page, &shop.checked(&view, page).await).unwrap() {
            match SHAPE.children(child, &shop.checked(&view, child).await) {
                Some(_) => pages.push(child),
                None => strays += usize::from(home(child).await != home(page).await),
            }
        }
    }
    (view.reader.snapshot.groups().values().map(Vec::len).max().unwrap(), strays)
}

#[tokio::test(start_paused = true)]
async fn no_checkpoint_reads_a_random_index_to_place_the_leaves_that_have_split() {
    let mut shop = Shop::new(4096, Some(SHAPE), true);
    shop.write(300_000, 0);
    shop.import().await;
    let before = shop.store.counters().bytes_read.load(Relaxed);
    for _ in 0..3 {
        for _ in 0..10 {
            shop.write(40, 0);
            shop.apply().await;
        }
        shop.store.cache().evict(ID);
        shop.upload(Depth::Checkpoint).await;
    }
    // Reading the index each time would take 15 MB.
    let read_bytes = shop.store.counters().bytes_read.load(Relaxed) - before;
    assert!(read_bytes < 10 << 20, "{read_bytes}");
    assert_eq!(depth_and_strays(&shop).await.1, 0);
}

#[tokio::test(start_paused = true)]
async fn stacks_grow_deep_and_are_trimmed_at_rest_even_by_another_server() {
    let mut shop = Shop::new(4096, Some(SHAPE), true);
    shop.write(100_000, 0);
    shop.import().await;
    for _ in 0..11 {
        shop.write(200, 0);
        shop.apply().await;
        shop.upload(Depth::Checkpoint).await;
    }
    assert_eq!(depth_and_strays(&shop).await, (12, 0));
    assert_eq!(shop.cold_read(&[3]).await.rounds, 2);

    let keep_all = Retention { now: Timestamp(0), history_ms: 0, grace_ms: 0, hold: None, pins: None };
    let needs_a_head = async |shop: &Shop| {
        let successor = Timeline::open(&shop.store, ID, PageSize::DEFAULT, shop.head.as_ref()).await.unwrap();
        assert!(successor.backlog().settled);
        successor.retimed(&keep_all).await.unwrap().is_none()
    };
    assert!(needs_a_head(&shop).await);
    assert!(shop.upload(Depth::Settle).await);
    assert!(!needs_a_head(&shop).await);
    assert!(matches!(depth_and_strays(&shop).await, (..=3, 0)));
}

#[tokio::test(start_paused = true)]
async fn only_the_first_checkpoint_reads_a_whole_tree_to_place_its_pages() {
    let read_bytes = bytes_read_by_three_checkpoints(&mut Shop::new(4096, Some(SHAPE), true)).await;
    assert!(read_bytes[2] < read_bytes[0] / 3, "{read_bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn no_interior_pages_are_kept_while_other_databases_have_the_memory_for_that() {
    let mut shop = Shop::new(4096, Some(SHAPE), true);
    let _others = shop.store.reserve_kept(StoreOptions::default().work_bytes as usize / 2).unwrap();
    let read_bytes = bytes_read_by_three_checkpoints(&mut shop).await;
    assert!(read_bytes[2] > read_bytes[0] / 2, "{read_bytes:?}");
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

/// The record looks like noise to its writer, which only samples it.
#[tokio::test(start_paused = true)]
async fn pages_are_compressed_though_their_record_was_not() {
    let mut shop = Shop::new(4096, Some(SHAPE), true);
    shop.import().await;
    let mut blob = vec![0; 600_000];
    shop.rng.fill_bytes(&mut blob);
    shop.sql.execute("INSERT INTO orders (note) VALUES (?)", [blob]).unwrap();
    let rows = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1600) SELECT ? FROM n";
    shop.sql.execute(&format!("INSERT INTO orders (note) {rows}"), [Vec::from_iter(0..=u8::MAX)]).unwrap();
    shop.apply().await;
    let written = |shop: &Shop| shop.store.counters().bytes_written.load(Relaxed);
    shop.upload(Depth::Log).await;
    let record_bytes = written(&shop);
    shop.upload(Depth::Checkpoint).await;
    let page_bytes = written(&shop) - record_bytes;
    assert!(record_bytes > 1_000_000 && page_bytes < 900_000, "{record_bytes} and {page_bytes}");
}

/// Otherwise a commit could build on a page that only a disk still has.
#[tokio::test(start_paused = true)]
async fn a_fill_relies_on_the_objects_that_it_reads_and_a_checkpoint_does_not() {
    let mut shop = Shop::new(4096, Some(SHAPE), true);
    shop.write(100_000, 0);
    shop.import().await;
    let head = shop.head.as_ref().unwrap();
    let relied_on = async |class, is_fill| {
        let reliance = Arc::<Reliance>::default();
        let opened = Head::open(&shop.store.background().relying(&reliance), ID, head).await.unwrap();
        let view = opened.view(head.position).await.unwrap().in_class(class);
        let view = if is_fill { view.reading_whole_groups() } else { view };
        view.read(PageNo(view.page_count() / 2)).await.unwrap();
        Vec::from_iter(reliance.all().into_keys())
    };
    let by_a_miss = relied_on(ReadClass::Demand, false).await;
    assert!(!by_a_miss.is_empty());
    assert_eq!(relied_on(ReadClass::Background, true).await, by_a_miss);
    assert!(relied_on(ReadClass::Background, false).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_fill_reads_neighbours_together_and_once_through_deep_stacks_and_records_and_relies_on_it() {
    let mut shop = Shop::new(4096, Some(SHAPE), true);
    shop.write(60_000, 0);
    shop.import().await;
    for depth in [Depth::Checkpoint, Depth::Checkpoint, Depth::Checkpoint, Depth::Log] {
        shop.write(2000, 100);
        shop.apply().await;
        shop.upload(depth).await;
    }
    let (head, reliance) = (shop.head.as_ref().unwrap(), Arc::<Reliance>::default());
    let opened = Head::open(&shop.store.with_own_cache().background().relying(&reliance), ID, head).await;
    let view = opened.unwrap().view(head.position).await.unwrap().reading_whole_groups();
    let pages = Vec::from_iter((1..=view.page_count()).map(PageNo));
    let (batches, counters) = (view.siblings(&pages, 4 << 20).await.unwrap(), shop.store.counters());
    let counts = || [&counters.requests, &counters.bytes_read].map(|count| count.load(Relaxed));
    let (before, mut count) = (counts(), 0);
    for mut batch in batches {
        view.load_siblings(&mut batch).await;
        for siblings in &batch {
            for &page in &siblings.pages {
                shop.check(page, &view.read_among(siblings, page).await.unwrap());
                count += 1;
            }
        }
    }
    let [requests, bytes] = [0, 1].map(|at| counts()[at] - before[at]);
    let snapshot = &view.reader.snapshot;
    let blocks = Vec::from_iter(snapshot.groups().into_values().flatten().map(|layer| layer.extent));
    assert!(count == pages.len() && snapshot.table.deeper_than(3));
    let block_bytes: u64 = blocks.iter().map(|block| u64::from(block.length)).sum();
    assert!(requests < blocks.len() as u64 * 2 / 3, "{requests} requests for {} blocks", blocks.len());
    assert!((block_bytes..block_bytes / 20 * 21).contains(&bytes), "{bytes} bytes for {block_bytes}");
    assert!(blocks.iter().all(|&block| reliance.all().contains_key(&Object::holding(block, ID))));
}

//! What a cold read costs, and what it does with damaged objects.

mod shop;

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use rand::prelude::*;
use shop::{ID, SHAPE, Shop, TICK};
use tidewell_core::{DatabaseId, PageNo, PageSize, Position, Timestamp};
use tidewell_layer_format::Error;
use tidewell_layer_reader::Head;
use tidewell_layer_writer::{Depth, Import, Spool};
use tokio::time::{Instant, timeout};

const TABLE: u32 = 2;
const INDEX: u32 = 3;

async fn assert_quick(shop: &mut Shop, requests_a_group: u64) {
    for _ in 0..150 {
        let by_key = shop.cold_read(&[TABLE]).await;
        assert!(by_key.rounds <= 2 && by_key.requests <= 1 + requests_a_group, "{by_key:?}");
        let by_index = shop.cold_read(&[INDEX, TABLE]).await;
        assert!(by_index.rounds <= 3 && by_index.bytes < 2 << 20, "{by_index:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn after_an_import_a_row_is_two_requests_away() {
    let mut shop = Shop::new(1024, Some(SHAPE), true);
    shop.write(60_000, 0);
    shop.import().await;
    assert_quick(&mut shop, 1).await;
    shop.write(10, 10);
    shop.commit(Depth::Settle).await;
    assert_quick(&mut shop, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_database_grown_by_commits_keeps_tree_order_and_stays_small() {
    let mut shop = Shop::new(1024, Some(SHAPE), true);
    for round in 0..80 {
        shop.write(if round < 40 { 1500 } else { 50 }, 600);
        shop.commit(if round == 79 { Depth::Settle } else { Depth::Checkpoint }).await;
    }
    assert_quick(&mut shop, 3).await;
    assert!(shop.head.as_ref().unwrap().stored_bytes < shop.file_bytes());
}

#[tokio::test(start_paused = true)]
async fn a_last_commit_that_falls_on_a_checkpoint_still_gets_its_stacks_merged() {
    let mut shop = Shop::new(1024, Some(SHAPE), true);
    shop.write(60_000, 0);
    shop.import().await;
    let mut settled = true;
    for updates in [700, 200, 60, 20] {
        shop.write(0, updates);
        shop.apply().await;
        settled = shop.upload(Depth::Checkpoint).await;
    }
    assert!(!settled && shop.head.as_ref().unwrap().due == Some(Timestamp(0)));
    assert!(shop.upload(Depth::Settle).await);
    assert_quick(&mut shop, 3).await;
}

#[tokio::test(start_paused = true)]
async fn a_tree_with_few_children_to_a_page_is_grouped_several_levels_deep() {
    let mut shop = Shop::new(1024, Some(SHAPE), false);
    shop.write(150_000, 0);
    shop.import().await;
    assert_quick(&mut shop, 1).await;
    for round in 0..20 {
        shop.write(3000, 2000);
        shop.commit(if round == 19 { Depth::Settle } else { Depth::Checkpoint }).await;
    }
    assert_quick(&mut shop, 3).await;
    assert!(shop.cold_read(&[]).await.bytes < 256 << 10, "its interior pages fill the wake set");
}

#[tokio::test(start_paused = true)]
async fn a_changed_swapped_cut_or_missing_object_is_refused_by_name() {
    let mut shops = [Shop::new(1024, Some(SHAPE), true), Shop::new(1024, Some(SHAPE), true)];
    for shop in &mut shops {
        shop.write(5000, 0);
        shop.import().await;
    }
    let [shop, twin] = &shops;
    let read_all = async || {
        let head = Head::open(&shop.store.with_own_cache(), ID, shop.head.as_ref().unwrap()).await?;
        let view = head.view(Position(0)).await?;
        for page in 1..=view.page_count() {
            view.read(PageNo(page)).await?;
        }
        Ok::<_, Error>(())
    };
    let keys = async |shop: &Shop| {
        let mut keys = shop.store.list("db/").await.unwrap();
        keys.sort_by_key(|key| *key == shop.head.as_ref().unwrap().object.key);
        keys
    };
    for (key, twins) in keys(shop).await.into_iter().zip(keys(twin).await) {
        let good = shop.store.get(&key).await.unwrap();
        let mut flipped = good.to_vec();
        flipped[good.len() / 2] ^= 1;
        let swapped = twin.store.get(&twins).await.unwrap();
        for bad in [Some(flipped.into()), Some(swapped), Some(good.slice(..good.len() / 2)), None] {
            match bad {
                Some(bytes) => shop.store.put(&key, bytes).await.unwrap(),
                None => shop.store.delete(vec![key.clone()]).await.unwrap(),
            }
            let error = read_all().await.unwrap_err();
            let (said, (folder, name)) = (error.to_string(), key.rsplit_once('/').unwrap());
            assert!(
                !matches!(error, Error::Unavailable(_)) && said.contains(name) && !said.contains(folder),
                "{said}"
            );
        }
        shop.store.put(&key, good).await.unwrap();
        read_all().await.unwrap();
    }
    assert!(Head::open(&shop.store, DatabaseId(2), shop.head.as_ref().unwrap()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn reads_all_over_a_database_have_only_so_many_bytes_on_their_way() {
    let (mut shop, folder) = (Shop::new(4096, None, true), tempfile::tempdir().unwrap());
    let mut file = vec![0; 128 << 20];
    shop.rng.fill_bytes(&mut file);
    let spool = Spool::new(folder.path(), PageSize::DEFAULT, None);
    spool.write(PageNo(1), &file).unwrap();
    let import = Import::begin(&shop.store, ID, spool.into(), Vec::new()).await.unwrap();
    let store = shop.store.with_own_cache();
    let head = Head::open(&store, ID, &import.finish(None).await.unwrap()).await.unwrap();
    let view = head.view(Position(0)).await.unwrap();

    let bytes_read = || store.counters().bytes_read.load(Relaxed);
    let before = bytes_read();
    let first_round = async {
        tokio::time::sleep(TICK * 3 / 2).await;
        bytes_read() - before
    };
    let read = async |page: u32| {
        let image = view.read(PageNo(page)).await.unwrap();
        assert!(Some(&image[..]) == file.chunks(4096).nth(page as usize - 1));
    };
    let one_in_each_bucket = join_all((100..view.page_count()).step_by(128).rev().map(read));
    let (first_round, _) = tokio::join!(first_round, one_in_each_bucket);
    assert!((58 << 20..=64 << 20).contains(&first_round), "{first_round}");
}

#[tokio::test(start_paused = true)]
async fn a_transfer_outlives_its_caller_unless_its_database_is_evicted() {
    let mut shop = Shop::new(1024, Some(SHAPE), true);
    shop.write(5000, 0);
    shop.import().await;
    let store = shop.store.with_own_cache();
    let open = || Head::open(&store, ID, shop.head.as_ref().unwrap());
    let requests = || store.counters().requests.load(Relaxed);
    let (before, began) = (requests(), Instant::now());
    while timeout(TICK / 5, open()).await.is_err() {}
    assert_eq!((began.elapsed(), requests() - before), (TICK, 1));

    store.evict(ID);
    assert!(timeout(TICK / 5, open()).await.is_err());
    store.evict(ID);
    tokio::time::sleep(TICK).await;
    assert_eq!(store.cached_bytes(), 0);
}

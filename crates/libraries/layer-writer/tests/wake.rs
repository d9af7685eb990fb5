//! What a cold read costs, and what it does with damaged objects.

mod shop;

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use rand::prelude::*;
use shop::{ID, SHAPE, Shop, TICK};
use tidewell_core::{DatabaseId, PageNo, PageSize, Position, ReadClass, Timestamp};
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

mod outlined {
    use tidewell_layer_format::{Block, Extent, SLOT_BYTES, Slots};
    use tidewell_layer_reader::{Forest, Holdings, Store, Tier, TierOptions, View};

    use super::*;

    /// While it lives, a paused clock stands still, so the disk is never late.
    fn stop_the_clock() -> impl Sized {
        let (stops, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        stops
    }

    /// Its tier has all of it.
    async fn shop() -> (Shop, tempfile::TempDir) {
        let (mut shop, folder) = (Shop::new(4096, Some(SHAPE), true), tempfile::tempdir().unwrap());
        let tier = Tier::start(TierOptions {
            folder: folder.path().into(),
            limit_bytes: Some(256 << 20),
            write_bytes_per_s: 1 << 30,
            queue_bytes: 64 << 20,
        })
        .unwrap();
        while !tier.scrub().await {}
        // It takes bytes once its first round is over.
        while !tier.scrub().await {}
        shop.store = Store::in_memory().with_tier(tier.into());
        shop.write(60_000, 0);
        shop.import().await;
        (shop, folder)
    }

    async fn wake(shop: &Shop) -> View {
        let head = shop.head.as_ref().unwrap();
        shop.store.cache().evict(ID);
        Head::open(&shop.store, ID, head).await.unwrap().view(head.position).await.unwrap()
    }

    /// Leaves the tier with the head, the directory and the outlines. Gives what deriving those has read.
    async fn keep_only_outlines(shop: &Shop) -> Result<u64, Error> {
        shop.store.evict(ID);
        let reader = wake(shop).await.reader;
        reader.load_parts().await?;
        assert!(!reader.has_outlines().await && !reader.is_mostly_outlined());
        let fetched = reader.keep_outlines().await?;
        assert!(reader.has_outlines().await && reader.is_mostly_outlined());
        assert_eq!(reader.keep_outlines().await.unwrap(), 0);
        Ok(fetched)
    }

    /// A group's bottom block from the middle of the file, where the head carries no pages, with its leaves.
    async fn some_block(shop: &Shop, view: &View) -> (Extent, PageNo, Vec<PageNo>) {
        let bottoms =
            view.reader.snapshot.groups().into_iter().map(|(group, stack)| (group, stack[0].extent));
        let (group, extent) =
            bottoms.skip(3).filter(|it| it.1.offset > 0).max_by_key(|it| it.1.length).unwrap();
        let sealed = shop.store.past_tier().get_range(&extent.key(ID), extent.range()).await.unwrap();
        let (block, leader) = (Block::decode(Extent::inside(&sealed)).unwrap(), group.leader().unwrap());
        (extent, leader, block.entries().map(|it| it.0).filter(|&page| page != leader).collect())
    }

    /// The requests and bytes that reading these pages at once takes of the store.
    async fn cost(shop: &Shop, view: &View, pages: &[PageNo]) -> [u64; 2] {
        let counters = shop.store.counters();
        let totals = || [&counters.requests, &counters.bytes_read].map(|total| total.load(Relaxed));
        let before = totals();
        join_all(pages.iter().map(|&page| shop.checked(view, page))).await;
        [0, 1].map(|at| totals()[at] - before[at])
    }

    /// Has late bodies come until the link is measured as narrow, which goes by the real clock.
    fn narrow_the_link(shop: &Shop) {
        const BODY_TIME: std::time::Duration = std::time::Duration::from_millis(300);
        while !shop.store.is_narrow() {
            let body = shop.store.join(ReadClass::Demand, DatabaseId(2), &(0..8 << 20));
            std::thread::sleep(BODY_TIME);
            body.finish(BODY_TIME, std::time::Duration::ZERO);
        }
    }

    /// Guesses at a page of a cold database, while a narrow link is full. That ends if a read has to wait for it.
    async fn guess_on_a_full_link(shop: &Shop, page: PageNo) -> Result<bytes::Bytes, Error> {
        guess_in_manner(shop, page, |view| view).await
    }

    async fn guess_in_manner(
        shop: &Shop,
        page: PageNo,
        manner: fn(View) -> View,
    ) -> Result<bytes::Bytes, Error> {
        shop.store.evict(ID);
        let view = manner(wake(shop).await.in_class(ReadClass::Speculative));
        narrow_the_link(shop);
        let others = shop.store.join(ReadClass::Speculative, DatabaseId(2), &(0..128 << 20));
        let make_way = async {
            while shop.store.load_now().waiting == 0 {
                tokio::task::yield_now().await;
            }
            drop(others);
            std::future::pending().await
        };
        tokio::select! {
            image = view.read(page) => image,
            never = make_way => never,
        }
    }

    /// Reads every page, each alone of its neighbours.
    async fn check_all(shop: &Shop) {
        for first in 1..=50 {
            let view = wake(shop).await;
            join_all((first..=view.page_count()).step_by(50).map(|page| shop.checked(&view, PageNo(page))))
                .await;
        }
    }

    #[tokio::test]
    async fn an_outline_tells_the_trees_of_groups_below_pages_that_the_head_has_no_room_for() {
        let (mut shop, _folder) = shop().await;
        // The schema comes first, and takes all of it.
        let noise = String::from_iter((0..200_000).map(|_| format!("{:032x}", shop.rng.random::<u128>())));
        shop.sql.execute_batch(&format!("CREATE TABLE wide (a DEFAULT '{noise}')")).unwrap();
        shop.import().await;
        keep_only_outlines(&shop).await.unwrap();
        let reader = wake(&shop).await.reader;
        reader.load_parts().await.unwrap();
        let requests = shop.store.counters().requests.load(Relaxed);
        let (upper, groups) =
            (reader.upper_pages_at_hand().await, reader.snapshot.groups().into_keys().collect());
        assert_eq!(shop.store.counters().requests.load(Relaxed), requests);
        let [without, with] = [&Default::default(), &upper].map(|upper| {
            let places = Forest::of(&reader.snapshot, upper).places(&groups);
            places.values().filter(|(tree, _)| tree.root == PageNo(TABLE)).count()
        });
        assert!(without == 0 && with > 1, "{without} and {with} of {}", upper.len());
    }

    #[tokio::test]
    async fn the_first_level_has_the_directory() {
        let (shop, _folder) = shop().await;
        let head = Head::open(&shop.store, ID, shop.head.as_ref().unwrap()).await.unwrap();
        let (holdings, sheet) = (
            Holdings::of(&head, &Default::default()).await.unwrap(),
            wake(&shop).await.reader.snapshot.sheet_extent(0).unwrap(),
        );
        let first_level = holdings.ranges(holdings.sizes()[0]);
        assert!(first_level.iter().any(|(key, held)| *key == sheet.key(ID) && held.contains(&sheet.range())));
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_pages_of_a_group_are_read_singly_from_the_tier_and_more_bring_all_of_it() {
        let (_clock, (mut shop, _folder)) = (stop_the_clock(), shop().await);
        for is_outlined in [false, true] {
            let view = wake(&shop).await;
            let (block, _, pages) = some_block(&shop, &view).await;
            if is_outlined {
                view.reader.keep_outlines().await.unwrap();
            } else {
                shop.checked(&view, pages[5]).await;
                shop.store.cache().remove::<Block>(tidewell_layer_reader::CacheKey::cache_key(&block, ID));
            }
            let read = &shop.store.tier().unwrap().counters().read_bytes;
            read.store(0, Relaxed);
            for (count, fifths) in [(3, 0), (pages.len(), 5)] {
                assert_eq!(cost(&shop, &view, &pages[..count]).await, [0, 0]);
                assert_ne!(read.load(Relaxed), 0);
                assert_eq!(5 * read.load(Relaxed) / u64::from(block.length), fifths);
            }
        }
        shop.write(500, 500);
        shop.commit(Depth::Checkpoint).await;
        check_all(&shop).await;
    }

    #[tokio::test(start_paused = true)]
    async fn an_outline_makes_a_leaf_one_small_request_and_leaves_scans_their_groups() {
        let (_clock, (shop, _folder)) = (stop_the_clock(), shop().await);
        let fetched = keep_only_outlines(&shop).await.unwrap();
        assert!(fetched < shop.head.as_ref().unwrap().stored_bytes / 5, "{fetched}");
        let view = wake(&shop).await;
        let (block, leader, pages) = some_block(&shop, &view).await;
        assert_eq!(cost(&shop, &view, &[leader]).await, [0, 0]);
        let [requests, bytes] = cost(&shop, &view, &pages[..2]).await;
        assert!(requests == 2 && bytes < 8192, "{requests} requests, {bytes} bytes");
        assert_eq!(cost(&shop, &view, &pages).await, [1, block.length.into()]);

        keep_only_outlines(&shop).await.unwrap();
        let scan = wake(&shop).await.reading_whole_groups();
        assert_eq!(cost(&shop, &scan, &[leader]).await, [1, block.length.into()]);
    }

    #[tokio::test(start_paused = true)]
    async fn on_a_full_link_a_guess_reads_its_page_by_the_slots_and_a_statement_reads_the_group() {
        let (_clock, (mut shop, _folder)) = (stop_the_clock(), shop().await);
        let (block, leader, pages) = some_block(&shop, &wake(&shop).await).await;
        let has_block = |shop: &Shop| {
            shop.store.cache().has::<Block>(tidewell_layer_reader::CacheKey::cache_key(&block, ID))
        };
        for _ in 0..3 {
            for page in [leader, pages[5]] {
                shop.check(page, &guess_on_a_full_link(&shop, page).await.unwrap());
                assert!(!has_block(&shop) && shop.store.knows_slots(ID, block));
            }
            for page in (1..=wake(&shop).await.page_count()).step_by(97).map(PageNo) {
                shop.check(page, &guess_on_a_full_link(&shop, page).await.unwrap());
            }
            shop.write(0, 300);
            shop.commit(Depth::Checkpoint).await;
        }
        assert!(wake(&shop).await.reader.snapshot.table.deeper_than(1));

        shop.store.evict(ID);
        let view = wake(&shop).await;
        narrow_the_link(&shop);
        let _others = shop.store.join(ReadClass::Speculative, DatabaseId(2), &(0..128 << 20));
        shop.checked(&view, leader).await;
        assert!(has_block(&shop));
    }

    #[tokio::test(start_paused = true)]
    async fn on_a_full_link_a_guess_reads_its_page_by_the_slots_unless_it_is_in_bulk() {
        let (_clock, (shop, _folder)) = (stop_the_clock(), shop().await);
        let (block, leader, _) = some_block(&shop, &wake(&shop).await).await;
        let takes_the_group = async |manner| {
            shop.check(leader, &guess_in_manner(&shop, leader, manner).await.unwrap());
            shop.store.cache().has::<Block>(tidewell_layer_reader::CacheKey::cache_key(&block, ID))
        };
        let in_a_room =
            |view: View| view.holding_groups_in(tidewell_layer_reader::GroupRoom::new(8 << 20).into());
        assert!(!takes_the_group(in_a_room as fn(View) -> View).await);
        assert!(takes_the_group(View::reading_in_bulk).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_leaf_brings_its_overflow_pages() {
        let (_clock, (mut shop, _folder)) = (stop_the_clock(), shop().await);
        shop.sql
            .execute_batch(
                "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000)
                 INSERT INTO orders SELECT 100000 + i, '', randomblob(11000) FROM n",
            )
            .unwrap();
        shop.import().await;
        keep_only_outlines(&shop).await.unwrap();
        let view = wake(&shop).await;
        let mut leaves = 0;
        for page in (view.page_count() / 2..view.page_count() - 1000).step_by(101).map(PageNo) {
            let image = shop.checked(&view, page).await;
            for chain in SHAPE.chains(page, &image) {
                let pages: Vec<_> = (0..chain.pages).map(|step| PageNo(chain.first.0 + step)).collect();
                assert_eq!(cost(&shop, &view, &pages).await, [0, 0]);
                leaves += 1;
            }
        }
        assert!(leaves > 5);
    }

    #[tokio::test(start_paused = true)]
    async fn every_page_is_right_through_outlines_of_deep_stacks_and_through_old_outlines() {
        let (_clock, (mut shop, _folder)) = (stop_the_clock(), shop().await);
        for (round, updates) in [3000, 1000, 300, 2000].into_iter().enumerate() {
            shop.write(updates, updates);
            shop.commit(Depth::Checkpoint).await;
            if round % 2 == 0 {
                keep_only_outlines(&shop).await.unwrap();
            }
            check_all(&shop).await;
        }
        assert!(wake(&shop).await.reader.snapshot.table.deeper_than(1));
    }

    #[tokio::test(start_paused = true)]
    async fn no_changed_bit_of_a_blocks_slots_or_of_a_leaf_gives_a_wrong_page() {
        let (_clock, (shop, _folder)) = (stop_the_clock(), shop().await);
        let view = wake(&shop).await;
        let (block, _, pages) = some_block(&shop, &view).await;
        let images = join_all(pages[..4].iter().map(|&page| shop.checked(&view, page))).await;
        let (key, slot) = (block.key(ID), block.offset as usize + Slots::bytes_for(2));
        let good = shop.store.get(&key).await.unwrap();
        let slots = Slots::decode(block, good.slice(block.offset as usize..)).unwrap();
        let in_leaf = 8 * (block.offset as usize + slots.range(slots.find(pages[2]).unwrap()).end - 9);
        for bit in (8 * slot..8 * (slot + SLOT_BYTES)).filter(|bit| bit % 8 < 2).chain([in_leaf]) {
            let mut bad = good.to_vec();
            bad[bit / 8] ^= 1 << (bit % 8);
            shop.store.delete(vec![key.clone()]).await.unwrap();
            shop.store.put(&key, bad.into()).await.unwrap();
            for (&page, image) in pages.iter().zip(&images) {
                let guessed = guess_on_a_full_link(&shop, page).await;
                assert!(guessed.map_or_else(|error| error.is_damage(), |it| it == image), "bit {bit}");
            }
            _ = keep_only_outlines(&shop).await.inspect_err(|error| assert!(error.is_damage()));
            let view = wake(&shop).await;
            let reads = join_all(pages[..4].iter().map(|&page| view.read(page))).await;
            assert!(reads.iter().any(|read| read.as_ref().is_err_and(Error::is_damage)), "bit {bit}");
            assert!(
                reads.iter().zip(&images).all(|(read, image)| read.iter().all(|it| it == image)),
                "bit {bit}"
            );
        }
    }
}

//! A head of the size that 50 GB brings, on a store whose every read takes one second of a paused clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::prelude::*;
use tidewell_core::{DatabaseId, Generation, HeadRef, PageNo, PageSize, Position, ReadClass, Timestamp};
use tidewell_layer_format::{
    Block, Entry, Error, Extent, GroupKey, Manifest, ObjectId, Pack, Point, Result, Retention, Row, Table,
    WakeSet,
};
use tidewell_layer_reader::{Head, Shelf, Store, StoreOptions};
use tokio::time::Instant;

use crate::branch;
use crate::draft::Draft;

const ID: DatabaseId = DatabaseId(1);
const SIZE: PageSize = PageSize::DEFAULT;
const GROUPS: u32 = 100_000;
const SCHEMA: PageNo = PageNo(1);
const UPPER: PageNo = PageNo(300);
const LEAF: PageNo = PageNo(6_000_000);

fn image(page: PageNo) -> Bytes {
    let mut image = vec![0; SIZE.bytes()];
    StdRng::seed_from_u64(page.0.into()).fill_bytes(&mut image);
    image.into()
}

/// Every group has the one block that is stored.
async fn stored() -> (Store, HeadRef) {
    let slow = ThrottleConfig { wait_get_per_call: Duration::from_secs(1), ..ThrottleConfig::default() };
    let options = StoreOptions { hedge: false, ..StoreOptions::default() };
    let store = Store::new(Arc::new(ThrottledStore::new(InMemory::new(), slow)), options);
    let entries = |pages: std::ops::Range<u32>| -> BTreeMap<_, _> {
        pages.map(PageNo).map(|page| (page, Entry::image(image(page)))).collect()
    };
    let id = ObjectId::new(Generation(0));
    let (Extent { length, .. }, block) = Extent::seal(Block::encode(&entries(LEAF.0..LEAF.0 + 1)), id, 0);
    store.put(&id.key(ID), block).await.unwrap();

    let mut outline = Manifest::empty(SIZE).outline;
    outline.packs.push(Pack { owner: None, id, length: length.into() });
    let group = |number| GroupKey::bucket_of(PageNo(number * 128), SIZE);
    let rows =
        (0..GROUPS).map(|number| Row { group: group(number), offset: 0, length, object: 0, members: 1 });
    let wake_set = WakeSet { first: entries(1..30), broad: entries(100..500) };
    let manifest = Manifest::assemble(&outline, &Table::encode(rows), wake_set, store.manifest_bytes_max());
    let start = Point { page_count: GROUPS * 128, ..Point::default() };
    let shelf = Shelf { store: store.clone(), database: ID, page_size: SIZE };
    let mut draft = Draft::first(shelf, Generation(0), start, Position(0));
    draft.restate(tidewell_layer_reader::Snapshot::made(manifest));
    let keep_all = Retention { now: Timestamp(0), history_ms: 0, grace_ms: 0, hold: None, pins: None };
    let head = draft.finish(&keep_all).await.unwrap().reference;
    assert!(head.object.length > 2 << 20);
    (store, head)
}

/// The rounds and KiB that have been spent once each page has been read from cold.
async fn costs(store: &Store, database: DatabaseId, head: &HeadRef) -> Result<Vec<(u64, u64)>> {
    let (store, began) = (store.with_own_cache(), Instant::now());
    let before = store.counters().bytes_read.load(Relaxed);
    let (view, mut costs) = (Head::open(&store, database, head).await?.view(Position(0)).await?, Vec::new());
    for page in [SCHEMA, UPPER, LEAF] {
        assert!(view.read(page).await? == image(page));
        costs.push((began.elapsed().as_secs(), (store.counters().bytes_read.load(Relaxed) - before) >> 10));
    }
    Ok(costs)
}

#[tokio::test(start_paused = true)]
async fn parts_cost_no_round_while_there_is_room_and_few_bytes_otherwise() {
    let (store, head) = stored().await;
    let parent = Head::open(&store.with_own_cache().background(), ID, &head).await.unwrap();
    let child = branch(&parent, Position(0), DatabaseId(2)).await.unwrap();
    for (database, head) in [(ID, &head), (DatabaseId(2), &child.0)] {
        let with_slack = costs(&store, database, head).await.unwrap();
        assert!(matches!(with_slack[..], [(1, _), (1, _), (2, _)]), "{with_slack:?}");
    }

    let pressed = store.with_own_cache();
    let _load = pressed.join(ReadClass::Demand, DatabaseId(3), &(0..63 << 20));
    let without = costs(&pressed, ID, &head).await.unwrap();
    assert!(matches!(without[..], [(1, 256), (2, ..330), (4, ..420)]), "{without:?}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_part_or_root_is_refused_however_it_is_fetched() {
    let (store, head) = stored().await;
    let (key, length) = (&head.object.key, head.object.length as usize);
    let good = store.get(key).await.unwrap();
    let upper = good.windows(64).position(|bytes| *bytes == image(UPPER)[..64]).unwrap();
    for at in [upper, length - 50_000, length - 10, length - 2] {
        let mut bad = good.to_vec();
        bad[at] ^= 1;
        store.put(key, bad.into()).await.unwrap();
        for store in [store.clone(), store.background()] {
            assert!(matches!(costs(&store, ID, &head).await, Err(Error::Damaged { .. })), "{at}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn gathered_pages_keep_none_of_the_buffers_that_they_came_in() {
    let (store, head) = stored().await;
    let view = Head::open(&store, ID, &head).await.unwrap().view(Position(0)).await.unwrap();
    let pages = view.read_all(vec![SCHEMA, LEAF]).await.unwrap();
    assert!(pages == [image(SCHEMA), image(LEAF)]);
    assert!(
        pages.into_iter().all(|page| page.try_into_mut().is_ok_and(|own| own.capacity() == SIZE.bytes()))
    );
}

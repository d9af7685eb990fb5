//! Stories of history that random runs seldom tell: each ends in a read of packs that a simpler rule would have deleted.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use object_store::memory::InMemory;
use tidewell_core::*;
use tidewell_layer_format::Retention;
use tidewell_layer_reader::*;
use tidewell_layer_writer::*;

const DATABASE: DatabaseId = DatabaseId(1);
const PAGES: u32 = 4;
const HISTORY_MS: u64 = 100;

struct Story {
    database: DatabaseId,
    store: Store,
    timeline: Timeline,
    now: Timestamp,
    pins: Vec<Position>,
    is_past_0_3: bool,
}

fn image(fill: u8) -> Bytes {
    vec![fill; PageSize::DEFAULT.bytes()].into()
}

impl Story {
    async fn begin(volume_entries: usize) -> Self {
        Self::with(StoreOptions { volume_entries, ..StoreOptions::default() }).await
    }

    async fn with(options: StoreOptions) -> Self {
        let store = Store::new(Arc::new(InMemory::new()), options);
        let timeline = Timeline::open(&store, DATABASE, PageSize::DEFAULT, None).await.unwrap();
        Self {
            database: DATABASE,
            store,
            timeline,
            now: Timestamp(1000),
            pins: Vec::new(),
            is_past_0_3: true,
        }
    }

    async fn commit(&self, body: Body) -> Position {
        let position = self.timeline.applied().position.next();
        let record = Record {
            database: self.database,
            term: Term(1),
            position,
            timestamp: self.now,
            page_count: PAGES,
            body,
            origin: None,
            touched: None,
        };
        self.timeline.apply(&record.encode()).await.unwrap();
        position
    }

    /// Rewrites every page, so that the next checkpoint uses none of the last one's packs.
    async fn fill(&self, fill: u8) -> Position {
        let change = |page| PageChange::between([(PageNo(page), None, &image(fill))]);
        self.commit(Body::Pages((1..=PAGES).flat_map(change).collect())).await
    }

    async fn upload(&self, depth: Depth) {
        let pins = Some(self.pins.clone());
        let retention = &Retention { now: self.now, history_ms: HISTORY_MS, grace_ms: 0, hold: None, pins };
        let (generation, scratch) = (Generation(1), &std::env::temp_dir());
        let upload = Upload {
            depth,
            log_bytes_max: usize::MAX,
            generation,
            retention,
            shape: None,
            lesson: None,
            scratch,
            is_past_0_3: self.is_past_0_3,
            is_past_0_4: self.is_past_0_3,
        };
        self.timeline.recorded(self.timeline.upload(upload).await.unwrap());
    }

    /// Expires what it can, and deletes it.
    async fn pass(&mut self, ms: u64) {
        self.now.0 += ms;
        self.upload(Depth::Log).await;
        assert!(self.timeline.delete_garbage(self.now, Generation(0)).await.unwrap() > 0);
    }

    async fn assert_stored(&self, database: DatabaseId, head: &HeadRef, position: Position, fill: u8) {
        let head = Head::open(&self.store.with_own_cache(), database, head).await.unwrap();
        let spool = to_spool(&head.view(position).await.unwrap(), std::env::temp_dir()).await.unwrap();
        let pages: Vec<_> = (1..=spool.page_count()).map(|page| spool.read(PageNo(page)).unwrap()).collect();
        assert_eq!(pages, vec![Some(image(fill)); PAGES as usize]);
    }
}

#[tokio::test]
async fn a_load_fetches_no_records_until_it_has_room() {
    let story = Story::begin(128).await;
    story.fill(1).await;
    story.upload(Depth::Log).await;
    let reference = story.timeline.head().unwrap().reference;
    let head = Head::open(&story.store.with_own_cache(), DATABASE, &reference).await.unwrap();
    let shelf = tidewell_layer_reader::Shelf { store: story.store.with_own_cache(), ..head.shelf.clone() };
    let read = || story.store.counters().bytes_read.load(std::sync::atomic::Ordering::Relaxed);
    let (before, when_asked) = (read(), std::sync::OnceLock::new());
    let room = |_| std::future::ready(_ = when_asked.set(read()));
    assert_eq!(shelf.records_in_turn(&head.root.epoch, room).await.unwrap().end().position, Position(1));
    assert!(when_asked.get() == Some(&before) && read() > before, "{before}, {when_asked:?}, {}", read());
}

#[tokio::test]
async fn a_branch_made_past_an_unfinished_checkpoint_keeps_the_snapshot_before_it() {
    let mut story = Story::begin(128).await;
    story.fill(1).await;
    story.upload(Depth::Checkpoint).await;
    story.fill(2).await;
    story.timeline.close_span();
    let past = story.fill(3).await;
    story.upload(Depth::Log).await;
    story.pins.push(past);
    let branch = branch(&story.timeline.head().unwrap(), past, DatabaseId(2)).await.unwrap().0;

    story.upload(Depth::Checkpoint).await;
    for fill in [4, 5] {
        story.fill(fill).await;
        story.upload(Depth::Checkpoint).await;
    }
    story.pass(2 * HISTORY_MS).await;
    story.assert_stored(DatabaseId(2), &branch, past, 3).await;
}

#[tokio::test]
async fn a_pack_that_a_restore_uses_again_outlives_the_volume_of_its_first_use() {
    let mut story = Story::begin(1).await;
    let target = story.fill(1).await;
    story.upload(Depth::Checkpoint).await;
    story.fill(2).await;
    story.upload(Depth::Checkpoint).await;

    story.now.0 += HISTORY_MS / 2;
    let restored = story.commit(Body::Restore { target, pin: PinId(1) }).await;
    story.upload(Depth::Checkpoint).await;
    story.fill(3).await;
    story.upload(Depth::Checkpoint).await;
    story.pass(HISTORY_MS * 3 / 4).await;
    let head = story.timeline.head().unwrap().reference().clone();
    assert!(head.floor > target);
    story.assert_stored(DATABASE, &head, restored, 1).await;
}

/// Gives the head of a branch that has left its parent's packs and gone back to them, once its first epoch has expired.
async fn branch_with_its_loans_restored(is_past_0_3: bool) -> Head {
    let mut story = Story { is_past_0_3, ..Story::begin(128).await };
    let target = story.fill(1).await;
    story.upload(Depth::Checkpoint).await;
    story.database = DatabaseId(2);
    let first = branch(&story.timeline.head().unwrap(), target, story.database).await.unwrap().0;
    story.timeline =
        Timeline::open(&story.store, story.database, PageSize::DEFAULT, Some(&first)).await.unwrap();
    let borrowed = loans(&story.timeline.head().unwrap()).await.unwrap();
    assert!(borrowed.contains_key(&DATABASE));
    story.fill(2).await;
    story.upload(Depth::Checkpoint).await;

    story.now.0 += HISTORY_MS / 2;
    story.commit(Body::Restore { target, pin: PinId(1) }).await;
    story.upload(Depth::Checkpoint).await;
    story.pass(HISTORY_MS * 3 / 4).await;
    let head = story.timeline.head().unwrap();
    assert!(head.reference().floor > target);
    assert_eq!(loans(&head).await.unwrap(), borrowed);
    head
}

#[tokio::test]
async fn a_branch_still_borrows_the_packs_that_a_restore_uses_again() {
    let head = branch_with_its_loans_restored(true).await;
    assert!(head.whole_ledger().await.unwrap().epochs().last().unwrap().has_pointers());
}

#[tokio::test]
async fn such_a_restore_leaves_the_gap_that_0_3_knows_it_by_while_that_may_run() {
    let head = branch_with_its_loans_restored(false).await;
    let end = head.whole_ledger().await.unwrap().epochs().last().unwrap().end();
    assert!(end.position < head.root.epoch.start.position);
}

#[tokio::test]
async fn an_old_position_is_loaded_once_though_its_records_outweigh_the_cache() {
    let story =
        Story::with(StoreOptions { cache_bytes: 256 << 10, hedge: false, ..StoreOptions::default() }).await;
    for fill in 1..=100 {
        story.fill(fill).await;
    }
    story.upload(Depth::Checkpoint).await;
    let requests_for = async |position: u8| {
        let (requests, at) = (&story.store.counters().requests, Position(position.into()));
        let before = requests.load(Relaxed);
        let view = story.timeline.view(at..=at).await.unwrap();
        assert_eq!(view.read(PageNo(1)).await.unwrap(), image(position));
        requests.load(Relaxed) - before
    };
    assert!(requests_for(50).await > 0);
    assert_eq!((requests_for(50).await, requests_for(70).await), (0, 0));
    story.store.evict(DATABASE);
    assert!(requests_for(50).await > 0);
}

#[tokio::test]
async fn a_large_transaction_joins_the_log_despite_one_bad_read() {
    let story = Story::begin(128).await;
    let (store, pin) = (&story.store, PinId(1));
    let mut writer = LargeWriter::new(store, DATABASE, pin, PageSize::DEFAULT);
    for page in 1..=PAGES {
        writer.push(PageNo(page), image(7)).await.unwrap();
    }
    let manifest = writer.finish().await.unwrap();
    let keys = store.list(&format!("db/{DATABASE}/")).await.unwrap();
    let pack = keys.iter().find(|key| **key != manifest.key).unwrap();
    let position = story.commit(Body::Stored { manifest, pin }).await;
    let sound = store.get(pack).await.unwrap();
    store.put(pack, vec![0; sound.len()].into()).await.unwrap();
    assert!(story.timeline.log_pointer(Generation(1)).await.unwrap_err().is_damage());

    store.put(pack, sound).await.unwrap();
    story.timeline.log_pointer(Generation(1)).await.unwrap();
    story.upload(Depth::Log).await;
    story.assert_stored(DATABASE, story.timeline.head().unwrap().reference(), position, 7).await;
}

/// The two have the same length, and so the same checksum.
#[tokio::test]
async fn another_large_transactions_manifest_is_damage() {
    let store = Story::begin(128).await.store;
    let write = async |pin| {
        let mut writer = LargeWriter::new(&store, DATABASE, PinId(pin), PageSize::DEFAULT);
        writer.push(PageNo(1), image(pin as u8)).await.unwrap();
        writer.finish().await.unwrap()
    };
    let (own, other) = (write(1).await, write(2).await);
    large::load(&store, DATABASE, &own).await.unwrap();
    store.put(&own.key, store.get(&other.key).await.unwrap()).await.unwrap();
    let misplaced = ObjectRef { length: other.length, ..own };
    assert!(large::load(&store, DATABASE, &misplaced).await.is_err_and(|error| error.is_damage()));
}

#[tokio::test]
async fn a_head_that_only_a_cache_has_condemns_no_stray() {
    let story = Story::begin(128).await;
    story.fill(1).await;
    story.upload(Depth::Checkpoint).await;
    let (store, head) = (&story.store, story.timeline.head().unwrap());
    for strays in [1, 0] {
        let older = tidewell_layer_format::ObjectId::new(Generation(0)).key(DATABASE);
        store.put(&older, "older".into()).await.unwrap();
        let listing = Listing::take(store, DATABASE).await.unwrap();
        assert_eq!(
            listing.sweep(Some(&head), Generation(0)..Generation(1), &[], Timestamp(0)).await.unwrap(),
            strays
        );
        store.delete(vec![head.reference.object.key.clone()]).await.unwrap();
    }
}

#[tokio::test]
async fn uploads_get_past_a_large_transaction_whose_own_pack_is_lost() {
    let (story, pin) = (Story::begin(128).await, PinId(1));
    let mut writer = LargeWriter::new(&story.store, DATABASE, pin, PageSize::DEFAULT);
    story.fill(1).await;
    writer.push(PageNo(1), image(7)).await.unwrap();
    story.commit(Body::Stored { manifest: writer.finish().await.unwrap(), pin }).await;
    story.store.delete(story.store.list(&format!("db/{DATABASE}/")).await.unwrap()).await.unwrap();
    story.timeline.log_pointer(Generation(1)).await.expect("uploads stop at it");
}

#[tokio::test]
async fn a_sweep_deletes_strays_though_a_head_was_recorded_during_its_listing() {
    let story = Story::begin(128).await;
    let stray = tidewell_layer_format::ObjectId::new(Generation(0)).key(DATABASE);
    story.store.put(&stray, image(0)).await.unwrap();
    let listing = Listing::take(&story.store, DATABASE).await.unwrap();
    story.fill(1).await;
    story.upload(Depth::Checkpoint).await;
    let head = story.timeline.head();
    assert_eq!(listing.sweep(head.as_ref(), Generation(0)..Generation(1), &[], story.now).await.unwrap(), 1);
    assert!(story.store.length(&stray).await.is_err());
}

//! A large transaction is stored in spite of a damaged block, which can still be put back.

use std::sync::Arc;

use bytes::Bytes;
use object_store::memory::InMemory;
use rand::prelude::*;
use tidewell_core::*;
use tidewell_layer_format::{Extent, GroupKey, Retention};
use tidewell_layer_reader::*;
use tidewell_layer_writer::*;

const DATABASE: DatabaseId = DatabaseId(1);
const SIZE: PageSize = PageSize::DEFAULT;
/// Three groups, of which the second is damaged.
const PAGES: u32 = 380;
const HURT: u32 = 200;

type Images = Vec<(u32, Vec<u8>)>;

struct Story {
    store: Store,
    timeline: Timeline,
    rng: StdRng,
    pages: Vec<Bytes>,
    shape: Option<TreeShape>,
}

impl Story {
    fn noise(&mut self, length: usize) -> Vec<u8> {
        (0..length).map(|_| self.rng.random()).collect()
    }

    fn half(&self, page: u32) -> Vec<u8> {
        self.pages[page as usize - 1][SIZE.bytes() / 2..].to_vec()
    }

    async fn commit(&self, body: Body) {
        let (position, page_count) = (self.timeline.applied().position.next(), self.pages.len() as u32);
        let record = Record {
            database: DATABASE,
            term: Term(1),
            position,
            timestamp: Timestamp(1),
            page_count,
            body,
            origin: None,
            touched: None,
        };
        self.timeline.apply(&record.encode()).await.unwrap();
    }

    async fn write(&mut self, new: Images) {
        let old = self.pages.clone();
        for (page, image) in &new {
            self.pages.resize(self.pages.len().max(*page as usize), Bytes::new());
            self.pages[*page as usize - 1] = image.clone().into();
        }
        let change = |&(page, _): &(u32, _)| {
            (PageNo(page), old.get(page as usize - 1).map(|old| &old[..]), &self.pages[page as usize - 1])
        };
        self.commit(Body::Pages(PageChange::between(new.iter().map(change)))).await;
    }

    /// Gives whether it got past the damage.
    async fn checkpoint(&self) -> bool {
        self.upload(Depth::Checkpoint).await
    }

    async fn upload(&self, depth: Depth) -> bool {
        let retention = &Retention { now: Timestamp(1), history_ms: 0, grace_ms: 0, hold: None, pins: None };
        let (generation, scratch) = (Generation(1), &std::env::temp_dir());
        let shape = self.shape;
        let upload = Upload {
            depth,
            log_bytes_max: usize::MAX,
            generation,
            retention,
            shape,
            lesson: None,
            scratch,
            is_past_0_3: true,
            is_past_0_4: true,
        };
        match self.timeline.upload(upload).await {
            Ok(head) => _ = self.timeline.recorded(head),
            Err(error) if error.is_damage() => return false,
            Err(error) => panic!("{error}"),
        }
        true
    }
}

fn block(reader: &Reader) -> Extent {
    reader.extents(GroupKey::bucket_of(PageNo(HURT), SIZE)).next().unwrap()
}

/// `split` gives a change that is committed after the damage, and before the large transaction. Gives the pages that
/// could not be read meanwhile.
async fn get_past_damage(
    shape: Option<TreeShape>,
    victim: fn(&Reader) -> Extent,
    split: fn(&mut Story) -> Images,
) -> Vec<u32> {
    let store = Store::new(Arc::new(InMemory::new()), StoreOptions::default());
    let timeline = Timeline::open(&store, DATABASE, SIZE, None).await.unwrap();
    let mut story =
        Story { store: store.clone(), timeline, rng: StdRng::seed_from_u64(1), pages: Vec::new(), shape };
    let mut all: Images = (1..=PAGES).map(|page| (page, story.noise(SIZE.bytes()))).collect();
    // With a shape, page 2 leads page 3, which takes a sheet to say.
    all[1].1[..12].copy_from_slice(&[5, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 3]);
    story.write(all).await;
    assert!(story.checkpoint().await);
    let reader = story.timeline.view(Position(1)..=Position(1)).await.unwrap().reader;
    let piece = victim(&reader);
    let (key, sound) = (piece.key(DATABASE), store.get(&piece.key(DATABASE)).await.unwrap());
    let mut damaged = sound.to_vec();
    damaged[(piece.offset + piece.length / 2) as usize] ^= 1;
    store.put(&key, damaged.into()).await.unwrap();
    store.evict(DATABASE);

    // So much of the group is rewritten that a checkpoint would merge it.
    let most = (128..HURT).map(|page| (page, story.noise(SIZE.bytes()))).collect();
    story.write(most).await;
    let change = split(&mut story);
    story.write(change).await;
    for _ in 0..4 {
        assert!(!story.checkpoint().await, "it needs the damaged piece");
    }
    let mut writer = LargeWriter::new(&store, DATABASE, PinId(1), SIZE);
    for page in HURT + 1..=300 {
        story.pages[page as usize - 1] = story.noise(SIZE.bytes()).into();
        writer.push(PageNo(page), story.pages[page as usize - 1].clone()).await.unwrap();
    }
    story.commit(Body::Stored { manifest: writer.finish().await.unwrap(), pin: PinId(1) }).await;
    let end = story.timeline.applied().position;
    story.timeline.log_pointer(Generation(1)).await.unwrap();
    assert!(story.upload(Depth::Log).await);
    store.delete(store.list(&format!("db/{DATABASE}/large/")).await.unwrap()).await.unwrap();
    assert_eq!(story.timeline.backlog().uploaded, end, "the large transaction is stuck");

    let view = async |story: &Story| {
        let head = story.timeline.head().unwrap();
        let head = Head::open(&story.store.with_own_cache(), DATABASE, head.reference()).await.unwrap();
        head.view(end).await.unwrap()
    };
    let mut failures = Vec::new();
    for (number, page) in (1..).zip(&story.pages) {
        match view(&story).await.read(PageNo(number)).await {
            Ok(read) => assert!(read == page, "page {number}"),
            Err(error) if error.is_damage() => failures.push(number),
            Err(error) => panic!("{error}"),
        }
    }
    story.timeline = Timeline::open(&store, DATABASE, SIZE, Some(&story.timeline.head().unwrap().reference))
        .await
        .unwrap();
    let pages = std::mem::take(&mut story.pages);
    story.commit(Body::Restore { target: Position(0), pin: PinId(2) }).await;
    assert!(story.checkpoint().await || story.checkpoint().await, "a restore gets past the damage");
    assert_eq!(story.timeline.backlog().checkpointed, end.next());

    store.put(&key, sound).await.unwrap();
    let view = view(&story).await;
    for (number, page) in (1..).zip(&pages) {
        assert_eq!(view.read(PageNo(number)).await.unwrap(), page, "page {number}");
    }
    failures
}

#[tokio::test]
async fn a_large_transaction_is_stored_though_a_damaged_page_has_been_split() {
    let unread = get_past_damage(None, block, |story| {
        let [kept, moved] = [story.pages[HURT as usize - 1][..SIZE.bytes() / 2].to_vec(), story.half(HURT)];
        let empty = vec![0; SIZE.bytes() / 2];
        vec![(HURT, [kept, empty.clone()].concat()), (PAGES + 1, [moved, empty].concat())]
    })
    .await;
    assert!(unread.contains(&HURT));
}

/// A difference copies only from its own group, and this page's image can't be made.
#[tokio::test]
async fn a_large_transaction_is_stored_though_a_page_is_made_from_a_damaged_group_and_another() {
    get_past_damage(None, block, |story| {
        vec![(HURT, vec![0; SIZE.bytes()]), (PAGES, [story.half(HURT), story.half(PAGES)].concat())]
    })
    .await;
}

/// Without the sheet, nothing says which group a page's new image must go to.
#[tokio::test]
async fn a_large_transaction_is_stored_though_a_sheet_is_damaged() {
    let sheet = |reader: &Reader| reader.snapshot.sheet_extent(0).unwrap();
    get_past_damage(Some(TreeShape::SQLITE), sheet, |story| vec![(PAGES, story.noise(SIZE.bytes()))]).await;
}

#[tokio::test]
async fn branches_and_copies_start_from_a_restore_that_has_no_checkpoint() {
    let store = Store::in_memory();
    let timeline = Timeline::open(&store, DATABASE, SIZE, None).await.unwrap();
    let mut story = Story {
        store: store.clone(),
        timeline,
        rng: StdRng::seed_from_u64(1),
        pages: Vec::new(),
        shape: None,
    };
    let mut states = vec![Vec::new()];
    for pages in [PAGES, 300, PAGES + 9] {
        let images = (1..=pages).map(|page| (page, story.noise(SIZE.bytes()))).collect();
        story.write(images).await;
        assert!(pages == 300 || story.checkpoint().await);
        states.push(story.pages.clone());
    }
    // The targets are empty, a snapshot, and one with records over it.
    for target in 0..3 {
        story.pages = states[target].clone();
        story.commit(Body::Restore { target: Position(target as u64), pin: PinId(1) }).await;
        story.timeline.log_pointer(Generation(1)).await.unwrap();
        states.push(story.pages.clone());
        let image = story.noise(SIZE.bytes());
        story.write(vec![(1, image)]).await;
        states.push(story.pages.clone());
        assert!(story.upload(Depth::Log).await);
    }
    let (head, mut children) = (story.timeline.head().unwrap(), Vec::new());
    for position in (4..states.len() as u64).map(Position) {
        let [twig, copy] = [(); 2].map(|()| DatabaseId::random());
        children.push((twig, position, branch(&head, position, twig).await.unwrap().0));
        children.push((copy, position, copy_to(&head, position, copy).await.unwrap()));
    }
    // No pin at those positions holds a target's packs.
    delete_database(&store, DATABASE).await.unwrap();
    for (child, position, head) in children {
        story.timeline = Timeline::open(&store.with_own_cache(), child, SIZE, Some(&head)).await.unwrap();
        for _before_and_after_its_checkpoint in 0..2 {
            let view = story.timeline.view(position..=position).await.unwrap();
            let pages = view.read_all((1..=view.page_count()).map(PageNo).collect()).await.unwrap();
            assert!(pages == states[position.0 as usize], "at {position}");
            assert!(story.upload(Depth::Settle).await);
        }
    }
}

#[tokio::test]
async fn so_do_they_from_an_upload_that_was_put_back_though_their_manifest_has_parts() {
    let options = StoreOptions { manifest_bytes_max: 1024, ..StoreOptions::default() };
    let store = Store::new(Arc::new(InMemory::new()), options);
    let timeline = Timeline::open(&store, DATABASE, SIZE, None).await.unwrap();
    let (rng, pages) = (StdRng::seed_from_u64(1), Vec::new());
    let mut story = Story { store: store.clone(), timeline, rng, pages, shape: None };
    let images = (1..=PAGES).map(|page| (page, story.noise(SIZE.bytes()))).collect();
    story.write(images).await;
    assert!(story.checkpoint().await);

    let mut writer = LargeWriter::new(&store, DATABASE, PinId(1), SIZE);
    story.pages[0] = story.noise(SIZE.bytes()).into();
    writer.push(PageNo(1), story.pages[0].clone()).await.unwrap();
    story.commit(Body::Stored { manifest: writer.finish().await.unwrap(), pin: PinId(1) }).await;
    let lost = store.list(&format!("db/{DATABASE}/large/")).await.unwrap().remove(0);
    let sound = store.get(&lost).await.unwrap();
    store.delete(vec![lost.clone()]).await.unwrap();
    story.commit(Body::Restore { target: Position(1), pin: PinId(2) }).await;
    story.timeline.log_pointer(Generation(1)).await.unwrap();
    assert!(story.upload(Depth::Log).await);
    store.put(&lost, sound).await.unwrap();

    let reference = story.timeline.head().unwrap().reference;
    let cold = async || Head::open(&store.with_own_cache(), DATABASE, &reference).await.unwrap();
    let (twig, copy, position) = (DatabaseId(7), DatabaseId(8), Position(2));
    let branched = branch(&cold().await, position, twig).await.unwrap().0;
    for (child, head) in [(twig, branched), (copy, copy_to(&cold().await, position, copy).await.unwrap())] {
        let head = Head::open(&store.with_own_cache(), child, &head).await.unwrap();
        let pages = head.view(position).await.unwrap().read_all((1..=PAGES).map(PageNo).collect()).await;
        assert!(pages.unwrap() == story.pages);
    }
}

/// An open bug.
#[tokio::test]
#[should_panic(expected = "it can't become idle")]
async fn a_head_settles_beside_a_lost_block_that_its_checkpoint_would_merge() {
    let store = Store::in_memory();
    let timeline = Timeline::open(&store, DATABASE, SIZE, None).await.unwrap();
    let (rng, pages) = (StdRng::seed_from_u64(1), Vec::new());
    let mut story = Story { store: store.clone(), timeline, rng, pages, shape: None };
    let images = (1..=PAGES).map(|page| (page, story.noise(SIZE.bytes()))).collect();
    story.write(images).await;
    assert!(story.checkpoint().await);
    let reader = story.timeline.view(Position(1)..=Position(1)).await.unwrap().reader;
    store.delete(vec![block(&reader).key(DATABASE)]).await.unwrap();
    store.evict(DATABASE);
    let most = (128..HURT).map(|page| (page, story.noise(SIZE.bytes()))).collect();
    story.write(most).await;
    assert!(story.upload(Depth::Settle).await, "it can't become idle");
}

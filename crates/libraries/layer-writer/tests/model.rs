//! Random commits, uploads, crashes, branches, restores and deletions, checked against plain copies of every page.
//!
//! The "trees" are nonsense on purpose: interior pages name random children, with cycles and double claims, and chains
//! of overflow pages are written over anything. No answer may depend on layout. `SEED=n` replays one run, and `SEEDS=n` makes more.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use object_store::memory::InMemory;
use rand::prelude::*;
use tidewell_core::*;
use tidewell_layer_format::{Error, Retention};
use tidewell_layer_reader::*;
use tidewell_layer_writer::*;

const SHAPE: TreeShape = TreeShape {
    first_page_header_offset: 16,
    interior_kinds: [2, 5],
    count_offset: 1,
    last_child_offset: 3,
    pointers_offset: 7,
    overflow: Some(OverflowShape {
        cells: [cell_shape(13, 0), cell_shape(10, 0), cell_shape(2, 4)],
        local_min: PageShare { less: 0, per_255: 4, minus: 0 },
        reserved_bytes: 0,
        free_list_offset: 0,
    }),
};
const PAGE_BYTES: usize = 512;
const HISTORY_MS: u64 = 20_000;
const GRACE_MS: u64 = 3_000;

/// What a cell keeps of a payload that overflows.
const LOCAL_BYTES: usize = 8;

const fn cell_shape(kind: u8, length_offset: u8) -> CellShape {
    let local_max = PageShare { less: 0, per_255: 8, minus: 0 };
    CellShape { kind, pointers_offset: 7, length_offset, varints: 0, local_max }
}

fn size() -> PageSize {
    PageSize::try_from(PAGE_BYTES as u32).unwrap()
}

struct Database {
    id: DatabaseId,
    timeline: Timeline,
    generation: Generation,
    head: Option<HeadRef>,
    states: BTreeMap<Position, (Timestamp, Arc<Vec<Bytes>>)>,
    /// The log above the uploaded position.
    log: BTreeMap<Position, Bytes>,
    /// Each pin's position, and the commit that it waits to see uploaded, if it ever goes.
    pins: Vec<(Position, Option<Position>)>,
    uploads: Vec<(PinId, Position)>,
    /// What has been read since the last upload.
    lesson: Option<Lesson>,
}

impl Database {
    async fn log_pointers(&self) {
        while self.timeline.backlog().uploadable < self.timeline.applied().position {
            self.timeline.log_pointer(self.generation).await.unwrap();
        }
    }

    fn newest(&self) -> (Position, Arc<Vec<Bytes>>) {
        self.states.last_key_value().map(|(&position, (_, pages))| (position, pages.clone())).unwrap()
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Damage {
    None,
    ToLedgers,
    ToAnything,
}

struct World {
    rng: StdRng,
    store: Store,
    now: Timestamp,
    restores_in_a_row: u32,
    damage: Damage,
    databases: Vec<Database>,
}

impl World {
    fn page(&mut self, page: usize, page_count: usize) -> Bytes {
        let mut bytes = vec![0; PAGE_BYTES];
        let filled = self.rng.random_range(0..=PAGE_BYTES);
        self.rng.fill(&mut bytes[..filled]);
        let header = SHAPE.kind_offset(PageNo(page as u32));
        bytes[header] = 13;
        if self.rng.random_ratio(1, 25) {
            let cells = self.rng.random_range(0..40usize);
            bytes[header..header + 3].copy_from_slice(&[5, 0, cells as u8]);
            for cell in 0..=cells {
                let at = if cell == cells { header + 3 } else { 200 + cell * 4 };
                let child = self.rng.random_range(1..=page_count as u32);
                bytes[at..at + 4].copy_from_slice(&child.to_be_bytes());
                bytes[header + 7 + cell * 2..][..2].copy_from_slice(&(at as u16).to_be_bytes());
            }
        }
        bytes.into()
    }

    /// A leaf and the chain of its one cell, in random pages.
    fn chain(&mut self, page_count: usize) -> Vec<(usize, Bytes)> {
        let length = *[1, 3, 30, 200, 600, 2500].choose(&mut self.rng).unwrap();
        let mut pages = (2..=page_count).sample(&mut self.rng, length + 1);
        pages.shuffle(&mut self.rng);
        let Some(&first) = pages.get(1) else { return Vec::new() };
        let payload = LOCAL_BYTES + (pages.len() - 1) * (PAGE_BYTES - 4);
        let mut leaf = vec![0; PAGE_BYTES];
        leaf[..9].copy_from_slice(&[13, 0, 1, 0, 0, 0, 0, 0, 100]);
        leaf[100..103].copy_from_slice(&[
            (payload >> 14) as u8 | 128,
            (payload >> 7) as u8 | 128,
            payload as u8 & 127,
        ]);
        leaf[103 + LOCAL_BYTES..][..4].copy_from_slice(&(first as u32).to_be_bytes());
        let mut written = vec![(pages[0], leaf.into())];
        for (at, &page) in pages.iter().enumerate().skip(1) {
            let mut bytes = vec![0; PAGE_BYTES];
            bytes[..4].copy_from_slice(&(*pages.get(at + 1).unwrap_or(&0) as u32).to_be_bytes());
            let filled = *[8, PAGE_BYTES].choose(&mut self.rng).unwrap();
            self.rng.fill(&mut bytes[4..filled]);
            written.push((page, bytes.into()));
        }
        written
    }

    /// Deals the contents of a few pages out again among them and the last page, which may be new.
    fn rebalance(&mut self, old: &[Bytes], page_count: usize, reach: usize) -> Vec<(usize, Bytes)> {
        let mut pages = (1..=reach.min(old.len())).sample(&mut self.rng, 3);
        let mut bytes: Vec<u8> = pages.iter().flat_map(|page| old[page - 1].to_vec()).collect();
        let by = self.rng.random_range(0..=bytes.len());
        bytes.rotate_left(by);
        bytes.extend_from_within(..);
        pages.extend(self.rng.random_ratio(1, 3).then_some(page_count));
        pages.shuffle(&mut self.rng);
        let dealt = pages.into_iter().zip(bytes.chunks(PAGE_BYTES).map(Bytes::copy_from_slice));
        dealt.filter(|&(page, _)| page <= page_count).collect()
    }

    async fn add(&mut self, id: DatabaseId, head: Option<HeadRef>, state: (Timestamp, Arc<Vec<Bytes>>)) {
        let timeline = Timeline::open(&self.store, id, size(), head.as_ref()).await.unwrap();
        let states = BTreeMap::from([(timeline.applied().position, state)]);
        let (log, pins, uploads, lesson) = Default::default();
        self.databases.push(Database {
            id,
            timeline,
            generation: Generation(1),
            head,
            states,
            log,
            pins,
            uploads,
            lesson,
        });
    }

    async fn start(&mut self) {
        let id = DatabaseId(self.rng.random());
        let Some(&count) = [0, 0, 300, 3000, 17_000].choose(&mut self.rng).filter(|&&count| count > 0) else {
            return self.add(id, None, Default::default()).await;
        };
        let mut pages: Vec<_> = (1..=count).map(|page| self.page(page, count)).collect();
        for _ in 0..4 {
            self.chain(count).into_iter().for_each(|(page, image)| pages[page - 1] = image);
        }
        let spool = Spool::new(std::env::temp_dir(), size(), Some(SHAPE));
        spool.write(PageNo(1), &pages.concat()).unwrap();
        let roots = (1..=count as u32).step_by(2).map(PageNo).collect();
        let head =
            Import::begin(&self.store, id, spool.into(), roots).await.unwrap().finish(None).await.unwrap();
        // An import takes its time from the real clock.
        self.now = Timestamp::now();
        self.add(id, Some(head), (self.now, pages.into())).await;
    }

    async fn append(&mut self, at: usize, body: Body, pages: Arc<Vec<Bytes>>) {
        let database = &mut self.databases[at];
        let (position, page_count) = (database.newest().0.next(), pages.len() as u32);
        let record = Record {
            database: database.id,
            term: Term(1),
            position,
            timestamp: self.now,
            page_count,
            body,
            origin: None,
            touched: None,
        };
        database.timeline.apply(&record.encode()).await.unwrap();
        if position.0 % 3 == 0 {
            _ = database.timeline.pack(SHAPE).await;
        }
        database.log.insert(position, record.encode());
        database.states.insert(position, (self.now, pages));
    }

    async fn commit(&mut self, at: usize, large: bool) {
        let (position, old) = self.databases[at].newest();
        let count = match self.rng.random_range(0..30) {
            0 => old.len() - self.rng.random_range(0..=old.len() / 3),
            1 => old.len() + self.rng.random_range(0..1500),
            2..10 => old.len() + self.rng.random_range(0..8),
            _ => old.len(),
        }
        .max(1);
        let mut new = BTreeMap::new();
        let (touches, reach) = *[(2, 4), (5, count), (5, count), (400, count), (count.min(4000), count)]
            .choose(&mut self.rng)
            .unwrap();
        for _ in 0..touches {
            let page = self.rng.random_range(1..=reach.min(count));
            let image = match old.get(page - 1).filter(|_| self.rng.random_ratio(4, 5)) {
                Some(old) => {
                    let (mut image, from) = (old.to_vec(), self.rng.random_range(0..PAGE_BYTES - 8));
                    self.rng.fill(&mut image[from..from + 8]);
                    image.into()
                }
                None => self.page(page, count),
            };
            new.insert(page, image);
        }
        new.extend((old.len() + 1..=count).map(|page| (page, self.page(page, count))));
        while self.rng.random_ratio(1, 2) {
            new.extend(self.rebalance(&old, count, reach.max(12)));
        }
        while self.rng.random_ratio(1, 6) {
            new.extend(self.chain(count));
        }
        let pages: Vec<_> =
            (1..=count).map(|page| new.get(&page).unwrap_or_else(|| &old[page - 1]).clone()).collect();
        let body = if large {
            let pin = PinId(self.rng.random());
            self.databases[at].uploads.push((pin, position.next()));
            let mut writer = LargeWriter::new(&self.store, self.databases[at].id, pin, size());
            for (page, image) in new {
                writer.push(PageNo(page as u32), image).await.unwrap();
            }
            Body::Stored { manifest: writer.finish().await.unwrap(), pin }
        } else {
            let with_old = |(&page, image): (&usize, _)| {
                (PageNo(page as u32), old.get(page - 1).map(|old| &old[..]), image)
            };
            Body::Pages(PageChange::between(new.iter().map(with_old)))
        };
        self.append(at, body, pages.into()).await;
    }

    fn retention(&self, at: usize) -> Retention {
        let pins = Some(self.databases[at].pins.iter().map(|pin| pin.0).collect());
        Retention { now: self.now, history_ms: HISTORY_MS, grace_ms: GRACE_MS, hold: None, pins }
    }

    async fn upload(&mut self, at: usize, depth: Depth, recorded: bool) {
        self.try_upload(at, depth, recorded).await.unwrap();
    }

    async fn try_upload(&mut self, at: usize, depth: Depth, recorded: bool) -> Result<(), Error> {
        let retention = &self.retention(at);
        let database = &mut self.databases[at];
        let (generation, scratch) = (database.generation, &std::env::temp_dir());
        let log_bytes_max = *[1, 20_000, usize::MAX].choose(&mut self.rng).unwrap();
        let lesson = database.lesson.take().map(Arc::new);
        let upload = |depth| Upload {
            depth,
            log_bytes_max,
            generation,
            retention,
            shape: Some(SHAPE),
            lesson: lesson.clone(),
            scratch,
            is_past_0_3: true,
        };
        if depth == Depth::Checkpoint && self.rng.random() {
            // Records may run past a closed span, before its checkpoint is made and after.
            database.timeline.close_span();
            if self.rng.random() {
                database.timeline.checkpoint(upload(depth)).await?;
            }
            return Ok(());
        }
        let head = database.timeline.upload(upload(depth)).await?;
        if recorded {
            let uploaded = head.reference().position;
            database.log.retain(|&position, _| position > uploaded);
            let spent =
                database.pins.extract_if(.., |pin| pin.1.is_some_and(|until| until <= uploaded)).count();
            database.uploads.retain(|upload| upload.1 > uploaded);
            database.head = Some(head.reference().clone());
            database.timeline.recorded(head);
            assert_eq!(database.timeline.spent_pins().len(), spent);
        }
        Ok(())
    }

    async fn crash(&mut self, at: usize) {
        let database = &mut self.databases[at];
        self.store.evict(database.id);
        if let Some(head) = database.head.as_ref().filter(|_| self.rng.random_ratio(3, 4)) {
            self.store.warm_up(database.id, head);
        }
        database.generation = database.generation.next();
        database.timeline =
            Timeline::open(&self.store, database.id, size(), database.head.as_ref()).await.unwrap();
        for record in database.log.values() {
            database.timeline.apply(record).await.unwrap();
        }
    }

    async fn collect(&mut self, at: usize) {
        let database = &self.databases[at];
        database.timeline.delete_garbage(self.now, Generation(0)).await.unwrap();
        let pins: Vec<_> = database.uploads.iter().map(|upload| upload.0).collect();
        let listing = Listing::take(&self.store, database.id).await.unwrap();
        listing
            .sweep(database.timeline.head().as_ref(), Generation(0)..database.generation, &pins, Timestamp(0))
            .await
            .unwrap();
    }

    /// A position that the catalog would let anyone pin.
    fn pinnable(&mut self, at: usize) -> Option<Position> {
        let database = &self.databases[at];
        let head = database.head.as_ref()?;
        let any = Position(self.rng.random_range(head.floor.0..=head.position.0));
        let pinned = database.pins.choose(&mut self.rng).map_or(any, |pin| pin.0);
        [any, any, head.floor, head.position, pinned].choose(&mut self.rng).copied()
    }

    async fn head(&self, at: usize) -> Head {
        let database = &self.databases[at];
        Head::open(&self.store.with_own_cache(), database.id, database.head.as_ref().unwrap()).await.unwrap()
    }

    async fn fork(&mut self, at: usize, position: Position) {
        let (id, head) = (DatabaseId(self.rng.random()), self.head(at).await);
        let child = if self.rng.random() {
            self.databases[at].pins.push((position, None));
            branch(&head, position, id).await.map(|(head, _)| head)
        } else {
            copy_to(&head, position, id).await
        };
        self.add(id, Some(child.unwrap()), self.databases[at].states[&position].clone()).await;
    }

    async fn check_some(&mut self, at: usize, position: Position) {
        let database = &mut self.databases[at];
        if let Some(head) = database.head.as_ref().filter(|_| self.rng.random_ratio(3, 4)) {
            self.store.end_warm_up(database.id);
            self.store.recall_pages(database.id, head);
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        let (view, pages) =
            (database.timeline.view(position..=position).await.unwrap(), &database.states[&position].1);
        assert_eq!(view.page_count() as usize, pages.len());
        // Some pages are read every time, so that the hot set has them while they change.
        let usual = (1..).zip(pages.iter()).skip(260).step_by(7).take(40);
        for (number, page) in (1..).zip(pages.iter()).sample(&mut self.rng, 40).into_iter().chain(usual) {
            assert_eq!(view.read(PageNo(number)).await.unwrap(), page, "page {number} at {position}");
            let reads = Reads { pages: vec![PageNo(number)], writes: false, is_later: false };
            database.lesson.get_or_insert_default().note(&view.reader, &reads, self.rng.random());
        }
    }

    /// Reads everything from the store alone.
    async fn check_all(&self, at: usize, position: Position) {
        let (head, states) = (self.head(at).await, &self.databases[at].states);
        let (time, pages) = &states[&position];
        let loans = tidewell_layer_writer::loans(&head).await.unwrap();
        for pack in &head.view(position).await.unwrap().reader.snapshot.outline.packs {
            let is_listed = |owner| loans[&owner].contains_key(&(pack.id.generation, pack.id.nonce));
            assert!(pack.owner.is_none_or(is_listed), "a borrowed pack at {position}");
        }
        let spool = to_spool(&head.view(position).await.unwrap(), std::env::temp_dir()).await.unwrap();
        let scanned = (1..=spool.page_count()).map(|page| spool.read(PageNo(page)).unwrap());
        assert!(scanned.eq(pages.iter().cloned().map(Some)), "the scan at {position}");
        if position >= head.reference().floor {
            let by_then = states.range(..=head.reference().position).rfind(|(_, state)| state.0 <= *time);
            assert_eq!(head.position_at(*time).await.unwrap(), *by_then.unwrap().0);
        }
    }

    /// Goes on for a while with its head's ledger damaged, and perhaps later ones too, and then puts the objects back.
    async fn do_without_the_ledger(&mut self, at: usize) {
        // A restore that waits may need the history that is about to be hidden.
        while !self.databases[at].log.is_empty() {
            self.upload(at, Depth::Settle, true).await;
        }
        let mut sound = BTreeMap::new();
        for round in 0..self.rng.random_range(1..6) {
            if round == 0 || self.rng.random_ratio(1, 4) {
                let key = self.databases[at].head.as_ref().unwrap().object.key.clone();
                let bytes = sound.entry(key.clone()).or_insert(self.store.get(&key).await.unwrap());
                self.store.put(&key, bytes.slice(..bytes.len() - 1)).await.unwrap();
                self.crash(at).await;
            }
            self.commit(at, false).await;
            let depth = *[Depth::Log, Depth::Checkpoint, Depth::Settle].choose(&mut self.rng).unwrap();
            self.upload(at, depth, true).await;
            self.now.0 += GRACE_MS;
            self.collect(at).await;
            self.check_some(at, self.databases[at].newest().0).await;
        }
        for (key, bytes) in sound {
            self.store.put(&key, bytes).await.unwrap();
        }
    }

    /// Goes on for a while with one object spoiled in any way, and then puts it back.
    async fn do_without_an_object(&mut self, at: usize) {
        while !self.databases[at].log.is_empty() {
            self.upload(at, Depth::Settle, true).await;
        }
        let (id, mut objects) = (self.databases[at].id, Vec::new());
        for key in self.store.list(&format!("db/{id}/")).await.unwrap() {
            objects.push((self.store.get(&key).await.unwrap(), key));
        }
        let (sound, key) = objects.choose_weighted(&mut self.rng, |it| it.0.len()).unwrap();
        let (mut spoiled, length) = (sound.to_vec(), sound.len());
        match self.rng.random_range(0..8) {
            0 => spoiled.truncate(self.rng.random_range(0..length)),
            1 => spoiled = objects.choose(&mut self.rng).unwrap().0.to_vec(),
            2 => spoiled[self.rng.random_range(0..length)..].fill(0),
            _ => (0..4).for_each(|_| spoiled[self.rng.random_range(0..length)] ^= 1),
        }
        self.store.put(key, spoiled.into()).await.unwrap();
        self.store.evict(id);
        let only_damage = |error: &Error| assert!(error.is_damage(), "{error}");
        let opened = Timeline::open(&self.store, id, size(), self.databases[at].head.as_ref()).await;
        if let Ok(timeline) = opened.inspect_err(only_damage) {
            self.databases[at].timeline = timeline;
            for large in [false, true, false] {
                self.commit(at, large).await;
            }
            for _ in 0..10 {
                let depth = *[Depth::Log, Depth::Checkpoint, Depth::Settle].choose(&mut self.rng).unwrap();
                if self.try_upload(at, depth, true).await.inspect_err(only_damage).is_err() {
                    self.databases[at].log_pointers().await;
                }
            }
            let (position, pages) = self.databases[at].newest();
            let view = self.databases[at].timeline.view(position..=position).await.unwrap();
            for (number, page) in (1..).zip(pages.iter()).sample(&mut self.rng, 100) {
                let read = view.read(PageNo(number)).await.inspect_err(only_damage);
                assert!(read.ok().is_none_or(|read| read == page), "page {number} at {position}");
            }
        }
        self.store.put(key, sound.clone()).await.unwrap();
        self.crash(at).await;
    }

    async fn step(&mut self) {
        let at = self.rng.random_range(0..self.databases.len());
        self.now.0 += self.rng.random_range(0..700);
        let (newest, _) = self.databases[at].newest();
        match (self.rng.random_range(0..100), self.pinnable(at)) {
            (0..2, Some(target)) => {
                for again in 0..self.restores_in_a_row {
                    if again > 0 && self.rng.random() {
                        self.commit(at, false).await;
                    }
                    let next = self.databases[at].newest().0.next();
                    self.databases[at].pins.push((target, Some(next)));
                    let pages = self.databases[at].states[&target].1.clone();
                    self.append(at, Body::Restore { target, pin: PinId(0) }, pages).await;
                }
            }
            (2..4, Some(position)) if self.databases.len() < 4 => self.fork(at, position).await,
            (4..8, Some(position)) => self.check_all(at, position).await,
            (8..14, Some(position)) => self.check_some(at, position).await,
            (14..22, _) => {
                let uploaded = self.databases[at].timeline.backlog().uploaded;
                let position = Position(self.rng.random_range(uploaded.0..=newest.0));
                self.check_some(at, position).await;
            }
            (22..25, _) => self.crash(at).await,
            (25..33, _) => self.collect(at).await,
            (33..60, _) => {
                let depth = *[Depth::Log, Depth::Log, Depth::Checkpoint, Depth::Checkpoint, Depth::Settle]
                    .choose(&mut self.rng)
                    .unwrap();
                let recorded = self.rng.random_ratio(9, 10);
                self.upload(at, depth, recorded).await;
            }
            (60..62, _) => self.commit(at, true).await,
            (62..66, Some(_)) if self.damage == Damage::ToLedgers => self.do_without_the_ledger(at).await,
            (62..70, Some(_)) if self.damage == Damage::ToAnything => self.do_without_an_object(at).await,
            (66..70, _) if self.damage == Damage::ToLedgers => {
                self.commit(at, true).await;
                self.databases[at].log_pointers().await;
            }
            _ => self.commit(at, false).await,
        }
    }

    /// Lets every database go idle, follows its due times to their end, and checks what is left.
    async fn drain(&mut self) {
        // So many large transactions leave garbage that is worth a visit, and so an upload, after each grace time.
        let visits_max = if self.damage == Damage::ToAnything { 2 * (HISTORY_MS / GRACE_MS + 3) } else { 12 };
        for at in 0..self.databases.len() {
            // What an expired, unread ledger listed is left to sweeps, and a copy's bears its source's generations.
            self.databases[at].generation.0 += if self.damage == Damage::None { 0 } else { 1000 };
            self.upload(at, Depth::Settle, true).await;
            while !self.databases[at].log.is_empty() {
                self.upload(at, Depth::Settle, true).await;
            }
            for visit in 0.. {
                assert!(visit < visits_max, "the due work never ends");
                self.crash(at).await;
                self.collect(at).await;
                match self.databases[at].timeline.retimed(&self.retention(at)).await.unwrap() {
                    None => self.upload(at, Depth::Settle, true).await,
                    Some(head) => match head.reference().due {
                        Some(due) => {
                            assert!(due > self.now, "a visit leaves work that is due already");
                            self.now = due;
                        }
                        None => break,
                    },
                }
            }
        }
        for (at, database) in self.databases.iter().enumerate() {
            self.check_all(at, database.newest().0).await;
            let mut stored = 0;
            for key in self.store.list(&format!("db/{}/", database.id)).await.unwrap() {
                stored += self.store.get(&key).await.unwrap().len() as u64;
            }
            let reported = database.head.as_ref().unwrap().stored_bytes;
            assert!(
                stored.abs_diff(reported) < 64 << 10,
                "{stored} bytes are stored, and {reported} reported"
            );
        }
    }
}

#[test]
fn every_kept_position_reads_right_and_nothing_leaks() {
    run_worlds(24, Damage::None);
}

#[test]
fn nothing_is_lost_while_a_ledger_is_damaged_or_when_large_transactions_and_restores_join_the_log() {
    run_worlds(8, Damage::ToLedgers);
}

#[test]
fn no_damaged_object_causes_a_panic_or_a_wrong_page() {
    run_worlds(8, Damage::ToAnything);
}

fn run_worlds(count: u64, damage: Damage) {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let seeds: Vec<_> =
        number("SEED").map_or_else(|| (0..number("SEEDS").unwrap_or(count)).collect(), |seed| vec![seed]);
    let run = |seed| async move {
        let options = StoreOptions {
            cache_bytes: [256 << 10, 64 << 20][seed as usize % 2],
            volume_entries: [1, 4, 128][seed as usize % 3],
            manifest_bytes_max: [512 << 10, 512 << 10, 4096, 64, 512][seed as usize % 5],
            warm_bytes: [0, 100_000, 100_000, 1 << 20, 100 << 20][seed as usize % 5],
            ..StoreOptions::default()
        };
        let folder = tempfile::tempdir().unwrap();
        let tier = Tier::start(TierOptions {
            folder: folder.path().into(),
            limit_bytes: Some(8 << 20),
            write_bytes_per_s: 1 << 30,
            queue_bytes: 1 << 20,
        });
        let store = Store::new(Arc::new(InMemory::new()), options).with_tier(tier.unwrap().into());
        let restores_in_a_row = if seed % 24 < 16 { 1 } else { 3 };
        let mut world = World {
            rng: StdRng::seed_from_u64(seed),
            store,
            now: Timestamp(1),
            restores_in_a_row,
            damage,
            databases: Vec::new(),
        };
        world.start().await;
        for _ in 0..300 {
            world.step().await;
        }
        world.drain().await;
        let used = &world.store.prefetched()[usage::Predictor::HotPages as usize].used;
        used.load(Relaxed)
    };
    let read_from_hot_sets = &AtomicU64::new(0);
    let run = |seed| async move { read_from_hot_sets.fetch_add(run(seed).await, Relaxed) };
    for seeds in seeds.chunks(8) {
        std::thread::scope(|scope| {
            for &seed in seeds {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
                let thread = std::thread::Builder::new().name(format!("seed {seed}"));
                thread.spawn_scoped(scope, move || runtime.block_on(run(seed))).unwrap();
            }
        });
    }
    let bytes = read_from_hot_sets.load(Relaxed);
    assert!(
        seeds.len() == 1 || damage != Damage::None || bytes > 100_000,
        "only {bytes} bytes were read from hot sets"
    );
}

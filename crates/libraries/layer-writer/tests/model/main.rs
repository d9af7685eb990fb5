//! Random commits, uploads, crashes, branches, restores and deletions, checked against plain copies of every page.
//!
//! The "trees" are nonsense on purpose: interior pages name random children, with cycles and double claims, and chains
//! of overflow pages are written over anything. No answer may depend on layout. `SEED=n` replays one run, and `SEEDS=n` makes more.

mod changes;
mod checks;
mod pages;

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

//! The tier on real files.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::prelude::*;
use tidewell_core::DatabaseId;
use tidewell_tier::{Options, Passing, Purpose, Tier};

const MB: u64 = 1 << 20;

#[derive(Clone, Copy)]
struct Object(u8, u8);

impl Object {
    fn key(self) -> String {
        format!("db/{}/1-{:016x}", DatabaseId(self.0.into()), self.1)
    }

    /// Every eight bytes name their database, object and place.
    fn bytes(self, range: Range<u64>) -> Bytes {
        let word = |at: u64| [[b'd', b'b', self.0, self.1], (at as u32).to_be_bytes()];
        let words: Vec<_> = (range.start / 8..range.end.div_ceil(8)).map(word).collect();
        let bytes = Bytes::from(words.into_flattened().into_flattened());
        bytes.slice(range.start as usize % 8..).slice(..(range.end - range.start) as usize)
    }

    async fn keep(self, tier: &Tier, range: Range<u64>) -> bool {
        let (key, pieces, asked) = (&self.key(), &[self.bytes(range.clone())], Instant::now());
        tier.keep_in_turn(&Passing { key, offset: range.start, pieces, asked, purpose: Purpose::Reads }).await
    }

    /// Whether the tier gives the range. It fails if the bytes are wrong.
    async fn is_in(self, tier: &Tier, range: Range<u64>) -> bool {
        // A busy machine's disk may be late.
        while tier.has(&self.key(), range.clone()) {
            match tier.get(&self.key(), range.clone()).await {
                Some(bytes) => return bytes == self.bytes(range) || panic!("wrong bytes"),
                None => tokio::time::sleep(Duration::from_millis(1)).await,
            }
        }
        false
    }
}

fn options(folder: &Path, mb: u64) -> Options {
    Options {
        folder: folder.into(),
        limit_bytes: Some(mb * MB),
        write_bytes_per_s: 1 << 30,
        queue_bytes: 64 * MB,
    }
}

async fn open(folder: &Path, mb: u64) -> Tier {
    let tier = Tier::start(options(folder, mb)).unwrap();
    flush(&tier).await;
    tier
}

async fn flush(tier: &Tier) {
    tokio::time::timeout(Duration::from_secs(120), async { while !tier.flush().await {} }).await.unwrap();
}

async fn close(tier: Tier) {
    flush(&tier).await;
}

fn has_bytes_of(folder: &Path, database: u8) -> bool {
    fs::read(folder.join("ranges"))
        .unwrap()
        .windows(5)
        .any(|it| it[..3] == [b'd', b'b', database] && it[4] == 0)
}

#[tokio::test]
async fn any_part_of_what_was_kept_is_there_after_a_restart() {
    let (folder, object) = (tempfile::tempdir().unwrap(), Object(1, 1));
    let mut tier = open(folder.path(), 64).await;
    for range in [100..5000, 9000..3 * MB, 4000..10_000, 4 * MB..4 * MB + 1] {
        assert!(object.keep(&tier, range).await);
    }
    for _ in ["queued", "on disk"] {
        for range in [100..3 * MB, 4087..4189, 4999..9001, 2 * MB..2 * MB + 1, 4 * MB..4 * MB + 1] {
            assert!(object.is_in(&tier, range).await);
        }
        assert_eq!(tier.missing(&object.key(), 0..4 * MB + 1), [0..100, 3 * MB..4 * MB]);
        assert!(
            tier.get(&object.key(), 99..200).await.is_none() && !Object(2, 1).is_in(&tier, 100..200).await
        );
        close(tier).await;
        tier = open(folder.path(), 64).await;
    }
}

#[tokio::test]
async fn a_flood_evicts_neither_residents_nor_what_is_being_read_and_stays_within_the_size() {
    let (folder, resident, busy) = (tempfile::tempdir().unwrap(), Object(1, 1), Object(2, 1));
    let tier = open(folder.path(), 16).await;
    resident.keep(&tier, 0..10 * MB).await;
    tier.protect(DatabaseId(9), [(resident.key(), Vec::from_iter(Some(0..1 << 30)))]);
    let flood = async |database| {
        let mut losses = 0;
        for number in 0..200 {
            assert!(Object(database, number).keep(&tier, 0..1 + u64::from(number) * 1500).await);
            if !busy.is_in(&tier, 0..1000).await {
                losses += u32::from(busy.keep(&tier, 0..1000).await);
            }
        }
        flush(&tier).await;
        losses
    };
    assert_eq!(flood(3).await, 1);
    assert!(resident.is_in(&tier, 0..10 * MB).await && Object(3, 199).is_in(&tier, 0..1000).await);
    assert!(fs::metadata(folder.path().join("ranges")).unwrap().len() <= 16 * MB);
    tier.release(DatabaseId(9));
    flood(4).await;
    assert_eq!(tier.bytes_of(DatabaseId(1)), 0);
}

#[tokio::test]
async fn a_tier_that_is_made_smaller_gives_its_space_back() {
    let folder = tempfile::tempdir().unwrap();
    let tier = open(folder.path(), 32).await;
    for number in 0..24 {
        Object(1, number).keep(&tier, 0..MB).await;
    }
    close(tier).await;
    for mb in [8, 0] {
        let tier = open(folder.path(), mb).await;
        assert!(tier.bytes() >= mb * MB / 2);
        assert!(fs::metadata(folder.path().join("ranges")).unwrap().blocks() * 512 <= mb * MB + 16_384);
    }
}

#[tokio::test]
async fn a_purge_leaves_no_byte_even_of_forgotten_objects_and_late_reads() {
    let folder = tempfile::tempdir().unwrap();
    let tier = open(folder.path(), 16).await;
    for object in [Object(1, 1), Object(2, 1), Object(1, 2), Object(2, 2)] {
        object.keep(&tier, 0..100_000).await;
    }
    flush(&tier).await;
    tier.forget(&Object(1, 1).key());
    assert!(has_bytes_of(folder.path(), 1));
    let (late, asked) = (Object(1, 3), Instant::now());
    tier.purge(DatabaseId(1));
    let (key, pieces) = (&late.key(), &[late.bytes(0..100)]);
    assert!(!tier.keep(&Passing { key, offset: 0, pieces, asked, purpose: Purpose::Reads }));
    close(tier).await;
    assert!(!has_bytes_of(folder.path(), 1));
    let tier = open(folder.path(), 16).await;
    assert_eq!(tier.databases_from(DatabaseId(0), 9), [DatabaseId(2)]);
    assert!(Object(2, 2).is_in(&tier, 0..100_000).await);
}

#[tokio::test]
async fn bytes_whose_index_is_lost_are_wiped_at_the_start() {
    let folder = tempfile::tempdir().unwrap();
    let tier = open(folder.path(), 16).await;
    Object(1, 1).keep(&tier, 0..100_000).await;
    close(tier).await;
    fs::remove_file(folder.path().join("index")).unwrap();
    open(folder.path(), 16).await;
    assert!(!has_bytes_of(folder.path(), 1));
}

#[tokio::test]
async fn damaged_cut_and_old_files_give_misses_and_never_wrong_bytes() {
    let (folder, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let paths = ["ranges", "index"].map(|name| folder.path().join(name));
    let (mut copies, mut hits, mut failures) = ([vec![], vec![]], 0, 0);
    for _ in 0..60 {
        let tier = open(folder.path(), 2).await;
        for _ in 0..100 {
            let (object, start) =
                (Object(rng.random_range(0..3), rng.random_range(0..3)), rng.random_range(0..300_000));
            let range = start..start + rng.random_range(1..60_000);
            match object.is_in(&tier, range.clone()).await {
                true => hits += 1,
                false => assert!(object.keep(&tier, range).await),
            }
        }
        failures += tier.counters().failures.load(Relaxed);
        close(tier).await;
        let which = rng.random_range(0..2);
        let (path, file) = (&paths[which], fs::File::options().write(true).open(&paths[which]).unwrap());
        copies[which].push(fs::read(path).unwrap());
        let at = rng.random_range(0..file.metadata().unwrap().len());
        match rng.random_range(0..4) {
            0 => file.set_len(at),
            1 => (0..50).try_for_each(|_| file.write_all_at(&[rng.random()], rng.random_range(0..=at))),
            _ => fs::write(path, copies[which].choose(&mut rng).unwrap()),
        }
        .unwrap();
    }
    assert!(hits > 500 && failures > 50, "{hits} hits and {failures} failures");
}

#[tokio::test]
async fn uploads_get_only_their_allowance_and_reads_are_kept_all_the_same() {
    let folder = tempfile::tempdir().unwrap();
    let tier = Tier::start(Options { write_bytes_per_s: 16_000, ..options(folder.path(), 64) }).unwrap();
    flush(&tier).await;
    let keep = |number, purpose| {
        let (key, pieces) = (&Object(1, number).key(), &[Object(1, number).bytes(0..MB)]);
        tier.keep(&Passing { key, offset: 0, pieces, asked: Instant::now(), purpose })
    };
    assert_eq!(
        [keep(1, Purpose::Upkeep), keep(2, Purpose::Upkeep), keep(3, Purpose::Reads)],
        [true, false, true]
    );
}

#[tokio::test]
async fn short_uploads_are_kept_after_long_ones_have_used_up_the_allowance() {
    let folder = tempfile::tempdir().unwrap();
    // Ten MB take 100 s of it.
    let tier =
        Tier::start(Options { write_bytes_per_s: 16 * MB / 10, ..options(folder.path(), 64) }).unwrap();
    flush(&tier).await;
    let keep = |(number, mb)| {
        let (key, pieces) = (&Object(1, number).key(), &[Object(1, number).bytes(0..mb * MB)]);
        tier.keep(&Passing { key, offset: 0, pieces, asked: Instant::now(), purpose: Purpose::Upkeep })
    };
    assert_eq!([(1, 10), (2, 10), (3, 1)].map(keep), [true, false, true]);
}

#[tokio::test]
async fn a_folder_that_cannot_be_used_makes_an_empty_tier() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let tier = Tier::start(options(file.path(), 16)).unwrap();
    assert!(!tier.scrub().await && !Object(1, 1).keep(&tier, 0..100).await && tier.capacity() == 0);
}

#[tokio::test]
async fn a_tier_whose_folder_is_deleted_still_wipes_what_is_purged() {
    let folder = tempfile::tempdir().unwrap();
    let tier = open(folder.path(), 64).await;
    assert!(Object(1, 1).keep(&tier, 0..4 * MB).await);
    flush(&tier).await;
    let ranges = fs::File::open(folder.path().join("ranges")).unwrap();
    folder.close().unwrap();
    tier.purge(DatabaseId(1));
    while !tier.scrub().await {
        assert_eq!(tier.counters().failures.load(Relaxed), 0);
    }
    assert!(ranges.metadata().unwrap().blocks() * 512 < MB);
}

#[tokio::test]
async fn room_is_made_around_a_residents_ranges_and_they_outlast_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let (mut tier, pack) = (open(folder.path(), 16).await, Object(1, 0));
    let used = [1001..300_000, MB + 7..2 * MB, 3 * MB..4 * MB - 5];
    assert!(pack.keep(&tier, 1001..4 * MB - 5).await);
    tier.protect(DatabaseId(1), [(pack.key(), used[..2].to_vec())]);
    tier.protect(DatabaseId(2), [(pack.key(), used[1..].to_vec())]);
    for other in 0..60 {
        assert!(Object(3, other).keep(&tier, 0..MB).await);
        flush(&tier).await;
    }
    for _ in 0..2 {
        for range in &used {
            assert!(pack.is_in(&tier, range.clone()).await);
        }
        assert!(tier.bytes_of(DatabaseId(1)) < 2 * MB + 320_000);
        close(tier).await;
        tier = open(folder.path(), 16).await;
    }
}

#[tokio::test]
async fn files_of_different_ages_give_no_wrong_byte_of_entries_that_were_joined_and_cut_down() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let (tier, mut old_index) = (open(folder.path(), 8).await, Vec::new());
    let (mut used, mut hits) = (Vec::new(), 0);
    for round in 0..16 {
        let pack = Object(1, round);
        let ranges = Vec::from_iter(
            (0..8).map(|n| n * 130_000 + random.random_range(0..9000)).map(|at| at..at + 9000),
        );
        tier.protect(DatabaseId(round.into()), [(pack.key(), ranges.clone())]);
        used.extend(ranges.into_iter().map(|range| (pack, range)));
        let mut start = 0;
        while start < 2 * MB {
            let end = start + random.random_range(1..300_000);
            assert!(pack.keep(&tier, start..end).await);
            start = end;
        }
        let crashed = tempfile::tempdir().unwrap();
        fs::copy(folder.path().join("ranges"), crashed.path().join("ranges")).unwrap();
        fs::write(crashed.path().join("index"), &old_index).unwrap();
        let survivor = open(crashed.path(), 8).await;
        for (pack, start) in
            (0..round).flat_map(|it| (0..2 * MB).step_by(50_000).map(move |at| (Object(1, it), at)))
        {
            hits += u32::from(pack.is_in(&survivor, start..start + 5000).await);
        }
        flush(&tier).await;
        old_index = fs::read(folder.path().join("index")).unwrap();
    }
    assert!(hits > 0 && tier.counters().written_bytes.load(Relaxed) > 8 * MB);
    close(tier).await;
    let tier = open(folder.path(), 8).await;
    for (pack, range) in used {
        assert!(pack.is_in(&tier, range).await);
    }
    tier.purge(DatabaseId(1));
    flush(&tier).await;
    assert!(!has_bytes_of(folder.path(), 1));
}

#[tokio::test]
async fn thousands_of_short_reads_at_once_get_their_own_bytes_and_damage_costs_only_its_entry() {
    let (folder, objects) = (tempfile::tempdir().unwrap(), [1, 2, 3].map(|database| Object(database, 1)));
    let tier = std::sync::Arc::new(open(folder.path(), 64).await);
    for object in objects {
        assert!(object.keep(&tier, 0..MB).await);
    }
    flush(&tier).await;
    let path = folder.path().join("ranges");
    let damaged = fs::read(&path).unwrap().windows(8).position(|it| *it == objects[1].bytes(80_000..80_008));
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(b"?", damaged.unwrap() as u64).and_then(|()| file.sync_all()).unwrap();

    let mut reads = tokio::task::JoinSet::new();
    for (number, object) in (0..3000).zip(objects.into_iter().cycle()) {
        let (tier, range) = (tier.clone(), number * 331..number * 331 + 1 + number * 5);
        reads.spawn(async move { object.is_in(&tier, range).await || object.0 == 2 });
    }
    assert!(reads.join_all().await.into_iter().all(|is_right| is_right));
    assert_eq!(objects.map(|object| tier.has(&object.key(), 0..MB)), [true, false, true]);
}

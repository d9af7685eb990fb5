use rand::prelude::*;

use super::*;

#[test]
fn two_terabytes_stay_nearly_full_and_unfragmented_as_they_turn_over_and_are_loaded_whole() {
    const CAPACITY: u64 = 2 << 40;
    let (mut index, mut rng, zeros) =
        (Index::default(), StdRng::seed_from_u64(1), Bytes::from(vec![0; 8 << 20]));
    index.resize(CAPACITY);
    let packs: Vec<_> = (0..1500).map(|pack| Object::new(DatabaseId(pack), 0)).collect();
    index.protected.set(
        DatabaseId(0),
        packs.iter().map(|&pack| (pack, std::iter::once(0..u32::MAX).collect())).collect(),
    );
    let mut keep = |object, offset, length: u32| {
        assert!(index.add(object, offset, &zeros.slice(..length as usize), Timestamp(0)));
        index.take_queued(u64::MAX).into_iter().for_each(|(slot, _)| index.note_written(slot));
        index.stale.clear();
    };
    // Residents' copies come between wakes' signposts, heads, groups and warm-ups, and those go on for another 2 TB.
    let mut copies = packs.iter().flat_map(|&pack| (0..128).map(move |part| (pack, part << 23)));
    for _ in 0..2_000_000 {
        copies.next().inspect(|&(pack, offset)| keep(pack, offset, 8 << 20));
        let longest = *[4 << 10, 300 << 10, 1 << 20, 4 << 20].choose(&mut rng).unwrap();
        keep(Object::new(DatabaseId(rng.random()), 1), 0, rng.random_range(longest / 2..longest));
    }
    assert!(
        index.bytes() > CAPACITY / 100 * 93 && index.bytes() <= CAPACITY && index.entries() < SLOTS_MAX / 2
    );
    let records = index.slots.iter().map(|slot| slot.map(|(entry, _)| entry)).collect();
    let loaded = Index::load(records, index.capacity_sectors);
    assert_eq!((loaded.bytes(), loaded.entries()), (index.bytes(), index.entries()));
    assert!(packs.iter().all(|&pack| loaded.missing(pack, 0..1 << 30).is_empty()));
}

const MIB: u32 = 1 << 20;

fn object(database: u128) -> Object {
    Object::new(DatabaseId(database), 0)
}

fn keep(index: &mut Index, database: u128, mib: Range<u32>) {
    let bytes = Bytes::from(vec![0; MIB as usize]);
    mib.for_each(|at| assert!(index.add(object(database), at * MIB, &bytes, Timestamp(0))));
}

fn held_mib(index: &Index, database: u128) -> u32 {
    index.of_database(DatabaseId(database)).map(|(_, entry)| entry.length).sum::<u32>() / MIB
}

#[test]
fn small_databases_keep_everything_while_they_are_awake_and_large_ones_a_share() {
    let (mut index, small, large) = (Index::default(), 0..40, 100..130);
    index.resize(200 << 20);
    for database in small.clone().chain(large.clone()) {
        index.awake.add(DatabaseId(database));
        keep(&mut index, database, if database < 100 { 0..1 } else { 0..100 });
    }
    keep(&mut index, 1000, 0..1000);
    assert!(small.clone().all(|database| held_mib(&index, database) == 1));
    let held = Vec::from_iter(large.map(|database| held_mib(&index, database)));
    assert!(!held.contains(&0) && held.iter().sum::<u32>() <= 60, "{held:?}");
    assert!(index.missing(object(1000), 950 * MIB..1000 * MIB).is_empty());

    small.clone().for_each(|database| index.awake.remove(DatabaseId(database)));
    keep(&mut index, 1001, 0..1000);
    assert!(small.clone().all(|database| held_mib(&index, database) == 0));
}

#[test]
fn awake_databases_keep_at_most_half_of_what_residents_leave() {
    let mut index = Index::default();
    index.resize(200 << 20);
    index.protected.set(DatabaseId(0), [(object(0), std::iter::once(0..u32::MAX).collect())].into());
    keep(&mut index, 0, 0..160);
    for database in 1..=10 {
        index.awake.add(DatabaseId(database));
        keep(&mut index, database, 0..30);
    }
    keep(&mut index, 1000, 0..300);
    let awake: u32 = (1..=10).map(|database| held_mib(&index, database)).sum();
    assert!((10..=20).contains(&awake), "{awake}");
    assert_eq!(held_mib(&index, 0), 160);
}

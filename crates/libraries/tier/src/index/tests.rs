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

//! Seeded property tests of each decoder: what was encoded comes back, and damage never causes a panic.
//!
//! The damage goes in under the checksums, where it can, since those would otherwise stop all of it.

use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use tidewell_core::{DatabaseId, Format, Generation, PageNo, PageSize, Position, checksum};

use crate::{
    Block, Chunk, Entry, Epoch, Extent, GroupKey, LargeManifest, Ledger, Manifest, ObjectId, Pack, Point,
    Records, Root, Row, Sheet, Table, WakeSet, find_in,
};

const OBJECT: ObjectId = ObjectId { generation: Generation(3), nonce: 7 };

type Damage = (Vec<(Index, u8)>, Option<Index>);

fn size() -> PageSize {
    PageSize::try_from(512).unwrap()
}

fn page() -> impl Strategy<Value = Vec<u8>> {
    vec(0u8..3, 512)
}

fn entries() -> impl Strategy<Value = BTreeMap<PageNo, Entry>> {
    let entry = prop_oneof![Just(Entry::GONE), page().prop_map(|page| Entry::image(page.into()).pack())];
    btree_map((1u32..99).prop_map(PageNo), entry, 0..4)
}

fn damage() -> impl Strategy<Value = Damage> {
    (vec(any::<(Index, u8)>(), 1..4), proptest::option::weighted(0.2, any::<Index>()))
}

fn damaged(mut bytes: Vec<u8>, (changes, cut): &Damage) -> Vec<u8> {
    changes.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
    bytes.truncate(cut.map_or(usize::MAX, |cut| cut.index(bytes.len())));
    bytes
}

/// An envelope that is sound, around any payload.
fn envelope<T: Format>(payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_le_bytes();
    let bytes = [&T::MAGIC[..], &T::VERSION.to_le_bytes(), &length, payload].concat();
    [&bytes[..], &checksum(&bytes).to_le_bytes()].concat()
}

fn damaged_inside<T: Format>(value: &T, damage: &Damage) -> Vec<u8> {
    let bytes = value.encode();
    envelope::<T>(&damaged(bytes[10..bytes.len() - 4].to_vec(), damage))
}

fn read_all(block: &Block) {
    for (page, entry) in block.entries() {
        assert_eq!(block.get(page).as_ref(), Some(&entry));
        _ = (
            entry.page(size()),
            entry.touches(page, 0..1, size()),
            entry.sources(page, size()),
            find_in(&[block, block], page, size()),
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn blocks(entries in entries(), damage in damage()) {
        let bytes = Block::encode(&entries);
        prop_assert!(Block::decode(bytes.clone().into()).unwrap().entries().eq(entries));
        _ = Block::decode(damaged(bytes, &damage).into()).inspect(read_all);
    }

    #[test]
    fn snapshots(first in entries(), broad in entries(), mut groups in vec(0u32..9, 0..9), whole_bytes_max in 1usize..999, damage in damage()) {
        groups.sort_unstable();
        let mut outline = Manifest::empty(size()).outline;
        outline.packs.push(Pack { owner: None, id: OBJECT, length: 9 });
        let row = |&group| Row { group: GroupKey(group), offset: 0, length: 9, object: 0, members: 1 };
        let pages: Vec<_> = first.keys().chain(broad.keys()).copied().collect();
        let snapshot = Manifest::assemble(&outline, &Table::encode(groups.iter().map(row)), WakeSet { first, broad }, whole_bytes_max);
        prop_assert!(snapshot.table.rows().eq(groups.iter().map(row)));
        prop_assert!(groups.iter().all(|&group| snapshot.table.has(GroupKey(group))));
        prop_assert!(pages.iter().all(|&page| snapshot.carried(page).is_some()));
        let mut pieces: Vec<_> = crate::Whole::new(&snapshot).unwrap().pieces().cloned().collect();
        let at = damage.0[0].0.index(pieces.len());
        pieces[at] = damaged(pieces[at].to_vec(), &damage).into();
        if let Ok(snapshot) = Manifest::decode(pieces.pop().unwrap()) {
            for (number, piece) in snapshot.missing_parts().collect::<Vec<_>>().into_iter().zip(pieces) {
                _ = snapshot.fill(number, piece);
            }
            _ = snapshot.missing_parts().next().is_none().then(|| snapshot.groups());
            _ = (snapshot.part_extents(Extent::seal(Vec::new(), OBJECT, 99).0), snapshot.sheet_extents());
            pages.iter().for_each(|&page| _ = snapshot.carried(page));
            read_all(&snapshot.wake_set);
        }
    }

    #[test]
    fn tables(stacks in btree_map(any::<u32>(), vec(any::<(Option<(u16, u32)>, u32, u16)>(), 1..12), 0..60), absent: u32) {
        let (mut rows, mut end) = (Vec::new(), (0, 0));
        for (&group, stack) in &stacks {
            for &(place, length, members) in stack {
                let (object, offset) = place.unwrap_or(end);
                rows.push(Row { group: GroupKey(group), offset, length, object, members });
                end = (object, offset.wrapping_add(length));
            }
        }
        let table = Table::encode(rows.iter().copied());
        prop_assert!(table.rows().eq(rows.iter().copied()));
        for group in stacks.into_keys().chain([absent]).map(GroupKey) {
            prop_assert!(table.stack(group).eq(rows.iter().copied().filter(|row| row.group == group)));
        }
    }

    #[test]
    fn sheets(damage in damage()) {
        let bytes = Sheet::blank().encode();
        prop_assert!(Sheet::decode(bytes.clone().into()).unwrap().is_blank());
        _ = Sheet::decode(damaged(bytes, &damage).into()).map(|sheet| sheet.home(PageNo(16_383), size()));
    }

    #[test]
    fn buckets_of_signposts(clue: u64, page in 1u32.., damage in damage()) {
        let bucket = [b"TWg1", &clue.to_le_bytes()[2..4], &page.to_le_bytes()].concat();
        let search = |bucket: Vec<u8>| crate::signposts::search(&bucket.into(), tidewell_core::Clue(clue));
        prop_assert_eq!(search(bucket.clone()).unwrap(), [PageNo(page)]);
        _ = search(damaged(bucket, &damage));
    }

    #[test]
    fn heads_ledgers_chunks_and_manifests(damage in damage(), noise in vec(any::<u8>(), 0..80)) {
        let (extent, _) = Extent::seal(Vec::new(), OBJECT, 0);
        let epoch = Epoch { start: Point::default(), snapshot: Some(extent), log: vec![(Point::default(), extent)] };
        let mut ledger = Ledger::inherited(&epoch, &Manifest::empty(size()), None);
        ledger.close(epoch.clone(), [].into_iter(), Point::default());
        let root = Root { author: DatabaseId(1), id: OBJECT, page_size: size(), epoch, ledger_length: 0, signposts: None, images: 0, images_surveyed: 0, term: None };
        prop_assert_eq!(&Root::decode(&root.encode()).unwrap().epoch, &root.epoch);
        prop_assert!(Ledger::decode(&ledger.encode()).unwrap().epochs().eq([&root.epoch]));
        _ = Root::decode(&damaged_inside(&root, &damage));
        _ = Ledger::decode(&damaged_inside(&ledger, &damage));
        _ = LargeManifest::decode(&envelope::<LargeManifest>(&noise));
        let chunk = Chunk { author: DatabaseId(1), first: Position(1), records: vec![noise.into()] };
        _ = Records::new(Point::default()).push_chunk(&damaged_inside(&chunk, &damage));
    }

    #[test]
    fn a_seal_refuses_any_change_and_any_other_place(piece in page(), damage in damage()) {
        let (extent, sealed) = Extent::seal(piece.clone(), OBJECT, 5);
        prop_assert_eq!(extent.unseal(sealed.clone()).unwrap(), piece);
        for elsewhere in [Extent { offset: 6, ..extent }, Extent { object: ObjectId { nonce: 8, ..OBJECT }, ..extent }] {
            prop_assert!(elsewhere.unseal(sealed.clone()).is_err());
        }
        let bad = Bytes::from(damaged(sealed.to_vec(), &damage));
        prop_assert!(bad == sealed || extent.unseal(bad).is_err());
    }
}

//! Transactions that move bytes within and between pages, through records and blocks, against plain copies of the pages.

use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::RngExt;
use rand::prelude::{SeedableRng, SliceRandom};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use tidewell_core::*;
use tidewell_layer_format::{Block, Entry, Kind, Point, Records, find_in, flatten};

const DATABASE: DatabaseId = DatabaseId(1);

type Pages = BTreeMap<PageNo, Bytes>;
type Layer = BTreeMap<PageNo, Entry>;

fn noise(rng: &mut StdRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    match rng.random_range(0..8) {
        0 => {}
        1 => bytes
            .iter_mut()
            .zip(b"the same text, over and over. ".iter().cycle())
            .for_each(|(to, from)| *to = *from),
        _ => rng.fill(&mut bytes[..]),
    }
    bytes
}

/// The next state: a few pages, and perhaps a new one, get their bytes edited, shifted, or cut up and dealt out again.
fn transact(rng: &mut StdRng, old: &Pages) -> Pages {
    let (mut new, page_bytes) = (old.clone(), old[&PageNo(1)].len());
    let count = rng.random_range(1..5);
    let mut pages = old.keys().copied().sample(rng, count);
    let mut bytes: Vec<u8> = pages.iter().flat_map(|page| old[page].to_vec()).collect();
    for _ in 0..rng.random_range(1..6) {
        let start = rng.random_range(0..bytes.len());
        let reach = [4, 60, 300, bytes.len()][rng.random_range(0..4)];
        let end = (start + rng.random_range(1..=reach)).min(bytes.len());
        let range = &mut bytes[start..end];
        match rng.random_range(0..5) {
            0 => range.copy_from_slice(&noise(rng, end - start)),
            1 => range.rotate_right(2 % (end - start)),
            2 => range.rotate_left(rng.random_range(0..10) % (end - start)),
            3 => range.rotate_left(rng.random_range(0..end - start)),
            _ => {
                let mut cells: Vec<_> = range.chunks(rng.random_range(20..90)).map(<[u8]>::to_vec).collect();
                cells.shuffle(rng);
                range.copy_from_slice(&cells.concat());
            }
        }
    }
    if rng.random_ratio(1, 8) {
        pages.push(PageNo(old.len() as u32 + 1));
        bytes.extend(noise(rng, page_bytes));
    }
    if rng.random_ratio(1, 3) {
        pages.shuffle(rng);
    }
    new.extend(pages.into_iter().zip(bytes.chunks(page_bytes).map(Bytes::copy_from_slice)));
    new
}

/// Some states, with the changes that lead to each after the first, as they come out of an encoded record.
fn history(seed: u64, size: PageSize, length: usize) -> (Vec<Pages>, Vec<Vec<PageChange>>) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut states: Vec<Pages> =
        vec![(1..=5).map(|page| (PageNo(page), noise(rng, size.bytes()).into())).collect()];
    let mut records = Vec::new();
    for position in (1..=length as u64).map(Position) {
        let old = states.last().unwrap();
        let new = transact(rng, old);
        // An old image may have left the cache.
        let known = |page| old.get(page).filter(|_| rng.random_ratio(19, 20)).map(|image| &image[..]);
        let olds: Vec<_> = new.keys().map(known).collect();
        let body = Body::Pages(PageChange::between(
            new.iter().zip(olds).map(|((&page, new), old)| (page, old, new)),
        ));
        let record = Record {
            database: DATABASE,
            term: Term(1),
            position,
            timestamp: Timestamp(0),
            page_count: 0,
            body,
            origin: None,
            touched: None,
        };
        let Body::Pages(changes) = Record::decode(&record.encode(), DATABASE, position).unwrap().body else {
            panic!()
        };
        records.push(changes);
        states.push(new);
    }
    (states, records)
}

/// Two in three are packed.
fn indexed(records: &[Vec<PageChange>]) -> Records {
    let index = Records::new(Point::default());
    for (position, changes) in (1..).map(Position).zip(records) {
        index.push(
            Point { position, timestamp: Timestamp(0), page_count: u32::MAX },
            (None, None),
            changes.clone(),
            position.0 % 3 > 0,
        );
    }
    index.pack(|page, _| page.0 % 4 > 0);
    index
}

fn images(pages: &Pages) -> Layer {
    pages.iter().map(|(&page, image)| (page, Entry::image(image.clone()).pack())).collect()
}

fn stored(layer: &Layer) -> Box<Block> {
    Block::decode(Block::encode(layer).into()).unwrap().into()
}

fn sizes() -> impl Strategy<Value = PageSize> {
    prop_oneof![6 => Just(512), 6 => Just(4096), 1 => Just(65_536)]
        .prop_map(|it: u32| PageSize::try_from(it).unwrap())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_replica_makes_each_page_from_those_that_it_holds(seed: u64, size in sizes(), lacked in 1u32..12) {
        let (states, records) = history(seed, size, 20);
        for ([old, new], changes) in states.array_windows().zip(records) {
            let mut made = old.clone();
            for change in changes {
                let held = |page| old.get(&page).map(|image| &image[..]);
                let image = change.apply(size.bytes(), held).unwrap().unwrap();
                let without_one = change.apply(size.bytes(), |page| held(page).filter(|_| page.0 != lacked)).unwrap();
                prop_assert!(without_one.is_none_or(|it| it == image));
                made.insert(change.page, image);
            }
            prop_assert_eq!(&made, new);
        }
    }

    #[test]
    fn records_give_every_page_at_every_position(seed: u64, size in sizes()) {
        let (states, records) = history(seed, size, 30);
        let (index, base) = (indexed(&records), images(&states[0]));
        for (position, state) in (0..).map(Position).zip(&states) {
            for (&page, image) in state {
                let entry = index.entry(page, position, size).unwrap().unwrap_or_else(|| base[&page].clone());
                let made = entry.over(page, size, |source| std::future::ready(Ok(base[&source].clone())));
                prop_assert_eq!(&futures::executor::block_on(made).unwrap().page(size).unwrap(), image);
            }
        }
    }

    #[test]
    fn a_stack_gives_every_page_however_it_is_merged(seed: u64, size in sizes(), plan: [(u8, u8); 8]) {
        let (states, records) = history(seed, size, 8 * 6);
        let (mut stack, mut done) = (vec![images(&states[0])], 0);
        for (count, kept) in plan {
            let span = &records[done..][..1 + usize::from(count % 6)];
            let index = indexed(span);
            let entry = |page| (page, index.entry(page, index.end().position, size).unwrap().unwrap().pack());
            stack.push(index.pages(index.end()).into_iter().map(entry).collect());
            done += span.len();

            let merged = stack.split_off(usize::from(kept % 8).min(stack.len() - 1));
            let flat = flatten(&merged, stack.is_empty(), size).unwrap();
            prop_assert!(!stack.is_empty() || flat.values().all(|entry| entry.kind == Kind::Image));
            stack.push(flat.into_iter().map(|(page, entry)| (page, entry.pack())).collect());
            let blocks: Vec<_> = stack.iter().map(stored).collect();
            for (&page, image) in &states[done] {
                prop_assert_eq!(&find_in(&blocks, page, size).unwrap().unwrap().page(size).unwrap(), image);
            }
        }
    }

    #[test]
    fn a_damaged_difference_gives_the_right_page_or_an_error(seed: u64, size in sizes(), harm: [(usize, u8); 2]) {
        let (states, records) = history(seed, size, 4);
        let mut stack = vec![images(&states[0])];
        for changes in records {
            let harmed = |change: PageChange| {
                let (page, entry) = (change.page, Entry::from(change));
                let mut bytes = entry.bytes.to_vec();
                for (at, byte) in harm.into_iter().filter(|_| entry.kind == Kind::Diff) {
                    bytes[at % entry.bytes.len()] = byte;
                }
                (page, Entry { bytes: bytes.into(), ..entry })
            };
            stack.push(changes.into_iter().map(harmed).collect());
        }
        let blocks: Vec<_> = stack.iter().map(stored).collect();
        for (&page, image) in &states[4] {
            let found = find_in(&blocks, page, size).ok().and_then(|entry| entry.unwrap().page(size).ok());
            prop_assert!(found.is_none_or(|found| found == image));
        }
    }
}

#[test]
fn pages_that_trade_places_cost_a_few_bytes() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut bytes = vec![0; 3 * 4096];
    rng.fill(&mut bytes[..]);
    let old = bytes.clone();
    bytes.rotate_left(4096 + 333);
    let new: Vec<_> = bytes.chunks(4096).map(Bytes::copy_from_slice).collect();
    let pages =
        (1..).map(PageNo).zip(old.chunks(4096)).zip(&new).map(|((page, old), new)| (page, Some(old), new));
    let lengths: Vec<_> =
        PageChange::between(pages).into_iter().map(|it| Entry::from(it).bytes.len()).collect();
    assert!(lengths.len() == 3 && lengths.iter().all(|&length| length <= 12), "{lengths:?}");
}

#[test]
fn a_block_of_the_first_version_lies_under_a_new_one() {
    let size = PageSize::try_from(512).unwrap();
    let mut pages = [vec![1; 512], vec![1; 512], vec![1; 512]];
    pages[1][300..303].copy_from_slice(b"old");
    pages[2][..3].copy_from_slice(b"old");
    let [first, second, third] = pages.map(Bytes::from);
    let slot = [7, 7, checksum(&second)].map(u32::to_le_bytes);
    let old = [b"TWb1", &1u32.to_le_bytes(), slot.as_flattened(), &[2, 44, 1, 2, 0], b"old"].concat();
    let change = PageChange::between([(PageNo(7), Some(&second[..]), &third)]).remove(0);
    let stack = [
        stored(&[(PageNo(7), Entry::image(first))].into()),
        Block::decode(old.into()).unwrap().into(),
        stored(&[(PageNo(7), change.into())].into()),
    ];
    let read = |depth| find_in(&stack[..depth], PageNo(7), size).unwrap().unwrap().page(size).unwrap();
    assert_eq!([read(2), read(3)], [second, third]);
}

#[test]
fn packed_records_take_less_memory() {
    let image = Bytes::from(b"a row of text ".repeat(300)).slice(..4096);
    let changes = PageChange::between((1..=10).map(|page| (PageNo(2 * page + 1), None, &image)));
    let records = indexed(&vec![changes; 3]);
    assert!(records.memory_bytes() < 11 * 4096 && records.memory_bytes() + records.saved_bytes() > 30 * 4096);
}

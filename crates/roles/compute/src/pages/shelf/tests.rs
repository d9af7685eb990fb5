use std::pin::pin;
use std::time::Instant;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidewell_core::DatabaseId;

use super::*;
use crate::claim::Key;
use crate::pages::Cache;
use crate::pages::resident::Resident;
use crate::pages::versions::{Found, Snapshot, Versions};

const PAGE_BYTES: usize = 4096;

fn shelve(versions: &mut Versions) -> Arc<Mutex<Shelf>> {
    let mut shelf = Shelf::new(PageSize::DEFAULT, versions.resident().budget().clone());
    shelf.bytes_max = 1 << 30;
    let shelf = Arc::new(Mutex::new(shelf));
    versions.resident().set_shelf(shelf.clone());
    shelf
}

/// Plays random steps against a full copy of every state. Fills, writes and reads of the file all complete late.
#[test]
fn a_recalled_page_is_the_version_that_was_asked_for() {
    const PAGES: u32 = 24;
    let mut recalled = 0;
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let budget = Budget::new(if seed % 2 == 0 { 48 << 10 } else { 1 << 20 });
        let at = |position: usize| Snapshot { position: Position(position as u64), page_count: PAGES };
        let mut versions = Versions::new(at(0), Resident::new(budget.clone()));
        let shelf = shelve(&mut versions);
        let noise = |_| Bytes::from_iter((0..PAGE_BYTES).map(|_| random.random()));
        let mut states = vec![Vec::from_iter((0..=PAGES).map(noise))];
        let (mut file, mut writing) = (BTreeMap::<u64, Bytes>::new(), Vec::new());
        let (mut fills, mut reads) = (Vec::new(), Vec::new());
        for _ in 0..1000 {
            let (page, tip) = (PageNo(random.random_range(1..=PAGES)), versions.tip().position);
            let image_at = |page: PageNo, at: Position| states[at.0 as usize][page.0 as usize].clone();
            match (random.random_range(0..12), versions.find(page, tip)) {
                (0..4, Found::Image(old)) => {
                    assert_eq!(old, image_at(page, tip), "seed {seed}");
                    // As a new entry shifts the offsets of those after it.
                    let (mut new, start) = (old.to_vec(), random.random_range(0..200));
                    new.copy_within(start..start + 60, start + 2);
                    new[random.random_range(0..PAGE_BYTES)] ^= 1;
                    let mut state = states.last().unwrap().clone();
                    state[page.0 as usize] = new.into();
                    versions.push(at(states.len()), [(page, Some(state[page.0 as usize].clone()))]);
                    states.push(state);
                }
                (0..4, Found::At(named)) => match versions.recall(&[(page, named)]) {
                    Some((_, recipes)) => {
                        reads.extend(recipes.into_iter().map(|recipe| (recipe, named, tip)))
                    }
                    None => {
                        versions.resident().expect(&[page]);
                        fills.push((page, named, tip));
                    }
                },
                (4 | 5, _) => versions.commit(tip),
                (6, _) => versions.sweep(Instant::now()),
                (7, _) => {
                    let (mut shelf, has_succeeded) = (shelf.lock(), random.random_range(0..20) > 0);
                    let written = writing.iter().filter(|_| has_succeeded).cloned();
                    file.extend(written.map(|(slot, image)| (shelf.offset(slot), image)));
                    shelf.written(&writing, has_succeeded);
                    writing = shelf.to_write(8 * PAGE_BYTES);
                }
                (8 | 9, _) if !fills.is_empty() => {
                    let (page, named, asked) = fills.swap_remove(random.random_range(0..fills.len()));
                    assert_eq!(image_at(page, named), image_at(page, asked), "seed {seed}");
                    versions.filled((page, named), asked, &image_at(page, named));
                    versions.resident().stop_expecting(&[page]);
                }
                (10 | 11, _) if !reads.is_empty() => {
                    let (recipe, named, asked) = reads.swap_remove(random.random_range(0..reads.len()));
                    let base = recipe.unwritten.as_ref().unwrap_or_else(|| &file[&recipe.offset]);
                    let Some(image) = recipe.make(base) else {
                        assert!(!shelf.lock().reject(&recipe), "seed {seed}: the disk is sound");
                        continue;
                    };
                    assert_eq!(image, image_at(recipe.page, asked), "seed {seed}");
                    versions.recalled((recipe.page, named), asked, &image, random.random());
                    recalled += usize::from(!recipe.differences.is_empty());
                }
                _ => {}
            }
        }
        drop((versions, shelf));
        assert_eq!(budget.used_bytes(), 0);
    }
    assert!(recalled > 200, "only {recalled} pages were made from differences");
}

/// A writer would miss each such page in the end, and wait for the store.
#[test]
fn the_clock_loses_no_page_that_the_disk_could_take() {
    const PAGES: u32 = 8192;
    let (cache, key) = (Cache::new(8 << 20), Key { database: DatabaseId(1), replica: false });
    let start = Snapshot { position: Position(0), page_count: PAGES };
    let (versions, image) =
        (cache.attach(key, serde_json::from_str("0").unwrap(), start), Bytes::from(vec![0; PAGE_BYTES]));
    let shelf = shelve(&mut versions.lock());
    cache.note_shelf(key);
    let mut clock = pin!(cache.run_clock());
    for page in (1..=PAGES).map(PageNo) {
        versions.lock().fetched(page, Position(0), Position(0), &image);
        futures::FutureExt::now_or_never(&mut clock);
        let mut shelf = shelf.lock();
        let batch = shelf.to_write(2 * PAGE_BYTES);
        shelf.written(&batch, true);
    }
    let mut versions = versions.lock();
    let is_lost = |&page: &PageNo| versions.peek(page).is_none() && !versions.resident().is_shelved(page);
    assert_eq!((1..=PAGES).map(PageNo).filter(is_lost).count(), 0);
}

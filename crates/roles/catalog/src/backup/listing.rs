//! A rebuild's one pass over every database's keys, which shows it where to look closer.
//!
//! An id begins with random digits, so the keys fall into even ranges, which are listed at once. What is kept of them is
//! 32 bytes for each database, however many objects it has.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use tidewell_catalog_state::{Table, read};
use tidewell_core::{DatabaseId, Generation, PinId};
use tidewell_layer_format::{ROOT, uploaded_under, written_by};
use tidewell_store_client::Client;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::retry::{RETRY_PAUSE, insist};

/// As many as one request gives.
const PAGE_KEYS: usize = 1000;

/// What a listing shows of one database.
#[derive(Default)]
pub struct Objects {
    /// The highest that wrote any.
    pub generation: Generation,
    /// The row's head is among them.
    pub has_head: bool,
    /// Some are from before its creation, so it didn't begin empty.
    pub has_first_generation: bool,
    /// The pins of large transactions' uploads.
    pub uploads: BTreeSet<PinId>,
    /// Those whose manifest is among them.
    pub manifests: BTreeSet<PinId>,
}

#[derive(Clone, Copy)]
struct Summary {
    id: DatabaseId,
    generation: Generation,
    has_head: bool,
    has_first_generation: bool,
}

impl Summary {
    /// Takes in another, if that is of the same database.
    fn absorbs(&mut self, other: Self) -> bool {
        if self.id == other.id {
            self.generation = self.generation.max(other.generation);
            self.has_head |= other.has_head;
            self.has_first_generation |= other.has_first_generation;
        }
        self.id == other.id
    }
}

#[derive(Default)]
pub struct Listing {
    /// In order, and one for each database, once all keys are in.
    summaries: Vec<Summary>,
    /// Whether each upload has its manifest.
    uploads: BTreeMap<(DatabaseId, PinId), bool>,
}

/// Up to `limit` of the databases' keys.
pub async fn first_keys(store: &Client, limit: usize) -> Vec<String> {
    insist("list the store", || store.listing(ROOT, None).take(limit).try_collect()).await
}

/// Sends each key under a prefix once.
async fn list_range(store: Client, prefix: String, pages: mpsc::Sender<Vec<String>>) {
    let mut after = None;
    'resumed: loop {
        let mut listing = store.listing(&prefix, after.clone()).try_ready_chunks(PAGE_KEYS);
        while let Some(listed) = listing.next().await {
            let (keys, error) = listed.map_or_else(|cut| (cut.0, Some(cut.1)), |keys| (keys, None));
            after = keys.last().cloned().or(after);
            pages.send(keys).await.ok();
            if let Some(error) = error {
                tracing::warn!(%error, "can't list the store");
                sleep(RETRY_PAUSE).await;
                continue 'resumed;
            }
        }
        return;
    }
}

impl Listing {
    pub async fn take(store: &Client, table: &impl Table) -> Self {
        let (mut listing, first) = (Self::default(), first_keys(store, PAGE_KEYS).await);
        listing.add(table, &first);
        if first.len() == PAGE_KEYS {
            let (sender, mut pages) = mpsc::channel(1);
            let range =
                move |byte: u8| list_range(store.clone(), format!("{ROOT}{byte:02x}"), sender.clone());
            let ranges = JoinSet::from_iter((0..=u8::MAX).map(range));
            while let Some(keys) = pages.recv().await {
                listing.add(table, &keys);
            }
            ranges.join_all().await;
        }
        listing.summaries.sort_unstable_by_key(|summary| summary.id);
        listing.summaries.dedup_by(|later, kept| kept.absorbs(*later));
        listing
    }

    fn add(&mut self, table: &impl Table, keys: &[String]) {
        let mut head = None::<(DatabaseId, Option<String>)>;
        for key in keys {
            let summary = if let Some((id, pin)) = uploaded_under(key) {
                *self.uploads.entry((id, pin)).or_default() |= key.ends_with("/manifest");
                Summary { id, generation: Generation(0), has_head: false, has_first_generation: false }
            } else if let Some((id, generation)) = written_by(key) {
                head.take_if(|(last, _)| *last != id);
                let recorded = || Some(read::row(table, id)?.head?.object.key);
                let has_head = head.get_or_insert_with(|| (id, recorded())).1.as_ref() == Some(key);
                Summary { id, generation, has_head, has_first_generation: generation == Generation(0) }
            } else {
                continue;
            };
            if !self.summaries.last_mut().is_some_and(|last| last.absorbs(summary)) {
                self.summaries.push(summary);
            }
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = DatabaseId> {
        self.summaries.iter().map(|summary| summary.id)
    }

    pub fn of(&self, id: DatabaseId) -> Option<Objects> {
        let at = self.summaries.binary_search_by_key(&id, |summary| summary.id).ok()?;
        let Summary { generation, has_head, has_first_generation, .. } = self.summaries[at];
        let own = self.uploads.range((id, PinId(0))..=(id, PinId(u128::MAX)));
        let uploads = own.clone().map(|((_, pin), _)| *pin).collect();
        let manifests = own.filter_map(|((_, pin), has_manifest)| has_manifest.then_some(*pin)).collect();
        Some(Objects { generation, has_head, has_first_generation, uploads, manifests })
    }
}

#[tokio::test]
async fn ranges_show_every_database_once() {
    use tidewell_layer_format::{ObjectId, upload_prefix};

    let store = Client::in_memory();
    let ids = Vec::from_iter(
        (0..=255).flat_map(|byte| [byte << 120, byte << 120 | u128::MAX >> 8].map(DatabaseId)),
    );
    for &id in &ids {
        let objects = [0, 7].map(|generation| ObjectId::new(Generation(generation)).key(id));
        let uploads = [(1, "manifest"), (2, "pack")].map(|(pin, name)| upload_prefix(id, PinId(pin)) + name);
        for key in objects.iter().chain(&uploads) {
            store.put(key, Vec::new()).await.unwrap();
        }
    }
    let listing = Listing::take(&store, &tidewell_catalog_state::MemoryTable::new()).await;
    assert_eq!(Vec::from_iter(listing.ids()), ids);
    for found in ids.iter().map(|id| listing.of(*id).unwrap()) {
        assert_eq!(
            (found.generation, found.has_first_generation, found.has_head),
            (Generation(7), true, false)
        );
        assert_eq!((found.uploads, found.manifests), ([1, 2].map(PinId).into(), [PinId(1)].into()));
    }
}

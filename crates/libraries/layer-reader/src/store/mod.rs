//! The object store as the read path uses it: behind one scheduler, one budget of memory and two caches.
//!
//! A [`Store`] is a handle on those, and says for whom and how urgently its reads are made.

pub(crate) mod bundles;
pub(crate) mod group_room;
pub(crate) mod maps;
mod marks;
pub(crate) mod pieces;
mod recent;
pub(crate) mod reliance;
pub(crate) mod remnants;
mod saved_pages;
mod tiered;
pub(crate) mod transfers;
pub(crate) mod warm;

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_core::activity::StoreRead;
use tidewell_core::{DatabaseId, ReadClass, TeamId};
use tidewell_executor::{Executor, Place};
use tidewell_layer_format::{Error, ObjectName, Result, database_of};
use tidewell_store_client::{self as client, Client, Counters, Urgency};
use tokio::sync::Semaphore;

use crate::budget::Budget;
use crate::scheduler::{Request, Scheduler, Ticket};
use crate::store::group_room::GroupRoom;
use crate::store::recent::{Read, RecentReads};
use crate::store::reliance::{Reliance, Words};
use crate::store::transfers::Transfers;
use crate::store::warm::WarmUps;
use crate::usage::Totals;
use crate::{Cache, Load, Object, Share, Tier};

/// Uploads, listings and deletions that nobody waits for.
const BACKGROUND_CALLS: usize = 256;
/// For one checkpoint or bulk load.
const PACKS_IN_FLIGHT_MAX: usize = 14;

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Whether reads that someone waits for may be hedged.
    pub hedge: bool,
    /// For the cache, transfers, checkpoints and every [`Store::share`] together.
    pub memory_bytes: u64,
    /// The most of that which the cache takes.
    pub cache_bytes: u64,
    /// The most of it that large checkpoints take. All that they leave to their successors takes half as much again.
    pub work_bytes: u64,
    /// How many chunks and snapshots of history make a volume of a ledger.
    pub volume_entries: usize,
    /// A manifest that would be longer is stored in parts.
    pub manifest_bytes_max: usize,
    /// The most of a database's groups that a wake fetches on speculation.
    pub warm_bytes: u64,
}

impl StoreOptions {
    pub const WARM_MB: u64 = 128;
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            hedge: true,
            memory_bytes: 768 << 20,
            cache_bytes: 64 << 20,
            work_bytes: 512 << 20,
            volume_entries: 128,
            manifest_bytes_max: 512 << 10,
            warm_bytes: Self::WARM_MB << 20,
        }
    }
}

#[derive(Clone)]
pub struct Store {
    shared: Arc<Shared>,
    caches: Arc<Caches>,
    tier: Option<Arc<Tier>>,
    tenant: TeamId,
    class: ReadClass,
    hedges: bool,
    /// Its transfers count as the store's word on their objects.
    is_heard: bool,
    /// Whether the tier gets what it fetches.
    keeps: bool,
    reads_whole_groups: bool,
    reads_in_bulk: bool,
    writes: Writes,
    reliance: Option<Arc<Reliance>>,
    group_room: Option<Arc<GroupRoom>>,
    pub packs_in_flight: usize,
}

/// What becomes of a handle's writes.
#[derive(Clone)]
enum Writes {
    Sent,
    Noted(Written),
    /// The handle is a rehearsal's, and counts the reads that it has finished.
    Dropped(Arc<AtomicU64>),
}

/// The keys that some handles have begun to write.
#[derive(Clone, Default)]
pub struct Written(Arc<Mutex<Vec<String>>>);

impl Written {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub fn take(&self) -> Vec<String> {
        std::mem::take(&mut self.0.lock())
    }
}

struct Shared {
    client: Client,
    options: StoreOptions,
    scheduler: Arc<Scheduler>,
    budget: Arc<Budget>,
    background: Semaphore,
    work_mib: Semaphore,
    kept_bytes: Arc<Semaphore>,
    prefetched: Arc<Totals>,
    warm_ups: WarmUps,
    recent: RecentReads,
    words: Words,
    floods: OnceLock<Executor>,
}

struct Caches {
    memory: Arc<Cache>,
    transfers: Transfers,
}

impl Caches {
    fn new(memory: Arc<Cache>) -> Arc<Self> {
        Arc::new(Self { memory, transfers: Transfers::default() })
    }
}

impl Store {
    pub fn in_memory() -> Self {
        Self::new(Client::in_memory(), StoreOptions::default())
    }

    pub fn new(client: impl Into<Client>, options: StoreOptions) -> Self {
        let cache = Arc::new(Cache::new(options.cache_bytes));
        let budget = Budget::new(options.memory_bytes, cache.clone());
        let (client, hedges) = (client.into(), options.hedge);
        let shared = Shared {
            client: client.clone(),
            scheduler: Scheduler::new(&budget, move || client.line_of_reads()),
            warm_ups: WarmUps::new(budget.share()),
            budget,
            background: Semaphore::new(BACKGROUND_CALLS),
            work_mib: Semaphore::new((options.work_bytes >> 20) as usize),
            kept_bytes: Semaphore::new(options.work_bytes as usize / 2).into(),
            prefetched: Arc::default(),
            recent: RecentReads::default(),
            words: Words::new(),
            floods: OnceLock::new(),
            options,
        };
        Self {
            shared: Arc::new(shared),
            caches: Caches::new(cache),
            tier: None,
            tenant: TeamId::NONE,
            class: ReadClass::Demand,
            hedges,
            is_heard: true,
            keeps: true,
            reads_whole_groups: false,
            reads_in_bulk: false,
            writes: Writes::Sent,
            reliance: None,
            group_room: None,
            packs_in_flight: PACKS_IN_FLIGHT_MAX,
        }
    }

    /// Has the work of a team that [floods](Self::is_flooding) the store run there, where teams take turns. Tokio's threads
    /// serve tasks as they come, so every step of another team's read would wait behind it.
    pub fn run_floods_on(&self, threads: Executor) {
        assert!(self.shared.floods.set(threads).is_ok(), "a store has one place for floods");
    }

    /// Whether far more of this team's reads are waiting than can be under way.
    pub fn is_flooding(&self, tenant: TeamId) -> bool {
        self.shared.scheduler.is_flooded_by(tenant)
    }

    /// Starts a task for this handle's reads. Writers wait behind a lock's holder, so its reads are no part of a flood.
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let is_flood = |_: &_| self.class != ReadClass::LockHolder && self.is_flooding(self.tenant);
        match self.shared.floods.get().filter(is_flood) {
            Some(threads) => threads.spawn_in(Place { group: Some(self.tenant), ..Place::default() }, task),
            None => drop(tokio::spawn(task)),
        }
    }

    pub fn prefetched(&self) -> &Arc<Totals> {
        &self.shared.prefetched
    }

    #[must_use]
    pub fn for_tenant(&self, tenant: TeamId) -> Self {
        Self { tenant, ..self.clone() }
    }

    #[must_use]
    pub fn in_class(&self, class: ReadClass) -> Self {
        Self { class, ..self.clone() }
    }

    pub(crate) fn unhedged(&self) -> Self {
        Self { hedges: false, ..self.clone() }
    }

    /// The same store, for reads that would only clutter the tier.
    pub(crate) fn keeping_nothing(&self) -> Self {
        Self { keeps: false, ..self.clone() }
    }

    /// The same store, for a reader that will go on to the rest of each page's group.
    #[must_use]
    pub fn reading_whole_groups(&self) -> Self {
        Self { reads_whole_groups: true, ..self.clone() }
    }

    pub(crate) fn reads_whole_groups(&self) -> bool {
        self.reads_whole_groups
    }

    /// The same store, for a reader that will want many leaves of each group, and would pay a request for each.
    #[must_use]
    pub fn reading_in_bulk(&self) -> Self {
        Self { reads_in_bulk: true, ..self.clone() }
    }

    pub(crate) fn reads_in_bulk(&self) -> bool {
        self.reads_in_bulk
    }

    /// The same store, whose reads of pages wait for room for their blocks.
    #[must_use]
    pub fn holding_groups_in(&self, room: Arc<GroupRoom>) -> Self {
        Self { group_room: Some(room), ..self.clone() }
    }

    pub(crate) fn group_room(&self) -> Option<&GroupRoom> {
        self.group_room.as_deref()
    }

    pub(crate) fn hedges(&self) -> bool {
        self.hedges
    }

    /// The same store and cache, for work that nobody is waiting for.
    #[must_use]
    pub fn background(&self) -> Self {
        self.in_class(ReadClass::Background)
    }

    /// The same store without its tier, and with an empty cache that lasts only as long as the result and its clones.
    #[must_use]
    pub fn with_own_cache(&self) -> Self {
        self.with_own_cache_of(self.shared.options.cache_bytes)
    }

    #[must_use]
    pub fn with_own_cache_of(&self, bytes: u64) -> Self {
        Self { caches: Caches::new(Cache::new(bytes).into()), ..self.past_tier() }
    }

    /// The same store with an empty cache of its own, for copying ahead. A later commit asks the store about its objects afresh.
    #[must_use]
    pub fn for_copying(&self, cache_bytes: u64) -> Self {
        Self { tier: self.tier.clone(), is_heard: false, ..self.background().with_own_cache_of(cache_bytes) }
    }

    /// The same store, for an attempt whose objects must be found again if it fails.
    #[must_use]
    pub fn noting_writes(&self, written: &Written) -> Self {
        Self { writes: Writes::Noted(written.clone()), ..self.clone() }
    }

    /// The same store, for a rehearsal: its whole objects go nowhere, and it counts each read that it finishes.
    #[must_use]
    pub fn rehearsing(&self, reads: Arc<AtomicU64>) -> Self {
        Self { writes: Writes::Dropped(reads), ..self.past_tier() }
    }

    pub fn is_rehearsing(&self) -> bool {
        matches!(self.writes, Writes::Dropped(_))
    }

    /// The same store, which notes the objects that hold the pages read through it.
    #[must_use]
    pub fn relying(&self, reliance: &Arc<Reliance>) -> Self {
        Self { reliance: Some(reliance.clone()), ..self.clone() }
    }

    /// No commit builds on what a checkpoint or a survey reads. A compute's fill is in their class, and is told from them by
    /// asking for whole groups.
    pub(crate) fn reliance(&self) -> Option<&Reliance> {
        self.reliance.as_deref().filter(|_| self.class != ReadClass::Background || self.reads_whole_groups)
    }

    pub(crate) fn words(&self) -> &Words {
        &self.shared.words
    }

    pub(crate) fn note_read(&self) {
        if let Writes::Dropped(reads) = &self.writes {
            reads.fetch_add(1, Relaxed);
        }
    }

    pub fn note_write(&self, key: &str) {
        if let Writes::Noted(written) = &self.writes {
            written.0.lock().push(key.into());
        }
    }

    pub fn with_packs_in_flight(self, packs: usize) -> Self {
        Self { packs_in_flight: packs.clamp(1, PACKS_IN_FLIGHT_MAX), ..self }
    }

    #[must_use]
    pub fn with_tier(self, tier: Arc<Tier>) -> Self {
        Self { tier: Some(tier), ..self }
    }

    /// The same store, for reads that must show what the store itself has.
    #[must_use]
    pub fn past_tier(&self) -> Self {
        Self { tier: None, ..self.clone() }
    }

    /// A part of the budget for memory that the caller holds. The cache makes way for it.
    pub fn share(&self) -> Share {
        self.shared.budget.share()
    }

    pub fn load_now(&self) -> Load {
        self.shared.scheduler.load()
    }

    /// How many bytes of [`ReadClass::Speculative`] reads would start now.
    pub fn spare_bytes(&self) -> u64 {
        if self.client().is_strained() { 0 } else { self.shared.scheduler.spare_bytes() }
    }

    /// Whether the link to the store has been measured, and is so narrow that bytes are worth saving at the price of rounds.
    /// That is under about 380 MB/s, or more behind a backlog. A link that hasn't been full in the last minute is not.
    pub fn is_narrow(&self) -> bool {
        self.shared.scheduler.is_narrow()
    }

    /// How many more wakes would get their pages in good time: in all, and for each of these tenants.
    pub fn room_for_wakes(&self, tenants: impl Iterator<Item = TeamId>) -> (u64, Vec<u64>) {
        // Only snapshots that slow reads still hold take the cache past its size, and each wake would add one.
        if self.cache().bytes() > self.cache().capacity() / 8 * 9 {
            return (0, tenants.map(|_| 0).collect());
        }
        self.shared.scheduler.room_for_wakes(tenants)
    }

    pub fn tier(&self) -> Option<&Tier> {
        self.tier.as_deref()
    }

    pub fn volume_entries(&self) -> usize {
        self.shared.options.volume_entries
    }

    pub fn manifest_bytes_max(&self) -> usize {
        self.shared.options.manifest_bytes_max
    }

    /// Whether a prefetch for this handle's statement would start now.
    pub(crate) fn has_room_ahead(&self, bytes: u64) -> bool {
        self.class.serves_a_statement() && self.shared.scheduler.has_room_ahead(bytes)
    }

    /// Whether a few rounds of small reads are a better way to a page than one read of its group, which has so many bytes.
    pub(crate) fn is_crowded(&self, database: DatabaseId, bytes: u64) -> bool {
        self.shared.scheduler.is_crowded(Request { tenant: self.tenant, class: self.class, database, bytes })
    }

    pub fn work_bytes(&self) -> u64 {
        self.shared.options.work_bytes
    }

    pub fn warm_bytes(&self) -> u64 {
        self.shared.options.warm_bytes
    }

    pub(crate) fn warm_ups(&self) -> &WarmUps {
        &self.shared.warm_ups
    }

    pub fn class(&self) -> ReadClass {
        self.class
    }

    pub fn counters(&self) -> &Counters {
        self.client().counters()
    }

    pub fn client(&self) -> &Client {
        &self.shared.client
    }

    pub fn cached_bytes(&self) -> u64 {
        self.cache().bytes()
    }

    /// Drops all that is cached of a database.
    pub fn evict(&self, database: DatabaseId) {
        self.evict_unless_used(database);
        self.forget_words(database);
        self.tier().inspect(|tier| tier.purge(database));
    }

    /// Its next commit waits for the store to confirm what it builds on.
    pub fn forget_words(&self, database: DatabaseId) {
        self.words().forget(database);
    }

    /// The same, but the tier keeps the ranges that residents use.
    pub fn evict_unless_used(&self, database: DatabaseId) {
        self.transfers().disown(database);
        self.end_warm_up(database);
        self.cache().evict(database);
        self.tier().inspect(|tier| tier.purge_unless_used(database));
    }

    pub fn cache(&self) -> &Cache {
        &self.caches.memory
    }

    pub fn transfers(&self) -> &Transfers {
        &self.caches.transfers
    }

    /// Waits for a share of the memory for large checkpoints.
    pub async fn reserve_work(&self, bytes: u64) -> impl Sized {
        let mib = bytes.min(self.shared.options.work_bytes) >> 20;
        let turn = self.shared.work_mib.acquire_many(mib as u32).await;
        let mut share = self.share();
        share.set(mib << 20);
        (turn, share)
    }

    /// Takes memory for what a checkpoint leaves to the next, if there is enough.
    pub fn reserve_kept(&self, bytes: usize) -> Option<Box<dyn Send>> {
        let permit = self.shared.kept_bytes.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()?;
        let mut share = self.share();
        share.set(bytes as u64);
        Some(Box::new((permit, share)))
    }

    /// Makes a call about `key` that the scheduler has no say in.
    pub async fn call<T>(&self, key: &str, call: impl Future<Output = client::Result<T>>) -> Result<T> {
        let _turn = match self.class {
            ReadClass::Background | ReadClass::Speculative => Some(self.shared.background.acquire().await),
            _ => None,
        };
        call.await.map_err(about(key))
    }

    /// Reads an object of unknown length, outside the scheduler.
    pub async fn get(&self, key: &str) -> Result<Bytes> {
        self.call(key, self.client().get(key, Urgency::Background)).await
    }

    /// Reads exactly this range, from the tier or else from the store.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        self.kept_or((key, range.clone()), self.fetch_range(key, range), Ok).await
    }

    pub(crate) async fn fetch_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        let mut ticket = self.join(self.class, database_of(key).unwrap_or(DatabaseId(0)), &range);
        ticket.called().await;
        self.read_with(ticket, self.class, key, range).await.inspect(|_| self.note_read())
    }

    pub fn join(&self, class: ReadClass, database: DatabaseId, range: &Range<u64>) -> Ticket {
        let bytes = range.end - range.start;
        self.shared.scheduler.join(Request { tenant: self.tenant, class, database, bytes })
    }

    /// The ticket must have been called.
    pub async fn read_with(
        &self,
        ticket: Ticket,
        class: ReadClass,
        key: &str,
        range: Range<u64>,
    ) -> Result<Bytes> {
        let client = self.client();
        let urgency = match class {
            ReadClass::Background => Urgency::Background,
            _ if !self.hedges => Urgency::Background,
            _ if let Some(hedging) = ticket.hedging() => hedging,
            ReadClass::Speculative => Urgency::Expected,
            _ => Urgency::Background,
        };
        let (request, joined, sent) = (Request { class, ..ticket.request }, ticket.joined, Instant::now());
        let mut succeeded = scopeguard::guard(false, |succeeded| {
            self.shared.recent.note(Read { request, joined, sent, ended: Instant::now(), succeeded });
        });
        let answer = match client.get_range(key, range.clone(), urgency).await {
            Ok(answer) => answer,
            Err(error) => {
                // A remnant's read needs a ticket of its own.
                drop((ticket, succeeded));
                return self.remnants_or(key, range, about(key)(error)).await;
            }
        };
        *succeeded = true;
        ticket.finish(answer.body_time, client.lateness());
        Object::at(key).inspect(|&object| self.hear_length(object, answer.object_length));
        self.hear_of_transfer(key, sent);
        if self.keeps {
            self.keep_fetched(key, range.start, &answer.bytes, joined, class);
        }
        Ok(answer.bytes)
    }

    /// A database has made these reads in the last `span`. Their times are counted from its start.
    pub fn recent_reads(&self, database: DatabaseId, span: Duration) -> Vec<StoreRead> {
        self.shared.recent.of(database, span)
    }

    pub async fn length(&self, key: &str) -> Result<u64> {
        self.call(key, self.client().head(key)).await
    }

    pub async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        self.put_pieces(key, vec![bytes]).await
    }

    pub async fn put_pieces(&self, key: &str, pieces: Vec<Bytes>) -> Result<()> {
        if self.is_rehearsing() {
            return Ok(());
        }
        self.note_write(key);
        self.upload((key, 0), pieces, |pieces| self.client().put(key, pieces)).await
    }

    pub async fn copy(&self, from: &str, to: &str) -> Result<()> {
        self.call(from, self.client().copy(from, to)).await
    }

    /// The keys under a prefix that ends at a `/`, in order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>> {
        self.call(prefix, self.client().list(prefix)).await
    }

    /// Deletes objects, whether or not they still exist.
    pub async fn delete(&self, keys: Vec<String>) -> Result<()> {
        let Some(first) = keys.first() else { return Ok(()) };
        for key in &keys {
            self.forget(key);
            Object::at(key).inspect(|object| self.forget(&object.id.outline().key(object.owner)));
        }
        self.call(first, self.client().delete(&keys)).await
    }
}

fn about(key: &str) -> impl Fn(client::Error) -> Error {
    move |error| match error {
        client::Error::Missing => Error::Missing(ObjectName::of(key)),
        client::Error::CutShort => Error::cut_short(key),
        // Not damage, which a rebuild or a checkpoint would go round.
        client::Error::Archived => Error::Unavailable(format!(
            "{} is archived, and an operator must restore it",
            ObjectName::of(key)
        )),
        client::Error::Throttled => Error::Unavailable("it is limiting requests".into()),
        client::Error::Unavailable => Error::Unavailable("its requests are failing".into()),
    }
}

#[cfg(test)]
mod tests {
    use tidewell_core::{Generation, PageSize};
    use tidewell_layer_format::{Manifest, ObjectId};

    use super::*;
    use crate::{Key, Snapshot};

    #[tokio::test]
    async fn only_a_floods_own_transfers_leave_the_runtimes_threads() {
        let (store, threads) = (Store::in_memory(), Executor::start_giving_way(1).unwrap());
        store.run_floods_on(threads.clone());
        let [noisy, quiet] = ["noisy", "quiet"].map(|name| store.for_tenant(TeamId::of(name)));
        let runs_apart = async |store: Store| {
            let key = Key { database: DatabaseId(1), object: ObjectId::new(Generation(0)), offset: 0 };
            let ((sender, place), threads) = (tokio::sync::oneshot::channel(), threads.clone());
            let read = async move {
                sender.send(threads.is_current()).unwrap();
                Err::<Snapshot, _>(Error::stopping())
            };
            assert!(store.load(key, |_| read).await.is_err());
            place.await.unwrap()
        };
        let flood =
            Vec::from_iter((0..1000).map(|_| noisy.join(ReadClass::Prefetch, DatabaseId(2), &(0..1 << 20))));
        assert!(runs_apart(noisy.clone()).await);
        assert!(!runs_apart(noisy.in_class(ReadClass::LockHolder)).await);
        assert!(!runs_apart(quiet).await);
        drop(flood);
        assert!(!runs_apart(noisy).await);
    }

    #[tokio::test]
    async fn there_is_no_room_for_wakes_while_reads_hold_more_snapshots_than_the_cache_may() {
        let options = StoreOptions { cache_bytes: 1 << 20, ..StoreOptions::default() };
        let store = Store::new(Client::in_memory(), options);
        let wake = |id| {
            let snapshot = Arc::new(Snapshot::from(Manifest::empty(PageSize::DEFAULT)));
            let key = Key { database: DatabaseId(id), object: ObjectId::new(Generation(0)), offset: 0 };
            store.cache().insert(key, snapshot.clone());
            snapshot
        };
        let room = || store.room_for_wakes([TeamId::NONE].into_iter());
        let held: Vec<_> = (0..200).map(wake).collect();
        assert_eq!(room(), (0, vec![0]));
        drop(held);
        drop(wake(200));
        assert!(room().0 > 0);
    }
}

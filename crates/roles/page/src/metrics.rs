//! The page server's metrics.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tidewell_layer_reader::usage::Predictor;
use tidewell_layer_reader::{Store, Tier};
use tidewell_node::metrics::{self, Counter, Family, Gauge, Histogram, RecentTimes};

use crate::memory::Memory;

const LOADS_REMEMBERED: usize = 256;
const RECENT: Duration = Duration::from_secs(10);

pub struct Metrics {
    pub databases: Gauge,
    pub guests: Gauge,
    pub loading: Gauge,
    pub pages: Counter,
    pub pages_under_way: Gauge,
    pub read_seconds: Histogram,
    pub records: Counter,
    pub record_bytes: Counter,
    pub upload_seconds: Histogram,
    pub upload_failures: Counter,
    pub erasure_failures: Counter,
    pub uploads_waiting: Gauge,
    pub failing_databases: Gauge,
    pub stopped_databases: Gauge,
    pub objects_deleted: Counter,
    pub objects_put_back: Counter,
    pub checked_bytes: Counter,
    pub loads: RecentTimes,
    window_bytes: Gauge,
    in_flight_bytes: Gauge,
    reads_waiting: Gauge,
    cache_bytes: Gauge,
    warm_up_bytes: Gauge,
    tier_sizes: [Gauge; 3],
    tier: [Counter; 6],
    ingest_bytes: Gauge,
    unuploaded_bytes: Gauge,
    store: [Counter; 4],
    prefetched: [Family<[(&'static str, &'static str); 1], Counter>; 3],
}

/// Counts a load of a head for as long as it lasts.
pub struct Loading<'a>(&'a Metrics, Instant);

impl Metrics {
    pub fn new(registry: &metrics::Metrics) -> Self {
        Self {
            databases: registry.gauge("page_databases", "Databases assigned to this server"),
            guests: registry.gauge("page_guests", "Databases whose reads it serves for a lost server"),
            loading: registry.gauge("page_loading", "Databases whose head is being fetched"),
            pages: registry.counter("page_pages", "Pages asked for"),
            pages_under_way: registry.gauge("page_pages_under_way", "Pages that are being read"),
            window_bytes: registry
                .gauge("page_store_window_bytes", "Bytes that may be on their way from the store"),
            in_flight_bytes: registry
                .gauge("page_store_in_flight_bytes", "Bytes on their way from the store"),
            reads_waiting: registry
                .gauge("page_store_reads_waiting", "Reads of the store that wait for their turn"),
            read_seconds: registry.seconds("page_read_seconds", "Time to answer a read of pages"),
            records: registry.counter("page_records", "Records applied"),
            record_bytes: registry.counter("page_record_bytes", "Bytes of records applied"),
            upload_seconds: registry
                .seconds("page_upload_seconds", "Time to upload a head and have it recorded"),
            upload_failures: registry
                .counter("page_upload_failures", "Uploads, deletions and probes that must be tried again"),
            erasure_failures: registry
                .counter("page_erasure_failures", "Tries to delete an erased database's objects that failed"),
            uploads_waiting: registry
                .gauge("page_uploads_waiting", "Uploads and deletions that wait for a turn at the store"),
            stopped_databases: registry
                .gauge("page_stopped_databases", "Databases that are stopped for a lost commit or object"),
            failing_databases: registry.gauge(
                "page_failing_databases",
                "Databases with commits to upload, whose last try failed for want of an answer",
            ),
            objects_deleted: registry
                .counter("page_objects_deleted", "Garbage and strays deleted from the store"),
            checked_bytes: registry
                .counter("page_checked_bytes", "Blocks under commits that were read again from the store"),
            objects_put_back: registry.counter(
                "page_objects_put_back",
                "Objects that the store lost, and got back from the disk tier",
            ),
            loads: RecentTimes::new(
                registry
                    .seconds("page_load_seconds", "Time from a database's assignment until it can be read"),
                LOADS_REMEMBERED,
                RECENT,
            ),
            cache_bytes: registry.gauge("page_cache_bytes", "Bytes in the cache of heads and layers"),
            warm_up_bytes: registry.gauge("page_warm_up_bytes", "Bytes that were fetched ahead of sessions"),
            tier_sizes: [
                ("page_disk_cache_bytes", "Bytes that the disk tier holds"),
                ("page_disk_cache_capacity_bytes", "Bytes that it may hold just now"),
                ("page_disk_cache_entries", "Ranges in its index"),
            ]
            .map(|(name, help)| registry.gauge(name, help)),
            tier: [
                ("page_disk_cache_hits", "Reads that the disk tier answered"),
                ("page_disk_cache_misses", "Reads of ranges that it lacked"),
                ("page_disk_cache_read_bytes", "Bytes read from it"),
                ("page_disk_cache_written_bytes", "Bytes written to its disk"),
                ("page_disk_cache_dropped_bytes", "Bytes that it had no room or time to keep"),
                (
                    "page_disk_cache_failures",
                    "Its reads that met damage or a late disk, and its failed writes",
                ),
            ]
            .map(|(name, help)| registry.counter(name, help)),
            ingest_bytes: registry
                .gauge("page_ingest_bytes", "Memory held by records that no checkpoint holds yet"),
            unuploaded_bytes: registry
                .gauge("page_unuploaded_bytes", "Bytes of applied records not yet uploaded"),
            store: [
                registry
                    .counter("page_store_requests", "Requests to the store, with retries and second copies"),
                registry.counter("page_store_errors", "Requests to the store that failed"),
                registry.counter("page_store_read_bytes", "Bytes read from the store"),
                registry.counter("page_store_written_bytes", "Bytes written to the store"),
            ],
            prefetched: [
                ("page_prefetch_asked_bytes", "Stored bytes that a predictor fetched"),
                ("page_prefetch_used_bytes", "Those that a read then needed"),
                ("page_prefetch_wasted_bytes", "Those still unread when their snapshot left the cache"),
            ]
            .map(|(name, help)| registry.register(name, help, Family::default())),
        }
    }

    /// Copies the figures that others keep.
    pub fn sample(&self, store: &Store, memory: &Memory) {
        let load = store.load_now();
        self.window_bytes.set(load.window_bytes as i64);
        self.in_flight_bytes.set(load.in_flight_bytes as i64);
        self.reads_waiting.set(load.waiting as i64);
        self.cache_bytes.set(store.cached_bytes() as i64);
        self.warm_up_bytes.set(store.warm_up_bytes() as i64);
        store.tier().inspect(|tier| self.sample_tier(tier));
        self.ingest_bytes.set(memory.held_bytes() as i64);
        self.unuploaded_bytes.set(memory.unuploaded_bytes() as i64);
        let totals = store.counters();
        let totals = [&totals.requests, &totals.errors, &totals.bytes_read, &totals.bytes_written];
        for (counter, total) in self.store.iter().zip(totals) {
            counter.inner().store(total.load(Relaxed), Relaxed);
        }
        for ((_, name), bytes) in Predictor::ALL.into_iter().zip(&**store.prefetched()) {
            for (family, total) in self.prefetched.iter().zip([&bytes.asked, &bytes.used, &bytes.wasted]) {
                family.get_or_create(&[("predictor", name)]).inner().store(total.load(Relaxed), Relaxed);
            }
        }
    }

    fn sample_tier(&self, tier: &Tier) {
        for (gauge, size) in
            self.tier_sizes.iter().zip([tier.bytes(), tier.capacity(), tier.entries() as u64])
        {
            gauge.set(size as i64);
        }
        let it = tier.counters();
        let totals =
            [&it.hits, &it.misses, &it.read_bytes, &it.written_bytes, &it.dropped_bytes, &it.failures];
        for (counter, total) in self.tier.iter().zip(totals) {
            counter.inner().store(total.load(Relaxed), Relaxed);
        }
    }

    pub fn begin_load(&self) -> Loading<'_> {
        self.loading.inc();
        Loading(self, Instant::now())
    }
}

impl Drop for Loading<'_> {
    fn drop(&mut self) {
        let Self(metrics, began) = *self;
        metrics.loading.dec();
        metrics.loads.observe(began.elapsed());
    }
}

//! Fuzz targets for the engine. Each module's `check` takes any bytes, and panics if the engine mishandles them.
//!
//! The binaries that hand them to libFuzzer need a nightly compiler (see `docs/fuzzing.md`). Everything else is here,
//! where the normal checks reach it.
#![cfg(any(test, feature = "sanitizer"))]

pub mod functions;
#[path = "../../../libraries/streams/tests/engine/heap.rs"]
mod heap;
#[allow(dead_code)]
#[path = "../../../libraries/streams/tests/engine/host.rs"]
mod host;
#[cfg(test)]
mod inflated;
pub mod pages;
mod sample;
pub mod sql;
pub mod tokens;

use std::time::Duration;

use bytes::Bytes;
use host::TestDb;
use tidewell_engine::MemoryStorage;

const MEMORY_BYTES_MAX: usize = 16 << 20;

/// Runs on a simulated clock, so that waiting for a cold page takes no time.
fn block_on<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime needs only memory").block_on(work)
}

/// A database with limits so low that short inputs reach them.
fn open(file: &Bytes) -> TestDb {
    let storage = MemoryStorage::new(sample::page_size());
    storage.load(file);
    TestDb::on(storage, |config| {
        (config.statement_time_max, config.statement_time_per_gib) =
            (Duration::from_millis(200), Duration::ZERO);
        (config.spill_from_bytes, config.spill_bytes_max) = (4 << 10, 16 << 20);
        (config.database_memory_bytes_max, config.database_bytes_max) = (MEMORY_BYTES_MAX as u64, 16 << 20);
        (config.value_bytes_max, config.response_bytes_max) = (2 << 20, 4 << 20);
    })
}

/// Makes every page take a trip to the store, which brings out the scout and read-ahead.
fn cool(db: &TestDb) {
    let mut conditions = db.conditions.lock();
    (conditions.latency, conditions.lock_is_awaited) = (Some(Duration::from_secs(1)), true);
    conditions.arrivals.clear();
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    fn check_seeds(target: &str, check: fn(&[u8])) {
        for seed in Path::new(env!("CARGO_MANIFEST_DIR")).join("seeds").join(target).read_dir().unwrap() {
            let path = seed.unwrap().path();
            println!("{}", path.display());
            check(&std::fs::read(path).unwrap());
        }
    }

    #[test]
    fn the_seeds_pass() {
        check_seeds("functions", super::functions::check);
        check_seeds("pages", super::pages::check);
        check_seeds("sql", super::sql::check);
        check_seeds("tokens", super::tokens::check);
    }
}

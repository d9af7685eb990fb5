//! What a simulated database holds, and the store that keeps it.
//!
//! A database has a few small pages, each filled from the serial number of the record that last wrote it. The
//! shipped layers code stores them, in memory. Each of its calls runs to its end within one step, and the hosts
//! put delays, and so every fault, between calls. Object keys are random, and no decision depends on them.

use std::sync::Arc;

use bytes::Bytes;
use object_store::memory::InMemory;
use rand::{RngExt, SeedableRng};
use tidewell_core::{DatabaseId, PageNo, PageSize, Position};
use tidewell_layer_reader::{Head, Store, StoreOptions, View};
use tidewell_wire::row::Row;

use crate::env::Rng;
use crate::oracle::{Oracle, Serial};

pub const PAGE_COUNT: usize = 4;

/// Who last wrote each page.
pub type Contents = [Option<Serial>; PAGE_COUNT];

pub fn page_size() -> PageSize {
    PageSize::try_from(512).expect("it is a page size")
}

/// A page whose first `noise_bytes` don't compress.
pub fn image(serial: Serial, page: PageNo, noise_bytes: usize) -> Bytes {
    let mut image = vec![0; page_size().bytes()];
    Rng::seed_from_u64(u64::from(serial) << 8 | u64::from(page.0)).fill(&mut image[..noise_bytes]);
    image.into()
}

pub fn new_store() -> Store {
    Store::new(
        Arc::new(InMemory::new()),
        StoreOptions {
            hedge: false,
            cache_bytes: 1 << 20,
            work_bytes: 64 << 20,
            volume_entries: 4,
            ..StoreOptions::default()
        },
    )
}

/// Runs a call of the layers code.
pub fn finish<T>(call: impl Future<Output = T>) -> T {
    thread_local! {
        static RUNTIME: tokio::runtime::Runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().build().expect("a runtime starts");
    }
    RUNTIME.with(|runtime| runtime.block_on(call))
}

/// Reads every page. Failing is for the caller to judge, and a wrong page never passes.
pub async fn check_view(
    oracle: &Oracle,
    database: DatabaseId,
    at: Position,
    view: View,
) -> tidewell_layer_format::Result<()> {
    assert_eq!(view.point().position, at, "a view is of another position");
    for (page, serial) in (1..).map(PageNo).zip(oracle.contents(database, at)) {
        if let Some(serial) = serial {
            assert!(
                view.read(page).await? == oracle.image(serial, page),
                "a wrong page: {page} of {database} at {at}"
            );
        }
    }
    Ok(())
}

/// The row's head must show these positions to a reader with nothing cached.
pub fn check_cold(store: &Store, oracle: &Oracle, row: &Row, positions: &[Position]) {
    let Some(head) = &row.head else { return };
    let read = finish(async {
        let head = Head::open(&store.with_own_cache(), row.id, head).await?;
        for &at in positions {
            check_view(oracle, row.id, at, head.view(at).await?).await?;
        }
        Ok::<_, tidewell_layer_format::Error>(())
    });
    read.unwrap_or_else(|error| panic!("stored history is lost: {positions:?} of {}: {error}", row.id));
}

//! The fault run: Tidewell's promises, checked from outside.
//!
//! A [`workload`] sends transactions and management calls through gateways, and keeps a [`record`] of each with
//! its answer. Meanwhile the [`nemesis`] harms the processes, links and disks of a [`lab`] cluster. Afterwards
//! [`check`] reads the record alone, and compares it with the promises and with a [`model`] of the data.
//!
//! The workload and the check need only gateway URLs, so they also serve on real machines, with faults from
//! elsewhere. Nothing here links to the code that it checks.

pub mod check;
pub mod client;
pub mod gaps;
pub mod lab;
pub mod library;
pub mod model;
pub mod nemesis;
pub mod record;
pub mod run;
pub mod scene;
pub mod workload;

use std::time::Duration;

/// How long a healed cluster may take to do anything, before that counts as no progress.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// How far a replica may be behind: in commits, in a delete, and in a revocation.
pub const REPLICA_LAG_MS: u64 = 10_000;

/// Tries `attempt` until it gives something, for up to [`PATIENCE`].
pub async fn patiently<T, F: Future<Output = Option<T>>>(mut attempt: impl FnMut() -> F) -> Option<T> {
    let poll = async {
        loop {
            match attempt().await {
                Some(result) => break result,
                None => sleep_ms(50).await,
            }
        }
    };
    tokio::time::timeout(PATIENCE, poll).await.ok()
}

pub async fn sleep_ms(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await;
}

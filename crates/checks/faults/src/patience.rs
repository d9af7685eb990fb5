//! How long the run waits for a cluster.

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

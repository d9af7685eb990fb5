//! For requests that the catalog can't go on without.

use std::fmt::Display;
use std::time::Duration;

use tokio::time::sleep;

pub(crate) const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Repeats a request until it succeeds.
pub async fn insist<T, E: Display, F: Future<Output = Result<T, E>>>(
    what: &str,
    request: impl Fn() -> F,
) -> T {
    let mut pause = Duration::from_millis(20);
    loop {
        match request().await {
            Ok(answer) => return answer,
            Err(error) if pause >= RETRY_PAUSE => tracing::warn!(%error, "can't {what}"),
            Err(_) => pause *= 2,
        }
        sleep(pause).await;
    }
}

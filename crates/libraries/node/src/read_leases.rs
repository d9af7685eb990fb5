//! Waiting for a compute that may be cut off, and still answer reads on its [lease](READ_LEASE).

use std::time::Duration;

use tidewell_wire::names::READ_LEASE;
use tokio::time::{sleep, timeout};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Repeats a call until it is answered. Gives `None` once a lease that has this much `left` has run out.
pub async fn ask_or_outwait<T, E, F: Future<Output = Result<T, E>>>(
    left: Duration,
    call: impl Fn() -> F,
) -> Option<T> {
    let answered = async {
        loop {
            if let Ok(reply) = call().await {
                return reply;
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    // The margin is for clocks that run at different rates.
    timeout(left + READ_LEASE / 50, answered).await.ok()
}

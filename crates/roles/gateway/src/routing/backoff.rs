//! Pauses between attempts, up to a deadline.

use std::sync::Arc;
use std::time::Duration;

use tidewell_wire::fleet::Fleet;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::failure::Result;

const PAUSE_MIN: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_millis(400);

pub struct Backoff {
    started: Instant,
    /// Pauses grow with the time since then.
    last_news: Instant,
    pub deadline: Instant,
}

impl Backoff {
    pub fn new(patience: Duration) -> Self {
        let started = Instant::now();
        Self { started, last_news: started, deadline: started + patience }
    }

    pub fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    /// Gives false if time is up. A pause is about a quarter of the wait so far, so it adds little to a short
    /// outage, and thousands of held requests don't swamp the catalog in a long one.
    pub async fn pause(&self) -> bool {
        let pause =
            (self.last_news.elapsed() / 4).clamp(PAUSE_MIN, PAUSE_MAX).mul_f64(rand::random_range(0.5..1.5));
        tokio::time::sleep(pause).await;
        Instant::now() < self.deadline
    }

    /// The same, but a change in the fleet ends the pause and makes the next ones short, since it may be what was awaited.
    pub async fn pause_for_news(&mut self, fleet: &mut watch::Receiver<Arc<Fleet>>) -> bool {
        tokio::select! {
            biased;
            Ok(()) = fleet.changed() => self.last_news = Instant::now(),
            _ = self.pause() => {}
        }
        Instant::now() < self.deadline
    }

    /// Repeats an attempt while its failure is transient.
    pub async fn retry<T, F: Future<Output = Result<T>>>(self, mut attempt: impl FnMut() -> F) -> Result<T> {
        loop {
            match attempt().await {
                Err(failure) if failure.is_transient() && self.pause().await => {}
                outcome => return outcome,
            }
        }
    }
}

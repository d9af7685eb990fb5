//! Remembers the clients that left while they waited for a write lock.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// How long a hang-up may take to show.
pub(crate) const UNSEEN_TIME_MAX: Duration = Duration::from_millis(500);
/// As long as an idle holder may keep the lock.
const REMEMBERED_TIME: Duration = Duration::from_secs(10);
const REMEMBERED_MAX: usize = 1024;

struct Departure {
    database: String,
    waited: Duration,
    at: Instant,
}

/// The latest clients to leave while their `BEGIN` waited.
#[derive(Default)]
pub struct Departures(Mutex<VecDeque<Departure>>);

impl Departures {
    pub(crate) fn note(&self, database: &str, waited: Duration) {
        // Or a `BEGIN` that hasn't waited at all would be in doubt.
        if waited > UNSEEN_TIME_MAX {
            let mut latest = self.0.lock();
            latest.push_front(Departure { database: database.to_owned(), waited, at: Instant::now() });
            latest.truncate(REMEMBERED_MAX);
        }
    }

    /// For how much longer it is in doubt whether a client that has waited so long is still there.
    pub(crate) fn doubt(&self, database: &str, waited: Duration) -> Option<Duration> {
        let latest = self.0.lock();
        let alike = latest.iter().filter(|it| it.database == database && it.at.elapsed() < REMEMBERED_TIME);
        alike.filter_map(|it| it.waited.checked_sub(waited)).filter(|left| *left < UNSEEN_TIME_MAX).max()
    }
}

//! The requests whose clients have gone.
//!
//! A client that times out asks again. If its queries ran on, each try would slow the next, until none ended in time.
//! Only a request that lasts looks here, so the others pay nothing.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A request that is pushed out before it has looked runs to its end.
const REMEMBERED: usize = 4096;

#[derive(Default)]
pub struct Abandoned(Mutex<VecDeque<u64>>);

impl Abandoned {
    pub fn note(&self, id: u64) {
        let mut ids = self.0.lock();
        ids.truncate(REMEMBERED - 1);
        ids.push_front(id);
    }

    pub fn has(&self, id: u64) -> bool {
        self.0.lock().contains(&id)
    }

    /// Returns soon after this request has been noted.
    pub async fn wait(&self, id: u64) {
        loop {
            sleep(LOOK_EVERY).await;
            if self.has(id) {
                return;
            }
        }
    }
}

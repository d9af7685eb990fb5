//! The requests whose clients have gone.
//!
//! A client that times out asks again. If its queries ran on, each try would slow the next, until none ended in time.
//! Only a request that lasts looks here, so the others pay nothing.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A request that is pushed out before it has looked runs to its end.
const REMEMBERED: usize = 16_384;

#[derive(Default)]
pub struct Abandoned(Mutex<(VecDeque<u64>, FxHashSet<u64>)>);

impl Abandoned {
    pub fn note(&self, id: u64) {
        let (order, ids) = &mut *self.0.lock();
        if order.len() == REMEMBERED {
            order.pop_back().inspect(|oldest| _ = ids.remove(oldest));
        }
        order.push_front(id);
        ids.insert(id);
    }

    pub fn has(&self, id: u64) -> bool {
        self.0.lock().1.contains(&id)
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

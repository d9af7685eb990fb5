//! Gathers work that can wait, so that it shares its packets, its wake-ups and its entry in the catalog's log.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

pub struct Batcher<T> {
    /// What has gathered, and when the least patient of it must go.
    waiting: Mutex<(Vec<T>, Option<Instant>)>,
    full_at: usize,
    sooner: Notify,
}

impl<T> Batcher<T> {
    /// A batch goes at once when it has `full_at` items, and never has more.
    pub fn new(full_at: usize) -> Self {
        Self { waiting: Mutex::default(), full_at, sooner: Notify::new() }
    }

    pub fn push(&self, item: T, patience: Duration) {
        let (items, due) = &mut *self.waiting.lock();
        items.push(item);
        self.leave_within(due, if items.len() < self.full_at { patience } else { Duration::ZERO });
    }

    /// Has the batch go at once, if it holds an item that can wait no longer.
    pub fn hurry(&self, is_wanted: impl Fn(&T) -> bool) {
        let (items, due) = &mut *self.waiting.lock();
        if items.iter().any(is_wanted) {
            self.leave_within(due, Duration::ZERO);
        }
    }

    fn leave_within(&self, due: &mut Option<Instant>, patience: Duration) {
        let at = Instant::now() + patience;
        if due.is_none_or(|due| at < due) {
            *due = Some(at);
            self.sooner.notify_one();
        }
    }

    /// Waits for the next batch. Only one task may.
    pub async fn next(&self) -> Vec<T> {
        loop {
            let due = self.waiting.lock().1;
            match due {
                None => self.sooner.notified().await,
                Some(due) if Instant::now() < due => _ = timeout_at(due, self.sooner.notified()).await,
                Some(_) => break,
            }
        }
        let (items, due) = &mut *self.waiting.lock();
        due.take_if(|_| items.len() <= self.full_at);
        items.drain(..items.len().min(self.full_at)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_batch_goes_when_it_is_due_hurried_or_full() {
        let batcher = Batcher::new(3);
        let next = async || {
            let began = Instant::now();
            (batcher.next().await, began.elapsed().as_secs())
        };
        batcher.push(1, 9 * SECOND);
        batcher.push(2, 2 * SECOND);
        batcher.hurry(|item| *item == 3);
        assert_eq!(next().await, (vec![1, 2], 2));
        batcher.push(3, SECOND);
        batcher.hurry(|item| *item == 3);
        assert_eq!(next().await, (vec![3], 0));
        (4..8).for_each(|item| batcher.push(item, SECOND));
        assert_eq!([next().await, next().await], [(vec![4, 5, 6], 0), (vec![7], 0)]);
        assert!(tokio::time::timeout(60 * SECOND, batcher.next()).await.is_err());
    }
}

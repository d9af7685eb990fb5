//! The threads that read the disk. While the disk is late with anything it is passed over, and it holds up no others.
//!
//! Only the time that a read spends on the disk makes that late. A queue is load, which the store would carry worse.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

/// By then the store would have answered.
const PATIENCE: Duration = Duration::from_millis(250);
/// A waiting read looks this often at whether the disk is late.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A read that has queued for 2 s goes to the store. So a disk that is slow, but never late, bounds its queue too.
const LOOKS_MAX: usize = 40;

pub struct Readers {
    /// Only its blocking threads are used. The process's own may all be busy with checkpoints, with more in line.
    threads: Option<Runtime>,
    /// When each read began that is on the disk now, the oldest first.
    running: Arc<Mutex<VecDeque<Instant>>>,
}

impl Readers {
    /// The allocator keeps megabytes for every thread that a burst has started.
    pub fn new(name: &str, threads_max: usize) -> std::io::Result<Self> {
        let threads =
            Builder::new_current_thread().thread_name(name).max_blocking_threads(threads_max).build()?;
        Ok(Self { threads: Some(threads), running: Arc::default() })
    }

    pub fn is_late(&self) -> bool {
        self.running.lock().front().is_some_and(|began| began.elapsed() > PATIENCE)
    }

    /// Gives nothing if the disk is late, with this read or another.
    pub async fn run<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let running = self.running.clone();
        let timed = move || {
            let began = Instant::now();
            running.lock().push_back(began);
            let outcome = read();
            let mut running = running.lock();
            running.iter().position(|it| *it == began).map(|at| running.remove(at));
            outcome
        };
        // A read that is given up, here or by its caller, leaves the queue.
        let threads = self.threads.as_ref().filter(|_| !self.is_late())?;
        let mut work = AbortOnDropHandle::new(threads.spawn_blocking(timed));
        for _ in 0..LOOKS_MAX {
            match timeout(LOOK_EVERY, &mut work).await {
                Ok(outcome) => return outcome.ok(),
                Err(_) if self.is_late() => break,
                Err(_) => {}
            }
        }
        None
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        // Dropping it would block, which a task may not.
        if let Some(threads) = self.threads.take() {
            threads.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    const THREADS_MAX: usize = 8;

    /// The queue would otherwise have no end, once its callers had begun to give up and ask elsewhere.
    #[tokio::test]
    async fn a_read_that_its_caller_has_given_up_never_reaches_the_disk() {
        let (readers, (hang, ends), (read, reads)) =
            (Readers::new("read", 1).unwrap(), channel::<()>(), channel());
        readers.threads.as_ref().unwrap().spawn_blocking(move || ends.recv());
        assert!(timeout(Duration::ZERO, readers.run(move || read.send(()))).await.is_err());
        drop(hang);
        assert!(reads.recv().is_err());
    }

    #[test]
    fn a_read_that_hangs_has_the_disk_passed_over_until_it_ends_and_no_read_waits_for_checkpoints() {
        let runtime = Builder::new_current_thread().enable_time().max_blocking_threads(1).build().unwrap();
        runtime.block_on(async {
            let (_checkpoint_goes_on, checkpoint_ends) = channel::<()>();
            tokio::task::spawn_blocking(move || checkpoint_ends.recv());
            let (readers, (hang, ends)) = (Readers::new("read", THREADS_MAX).unwrap(), channel::<()>());
            assert_eq!(readers.run(move || ends.recv()).await, None);
            assert_eq!(readers.run(|| 1).await, None);
            drop(hang);
            let read = async {
                while readers.run(|| 1).await.is_none() {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            };
            timeout(Duration::from_secs(60), read).await.unwrap();
        });
    }

    #[tokio::test]
    async fn a_queue_that_outlasts_the_patience_is_no_late_disk() {
        const READ_TIME: Duration = Duration::from_millis(2);
        let readers = Arc::new(Readers::new("read", THREADS_MAX).unwrap());
        let count = 2 * THREADS_MAX * PATIENCE.div_duration_f64(READ_TIME) as usize;
        let mut reads = tokio::task::JoinSet::new();
        for readers in std::iter::repeat_n(readers, count) {
            reads.spawn(async move { readers.run(|| std::thread::sleep(READ_TIME)).await });
        }
        // A busy machine may stall a thread, which is lateness. Counting the queue would leave half of them undone.
        assert!(reads.join_all().await.into_iter().flatten().count() > count * 6 / 10);
    }
}

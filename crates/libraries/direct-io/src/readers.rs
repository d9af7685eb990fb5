//! The threads that read a disk. While the disk is late with anything it is passed over, and it holds up no others.
//!
//! A read's time runs from when a thread begins it. So a queue, which means only that the disk is busy, isn't taken for a fault.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::time::timeout;

/// By then the store would have answered.
const PATIENCE: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct Readers {
    /// Only its blocking threads are used. The process's own may all be busy, with more work in line.
    threads: Option<Runtime>,
    /// When each of the reads under way began.
    begun: Arc<Mutex<Vec<Instant>>>,
}

impl Readers {
    /// Threads start as they are needed. They should be few, since the allocator keeps megabytes for each.
    pub fn new(name: &str, threads_max: usize) -> std::io::Result<Self> {
        let threads =
            Builder::new_current_thread().thread_name(name).max_blocking_threads(threads_max).build()?;
        Ok(Self { threads: Some(threads), begun: Arc::default() })
    }

    pub fn is_late(&self) -> bool {
        self.begun.lock().iter().any(|begun| begun.elapsed() > PATIENCE)
    }

    /// Gives nothing if the disk is late, with this read or another. A read that nobody waits for any more isn't begun.
    pub async fn run<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let ((sender, mut outcome), begun) = (oneshot::channel(), self.begun.clone());
        self.threads.as_ref().filter(|_| !self.is_late())?.spawn_blocking(move || {
            if !sender.is_closed() {
                let now = Instant::now();
                begun.lock().push(now);
                let outcome = read();
                begun.lock().extract_if(.., |at| *at == now).next();
                sender.send(outcome).ok();
            }
        });
        loop {
            match timeout(LOOK_EVERY, &mut outcome).await {
                Ok(outcome) => return outcome.ok(),
                Err(_) if self.is_late() => return None,
                Err(_) => {}
            }
        }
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

    #[test]
    fn a_read_that_hangs_has_the_disk_passed_over_until_it_ends_and_no_read_waits_for_other_work() {
        let runtime = Builder::new_current_thread().enable_time().max_blocking_threads(1).build().unwrap();
        runtime.block_on(async {
            let (_other_work_goes_on, other_work_ends) = channel::<()>();
            tokio::task::spawn_blocking(move || other_work_ends.recv());
            let (readers, (hang, ends)) = (Readers::new("read", 1).unwrap(), channel::<()>());
            let (hung, queued) = tokio::join!(biased; readers.run(move || ends.recv()), readers.run(|| 1));
            assert_eq!((hung, queued, readers.run(|| 1).await), (None, None, None));
            drop(hang);
            let read = async {
                while readers.run(|| 1).await.is_none() {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            };
            timeout(Duration::from_secs(60), read).await.unwrap();
        });
    }
}

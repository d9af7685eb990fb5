//! The threads that read the disk. While the disk is late with anything it is passed over, and it holds up no others.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

/// Few, since the allocator keeps megabytes for every thread that a burst has started.
const THREADS_MAX: usize = 8;
/// By then the store would have answered.
const PATIENCE: Duration = Duration::from_millis(250);

pub struct Readers {
    /// Only its blocking threads are used. The process's own may all be busy with checkpoints, with more in line.
    threads: Option<Runtime>,
    /// How many reads the disk is late with.
    late: Arc<AtomicUsize>,
}

impl Readers {
    pub fn new() -> std::io::Result<Self> {
        let threads = Builder::new_current_thread()
            .thread_name("tier-read")
            .max_blocking_threads(THREADS_MAX)
            .build()?;
        Ok(Self { threads: Some(threads), late: Arc::default() })
    }

    pub fn is_late(&self) -> bool {
        self.late.load(Relaxed) > 0
    }

    /// Gives nothing if the disk is late, with this read or an earlier one.
    pub async fn run<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let mut work = self.threads.as_ref().filter(|_| !self.is_late())?.spawn_blocking(read);
        if let Ok(outcome) = timeout(PATIENCE, &mut work).await {
            return outcome.ok();
        }
        let late = self.late.clone();
        late.fetch_add(1, Relaxed);
        tokio::spawn(async move {
            work.await.ok();
            late.fetch_sub(1, Relaxed);
        });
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

    #[test]
    fn a_read_that_hangs_has_the_disk_passed_over_until_it_ends_and_no_read_waits_for_checkpoints() {
        let runtime = Builder::new_current_thread().enable_time().max_blocking_threads(1).build().unwrap();
        runtime.block_on(async {
            let (_checkpoint_goes_on, checkpoint_ends) = channel::<()>();
            tokio::task::spawn_blocking(move || checkpoint_ends.recv());
            let (readers, (hang, ends)) = (Readers::new().unwrap(), channel::<()>());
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
}

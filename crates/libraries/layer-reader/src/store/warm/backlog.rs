//! Keeps copies to the tier from getting ahead of its disk.

use std::ops::Range;

use tokio::sync::{Mutex, watch};

/// With the store's latency, this fills a disk of 500 MB/s.
const BACKLOG_BYTES_MAX: u64 = 128 << 20;

/// The bytes of all databases' runs and copies that have been asked for, and that the tier hasn't taken yet.
///
/// A copy waits while there are many. So it leaves the link, the memory and the disk to first pages.
#[derive(Default)]
pub struct Backlog {
    bytes: watch::Sender<u64>,
    turn: Mutex<()>,
}

impl Backlog {
    /// Counts a range until the result is dropped.
    pub fn count<'a>(&'a self, range: &Range<u64>) -> impl Sized + use<'a> {
        let bytes = range.end - range.start;
        self.bytes.send_modify(|all| *all += bytes);
        scopeguard::guard((), move |()| self.bytes.send_modify(|all| *all -= bytes))
    }

    pub async fn count_in_turn<'a>(&'a self, range: &Range<u64>) -> impl Sized + use<'a> {
        let _turn = self.turn.lock().await;
        drop(self.bytes.subscribe().wait_for(|&all| all < BACKLOG_BYTES_MAX).await);
        self.count(range)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_copy_waits_for_the_runs_and_copies_that_the_tier_has_yet_to_take() {
        let (backlog, half) = (Backlog::default(), 0..BACKLOG_BYTES_MAX / 2);
        let [first, second, _third] = [(); 3].map(|()| backlog.count(&half));
        let [mut copy, mut next] = [(); 2].map(|()| Box::pin(backlog.count_in_turn(&half)));
        drop(first);
        assert!((&mut copy).now_or_never().is_none());
        drop(second);
        let under_way = copy.now_or_never().unwrap();
        assert!((&mut next).now_or_never().is_none());
        drop(under_way);
        assert!(next.now_or_never().is_some());
    }
}

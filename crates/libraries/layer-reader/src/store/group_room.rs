//! Bounds the reads of pages that are under way, and their blocks.
//!
//! A read holds each block of its group until the last has come, and the tier gives some far sooner than the store gives
//! others. A block that has left the cache meanwhile is counted by nobody.

use std::sync::Arc;

use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, watch};

/// What a block's transfer takes beside its bytes.
const TRANSFER_BYTES: u64 = 8 << 10;
/// What a read that waits for the store takes beside its blocks: a task for each, with its map and connection.
const READ_BYTES: u32 = 72 << 10;

/// A clone takes no more while it holds this many times what is free.
const HELD_A_FREE_MAX: usize = 3;

/// Its clones share the room, and take turns while that is short. Each leaves some to the others, in case its reads hang.
#[derive(Clone)]
pub struct GroupRoom {
    blocks: Room,
    reads: Option<Room>,
}

impl GroupRoom {
    pub fn new(bytes: u64) -> Self {
        Self { blocks: Room::new(bytes), reads: None }
    }

    /// The same, with so much more for the reads themselves.
    #[must_use]
    pub fn with_reads(self, bytes: u64) -> Self {
        Self { reads: Some(Room::new(bytes)), ..self }
    }

    /// A read takes this before any room for blocks. One whose blocks are all in a cache or on their way needs none, and
    /// so never queues behind those that wait for the store.
    pub(crate) async fn begin_read(&self, lacks_a_block: impl Fn() -> bool) -> Option<TakenRoom> {
        self.reads.as_ref()?.take(|| lacks_a_block().then_some(READ_BYTES).into_iter()).await
    }

    /// Waits for room for the blocks that are missing, by their lengths. Another read may send for them meanwhile.
    pub async fn take<I: Iterator<Item = u32>>(&self, missing: impl Fn() -> I) -> Option<TakenRoom> {
        self.blocks.take(missing).await
    }
}

/// It is given back when this is dropped.
pub struct TakenRoom {
    kib: OwnedSemaphorePermit,
    held_kib: Option<watch::Sender<usize>>,
}

impl TakenRoom {
    /// Moves up to so many bytes to a part that is given back by itself.
    pub fn split(&mut self, bytes: usize) -> Option<Self> {
        let kib = bytes.div_ceil(1 << 10).min(self.kib.num_permits());
        Some(Self { kib: self.kib.split(kib).filter(|_| kib > 0)?, held_kib: self.held_kib.clone() })
    }
}

impl Drop for TakenRoom {
    fn drop(&mut self) {
        let kib = self.kib.num_permits();
        drop(self.kib.split(kib));
        self.held_kib.iter().for_each(|held| held.send_modify(|held| *held -= kib));
    }
}

struct Room {
    kib: Arc<Semaphore>,
    kib_max: u32,
    turn: Mutex<()>,
    /// Only a clone has others to leave room for.
    held_kib: Option<watch::Sender<usize>>,
}

impl Clone for Room {
    fn clone(&self) -> Self {
        let held_kib = Some(watch::Sender::new(0));
        Self { kib: self.kib.clone(), kib_max: self.kib_max, turn: Mutex::default(), held_kib }
    }
}

impl Room {
    fn new(bytes: u64) -> Self {
        let kib_max = u32::try_from(bytes >> 10).unwrap_or(u32::MAX);
        Self { kib: Semaphore::new(kib_max as usize).into(), kib_max, turn: Mutex::default(), held_kib: None }
    }

    async fn take<I: Iterator<Item = u32>>(&self, missing: impl Fn() -> I) -> Option<TakenRoom> {
        let kib = || {
            let bytes: u64 = missing().map(|length| u64::from(length) + TRANSFER_BYTES).sum();
            Some((bytes >> 10).min(self.kib_max.into()) as u32).filter(|&kib| kib > 0)
        };
        let leaves_some = |held: &usize| *held <= HELD_A_FREE_MAX * self.kib.available_permits();
        let count = |kib: OwnedSemaphorePermit| {
            self.held_kib.iter().for_each(|held| held.send_modify(|held| *held += kib.num_permits()));
            TakenRoom { kib, held_kib: self.held_kib.clone() }
        };
        let wanted = kib()?;
        if self.held_kib.iter().all(|held| leaves_some(&held.borrow()))
            && let Ok(room) = self.kib.clone().try_acquire_many_owned(wanted)
        {
            return Some(count(room));
        }
        let wait = async {
            let _turn = self.turn.lock().await;
            if let Some(held) = &self.held_kib {
                kib()?;
                held.subscribe().wait_for(leaves_some).await.ok();
            }
            self.kib.clone().acquire_many_owned(kib()?).await.ok().filter(|_| kib().is_some()).map(count)
        };
        Box::pin(wait).await
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::future::join_all;
    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn a_reader_waits_behind_one_read_of_another_however_many_that_has() {
        let busy = GroupRoom::new(100 << 10);
        let (quiet, block) = (busy.clone(), || [90 << 10].into_iter());
        let first = busy.take(block).await;
        let hold = async |_| {
            let _room = busy.take(block).await;
            tokio::task::yield_now().await;
        };
        let (mut backlog, mut lone) = (pin!(join_all((0..20).map(hold))), pin!(quiet.take(block)));
        assert!(poll!(&mut backlog).is_pending() && poll!(&mut lone).is_pending());
        drop(first);
        assert!(poll!(&mut backlog).is_pending() && poll!(&mut backlog).is_pending());
        assert!(poll!(&mut lone).is_ready());
    }

    #[tokio::test]
    async fn a_reader_whose_reads_hang_leaves_room_for_another() {
        let server = GroupRoom::new(1 << 20);
        let (hung, other, block) = (server.clone(), server.clone(), || [56 << 10].into_iter());
        let mut reads = pin!(join_all((0..100).map(|_| hung.take(block))));
        assert!(poll!(&mut reads).is_pending());
        assert!(poll!(pin!(other.take(block))).is_ready(), "it waits for the other's hung reads");
    }
}

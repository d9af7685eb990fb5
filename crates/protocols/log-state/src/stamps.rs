//! How a log node learns that its disk has gone back to an older state.
//!
//! No disk can prove itself current, since the proof would go back with it. But it can prove itself no older than the
//! catalog remembers. After it has written, the node raises its *stamp*, syncs that, and only then has the catalog record
//! it. So a sound disk never has a lower stamp than the catalog. One that starts with a lower stamp takes a new id, and
//! counts from then on as a replacement that happens to hold some true records.
//!
//! A stamp is the time, or one above the last if that is more. The verdict is right with any clock. A true one also
//! orders two copies of a disk that have both been in use.

use std::time::Duration;

use tidewell_core::{DiskId, Timestamp};

/// What the driver is to do, and to try again until it succeeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StampTask {
    /// Read the disk's stamp from the catalog, linearizably, and hand it to [`Stamps::judge`].
    Ask(DiskId),
    /// The disk is old. Make this its id, durably.
    Relabel(DiskId),
    /// Make this its stamp, durably.
    Sync(Timestamp),
    /// Have the catalog record the stamp.
    Tell(DiskId, Timestamp),
}

pub struct Stamps {
    disk: DiskId,
    stamp: Timestamp,
    task: Option<StampTask>,
    /// The disk may hold frames that no stamp follows.
    is_due: bool,
    pub(crate) hurried_until: Duration,
}

impl Stamps {
    /// `found` is the stamp on the disk, which has been synced since the process began. The last process may have ended
    /// between a write and its stamp, so this one begins by making one.
    pub fn unjudged(disk: DiskId, found: Timestamp) -> Self {
        Self {
            disk,
            stamp: found,
            task: Some(StampTask::Ask(disk)),
            is_due: true,
            hurried_until: Duration::ZERO,
        }
    }

    /// For a node that has no catalog to judge it.
    pub fn trusted(disk: DiskId) -> Self {
        Self { task: None, ..Self::unjudged(disk, Timestamp(0)) }
    }

    /// The disk's id, once the disk is known not to be an old copy of that one.
    pub fn disk(&self) -> Option<DiskId> {
        (!matches!(self.task, Some(StampTask::Ask(_) | StampTask::Relabel(_)))).then_some(self.disk)
    }

    pub fn synced(&self) -> Timestamp {
        self.stamp
    }

    /// Asks for one more stamp.
    pub fn renew(&mut self) {
        self.is_due = true;
    }

    /// Whether the node has lately taken commits that only one other disk has.
    pub fn is_hurried(&self, now: Duration) -> bool {
        now < self.hurried_until
    }

    /// The task that is under way, or else the next.
    pub fn task(&mut self, now: Timestamp) -> Option<StampTask> {
        if self.task.is_none() && std::mem::take(&mut self.is_due) {
            self.task = Some(StampTask::Sync(now.max(self.stamp.next())));
        }
        self.task
    }

    /// Takes the answer to [`StampTask::Ask`]. An old disk gets the id `spare`.
    pub fn judge(&mut self, recorded: Timestamp, spare: DiskId) {
        if let Some(StampTask::Ask(_)) = self.task {
            self.task = (self.stamp < recorded).then_some(StampTask::Relabel(spare));
        }
    }

    /// Takes the success of any other task. A late or repeated word of one changes nothing.
    pub fn done(&mut self, task: StampTask) {
        if self.task != Some(task) {
            return;
        }
        match task {
            StampTask::Ask(_) => {}
            StampTask::Relabel(disk) => (self.disk, self.task) = (disk, None),
            StampTask::Sync(stamp) => {
                (self.stamp, self.task) = (stamp, Some(StampTask::Tell(self.disk, stamp)))
            }
            StampTask::Tell(..) => self.task = None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::StampTask::{Ask, Relabel, Sync, Tell};
    use super::*;

    const DISK: DiskId = DiskId(1);
    const SPARE: DiskId = DiskId(2);

    /// Carries out every task at the time `now`.
    fn run(stamps: &mut Stamps, now: u64) -> Vec<StampTask> {
        std::iter::from_fn(|| stamps.task(Timestamp(now)).inspect(|task| stamps.done(*task))).collect()
    }

    #[test]
    fn a_sound_disk_is_stamped_once_at_its_start_and_then_only_after_writes_whatever_the_clock_does() {
        for recorded in [0, 50] {
            let mut stamps = Stamps::unjudged(DISK, Timestamp(50));
            assert_eq!((stamps.task(Timestamp(70)), stamps.disk()), (Some(Ask(DISK)), None));
            stamps.judge(Timestamp(recorded), SPARE);
            assert_eq!(stamps.disk(), Some(DISK));
            assert_eq!(run(&mut stamps, 70), [Sync(Timestamp(70)), Tell(DISK, Timestamp(70))]);
            assert_eq!(run(&mut stamps, 80), []);
            stamps.renew();
            assert_eq!(run(&mut stamps, 10), [Sync(Timestamp(71)), Tell(DISK, Timestamp(71))]);
        }
    }

    #[test]
    fn an_old_disk_has_no_id_and_gets_no_stamp_until_its_new_id_is_durable() {
        let mut stamps = Stamps::unjudged(DISK, Timestamp(50));
        stamps.judge(Timestamp(51), SPARE);
        stamps.judge(Timestamp(0), DiskId(3));
        assert_eq!((stamps.task(Timestamp(70)), stamps.disk()), (Some(Relabel(SPARE)), None));
        assert_eq!(run(&mut stamps, 70), [Relabel(SPARE), Sync(Timestamp(70)), Tell(SPARE, Timestamp(70))]);
        assert_eq!(stamps.disk(), Some(SPARE));
    }
}

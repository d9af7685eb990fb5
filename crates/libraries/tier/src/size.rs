//! How much of its disk a tier may take. It is worked out again every second, so a tier shrinks as others fill the disk.

use std::fs::File;
use std::io;
use std::path::Path;

use nix::sys::statvfs::{Statvfs, fstatvfs, statvfs};

const GIB: u64 = 1 << 30;
/// A log node takes no append on a disk with much less than this free.
const RESERVE_BYTES_MIN: u64 = 256 << 20;

#[derive(Clone, Copy)]
pub struct Disk {
    bytes: u64,
    free_bytes: u64,
}

impl Disk {
    pub fn of(file: &File) -> io::Result<Self> {
        Ok(Self::with(fstatvfs(file)?))
    }

    pub fn at(folder: &Path) -> io::Result<Self> {
        Ok(Self::with(statvfs(folder)?))
    }

    fn with(space: Statvfs) -> Self {
        let (used, free) = (space.blocks().saturating_sub(space.blocks_free()), space.blocks_available());
        Self { bytes: (used + free) * space.fragment_size(), free_bytes: free * space.fragment_size() }
    }

    /// However many tiers share the disk, they leave a reserve free. One without a limit also leaves a third of what it
    /// could take, so that a later one gets its share.
    pub fn capacity(self, own_bytes: u64, limit: Option<u64>) -> u64 {
        let beyond = |reserve| (own_bytes + self.free_bytes).saturating_sub(reserve);
        match limit {
            Some(limit) => {
                limit.min(beyond((self.bytes / 16).min(4 * limit.min(GIB)).max(RESERVE_BYTES_MIN)))
            }
            None => beyond((self.bytes / 8).clamp(8 * GIB, 32 * GIB)) / 3 * 2,
        }
    }

    /// The most that a tier writes before it looks again. Tiers that fill at once all count the same free space.
    pub fn round_bytes_max(self) -> u64 {
        (self.free_bytes / 64).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each tier in turn fills its capacity, or shrinks to it. Gives their sizes and the least that was ever free.
    fn settle(bytes: u64, others_bytes: u64, limits: &[Option<u64>]) -> (Vec<u64>, u64) {
        let (mut sizes, mut least) = (vec![0; limits.len()], u64::MAX);
        for turn in 0..100 * limits.len() {
            let (own, free_bytes) = (turn % limits.len(), bytes - others_bytes - sizes.iter().sum::<u64>());
            least = least.min(free_bytes);
            sizes[own] = Disk { bytes, free_bytes }.capacity(sizes[own], limits[own]);
        }
        (sizes.into_iter().map(|size| size / GIB).collect(), least / GIB)
    }

    #[test]
    fn neither_a_small_disk_nor_a_small_limit_takes_a_log_nodes_room() {
        for (bytes, limit) in [(GIB, GIB), (100 * GIB, GIB / 100)] {
            assert_eq!(Disk { bytes, free_bytes: GIB / 5 }.capacity(0, Some(limit)), 0);
        }
    }

    #[test]
    fn tiers_that_fill_at_once_leave_most_of_the_reserve() {
        let (mut disk, mut own) = (Disk { bytes: 16 * GIB, free_bytes: 16 * GIB }, 0);
        for _ in 0..100 {
            own += disk.capacity(own, Some(10 * GIB)).saturating_sub(own).min(disk.round_bytes_max());
            disk.free_bytes = disk.bytes.saturating_sub(20 * own);
        }
        assert!((GIB / 2..=GIB).contains(&disk.free_bytes));
    }

    #[test]
    fn tiers_that_share_a_disk_even_out_and_never_take_its_reserve() {
        assert_eq!(settle(2000 * GIB, 0, &[None]), (vec![1312], 688));
        let (sizes, least_free) = settle(2000 * GIB, 1000 * GIB, &[None; 20]);
        assert!(sizes.iter().all(|size| (40..55).contains(size)) && least_free == 32);
        assert_eq!(settle(20 * GIB, 13 * GIB, &[None; 2]), (vec![0; 2], 7));
        assert_eq!(settle(100 * GIB, 0, &[Some(10 * GIB), Some(500 * GIB)]), (vec![10, 86], 4));
        assert_eq!(Disk { bytes: 100 * GIB, free_bytes: GIB }.capacity(0, Some(GIB / 8)), GIB / 8);
    }
}

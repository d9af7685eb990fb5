//! The disk and memory that exports and large pulls hold while their clients read them.
//!
//! Those are apart from the turns at building a spool, so a slow client keeps only what it uses.

use nix::sys::statvfs::statvfs;
use tidewell_core::TeamId;
use tidewell_shares::Permit;
use tokio::time::timeout;

use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

impl Gateway {
    /// A team's spools may take as much of the disk as they leave free. One alone always gets in.
    pub(super) fn room_for_spool(&self, team: TeamId, bytes: u64) -> Result<Permit> {
        let share = self.transfers.downloads.disk.of(team);
        let room = share.count(bytes as usize);
        let leaves_less = |disk: nix::sys::statvfs::Statvfs| {
            (disk.blocks_available() * disk.fragment_size()).saturating_sub(bytes) < share.held() as u64
        };
        if share.held() > room.amount() && statvfs(&self.node.args.data_dir).is_ok_and(leaves_less) {
            return Err(Failure::overloaded(
                "the team's exports and large pulls fill its share of the disk",
                5000,
            ));
        }
        Ok(room)
    }

    /// Waits for the memory that one client's chunks will take.
    pub(super) async fn room_for_chunks(&self, team: TeamId, bytes: usize) -> Result<Permit> {
        let room = timeout(self.hold_time(), self.transfers.downloads.buffers.of(team).take(bytes)).await;
        room.map_err(|_| Failure::overloaded("too many exports and large pulls are being read", 5000))
    }
}

//! What a lab runs on: this machine's processes, or the simulator's.

use std::ffi::OsString;
use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::Result;
use futures::future::BoxFuture;
pub use nix::sys::signal::Signal;

use super::NodeId;

pub const LISTEN_PORT: u16 = 9501;

pub trait Machines: Send + Sync {
    fn ip(&self, node: NodeId) -> Ipv4Addr;

    /// Where other nodes dial one that is neither a gateway nor the store.
    fn advertised(&self, node: NodeId) -> SocketAddr;

    /// Where this node dials the store.
    fn store_for(&self, node: NodeId) -> SocketAddr;

    fn skews_clocks(&self) -> bool;

    /// A file system of the node's own.
    fn volume(&self, node: NodeId, root: PathBuf, tears: bool) -> Result<Box<dyn Volume>>;

    fn start(&self, launch: Launch) -> BoxFuture<'_, Box<dyn Process>>;
}

pub struct Launch {
    pub node: NodeId,
    pub is_dialed: bool,
    /// It is to run the older release, if the lab has one.
    pub is_older: bool,
    /// Of `tidewell`.
    pub arguments: Vec<OsString>,
    pub clock_ahead_s: i32,
    pub log: File,
}

/// Dropping it kills it, and returns once it is gone.
pub trait Process: Send {
    fn signal(&mut self, signal: Signal);

    /// How it ended, if it has.
    fn status(&mut self) -> Option<ExitStatus>;

    /// Whether any thread runs on, though it has been paused.
    fn is_busy(&self) -> bool;

    /// Paths that lead to the files of its disk cache, which have no names of their own. Only a real process has any.
    fn cache_files(&self) -> Vec<PathBuf> {
        Vec::new()
    }
}

pub trait Network: Send + Sync {
    /// Holds back whatever any of `from` sends to any of `to`.
    fn cut_one_way(&self, from: &[NodeId], to: &[NodeId]);

    fn cut(&self, side: &[NodeId], other_side: &[NodeId]) {
        self.cut_one_way(side, other_side);
        self.cut_one_way(other_side, side);
    }

    /// Lifts the cuts between two sides, and no others.
    fn join(&self, side: &[NodeId], other_side: &[NodeId]);

    /// Delays each piece that a node sends or gets by up to `ms`.
    fn delay(&self, node: NodeId, ms: u64);

    /// The same for single links, one way, and with a limit on each connection's rate. Only the simulator can.
    fn slow_links(&self, from: &[NodeId], to: &[NodeId], ms: u64, bytes_per_s: Option<u64>);

    /// Breaks the node's present connections. What a cut was holding back on them is lost.
    fn reset(&self, node: NodeId);

    fn heal(&self);
}

pub trait Volume: Send + Sync {
    fn root(&self) -> &Path;

    /// Makes every write wait.
    fn stall(&self) -> Result<()>;

    /// Makes each sync take about this long. Only the simulator can.
    fn slow(&self, by: Duration) -> Result<()>;

    /// Makes every sync wait, until the loss of power that must follow.
    fn hold_syncs(&self) -> Result<()>;

    /// Has some of a cache's reads and writes fail, get lost or change a byte. Only the simulator does.
    fn garble(&self) -> Result<()>;

    /// Ends any of those four.
    fn end_stall(&self) -> Result<()>;

    /// Takes all the free space.
    fn fill(&self);

    fn make_room(&self) -> Result<()>;

    fn sync(&self) -> Result<()>;

    /// Drops what wasn't synced, or tears it in `dir`. `kill` must end the process that uses the volume. Gives the count
    /// of torn files.
    fn lose_power(&self, kill: &dyn Fn(), dir: &Path) -> Result<usize>;

    /// Lets its folder be removed.
    fn close(&self);
}

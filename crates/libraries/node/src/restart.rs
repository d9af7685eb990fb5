//! Starting a node's process again in place, which needs no supervisor.

use std::convert::Infallible;
use std::fmt::Display;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{env, io};

use anyhow::Context;
use tidewell_core::Incarnation;

use crate::confinement::bequest;
use crate::{Node, refuse};

/// So that a disk which stays bad doesn't keep a core busy.
const DISK_FAULT_PAUSE: Duration = Duration::from_millis(250);
const EIO: i32 = 5;

/// The process keeps its id, its arguments and its standard files.
pub fn start_again() -> anyhow::Result<Infallible> {
    crate::logs::flush_log();
    // Only the first keeps the process's name, and only the second is left once an upgrade has replaced the file.
    let paths = env::current_exe().into_iter().chain(["/proc/self/exe".into()]);
    let name = env::args_os().next().unwrap_or_default();
    let become_it = |path| Command::new(path).arg0(&name).args(env::args_os().skip(1)).envs(bequest()).exec();
    let errors = Vec::from_iter(paths.map(become_it));
    Err(errors.into_iter().next().expect("there is a path")).context("can't start again")
}

/// For a node that keeps data, after a write or a sync has failed. Nobody knows what its files then hold, until a new
/// process has read them back.
pub fn recover_from(fault: impl Display) -> ! {
    tracing::error!(%fault, "the disk is full or has failed, so the node is starting again");
    std::thread::sleep(DISK_FAULT_PAUSE);
    let Err(error) = start_again();
    refuse(format_args!("{error:#}"))
}

/// Whether the disk was to blame for an error, and not what it holds. That may pass.
pub fn is_disk_fault(error: &anyhow::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    let is_fault = |cause: &io::Error| {
        matches!(cause.kind(), StorageFull | QuotaExceeded | FileTooLarge)
            || cause.raw_os_error() == Some(EIO)
    };
    error.chain().filter_map(|cause| cause.downcast_ref()).any(is_fault)
}

impl Node {
    pub fn end_era_of(&self, process: Incarnation) {
        if process == self.info.incarnation {
            self.era_ended.notify_one();
        }
    }

    /// Returns once this compute or page server has heard that the catalog is rebuilt. It must then [`start_again`].
    pub async fn until_its_era_ends(&self) {
        self.era_ended.notified().await;
        if self.supervision.is_stopping.load(Relaxed) {
            // Its work is gone, and a new process would not know of the signal.
            crate::logs::flush_log();
            std::process::exit(0);
        }
        tracing::warn!("the catalog is rebuilt, so this node is starting again");
    }
}

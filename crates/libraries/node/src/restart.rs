//! Starting a node's process again in place, which needs no supervisor.

use std::convert::Infallible;
use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use tidewell_core::Incarnation;

use crate::Node;

/// The process keeps its id, its arguments and its standard files.
pub fn start_again() -> anyhow::Result<Infallible> {
    // Only the first keeps the process's name, and only the second is left once an upgrade has replaced the file.
    let paths = env::current_exe().into_iter().chain(["/proc/self/exe".into()]);
    let name = env::args_os().next().unwrap_or_default();
    let errors =
        Vec::from_iter(paths.map(|path| Command::new(path).arg0(&name).args(env::args_os().skip(1)).exec()));
    Err(errors.into_iter().next().expect("there is a path")).context("can't start again")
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
            std::process::exit(0);
        }
        tracing::warn!("the catalog is rebuilt, so this node is starting again");
    }
}

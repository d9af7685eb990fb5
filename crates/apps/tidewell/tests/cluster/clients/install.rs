//! Installs the published clients, at the versions that `clients/` pins. The fault tests use this file too.

use std::path::{Path, PathBuf};

use tokio::process::Command;

pub const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

pub fn command(dir: &Path, line: &str) -> Command {
    let mut command = Command::new("sh");
    command.arg("-c").arg(format!("exec {line}")).current_dir(dir).kill_on_drop(true);
    command
}

/// The folder where `clients/install` has put one set of programs, with their packages.
pub async fn install(set: &str) -> PathBuf {
    let into = Path::new(env!("CARGO_TARGET_TMPDIR")).join("clients");
    let output = Command::new(format!("{ROOT}/clients/install")).arg(&into).arg(set).output().await.unwrap();
    assert!(output.status.success(), "installing {set}: {output:?}");
    into.join(set)
}

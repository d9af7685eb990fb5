//! A stand-in store from another binary than the nodes', so that two versions can be measured on the same store.

use std::{
    path::Path,
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::Signal;
use tokio::net::TcpStream;

use super::Process;

/// Starts the store of the cluster that `nodes` will run in `dir`, and gives its URL.
pub async fn start(binary: &Path, nodes: &Path, dir: &Path) -> Result<(Process, String)> {
    let (credentials, log) = (dir.join("credentials.json"), dir.join("store.log"));
    std::fs::create_dir_all(dir)?;
    if !credentials.exists() {
        let made = Command::new(nodes).arg("credentials").arg(&credentials).output();
        let made = made.with_context(|| format!("starting {}", nodes.display()))?;
        ensure!(made.status.success(), "making credentials: {}", String::from_utf8_lossy(&made.stderr));
    }
    let port = tidewell_ports::Port::any()?;
    let address = port.address();
    let mut command = Command::new(binary);
    command.args(["node", "store", "--name", "store-1", "--listen", &address.to_string()]);
    command.arg("--data-dir").arg(dir.join("store-1")).arg("--credentials").arg(credentials);
    let child = command.stdin(Stdio::null()).stderr(std::fs::File::create(&log)?).spawn();
    let mut process =
        Process(child.with_context(|| format!("starting {}", binary.display()))?, Signal::SIGTERM);
    while TcpStream::connect(address).await.is_err() {
        if let Some(status) = process.0.try_wait()? {
            bail!("the store ended with {status}: {}", std::fs::read_to_string(log)?);
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok((process, format!("http://{address}")))
}

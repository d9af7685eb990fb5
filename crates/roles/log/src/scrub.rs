//! Reads the log back from the disk, so that a node which is listed as healthy has bytes that were checked.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidewell_log_state::{FileId, frame};
use tidewell_wire::fleet::ReadNode;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::server::Server;

const PAUSE: Duration = Duration::from_secs(2);
/// No sync waits behind more than this.
const SLICE_BYTES: u64 = 512 << 10;
const BYTES_PER_S_MAX: f64 = 16e6;

/// Never returns.
pub async fn run(server: Arc<Server>) {
    loop {
        sleep(PAUSE).await;
        for (file, bytes) in server.apply(|state, _| state.live_files()) {
            match read_back(&server, file, bytes).await {
                Ok(0) => {}
                Ok(records) => {
                    tracing::error!(%file, records, "records are damaged, and count as missing here")
                }
                Err(error) => tracing::warn!(%error, %file, "can't read a file back"),
            }
        }
    }
}

async fn read_back(server: &Arc<Server>, file: FileId, bytes: u64) -> anyhow::Result<usize> {
    let mut contents = Vec::with_capacity(bytes as usize);
    for offset in (0..bytes).step_by(SLICE_BYTES as usize) {
        if !server.apply(|state, _| state.needs(file)) {
            return Ok(0);
        }
        let (folder, length) = (server.folder.clone(), SLICE_BYTES.min(bytes - offset));
        match spawn_blocking(move || folder.read(file, offset, length)).await? {
            Err(error) if error.kind() == io::ErrorKind::NotFound => break,
            slice => contents.extend_from_slice(&slice?),
        }
        sleep(Duration::from_secs_f64(length as f64 / BYTES_PER_S_MAX)).await;
    }
    let scan = spawn_blocking(move || frame::scan(&contents.into(), file.salt)).await??;
    Ok(server.update(|state, _| state.read_back(file, bytes, &scan)))
}

/// A bad frame with no header may be of any segment that an earlier process had. The catalog calls this process healthy
/// only once none of those needs its copy.
pub async fn outlast_nameless_damage(server: Arc<Server>) {
    while server.apply(|state, _| state.has_nameless_damage()) {
        sleep(PAUSE).await;
        let report =
            server.node.catalog.call(&ReadNode(server.node.info.name.clone())).await.unwrap_or_default();
        if report.is_some_and(|it| it.state.info.incarnation == server.node.info.incarnation && it.healthy) {
            server.update(|state, _| state.forget_nameless_damage());
        }
    }
}

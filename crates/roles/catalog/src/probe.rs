//! Finds out whether a process is there. A refused connection is the one sure sign that it isn't.

use std::time::Duration;

use tidewell_catalog_state::leader::Probe;
use tidewell_core::Incarnation;
use tidewell_net::{CallError, Link};
use tidewell_wire::Ping;

const PROBE_TIME: Duration = Duration::from_secs(1);
/// Well within the time that a caller waits for a member's answer.
const GLANCE_TIME: Duration = Duration::from_millis(300);

/// The process at the other end, if it answers at once.
pub async fn glance(link: Link) -> Option<Incarnation> {
    tokio::time::timeout(GLANCE_TIME, link.call(&Ping)).await.ok()?.ok()
}

pub async fn dial(link: impl Fn() -> Link) -> Probe {
    let ping = async {
        loop {
            match link().call(&Ping).await {
                Ok(incarnation) => return Probe::Answered(incarnation),
                Err(CallError::Refused) => return Probe::Refused,
                // The old connection has broken, and only a new one tells why.
                Err(_) => tokio::time::sleep(Duration::from_millis(5)).await,
            }
        }
    };
    tokio::time::timeout(PROBE_TIME, ping).await.unwrap_or(Probe::Silent)
}

//! Finds out whether a process is there. A refused connection is the one sure sign that it isn't.

use std::time::Duration;

use tidewell_catalog_state::leader::Probe;
use tidewell_net::{CallError, Link};
use tidewell_wire::Ping;

const PROBE_TIME: Duration = Duration::from_secs(1);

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

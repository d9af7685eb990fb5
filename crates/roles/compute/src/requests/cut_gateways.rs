//! Notices gateways that are cut from the catalog, and still in use.

use std::time::Duration;

use parking_lot::Mutex;
use tidewell_net::Link;
use tidewell_wire::fleet::Fleet;
use tokio::time::Instant;

const CUT_GATEWAY_COUNTS_FOR: Duration = Duration::from_secs(10);

/// When a request last came from a gateway that the catalog takes for dead. Such a gateway can wake nothing, so it reaches
/// a database only where that is now.
#[derive(Default)]
pub struct CutGateways(Mutex<Option<Instant>>);

impl CutGateways {
    pub fn note_request(&self, fleet: &Fleet, gateway: &Link) {
        if gateway.peer().is_some_and(|peer| !fleet.nodes.get(&peer.node).is_some_and(|it| it.alive)) {
            *self.0.lock() = Some(Instant::now());
        }
    }

    pub fn are_in_use(&self) -> bool {
        self.0.lock().is_some_and(|last| last.elapsed() < CUT_GATEWAY_COUNTS_FOR)
    }
}

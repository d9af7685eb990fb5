//! Comes back to the rows that [the fence](crate::raft::fence) has left for later.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::Leader;
use crate::fence;

/// Each look has every log node list all its segments.
const PAUSE: Duration = Duration::from_millis(500);
const UNPROMPTED_EVERY: Duration = Duration::from_secs(10);

impl Leader {
    pub(super) async fn settle(self: Arc<Self>) {
        let mut changes = self.fleet_changed.subscribe();
        loop {
            let ids = self.desk.lock().unsettled.clone();
            if ids.is_empty() {
                self.found_unsettled.notified().await;
                continue;
            }
            if let Err(error) = Box::pin(fence::settle(&self.member, self.era, ids)).await {
                tracing::warn!(error = format!("{error:#}"), "can't settle the segments that no row lists");
            }
            sleep(PAUSE).await;
            timeout(UNPROMPTED_EVERY, changes.changed()).await.ok();
        }
    }
}

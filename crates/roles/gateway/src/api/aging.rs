//! Leaving a database as a long sleep would.

use std::time::Duration;

use futures::future::join_all;
use tidewell_core::NodeName;
use tidewell_wire::homes::{Age, AgeElsewhere};
use tidewell_wire::page::PageError;
use tidewell_wire::row::Row;
use tokio::time::{Instant, timeout};

use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Backoff;

const AGING_TIME_MAX: Duration = Duration::from_secs(15 * 60);

impl Gateway {
    /// Waits for as long as the database's homes say that they are copying.
    pub(super) async fn age(&self, row: &Row) -> Result<()> {
        let (mut backoff, request) = (Backoff::new(self.hold_time()), AgeElsewhere(row.id));
        loop {
            let mut homes = Backoff::new(self.hold_time())
                .retry(async || Ok(self.node.catalog.call(&request).await?))
                .await?;
            let cause = loop {
                match join_all(homes.iter().map(|home| self.age_at(home, row))).await.into_iter().collect() {
                    Ok::<Vec<_>, _>(are_done) => {
                        homes = homes.into_iter().zip(are_done).filter(|it| !it.1).map(|it| it.0).collect();
                    }
                    Err(PageError::Damaged(cause)) => return Err(Failure::damaged(cause)),
                    Err(PageError::NotHere)
                        if self.reread(row).await?.extras.evicted_at > row.extras.evicted_at =>
                    {
                        return Err(Failure::conflict("EVICTED", "the database was evicted during the call"));
                    }
                    Err(error) => break error,
                }
                if homes.is_empty() {
                    return Ok(());
                }
                if backoff.elapsed() > AGING_TIME_MAX {
                    return Err(Failure::unavailable("the database's foothold is still being copied"));
                }
                backoff.deadline = Instant::now() + self.hold_time();
            };
            if !backoff.pause().await {
                return Err(Failure::unavailable(format_args!("its foothold isn't up to date: {cause}")));
            }
        }
    }

    async fn age_at(&self, home: &NodeName, row: &Row) -> Result<bool, PageError> {
        let answer = timeout(self.hold_time(), self.peers.call(home, &Age(row.id))).await;
        answer
            .ok()
            .and_then(Result::ok)
            .ok_or_else(|| PageError::Unavailable(format!("{home} doesn't answer")))?
    }
}

//! Hands a database's [losses](super::orphans) on when it is suspended or moved before their refusals have ended.
//!
//! Nobody knows yet where it will wake, so the catalog keeps them for the next placement. Few databases leave with any.
//! A request may be held for as long as the move takes, so the refusals begin anew at the wake.

use std::time::Duration;

use tidewell_core::{DatabaseId, Term, Timestamp};
use tidewell_wire::catalog::{Command, Placement};
use tokio::time::sleep;

use super::Streams;
use super::orphans::Losses;

const RETRY_AFTER: Duration = Duration::from_millis(100);

impl Streams {
    /// For a primary that is starting.
    pub fn inherit_losses(&self, placement: &Placement) {
        let mut table = self.table.lock();
        table.losses = Losses::inherited(&placement.losses);
        table.has_inherited = !placement.losses.is_empty();
        if placement.row.open_segment().is_some() {
            table.losses.push(None);
        }
    }

    /// Requests that came after `closed_at` are held, to be judged by the next primary.
    ///
    /// It waits for the catalog as long as the suspend would. If this process ends first, the database is taken over.
    pub async fn hand_on_losses(&self, database: DatabaseId, term: Term, closed_at: Timestamp) {
        let command = {
            let table = self.table.lock();
            let losses = table.losses.reaching(closed_at);
            if losses.is_empty() && !table.has_inherited {
                return;
            }
            Command::HandOnLosses { database, term, losses }
        };
        while self.context.node.catalog.call(&command).await.is_err() {
            sleep(RETRY_AFTER).await;
        }
    }
}

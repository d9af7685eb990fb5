//! Hands a database's [losses](super::orphans) on when it is suspended or moved before their refusals have ended.
//!
//! Nobody knows yet where it will wake, so the catalog keeps them for the next placement. Few databases leave with any.
//! A request may be held for as long as the move takes, so the refusals begin anew at the wake.

use std::time::Duration;

use tidewell_core::{DatabaseId, Term, Timestamp};
use tidewell_wire::catalog::{LostStreams, Placement};
use tidewell_wire::fleet::Role;

use super::Streams;
use super::orphans::Losses;

/// Long enough for an election.
const TELLING_TIME_MAX: Duration = Duration::from_secs(3);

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
    pub async fn hand_on_losses(&self, database: DatabaseId, term: Term, closed_at: Timestamp) {
        let lost = {
            let table = self.table.lock();
            let losses = table.losses.reaching(closed_at);
            if losses.is_empty() && !table.has_inherited {
                return;
            }
            LostStreams { database, term, losses }
        };
        let node = &self.context.node;
        // Any member may lead by the time of the wake. A call is queued at once.
        for member in node.fleet().nodes.values().filter(|it| it.info.role == Role::Catalog && it.alive) {
            drop(node.link(&member.info.name).call(&lost));
        }
        node.catalog.call_within(TELLING_TIME_MAX, &lost).await.ok();
    }
}

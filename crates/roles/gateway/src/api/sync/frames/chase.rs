//! Tells a primary how its replicas' pulls are going, so that it can hold commits until a long one ends.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_core::Position;
use tidewell_wire::sync::NotePull;
use tokio::time::timeout;

use super::route::Route;

const NOTE_TIME_MAX: Duration = Duration::from_millis(500);

impl Route<'_> {
    /// `reached` is absent if nothing was new.
    pub async fn note_answer(&self, held: Position, reached: Option<Position>) {
        let (row, on_connection) = (&self.tip.row, &self.puller.place.answers_with_frames);
        let streak = reached.map_or(0, |_| on_connection.load(Relaxed).saturating_add(1));
        on_connection.store(streak, Relaxed);
        if let Some(owner) = &row.owner {
            let note = NotePull { database: row.id, held, reached, streak };
            timeout(NOTE_TIME_MAX, self.puller.gateway.peers.call(&owner.process.node, &note)).await.ok();
        }
    }
}

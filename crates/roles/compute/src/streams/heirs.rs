//! Hands a database's [losses](super::orphans) on when it is suspended or moved before their refusals have ended.
//!
//! Nobody knows yet where it will wake, so every compute is told, before the catalog is. Few databases leave with any.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_wire::compute::LostStreams;
use tidewell_wire::fleet::Role;
use tokio::time::timeout;

use super::Streams;
use super::orphans::{Losses, uptime};

/// A compute that is silent for this long is unlikely to get the wake.
const TELLING_TIME_MAX: Duration = Duration::from_millis(500);

/// What this compute has lately been told.
#[derive(Default)]
pub struct HandedLosses(Mutex<Vec<(DatabaseId, Losses)>>);

impl HandedLosses {
    pub fn note(&self, LostStreams { database, ages }: LostStreams) {
        let (now, mut all) = (uptime(), self.0.lock());
        all.retain(|(other, losses)| *other != database && losses.reach(now));
        all.push((database, Losses::aged(&ages)));
    }
}

impl Streams {
    /// For a primary that is starting.
    pub fn inherit_losses(&self, database: DatabaseId, is_take_over: bool) {
        let handed = self.context.handed_losses.0.lock().extract_if(.., |(it, _)| *it == database).next();
        let losses = &mut self.table.lock().losses;
        *losses = handed.map(|(_, losses)| losses).unwrap_or_default();
        if is_take_over {
            losses.push(None);
        }
    }

    pub async fn hand_on_losses(&self, database: DatabaseId) {
        let lost = LostStreams { database, ages: self.table.lock().losses.ages() };
        if lost.ages.is_empty() {
            return;
        }
        let node = &self.context.node;
        let calls: Vec<_> = (node.fleet().nodes.values())
            .filter(|it| it.info.role == Role::Compute && it.info.name != node.info.name && it.takes_work())
            .map(|it| node.link(&it.info.name).call(&lost))
            .collect();
        self.context.handed_losses.note(lost);
        timeout(TELLING_TIME_MAX, join_all(calls)).await.ok();
    }
}

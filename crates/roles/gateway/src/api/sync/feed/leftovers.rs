//! The pages and commits that a read has fetched, kept a moment for a consumer that has more to read.
//!
//! They only save time. A call that finds none, as on another gateway, gives the same answer.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::{DatabaseId, TeamId, Timestamp};
use tidewell_feed::{Known, Place};
use tidewell_shares::{Permit, Shares};
use tidewell_wire::row::{History, Row};
use tokio::time::sleep;

const KEPT_FOR: Duration = Duration::from_secs(2);
/// The rest of each one's room is for its run of commits, and for one fetch.
const IMAGE_BYTES_MAX: usize = 48 << 20;
const BYTES_EACH: usize = 64 << 20;

/// An eviction ends the use of what was cached before it.
type Key = (DatabaseId, History, Option<Timestamp>, Place);

pub struct Left {
    pub known: Known,
    room: Option<Permit>,
}

pub struct Leftovers {
    kept: Arc<Mutex<HashMap<Key, Left>>>,
    room: Shares,
}

fn key(row: &Row, place: &Place) -> Key {
    (row.id, row.history(), row.extras.evicted_at, place.clone())
}

impl Leftovers {
    pub fn new(room: Shares) -> Self {
        Self { kept: Arc::default(), room }
    }

    /// What an earlier read has left at this place, or else an empty start. That has room if its team has.
    pub fn take(&self, row: &Row, tenant: TeamId, from: Option<&Place>) -> Left {
        from.and_then(|place| self.kept.lock().remove(&key(row, place))).unwrap_or_else(|| {
            let (mut known, room) = (Known::default(), self.room.of(tenant).try_take(BYTES_EACH).ok());
            room.as_ref().inspect(|_| known.set_room(IMAGE_BYTES_MAX));
            Left { known, room }
        })
    }

    pub fn keep(&self, row: &Row, place: &Place, left: Left) {
        if left.room.is_none() {
            return;
        }
        let (kept, key) = (self.kept.clone(), key(row, place));
        let _replaced = kept.lock().insert(key.clone(), left);
        tokio::spawn(async move {
            sleep(KEPT_FOR).await;
            let _expired = kept.lock().remove(&key);
        });
    }
}

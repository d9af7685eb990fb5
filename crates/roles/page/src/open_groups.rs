//! The groups that a compute has opened, and whose other leaves it has yet to ask for.
//!
//! The store is quicker than a fill, and a group that left memory meanwhile would be fetched again. So each keeps its share
//! of a room until the fill has had it, or the tier has. Further groups wait for that room.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_layer_format::Extent;
use tidewell_layer_reader::{GroupRoom, Opened, TakenRoom};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

/// A compute that asks for no part of its fill for this long has no room for it, or has gone.
const PAUSE_MAX: Duration = Duration::from_secs(1);
const PAUSES_MAX: u32 = 30;

/// One database's.
#[derive(Default)]
pub struct OpenGroups {
    /// Its turn at the server's room.
    pub room: OnceLock<GroupRoom>,
    /// By their bottom blocks. Dropping one closes it.
    groups: Mutex<BTreeMap<Extent, oneshot::Sender<()>>>,
    filled_at: Mutex<Option<Instant>>,
    /// The oldest goes to the tier first, since the fill takes the latest. Only that one is kept from leaving memory.
    tiers_turn: tokio::sync::Mutex<()>,
}

impl OpenGroups {
    pub fn hold(self: &Arc<Self>, bottom: Extent, group: Opened, room: Option<TakenRoom>) {
        let (this, (sender, closed)) = (self.clone(), oneshot::channel());
        self.groups.lock().insert(bottom, sender);
        tokio::spawn(async move {
            let put_aside = async {
                let _turn = this.tiers_turn.lock().await;
                group.put_aside().await
            };
            tokio::select! {
                biased;
                true = put_aside => {}
                _ = closed => {}
                () = this.until_fill_stops() => {}
            }
            drop(room);
            let groups = &mut *this.groups.lock();
            if groups.get(&bottom).is_some_and(oneshot::Sender::is_closed) {
                groups.remove(&bottom);
            }
        });
    }

    /// The fill has had this group.
    pub fn close(&self, bottom: Extent) {
        *self.filled_at.lock() = Some(Instant::now());
        self.groups.lock().remove(&bottom);
    }

    async fn until_fill_stops(&self) {
        for _ in 0..PAUSES_MAX {
            sleep(PAUSE_MAX).await;
            if self.filled_at.lock().is_none_or(|at| at.elapsed() >= PAUSE_MAX) {
                return;
            }
        }
    }
}

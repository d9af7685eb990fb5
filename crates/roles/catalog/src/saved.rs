//! How far this leader's [backup](crate::backup) has come.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidewell_catalog_state::backup::Musts;
use tidewell_core::DatabaseId;
use tidewell_wire::fleet::Progress;
use tidewell_wire::notes::Decision;
use tokio::sync::{Notify, watch};

/// Where the latest of each kind is in the backup.
pub type Decisions = BTreeMap<(DatabaseId, Decision), Progress>;

#[derive(Default)]
pub struct Saved {
    /// The store has every change up to this index, and these are the last that it must hold.
    pub(crate) stored: watch::Sender<(u64, Musts)>,
    /// What it has of decisions on databases, until they are being noted.
    pub(crate) unnoted: Mutex<Decisions>,
    /// The log nodes have noted all those too.
    pub(crate) through: watch::Sender<u64>,
    pub(crate) wanted: Notify,
}

impl Saved {
    pub fn has_stored(&self, index: u64) -> bool {
        self.stored.borrow().0 >= index
    }

    /// Hurries the backup, and returns once the store has every change up to `index`.
    pub async fn until_stored(&self, index: u64) {
        self.wanted.notify_one();
        self.stored.subscribe().wait_for(|(stored, _)| *stored >= index).await.expect("this has the sender");
    }
}

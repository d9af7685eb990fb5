//! Takes back a ledger's volumes as they begin to expire.
//!
//! A damaged volume lists only history, and mustn't stop the upload of the present. But nothing expires while it stays.

use futures::future::join_all;
use tidewell_core::Timestamp;
use tidewell_layer_format::{Epoch, Ledger, Result, Retention};
use tidewell_layer_reader::Shelf;

/// How often an idle database tries to read a damaged volume that a pin keeps. The pin's removal brings a visit too.
const LOOK_AGAIN_MS: u64 = 24 * 60 * 60 * 1000;

pub(crate) enum Expiring {
    /// No volume has begun to.
    Nothing,
    /// The ledger with those that have.
    Unbound(Ledger),
    /// A damaged one must stay for now.
    Delayed,
    /// A damaged one must stay until a pin goes.
    Pinned,
}

impl Expiring {
    pub async fn of(shelf: &Shelf, ledger: &Ledger, current: &Epoch, retention: &Retention) -> Result<Self> {
        let volumes = ledger.volumes().iter().take_while(|it| it.start.timestamp <= retention.cutoff());
        let contents = join_all(volumes.map(|&volume| shelf.volume(volume))).await;
        if contents.is_empty() {
            return Ok(Self::Nothing);
        }
        let mut unbound = ledger.clone();
        for volume in contents {
            match volume {
                Ok(volume) => unbound.unbind(0, &[volume]),
                Err(error) if error.is_damage() => {
                    tracing::warn!(database = %shelf.database, %error, "part of its history can't be read");
                    if unbound.holds_oldest_volume(current, retention.pins.as_deref().unwrap_or_default()) {
                        return Ok(Self::Pinned);
                    }
                    if !unbound.drop_oldest_volume(current, retention) {
                        return Ok(Self::Delayed);
                    }
                }
                Err(error) => return Err(error),
            }
        }
        if ledger.carried().is_some() {
            unbound.defer_garbage(Timestamp(retention.now.0 + retention.grace_ms));
        }
        Ok(Self::Unbound(unbound))
    }

    /// What stands in for the ledger's own expiries, if those can't be met.
    pub fn postponed(&self, retention: &Retention) -> Option<(Timestamp, Timestamp)> {
        let later = Timestamp(retention.now.0 + LOOK_AGAIN_MS);
        matches!(self, Self::Pinned).then_some((later, later))
    }
}

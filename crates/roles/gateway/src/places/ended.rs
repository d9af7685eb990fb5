//! What the [reviews](crate::server) of tenants' connections remember.

use std::collections::HashMap;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tidewell_core::TeamId;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

const ENDED_KEPT_MAX: usize = 20_000;

pub struct Reviews {
    /// Each is cancelled once it is done, and stays for its rest.
    pub(crate) latest: Mutex<HashMap<TeamId, CancellationToken>>,
    pub(crate) ended: Cache<Vec<u8>, Instant>,
}

impl Default for Reviews {
    fn default() -> Self {
        Self { latest: Mutex::default(), ended: Cache::new(ENDED_KEPT_MAX) }
    }
}

//! The latest slow requests that gateways have traced.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_wire::activity::SlowRequest;

const KEPT_MAX: usize = 1000;
const KEPT_FOR_DATABASE_MAX: usize = 20;

#[derive(Default)]
pub struct SlowRequests {
    kept: Mutex<VecDeque<(DatabaseId, SlowRequest)>>,
}

impl SlowRequests {
    pub fn of(&self, database: DatabaseId) -> Vec<SlowRequest> {
        self.kept.lock().iter().filter(|it| it.0 == database).map(|it| it.1.clone()).collect()
    }

    pub fn keep(&self, database: DatabaseId, request: SlowRequest) {
        let mut kept = self.kept.lock();
        let own: Vec<_> = (0..kept.len()).filter(|&at| kept[at].0 == database).collect();
        if own.len() >= KEPT_FOR_DATABASE_MAX {
            kept.remove(own[0]);
        } else if kept.len() >= KEPT_MAX {
            kept.pop_front();
        }
        kept.push_back((database, request));
    }
}

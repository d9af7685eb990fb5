//! Remembers the latest slow requests, with where their time went on the compute and at the store.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_core::activity::{RequestId, Spent};
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::activity::{ReadStoreReads, SlowRequest};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::gateway::Gateway;
use crate::routing::Destination;

const SLOW: Duration = Duration::from_secs(1);
const KEPT_MAX: usize = 1000;
const KEPT_FOR_DATABASE_MAX: usize = 20;
const STORE_READS_MAX: usize = 100;
/// When everything is slow, a sample says as much, and adds no load.
const TRACES_AT_ONCE: usize = 4;
const ANSWER_TIME: Duration = Duration::from_secs(2);

pub struct SlowRequests {
    kept: Mutex<VecDeque<(DatabaseId, SlowRequest)>>,
    turns: Arc<Semaphore>,
}

impl Default for SlowRequests {
    fn default() -> Self {
        Self { kept: Mutex::default(), turns: Arc::new(Semaphore::new(TRACES_AT_ONCE)) }
    }
}

impl SlowRequests {
    pub fn of(&self, database: DatabaseId) -> Vec<SlowRequest> {
        self.kept.lock().iter().filter(|it| it.0 == database).map(|it| it.1.clone()).collect()
    }

    fn keep(&self, database: DatabaseId, request: SlowRequest) {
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

impl Gateway {
    /// Traces a request that has just ended, if it was slow. `outcome` is its compute's account, or its failure's code.
    pub(super) fn note_if_slow(
        self: &Arc<Self>,
        (id, started): (RequestId, Instant),
        to: Destination,
        outcome: Result<(&NodeName, &Spent), &str>,
    ) {
        let took = started.elapsed();
        if took < SLOW {
            return;
        }
        let Ok(turn) = self.slow.turns.clone().try_acquire_owned() else { return };
        let mut request = SlowRequest {
            id,
            ended: Timestamp::now(),
            took,
            gateway: self.node.info.name.clone(),
            outcome: outcome.map(|(compute, spent)| (compute.clone(), spent.clone())).map_err(str::to_owned),
            page_server: None,
            store_reads: Vec::new(),
        };
        let (gateway, grant, name) = (self.clone(), to.grant.clone(), to.name.to_owned());
        let (meant, replica) = (to.meant, to.replica);
        tokio::spawn(async move {
            let to = Destination { grant: &grant, name: &name, meant, replica };
            let Ok(Ok(row)) = timeout(ANSWER_TIME, gateway.routes.row(to)).await else { return };
            if let Some(page_server) = &row.page_server {
                let ask = ReadStoreReads { database: row.id, span: started.elapsed() };
                if let Ok(Ok(mut reads)) = timeout(ANSWER_TIME, gateway.peers.call(page_server, &ask)).await {
                    // Those that a statement waited for matter most.
                    reads.retain(|read| read.start <= took);
                    reads.sort_by_key(|read| (read.class, read.start));
                    reads.truncate(STORE_READS_MAX);
                    reads.sort_by_key(|read| read.start);
                    (request.page_server, request.store_reads) = (Some(page_server.clone()), reads);
                }
            }
            gateway.slow.keep(row.id, request);
            drop(turn);
        });
    }
}

//! Traces slow requests: where their time went on the compute and at the store. Computes keep the traces, since any gateway
//! can ask them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_core::activity::{RequestId, Spent};
use tidewell_core::{NodeName, Timestamp};
use tidewell_wire::activity::{KeepSlowRequest, ReadStoreReads, SlowRequest};
use tokio::time::timeout;

use crate::gateway::Gateway;
use crate::phases;
use crate::routing::Destination;

const SLOW: Duration = Duration::from_secs(1);
const STORE_READS_MAX: usize = 100;
const ANSWER_TIME: Duration = Duration::from_secs(2);

impl Gateway {
    /// Accounts for a request that has just ended, and traces it if it was slow. `outcome` is its compute's account, or its failure's code.
    pub(super) fn note_if_slow(
        self: &Arc<Self>,
        (id, started): (RequestId, Instant),
        to: Destination,
        outcome: Result<(&NodeName, &Spent), &str>,
    ) {
        let took = started.elapsed();
        if took < phases::COUNTED_FROM {
            return;
        }
        if let Ok((_, spent)) = outcome {
            self.metrics.phases.note_request(took, &spent.cost);
        }
        if took < SLOW {
            return;
        }
        let Ok(turn) = self.traces.clone().try_acquire_owned() else { return };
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
            let answered = request.outcome.as_ref().ok().map(|(compute, _)| compute.clone());
            if let Some(keeper) = answered.or_else(|| gateway.computes().pop_first()) {
                timeout(ANSWER_TIME, gateway.peers.call(&keeper, &KeepSlowRequest(row.id, request)))
                    .await
                    .ok();
            }
            drop(turn);
        });
    }
}

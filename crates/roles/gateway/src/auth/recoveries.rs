//! Refuses the tokens of a [`Recovery`] that this catalog doesn't descend from. Their epochs may be above any of its own.
//!
//! The catalog's list changes only in a rebuild, which no compute outlives. So a gateway that starts while the catalog is
//! down goes by the copy in its folder, if a compute from that time still runs.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_hrana::code::AUTH_JWT_INVALID;
use tidewell_node::{Node, read_label};
use tidewell_wire::Ping;
use tidewell_wire::catalog::Answer;
use tidewell_wire::fleet::{NodeInfo, Role};
use tidewell_wire::rebuild::{FIRST_TIMED_EPOCH, ReadRecoveries, Recovery};
use tokio::time::{sleep, timeout};

use crate::failure::{Failure, Result};

const FILE: &str = "recoveries";
const ANSWER_TIME: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct RecordedRecoveries {
    list: Vec<Recovery>,
    computes: Vec<NodeInfo>,
}

impl Format for RecordedRecoveries {
    const NAME: &'static str = "copy of the list of recoveries";
    const MAGIC: [u8; 4] = *b"TWky";
    const VERSION: u16 = 1;
}

pub struct Recoveries {
    node: Arc<Node>,
    /// What the folder had at the start.
    recorded: RecordedRecoveries,
    known: RwLock<Option<Vec<Recovery>>>,
}

impl Recoveries {
    pub fn new(node: Arc<Node>) -> Self {
        let recorded = read_label(&node.args.data_dir.join(FILE)).ok().flatten().unwrap_or_default();
        Self { node, recorded, known: RwLock::default() }
    }

    pub(super) async fn require(&self, id: u64) -> Result<()> {
        let is_known = || self.known.read().iter().flatten().any(|it| it.id == id);
        if self.known.read().is_none() && Box::pin(self.is_record_current()).await {
            self.known.write().get_or_insert_with(|| self.recorded.list.clone());
        }
        if !is_known() {
            Box::pin(self.read()).await?;
        }
        let message = "the token was made after a recovery that the catalog's backup lacked: make a new one";
        is_known().then_some(()).ok_or_else(|| Failure::unauthorized(AUTH_JWT_INVALID, message))
    }

    /// The one that a new token must name: the latest, since keeping old tokens brings an early epoch back.
    pub(super) async fn of(&self, epoch: u32) -> Result<Option<u64>> {
        let may_have_any = self.known.read().as_ref().is_none_or(|list| !list.is_empty());
        let list = if may_have_any || epoch >= FIRST_TIMED_EPOCH { self.read().await? } else { Vec::new() };
        Ok(list.last().map(|it| it.id))
    }

    async fn is_record_current(&self) -> bool {
        let still_runs = |compute: &NodeInfo| {
            let (answer, process) = (self.node.network.link_to(compute).call(&Ping), compute.incarnation);
            async move { answer.await == Ok(process) }
        };
        let answers = FuturesUnordered::from_iter(self.recorded.computes.iter().map(still_runs));
        timeout(ANSWER_TIME, answers.any(ready)).await == Ok(true)
    }

    async fn read(&self) -> Answer<Vec<Recovery>> {
        self.node.catalog.call(&ReadRecoveries).await.inspect(|list| *self.known.write() = Some(list.clone()))
    }

    /// Keeps the list and its copy current, for ever. Every rebuild changes the fleet.
    pub async fn keep(&self) {
        let (mut fleet, mut recorded) = (self.node.watch_fleet(), self.recorded.clone());
        loop {
            let nodes = fleet.borrow_and_update().clone();
            let Ok(list) = self.read().await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let computes = nodes.nodes.values().filter(|it| it.info.role == Role::Compute && it.alive);
            let computes = computes.filter(|_| !list.is_empty()).map(|it| it.info.clone()).collect();
            let present = RecordedRecoveries { list, computes };
            if present != recorded && self.node.record(FILE, &present).await {
                recorded = present;
            }
            fleet.changed().await.expect("the node has the sender");
        }
    }
}

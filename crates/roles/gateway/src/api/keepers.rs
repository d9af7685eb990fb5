//! Log nodes keep a new database's row while the catalog's backup can't, so that creations ride out an outage of the store.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use rand::seq::SliceRandom;
use tidewell_wire::fleet::{NodeInfo, Role};
use tidewell_wire::rebuild::{KeepCreation, ReadEra};
use tidewell_wire::row::Row;

use crate::gateway::Gateway;

const ANSWER_TIME: Duration = Duration::from_secs(4);
/// A rebuild may go on without one machine.
const MACHINES_NEEDED: usize = 2;
const MACHINES_ASKED: usize = 3;

impl Gateway {
    /// Gives whether any rebuild of the catalog of that era will find the row.
    pub(super) async fn leave_with_log_nodes(&self, row: &Row, era: u64) -> bool {
        let fleet = self.node.fleet();
        let mut logs: Vec<_> =
            fleet.nodes.values().filter(|it| it.info.role == Role::Log && !it.is_retired()).collect();
        logs.shuffle(&mut rand::rng());
        logs.sort_by_key(|node| node.takes_work());
        // The last of each machine stays.
        let by_machine: BTreeMap<_, _> = logs.into_iter().map(|node| (&node.info.machine, node)).collect();
        let needed = by_machine.len().clamp(1, MACHINES_NEEDED);
        let mut keepers: Vec<_> = by_machine.into_values().filter(|node| node.takes_work()).collect();
        keepers.shuffle(&mut rand::rng());
        let asks = keepers.into_iter().take(MACHINES_ASKED).map(|node| self.leave_with(&node.info, row));
        let answers: futures::stream::FuturesUnordered<_> = asks.collect();
        let kept = answers.filter(|is_kept| std::future::ready(*is_kept)).take(needed).count().await;
        // A rebuild may have read those nodes before they had it.
        kept == needed && self.node.catalog.call(&ReadEra).await == Ok(era)
    }

    async fn leave_with(&self, keeper: &NodeInfo, row: &Row) -> bool {
        let answer = self.node.network.link(&keeper.address).call(&KeepCreation(row.clone()));
        matches!(tokio::time::timeout(ANSWER_TIME, answer).await, Ok(Ok(Ok(()))))
    }
}

//! Asks the log nodes what their [rosters](tidewell_wire::roster) would tell a rebuild of one of them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use tidewell_net::CallError;
use tidewell_wire::fleet::{NodeInfo, Role};
use tidewell_wire::roster::{ReadRoster, Roster};
use tokio::time::timeout;

use crate::Node;

const ASKED_MAX: usize = 8;
const ANSWER_TIME: Duration = Duration::from_secs(1);

impl Node {
    /// Whether the rosters of two other log machines, or of all that run, pass a test of what they say of this log node.
    pub async fn do_rosters_show(&self, subject: &NodeInfo, test: impl Fn(&Roster) -> bool) -> bool {
        let (fleet, test) = (self.fleet(), &test);
        let running = fleet.nodes.values().filter(|it| it.alive && !it.is_retired()).map(|it| &it.info);
        let others: Vec<_> =
            running.filter(|it| it.role == Role::Log && it.machine != subject.machine).cloned().collect();
        let needed = BTreeSet::from_iter(others.iter().map(|other| &other.machine)).len().min(2);
        let ask = |other: NodeInfo| async move {
            let agrees =
                match timeout(ANSWER_TIME, self.network.link_to(&other).call(&ReadRoster)).await.ok()? {
                    Ok(roster) => test(&roster),
                    // The release before keeps none, and can't be waited for.
                    Err(error) => error == CallError::Unsupported,
                };
            agrees.then_some(other.machine)
        };
        let asked = others.into_iter().sample(&mut rand::rng(), ASKED_MAX);
        let (mut answers, mut machines) =
            (FuturesUnordered::from_iter(asked.into_iter().map(ask)), BTreeSet::new());
        while machines.len() < needed
            && let Some(machine) = answers.next().await
        {
            machines.extend(machine);
        }
        machines.len() >= needed
    }
}

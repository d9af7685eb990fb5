//! A node's own evidence about its links to other nodes and to the store.
//!
//! Nothing on a request's path reports here. The heartbeat's thread reads the links' counters a few times a second,
//! feeds them to the [`Watch`], and carries out its actions. What it finds goes to the leader with a heartbeat, and a
//! node that is cut from this one counts as dead in this node's own view of the fleet.

mod peers;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use rand::seq::IndexedRandom;
use tidewell_core::NodeName;
use tidewell_net::{Link, Network, Router, Traffic};
use tidewell_store_client::Client;
use tidewell_wire::Ping;
use tidewell_wire::fleet::{Fleet, Role, Suspect};
use tidewell_wire::links::{BadLinks, Condition, Echo, Far, ProbeStore};
use tokio::time::{Instant, sleep_until, timeout};

use self::watch::{Action, Activity, Pong, Testimony, Watch, Way};
use crate::{Catalog, Node};

/// How many others of a doubted node's role are tried. It is more than the leader needs to blame this node.
const COMPARED: usize = 8;
const BACKED_UP_BYTES: usize = 64 << 10;
/// More than a jumbo frame holds.
const LARGE_PING_BYTES: usize = 10_000;
const STORE_PROBE_TIME: Duration = Duration::from_millis(500);
const WITNESS_TIME: Duration = Duration::from_secs(1);

impl Node {
    /// Has the links of a further network watched too.
    pub fn watch_network(&self, network: Network) {
        self.links.networks.lock().push(network);
    }

    /// Has the link to the store watched, as this client uses it.
    pub fn watch_store(&self, store: Client) {
        self.links.store.get_or_init(|| store);
    }

    pub(crate) fn link_routes(self: &Arc<Self>, router: Router) -> Router {
        let node = self.clone();
        router.call(|Echo(bytes)| async { bytes }).call(move |ProbeStore(patience)| {
            let node = node.clone();
            async move { node.links.store_answers(patience).await }
        })
    }

    fn publish_links(&self, bad: BadLinks) {
        let before = std::mem::replace(&mut *self.links.bad.lock(), bad.clone());
        self.links.gauge.clear();
        for (far, condition) in &bad {
            let labels = [("to", far.to_string()), ("condition", condition.as_str().to_owned())];
            self.links.gauge.get_or_create(&labels).set(1);
            if before.get(far) != Some(condition) {
                tracing::warn!(to = %far, condition = condition.as_str(), "a link's condition");
            }
        }
        self.stamp.renew();
        self.show_fleet();
        self.refresh_fleet();
    }
}

enum Outcome {
    Pinged(Far, Way, Pong),
    Witnessed(Far, Testimony),
}

struct Watcher {
    node: Arc<Node>,
    aside: Network,
    catalog: Catalog,
    watch: Watch,
    /// As the leader has it, and its watchable nodes by address.
    fleet: Arc<Fleet>,
    names: HashMap<String, Far>,
    /// At the last tick, by network and address.
    traffic: HashMap<(usize, String), (Link, Traffic)>,
    store_traffic: [u64; 2],
    detoured: Vec<Far>,
    pending: FuturesUnordered<BoxFuture<'static, Outcome>>,
}

/// Runs on the heartbeat's thread, whose network and client of the catalog these are.
pub(crate) async fn keep(node: Arc<Node>, aside: Network, catalog: Catalog) {
    let (watch, fleet, names, traffic, store_traffic, detoured, pending) = Default::default();
    let mut watcher =
        Watcher { node, aside, catalog, watch, fleet, names, traffic, store_traffic, detoured, pending };
    let mut last = Instant::now();
    loop {
        let next = last + watcher.watch.tick_time();
        tokio::select! {
            biased;
            Some(outcome) = watcher.pending.next() => match outcome {
                Outcome::Pinged(far, way, pong) => {
                    watcher.watch.pinged(&far, way, pong);
                    if pong != Pong::Failed && let Some(ping) = watcher.watch.follow_up(&far) {
                        watcher.carry_out(ping);
                    }
                    watcher.publish();
                }
                Outcome::Witnessed(far, testimony) => watcher.watch.witnessed(&far, testimony),
            },
            () = sleep_until(next) => {
                watcher.watch.stalled(next.elapsed());
                watcher.tick(std::mem::replace(&mut last, Instant::now()).elapsed());
            }
        }
    }
}

impl Watcher {
    fn tick(&mut self, elapsed: Duration) {
        self.follow_fleet();
        // What was heard counts before the tick, and what was sent is owed an answer from this tick on.
        let activity = self.activity();
        self.detoured = self.find_detours();
        for (far, activity) in &activity {
            self.watch.saw(far, Activity { heard: activity.heard, ..Activity::default() });
        }
        for action in self.watch.tick(elapsed) {
            self.carry_out(action);
        }
        activity.iter().for_each(|(far, activity)| self.watch.saw(far, *activity));
        *self.node.links.stall.lock() = self.watch.stall();
        self.publish();
    }

    fn publish(&self) {
        let mut bad = self.watch.bad_links();
        for far in &self.detoured {
            let condition = bad.entry(far.clone()).or_insert(Condition::Detoured);
            *condition = Condition::Detoured.max(*condition);
        }
        if *self.node.links.bad.lock() != bad {
            self.node.publish_links(bad);
        }
    }

    fn follow_fleet(&mut self) {
        let fleet = self.node.leaders_fleet();
        if Arc::ptr_eq(&fleet, &self.fleet) {
            return;
        }
        let process = |fleet: &Fleet, name: &NodeName| {
            fleet.nodes.get(name).filter(|node| node.alive).map(|node| node.info.incarnation)
        };
        self.names.retain(|_, far| {
            let is_same =
                matches!(far, Far::Node(name) if process(&fleet, name) == process(&self.fleet, name));
            if !is_same {
                self.watch.forget(far);
            }
            is_same
        });
        for node in fleet.nodes.values().filter(|node| node.alive && peers::is_watchable(node.info.role)) {
            if !self.names.contains_key(&node.info.address) {
                self.names.insert(node.info.address.clone(), Far::Node(node.info.name.clone()));
            }
        }
        let wards = peers::wards(&fleet, &self.node.info).into_iter();
        self.watch.set_wards(wards.map(|name| Far::Node(name.clone())).collect());
        self.fleet = fleet;
    }

    fn working_networks(&self) -> Vec<Network> {
        [&self.node.network].into_iter().chain(&*self.node.links.networks.lock()).cloned().collect()
    }

    /// To catalog members too.
    fn find_detours(&self) -> Vec<Far> {
        let networks = self.working_networks();
        let links = networks.iter().chain([&self.aside]).flat_map(Network::dialed_links);
        let peers = links.filter(|link| !link.is_closed() && link.detour().is_some());
        peers.filter_map(|link| Some(Far::Node(link.peer()?.node.clone()))).collect()
    }

    fn activity(&mut self) -> BTreeMap<Far, Activity> {
        let mut all = BTreeMap::<_, Activity>::new();
        for (index, network) in self.working_networks().iter().enumerate() {
            for link in network.dialed_links() {
                let is_meant =
                    |(_, far): &(_, &Far)| matches!(far, Far::Node(name) if link.meant_for() == Some(name));
                let known = link.dialed().and_then(|it| self.names.get_key_value(it));
                let Some((address, far)) = known.filter(is_meant) else {
                    continue;
                };
                let now = link.traffic();
                let before = self.traffic.insert((index, address.clone()), (link.clone(), now));
                let before = before.filter(|(old, _)| *old == link).map(|(_, it)| it).unwrap_or_default();
                if now != before || now.open_calls > 0 {
                    let activity = all.entry(far.clone()).or_default();
                    activity.sent |= now.sent > before.sent;
                    activity.heard |= now.reads > before.reads;
                    activity.awaits_reply |= now.open_calls > 0;
                    activity.is_backed_up |= link.queued_bytes() > BACKED_UP_BYTES;
                }
            }
        }
        if let Some(counters) = self.node.links.store.get().map(Client::counters) {
            let now = [&counters.requests, &counters.answers].map(|count| count.load(Relaxed));
            let before = std::mem::replace(&mut self.store_traffic, now);
            // Only requests beyond the answers are owed one, or the last of every burst would set off a probe.
            let [sent, heard] = [now[0] - before[0], now[1] - before[1]];
            all.insert(Far::Store, Activity { sent: sent > heard, heard: heard > 0, ..Activity::default() });
        }
        all
    }

    fn carry_out(&mut self, action: Action) {
        let node = self.node.clone();
        let outcome = match action {
            Action::Ping(Far::Store, way) => async move {
                let pong = if node.links.store_answers(STORE_PROBE_TIME).await {
                    Pong::Answered(None)
                } else {
                    Pong::Failed
                };
                Outcome::Pinged(Far::Store, way, pong)
            }
            .boxed(),
            Action::Ping(Far::Node(name), way) => {
                let network = if way == Way::Usual { &node.network } else { &self.aside };
                let link = network.link_to(&self.fleet.nodes[&name].info);
                let (sent, is_open) = (Instant::now(), link.peer().is_some());
                let reply = match way {
                    Way::Large => link.call(&Echo(vec![0; LARGE_PING_BYTES])).map_ok(drop).left_future(),
                    Way::Usual | Way::Aside => link.call(&Ping).map_ok(drop).right_future(),
                };
                let pong = move |()| Pong::Answered(is_open.then(|| sent.elapsed()));
                reply
                    .map(move |it| Outcome::Pinged(Far::Node(name), way, it.map_or(Pong::Failed, pong)))
                    .boxed()
            }
            Action::AskWitness(Far::Node(name)) => {
                let (catalog, report) = (self.catalog.clone(), Suspect { node: name, is_silent: true });
                async move {
                    // One that has stopped is declared dead, and so forgotten here, long before `Runs` counts.
                    let testimony = match catalog.call_within(WITNESS_TIME, &report).await {
                        Ok(true) => Testimony::Answers,
                        Ok(false) => Testimony::Runs,
                        Err(_) => Testimony::Nothing,
                    };
                    Outcome::Witnessed(Far::Node(report.node), testimony)
                }
                .boxed()
            }
            // Another page server, since that is where the work would go.
            Action::AskWitness(Far::Store) => {
                let other = self.some_of(Role::Page).choose(&mut rand::rng()).copied();
                let other = other.map(|name| &self.fleet.nodes[name].info);
                let link = other.map_or_else(|| self.aside.unreachable(), |it| self.aside.link_to(it));
                let answer = timeout(WITNESS_TIME, link.call(&ProbeStore(STORE_PROBE_TIME)));
                let testimony =
                    |answer| if answer == Ok(Ok(true)) { Testimony::Answers } else { Testimony::Nothing };
                answer.map(move |answer| Outcome::Witnessed(Far::Store, testimony(answer))).boxed()
            }
            Action::Compare(Far::Store) => return,
            Action::Compare(Far::Node(name)) => {
                let others = self.some_of(self.fleet.nodes[&name].info.role).into_iter();
                let others: Vec<_> = others.map(|name| Far::Node(name.clone())).collect();
                return others.into_iter().for_each(|far| self.watch.include(far));
            }
        };
        self.pending.push(outcome);
    }

    fn some_of(&self, role: Role) -> Vec<&NodeName> {
        peers::following(&self.fleet, &self.node.info.name, COMPARED, |other| other.role == role)
    }
}

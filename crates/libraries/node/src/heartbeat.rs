//! Heartbeats to the catalog's leader, and the news of the fleet that comes back.
//!
//! They have a thread and connections of their own, so that a node that is merely busy doesn't look dead. One goes
//! when it is due, which in a large fleet is seldom, when the node has news, and when the leader asks for one. For
//! that the node *attends* every member. So a leader can reach it through the others, and a new leader needn't wait
//! to be found or dialed.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use tidewell_executor::Executor;
use tidewell_net::{Network, Router};
use tidewell_wire::fleet::{
    Attend, HEARTBEAT_INTERVAL, Heartbeat, Role, Stalls, Summons, Vitals, busy_heartbeat_interval,
};
use tidewell_wire::version::Version;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::name::Title;
use crate::{Node, joined, remembered, version};

/// So that a flood of misses or of news can't become a flood of heartbeats.
const GAP_MIN: Duration = Duration::from_millis(25);
/// The members hear of stalls in such steps, up to the length beyond which a leader grants no more patience.
const STALL_STEP: Duration = Duration::from_millis(8);
const STALL_STEPS_MAX: u32 = 4;
pub const SILENT_AFTER: Duration = Duration::from_secs(2);

pub fn start(node: Arc<Node>) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::Builder::new().name("heartbeat".into()).spawn(move || runtime.block_on(run(node)))?;
    Ok(())
}

async fn run(node: Arc<Node>) {
    let network = node.network.sibling(Executor::tokio());
    network.route(Router::new());
    let catalog = node.catalog.on(network.clone(), 2 * HEARTBEAT_INTERVAL);
    tokio::spawn(crate::timekeeping::keep(network.clone(), node.clone()));
    if !matches!(node.info.role, Role::Catalog | Role::Store) {
        tokio::spawn(crate::links::keep(node.clone(), network.clone(), catalog.clone()));
    }
    let recorder = node.clone();
    tokio::spawn(async move { joined::remember(&recorder).await });
    let recorder = node.clone();
    tokio::spawn(async move { remembered::keep(&recorder).await });
    let heard_version = watch::Sender::new(None);
    tokio::spawn(version::remember(node.clone(), heard_version.subscribe()));
    node.is_disk_judged.subscribe().wait_for(|is_judged| *is_judged).await.ok();
    let (mut attended, mut title) = (HashSet::new(), Title::default());
    let stall = watch::Sender::new(Duration::ZERO);
    loop {
        let began = Instant::now();
        let heartbeat = Heartbeat {
            info: node.present_info(),
            vitals: node.vitals(),
            links: node.links.bad.lock().clone(),
            stall: *node.links.stall.lock(),
            known: node.fleet().version,
        };
        if node.versions().may_use(Version::RELEASE_0_4) {
            let now = STALL_STEP * STALL_STEPS_MAX.min(heartbeat.stall.div_duration_f64(STALL_STEP) as u32);
            stall.send_if_modified(|told| std::mem::replace(told, now) != now);
        }
        node.has_said_ready.fetch_or(heartbeat.vitals.ready, Ordering::Release);
        let mut interval = HEARTBEAT_INTERVAL;
        node.unanswered_since.lock().get_or_insert_with(std::time::Instant::now);
        if let Ok(reply) = catalog.call_within(8 * HEARTBEAT_INTERVAL, &heartbeat).await {
            *node.unanswered_since.lock() = None;
            heard_version.send_replace(reply.version);
            let is_ignored = reply.ignores_the_sender();
            node.witness.hear(reply.notes);
            interval = reply.interval;
            node.update_fleet(reply.update);
            title.review(&node, is_ignored).await;
            // Not before, when the members have enough to do with finding a leader.
            for member in
                members(&node).into_iter().filter(|member| !is_ignored && attended.insert(member.clone()))
            {
                tokio::spawn(attend(node.clone(), network.clone(), member, stall.subscribe()));
            }
        }
        tokio::select! {
            () = sleep_until(began + interval.max(GAP_MIN)) => {}
            () = node.beat_now.notified() => sleep_until(began + GAP_MIN).await,
            () = until_changed(&node, &heartbeat.vitals, began) => {}
        }
    }
}

/// With those that joined later, which may be on no node's list.
fn members(node: &Node) -> Vec<String> {
    [node.args.catalog.clone(), joined::now(node)].concat()
}

/// Returns once the node's vitals are news.
async fn until_changed(node: &Node, was: &Vitals, since: Instant) {
    let gap = busy_heartbeat_interval(node.fleet().nodes.len());
    loop {
        sleep(HEARTBEAT_INTERVAL).await;
        let is = node.vitals();
        if (is.ready, is.is_unsound) != (was.ready, was.is_unsound)
            || since.elapsed() >= gap && load(&is) != load(was)
        {
            break;
        }
    }
}

/// What placement goes by.
fn load(vitals: &Vitals) -> impl PartialEq + use<> {
    (vitals.databases, vitals.waking, vitals.pressure / 50)
}

async fn attend(node: Arc<Node>, network: Network, member: String, mut stall: watch::Receiver<Duration>) {
    loop {
        let link = network.link_to_member(&member);
        if node.allegiance.admits(&link).await {
            let mut summonses = link.stream(&Attend);
            let obey = async {
                while let Some(Ok(summons)) = summonses.next().await {
                    match summons {
                        Summons::News { since, update } if since <= node.fleet().version => {
                            node.update_fleet(update)
                        }
                        Summons::News { .. } | Summons::Beat { from_leader: false } => node.refresh_fleet(),
                        Summons::Beat { from_leader: true } => {
                            node.catalog.leader_is(&member);
                            node.refresh_fleet();
                        }
                    }
                }
            };
            let tell = async {
                drop(stall.wait_for(|stall| !stall.is_zero()).await);
                loop {
                    link.notify(&Stalls(*stall.borrow_and_update()));
                    stall.changed().await.expect("heartbeats never end");
                }
            };
            tokio::select! {
                () = obey => {}
                () = tell => {}
            }
        }
        sleep(busy_heartbeat_interval(node.fleet().nodes.len())).await;
    }
}

impl Node {
    /// Whether heartbeats have gone unanswered for longer than an election takes. A leader that can't commit answers none.
    pub fn is_catalog_silent(&self) -> bool {
        self.unanswered_since.lock().is_some_and(|since| since.elapsed() > SILENT_AFTER)
    }
}

//! The fleet, for operators.

pub(super) mod missing;
mod witnesses;
mod zones;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use serde::Serialize;
use tidewell_hrana::code;
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::{DoZonesBind, ListNodes, NodeInfo, NodeReport, NodeState, log_zones_min};
use tidewell_wire::links::{Condition, Far, Measure};
use tidewell_wire::standstill::Word;
use tidewell_wire::version::Version;
use utoipa::ToSchema;

use self::zones::ZoneRisk;
use super::Shared;
use super::extract::Admin;
use super::upgrade::restarts_safely;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

#[derive(Serialize, ToSchema)]
pub struct NodeList {
    nodes: Vec<Node>,
    /// If not, the list shows only which nodes answer, and none is `healthy`.
    catalog_serves: bool,
    /// Whom the catalog or some databases wait for, and what an operator can do.
    waiting: Option<String>,
    /// Why the cluster would stop if a zone were lost now. Empty if it would go on.
    zone_risks: Vec<ZoneRisk>,
    /// Every commit that isn't uploaded is in two zones, and so will every later one be. Null if the catalog can't say now.
    zones_bind: Option<bool>,
    /// Why a loss of commits could go unreported with this layout of machines. Null if that would take three bad disks.
    witness_risk: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Node {
    name: String,
    role: &'static str,
    address: String,
    machine: String,
    zone: Option<String>,
    /// It answers, has caught up, isn't retired, and hasn't had its work moved for bad links. A log node also holds and syncs its
    /// records, and nothing that it lost is still short of copies.
    healthy: bool,
    alive: bool,
    draining: bool,
    retired: bool,
    /// It is silent, and the catalog or a database waits for it.
    awaited: bool,
    /// It is silent, and the cluster goes on without it until it answers.
    given_up: bool,
    /// How many it works for. On a draining node this is at least 1 until the node can be stopped.
    databases: u64,
    /// How full its tightest budget is, from 0 to 1: a log node's disk, or a gateway's wake queue.
    pressure: f64,
    /// Log bytes that a log node holds, or that a page server has yet to upload.
    backlog_bytes: u64,
    /// Wakes that wait or are under way.
    waking: u64,
    wake_p99_ms: u32,
    /// How many cores its process has lately kept busy.
    cpu_cores: f64,
    /// Its release. Empty until the catalog's leader has heard from it.
    version: String,
    /// The newest version of the cluster that its release knows.
    newest_version: Option<u16>,
    /// The version that its folder requires of a release.
    required_version: Option<u16>,
    /// It is down, or every other node is healthy and enough of them share its role.
    safe_to_restart: bool,
    /// Its links that aren't sound, whichever end has found that.
    bad_links: Vec<BadLink>,
    /// What is done about it on account of its links: `passed over` for new work, `drained` or `replaced`.
    measure: Option<&'static str>,
}

#[derive(Serialize, ToSchema)]
pub struct BadLink {
    /// A node's name, or `the store`.
    peer: String,
    /// `cut`, `silent`, `slow`, `detoured` or `recovering`.
    condition: &'static str,
}

impl Node {
    fn new(report: NodeReport, restarts_safely: impl Fn(&NodeReport) -> bool) -> Self {
        let safe_to_restart = restarts_safely(&report);
        let NodeReport { state, vitals, healthy, links, measure, is_awaited, is_given_up, .. } = report;
        let NodeState { info, alive, draining, retired_disks } = state;
        let link = |(far, it): (Far, Condition)| BadLink { peer: far.to_string(), condition: it.as_str() };
        Self {
            bad_links: links.into_iter().map(link).collect(),
            measure: measure.map(Measure::as_str),
            name: info.name.to_string(),
            role: info.role.as_str(),
            address: info.address,
            machine: info.machine,
            zone: info.zone,
            healthy,
            alive,
            draining,
            retired: retired_disks.contains(&info.disk),
            awaited: is_awaited,
            given_up: is_given_up,
            databases: vitals.databases,
            pressure: f64::from(vitals.pressure) / 1000.0,
            backlog_bytes: vitals.backlog_bytes,
            waking: vitals.waking,
            wake_p99_ms: vitals.wake_p99_ms,
            cpu_cores: f64::from(vitals.millicores) / 1000.0,
            version: vitals.version,
            newest_version: vitals.versions.map(|it| it.newest.0),
            required_version: vitals.versions.and_then(|it| Some(it.cluster?.required.0)),
            safe_to_restart,
        }
    }
}

/// Leaves out the nodes that are gone for good.
pub(super) fn listed(nodes: Vec<NodeReport>) -> Vec<Node> {
    let is_safe = restarts_safely(&nodes);
    let listed = nodes.into_iter().filter(|node| !node.state.is_removed() || node.is_unrepaired);
    listed.map(|node| Node::new(node, &is_safe)).collect()
}

fn named(nodes: Vec<NodeReport>, name: &str) -> Result<NodeReport> {
    let node = nodes.into_iter().find(|node| node.state.info.name.as_str() == name);
    node.ok_or_else(|| Failure::not_found(format_args!("there is no node named {name:?}")))
}

impl Gateway {
    async fn report(&self, name: &str) -> Result<NodeReport> {
        named(self.node.catalog.call(&ListNodes).await?, name)
    }

    async fn command_node(
        &self,
        name: &str,
        command: impl FnOnce(NodeInfo, u64) -> Command,
    ) -> Result<Json<Node>> {
        let NodeReport { state, changed, .. } = self.report(name).await?;
        self.command(&command(state.info, changed)).await?;
        self.node.refresh_fleet();
        // The command has taken effect, which a refusal would deny.
        let unknown = |_| {
            Failure::new(
                StatusCode::INTERNAL_SERVER_ERROR,
                code::OUTCOME_UNKNOWN,
                "the change is recorded, but the catalog then stopped answering",
            )
        };
        let nodes = self.node.catalog.call(&ListNodes).await.map_err(unknown)?;
        let is_safe = restarts_safely(&nodes);
        Ok(Json(Node::new(named(nodes, name)?, is_safe)))
    }
}

/// List the nodes
///
/// One that has been retired and has stopped is left out, once the copies that it held have been made again.
/// It answers while the catalog waits for missing nodes too.
#[utoipa::path(get, path = "/api/v1/nodes", responses((status = 200, body = NodeList)))]
pub async fn list_nodes(State(gateway): Shared, _: Admin) -> Result<Json<NodeList>> {
    let roll = gateway.roll().await?;
    let (catalog_serves, waiting) = (roll.standstill.is_none(), roll.waiting());
    let zone_risks = zones::risks(roll.nodes.iter().map(|node| &node.state));
    let witness_risk = witnesses::risk(roll.nodes.iter().map(|node| &node.state));
    let has_zones = log_zones_min(roll.nodes.iter().map(|node| &node.state)) > 0;
    let zones_bind = if !catalog_serves {
        None
    } else if has_zones && gateway.node.versions().may_use(Version::RELEASE_0_4) {
        gateway.node.catalog.call(&DoZonesBind).await.ok()
    } else {
        Some(false)
    };
    Ok(Json(NodeList {
        nodes: listed(roll.nodes),
        catalog_serves,
        waiting,
        zone_risks,
        zones_bind,
        witness_risk,
    }))
}

/// Start moving a node's work away
///
/// It takes no new work until it restarts or the drain is lifted. Its `databases` falls to 0.
#[utoipa::path(post, path = "/api/v1/nodes/{name}/drain", params(("name" = String, Path)),
    responses((status = 200, body = Node)))]
pub async fn drain(State(gateway): Shared, _: Admin, Path(name): Path<String>) -> Result<Json<Node>> {
    gateway.command_node(&name, |node, seen| Command::Drain { node: node.name, seen, draining: true }).await
}

/// Lift a drain
#[utoipa::path(delete, path = "/api/v1/nodes/{name}/drain", params(("name" = String, Path)),
    responses((status = 200, body = Node)))]
pub async fn undrain(State(gateway): Shared, _: Admin, Path(name): Path<String>) -> Result<Json<Node>> {
    if gateway.report(&name).await?.state.is_retired() {
        return Err(Failure::conflict(
            "CONFLICT",
            format_args!("{name}'s disk is retired, so it takes no work until it starts on an empty folder"),
        ));
    }
    gateway.command_node(&name, |node, seen| Command::Drain { node: node.name, seen, draining: false }).await
}

/// Declare a node's disk lost for good
#[utoipa::path(post, path = "/api/v1/nodes/{name}/retire", params(("name" = String, Path)),
    responses((status = 200, body = Node)))]
pub async fn retire(State(gateway): Shared, _: Admin, Path(name): Path<String>) -> Result<Json<Node>> {
    // The catalog may be waiting for this very node.
    gateway.node.catalog.unstall(Some(Word::Lost(name.as_str().into()))).await;
    gateway.command_node(&name, |node, _| Command::Retire { node: node.name, disk: node.disk }).await
}

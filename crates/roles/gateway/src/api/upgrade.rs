//! Rolling upgrades: which node may be restarted next, and the step that ends the way back.

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use tidewell_wire::catalog::CatalogError;
use tidewell_wire::fleet::{ListNodes, NodeInfo, NodeReport, Role};
use tidewell_wire::version::{Finalize, Laggards};
use utoipa::ToSchema;

use super::Shared;
use super::extract::Admin;
use super::nodes::{Node, listed};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

/// Callers come after the nodes that they call.
const ORDER: [Role; 6] = [Role::Catalog, Role::Log, Role::Page, Role::Compute, Role::Gateway, Role::Store];

#[derive(Serialize, ToSchema)]
pub struct Upgrade {
    /// The version of the messages and stored formats that the cluster uses.
    cluster_version: u16,
    /// A release that doesn't know this version can't run. It is above `cluster_version` while an upgrade is finalized.
    required_version: u16,
    /// The newest version that any running node knows.
    newest_version: u16,
    /// The running nodes that have an older release, in the order in which to upgrade them.
    older: Vec<String>,
    /// The first of `older` that is safe to restart now.
    next: Option<String>,
    nodes: Vec<Node>,
}

/// Whether the cluster goes on serving while a node restarts: the others are healthy, and enough of them share its role.
pub(super) fn restarts_safely(nodes: &[NodeReport]) -> impl Fn(&NodeReport) -> bool + use<> {
    let is_ailing = |node: &NodeReport| !node.healthy && (node.is_unrepaired || !node.state.is_retired());
    let ailing = nodes.iter().filter(|node| is_ailing(node)).count();
    let states: Vec<_> = nodes.iter().map(|node| node.state.clone()).collect();
    move |node| {
        let NodeInfo { name, role, .. } = &node.state.info;
        !node.state.alive
            || ailing == usize::from(is_ailing(node)) && role.is_filled_by(states.iter(), Some(name))
    }
}

impl Gateway {
    async fn upgrade(&self) -> Result<Json<Upgrade>> {
        let (version, nodes) = tokio::try_join!(self.node.ask_version(), self.node.catalog.call(&ListNodes))?;
        let newest_of = |node: &NodeReport| Some(node.vitals.versions.filter(|_| node.state.alive)?.newest);
        let newest = nodes.iter().filter_map(newest_of).fold(version.required, Ord::max);
        let mut older: Vec<_> =
            nodes.iter().filter(|it| newest_of(it).is_some_and(|it| it < newest)).collect();
        older.sort_by_key(|node| ORDER.iter().position(|role| *role == node.state.info.role));
        let (is_safe, name) =
            (restarts_safely(&nodes), |node: &&NodeReport| node.state.info.name.to_string());
        Ok(Json(Upgrade {
            cluster_version: version.in_use.0,
            required_version: version.required.0,
            newest_version: newest.0,
            next: older.iter().find(|node| is_safe(node)).map(name),
            older: older.iter().map(name).collect(),
            nodes: listed(nodes),
        }))
    }
}

/// Show the cluster's version and each node's
#[utoipa::path(get, path = "/api/v1/upgrade", responses((status = 200, body = Upgrade)))]
pub async fn upgrade_status(State(gateway): Shared, _: Admin) -> Result<Json<Upgrade>> {
    gateway.upgrade().await
}

/// Finalize an upgrade
///
/// It gives 409 unless every node that isn't retired runs the new release. No node can go back afterwards.
/// `cluster_version` rises once every node has recorded the change.
#[utoipa::path(post, path = "/api/v1/upgrade/finalize", responses((status = 200, body = Upgrade)))]
pub async fn finalize(State(gateway): Shared, _: Admin) -> Result<Json<Upgrade>> {
    let unanswered = || Failure::outcome_unknown("the catalog didn't answer the call");
    match gateway.node.catalog.call(&Finalize).await {
        // The change has taken effect, which a refusal would deny.
        Ok(Ok(_)) => gateway.upgrade().await.map_err(|_| unanswered()),
        Ok(Err(Laggards { version, nodes })) => {
            let nodes = nodes.iter().map(|node| node.as_str()).collect::<Vec<_>>().join(", ");
            let reason = format_args!(
                "these nodes are down or don't know version {version}: {nodes}. Start each on the new release, \
                 or retire it"
            );
            Err(Failure::conflict("CONFLICT", reason))
        }
        // An earlier copy of the call may have run.
        Err(CatalogError::NotLeader { .. } | CatalogError::Unavailable(_)) => Err(unanswered()),
        Err(refusal) => Err(refusal.into()),
    }
}

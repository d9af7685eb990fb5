//! Which nodes the cluster waits for, and the call that goes on without them.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Serialize;
use tidewell_core::NodeName;
use tidewell_hrana::code;
use tidewell_wire::catalog::CatalogError;
use tidewell_wire::fleet::{ListNodes, NodeReport, Role};
use tidewell_wire::standstill::{Standstill, Word, awaited_log_nodes};
use tokio::time::{Instant, sleep, timeout};
use utoipa::ToSchema;

use crate::api::Shared;
use crate::api::extract::Admin;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A member takes the word only for a node that it has found silent itself, which it does within this time.
const WORD_TIME: Duration = Duration::from_secs(4);
const GO_ON_TIME_MAX: Duration = Duration::from_secs(30);

pub(super) struct Roll {
    pub nodes: Vec<NodeReport>,
    /// Absent if the list is a leader's.
    pub standstill: Option<Standstill>,
}

fn is_heard(node: &NodeReport) -> bool {
    node.state.alive && node.vitals.versions.is_some()
}

impl Roll {
    pub fn waiting(&self) -> Option<String> {
        if let Some(standstill) = &self.standstill {
            return Some(standstill.advice.clone());
        }
        let awaited = || self.nodes.iter().filter(|node| node.is_awaited);
        let names: Vec<_> = awaited().map(|node| node.state.info.name.as_str()).collect();
        let whom = awaited_log_nodes(&names, awaited().any(|node| !node.is_given_up));
        (!names.is_empty()).then(|| format!("some databases wait for {whom}"))
    }

    /// The nodes that keep data, and that the cluster may therefore wait for.
    fn keepers(&self) -> impl Iterator<Item = &NodeReport> {
        let keeps = |node: &&NodeReport| matches!(node.state.info.role, Role::Log | Role::Catalog);
        self.nodes.iter().filter(keeps).filter(|node| !node.state.is_retired())
    }

    fn silent(&self) -> BTreeSet<NodeName> {
        self.keepers().filter(|node| !node.state.alive).map(|node| node.state.info.name.clone()).collect()
    }

    /// Whether the list shows every wait. A database waits for log nodes only once its compute is known to be gone, and the
    /// leader has reviewed its row.
    fn has_every_wait(&self) -> bool {
        let mut computes = self.nodes.iter().filter(|node| node.state.info.role == Role::Compute);
        computes.all(|node| (!node.state.alive || is_heard(node)) && !node.is_unrepaired)
    }

    /// Whether the leader has also heard from each log node, or has given it up.
    fn is_settled(&self) -> bool {
        let mut logs = self.keepers().filter(|node| node.state.info.role == Role::Log);
        logs.all(|node| node.is_given_up || is_heard(node)) && self.has_every_wait()
    }
}

impl Gateway {
    /// The leader's list or, while the catalog waits, a member's.
    pub(super) async fn roll(&self) -> Result<Roll> {
        let catalog = &self.node.catalog;
        let from_leader = async {
            loop {
                match catalog.call(&ListNodes).await {
                    Err(CatalogError::Awaits(_)) => sleep(LOOK_EVERY).await,
                    answer => return Ok(Roll { nodes: answer?, standstill: None }),
                }
            }
        };
        let from_member = async {
            loop {
                sleep(LOOK_EVERY).await;
                let Some(standstill) = catalog.standstill().await else { continue };
                return match catalog.call_roll().await {
                    nodes if nodes.is_empty() => Err(Failure::unavailable(standstill.advice)),
                    nodes => Ok(Roll { nodes, standstill: Some(standstill) }),
                };
            }
        };
        tokio::select! {
            biased;
            roll = from_leader => roll,
            roll = from_member => roll,
        }
    }

    /// Repeats the word until it has had its effect, and gives the list as it is then.
    async fn go_on(&self, mut roll: Roll) -> Roll {
        let (mut waiting, mut since, silent) = (roll.waiting(), Instant::now(), roll.silent());
        loop {
            self.node.catalog.unstall(Some(Word::GiveUp(roll.silent().into_iter().collect()))).await;
            sleep(LOOK_EVERY).await;
            let Ok(next) = self.roll().await else { continue };
            roll = next;
            if waiting != roll.waiting() {
                (waiting, since) = (roll.waiting(), Instant::now());
            }
            let is_final = waiting.is_some() || roll.has_every_wait();
            // A member that runs is listed as down until it has caught up with the new leader.
            let is_done = waiting.is_none() && roll.is_settled() && roll.silent().is_subset(&silent);
            if is_done || is_final && since.elapsed() >= WORD_TIME {
                return roll;
            }
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct GoneOn {
    /// The silent log nodes and catalog members.
    without: Vec<String>,
}

/// Go on without the silent log nodes and catalog members
///
/// Each counts as the one bad disk until it answers again, so this can lose commits if another node's disk has been
/// restored from a copy or is damaged. It returns once the catalog serves. If something must still wait, it gives 409,
/// and the rest goes on.
#[utoipa::path(post, path = "/api/v1/nodes/go-on", responses((status = 200, body = GoneOn)))]
pub async fn go_on(State(gateway): Shared, _: Admin) -> Result<Json<GoneOn>> {
    let roll = gateway.roll().await?;
    let silent = roll.silent();
    let roll = timeout(GO_ON_TIME_MAX, gateway.go_on(roll)).await.map_err(|_| {
        let message =
            "the silent nodes are given up, but the catalog can't say yet whether anything still waits";
        Failure::new(StatusCode::INTERNAL_SERVER_ERROR, code::OUTCOME_UNKNOWN, message)
    })?;
    // A new leader lists a member as it last was, until it has heard from it or has waited for it.
    let is_unheard =
        |node: &NodeReport| node.vitals.versions.is_none() && silent.contains(&node.state.info.name);
    let without = roll.keepers().filter(|node| !node.state.alive || is_unheard(node));
    let states = roll.nodes.iter().map(|node| &node.state);
    let zones =
        if tidewell_wire::fleet::log_zones_min(states.clone()) > 0 { ", in at least two zones" } else { "" };
    let can_wake = Role::Log.is_filled_by(states, None);
    let lack = (!can_wake)
        .then(|| format!("no database can wake until log nodes take work on three machines{zones}"));
    match roll.waiting().or(lack) {
        Some(waiting) => Err(Failure::conflict("CONFLICT", format_args!("even so, {waiting}"))),
        None => Ok(Json(GoneOn { without: without.map(|node| node.state.info.name.to_string()).collect() })),
    }
}

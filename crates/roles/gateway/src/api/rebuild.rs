//! The latest rebuild's report, and the end of what it holds.

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tidewell_node::TEAM_LEASE;
use tidewell_wire::catalog::Command;
use tidewell_wire::rebuild::{Acceptance, Hold, OldTokens, ReadRebuild, RebuildReport};
use utoipa::ToSchema;

use super::Shared;
use super::extract::{Admin, Input, rfc3339};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

#[derive(Serialize, ToSchema)]
pub struct Rebuild {
    /// It rises with each rebuild, and no other recovery has it.
    number: u64,
    #[schema(format = DateTime)]
    rebuilt_at: String,
    /// Teams' and databases' tokens from before it are refused.
    tokens_suspended: bool,
    /// No object from before it is deleted.
    deletion_held: bool,
    report: Vec<String>,
}

impl From<(RebuildReport, Hold)> for Rebuild {
    fn from((report, hold): (RebuildReport, Hold)) -> Self {
        Self {
            number: report.number,
            rebuilt_at: rfc3339(report.at),
            tokens_suspended: hold.suspends_tokens,
            deletion_held: hold.keeps_objects,
            report: report.lines,
        }
    }
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Tokens {
    Keep,
    Revoke,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RebuildAcceptance {
    /// That of the report that you have read. If there has been a later rebuild, the call is refused.
    number: Option<u64>,
    /// What becomes of the suspended tokens.
    tokens: Option<Tokens>,
    /// Let garbage and erased databases from before the rebuild leave the store.
    #[serde(default)]
    allow_deletion: bool,
}

/// Show the latest rebuild's report, and what it still holds
#[utoipa::path(get, path = "/api/v1/rebuild", responses((status = 200, body = Rebuild)))]
pub async fn show_rebuild(State(gateway): Shared, _: Admin) -> Result<Json<Rebuild>> {
    Ok(Json(latest(&gateway).await?.into()))
}

/// Accept the latest rebuild's report
///
/// A rebuild that can't prove its backup whole suspends earlier tokens and deletes no earlier object until then. The two can be
/// accepted in separate calls.
#[utoipa::path(post, path = "/api/v1/rebuild/accept", request_body = RebuildAcceptance,
    responses((status = 200, body = Rebuild)))]
pub async fn accept_rebuild(
    State(gateway): Shared,
    _: Admin,
    Input(RebuildAcceptance { number, tokens, allow_deletion }): Input<RebuildAcceptance>,
) -> Result<Json<Rebuild>> {
    if tokens.is_none() && !allow_deletion {
        return Err(Failure::bad_request("give `tokens`, `allow_deletion` or both"));
    }
    let tokens = tokens.map(|tokens| match tokens {
        Tokens::Keep => OldTokens::Keep,
        Tokens::Revoke => OldTokens::Revoke,
    });
    let (report, hold) = latest(&gateway).await?;
    let acceptance =
        Acceptance { number: number.unwrap_or(report.number), tokens, allows_deletion: allow_deletion };
    if let Some(reason) = objection(acceptance, &report, &hold) {
        return Err(Failure::conflict("CONFLICT", reason));
    }
    let free = async {
        loop {
            gateway.command(&Command::AcceptRebuild(acceptance)).await?;
            let (report, left) = latest(&gateway).await?;
            if !(tokens.is_some() && left.suspends_tokens || allow_deletion && left.keeps_objects) {
                return Ok((report, left));
            }
        }
    };
    let accepted = gateway.durably(free).await?;
    if tokens == Some(OldTokens::Keep) && hold.suspends_tokens {
        // Until then a node may go by a team's suspended epoch, and a primary may not have read it again.
        tokio::time::sleep(2 * TEAM_LEASE).await;
    }
    Ok(Json(accepted.into()))
}

async fn latest(gateway: &Gateway) -> Result<(RebuildReport, Hold)> {
    let latest = gateway.node.catalog.call(&ReadRebuild).await?;
    latest.ok_or_else(|| Failure::not_found("the catalog has no report of a rebuild"))
}

fn objection(acceptance: Acceptance, report: &RebuildReport, hold: &Hold) -> Option<String> {
    let reason = match acceptance.tokens {
        _ if acceptance.number != report.number => format!("the latest rebuild is number {}: read its report", report.number),
        Some(OldTokens::Keep) if report.tokens == Some(OldTokens::Revoke) => {
            "the rebuild or its acceptance has revoked the tokens: make new ones".into()
        }
        Some(OldTokens::Revoke) if report.tokens == Some(OldTokens::Keep) => {
            "the rebuild or its acceptance has kept the tokens: revoke them with `tidewell teams revoke-tokens` and \
             `tidewell db revoke-tokens`"
                .into()
        }
        _ if acceptance.allows_deletion && !hold.orphans.is_empty() => format!(
            "these databases may be branches, whose pages would be deleted: {}. Put their heads back and rebuild again, or erase them",
            hold.orphans.join(", ")
        ),
        _ => return None,
    };
    Some(reason)
}

//! Making and revoking the tokens of databases and of teams. None is stored, so a revocation covers all of a database's or a team's at once.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewell_core::{TeamId, Timestamp};
use tidewell_hrana::code;
use tidewell_node::TEAM_LEASE;
use tidewell_wire::catalog::{Command, Refusal, RowsChanged};
use tidewell_wire::guard::Guard;
use tidewell_wire::keyring::{ReadRevocations, TeamRevoked};
use tidewell_wire::names::ReadAllOusted;
use tidewell_wire::row::Row;
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{Admin, Database, Input, Name, Query, rfc3339};
use crate::auth::{Grant, Secret};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Meant;

const LIFE_S_MAX: u64 = 100 * 366 * 24 * 60 * 60;

#[derive(PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    ReadWrite,
    ReadOnly,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    pub access: Access,
    /// Without it, the token lasts until it is revoked.
    pub expires_in_s: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TeamRevocation {
    /// Leave the tokens of its databases valid, as when a token that hasn't leaked is replaced.
    keep_database_tokens: Option<bool>,
}

#[derive(Serialize, ToSchema)]
pub struct Token {
    token: String,
    #[schema(format = DateTime)]
    expires_at: Option<String>,
}

impl Token {
    pub(super) async fn new(gateway: &Gateway, secret: &Secret, grant: &Grant) -> Result<Self> {
        let token = gateway.authority.issue(secret, grant).await?;
        Ok(Self { token, expires_at: grant.expires().map(rfc3339) })
    }
}

pub(super) fn expiry(expires_in_s: Option<u64>) -> Result<Option<Timestamp>> {
    if expires_in_s.is_some_and(|seconds| !(1..=LIFE_S_MAX).contains(&seconds)) {
        return Err(Failure::bad_request(format_args!("expires_in_s must be from 1 to {LIFE_S_MAX}")));
    }
    Ok(expires_in_s.map(|seconds| Timestamp(Timestamp::now().0 + seconds * 1000)))
}

/// Make a token for one database's SQL
#[utoipa::path(post, path = "/api/v1/databases/{name}/tokens", params(("name" = String, Path)),
    request_body = TokenRequest, responses((status = 200, body = Token)))]
pub async fn issue(
    State(gateway): Shared,
    Database { grant, row }: Database,
    secret: Secret,
    Input(TokenRequest { access, expires_in_s }): Input<TokenRequest>,
) -> Result<Json<Token>> {
    let expires = expiry(expires_in_s)?;
    // The row was then read before any revocation of the team's tokens, which will therefore cover this one.
    gateway.authority.confirm(&grant).await?;
    let new = Grant::for_database(&row, access == Access::ReadOnly, expires).made_by(&grant);
    Token::new(&gateway, &secret, &new).await.map(Json)
}

/// Revoke all of a database's tokens
///
/// It holds everywhere when the call returns, which takes up to 10 seconds if a compute is cut off.
#[utoipa::path(delete, path = "/api/v1/databases/{name}/tokens", params(("name" = String, Path)),
    responses((status = 204)))]
pub async fn revoke(
    State(gateway): Shared,
    meant: Meant,
    Database { grant, row }: Database,
) -> Result<StatusCode> {
    let revoke = |row: Row| gateway.revoke_tokens(grant.guard().on(&row), row);
    gateway.durably(gateway.or_on_successor(&grant, meant, row, revoke)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Make another token for a team
#[utoipa::path(post, path = "/api/v1/teams/{name}/tokens", params(("name" = String, Path)),
    responses((status = 200, body = Token)))]
pub async fn issue_for_team(
    State(gateway): Shared,
    _: Admin,
    secret: Secret,
    Name(name): Name,
) -> Result<Json<Token>> {
    let team = gateway.team(&Grant::Admin, &name).await?;
    Token::new(&gateway, &secret, &Grant::for_team(&name, team.id, team.token_epoch)).await.map(Json)
}

/// Revoke all of a team's tokens, and those of its databases
///
/// A team's token can make tokens for its databases, so a leak would outlive the first alone. The call takes four seconds
/// or more, and returns when no gateway accepts any of them.
#[utoipa::path(delete, path = "/api/v1/teams/{name}/tokens", params(("name" = String, Path), TeamRevocation),
    responses((status = 204)))]
pub async fn revoke_for_team(
    State(gateway): Shared,
    _: Admin,
    Name(name): Name,
    Query(TeamRevocation { keep_database_tokens }): Query<TeamRevocation>,
) -> Result<StatusCode> {
    let revocation = async {
        let epoch = gateway.team(&Grant::Admin, &name).await?.token_epoch;
        gateway.command(&Command::RevokeTeamTokens { name: name.clone(), epoch }).await?;
        gateway.spread_revocations(&Grant::Admin, &name, |_| keep_database_tokens != Some(true)).await
    };
    gateway.durably(revocation).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn unfinished(why: impl std::fmt::Display) -> Failure {
    let message = format!("the revocation is recorded, but {why}; repeat the call");
    Failure::new(StatusCode::INTERNAL_SERVER_ERROR, code::OUTCOME_UNKNOWN, message)
}

impl Gateway {
    /// Returns once no node takes a token of the team's that the catalog has revoked. It also revokes the tokens of the
    /// databases that `also` picks.
    pub(super) async fn spread_revocations(
        &self,
        caller: &Grant,
        team: &str,
        also: impl Fn(&Row) -> bool,
    ) -> Result<()> {
        // The margin is for clocks that run at different rates.
        let leases_end = tokio::time::sleep(TEAM_LEASE.mul_f32(1.02));
        let tell_all = async {
            let shares = &self.revocations;
            let _turn = self
                .turn(
                    caller.team().map_or_else(|| shares.exempt(), |team| shares.of(TeamId::of(team))),
                    "revocations",
                )
                .await?;
            let (_, revocations) =
                self.node.catalog.call(&ReadRevocations(team.into())).await?.unwrap_or_default();
            let news =
                |database| TeamRevoked { database, team: team.into(), revocations: revocations.clone() };
            let visit = async |row: Row| {
                let told = self.tell_primary(row.clone(), |row| news(Some(row.id)));
                if !also(&row) {
                    return told.await;
                }
                // It goes by ids, and is to be finished whatever becomes of the caller's token.
                let (told, revoked) = tokio::join!(told, self.revoke_tokens(Guard::default(), row));
                told.and(revoked)
            };
            self.for_each_database(team, visit).await?;
            Ok((news(None), self.node.catalog.call(&ReadAllOusted).await?))
        };
        let (news, ousted) = tell_all.await.map_err(|failure: Failure| {
            unfinished(format!(
                "some of the team's databases may still take the tokens ({})",
                failure.message
            ))
        })?;
        // A primary that has been replaced unawares goes by what it was told, for as long as it answers reads.
        join_all(ousted.iter().map(|(node, left)| self.ask_or_outwait(node, *left, &news))).await;
        leases_end.await;
        Ok(())
    }

    /// Returns once every compute that can still answer for a database has its row.
    pub(super) async fn tell_computes(&self, row: Row) -> Result<()> {
        // A primary has no lease to outwait, since commits must not need the catalog.
        self.tell_readers(self.tell_primary(row, |row| RowsChanged(vec![row.clone()])).await?).await
    }

    /// Gives the row as the revocation left it.
    async fn revoke_tokens(&self, guard: Guard, row: Row) -> Result<Row> {
        let command = Command::RevokeTokens { database: row.id, epoch: row.token_epoch };
        let applied = self.propose(&guard.over(command)).await?;
        let Some(after) = applied.row.filter(|after| after.token_epoch > row.token_epoch) else {
            return Err(applied.verdict.err().unwrap_or(Refusal::Superseded).into());
        };
        // Before version 8, an upload records no successor.
        if after.deleted && after.extras.awaits_upload && after.successor().is_none() {
            return Err(unfinished("an upload may have taken the tokens to a new database meanwhile"));
        }
        self.routes.forget_database(&row);
        let told = self.tell_computes(after.clone()).await;
        told.map(|()| after).map_err(|_| unfinished("the database's computes may not have heard"))
    }
}

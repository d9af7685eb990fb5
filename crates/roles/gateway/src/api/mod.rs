//! The management API. Each handler carries its own OpenAPI description, so the two can't drift apart.

mod activity;
mod aging;
mod answers;
mod audit;
mod backup;
mod branch;
mod budgets;
mod changes;
mod create;
mod databases;
mod deletion;
mod downloads;
mod each;
mod extract;
mod files;
mod guard;
mod history;
mod keyring;
mod losses;
mod nodes;
mod platform;
mod previews;
mod reading;
mod reads;
mod rebuild;
mod rename;
mod set_aside;
mod slow;
mod slow_start;
mod state;
mod strays;
mod suspects;
mod suspend;
pub mod sync;
mod teams;
mod tokens;
mod upgrade;
mod upload;
mod usage;
mod warm;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::routing::get;
use bytes::Bytes;
use tidewell_wire::catalog::{Applied, Command};
use utoipa::OpenApi;
use utoipa::openapi::path::{ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Object, Ref, ResponseBuilder, Type};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::each::take_over_migrations;
use self::each::{migrations, query};
pub use self::usage::FIGURES as USAGE_FIGURES;

use self::keyring::{groups, named_tokens, signing_keys};
use crate::failure::{ErrorBody, Failure, Result};
use crate::gateway::Gateway;

type Shared = State<Arc<Gateway>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Tidewell", description = "Manages a Tidewell cluster's databases, teams and nodes."),
    components(schemas(ErrorBody)),
    security(("token" = []))
)]
struct Description;

pub fn router(gateway: Arc<Gateway>) -> anyhow::Result<Router> {
    let (router, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(databases::list, create::create))
        .routes(routes!(databases::show, databases::configure, deletion::delete))
        .routes(routes!(deletion::list_deleted))
        .routes(routes!(deletion::undelete))
        .routes(routes!(deletion::erase))
        .routes(routes!(audit::list_calls))
        .routes(routes!(changes::list_changes))
        .routes(routes!(files::import, files::export))
        .routes(routes!(suspend::suspend))
        .routes(routes!(rename::rename))
        .routes(routes!(warm::warm))
        .routes(routes!(set_aside::reinstate))
        .routes(routes!(losses::accept))
        .routes(routes!(suspects::report_damage))
        .routes(routes!(activity::statements))
        .routes(routes!(activity::running))
        .routes(routes!(slow::slow_requests))
        .routes(routes!(activity::cancel))
        .routes(routes!(activity::busiest))
        .routes(routes!(history::commit))
        .routes(routes!(history::restore))
        .routes(routes!(previews::reset))
        .routes(routes!(previews::set_expiry))
        .routes(routes!(previews::diff))
        .routes(routes!(migrations::list_migrations, migrations::start_migration))
        .routes(routes!(migrations::show_migration))
        .routes(routes!(migrations::stop_migration))
        .routes(routes!(migrations::resume_migration))
        .routes(routes!(query::query_each))
        .routes(routes!(tokens::issue, tokens::revoke))
        .routes(routes!(usage::totals))
        .routes(routes!(usage::hours))
        .routes(routes!(teams::list_teams, teams::create_team))
        .routes(routes!(teams::show_team, teams::delete_team))
        .routes(routes!(teams::set_quota))
        .routes(routes!(budgets::block_team, budgets::unblock_team))
        .routes(routes!(tokens::issue_for_team, tokens::revoke_for_team))
        .routes(routes!(teams::account))
        .routes(routes!(groups::list_groups, groups::create_group))
        .routes(routes!(groups::delete_group))
        .routes(routes!(groups::issue_for_group, groups::revoke_for_group))
        .routes(routes!(named_tokens::list_tokens, named_tokens::create_token))
        .routes(routes!(named_tokens::revoke_token))
        .routes(routes!(signing_keys::list_keys, signing_keys::add_key))
        .routes(routes!(signing_keys::remove_key))
        .routes(routes!(nodes::list_nodes))
        .routes(routes!(nodes::drain, nodes::undrain))
        .routes(routes!(nodes::retire))
        .routes(routes!(nodes::missing::go_on))
        .routes(routes!(rebuild::show_rebuild))
        .routes(routes!(rebuild::accept_rebuild))
        .routes(routes!(upgrade::upgrade_status))
        .routes(routes!(upgrade::finalize))
        .split_for_parts();
    describe_common_parts(&mut description);
    let calls = strays::Calls::new(gateway.clone(), &description);
    let description = Bytes::from(description.to_pretty_json()?);
    let own = router
        .route_layer(axum::middleware::from_fn_with_state(calls, strays::refuse))
        .route_layer(axum::middleware::from_fn_with_state(gateway.clone(), audit::record))
        .route_layer(axum::middleware::from_fn_with_state(gateway.clone(), answers::charge))
        .route("/api/v1/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], description)))
        .merge(crate::console::router())
        .route("/v1/upload", axum::routing::post(upload::upload))
        .fallback(async || Failure::not_found("there is no such call: /api/v1/openapi.json lists them"))
        .method_not_allowed_fallback(no_such_method)
        .with_state(gateway.clone());
    Ok(platform::router(gateway, own.clone()).merge(own))
}

async fn no_such_method() -> Failure {
    Failure::new(StatusCode::METHOD_NOT_ALLOWED, "METHOD_NOT_ALLOWED", "the call has no such method")
}

/// Every call takes a token, and fails with the same body.
fn describe_common_parts(description: &mut openapi::OpenApi) {
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", token);
    let failure = ResponseBuilder::new()
        .description("A failure. After 429 or 503, nothing has changed, and `Retry-After` is set.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorBody"))))
        .build();
    let meant = ParameterBuilder::new()
        .name(crate::routing::DATABASE_ID)
        .parameter_in(ParameterIn::Header)
        .description(Some(
            "The `id` of the database that is meant, or of a new one's source. Any other gives 404.",
        ))
        .schema(Some(Object::with_type(Type::String)))
        .build();
    for (url, path) in &mut description.paths.paths {
        // A list and an import name no database that exists.
        let naming = match url.strip_prefix("/api/v1/databases") {
            Some("") => vec![&mut path.post],
            Some(_) => vec![&mut path.get, &mut path.post, &mut path.patch, &mut path.delete],
            None => Vec::new(),
        };
        for operation in naming.into_iter().flatten() {
            operation.parameters.get_or_insert_default().push(meant.clone().into());
        }
        let operations = [&mut path.get, &mut path.put, &mut path.post, &mut path.patch, &mut path.delete];
        for operation in operations.into_iter().flatten() {
            operation.responses.responses.insert("default".into(), failure.clone().into());
        }
    }
}

impl Gateway {
    async fn propose(&self, command: &Command) -> Result<Applied> {
        Ok(self.send_command(command).await?.answer)
    }

    /// Proposes a command, and takes its refusal for a failure.
    async fn command(&self, command: &Command) -> Result<Option<tidewell_wire::row::Row>> {
        let Applied { verdict, row } = self.propose(command).await?;
        Ok(verdict.map(|()| row)?)
    }

    /// Runs work to its end even if its client goes away, so that it never leaves objects half made.
    async fn to_the_end<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        outcome_of(self.tasks.spawn(backup::CALL.scope(backup::present_call(), work))).await
    }
}

/// Work that the gateway's end has cut short may have taken effect.
async fn outcome_of<T>(work: tokio::task::JoinHandle<Result<T>>) -> Result<T> {
    work.await.map_err(|_| Failure::outcome_unknown("the gateway stopped"))?
}

#[cfg(test)]
mod tests {
    use tidewell_hrana::code;

    use super::*;

    #[tokio::test]
    async fn a_call_that_is_cut_short_has_an_unknown_outcome() {
        let work = tokio::spawn(std::future::pending::<Result<()>>());
        work.abort();
        assert_eq!(outcome_of(work).await.unwrap_err().code, code::OUTCOME_UNKNOWN);
    }
}

//! The file for a database that awaits one. It comes to the database's own host, under any token that may write there.
//!
//! The file is imported under a new id, so a failed upload leaves nothing behind, and can be tried again. The new row then
//! takes the place of the one that waited.

use axum::Json;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use serde_json::json;
use tidewell_transfer::InWalMode;
use tidewell_wire::audit::CallKind;
use tidewell_wire::catalog::Refusal;
use tidewell_wire::keyring::Access;

use super::create::successor_of;
use super::{Shared, audit};
use crate::auth::bearer;
use crate::body::Lingering;
use crate::failure::{Failure, Result};
use crate::pace;
use crate::sql::Address;

pub async fn upload(State(gateway): Shared, request: Request) -> Result<Response> {
    let (head, body) = request.into_parts();
    let (body, address) = (Lingering::new(body), Address::of_head(&head, &gateway.options.domain));
    let grant = gateway.authority.authenticate(bearer(&head.headers)).await?;
    let waiting = gateway.routes.row(address.destination(&grant)?).await?;
    if grant.access() == Access::ReadOnly {
        return Err(Failure::forbidden("the token is read-only"));
    } else if !waiting.extras.awaits_upload {
        return Err(Failure::conflict(
            "CONFLICT",
            "the database awaits no upload: it needs a seed of type database_upload, and takes one file",
        ));
    } else if let Some(setting) = waiting.settings.limits.block_on_writes() {
        return Err(Refusal::Blocked(setting.into()).into());
    }
    let about = json!({"database": waiting.own_name()}).to_string();
    let mut entry = audit::new_entry(&grant, &head.method, &head.uri, &about);
    entry.team.clone_from(&waiting.team);
    let row = successor_of(waiting);
    let import = async {
        let imported =
            gateway.to_the_end(gateway.clone().import(grant.clone(), row, body, InWalMode::Note)).await;
        imported.map(|(_, notes)| Json(json!({"notes": notes}))).into_response()
    };
    let cost = pace::cost(&head.method, head.uri.path());
    gateway.recorded(&grant, vec![entry], CallKind::Routine, Some(cost), import).await
}

//! Passes on damage that was found past the caches, which may be hiding it from the database's own nodes.

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tidewell_core::{Position, Suspect};
use tidewell_layer_format::ObjectId;
use tidewell_layer_reader::Head;
use tidewell_layer_writer::confirm_pieces;
use tidewell_wire::catalog::Command;
use tidewell_wire::page::{CheckCommits, PageError};
use tidewell_wire::row::Row;
use tidewell_wire::version::Version;
use utoipa::ToSchema;

use super::Shared;
use super::extract::{Admin, Database, Input};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DamageReport {
    /// The last part of the object's key.
    object: String,
    /// The offset and the length of the piece that has a bad checksum, unless the object is missing or cut short.
    #[schema(value_type = Option<Vec<u32>>)]
    piece: Option<(u32, u32)>,
}

/// Report an object that is missing or damaged
///
/// `tidewell check` makes this call. The database's page server asks the store before the next commit, and refuses commits if
/// the report is true and the present state uses the object.
#[utoipa::path(post, path = "/api/v1/databases/{name}/damage", params(("name" = String, Path)),
    request_body = DamageReport, responses((status = 200, body = DamageReport)))]
pub async fn report_damage(
    State(gateway): Shared,
    _: Admin,
    Database { row, .. }: Database,
    Input(report): Input<DamageReport>,
) -> Result<Json<DamageReport>> {
    let object =
        ObjectId::named(&report.object).ok_or_else(|| Failure::bad_request("that is no object's name"))?;
    gateway.note_suspect(&row, object.suspected(report.piece)).await?;
    Ok(Json(report))
}

impl Gateway {
    /// A branch or a copy would inherit the damage, and nothing that says so.
    pub(super) async fn require_no_known_damage(&self, source: &Row, position: Position) -> Result<()> {
        let suspects = &[&source.extras.suspects[..], &self.check_commits(source, position).await?].concat();
        let Some(head) = source.head.as_ref().filter(|_| !suspects.is_empty()) else { return Ok(()) };
        let store = self.transfers.store();
        let confirm =
            async { confirm_pieces(&Head::open(&store, source.id, head).await?, position, suspects).await };
        self.read_stored(source, Box::pin(confirm)).await
    }

    /// Has the source's page server look for damage that its caches hide under the latest commits. A server that is gone has
    /// taken those caches with it, and a database that has none has had its check.
    async fn check_commits(&self, source: &Row, position: Position) -> Result<Vec<Suspect>> {
        let may_ask = self.node.versions().may_use(Version::RELEASE_0_5);
        let Some(server) = source.page_server.as_ref().filter(|_| may_ask) else { return Ok(Vec::new()) };
        match self.peers.call(server, &CheckCommits { database: source.id, position }).await {
            Ok(Ok(suspects)) => Ok(suspects),
            Ok(Err(PageError::Unavailable(cause))) => Err(Failure::unavailable(cause)),
            _ => Ok(self.reread(source).await?.extras.suspects),
        }
    }

    pub(super) async fn note_suspect(&self, row: &Row, suspect: Suspect) -> Result<()> {
        let note = Command::NoteSuspect { database: row.id, suspect, is_cleared: false };
        Ok(self.node.catalog.call(&note).await?.verdict?)
    }
}

//! SQLite files in and out. Both stream, through a compressed spool in the gateway's folder.

use std::io;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{Stream, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tidewell_shares::{Permit, Share};
use tidewell_sqlite_file::MAGIC;
use tidewell_transfer as transfer;
use tidewell_transfer::InWalMode;
use tidewell_wire::keyring::Access;
use tidewell_wire::row::Row;
use utoipa::{IntoParams, ToSchema};

use super::create::with_head;
use super::databases::{DatabaseDetail, SettingsChange};
use super::extract::{Exporter, Manager, Name, Query, Time};
use super::history::{Pinned, Point};
use super::reading::Reading;
use super::{Shared, slow_start};
use crate::auth::Grant;
use crate::body::Lingering;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::meter::Till;
use crate::routing::Meant;

const FILE_BYTES_MAX: u64 = 256 << 30;
/// What an export reads ahead, and the chunk that is being sent.
const EXPORT_BUFFER_BYTES: usize = 5 << 20;
const SQLITE_FILE: &str = "application/vnd.sqlite3";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ImportSettings {
    idle_timeout_ms: Option<u64>,
    history_ms: Option<u64>,
    concurrent_transactions: Option<bool>,
    row_changes: Option<bool>,
    delete_protection: Option<bool>,
    /// For the admin: the team that will own it.
    team: Option<String>,
    group: Option<String>,
    /// Says that the file was closed, and has no `-wal` file. One in WAL mode is refused without this.
    closed: Option<bool>,
}

#[derive(Serialize, ToSchema)]
pub struct ImportedDatabase {
    #[serde(flatten)]
    database: DatabaseDetail,
    /// How it differs from the file, in sentences.
    notes: Vec<String>,
}

/// Create a database from a SQLite file
#[utoipa::path(put, path = "/api/v1/databases/{name}/file", params(("name" = String, Path), ImportSettings),
    request_body(content = String, content_type = "application/vnd.sqlite3"),
    responses((status = 201, body = ImportedDatabase)))]
pub async fn import(
    State(gateway): Shared,
    caller: Result<Manager>,
    name: Result<Name>,
    settings: Result<Query<ImportSettings>>,
    body: Body,
) -> Result<(StatusCode, Json<ImportedDatabase>)> {
    let body = Lingering::new(body);
    let (Manager(grant), Name(name)) = (caller?, name?);
    let Query(ImportSettings {
        idle_timeout_ms,
        history_ms,
        concurrent_transactions,
        row_changes,
        delete_protection,
        team,
        group,
        closed,
    }) = settings?;
    let in_wal_mode = if closed == Some(true) { InWalMode::Accept } else { InWalMode::Refuse };
    let settings = SettingsChange {
        idle_timeout_ms,
        history_ms,
        concurrent_transactions,
        row_changes,
        delete_protection,
        ..SettingsChange::default()
    };
    let row = gateway.new_row(&grant, name, team, settings).await?;
    let row = gateway.in_group(&grant, row, group).await?;
    gateway.check_name_is_free(&row.name).await?;
    let (row, notes) =
        gateway.to_the_end(gateway.clone().import(grant.clone(), row, body, in_wal_mode)).await?;
    let Json(database) = DatabaseDetail::new(row.into(), &grant);
    Ok((StatusCode::CREATED, Json(ImportedDatabase { database, notes })))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ExportPoint {
    position: Option<u64>,
    #[param(value_type = Option<String>, format = DateTime)]
    timestamp: Option<Time>,
}

/// Export a database as a SQLite file
///
/// The file shows one position, given in `Tidewell-Position`. The export neither wakes nor blocks the database.
#[utoipa::path(get, path = "/api/v1/databases/{name}/file", params(("name" = String, Path), ExportPoint),
    responses((status = 200, body = String, content_type = "application/vnd.sqlite3")))]
pub async fn export(
    State(gateway): Shared,
    meant: Meant,
    Exporter(grant): Exporter,
    Name(name): Name,
    Query(at): Query<ExportPoint>,
) -> Result<Response> {
    let (point, row) = (Point::new(at.position, at.timestamp)?, gateway.lookup(&grant, &name, meant).await?);
    if grant.access() == Access::ReadOnly && !matches!(point, Point::Now) {
        return Err(Failure::forbidden("a read-only token can't read history, which has deleted rows"));
    }
    Reading::Export.require(&grant, &row, gateway.halt(&row).await?)?;
    let turn = gateway.transfer_turn(&row).await?;
    gateway.at_point(row, point, |pinned| gateway.export(grant, pinned, turn)).await
}

impl Gateway {
    async fn export(self: &Arc<Self>, grant: Grant, pinned: Pinned, turn: Permit) -> Result<Response> {
        let (row, gateway, checked) = (pinned.row.clone(), self.clone(), grant.clone());
        let headers = [
            (header::CONTENT_TYPE, SQLITE_FILE.to_owned()),
            (header::CONTENT_DISPOSITION, format!("attachment; filename=\"{}.db\"", row.own_name())),
            (crate::sql::POSITION, pinned.position.to_string()),
        ];
        let gather = async move {
            let (store, spool_dir, row) = (&pinned.store, &gateway.transfers.spool_dir, &pinned.row);
            let export = transfer::export(store, row.id, row.head.as_ref(), pinned.position, spool_dir);
            let turn = Arc::new(turn);
            let export = gateway.work_for(row, turn.clone(), gateway.read_stored(row, export)).await?;
            let team = row.tenant();
            let disk = gateway.room_for_spool(team, export.size_bytes)?;
            drop(turn);
            let room = (disk, gateway.room_for_chunks(team, EXPORT_BUFFER_BYTES).await?);
            gateway.check_still(&checked).await?;
            // The whole of it moves here, so that its pin lasts until now.
            drop(pinned);
            Ok((export.size_bytes, export.stream.inspect(move |_| _ = &room).boxed()))
        };
        let (length, chunks) = slow_start::begin(MAGIC, gather).await?;
        let length = length.map(|length| [(header::CONTENT_LENGTH, length)]);
        let (chunks, till) =
            (self.until_halted(&row, self.while_granted(grant, &row, chunks)), Till::default());
        self.meter.aim(&till, row.id, row.team.as_deref());
        Ok(till.count_body((headers, length, Body::from_stream(chunks)).into_response()))
    }

    /// Whether a token still stands. No compute checks a database's for a transfer, so this asks the catalog.
    pub async fn check_still(&self, grant: &Grant) -> Result<()> {
        if let Grant::Database { name, .. } = grant {
            self.lookup(grant, name, Meant::now()).await?;
        }
        self.authority.check(grant).await
    }

    /// Breaks a transfer off once its token is revoked, its reads are blocked, or its database leaves the token's reach.
    pub(super) fn while_granted<T, S: Stream<Item = io::Result<T>>>(
        self: &Arc<Self>,
        grant: Grant,
        row: &Row,
        chunks: S,
    ) -> impl Stream<Item = io::Result<T>> + use<T, S> {
        let (gateway, id) = (self.clone(), row.id);
        chunks.and_then(move |chunk| {
            let (gateway, grant) = (gateway.clone(), grant.clone());
            async move {
                let check = async {
                    gateway.check_still(&grant).await?;
                    if (grant.access() == Access::ReadOnly || grant.scope().is_some())
                        && let Some(row) = gateway.node.catalog.row(id).await?
                        // An import's row has no name yet.
                        && !row.name.is_empty()
                    {
                        return Reading::Export.require(&grant, &row, None);
                    }
                    Ok(())
                };
                check.await.map(|()| chunk).map_err(|failure| io::Error::other(failure.message))
            }
        })
    }

    /// An application's token must not be able to take the turns at exports.
    pub(crate) async fn push_turn(&self, row: &Row) -> Result<Permit> {
        self.turn(self.transfers.pushes.of(row.tenant()), "large pushes").await
    }

    async fn transfer_turn(&self, row: &Row) -> Result<Permit> {
        self.turn(self.transfers.files.of(row.tenant()), "imports and exports").await
    }

    /// Waits for the right to run one costly call. `kind` is what a refusal calls them.
    pub(crate) async fn turn(&self, share: Share, kind: &str) -> Result<Permit> {
        let turn = tokio::time::timeout(self.hold_time(), share.take(1)).await;
        turn.map_err(|_| Failure::overloaded(format!("too many {kind} are running"), 5000))
    }

    pub(super) async fn import(
        self: Arc<Self>,
        grant: Grant,
        row: Row,
        body: Lingering,
        in_wal_mode: InWalMode,
    ) -> Result<(Row, Vec<String>)> {
        if body.bytes_left() > FILE_BYTES_MAX {
            return Err(transfer::Error::TooLarge { bytes_max: FILE_BYTES_MAX }.into());
        }
        self.require_team_unblocked(&row).await?;
        self.check_room(&row, body.bytes_left()).await?;
        // A file of unstated length is cut off at the quota too, long before it could fill the spool or the store.
        let room = match &row.team {
            Some(team) => self.team(&grant, team).await?.storage_room(),
            None => None,
        };
        let bytes_max = room.into_iter().chain(row.settings.limits.size_bytes).fold(FILE_BYTES_MAX, u64::min);
        let turn = self.transfer_turn(&row).await?;
        let chunks = futures::stream::try_unfold((body, self.bodies.pace()), async |(mut body, mut pace)| {
            let chunk = pace.next(&mut body).await.map_err(|failure| io::Error::other(failure.message))?;
            Ok(chunk.map(|chunk| (chunk, (body, pace))))
        });
        let (store, spool_dir) = (self.transfers.store(), &self.transfers.spool_dir);
        let intended = self.intend(row.id).await?;
        let chunks = self.while_granted(grant.clone(), &row, chunks);
        let import = transfer::import(&store, row.id, chunks, bytes_max, in_wal_mode, spool_dir);
        let imported = self.work_at(Till::default(), &row, turn, async { Ok(import.await) }).await?;
        match imported {
            Err(transfer::Error::Body(_)) => self.authority.check(&grant).await?,
            Err(transfer::Error::TooLarge { bytes_max }) => self.check_room(&row, bytes_max + 1).await?,
            _ => {}
        }
        let imported = imported?;
        self.require_team_unblocked(&row).await?;
        if let Some(call) = imported
            .newest_call
            .filter(|it| !self.node.versions().may_use(tidewell_wire::version::Version(it.version)))
        {
            return Err(Failure::conflict("CONFLICT", call));
        }
        let row = self
            .record(&grant, with_head(Row { page_size: imported.page_size, ..row }, imported.head), None)
            .await?;
        intended.fulfil();
        Ok((row, imported.notes))
    }
}

impl From<transfer::Error> for Failure {
    fn from(error: transfer::Error) -> Self {
        match error {
            transfer::Error::Invalid(_) => Self::new(StatusCode::BAD_REQUEST, "INVALID_FILE", error),
            transfer::Error::TooLarge { .. } => Self::too_large(error),
            transfer::Error::Body(_) => Self::bad_request(error),
            transfer::Error::Crowded(_) => Self::overloaded(error, 5000),
            transfer::Error::Layers(error) => error.into(),
        }
    }
}

/// A missing object may only have been replaced. [`Gateway::read_stored`] finds out.
impl From<tidewell_layer_format::Error> for Failure {
    fn from(error: tidewell_layer_format::Error) -> Self {
        use tidewell_layer_format::Error;
        match error {
            Error::Unavailable(_) | Error::Unsure(_) | Error::Scratch(_) | Error::Missing(_) => {
                Self::unavailable(error)
            }
            Error::OutsideHistory { .. } | Error::BeforeHistory { .. } => Self::outside_history(error),
            Error::Damaged { .. } | Error::NoSuchPage { .. } => Self::damaged(error),
        }
    }
}

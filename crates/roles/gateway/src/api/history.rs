//! Points in a database's history, and restoring one.
//!
//! Exports, copies, branches and restores all begin alike: find the position without waking the database, have it
//! uploaded, and pin it. Then they work from the head in the store, and neither writers nor readers notice.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, NodeName, PinId, Position, TeamId, Timestamp};
use tidewell_layer_reader::{Head, Store};
use tidewell_shares::Permit;
use tidewell_transfer as transfer;
use tidewell_wire::Call;
use tidewell_wire::catalog::{Command, ReadPins, Refusal};
use tidewell_wire::compute::{Abandon, OUTSIDE_HISTORY, Restore, Standpoint, Target, Token};
use tidewell_wire::guard::Guard;
use tidewell_wire::page::{FindTime, Flush, PageError};
use tidewell_wire::row::{Pin, PinPurpose, Row};
use tokio_util::sync::{CancellationToken, DropGuard};
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{Database, Input, Query, Time, rfc3339};
use crate::auth::Grant;
use crate::deliver::Errand;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::{Destination, Meant, Pending};

/// A branch, an export or a suspend waits for the upload of every restore before it.
const RESTORES_WAITING_MAX: usize = 16;
/// How far a caller's clock may be ahead of the cluster's.
const CALLER_AHEAD_MS_MAX: u64 = 5000;

#[derive(Clone, Copy)]
pub enum Point {
    Now,
    Position(Position),
    Time(Timestamp),
}

impl Point {
    pub fn new(position: Option<u64>, timestamp: Option<Time>) -> Result<Self> {
        match (position, timestamp) {
            (None, None) => Ok(Self::Now),
            (Some(position), None) => Ok(Self::Position(Position(position))),
            (None, Some(Time(time))) => Ok(Self::Time(time)),
            (Some(_), Some(_)) => Err(Failure::bad_request("give a position or a timestamp, not both")),
        }
    }

    /// Whether it now means a later position than the one that was refused. With a short window, the floor can pass a
    /// position as soon as there is a newer one.
    pub fn has_moved_past(self, position: Position, refusal: &Refusal) -> bool {
        matches!((self, refusal), (Self::Now, Refusal::OutsideHistory { floor, .. }) if *floor > position)
    }
}

/// A position that the row's head can show, and that stays in the store until this is dropped.
pub struct Pinned {
    pub row: Row,
    pub position: Position,
    /// Has cached what was read to find the position.
    pub store: Store,
    _unpin: DropGuard,
}

impl Gateway {
    /// The admin needs none, and so can make copies in bulk.
    pub(super) async fn history_turn(&self, grant: &Grant) -> Result<Option<Permit>> {
        match grant.team() {
            None => Ok(None),
            Some(team) => {
                self.turn(self.transfers.history.of(TeamId::of(team)), "calls on history").await.map(Some)
            }
        }
    }

    /// Pins a point for some work.
    pub(super) async fn at_point<T, F: Future<Output = Result<T>>>(
        &self,
        row: Row,
        point: Point,
        work: impl FnOnce(Pinned) -> F,
    ) -> Result<T> {
        self.in_window(&row, point, async { work(self.pin(row.clone(), point).await?).await }).await
    }

    /// Whoever finds the point outside the history, the caller is told the present window: that can be the catalog,
    /// the head or a compute, if the pin lapses while the work is held up.
    pub(super) async fn in_window<T>(
        &self,
        row: &Row,
        point: Point,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        match Box::pin(work).await {
            Err(failure) if failure.code == OUTSIDE_HISTORY => {
                let present = self.glance(self.reread(row).await?).await?;
                Err(Failure::outside_history(window(&present.row, point, present.inspection.position)))
            }
            result => result,
        }
    }

    /// Finds the position that a point means, and has it uploaded.
    pub(super) async fn locate(&self, store: &Store, mut row: Row, point: Point) -> Result<(Row, Position)> {
        let present = self.confirm(row).await?;
        let newest = present.inspection.position;
        row = present.row;
        let position = match point {
            Point::Now => Some(newest),
            Point::Position(position) => Some(position).filter(|position| *position <= newest),
            Point::Time(time) => {
                // Only a time after the last uploaded commit has to wait for an upload, but it starts at once.
                if let Some(server) = row.page_server.as_ref().filter(|_| row.uploaded() < newest) {
                    let flush = Flush { database: row.id, position: newest };
                    drop(self.node.link(server).call(&flush));
                }
                let known = self.position_at(store, &row, time).await?;
                if known == Some(row.uploaded()) && row.uploaded() < newest {
                    row = self.upload(row, newest).await?;
                    self.position_at(store, &row, time).await?
                } else {
                    known
                }
            }
        };
        let position = position.ok_or_else(|| Failure::outside_history("there is no such commit"))?;
        if row.uploaded() < position {
            row = self.upload(row, position).await?;
        }
        if matches!(point, Point::Time(_)) && position < row.uploaded() {
            self.require_next_commit_in_the_past(store, &row, position).await?;
        }
        Ok((row, position))
    }

    /// A commit that a fast clock has dated may have come at any time, and so may all after it.
    async fn require_next_commit_in_the_past(
        &self,
        store: &Store,
        row: &Row,
        position: Position,
    ) -> Result<()> {
        let soon = Timestamp(Timestamp::now().0 + Timestamp::STEP_MS_MAX);
        if self.position_at(store, row, soon).await? == Some(position) {
            return Err(Failure::bad_request(format_args!(
                "the commits after position {position} are dated in the future, since the cluster's clock was \
                 once too fast. Name a position instead of a time"
            )));
        }
        Ok(())
    }

    async fn pin(&self, mut row: Row, point: Point) -> Result<Pinned> {
        let (store, guard) = (self.transfers.store(), Guard::default().on(&row));
        loop {
            let position;
            (row, position) = self.locate(&store, row, point).await?;
            let (id, unpin) = self.keep_pinned(row.id, position);
            let pin = guard.over(pin_command(row.id, id, position, self.options.abandon_ms));
            let applied = self.node.catalog.call(&pin).await?;
            if applied.verdict == Err(Refusal::Moved) {
                return Err(Refusal::Moved.into());
            }
            row = applied.row.filter(|row| !row.deleted).ok_or_else(|| Failure::no_database(&row.name))?;
            match applied.verdict {
                Ok(()) => return Ok(Pinned { row, position, store, _unpin: unpin }),
                Err(refusal) if point.has_moved_past(position, &refusal) => {}
                Err(refusal) => return Err(refusal.into()),
            }
        }
    }

    /// The last uploaded position that was committed at or before `time`, if the history reaches back that far.
    async fn position_at(&self, store: &Store, row: &Row, time: Timestamp) -> Result<Option<Position>> {
        if time.0.saturating_add(row.settings.history_ms) < Timestamp::now().0 {
            return Ok(None);
        }
        let found = match &row.head {
            None => Some(Position(0)),
            Some(head) => {
                let find = async { Head::open(store, row.id, head).await?.find_time(time).await };
                match self
                    .ask_page_server(row, &FindTime { database: row.id, head: head.clone(), time })
                    .await
                {
                    Some(position) => position,
                    None => self.read_stored(row, find).await?,
                }
            }
        };
        // Its first state has no time, or that of its source's commit. Its own commits go by their own times.
        Ok(found.filter(|position| *position > row.floor() || time >= made_at(row)))
    }

    /// Runs work on the objects of this row's head. One that is missing is damage, unless a later head has replaced it.
    pub(super) async fn read_stored<T, E: Into<transfer::Error>>(
        &self,
        row: &Row,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        let object = |row: &Row| row.head.as_ref().map(|head| head.object.clone());
        let outcome = work.await.map_err(Into::into);
        if let Err(transfer::Error::Layers(error)) = &outcome
            && let Some(suspect) = error.suspect()
        {
            self.note_suspect(row, suspect).await.ok();
        }
        match outcome {
            Err(transfer::Error::Layers(error @ tidewell_layer_format::Error::Missing(_)))
                if object(&self.reread(row).await?) == object(row) =>
            {
                Err(Failure::damaged(error))
            }
            outcome => Ok(outcome?),
        }
    }

    /// Has work on a head done where the head is cached. An idle database has no such place.
    pub(super) async fn ask_page_server<T, C>(&self, row: &Row, call: &C) -> Option<T>
    where
        C: Call<Reply = Result<T, PageError>>,
    {
        self.peers.call(row.page_server.as_ref()?, call).await.ok()?.ok()
    }

    /// Renews a pin until the guard is dropped, and then removes it.
    fn keep_pinned(&self, database: DatabaseId, position: Position) -> (PinId, DropGuard) {
        let (pin, done) = (PinId::random(), CancellationToken::new());
        let (catalog, guard) = (self.node.catalog.clone(), done.clone().drop_guard());
        let life_ms = self.options.abandon_ms;
        self.tasks.spawn(async move {
            while done
                .run_until_cancelled(tokio::time::sleep(Duration::from_millis(life_ms / 10)))
                .await
                .is_some()
            {
                catalog.call(&pin_command(database, pin, position, life_ms)).await.ok();
            }
            catalog.call(&Command::Unpin { database, pin }).await.ok();
        });
        (pin, guard)
    }
}

fn pin_command(database: DatabaseId, id: PinId, position: Position, life_ms: u64) -> Command {
    let expires = Timestamp(Timestamp::now().0.saturating_add(life_ms));
    Command::Pin(Pin { id, database, purpose: PinPurpose::Read { position, expires } })
}

/// For an older row, this is when its creation began. An id whose time is still to come is a random one.
fn made_at(row: &Row) -> Timestamp {
    row.extras.made_at.or(Some(row.id.time()).filter(|time| *time <= Timestamp::now())).unwrap_or_default()
}

fn window(row: &Row, point: Point, newest: Position) -> String {
    let asked = match point {
        Point::Now => "the position that was newest at the call".to_owned(),
        Point::Position(position) => format!("position {position}"),
        Point::Time(time) => rfc3339(time),
    };
    let floor = row.head.as_ref().map_or(Position(0), |head| head.floor);
    let window = jiff::SignedDuration::from_millis(row.settings.history_ms as i64);
    let beginning = match point {
        Point::Time(time) if time < made_at(row) => format!(
            ". It was made or reset at {}, and what had its name before may be among the deleted databases",
            rfc3339(made_at(row))
        ),
        _ => String::new(),
    };
    format!(
        "{asked} is outside the history window of `{}`, which holds positions {floor} to {newest} \
         and reaches back at most {window:#}{beginning}",
        row.name
    )
}

/// Give one of the two, or neither for the newest commit.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CommitQuery {
    position: Option<u64>,
    #[param(value_type = Option<String>, format = DateTime)]
    timestamp: Option<Time>,
}

#[derive(Serialize, ToSchema)]
pub struct Commit {
    position: u64,
    /// By the cluster's clock. Absent at a new database's position 0.
    #[schema(format = DateTime)]
    committed_at: Option<String>,
}

/// Find the commit that a position or a timestamp means, and its time
#[utoipa::path(get, path = "/api/v1/databases/{name}/commit", params(("name" = String, Path), CommitQuery),
    responses((status = 200, body = Commit)))]
pub async fn commit(
    State(gateway): Shared,
    Database { row, grant }: Database,
    Query(query): Query<CommitQuery>,
) -> Result<Json<Commit>> {
    let gateway = &gateway;
    let find = |pinned: Pinned| async move {
        let Pinned { row, position, store, .. } = &pinned;
        let time = match &row.head {
            Some(head) => {
                let view = async { Head::open(store, row.id, head).await?.view(*position).await };
                gateway.read_stored(row, view).await?.point().timestamp
            }
            None => Timestamp(0),
        };
        Ok(Json(Commit { position: position.0, committed_at: (time.0 > 0).then(|| rfc3339(time)) }))
    };
    let point = Point::new(query.position, query.timestamp)?;
    let _turn = gateway.history_turn(&grant).await?;
    gateway.at_point(row, point, find).await
}

/// Give one of the two.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreRequest {
    position: Option<u64>,
    #[schema(value_type = Option<String>, format = DateTime)]
    timestamp: Option<Time>,
}

#[derive(Serialize, ToSchema)]
pub struct Restored {
    /// The position of the restore itself. Restoring the one before undoes it.
    position: u64,
    restored_position: u64,
}

struct Restoring<'a>(Position, Token, &'a Gateway);

impl Errand for Restoring<'_> {
    type Answer = Option<Position>;
    type Call = Restore;

    fn call(&self, target: Target, _: bool, _: Option<Standpoint>) -> Restore {
        Restore { id: rand::random(), target, position: self.0, token: self.1.clone() }
    }

    fn abandoned(&self, compute: &NodeName, call: &Restore, _: Pending<Restore>) {
        drop(self.2.node.link(compute).call(&Abandon(call.id)));
    }

    fn can_resend(&self) -> bool {
        false
    }
}

/// Put a database back to an earlier point, as a new commit
#[utoipa::path(post, path = "/api/v1/databases/{name}/restore", params(("name" = String, Path)),
    request_body = RestoreRequest, responses((status = 200, body = Restored)))]
pub async fn restore(
    State(gateway): Shared,
    Database { row, grant }: Database,
    Input(request): Input<RestoreRequest>,
) -> Result<Json<Restored>> {
    let point = Point::new(request.position, request.timestamp)?;
    match point {
        Point::Now => return Err(Failure::bad_request("give the position or the timestamp to restore")),
        Point::Time(time) if time.0 > Timestamp::now().0 + CALLER_AHEAD_MS_MAX => {
            return Err(Failure::outside_history(format_args!(
                "{} is in the future, and the history window ends now, at {}: check the time zone",
                rfc3339(time),
                rfc3339(Timestamp::now())
            )));
        }
        _ => {}
    }
    let _turn = gateway.history_turn(&grant).await?;
    let pins = gateway.node.catalog.call(&ReadPins(row.id)).await?;
    if pins.iter().filter(|pin| matches!(pin.purpose, PinPurpose::Restore { .. })).count()
        >= RESTORES_WAITING_MAX
    {
        let present = gateway.confirm(row.clone()).await?;
        gateway.upload(present.row, present.inspection.position).await?;
    }
    gateway.at_point(row, point, |pinned| gateway.restore(pinned, &grant)).await.map(Json)
}

impl Gateway {
    async fn restore(self: &Arc<Self>, pinned: Pinned, caller: &Grant) -> Result<Restored> {
        let restoring = Restoring(pinned.position, self.authority.token(caller), self);
        let meant = Meant::Exactly(pinned.row.id);
        let to = Destination { grant: &Grant::Admin, name: &pinned.row.name, meant, replica: false };
        let (position, _) = self.deliver(to, &restoring).await.map_err(|failure| match &*failure.code {
            tidewell_hrana::code::SQLITE_FULL => Refusal::Quota(failure.message).into(),
            _ => failure,
        })?;
        let stuck = || Failure::unavailable("the store isn't giving the history that the restore needs");
        let position = position.ok_or_else(stuck)?;
        Ok(Restored { position: position.0, restored_position: pinned.position.0 })
    }
}

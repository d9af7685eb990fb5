//! New databases: empty ones, branches and copies. The row comes last, so a failure leaves nothing to be seen.
//!
//! A gateway deletes no object, since it can't tell from a refusal that no earlier copy of its command took effect.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use tidewell_core::{DatabaseId, HeadRef, Loans, Position, Timestamp};
use tidewell_layer_reader::Head;
use tidewell_layer_writer::copy_to;
use tidewell_node::{Catalog, Delivered, Uploading};
use tidewell_wire::catalog::{Applied, CatalogError, Command, Lookup, Refusal};
use tidewell_wire::guard::{Guard, Named};
use tidewell_wire::migrations::ReadRound;
use tidewell_wire::names;
use tidewell_wire::rebuild::ReadEra;
use tidewell_wire::row::{Limits, Row, Settings};
use tidewell_wire::version::Version;
use tokio_util::task::AbortOnDropHandle;
use utoipa::ToSchema;

use super::Shared;
use super::backup::{IDLE_WAITS_MAX, require_saved};
use super::budgets::MonthlyChange;
use super::databases::{DatabaseDetail, SettingsChange};
use super::extract::{Input, Manager, Time};
use super::history::{Pinned, Point};
use super::reading::Reading;
use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::names::parse_name_in;
use crate::routing::{Backoff, Meant};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewDatabase {
    /// 1 to 63 lower-case letters, digits and hyphens, unique in its team.
    name: String,
    idle_timeout_ms: Option<u64>,
    history_ms: Option<u64>,
    concurrent_transactions: Option<bool>,
    row_changes: Option<bool>,
    delete_protection: Option<bool>,
    /// For the admin: the team that will own it.
    team: Option<String>,
    from: Option<Source>,
    /// By default its source's, or else its token's, or else `default`.
    group: Option<String>,
    #[serde(default, deserialize_with = "super::teams::given")]
    size_limit_bytes: Option<Option<u64>>,
    #[serde(default, deserialize_with = "super::teams::given")]
    monthly: Option<Option<MonthlyChange>>,
    /// It runs no SQL until `POST /v1/upload` has brought its file.
    awaits_upload: Option<bool>,
    /// It is deleted after so long, unless it is protected.
    expires_in_s: Option<u64>,
}

/// What a branch or a copy starts from: the source as it is now, or at a position or a time. It takes each of the
/// source's present settings that the call doesn't name, except `delete_protection` and its blocks.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Source {
    database: String,
    position: Option<u64>,
    #[schema(value_type = Option<String>, format = DateTime)]
    timestamp: Option<Time>,
    /// Copy its objects, instead of sharing them.
    copy: Option<bool>,
}

/// Create an empty database, a branch or a copy
#[utoipa::path(post, path = "/api/v1/databases", request_body = NewDatabase,
    responses((status = 201, body = DatabaseDetail)))]
pub async fn create(
    State(gateway): Shared,
    meant: Meant,
    Manager(grant): Manager,
    Input(new): Input<NewDatabase>,
) -> Result<(StatusCode, Json<DatabaseDetail>)> {
    let NewDatabase {
        name,
        idle_timeout_ms,
        history_ms,
        concurrent_transactions,
        row_changes,
        delete_protection,
        team,
        from,
        group,
        size_limit_bytes,
        monthly,
        awaits_upload,
        expires_in_s,
    } = new;
    let settings = SettingsChange {
        idle_timeout_ms,
        history_ms,
        concurrent_transactions,
        row_changes,
        delete_protection,
        size_limit_bytes,
        monthly,
        ..SettingsChange::default()
    };
    let row = gateway.new_row(&grant, name, team, settings).await?;
    let mut row = gateway.in_group(&grant, row, group).await?;
    row.extras.awaits_upload = awaits_upload == Some(true);
    row.extras.expires_at = super::previews::expiry(expires_in_s)?;
    let row = match from {
        Some(_) if row.extras.awaits_upload => {
            return Err(Failure::bad_request("a database with a source can't await an upload"));
        }
        None => gateway.record(&grant, row, None).await?,
        Some(source) => {
            gateway.to_the_end(gateway.clone().derive(grant.clone(), row, settings, source, meant)).await?
        }
    };
    Ok((StatusCode::CREATED, DatabaseDetail::new(row.into(), &grant)))
}

fn name_taken(name: &str) -> Failure {
    let (name, _) = names::split(name);
    Failure::conflict("NAME_TAKEN", format_args!("there is already a database named `{name}`"))
}

/// A command's first copy finds a new id superseded only once the catalog has given it up, and another call would draw another.
pub(super) fn refusal_of_new(refusal: Refusal) -> Failure {
    match refusal {
        Refusal::Superseded => Failure::unavailable("the call was held up for too long"),
        other => other.into(),
    }
}

/// The start of a row that is to take the place of `old`. The catalog gives it what `old` has by then.
pub(super) fn successor_of(old: Row) -> Row {
    let token_id = old.token_id();
    let Row { name, team, settings, token_epoch, extras, .. } = old;
    let mut new =
        Row { team, settings, token_epoch, ..Row::new(DatabaseId::drawn_at(Timestamp::now()), name) };
    (new.extras.group, new.extras.replaces) = (extras.group, Some(token_id));
    new
}

/// The database whose place a new row is to take, as its caller found it.
fn predecessor(new: &Row) -> Option<Named> {
    let token_id = new.extras.replaces?;
    Some(Named { full_name: new.full_name(), database: new.extras.resets.unwrap_or(token_id), token_id })
}

pub fn with_head(row: Row, head: HeadRef) -> Row {
    Row { position: head.position, page_count: head.page_count, head: Some(head), ..row }
}

/// A database whose objects are being written. It is given up when this is dropped, unless it has been fulfilled.
pub(super) struct Intention {
    unmade: Option<(Catalog, DatabaseId)>,
    _renewals: AbortOnDropHandle<()>,
    _uploading: Uploading,
}

impl Intention {
    pub fn fulfil(mut self) {
        self.unmade = None;
    }
}

impl Drop for Intention {
    fn drop(&mut self) {
        self.unmade.take().inspect(|(catalog, database)| catalog.give_up(*database));
    }
}

impl Gateway {
    pub(super) async fn new_row(
        &self,
        grant: &Grant,
        text: String,
        team: Option<String>,
        settings: SettingsChange,
    ) -> Result<Row> {
        let (name, team) = parse_name_in(&text, team.as_deref())?;
        if let Some(team) = team {
            self.team(grant, team).await.map_err(|failure| match failure.status {
                // It is often a file's name, such as `crm.db`.
                StatusCode::NOT_FOUND if name != text => Failure::not_found(format_args!(
                    "`{text}` can't be a name, since only a team's name may follow a dot. Try `{name}`"
                )),
                _ => failure,
            })?;
        }
        let team = grant.acting_for(team.map(Into::into))?;
        settings.require_version(self).await?;
        self.require_allowed(team.as_deref(), settings).await?;
        let row = Row::new(DatabaseId::drawn_at(Timestamp::now()), names::join(name, team.as_deref()));
        Ok(Row { team, settings: settings.applied_to(&row.settings)?, ..row })
    }

    /// Saves long work that could only end in a refusal.
    pub(super) async fn check_name_is_free(&self, name: &str) -> Result<()> {
        self.node.catalog.call(&Lookup(name.to_owned())).await?.map_or(Ok(()), |_| Err(name_taken(name)))
    }

    /// `row` takes the source's settings, but for those that are `named`.
    async fn derive(
        self: Arc<Self>,
        grant: Grant,
        mut row: Row,
        named: SettingsChange,
        source: Source,
        meant: Meant,
    ) -> Result<Row> {
        let point = Point::new(source.position, source.timestamp)?;
        let copy = source.copy == Some(true);
        let read_round = ReadRound { team: row.team.clone(), source: grant.full_name(&source.database)? };
        let brancher = grant.as_brancher_of(&source.database);
        if brancher.is_some() && !matches!(point, Point::Now) {
            return Err(Failure::forbidden("the token may branch only the present state of that database"));
        }
        let (parent, is_free, round) = tokio::join!(
            self.lookup(brancher.as_ref().unwrap_or(&grant), &source.database, meant),
            self.check_name_is_free(&row.name),
            self.node.catalog.call(&read_round),
        );
        let mut parent = parent?;
        // Only its id can single out a database that has no team.
        if parent.team.is_some() || meant != Meant::Exactly(parent.id) {
            self.require_no_namesake(&source.database, &parent, row.team.as_deref()).await?;
        }
        if let (Point::Now, Ok((round, Some(in_round)))) = (point, round)
            && in_round.id == parent.id
        {
            (row.extras.round, parent) = (Some(round), in_round);
        }
        if row.team == parent.team {
            row.extras.group = row.extras.group.or(parent.extras.group.clone());
        }
        let limits = Limits { size_bytes: parent.settings.limits.size_bytes, ..Limits::default() };
        // Protection is for one database's data, and deleting a branch or a copy never harms its source.
        row.settings =
            named.applied_to(&Settings { delete_protection: false, limits, ..parent.settings.clone() })?;
        is_free?;
        self.derive_from(&grant, parent, point, row, copy).await
    }

    /// Begins again if a migration of the team has ended a round meanwhile, since that may have been its last.
    /// If `row` has a round already, `parent` must have been read in it.
    pub(super) async fn derive_from(
        &self,
        grant: &Grant,
        mut parent: Row,
        point: Point,
        mut row: Row,
        copy: bool,
    ) -> Result<Row> {
        let source = Named::from(&parent);
        let reader = grant.as_brancher_of(&parent.name).unwrap_or_else(|| grant.clone());
        // The catalog refuses a branch that shares pages for its own team's block, which saves a call.
        let is_unchecked = copy || row.team != parent.team || parent.head.is_none();
        let halt = if is_unchecked { self.halt(&parent).await? } else { None };
        loop {
            if let (Point::Now, None) = (point, row.extras.round) {
                let read = ReadRound { team: row.team.clone(), source: parent.name.clone() };
                let (round, in_round) = self.node.catalog.call(&read).await?;
                row.extras.round = Some(round);
                parent = match in_round.filter(|it| it.id == parent.id) {
                    Some(in_round) => in_round,
                    None => self.reread(&parent).await?,
                };
            }
            if Named::from(&parent) != source {
                return Err(Refusal::Moved.into());
            }
            Reading::Branch.require(&reader, &parent, halt)?;
            let made = if copy {
                let _turn = self.history_turn(grant).await?;
                self.at_point(parent.clone(), point, |pinned| self.copy(grant, pinned, row.clone())).await
            } else {
                self.in_window(&parent, point, self.branch(grant, parent.clone(), point, row.clone())).await
            };
            if made.as_ref().err() != Some(&Refusal::SourceMigrated.into()) {
                return made;
            }
            (row.id, row.extras.round) = (DatabaseId::drawn_at(Timestamp::now()), None);
        }
    }

    async fn copy(&self, grant: &Grant, pinned: Pinned, row: Row) -> Result<Row> {
        let source = &pinned.row;
        // Its objects keep their source's generations. Its own come after those, so that a listing shows whether it has changed.
        let row = Row { page_size: source.page_size, generation: source.generation, ..row };
        let Some(head) = &source.head else { return self.record(grant, row, None).await };
        self.require_no_known_damage(source, pinned.position).await?;
        let intended = self.intend(row.id).await?;
        let make = async {
            copy_to(&Head::open(&pinned.store, source.id, head).await?, pinned.position, row.id).await
        };
        let head = self.read_stored(source, make).await?;
        let row = self.record(grant, with_head(row, head), None).await?;
        intended.fulfil();
        Ok(row)
    }

    /// Has the catalog see to the deletion of an id's objects, unless it gets a row.
    pub(super) async fn intend(&self, database: DatabaseId) -> Result<Intention> {
        let first = Command::Intend { database, lasts_ms: self.options.abandon_ms };
        Ok(self.intend_by(database, &first).await?.map_err(refusal_of_new)?.0)
    }

    /// The same by a `first` command of the caller's. Also gives the row that it answers with.
    pub(super) async fn intend_by(
        &self,
        database: DatabaseId,
        first: &Command,
    ) -> Result<Result<(Intention, Row), Refusal>> {
        let (catalog, lasts_ms) = (self.node.catalog.clone(), self.options.abandon_ms);
        let command = Command::Intend { database, lasts_ms };
        let applied = catalog.call(first).await?;
        let row = match applied.verdict.and(applied.row.ok_or(Refusal::NotFound)) {
            Ok(row) => row,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let renewals = tokio::spawn(async move {
            loop {
                tokio::time::sleep(Duration::from_millis(lasts_ms / 10)).await;
                catalog.call(&command).await.ok();
            }
        });
        let intention = Intention {
            unmade: Some((self.node.catalog.clone(), database)),
            _renewals: AbortOnDropHandle::new(renewals),
            _uploading: self.node.catalog.uploading(database),
        };
        Ok(Ok((intention, row)))
    }

    /// A reset's is refused until the branch that it replaces has stopped.
    async fn send_creation(&self, command: &Command) -> Result<Delivered<Applied>> {
        let backoff = Backoff::new(self.hold_time());
        loop {
            let delivered = self.send_command(command).await?;
            if delivered.answer.verdict != Err(Refusal::StillAwake) {
                return Ok(delivered);
            } else if !backoff.pause().await {
                return Err(Failure::outcome_unknown(Refusal::StillAwake));
            }
        }
    }

    /// Adds the row.
    pub(super) async fn record(
        &self,
        grant: &Grant,
        mut row: Row,
        branch_of: Option<(DatabaseId, Position, Loans)>,
    ) -> Result<Row> {
        let (id, name) = (row.id, row.name.clone());
        self.authority.check(grant).await?;
        // A rebuild from the store alone gives a database that the backup lacks the default settings, under which this one could lose data.
        let keeps_more = row.extras.resets.is_some()
            || row.settings.delete_protection
            || row.settings.history_ms > Settings::default().history_ms;
        let era = self.node.catalog.call(&ReadEra).await?;
        row.extras.sent_in_era = self.node.versions().may_use(Version::RELEASE_0_4).then_some(era);
        let (guard, row) = (Guard { named: predecessor(&row), ..grant.guard() }, Box::new(row));
        let command = guard.over(match branch_of {
            Some((parent, position, loans)) => Command::CreateBranch { row, parent, position, loans },
            None => Command::Create { row, branch_of: None },
        });
        let Delivered { answer: applied, may_be_repeat } = self.send_creation(&command).await?;
        // A client that repeats an unanswered creation may take a taken name for its success, so a refusal waits too.
        let saved = self.await_backup(era, if keeps_more { IDLE_WAITS_MAX } else { 1 }).await;
        // Whatever the verdict: a copy sent again finds the row that the first one made.
        let row = match (applied.row.filter(|row| row.id == id), applied.verdict) {
            (Some(row), _) => row,
            (None, Err(Refusal::NameTaken)) => return Err(name_taken(&name)),
            (None, Err(Refusal::Superseded)) if may_be_repeat => {
                return Err(Failure::outcome_unknown("the database may have been made, and deleted since"));
            }
            (None, verdict) => return Err(refusal_of_new(verdict.err().unwrap_or(Refusal::Superseded))),
        };
        if keeps_more
            || !matches!(saved, Err(CatalogError::BackupStalled | CatalogError::NotesStalled))
            || !self.leave_creation(row.clone().into(), era).await
        {
            require_saved(saved)?;
        }
        Ok(row)
    }
}

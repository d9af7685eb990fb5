//! Keeps clients' local copies up to date, and never wakes a database for that.
//!
//! `frames` and `pull` speak the two protocols. Each turns what a client says about its copy into a position, and asks
//! `update` for the pages that lead from there to a later one. Those come from a `source`. `waiting` holds long polls.
//! `rights` says what a token may be sent. No node stores where any one copy stands.
//! `feed` serves changed rows from the same sources, and under the same rights.

mod defaults;
mod feed;
mod frames;
mod hazards;
mod layout;
mod marks;
mod pull;
mod revision;
mod rights;

mod source;
mod update;
mod waiting;

use std::ops::Deref;
use std::sync::Arc;

use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use tidewell_core::Position;
use tidewell_wire::row::Row;
use tidewell_wire::sync::OwedMark;

use super::state::Present;
use crate::auth::{Grant, bearer};
use crate::body::Lingering;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::meter::Till;
use crate::places::Place;
use crate::routing::Destination;
use crate::sql::copies::Endpoint;
use crate::sql::{Address, admit};

/// Both protocols know only this size.
const PAGE_BYTES: usize = 4096;
const REQUEST_BYTES_MAX: usize = 1 << 20;

/// A gateway, as it serves local copies and feeds.
pub struct Copier {
    pub gateway: Arc<Gateway>,
    copies: Copies,
}

impl Copier {
    pub fn new(gateway: Arc<Gateway>) -> Arc<Self> {
        let (appends, findings, watches) = Default::default();
        let (updates, feeds) = (update::Updates::new(&gateway.memory), feed::Feeds::new(&gateway.memory));
        Arc::new(Self { gateway, copies: Copies { updates, appends, findings, watches, feeds } })
    }
}

impl Deref for Copier {
    type Target = Arc<Gateway>;

    fn deref(&self) -> &Arc<Gateway> {
        &self.gateway
    }
}

/// What the requests of local copies share.
struct Copies {
    updates: update::Updates,
    appends: frames::Appends,
    findings: defaults::Findings,

    watches: waiting::Watches,
    feeds: feed::Feeds,
}

pub async fn answer(
    gateway: &Arc<Copier>,
    place: &Place,
    (address, endpoint): (&Address, Endpoint),
    head: &Parts,
    body: Lingering,
) -> Result<Response> {
    let till = Till::default();
    let served = serve(gateway, (place, &till), (address, endpoint), head, body).await;
    served.map(|response| till.count_body(response)).map_err(|mut failure| {
        // libSQL asks again only after a status above 500. It reports any other as the failure of the write before the pull.
        if matches!(endpoint, Endpoint::Frames { .. }) && may_pass(&failure) && !failure.is_strangers {
            failure.status = StatusCode::SERVICE_UNAVAILABLE;
        }
        failure
    })
}

async fn serve(
    gateway: &Arc<Copier>,
    (place, till): (&Place, &Till),
    (address, endpoint): (&Address, Endpoint),
    head: &Parts,
    body: Lingering,
) -> Result<Response> {
    let method = if endpoint == Endpoint::PullUpdates { Method::POST } else { Method::GET };
    match endpoint {
        Endpoint::Grpc => return Ok(no_grpc()),
        Endpoint::Frames { .. } if head.method == Method::POST => {}
        _ if head.method != method => {
            let why = format_args!("this endpoint takes {method}");
            return Err(Failure::new(StatusCode::METHOD_NOT_ALLOWED, "METHOD_NOT_ALLOWED", why));
        }
        _ => {}
    }
    if endpoint == Endpoint::Shape {
        let token = bearer(&head.headers);
        let (grant, fixed) = Box::pin(gateway.authority.authenticate_shape(place, token)).await?;
        Box::pin(gateway.claim(place, &grant)).await?;
        let (grant, to) = (&grant, address.destination(&grant)?);
        return Puller { gateway, place, till, grant, to }.shape(&head.uri, fixed).await;
    }
    let grant = &Box::pin(admit(gateway, place, bearer(&head.headers))).await??;
    let to = address.destination(grant)?;
    let body = Box::pin(gateway.bodies.read(gateway.bodies.payer(to), body, REQUEST_BYTES_MAX)).await;
    let body = body.map_err(|unread| unread.failure)?;
    let puller = Puller { gateway, place, till, grant, to };
    if endpoint == Endpoint::PullUpdates {
        return Box::pin(puller.pull_updates(body)).await;
    }
    if endpoint == Endpoint::Changes {
        return puller.changes(&head.uri).await;
    }
    // Boxed, so that a long poll keeps no room for a row.
    Box::pin(async {
        let row = puller.row().await?;
        match endpoint {
            Endpoint::Info => Box::pin(puller.info(row)).await,
            Endpoint::Export { generation } => Box::pin(puller.export(row, generation)).await,
            Endpoint::Frames { generation, first, end } if head.method == method => {
                Box::pin(puller.frames(row, generation, first..end)).await
            }
            _ => Err(frames::refusal_of_push()),
        }
    })
    .await
}

fn no_grpc() -> Response {
    let why = "Tidewell serves embedded replicas only over HTTP. A client tries gRPC if it is too old, or if GET \
        /info has failed: check the name of the database, and open it again";
    [(header::CONTENT_TYPE.as_str(), "application/grpc-web"), ("grpc-status", "12"), ("grpc-message", why)]
        .into_response()
}

fn may_pass(failure: &Failure) -> bool {
    [StatusCode::SERVICE_UNAVAILABLE, StatusCode::TOO_MANY_REQUESTS].contains(&failure.status)
}

fn start_afresh(why: &str) -> Failure {
    Failure::new(StatusCode::GONE, "START_AFRESH", format_args!("{why}: delete its files, and sync again"))
}

fn foreign_copy() -> Failure {
    start_afresh("the local copy is of another database, or of a history that this one no longer has")
}

/// The newest position that a copy may be brought to.
#[derive(Clone)]
struct Tip {
    row: Row,
    /// Covers every commit that was acknowledged before the row was read.
    newest: Position,
    page_count: u32,
}

impl Gateway {
    async fn tip(self: &Arc<Self>, row: Row) -> Result<Tip> {
        let tip = self.confirmed_tip(row).await?;
        // A primary writes them before it gives its tip.
        if !OwedMark::are_due(&tip.row.extras.owed_marks) || tip.row.owner.is_some() {
            return Ok(tip);
        }
        match self.settle_marks(&tip.row).await {
            Err(failure) if may_pass(&failure) => Err(failure),
            _ => self.confirmed_tip(self.reread(&tip.row).await?).await,
        }
    }

    async fn confirmed_tip(&self, row: Row) -> Result<Tip> {
        if let Some(damage) = row.damage() {
            return Err(Failure::damaged(damage));
        }
        let Present { row, inspection, .. } = self.confirm(row).await?;
        // A take-over that was waited out may have found a loss.
        match row.damage() {
            Some(damage) => Err(Failure::damaged(damage)),
            None => Ok(Tip { newest: inspection.position, page_count: inspection.page_count, row }),
        }
    }
}

/// One request.
#[derive(Clone, Copy)]
struct Puller<'a> {
    gateway: &'a Arc<Copier>,
    place: &'a Place,
    till: &'a Till,
    grant: &'a Grant,
    to: Destination<'a>,
}

impl Puller<'_> {
    /// The answer's bytes count for the database that this last found.
    async fn find_row(self) -> Result<Row> {
        let row = self.gateway.routes.row(self.to).await?;
        self.gateway.meter.aim(self.till, row.id, row.team.as_deref());
        Ok(row)
    }

    async fn tip(self, row: Row) -> Result<Tip> {
        self.gateway.require_readable(self.grant, &row).await?;
        self.gateway.tip(row).await
    }
}

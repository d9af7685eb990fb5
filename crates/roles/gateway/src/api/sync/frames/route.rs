//! Reads a database's list of stops, begins it, and changes it until it can answer a request.

use axum::response::Response;
use futures::future::BoxFuture;
use tidewell_core::{DatabaseId, Position, Timestamp};
use tidewell_wire::catalog::Command;
use tidewell_wire::row::{History, Row};
use tidewell_wire::stops::{AwaitWitnesses, ReadStops, Stop, StopChange, StopList, StopsAhead};
use tokio::sync::OnceCell;

use super::numbering::Numbering;
use crate::api::sync::update::overtaken;
use crate::api::sync::{Puller, Tip};
use crate::failure::{Failure, Result};
use crate::sharing::Sharing;

/// A request needs ten at most, unless the history expires as fast as it goes.
const READINGS_MAX: usize = 32;

/// Requests that find the same last stop add one more between them.
pub type Appends = Sharing<(DatabaseId, History, Position), OnceCell<Result<()>>>;

pub enum Next {
    Answer(Response),
    ReadAgain,
}

/// One reading of the list, for one request.
pub struct Route<'a> {
    pub puller: Puller<'a>,
    /// Read after the list.
    pub tip: Tip,
    /// The first tip that the request saw. That is fresh enough for it, and its token may read it.
    pub goal: Position,
    pub list: StopList,
    /// See [`StopsAhead::stops`].
    pub stops: Vec<Stop>,
    /// Whether the request's generation is the last.
    pub is_open: bool,
    fence: Timestamp,
}

impl<'a> Puller<'a> {
    pub(super) async fn read_stops(self, row: &Row, (generation, frames): (u32, u32)) -> Result<StopsAhead> {
        let ahead =
            self.gateway.node.catalog.call(&ReadStops { database: row.id, generation, frames }).await?;
        ahead.ok_or_else(|| Failure::no_database(&row.name))
    }

    /// Whether it took effect shows at the next reading.
    async fn change_stops(self, row: &Row, change: StopChange) -> Result<()> {
        let command = Command::ChangeStops { database: row.id, history: row.history(), change };
        self.gateway.node.catalog.call(&command).await?;
        Ok(())
    }

    /// Answers a copy with this generation and count of frames, in the way that the generation is numbered.
    pub(super) async fn follow(
        self,
        mut row: Row,
        numbers: (u32, u32),
        by_formula: impl Fn(Route<'a>) -> BoxFuture<'a, Result<Next>>,
        by_stops: impl Fn(Route<'a>) -> BoxFuture<'a, Result<Next>>,
    ) -> Result<Response> {
        self.gateway.require_readable(self.grant, &row).await?;
        let mut goal = None;
        for _ in 0..READINGS_MAX {
            let next = match self.route(&row, numbers, &mut goal).await? {
                Some(route) if numbers.0 < route.list.origin.generation => by_formula(route).await?,
                Some(route) => by_stops(route).await?,
                None => Next::ReadAgain,
            };
            match next {
                Next::Answer(response) => return Ok(response),
                Next::ReadAgain if row.extras.stops_since.is_some() => {}
                Next::ReadAgain => row = self.gateway.reread(&row).await?,
            }
        }
        Err(overtaken())
    }

    /// Absent if the history has no list yet. It then takes a step towards one.
    async fn route(
        self,
        row: &Row,
        numbers: (u32, u32),
        goal: &mut Option<Position>,
    ) -> Result<Option<Route<'a>>> {
        let StopsAhead { row, fence, list, stops } = self.read_stops(row, numbers).await?;
        if row.extras.stops_since.is_none() {
            return self.change_stops(&row, StopChange::Adopt).await.map(|()| None);
        }
        let tip = self.tip(row).await?;
        let Some(list) = list.filter(|list| list.history == tip.row.history()) else {
            let origin = Stop {
                generation: Numbering::of(&tip.row).generation_at(tip.newest) as u32 + 1,
                frames: 0,
                position: tip.newest,
                page_count: tip.page_count.max(1),
                is_exported: false,
            };
            return self.change_stops(&tip.row, StopChange::Begin(origin)).await.map(|()| None);
        };
        let (goal, is_open) = (*goal.get_or_insert(tip.newest), numbers.0 >= list.last.generation);
        if goal.max(list.last.position) > tip.newest {
            return Err(overtaken());
        }
        Ok(Some(Route { puller: self, tip, goal, list, stops, is_open, fence }))
    }
}

impl Route<'_> {
    /// Absent if the generation has none yet, or if that has expired.
    pub fn end(&self) -> Option<&Stop> {
        self.stops.last().filter(|stop| stop.is_end())
    }

    pub fn lacks_news(&self) -> bool {
        self.is_open && self.list.last.position < self.goal
    }

    /// The first position from this one on that is kept, and that the token may read.
    pub async fn first_readable(&self, position: Position) -> Result<Position> {
        match position.max(self.tip.row.floor()) {
            kept if kept >= self.goal => Ok(kept),
            kept => Ok(self.puller.first_readable(&self.tip, kept).await?.min(self.goal)),
        }
    }

    /// Gives a generation's last stop if its pages can be sent, and otherwise the change that leads copies past it.
    pub async fn readable<'s>(&self, last: Option<&'s Stop>) -> Result<Result<&'s Stop, StopChange>> {
        let before = self.first_readable(last.map_or(Position(0), |stop| stop.position)).await?;
        Ok(last.filter(|stop| stop.position == before).ok_or(StopChange::Void { before }))
    }

    pub async fn change(&self, change: StopChange) -> Result<Next> {
        self.puller.change_stops(&self.tip.row, change).await.map(|()| Next::ReadAgain)
    }

    /// Adds a stop at the tip.
    pub async fn append(&self) -> Result<Next> {
        let (gateway, row) = (self.puller.gateway, &self.tip.row);
        let (from, to) = (self.list.last.position, self.tip.newest);
        let append = || async {
            let (pages, page_count) = gateway.count_pages(row, from, to).await?;
            self.puller.change_stops(row, StopChange::Append { from, to, pages, page_count }).await
        };
        let (shared, _) = gateway.copies.appends.join((row.id, row.history(), from), OnceCell::new);
        shared.get_or_init(|| Box::pin(append())).await.clone().map(|()| Next::ReadAgain)
    }

    /// Makes sure that the catalog can't forget this reading. Only an ordinary stop may be sent without that.
    pub async fn await_witnesses(&self) -> Result<()> {
        let fence = self.puller.gateway.node.catalog.call(&AwaitWitnesses).await?;
        if fence == self.fence { Ok(()) } else { Err(overtaken()) }
    }
}

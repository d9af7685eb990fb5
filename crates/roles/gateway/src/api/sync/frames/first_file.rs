//! A new replica's generation and first file. The file is the newest state, though the replica counts no frames for it.

use std::time::Duration;

use axum::Json;
use axum::response::{IntoResponse, Response};
use futures::{FutureExt, TryFutureExt};
use serde_json::json;
use tidewell_core::Position;
use tidewell_wire::row::Row;
use tidewell_wire::stops::{FRAMES_A_GENERATION_MAX, StopChange, StopList};
use tokio::time::timeout;

use super::foreign_replica;
use super::numbering::Numbering;
use super::route::{Next, Route};
use crate::api::sync::Puller;
use crate::api::sync::layout::Layout;
use crate::api::sync::update::{Opening, Wanted};
use crate::failure::Result;
use crate::sql::POSITION;

/// How long the opening of a replica waits for the list to reach the tip.
const OPENING_TIME_MAX: Duration = Duration::from_secs(3);

/// A new replica's first pull takes all the frames of its generation. If it couldn't, the replica begins the next.
fn generation_for_a_file(list: &StopList, row: &Row) -> u32 {
    let can_be_followed = list.start >= row.floor()
        && list.void_through < list.last.generation
        && list.last.frames <= FRAMES_A_GENERATION_MAX;
    list.last.generation + u32::from(!can_be_followed)
}

fn info_for(list: Option<&StopList>, row: &Row, position: Position) -> Response {
    let by_formula = || Numbering::of(row).generation_at(position);
    let generation = list.map_or_else(by_formula, |list| generation_for_a_file(list, row).into());
    ([(POSITION, position.0)], Json(json!({"current_generation": generation}))).into_response()
}

impl Puller<'_> {
    /// A client asks whenever it opens a replica, so this ends no generation that a pull wouldn't.
    ///
    /// One that gets any failure but 401 here tries gRPC, so other refusals wait for its next request.
    pub async fn info(self, row: Row) -> Result<Response> {
        self.gateway.authority.check(self.grant).await?;
        let by_formula = |route: Route<'_>| self.info_at_a_glance(route.tip.row).map_ok(Next::Answer).boxed();
        let by_stops = |route| Route::info(route).boxed();
        match timeout(OPENING_TIME_MAX, self.follow(row.clone(), (u32::MAX, 0), by_formula, by_stops)).await {
            Ok(Ok(response)) => Ok(response),
            _ => self.info_at_a_glance(row).await,
        }
    }

    async fn info_at_a_glance(self, row: Row) -> Result<Response> {
        let present = self.gateway.glance(row).await?;
        let row = &present.row;
        let list = if row.extras.stops_since.is_some() {
            self.read_stops(row, (u32::MAX, 0)).await?.list
        } else {
            None
        };
        Ok(info_for(list.as_ref(), row, present.inspection.position))
    }

    pub async fn export(self, row: Row, generation: u32) -> Result<Response> {
        let by_formula = |route: Route<'_>| self.export_by_formula(route.tip.row, generation).boxed();
        self.follow(row, (generation, 0), by_formula, |route| route.export(generation).boxed()).await
    }
}

impl Route<'_> {
    async fn info(self) -> Result<Next> {
        if self.lacks_news() {
            return self.append().await;
        }
        Ok(Next::Answer(info_for(Some(&self.list), &self.tip.row, self.tip.newest)))
    }

    async fn export(self, generation: u32) -> Result<Next> {
        let Self { puller, tip, list, .. } = &self;
        if generation > generation_for_a_file(list, &tip.row) {
            return Err(foreign_replica());
        } else if self.lacks_news() {
            return self.append().await;
        } else if generation > list.last.generation {
            return self.change(StopChange::End { generation: list.last.generation }).await;
        }
        // From a void generation's start, a replica gets every page anyway.
        let position = if generation <= list.void_through {
            tip.newest
        } else {
            let stop =
                match self.readable(self.stops.iter().rfind(|stop| !stop.is_end()).or(self.end())).await? {
                    Ok(stop) => stop,
                    Err(void) => return self.change(void).await,
                };
            if stop.frames > 0 && !stop.is_exported {
                // This fails only if the stop has gone, and then so has the generation's start.
                self.change(StopChange::Export { generation, frames: stop.frames }).await?;
            }
            stop.position
        };
        self.await_witnesses().await?;
        let update = puller.update_unchecked(tip, Wanted::all(None, position, Layout::File)).await?;
        puller.send(&tip.row, update, Opening::Nothing).await.map(Next::Answer)
    }
}

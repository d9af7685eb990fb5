//! libSQL's frame protocol, which embedded replicas speak.
//!
//! A client fetches a generation's file once. To pull, it asks for WAL frames until it gets status 400. If that names a later
//! generation, it checkpoints, and goes on with the next. It compares any frame that its WAL has already, and its checkpoint
//! fails beside a reader. So a frame never changes, and a generation ends only when it must.
//!
//! The catalog's list of [stops](tidewell_wire::stops) sees to that. `route` reads and extends it, `legs` lays out the
//! frames between stops, and `first_file` starts a new replica. `formula` serves the generations from before the list.
//!
//! No request says which pull it belongs to, so any may be a pull's first. Only a copy that has the newest commit is
//! therefore told that nothing is new. `chase` has that come true beside a busy writer.

mod chase;
mod first_file;
mod formula;
mod legs;
mod numbering;
mod route;

use std::ops::Range;

use axum::Json;
use axum::http::{HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use serde_json::json;
use tidewell_core::Position;
use tidewell_wire::row::Row;
use tidewell_wire::stops::{FRAMES_A_GENERATION_MAX, Stop, StopChange};

pub use self::route::Appends;
use self::route::{Next, Route};
use super::layout::{FIRST_PADDING_PAGE, Layout};
use super::update::{Opening, Wanted};
use super::{Puller, Tip, foreign_copy};
use crate::failure::{Failure, Result};
use crate::sql::POSITION;

/// The position that a request's numbers stand for. It is empty if they name none.
const HELD: HeaderName = HeaderName::from_static("tidewell-held-position");
/// A copy that has got every page is padded to its generation's end, or to a multiple of this beyond it.
const FRAMES_BETWEEN_ENDS: u32 = 64;

pub fn refusal_of_push() -> Failure {
    Failure::forbidden(
        "Tidewell takes no frames from a local copy, since they would replace pages unchecked. This copy has a write that \
         the server lacks, from `offline`, VACUUM, ANALYZE or a script with a PRAGMA such as journal_mode. It can't sync \
         again: save what only it has, and delete its files. @tursodatabase/sync and pyturso can write offline",
    )
}

/// A client pulls after each statement that it sends, and reports that pull's failure as the statement's. The statement's own
/// request says nothing of the copy, so it can't be refused.
fn after_any_write(mut failure: Failure) -> Failure {
    failure.message += ". If a COMMIT, or a write outside a transaction, gave this error, the server has already run \
        it, so don't repeat it. A batch is inside a transaction, and by default so are Python's writes";
    failure
}

fn foreign_replica() -> Failure {
    after_any_write(foreign_copy())
}

fn no_frames(generation: u32) -> Response {
    (StatusCode::BAD_REQUEST, Json(json!({"generation": generation}))).into_response()
}

fn nothing_new(generation: u32, position: Position) -> Response {
    ([(POSITION, position.0)], no_frames(generation)).into_response()
}

fn for_copy_at(held: Position, response: Response) -> Next {
    Next::Answer(([(HELD, held.0)], response).into_response())
}

/// The first count from `frames` on that stands for this end.
fn count_of_end(end: &Stop, frames: u32) -> u32 {
    end.frames + frames.saturating_sub(end.frames).next_multiple_of(FRAMES_BETWEEN_ENDS)
}

/// Whether a copy must pass to a void start, and so checkpoint, since every page wouldn't fit on top of its frames.
///
/// All the generation's copies then get every page. So that is only for a database that every client can take whole.
fn needs_an_empty_wal(frames: u32, end: &Stop, pages_now: u32) -> bool {
    frames + end.page_count > FRAMES_A_GENERATION_MAX && pages_now <= FRAMES_A_GENERATION_MAX
}

impl Puller<'_> {
    async fn require_same_defaults(self, tip: &Tip) -> Result<()> {
        let outcome = self.gateway.require_same_defaults(tip).await;
        outcome.map_err(|it| if it.status == StatusCode::CONFLICT { after_any_write(it) } else { it })
    }

    pub(super) async fn frames(self, row: Row, generation: u32, asked: Range<u32>) -> Result<Response> {
        if asked.start == 0 || asked.len() < 2 {
            let why = "this client takes one frame at a time, and Tidewell sends whole commits: upgrade it";
            return Err(Failure::conflict("CONFLICT", why));
        } else if asked.start > FIRST_PADDING_PAGE {
            return Err(foreign_replica());
        }
        let frames = asked.start - 1;
        let by_formula = |route| self.frames_by_formula(route, generation, frames).boxed();
        let by_stops = |route| Route::frames(route, generation, frames).boxed();
        let mut response = self.follow(row, (generation, frames), by_formula, by_stops).await?;
        response.headers_mut().entry(HELD).or_insert(HeaderValue::from_static(""));
        Ok(response)
    }
}

impl Route<'_> {
    async fn frames(self, generation: u32, frames: u32) -> Result<Next> {
        if generation > self.list.last.generation {
            return Err(foreign_replica());
        }
        self.puller.require_same_defaults(&self.tip).await?;
        if generation < self.list.void_through {
            return self.leave_the_void(generation, frames).await;
        } else if let Some(end) = self.end().filter(|end| count_of_end(end, frames) == frames) {
            return Ok(for_copy_at(end.position, self.lead_out_of(generation).await?));
        }
        let is_void = frames == 0 && generation == self.list.void_through;
        let Some(held) = self.stops.first().filter(|stop| stop.frames == frames && !is_void) else {
            return self.every_page(generation, frames).await;
        };
        if self.stops.len() == 1 && held.position >= self.goal {
            self.note_answer(held.position, None).await;
            return Ok(for_copy_at(held.position, nothing_new(generation, held.position)));
        }
        match self.legs().await? {
            Some(response) => Ok(for_copy_at(held.position, response)),
            None if self.lacks_news() => self.append().await,
            None => self.every_page(generation, frames).await,
        }
    }

    /// The copy will get every page. It first gets any frames that can be sent, since those show up a write that only it has.
    async fn leave_the_void(&self, generation: u32, frames: u32) -> Result<Next> {
        if let Some(held) = self.stops.first().filter(|stop| stop.frames == frames && frames > 0)
            && let Some(response) = self.legs().await?
        {
            return Ok(for_copy_at(held.position, response));
        }
        self.lead_out_of(generation).await.map(Next::Answer)
    }

    async fn lead_out_of(&self, generation: u32) -> Result<Response> {
        self.await_witnesses().await.map(|()| no_frames(generation + 1))
    }

    /// For a copy that can't follow the stops. Only past a generation's end are there counts to spare for its frames.
    async fn every_page(&self, generation: u32, frames: u32) -> Result<Next> {
        if self.lacks_news() {
            return self.append().await;
        } else if self.is_open {
            return self.change(StopChange::End { generation }).await;
        }
        let end = match self.readable(self.end()).await? {
            Ok(end) => end,
            Err(void) => return self.change(void).await,
        };
        if (generation, frames) != (self.list.void_through, 0)
            && needs_an_empty_wal(frames, end, self.tip.page_count)
        {
            return self.change(StopChange::Void { before: end.position.next() }).await;
        }
        self.await_witnesses().await?;
        let Self { puller, tip, .. } = self;
        let padding = frames..count_of_end(end, frames + end.page_count) - end.page_count;
        let update = puller.update_unchecked(tip, Wanted::all(None, end.position, Layout::Frames)).await?;
        puller.send(&tip.row, update, Opening::Padding(padding)).await.map(Next::Answer)
    }
}

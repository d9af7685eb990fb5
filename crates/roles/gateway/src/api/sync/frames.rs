//! libSQL's frame protocol, which embedded replicas speak.
//!
//! A client fetches the file once, as of a generation's start. To pull, it asks for WAL frames until it gets status 400.
//! If that names a later generation, it checkpoints, and goes on with the next.
//!
//! A copy from before the oldest position counts as holding anything at all. It is led through the generations without
//! frames, and then gets every page. So does a first copy, if its generation's start is too old.

use std::ops::Range;
use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde_json::json;
use tidewell_core::{DatabaseId, Position};
use tidewell_transfer::LocalCopy;
use tidewell_wire::row::Row;
use tokio::time::Instant;

use super::numbering::{Mark, Numbering, commits_in, padding};
use super::update::Wanted;
use super::{PAGE_BYTES, Puller, foreign_copy};
use crate::failure::{Failure, Result};
use crate::server::Place;
use crate::sql::POSITION;

const FRAME_BYTES: usize = 24 + PAGE_BYTES;
/// Padding is pages from this number on, which are far past any database's end. SQLite never reads or checkpoints them.
/// A repeated page would overwrite its earlier frame, and the client's count would be wrong.
const FIRST_PADDING_PAGE: u32 = 1 << 30;
/// Where a first pull will bring every page anyway, a larger database's file is empty. A smaller one's can be read at once.
const SENT_TWICE_PAGES_MAX: u32 = (64 << 20) / PAGE_BYTES as u32;
/// A pull that has had this many answers may be chasing a writer.
const CHASING_FROM_ANSWERS: u32 = 3;
/// A request that comes later than this after the last begins another pull.
const PULL_PAUSE_MAX: Duration = Duration::from_secs(1);

/// What a connection remembers of its last answer.
///
/// A client asks until nothing is new, so it would never finish with a database that commits faster than that. A pull
/// owes only the commits from before it began, but its last request looks just like the next pull's first. So one that is
/// chasing a writer is left short of the newest position: it can't have stopped there, so its next request is part of it.
///
/// It is first left one commit short, at an odd position, and then ended at a later, even one. A proxy may send another
/// copy's request on this connection, but whichever pull has been led to that even position has all that it is owed.
pub struct Pulling {
    next: (DatabaseId, Mark),
    answered: Instant,
    answers: u32,
    /// The newest position at some time during this pull, if it is sure to go on.
    goal: Option<Position>,
}

/// Where to leave a pull that is chasing a writer, if anywhere short of `newest`.
fn short_of(newest: Position, is_one_short: bool) -> Option<Position> {
    match is_one_short {
        true => Some(Position(newest.previous().0 & !1)),
        false => is_even(newest).then(|| newest.previous()),
    }
}

fn is_even(position: Position) -> bool {
    position.0.is_multiple_of(2)
}

pub fn no_pushes() -> Failure {
    Failure::forbidden(
        "Tidewell takes no frames from a local copy, since they would replace pages unchecked. Without `offline`, \
         writes go to the server, and @tursodatabase/sync and pyturso can write offline. This copy can't sync again: \
         save what only it has, and delete its files",
    )
}

impl Puller<'_> {
    /// A client that gets any failure but 401 here tries gRPC, so other refusals wait for its next request.
    pub(super) async fn info(self, row: Row) -> Result<Response> {
        self.gateway.authority.check(self.grant).await?;
        let present = self.gateway.glance(row).await?;
        let generation = Numbering::of(&present.row).generation_at(present.inspection.position);
        Ok(Json(json!({"current_generation": generation})).into_response())
    }

    pub(super) async fn export(self, row: Row, generation: u32) -> Result<Response> {
        let tip = self.tip(row).await?;
        let bounds = Numbering::of(&tip.row).bounds(generation);
        let (start, _) = bounds.filter(|(start, _)| *start <= tip.newest).ok_or_else(foreign_copy)?;
        if start < tip.oldest && tip.page_count > SENT_TWICE_PAGES_MAX {
            return Ok(LocalCopy::empty().into_response());
        }
        let update = self
            .gateway
            .update(&tip.row, Wanted { from: None, to: start.max(tip.oldest), only: Bytes::new() })
            .await?;
        let length = update.pages().len() * PAGE_BYTES as u64;
        self.send(&tip.row, update, (Vec::new(), length), |_, _| {}).await
    }

    pub(super) async fn frames(
        self,
        place: &Place,
        row: Row,
        generation: u32,
        asked: Range<u32>,
    ) -> Result<Response> {
        if asked.start == 0 || asked.len() < 2 {
            let why = "this client takes one frame at a time, and Tidewell sends whole commits: upgrade it";
            return Err(Failure::conflict("CONFLICT", why));
        }
        let mark = Mark { generation, frames: asked.start - 1 };
        let goes_on = |it: &Pulling| it.next == (row.id, mark) && it.answered.elapsed() < PULL_PAUSE_MAX;
        let pulling = place.pulling.lock().take().filter(goes_on);
        let (answers, goal) = pulling.map_or((0, None), |it| (it.answers, it.goal));

        let tip = self.tip(row).await?;
        let (start, end) = Numbering::of(&tip.row).bounds(generation).ok_or_else(foreign_copy)?;
        let at = Position(start.0 + commits_in(mark.frames));
        let remember = |next: Mark, position: Position| {
            *place.pulling.lock() = Some(Pulling {
                next: (tip.row.id, next),
                answered: Instant::now(),
                answers: answers + 1,
                goal: (position < tip.newest).then_some(goal.unwrap_or(tip.newest)),
            });
        };
        let is_short = goal.is_some() && start < at && at < end;
        // A copy that stays whole generations behind never gets the chance to be left short.
        let is_outrun = at == start && end < tip.newest;
        let may_end =
            goal.is_some_and(|goal| at >= goal.max(tip.oldest)) && (is_short && is_even(at) || is_outrun);
        if at > tip.newest {
            return Err(foreign_copy());
        } else if at == tip.newest || may_end {
            return Ok(no_frames(generation, at));
        } else if at == end || end < tip.oldest {
            remember(Mark { generation: generation + 1, frames: 0 }, end);
            return Ok(no_frames(generation + 1, at));
        }

        let short = short_of(tip.newest, is_short).filter(|short| *short > at && *short >= tip.oldest);
        let to = end.min(short.filter(|_| answers >= CHASING_FROM_ANSWERS).unwrap_or(tip.newest));
        let wanted = Wanted { from: (at >= tip.oldest).then_some(at), to, only: Bytes::new() };
        let update = self.gateway.update(&tip.row, wanted).await?;
        let (pages, last, page_count) = (update.pages().len(), update.pages().max(), update.page_count());
        let padding = padding(to.0 - at.0, pages);
        let mut opening = Vec::with_capacity(padding as usize * FRAME_BYTES);
        for page in (FIRST_PADDING_PAGE..).take(padding as usize) {
            write_header(&mut opening, page, 0);
            opening.extend_from_slice(&[0; PAGE_BYTES]);
        }
        remember(Mark { generation, frames: mark.frames.wrapping_add((padding + pages) as u32) }, to);
        let header = move |bytes: &mut Vec<u8>, page| {
            write_header(bytes, page, if Some(page) == last { page_count } else { 0 });
        };
        self.send(&tip.row, update, (opening, (padding + pages) * FRAME_BYTES as u64), header).await
    }
}

/// `page_count` is 0 but in a commit's last frame. The client fills in the salt and the checksum.
fn write_header(bytes: &mut Vec<u8>, page: u32, page_count: u32) {
    bytes.extend_from_slice([page, page_count, 0, 0, 0, 0].map(u32::to_be_bytes).as_flattened());
}

fn no_frames(generation: u32, position: Position) -> Response {
    (StatusCode::BAD_REQUEST, [(POSITION, position.0)], Json(json!({"generation": generation})))
        .into_response()
}

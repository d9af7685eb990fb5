//! libSQL's frame protocol, which embedded replicas speak.
//!
//! A client fetches the file once, as of a generation's start. To pull, it asks for WAL frames until it gets status 400.
//! If that names a later generation, it checkpoints, and goes on with the next.
//!
//! A pull owes only the commits from before it began, and must end although more keep coming. So the newest commit is
//! followed by an ending: two frames that SQLite ignores. A client saves its count only at a commit. Only the same pull can
//! therefore ask for the frame after an ending, and it may be told that nothing is new. An older client saves its count after
//! every frame, and begins each pull with that request. So only a long [`Streak`] of them gets that answer.
//!
//! A copy that crosses a generation's end gets the pages of that earlier position, if they are kept and its token may read
//! them. If not, it is led through the generations without frames, and then gets every page. So a copy at the start of a
//! generation from before the oldest position counts as holding anything at all.
//!
//! A pull that can't reach the newest generation gets the newest commit where it stands. The oldest position is first raised
//! to that commit, so that the copy's numbers are never believed again.

use std::ops::Range;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde_json::json;
use tidewell_core::Position;
use tidewell_wire::catalog::Command;
use tidewell_wire::row::Row;

use super::layout::{FRAME_BYTES, Layout};
use super::numbering::{COMMITS_A_GENERATION, Numbering, commits_in, padding};
use super::update::Wanted;
use super::{PAGE_BYTES, Puller, Streak, Tip, foreign_copy};
use crate::failure::{Failure, Result};
use crate::sql::POSITION;

/// Padding is pages from this number on, which are far past any database's end. SQLite never reads or checkpoints them.
/// A repeated page would overwrite its earlier frame, and the client's count would be wrong.
const FIRST_PADDING_PAGE: u32 = 1 << 30;
/// Where a first pull will bring every page anyway, a larger database's file is empty. A smaller one's can be read at once.
const SENT_TWICE_PAGES_MAX: u32 = (64 << 20) / PAGE_BYTES as u32;
/// Its second frame overwrites its first, so the client counts two and its WAL holds one.
const ENDING: [u32; 2] = [FIRST_PADDING_PAGE; 2];

/// The timer of an `offline` client finds an ending in its WAL, and pulls no more until it has pushed that.
///
/// Its count is then one more than its WAL holds, so it overlooks the generation's later endings. It would overlook a local
/// write too, but its file is read-only.
pub fn push(generation: u32, pushed: Range<u32>, frames: &[u8]) -> Result<Response> {
    let is_ending = frames.len() == FRAME_BYTES && frames[..8] == padding_frames(ENDING)[..8];
    if !is_ending || pushed.start == 0 || commits_in(pushed.start - 1) != commits_in(pushed.start) {
        return Err(Failure::forbidden(
            "Tidewell takes no frames from a local copy, since they would replace pages unchecked. Without `offline`, \
             writes go to the server, and @tursodatabase/sync and pyturso can write offline. This copy can't sync again: \
             save what only it has, and delete its files",
        ));
    }
    Ok(Json(json!({"status": "ok", "generation": generation, "max_frame_no": pushed.start})).into_response())
}

/// A client pulls after each statement that it sends, and reports that pull's failure as the statement's. The statement's own
/// request says nothing of the copy, so it can't be refused.
fn foreign_replica() -> Failure {
    let mut failure = foreign_copy();
    failure.message += ". If a COMMIT, or a write outside a transaction, gave this error, the server has already run \
        it, so don't repeat it. A batch is inside a transaction, and by default so are Python's writes";
    failure
}

impl Puller<'_> {
    /// A client that gets any failure but 401 here tries gRPC, so other refusals wait for its next request.
    pub(super) async fn info(self, row: Row) -> Result<Response> {
        self.gateway.authority.check(self.grant).await?;
        let present = self.gateway.glance(row).await?;
        let position = present.inspection.position;
        let generation = Numbering::of(&present.row).generation_at(position);
        Ok(([(POSITION, position.0)], Json(json!({"current_generation": generation}))).into_response())
    }

    pub(super) async fn export(self, row: Row, generation: u32) -> Result<Response> {
        let bounds = |tip: &Tip| Numbering::of(&tip.row).bounds(generation);
        let (tip, oldest) = self.reach_back(row, |tip| Some(bounds(tip)?.0)).await?;
        let (start, _) =
            bounds(&tip).filter(|(start, _)| *start <= tip.newest).ok_or_else(foreign_replica)?;
        if start < oldest && tip.page_count > SENT_TWICE_PAGES_MAX {
            return Ok(Layout::File.empty_copy().into_response());
        }
        let to = if start < oldest { tip.newest } else { start };
        let wanted = Wanted { from: None, to, only: Bytes::new(), layout: Layout::File };
        let update = self.gateway.update(&tip.row, wanted).await?;
        self.send(&tip.row, update, Default::default()).await
    }

    pub(super) async fn frames(
        self,
        row: Row,
        generation: u32,
        asked: Range<u32>,
        streak: &Streak,
    ) -> Result<Response> {
        if asked.start == 0 || asked.len() < 2 {
            let why = "this client takes one frame at a time, and Tidewell sends whole commits: upgrade it";
            return Err(Failure::conflict("CONFLICT", why));
        }
        let follows_ending = commits_in(asked.start - 1).is_none();
        let commits =
            commits_in(asked.start - 1 - u32::from(follows_ending)).expect("two counts in three name one");
        // Only a leap has an ending at its generation's end.
        if follows_ending && commits == COMMITS_A_GENERATION {
            streak.end(row.id);
            return Ok(no_frames(generation).into_response());
        }
        let bounds = |tip: &Tip| Numbering::of(&tip.row).bounds(generation);
        let unreached_end =
            |tip: &Tip| bounds(tip).filter(|(start, end)| start.0 + commits < end.0).map(|it| it.1);
        let (tip, oldest) = self.reach_back(row, unreached_end).await?;
        let (start, end) = bounds(&tip).ok_or_else(foreign_replica)?;
        let at = Position(start.0 + commits);
        if at > tip.newest {
            return Err(foreign_replica());
        } else if at == tip.newest {
            streak.end(tip.row.id);
            return Ok(([(POSITION, at.0)], no_frames(generation)).into_response());
        } else if follows_ending && streak.is_too_long(tip.row.id) {
            return Ok(no_frames(generation).into_response());
        }
        let leaps = at < end && end < tip.newest && self.gateway.copies.chases.is_lost(&tip, generation, at);
        let to = if leaps {
            self.raise_oldest(&tip).await?
        } else if at < end && end >= oldest {
            end.min(tip.newest)
        } else if !follows_ending {
            return Ok(no_frames(generation + 1).into_response());
        } else if oldest < tip.newest && self.may_read_earlier(&tip.row, oldest).await? {
            // A client can leave a generation only after a commit.
            oldest
        } else {
            self.raise_oldest(&tip).await?
        };

        let is_known = end >= oldest && at >= if commits == 0 { oldest } else { tip.row.floor() };
        let wanted = Wanted { from: is_known.then_some(at), to, only: Bytes::new(), layout: Layout::Frames };
        let update = self.gateway.update(&tip.row, wanted).await?;
        let padding = padding(to.min(end).0 - start.0, u64::from(asked.start - 1) + update.pages().len());
        let ending = if leaps || to < end { padding_frames(ENDING) } else { Vec::new() };
        let around = [padding_frames((FIRST_PADDING_PAGE..).take(padding as usize)), ending];
        self.send(&tip.row, update, around).await
    }

    /// The tip, and the oldest position that a copy may be brought to. That is past `wanted` unless the token may read it.
    ///
    /// It is the same for every token and never falls within a history, since a copy can change its token between requests.
    async fn reach_back(
        self,
        mut row: Row,
        wanted: impl Fn(&Tip) -> Option<Position>,
    ) -> Result<(Tip, Position)> {
        loop {
            let tip = self.tip(row).await?;
            if let Some((_, from)) = tip.row.extras.frames_from.filter(|from| from.0 == tip.row.history()) {
                let oldest = from.max(tip.row.floor());
                match wanted(&tip).filter(|wanted| (oldest..tip.newest).contains(wanted)) {
                    Some(earlier) if !self.may_read_earlier(&tip.row, earlier).await? => {}
                    _ => return Ok((tip, oldest)),
                }
            }
            self.raise_oldest(&tip).await?;
            row = self.gateway.reread(&tip.row).await?;
        }
    }

    async fn raise_oldest(self, Tip { row, newest, .. }: &Tip) -> Result<Position> {
        let raise = Command::RaiseFramesFrom { database: row.id, history: row.history(), position: *newest };
        self.gateway.node.catalog.call(&raise).await?;
        Ok(*newest)
    }

    /// A token that can't export history gets only a state that it could have read while that was the present one.
    async fn may_read_earlier(self, row: &Row, position: Position) -> Result<bool> {
        let Some(issued) = self.grant.history_from() else { return Ok(true) };
        let gateway = self.gateway;
        let ended = |row: Row| async move {
            Ok(gateway.source(&row).await?.describe(position.next()).await?.timestamp)
        };
        Ok(gateway.patiently(row, ended).await? >= issued)
    }
}

fn padding_frames(pages: impl IntoIterator<Item = u32>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for page in pages {
        Layout::Frames.append(&mut bytes, page, 0, &[0; PAGE_BYTES], |_| {});
    }
    bytes
}

fn no_frames(generation: u32) -> impl IntoResponse {
    (StatusCode::BAD_REQUEST, Json(json!({"generation": generation})))
}

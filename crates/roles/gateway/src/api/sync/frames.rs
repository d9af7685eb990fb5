//! libSQL's frame protocol, which embedded replicas speak.
//!
//! A client fetches the file once, as of a generation's start. To pull, it asks for WAL frames until it gets status 400.
//! If that names a later generation, it checkpoints, and goes on with the next.
//!
//! No request says which pull it belongs to, so any may be a pull's first. Only a copy that has the newest commit is
//! therefore told that nothing is new, although that lets a busy writer keep a pull going.
//!
//! A copy that crosses a generation's end gets the pages of that earlier position, if they are kept and its token may read
//! them. If not, it is led through the generations without frames, and then gets every page. So a copy at the start of a
//! generation from before the oldest position counts as holding anything at all.

use std::ops::Range;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde_json::json;
use tidewell_core::Position;
use tidewell_wire::catalog::Command;
use tidewell_wire::row::Row;

use super::layout::Layout;
use super::numbering::{Numbering, commits_in, padding};
use super::update::Wanted;
use super::{PAGE_BYTES, Puller, Tip, foreign_copy};
use crate::failure::{Failure, Result};
use crate::sql::POSITION;

/// Padding is pages from this number on, which are far past any database's end. SQLite never reads or checkpoints them.
/// A repeated page would overwrite its earlier frame, and the client's count would be wrong.
const FIRST_PADDING_PAGE: u32 = 1 << 30;
/// Where a first pull will bring every page anyway, a larger database's file is empty. A smaller one's can be read at once.
const SENT_TWICE_PAGES_MAX: u32 = (64 << 20) / PAGE_BYTES as u32;

pub fn refusal_of_push() -> Failure {
    Failure::forbidden(
        "Tidewell takes no frames from a local copy, since they would replace pages unchecked. This copy has a write that \
         the server lacks, from `offline`, VACUUM, ANALYZE or a script with a PRAGMA such as journal_mode. It can't sync \
         again: save what only it has, and delete its files. @tursodatabase/sync and pyturso can write offline",
    )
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
        let wanted = Wanted::all(None, to, Layout::File);
        let update = self.update(&tip, wanted).await?;
        self.send(&tip.row, update, Default::default()).await
    }

    pub(super) async fn frames(self, row: Row, generation: u32, asked: Range<u32>) -> Result<Response> {
        if asked.start == 0 || asked.len() < 2 {
            let why = "this client takes one frame at a time, and Tidewell sends whole commits: upgrade it";
            return Err(Failure::conflict("CONFLICT", why));
        }
        let Some(commits) = commits_in(asked.start - 1) else {
            let why = "this copy stopped in the middle of a commit: sync again, and if that fails too, delete its files";
            return Err(Failure::conflict("CONFLICT", why));
        };
        let bounds = |tip: &Tip| Numbering::of(&tip.row).bounds(generation);
        let unreached_end =
            |tip: &Tip| bounds(tip).filter(|(start, end)| start.0 + commits < end.0).map(|it| it.1);
        let (tip, oldest) = self.reach_back(row, unreached_end).await?;
        let (start, end) = bounds(&tip).ok_or_else(foreign_replica)?;
        let at = Position(start.0 + commits);
        if at > tip.newest {
            return Err(foreign_replica());
        } else if at == end || end < oldest {
            // No copy may rest here. It would later take a local write into its checkpoint, with no frame to conflict.
            return Ok(no_frames(generation + 1).into_response());
        } else if at == tip.newest {
            return Ok(([(POSITION, at.0)], no_frames(generation)).into_response());
        }

        let to = end.min(tip.newest);
        let is_known = end >= oldest && at >= if commits == 0 { oldest } else { tip.row.floor() };
        let wanted = Wanted::all(is_known.then_some(at), to, Layout::Frames);
        let update = self.update(&tip, wanted).await?;
        let padding = padding(to.0 - start.0, u64::from(asked.start - 1) + update.pages().len());
        self.send(&tip.row, update, padding_frames((FIRST_PADDING_PAGE..).take(padding as usize))).await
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
                    Some(earlier) if self.first_readable(&tip, earlier).await? > earlier => {}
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

//! libSQL's frame protocol, which embedded replicas speak.
//!
//! A client fetches the file once, as of a generation's start. To pull, it asks for WAL frames until it gets status 400.
//! If that names a later generation, it checkpoints, and goes on with the next.
//!
//! A pull owes only the commits from before it began, and must end although more keep coming. So a pull that is chasing
//! a writer gets one frame after the newest commit. A client saves its count only at a commit, and SQLite ignores that
//! frame. Only the same pull can therefore ask for the next one, and it is told that nothing is new.
//!
//! A copy that crosses a generation's end gets the pages of that earlier position, if they are kept and its token may read
//! them. If not, it is led through the generations without frames, and then gets every page. So a copy at the start of a
//! generation from before the oldest position counts as holding anything at all.

use std::ops::Range;

use axum::Json;
use axum::http::request::Parts;
use axum::http::{StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde_json::json;
use tidewell_core::{DatabaseId, Position};
use tidewell_transfer::LocalCopy;
use tidewell_wire::catalog::Command;
use tidewell_wire::row::Row;

use super::numbering::{Numbering, commits_in, padding};
use super::update::Wanted;
use super::{PAGE_BYTES, Puller, Tip, foreign_copy};
use crate::failure::{Failure, Result};
use crate::server::Place;
use crate::sql::POSITION;

const FRAME_BYTES: usize = 24 + PAGE_BYTES;
/// Padding is pages from this number on, which are far past any database's end. SQLite never reads or checkpoints them.
/// A repeated page would overwrite its earlier frame, and the client's count would be wrong.
const FIRST_PADDING_PAGE: u32 = 1 << 30;
/// Where a first pull will bring every page anyway, a larger database's file is empty. A smaller one's can be read at once.
const SENT_TWICE_PAGES_MAX: u32 = (64 << 20) / PAGE_BYTES as u32;
const CHASING_FROM_ANSWERS: u32 = 8;

/// A guess at whether a connection's pulls are chasing a writer. A wrong one makes no pull miss a commit.
///
/// Other pulls get no frame after their commit, since the timer of an `offline` client takes that for a write of its own.
#[derive(Default)]
pub struct Chase {
    database: Option<DatabaseId>,
    /// Those that reached the newest position, since a copy of that database last found nothing new.
    answers: u32,
}

impl Chase {
    /// Counts an answer, and says whether its pull must be ended.
    fn goes_on(&mut self, database: DatabaseId, head: &Parts) -> bool {
        *self = Self { database: Some(database), answers: self.answers.saturating_add(1) };
        // Some proxies open a connection for each request.
        let closes = head
            .headers
            .get(header::CONNECTION)
            .is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"close"));
        self.answers >= CHASING_FROM_ANSWERS || closes || head.version < Version::HTTP_11
    }

    fn catch_up(&mut self, database: DatabaseId) {
        if self.database == Some(database) {
            self.answers = 0;
        }
    }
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
        let bounds = |tip: &Tip| Numbering::of(&tip.row).bounds(generation);
        let (tip, oldest) = self.reach_back(row, |tip| Some(bounds(tip)?.0)).await?;
        let (start, _) = bounds(&tip).filter(|(start, _)| *start <= tip.newest).ok_or_else(foreign_copy)?;
        if start < oldest && tip.page_count > SENT_TWICE_PAGES_MAX {
            return Ok(LocalCopy::empty().into_response());
        }
        let to = if start < oldest { tip.newest } else { start };
        let update = self.gateway.update(&tip.row, Wanted { from: None, to, only: Bytes::new() }).await?;
        let length = update.pages().len() * PAGE_BYTES as u64;
        self.send(&tip.row, update, Default::default(), length, |_, _| {}).await
    }

    pub(super) async fn frames(
        self,
        (place, head): (&Place, &Parts),
        row: Row,
        generation: u32,
        asked: Range<u32>,
    ) -> Result<Response> {
        if asked.start == 0 || asked.len() < 2 {
            let why = "this client takes one frame at a time, and Tidewell sends whole commits: upgrade it";
            return Err(Failure::conflict("CONFLICT", why));
        }
        let Some(commits) = commits_in(asked.start - 1) else {
            return Ok(no_frames(generation).into_response());
        };
        let bounds = |tip: &Tip| Numbering::of(&tip.row).bounds(generation);
        let unreached_end =
            |tip: &Tip| bounds(tip).filter(|(start, end)| start.0 + commits < end.0).map(|it| it.1);
        let (tip, oldest) = self.reach_back(row, unreached_end).await?;
        let (start, end) = bounds(&tip).ok_or_else(foreign_copy)?;
        let at = Position(start.0 + commits);
        if at > tip.newest {
            return Err(foreign_copy());
        } else if at == tip.newest {
            place.chase.lock().catch_up(tip.row.id);
            return Ok(([(POSITION, at.0)], no_frames(generation)).into_response());
        } else if at == end || end < oldest {
            return Ok(no_frames(generation + 1).into_response());
        }

        let is_known = at >= if commits == 0 { oldest } else { tip.row.floor() };
        let to = end.min(tip.newest);
        let update = self
            .gateway
            .update(&tip.row, Wanted { from: is_known.then_some(at), to, only: Bytes::new() })
            .await?;
        let (pages, last, page_count) = (update.pages().len(), update.pages().max(), update.page_count());
        let ends_pull = to == tip.newest && place.chase.lock().goes_on(tip.row.id, head);
        let around = [padding(to.0 - at.0, pages), ends_pull.into()].map(padding_frames);
        let header = move |bytes: &mut Vec<u8>, page| {
            write_header(bytes, page, if Some(page) == last { page_count } else { 0 });
        };
        self.send(&tip.row, update, around, pages * FRAME_BYTES as u64, header).await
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
            let (database, history) = (tip.row.id, tip.row.history());
            if let Some((_, from)) = tip.row.extras.frames_from.filter(|from| from.0 == history) {
                let oldest = from.max(tip.row.floor());
                match wanted(&tip).filter(|wanted| (oldest..tip.newest).contains(wanted)) {
                    Some(earlier) if !self.may_read_earlier(&tip.row, earlier).await? => {}
                    _ => return Ok((tip, oldest)),
                }
            }
            let raise = Command::RaiseFramesFrom { database, history, position: tip.newest };
            self.gateway.node.catalog.call(&raise).await?;
            row = self.gateway.reread(&tip.row).await?;
        }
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

fn padding_frames(count: u64) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(count as usize * FRAME_BYTES);
    for page in (FIRST_PADDING_PAGE..).take(count as usize) {
        write_header(&mut bytes, page, 0);
        bytes.extend_from_slice(&[0; PAGE_BYTES]);
    }
    bytes
}

/// `page_count` is 0 but in a commit's last frame. The client fills in the salt and the checksum.
fn write_header(bytes: &mut Vec<u8>, page: u32, page_count: u32) {
    bytes.extend_from_slice([page, page_count, 0, 0, 0, 0].map(u32::to_be_bytes).as_flattened());
}

fn no_frames(generation: u32) -> impl IntoResponse {
    (StatusCode::BAD_REQUEST, Json(json!({"generation": generation})))
}

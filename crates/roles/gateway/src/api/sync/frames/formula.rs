//! Serves the generations that are [numbered by formula](super::numbering): those before a list's origin, which
//! replicas from before version 8 hold. The last of those ends early, at the origin.
//!
//! A copy that crosses a generation's end gets the pages of that earlier position, if they are kept and its token may read
//! them. If not, it is led through the generations without frames, and then gets every page. So a copy at the start of a
//! generation from before the oldest position counts as holding anything at all.

use axum::response::IntoResponse;
use tidewell_core::Position;
use tidewell_wire::catalog::Command;
use tidewell_wire::row::Row;
use tidewell_wire::stops::StopChange;

use super::numbering::{COMMITS_A_GENERATION, Numbering, commits_in, padding};
use super::route::{Next, Route};
use super::{for_copy_at, foreign_replica, no_frames, nothing_new};
use crate::api::sync::layout::Layout;
use crate::api::sync::update::{Opening, Wanted};
use crate::api::sync::{PAGE_BYTES, Puller, Tip};
use crate::failure::{Failure, Result};

/// Where a first pull will bring every page anyway, a larger database's file is empty. A smaller one's can be read at once.
const SENT_TWICE_PAGES_MAX: u32 = (64 << 20) / PAGE_BYTES as u32;

impl Puller<'_> {
    pub(super) async fn export_by_formula(self, row: Row, generation: u32) -> Result<Next> {
        let bounds = |tip: &Tip| Numbering::of(&tip.row).bounds(generation);
        let (tip, oldest) = self.reach_back(row, |tip| Some(bounds(tip)?.0)).await?;

        let (start, _) =
            bounds(&tip).filter(|(start, _)| *start <= tip.newest).ok_or_else(foreign_replica)?;
        if start < oldest && tip.page_count > SENT_TWICE_PAGES_MAX {
            return Ok(Next::Answer(Layout::File.empty_copy().into_response()));
        }
        let to = if start < oldest { tip.newest } else { start };
        let update = self.update(&tip, Wanted::all(None, to, Layout::File)).await?;
        self.send(&tip.row, update, Opening::Nothing).await.map(Next::Answer)
    }

    pub(super) async fn frames_by_formula(
        self,
        route: Route<'_>,
        generation: u32,
        frames: u32,
    ) -> Result<Next> {
        let row = route.tip.row.clone();
        if row.extras.frames_from.is_none_or(|(history, _)| history != row.history()) {
            // No replica of this history has been given a file by formula.
            return Err(foreign_replica());
        }
        let next_list = Some(route).filter(|route| route.list.origin.generation - 1 == generation);
        let origin = next_list.as_ref().map_or(Position(u64::MAX), |route| route.list.origin.position);
        let bounds = |tip: &Tip| {
            Numbering::of(&tip.row).bounds(generation).map(|(start, end)| (start, end.min(origin)))
        };
        let is_at_end = commits_in(frames) == Some(COMMITS_A_GENERATION);
        let (tip, oldest) = self.reach_back(row, |tip| Some(bounds(tip).filter(|_| !is_at_end)?.1)).await?;

        let (start, end) = bounds(&tip).ok_or_else(foreign_replica)?;
        self.require_same_defaults(&tip).await?;
        let Some(commits) = commits_in(frames) else {
            let why = "this copy stopped in the middle of a commit: sync again, and if that fails too, delete its files";
            return Err(Failure::conflict("CONFLICT", why));
        };
        let at = if is_at_end { end } else { Position(start.0 + commits) };
        let to = end.min(tip.newest);
        if at > to {
            return Err(foreign_replica());
        }
        if let Some(route) = next_list {
            if !is_at_end && end < oldest && route.list.void_through <= generation {
                return route.change(StopChange::Void { before: origin }).await;
            }
            route.await_witnesses().await?;
        }
        // No copy may rest at an end. It would later take a local write into its checkpoint, with no frame to conflict.
        if is_at_end || end < oldest {
            return Ok(for_copy_at(at, no_frames(generation + 1)));
        } else if at == tip.newest && at < end {
            return Ok(for_copy_at(at, nothing_new(generation, at)));
        }

        let is_known = at >= if commits == 0 { oldest } else { tip.row.floor() };
        let update = self.update(&tip, Wanted::all(is_known.then_some(at), to, Layout::Frames)).await?;
        let reached = if to == end { COMMITS_A_GENERATION } else { to.0 - start.0 };
        let padding = 0..padding(reached, u64::from(frames) + update.pages().len()) as u32;
        Ok(for_copy_at(at, self.send(&tip.row, update, Opening::Padding(padding)).await?))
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

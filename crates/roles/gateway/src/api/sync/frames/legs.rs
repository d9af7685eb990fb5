//! The frames that lead from one stop to the next, which are called a *leg*.
//!
//! Each leg is a commit. But a copy must not stop before the position of its first file, or at one that its token may not
//! read. The legs up to there are joined into one commit, whose frames keep their numbers and their bytes.

use std::ops::Range;

use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use tidewell_wire::stops::{FRAMES_A_GENERATION_MAX, Stop};

use super::route::Route;
use crate::api::sync::PAGE_BYTES;
use crate::api::sync::layout::{FIRST_PADDING_PAGE, FRAME_BYTES, Layout, pad};
use crate::api::sync::update::{Opening, Update, Wanted};
use crate::failure::Result;

const COMMITS_AN_ANSWER_MAX: usize = 256;
const LEGS_READ_AT_ONCE: usize = 8;

impl Route<'_> {
    /// The answer for a copy at the first of the stops. Absent if no later one can be reached.
    pub async fn legs(&self) -> Result<Option<Response>> {
        let (Self { puller, stops, .. }, row) = (self, &self.tip.row);
        let [held, next, ..] = stops[..] else { return Ok(None) };
        // An end's frame has no page.
        let oldest = if next.is_end() { next.position } else { self.first_readable(next.position).await? };
        let Some(readable) = (1..stops.len()).find(|at| stops[*at].position >= oldest) else {
            return Ok(None);
        };
        let has_every_page = next.frames - held.frames >= next.page_count;
        let needed = if has_every_page { next.position } else { held.position };
        if needed < row.floor() && !next.is_end() {
            return Ok(None);
        } else if next.frames - held.frames > FRAMES_A_GENERATION_MAX {
            let update = self.update(held, next).await?;
            let Some(padding) = padding(held, next, &update) else { return Ok(None) };
            self.note_answer(held.position, Some(next.position)).await;
            return puller.send(row, update, Opening::Padding(padding)).await.map(Some);
        }

        let exported = stops.iter().rposition(|stop| stop.is_exported && held.frames == 0);
        let joined = readable.max(exported.unwrap_or(0));
        let stops = &stops[..stops.len().min(joined + COMMITS_AN_ANSWER_MAX)];
        let last = stops[stops.len() - 1];
        let mut answer = puller.gateway.room_for_frames(row, (last.frames - held.frames) as usize).await?;
        let read = |at: usize| async move { self.update(stops[at - 1], stops[at]).await.map(|it| (at, it)) };
        let with_pages = 1..stops.len() - usize::from(last.is_end());
        let mut updates = stream::iter(with_pages).map(read).buffered(LEGS_READ_AT_ONCE).boxed();
        while let Some((at, update)) = updates.try_next().await? {
            let Some(padding) = padding(stops[at - 1], stops[at], &update) else { return Ok(None) };
            pad(&mut answer.bytes, padding, 0);
            let mut chunks = puller.chunks(row, update).await?;
            while let Some(chunk) = chunks.try_next().await? {
                answer.bytes.extend_from_slice(&chunk);
            }
        }
        if last.is_end() {
            self.await_witnesses().await?;
            // A write that only the copy has conflicts with this frame, where the checkpoint would take it in.
            pad(&mut answer.bytes, last.frames - 1..last.frames, last.page_count);
        }
        join(answer.bytes.as_chunks_mut().0, held, stops[readable], stops[joined]);
        self.note_answer(held.position, Some(last.position)).await;
        puller.send_frames(row, last.position, answer.into()).await.map(Some)
    }

    async fn update(&self, from: Stop, to: Stop) -> Result<Update> {
        let from = Some(from.position).filter(|from| *from >= self.tip.row.floor());
        self.puller.update_unchecked(&self.tip, Wanted::all(from, to.position, Layout::Frames)).await
    }
}

/// The frames of a leg that come before its pages. Absent if those are too many, since the leg's start has expired.
fn padding(from: Stop, to: Stop, update: &Update) -> Option<Range<u32>> {
    let end = to.frames.checked_sub(update.pages().len() as u32)?;
    (from.frames <= end).then_some(from.frames..end)
}

/// Makes one commit of the frames from `held` to `last`. A page's earlier frames become padding. They keep their bytes, which
/// are all that a client compares, unless those were gone by `readable`.
fn join(frames: &mut [[u8; FRAME_BYTES]], held: Stop, readable: Stop, last: Stop) {
    let (mut later, mut kept) = (RoaringBitmap::new(), RoaringBitmap::new());
    for (frame, number) in frames.iter_mut().zip(held.frames..last.frames).rev() {
        let (header, image) = frame.split_at_mut(FRAME_BYTES - PAGE_BYTES);
        let [page, page_count, ..] = header.as_chunks_mut().0 else { unreachable!("a header has six words") };
        let own = u32::from_be_bytes(*page);
        if !later.insert(own) {
            *page = (FIRST_PADDING_PAGE + number).to_be_bytes();
        }
        if number + 1 < last.frames {
            *page_count = [0; 4];
        }
        if number < readable.frames && (own > readable.page_count || !kept.insert(own)) {
            image.fill(0);
        }
    }
}

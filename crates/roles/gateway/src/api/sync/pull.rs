//! `POST /pull-updates`, which Turso's newer clients speak. They push their own changes as SQL.
//!
//! The request is a protobuf message. The answer is a header and then each page, every message after its length.

use std::time::Duration;

use axum::response::Response;
use bytes::Bytes;
use prost::Message;
use roaring::RoaringBitmap;
use tidewell_core::{DatabaseId, Position};
use tidewell_wire::row::Row;
use tidewell_wire::signed::Signer;

use super::layout::Layout;
use super::update::{BYTES, Wanted};
use super::{Puller, Tip, foreign_copy, start_afresh};
use crate::failure::{Failure, Result};
use crate::sql::respond;

const POLL_TIME_MAX: Duration = Duration::from_secs(300);

/// Field 7 asks for just the pages that a query reads. It gets them all, since no SQL runs for a pull.
#[derive(Message)]
struct Request {
    /// 0 is for pages as they are.
    #[prost(int32, tag = 1)]
    encoding: i32,
    #[prost(string, tag = 2)]
    wanted_revision: String,
    #[prost(string, tag = 3)]
    held_revision: String,
    #[prost(uint32, tag = 4)]
    wait_ms: u32,
    /// A Roaring bitmap of pages, counted from 0.
    #[prost(bytes = "bytes", tag = 5)]
    only: Bytes,
}

#[derive(Message)]
struct Header {
    #[prost(string, tag = 1)]
    revision: String,
    #[prost(uint32, tag = 2)]
    page_count: u32,
    #[prost(message, optional, tag = 3)]
    is_raw: Option<()>,
}

/// Clients hold it as `ID.HISTORY.POSITION.SIGNATURE`. The signature shows that the copy was given that position, so
/// nobody else can ask for its pages once it has passed.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Revision(DatabaseId, u64, Position);

impl Revision {
    fn parse(text: &str) -> Result<Option<Self>> {
        let mut parts = text.split('.');
        let mut read = || {
            Some(Self(
                parts.next()?.parse().ok()?,
                parts.next()?.parse().ok()?,
                Position(parts.next()?.parse().ok()?),
            ))
        };
        (!text.is_empty()).then(|| read().ok_or_else(foreign_copy)).transpose()
    }

    fn of(row: &Row, position: Position) -> Self {
        Self(row.id, row.history().number(), position)
    }

    /// Its position, if that can still be read.
    fn within(self, tip: &Tip) -> Result<Option<Position>> {
        let is_of_this_history = self == Self::of(&tip.row, self.2);
        if self.0 != tip.row.id || is_of_this_history && self.2 > tip.newest {
            return Err(foreign_copy());
        }
        Ok(Some(self.2).filter(|position| is_of_this_history && *position >= tip.row.floor()))
    }

    fn header(self, signer: &Signer, page_count: u32) -> Vec<u8> {
        let revision = signer.sign(format!("{}.{}.{}", self.0, self.1, self.2));
        Header { revision, page_count, is_raw: Some(()) }.encode_length_delimited_to_vec()
    }
}

/// The pages that a request is limited to, counted from 0.
pub fn selection(only: &[u8]) -> Result<Option<RoaringBitmap>> {
    let selection = (!only.is_empty()).then(|| RoaringBitmap::deserialize_from(only)).transpose();
    selection.map_err(|error| Failure::bad_request(format_args!("the bitmap of pages is not valid: {error}")))
}

impl Puller<'_> {
    pub(super) async fn pull_updates(self, row: Row, body: Bytes) -> Result<Response> {
        let Request { encoding, wanted_revision, held_revision, wait_ms, only } = Request::decode(body)
            .map_err(|error| Failure::bad_request(format_args!("the body is not valid: {error}")))?;
        if encoding != 0 {
            return Err(Failure::bad_request("pages can be sent only as they are, with the encoding 0"));
        }
        let (wanted, held) = (Revision::parse(&wanted_revision)?, Revision::parse(&held_revision)?);
        let (tip, poll) = match held.filter(|_| wanted.is_none() && wait_ms > 0) {
            Some(held) => {
                let patience = Duration::from_millis(wait_ms.into()).min(POLL_TIME_MAX);
                let is_news = |tip: &Tip| Revision::of(&tip.row, tip.newest) != held;
                self.await_tip(row, patience, is_news).await.map(|(tip, poll)| (tip, Some(poll)))?
            }
            None => (self.tip(row).await?.into(), None),
        };
        let expired = || start_afresh("the position that this partial copy stands at is no longer kept");
        let to = wanted.map_or(Ok(tip.newest), |wanted| wanted.within(&tip)?.ok_or_else(expired))?;
        let signer = &self.gateway.authority.revisions;
        if to < tip.newest && !signer.has_signed(&wanted_revision) {
            return Err(start_afresh(
                "this partial copy's revision is not one that the cluster's secret has signed",
            ));
        }
        let from = held.map_or(Ok(None), |held| held.within(&tip))?.filter(|from| *from <= to);
        let revision = Revision::of(&tip.row, to);
        if from == Some(tip.newest) {
            return Ok(respond(to, BYTES, revision.header(signer, tip.page_count.max(1)).into()));
        }
        let update =
            self.gateway.update(&tip.row, Wanted { from, to, only, layout: Layout::Messages }).await?;
        if let Some(poll) = poll {
            poll.await_turn(update.pages().len() as u32).await;
        }
        let header = revision.header(signer, update.page_count());
        self.send(&tip.row, update, [header, Vec::new()]).await
    }
}

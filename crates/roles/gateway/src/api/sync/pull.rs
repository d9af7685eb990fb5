//! `POST /pull-updates`, which Turso's newer clients speak. They push their own changes as SQL.
//!
//! The request is a protobuf message. The answer is a header and then each page, every message after its length.

use std::time::Duration;

use axum::response::Response;
use bytes::Bytes;
use prost::Message;
use roaring::RoaringBitmap;
use tidewell_wire::keyring::Access;
use tidewell_wire::version::Version;
use tokio::time::sleep;

use super::layout::Layout;
use super::revision::{Base, Revision};
use super::update::{BYTES, Opening, Wanted};
use super::{Puller, may_pass, start_afresh};
use crate::failure::{Failure, Result};
use crate::sql::respond;

const POLL_TIME_MAX: Duration = Duration::from_secs(300);
const FETCH_PAUSE: Duration = Duration::from_millis(500);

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

/// The pages that a request is limited to, counted from 0.
pub fn selection(only: &[u8]) -> Result<Option<RoaringBitmap>> {
    let selection = (!only.is_empty()).then(|| RoaringBitmap::deserialize_from(only)).transpose();
    selection.map_err(|error| Failure::bad_request(format_args!("the bitmap of pages is not valid: {error}")))
}

impl Puller<'_> {
    pub(super) async fn pull_updates(self, body: Bytes) -> Result<Response> {
        let request = Request::decode(body)
            .map_err(|error| Failure::bad_request(format_args!("the body is not valid: {error}")))?;
        if request.encoding != 0 {
            return Err(Failure::bad_request("pages can be sent only as they are, with the encoding 0"));
        }
        loop {
            let failure = match self.pull_once(&request).await {
                // A partial copy never asks for a page twice, and its query would wait for ever.
                Err(failure) if !request.wanted_revision.is_empty() => failure,
                outcome => return outcome,
            };
            if !may_pass(&failure)
                || self.gateway.leaving.run_until_cancelled(sleep(FETCH_PAUSE)).await.is_none()
            {
                return Err(failure);
            }
        }
    }

    async fn pull_once(self, request: &Request) -> Result<Response> {
        let Request { wanted_revision, held_revision, wait_ms, only, .. } = request;
        let row = self.row().await?;
        let (wanted, held) = (Revision::parse(wanted_revision)?, Revision::parse(held_revision)?);
        // A compute of 0.3.0 would store wrong rows for a muted copy. A partial copy fetches pages as they first came.
        let held_places = wanted.or(held).and_then(|it| it.muted);
        let was_muted = held_places.is_some();
        let is_muted =
            was_muted || wanted.is_none() && self.gateway.node.versions().may_use(Version::RELEASE_0_4);
        let (tip, poll) = match held.filter(|_| wanted.is_none() && *wait_ms > 0 && was_muted == is_muted) {
            Some(held) => {
                let patience = Duration::from_millis((*wait_ms).into()).min(POLL_TIME_MAX);
                self.await_tip(&row, patience, |tip| !held.is_at(tip))
                    .await
                    .map(|(tip, poll)| (tip, Some(poll)))?
            }
            None => (self.tip(row).await?.into(), None),
        };
        let expired = || start_afresh("the position that this partial copy stands at is no longer kept");
        let to = wanted.map_or(Ok(tip.newest), |wanted| wanted.within(&tip)?.ok_or_else(expired))?;
        let signer = &self.gateway.authority.revisions;
        if to < tip.newest && !signer.has_signed(wanted_revision) {
            return Err(start_afresh(
                "this partial copy's revision is not one that the cluster's secret has signed",
            ));
        }
        let is_first = wanted.or(held).is_none();
        if is_first {
            self.gateway.look_at_namesakes(&tip.row).await;
        }
        let (base, must_fill) = match (wanted, held) {
            (Some(wanted), _) => (wanted.base, false),
            (None, Some(held)) => {
                let base = held
                    .base
                    .filter(|_| held.signed(signer) == *held_revision)
                    .and_then(|it| it.renewed(&tip));
                (base, held.base.is_some() && base.is_none())
            }
            (None, None) => (Some(Base::at(&tip)), false),
        };
        // A partial copy gets every page before its base expires, or the secret that signed that is retired.
        let from = held.map_or(Ok(None), |held| held.within(&tip))?.filter(|from| *from <= to && !must_fill);
        let header = |base, page_count, places: Option<&str>| {
            let revision = Revision::of(&tip.row, to, base, places).signed(signer);
            Header { revision, page_count, is_raw: Some(()) }.encode_length_delimited_to_vec()
        };
        if from == Some(tip.newest) && was_muted == is_muted {
            return Ok(respond(to, BYTES, header(base, tip.page_count.max(1), held_places).into()));
        }
        let (only, layout) = (only.clone(), Layout::Messages);
        let update = self
            .update(&tip, Wanted { from, to, only, is_first, layout, is_muted: [was_muted, is_muted] })
            .await?;
        if let Some(held) = held.filter(|_| wanted.is_none()) {
            update.hazards().check(held, self.grant.access() != Access::ReadOnly)?;
        }
        if let Some(poll) = poll {
            poll.await_turn(update.pages().len() as u32).await;
        }
        let lacks_pages = update.pages().len() < update.page_count().into();
        let places = is_muted.then(|| update.hazards().places.summary());
        let header = header(base.filter(|_| lacks_pages), update.page_count(), places.as_deref());
        self.send(&tip.row, update, Opening::Header(header)).await
    }
}

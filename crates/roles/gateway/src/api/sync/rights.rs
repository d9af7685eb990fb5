//! What a token may be sent: a page leaves only under a token that is good now, and that could have read those bytes at some
//! time since its issue. A token that manages the database may read all its history.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use tidewell_core::{Position, Timestamp};
use tidewell_wire::budget::Halt;
use tidewell_wire::keyring::Reach;
use tidewell_wire::row::Row;

use super::{PAGE_BYTES, Puller, Tip};
use crate::api::reading::Reading;
use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

impl Gateway {
    /// No compute sees a pull, so this checks what one would.
    pub(super) async fn require_readable(&self, grant: &Grant, row: &Row) -> Result<()> {
        self.require_readable_under(grant, row, self.halt(row)).await
    }

    /// The same, for a caller that has its own way to learn of the database's halt.
    pub(super) async fn require_readable_under(
        &self,
        grant: &Grant,
        row: &Row,
        halt: impl Future<Output = Result<Option<Halt>>>,
    ) -> Result<()> {
        grant.check(&row.name, &row.into())?;
        self.authority.check(grant).await?;
        Reading::Live.require(grant, row, halt.await?)
    }
}

impl Puller<'_> {
    /// The row of the database that a local copy asks for.
    pub(super) async fn row(self) -> Result<Row> {
        let row = self.find_row().await?;
        let has = row.page_size.bytes();
        if has != PAGE_BYTES {
            self.gateway.require_readable(self.grant, &row).await?;
            let why = format_args!(
                "clients can sync only pages of {PAGE_BYTES} bytes, and this database's have {has}: export it, run \
                 `PRAGMA page_size = {PAGE_BYTES}; VACUUM` on the file, and import that"
            );
            return Err(Failure::conflict("CONFLICT", why));
        }
        Ok(row)
    }

    /// When the token was issued, or a later rename brought the database within its reach. Absent if it may read all history.
    pub(super) fn issued(self, row: &Row) -> Option<Timestamp> {
        let upgraded = row.extras.made_at.or(row.extras.stops_since).unwrap_or(Timestamp(u64::MAX));
        self.grant.exact_history_from(upgraded).map(|it| it.max(self.reached_since(row).unwrap_or_default()))
    }

    /// The time of the latest rename, if the token may not have reached all the database's names.
    pub(super) fn reached_since(self, row: &Row) -> Option<Timestamp> {
        let (at, shared_bytes) = row.extras.renamed?;
        let reach = self.grant.reach();
        let may_have_missed = reach.prefix().is_some_and(|prefix| prefix.len() > shared_bytes.into());
        (may_have_missed || matches!(reach, Reach::Database(_))).then_some(at)
    }

    /// The first position that the token may read, from `position` on.
    pub(super) async fn first_readable(self, tip: &Tip, position: Position) -> Result<Position> {
        let Some(issued) = self.issued(&tip.row).filter(|_| position < tip.newest) else {
            return Ok(position);
        };
        let search = |row: Row| async move {
            let source = self.gateway.source(&row).await?;
            let (mut low, mut high, mut tried) = (position, tip.newest, position);
            while low < high {
                let ended = source.describe(tried.next()).await?.timestamp;
                (low, high) = if ended >= issued { (low, tried) } else { (tried.next(), high) };
                tried = Position(low.0.midpoint(high.0));
            }
            Ok(low)
        };
        self.gateway.patiently(&tip.row, search).await
    }

    /// Checks the token just before each chunk leaves. For the first, a refusal can still be the answer's status.
    pub(super) async fn guard<S: Stream<Item = Result<Bytes>> + Send + 'static>(
        self,
        row: &Row,
        chunks: S,
    ) -> Result<impl Stream<Item = Result<Bytes>> + use<S>> {
        let parts = Arc::new((self.gateway.clone(), self.grant.clone(), row.clone()));
        let check = move |chunk| {
            let parts = parts.clone();
            async move {
                let (gateway, grant, row) = &*parts;
                gateway.require_readable(grant, &gateway.reread(row).await?).await.map(|()| chunk)
            }
        };
        let mut chunks = chunks.and_then(check).fuse().boxed();
        Ok(futures::stream::iter(chunks.try_next().await?.map(Ok)).chain(chunks))
    }
}

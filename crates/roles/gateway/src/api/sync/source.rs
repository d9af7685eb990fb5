//! Reads a database's pages without waking it: from its page server if it has one, and otherwise from the store.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{NodeName, PageNo, PastCommit, Position, Timestamp};
use tidewell_layer_reader::{Head, Store, changed_pages, past_commits};
use tidewell_transfer::{Keeper, LocalCopy, ReadPages, Tables};
use tidewell_wire::Call;
use tidewell_wire::compute::OUTSIDE_HISTORY;
use tidewell_wire::page::{Describe, Description, PageError};
use tidewell_wire::row::Row;
use tidewell_wire::sync::{ChangedPages, CopyPages, ReadCommits};

use crate::api::sync::update::overtaken;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Backoff;
use crate::sharing::Shared;
use crate::transfers::{Key, Stores};

/// A pull is several requests, so a cache outlasts its request by this much.
const CACHE_LINGERS: Duration = Duration::from_secs(2);
/// A page server holds a call's pages until it has them all, and gives up on one that takes too long.
const PAGES_A_CALL: usize = 256;

pub struct Source<'a> {
    gateway: &'a Gateway,
    row: &'a Row,
    origin: Origin<'a>,
}

enum Origin<'a> {
    Server(&'a NodeName),
    Stored {
        head: Box<Head>,
        _cache: Arc<Shared<Key, Store>>,
    },
    /// The database has never been written.
    Nothing,
}

impl Gateway {
    pub(super) async fn source<'a>(&'a self, row: &'a Row) -> Result<Source<'a>> {
        self.source_with(row, None).await
    }

    /// The same, with a cache of the caller's for what it reads from the store.
    pub(super) async fn source_with<'a>(&'a self, row: &'a Row, own: Option<&Store>) -> Result<Source<'a>> {
        let origin = match (&row.page_server, &row.head) {
            (Some(server), _) => Origin::Server(server),
            _ if !row.segments.is_empty() => {
                return Err(Failure::unavailable("the database has no page server"));
            }
            (None, Some(head)) => {
                let store = self.store_of(row);
                let head = self.read_stored(row, Head::open(own.unwrap_or(&store), row.id, head)).await?;
                Origin::Stored { head: head.into(), _cache: store }
            }
            (None, None) => Origin::Nothing,
        };
        Ok(Source { gateway: self, row, origin })
    }

    fn store_of(&self, row: &Row) -> Arc<Shared<Key, Store>> {
        let Stores { shared, lingering } = &self.transfers.caches;
        let new = || self.transfers.store_for_pulls().for_tenant(row.tenant());
        let (store, is_new) = shared.join((row.id, row.extras.evicted_at), new);
        if is_new && let Ok(turn) = lingering.clone().try_acquire_owned() {
            let held = (store.clone(), turn);
            tokio::spawn(async move {
                tokio::time::sleep(CACHE_LINGERS).await;
                drop(held);
            });
        }
        store
    }
}

/// A source at one position.
pub struct At<'a>(&'a Source<'a>, Position);

impl ReadPages for At<'_> {
    type Error = Failure;

    async fn read(&self, pages: Vec<PageNo>) -> Result<Vec<Bytes>> {
        self.0.read(self.1, pages).await
    }
}

impl Source<'_> {
    /// Absent if the database has no pages.
    pub async fn tables(&self, position: Position) -> Result<Option<Tables<At<'_>>>> {
        match self.describe(position).await?.page_count {
            0 => Ok(None),
            page_count => Tables::open(At(self, position), page_count).await.map(Some),
        }
    }

    /// Likewise.
    pub async fn copy(&self, position: Position, keeper: Keeper) -> Result<Option<LocalCopy>> {
        let Some(tables) = self.tables(position).await? else { return Ok(None) };
        LocalCopy::at(position, tables, keeper).await.map(Some)
    }

    pub async fn describe(&self, position: Position) -> Result<Description> {
        let Self { gateway, row, .. } = *self;
        match &self.origin {
            Origin::Server(server) => {
                let describe = Describe { database: row.id, history: row.history(), position };
                self.ask(server, describe).await
            }
            Origin::Stored { head, .. } => {
                let view = gateway.read_stored(row, head.view(position)).await?;
                Ok(Description { page_count: view.page_count(), timestamp: view.point().timestamp })
            }
            Origin::Nothing => Ok(Description { page_count: 0, timestamp: Timestamp(0) }),
        }
    }

    /// `None` if any page may have changed.
    pub async fn changed(&self, from: Position, to: Position) -> Result<Option<Vec<PageNo>>> {
        let Self { gateway, row, .. } = *self;
        match &self.origin {
            Origin::Server(server) => {
                self.ask(server, ChangedPages { database: row.id, history: row.history(), from, to }).await
            }
            Origin::Stored { head, .. } => {
                gateway.read_stored(row, changed_pages(|position| head.view(position), from, to)).await
            }
            Origin::Nothing => Ok(None),
        }
    }

    /// The first commits after `from`, up to `to`.
    pub async fn commits(&self, from: Position, to: Position, bytes_max: u32) -> Result<Vec<PastCommit>> {
        let Self { gateway, row, .. } = *self;
        match &self.origin {
            Origin::Server(server) => {
                self.ask(
                    server,
                    ReadCommits { database: row.id, history: row.history(), from, to, bytes_max },
                )
                .await
            }
            Origin::Stored { head, .. } => {
                let commits = past_commits(|position| head.view(position), from, to, bytes_max as usize);
                gateway.read_stored(row, commits).await
            }
            Origin::Nothing => unreachable!("it has no commits"),
        }
    }

    pub async fn read(&self, position: Position, pages: Vec<PageNo>) -> Result<Vec<Bytes>> {
        let mut images = Vec::with_capacity(pages.len());
        for batch in pages.chunks(PAGES_A_CALL) {
            images.extend(self.read_batch(position, batch.into()).await?);
        }
        Ok(images)
    }

    async fn read_batch(&self, position: Position, pages: Vec<PageNo>) -> Result<Vec<Bytes>> {
        let Self { gateway, row, .. } = *self;
        match &self.origin {
            Origin::Server(server) => {
                self.ask(server, CopyPages { database: row.id, history: row.history(), position, pages })
                    .await
            }
            Origin::Stored { head, .. } => {
                gateway.read_stored(row, async { head.view(position).await?.read_all(pages).await }).await
            }
            Origin::Nothing => unreachable!("it has no pages"),
        }
    }

    async fn ask<T, C: Call<Reply = Result<T, PageError>>>(&self, server: &NodeName, call: C) -> Result<T> {
        let reply = self.gateway.peers.call(server, &call).await;
        let reply = reply.map_err(|_| Failure::unavailable(format_args!("{server} doesn't answer")))?;
        reply.map_err(|error| match error {
            PageError::TooOld { .. } => Failure::outside_history(error),
            PageError::Damaged(cause) => Failure::damaged(cause),
            _ => Failure::unavailable(error),
        })
    }
}

impl Gateway {
    /// Reads again through passing failures, with the newest row of the same history.
    pub(super) async fn patiently<T, F: Future<Output = Result<T>>>(
        &self,
        first: &Row,
        read: impl Fn(Row) -> F,
    ) -> Result<T> {
        self.crashes.require_harmless(first.id)?;
        let (backoff, mut row) = (Backoff::new(self.hold_time()), first.clone());
        loop {
            match self.work_for(&row, (), read(row.clone())).await {
                Err(failure) if failure.code == OUTSIDE_HISTORY => return Err(overtaken()),
                Err(failure) if failure.is_transient() && backoff.pause().await => {}
                outcome => return outcome,
            }
            row = Some(self.reread(&row).await?)
                .filter(|it| it.history() == first.history())
                .ok_or_else(overtaken)?;
        }
    }
}

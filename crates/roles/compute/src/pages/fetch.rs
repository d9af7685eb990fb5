//! Fetches of pages from the disk cache or the page server. Each runs in a task of its own, for all who want that version of the page.
//!
//! A prefetch is one call, whose pages are streamed back and which is repeated only at a new page server. A page that a
//! statement is waiting for is asked for until it comes, even if a prefetch has it: that moves it up the server's queue.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use tidewell_core::{PageNo, Position, ReadClass};
use tidewell_net::{CallError, Link};
use tidewell_wire::page::{self, PageError, ReadPages};
use tokio::time::timeout;

use super::fetching::{Fetch, Fetching, Version, end};
use super::versions::Snapshot;
use super::{Pages, server};

/// A prefetch that brings nothing for this long is given up.
pub(super) const PREFETCH_PATIENCE: Duration = Duration::from_secs(10);
/// A guess that has waited this long would come after its statement, and take the link from newer ones.
const GUESS_PATIENCE: Duration = Duration::from_secs(1);

/// The most that a page server sends with one page.
const CHAIN_BYTES_MAX: usize = 1 << 20;
const UNASKED_MAX: usize = 4096;

impl Pages {
    /// Asks in this class for up to `room` of these, in their order, unless they are on their way as urgently already.
    /// They are for `snapshot`. A lone page may have a route.
    pub(super) fn fetch(
        self: &Arc<Self>,
        fetching: &mut Fetching,
        snapshot: Snapshot,
        versions: &[Version],
        class: ReadClass,
        room: usize,
        route: Option<Bytes>,
    ) {
        let listed = versions.iter().filter_map(|&version| Self::list_one(fetching, version, class));
        let wanted = Vec::from_iter(listed.take(room));
        if !wanted.is_empty() {
            self.claim.context.spawn(self.clone().run(snapshot, wanted, class, route));
        }
    }

    /// Lists one such fetch, for the caller to carry out.
    pub(super) fn list_one(
        fetching: &mut Fetching,
        version: Version,
        class: ReadClass,
    ) -> Option<(Version, Arc<Fetch>)> {
        let fetch = fetching.entry(version).or_default();
        let mut asked = fetch.class.lock();
        asked.is_none_or(|asked| class < asked).then(|| {
            *asked = Some(class);
            (version, fetch.clone())
        })
    }

    async fn run(
        self: Arc<Self>,
        snapshot: Snapshot,
        mut wanted: Vec<(Version, Arc<Fetch>)>,
        class: ReadClass,
        route: Option<Bytes>,
    ) {
        if self.versions().resident().shelf().is_some() {
            let take = |version, image| {
                let mut fetching = self.fetching.lock();
                if let Some(fetch) = fetching.get(&version).cloned() {
                    end(&mut fetching, version, &fetch, Ok(image));
                }
            };
            Box::pin(self.recall(snapshot, wanted.iter().map(|(version, _)| *version).collect(), take)).await;
            wanted.retain(|(_, fetch)| !fetch.image.initialized());
        }
        if !wanted.is_empty() {
            self.ask_server(snapshot, wanted, class, route).await;
        }
    }

    pub(super) async fn ask_server(
        self: Arc<Self>,
        snapshot: Snapshot,
        wanted: Vec<(Version, Arc<Fetch>)>,
        class: ReadClass,
        route: Option<Bytes>,
    ) {
        let (started, claim) = (Instant::now(), &self.claim);
        let unchanged_until = self.unchanged_until(snapshot);
        // The page may be part of a chain. If the cache turned the rest down, each of those would bring them again.
        let has_room = |(page, at): Version| match self.versions().is_outdated(page, snapshot.position, at) {
            true => self.paging.cache.room_ahead.available_permits() >= CHAIN_BYTES_MAX,
            false => !self.paging.cache.budget().is_far_exceeded(),
        };
        let follows_chains = class.blocks_a_statement() && wanted.len() == 1 && has_room(wanted[0].0);
        let route = route.or(follows_chains.then(Bytes::new));
        let call = |link, patience| {
            let left = wanted.iter().filter(|(_, fetch)| !fetch.image.initialized());
            let (pages, wanted) = left.map(|wanted| (wanted.0, wanted.clone())).unzip();
            let (database, history, route) = (claim.database(), claim.history, route.clone());
            let request = ReadPages { database, history, pages, unchanged_until, class, patience, route };
            self.receive(link, request, snapshot, wanted)
        };
        let outcome = if class.blocks_a_statement() {
            let stake = server::Stake { position: unchanged_until, keeps_missing: self.keeps_missing() };
            let ended_elsewhere = join_all(wanted.iter().map(|(_, fetch)| fetch.image.wait()));
            tokio::select! {
                biased;
                outcome = server::persist(&self.paging, claim, Some(stake), call) => outcome,
                _ = ended_elsewhere => Ok(()),
            }
        } else {
            let patience = if class == ReadClass::Speculative { GUESS_PATIENCE } else { PREFETCH_PATIENCE };
            server::follow(claim, |link| call(link, patience)).await
        };
        if class.blocks_a_statement() {
            self.misses.lock().note_wait(started);
        }
        claim.context.metrics.fetch_seconds.observe(started.elapsed().as_secs_f64());
        if self.versions().trust.is_in_doubt() {
            self.ask_ahead_of_commits();
        }
        if let Err(error) = outcome {
            let (mut fetching, failure) = (self.fetching.lock(), server::refusal(error));
            // A more urgent call may yet bring it.
            let is_ours = |fetch: &Fetch| !fetch.image.initialized() && *fetch.class.lock() == Some(class);
            for (version, fetch) in wanted.iter().filter(|(_, fetch)| is_ours(fetch)) {
                end(&mut fetching, *version, fetch, Err(failure.clone()));
            }
        }
    }

    /// Another term may fill an uncommitted position with other changes, and older snapshots share what is fetched.
    pub(super) fn unchanged_until(&self, snapshot: Snapshot) -> Position {
        snapshot.position.min(self.versions().committed())
    }

    /// Makes one call, and takes in its replies.
    async fn receive(
        &self,
        link: Link,
        request: ReadPages,
        snapshot: Snapshot,
        mut wanted: Fetching,
    ) -> Result<Result<(), PageError>, CallError> {
        let mut replies = pin!(link.stream(&request));
        while !wanted.is_empty() {
            let reply = match request.class.blocks_a_statement() {
                true => replies.next().await,
                false => match timeout(request.patience, replies.next()).await {
                    Ok(reply) => reply,
                    Err(_) => return Ok(Err(PageError::NotHere)),
                },
            };
            let reply = reply.unwrap_or(Err(CallError::Lost))?;
            if let Err(error) = reply.and_then(|reply| self.take_in(snapshot, reply, &mut wanted)) {
                return Ok(Err(error));
            }
        }
        Ok(Ok(()))
    }

    /// Counts a reply's pages, unless any is not one that was asked for.
    pub(super) fn check_reply(
        &self,
        reply: &page::Pages,
        mut is_wanted: impl FnMut(Version) -> bool,
    ) -> Result<(), PageError> {
        let is_right = |(page, at, image): &(PageNo, Position, Bytes)| {
            is_wanted((*page, *at)) && image.len() == self.page_size.bytes()
        };
        if reply.database != self.claim.database()
            || reply.pages.is_empty()
            || !reply.pages.iter().all(is_right)
        {
            tracing::error!(database = %self.claim.database(), "a page server answered with other pages than those asked for");
            return Err(PageError::Unavailable("the page server answered with the wrong pages".to_owned()));
        }
        let count = (reply.pages.len() + reply.onward.len()) as u64;
        self.claim.context.metrics.fetched_pages.inc_by(count);
        self.fetched.fetch_add(count, Relaxed);
        Ok(())
    }

    /// Moves a reply's pages from `wanted` to the cache and to those who wait.
    fn take_in(
        &self,
        snapshot: Snapshot,
        reply: page::Pages,
        wanted: &mut Fetching,
    ) -> Result<(), PageError> {
        self.check_reply(&reply, |version| wanted.contains_key(&version))?;
        let mut unasked = self.unasked.lock();
        let room = UNASKED_MAX.saturating_sub(unasked.len());
        unasked.extend(reply.onward.iter().map(|&(page, ..)| page).take(room));
        drop(unasked);
        let (mut fetching, mut versions) = (self.fetching.lock(), self.versions());
        versions.trust.hear(reply.doubt);
        let mut onward: Vec<_> = (reply.onward.into_iter())
            .filter(|(.., image)| image.len() == self.page_size.bytes())
            .filter_map(|(page, at, image)| {
                Some(((page, versions.offered(page, snapshot, at, &image)?), image))
            })
            .collect();
        for (page, at, image) in reply.pages {
            if let Some(fetch) = wanted.remove(&(page, at)).filter(|fetch| !fetch.image.initialized()) {
                versions.fetched(page, snapshot.position, at, &image);
                *fetch.onward.lock() = std::mem::take(&mut onward);
                end(&mut fetching, (page, at), &fetch, Ok(image));
            }
        }
        Ok(())
    }
}

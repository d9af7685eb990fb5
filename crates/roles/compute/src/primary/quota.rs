//! Keeps a database within its team's quota of stored bytes.
//!
//! Before it grows, a database has the catalog set room aside, so that two can't both take the last of it. It asks
//! for some to spare, and that becomes a ceiling on its page count: most commits only compare two numbers.
//! The room is its own until it is suspended, or shrinks and gives the rest back.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use tidewell_hrana::code;
use tidewell_wire::catalog::{Command, Placement, Refusal};
use tidewell_wire::compute::ComputeError;
use tidewell_wire::team::{REMOVAL_TIMES, ReadTeam};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::requester::Requester;
use super::{Primary, Turn};
use crate::failure;

/// The spare room is this share of what the team has left, so that it shrinks as the quota nears.
const SPARE_SHARE: u64 = 64;
const SPARE_BYTES_MAX: u64 = 16 << 20;
/// Long enough for an election. A guess at the room instead would let each of a team's databases take all of it.
const CATALOG_WAIT_MAX: Duration = Duration::from_secs(8);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A team that had no quota a moment ago must not need the catalog to grow.
const SECOND_LOOK_WAIT: Duration = Duration::from_millis(200);

fn unknown() -> ComputeError {
    failure::unavailable("the catalog can't say whether the team's quota has room")
}

#[derive(Default)]
pub(super) struct Quota {
    /// How far the database may grow without asking.
    page_count_max: AtomicU32,
    /// What the team had left when the catalog last said.
    room_bytes: AtomicU64,
    /// Only its placement has said that the team has no quota. One that was set before the wake ended told nobody.
    is_unconfirmed: AtomicBool,
    /// How often it has been told of a quota. No answer from before that may lift its ceiling.
    tellings: parking_lot::Mutex<u64>,
    /// Held by a commit that changes the page count, from before it looks at the ceiling until the tip has moved.
    resizing: Arc<Mutex<()>>,
    /// Held until the catalog has decided on room that is being given back. Taken after `resizing`.
    giving_back: Mutex<()>,
}

impl<R: Requester> Turn<R> {
    /// Refuses a commit that would grow the database past its limit.
    pub(super) fn require_size_limit(&self, page_count: u32) -> Result<(), ComputeError> {
        let pages = &self.primary.pages;
        let size_bytes = u64::from(page_count) * pages.page_size.bytes() as u64;
        let times = if self.only_removes { REMOVAL_TIMES } else { 1 };
        match pages.claim.limits().size_bytes {
            Some(limit)
                if size_bytes > limit.saturating_mul(times)
                    && page_count > pages.versions().tip().page_count =>
            {
                let why = format_args!("the commit would pass the database's size limit of {limit} bytes");
                Err(failure::invalid(403, code::SQLITE_FULL, why))
            }
            _ => Ok(()),
        }
    }

    /// Sees to the quota for a commit that will leave the database with `page_count` pages.
    pub(super) async fn resize(&self, from: u32, page_count: u32) -> Result<(), ComputeError> {
        let primary = &self.primary;
        if page_count == from {
            return Ok(());
        }
        self.require_size_limit(page_count)?;
        self.resizing.set(primary.quota.resizing.clone().lock_owned().await).expect("a turn commits once");
        if page_count > from && primary.quota.is_unconfirmed.swap(false, Relaxed) {
            let primary = primary.clone();
            let look = tokio::spawn(async move { primary.refresh_quota().await });
            Box::pin(timeout(SECOND_LOOK_WAIT, look)).await.ok();
        }
        let page_count_max = primary.quota.page_count_max.load(Relaxed);
        if page_count > from.max(page_count_max) {
            let fits = Box::pin(primary.reserve(page_count)).await?
                || self.only_removes && Box::pin(primary.overdraw(from, page_count)).await?;
            let why = "the commit would pass the team's quota of stored bytes";
            return fits.then_some(()).ok_or_else(|| failure::invalid(403, code::SQLITE_FULL, why));
        }
        if page_count < from && page_count_max != u32::MAX {
            tokio::spawn(primary.clone().give_back());
        }
        Ok(())
    }
}

impl Primary {
    pub fn start_quota(&self, Placement { row, storage_room, .. }: &Placement) {
        self.quota.is_unconfirmed.store(row.team.is_some() && storage_room.is_none(), Relaxed);
        self.note_room(*storage_room);
    }

    fn note_room(&self, room: Option<u64>) {
        self.quota.page_count_max.store(if room.is_some() { 0 } else { u32::MAX }, Relaxed);
        self.quota.room_bytes.store(room.unwrap_or(u64::MAX), Relaxed);
    }

    /// Learns of a quota that has been set, changed or lifted.
    pub async fn refresh_quota(self: &Arc<Self>) {
        let claim = &self.pages.claim;
        let (Some(team), tellings) = (claim.row().team.clone(), *self.quota.tellings.lock()) else { return };
        let Ok(Some(team)) = claim.context.node.catalog.call(&ReadTeam(team)).await else { return };
        let latest = self.quota.tellings.lock();
        if *latest == tellings {
            let was_unlimited = self.quota.page_count_max.load(Relaxed) == u32::MAX;
            self.note_room(team.storage_room());
            if was_unlimited && team.storage_room().is_some() {
                tokio::spawn(self.clone().give_back());
            }
        }
    }

    /// For a quota that is new or lower.
    pub async fn settle_quota(self: &Arc<Self>) -> Result<(), ComputeError> {
        self.expect_quota();
        self.quota.room_bytes.store(0, Relaxed);
        self.clone().give_back().await?;
        self.refresh_quota().await;
        Ok(())
    }

    /// Has it ask before it next grows.
    fn expect_quota(&self) {
        let mut tellings = self.quota.tellings.lock();
        *tellings += 1;
        self.quota.page_count_max.store(0, Relaxed);
    }

    /// Has it count for just its size, once no commit is changing that. It doesn't wait for an open transaction,
    /// which will ask before it grows the database.
    async fn give_back(self: Arc<Self>) -> Result<(), ComputeError> {
        let (resizing, _giving_back) = loop {
            // Not while commits are held up, since the catalog may be away.
            drop(self.quota.giving_back.lock().await);
            let resizing = self.quota.resizing.lock().await;
            if let Ok(giving_back) = self.quota.giving_back.try_lock() {
                break (resizing, giving_back);
            }
        };
        self.expect_quota();
        let tip = self.pages.versions().tip();
        drop(resizing);
        self.durable(tip.position).await?;
        self.count_for(tip.page_count).await
    }

    /// Has it count for so many pages, whatever the quota.
    async fn count_for(&self, page_count: u32) -> Result<(), ComputeError> {
        let claim = &self.pages.claim;
        while !claim.has_ended() {
            let (database, version) = (claim.database(), claim.row().version);
            let command = Command::Settle { database, term: self.term, version, page_count };
            let Ok(applied) = claim.context.node.catalog.call(&command).await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            applied.row.inspect(|row| claim.observe(row));
            if applied.verdict.is_ok() || claim.row().version == version {
                return Ok(());
            }
        }
        Err(ComputeError::NotHere)
    }

    /// Whether a commit that only removes may pass the quota. If so, its team is charged for it first.
    async fn overdraw(self: &Arc<Self>, from: u32, page_count: u32) -> Result<bool, ComputeError> {
        let claim = &self.pages.claim;
        let overdraw = Command::Overdraw { database: claim.database(), term: self.term, from, page_count };
        self.is_granted(&overdraw).await
    }

    async fn is_granted(&self, room: &Command) -> Result<bool, ComputeError> {
        let answer = self.pages.claim.context.node.catalog.call_within(CATALOG_WAIT_MAX, room).await;
        match answer.map_err(|_| unknown())?.verdict {
            Ok(()) => Ok(true),
            Err(Refusal::Quota(_)) => Ok(false),
            Err(_) => Err(ComputeError::NotHere),
        }
    }

    /// Gives whether the quota has the room.
    async fn reserve(&self, page_count: u32) -> Result<bool, ComputeError> {
        drop(timeout(CATALOG_WAIT_MAX, self.quota.giving_back.lock()).await.map_err(|_| unknown())?);
        let (claim, page_bytes) = (&self.pages.claim, self.pages.page_size.bytes() as u64);
        let spare_bytes = (self.quota.room_bytes.load(Relaxed) / SPARE_SHARE).min(SPARE_BYTES_MAX);
        for wanted in [page_count.saturating_add((spare_bytes / page_bytes) as u32), page_count] {
            let reserve =
                Command::Reserve { database: claim.database(), term: self.term, page_count: wanted };
            if self.is_granted(&reserve).await? {
                self.quota.page_count_max.store(wanted, Relaxed);
                return Ok(true);
            }
            self.quota.room_bytes.store(0, Relaxed);
        }
        Ok(false)
    }
}

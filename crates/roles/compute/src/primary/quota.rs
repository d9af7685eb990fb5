//! Keeps a database within its team's quota of stored bytes.
//!
//! Before it grows, a database has the catalog set room aside, so that two can't both take the last of it. It asks
//! for some to spare, and that becomes a ceiling on its page count: most commits only compare two numbers.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use tidewell_hrana::code;
use tidewell_wire::catalog::{Command, Placement, Refusal, Route};
use tidewell_wire::compute::ComputeError;

use super::Primary;
use crate::failure;

/// The spare room is this share of what the team has left, so that it shrinks as the quota nears.
const SPARE_SHARE: u64 = 64;
const SPARE_BYTES_MAX: u64 = 16 << 20;
/// Long enough for an election. A guess at the room instead would let each of a team's databases take all of it.
const CATALOG_WAIT_MAX: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Quota {
    /// How far the database may grow without asking.
    page_count_max: AtomicU32,
    /// What the team had left when the catalog last said.
    room_bytes: AtomicU64,
}

impl Primary {
    pub fn start_quota(&self, Placement { storage_room, .. }: &Placement) {
        self.quota.page_count_max.store(if storage_room.is_some() { 0 } else { u32::MAX }, Relaxed);
        self.quota.room_bytes.store(storage_room.unwrap_or(u64::MAX), Relaxed);
    }

    /// Learns of a quota that has been set, changed or lifted.
    pub async fn refresh_quota(&self) {
        let claim = &self.pages.claim;
        let route = Route { name: claim.row().name.clone(), replica: false, gateway: None };
        if let Ok(Some(placement)) = claim.context.node.catalog.call(&route).await {
            self.start_quota(&placement);
        }
    }

    pub(super) fn has_room_for(&self, page_count: u32) -> bool {
        page_count <= self.quota.page_count_max.load(Relaxed)
    }

    pub(super) async fn check_quota(&self, page_count: u32) -> Result<(), ComputeError> {
        let (claim, page_bytes) = (&self.pages.claim, self.pages.page_size.bytes() as u64);
        let spare_bytes = (self.quota.room_bytes.load(Relaxed) / SPARE_SHARE).min(SPARE_BYTES_MAX);
        for wanted in [page_count.saturating_add((spare_bytes / page_bytes) as u32), page_count] {
            let reserve =
                Command::Reserve { database: claim.database(), term: self.term, page_count: wanted };
            let answer = claim.context.node.catalog.call_within(CATALOG_WAIT_MAX, &reserve).await;
            match answer.map(|applied| applied.verdict) {
                Ok(Ok(())) => {
                    self.quota.page_count_max.store(wanted, Relaxed);
                    return Ok(());
                }
                Ok(Err(Refusal::Quota(_))) => self.quota.room_bytes.store(0, Relaxed),
                Ok(Err(_)) => return Err(ComputeError::NotHere),
                Err(_) => {
                    return Err(failure::unavailable(
                        "the catalog can't say whether the team's quota has room",
                    ));
                }
            }
        }
        Err(failure::invalid(
            403,
            code::SQLITE_FULL,
            "the commit would pass the team's quota of stored bytes",
        ))
    }
}

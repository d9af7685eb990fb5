//! Makes a database a resident on request, and says how far its copy has got.

use std::sync::Arc;

use tidewell_core::Timestamp;
use tidewell_wire::homes::{ReadResidency, Residency, Warm, WarmError};
use tidewell_wire::page::PageError;

use super::Residents;
use super::copier::{reckon, survey};
use super::foothold::Foothold;
use super::moves::become_home;
use super::ranking::{LEVELS, Standing};
use crate::context::Context;
use crate::context::judge_by_row;
use crate::failure::chore_error;

/// In a day a team may have a server copy as much as its disk holds, or this much if that is more.
const ALLOWANCE_BYTES_MIN: u64 = 64 << 30;

pub async fn warm(residents: Arc<Residents>, Warm(id): Warm) -> Result<(), WarmError> {
    let Context { tier, node, .. } = &*residents.context;
    let _turn = residents.context.unawaited_loads.acquire().await;
    let read_row = || async {
        let row = node.catalog.row(id).await.map_err(|error| PageError::Unavailable(error.to_string()));
        row.map(|row| row.filter(|row| !row.deleted))
    };
    let row = read_row().await?.ok_or(PageError::NotHere)?;
    let team = row.tenant();
    if let Some(wait) = residents.state.lock().warmings.wait(&team) {
        return Err(WarmError::TooMuch { retry_after_ms: wait.as_millis() as u32 + 1 });
    }
    // First, so that an eviction reaches whatever the survey leaves here.
    become_home(&residents, &row).await.map_err(chore_error)?;
    let holdings = survey(&residents, &row).await;
    // The survey's reads go on after a purge.
    if read_row().await?.is_none_or(|now| now.extras.evicted_at > row.extras.evicted_at) {
        residents.context.store.evict_unless_used(id);
        return Err(PageError::NotHere.into());
    }
    let holdings = match holdings {
        Ok(holdings) => holdings,
        Err(error) => return Err(judge_by_row(&residents.context, &row, error).await.into()),
    };
    let (sizes, lacking_bytes) = (holdings.sizes(), holdings.lack(u64::MAX).await.bytes());
    {
        let state = &mut *residents.state.lock();
        state.heed_eviction(tier, &row);
        let standing = state.ranking.enter(id, Standing::new(&row, 0));
        standing.follow(Foothold::of(&row, false));
        let was_whole = standing.levels == LEVELS;
        (standing.sizes, standing.warmed_at) = (Some(sizes), Some(Timestamp::now()));
        state.changes += 1;
        let room = residents.choose(state, tier);
        let standing = state.ranking.databases.get_mut(&id).expect("it was just entered");
        if standing.levels < LEVELS || room == 0 {
            standing.warmed_at = None;
            return Err(WarmError::NoRoom { bytes: sizes[LEVELS - 1], room });
        }
        if !was_whole {
            state.warmings.spend(team, lacking_bytes, tier.capacity().max(ALLOWANCE_BYTES_MIN));
        }
        // An earlier failure mustn't hold up this copy.
        state.copies.remove(&id);
        state.gaps.remove(&id);
    }
    reckon(&residents, &row, &holdings).await;
    Ok(())
}

pub async fn read(residents: Arc<Residents>, ReadResidency(id): ReadResidency) -> Option<Residency> {
    let state = residents.state.lock();
    // A warmed one that has lost some of its room is no longer what was asked for.
    let is_resident =
        |it: &&Standing| if it.warmed_at.is_some() { it.levels == LEVELS } else { it.is_resident() };
    let bytes = state.ranking.databases.get(&id).filter(is_resident).and_then(|it| it.bytes(it.levels))?;
    let copy = state.copies.get(&id);
    let failure = copy.and_then(|it| it.failure.clone());
    let lacking_bytes =
        copy.map_or(bytes, |it| bytes.min(it.lacking_bytes + residents.context.tier.unsynced_bytes(id)));
    Some(Residency { bytes, lacking_bytes, failure })
}

//! Makes a database a resident on request, and says how far its copy has got.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewell_core::{TeamId, Timestamp};
use tidewell_wire::homes::{ReadResidency, Residency, Warm, WarmError};
use tidewell_wire::page::PageError;
use tokio::time::Instant;

use super::Residents;
use super::copier::{bytes_of, reckon, survey};
use super::moves::become_home;
use super::ranking::{LEVELS, Standing};
use crate::context::Context;
use crate::context::judge_by_row;
use crate::failure::chore_error;

/// In this time a team may have a server copy as much as its disk holds, or this much if that is more.
const ALLOWANCE_TIME: Duration = Duration::from_secs(24 * 60 * 60);
const ALLOWANCE_BYTES_MIN: u64 = 64 << 30;

/// Until when each team has spent its allowance.
#[derive(Default)]
pub(super) struct Allowances(BTreeMap<TeamId, Instant>);

impl Allowances {
    fn check(&mut self, team: TeamId) -> Result<(), WarmError> {
        let now = Instant::now();
        self.0.retain(|_, until| *until > now);
        match self.0.get(&team).and_then(|until| (*until - now).checked_sub(ALLOWANCE_TIME)) {
            Some(wait) => Err(WarmError::TooMuch { retry_after_ms: wait.as_millis() as u32 + 1 }),
            None => Ok(()),
        }
    }

    fn spend(&mut self, team: TeamId, bytes: u64, capacity: u64) {
        *self.0.entry(team).or_insert_with(Instant::now) +=
            ALLOWANCE_TIME.mul_f64(bytes as f64 / capacity.max(ALLOWANCE_BYTES_MIN) as f64);
    }
}

pub async fn warm(residents: Arc<Residents>, Warm(id): Warm) -> Result<(), WarmError> {
    let Context { tier, node, .. } = &*residents.context;
    let _turn = residents.context.unawaited_loads.acquire().await;
    let read_row = || async {
        let row = node.catalog.row(id).await.map_err(|error| PageError::Unavailable(error.to_string()));
        row.map(|row| row.filter(|row| !row.deleted))
    };
    let row = read_row().await?.ok_or(PageError::NotHere)?;
    let team = TeamId::of(row.team.as_deref());
    residents.state.lock().allowances.check(team)?;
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
    let (sizes, lacking_bytes) = (holdings.sizes(), bytes_of(&holdings.lacking(tier, LEVELS)));
    {
        let state = &mut *residents.state.lock();
        state.heed_eviction(tier, &row);
        let standing = state.ranking.enter(id, Standing::new(&row, 0.0));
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
            state.allowances.spend(team, lacking_bytes, tier.capacity());
        }
        // An earlier failure mustn't hold up this copy.
        state.copies.remove(&id);
    }
    reckon(&residents, id, &holdings);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_team_that_has_warmed_a_disks_worth_waits_and_others_do_not() {
        let (mut allowances, disk) = (Allowances::default(), 4 * ALLOWANCE_BYTES_MIN);
        let [team, other] = ["team", "other"].map(|name| TeamId::of(Some(name)));
        for _ in 0..3 {
            allowances.check(team).unwrap();
            allowances.spend(team, disk / 8 * 3, disk);
        }
        assert_eq!(allowances.check(team), Err(WarmError::TooMuch { retry_after_ms: 3 * 3_600_000 + 1 }));
        allowances.check(other).unwrap();
        tokio::time::sleep(ALLOWANCE_TIME / 7).await;
        allowances.check(team).unwrap();
    }
}

//! Leaves this server with what it would have of a database after a long sleep.

use std::sync::Arc;
use std::time::Duration;

use tidewell_core::DatabaseId;
use tidewell_wire::catalog::ReadBorrowed;
use tidewell_wire::homes::Age;
use tidewell_wire::page::PageError;
use tokio::time::{Instant, sleep};

use super::Residents;

const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub async fn age(residents: Arc<Residents>, Age(id): Age) -> Result<bool, PageError> {
    let (context, began) = (&residents.context, Instant::now());
    if !residents.state.lock().awaited.contains(&id) {
        begin(&residents, id).await?;
    }
    loop {
        {
            let state = &mut *residents.state.lock();
            if !state.awaited.contains(&id) {
                return Err(PageError::NotHere);
            }
            let copy = state.copies.get_mut(&id);
            if let Some(failure) = copy.and_then(|it| it.failure.take()) {
                state.awaited.remove(&id);
                return Err(failure);
            }
            if !state.gaps.contains(&id) {
                state.awaited.remove(&id);
                break;
            }
        }
        if began.elapsed() > ANSWER_WITHIN {
            return Ok(false);
        }
        sleep(LOOK_EVERY).await;
    }
    context.tier.until_synced(id).await;
    let ancestors = context.node.catalog.call(&ReadBorrowed(id)).await;
    let ancestors = ancestors.map_err(|error| PageError::Unavailable(error.to_string()))?;
    context.store.evict_unless_used(id);
    context.store.forget_words(id);
    ancestors.into_keys().for_each(|ancestor| context.tier.purge_unless_used(ancestor));
    context.tier.scrub().await;
    Ok(true)
}

async fn begin(residents: &Residents, id: DatabaseId) -> Result<(), PageError> {
    let row = residents.context.node.catalog.row(id).await;
    let row = row.map_err(|error| PageError::Unavailable(error.to_string()))?;
    let row = row.filter(|row| row.extras.has_foothold).ok_or(PageError::NotHere)?;
    super::note(residents, &row);
    let state = &mut *residents.state.lock();
    state.ranking.databases.get_mut(&id).ok_or(PageError::NotHere)?.forget_wakes(&row);
    state.changes += 1;
    residents.choose(state, &residents.context.tier);
    state.cancel_visits(id);
    state.copies.remove(&id);
    state.awaited.insert(id);
    residents.note_gap(state, id);
    Ok(())
}

//! Works out what each resident lacks, and copies that from the store in its team's turn, behind that team's statements.
//!
//! One task looks at the databases that have news, so that it is never held up by a copy. The other copies, a helping at a
//! time, and teams take turns. Each *visit* starts afresh from the catalog's row, so none depends on an earlier one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tidewell_core::DatabaseId;
use tidewell_layer_reader::{Head, Holdings, Store};
use tidewell_wire::page::PageError;
use tidewell_wire::row::Row;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Residents;
use super::{Copying, moves};
use crate::context::judge_by_row;
use crate::failure::RETRY_PAUSE;

const HELPING_BYTES: u64 = 512 << 20;
/// With requests of 8 MiB, that is about 200 MB/s from a slow store.
const REQUESTS_AT_ONCE: usize = 6;
const YIELD_PAUSE: Duration = Duration::from_millis(50);
/// A store that has failed counts as strained until it has answered some reads, and these may be the only ones.
const STRAINED_PAUSE: Duration = Duration::from_secs(2);
/// The pause after a failure doubles so many times.
const DOUBLINGS_MAX: u32 = 10;

#[derive(Clone, Copy, PartialEq)]
enum Task {
    Looking,
    Copying,
}

pub async fn look_at_news(residents: &Residents) -> ! {
    let mut last = DatabaseId(0);
    loop {
        let next = {
            let news = &mut residents.state.lock().news;
            news.range(last..).find(|id| **id != last).or(news.first()).copied().and_then(|id| news.take(&id))
        };
        let Some(id) = next else {
            residents.has_news.notified().await;
            continue;
        };
        last = id;
        attend(residents, id, Task::Looking).await;
    }
}

pub async fn fill_gaps(residents: &Residents) -> ! {
    let mut served_at = BTreeMap::new();
    loop {
        let next = {
            let state = residents.state.lock();
            let due = state.copies.iter().filter(|(_, copy)| copy.is_due());
            let due: Vec<_> = due.map(|(id, copy)| (*id, &state.ranking.databases[id], copy)).collect();
            served_at =
                due.iter().filter_map(|(_, it, _)| Some((it.team(), *served_at.get(&it.team())?))).collect();
            // Somebody waits for a warmed one. Of the others, the one that is soonest done for its wakes goes first.
            let first = due.into_iter().min_by_key(|(_, it, copy)| {
                let bytes_a_wake = (copy.lacking_bytes as f64 / it.wakes.max(1.0)) as u64;
                (served_at.get(&it.team()).copied(), it.warmed_at.is_none(), bytes_a_wake)
            });
            first.map(|(id, standing, _)| (id, standing.team()))
        };
        match next {
            Some((id, team)) => {
                served_at.insert(team, Instant::now());
                attend(residents, id, Task::Copying).await;
            }
            None => _ = timeout(RETRY_PAUSE, residents.has_gaps.notified()).await,
        }
    }
}

impl Copying {
    pub(super) fn new(lacking_bytes: u64) -> Self {
        Self {
            lacking_bytes,
            failure: None,
            failures: 0,
            retry_at: Instant::now(),
            looked_at: Instant::now(),
        }
    }

    fn is_due(&self) -> bool {
        (self.lacking_bytes > 0 || self.failures > 0) && self.retry_at <= Instant::now()
    }
}

/// Makes a visit, unless the database is forgotten meanwhile. If a resident's fails, the copying task tries again.
async fn attend(residents: &Residents, id: DatabaseId, task: Task) {
    let forgotten = CancellationToken::new();
    residents.state.lock().in_hand[task as usize] = Some((id, forgotten.clone()));
    let outcome = tokio::select! {
        biased;
        () = forgotten.cancelled() => return,
        outcome = Box::pin(visit(residents, id, task)) => outcome,
    };
    let state = &mut *residents.state.lock();
    let standing = state.ranking.databases.get(&id).filter(|it| it.is_resident());
    match (outcome, standing.and_then(|it| it.bytes(it.levels))) {
        (Ok(()), _) => {}
        (Err(_), None) => _ = state.arriving.remove(&id),
        (Err(error), Some(bytes)) => {
            residents.metrics.copy_failures.inc();
            let copy = state.copies.entry(id).or_insert(Copying::new(bytes));
            copy.retry_at = Instant::now() + RETRY_PAUSE * (1 << copy.failures.min(DOUBLINGS_MAX));
            (copy.failure, copy.failures) = (Some(error), copy.failures.saturating_add(1));
        }
    }
}

async fn visit(residents: &Residents, id: DatabaseId, task: Task) -> Result<(), PageError> {
    let row = residents.context.node.catalog.row(id).await;
    let Some(row) = row.map_err(|error| PageError::Unavailable(error.to_string()))? else {
        residents.forget(&residents.context.tier, id);
        return Ok(());
    };
    match visit_row(residents, &row, task).await {
        Ok(()) => Ok(()),
        Err(error) => Err(judge_by_row(&residents.context, &row, error).await),
    }
}

async fn visit_row(residents: &Residents, row: &Row, task: Task) -> anyhow::Result<()> {
    let (tier, id) = (&residents.context.tier, row.id);
    let (is_candidate, is_arriving) = {
        let state = &mut *residents.state.lock();
        state.check(residents, row);
        let Some(standing) = state.ranking.databases.get(&id) else { return Ok(()) };
        (standing.is_candidate() && tier.capacity() > 0, state.arriving.contains_key(&id))
    };
    if !is_arriving {
        moves::become_home(residents, row).await?;
    }
    let mut lacking = Vec::new();
    if is_candidate {
        let holdings = survey(residents, row).await?;
        lacking = reckon(residents, id, &holdings);
        if task == Task::Copying {
            let before = bytes_of(&lacking);
            copy(residents, residents.context.store_for(row.team.as_deref()), lacking).await?;
            tier.until_synced(id).await;
            lacking = reckon(residents, id, &holdings);
            anyhow::ensure!(
                bytes_of(&lacking) < before.max(1),
                "the page server's disk loses what it is given"
            );
            residents.state.lock().copies.entry(id).and_modify(|it| *it = Copying::new(it.lacking_bytes));
        }
    }
    if is_arriving && lacking.is_empty() {
        tier.until_synced(id).await;
        moves::become_home(residents, row).await?;
    }
    Ok(())
}

pub(super) async fn survey(residents: &Residents, row: &Row) -> anyhow::Result<Holdings> {
    let Some(head) = &row.head else { return Ok(Holdings::default()) };
    let store = residents.context.store_for(row.team.as_deref()).background();
    Ok(Holdings::of(&Head::open(&store, row.id, head).await?).await?)
}

pub(super) fn bytes_of(requests: &[(String, Range<u64>)]) -> u64 {
    requests.iter().map(|(_, range)| range.end - range.start).sum()
}

/// Notes a database's size. If it is a resident, this protects what the tier has of it, and gives the requests for the rest.
pub(super) fn reckon(
    residents: &Residents,
    id: DatabaseId,
    holdings: &Holdings,
) -> Vec<(String, Range<u64>)> {
    let (tier, sizes) = (&residents.context.tier, Some(holdings.sizes()));
    let levels = residents.state.lock().ranking.databases.get(&id).map_or(0, |it| it.levels);
    let (lacking, ranges) = (holdings.lacking(tier, levels), holdings.ranges(levels));
    let mut state = residents.state.lock();
    let Some(standing) = state.ranking.databases.get_mut(&id) else { return Vec::new() };
    if standing.levels != levels {
        drop(state);
        return reckon(residents, id, holdings);
    }
    state.changes += u64::from(std::mem::replace(&mut standing.sizes, sizes) != sizes);
    if levels == 0 {
        return Vec::new();
    }
    tier.protect(id, ranges);
    let copy = state.copies.entry(id).or_insert(Copying::new(0));
    (copy.lacking_bytes, copy.looked_at) = (bytes_of(&lacking), Instant::now());
    if lacking.is_empty() {
        *copy = Copying::new(0);
    } else {
        residents.has_gaps.notify_one();
    }
    lacking
}

async fn copy(
    residents: &Residents,
    store: Store,
    mut requests: Vec<(String, Range<u64>)>,
) -> anyhow::Result<()> {
    let (store, mut before) = (&store.background(), 0);
    requests.retain(|(_, range)| {
        before += range.end - range.start;
        before <= HELPING_BYTES
    });
    let fetch = |(key, range): (String, Range<u64>)| async move {
        let (began, bytes) = (Instant::now(), range.end - range.start);
        while store.client().is_strained() && began.elapsed() < STRAINED_PAUSE {
            sleep(YIELD_PAUSE).await;
        }
        store.copy_to_tier(&key, range).await?;
        residents.metrics.copied_bytes.inc_by(bytes);
        Ok(())
    };
    futures::stream::iter(requests).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, fetch).await
}

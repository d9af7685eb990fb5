//! Works out what each database lacks of its room, and copies that from the store in its team's turn, behind that team's
//! statements.
//!
//! One task looks at the databases that have news, so that it is never held up by a copy. The others copy, a helping at a
//! time, and teams take turns. Residents have their own, so that no foothold holds one up. Each *visit* starts afresh from
//! the catalog's row, so none depends on an earlier one.
//!
//! A foothold that nobody has asked for has no look in a storm. It is copied only while there is none and its database is idle.

use std::ops::Range;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use tidewell_core::{DatabaseId, HeadRef};
use tidewell_layer_format::Error;
use tidewell_layer_reader::{Head, Holdings, Lack, Store};
use tidewell_wire::catalog::ReadRows;
use tidewell_wire::page::PageError;
use tidewell_wire::row::Row;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::gaps::{Lane, Place, Rank};
use super::{Copying, ROWS_AT_ONCE, Residents, State, moves};
use crate::context::judge_by_row;
use crate::failure::RETRY_PAUSE;

const HELPING_BYTES: u64 = 512 << 20;
/// With requests of 8 MiB, that is about 200 MB/s from a slow store.
const REQUESTS_AT_ONCE: usize = 6;
const YIELD_PAUSE: Duration = Duration::from_millis(50);
/// News that comes within this time shares one read of the catalog.
const GATHERING_PAUSE: Duration = Duration::from_millis(50);
/// The rest of the rows that were read together are then read again, if a storm hasn't begun meanwhile.
const ROWS_LAST: Duration = Duration::from_millis(100);
/// A store that has failed counts as strained until it has answered some reads, and these may be the only ones.
const STRAINED_PAUSE: Duration = Duration::from_secs(2);
/// The pause after a failure doubles so many times.
const DOUBLINGS_MAX: u32 = 10;
/// A survey has a cache of its own, so that no idle database takes room in the server's.
const SURVEY_CACHE_BYTES: u64 = 16 << 20;

/// The tasks, by number.
const LOOKING: usize = 0;
const RESIDENTS: usize = 1;
/// A core takes many small requests, so it takes several at once to fill a link after the loss of a disk.
const UNASKED: Range<usize> = 2..10;
const AWAITED: Range<usize> = 10..13;
pub const TASKS: usize = AWAITED.end;

fn lane_of(task: usize) -> Lane {
    match task {
        RESIDENTS => Lane::Residents,
        _ if UNASKED.contains(&task) => Lane::Unasked,
        _ => Lane::Awaited,
    }
}

pub async fn look_at_news(residents: &Residents) -> ! {
    let mut count = ROWS_AT_ONCE;
    loop {
        let (ids, is_put_off) = {
            let State { news, wakes, .. } = &mut *residents.state.lock();
            (news.list(count, wakes.is_storm()), !news.is_empty())
        };
        if ids.is_empty() {
            let has_news = residents.has_news.notified();
            if is_put_off {
                _ = timeout(RETRY_PAUSE, has_news).await
            } else {
                has_news.await
            }
            sleep(GATHERING_PAUSE).await;
            continue;
        }
        let Ok(rows) = residents.context.node.catalog.call(&ReadRows(ids.clone())).await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        let (read_at, mut looks) = (Instant::now(), ids.into_iter().zip(rows).enumerate());
        count = loop {
            let Some((done, (id, row))) = looks.next() else { break ROWS_AT_ONCE.min(2 * count) };
            if done > 0 && read_at.elapsed() > ROWS_LAST {
                break ROWS_AT_ONCE.min(2 * done);
            }
            let cancelled = {
                let state = &mut *residents.state.lock();
                state.news.take(id).then(|| state.take_in_hand(id, LOOKING))
            };
            if let Some(cancelled) = cancelled {
                residents.metrics.looks.inc();
                attend(residents, id, LOOKING, cancelled, visit(residents, id, row, LOOKING)).await;
                consume_budget().await;
            }
        };
    }
}

pub async fn fill_gaps(residents: &Residents) -> ! {
    let tasks = (RESIDENTS..TASKS).map(|task| keep_copying(residents, task));
    tasks.collect::<FuturesUnordered<_>>().next().await.expect("there are tasks")
}

async fn keep_copying(residents: &Residents, task: usize) -> ! {
    let (lane, catalog) = (lane_of(task), &residents.context.node.catalog);
    loop {
        let has_gaps = residents.has_gaps.notified();
        let (next, may_come_due) = {
            let state = &mut *residents.state.lock();
            let next = state.take_gap(lane).map(|id| (id, state.take_in_hand(id, task)));
            (next, !state.gaps.is_empty())
        };
        match next {
            Some((id, cancelled)) => {
                let visit = async {
                    let row = catalog.row(id).await.map_err(|it| PageError::Unavailable(it.to_string()))?;
                    visit(residents, id, row, task).await
                };
                attend(residents, id, task, cancelled, visit).await;
            }
            None if may_come_due => _ = timeout(RETRY_PAUSE, has_gaps).await,
            None => has_gaps.await,
        }
    }
}

impl State {
    /// Whether it has only a foothold, for which nobody waits.
    pub(super) fn is_unasked(&self, id: DatabaseId) -> bool {
        self.ranking.databases.get(&id).is_some_and(|it| !it.is_resident())
            && !self.awaited.contains(&id)
            && !self.arriving.contains_key(&id)
    }

    fn take_gap(&mut self, lane: Lane) -> Option<DatabaseId> {
        if lane == Lane::Unasked && self.wakes.is_storm() {
            return None;
        }
        let mut gaps = std::mem::take(&mut self.gaps);
        let next = gaps.take(lane, |id| self.place_of(id));
        self.gaps = gaps;
        next
    }

    fn place_of(&self, id: DatabaseId) -> Place {
        let (standing, copy) = (&self.ranking.databases[&id], &self.copies[&id]);
        if self.in_hand[RESIDENTS..].iter().flatten().any(|it| it.0 == id) {
            return Place::InHand;
        }
        if copy.retry_at > Instant::now() {
            return Place::PausedUntil(copy.retry_at);
        }
        let lane = match self.awaited.contains(&id) {
            true => Lane::Awaited,
            false if self.is_unasked(id) => Lane::Unasked,
            false => Lane::Residents,
        };
        let rank = Rank {
            is_unwarmed: standing.warmed_at.is_none(),
            has_core: copy.has_core,
            lacking_bytes_a_wake: (copy.lacking_bytes as f64 / standing.wakes.max(1.0)) as u64,
        };
        Place::Due(lane, standing.tenant(id), rank)
    }

    fn take_in_hand(&mut self, id: DatabaseId, task: usize) -> CancellationToken {
        self.in_hand[task].insert((id, CancellationToken::new())).1.clone()
    }
}

/// Makes a visit, unless it is cancelled meanwhile. If it fails, a copying task tries again.
async fn attend(
    residents: &Residents,
    id: DatabaseId,
    task: usize,
    cancelled: CancellationToken,
    visit: impl Future<Output = Result<(), PageError>>,
) {
    let must_yield = || {
        let state = residents.state.lock();
        state.wakes.is_storm() || !state.is_unasked(id)
    };
    let yields = async {
        while !must_yield() {
            sleep(YIELD_PAUSE).await;
        }
    };
    let outcome = tokio::select! {
        biased;
        () = cancelled.cancelled() => Ok(()),
        () = yields, if UNASKED.contains(&task) => Ok(()),
        outcome = Box::pin(visit) => outcome,
    };
    let state = &mut *residents.state.lock();
    state.in_hand[task] = None;
    residents.reconsider_gap(state, id);
    let Err(error) = outcome else { return };
    if state.room_of(id) == 0 {
        state.arriving.remove(&id);
        return state.release(&residents.context.tier, id);
    }
    residents.metrics.copy_failures.inc();
    // Damage lasts, and an idle database makes no requests. Its next wake brings another try.
    let gives_up = matches!(error, PageError::Damaged(_)) && state.is_unasked(id);
    let copy = residents.note_gap(state, id);
    copy.retry_at = Instant::now() + RETRY_PAUSE * (1 << copy.failures.min(DOUBLINGS_MAX));
    (copy.failure, copy.failures) = (Some(error), copy.failures.saturating_add(1));
    if gives_up {
        state.put_off(id);
    }
}

async fn visit(
    residents: &Residents,
    id: DatabaseId,
    row: Option<Row>,
    task: usize,
) -> Result<(), PageError> {
    let Some(row) = row else {
        residents.forget(&residents.context.tier, id);
        return Ok(());
    };
    match visit_row(residents, &row, task).await {
        Ok(()) => Ok(()),
        Err(error) => Err(judge_by_row(&residents.context, &row, error).await),
    }
}

async fn visit_row(residents: &Residents, row: &Row, task: usize) -> anyhow::Result<()> {
    let (tier, id) = (&residents.context.tier, row.id);
    let (is_second, is_arriving) = {
        let state = &mut *residents.state.lock();
        state.check(residents, row);
        let Some(standing) = state.ranking.databases.get(&id) else { return Ok(()) };
        (standing.foothold.is_second, state.arriving.contains_key(&id))
    };
    if !is_arriving && !is_second {
        moves::become_home(residents, row).await?;
    }
    let mut is_whole = true;
    if wants_survey(residents, row, task) {
        let holdings = survey(residents, row).await?;
        let (room, lack) = reckon(residents, row, &holdings).await;
        is_whole = lack.bytes() == 0;
        if task != LOOKING && !is_whole {
            help(residents, row, &holdings, room).await?;
        }
    }
    if is_arriving && is_whole {
        tier.until_synced(id).await;
        moves::become_home(residents, row).await?;
    }
    Ok(())
}

/// A look at a foothold asks nothing of the store. If the disk lacks the head, the look is left to a copying task.
fn wants_survey(residents: &Residents, row: &Row, task: usize) -> bool {
    let (state, tier, id) = (&mut *residents.state.lock(), &residents.context.tier, row.id);
    let head = row.head.as_ref().map(|head| &head.object);
    let Some(standing) = state.ranking.databases.get(&id) else { return false };
    if standing.is_candidate() && tier.capacity() > 0 {
        // A busy writer replaces its packs nearly as fast as they are copied, and its compute has what it reads.
        let is_busy =
            row.owner.is_some() && row.head.as_ref().is_some_and(|it| it.due == Some(HeadRef::DUE_AT_ONCE));
        if is_busy && task == RESIDENTS && standing.warmed_at.is_none() && !state.arriving.contains_key(&id) {
            state.put_off(id);
            return false;
        }
        return true;
    }
    let Some(head) =
        head.filter(|head| head.length < state.ranking.foothold_room_max(standing).min(tier.capacity()))
    else {
        state.release(tier, id);
        return false;
    };
    if task == LOOKING && !tier.has(&head.key, 0..head.length) {
        residents.note_gap(state, id).has_core = false;
        return state.arriving.contains_key(&id);
    }
    let must_wait = task != LOOKING && row.page_server.is_some() && state.is_unasked(id);
    if must_wait {
        state.put_off(id);
    }
    !must_wait
}

pub(super) async fn survey(residents: &Residents, row: &Row) -> anyhow::Result<Holdings> {
    let Some(head) = &row.head else { return Ok(Holdings::default()) };
    let store = residents.context.store_for(row.tenant()).for_copying(SURVEY_CACHE_BYTES);
    let missing = residents.state.lock().copies.get(&row.id).map(|it| it.missing_hints.clone());
    Ok(Holdings::of(&Head::open(&store, row.id, head).await?, &missing.unwrap_or_default()).await?)
}

/// Notes a database's sizes, and protects what the tier has of it. Gives its room, and what the tier lacks of that.
pub(super) async fn reckon(residents: &Residents, row: &Row, holdings: &Holdings) -> (u64, Lack) {
    let (tier, id) = (&residents.context.tier, row.id);
    loop {
        let room = {
            let state = &mut *residents.state.lock();
            let Some(standing) = state.ranking.databases.get_mut(&id) else { return Default::default() };
            let before = standing.clone();
            standing.sizes = Some(holdings.sizes());
            standing.foothold.fit_to(holdings);
            state.changes += u64::from(*standing != before);
            state.room_of(id)
        };
        let (ranges, lack) = (holdings.ranges(room), holdings.lack(room).await);
        let has_core = lack.bytes() == 0 || holdings.lack(room.min(holdings.core_bytes())).await.bytes() == 0;
        let state = &mut *residents.state.lock();
        if state.room_of(id) != room {
            continue;
        }
        if room == 0 {
            state.release(tier, id);
            return Default::default();
        }
        tier.protect(id, ranges);
        state.news.outdate(id);
        let copy = state.copies.entry(id).or_insert(Copying::new(room));
        (copy.bytes, copy.lacking_bytes, copy.has_core) =
            (holdings.bytes_within(room), lack.bytes(), has_core);
        (copy.head, copy.looked_at) = (row.head.clone(), Instant::now());
        if lack.bytes() == 0 {
            (copy.failure, copy.failures, copy.retry_at) = (None, 0, Instant::now());
            state.gaps.remove(&id);
        } else {
            residents.note_gap(state, id);
        }
        return (room, lack);
    }
}

/// Copies the core, or else some of the rest. The next visit sees what is left.
async fn help(residents: &Residents, row: &Row, holdings: &Holdings, room: u64) -> anyhow::Result<()> {
    let (id, store) = (row.id, residents.context.store_for(row.tenant()));
    let core = room.min(holdings.core_bytes());
    // A resident's outlines are made after its groups have come, mostly from the disk.
    let is_resident = residents.state.lock().ranking.databases.get(&id).is_some_and(|it| it.is_resident());
    let (room, lack) = match holdings.lack(core).await {
        lack if lack.bytes() > 0 && !is_resident => (core, lack),
        _ => (room, holdings.lack(room).await),
    };
    if room > core {
        let state = &mut *residents.state.lock();
        if let Some(claim) = state.ranking.databases.get(&id).map(|it| it.foothold.claim)
            && state.is_unasked(id)
        {
            if let Some(wait) = state.upkeep.wait(&id) {
                residents.note_gap(state, id).retry_at = Instant::now() + wait;
                return Ok(());
            }
            state.upkeep.spend(id, lack.bytes().min(HELPING_BYTES), claim);
        }
    }
    let (before, lacks_outlines) = (lack.bytes(), lack.outline_bytes > 0);
    if let Err((key, error)) = copy(residents, store, lack.requests).await {
        if !error.is_damage() || !holdings.is_hint(&key) {
            return Err(error.into());
        }
        residents.state.lock().copies.entry(id).and_modify(|it| {
            it.missing_hints.retain(|key| holdings.is_hint(key));
            it.missing_hints.insert(key);
        });
        return Ok(());
    }
    if lacks_outlines {
        residents.metrics.copied_bytes.inc_by(holdings.keep_outlines().await?);
    }
    residents.context.tier.until_synced(id).await;
    let after = holdings.lack(room).await;
    anyhow::ensure!(
        after.outline_bytes == 0 && after.bytes() < before.max(1),
        "the page server's disk loses what it is given"
    );
    residents.state.lock().copies.entry(id).and_modify(|it| (it.failure, it.failures) = (None, 0));
    Ok(())
}

/// A failure comes with its key.
async fn copy(
    residents: &Residents,
    store: Store,
    mut requests: Vec<(String, Range<u64>)>,
) -> Result<(), (String, Error)> {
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
        store.copy_to_tier(&key, range).await.map_err(|error| (key.clone(), error))?;
        residents.metrics.copied_bytes.inc_by(bytes);
        Ok(())
    };
    futures::stream::iter(requests).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, fetch).await
}

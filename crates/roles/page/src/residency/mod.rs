//! Keeps the databases that wake most often for their size on this server's disk, as its *residents*.
//!
//! A server becomes a database's *home* after serving its first session. From the rows that it is then sent, it counts the
//! database's wakes in its [`ranking`]. The [`copier`] fetches what residents lack, [`moves`] hands homes to other
//! servers, and [`warm`] admits a database on request. All databases share those few tasks and one file, and losing
//! any of it costs only time.

mod copier;
pub mod moves;
mod ranking;
pub mod warm;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::{DatabaseId, Format, NodeName, Timestamp};
use tidewell_layer_reader::Tier;
use tidewell_node::metrics::{Counter, Gauge};
use tidewell_node::{read_label, write_atomically};
use tidewell_wire::page::PageError;
use tidewell_wire::row::Row;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use self::ranking::{FIRST_PAGE_LEVELS, Ranking, Standing};
use crate::context::Context;

const CHOOSE_EVERY: Duration = Duration::from_secs(1);
/// Wakes fade and the disk's room changes even while no row does.
const CHOOSE_UNASKED_EVERY: u64 = 60;
/// The file is saved less often the longer it is.
const SAVE_PAUSE_A_DATABASE: Duration = Duration::from_millis(1);
/// A busy writer has a new head every few seconds, and replaces its packs nearly as fast.
const LOOK_AT_AWAKE_EVERY: Duration = Duration::from_secs(300);

pub struct Residents {
    context: Arc<Context>,
    state: Mutex<State>,
    has_news: Notify,
    has_gaps: Notify,
    metrics: Metrics,
}

#[derive(Default)]
struct State {
    ranking: Ranking,
    /// How often the ranking has changed.
    changes: u64,
    /// Those whose rows or heads need a look.
    news: BTreeSet<DatabaseId>,
    /// Of each resident that has had a look.
    copies: BTreeMap<DatabaseId, Copying>,
    /// The database that each of the copier's two tasks has in hand, with the means to stop it.
    in_hand: [Option<(DatabaseId, CancellationToken)>; 2],
    /// Those that are being copied in order to be at home here, with their present homes.
    arriving: BTreeMap<DatabaseId, NodeName>,
    absences: moves::Absences,
    allowances: warm::Allowances,
}

struct Copying {
    lacking_bytes: u64,
    failure: Option<PageError>,
    /// How many tries in a row have failed.
    failures: u32,
    retry_at: Instant,
    looked_at: Instant,
}

struct Metrics {
    homes: Gauge,
    residents: Gauge,
    resident_bytes: Gauge,
    lacking_bytes: Gauge,
    copied_bytes: Counter,
    copy_failures: Counter,
    homes_taken: Counter,
}

impl Residents {
    pub fn new(context: Arc<Context>) -> Self {
        let registry = &context.node.metrics;
        let metrics = Metrics {
            homes: registry
                .gauge("page_homes", "Databases that are at home here, and whose wakes are counted"),
            residents: registry.gauge("page_residents", "Those that have room on the disk"),
            resident_bytes: registry.gauge("page_resident_bytes", "Bytes for which residents have room"),
            lacking_bytes: registry.gauge("page_resident_lacking_bytes", "Those that are still to be copied"),
            copied_bytes: registry.counter("page_copied_bytes", "Bytes copied from the store for residents"),
            copy_failures: registry.counter("page_copy_failures", "Tries to copy a resident that failed"),
            homes_taken: registry
                .counter("page_homes_taken", "Homes that have moved here from other servers"),
        };
        Self { context, state: Mutex::default(), has_news: Notify::new(), has_gaps: Notify::new(), metrics }
    }

    /// Its wakes so far no longer count, and its bytes may be evicted like any others.
    pub fn forget(&self, tier: &Tier, id: DatabaseId) {
        self.state.lock().forget(tier, id);
    }

    /// Whether the disk has what the database's first pages need. A warm-up would then fetch only what it has no room for.
    pub fn has_first_pages(&self, id: DatabaseId) -> bool {
        let state = self.state.lock();
        let standing = state.ranking.databases.get(&id).filter(|it| it.levels >= FIRST_PAGE_LEVELS);
        let bytes = standing.and_then(|it| it.bytes(FIRST_PAGE_LEVELS));
        bytes.zip(state.copies.get(&id)).is_some_and(|(bytes, copy)| copy.lacking_bytes < bytes / 8)
    }

    /// These residents have lost some of their copies.
    pub fn look_again(&self, ids: Vec<DatabaseId>) {
        self.state.lock().news.extend(ids);
        self.has_news.notify_one();
    }

    /// Gives the room for one team's warmed databases.
    fn choose(&self, state: &mut State, tier: &Tier) -> u64 {
        // A tier that hasn't opened yet may still have the residents.
        let capacity @ 1.. = tier.capacity() else { return 0 };
        let choice = state.ranking.choose(capacity, Timestamp::now());
        state.changes += (choice.admitted.len() + choice.dismissed.len()) as u64;
        for id in &choice.dismissed {
            tier.release(*id);
            state.copies.remove(id);
        }
        let given_up = choice.dismissed.iter().filter(|id| state.arriving.contains_key(id));
        state.news.extend(choice.admitted.iter().chain(given_up));
        self.has_news.notify_one();
        choice.team_room
    }

    fn sample(&self, State { ranking, copies, .. }: &State) {
        let residents = || ranking.databases.values().filter(|it| it.is_resident());
        self.metrics.homes.set(ranking.databases.len() as i64);
        self.metrics.residents.set(copies.len() as i64);
        self.metrics.resident_bytes.set(residents().filter_map(|it| it.bytes(it.levels)).sum::<u64>() as i64);
        self.metrics.lacking_bytes.set(copies.values().map(|it| it.lacking_bytes).sum::<u64>() as i64);
    }
}

impl State {
    fn forget(&mut self, tier: &Tier, id: DatabaseId) {
        if self.ranking.databases.remove(&id).is_some() {
            tier.release(id);
            self.news.remove(&id);
            self.copies.remove(&id);
            self.arriving.remove(&id);
            self.in_hand.iter().flatten().filter(|it| it.0 == id).for_each(|it| it.1.cancel());
            self.changes += 1;
        }
    }

    /// Forgets a database that has been evicted since it was entered.
    fn heed_eviction(&mut self, tier: &Tier, row: &Row) {
        if self.ranking.databases.get(&row.id).is_some_and(|it| it.evicted_at < row.extras.evicted_at) {
            self.forget(tier, row.id);
        }
    }

    /// Gives whether the row's database belongs in the ranking, and forgets it if it doesn't.
    fn check(&mut self, residents: &Residents, row: &Row) -> bool {
        self.heed_eviction(&residents.context.tier, row);
        let is_ours = |home: &NodeName| {
            *home == residents.context.node.info.name
                || self.arriving.get(&row.id) == Some(home)
                || self.absences.has_left(residents, home)
        };
        let belongs = !row.deleted && row.extras.home.as_ref().is_none_or(is_ours);
        if !belongs {
            self.forget(&residents.context.tier, row.id);
        }
        belongs
    }
}

/// Takes in a copy of a row, which may be an old one.
pub fn note(residents: &Residents, row: &Row) {
    let has_sessions = row.head.as_ref().is_some_and(|head| head.habit().is_eager());
    if !has_sessions && row.extras.home.is_none() {
        return;
    }
    let state = &mut *residents.state.lock();
    if !state.check(residents, row) || !(has_sessions || state.ranking.databases.contains_key(&row.id)) {
        return;
    }
    // A wake shows in the row by its end.
    let is_awake = row.owner.is_some() || !row.replicas.is_empty();
    let standing = state.ranking.enter(row.id, Standing::new(row, if is_awake { 0.0 } else { 1.0 }));
    standing.count(row);
    let is_due = match state.copies.get(&row.id) {
        _ if row.page_server.is_none() => true,
        Some(copy) => is_awake && copy.looked_at.elapsed() > LOOK_AT_AWAKE_EVERY,
        None => standing.sizes.is_none(),
    };
    if is_due && standing.is_candidate()
        || row.extras.home.as_ref() != Some(&residents.context.node.info.name)
    {
        state.news.insert(row.id);
        residents.has_news.notify_one();
    }
    state.changes += 1;
}

/// Runs for as long as the process does.
pub async fn run(residents: &Residents) -> ! {
    tokio::select! {
        never = keep_file(residents) => never,
        never = keep_choosing(residents) => never,
        never = copier::look_at_news(residents) => never,
        never = copier::fill_gaps(residents) => never,
        never = moves::make_offers(residents) => never,
    }
}

async fn keep_choosing(residents: &Residents) -> ! {
    let tier = &residents.context.tier;
    let (mut round, mut chosen_at) = (0, 0);
    loop {
        sleep(CHOOSE_EVERY).await;
        let state = &mut *residents.state.lock();
        round = (round + 1) % CHOOSE_UNASKED_EVERY;
        if round == 0 || state.changes != chosen_at {
            residents.choose(state, tier);
            chosen_at = state.changes;
        }
        residents.sample(state);
    }
}

/// Reads the ranking back, and then saves it as it changes. Nothing waits for either.
async fn keep_file(residents: &Residents) -> ! {
    let node = &residents.context.node;
    let path = node.args.data_dir.join("residents");
    let read = path.clone();
    if let Ok(Ok(Some(stored))) = spawn_blocking(move || read_label::<Ranking>(&read)).await {
        let state = &mut *residents.state.lock();
        state.news.extend(stored.databases.iter().filter(|(_, it)| it.is_resident()).map(|(id, _)| id));
        state.ranking.take_in(stored);
        state.changes += 1;
        residents.has_news.notify_one();
    }
    let (mut saved_at, mut pause) = (0, CHOOSE_EVERY);
    loop {
        sleep(pause).await;
        let (ranking, changes) = match &*residents.state.lock() {
            state if state.changes == saved_at => continue,
            state => (state.ranking.clone(), state.changes),
        };
        pause = CHOOSE_EVERY + SAVE_PAUSE_A_DATABASE * ranking.databases.len() as u32;
        let path = path.clone();
        if let Ok(Ok(())) = spawn_blocking(move || write_atomically(&path, &ranking.encode())).await {
            saved_at = changes;
        }
    }
}

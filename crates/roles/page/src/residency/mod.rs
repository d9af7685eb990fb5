//! Keeps a [`foothold`] of each database that is at home here on this server's disk, and more of those that wake most often
//! for their size, which are its *residents*.
//!
//! The catalog gives a database its homes, and a server also becomes the home of one that has none by serving its session.
//! From the rows that it is then sent, it counts the database's wakes in its [`ranking`]. The [`copier`] looks at the
//! [`news`], and fills the [`gaps`] in each one's room, at a [`pace`].
//! [`moves`] hands homes to other servers, [`warm`] admits a database on request, and
//! [`aging`] does the opposite. All databases share those few tasks and one file, and losing any of it costs only time.

pub mod aging;
mod copier;
mod foothold;
mod gaps;
pub mod moves;
mod news;
mod pace;
mod ranking;
pub mod warm;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_core::{DatabaseId, Format, HeadRef, NodeName, TeamId, Timestamp};
use tidewell_layer_reader::Tier;
use tidewell_node::metrics::{Counter, Gauge};
use tidewell_node::{read_label, write_atomically};
use tidewell_wire::catalog::ReadRows;
use tidewell_wire::page::PageError;
use tidewell_wire::row::Row;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use self::foothold::{Foothold, Shrinkage};
use self::gaps::Gaps;
use self::news::News;
use self::pace::{Allowances, Wakes};
use self::ranking::{FIRST_PAGE_LEVELS, Ranking, Standing};
use crate::context::Context;
use crate::failure::RETRY_PAUSE;

const CHOOSE_EVERY: Duration = Duration::from_secs(1);
/// Wakes fade and the disk's room changes even while no row does.
const CHOOSE_UNASKED_EVERY: u64 = 60;
/// The file is saved less often the longer it is.
const SAVE_PAUSE_A_DATABASE: Duration = Duration::from_millis(1);
/// A busy writer has a new head every few seconds, and replaces its packs nearly as fast.
const LOOK_AT_AWAKE_EVERY: Duration = Duration::from_secs(300);
const WITHHELD_PAUSE: Duration = Duration::from_millis(20);
const ROWS_AT_ONCE: usize = 256;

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
    news: News,
    /// Of each that has room, and has had a look.
    copies: BTreeMap<DatabaseId, Copying>,
    /// Those of them that are to be copied.
    gaps: Gaps,
    /// Those whose footholds a caller waits for.
    awaited: BTreeSet<DatabaseId>,
    /// The database that each of the copier's tasks has in hand, with the means to stop it.
    in_hand: [Option<(DatabaseId, CancellationToken)>; copier::TASKS],
    /// Those that are being copied in order to be at home here, with their present homes.
    arriving: BTreeMap<DatabaseId, NodeName>,
    absences: moves::Absences,
    warmings: Allowances<TeamId>,
    /// For the groups of footholds that nobody has asked for.
    upkeep: Allowances<DatabaseId>,
    wakes: Wakes,
}

struct Copying {
    /// As of the last look.
    head: Option<HeadRef>,
    bytes: u64,
    lacking_bytes: u64,
    has_core: bool,
    /// The keys of hints that the store has turned out to lack.
    missing_hints: BTreeSet<String>,
    failure: Option<PageError>,
    /// How many tries in a row have failed.
    failures: u32,
    retry_at: Instant,
    looked_at: Instant,
}

impl Copying {
    fn new(bytes: u64) -> Self {
        let (now, has_core) = (Instant::now(), false);
        Self {
            head: None,
            bytes,
            lacking_bytes: bytes,
            has_core,
            missing_hints: BTreeSet::new(),
            failure: None,
            failures: 0,
            retry_at: now,
            looked_at: now,
        }
    }
}

struct Metrics {
    homes: Gauge,
    footholds: Gauge,
    foothold_bytes: Gauge,
    foothold_lacking_bytes: Gauge,
    foothold_percent: Gauge,
    residents: Gauge,
    resident_bytes: Gauge,
    lacking_bytes: Gauge,
    looks: Counter,
    looks_waiting: Gauge,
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
            footholds: registry
                .gauge("page_footholds", "Databases that have a foothold here, or its second copy"),
            foothold_bytes: registry
                .gauge("page_foothold_bytes", "Bytes of the footholds of those that are not residents"),
            foothold_lacking_bytes: registry
                .gauge("page_foothold_lacking_bytes", "Those that are still to be copied"),
            foothold_percent: registry
                .gauge("page_foothold_percent", "How much of a whole foothold the disk has room for"),
            residents: registry.gauge("page_residents", "Databases that have more room on the disk"),
            resident_bytes: registry.gauge("page_resident_bytes", "Bytes for which residents have room"),
            lacking_bytes: registry.gauge("page_resident_lacking_bytes", "Those that are still to be copied"),
            looks: registry.counter("page_looks", "Looks at what a foothold or a resident lacks"),
            looks_waiting: registry.gauge("page_looks_waiting", "Databases that wait for such a look"),
            copied_bytes: registry
                .counter("page_copied_bytes", "Bytes copied from the store for footholds and residents"),
            copy_failures: registry
                .counter("page_copy_failures", "Tries to copy a foothold or a resident that failed"),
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

    /// Does without a database's foothold until it has next been served, unless it is a resident.
    pub fn give_up_foothold(&self, id: DatabaseId) {
        let state = &mut *self.state.lock();
        if state.is_unasked(id) {
            state.cancel_visits(id);
            state.news.remove(id);
            state.release(&self.context.tier, id);
        }
    }

    pub fn note_wake(&self) {
        self.state.lock().wakes.note();
    }

    /// Has a copying task visit a database that is in the ranking.
    fn note_gap<'a>(&self, state: &'a mut State, id: DatabaseId) -> &'a mut Copying {
        let room = state.room_of(id);
        state.gaps.insert(id);
        self.has_gaps.notify_waiters();
        state.copies.entry(id).or_insert(Copying::new(room))
    }

    /// If it has a gap, that may now be another task's.
    fn reconsider_gap(&self, state: &mut State, id: DatabaseId) {
        if state.gaps.contains(&id) {
            self.note_gap(state, id);
        }
    }

    /// Has it looked at. A storm puts that off if it has only a foothold, and no room to earn.
    fn note_news(&self, state: &mut State, id: DatabaseId) {
        let is_candidate = state.ranking.databases.get(&id).is_some_and(Standing::is_candidate);
        state.news.insert(id, is_candidate || !state.is_unasked(id));
        self.has_news.notify_one();
    }

    /// Gives the room for one team's warmed databases.
    fn choose(&self, state: &mut State, tier: &Tier) -> u64 {
        // A tier that hasn't opened yet may still have the residents.
        let capacity @ 1.. = tier.capacity() else {
            state.ranking.shrinkage = Shrinkage::TO_NOTHING;
            return 0;
        };
        let choice = state.ranking.choose(capacity, Timestamp::now());
        state.changes += choice.changed.len() as u64;
        for id in choice.changed {
            if state.room_of(id) == 0 && !state.arriving.contains_key(&id) {
                state.release(tier, id);
            } else {
                self.note_news(state, id);
            }
        }
        for id in choice.displaced {
            state.forget(tier, id);
        }
        choice.team_room
    }

    fn sample(&self, State { ranking, copies, news, .. }: &State) {
        let (metrics, all) = (&self.metrics, || ranking.databases.iter());
        let residents = || all().filter(|(_, it)| it.is_resident());
        let total = |of_residents, bytes: fn(&Copying) -> u64| {
            let those = copies.iter().filter(|(id, _)| ranking.databases[id].is_resident() == of_residents);
            those.map(|(_, it)| bytes(it)).sum::<u64>() as i64
        };
        metrics.looks_waiting.set(news.len() as i64);
        metrics.homes.set(all().filter(|(_, it)| !it.foothold.is_second).count() as i64);
        metrics
            .footholds
            .set(copies.keys().filter(|id| ranking.databases[id].foothold.claim > 0).count() as i64);
        metrics.foothold_bytes.set(total(false, |it| it.bytes));
        metrics.foothold_lacking_bytes.set(total(false, |it| it.lacking_bytes));
        metrics.foothold_percent.set(ranking.shrinkage.percent_left());
        metrics.residents.set(residents().filter(|(id, _)| copies.contains_key(id)).count() as i64);
        metrics.resident_bytes.set(residents().filter_map(|(_, it)| it.bytes(it.levels)).sum::<u64>() as i64);
        metrics.lacking_bytes.set(total(true, |it| it.lacking_bytes));
    }
}

impl State {
    fn room_of(&self, id: DatabaseId) -> u64 {
        self.ranking.databases.get(&id).map_or(0, |it| self.ranking.room(it))
    }

    /// Its bytes may be evicted like any others.
    fn release(&mut self, tier: &Tier, id: DatabaseId) {
        tier.release(id);
        self.copies.remove(&id);
        self.gaps.remove(&id);
    }

    /// Leaves its gaps until it has next been served.
    fn put_off(&mut self, id: DatabaseId) {
        self.gaps.remove(&id);
        self.copies.entry(id).and_modify(|it| it.head = None);
    }

    fn cancel_visits(&self, id: DatabaseId) {
        self.in_hand.iter().flatten().filter(|it| it.0 == id).for_each(|it| it.1.cancel());
    }

    fn forget(&mut self, tier: &Tier, id: DatabaseId) {
        self.cancel_visits(id);
        if self.ranking.databases.remove(&id).is_some() {
            self.release(tier, id);
            self.news.remove(id);
            self.awaited.remove(&id);
            self.arriving.remove(&id);
            self.changes += 1;
        }
    }

    /// Forgets a database that has been evicted since it was entered.
    fn heed_eviction(&mut self, tier: &Tier, row: &Row) {
        if self.ranking.databases.get(&row.id).is_some_and(|it| it.evicted_at < row.extras.evicted_at) {
            self.forget(tier, row.id);
        }
    }

    /// Gives the foothold that the row asks for here, if its database belongs in the ranking. Otherwise this forgets it.
    fn check(&mut self, residents: &Residents, row: &Row) -> Option<Foothold> {
        let (own, extras) = (&residents.context.node.info.name, &row.extras);
        self.heed_eviction(&residents.context.tier, row);
        let is_named_second = extras.has_foothold && extras.second_home.as_ref() == Some(own);
        let is_ours = extras.home.as_ref().is_none_or(|home| {
            // A second home has all the rows of one that is leaving, which hands over its residents itself.
            let may_inherit = !is_named_second || row.page_server.as_ref() == Some(own);
            home == own
                || self.arriving.get(&row.id) == Some(home)
                || may_inherit && self.absences.has_left(residents, home)
        });
        if row.deleted || !(is_ours || is_named_second) {
            self.forget(&residents.context.tier, row.id);
            return None;
        }
        let foothold = Foothold::of(row, !is_ours);
        if self.ranking.databases.get_mut(&row.id).is_some_and(|it| it.follow(foothold)) {
            self.copies.entry(row.id).and_modify(|it| it.head = None);
            self.changes += 1;
        }
        Some(foothold)
    }
}

/// Takes in a copy of a row, which may be an old one.
pub fn note(residents: &Residents, row: &Row) {
    let has_sessions = row.head.as_ref().is_some_and(|head| head.habit().is_eager());
    if !has_sessions && row.extras.home.is_none() {
        return;
    }
    let state = &mut *residents.state.lock();
    state.news.outdate(row.id);
    let Some(foothold) = state.check(residents, row) else { return };
    if !(has_sessions || row.extras.has_foothold || state.ranking.databases.contains_key(&row.id)) {
        return;
    }
    // A wake shows in the row by its end.
    let is_awake = row.owner.is_some() || !row.replicas.is_empty();
    let standing = state.ranking.enter(row.id, Standing::new(row, u64::from(!is_awake)));
    standing.follow(foothold);
    standing.count(row, has_sessions);
    let (copy, is_idle) = (state.copies.get(&row.id), row.page_server.is_none());
    let is_due = match copy {
        _ if !standing.is_candidate() => {
            is_idle && copy.map_or(foothold.claim > 0, |copy| copy.head != row.head)
        }
        _ if is_idle => true,
        Some(copy) if standing.is_resident() => is_awake && copy.looked_at.elapsed() > LOOK_AT_AWAKE_EVERY,
        _ => standing.sizes.is_none(),
    };
    // Its next wake goes by its home, so no storm puts off becoming that.
    if !foothold.is_second && row.extras.home.as_ref() != Some(&residents.context.node.info.name) {
        state.news.insert(row.id, true);
        residents.has_news.notify_one();
    } else if is_due {
        residents.note_news(state, row.id);
    }
    state.changes += 1;
}

/// Runs for as long as the process does.
pub async fn run(residents: &Residents) -> ! {
    // A look would find nothing there, and fetch it all again.
    while residents.context.tier.is_withheld() {
        sleep(WITHHELD_PAUSE).await;
    }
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
    let (mut round, mut chosen_at, mut is_stale) = (0, 0, true);
    loop {
        sleep(CHOOSE_EVERY).await;
        let state = &mut *residents.state.lock();
        round = (round + 1) % CHOOSE_UNASKED_EVERY;
        if round == 0 || state.changes != chosen_at {
            residents.choose(state, tier);
            (chosen_at, is_stale) = (state.changes, true);
        }
        for id in tier.take_impaired() {
            residents.note_news(state, id);
        }
        if std::mem::replace(&mut is_stale, !(state.gaps.is_empty() && state.news.is_empty())) {
            residents.sample(state);
        }
    }
}

/// Reads the ranking back, and then saves it as it changes. Nothing waits for either.
async fn keep_file(residents: &Residents) -> ! {
    let node = &residents.context.node;
    let path = node.args.data_dir.join("residents");
    let read = path.clone();
    if let Ok(Ok(Some(stored))) = spawn_blocking(move || read_label::<Ranking>(&read)).await {
        take_in(residents, stored).await;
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

/// The file has only counts. All of the rows are read before any look, since a foothold's room depends on the others.
async fn take_in(residents: &Residents, stored: Ranking) {
    let (Context { node, tier, .. }, ids) =
        (&*residents.context, Vec::from_iter(stored.databases.keys().copied()));
    residents.state.lock().ranking.take_in(stored);
    for some in ids.chunks(ROWS_AT_ONCE) {
        let rows = loop {
            match node.catalog.call(&ReadRows(some.to_vec())).await {
                Ok(rows) => break rows,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        };
        let state = &mut *residents.state.lock();
        for (id, row) in some.iter().zip(rows) {
            match row {
                Some(row) => _ = state.check(residents, &row),
                None => state.forget(tier, *id),
            }
        }
    }
    let state = &mut *residents.state.lock();
    residents.choose(state, tier);
    // No storm puts these off, since it could evict what the disk has of them until they have had their looks.
    for id in ids {
        if state.ranking.databases.get(&id).is_some_and(Standing::has_claim) {
            state.news.insert(id, true);
        }
    }
    state.changes += 1;
    residents.has_news.notify_one();
}

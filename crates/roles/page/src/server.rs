//! The databases that the catalog has assigned to this server, and the routes by which requests reach them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use quick_cache::sync::Cache;
use tidewell_core::{DatabaseId, Guide, Habit, Position, TeamId, Timestamp, TreeShape};
use tidewell_layer_reader::{Head, Store, StoreOptions, Tier, TierOptions};
use tidewell_log_client::LogClient;
use tidewell_net::{Replies, Router};
use tidewell_node::Node;
use tidewell_wire::Call;
use tidewell_wire::activity::ReadStoreReads;
use tidewell_wire::catalog::{LeavePageServer, RowsChanged};
use tidewell_wire::fleet::Vitals;
use tidewell_wire::homes::Dismiss;
use tidewell_wire::log::{ReadFollowed, Trim};
use tidewell_wire::page::{Clues, PageError, Prepare, RoomForWakes, UploadSoon, WakeRoom};
use tidewell_wire::rebuild::{ListRows, ListVersions, Uploaded};
use tidewell_wire::row::{History, Row};
use tokio::sync::Semaphore;

use crate::absentees::Absentees;
use crate::database::Database;
use crate::history::Templates;
use crate::keeper::RETRY_PAUSE;
use crate::lessons::{self, Lessons};
use crate::memory::Memory;
use crate::metrics::Metrics;
use crate::residency::{self, Residents};
use crate::turns::Turns;
use crate::vouching::Vouching;
use crate::{Options, pages, reads, schedule};

const RELEASES_REMEMBERED: usize = 8192;
/// Stands for the version of a row that has gone.
const GONE: u64 = u64::MAX;
/// Loads of heads that nobody waits for. A dead server leaves thousands, and all at once they would hold up wakes.
const UNAWAITED_LOADS_AT_ONCE: usize = 16;
const GIVE_AWAY_AFTER: Duration = Duration::from_secs(2);
const COUNT_FAILING_EVERY: Duration = Duration::from_secs(5);

pub struct Server {
    pub node: Arc<Node>,
    pub options: Options,
    pub shape: TreeShape,
    pub guide: Guide,
    pub log: LogClient,
    pub store: Store,
    pub tier: Arc<Tier>,
    pub lessons: Lessons,
    pub vouching: Vouching,
    pub residents: Residents,
    pub memory: Memory,
    pub metrics: Metrics,
    pub turns: Turns,
    pub absentees: Absentees,
    pub templates: Templates,
    pub unawaited_loads: Semaphore,
    databases: RwLock<HashMap<DatabaseId, Arc<Database>>>,
    /// The row versions that lately took databases away, so that an older row that arrives late brings none back.
    released: Cache<DatabaseId, u64>,
}

impl Server {
    pub fn new(
        node: Arc<Node>,
        options: Options,
        shape: TreeShape,
        guide: Guide,
    ) -> anyhow::Result<Arc<Self>> {
        let ingest_bytes = options.ingest_bytes();
        let limits = StoreOptions {
            hedge: !options.no_hedge,
            memory_bytes: options.budget_bytes(),
            cache_bytes: options.cache_mb << 20,
            work_bytes: ingest_bytes / 2,
            warm_bytes: options.warm_mb << 20,
            ..StoreOptions::default()
        };
        // Where releases up to 0.2.0 kept blocks.
        std::fs::remove_dir_all(node.args.data_dir.join("cache")).ok();
        let tier = Arc::new(Tier::start(TierOptions {
            folder: node.args.data_dir.join("tier"),
            limit_bytes: options.disk_cache_mb.map(|mb| mb.saturating_mul(1 << 20)),
            write_bytes_per_s: options.disk_write_mb_s.saturating_mul(1 << 20),
            queue_bytes: options.budget_bytes() / 8,
        })?);
        let client = node.store()?;
        node.watch_store(client.clone());
        Ok(Arc::new(Self {
            log: LogClient::new(node.clone()),
            store: Store::new(client, limits).with_tier(tier.clone()),
            tier,
            lessons: Lessons::default(),
            vouching: Vouching::new(),
            residents: Residents::new(&node.metrics),
            memory: Memory::new(ingest_bytes as usize),
            metrics: Metrics::new(&node.metrics),
            turns: Turns::new(),
            absentees: Absentees::default(),
            templates: Templates::default(),
            unawaited_loads: Semaphore::new(UNAWAITED_LOADS_AT_ONCE),
            databases: RwLock::default(),
            released: Cache::new(RELEASES_REMEMBERED),
            node,
            options,
            shape,
            guide,
        }))
    }

    pub fn routes(self: &Arc<Self>) -> Router {
        let [read, prepared, told, trailed, pressed, dismissed] = [(); 6].map(|()| self.clone());
        self.log
            .routes(Router::new())
            .stream(move |request, replies| pages::read_pages(read.clone(), request, replies))
            .call(self.handler(reads::describe))
            .call(self.handler(crate::changes::list))
            .call(self.handler(crate::changes::copy))
            .call(self.handler(crate::changes::trace))
            .call(self.handler(reads::newest))
            .call(self.handler(reads::flush))
            .call(self.handler(reads::is_lost))
            .call(self.handler(reads::is_working))
            .call(self.handler(crate::history::find_time))
            .call(self.handler(crate::history::branch))
            .call(self.handler(crate::history::rehearse_restore))
            .call(self.handler(lessons::end_wake))
            .call(self.handler(crate::purges::evict))
            .call(self.handler(crate::vouching::vouch))
            .call(self.handler(crate::vouching::vouch_for_heads))
            .call(self.handler(crate::playbooks::read))
            .notice({
                let server = self.clone();
                move |learned, _| crate::playbooks::learn(&server, learned)
            })
            .call(self.handler(residency::warm::warm))
            .call(self.handler(residency::warm::read))
            .call(self.handler(residency::moves::consider))
            .call(self.handler(Self::room))
            .call(self.handler(Self::followed))
            .call(self.handler(|server, ReadStoreReads { database, span }| async move {
                server.store.recent_reads(database, span)
            }))
            .call(self.handler(|server, ListRows| async move {
                server.all_attached().iter().map(|database| Row::clone(&database.row())).collect()
            }))
            .call(self.handler(|server, ListVersions| async move {
                let attached =
                    server.all_attached().into_iter().map(|it| it.row()).map(|row| (row.id, row.version));
                attached.chain(server.released.iter().filter(|(_, version)| *version != GONE)).collect()
            }))
            .call(self.handler(|server, RowsChanged(rows)| async move {
                rows.into_iter().for_each(|row| server.learn(row));
            }))
            .stream(move |request, replies| prepared.clone().prepare(request, replies))
            .notice(move |clues, _| told.follow(clues))
            .notice(move |trail, _| drop(tokio::spawn(lessons::follow_trail(trailed.clone(), trail))))
            .notice(move |Dismiss(id), _| {
                let server = dismissed.clone();
                tokio::spawn(async move { crate::purges::dismiss(&server, id).await });
            })
            .notice(move |UploadSoon(databases), _| {
                for database in databases.into_iter().filter_map(|id| pressed.attached(id)) {
                    database.demand(|demands| demands.press(Timestamp::now()));
                    database.hurry_load();
                    database.hurry_ingest();
                }
            })
    }

    fn handler<C: Call, F, H: Fn(Arc<Self>, C) -> F>(
        self: &Arc<Self>,
        handle: H,
    ) -> impl Fn(C) -> F + use<C, F, H> {
        let server = self.clone();
        move |request| handle(server.clone(), request)
    }

    pub fn vitals(&self) -> Vitals {
        self.metrics.sample(&self.store, &self.memory);
        self.metrics.uploads_waiting.set(self.turns.waiting() as i64);
        Vitals {
            ready: true,
            databases: self.metrics.databases.get() as u64,
            pressure: self.memory.permille(),
            backlog_bytes: self.memory.unuploaded_bytes() as u64,
            waking: self.metrics.loading.get() as u64,
            wake_p99_ms: self.metrics.loads.p99_ms(),
            ..Vitals::default()
        }
    }

    /// An upload that hangs takes so long to fail that the rate of failures doesn't show it.
    pub async fn count_failing(&self) -> ! {
        let is_failing = |database: &&Arc<Database>| {
            let applied = database.progress.borrow().applied;
            applied > database.row().uploaded()
                && matches!(database.upload_failure(), Some(PageError::Unavailable(_)))
        };
        loop {
            let all = self.all_attached();
            self.metrics.failing_databases.set(all.iter().filter(is_failing).count() as i64);
            let stopped = all
                .into_iter()
                .filter(|it| it.row().extras.lost.is_some() || crate::vouching::is_stopped(self, it));
            self.metrics.stopped_databases.set(stopped.count() as i64);
            tokio::time::sleep(COUNT_FAILING_EVERY).await;
        }
    }

    pub fn attached(&self, id: DatabaseId) -> Option<Arc<Database>> {
        self.databases.read().get(&id).cloned()
    }

    pub fn all_attached(&self) -> Vec<Arc<Database>> {
        self.databases.read().values().cloned().collect()
    }

    /// Takes in a copy of a row, from wherever it came: attaches the database, updates it, or lets it go.
    pub fn learn(self: &Arc<Self>, row: Row) {
        residency::note(self, &row);
        let mut databases = self.databases.write();
        let ours = row.page_server.as_ref() == Some(&self.node.info.name);
        if let Some(database) = databases.get(&row.id) {
            let known = database.row();
            if row.version <= known.version {
                return;
            }
            if row.uploaded() > known.uploaded() {
                // Here, not after the swap's reply: the row that releases the database may overtake that.
                let trim = Trim(vec![(row.id, Uploaded::of(&row))]);
                for node in schedule::trim_targets(&known) {
                    self.node.link(&node).notify(&trim);
                }
            }
            let assignment = |row: &Row| (row.generation, row.history(), row.deleted);
            let same = ours && assignment(&row) == assignment(&known);
            if let Some(damage) = row.damage().filter(|_| row.extras.lost != known.extras.lost) {
                tracing::error!(database = %row.id, damage, "a commit is lost");
            }
            database.row_changed(row.clone());
            if same {
                return;
            }
            database.detach();
            databases.remove(&row.id);
            self.store.end_warm_up(row.id);
            if !ours && row.page_server.is_some() {
                // The other server now asks the store for the same bytes, and only two copies may be in flight.
                self.store.transfers().stop(row.id);
            }
            // It was taken away, perhaps in mid-upload, and perhaps long ago.
            if !known.deleted && (row.deleted || row.generation != known.generation) {
                self.node.catalog.uploads_ended(row.id);
            }
        }
        // A tombstone can come back after its row has gone. So can a live row, by a rebuild or a catalog's restart, but this
        // copy may be a late one.
        let is_back = |version| version == GONE && row.deleted;
        let released = self.released.peek(&row.id);
        if released.is_some_and(|version| version >= row.version && !is_back(version)) {
            if ours {
                let server = self.clone();
                tokio::spawn(async move {
                    while server.reread(row.id).await.is_err() {
                        tokio::time::sleep(RETRY_PAUSE).await;
                    }
                });
            }
            return self.count(&mut databases);
        }
        if ours {
            databases.insert(row.id, Database::attach(self, row));
        } else {
            self.released.insert(row.id, row.version);
        }
        self.count(&mut databases);
    }

    /// Has another server, if there is one, take a database whose work this one's disk has failed.
    pub async fn give_away(self: &Arc<Self>, row: &Row) {
        // Servers whose disks are all bad would otherwise pass it round as fast as they can.
        tokio::time::sleep(GIVE_AWAY_AFTER).await;
        let leave = LeavePageServer { database: row.id, generation: row.generation };
        if let Ok(Some(moved)) = self.node.catalog.call(&leave).await
            && moved.page_server != row.page_server
        {
            tracing::warn!(database = %row.id, "the disk has failed a scratch file, so another server takes over");
            self.learn(moved);
        }
    }

    /// Lets go of a database whose row is gone.
    pub fn forget(&self, id: DatabaseId) {
        let mut databases = self.databases.write();
        if let Some(database) = databases.remove(&id) {
            database.detach();
            if !database.row().deleted {
                self.node.catalog.uploads_ended(id);
            }
        }
        self.released.insert(id, GONE);
        self.count(&mut databases);
    }

    fn count(&self, databases: &mut HashMap<DatabaseId, Arc<Database>>) {
        self.metrics.databases.set(databases.len() as i64);
        if databases.len() * 8 < databases.capacity() {
            databases.shrink_to(databases.len() * 2);
        }
    }

    /// The answer overrides whatever was known before the question, since a restarted catalog may have forgotten that.
    pub async fn reread(self: &Arc<Self>, id: DatabaseId) -> Result<(), PageError> {
        let released = self.released.peek(&id);
        let attached = self.attached(id).map(|database| database.row().version);
        match self.node.catalog.row(id).await.map_err(|error| PageError::Unavailable(error.to_string()))? {
            Some(row) => {
                if attached > Some(row.version) {
                    self.forget(id);
                    self.released.remove(&id);
                }
                self.released.remove_if(&id, |&version| Some(version) == released);
                self.learn(row);
            }
            None => self.forget(id),
        }
        Ok(())
    }

    /// The database, for a request whose sender has seen a row that names this server.
    pub async fn find(self: &Arc<Self>, id: DatabaseId) -> Result<Arc<Database>, PageError> {
        if self.attached(id).is_none() {
            self.reread(id).await?;
        }
        self.attached(id).filter(|database| !database.row().deleted).ok_or(PageError::NotHere)
    }

    /// The same for a request that names positions.
    pub async fn find_in(
        self: &Arc<Self>,
        id: DatabaseId,
        history: History,
    ) -> Result<Arc<Database>, PageError> {
        if self.attached(id).is_none_or(|database| database.history < history) {
            self.reread(id).await?;
        }
        let is_meant = |database: &Arc<Database>| database.history == history && !database.row().deleted;
        self.attached(id).filter(is_meant).ok_or(PageError::NotHere)
    }

    pub fn store_for(&self, team: Option<&str>) -> Store {
        self.store.for_tenant(TeamId::of(team))
    }

    async fn followed(self: Arc<Self>, asked: ReadFollowed) -> Option<Position> {
        let database = self.attached(asked.database)?;
        // Before the row, since it follows a later term's records only once it has that term's row.
        let applied = database.progress.borrow().applied;
        let row = database.row();
        let followed = (row.generation == asked.generation && row.term <= asked.term).then_some(applied)?;
        if followed > asked.end {
            database.demand(|demands| demands.press(Timestamp::now()));
        }
        Some(followed)
    }

    async fn room(self: Arc<Self>, RoomForWakes(teams): RoomForWakes) -> WakeRoom {
        let (all, by_team) = self.store.room_for_wakes(teams.iter().map(|team| TeamId::of(team.as_deref())));
        WakeRoom { all, by_team }
    }

    /// Fetches a head into the cache, so that the catalog's work on a wake hides behind the store's latency.
    async fn prepare(self: Arc<Self>, Prepare { row, wants_answer }: Prepare, replies: Replies<Prepare>) {
        let began = Instant::now();
        if let Some(head) = &row.head {
            lessons::prepare(&self, &row, head);
            Head::open(&self.store_for(row.team.as_deref()), row.id, head).await.ok();
        }
        if wants_answer && began.elapsed() < Prepare::ANSWER_WITHIN {
            replies.send(&());
        }
    }

    fn follow(&self, Clues { database, team, head, clues, page_size, is_preamble }: Clues) {
        if is_preamble && head.habit() != Habit::Light {
            lessons::warm_up(self, (database, page_size), team.as_deref(), &head);
        }
        let store = self.store_for(team.as_deref());
        if let Some(fetches) = Head::follow(&store, database, head, &clues) {
            tokio::spawn(fetches);
        }
    }
}

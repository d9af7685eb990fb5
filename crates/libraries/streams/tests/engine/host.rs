//! A test database, on a host that can be made cold, slow or faulty.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidewell_budget::Config;
use tidewell_core::{PageNo, PageSize, Position, ReadClass};
use tidewell_engine::*;
use tidewell_hrana::*;
use tidewell_sql_text::SessionState;
use tidewell_sqlite_file::TREE_SHAPE;
use tidewell_streams::*;
use tokio::time::Instant;

#[derive(Default)]
pub struct Conditions {
    pub fails_commits: bool,
    /// Commits pass the size limit.
    pub is_full: bool,
    pub fails_locks: bool,
    pub fails_reads: bool,
    /// So many of the next prefetches that are waited for are given up.
    pub failing_prefetches: usize,
    pub lock_is_awaited: bool,
    pub has_concurrent_transactions: bool,
    pub client_has_keys_off: bool,
    /// While set, a page arrives this long after it is first asked for.
    pub latency: Option<Duration>,
    pub arrivals: HashMap<PageNo, Instant>,
    /// How many pages have been asked for with their whole groups.
    pub groups_asked: usize,
    /// How many pages the lock's holders have had to wait for.
    pub waits_under_lock: usize,
    /// The next megabyte of a chain comes with a page that a statement waits for. A page server sends it as a rule, but
    /// not from an old layout, nor to a compute whose cache is full.
    pub sends_chains: bool,
    /// While set, pages arrive only by calls that follow their routes, and are counted.
    pub routes: Option<Tally>,
}

#[derive(Clone, Default)]
pub struct Tally {
    /// Every read of a page that had arrived.
    pub used: Vec<PageNo>,
    pub calls: usize,
    /// A scout makes one for each statement of each pass.
    pub prefetches: usize,
    pub prefetched: Vec<PageNo>,
}

impl Conditions {
    fn note_use(&mut self, page: PageNo) {
        self.routes.iter_mut().for_each(|tally| tally.used.push(page));
    }
}

/// Wraps each of a host's parts.
struct Conditioned<T>(T, Arc<Mutex<Conditions>>);

fn injected(fails: bool) -> Result<(), Error> {
    if fails { Err(Error::refusal(code::UNAVAILABLE, "injected", 1)) } else { Ok(()) }
}

impl Storage for Conditioned<MemoryStorage> {
    fn page_size(&self) -> PageSize {
        self.0.page_size()
    }

    fn snapshot(&self) -> Result<Arc<dyn Snapshot>, Error> {
        Ok(Arc::new(Conditioned(self.0.snapshot()?, self.1.clone())))
    }

    fn lock(&self) -> BoxFuture<'_, Result<Box<dyn WriteLock>, Error>> {
        async {
            injected(self.1.lock().fails_locks)?;
            Ok(Box::new(Conditioned(self.0.lock().await?, self.1.clone())) as _)
        }
        .boxed()
    }
}

impl StreamStorage for Conditioned<MemoryStorage> {
    fn client_has_keys_off(&self) -> bool {
        self.1.lock().client_has_keys_off
    }

    fn note_keys_off(&self, is_off: bool) -> BoxFuture<'_, Result<(), Error>> {
        self.1.lock().client_has_keys_off = is_off;
        std::future::ready(Ok(())).boxed()
    }

    fn has_concurrent_transactions(&self) -> bool {
        self.1.lock().has_concurrent_transactions
    }
}

impl Snapshot for Conditioned<Arc<dyn Snapshot>> {
    fn position(&self) -> Position {
        self.0.position()
    }

    fn page_count(&self) -> u32 {
        self.0.page_count()
    }

    fn epoch(&self) -> u64 {
        self.0.epoch()
    }

    fn cached(&self, page: PageNo) -> Option<Bytes> {
        let mut conditions = self.1.lock();
        let has_arrived = conditions.arrivals.get(&page).is_some_and(|at| *at <= Instant::now());
        (has_arrived || conditions.latency.is_none()).then(|| conditions.note_use(page))?;
        self.0.cached(page)
    }

    fn read(&self, page: PageNo, class: ReadClass) -> BoxFuture<'_, Result<Bytes, Error>> {
        async move {
            injected(self.1.lock().fails_reads)?;
            if class == ReadClass::Prefetch && self.1.lock().failing_prefetches > 0 {
                self.1.lock().failing_prefetches -= 1;
                injected(true)?;
            }
            self.1.lock().waits_under_lock += usize::from(class == ReadClass::LockHolder);
            let has_sequel = class.blocks_a_statement() && self.1.lock().sends_chains;
            let next = |page: &PageNo| {
                let next = TREE_SHAPE.next_in_chain(*page, &self.0.cached(*page)?)?;
                (has_sequel && (1..=self.page_count()).contains(&next.0)).then_some(next)
            };
            self.fetch_along(page, class, Bytes::new());
            self.send(std::iter::successors(Some(page), next).take(257));
            self.1.lock().note_use(page);
            let arrival = self.1.lock().arrivals.get(&page).copied();
            tokio::time::sleep_until(arrival.unwrap_or_else(Instant::now)).await;
            self.0.read(page, class).await
        }
        .boxed()
    }

    fn prefetch(&self, pages: &[PageNo]) {
        if let Some(tally) = &mut self.1.lock().routes {
            tally.prefetches += 1;
            return tally.prefetched.extend(pages);
        }
        self.send(pages.iter().copied());
    }

    fn prefetch_groups(&self, pages: &[PageNo]) {
        self.1.lock().groups_asked += pages.len();
        self.prefetch(pages);
    }

    fn fetch_along(&self, page: PageNo, _: ReadClass, mut route: Bytes) {
        let mut conditions = self.1.lock();
        let Conditions { routes: Some(tally), arrivals, .. } = &mut *conditions else { return };
        tally.calls += usize::from(!arrivals.contains_key(&page));
        drop(conditions);
        let mut next = vec![page];
        while let Some(page) = next.pop() {
            self.send([page]);
            next.extend(follow_route(&mut route, page, &self.0.cached(page).unwrap()));
        }
    }
}

impl Conditioned<Arc<dyn Snapshot>> {
    fn send(&self, pages: impl IntoIterator<Item = PageNo>) {
        let mut conditions = self.1.lock();
        let arrival = Instant::now() + conditions.latency.unwrap_or_default();
        for page in pages {
            assert!((1..=self.page_count()).contains(&page.0), "page {page} does not exist");
            conditions.arrivals.entry(page).or_insert(arrival);
        }
    }
}

impl WriteLock for Conditioned<Box<dyn WriteLock>> {
    fn is_awaited(&self) -> bool {
        self.1.lock().lock_is_awaited
    }

    fn commit(self: Box<Self>, commit: Commit) -> BoxFuture<'static, Result<Arc<dyn Snapshot>, Error>> {
        async move {
            let Self(lock, conditions) = *self;
            injected(conditions.lock().fails_commits)?;
            if conditions.lock().is_full {
                return Err(Error::new(code::SQLITE_FULL, "injected"));
            }
            Ok(Arc::new(Conditioned(lock.commit(commit).await?, conditions)) as _)
        }
        .boxed()
    }
}

#[derive(Clone)]
pub struct TestDb {
    pub storage: MemoryStorage,
    pub conditions: Arc<Mutex<Conditions>>,
    pub database: Database,
}

impl TestDb {
    pub fn on(storage: MemoryStorage, adjust: impl FnOnce(&mut Config)) -> Self {
        let mut config = Config::new(std::env::temp_dir());
        adjust(&mut config);
        Self::sharing(&Spares::new(config.into()), None, storage)
    }

    pub fn sharing(spares: &Arc<Spares>, team: Option<&str>, storage: MemoryStorage) -> Self {
        let conditions = Arc::<Mutex<Conditions>>::default();
        let conditioned = Arc::new(Conditioned(storage.clone(), conditions.clone()));
        let database = Database::sharing(spares.clone(), team, conditioned);
        Self { storage, conditions, database }
    }

    pub async fn new(script: &str) -> Self {
        Self::with(script, |_| {}).await
    }

    pub async fn with(script: &str, adjust: impl FnOnce(&mut Config)) -> Self {
        let db = Self::on(MemoryStorage::new(PageSize::DEFAULT), adjust);
        db.stream().script(script).await;
        db
    }

    pub fn stream(&self) -> Session {
        self.database.session(SessionState::default())
    }

    pub fn position(&self) -> u64 {
        self.storage.snapshot().unwrap().position().0
    }

    /// Opens a copy of the stored pages with plain SQLite.
    pub fn plain(&self) -> (rusqlite::Connection, tempfile::NamedTempFile) {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, self.storage.file()).unwrap();
        (rusqlite::Connection::open(&file).unwrap(), file)
    }
}

pub trait Client {
    async fn request(&mut self, request: StreamRequest) -> Result<StreamResponse, Error>;

    async fn run(&mut self, stmt: Stmt) -> Result<StmtResult, Error> {
        match self.request(StreamRequest::Execute { stmt }).await? {
            StreamResponse::Execute { result } => Ok(result),
            other => panic!("an execute was answered with {other:?}"),
        }
    }

    async fn script(&mut self, sql: &str) {
        self.request(StreamRequest::Sequence { sql: Some(sql.into()), sql_id: None }).await.expect(sql);
    }

    /// The rows of a statement that succeeds, as `1|a;2|b`.
    async fn ok(&mut self, sql: &str) -> String {
        let show = |value: &Value| match value {
            Value::Integer(integer) => integer.to_string(),
            Value::Text(text) => text.clone(),
            other => format!("{other:?}"),
        };
        let rows = self.run(Stmt::new(sql)).await.expect(sql).rows;
        rows.iter()
            .map(|row| row.iter().map(show).collect::<Vec<_>>().join("|"))
            .collect::<Vec<_>>()
            .join(";")
    }

    /// The code of a statement that fails.
    async fn fails(&mut self, sql: &str) -> String {
        self.run(Stmt::new(sql)).await.expect_err(sql).code
    }
}

impl Client for Session {
    async fn request(&mut self, request: StreamRequest) -> Result<StreamResponse, Error> {
        self.pipeline(&[request], Access::ReadWrite).await?.remove(0).into_result()
    }
}

pub fn execute(sql: &str) -> StreamRequest {
    StreamRequest::Execute { stmt: Stmt::new(sql) }
}

pub fn batch(statements: &[&str]) -> Batch {
    Batch { steps: statements.iter().map(|sql| Step { condition: None, stmt: Stmt::new(*sql) }).collect() }
}

/// The start of a statement that has a table `n` of the numbers `i` from 1 to `count`.
pub fn numbers(count: u64) -> String {
    format!("WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})")
}

/// Gives each its own waker, as requests have. With one for all, fibers that wait would wake each other over their
/// seats without end, and paused time would never move.
pub async fn side_by_side<F: Future>(clients: impl IntoIterator<Item = F>) -> Vec<F::Output> {
    clients.into_iter().collect::<FuturesUnordered<_>>().collect().await
}

//! A database in memory that keeps every position, and what each commit's record would hold.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewell_budget::Config;
use tidewell_core::{PageChange, PageNo, PageSize, PastCommit, Position, Timestamp, Touched};
use tidewell_engine::{Access, Commit, MemoryStorage, Snapshot, Spares, Storage, WriteLock};
use tidewell_feed::History;
use tidewell_hrana::{Error, StreamRequest};
use tidewell_sql_text::SessionState;
use tidewell_streams::{Database, Session, StreamStorage};

/// A position, and the commit that led there.
type State = (Arc<dyn Snapshot>, PastCommit);

#[derive(Clone)]
pub struct Host {
    storage: MemoryStorage,
    past: Arc<Mutex<Vec<State>>>,
    pub pages_read: Arc<AtomicUsize>,
    /// The most that a read has asked for.
    pub room: Arc<AtomicUsize>,
}

fn unrecorded(snapshot: Arc<dyn Snapshot>) -> State {
    let (timestamp, page_count) = (Timestamp(snapshot.position().0), snapshot.page_count());
    (snapshot, PastCommit { timestamp, page_count, touched: None, changes: None })
}

impl Host {
    /// Starts from the file that plain SQLite makes of `script`, unless that is empty.
    pub fn new(page_bytes: u32, script: &str) -> (Self, Database) {
        let storage = MemoryStorage::new(PageSize::try_from(page_bytes).unwrap());
        let past = Mutex::new(vec![unrecorded(storage.snapshot().unwrap())]).into();
        let host = Self { storage, past, pages_read: Arc::default(), room: Arc::default() };
        if !script.is_empty() {
            let file = tempfile::NamedTempFile::new().unwrap();
            let script = format!("PRAGMA synchronous = OFF; PRAGMA page_size = {page_bytes}; {script}");
            rusqlite::Connection::open(&file).unwrap().execute_batch(&script).unwrap();
            host.restore(&std::fs::read(file).unwrap().into());
        }
        let spares = Spares::new(Config::new(std::env::temp_dir()).into());
        (host.clone(), Database::sharing(spares, None, Arc::new(host)))
    }

    pub fn restore(&self, file: &Bytes) {
        self.storage.load(file);
        self.past.lock().push(unrecorded(self.storage.snapshot().unwrap()));
    }

    pub fn newest(&self) -> Position {
        self.storage.snapshot().unwrap().position()
    }

    fn at(&self, position: Position) -> Arc<dyn Snapshot> {
        self.past.lock()[position.0 as usize].0.clone()
    }

    pub fn file(&self, position: Position) -> Bytes {
        let snapshot = self.at(position);
        Vec::from_iter((1..=snapshot.page_count()).map(|page| snapshot.cached(PageNo(page)).unwrap()))
            .concat()
            .into()
    }
}

pub fn stream(database: &Database) -> Session {
    database.session(SessionState::default())
}

pub async fn run(stream: &mut Session, sql: &str) -> Result<(), Error> {
    let script = StreamRequest::Sequence { sql: Some(sql.into()), sql_id: None };
    stream.pipeline(&[script], Access::ReadWrite).await?.remove(0).into_result().map(drop)
}

impl Storage for Host {
    fn page_size(&self) -> PageSize {
        self.storage.page_size()
    }

    fn snapshot(&self) -> Result<Arc<dyn Snapshot>, Error> {
        self.storage.snapshot()
    }

    fn lock(&self) -> BoxFuture<'_, Result<Box<dyn WriteLock>, Error>> {
        async { Ok(Box::new(Lock(self.storage.lock().await?, self.clone())) as _) }.boxed()
    }

    fn wants_paths(&self) -> bool {
        true
    }
}

impl StreamStorage for Host {}

struct Lock(Box<dyn WriteLock>, Host);

impl WriteLock for Lock {
    fn commit(self: Box<Self>, mut commit: Commit) -> BoxFuture<'static, Result<Arc<dyn Snapshot>, Error>> {
        let Self(lock, host) = *self;
        let (base, written) = (host.at(commit.base), Vec::from_iter(commit.by_ref().map(Result::unwrap)));
        let old = |page: PageNo| (page.0 <= base.page_count()).then(|| base.cached(page).unwrap());
        let olds = Vec::from_iter(written.iter().map(|it| old(it.page)));
        let changes = PageChange::between(
            written.iter().zip(&olds).map(|(it, old)| (it.page, old.as_deref(), &it.new)),
        );
        let touched =
            commit.paths().map(|paths| paths.finish(|page| changes.iter().any(|it| it.page.0 == page)));
        commit.rewind();
        async move {
            let (snapshot, blank) = unrecorded(lock.commit(commit).await?);
            let changed = changes.iter().map(|it| (Touched::NO_TREE, it.page.0));
            // Some pass for too large to send, and some for too large for the log.
            let past = match snapshot.position().0 % 23 {
                5 | 11 => {
                    let touched = touched.map(|it| Touched(changed.chain(it.0).collect()));
                    PastCommit { touched, ..blank }
                }
                17 => blank,
                _ => PastCommit { touched, changes: Some(changes), ..blank },
            };
            host.past.lock().push((snapshot.clone(), past));
            Ok(snapshot)
        }
        .boxed()
    }
}

impl History for Host {
    type Error = tidewell_feed::Error;

    fn page_size(&self) -> PageSize {
        self.storage.page_size()
    }

    async fn describe(&self, at: Position) -> Result<(u32, Timestamp), Self::Error> {
        Ok((self.at(at).page_count(), Timestamp(at.0)))
    }

    async fn read(&self, at: Position, pages: Vec<PageNo>) -> Result<Vec<Bytes>, Self::Error> {
        self.pages_read.fetch_add(pages.len(), Relaxed);
        Ok(pages.into_iter().map(|page| self.at(at).cached(page).unwrap()).collect())
    }

    async fn commits(&self, from: Position, to: Position, _: u32) -> Result<Vec<PastCommit>, Self::Error> {
        let past = self.past.lock();
        let all = Vec::from_iter(past[from.0 as usize + 1..=to.0 as usize].iter().map(|it| &it.1));
        let count = all.iter().take(1 + from.0 as usize % 9).take_while(|it| it.changes.is_some()).count();
        Ok(all.into_iter().take(count.max(1)).cloned().collect())
    }

    fn make_room(&self, bytes: usize) -> Result<(), Self::Error> {
        self.room.fetch_max(bytes, Relaxed);
        Ok(())
    }

    async fn on_thread<T>(&self, work: impl FnOnce() -> T) -> Result<T, Self::Error> {
        Ok(work())
    }

    fn in_one_go<T>(&self, _: usize, work: impl FnOnce() -> T) -> T {
        work()
    }
}

//! The main database file: a snapshot, with the open transaction's writes laid over it.
//!
//! A snapshot is taken before a statement is prepared. It is kept for the rest of the transaction once SQLite has
//! read from it (its SHARED lock) or the client has been told anything of it. RESERVED is the host's one write lock, and the
//! second phase of SQLite's commit publishes the buffered pages. A concurrent transaction is given RESERVED without
//! that lock, and must be lent it before it commits.
//!
//! SQLite keeps its page cache only if the header's change counter is as it left it. The answer to that question is
//! made up here from positions. So it stays right across restores, and the counter need not be logged.

mod calls;
mod commit;
mod gaps;
mod pages;
mod schema_size;

use std::ffi::c_int;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_budget::Budget;
use tidewell_budget::fiber::{self};
use tidewell_core::{PageNo, PageSize, Position};
use tidewell_hrana::{Error, code};
use tidewell_sqlite::{File, sys};
use tidewell_sqlite_file::{Digits, header};

use self::gaps::NewGaps;
use super::KeptPages;
use super::source::Source;
use crate::monitor::{Lookout, cancellation};
use crate::prefetch::{Nearby, ReadAhead, Routes};
use crate::report::{Access, Report};
use crate::storage::{Snapshot, Storage, WriteBuffer, WriteLock};

/// A statement that reads this many pages is taken for a scan.
const SCAN_PAGES: usize = 512;

pub struct DatabaseFile {
    storage: Arc<dyn Storage>,
    pub budget: Arc<Budget>,
    page_size: PageSize,
    /// Known once a statement has begun. It never changes.
    pub digits: Digits,
    pub access: Access,
    pub report: Report,
    /// How many commits the stream that has the connection has made, on any connection.
    pub own_commits: u64,
    /// Whether its last commit had too many pages for an idle connection to keep.
    pub made_large_commit: bool,
    /// Why a call failed, where SQLite's result code can't say.
    pub failure: Option<Error>,
    /// Absent on the scout's own connection.
    pub lookout: Option<Arc<Lookout>>,
    /// The running statement is all of its request, and a scout could find nothing for it.
    pub needs_no_scout: bool,
    pub routes: Routes,
    cold_statements_left: u8,
    pub read_ahead: ReadAhead,
    nearby: Nearby,
    /// The running statement is an integrity check, so no page that is fetched for it goes unused.
    pub reads_everything: bool,
    /// What the transaction's [`Commit::only_removes`](crate::storage::Commit::only_removes) will be.
    pub adds_nothing: bool,
    /// The running statement may begin to write without the lock.
    pub may_write_tentatively: bool,
    /// The transaction keeps a lock that it was lent, though it has yet to write.
    pub keeps_write_lock: bool,
    /// If the running statement may give way, how long waits for pages have held up other writers.
    pub held_up: Option<Duration>,
    /// The transaction has given up the lock, and runs on only to fetch its pages: its commit fails as
    /// [stale](crate::report::stale).
    pub has_given_way: bool,
    /// Present from then until it commits, or its request ends.
    pub kept: Option<Box<KeptPages>>,
    /// To be taken in place of the newest.
    pub next_snapshot: Option<Arc<dyn Snapshot>>,
    /// The pages that the running statement has read or written, and whether it has written any.
    trail: (Vec<PageNo>, bool),

    snapshot: Option<Arc<dyn Snapshot>>,
    is_shared: bool,
    is_observed: bool,
    /// The running statement took the snapshot, so it could start again on a newer one.
    is_fresh: bool,
    /// The running statement was kept from writing, because others had committed since the snapshot.
    was_stale: bool,
    write_lock: Option<Box<dyn WriteLock>>,
    /// The snapshot was taken under the latest lock, so it is the newest for as long as that is held.
    was_locked_first: bool,
    /// Present while SQLite holds RESERVED or more.
    writes: Option<WriteBuffer>,
    new_gaps: NewGaps,

    /// The position that SQLite's page cache shows, and the file version that it remembers.
    cached_at: Option<Position>,
    file_version: [u8; 16],
    /// The schema that SQLite has parsed, and the last position that was found to have it.
    schema: Option<(SchemaVersion, Position)>,
    /// While present, gathers the pages that are read.
    pub source: Option<Source>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SchemaVersion {
    epoch: u64,
    /// Absent while the file is empty.
    cookie: Option<[u8; 4]>,
}

impl DatabaseFile {
    pub fn new(storage: Arc<dyn Storage>, budget: Arc<Budget>) -> Self {
        Self {
            page_size: storage.page_size(),
            storage,
            budget,
            digits: Digits::default(),
            access: Access::ReadOnly,
            report: Report::default(),
            own_commits: 0,
            made_large_commit: false,
            failure: None,
            lookout: None,
            needs_no_scout: false,
            routes: Routes::default(),
            cold_statements_left: 0,
            read_ahead: ReadAhead::default(),
            nearby: Nearby::default(),
            reads_everything: false,
            adds_nothing: false,
            may_write_tentatively: false,
            keeps_write_lock: false,
            held_up: None,
            has_given_way: false,
            kept: None,
            next_snapshot: None,
            trail: Default::default(),
            snapshot: None,
            is_shared: false,
            is_observed: false,
            is_fresh: false,
            was_stale: false,
            write_lock: None,
            was_locked_first: false,
            writes: None,
            new_gaps: NewGaps::default(),
            cached_at: None,
            file_version: [0; 16],
            schema: None,
            source: None,
        }
    }

    /// Takes a snapshot unless the transaction has one. True if SQLite must read the schema afresh.
    pub fn begin_statement(&mut self) -> Result<bool, Error> {
        (self.failure, self.was_stale) = (None, false);
        fiber::set_urgent(self.keeps_writers_waiting());
        self.is_fresh = !self.is_bound();
        if !self.is_fresh {
            return Ok(false);
        }
        let snapshot = self.take_snapshot()?;
        let (position, epoch, page_count) = (snapshot.position(), snapshot.epoch(), snapshot.page_count());
        if self.schema.is_some_and(|(_, checked_at)| checked_at == position) {
            return Ok(false);
        }
        let first_page = (page_count > 0).then(|| self.stored_page(1)).transpose()?;
        self.digits = first_page.as_deref().map(Digits::of_stored).unwrap_or_default();
        let version = SchemaVersion { epoch, cookie: first_page.as_deref().map(header::schema_cookie) };
        Ok(self.schema.replace((version, position)).is_none_or(|(parsed, _)| parsed != version))
    }

    /// Fails if anything has during this statement, whatever SQLite made of it.
    pub fn check(&self) -> Result<(), Error> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// The progress handler looks too, but a statement of few steps never calls that.
    fn check_not_cancelled(&self) -> Result<(), Error> {
        let is_cancelled = self.lookout.as_ref().is_some_and(|lookout| lookout.watch.is_cancelled());
        if is_cancelled { Err(cancellation()) } else { Ok(()) }
    }

    /// Counts a statement, and gives whether it is likely to miss pages.
    pub fn expects_misses(&mut self) -> bool {
        let left = self.cold_statements_left;
        self.cold_statements_left = left.saturating_sub(1);
        left > 0
    }

    pub fn schema_version(&self) -> Option<SchemaVersion> {
        self.schema.map(|(version, _)| version)
    }

    /// One of the running statement's pages, unless the database ends before it.
    pub fn page(&mut self, page: u32) -> Result<Option<Bytes>, Error> {
        (page <= self.snapshot().page_count()).then(|| self.stored_page(page)).transpose()
    }

    pub fn distrust_schema(&mut self) {
        self.schema = None;
    }

    pub fn was_stale(&self) -> bool {
        self.was_stale
    }

    /// Whether the statement failed only because others committed while it waited for the lock, which it now has.
    pub fn should_restart(&self) -> bool {
        self.was_stale && self.is_fresh && !self.is_bound()
    }

    pub fn end_statement(&mut self, is_autocommit: bool) {
        let (pages, wrote) = (&mut self.trail.0, std::mem::take(&mut self.trail.1));
        if let Some(snapshot) = self.snapshot.as_ref().filter(|_| self.lookout.is_some()) {
            let listed = if pages.len() < SCAN_PAGES { &pages[..] } else { &[] };
            snapshot.note_statement(listed, wrote || self.writes.is_some(), is_autocommit);
        }
        pages.clear();
        self.keeps_write_lock &= !is_autocommit;
        if self.writes.is_none() && !self.keeps_write_lock {
            (self.write_lock, self.nearby) = Default::default();
        }
        self.read_ahead.end_statement();
        (self.needs_no_scout, self.reads_everything, self.routes) = Default::default();
        (self.may_write_tentatively, self.next_snapshot, self.was_stale) = Default::default();
        self.has_given_way &= !is_autocommit;
        self.is_observed &= !is_autocommit;
        if !self.is_bound() {
            self.snapshot = None;
        }
    }

    /// The transaction must keep the running statement's snapshot, if that got one.
    pub fn bind(&mut self) {
        self.is_observed |= self.snapshot.is_some();
    }

    pub fn is_bound(&self) -> bool {
        self.is_shared || self.is_observed
    }

    /// The position that the transaction sees, which it must see from now on.
    pub fn observe(&mut self) -> Position {
        let position = self.snapshot().position();
        self.is_observed = true;
        self.report.position = Some(position);
        position
    }

    /// One more than the commits that the transaction sees and the stream didn't make. It counts as a read.
    pub fn data_version(&mut self) -> i64 {
        self.observe().0.wrapping_sub(self.own_commits) as i64 + 1
    }

    /// Takes over the lock for the next statement, which releases it unless it begins to write.
    pub fn lend_write_lock(&mut self, lock: Box<dyn WriteLock>) {
        self.was_locked_first = false;
        self.write_lock = Some(lock).filter(|_| !self.has_given_way);
    }

    /// Gives up the lock if no statement has begun to write.
    pub fn take_back_write_lock(&mut self) -> Option<Box<dyn WriteLock>> {
        self.write_lock.take_if(|_| self.writes.is_none())
    }

    /// Whether it had kept one for a write that never came.
    pub fn give_up_unused_lock(&mut self) -> bool {
        self.keeps_write_lock = false;
        self.take_back_write_lock().is_some()
    }

    /// Whether the transaction has begun to write without the lock.
    pub fn is_tentative(&self) -> bool {
        self.writes.is_some() && self.write_lock.is_none()
    }

    /// Whether SQLite may hold pages that the snapshot lacks.
    pub fn is_writing(&self) -> bool {
        self.writes.is_some()
    }

    pub fn is_writing_under_lock(&self) -> bool {
        self.writes.is_some() && self.write_lock.is_some()
    }

    /// Whether anything has committed since the snapshot.
    pub fn is_stale(&self) -> Result<bool, Error> {
        Ok(self.storage.snapshot()?.position() != self.snapshot().position())
    }

    pub fn holds_write_lock(&self) -> bool {
        self.write_lock.is_some()
    }

    pub fn keeps_writers_waiting(&self) -> bool {
        self.write_lock.as_ref().is_some_and(|lock| lock.is_awaited())
    }

    /// Whether SQLite holds no lock, as is right between transactions.
    pub fn is_unlocked(&self) -> bool {
        !self.is_shared
    }

    /// The larger of the database's size before the transaction and now.
    pub fn peak_bytes(&self) -> u64 {
        self.bytes_of(self.snapshot.as_ref().map_or(0, |snapshot| snapshot.page_count())).max(self.length())
    }

    fn bytes_of(&self, pages: u32) -> u64 {
        u64::from(pages) * self.page_size.bytes() as u64
    }

    pub fn snapshot(&self) -> &Arc<dyn Snapshot> {
        self.snapshot.as_ref().expect("a running statement has a snapshot")
    }

    fn take_snapshot(&mut self) -> Result<&Arc<dyn Snapshot>, Error> {
        self.was_locked_first = self.write_lock.is_some() && self.next_snapshot.is_none();
        let snapshot = self.next_snapshot.take().map_or_else(|| self.storage.snapshot(), Ok)?;
        Ok(self.adopt(snapshot))
    }

    fn adopt(&mut self, snapshot: Arc<dyn Snapshot>) -> &Arc<dyn Snapshot> {
        self.report.seen = self.report.seen.max(snapshot.position());
        self.report.position.get_or_insert(snapshot.position());
        self.snapshot.insert(snapshot)
    }

    pub fn cluster_version(&self) -> u16 {
        self.storage.cluster_version()
    }

    fn fail(&mut self, error: Error) -> c_int {
        self.failure.get_or_insert(error);
        sys::SQLITE_IOERR
    }
}

fn spill_error(error: io::Error) -> Error {
    if tidewell_budget::spill::is_damage(&error) {
        return Error::new(
            "SQLITE_IOERR",
            format!("disk I/O error: this transaction's pages are lost ({error})"),
        );
    }
    Error::new(
        code::SQLITE_FULL,
        format!("database or disk is full: no room for this transaction's pages ({error})"),
    )
}

//! The state that SQLite's callbacks reach.

use std::cell::{Cell, RefCell};
use std::ffi::c_int;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_budget::{Config, fiber};
use tidewell_hrana::{Error, code};
use tidewell_sqlite::{Charge, File, Handle, Key, Outcome, SqliteError};
use tidewell_sqlite_file::Digits;
use tidewell_vector::Vector;

use super::rowids::Draw;
use crate::files::DatabaseFile;
use crate::monitor::cancellation;
use crate::policy::Policy;
use crate::random::Random;
use crate::vector::top_k;

/// A statement that has taken less is no runaway, so a suspend only delays it.
const RESTART_CPU_MAX: Duration = Duration::from_millis(500);

pub struct Hooks {
    pub file: RefCell<DatabaseFile>,
    pub policy: Policy,
    /// Present while an `INSERT` that reserves its rowids is running.
    pub draw: RefCell<Option<Draw>>,
    /// That of the stream which has the connection.
    pub random: RefCell<Arc<Random>>,
    pub time_base: Cell<Duration>,
    time_per_gib: Duration,
    /// The fiber's CPU time when the running statement began.
    began_at: Cell<Duration>,
}

impl Hooks {
    pub fn new(file: DatabaseFile, config: &Config) -> Self {
        Self {
            file: file.into(),
            policy: Policy::default(),
            draw: RefCell::default(),
            random: RefCell::default(),
            time_base: config.statement_time_max.into(),
            time_per_gib: config.statement_time_per_gib,
            began_at: Cell::default(),
        }
    }

    pub fn start_clock(&self) {
        self.began_at.set(fiber::cpu_time());
    }

    /// The progress handler.
    pub fn may_go_on(&self) -> bool {
        if fiber::share_thread().is_err() {
            return false;
        }
        let used = fiber::cpu_time().saturating_sub(self.began_at.get());
        if let Some(error) = self.reason_to_stop(used) {
            self.file.borrow_mut().failure = Some(error);
            return false;
        }
        if used <= self.time_base.get() {
            return true;
        }
        let mut file = self.file.borrow_mut();
        let limit =
            self.time_base.get() + self.time_per_gib.mul_f64(file.peak_bytes() as f64 / f64::from(1 << 30));
        if used > limit {
            let message = format!("interrupted: the statement passed its limit of {limit:.1?} of CPU time");
            file.failure = Some(Error::new(code::SQLITE_INTERRUPT, message));
        }
        used <= limit
    }

    fn reason_to_stop(&self, used: Duration) -> Option<Error> {
        let DatabaseFile { budget, lookout, .. } = &*self.file.borrow();
        if lookout.as_ref().is_some_and(|lookout| lookout.watch.is_cancelled()) {
            return Some(cancellation());
        }
        budget.is_stopped.load(Relaxed).then(|| {
            match budget.is_halting.load(Relaxed) && used > RESTART_CPU_MAX {
                true => Error::new(code::SQLITE_INTERRUPT, "interrupted: the database was suspended"),
                false => Error::refusal(code::UNAVAILABLE, "the database is being suspended or moved", 100),
            }
        })
    }
}

impl tidewell_sqlite::Hooks for Hooks {
    fn with_file(&self, call: &mut dyn FnMut(&mut dyn File) -> Outcome) -> Outcome {
        call(&mut *self.file.borrow_mut())
    }

    fn may_go_on(&self) -> bool {
        self.may_go_on()
    }

    fn authorize(&self, action: c_int, [first, second, schema]: [Option<&[u8]>; 3]) -> c_int {
        self.policy.authorize(action, first, second, schema)
    }

    fn wants_small_cache(&self) -> bool {
        self.file.borrow().budget.wants_small_caches()
    }

    fn digits(&self) -> Digits {
        self.file.borrow().digits
    }

    fn position(&self) -> i64 {
        self.file.borrow_mut().observe().0 as i64
    }

    fn data_version(&self) -> i64 {
        self.file.borrow_mut().data_version()
    }

    fn fill_randomly(&self, bytes: &mut [u8]) {
        self.random.borrow().fill(bytes);
    }

    fn rowid_for(&self, row: i64) -> Option<i64> {
        self.draw.borrow_mut().as_mut()?.rowid_for(row)
    }

    fn note_new_row(&self, table: &[u8], rowid: i64) {
        if let Some(above) = self.draw.borrow_mut().as_mut().and_then(|draw| draw.note_stored(table, rowid)) {
            self.file.borrow_mut().note_gap(above);
        }
    }

    fn lowest_rowid(&self, cookie: [u8; 4], root: u32) -> Option<i64> {
        self.file.borrow().lowest_rowid(cookie, root)
    }

    fn note_given_rowid(&self, rowid: &dyn Fn() -> i64) {
        if let Some(draw) = &mut *self.draw.borrow_mut() {
            draw.note_given(rowid());
        }
    }

    fn nearest(
        &self,
        handle: &Handle,
        index: &str,
        query: &Vector<'_>,
        count: usize,
        charge: &mut Charge,
    ) -> Result<Vec<Key>, SqliteError> {
        top_k(handle, &self.file, index, query, count, charge)
    }
}

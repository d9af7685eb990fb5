//! Whether a database is cold enough to follow keys for, and how much its guesses may still cost.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tidewell_core::PageNo;

use crate::config::Config;
use crate::meter::Predictor;

/// A page that takes this long has probably come from the store.
const SLOW: Duration = Duration::from_millis(10);
/// A database counts as cold for this many statements after its wake, and after each such page.
const COLD_STATEMENTS: u32 = 64;
/// The allowance is renewed after this many queries on a cold database.
pub const QUERIES_A_PERIOD: u32 = 256;
/// Pages that guesses have asked for in one period, and no statement has read.
const UNREAD_PAGES_MAX: usize = 512;
const CPU_MAX: Duration = Duration::from_millis(250);

/// Which of an application's pages a rule or a guess is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    ThisPage,
    NextPage,
    /// This one, if the application chooses another row of a list than the first. No rule is for that alone.
    OtherChoice,
}

pub struct Allowance {
    cold_statements_left: AtomicU32,
    has_waited: AtomicBool,
    /// Spares a warm statement the lock.
    has_unread: AtomicBool,
    /// By [`Reach`], so that unlikely guesses take nothing from the others.
    spent: Mutex<[Spent; 3]>,
}

#[derive(Default)]
struct Spent {
    unread: FxHashSet<PageNo>,
    page_bytes: u64,
    cpu: Duration,
}

impl Default for Allowance {
    fn default() -> Self {
        let (has_waited, has_unread, spent) = Default::default();
        Self { cold_statements_left: COLD_STATEMENTS.into(), has_waited, has_unread, spent }
    }
}

impl Allowance {
    /// A statement has waited this long for a page.
    pub fn note_wait(&self, wait: Duration) {
        self.has_waited.store(true, Relaxed);
        if wait >= SLOW {
            self.cold_statements_left.store(COLD_STATEMENTS, Relaxed);
        }
    }

    /// A statement has read this page.
    pub fn note_read(&self, page: PageNo, config: &Config) {
        if self.has_unread.load(Relaxed) {
            let take = |spent: &mut Spent| spent.unread.remove(&page).then_some(spent.page_bytes);
            if let Some(bytes) = self.spent.lock().iter_mut().filter_map(take).max() {
                config.prefetch_meter.iter().for_each(|it| it.count(Predictor::Keys, bytes, 0));
            }
        }
    }

    /// Counts a statement. Unless the database is warm, gives for how many more it will be cold.
    pub fn count_statement(&self) -> Option<u32> {
        self.cold_statements_left
            .fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1))
            .ok()
            .map(|it| it - 1)
    }

    /// Whether any page of this wake has had to be fetched.
    pub fn has_waited(&self) -> bool {
        self.has_waited.load(Relaxed)
    }

    pub fn is_left(&self, reach: Reach) -> bool {
        let spent = &self.spent.lock()[reach as usize];
        spent.unread.len() < UNREAD_PAGES_MAX && spent.cpu < CPU_MAX
    }

    pub fn spend_time(&self, reach: Reach, cpu: Duration) {
        self.spent.lock()[reach as usize].cpu += cpu;
    }

    /// Leaves a guess those of its missed pages that it may ask for.
    pub fn spend_pages(&self, reach: Reach, missed: &mut Vec<PageNo>, page_bytes: usize) {
        let spent = &mut self.spent.lock()[reach as usize];
        missed.truncate(UNREAD_PAGES_MAX - spent.unread.len());
        spent.unread.extend(&*missed);
        spent.page_bytes = page_bytes as u64;
        self.has_unread.fetch_or(!spent.unread.is_empty(), Relaxed);
    }

    /// Ends a period. What is still unread counts as wasted.
    pub fn renew(&self, config: &Config) {
        let mut spent = self.spent.lock();
        let wasted =
            std::mem::take(&mut *spent).iter().map(|it| it.unread.len() as u64 * it.page_bytes).sum();
        if self.has_unread.swap(false, Relaxed) {
            config.prefetch_meter.iter().for_each(|it| it.count(Predictor::Keys, 0, wasted));
        }
    }
}

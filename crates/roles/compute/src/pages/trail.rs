//! Tells the page server which pages a wake's statements really read, so that it can warm up the next wake.
//!
//! The page server can't tell that from what it is asked for, much of which is guessed. Each page is reported once. A wake
//! of one short transaction seldom reports, and one that has reported its fill costs a statement only the reading of a flag.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tidewell_core::{Habit, HeadRef, PageNo, Reads};
use tidewell_wire::page::{self, EndWake};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::Pages;

/// About ten sessions' worth.
const PAGES_MAX: usize = 4096;
const STATEMENTS_MAX: usize = 1024;
/// A first transaction of more statements than this is reported before it ends.
const UNSENT_MAX: usize = 5;
/// One in this many of the wakes that are no sessions is reported too, in case they keep reading the same few pages.
const WAKES_A_SAMPLE: u64 = 8;
/// A suspend waits no longer for its wake's lesson to be stored.
const LESSON_TIME_MAX: Duration = Duration::from_secs(2);
/// A lookup through an index reads at least so many pages. A small table of settings has fewer.
const LOOKUP_PAGES_MIN: usize = 4;
/// A first page has at least so many statements, and may well repeat its first among them.
const FIRST_PAGE_STATEMENTS_MIN: usize = 8;

#[derive(Default)]
pub struct Trail {
    is_full: AtomicBool,
    state: Mutex<State>,
    has_reported: Notify,
}

#[derive(Default)]
struct State {
    seen: FxHashSet<PageNo>,
    unsent: Vec<Reads>,
    statements: usize,
    first_page: FirstPage,
    has_ended_a_transaction: bool,
    /// It has missed a page other than the first.
    has_missed: bool,
    is_reporting: bool,
}

/// Each of an application's pages begins by looking up its user. So the first has ended when that lookup comes again.
#[derive(Default)]
struct FirstPage {
    /// Where the wake's first lookup ended.
    opening_leaf: Option<PageNo>,
    statements: usize,
    has_ended: bool,
}

impl FirstPage {
    fn note(&mut self, pages: &[PageNo]) {
        let leaf = pages.last().copied().filter(|_| pages.len() >= LOOKUP_PAGES_MIN);
        self.has_ended |= self.statements >= FIRST_PAGE_STATEMENTS_MIN && leaf == self.opening_leaf;
        self.opening_leaf = self.opening_leaf.or(leaf);
        self.statements += usize::from(self.opening_leaf.is_some());
    }
}

impl Pages {
    pub fn habit(&self) -> Habit {
        self.claim.row().head.as_ref().map(HeadRef::habit).unwrap_or_default()
    }

    /// Returns once the wake looks like a session.
    pub async fn until_session(&self) {
        if !self.habit().is_eager() {
            self.trail.has_reported.notified().await;
        }
    }

    pub(super) fn note_statement(&self, pages: &[PageNo], writes: bool, ends_transaction: bool) {
        if self.trail.is_full.load(Relaxed) {
            return;
        }
        let state = &mut *self.trail.state.lock();
        state.has_ended_a_transaction |= ends_transaction;
        state.first_page.note(pages);
        let pages: Vec<_> = pages.iter().copied().filter(|&page| state.seen.insert(page)).collect();
        if !pages.is_empty() {
            state.unsent.push(Reads { pages, writes, is_later: state.first_page.has_ended });
            if state.is_reporting || state.unsent.len() > UNSENT_MAX {
                self.report(state);
            }
        }
        state.statements += 1;
        if state.seen.len() >= PAGES_MAX || state.statements >= STATEMENTS_MAX {
            self.trail.is_full.store(true, Relaxed);
            state.seen = FxHashSet::default();
        }
    }

    /// A wake that misses in a second transaction may be a session.
    pub(super) fn note_miss(&self, page: PageNo) {
        let state = &mut *self.trail.state.lock();
        state.has_missed |= page != PageNo(1);
        if state.has_ended_a_transaction && !state.is_reporting {
            self.report(state);
        }
    }

    fn report(&self, state: &mut State) {
        state.is_reporting = true;
        self.trail.has_reported.notify_one();
        let trail =
            page::Trail { database: self.claim.database(), statements: std::mem::take(&mut state.unsent) };
        if let Some(server) = &self.claim.row().page_server {
            self.claim.context.page_link(server).notify(&trail);
        }
    }

    /// Lets the page server store what it has learned, before the database is taken from it.
    pub async fn end_trail(&self) {
        let (row, habit) = (self.claim.row(), self.habit());
        let statements = {
            let state = &mut *self.trail.state.lock();
            let was_only_a_preamble = state.has_ended_a_transaction && !state.has_missed;
            let is_sample = state.has_missed && row.term.0 % WAKES_A_SAMPLE == WAKES_A_SAMPLE / 2;
            let may_have_speculated =
                habit.is_eager() || state.is_reporting || was_only_a_preamble && habit == Habit::Unknown;
            (is_sample || may_have_speculated).then(|| std::mem::take(&mut state.unsent))
        };
        if let Some((server, statements)) = row.page_server.as_ref().zip(statements) {
            let trail = page::Trail { database: row.id, statements };
            let end = EndWake { trail, position: self.versions().tip().position };
            timeout(LESSON_TIME_MAX, self.claim.context.page_link(server).call(&end)).await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_page_ends_when_its_first_lookup_comes_again_unless_that_is_soon() {
        let (settings, sign_in, other) = (&[1, 2][..], &[3, 40, 4, 50][..], &[5, 60, 6, 70][..]);
        let first =
            [&[], settings, sign_in, other, sign_in, other, other, other, other, other, settings, other];
        let mut page = FirstPage::default();
        let mut has_ended = |pages: &[u32]| {
            page.note(&Vec::from_iter(pages.iter().copied().map(PageNo)));
            page.has_ended
        };
        assert_eq!(first.map(&mut has_ended), [false; 12]);
        assert_eq!([sign_in, other].map(has_ended), [true; 2]);
    }
}

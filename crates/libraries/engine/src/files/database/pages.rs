//! Reads a snapshot's pages, and tells those who fetch ahead of each miss.

use std::time::Duration;

use bytes::Bytes;
use tidewell_budget::{Predictor, fiber};
use tidewell_core::activity::Wait;
use tidewell_core::{PageNo, ReadClass};
use tidewell_executor::sleep_until;
use tidewell_hrana::{Error, code};
use tokio::time::Instant;

use super::{DatabaseFile, SCAN_PAGES};
use crate::files::KeptPages;
use crate::monitor::Lookout;
use crate::prefetch::{Prefetcher, Routes};

/// A connection counts as cold for this many statements after a miss.
const COLD_STATEMENTS: u8 = 8;
/// A statement that may give way does so once it has waited this long for pages, with writers behind it.
const HOLD_UP_MAX: Duration = Duration::from_secs(5);

impl DatabaseFile {
    pub(super) fn leave_trail(&mut self, page: u32) {
        if self.trail.0.len() < SCAN_PAGES {
            self.trail.0.push(PageNo(page));
        }
    }

    /// Whether this statement or a recent one has missed a page.
    pub fn is_cold(&self) -> bool {
        self.cold_statements_left > 0
    }

    /// For a reader that fetches ahead by itself. Read-ahead would take neighbours among its pages for a scan.
    pub fn planned_page(&mut self, page: u32) -> Result<Option<Bytes>, Error> {
        (page <= self.snapshot().page_count()).then(|| self.read_page(page, false)).transpose()
    }

    pub(super) fn stored_page(&mut self, page: u32) -> Result<Bytes, Error> {
        self.read_page(page, true)
    }

    fn read_page(&mut self, page: u32, may_read_ahead: bool) -> Result<Bytes, Error> {
        self.leave_trail(page);
        let snapshot = &**self.snapshot.as_ref().expect("a running statement has a snapshot");
        let cached = snapshot.cached(PageNo(page));
        let cached = cached.or_else(|| self.kept.as_ref()?.get(snapshot, page, self.page_size.bytes()));
        let was_missed = cached.is_none();
        let image = match cached {
            Some(image) => image,
            None => {
                // The statement has failed already, and each further read could take as long to fail.
                let is_unread = |it: &&Error| {
                    [code::UNAVAILABLE, code::OVERLOADED, code::DAMAGED].contains(&it.code.as_str())
                };
                if let Some(failure) = self.failure.as_ref().filter(is_unread) {
                    return Err(failure.clone());
                }
                self.check_not_cancelled()?;
                if self.held_up >= Some(HOLD_UP_MAX) && self.keeps_writers_waiting() {
                    self.kept = self.kept.take().or_else(|| KeptPages::new(snapshot, &self.budget));
                    (self.write_lock, self.has_given_way) = (None, true);
                }
                let class = if self.holds_write_lock() { ReadClass::LockHolder } else { ReadClass::Demand };
                self.cold_statements_left = COLD_STATEMENTS;
                if self.holds_write_lock() || self.is_writing() {
                    self.budget.be_wary();
                }
                match self.schema {
                    None if page == 1 => Routes::fetch_schema(snapshot, class),
                    _ => self.routes.fetch(snapshot, PageNo(page), class),
                }
                let mut read = snapshot.read(PageNo(page), class);
                if let Some(lookout) = &self.lookout {
                    let was_read_ahead = self.read_ahead.expects(page);
                    lookout.note_miss(page, was_read_ahead);
                    let is_urgent = self.keeps_writers_waiting() || self.reads_everything;
                    if (is_urgent || self.holds_write_lock() || self.has_given_way) && !was_read_ahead {
                        let prefetcher = Prefetcher {
                            snapshot,
                            usage: &lookout.usage,
                            page_bytes: self.page_size.bytes(),
                        };
                        self.nearby.note_miss(prefetcher, page, is_urgent);
                    }
                }
                let line = self.holds_write_lock().then_some(&self.budget.writer_is_stuck);
                let watch = self.lookout.as_deref().zip(self.budget.config.scout_after);
                let watch = watch.filter(|_| !self.needs_no_scout);
                watch.inspect(|(lookout, _)| lookout.call_if_often_missing(line.is_some()));
                let _waiting = self.lookout.as_ref().map(|lookout| lookout.watch.waiting(Wait::Pages));
                let began = Instant::now();
                let image = fiber::block_on(async {
                    if let Some((lookout, patience)) = watch {
                        tokio::select! {
                            biased;
                            image = &mut read => return image,
                            () = sleep_until(Instant::now() + patience) => {}
                        }
                        lookout.call();
                        line.inspect(|line| line.notify_waiters());
                    }
                    read.await
                })??;
                self.budget.guesses.note_wait(began.elapsed());
                self.held_up = self.held_up.map(|so_far| {
                    so_far + if self.keeps_writers_waiting() { began.elapsed() } else { Duration::ZERO }
                });
                image
            }
        };
        assert_eq!(image.len(), self.page_size.bytes(), "the host gave a page of the wrong size");
        if let Some(kept) = &mut self.kept
            && (self.has_given_way || self.write_lock.is_some() && self.held_up.is_some())
        {
            kept.keep(snapshot, page, &image);
        }
        self.source = self.source.take().and_then(|source| source.with(page, &image));
        if let Some(Lookout { usage, .. }) = self.lookout.as_deref() {
            if was_missed {
                usage.note_asked(Predictor::Route, snapshot.take_unasked());
            }
            usage.note_read(page);
            self.budget.guesses.note_read(PageNo(page), &self.budget.config);
            if may_read_ahead {
                let prefetcher = Prefetcher { snapshot, usage, page_bytes: image.len() };
                self.read_ahead.note(prefetcher, page, &image, was_missed);
            }
        }
        Ok(image)
    }
}

//! Takes the write lock, and publishes a transaction's pages under it.

use std::ffi::c_int;

use tidewell_budget::fiber;
use tidewell_hrana::{Error, code};
use tidewell_sqlite::sys;
use tidewell_sqlite_file::header;

use super::{DatabaseFile, SchemaVersion, spill_error};
use crate::report::Access;
use crate::storage::{Commit, WriteBuffer};

const LARGE_COMMIT_BYTES: u64 = 256 << 10;

impl DatabaseFile {
    pub(super) fn take_write_lock(&mut self) -> Result<c_int, Error> {
        if self.write_lock.is_none() && !self.may_write_tentatively && !self.has_given_way {
            // A transaction that is bound to fail need not wait its turn to find out.
            if !self.is_fresh && self.is_stale()? {
                self.was_stale = true;
                return Ok(sys::SQLITE_BUSY_SNAPSHOT);
            }
            self.was_locked_first = false;
            self.write_lock = Some(match &self.lookout {
                Some(lookout) => fiber::block_on(lookout.watch.lock(self.storage.lock()))??,
                None => fiber::block_on(self.storage.lock())??,
            });
        }
        self.was_stale = self.write_lock.is_some() && !self.was_locked_first && self.is_stale()?;
        if self.was_stale {
            return Ok(sys::SQLITE_BUSY_SNAPSHOT);
        }
        self.new_gaps = Default::default();
        self.writes =
            Some(WriteBuffer::new(self.page_size.bytes(), self.snapshot().page_count(), self.budget.clone()));
        Ok(sys::SQLITE_OK)
    }

    /// It reads old images only until one differs, and that is usually the first.
    fn changes_anything(&mut self, commit: &Commit) -> Result<bool, Error> {
        let Some(pages) = commit.unproven(self.snapshot().page_count()) else { return Ok(true) };
        for page in pages {
            let (page, new) = page.map_err(spill_error)?;
            fiber::share_thread_at_times()?;
            if self.stored_page(page)? != new {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn publish(&mut self, mut writes: WriteBuffer) -> Result<(), Error> {
        let base = self.snapshot().clone();
        // Until this succeeds, SQLite's cache shows pages that no position has.
        self.cached_at = None;
        // Nor may it go on believing that an empty file has a first page.
        self.schema.take_if(|_| base.page_count() == 0);
        let first_page = writes.get(1).map_err(spill_error)?;
        if let Some(new) = &first_page {
            if new[header::LAYOUT] != header::layout(self.page_size) {
                return Err(Error::new(
                    code::SQLITE_AUTH,
                    "a database's page size and journal mode can't change",
                ));
            }
            if base.page_count() == 0 && header::is_blank(new) {
                return Ok(());
            }
            if !self.has_schema(header::schema_cookie(new)) {
                self.check_schema_size(&writes)?;
            }
            if writes.kept_count > 0 && header::same_but_for_counters(&self.stored_page(1)?, new) {
                writes.remove(1);
            }
        }
        if let Some(mut commit) = writes.into_commit(&*base)
            && self.changes_anything(&commit)?
        {
            self.check()?;
            self.check_not_cancelled()?;
            if self.access == Access::Resent {
                return Err(crate::report::maybe_committed());
            }
            let known = self.schema.filter(|(_, at)| first_page.is_none() && *at == base.position());
            let cookie = match known.and_then(|(version, _)| version.cookie) {
                Some(cookie) => cookie,
                None => header::schema_cookie(&first_page.map_or_else(|| self.stored_page(1), Ok)?),
            };
            let lock = self.write_lock.take().ok_or_else(crate::report::stale)?;
            self.commit_gaps(cookie);
            commit.only_removes = self.adds_nothing;
            self.made_large_commit = commit.bytes() >= LARGE_COMMIT_BYTES;
            // A scout only pretends to commit.
            let report = self
                .lookout
                .as_ref()
                .map(|_| self.budget.keepers.announce(commit.base, &|| commit.numbers().collect()));
            let published = fiber::block_on(lock.commit(commit))??;
            let (position, epoch) = (published.position(), published.epoch());
            report.into_iter().for_each(|report| report(position));
            self.schema = Some((SchemaVersion { epoch, cookie: Some(cookie) }, position));
            // A statement can commit more than once, and can't be run again from here on.
            (self.held_up, self.kept) = (None, None);
            self.report.commits += 1;
            self.own_commits += 1;
            self.report.position = Some(position);
            self.adopt(published);
        }
        self.cached_at = Some(self.snapshot().position());

        Ok(())
    }
}

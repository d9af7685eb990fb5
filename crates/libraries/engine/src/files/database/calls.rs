//! SQLite's calls on the file.

use std::ffi::c_int;

use tidewell_budget::fiber;
use tidewell_hrana::{Error, code};
use tidewell_sqlite::{File, Outcome, sys};
use tidewell_sqlite_file::{Digits, header};
use tokio::io::ReadBuf;

use super::{DatabaseFile, spill_error};
use crate::report::Access;

impl File for DatabaseFile {
    fn read(&mut self, offset: u64, into: &mut ReadBuf<'_>) -> Outcome {
        if !self.is_shared {
            // Only opening reads without a lock, to learn the page size.
            into.initialize_unfilled()[header::LAYOUT].copy_from_slice(&header::layout(self.page_size));
            return Ok(());
        }
        if (offset, into.remaining()) == (header::FILE_VERSION.start as u64, header::FILE_VERSION.len()) {
            let position = self.snapshot().position();
            let is_current = self.cached_at.replace(position) == Some(position);
            into.put_slice(&if is_current { self.file_version } else { [0xa5; 16] });
            return Ok(());
        }
        if offset >= self.length() {
            return Err(sys::SQLITE_IOERR_SHORT_READ);
        }
        let page_bytes = self.page_size.bytes() as u64;
        let page = (offset / page_bytes) as u32 + 1;
        fiber::set_urgent(self.keeps_writers_waiting());
        let written = self.writes.as_ref().map_or(Ok(None), |writes| writes.get(page)).map_err(spill_error);
        let image = written
            .and_then(|written| {
                // Counting rows or checking integrity reads many pages in one instruction.
                fiber::share_thread_at_times()?;
                written.map_or_else(|| self.stored_page(page), Ok)
            })
            .map_err(|error| self.fail(error))?;
        let part =
            image[(offset % page_bytes) as usize..].get(..into.remaining()).ok_or(sys::SQLITE_CORRUPT)?;
        into.put_slice(part);
        let into = into.filled_mut();
        if offset == 0 && into.len() == image.len() {
            // A file that was saved in WAL mode would not open.
            into[header::LAYOUT].copy_from_slice(&header::layout(self.page_size));
            self.file_version.copy_from_slice(&into[header::FILE_VERSION]);
        }
        Ok(())
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> Outcome {
        let page_bytes = self.page_size.bytes() as u64;
        let limit = self.budget.config.database_bytes_max;
        if offset >= limit.max(self.length()) {
            self.fail(Error::new(
                code::SQLITE_FULL,
                format!("database or disk is full: the limit is {limit} bytes"),
            ));
            return Err(sys::SQLITE_FULL);
        }
        // When cancelled this also cuts a long rollback short: SQLite then drops its cache, and we the buffer.
        fiber::share_thread_at_times().map_err(|cancelled| self.fail(cancelled.into()))?;
        let is_page = bytes.len() as u64 == page_bytes && offset.is_multiple_of(page_bytes);
        let writes = self.writes.as_mut().filter(|_| is_page).ok_or(sys::SQLITE_IOERR_WRITE)?;
        // `VACUUM` makes page 1 afresh.
        let remarked = (offset == 0 && Digits::of_stored(bytes) != self.digits).then(|| {
            let mut page = bytes.to_vec();
            self.digits.mark_stored(&mut page);
            page
        });
        let bytes = remarked.as_deref().unwrap_or(bytes);
        let inserted = writes.insert((offset / page_bytes) as u32 + 1, bytes);
        inserted.map_err(|error| self.fail(spill_error(error)))?;
        self.trail.1 = true;
        self.leave_trail((offset / page_bytes) as u32 + 1);
        if offset == 0 {
            self.file_version.copy_from_slice(&bytes[header::FILE_VERSION]);
        }
        Ok(())
    }

    fn truncate(&mut self, length: u64) -> Outcome {
        let page_count = (length / self.page_size.bytes() as u64) as u32;
        self.writes.as_mut().ok_or(sys::SQLITE_IOERR_TRUNCATE)?.truncate(page_count);
        Ok(())
    }

    fn length(&self) -> u64 {
        let stored = || self.snapshot.as_ref().map_or(0, |snapshot| snapshot.page_count());
        self.bytes_of(self.writes.as_ref().map_or_else(stored, |writes| writes.page_count))
    }

    fn lock(&mut self, level: c_int) -> Outcome {
        if !self.is_shared {
            if self.snapshot.is_none() {
                self.take_snapshot().map(|_| ()).map_err(|error| self.fail(error))?;
            }
            self.is_shared = true;
            self.report.position = Some(self.snapshot().position());
            self.budget.set_database_bytes(self.length());
        }
        if level < sys::SQLITE_LOCK_RESERVED || self.writes.is_some() {
            return Ok(());
        }
        if self.access == Access::ReadOnly {
            return Err(sys::SQLITE_READONLY);
        }
        match self.take_write_lock().map_err(|error| self.fail(error))? {
            sys::SQLITE_OK => Ok(()),
            refusal => Err(refusal),
        }
    }

    fn unlock(&mut self, level: c_int) -> Outcome {
        if self.writes.take().is_some() {
            self.write_lock = None;
        }
        self.is_shared &= level != sys::SQLITE_LOCK_NONE;
        Ok(())
    }

    fn wants_paths(&mut self) -> bool {
        let wants = self.storage.wants_paths();
        self.writes.as_mut().filter(|_| wants).map(|writes| writes.paths.get_or_insert_default()).is_some()
    }

    fn touch(&mut self, root: u32, path: &[u32]) {
        self.writes.iter_mut().for_each(|writes| writes.touch(root, path));
    }

    fn expect_overwrite(&mut self) -> Outcome {
        // It copies pages, by no path.
        self.writes.iter_mut().for_each(|writes| writes.paths = None);
        // It has read every page that is in use, but the store may have lost a free one unnoticed.
        let first_page = self.page(1).map_err(|error| self.fail(error))?;
        let has_free_pages = first_page.is_some_and(|page| header::has_free_pages(&page));
        if let Some(writes) = &mut self.writes
            && self.write_lock.as_ref().is_some_and(|lock| has_free_pages || lock.prefers_whole_commit())
        {
            // SQLite reads each page before it overwrites that, even a free one. It now gets zeros, which a rollback would
            // leave in its cache.
            (writes.kept_count, self.cached_at) = (0, None);
        }
        Ok(())
    }

    fn commit(&mut self) -> Outcome {
        let Some(writes) = self.writes.take() else { return Ok(()) };
        let published = self.publish(writes);
        self.write_lock = None;
        published.map_err(|error| self.fail(error))
    }
}

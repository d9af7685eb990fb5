//! Refuses the commit that would make a schema too large for exports, checks and imports.

use tidewell_budget::fiber;
use tidewell_hrana::{Error, code};
use tidewell_sqlite_file::{SCHEMA_BYTES_MAX, SCHEMA_ROW_BYTES, TreePage};

use super::{DatabaseFile, spill_error};
use crate::storage::WriteBuffer;

/// No row of a schema takes less of its page.
const STORED_ROW_BYTES_MIN: u64 = 16;

impl DatabaseFile {
    /// A schema that is too large already may still shrink.
    pub(super) fn check_schema_size(&mut self, writes: &WriteBuffer) -> Result<(), Error> {
        let file_bytes = u64::from(writes.page_count) * self.page_size.bytes() as u64;
        if file_bytes + file_bytes / STORED_ROW_BYTES_MIN * SCHEMA_ROW_BYTES <= SCHEMA_BYTES_MAX {
            return Ok(());
        }
        let bytes = self.schema_bytes(Some(writes))?;
        if bytes > SCHEMA_BYTES_MAX && bytes > self.schema_bytes(None)? {
            let message = format!("the database's schema would be over {} MiB", SCHEMA_BYTES_MAX >> 20);
            return Err(Error::new(code::SQLITE_FULL, message));
        }
        Ok(())
    }

    /// Damage is left for SQLite to report.
    fn schema_bytes(&mut self, writes: Option<&WriteBuffer>) -> Result<u64, Error> {
        let (mut unread, mut bytes) = (vec![1], 0);
        for _ in 0..writes.map_or(self.snapshot().page_count(), |writes| writes.page_count) {
            let Some(page) = unread.pop() else { break };
            fiber::share_thread_at_times()?;
            let written = writes.map_or(Ok(None), |writes| writes.get(page)).map_err(spill_error)?;
            let Some(image) = written.map_or_else(|| self.page(page), |image| Ok(Some(image)))? else {
                continue;
            };
            let Ok(tree) = TreePage::parse(page, &image) else { continue };
            unread.extend(
                tree.cells
                    .iter()
                    .filter_map(|cell| cell.child)
                    .chain(tree.last_child)
                    .filter(|page| *page > 1),
            );
            let rows = tree.cells.iter().filter_map(|cell| cell.payload.as_ref());
            bytes += rows.map(|row| row.total_bytes + SCHEMA_ROW_BYTES).sum::<u64>();
        }
        Ok(bytes)
    }
}

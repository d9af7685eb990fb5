//! Takes the write lock early for a transaction that reads and then writes within one request.
//!
//! Its client has seen none of its answers, so a conflict over them would be of no use to anyone. The lock is held from
//! its first read, and given up if the write doesn't come after all.

use tidewell_hrana::Error;

use super::Access;
use super::replay::is_circumstantial;
use super::request::Request;
use crate::connection::Connection;
use crate::ffi::fiber;
use crate::prefetch::Place;
use crate::sql::{Kind, tokens};

impl Request<'_> {
    /// Due before each statement.
    pub(super) fn lock_for_later_write(&mut self, kind: Kind) -> Result<(), Error> {
        let Some(transcript) = self.stream.transcript.as_ref().filter(|_| !self.stream.is_single) else {
            return Ok(());
        };
        let is_lock_free =
            self.access == Access::ReadOnly || transcript.is_concurrent && !self.stream.may_commit(self.work);
        let reads = !kind.may_begin() && !matches!(kind, Kind::Commit | Kind::Rollback);
        let is_first_read = reads && !self.stream.held().file().is_bound();
        if is_lock_free || !is_first_read && !self.stream.holds_write_lock() {
            return Ok(());
        }
        let will_write = self.last_write()? > Some(self.stream.lookout.progress());
        if will_write && !self.stream.holds_write_lock() {
            let lock = self.stream.wait_for_lock()?;
            self.stream.held().file().lend_write_lock(lock);
        }
        self.stream.held().file().keeps_write_lock = will_write;
        Ok(())
    }

    /// The request's last statement that may need the lock.
    fn last_write(&mut self) -> Result<Option<Place>, Error> {
        if let Some(known) = self.last_write {
            return Ok(known);
        }
        let stored = self.stream.state.stored_sql.clone();
        let makes_temp = self.work.last(&stored, creates_temp).is_some();
        let (work, connection) = (self.work, self.stream.held());
        let found = if makes_temp || connection.hooks().policy.touched_temp.get() {
            connection.begin_statement()?;
            let mut failure = None;
            let found = work.last(&stored, |sql| {
                failure.is_some()
                    || writes_to_main(connection, sql).map_err(|it| failure = Some(it)).unwrap_or(true)
            });
            connection.end_statement();
            failure.map_or(Ok(found), Err)?
        } else {
            work.last(&stored, |sql| Kind::of(sql).may_write())
        };
        Ok(*self.last_write.insert(found))
    }
}

fn creates_temp(sql: &str) -> bool {
    let mut tokens = tokens(sql);
    tokens.accept("CREATE") && (tokens.accept("TEMP") || tokens.accept("TEMPORARY"))
}

/// Temporary objects need no lock. What can't be prepared yet is taken for a write to one, since the statement that
/// makes any other table is a write itself.
fn writes_to_main(connection: &Connection, sql: &str) -> Result<bool, Error> {
    let kind = Kind::of(sql);
    if !matches!(kind, Kind::Insert | Kind::UpdateOrDelete | Kind::Other) {
        return Ok(kind.may_write());
    }
    fiber::share_thread()?;
    match connection.writes_of(sql) {
        Ok(writes) if writes.is_empty() => Ok(!creates_temp(sql) && !tokens(sql).accept("DROP")),
        Ok(writes) => Ok(writes.iter().any(|write| write.table.0 == "main")),
        Err(error) if is_circumstantial(&error) => Err(error),
        Err(_) => Ok(false),
    }
}

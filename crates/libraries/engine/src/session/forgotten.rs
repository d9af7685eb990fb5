//! Keeps a setting from ending unused with its stream, which many clients close after each statement.
//!
//! Such a PRAGMA is refused if later statements would silently do something else without it. But `drizzle-kit push`
//! turns foreign keys off in just that way. So that one succeeds, and what is refused is each later statement under the
//! same token that would run a foreign key's action. See journal/requests-for-protection.md.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_hrana::{Condition, Dialect, Error, Step, StreamRequest, code};

use super::request::Request;
use super::{Access, schema};
use crate::connection::Connection;
use crate::ffi::{fiber, sys};
use crate::prefetch::Work;
use crate::sql::pragmas::{self, Assignment};
use crate::sql::{self, Kind};

/// All are off by default.
const REFUSED: [&str; 4] = ["case_sensitive_like", "legacy_alter_table", "query_only", "recursive_triggers"];

/// How `drizzle-kit push` goes on from its `foreign_keys = OFF`.
const DRIZZLES_REBUILD: &str = "CREATE TABLE `__new_";

/// Whether a script would leave a setting unused that does harm if its stream closes at once.
pub fn ends_in_forgettable(script: &str) -> bool {
    sql::statements(script).fold(false, |is_left, sql| is_forgettable(sql) || is_left && !uses_settings(sql))
}

fn uses_settings(sql: &str) -> bool {
    Assignment::parse(sql).is_none() && !matches!(Kind::of(sql), Kind::Commit | Kind::Rollback)
}

fn is_forgettable(text: &str) -> bool {
    Assignment::parse(text).is_some_and(|it| match &*it.name {
        "foreign_keys" => !it.is_on(),
        name => REFUSED.contains(&name) && it.is_on(),
    })
}

impl Request<'_> {
    /// Due before each statement.
    pub(super) fn check_setting(&mut self, text: &str) -> Result<(), Error> {
        // The rest of that rebuild runs no action. If it fails, the `foreign_keys = ON` at its end is never sent.
        if text.starts_with(DRIZZLES_REBUILD) && self.access != Access::ReadOnly {
            return fiber::block_on(self.stream.database.storage().note_keys_off(false))?;
        }
        let Some(assignment) = Assignment::parse(text) else { return Ok(()) };
        let name = &assignment.name;
        let is_lost = is_forgettable(text) && self.is_left_unused(name)?;
        if name == "foreign_keys" && self.access != Access::ReadOnly && !self.stream.has_live_transaction() {
            if is_lost || assignment.is_on() {
                fiber::block_on(self.stream.database.storage().note_keys_off(is_lost))??;
            }
        } else if is_lost && name != "foreign_keys" {
            let other_way = if name == "query_only" { ", or use a read-only token" } else { "" };
            let message = format!(
                "PRAGMA {name} would have no effect, since its client closes the stream right after it. Send it in \
                 one script or batch with the statements that need it{other_way}"
            );
            return Err(Error::new(code::SQL_INPUT_ERROR, message));
        }
        Ok(())
    }

    /// On a WebSocket, `@libsql/client` closes the stream of a `batch` only after the answer, but it always does.
    fn closes_its_stream(&self) -> bool {
        let rolls_back_a_failure = |step: &Step| {
            matches!(step.condition, Some(Condition::Not { .. }))
                && step.stmt.sql.as_deref() == Some("ROLLBACK")
        };
        match self.work {
            Work::Pipeline([.., StreamRequest::Close]) => true,
            Work::Pipeline([StreamRequest::Batch { batch }]) => {
                self.stream.manner.dialect == Dialect::Blind && batch.steps.iter().any(rolls_back_a_failure)
            }
            _ => false,
        }
    }

    /// Whether the request sets it once, runs nothing that it could bear on, and closes. A script that sets it twice is
    /// putting it back.
    fn is_left_unused(&mut self, setting: &str) -> Result<bool, Error> {
        if !self.closes_its_stream() {
            return Ok(false);
        }
        if self.unused_settings.is_none() {
            let (mut times, mut unused) = (BTreeMap::new(), BTreeSet::new());
            for text in self.work.texts(&self.stream.state.stored_sql) {
                fiber::share_thread()?;
                for sql in sql::statements(text.sql()) {
                    match Assignment::parse(sql) {
                        Some(Assignment { name, .. }) if pragmas::default(&name).is_some() => {
                            *times.entry(name.clone()).or_insert(0) += 1;
                            unused.insert(name);
                        }
                        _ if uses_settings(sql) => unused.clear(),
                        _ => {}
                    }
                }
            }
            unused.retain(|name| times[name] == 1);
            self.unused_settings = Some(unused);
        }
        Ok(self.unused_settings.as_ref().is_some_and(|unused| unused.contains(setting)))
    }
}

/// Due before each try at a statement that changes rows, if its client believes foreign keys to be off.
pub(super) fn refuse_actions(connection: &Connection, sql: &str) -> Result<(), Error> {
    if !schema::checks_keys(connection)? {
        return Ok(());
    }
    let with_actions = connection.writes_of(sql)?.len();
    connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_FKEY, false);
    let without = connection.writes_of(sql);
    connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_FKEY, true);
    if without?.len() == with_actions {
        return Ok(());
    }
    let message = "this statement could run a foreign key's action, such as a cascade. Its token has sent PRAGMA \
        foreign_keys = OFF, which had no effect, since its client closed the stream right after it. Send the PRAGMA \
        and the statement in one script, or send PRAGMA foreign_keys = ON to have the action run";
    Err(Error::new(code::SQL_INPUT_ERROR, message))
}

//! How a connection takes on a stream's state, and gives it back.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use tidewell_hrana::Error;
use tidewell_sql_text::{SessionState, pragmas};
use tidewell_sqlite::sys;

use super::Connection;

#[derive(Default)]
pub(super) struct Settings {
    /// Those that differ from their defaults.
    values: BTreeMap<String, i64>,
    /// Those that a stream has set. SQLite can apply a PRAGMA in part, so what one reads as is no proof of its state.
    doubted: BTreeSet<String>,
}

impl Connection {
    /// Makes the connection look as if it had always been this stream's. Due between transactions.
    pub fn adopt(&mut self, state: &SessionState) -> Result<(), Error> {
        self.handle().set_counters(state.counters);
        self.file().own_commits = state.own_commits;
        let mut names = mem::take(&mut self.settings.doubted);
        if self.settings.values != state.pragmas {
            names.extend(mem::replace(&mut self.settings.values, state.pragmas.clone()).into_keys());
            names.extend(state.pragmas.keys().cloned());
        }
        for name in &names {
            let Some(default) = pragmas::default(name) else { continue };
            self.forget_programs();
            self.command(&pragmas::assignment(name, state.pragmas.get(name).copied().unwrap_or(default)))?;
        }
        Ok(())
    }

    /// Turns foreign keys on or off for the stream, even inside a transaction.
    pub fn set_keys(&self, are_on: bool) {
        self.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_FKEY, are_on);
        self.hooks().policy.touch("foreign_keys");
    }

    /// Notes in `state` what a request did to the connection.
    pub fn record(&mut self, state: &mut SessionState) -> Result<(), Error> {
        state.counters = self.handle().counters();
        state.own_commits = self.file().own_commits;
        let mut touched = self.hooks().policy.touched_settings.take();
        // This one goes off by itself at the end of a transaction.
        touched.extend(Some("defer_foreign_keys").filter(|name| self.settings.values.contains_key(*name)));
        for name in touched {
            self.settings.doubted.insert(name.to_owned());
            let value = self.run_own(&pragmas::query(name), &[])?.first().and_then(|row| row[0].as_integer());
            match value.filter(|value| Some(*value) != pragmas::default(name)) {
                Some(value) => self.settings.values.insert(name.to_owned(), value),
                None => self.settings.values.remove(name),
            };
            state.pragmas.clone_from(&self.settings.values);
        }
        self.record_temp_objects(state);
        self.count_memory();
        Ok(())
    }

    /// Notes whether there are temporary objects that a rollback would leave, which shows only between transactions.
    pub fn record_temp_objects(&self, state: &mut SessionState) {
        if self.hooks().policy.touched_temp.get() && self.handle().is_autocommit() {
            // The question itself is no transaction of the user's, and must not show in the report.
            let report = self.file().report;
            // Counters and statistics outlive the tables that they were for, empty.
            let objects =
                self.run_own("SELECT 1 FROM temp.sqlite_schema WHERE name NOT GLOB 'sqlite_*' LIMIT 1", &[]);
            self.end_statement();
            self.file().report = report;
            state.has_temp_objects = !objects.is_ok_and(|objects| objects.is_empty());
        }
    }
}

//! Refuses the changes that clients are known to send wrongly, as far as a push shows that.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::IgnoredAny;
use tidewell_engine::Connection;
use tidewell_hrana::push::{LOST_INFINITY, Push};
use tidewell_hrana::{Error, StmtResult, Value};
use tidewell_schema_changes::schema;
use tidewell_sql_text::{TableChange, quoted};

use super::change::{self, Change};
use super::notes;
use crate::refusal::refusal;

/// What the push has done to each table.
pub struct Garbled {
    tables: BTreeMap<String, Table>,
    /// Release 0.3.0 has changed rows' keys for this copy by a cascade, and the copy hasn't pulled since.
    has_stale_keys: bool,
}

#[derive(Default)]
struct Table {
    /// The push has tried to create it, though it was there.
    has_namesake: bool,
    has_infinity: bool,
    /// The columns that its updates and deletions have named.
    named: BTreeSet<String>,
}

impl Garbled {
    pub fn load(connection: &Connection, push: Push<'_>) -> Result<Self, Error> {
        let moves = notes::read::<(i64, IgnoredAny)>(connection, &format!("{}/moved/", push.client))?;
        Ok(Self {
            tables: BTreeMap::new(),
            has_stale_keys: moves.is_some_and(|it| it.0 == push.mark.generation),
        })
    }

    /// Due before any statement that isn't a row's change.
    pub fn before(&mut self, connection: &Connection, sql: &str) -> Result<(), Error> {
        if let Some(table) = change::created_table(sql) {
            self.tables.entry(table.clone()).or_default().has_namesake |=
                schema::has_table(connection, "main", &table)?;
        } else if let Some(TableChange::Drop(table)) = TableChange::parse(sql)
            && self.tables.remove(&table.name.to_ascii_lowercase()).is_some_and(|it| it.has_namesake)
        {
            return Err(refusal(format_args!(
                "it drops a table {} that isn't the server's, and may be a temporary one. Save what only this copy has, \
                 and delete its files",
                table.name
            )));
        } else if let Some((table, column)) = change::dropped_column(sql)
            && let Some(Table { named, .. }) = self.tables.get(&table)
            && schema::columns(connection, "main", &table)?
                .iter()
                .skip_while(|it| **it != column)
                .any(|it| named.contains(it))
        {
            // A client keeps a change by its columns' places, and names them by the schema that it has when it pushes.
            return Err(refusal(format_args!(
                "it changes {table} and then drops its column {column}, and its client names the wrong columns then. \
                 Save what only this copy has, and delete its files"
            )));
        }
        Ok(())
    }

    /// `@tursodatabase/sync` 0.7 looks for a row whose key has changed under its new key.
    pub fn after(&mut self, change: &Change<'_>, result: &StmtResult) -> Result<(), Error> {
        let Change { table, set, key, filter, .. } = change;
        if self.has_stale_keys && !key.is_empty() && result.affected_row_count == 0 {
            return Err(refusal(format_args!(
                "it names a row of {table} by a key that an earlier push may have changed. Save what only this copy has, \
                 and delete its files"
            )));
        }
        // Later releases compare keys with IS, and send the old one.
        if filter.ends_with("= ?")
            && result.affected_row_count == 0
            && key.iter().any(|part| set.contains(part))
        {
            return Err(refusal(format_args!(
                "it sets the key of a row in {table}, and its client doesn't send the old one. Give the server a row with \
                 the new key, and push again"
            )));
        }
        self.tables
            .entry(table.clone())
            .or_default()
            .named
            .extend(set.iter().chain(key).map(|(name, _)| name.clone()));
        Ok(())
    }

    pub fn note_values(&mut self, connection: &Connection, sql: &str, values: &[Value]) -> Result<(), Error> {
        if values.contains(&LOST_INFINITY.into()) {
            for write in connection.writes_of(sql)? {
                self.tables.entry(write.table.1).or_default().has_infinity = true;
            }
        }
        Ok(())
    }

    pub fn rename(&mut self, old: &str, new: &str) {
        super::apply::rename(&mut self.tables, old, new);
    }

    pub fn finish(self, connection: &Connection) -> Result<(), Error> {
        for (table, _) in self.tables.iter().filter(|(_, table)| table.has_infinity) {
            for column in schema::columns(connection, "main", table)? {
                let find =
                    format!("SELECT 1 FROM main.{} WHERE {} = ? LIMIT 1", quoted(table), quoted(&column));
                if !connection.run_own(&find, &[LOST_INFINITY.into()])?.is_empty() {
                    return Err(refusal(format_args!(
                        "it leaves an infinity in {table}.{column}, and its client doesn't send the sign. Overwrite or \
                         delete that value, and push again"
                    )));
                }
            }
        }
        Ok(())
    }
}

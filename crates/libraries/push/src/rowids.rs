//! Keeps a change by rowid from reaching the wrong row of a table without a primary key.
//!
//! A client inserts there without the rowid, but updates and deletes by it. If another has inserted meanwhile, the server's
//! rowids run ahead of the copy's until it next pulls. They are known to be *level* only if the server's table was empty, or
//! once the copy names the rowid that its latest insert got here.
//!
//! Nor are they where a trigger or a cascade removes or keeps rows, since the two sides then number the next row differently.
//!
//! A doubt outlasts its push as a row beside the client's mark: `CLIENT/rowids/TABLE`, the generation, and that rowid.

use std::collections::BTreeMap;

use tidewell_engine::Connection;
use tidewell_hrana::push::{MARKS_TABLE, Mark, Push, WRITE_MARK};
use tidewell_hrana::{Error, StmtResult};
use tidewell_schema_changes::schema::text;

use super::change::Change;
use super::notes::{self, WITH_PREFIX};
use crate::refusal::{START_AFRESH, refusal};
use crate::table::Table;
use crate::triggers::Triggers;

pub struct Rowids {
    prefix: String,
    generation: i64,
    has_stored_doubts: bool,
    /// The tables without a key into which the client has inserted since it last pulled.
    inserted: BTreeMap<String, Inserted>,
}

#[derive(Default)]
struct Inserted {
    latest: i64,
    is_level: bool,
    /// A change of this push is right only if they are level.
    is_relied_on: bool,
}

/// Refuses a change by rowid in a table where the server removes or keeps rows by itself.
pub fn require_same_rows(change: &Change<'_>, table: &Table, triggers: &Triggers) -> Result<(), Error> {
    let name = &change.table;
    let may_differ = table.has_cascade || triggers.delete_from(name) || triggers.on(name).may_skip;
    if may_differ && table.key.is_empty() && change.rowid().is_some() {
        return Err(refusal(format_args!(
            "it changes a row of {name} by its rowid, which may be another row's on the server, where a cascade or a \
             trigger removes or keeps rows. That table needs a primary key. {START_AFRESH}"
        )));
    }
    Ok(())
}

impl Rowids {
    /// The doubts of an earlier generation still count for a push that `repeats` its inserts.
    pub fn load(connection: &Connection, push: Push<'_>, repeats: bool) -> Result<Self, Error> {
        let (prefix, generation) = (format!("{}/rowids/", push.client), push.mark.generation);
        let find = format!("SELECT client_id, pull_gen, change_id FROM {MARKS_TABLE} WHERE {WITH_PREFIX}");
        let stored = connection.run_own(&find, &[prefix.as_str().into()])?;
        let doubts = stored.iter().filter_map(|row| {
            let mark = Mark::of(&row[1..]).filter(|mark| repeats || mark.generation == generation)?;
            let inserted = Inserted { latest: mark.change, ..Inserted::default() };
            Some((text(&row[0]).strip_prefix(&prefix)?.to_owned(), inserted))
        });
        let (inserted, has_stored_doubts) = (doubts.collect(), !stored.is_empty());
        Ok(Self { prefix, generation, has_stored_doubts, inserted })
    }

    pub fn after(&mut self, change: &Change<'_>, Table { key, .. }: &Table, result: &StmtResult) {
        let table = &change.table;
        if !key.is_empty() {
            return;
        }
        if let Some(rowid) = result.last_insert_rowid.filter(|_| result.affected_row_count > 0) {
            let inserted = self.inserted.entry(table.clone()).or_default();
            inserted.is_level = rowid == 1 || inserted.is_level && rowid.saturating_sub(1) <= inserted.latest;
            inserted.latest = rowid;
        } else if let Some((rowid, inserted)) = change.rowid().zip(self.inserted.get_mut(table)) {
            inserted.is_level |= rowid == inserted.latest;
            inserted.is_relied_on = !inserted.is_level;
        }
    }

    pub fn rename(&mut self, old: &str, new: &str) {
        super::apply::rename(&mut self.inserted, old, new);
    }

    /// Refuses the push, or stores the doubts that it leaves.
    pub fn finish(self, connection: &Connection) -> Result<(), Error> {
        if self.has_stored_doubts {
            notes::clear(connection, &self.prefix)?;
        }
        for (table, inserted) in self.inserted.iter().filter(|(_, inserted)| !inserted.is_level) {
            if inserted.is_relied_on {
                return Err(refusal(format_args!(
                    "it inserts into {table} and then changes a row by its rowid, which may be another row's on the \
                     server. That table needs a primary key. {START_AFRESH}"
                )));
            }
            let doubt =
                [format!("{}{table}", self.prefix).into(), self.generation.into(), inserted.latest.into()];
            connection.run_own(WRITE_MARK, &doubt)?;
        }
        Ok(())
    }
}

//! The rows that lack their parents, so that a change can be told from what was broken before it.
//!
//! Imported files often have orphans, which must not stop a migration. Their number won't do, since a change could then
//! mend one row and break another.

use std::collections::BTreeMap;

use sha2::{Digest, Sha256};
use tidewell_hrana::Error;

use super::Reference;
use crate::budget::Reservation;
use crate::connection::Connection;
use crate::ffi::SqliteError;
use crate::session::schema::{self, inspect, text};
use crate::sql::quoted;

/// With its share of the map's nodes.
const ENTRY_BYTES: usize = 48;

pub(crate) struct Orphans {
    /// How many there are with each digest.
    counts: BTreeMap<[u8; 16], u64>,
    reservation: Reservation,
}

impl Orphans {
    pub fn none(connection: &Connection) -> Self {
        Self { counts: BTreeMap::new(), reservation: Reservation::new(connection.file().budget.clone()) }
    }

    /// Knows each by its row, for a change that leaves rows where they are, but may convert their keys.
    pub fn by_row(connection: &Connection, reference: &Reference) -> Result<Self, Error> {
        let Reference { schema, child, from, parent, .. } = reference;
        let is_without_rowid = inspect(connection, schema, "table_list", child)?
            .iter()
            .any(|table| table[4].as_integer() == Some(1));
        let columns = schema::columns(connection, schema, child)?;
        let rowid =
            ["rowid", "_rowid_", "oid"].map(String::from).into_iter().find(|it| !columns.contains(it));
        let identity = match is_without_rowid {
            true => schema::primary_key(connection, schema, child)?,
            false => rowid.map_or_else(|| from.clone(), |rowid| vec![rowid]),
        };
        let mut orphans = Self::none(connection);
        orphans.add(connection, &reference.rows(connection, parent, false)?, &identity, "")?;
        Ok(orphans)
    }

    /// Adds those that `parent` leaves. It knows each by the key that it lacks, since its table may be rebuilt too.
    pub fn add_by_key(
        &mut self,
        connection: &Connection,
        reference: &Reference,
        parent: &str,
    ) -> Result<(), Error> {
        // A primary key is the same key under any name.
        let primary_key = schema::primary_key(connection, reference.schema, parent)?;
        let key = reference.key_in(connection, parent)?.filter(|key| *key != primary_key);
        self.add(
            connection,
            &reference.rows(connection, parent, false)?,
            &reference.from,
            &format!("{key:?}"),
        )
    }

    fn add(
        &mut self,
        connection: &Connection,
        rows: &str,
        columns: &[String],
        kind: &str,
    ) -> Result<(), Error> {
        let exact = |name: &String| format!("typeof(c.{0}) || ' ' || hex(c.{0})", quoted(name));
        let query = format!("SELECT {} {rows}", columns.iter().map(exact).collect::<Vec<_>>().join(", "));
        connection.for_each_row(&query, &[], |row| {
            let digest =
                row.iter().fold(Sha256::new_with_prefix(kind), |digest, it| digest.chain_update(text(it)));
            *self.counts.entry(*digest.finalize().first_chunk().expect("a digest is longer")).or_default() +=
                1;
            let has_room = self.reservation.resize(self.counts.len() * ENTRY_BYTES);
            has_room.then_some(()).ok_or_else(SqliteError::out_of_memory)
        })
    }

    pub fn are_among(&self, others: &Self) -> bool {
        self.counts.iter().all(|(digest, count)| others.counts.get(digest) >= Some(count))
    }
}

//! The rows that lack their parents, so that a change can be told from what was broken before it.
//!
//! Imported files often have orphans, which must not stop a migration. Their number won't do, since a change could then
//! mend one row and break another.

use std::collections::{BTreeMap, BTreeSet};

use sha2::{Digest, Sha256};
use tidewell_budget::Reservation;
use tidewell_engine::Connection;
use tidewell_hrana::Error;
use tidewell_sql_text::quoted;
use tidewell_sqlite::SqliteError;

use super::Reference;
use crate::schema::{self, inspect, text};

/// With its share of the map's nodes.
const ENTRY_BYTES: usize = 48;

pub struct Orphans {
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
        Self::of(connection, &reference.rows(connection, parent, false)?, &identity)
    }

    /// Those that `parent` leaves, each known by the values that it lacks.
    fn by_value(connection: &Connection, reference: &Reference, parent: &str) -> Result<Self, Error> {
        Self::of(connection, &reference.rows(connection, parent, false)?, &reference.from)
    }

    fn of(connection: &Connection, rows: &str, columns: &[String]) -> Result<Self, Error> {
        let exact = |name: &String| format!("typeof(c.{0}) || ' ' || hex(c.{0})", quoted(name));
        let query = format!("SELECT {} {rows}", columns.iter().map(exact).collect::<Vec<_>>().join(", "));
        let mut orphans = Self::none(connection);
        connection.for_each_row(&query, &[], |row| {
            let digest = row.iter().fold(Sha256::new(), |digest, it| digest.chain_update(text(it)));
            orphans.add(*digest.finalize().first_chunk().expect("a digest is longer"), 1)
        })?;
        Ok(orphans)
    }

    fn add(&mut self, digest: [u8; 16], count: u64) -> Result<(), SqliteError> {
        *self.counts.entry(digest).or_default() += count;
        let has_room = self.reservation.resize(self.counts.len() * ENTRY_BYTES);
        has_room.then_some(()).ok_or_else(SqliteError::out_of_memory)
    }

    fn absorb(&mut self, others: Self) -> Result<(), SqliteError> {
        others.counts.into_iter().try_for_each(|(digest, count)| self.add(digest, count))
    }

    fn count(&self, digest: &[u8; 16]) -> u64 {
        self.counts.get(digest).copied().unwrap_or_default()
    }

    pub fn are_among(&self, others: &Self) -> bool {
        self.counts.iter().all(|(digest, count)| others.count(digest) >= *count)
    }
}

/// The columns of a parent that a foreign key refers to.
struct Key {
    columns: Vec<String>,
    is_primary: bool,
    /// The columns of each child that refers to it.
    from: BTreeSet<Vec<String>>,
}

impl Key {
    fn of(connection: &Connection, reference: &Reference, parent: &str) -> Result<Self, Error> {
        let columns = reference.key_in(connection, parent)?.unwrap_or_else(|| reference.to.clone());
        let is_primary = columns == schema::primary_key(connection, reference.schema, parent)?;
        Ok(Self { columns, is_primary, from: [reference.from.clone()].into() })
    }
}

/// A parent's orphans before a rebuild. They are known by the key that they lack, since their tables may be rebuilt too.
#[derive(Default)]
pub struct OldOrphans(Vec<(Key, Orphans)>);

impl OldOrphans {
    pub fn of(connection: &Connection, references: &[Reference], parent: &str) -> Result<Self, Error> {
        let mut keys: Vec<(Key, Orphans)> = Vec::new();
        for reference in references {
            let key = Key::of(connection, reference, parent)?;
            let orphans = Orphans::by_value(connection, reference, parent)?;
            match keys.iter_mut().find(|(known, _)| known.columns == key.columns) {
                Some((known, old)) => {
                    known.from.extend(key.from);
                    old.absorb(orphans)?;
                }
                None => keys.push((key, orphans)),
            }
        }
        Ok(Self(keys))
    }

    /// A child in which `parent` leaves an orphan that isn't one of these.
    pub fn child_with_another<'a>(
        &self,
        connection: &Connection,
        references: &'a [Reference],
        parent: &str,
    ) -> Result<Option<&'a str>, Error> {
        // Each old orphan excuses one row.
        let mut excused: Vec<_> = self.0.iter().map(|_| Orphans::none(connection)).collect();
        for reference in references {
            let orphans = Orphans::by_value(connection, reference, parent)?;
            if orphans.counts.is_empty() {
                continue;
            }
            let has_room = |&at: &usize| {
                let (old, taken) = (&self.0[at].1, &excused[at]);
                orphans.counts.iter().all(|(digest, count)| old.count(digest) >= taken.count(digest) + count)
            };
            match self.former_keys(connection, reference, parent)?.into_iter().find(has_room) {
                Some(at) => excused[at].absorb(orphans)?,
                None => return Ok(Some(&reference.child)),
            }
        }
        Ok(None)
    }

    /// Which of these the key that `reference` refers to may have been: the one with its columns, or the primary key if
    /// it is that now. Otherwise it has been renamed, and was one whose names are gone. Among several, only the
    /// child's own columns can tell.
    fn former_keys(
        &self,
        connection: &Connection,
        reference: &Reference,
        parent: &str,
    ) -> Result<Vec<usize>, Error> {
        let such =
            |test: &dyn Fn(&Key) -> bool| (0..self.0.len()).filter(|&at| test(&self.0[at].0)).collect();
        let key = Key::of(connection, reference, parent)?;
        let mut former: Vec<_> = such(&|old| old.columns == key.columns || old.is_primary && key.is_primary);
        if former.is_empty() {
            let columns = schema::columns(connection, reference.schema, parent)?;
            former =
                such(&|old| old.columns.is_empty() || !old.columns.iter().all(|name| columns.contains(name)));
        }
        if former.len() > 1 {
            former.retain(|&at| self.0[at].0.from.contains(&reference.from));
        }
        Ok(former)
    }
}

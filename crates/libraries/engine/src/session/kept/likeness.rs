//! What a dropped table's rows held, so that they are known when they come back from a dump or an earlier copy.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use tidewell_hrana::{Error, Value};

use crate::budget::Reservation;
use crate::connection::Connection;
use crate::ffi::SqliteError;
use crate::session::references::Reference;
use crate::session::schema;

/// With its share of the map.
const ROW_BYTES: usize = 112;

/// The rows that had children.
pub(super) struct Likeness {
    columns: Vec<String>,
    /// By the key that a child holds. Two foreign keys may have the same value for different rows.
    rows: HashMap<u64, Vec<Row>>,
    reservation: Reservation,
}

/// A digest of each value, but for NULLs and the key.
type Row = Box<[Option<u32>]>;

impl Likeness {
    pub fn of(connection: &Connection, references: &[Reference], table: &str) -> Result<Self, Error> {
        let reservation = Reservation::new(connection.file().budget.clone());
        let mut likeness = Self { columns: Vec::new(), rows: HashMap::new(), reservation };
        let mut bytes = 0;
        for reference in references {
            likeness.columns = for_each_parent(connection, reference, table, |_, key, row| {
                let known = likeness.rows.entry(key).or_default();
                if !known.contains(&row) {
                    bytes += ROW_BYTES + size_of_val(&*row);
                    known.reserve_exact(1);
                    known.push(row);
                }
                likeness.reservation.resize(bytes).then_some(()).ok_or_else(SqliteError::out_of_memory)
            })?;
        }
        Ok(likeness)
    }

    /// Whether `table` gives a row of the child another parent than it had.
    pub fn has_stranger(
        &self,
        connection: &Connection,
        reference: &Reference,
        table: &str,
    ) -> Result<bool, Error> {
        let mut has_stranger = false;
        for_each_parent(connection, reference, table, |columns, key, new| {
            let is_known = |known: &Vec<Row>| known.iter().any(|old| self.is_same(old, columns, &new));
            has_stranger |= !self.rows.get(&key).is_none_or(is_known);
            Ok(())
        })?;
        Ok(has_stranger)
    }

    /// A value stays under its column's name. If that name is gone, it has moved to a new one, or there is none.
    /// But a row that has lost every value is another.
    fn is_same(&self, old: &Row, columns: &[String], new: &Row) -> bool {
        let added =
            || columns.iter().zip(new).filter(|(name, it)| it.is_some() && !self.columns.contains(name));
        if old.iter().any(Option::is_some) && new.iter().all(Option::is_none) {
            return false;
        }
        self.columns.iter().zip(old).filter(|(_, value)| value.is_some()).all(|(name, value)| {
            match columns.iter().position(|it| it == name) {
                Some(at) => new[at] == *value,
                None => added().next().is_none() || added().any(|(_, it)| it == value),
            }
        })
    }
}

/// Visits each row of `table` that has children, with the names of its columns, which it also returns.
fn for_each_parent(
    connection: &Connection,
    reference: &Reference,
    table: &str,
    mut visit: impl FnMut(&[String], u64, Row) -> Result<(), SqliteError>,
) -> Result<Vec<String>, Error> {
    let columns = schema::columns(connection, reference.schema, table)?;
    let Some(key) = reference.key_in(connection, table)? else { return Ok(columns) };
    connection.for_each_row(&reference.parents(connection, table)?, &[], |row| {
        let (held, values) = row.split_at(key.len());
        let own = |(name, value)| digest(value).filter(|_| !key.contains(name)).map(|it| it as u32);
        let held = hash(held.iter().map(digest).collect::<Vec<_>>());
        visit(&columns, held, columns.iter().zip(values).map(own).collect())
    })?;
    Ok(columns)
}

/// A rebuild may change a column's type, so `1`, `1.0` and `'1'` are alike.
fn digest(value: &Value) -> Option<u64> {
    let number = |real: f64| match real as i64 {
        whole if whole as f64 == real => hash(whole),
        _ => hash(real.to_bits()),
    };
    Some(match value {
        Value::Null => return None,
        Value::Integer(integer) => hash(*integer),
        Value::Float(real) => number(*real),
        Value::Text(text) if let Ok(integer) = text.parse::<i64>() => hash(integer),
        Value::Text(text) => text.parse().map_or_else(|_| hash(text.as_bytes()), number),
        Value::Blob(blob) => hash(&blob[..]),
    })
}

fn hash(value: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

//! What the schema asks of each tree's records: that keys are in order, and that an index holds what its table does.
//!
//! Looking up each row in each index would be a random read apiece. Instead both sides add up a hash of every entry,
//! and the sums must be equal. No SQL is run here, so the table's sum for a partial index or an indexed expression is
//! left to [`super::evaluate`].

use std::cmp::Ordering;
use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use rusqlite::{Connection, Row};
use tidewell_core::mix;

use super::Header;
use super::definition::{Field, entries_query};
use super::evaluate::{Doubts, Unmatched};
use super::record::{Collation, Value};
use super::schema::SchemaRow;
use super::vector::{VectorIndexes, is_libsqls_index};

/// The rules of one tree.
#[derive(Default)]
pub struct Rules {
    /// How each field of its keys sorts, and whether in reverse. Empty if it is keyed by rowid.
    order: Vec<(Collation, bool)>,
    /// How many of those fields no two keys may share, unless one is null.
    unique_fields: Option<usize>,
    /// An import drops it, so only its pages are checked.
    is_discarded: bool,
    /// Two keys could not be compared.
    is_order_unknown: AtomicBool,
    /// For a table, one for each full index, of the fields that its rows store. For an index, the first is the same if it
    /// is full, and the last is of whole entries.
    pub digests: Vec<Digest>,
    /// For a table: the name of each index, and the query that gives its entries.
    indexes: Vec<(String, String)>,
}

pub struct Digest {
    pub index: String,
    sources: Vec<Source>,
    sum: AtomicU64,
    /// A row predates an indexed column, and takes its value from a default that only SQL can work out.
    is_unknown: AtomicBool,
}

#[derive(Clone, Copy)]
enum Source {
    Rowid,
    Field { at: usize, has_default: bool },
}

impl Rules {
    pub fn is_by_rowid(&self) -> bool {
        self.order.is_empty()
    }

    pub fn reads_values(&self) -> bool {
        !self.order.is_empty() || !self.digests.is_empty()
    }

    /// Checks that one key may come just before another, and gives what is wrong if not.
    pub fn check_order(&self, before: &[Value], after: &[Value]) -> Result<(), &'static str> {
        if self.is_discarded {
            return Ok(());
        }
        for (at, &(collation, is_descending)) in self.order.iter().enumerate() {
            if self.unique_fields == Some(at) && !before[..at].iter().any(|it| matches!(it, Value::Null)) {
                break;
            }
            let (a, b) = before.get(at).zip(after.get(at)).ok_or("has a key with too few values")?;
            match a.compare(b, collation).map(|order| if is_descending { order.reverse() } else { order }) {
                None => {
                    self.is_order_unknown.store(true, Relaxed);
                    return Ok(());
                }
                Some(Ordering::Less) => return Ok(()),
                Some(Ordering::Greater) => return Err("has keys out of order"),
                Some(Ordering::Equal) => {}
            }
        }
        if self.order.is_empty() { Ok(()) } else { Err("repeats a key that must be unique") }
    }

    /// Adds a record to `sums`, which has one for each digest.
    pub fn add(&self, sums: &mut [u64], rowid: Option<i64>, values: &[Value]) {
        for (digest, sum) in self.digests.iter().zip(sums) {
            let hash = |source: &Source| match *source {
                Source::Rowid => Value::Integer(rowid.unwrap_or_default()).hash(),
                Source::Field { at, has_default } => {
                    if has_default && at >= values.len() {
                        digest.is_unknown.store(true, Relaxed);
                    }
                    values.get(at).unwrap_or(&Value::Null).hash()
                }
            };
            *sum = sum.wrapping_add(hash_entry(digest.sources.iter().map(hash)));
        }
    }

    pub fn add_sums(&self, sums: &[u64]) {
        for (digest, sum) in self.digests.iter().zip(sums) {
            digest.sum.fetch_add(*sum, Relaxed);
        }
    }
}

/// Of the hashes of an entry's fields.
pub fn hash_entry(fields: impl Iterator<Item = u64>) -> u64 {
    fields.fold(1, |all, one| mix(all ^ one))
}

/// What is left to resolve about a table once every tree has been walked, if anything.
pub fn doubts(all: &HashMap<String, Rules>, table: &str) -> Option<Doubts> {
    let of_table = &all[table];
    let mut takes_full_check = of_table.is_order_unknown.load(Relaxed);
    let mut indexes = Vec::new();
    for (name, query) in &of_table.indexes {
        takes_full_check |= all[name].is_order_unknown.load(Relaxed);
        let whole = all[name].digests.last().expect("an index has a digest");
        let covers = |digest: &Digest| {
            digest.index == *name
                && digest.sources.len() == whole.sources.len()
                && !digest.is_unknown.load(Relaxed)
        };
        if !of_table.digests.iter().any(covers) {
            indexes.push(Unmatched {
                name: name.clone(),
                query: query.clone(),
                sum: whole.sum.load(Relaxed),
            });
        }
    }
    (takes_full_check || !indexes.is_empty()).then(|| Doubts {
        table: table.into(),
        indexes,
        takes_full_check,
    })
}

impl Digest {
    fn new(index: &str, sources: Vec<Source>) -> Self {
        Self { index: index.into(), sources, sum: 0.into(), is_unknown: false.into() }
    }

    pub fn differs_from(&self, of_index: &Self) -> bool {
        !self.is_unknown.load(Relaxed) && self.sum.load(Relaxed) != of_index.sum.load(Relaxed)
    }
}

fn ask<T>(
    blank: &Connection,
    pragma: &str,
    name: &str,
    read: impl Fn(&Row) -> rusqlite::Result<T>,
) -> rusqlite::Result<Vec<T>> {
    let mut rows = Vec::new();
    blank.pragma(None, pragma, name, |row| read(row).map(|row| rows.push(row)))?;
    Ok(rows)
}

struct Column {
    name: String,
    is_stored: bool,
    is_primary: bool,
    has_default: bool,
}

struct KeyField {
    /// -1 for the rowid, and -2 for an expression.
    column: i64,
    order: (Collation, bool),
    is_declared: bool,
}

/// The rules of every tree, with its name. `blank` has the schema loaded.
pub fn rules(
    blank: &Connection,
    schema: &[SchemaRow],
    header: &Header,
) -> rusqlite::Result<Vec<(String, Rules)>> {
    let fields_of = |name: &str| {
        ask(blank, "index_xinfo", name, |row| {
            let collation = match &*row.get::<_, String>("coll")?.to_ascii_uppercase() {
                "BINARY" => Collation::Binary,
                // These two see UTF-16 only after its conversion.
                "NOCASE" if header.encoding < 2 => Collation::NoCase,
                "RTRIM" if header.encoding < 2 => Collation::RightTrim,
                _ => Collation::Unknown,
            };
            let order = (collation, header.has_descending && row.get("desc")?);
            Ok(KeyField { column: row.get("cid")?, order, is_declared: row.get("key")? })
        })
    };
    let definitions: HashMap<_, _> = schema.iter().map(|row| (&row.name, &*row.sql)).collect();
    let (vector_indexes, mut all) = (VectorIndexes::of(schema), Vec::new());
    for SchemaRow { name: table, .. } in schema.iter().filter(|row| row.kind == "table" && row.root != 0) {
        let columns = ask(blank, "table_xinfo", table, |row| {
            let has_default = row.get_ref("dflt_value")? != rusqlite::types::ValueRef::Null;
            Ok(Column {
                name: row.get("name")?,
                is_stored: row.get::<_, i64>("hidden")? != 2,
                is_primary: row.get("pk")?,
                has_default,
            })
        })?;
        let indexes: Vec<(String, String, bool, bool)> = ask(blank, "index_list", table, |row| {
            Ok((row.get("name")?, row.get("origin")?, row.get("unique")?, row.get("partial")?))
        })?;
        // Empty unless the table is `WITHOUT ROWID`.
        let layout = fields_of(table)?;
        let primary_is_rowid = indexes.iter().all(|(_, origin, ..)| origin != "pk");
        let source = |column: i64| {
            let Ok(number) = usize::try_from(column) else { return (column == -1).then_some(Source::Rowid) };
            let Column { is_primary, has_default, .. } = *columns.get(number).filter(|it| it.is_stored)?;
            let at = match &layout[..] {
                [] if is_primary && primary_is_rowid => return Some(Source::Rowid),
                [] => columns[..number].iter().filter(|column| column.is_stored).count(),
                layout => layout.iter().position(|field| field.column == column)?,
            };
            Some(Source::Field { at, has_default })
        };
        let order = layout.iter().filter(|field| field.is_declared).map(|field| field.order).collect();
        let is_discarded = vector_indexes.discard(table);
        let mut of_table = Rules { order, is_discarded, ..Rules::default() };
        for (index, origin, is_unique, is_partial) in &indexes {
            if origin == "pk" && !layout.is_empty() {
                continue;
            }
            let fields = fields_of(index)?;
            let mut of_index = Rules {
                order: fields.iter().map(|field| field.order).collect(),
                unique_fields: is_unique.then(|| fields.iter().filter(|field| field.is_declared).count()),
                is_discarded,
                ..Rules::default()
            };
            let definition = definitions.get(index).copied().unwrap_or_default();
            if is_discarded || is_libsqls_index(definition) {
                all.push((index.clone(), of_index));
                continue;
            }
            if !is_partial {
                let both = |(at, field): (usize, &KeyField)| {
                    Some((source(field.column)?, Source::Field { at, has_default: false }))
                };
                let (in_table, in_index) = fields.iter().enumerate().filter_map(both).unzip();
                of_table.digests.push(Digest::new(index, in_table));
                of_index.digests.push(Digest::new(index, in_index));
            }
            if of_index.digests.first().is_none_or(|digest| digest.sources.len() < fields.len()) {
                let whole = (0..fields.len()).map(|at| Source::Field { at, has_default: false });
                of_index.digests.push(Digest::new(index, whole.collect()));
            }
            let named = fields.iter().map(|field| match columns.get(field.column as usize) {
                Some(column) => Field::Column(column.name.clone()),
                None if field.column == -1 => Field::Rowid,
                None => Field::Expression,
            });
            of_table.indexes.push((index.clone(), entries_query(table, definition, named)));
            all.push((index.clone(), of_index));
        }
        all.push((table.clone(), of_table));
    }
    Ok(all)
}

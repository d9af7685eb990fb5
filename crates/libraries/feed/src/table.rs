//! A table's columns and key, as SQLite reads them from its definition.

use std::cmp::Ordering;
use std::collections::hash_map::{Entry, HashMap};

use rusqlite::types::ValueRef;
use rusqlite::{Connection, ffi};
use tidewell_sqlite_file::Header;

use crate::history::Error;
use crate::scratch::Conventions;
use crate::value::{Collation, Value, escaped_bytes, values};

/// For the quotes and commas around a name and its value, and for a number or a blob's type.
const FRAMING_BYTES_A_NAME: usize = 64;

/// Two that are equal read every record alike.
#[derive(Debug, PartialEq, Eq)]
pub struct Table {
    pub name: String,
    /// All but the generated ones.
    pub columns: Vec<Column>,
    /// The primary key's columns, by their places in `columns`.
    pub key: Vec<usize>,
    /// For a table without rowids: how each of a record's first fields sorts, and whether it descends.
    order: Vec<(Collation, bool)>,
    /// The most that a row takes in JSON beside its values.
    pub(crate) framing_bytes: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Column {
    pub name: String,
    /// Its place in a record. Absent if it is the rowid.
    field: Option<usize>,
    pub(crate) affinity: &'static str,
    pub(crate) collation: Collation,
    /// Its value in a record that is older than it.
    default: Value<'static>,
}

pub struct Row<'a> {
    pub rowid: Option<i64>,
    /// One for each column. Texts are in UTF-8 where they are valid.
    pub values: Vec<Value<'a>>,
}

impl Row<'_> {
    /// Those of its texts and blobs.
    pub(crate) fn bytes(&self) -> usize {
        self.values.iter().map(Value::bytes).sum()
    }
}

impl Table {
    /// `schema` has the table's definition loaded.
    pub(crate) fn load(schema: &Connection, name: &str, defaults: &mut Defaults) -> rusqlite::Result<Self> {
        let (mut stored, mut order, mut has_key_index) = (Vec::new(), Vec::new(), false);
        schema.pragma(None, "index_xinfo", name, |row| {
            stored.push(row.get::<_, i64>("cid")?);
            if row.get("key")? {
                order.push((Collation::named(&row.get::<_, String>("coll")?), row.get("desc")?));
            }
            Ok(())
        })?;
        schema.pragma(None, "index_list", name, |row| {
            has_key_index |= row.get::<_, String>("origin")? == "pk";
            Ok(())
        })?;
        let is_strict =
            schema.query_row("SELECT strict FROM pragma_table_list(?)", [name], |row| row.get(0))?;
        let (mut columns, mut key, mut fields) = (Vec::new(), Vec::new(), 0);
        schema.pragma(None, "table_xinfo", name, |row| {
            let (number, hidden, in_key): (i64, i64, i64) =
                (row.get("cid")?, row.get("hidden")?, row.get("pk")?);
            let field = stored.iter().position(|it| *it == number).unwrap_or(fields);
            fields += usize::from(hidden != VIRTUAL);
            if hidden == 0 {
                let affinity = affinity(&row.get::<_, String>("type")?, is_strict);
                let default = row.get::<_, Option<String>>("dflt_value")?;
                key.extend((in_key > 0).then_some((in_key, columns.len())));
                let column: String = row.get("name")?;
                let collation = schema.column_metadata(None, name, &column)?.1.unwrap_or_default();
                columns.push(Column {
                    name: column,
                    field: (in_key == 0 || has_key_index).then_some(field),
                    affinity,
                    collation: Collation::named(&collation.to_string_lossy()),
                    default: default
                        .map_or(Ok(Value::Null), |default| defaults.implied(affinity, default))?,
                });
            }
            Ok(())
        })?;
        key.sort_unstable();
        let framing = |name: &str| escaped_bytes(name.as_bytes()) + FRAMING_BYTES_A_NAME;
        let framing_bytes = 2 * framing(name) + columns.iter().map(|it| framing(&it.name)).sum::<usize>();
        Ok(Self {
            name: name.into(),
            columns,
            key: key.into_iter().map(|it| it.1).collect(),
            order,
            framing_bytes,
        })
    }

    /// About what it takes in memory, if this is its definition.
    pub(crate) fn bytes(&self, sql: &str) -> usize {
        256 + sql.len() + size_of_val(&self.columns[..])
    }

    /// Whether a row's key is just its rowid. Any other key can pass from one place in the tree to another.
    pub(crate) fn is_keyed_by_rowid(&self) -> bool {
        self.key.iter().all(|&column| self.columns[column].field.is_none())
    }

    pub(crate) fn row<'a>(
        &'a self,
        rowid: Option<i64>,
        record: &'a [u8],
        header: &Header,
    ) -> Result<Row<'a>, Error> {
        let stored = values(record)?;
        let value = |column: &'a Column| {
            let value = match column.field {
                None => rowid.map_or(Value::Null, Value::Integer),
                Some(field) => match stored.get(field) {
                    Some(value) => value.clone().in_utf8(header.encoding),
                    None => column.default.borrowed(),
                },
            };
            match value {
                // SQLite stores a whole real as an integer.
                Value::Integer(whole) if column.affinity == "REAL" => Value::Real((whole as f64).to_bits()),
                value => value,
            }
        };
        Ok(Row { rowid, values: self.columns.iter().map(value).collect() })
    }

    /// The rowid, if that has to stand for the row's key.
    pub fn rowid_as_key(&self, row: &Row<'_>) -> Option<i64> {
        row.rowid.filter(|_| self.key.is_empty() || self.key.iter().any(|&it| row.values[it] == Value::Null))
    }

    pub(crate) fn have_one_key(&self, a: &Row<'_>, b: &Row<'_>) -> bool {
        match (self.rowid_as_key(a), self.rowid_as_key(b)) {
            (None, None) => self.key.iter().all(|&column| a.values[column] == b.values[column]),
            (a, b) => a == b,
        }
    }

    /// The order of two records in the tree of a table without rowids.
    pub(crate) fn order(&self, a: &[u8], b: &[u8], header: &Header) -> Result<Ordering, Error> {
        let (a, b) = (values(a)?, values(b)?);
        let mut orders = self.order.iter().zip(a.iter().zip(&b)).map(|(&(collation, descends), (a, b))| {
            let order = a.order(b, collation, header.encoding);
            if descends && header.has_descending { order.reverse() } else { order }
        });
        Ok(orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal))
    }
}

/// How `table_xinfo` marks a generated column that isn't stored.
const VIRTUAL: i64 = 2;

fn affinity(declared: &str, is_strict: bool) -> &'static str {
    let declared = declared.to_ascii_uppercase();
    let has = |words: &[&str]| words.iter().any(|word| declared.contains(word));
    match () {
        () if has(&["INT"]) => "INTEGER",
        () if has(&["CHAR", "CLOB", "TEXT"]) => "TEXT",
        () if has(&["BLOB"]) || declared.is_empty() || is_strict && declared == "ANY" => "BLOB",
        () if has(&["REAL", "FLOA", "DOUB"]) => "REAL",
        () => "NUMERIC",
    }
}

/// Remembers the values of defaults, since each takes a connection to find and most recur.
pub(crate) struct Defaults {
    conventions: Conventions,
    known: HashMap<(&'static str, String), Value<'static>>,
}

impl Defaults {
    pub fn new(conventions: Conventions) -> Self {
        Self { conventions, known: HashMap::new() }
    }

    fn implied(&mut self, affinity: &'static str, default: String) -> rusqlite::Result<Value<'static>> {
        if tidewell_transfer::is_abandoned() {
            return Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_INTERRUPT), None));
        }
        Ok(match self.known.entry((affinity, default)) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => {
                let value = implied(self.conventions, affinity, &new.key().1)?;
                new.insert(value).clone()
            }
        })
    }
}

/// What SQLite reads for a column with this default, in a row that lacks it.
fn implied(conventions: Conventions, affinity: &str, default: &str) -> rusqlite::Result<Value<'static>> {
    let scratch = conventions.open()?;
    scratch.execute_batch("CREATE TABLE t (a); INSERT INTO t VALUES (0)")?;
    // SQLite lists a default without its brackets. One that it can't add to existing rows is in every record.
    let add = |default: &str| {
        scratch.execute(&format!("ALTER TABLE t ADD COLUMN b {affinity} DEFAULT {default}"), [])
    };
    match add(default).or_else(|_| add(&format!("({default}\n)"))) {
        Err(error) if error.sqlite_error_code().is_none_or(|it| it == rusqlite::ErrorCode::Unknown) => {
            return Ok(Value::Null);
        }
        added => added?,
    };
    scratch.query_row("SELECT b FROM t", [], |row| {
        Ok(match row.get_ref(0)? {
            ValueRef::Null => Value::Null,
            ValueRef::Integer(integer) => Value::Integer(integer),
            ValueRef::Real(real) => Value::Real(real.to_bits()),
            ValueRef::Text(text) => Value::Text(text.to_vec().into()),
            ValueRef::Blob(blob) => Value::Blob(blob.to_vec().into()),
        })
    })
}

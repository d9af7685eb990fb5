//! The foreign keys that have actions, as one table sees them.

use std::sync::Arc;

use tidewell_engine::Connection;
use tidewell_hrana::{Error, Value};
use tidewell_schema_changes::references::{Action, Reference, involving};
use tidewell_schema_changes::schema::{inspect, primary_key};
use tidewell_sql_text::quoted;

use super::change::{Change, hash};

pub struct Keys {
    pub referred_to: Vec<Arc<Key>>,
    /// Its own, each with its parent's key.
    pub references: Vec<(Reference, Key)>,
    pub has_rowids: bool,
    /// The columns that tell its rows apart.
    pub identity: Vec<String>,
}

/// Some columns of a parent.
#[derive(Clone)]
pub struct Key {
    pub columns: Vec<String>,
    collations: Vec<String>,
    pub children: Vec<Reference>,
}

impl Keys {
    pub fn of(connection: &Connection, table: &str) -> Result<Self, Error> {
        let (mut referred_to, mut references) = (Vec::<Key>::new(), Vec::new());
        for reference in involving(connection, "main", table)? {
            let has_action = [reference.on_delete, reference.on_update] != [Action::None; 2];
            let Some(columns) = reference.key_in(connection, &reference.parent)?.filter(|_| has_action)
            else {
                continue;
            };
            let collations =
                columns.iter().map(|column| connection.handle().collation(&reference.parent, column));
            let key =
                Key { collations: collations.collect::<Result<_, _>>()?, columns, children: Vec::new() };
            if reference.child == table {
                references.push((reference.clone(), key.clone()));
            }
            if reference.parent == table {
                match referred_to.iter_mut().find(|it| it.columns == key.columns) {
                    Some(key) => key.children.push(reference),
                    None => referred_to.push(Key { children: vec![reference], ..key }),
                }
            }
        }
        // Only a table without rowids is an index too.
        let has_rowids = inspect(connection, "main", "index_info", table)?.is_empty();
        let identity =
            if has_rowids { vec!["_rowid_".into()] } else { primary_key(connection, "main", table)? };
        Ok(Self {
            referred_to: referred_to.into_iter().map(Arc::new).collect(),
            references,
            has_rowids,
            identity,
        })
    }

    /// Whether a change may set a reference, or the identity of a row that has one.
    pub fn is_pointed_by(&self, change: &Change<'_>) -> bool {
        self.references.iter().any(|it| change.gives_any(&it.0.from) || change.gives_any(&self.identity))
    }

    /// For a query.
    pub fn identity_and_references(&self) -> String {
        let columns = self.identity.iter().chain(self.references.iter().flat_map(|it| &it.0.from));
        list(&Vec::from_iter(columns.cloned()), ", ", |name, _| name)
    }
}

impl Key {
    /// Compares `columns` with the first parameters, as the parent does.
    pub fn matches(&self, columns: &[String]) -> String {
        list(columns, " AND ", |name, at| {
            format!("{name} = ?{} COLLATE {}", at + 1, quoted(&self.collations[at]))
        })
    }

    pub fn is_there(&self, connection: &Connection, parent: &str, values: &[Value]) -> Result<bool, Error> {
        let find = format!("SELECT 1 FROM main.{} WHERE {}", quoted(parent), self.matches(&self.columns));
        Ok(!connection.run_own(&find, values)?.is_empty())
    }

    /// The same for values that its collations take for equal.
    pub fn hash(&self, values: &[Value]) -> u64 {
        let plain = |(value, collation): (&Value, &String)| match value {
            Value::Text(text) if collation.eq_ignore_ascii_case("nocase") => text.to_ascii_lowercase().into(),
            Value::Text(text) if collation.eq_ignore_ascii_case("rtrim") => text.trim_end_matches(' ').into(),
            &Value::Float(real) if real == real as i64 as f64 => Value::Integer(real as i64),
            other => other.clone(),
        };
        hash(&Vec::from_iter(values.iter().zip(&self.collations).map(plain)))
    }
}

/// `item` takes each column's quoted name, and its place.
pub fn list(columns: &[String], separator: &str, item: impl Fn(String, usize) -> String) -> String {
    Vec::from_iter(columns.iter().enumerate().map(|(at, name)| item(quoted(name), at))).join(separator)
}

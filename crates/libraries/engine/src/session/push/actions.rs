//! Runs the actions of foreign keys at a push's end, for the parents that are still gone then.
//!
//! A copy has foreign keys off by default, and sends a `REPLACE` as a deletion and an insert. An orphan that no action
//! reaches is left for the commit to refuse.

use std::collections::BTreeMap;

use tidewell_hrana::{Error, Stmt, Value, to_json};

use super::Change;
use crate::Database;
use crate::budget::Reservation;
use crate::connection::Connection;
use crate::ffi::SqliteError;
use crate::session::references::{Action, Reference, referring_to};
use crate::session::request::Request;
use crate::session::schema::{inspect, text};
use crate::sql::quoted;

type Columns = Vec<String>;
type Values = Vec<Value>;
/// The references to one table that have actions, by the columns that they refer to.
type Children = BTreeMap<Columns, Vec<Reference>>;

pub struct Actions {
    children: BTreeMap<String, Children>,
    gone: BTreeMap<String, BTreeMap<Columns, Gone>>,
    bytes: usize,
    reservation: Reservation,
}

#[derive(Default)]
struct Gone {
    deleted: Vec<Values>,
    /// From and to, in order.
    moved: Vec<(Values, Values)>,
}

impl Actions {
    pub fn new(database: &Database) -> Self {
        let reservation = Reservation::new(database.budget().clone());
        Self { children: BTreeMap::new(), gone: BTreeMap::new(), bytes: 0, reservation }
    }

    /// Notes the keys that an update or a deletion is about to take away.
    pub fn before(&mut self, connection: &Connection, change: &Change<'_>) -> Result<(), Error> {
        let Change { table, set, key, filter } = change;
        if !self.children.contains_key(table) {
            self.children.insert(table.clone(), children_of(connection, table)?);
        }
        let given = |column: &String| set.iter().find(|(name, _)| name == column).map(|(_, value)| *value);
        let is_touched = |columns: &&Columns| set.is_empty() || columns.iter().any(|it| given(it).is_some());
        for columns in self.children[table].keys().filter(is_touched) {
            let names = list(columns, ", ", |name, _| name);
            let find = format!("SELECT {names} FROM main.{} WHERE {filter}", quoted(table));
            let gone = self.gone.entry(table.clone()).or_default().entry(columns.clone()).or_default();
            for old in connection.run_own(&find, &Values::from_iter(key.iter().map(|part| part.1.clone())))? {
                let new = Values::from_iter(
                    columns.iter().zip(&old).map(|(name, old)| given(name).unwrap_or(old).clone()),
                );
                self.bytes += to_json(&(&old, &new)).len() + 2 * size_of::<Values>();
                if set.is_empty() { gone.deleted.push(old) } else { gone.moved.push((old, new)) }
            }
        }
        self.reservation.resize(self.bytes).then_some(()).ok_or_else(|| SqliteError::out_of_memory().into())
    }

    pub fn forget_schema(&mut self) {
        self.children.clear();
    }

    pub fn rename(&mut self, old: &str, new: &str) {
        super::rename(&mut self.gone, old, new);
    }

    /// The copy never made these changes, so they fire triggers, and actions of their own.
    pub fn run(self, request: &mut Request<'_>) -> Result<(), Error> {
        for (table, mut gone) in self.gone {
            for (columns, references) in
                request.between_steps(|connection| children_of(connection, &table))?
            {
                let Gone { deleted, moved } = gone.remove(&columns).unwrap_or_default();
                let handle = request.stream.held().handle();
                let collations = columns.iter().map(|column| handle.collation(&table, column));
                let collations = collations.collect::<Result<Vec<_>, _>>()?;
                let find =
                    format!("SELECT 1 FROM main.{} WHERE {}", quoted(&table), has_key(&columns, &collations));
                let moves = last_places(moved).map(|(old, new)| (old, Some(new)));
                for (old, new) in moves.chain(deleted.into_iter().map(|old| (old, None))) {
                    if !request.between_steps(|connection| connection.run_own(&find, &old))?.is_empty() {
                        continue;
                    }
                    for reference in &references {
                        let due = request
                            .between_steps(|it| action(it, reference, &collations, (&old, new.as_ref())))?;
                        due.map(|stmt| request.execute(&stmt, None)).transpose()?;
                    }
                }
            }
        }
        Ok(())
    }
}

fn children_of(connection: &Connection, table: &str) -> Result<Children, Error> {
    let mut children = Children::new();
    for reference in referring_to(connection, "main", table)? {
        if [reference.on_delete, reference.on_update] != [Action::None; 2]
            && let Some(columns) = reference.key_in(connection, table)?
        {
            children.entry(columns).or_default().push(reference);
        }
    }
    Ok(children)
}

/// For each key, where the first row that left it has ended up.
fn last_places(moves: Vec<(Values, Values)>) -> impl Iterator<Item = (Values, Values)> {
    let mut places = BTreeMap::<_, (Values, Values)>::new();
    for (old, new) in moves.into_iter().rev() {
        let last = places.get(&to_json(&new)).map_or(new, |(_, last)| last.clone());
        places.insert(to_json(&old), (old, last));
    }
    places.into_values()
}

/// What is due to the children of the key `old`, whose row has been deleted unless it has a `new` one.
fn action(
    connection: &Connection,
    reference: &Reference,
    collations: &[String],
    (old, new): (&Values, Option<&Values>),
) -> Result<Option<Stmt>, Error> {
    let (child, from, mut args) = (quoted(&reference.child), &reference.from, old.clone());
    let update = |value: &dyn Fn(usize) -> String| {
        format!("UPDATE main.{child} SET {}", list(from, ", ", |name, at| format!("{name} = {}", value(at))))
    };
    let start = match (if new.is_some() { reference.on_update } else { reference.on_delete }, new) {
        (Action::None, _) => return Ok(None),
        (Action::SetNull, _) => update(&|_| "NULL".into()),
        (Action::SetDefault, _) => {
            let columns = inspect(connection, "main", "table_xinfo", &reference.child)?;
            let find = |at: usize| columns.iter().find(|it| text(&it[1]).eq_ignore_ascii_case(&from[at]));
            update(&|at| format!("({})", find(at).and_then(|it| it[4].as_text()).unwrap_or("NULL")))
        }
        (Action::Cascade, None) => format!("DELETE FROM main.{child}"),
        (Action::Cascade, Some(new)) => {
            args.extend_from_slice(new);
            update(&|at| format!("?{}", from.len() + at + 1))
        }
    };
    Ok(Some(Stmt::new(format!("{start} WHERE {}", has_key(from, collations))).with_args(args)))
}

/// Compares columns with the first parameters.
fn has_key(columns: &[String], collations: &[String]) -> String {
    list(columns, " AND ", |name, at| format!("{name} = ?{} COLLATE {}", at + 1, quoted(&collations[at])))
}

/// `item` takes each column's quoted name, and its place.
fn list(columns: &[String], separator: &str, item: impl Fn(String, usize) -> String) -> String {
    Vec::from_iter(columns.iter().enumerate().map(|(at, name)| item(quoted(name), at))).join(separator)
}

//! Runs the actions of foreign keys, which a copy has off by default.
//!
//! Children follow a changed key at once. A `REPLACE` is sent as a deletion and an insert, so a deletion's action waits
//! until another row moves onto its key, or the push ends without that key. An orphan that no action reaches is left for
//! the commit to refuse. A new row that is given a deleted one's id has a `REPLACE`'s form too, so that is refused if
//! children depend on which it was.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use tidewell_hrana::{Error, Stmt, Value, to_json};

use super::{Change, refusal};
use crate::Database;
use crate::budget::Reservation;
use crate::connection::{Connection, Effects};
use crate::ffi::SqliteError;
use crate::session::references::{Action, Reference, referring_to};
use crate::session::request::Request;
use crate::session::schema::{inspect, primary_key, text};
use crate::sql::quoted;

type Columns = Vec<String>;
type Values = Vec<Value>;
/// A hash of a table, one of its columns, and a value.
type Cell = u64;
/// The references to one table that have actions, by the columns that they refer to.
type Children = BTreeMap<Columns, Vec<Reference>>;

pub struct Actions {
    children: BTreeMap<String, Children>,
    gone: BTreeMap<String, BTreeMap<Columns, Vec<Values>>>,
    /// The tables and columns that the push updates.
    updated: BTreeSet<(String, String)>,
    /// The values that its updates have written so far.
    written: BTreeSet<Cell>,
    /// The values of the keys that it has deleted or moved so far.
    freed: BTreeSet<Cell>,
    /// The keys, after their tables, that came back with children and may belong to new rows.
    doubts: BTreeSet<(String, i64)>,
    bytes: usize,
    reservation: Reservation,
}

/// A change of a key that children may refer to.
pub struct Move {
    columns: Columns,
    old: Values,
    new: Values,
}

impl Actions {
    pub fn new(database: &Database) -> Self {
        let reservation = Reservation::new(database.budget().clone());
        Self {
            children: BTreeMap::new(),
            gone: BTreeMap::new(),
            updated: BTreeSet::new(),
            written: BTreeSet::new(),
            freed: BTreeSet::new(),
            doubts: BTreeSet::new(),
            bytes: 0,
            reservation,
        }
    }

    pub fn expect(&mut self, change: &Change<'_>) {
        self.updated.extend(change.set.iter().map(|(column, _)| (change.table.clone(), column.clone())));
    }

    /// Notes the keys that a change is about to delete, and gives those that it is about to move.
    pub fn before(&mut self, connection: &Connection, change: &Change<'_>) -> Result<Vec<Move>, Error> {
        let Change { table, row, set, key, filter } = change;
        if !self.children.contains_key(table) {
            self.children.insert(table.clone(), children_of(connection, table)?);
        }
        for (column, value) in set {
            self.bytes += keep(&mut self.written, cell(table, column, value));
        }
        let mut moves = Vec::new();
        let given = |column: &String| set.iter().chain(row).find(|it| it.0 == *column).map(|it| it.1);
        let deletes = set.is_empty() && !key.is_empty();
        let is_touched = |columns: &&Columns| deletes || columns.iter().any(|it| given(it).is_some());
        for columns in self.children[table].keys().filter(is_touched) {
            let (filter, args) = if key.is_empty() {
                // An insert overwrites the row that has its primary key.
                let key = primary_key(connection, "main", table)?;
                let args: Option<Values> = key.iter().map(|it| given(it).cloned()).collect();
                let Some(args) = args.filter(|it| !it.is_empty()) else { break };
                if let [Value::Integer(id)] = args[..]
                    && key == *columns
                    && self
                        .gone
                        .get(table)
                        .and_then(|it| it.get(columns))
                        .is_some_and(|it| it.iter().rev().any(|it| *it == args))
                    && is_next_id(connection, table, id)?
                {
                    for reference in &self.children[table][columns] {
                        if has_children(connection, reference, id)? {
                            self.doubts.insert((table.clone(), id));
                        }
                    }
                }
                (list(&key, " AND ", |name, _| format!("{name} = ?")), args)
            } else {
                ((*filter).to_owned(), key.iter().map(|part| part.1.clone()).collect())
            };
            let names = list(columns, ", ", |name, _| name);
            let find = format!("SELECT {names} FROM main.{} WHERE {filter}", quoted(table));
            for old in connection.run_own(&find, &args)? {
                let new = Values::from_iter(
                    columns.iter().zip(&old).map(|(name, old)| given(name).unwrap_or(old).clone()),
                );
                if deletes || old != new {
                    for (column, value) in columns.iter().zip(&old) {
                        self.bytes += keep(&mut self.freed, cell(table, column, value));
                    }
                }
                if deletes {
                    self.bytes += to_json(&old).len() + size_of::<Values>();
                    self.gone.entry(table.clone()).or_default().entry(columns.clone()).or_default().push(old);
                } else if old != new {
                    moves.push(Move { columns: columns.clone(), old, new });
                }
            }
        }
        self.reservation
            .resize(self.bytes)
            .then_some(moves)
            .ok_or_else(|| SqliteError::out_of_memory().into())
    }

    /// Due once the row of `table` has moved.
    pub fn follow(&self, request: &mut Request<'_>, table: &str, moved: &Move) -> Result<(), Error> {
        let Move { columns, old, new } = moved;
        let collations = collations(request, table, columns)?;
        let was_deleted =
            self.gone.get(table).and_then(|it| it.get(columns)).is_some_and(|it| it.contains(new));
        if is_there(request, table, (columns, &collations), old)? {
            return Ok(());
        }
        for reference in &self.children[table][columns] {
            // Such a child may be meant for either holder of the key.
            if has_all(&self.freed, table, columns, new)
                && has_all(&self.written, &reference.child, &reference.from, new)
            {
                return Err(refusal(format_args!(
                    "a row of {} is pointed at a key that then passes from one row of {table} to another. Start the copy \
                     afresh, and change the parents first",
                    reference.child
                )));
            }
            // A copy with keys on sends the action's changes, and their triggers' effects.
            let is_sent = is_updated(&self.updated, reference);
            request.stream.held().allow(if is_sent { Effects::None } else { Effects::TriggersAndActions });
            for keys in was_deleted.then_some((new, None)).into_iter().chain([(old, Some(new))]) {
                let due = request.between_steps(|it| action(it, reference, &collations, keys))?;
                due.map(|stmt| request.execute(&stmt, None)).transpose()?;
            }
        }
        request.stream.held().allow(Effects::None);
        Ok(())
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
                let collations = collations(request, &table, &columns)?;
                for old in gone.remove(&columns).unwrap_or_default() {
                    if is_there(request, &table, (&columns, &collations), &old)? {
                        let id = old[0].as_integer().filter(|&id| self.doubts.contains(&(table.clone(), id)));
                        for reference in
                            references.iter().filter(|it| !has_all(&self.written, &it.child, &it.from, &old))
                        {
                            if let Some(id) = id
                                && request.between_steps(|it| has_children(it, reference, id))?
                            {
                                return Err(doubt(&table, id, reference));
                            }
                        }
                        continue;
                    }
                    for reference in &references {
                        let due =
                            request.between_steps(|it| action(it, reference, &collations, (&old, None)))?;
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

fn cell(table: &str, column: &str, value: &Value) -> Cell {
    let parts = (table.to_ascii_lowercase(), column.to_ascii_lowercase(), to_json(value));
    BuildHasherDefault::<DefaultHasher>::new().hash_one(parts)
}

/// Gives the bytes that it takes.
fn keep(cells: &mut BTreeSet<Cell>, cell: Cell) -> usize {
    usize::from(cells.insert(cell)) * 2 * size_of::<Cell>()
}

fn has_all(cells: &BTreeSet<Cell>, table: &str, columns: &[String], values: &[Value]) -> bool {
    columns.iter().zip(values).all(|(column, value)| cells.contains(&cell(table, column, value)))
}

fn is_updated(updated: &BTreeSet<(String, String)>, reference: &Reference) -> bool {
    reference
        .from
        .iter()
        .any(|it| updated.contains(&(reference.child.to_ascii_lowercase(), it.to_ascii_lowercase())))
}

/// Whether an insert that names no key would get this one, even if it was used before.
fn is_next_id(connection: &Connection, table: &str, id: i64) -> Result<bool, Error> {
    let find = format!(
        "SELECT 1 FROM main.sqlite_schema WHERE type = 'table' AND lower(name) = ? AND NOT instr(lower(sql), 'autoincrement') \
         AND ? = (SELECT coalesce(max(_rowid_), 0) + 1 FROM main.{})",
        quoted(table)
    );
    // Any primary key but the rowid has an index.
    let is_rowid = inspect(connection, "main", "index_list", table)?.iter().all(|it| text(&it[3]) != "pk");
    Ok(is_rowid && !connection.run_own(&find, &[table.into(), id.into()])?.is_empty())
}

/// Only those count that a deletion would act on.
fn has_children(connection: &Connection, reference: &Reference, id: i64) -> Result<bool, Error> {
    let find = format!(
        "SELECT 1 FROM main.{} WHERE {} = ? LIMIT 1",
        quoted(&reference.child),
        quoted(&reference.from[0])
    );
    Ok(reference.on_delete != Action::None && !connection.run_own(&find, &[id.into()])?.is_empty())
}

fn doubt(table: &str, id: i64, reference: &Reference) -> Error {
    let (child, column) = (quoted(&reference.child), quoted(&reference.from[0]));
    refusal(format_args!(
        "row {id} of {table} may be a replaced row or a new one, and has children. In the copy, delete those that should \
         go, run UPDATE {child} SET {column} = {id} WHERE {column} = {id}, and push again"
    ))
}

fn collations(request: &mut Request<'_>, table: &str, columns: &[String]) -> Result<Vec<String>, Error> {
    let handle = request.stream.held().handle();
    Ok(columns.iter().map(|column| handle.collation(table, column)).collect::<Result<_, _>>()?)
}

fn is_there(
    request: &mut Request<'_>,
    table: &str,
    (columns, collations): (&[String], &[String]),
    key: &[Value],
) -> Result<bool, Error> {
    let find = format!("SELECT 1 FROM main.{} WHERE {}", quoted(table), has_key(columns, collations));
    Ok(!request.between_steps(|connection| connection.run_own(&find, key))?.is_empty())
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

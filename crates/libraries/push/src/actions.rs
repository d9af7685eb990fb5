//! Runs the actions of foreign keys, which a copy has off by default.
//!
//! They wait for the push's end, so that each change finds the rows as the copy had them. Then each *departure* of a row
//! from a key has its action in turn. If the key came back, its children may be meant for either holder: a `REPLACE` is sent
//! as a deletion and an insert. So the push is refused unless it [shows](Actions::owner) whose each child is.
//! No action follows a key that has changed, since the copy would go on naming the children by their old one.
//!
//! A trigger may read the children, so where there are triggers, a deletion that [nothing later](Later) bears on has its
//! actions at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tidewell_budget::{Reservation, fiber};
use tidewell_engine::{Connection, Effects};
use tidewell_hrana::{Error, Stmt, Value, to_json};
use tidewell_schema_changes::references::{Action, Reference};
use tidewell_schema_changes::schema::{self, inspect, text};
use tidewell_sql_text::quoted;
use tidewell_sqlite::SqliteError;
use tidewell_sqlite::sys::{SQLITE_DELETE, SQLITE_INSERT};

use super::apply::rename;
use super::change::{Change, Found, Writes, hash, sql_of};
use super::keys::{Key, Keys, list};
use super::triggers;
use crate::refusal::refusal;
use crate::steps::{Steps, Target};

type Values = Vec<Value>;
/// The references that the push has set in one row, by their columns.
type Pointers = Vec<(Vec<String>, Pointer)>;

pub struct Actions {
    keys: BTreeMap<String, Arc<Keys>>,
    departures: Vec<Departure>,
    /// The latest in each table.
    deletions: BTreeMap<String, Deletion>,
    /// By table, and a hash of the row's identity.
    pointers: BTreeMap<String, BTreeMap<u64, Pointers>>,
    bytes: usize,
    reservation: Reservation,
}

/// What the changes of a push's last piece hold, by the last step that does.
#[derive(Default)]
pub struct Later {
    /// Hashes of the values that they give.
    values: BTreeMap<u64, usize>,
    /// An update of a reference, or a statement that isn't a row's change.
    repointing: usize,
}

struct Departure {
    table: String,
    columns: Vec<String>,
    old: Values,
    /// `None` if the row was deleted.
    new: Option<Values>,
    /// The deleted row's primary key was inserted again. A pull turns an upsert into that, so the row may only have changed.
    may_be_saved: bool,
}

struct Deletion {
    key: Vec<(String, Value)>,
    departures: Range<usize>,
}

/// How the next holder of a key came by it.
#[derive(Clone, Copy, PartialEq)]
enum Heir {
    Inserted,
    Moved,
}

/// The last write of a child's reference.
#[derive(Clone, Copy)]
struct Pointer {
    departures_before: usize,
    /// Otherwise it wrote the value that was there, while that had no parent, as saving a whole row does.
    is_meant: bool,
}

#[derive(PartialEq)]
enum Owner {
    Departed,
    Heir,
}

impl Actions {
    pub fn new(database: &dyn Target) -> Self {
        let reservation = Reservation::new(database.budget().clone());
        Self {
            keys: BTreeMap::new(),
            departures: Vec::new(),
            deletions: BTreeMap::new(),
            pointers: BTreeMap::new(),
            bytes: 0,
            reservation,
        }
    }

    fn keys(&mut self, connection: &Connection, table: &str) -> Result<Arc<Keys>, Error> {
        if !self.keys.contains_key(table) {
            self.keys.insert(table.to_owned(), Keys::of(connection, table)?.into());
        }
        Ok(self.keys[table].clone())
    }

    fn charge(&mut self, bytes: usize) -> Result<(), Error> {
        self.bytes += bytes;
        self.reservation.resize(self.bytes).then_some(()).ok_or_else(|| SqliteError::out_of_memory().into())
    }

    pub fn departures(&self) -> usize {
        self.departures.len()
    }

    pub fn survey(&mut self, connection: &Connection, stmts: &[(usize, &Stmt)]) -> Result<Later, Error> {
        let mut later = Later::default();
        for &(step, stmt) in stmts {
            fiber::share_thread()?;
            let Some(change) = Change::of(stmt) else {
                later.repointing = step;
                continue;
            };
            let keys = self.keys(connection, &change.table)?;
            let references = keys.references.iter().map(|it| &it.0.from);
            if !change.set.is_empty() && references.clone().any(|it| change.gives_any(it)) {
                later.repointing = step;
            }
            let columns = references.chain(keys.referred_to.iter().map(|it| &it.columns)).flatten();
            later.values.extend(columns.filter_map(|it| change.given(it)).map(|it| (loose_hash(it), step)));
        }
        Ok(later)
    }

    /// Notes the keys that a change is about to leave. Gives what [`after`](Self::after) needs of its row.
    /// It notes none for a deletion that may have its actions at once, by what comes `later` than its step.
    pub fn before(
        &mut self,
        connection: &Connection,
        change: &Change<'_>,
        later: Option<(&Later, usize)>,
    ) -> Result<Option<Values>, Error> {
        let (keys, deletes) = (self.keys(connection, &change.table)?, change.action() == SQLITE_DELETE);
        let first = self.departures.len();
        for key in keys.referred_to.iter().filter(|key| deletes || change.gives_any(&key.columns)) {
            for old in change.read_all(connection, &list(&key.columns, ", ", |name, _| name))? {
                let new = (!deletes).then(|| change.applied(&key.columns, &old));
                if !old.contains(&Value::Null)
                    && new.as_ref().is_none_or(|new| key.hash(new) != key.hash(&old))
                {
                    self.charge(
                        2 * size_of::<Departure>()
                            + to_json(&(&change.table, &key.columns, &old, &new)).len(),
                    )?;
                    self.departures.push(Departure {
                        table: change.table.clone(),
                        columns: key.columns.clone(),
                        old,
                        new,
                        may_be_saved: false,
                    });
                }
            }
        }
        if let Some((later, step)) =
            later.filter(|(later, step)| deletes && first == 0 && later.repointing < *step)
            && self.departures.iter().all(|it| later.values.get(&loose_hash(&it.old[0])) < Some(&step))
        {
            self.departures.clear();
        }
        self.pair(connection, change, first..self.departures.len())?;
        if keys.is_pointed_by(change) {
            change.read_before(connection, &keys.identity_and_references())
        } else {
            Ok(None)
        }
    }

    /// Forgets the departures from the `first` on, if a trigger has kept their row and no `later` change gives their keys.
    /// `is_fixed` says of a column that the trigger can't have given its value to another row.
    pub fn stay(
        &mut self,
        connection: &Connection,
        (table, first): (&str, usize),
        (later, step): (&Later, usize),
        is_fixed: impl Fn(&str) -> bool,
    ) -> Result<(), Error> {
        let keys = self.keys(connection, table)?;
        for Departure { columns, old, .. } in &self.departures[first..] {
            let Some(key) = keys.referred_to.iter().find(|key| key.columns == *columns) else {
                return Ok(());
            };
            if later.values.get(&loose_hash(&old[0])) > Some(&step)
                || !columns.iter().all(|it| is_fixed(it))
                || !key.is_there(connection, table, old)?
            {
                return Ok(());
            }
        }
        self.departures.truncate(first);
        self.deletions.remove(table);
        Ok(())
    }

    /// Notes a deletion with its `departures`, or the insert that brings its row back.
    fn pair(
        &mut self,
        connection: &Connection,
        change: &Change<'_>,
        departures: Range<usize>,
    ) -> Result<(), Error> {
        if change.action() == SQLITE_DELETE && !departures.is_empty() {
            let key = change.key.iter().map(|it| (it.0.clone(), it.1.clone())).collect();
            self.deletions.insert(change.table.clone(), Deletion { key, departures });
        } else if change.action() == SQLITE_INSERT
            && let Some(Deletion { key, departures }) = self.deletions.get(&change.table)
            && key.iter().all(|(column, value)| change.given(column) == Some(value))
            && change.find(connection)? == Found::Nothing
        {
            self.departures[departures.clone()].iter_mut().for_each(|it| it.may_be_saved = true);
        }
        Ok(())
    }

    /// Notes the references that a change has set. An insert has given its row this `rowid`.
    pub fn after(
        &mut self,
        connection: &Connection,
        change: &Change<'_>,
        old: Option<Values>,
        rowid: Option<i64>,
    ) -> Result<(), Error> {
        let (keys, departures_before) = (self.keys(connection, &change.table)?, self.departures.len());
        if !keys.is_pointed_by(change) || old.is_none() && departures_before == 0 {
            return Ok(());
        }
        let (columns, inserts) = (keys.identity_and_references(), change.action() == SQLITE_INSERT);
        let new = match rowid.filter(|_| inserts && old.is_none() && keys.has_rowids) {
            Some(rowid) => {
                let find =
                    format!("SELECT {columns} FROM main.{} WHERE _rowid_ = {rowid}", quoted(&change.table));
                connection.run_own(&find, &[])?.pop()
            }
            None => change.read_after(connection, &columns)?,
        };
        let Some(new) = new.filter(|_| inserts || old.is_some()) else { return Ok(()) };
        let (width, rows) = (keys.identity.len(), self.pointers.entry(change.table.clone()).or_default());
        let mut pointers = old.as_ref().and_then(|old| rows.remove(&hash(&old[..width]))).unwrap_or_default();
        let mut start = width;
        for (reference, key) in &keys.references {
            let values = start..start + reference.from.len();
            start = values.end;
            if change.gives_any(&reference.from) {
                let has_parent = key.is_there(connection, &reference.parent, &new[values.clone()])?;
                let is_meant =
                    has_parent || old.as_ref().is_none_or(|old| old[values.clone()] != new[values]);
                pointers.retain(|it| it.0 != reference.from);
                pointers.push((reference.from.clone(), Pointer { departures_before, is_meant }));
            }
        }
        let bytes = 2 * size_of::<Pointers>() + 2 * size_of_val(&pointers[..]) + columns.len();
        let is_new = rows.insert(hash(&new[..width]), pointers).is_none();
        self.charge(if is_new { bytes } else { 0 })
    }

    pub fn forget_schema(&mut self) {
        self.keys.clear();
    }

    pub fn rename(&mut self, old: &str, new: &str) {
        self.departures.iter_mut().filter(|it| it.table == old).for_each(|it| it.table = new.to_owned());
        rename(&mut self.pointers, old, new);
    }

    /// The copy never made these changes, so they fire triggers, and actions of their own.
    pub fn run(mut self, request: &mut dyn Steps) -> Result<(), Error> {
        let departures = std::mem::take(&mut self.departures);
        let (mut due, mut holders, mut ranks) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for (at, departure) in departures.iter().enumerate().rev() {
            fiber::share_thread()?;
            let Departure { table, columns, old, new, .. } = departure;
            let keys = request.between_steps(|connection| self.keys(connection, table))?;
            let Some(key) = keys.referred_to.iter().find(|key| key.columns == *columns) else {
                request.between_steps(|connection| departure.require_columns(connection, &keys))?;
                continue;
            };
            if new.as_ref().is_some_and(|new| key.hash(new) == key.hash(old)) {
                continue;
            }
            let held = request.between_steps(|connection| departure.held(connection, key))?;
            // A later departure from the key shows that it came back.
            let heir = holders.insert((table, columns, key.hash(old)), Heir::Inserted);
            holders.extend(new.iter().map(|new| ((table, columns, key.hash(new)), Heir::Moved)));
            request.between_steps(|connection| self.rank(connection, table, &mut ranks))?;
            due.push((at, key.clone(), heir.or(held[0].then_some(Heir::Inserted)), held));
        }
        // A row must have its own children back before an action reaches it.
        due.sort_by_key(|&(at, ..)| (ranks[&departures[at].table], at));
        for (at, key, heir, held) in due {
            let departure = &departures[at];
            let is_unsettled = heir.is_some() || departure.new.is_some();
            if is_unsettled && request.between_steps(|connection| departure.held(connection, &key))? != held {
                return Err(refusal(format_args!(
                    "it changes or reuses a key in {}, in a row that an earlier change's cascade reaches. In the copy, do \
                     what that cascade would, and push again",
                    departure.table
                )));
            }
            for reference in key.children.iter().filter(|it| departure.action(it) != Action::None) {
                self.act(request, (at, departure, heir), &key, reference)?;
            }
        }
        Ok(())
    }

    /// Gives `table` a higher rank than its children have, but for those that it descends from too.
    fn rank(
        &mut self,
        connection: &Connection,
        table: &str,
        ranks: &mut BTreeMap<String, usize>,
    ) -> Result<(), Error> {
        let (mut path, mut next) = (vec![(table.to_owned(), false)], ranks.len());
        while let Some((table, has_ranked_children)) = path.pop() {
            if has_ranked_children {
                next += 1;
                ranks.insert(table, next);
            } else if !ranks.contains_key(&table) {
                let keys = self.keys(connection, &table)?;
                ranks.insert(table.clone(), 0);
                path.push((table, true));
                path.extend(
                    keys.referred_to.iter().flat_map(|key| &key.children).map(|it| (it.child.clone(), false)),
                );
            }
        }
        Ok(())
    }

    fn act(
        &mut self,
        request: &mut dyn Steps,
        (at, departure, heir): (usize, &Departure, Option<Heir>),
        key: &Key,
        reference: &Reference,
    ) -> Result<(), Error> {
        fiber::share_thread()?;
        let keys = request.between_steps(|connection| self.keys(connection, &reference.child))?;
        let (identity, of_key) = (list(&keys.identity, ", ", |name, _| name), key.matches(&reference.from));
        let find = format!("SELECT {identity} FROM main.{} WHERE {of_key}", quoted(&reference.child));
        let rows = self.pointers.entry(reference.child.clone()).or_default();
        // If the push has set no reference, one child stands for all.
        let find = if rows.is_empty() { find + " LIMIT 1" } else { find };
        let (mut reached, mut spares_any) = (Vec::new(), false);
        for child in request.between_steps(|connection| connection.run_own(&find, &departure.old))? {
            let pointer = rows.get(&hash(&child)).and_then(|it| it.iter().find(|it| it.0 == reference.from));
            let owner = Self::owner((at, departure, heir), pointer.map(|it| it.1));
            match owner {
                None => return request.between_steps(|connection| departure.refuse(connection, reference)),
                Some(Owner::Departed) => reached.push(child),
                Some(Owner::Heir) => spares_any = true,
            }
        }
        if departure.new.is_some() && !reached.is_empty() {
            return Err(refusal(format_args!(
                "it changes a key of {} that rows of {} would follow, by ON UPDATE. In the copy, give those rows their new \
                 reference by UPDATE, and push again. If the copy lacks some of them, pull first",
                departure.table, reference.child
            )));
        }
        let mut run = |filter: &str, args: &[Value]| {
            let stmt = request
                .between_steps(|connection| departure.statement(connection, reference, filter, args))?;
            if heir.is_some() {
                let Reference { child, parent, .. } = reference;
                request.connection().allow(Effects::Triggers);
                let writes = triggers::effects(request.connection(), sql_of(&stmt), Writes::new())?;
                request.connection().allow(Effects::TriggersAndActions);
                if writes
                    .iter()
                    .any(|(action, table, _)| table == parent || table != child && *action != SQLITE_INSERT)
                {
                    return Err(refusal(format_args!(
                        "it reuses a key of {parent}, so the triggers of {child} may reach the wrong parent. Save what \
                         only this copy has, and delete its files. Push and pull before you reuse a key"
                    )));
                }
            }
            request.execute(&stmt).map(drop)
        };
        if spares_any {
            let of_child = list(&keys.identity, " AND ", |name, at| format!("{name} = ?{}", at + 1));
            reached.iter().try_for_each(|child| run(&of_child, child))?;
        } else if !reached.is_empty() {
            run(&of_key, &departure.old)?;
        }
        for child in reached {
            rows.entry(hash(&child)).and_modify(|pointers| pointers.retain(|it| it.0 != reference.from));
        }
        Ok(())
    }

    /// Whose child a row is that has the key which the departure numbered `at` has left. `None` if that is in doubt.
    fn owner(
        (at, departure, heir): (usize, &Departure, Option<Heir>),
        pointer: Option<Pointer>,
    ) -> Option<Owner> {
        match (heir, pointer) {
            (None, _) | (_, None) if departure.may_be_saved => None,
            (None, _) => Some(Owner::Departed),
            (_, Some(it)) => (it.is_meant && it.departures_before > at).then_some(Owner::Heir),
            (Some(heir), None) => (departure.new.is_some() || heir == Heir::Moved).then_some(Owner::Departed),
        }
    }
}

/// The same for any two values that a key could take for equal.
fn loose_hash(value: &Value) -> u64 {
    let number = |real: f64| hash(&[real.into()]);
    match value {
        &Value::Integer(integer) => number(integer as f64),
        Value::Text(text) => {
            text.trim().parse().map_or_else(|_| hash(&[text.trim_end().to_ascii_lowercase().into()]), number)
        }
        other => hash(std::slice::from_ref(other)),
    }
}

impl Departure {
    fn action(&self, reference: &Reference) -> Action {
        if self.new.is_some() { reference.on_update } else { reference.on_delete }
    }

    /// Whether some row has its old key, and its new one.
    fn held(&self, connection: &Connection, key: &Key) -> Result<Vec<bool>, Error> {
        [&self.old].into_iter().chain(&self.new).map(|it| key.is_there(connection, &self.table, it)).collect()
    }

    /// A deletion's action, for the children that `filter` finds by the first parameters.
    fn statement(
        &self,
        connection: &Connection,
        reference: &Reference,
        filter: &str,
        args: &[Value],
    ) -> Result<Stmt, Error> {
        let (child, from) = (quoted(&reference.child), &reference.from);
        let update = |value: &dyn Fn(usize) -> String| {
            format!(
                "UPDATE main.{child} SET {}",
                list(from, ", ", |name, at| format!("{name} = {}", value(at)))
            )
        };
        let start = match self.action(reference) {
            Action::None => unreachable!("nothing is due"),
            Action::SetNull => update(&|_| "NULL".into()),
            Action::SetDefault => {
                let columns = inspect(connection, "main", "table_xinfo", &reference.child)?;
                let find = |at: usize| columns.iter().find(|it| text(&it[1]).eq_ignore_ascii_case(&from[at]));
                update(&|at| format!("({})", find(at).and_then(|it| it[4].as_text()).unwrap_or("NULL")))
            }
            Action::Cascade => format!("DELETE FROM main.{child}"),
        };
        Ok(Stmt::new(format!("{start} WHERE {filter}")).with_args(args.to_vec()))
    }

    /// Nothing refers to its columns any more. That may be since they have other names.
    fn require_columns(&self, connection: &Connection, keys: &Keys) -> Result<(), Error> {
        let present = schema::columns(connection, "main", &self.table)?;
        if keys.referred_to.is_empty() || self.columns.iter().all(|it| present.contains(it)) {
            return Ok(());
        }
        Err(refusal(format_args!(
            "it deletes or changes a key of {}, and then renames its column. Save what only this copy has, and delete its files",
            self.table
        )))
    }

    fn refuse(&self, connection: &Connection, reference: &Reference) -> Result<(), Error> {
        let show = |value: &Value| {
            value.as_integer().map_or_else(|| value.as_text().unwrap_or("...").into(), |it| it.to_string())
        };
        let child = quoted(&reference.child);
        // A client can't push after any update of an INTEGER PRIMARY KEY.
        let cure = match reference.from.len() == 1
            && reference.from == schema::primary_key(connection, "main", &reference.child)?
        {
            true => format!("REPLACE INTO {child}"),
            false => format!(
                "UPDATE {child} SET {}",
                list(&reference.from, ", ", |name, _| format!("{name} = ..."))
            ),
        };
        Err(refusal(format_args!(
            "the key ({}) of {}, or its row, goes and comes back, as in a REPLACE, and has children that may be the old row's or the new \
             one's. In the copy, delete those that should go, give each of the others its parent by {cure}, even if that \
             changes nothing, and push again. If the copy lacks some of them, pull first",
            Vec::from_iter(self.old.iter().map(show)).join(", "),
            self.table,
        )))
    }
}

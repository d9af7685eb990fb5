//! What the schema's triggers mean for a push. A copy's own are [muted](tidewell_sql_text::Trigger::mute).
//!
//! A copy therefore lags in whatever triggers write, so that belongs to the server. A push may not insert into a table that a
//! trigger inserts into, or set a column that one updates. SQLite's authorizer says which those are.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;

use tidewell_engine::{Connection, is_hosts};
use tidewell_hrana::{Error, code};
use tidewell_schema_changes::schema::{column_names, inspect, text};
use tidewell_sql_text::{Trigger, quoted, tokens};
use tidewell_sqlite::sys::{SQLITE_DELETE, SQLITE_INSERT, SQLITE_UPDATE};

use crate::change::{Change, list};
use crate::refusal::{START_AFRESH, refusal};

/// Actions as the authorizer has them, each with its table, and its column if it is an update.
type Writes = BTreeSet<(c_int, String, Option<String>)>;

/// The triggers of one schema.
#[derive(Default)]
pub struct Triggers {
    tables: BTreeMap<String, Kinds>,
    /// Those of all views, which a copy runs itself.
    of_views: Kinds,
    none: Kinds,
    /// By table, what its triggers may write, and what any may write in it.
    reaches: BTreeMap<String, Writes>,
    owned: BTreeMap<String, Writes>,
    /// By table, the columns that an update sets, and another column: whether its triggers set that, and whether they read it.
    updates: BTreeMap<(String, Vec<String>, String), [bool; 2]>,
}

/// The kinds of trigger that a table has.
#[derive(Default)]
pub struct Kinds {
    /// All the names in them, in lower case.
    words: BTreeSet<String>,
    /// The columns after an `UPDATE OF`.
    pub named: BTreeSet<String>,
    pub fires_at_any_update: bool,
    /// One runs before its change, or at a deletion.
    pub can_tell_a_replace: bool,
    /// One has `RAISE(IGNORE)`.
    pub may_skip: bool,
    /// A deletion's has.
    pub may_keep_a_row: bool,
    /// One runs before an insert, and the copy hasn't run it just as the server would: it writes, reads a table or skips.
    pub needs_tried_values: bool,
    /// One says `OR IGNORE` or `REPLACE`.
    resolves_conflicts: bool,
}

impl Kinds {
    fn add(&mut self, sql: &str) {
        let all = Vec::from_iter(tokens(sql));
        let has = |first: &str, second: &str| all.windows(2).any(|it| it[0].is(first) && it[1].is(second));
        // These three words can be no bare names, and a trigger that names no time is a `BEFORE` one.
        let Some(at) = all.iter().position(|it| it.is_any(&["INSERT", "UPDATE", "DELETE"])) else { return };
        let (event, is_before) = (&all[at], !all[..at].last().is_some_and(|it| it.is("AFTER")));
        let named = all[at + 1..].iter().take_while(|it| !it.is("ON")).skip(1).step_by(2);
        let writes = Trigger::parse(sql).is_some_and(|it| it.writes());
        let skips = all.windows(3).any(|it| it[0].is("RAISE") && it[2].is("IGNORE"));
        let reads = all
            .windows(2)
            .any(|it| it[1].is("FROM") && !it[0].is("DISTINCT") || it[0].is("IN") && !it[1].is("("));
        self.words.extend(all.iter().map(|it| it.name().to_ascii_lowercase()));
        self.fires_at_any_update |= event.is("UPDATE") && named.clone().next().is_none();
        self.named.extend(named.map(|it| it.name().to_ascii_lowercase()));
        self.can_tell_a_replace |= is_before || event.is("DELETE");
        self.may_skip |= skips;
        self.may_keep_a_row |= skips && event.is("DELETE");
        self.needs_tried_values |= (writes || reads || skips) && is_before && event.is("INSERT");
        self.resolves_conflicts |= has("OR", "IGNORE") || has("OR", "REPLACE") || has("REPLACE", "INTO");
    }
}

/// What the triggers of a statement may write, beyond its `own` writes.
fn effects(connection: &Connection, sql: &str, mut own: Writes) -> Result<Writes, Error> {
    // One that doesn't fit the schema fails when it runs.
    let all = connection.writes_of(sql).or_else(|it| if is_hosts(&it) { Err(it) } else { Ok(Vec::new()) })?;
    let all = all.into_iter().map(|it| (it.action, it.table.1, it.column.map(|it| it.to_ascii_lowercase())));
    // A virtual table declares its columns when a connection first uses it.
    Ok(all.filter(|it| !own.remove(it) && it.1 != "sqlite_master").collect())
}

fn update(table: &str, columns: &[String]) -> String {
    format!("UPDATE main.{} SET {}", quoted(table), list(columns, ", ", |name, _| name + " = 0"))
}

fn effects_of_update(connection: &Connection, table: &str, columns: &[String]) -> Result<Writes, Error> {
    let own = columns.iter().map(|it| (SQLITE_UPDATE, table.to_owned(), Some(it.clone()))).collect();
    effects(connection, &update(table, columns), own)
}

/// What a table's triggers may write, at any change.
fn reach(connection: &Connection, table: &str) -> Result<Writes, Error> {
    let columns = column_names(&inspect(connection, "main", "table_info", table)?);
    let of = |action, sql: String| effects(connection, &sql, [(action, table.to_owned(), None)].into());
    let mut all = effects_of_update(connection, table, &columns)?;
    all.extend(of(SQLITE_INSERT, format!("INSERT INTO main.{} DEFAULT VALUES", quoted(table)))?);
    all.extend(of(SQLITE_DELETE, format!("DELETE FROM main.{}", quoted(table)))?);
    Ok(all)
}

impl Triggers {
    pub fn read(connection: &Connection) -> Result<Self, Error> {
        let find = "SELECT lower(tbl_name), sql, lower(tbl_name) IN \
            (SELECT lower(name) FROM main.sqlite_schema WHERE type = 'view') FROM main.sqlite_schema WHERE type = 'trigger'";
        let mut triggers = Self::default();
        for row in connection.run_own(find, &[])? {
            let kinds = match row[2].as_integer() {
                Some(1) => &mut triggers.of_views,
                _ => triggers.tables.entry(text(&row[0])).or_default(),
            };
            kinds.add(row[1].as_text().unwrap_or_default());
        }
        Ok(triggers)
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn on(&self, table: &str) -> &Kinds {
        self.tables.get(table).unwrap_or(&self.none)
    }

    /// Finds out what triggers write in a table, which the calls below need. The connection must have its actions off.
    pub fn learn(&mut self, connection: &Connection, table: &str) -> Result<(), Error> {
        let (mut owned, is_behind_a_view) = (Writes::new(), self.of_views.words.contains(table));
        for (writer, _) in self.tables.iter().filter(|it| is_behind_a_view || it.1.words.contains(table)) {
            if !self.reaches.contains_key(writer) {
                self.reaches.insert(writer.clone(), reach(connection, writer)?);
            }
            owned.extend(self.reaches[writer].iter().filter(|it| it.1 == table).cloned());
        }
        self.owned.insert(table.to_owned(), owned);
        Ok(())
    }

    fn own(&self, action: c_int, table: &str, column: Option<&str>) -> bool {
        let is_it = |it: &(c_int, String, Option<String>)| (it.0, it.2.as_deref()) == (action, column);
        self.owned.get(table).is_some_and(|all| all.iter().any(is_it))
    }

    /// Whether the table has triggers, or any sets its columns.
    pub fn bear_on(&self, table: &str) -> bool {
        self.tables.contains_key(table)
            || self.owned.get(table).is_some_and(|all| all.iter().any(|it| it.0 == SQLITE_UPDATE))
    }

    pub fn set(&self, table: &str, column: &str) -> bool {
        self.own(SQLITE_UPDATE, table, Some(column))
    }

    pub fn delete_from(&self, table: &str) -> bool {
        self.own(SQLITE_DELETE, table, None)
    }

    /// Refuses an insert or an update that writes what belongs to the server. An update may set such a column beside others
    /// whose own trigger sets it too, as with `updated_at`.
    pub fn require_not_owned(&mut self, connection: &Connection, change: &Change<'_>) -> Result<(), Error> {
        let table = &change.table;
        if change.action() == SQLITE_INSERT && self.own(SQLITE_INSERT, table, None) {
            return Err(refusal(format_args!(
                "it inserts into {table}, as a trigger does, and what triggers write belongs to the server. {START_AFRESH}. \
                 Send such a write through an ordinary client"
            )));
        }
        let (owned, free): (Vec<_>, Vec<_>) =
            change.set.iter().map(|it| it.0.clone()).partition(|it| self.set(table, it));
        for column in &owned {
            if free.is_empty() || !self.follow(connection, table, &free, column)?[0] {
                return Err(belongs_to_the_server(table, column));
            }
        }
        Ok(())
    }

    /// Whether it could matter to triggers if an update of `others` set this column too.
    pub fn heed(
        &mut self,
        connection: &Connection,
        table: &str,
        others: &[String],
        column: &str,
    ) -> Result<bool, Error> {
        Ok(self.on(table).named.contains(column) || self.follow(connection, table, others, column)?[1])
    }

    fn follow(
        &mut self,
        connection: &Connection,
        table: &str,
        others: &[String],
        column: &str,
    ) -> Result<[bool; 2], Error> {
        let key = (table.to_owned(), others.to_vec(), column.to_owned());
        if !self.updates.contains_key(&key) {
            let write = (SQLITE_UPDATE, table.to_owned(), Some(column.to_owned()));
            let sets = effects_of_update(connection, table, others)?.contains(&write);
            self.updates
                .insert(key.clone(), [sets, connection.may_read(&update(table, others), table, column)?]);
        }
        Ok(self.updates[&key])
    }

    /// Adds the cure to a change's error, if a trigger may have meant to resolve that conflict.
    pub fn explain(&self, mut error: Error) -> Error {
        let resolver = self.tables.iter().find(|it| it.1.resolves_conflicts).map(|it| it.0);
        // A virtual table names no constraint.
        let is_conflict = error.code.starts_with(code::SQLITE_CONSTRAINT)
            && (error.message.contains("constraint failed: ") || error.message == "constraint failed");
        if let Some(table) = resolver.filter(|_| is_conflict) {
            error.message += &format!(
                ". A push can't follow OR IGNORE or REPLACE in a trigger, as on {table}, since its own clause isn't sent and \
                 would override that. If the conflict is that trigger's, write it on the server with ON CONFLICT, or as a \
                 DELETE and an INSERT, and push again"
            );
        }
        error
    }
}

pub fn belongs_to_the_server(table: &str, column: &str) -> Error {
    refusal(format_args!(
        "it changes {table}.{column}, which a trigger sets, and what triggers write belongs to the server. {START_AFRESH}. \
         An upsert sends its whole row, so use an UPDATE of the other columns. Set that one through an ordinary client"
    ))
}

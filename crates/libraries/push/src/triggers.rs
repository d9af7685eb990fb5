//! Fires the server's triggers for a push's changes. A copy's own triggers are [muted](tidewell_sql_text::Trigger::mute).
//!
//! A copy therefore lags in whatever triggers write, so that belongs to the server. A push may not insert into a table that a
//! trigger inserts into, or set a column that one updates. SQLite's authorizer says which those are.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use tidewell_engine::{Connection, is_hosts};
use tidewell_hrana::{Error, Stmt};
use tidewell_schema_changes::schema::{column_names, inspect, text};
use tidewell_sql_text::{Trigger, quoted, tokens};
use tidewell_sqlite::sys::{SQLITE_DELETE, SQLITE_INSERT, SQLITE_UPDATE};

use super::change::{Change, Found, Writes};
use super::keys::list;
use crate::refusal::{START_AFRESH, refusal};
use crate::steps::Steps;

/// The triggers of one schema. The connection must have them on, and the actions of foreign keys off.
#[derive(Default)]
pub struct Triggers {
    /// The tables that have triggers, each with all the names in those, in lower case.
    words: BTreeMap<String, BTreeSet<String>>,
    /// The same for views. A copy runs their triggers itself.
    words_of_views: BTreeSet<String>,
    /// The tables with a trigger that writes before an insert or an update.
    early_writers: BTreeSet<String>,
    reaches: BTreeMap<String, Reach>,
    owned: BTreeMap<String, Writes>,
    /// By table, and the columns that an update sets.
    updates: BTreeMap<(String, Vec<String>), Writes>,
}

/// What a table's triggers may write, for each kind of change.
#[derive(Default)]
struct Reach {
    insert: Writes,
    update: Writes,
    delete: Writes,
}

/// Whether the schema has a trigger that a copy would have muted.
pub fn any_write(connection: &Connection) -> Result<bool, Error> {
    let all = connection.run_own("SELECT sql FROM main.sqlite_schema WHERE type = 'trigger'", &[])?;
    Ok(all.iter().filter_map(|row| Trigger::parse(row[0].as_text()?)).any(|it| it.writes()))
}

/// A trigger that names no time is a `BEFORE` one.
fn writes_before_a_row(sql: &str) -> bool {
    let head = Vec::from_iter(tokens(sql).take_while(|it| !it.is("ON")));
    let is_after = head.windows(2).any(|it| it[0].is("AFTER") && it[1].is_any(&["INSERT", "UPDATE"]));
    !is_after && !head.iter().any(|it| it.is("DELETE")) && Trigger::parse(sql).is_some_and(|it| it.writes())
}

/// What the triggers of a statement may write, beyond its `own` writes.
pub fn effects(connection: &Connection, sql: &str, mut own: Writes) -> Result<Writes, Error> {
    // One that doesn't fit the schema fails when it runs.
    let all = connection.writes_of(sql).or_else(|it| if is_hosts(&it) { Err(it) } else { Ok(Vec::new()) })?;
    let all = all.into_iter().map(|it| (it.action, it.table.1, it.column.map(|it| it.to_ascii_lowercase())));
    // A virtual table declares its columns when a connection first uses it.
    Ok(all.filter(|it| !own.remove(it) && it.1 != "sqlite_master").collect())
}

fn effects_of_update(connection: &Connection, table: &str, columns: &[String]) -> Result<Writes, Error> {
    let set = list(columns, ", ", |name, _| name + " = 0");
    let own = columns.iter().map(|it| (SQLITE_UPDATE, table.to_owned(), Some(it.clone()))).collect();
    effects(connection, &format!("UPDATE main.{} SET {set}", quoted(table)), own)
}

impl Reach {
    fn of(connection: &Connection, table: &str) -> Result<Self, Error> {
        let columns = column_names(&inspect(connection, "main", "table_info", table)?);
        let of = |action, sql: String| effects(connection, &sql, [(action, table.to_owned(), None)].into());
        Ok(Self {
            update: effects_of_update(connection, table, &columns)?,
            insert: of(SQLITE_INSERT, format!("INSERT INTO main.{} DEFAULT VALUES", quoted(table)))?,
            delete: of(SQLITE_DELETE, format!("DELETE FROM main.{}", quoted(table)))?,
        })
    }

    fn all(&self) -> impl Iterator<Item = &(i32, String, Option<String>)> {
        self.insert.iter().chain(&self.update).chain(&self.delete)
    }
}

impl Triggers {
    pub fn read(connection: &Connection) -> Result<Self, Error> {
        let find = "SELECT lower(tbl_name), sql, lower(tbl_name) IN \
            (SELECT lower(name) FROM main.sqlite_schema WHERE type = 'view') FROM main.sqlite_schema WHERE type = 'trigger'";
        let mut triggers = Self::default();
        for row in connection.run_own(find, &[])? {
            let words = match row[2].as_integer() {
                Some(1) => &mut triggers.words_of_views,
                _ => triggers.words.entry(text(&row[0])).or_default(),
            };
            let sql = row[1].as_text().unwrap_or_default();
            words.extend(tokens(sql).map(|it| it.name().to_ascii_lowercase()));
            if writes_before_a_row(sql) {
                triggers.early_writers.insert(text(&row[0]));
            }
        }
        Ok(triggers)
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn are_on(&self, table: &str) -> bool {
        self.words.contains_key(table)
    }

    /// Whether the table has triggers, or any writes to it.
    pub fn bear_on(&self, table: &str) -> bool {
        self.are_on(table) || self.owned.get(table).is_some_and(|it| !it.is_empty())
    }

    /// Whether the table's triggers could leave other rows for a `REPLACE` than for a deletion and a write.
    pub fn notice_a_replace(&self, table: &str) -> bool {
        self.early_writers.contains(table) || self.reaches.get(table).is_some_and(|it| !it.delete.is_empty())
    }

    /// Whether no trigger can give a row of the table a new value in this column.
    pub fn leave_alone(&self, table: &str, column: &str) -> bool {
        !self.own(SQLITE_INSERT, table, None) && !self.own(SQLITE_UPDATE, table, Some(column))
    }

    /// The tables that a change's triggers may delete from. An insert may be an upsert.
    pub fn may_delete_from(&self, change: &Change<'_>) -> impl Iterator<Item = &String> {
        let action = change.action();
        let fired = self.reaches.get(&change.table).into_iter().flat_map(move |it| match action {
            SQLITE_INSERT => vec![&it.insert, &it.update],
            SQLITE_UPDATE => vec![&it.update],
            _ => vec![&it.delete],
        });
        fired.flatten().filter(|it| it.0 == SQLITE_DELETE).map(|it| &it.1)
    }

    /// Whether [`judge`](Self::judge) and [`judge_pair`](Self::judge_pair) have all that they need from the authorizer.
    pub fn know(&self, table: &str) -> bool {
        self.is_empty() || self.owned.contains_key(table)
    }

    /// Finds out what triggers write in a table, and what its own triggers write.
    pub fn learn(&mut self, connection: &Connection, table: &str) -> Result<(), Error> {
        let (mut owned, is_behind_a_view) = (Writes::new(), self.words_of_views.contains(table));
        for (writer, _) in self.words.iter().filter(|it| is_behind_a_view || it.1.contains(table)) {
            if !self.reaches.contains_key(writer) {
                self.reaches.insert(writer.clone(), Reach::of(connection, writer)?);
            }
            owned.extend(self.reaches[writer].all().filter(|it| it.1 == table).cloned());
        }
        self.owned.insert(table.to_owned(), owned);
        Ok(())
    }

    fn own(&self, action: i32, table: &str, column: Option<&str>) -> bool {
        let is_it = |it: &(i32, String, Option<String>)| (it.0, it.2.as_deref()) == (action, column);
        self.owned.get(table).is_some_and(|all| all.iter().any(is_it))
    }

    /// Refuses a deletion and the `insert` of its key, unless they leave the same rows whatever the program wrote.
    ///
    /// A client sends these two changes for a `REPLACE`, for two statements, and for an upsert that a pull has replayed.
    pub fn judge_pair(
        &self,
        connection: &Connection,
        insert: &Change<'_>,
        may_be_upsert: bool,
    ) -> Result<(), Error> {
        let table = &insert.table;
        let writes = self.reaches.get(table).is_some_and(|it| it.all().next().is_some());
        if self.notice_a_replace(table) || may_be_upsert && writes {
            return Err(refusal(format_args!(
                "it deletes a row of {table} and inserts its key again, which may have been an upsert or a REPLACE, and \
                 triggers could leave other rows for each. {START_AFRESH}. Save such a row by UPDATE"
            )));
        }
        // An upsert that ran as an insert would bring back stale values that belong to the server.
        if may_be_upsert
            && let Found::Differs(columns) = insert.find(connection)?
            && let Some(column) = columns.iter().find(|it| self.own(SQLITE_UPDATE, table, Some(it)))
        {
            return Err(belongs_to_the_server(table, column));
        }
        Ok(())
    }

    /// Gives the statement to run for a change, or refuses one that writes what belongs to the server.
    ///
    /// A copy whose triggers aren't muted sends their deletions too, which would then be made twice.
    pub fn judge<'a>(
        &mut self,
        request: &mut dyn Steps,
        (change, stmt): (&Change<'_>, &'a Stmt),
        is_muted: bool,
    ) -> Result<Cow<'a, Stmt>, Error> {
        let (table, action) = (&change.table, change.action());
        if self.own(action, table, None) && (action == SQLITE_INSERT || !is_muted) {
            let verb = if action == SQLITE_INSERT { "inserts into" } else { "deletes from" };
            return Err(refusal(format_args!(
                "it {verb} {table}, as a trigger does, and what triggers write belongs to the server. {START_AFRESH}. \
                 Send such a write through an ordinary client"
            )));
        }
        let columns = match action {
            SQLITE_UPDATE => change.set.iter().map(|it| it.0.clone()).collect(),
            SQLITE_INSERT if self.bear_on(table) => {
                match request.between_steps(|connection| change.find(connection))? {
                    Found::Differs(columns) => columns,
                    Found::Same => Vec::new(),
                    Found::Nothing | Found::Row => return Ok(Cow::Borrowed(stmt)),
                }
            }
            _ => return Ok(Cow::Borrowed(stmt)),
        };
        let (owned, free): (Vec<_>, Vec<_>) =
            columns.iter().cloned().partition(|it| self.own(SQLITE_UPDATE, table, Some(it)));
        for column in &owned {
            if !request.between_steps(|connection| self.follows(connection, table, &free, column))? {
                return Err(belongs_to_the_server(table, column));
            }
        }
        // An upsert is sent as if it set every column, which would fire each `UPDATE OF`, and store the copy's stale values.
        let Some(narrow) = change.setting(stmt, &free) else { return Ok(Cow::Borrowed(stmt)) };
        if let Some(wide) = change.setting(stmt, &columns).filter(|_| !owned.is_empty()) {
            require_no_loss(request, change, [&wide, &narrow], &owned)?;
        }
        Ok(Cow::Owned(narrow))
    }

    /// Whether an update of some columns has a trigger that sets this one, as with `updated_at`.
    fn follows(
        &mut self,
        connection: &Connection,
        table: &str,
        others: &[String],
        column: &str,
    ) -> Result<bool, Error> {
        let key = (table.to_owned(), others.to_vec());
        if !others.is_empty() && !self.updates.contains_key(&key) {
            self.updates.insert(key.clone(), effects_of_update(connection, table, others)?);
        }
        let write = (SQLITE_UPDATE, table.to_owned(), Some(column.to_owned()));
        Ok(self.updates.get(&key).is_some_and(|it| it.contains(&write)))
    }
}

/// An upsert's value in an `owned` column is either stale or the program's own. It may be left out only if the trigger would
/// overwrite it in this very row, or gives the same value.
fn require_no_loss(
    request: &mut dyn Steps,
    change: &Change<'_>,
    [wide, narrow]: [&Stmt; 2],
    owned: &[String],
) -> Result<(), Error> {
    let mut keeps_after = |stmt| {
        request.connection().command("SAVEPOINT trial")?;
        request.execute(stmt)?;
        request.between_steps(|connection| {
            let row = change.read_after(connection, &list(owned, ", ", |name, _| name))?.unwrap_or_default();
            connection.command("ROLLBACK TO trial")?;
            connection.command("RELEASE trial")?;
            let kept = owned.iter().zip(row).filter(|(column, value)| change.given(column) == Some(value));
            Ok::<_, Error>(Vec::from_iter(kept.map(|it| it.0)))
        })
    };
    let kept = keeps_after(wide)?;
    let given_anyway = if kept.is_empty() { Vec::new() } else { keeps_after(narrow)? };
    let lost = kept.into_iter().find(|it| !given_anyway.contains(it));
    lost.map_or(Ok(()), |column| Err(belongs_to_the_server(&change.table, column)))
}

fn belongs_to_the_server(table: &str, column: &str) -> Error {
    refusal(format_args!(
        "it changes {table}.{column}, which a trigger sets, and what triggers write belongs to the server. {START_AFRESH}. \
         An upsert sends its whole row, so use an UPDATE of the other columns. Set that one through an ordinary client"
    ))
}

//! Keeps a temporary table or view from hiding a real one until its stream closes behind the request.
//!
//! Its program can't see that it is gone, and its next statement would reach the real table. A request that drops it again
//! shows that it knows.

use std::collections::BTreeSet;

use tidewell_hrana::{Error, code};
use tidewell_schema_changes::Savepoints;
use tidewell_sql_text::{Kind, TableChange, TableName, quoted, tokens};

use super::request::Request;

/// The temporary tables and views that some statements create, and leave. Names are in lower case.
#[derive(Default)]
pub(super) struct Left {
    names: BTreeSet<String>,
    /// The real ones that they drop, and don't make again.
    gone: BTreeSet<String>,
    /// Each name that has entered or left one of those sets, so that a rollback can be followed.
    changes: Vec<(Set, String)>,
    /// How many changes came before the open transaction, and before each savepoint.
    begun_at: Option<usize>,
    savepoints: Savepoints<usize>,
}

#[derive(Clone, Copy)]
enum Set {
    Names,
    Gone,
}

fn is_temp(schema: &str) -> bool {
    schema.eq_ignore_ascii_case("temp")
}

/// The name of the table or view that a statement creates, and whether it is temporary.
fn creation(sql: &str) -> Option<(String, bool)> {
    let mut words = tokens(sql);
    words.accept("CREATE").then_some(())?;
    let is_declared = words.accept("TEMP") || words.accept("TEMPORARY");
    words.accept("VIRTUAL");
    (words.accept("TABLE") || words.accept("VIEW")).then_some(())?;
    let table = TableName::after(&["IF", "NOT", "EXISTS"], words)?;
    Some((table.name.to_ascii_lowercase(), is_declared || table.schema.as_deref().is_some_and(is_temp)))
}

/// The name of the temporary table or view that a statement creates.
pub(super) fn created(sql: &str) -> Option<String> {
    creation(sql).and_then(|(name, is_temporary)| is_temporary.then_some(name))
}

fn dropped(sql: &str) -> Option<TableName> {
    let mut words = tokens(sql);
    (words.accept("DROP") && (words.accept("TABLE") || words.accept("VIEW"))).then_some(())?;
    TableName::after(&["IF", "EXISTS"], words)
}

impl Left {
    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub fn has(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    fn may_hide(&self, name: &str) -> bool {
        self.has(name) && !self.gone.contains(name)
    }

    pub fn follow(&mut self, sql: &str, kind: Kind) {
        match kind {
            Kind::Commit | Kind::Rollback => {
                if let Some(count) = self.begun_at.take().filter(|_| kind == Kind::Rollback) {
                    self.undo(count);
                }
                self.savepoints = Savepoints::default();
            }
            Kind::Savepoint => {
                let mut count = self.changes.len();
                self.savepoints.follow(sql, false, &mut count);
                self.undo(count);
            }
            Kind::Other => self.follow_schema(sql),
            _ if kind.may_begin() => self.begun_at = Some(self.changes.len()),
            _ => {}
        }
    }

    fn follow_schema(&mut self, sql: &str) {
        let new = if let Some(table) = dropped(sql) {
            if !self.remove(&table) && table.schema.is_some_and(|it| it.eq_ignore_ascii_case("main")) {
                self.put(Set::Gone, table.name.to_ascii_lowercase(), true);
            }
            None
        } else if let Some(TableChange::Rename(table, new_name)) = TableChange::parse(sql) {
            Some((new_name.to_ascii_lowercase(), self.remove(&table)))
        } else {
            creation(sql)
        };
        match new {
            Some((name, true)) => _ = self.put(Set::Names, name, true),
            Some((name, false)) => _ = self.put(Set::Gone, name, false),
            None => {}
        }
    }

    fn remove(&mut self, table: &TableName) -> bool {
        table.schema.as_deref().is_none_or(is_temp)
            && self.put(Set::Names, table.name.to_ascii_lowercase(), false)
    }

    fn set(&mut self, set: Set) -> &mut BTreeSet<String> {
        match set {
            Set::Names => &mut self.names,
            Set::Gone => &mut self.gone,
        }
    }

    /// Returns whether that changes the set.
    fn put(&mut self, set: Set, name: String, is_in: bool) -> bool {
        let has_changed =
            if is_in { self.set(set).insert(name.clone()) } else { self.set(set).remove(&name) };
        self.changes.extend(has_changed.then_some((set, name)));
        has_changed
    }

    /// Keeps the first `count` changes.
    fn undo(&mut self, count: usize) {
        while self.changes.len() > count
            && let Some((set, name)) = self.changes.pop()
        {
            if !self.set(set).remove(&name) {
                self.set(set).insert(name);
            }
        }
    }
}

impl Request<'_> {
    /// Due before a `CREATE` or an `ALTER`.
    pub(super) fn check_hiding(&mut self, sql: &str) -> Result<(), Error> {
        let name = created(sql).or_else(|| match TableChange::parse(sql)? {
            TableChange::Rename(_, new_name) => Some(new_name.to_ascii_lowercase()),
            _ => None,
        });
        let Some(name) = name else { return Ok(()) };
        if !self.unused()?.is_some_and(|unused| unused.left.may_hide(&name)) {
            return Ok(());
        }
        let error = match self.describe(&format!("SELECT 1 FROM main.{}", quoted(&name))) {
            Err(error) if error.message.starts_with("no such table") => return Ok(()),
            // A query also finds a function such as `json_each`, whose name is free for a table.
            _ if self.describe(&format!("CREATE TABLE main.{} (x)", quoted(&name))).is_ok() => return Ok(()),
            Err(error) => error,
            Ok(_) => {
                let message = format!(
                    "the temporary {name:.100} would be gone after this request, since its client closes the stream, and \
                    later statements would reach the real one. Drop it at the end of the script or batch, or give it \
                    another name"
                );
                Error::new(code::SQL_INPUT_ERROR, message)
            }
        };
        Err(*self.hiding.insert(Box::new(error)).clone())
    }
}

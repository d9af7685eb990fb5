//! Keeps a temporary table or view from hiding a real one until its stream closes behind the request.
//!
//! Its program can't see that it is gone, and its next statement would reach the real table. A request that drops it again
//! shows that it knows.

use std::collections::BTreeSet;

use tidewell_hrana::{Error, code};

use super::request::Request;
use crate::sql::{Kind, TableChange, TableName, quoted, tokens};

/// The temporary tables and views that some statements create, and leave. Names are in lower case.
#[derive(Default)]
pub(super) struct Left {
    names: BTreeSet<String>,
    /// Whether a `ROLLBACK` would undo them all.
    are_uncommitted: bool,
}

fn is_temp(schema: &str) -> bool {
    schema.eq_ignore_ascii_case("temp")
}

/// The name of the temporary table or view that a statement creates.
pub(super) fn created(sql: &str) -> Option<String> {
    let mut words = tokens(sql);
    words.accept("CREATE").then_some(())?;
    let is_declared = words.accept("TEMP") || words.accept("TEMPORARY");
    words.accept("VIRTUAL");
    (words.accept("TABLE") || words.accept("VIEW")).then_some(())?;
    let table = TableName::after(&["IF", "NOT", "EXISTS"], words)?;
    (is_declared || table.schema.as_deref().is_some_and(is_temp)).then(|| table.name.to_ascii_lowercase())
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

    pub fn follow(&mut self, sql: &str, kind: Kind) {
        match kind {
            Kind::Commit => self.are_uncommitted = false,
            Kind::Rollback if self.are_uncommitted => *self = Self::default(),
            Kind::Other if let Some(name) = created(sql) => _ = self.names.insert(name),
            Kind::Other if let Some(table) = dropped(sql) => _ = self.remove(&table),
            Kind::Other => {
                if let Some(TableChange::Rename(table, new_name)) = TableChange::parse(sql)
                    && self.remove(&table)
                {
                    self.names.insert(new_name.to_ascii_lowercase());
                }
            }
            Kind::Savepoint => {}
            _ if kind.may_begin() => self.are_uncommitted = self.is_empty(),
            _ => {}
        }
    }

    fn remove(&mut self, table: &TableName) -> bool {
        table.schema.as_deref().is_none_or(is_temp) && self.names.remove(&table.name.to_ascii_lowercase())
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
        if !self.unused()?.is_some_and(|unused| unused.left.has(&name)) {
            return Ok(());
        }
        let error = match self.describe(&format!("SELECT 1 FROM main.{}", quoted(&name))) {
            Err(error) if error.message.starts_with("no such table") => return Ok(()),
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

//! What a statement claims. Its program gives the keys, and SQLite's authorizer the columns.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewell_budget::Reservation;
use tidewell_claims::{Claim, Columns, Key, Shape, Statement, Table, digest};
use tidewell_hrana::{Error, Stmt};
use tidewell_sql_text::{Kind, ROWID_FUNCTION};
use tidewell_sqlite::{SqliteError, sys};

use super::lookups::{Lookups, Purpose, key_of};
use super::{Connection, Numbering, Plan};
use crate::files::SchemaVersion;
use crate::policy::digest_of_name;

/// For each database.
const FOOTPRINTS_MAX: usize = 256;
const NAMES_MAX: usize = 4096;
/// For each statement.
const TABLES_MAX: usize = 16;
const VALUES_MAX: usize = 32;

/// The default claims nothing.
#[derive(Default)]
pub struct Footprint {
    pub shape: Shape,
    /// It inserts rows whose rowids can't be reserved.
    pub needs_lock: bool,
    lookups: Lookups,
    /// Each with the lookup that has its key.
    claims: Vec<(Claim, Option<usize>)>,
    appends: Option<(Table, u32)>,
    _memory: Option<Reservation>,
}

impl Footprint {
    /// With `stmt`'s arguments.
    pub fn statement(&self, stmt: &Stmt) -> Statement {
        let keyed = |&(claim, lookup): &(Claim, Option<usize>)| match lookup {
            Some(at) => {
                let (root, _) = self.lookups.trees().nth(at).expect("a claim's lookup is its statement's");
                Claim { key: Key::new(root, self.lookups.equal_key(at, stmt).map(digest)), ..claim }
            }
            None => claim,
        };
        let values = stmt.args.iter().chain(stmt.named_args.iter().map(|arg| &arg.value));
        Statement {
            shape: self.shape,
            claims: self.claims.iter().map(keyed).collect(),
            appends: self.appends,
            values: values.filter_map(key_of).take(VALUES_MAX).map(digest).collect(),
        }
    }
}

/// One database's, by the digests of their texts.
#[derive(Default)]
pub struct Footprints(Mutex<Option<Box<Known>>>);

#[derive(Default)]
struct Known {
    schema: Option<SchemaVersion>,
    by_text: FxHashMap<u64, Arc<Footprint>>,
    tables_by_root: FxHashMap<u32, u64>,
    /// Each table's columns, by their digests, in the order in which they were met.
    columns: FxHashMap<u64, Vec<u64>>,
    names: usize,
}

/// What a statement does with one table.
#[derive(Default)]
struct Use {
    read: Columns,
    written: Columns,
}

impl Known {
    fn column(&mut self, table: u64, column: u64) -> Columns {
        let columns = self.columns.entry(table).or_default();
        Columns::numbered(columns.iter().position(|it| *it == column).unwrap_or_else(|| {
            self.names += 1;
            columns.push(column);
            columns.len() - 1
        }))
    }
}

impl Footprints {
    fn with<T>(&self, work: impl FnOnce(&mut Known) -> T) -> T {
        work(self.0.lock().get_or_insert_default())
    }

    pub fn get(&self, text: &str) -> Option<Arc<Footprint>> {
        let text = digest(text);
        self.with(|known| known.by_text.get(&text).cloned())
    }

    /// Forgets them all, unless they were made for the schema that `connection` has last seen.
    pub fn follow_schema(&self, connection: &Connection) {
        let schema = connection.file().schema_version();
        self.with(|known| {
            if known.schema != schema || known.names > NAMES_MAX {
                *known = Known { schema, ..Known::default() };
            }
        });
    }

    /// `text` holds one query, `INSERT`, `UPDATE` or `DELETE`, and `connection` has begun a statement. One that can't be
    /// prepared claims nothing.
    pub fn learn(
        &self,
        connection: &mut Connection,
        text: &str,
        kind: Kind,
    ) -> Result<Arc<Footprint>, Error> {
        self.follow_schema(connection);
        let footprint = Arc::new(self.examine(connection, text, kind).unwrap_or_default());
        connection.file().check()?;
        self.with(|known| {
            if known.by_text.len() >= FOOTPRINTS_MAX {
                known.by_text.clear();
            }
            known.by_text.insert(digest(text), footprint.clone());
        });
        Ok(footprint)
    }

    fn examine(&self, connection: &mut Connection, text: &str, kind: Kind) -> Result<Footprint, Error> {
        connection.hooks().policy.read.replace(Some(BTreeSet::new()));
        let examined = connection.examine(text);
        let read = connection.hooks().policy.read.take().unwrap_or_default();
        let (writes, gives_rows) =
            examined.map(|(writes, statement)| (writes, !statement.columns().is_empty()))?;
        let mut uses = BTreeMap::<u64, Use>::new();
        self.with(|known| {
            for (table, column) in read {
                let used = uses.entry(table).or_default();
                used.read = used.read | known.column(table, column);
            }
            for write in &writes {
                let table = digest_of_name(&write.table.1);
                let column = write.column.as_ref().filter(|_| write.action == sys::SQLITE_UPDATE);
                let used = uses.entry(table).or_default();
                used.written =
                    used.written | column.map_or(Columns::ALL, |it| known.column(table, digest_of_name(it)));
            }
        });

        let mut footprint = Footprint { lookups: Lookups::of(connection, text), ..Footprint::default() };
        let trees =
            footprint.lookups.trees().map(|(root, purpose)| Ok((self.table_of(connection, root)?, purpose)));
        let trees = trees.collect::<Result<Vec<_>, Error>>()?;
        for (&table, &Use { read, written }) in uses.iter().take(TABLES_MAX) {
            let read = read | Columns::EXISTENCE;
            // A write without `RETURNING` is told only how many rows it has changed.
            let told = match (gives_rows, written.is_empty()) {
                (true, false) => read,
                (true, true) if kind != Kind::Insert => read,
                (_, false) => Columns::EXISTENCE,
                (_, true) => Columns::NONE,
            };
            let blind = Claim { written, ..Claim::on(Table(table)) };
            let lookups = trees.iter().enumerate().filter(|(_, (its_table, _))| *its_table == table);
            let mut reads_by_key = false;
            for (at, (_, purpose)) in lookups {
                reads_by_key |= *purpose == Purpose::Read;
                let claim = if *purpose == Purpose::Read { Claim { told, read, ..blind } } else { blind };
                footprint.claims.push((claim, Some(at)));
            }
            if !reads_by_key {
                let claim = if kind == Kind::Insert { blind } else { Claim { told, read, ..blind } };
                footprint.claims.push((claim, None));
            }
        }
        if kind != Kind::Query {
            let plan = Plan::of(connection, text, kind)?;
            let strays = plan.strays.iter().take(TABLES_MAX);
            footprint.claims.extend(strays.map(|table| (Claim::moving_end_of(*table), None)));
            footprint.needs_lock = matches!(plan.numbering, Numbering::Natural);
            if let Numbering::Reserved { table, rewritten } = &plan.numbering {
                let rows = memchr::memmem::find_iter(rewritten.as_bytes(), ROWID_FUNCTION.to_bytes()).count();
                footprint.appends = Some((table.name, rows as u32));
                footprint.claims.push((Claim::reading_end_of(table.name), None));
            }
        }
        footprint.shape = Shape(digest((&footprint.claims, Vec::from_iter(footprint.lookups.trees()))));
        let bytes = size_of::<Footprint>() + size_of_val(&footprint.claims[..]) + footprint.lookups.bytes();
        let memory = Reservation::exactly(&connection.file().budget, bytes);
        Ok(Footprint { _memory: Some(memory.ok_or_else(SqliteError::out_of_memory)?), ..footprint })
    }

    fn table_of(&self, connection: &Connection, root: u32) -> Result<u64, Error> {
        if let Some(table) = self.with(|known| known.tables_by_root.get(&root).copied()) {
            return Ok(table);
        }
        let find = "SELECT tbl_name FROM main.sqlite_schema WHERE rootpage = ? LIMIT 1";
        let found = connection.run_own(find, &[i64::from(root).into()])?;
        let table = digest_of_name(found.first().and_then(|row| row[0].as_text()).unwrap_or_default());
        self.with(|known| {
            known.names += 1;
            known.tables_by_root.insert(root, table);
        });
        Ok(table)
    }
}

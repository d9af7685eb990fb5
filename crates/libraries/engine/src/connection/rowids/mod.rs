//! Rowids for transactions that overlap.
//!
//! SQLite gives a new row its table's highest rowid plus one. Two transactions that insert side by side would be told
//! the same, and the second could never be replayed. So once a database has had a concurrent transaction, every
//! `INSERT` takes its rowids from counters that all open transactions share, and a replay takes the same again.
//!
//! The counters last only while some transaction uses them, so a lone writer starts from the rowid that SQLite would give.
//! A reservation is a hint and no more: a replay checks that each of its rowids is still free.

mod plan;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewell_core::Position;
use tidewell_hrana::Error;

use self::plan::Table;
pub use self::plan::{Numbering, Plan, Plans};
use crate::connection::Connection;
use crate::files::SchemaVersion;

/// One database's.
#[derive(Default)]
pub struct Rowids {
    is_used: AtomicBool,
    /// The last commit that may have added rows before that.
    unwatched_at: AtomicU64,
    counters: Mutex<Weak<Mutex<Counters>>>,
}

#[derive(Default)]
struct Counters {
    leases: u64,
    /// By their names in lower case.
    tables: BTreeMap<Arc<str>, Counter>,
}

#[derive(Default)]
struct Counter {
    /// The highest rowid that was reserved, and the lease that has it.
    highest: Option<(i64, u64)>,
    /// The highest that any other lease has.
    second: Option<i64>,
    /// The last commit that may have added a row without a reservation.
    stray_at: Position,
}

impl Counter {
    fn highest_of_others(&self, lease: u64) -> Option<i64> {
        self.highest.and_then(|(rowid, holder)| if holder == lease { self.second } else { Some(rowid) })
    }

    fn give(&mut self, rowid: i64, lease: u64) {
        self.second = self.highest_of_others(lease);
        self.highest = Some((self.highest.map_or(rowid, |(highest, _)| highest.max(rowid)), lease));
    }
}

/// One transaction's use of the counters. It must begin before the transaction's snapshot, so that the counters cover
/// every row that the snapshot lacks.
#[derive(Clone)]
pub struct Lease {
    counters: Arc<Mutex<Counters>>,
    number: u64,
}

impl Rowids {
    pub fn is_used(&self) -> bool {
        self.is_used.load(Relaxed)
    }

    /// A statement that sees this position may add rows, and has no lease.
    pub fn note_unwatched(&self, seen: Position) {
        self.unwatched_at.fetch_max(seen.next().0, Relaxed);
    }

    pub fn lease(&self) -> Lease {
        self.is_used.store(true, Relaxed);
        let mut current = self.counters.lock();
        let counters = current.upgrade().unwrap_or_default();
        *current = Arc::downgrade(&counters);
        let number = {
            let mut counters = counters.lock();
            counters.leases += 1;
            counters.leases
        };
        Lease { counters, number }
    }
}

impl Lease {
    fn with<T>(&self, table: &Arc<str>, work: impl FnOnce(&mut Counter) -> T) -> T {
        work(self.counters.lock().tables.entry(table.clone()).or_default())
    }

    /// A rowid above `floor` and above all that others have. `None` if there is no such number.
    fn reserve(&self, table: &Arc<str>, floor: Option<i64>) -> Option<i64> {
        self.with(table, |counter| {
            let others = counter.highest_of_others(self.number);
            let rowid = floor.unwrap_or(0).max(others.unwrap_or(i64::MIN)).checked_add(1)?;
            counter.give(rowid, self.number);
            Some(rowid)
        })
    }

    fn note_stray(&self, table: &Arc<str>, commit: Position) {
        self.with(table, |counter| counter.stray_at = counter.stray_at.max(commit));
    }
}

/// The rowids that one statement reserved.
#[derive(Clone, Default)]
pub struct Reserved {
    /// Each with its row's number, in order.
    rowids: Vec<(i64, i64)>,
    /// The position that the statement saw.
    seen: Position,
    schema: Option<SchemaVersion>,
}

impl Reserved {
    /// The most that the statement in `text` can need. Each row begins with a parenthesis, and the list doubles.
    pub fn bytes_max(text: &str) -> usize {
        2 * size_of::<(i64, i64)>() * memchr::memchr_iter(b'(', text.as_bytes()).count()
    }
}

/// The state behind the SQL function, while one `INSERT` runs.
pub struct Draw {
    lease: Lease,
    table: Arc<str>,
    reserved: Reserved,
    is_replay: bool,
    /// As its [`Plan`] says. A call for a rowid can't fail, and a reserved rowid is free.
    pub has_journal: bool,
    /// The next rowid must be above this.
    floor: Option<i64>,
    /// The last row that took one. SQLite asks a second time for a `BEFORE` trigger.
    last: Option<(i64, i64)>,
    /// A replay couldn't give some row the rowid that it had.
    has_failed: bool,
}

impl Draw {
    /// Due before the statement in `text` runs. Gives the SQL to run, or `None` if `replayed` has a rowid that is no
    /// longer free.
    pub fn begin<'a>(
        connection: &mut Connection,
        rowids: &Rowids,
        lease: &Lease,
        (text, plan): (&'a str, &'a Plan),
        replayed: Option<&Reserved>,
    ) -> Result<Option<&'a str>, Error> {
        let seen = connection.file().snapshot().position();
        plan.strays.iter().for_each(|table| lease.note_stray(table, seen.next()));
        let Numbering::Reserved { table, rewritten } = &plan.numbering else { return Ok(Some(text)) };
        let floor = match replayed {
            Some(reserved) if !are_free(connection, rowids, lease, table, reserved)? => return Ok(None),
            Some(_) => None,
            None => table.look(connection, 0)?.highest,
        };
        let (rowids, schema) = (replayed.map(|it| it.rowids.clone()), connection.file().schema_version());
        connection.hooks().draw.replace(Some(Self {
            lease: lease.clone(),
            table: table.name.clone(),
            reserved: Reserved { rowids: rowids.unwrap_or_default(), seen, schema },
            is_replay: replayed.is_some(),
            has_journal: plan.has_journal,
            floor,
            last: None,
            has_failed: false,
        }));
        Ok(Some(rewritten))
    }

    /// Due after it. `None` if a replay's rows didn't get their rowids.
    pub fn end(connection: &Connection) -> Option<Reserved> {
        match connection.hooks().draw.take() {
            Some(draw) => (!draw.has_failed).then_some(draw.reserved),
            None => Some(Reserved::default()),
        }
    }

    /// A row has a rowid of the user's choosing.
    pub fn note_given(&mut self, rowid: i64) {
        self.floor = self.floor.max(Some(rowid));
        self.lease.note_stray(&self.table, self.reserved.seen.next());
    }

    /// `None` leaves the choice to SQLite.
    pub fn rowid_for(&mut self, row: i64) -> Option<i64> {
        if let Some((_, rowid)) = self.last.filter(|(last, _)| *last == row) {
            return Some(rowid);
        }
        let rowids = &mut self.reserved.rowids;
        let rowid = if self.is_replay {
            let found = rowids.binary_search_by_key(&row, |(row, _)| *row).ok().map(|at| rowids[at].1);
            found.filter(|rowid| Some(*rowid) > self.floor)
        } else {
            self.lease.reserve(&self.table, self.floor).inspect(|rowid| rowids.push((row, *rowid)))
        };
        self.has_failed |= self.is_replay && rowid.is_none();
        self.floor = self.floor.max(rowid);
        self.last = rowid.map(|rowid| (row, rowid));
        rowid
    }
}

/// It can't be left to SQLite to find out, since `OR REPLACE` or an upsert would change the other row instead.
fn are_free(
    connection: &mut Connection,
    rowids: &Rowids,
    lease: &Lease,
    table: &Table,
    reserved: &Reserved,
) -> Result<bool, Error> {
    // A row that has come and gone leaves no trace, and `AUTOINCREMENT` must not give its rowid again.
    let stray_at =
        || lease.with(&table.name, |it| it.stray_at).max(Position(rowids.unwatched_at.load(Relaxed)));
    // A restore or a rename brings a table whose rows no counter saw.
    let may_be_another = connection.file().schema_version() != reserved.schema;
    let is_in_doubt = table.never_reuses && (may_be_another || stray_at() > reserved.seen);
    for &(_, rowid) in &reserved.rowids {
        let look = table.look(connection, rowid)?;
        if look.is_taken || is_in_doubt && look.highest >= Some(rowid) {
            return Ok(false);
        }
    }
    Ok(true)
}

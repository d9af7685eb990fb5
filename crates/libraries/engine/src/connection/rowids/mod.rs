//! Rowids for transactions that overlap.
//!
//! SQLite gives a new row its table's highest rowid plus one. Two transactions that insert side by side would be told
//! the same, and the second could never be replayed. So while a database has concurrent transactions, every `INSERT`
//! takes its rowids from its [`Ticket`], and a replay takes the same again.
//!
//! A reservation is a hint and no more. A replay gives a row its rowid only if that is still above all in its table. So
//! rowids commit in order, and `AUTOINCREMENT` gives none twice, whoever else has added rows.

mod plan;

use std::sync::Arc;

use tidewell_claims::{Table, Ticket};
use tidewell_hrana::Error;

pub use self::plan::{Numbering, Plan, Plans};
use crate::connection::Connection;
use crate::policy::digest_of_name;

/// The rowids that one statement reserved.
#[derive(Clone, Default)]
pub struct Reserved {
    /// Each with its row's number, in order.
    rowids: Vec<(i64, i64)>,
}

impl Reserved {
    /// The most that the statement in `text` can need. Each row begins with a parenthesis, and the list doubles.
    pub fn bytes_max(text: &str) -> usize {
        2 * size_of::<(i64, i64)>() * memchr::memchr_iter(b'(', text.as_bytes()).count()
    }
}

/// The state behind the SQL function, while one `INSERT` runs.
pub struct Draw {
    ticket: Arc<Ticket>,
    table: Table,
    /// The table's root, unless it never gives a rowid twice, or its transaction has changed the schema.
    reusing_root: Option<u32>,
    reserved: Reserved,
    is_replay: bool,
    /// As its [`Plan`] says. A call for a rowid can't fail, and a reserved rowid is free.
    pub has_journal: bool,
    /// The next rowid must be above this.
    floor: Option<i64>,
    /// A row leaves no gap if it follows this. It lags `floor` after rows that took a rowid and were not added.
    highest_stored: i64,
    /// The last row that took one. SQLite asks a second time for a `BEFORE` trigger.
    last: Option<(i64, i64)>,
    /// A replay couldn't give some row the rowid that it had.
    has_failed: bool,
}

impl Draw {
    /// Due before the statement in `text` runs. Gives the SQL to run.
    pub fn begin<'a>(
        connection: &mut Connection,
        ticket: &Arc<Ticket>,
        (text, plan): (&'a str, &'a Plan),
        replayed: Option<&Reserved>,
    ) -> Result<&'a str, Error> {
        let Numbering::Reserved { table, rewritten } = &plan.numbering else { return Ok(text) };
        let (highest, cookie) = (table.highest(connection)?, connection.handle().schema_cookie());
        let reusing_root = table.reusing_root.filter(|_| connection.file().has_schema(cookie));
        let lowest = reusing_root.and_then(|root| connection.file().lowest_rowid(cookie, root));
        let floor = highest.max(lowest.map(|lowest| lowest - 1));
        connection.hooks().draw.replace(Some(Self {
            ticket: ticket.clone(),
            table: table.name,
            reusing_root,
            reserved: replayed.cloned().unwrap_or_default(),
            is_replay: replayed.is_some(),
            has_journal: plan.has_journal,
            floor,
            highest_stored: floor.unwrap_or(0),
            last: None,
            has_failed: false,
        }));
        connection.handle().note_new_rows(reusing_root.is_some());
        Ok(rewritten)
    }

    /// Due after it. `None` if a replay's rows didn't get their rowids.
    pub fn end(connection: &Connection) -> Option<Reserved> {
        connection.handle().note_new_rows(false);
        connection.file().settle_gap(connection.handle().counters().changes > 0);
        match connection.hooks().draw.take() {
            Some(draw) => (!draw.has_failed).then_some(draw.reserved),
            None => Some(Reserved::default()),
        }
    }

    /// A row has a rowid of the user's choosing.
    pub fn note_given(&mut self, rowid: i64) {
        self.floor = self.floor.max(Some(rowid));
        if !self.is_replay {
            self.ticket.note_rowid(self.table, rowid);
        }
    }

    /// Some table has a new row. Gives that with the table's root, if its reserved rowid has left a gap below it.
    pub fn note_stored(&mut self, table: &[u8], rowid: i64) -> Option<(u32, i64)> {
        if Table(digest_of_name(table)) != self.table {
            return None;
        }
        let is_reserved = || self.reserved.rowids.binary_search_by_key(&rowid, |(_, rowid)| *rowid).is_ok();
        let is_above_gap = rowid.saturating_sub(1) > self.highest_stored && is_reserved();
        self.highest_stored = self.highest_stored.max(rowid);
        self.reusing_root.zip(is_above_gap.then_some(rowid))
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
            self.ticket
                .reserve(self.table, self.floor.unwrap_or(0))
                .inspect(|rowid| rowids.push((row, *rowid)))
        };
        self.has_failed |= self.is_replay && rowid.is_none();
        self.floor = self.floor.max(rowid);
        self.last = rowid.map(|rowid| (row, rowid));
        rowid
    }
}

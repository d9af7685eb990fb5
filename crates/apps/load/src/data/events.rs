//! A realistic hot writer's table: small rows, a unique index on a random UUID, and an index on time.
//!
//! A row is a pure function of its number and of whether it has been revised, so any row can be checked.

use std::{collections::VecDeque, ops::Range};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use super::{
    field::{Field, values},
    stream::Streamed,
    tree::Entries,
};
use crate::{
    client::{
        Statement, Value,
        hrana::{AfterDoubt, Database},
    },
    pace::mix,
};

/// With the UUID and two numbers, a row has 200 to 500 bytes.
const BODY_BYTES: Range<u64> = 148..448;
const OTHER_BYTES: u64 = 52;
const FILE_BYTES_PER_ROW: u64 = 440;
pub const COMMIT_BYTES: Range<u64> = 30_000..100_000;
const FIRST_MS: u64 = 1_700_000_000_000;
/// A row is revised once this many later commits have been acknowledged.
const REVISED_AFTER_COMMITS: usize = 100;
const ROWS_COMPARED: usize = 1000;

#[derive(Clone, Copy)]
pub struct Table {
    pub size_mb: u64,
    /// One part in this many of each body is random, and the rest repeats.
    pub compressibility: u64,
    /// Whether a few accounts are far busier than the rest, and an index has each one's rows in order of time.
    pub has_feeds: bool,
}

impl Table {
    pub fn name(self) -> String {
        format!(
            "{}-{}m-c{}",
            if self.has_feeds { "feeds" } else { "events" },
            self.size_mb,
            self.compressibility
        )
    }

    fn rows(self) -> u64 {
        (self.size_mb << 20) / FILE_BYTES_PER_ROW
    }

    fn body(self, row: u64, is_revised: bool) -> Field {
        let row = row | u64::from(is_revised) << 40;
        let bytes = (BODY_BYTES.start + mix(row | 2 << 60) % (BODY_BYTES.end - BODY_BYTES.start)) as usize;
        Field::Body { row, bytes, random_bytes: bytes / self.compressibility as usize }
    }

    fn bytes(self, row: u64, is_revised: bool) -> u64 {
        self.body(row, is_revised).stored_as().1 as u64 + OTHER_BYTES
    }

    fn fields(self, row: u64, is_revised: bool) -> [Field; 4] {
        let skew = if self.has_feeds { mix(row | 5 << 60) % 20 } else { 0 };
        let (created, account) =
            (Field::Integer(FIRST_MS + row), Field::Integer(mix(row | 4 << 60) >> 44 >> skew));
        [Field::Uuid { seed: row }, created, account, self.body(row, is_revised)]
    }

    pub fn file(self) -> Result<Streamed> {
        let mut schema = vec![
            "CREATE TABLE events (id INTEGER PRIMARY KEY, uuid TEXT NOT NULL, created INTEGER NOT NULL, \
             account INTEGER NOT NULL, body TEXT NOT NULL)",
            "CREATE UNIQUE INDEX events_by_uuid ON events (uuid)",
            "CREATE INDEX events_by_created ON events (created)",
        ];
        let rows: Entries = Box::new(move |row, out| {
            out.extend([Field::Null].into_iter().chain(self.fields(row, false)));
            Some(row + 1)
        });
        let index = |columns: &'static [usize]| -> Entries {
            Box::new(move |row, out| {
                let fields = self.fields(row, false);
                out.extend(columns.iter().map(|&column| fields[column]).chain([Field::Integer(row + 1)]));
                None
            })
        };
        let mut trees =
            vec![("events", rows), ("events_by_uuid", index(&[0])), ("events_by_created", index(&[1]))];
        if self.has_feeds {
            schema.push("CREATE INDEX events_by_account ON events (account, created)");
            trees.push(("events_by_account", index(&[2, 1])));
        }
        Streamed::new(
            &Vec::from_iter(schema.into_iter().map(String::from)),
            trees.into_iter().map(|(name, it)| (name.into(), self.rows(), it)).collect(),
        )
    }
}

/// One copy of a table, and what has been written to it.
pub struct Events {
    table: Table,
    /// Whether commits also revise recent rows and delete the oldest.
    is_mixed: bool,
    rows_a_statement: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The rows that exist once every commit is acknowledged.
    live: Range<u64>,
    /// Of recent commits, the rows that are still to be revised.
    to_revise: VecDeque<Range<u64>>,
    revised: Vec<Range<u64>>,
}

/// The rows of one commit.
struct Batch {
    inserted: Range<u64>,
    revised: Range<u64>,
    deleted: Range<u64>,
    bytes: u64,
}

impl Events {
    pub fn new(table: Table, is_mixed: bool, rows_a_statement: usize) -> Self {
        let state = State { live: 0..table.rows(), ..State::default() }.into();
        Self { table, is_mixed, rows_a_statement, state }
    }

    fn next_batch(&self, bytes_wanted: u64) -> Batch {
        let state = &mut *self.state.lock();
        let is_ripe = state.to_revise.len() > REVISED_AFTER_COMMITS;
        let revised = state.to_revise.pop_front_if(|_| is_ripe).unwrap_or_default();
        let mut bytes = revised.clone().map(|row| self.table.bytes(row, true)).sum();
        let Range { start, end } = state.live;
        while bytes < bytes_wanted {
            bytes += self.table.bytes(state.live.end, false);
            state.live.end += 1;
        }
        if self.is_mixed {
            state.live.start = (start + (state.live.end - end) / 4).min(self.table.rows());
            state.revised.push(revised.clone());
        }
        Batch { inserted: end..state.live.end, revised, deleted: start..state.live.start, bytes }
    }

    /// Commits about this many bytes of rows, and gives the commit's position and how many it was.
    pub async fn write(&self, database: &Database, bytes_wanted: u64) -> Result<(u64, u64)> {
        let Batch { inserted, revised, deleted, bytes } = self.next_batch(bytes_wanted);
        let mut work = Vec::new();
        for rows in inserted.clone().collect::<Vec<_>>().chunks(self.rows_a_statement) {
            let tuples = vec!["(?, ?, ?, ?)"; rows.len()].join(", ");
            let sql = format!("INSERT INTO events (uuid, created, account, body) VALUES {tuples}");
            let args = rows.iter().flat_map(|&row| self.table.fields(row, false)).map(Value::from);
            work.push((Statement::new(sql, args.collect::<Vec<_>>()), rows.len() as u64));
        }
        for row in revised {
            let args = values(&[self.table.body(row, true), Field::Uuid { seed: row }]);
            work.push((Statement::new("UPDATE events SET body = ? WHERE uuid = ?", args), 1));
        }
        if !deleted.is_empty() {
            let times = [deleted.start, deleted.end].map(|row| Value::from(FIRST_MS + row));
            let delete = Statement::new("DELETE FROM events WHERE created >= ? AND created < ?", times);
            work.push((delete, deleted.end - deleted.start));
        }
        let (statements, changed): (Vec<_>, Vec<_>) = work.into_iter().unzip();
        let answer = match database.transact(&statements).await {
            // The try whose outcome was unknown has committed. The audit will look for its rows.
            Err(error) if error.is::<AfterDoubt>() && format!("{error:#}").contains("UNIQUE constraint") => {
                database.execute(Statement::new("SELECT 1", [])).await?
            }
            answer => {
                let answer = answer?;
                changed
                    .iter()
                    .enumerate()
                    .try_for_each(|(index, &rows)| answer.expect_changed(index, rows))?;
                answer
            }
        };
        if self.is_mixed {
            let quarter = inserted.start..inserted.start + (inserted.end - inserted.start) / 4;
            self.state.lock().to_revise.push_back(quarter);
        }
        Ok((answer.position, bytes))
    }

    /// Reads a random row through its UUID, as likely a new one as an imported one. No write may be under way.
    pub async fn read_any(&self, database: &Database) -> Result<()> {
        let (row, is_revised) = {
            let State { live, revised, .. } = &*self.state.lock();
            let first = if fastrand::bool() { live.start } else { self.table.rows().min(live.end - 1) };
            let row = fastrand::u64(first..live.end);
            (row, revised.iter().any(|rows| rows.contains(&row)))
        };
        let fields = values(&self.table.fields(row, is_revised));
        let sql = "SELECT uuid, created, account, body FROM events WHERE uuid = ?";
        database.execute(Statement::new(sql, [fields[0].clone()])).await?.expect_rows(0, &[fields])
    }

    /// Like [`Self::audit`], for a table that has only grown. It counts what was added, and so reads none of the import.
    pub async fn audit_new_rows(&self, database: &Database) -> Result<()> {
        let (imported, end) = (self.table.rows(), self.state.lock().live.end);
        let sources = [
            format!("NOT INDEXED WHERE id > {imported}"),
            format!("INDEXED BY events_by_created WHERE created >= {}", FIRST_MS + imported),
        ];
        self.audit_in(database, sources, end - imported).await
    }

    /// Checks that the table and its indexes hold every acknowledged row, and compares a sample.
    pub async fn audit(&self, database: &Database) -> Result<()> {
        let live = self.state.lock().live.clone();
        let sources = [
            "NOT INDEXED WHERE id > 0",
            "INDEXED BY events_by_uuid WHERE uuid > ''",
            "INDEXED BY events_by_created WHERE created > 0",
        ];
        let feeds = self.table.has_feeds.then_some("INDEXED BY events_by_account WHERE account >= 0");
        self.audit_in(database, sources.into_iter().chain(feeds).map(String::from), live.end - live.start)
            .await
    }

    async fn audit_in(
        &self,
        database: &Database,
        sources: impl IntoIterator<Item = String>,
        expected: u64,
    ) -> Result<()> {
        for source in sources {
            let count = Statement::new(format!("SELECT count(*) FROM events {source}"), []);
            let found = database.execute(count).await?.number(0)?;
            ensure!(found == expected, "events {source} has {found} rows, expected {expected}");
        }
        for _ in 0..ROWS_COMPARED {
            self.read_any(database).await?;
        }
        Ok(())
    }
}

//! What SQLite has made of the latest definitions of tables, whichever databases have them.

use std::sync::Arc;

use quick_cache::sync::Cache;
use quick_cache::{Equivalent, Weighter};
use tidewell_transfer::{SchemaRow, with_schema};

use crate::history::{Error, History};
use crate::scratch::Conventions;
use crate::table::{Defaults, Table};

const CACHED_BYTES_MAX: u64 = 32 << 20;
/// Tables are loaded a few at a time, and each lot is kept at once. So readers of one schema share the work, and a reader that
/// gives up leaves the next one less to do.
const TABLES_A_LOAD: usize = 32;

#[derive(Clone)]
pub struct Definitions(Arc<Cache<Key, Arc<Table>, ByLength>>);

type Key = (Conventions, String);

#[derive(Hash)]
struct BorrowedKey<'a>(Conventions, &'a str);

impl Equivalent<Key> for BorrowedKey<'_> {
    fn equivalent(&self, key: &Key) -> bool {
        (self.0, self.1) == (key.0, &key.1)
    }
}

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Arc<Table>> for ByLength {
    fn weight(&self, (_, sql): &Key, table: &Arc<Table>) -> u64 {
        (sql.len() + table.bytes(sql)) as u64
    }
}

impl Default for Definitions {
    fn default() -> Self {
        Self(Cache::with_weighter(10_000, CACHED_BYTES_MAX, ByLength).into())
    }
}

impl Definitions {
    /// The tables of the first of these rows: at least one.
    pub(crate) async fn of_first<H: History>(
        &self,
        history: &H,
        conventions: Conventions,
        rows: &[SchemaRow],
    ) -> Result<Vec<Arc<Table>>, H::Error> {
        let rows = &rows[..rows.len().min(TABLES_A_LOAD)];
        let known = Vec::from_iter(rows.iter().map_while(|row| self.known(conventions, row)));
        if !known.is_empty() {
            return Ok(known);
        }
        let (this, rows) = (self.clone(), rows.to_vec());
        Ok(history.on_thread(move || this.load(conventions, rows)).await??)
    }

    fn known(&self, conventions: Conventions, row: &SchemaRow) -> Option<Arc<Table>> {
        self.0.get(&BorrowedKey(conventions, &row.sql)).filter(|it| it.name == row.name)
    }

    /// Loads the first of these rows that nobody has loaded meanwhile, up to one that somebody has.
    fn load(&self, conventions: Conventions, mut rows: Vec<SchemaRow>) -> Result<Vec<Arc<Table>>, Error> {
        if let Some(first) = self.known(conventions, &rows[0]) {
            return Ok(vec![first]);
        }
        rows.truncate(1 + rows[1..].iter().take_while(|row| self.known(conventions, row).is_none()).count());
        let loaded = with_schema(&rows, |schema| {
            let mut defaults = Defaults::new(conventions);
            rows.iter().map(|row| Table::load(schema, &row.name, &mut defaults).map(Arc::new)).collect()
        });
        let tables: Vec<_> = loaded.map_err(|error| match error {
            tidewell_transfer::Error::Crowded(crowded) => crowded.into(),
            error => Error::Schema(error.to_string()),
        })?;
        for (row, table) in rows.into_iter().zip(&tables) {
            self.0.insert((conventions, row.sql), table.clone());
        }
        Ok(tables)
    }
}

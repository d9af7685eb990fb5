//! Puts a dataset's rows into a SQLite file, or into a database through SQL.
//!
//! The three tables grow together, as they would in use, so their pages are interleaved.

use std::{
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, mpsc},
};

use anyhow::{Result, ensure};
use rusqlite::{Connection, types::Value as SqliteValue};

use super::{
    dataset::Dataset,
    field::{Field, values},
    schema::Layout,
};
use crate::{
    client::{Statement, Value, hrana::Database},
    pace::for_each,
};

const STEP_BYTES: u64 = 1 << 20;
const ROWS_PER_INSERT: usize = 50;
pub const HASTE: &str = "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA locking_mode = EXCLUSIVE; PRAGMA foreign_keys = OFF";

impl From<Value> for SqliteValue {
    fn from(value: Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Integer(number) => Self::Integer(number),
            Value::Text(text) => Self::Text(text),
            Value::Blob(bytes) => Self::Blob(bytes),
        }
    }
}

impl From<SqliteValue> for Value {
    fn from(value: SqliteValue) -> Self {
        match value {
            SqliteValue::Null => Self::Null,
            SqliteValue::Integer(number) => Self::Integer(number),
            SqliteValue::Text(text) => Self::Text(text),
            SqliteValue::Blob(bytes) => Self::Blob(bytes),
            SqliteValue::Real(_) => unreachable!("no benchmark selects a real number"),
        }
    }
}

/// Each step adds about a megabyte.
pub fn steps(dataset: &Dataset) -> u64 {
    (dataset.size_mb << 20).div_ceil(STEP_BYTES)
}

/// How many of a table's rows are in before a step.
fn rows_before(dataset: &Dataset, step: u64, rows: u64) -> u64 {
    rows * step / steps(dataset)
}

/// The rows that go first into the related table and the large one. The rest follow by their numbers.
#[derive(Default)]
pub struct Order {
    related: Vec<u32>,
    large: Vec<u32>,
}

impl Order {
    /// The rows of the steps before this one, by primary key, as a dump would have them.
    pub fn by_key(dataset: &Dataset, step: u64) -> Self {
        let numbers = |rows| -> Vec<u32> {
            (0..rows_before(dataset, step, rows).try_into().expect("no database holds 2^32 rows")).collect()
        };
        let (mut related, mut large) = (numbers(dataset.related_rows()), numbers(dataset.rows()));
        related.sort_by_cached_key(|&number| dataset.related_fields(number.into())[0].order());
        large.sort_by_cached_key(|&row| dataset.key_fields(row.into()).next().map(Field::order));
        Self { related, large }
    }
}

/// The inserts that add one step's share of each table. Repeating them changes nothing.
fn inserts(dataset: &Dataset, order: &Order, step: u64) -> Vec<Statement> {
    let Layout { table, related, owner, lookup, .. } = dataset.schema.layout();
    let mut statements = Vec::new();
    let mut add = |target: &str, count: u64, first: &[u32], row: &dyn Fn(u64) -> Vec<Value>| {
        let places = rows_before(dataset, step, count)..rows_before(dataset, step + 1, count);
        let numbers: Vec<_> =
            places.map(|place| first.get(place as usize).map_or(place, |&number| number.into())).collect();
        for chunk in numbers.chunks(ROWS_PER_INSERT) {
            let args: Vec<_> = chunk.iter().flat_map(|&number| row(number)).collect();
            let tuple = format!("({})", vec!["?"; args.len() / chunk.len()].join(","));
            let tuples = vec![tuple; chunk.len()].join(",");
            statements.push(Statement::new(format!("INSERT OR IGNORE INTO {target} VALUES {tuples}"), args));
        }
    };
    add(related, dataset.related_rows(), &order.related, &|number| values(&dataset.related_fields(number)));
    let large = format!("{table} (id, {owner}, {lookup}, related_id, created, body)");
    add(&large, dataset.rows(), &order.large, &|row| values(&dataset.fields(row)));
    add("history", dataset.history_rows(), &[], &|number| values(&dataset.history_fields(number)));
    statements
}

/// Fills a new file within a transaction, and gives it its name once it is whole.
pub fn new_file(path: &Path, pragmas: &str, fill: impl FnOnce(&Connection) -> Result<()>) -> Result<()> {
    ensure!(!path.exists(), "{} already exists", path.display());
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let unfinished = tempfile::NamedTempFile::new_in(folder)?;
    let connection = Connection::open(unfinished.path())?;
    connection.set_prepared_statement_cache_capacity(100);
    connection.execute_batch(&format!("{pragmas}; PRAGMA cache_size = -1500000; BEGIN"))?;
    fill(&connection)?;
    connection.execute_batch("COMMIT; PRAGMA journal_mode = DELETE")?;
    drop(connection);
    unfinished.persist(path)?;
    Ok(())
}

/// Writes a new file. One thread makes rows while this one inserts them.
///
/// With `transaction_mb` it commits as an application would, for comparison with [`load`]. Otherwise it makes haste.
pub fn write_file(dataset: &Dataset, path: &Path, transaction_mb: Option<u64>) -> Result<()> {
    let pragmas = transaction_mb.map_or(HASTE, |_| "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL");
    new_file(path, pragmas, |connection| {
        std::thread::scope(|scope| {
            connection.execute_batch(&dataset.schema.statements().join(";"))?;
            let (made, ready) = mpsc::sync_channel(8);
            scope.spawn(move || {
                (0..steps(dataset)).try_for_each(|step| made.send(inserts(dataset, &Order::default(), step)))
            });
            for (statements, steps_done) in ready.into_iter().zip(1u64..) {
                for Statement { sql, args } in statements {
                    let args = rusqlite::params_from_iter(args.into_iter().map(SqliteValue::from));
                    connection.prepare_cached(&sql)?.execute(args)?;
                }
                if transaction_mb.is_some_and(|mb| steps_done.is_multiple_of(mb)) {
                    connection.execute_batch("COMMIT; BEGIN")?;
                }
            }
            Ok(())
        })
    })
}

/// Loads an empty database, in transactions of so many megabytes.
pub async fn load(dataset: Dataset, database: &Database, transaction_mb: u64) -> Result<()> {
    let schema: Vec<_> = dataset.schema.statements().into_iter().map(|sql| Statement::new(sql, [])).collect();
    database.transact(&schema).await?;
    insert(dataset, database, Order::default(), 0..steps(&dataset), transaction_mb).await
}

/// Adds the rows of some steps, in transactions of so many megabytes.
pub async fn insert(
    dataset: Dataset,
    database: &Database,
    order: Order,
    steps: Range<u64>,
    transaction_mb: u64,
) -> Result<()> {
    let order = Arc::new(order);
    // A few at once, so that making, sending and committing overlap.
    for_each(steps.clone().step_by(transaction_mb as usize), 4, async |first| {
        let (database, order, own) =
            (database.clone(), order.clone(), first..(first + transaction_mb).min(steps.end));
        tokio::spawn(async move {
            let statements: Vec<_> = own.flat_map(|step| inserts(&dataset, &order, step)).collect();
            database.transact(&statements).await.map(drop)
        })
        .await?
    })
    .await
}

/// What zstd makes of 64 KiB blocks sampled from the whole file.
pub fn compression_ratio(path: &Path) -> Result<f64> {
    const SAMPLES: u64 = 200;
    let file = File::open(path)?;
    let length = file.metadata()?.len();
    let block_bytes = length.min(64 << 10);
    let mut block = vec![0; block_bytes as usize];
    let mut compressed = 0;
    for sample in 0..SAMPLES {
        file.read_exact_at(&mut block, (length - block_bytes) * sample / SAMPLES)?;
        compressed += zstd::bulk::compress(&block, 1)?.len();
    }
    Ok((SAMPLES * block_bytes) as f64 / compressed as f64)
}

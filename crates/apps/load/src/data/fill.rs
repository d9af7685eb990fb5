//! Puts a dataset's rows into a SQLite file, or into a database through SQL.
//!
//! The three tables grow together, as they would in use, so their pages are interleaved.

use std::{fs::File, os::unix::fs::FileExt, path::Path, sync::mpsc};

use anyhow::{Result, ensure};
use rusqlite::types::Value as SqliteValue;

use super::{dataset::Dataset, field::values, schema::Layout};
use crate::{
    client::{Statement, Value, hrana::Database},
    pace::for_each,
};

const STEP_BYTES: u64 = 1 << 20;
const ROWS_PER_INSERT: usize = 50;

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

fn steps(dataset: &Dataset) -> u64 {
    (dataset.size_mb << 20).div_ceil(STEP_BYTES)
}

/// The inserts that add one step's share of each table. Repeating them changes nothing.
fn inserts(dataset: &Dataset, step: u64) -> Vec<Statement> {
    let Layout { table, related, owner, lookup, .. } = dataset.schema.layout();
    let mut statements = Vec::new();
    let mut add = |target: &str, count: u64, row: &dyn Fn(u64) -> Vec<Value>| {
        let numbers: Vec<_> = (count * step / steps(dataset)..count * (step + 1) / steps(dataset)).collect();
        for chunk in numbers.chunks(ROWS_PER_INSERT) {
            let args: Vec<_> = chunk.iter().flat_map(|&number| row(number)).collect();
            let tuple = format!("({})", vec!["?"; args.len() / chunk.len()].join(","));
            let tuples = vec![tuple; chunk.len()].join(",");
            statements.push(Statement::new(format!("INSERT OR IGNORE INTO {target} VALUES {tuples}"), args));
        }
    };
    add(related, dataset.related_rows(), &|number| values(&dataset.related_fields(number)));
    add(&format!("{table} (id, {owner}, {lookup}, related_id, created, body)"), dataset.rows(), &|row| {
        values(&dataset.fields(row))
    });
    add("history", dataset.history_rows(), &|number| values(&dataset.history_fields(number)));
    statements
}

/// Writes a new file. One thread makes rows while this one inserts them.
pub fn write_file(dataset: &Dataset, path: &Path) -> Result<()> {
    ensure!(!path.exists(), "{} already exists", path.display());
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let unfinished = tempfile::NamedTempFile::new_in(folder)?;
    let connection = rusqlite::Connection::open(unfinished.path())?;
    connection.execute_batch(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA locking_mode = EXCLUSIVE;
         PRAGMA cache_size = -1500000; BEGIN",
    )?;
    connection.execute_batch(&dataset.schema.statements().join(";"))?;
    std::thread::scope(|scope| {
        let (made, ready) = mpsc::sync_channel(8);
        scope.spawn(move || (0..steps(dataset)).try_for_each(|step| made.send(inserts(dataset, step))));
        ready.into_iter().flatten().try_for_each(|Statement { sql, args }| {
            connection
                .prepare_cached(&sql)?
                .execute(rusqlite::params_from_iter(args.into_iter().map(SqliteValue::from)))
                .map(drop)
        })
    })?;
    connection.execute_batch("COMMIT")?;
    drop(connection);
    unfinished.persist(path)?;
    Ok(())
}

/// Loads an empty database, a transaction for each megabyte.
pub async fn load(dataset: Dataset, database: &Database) -> Result<()> {
    let schema: Vec<_> = dataset.schema.statements().into_iter().map(|sql| Statement::new(sql, [])).collect();
    database.transact(&schema).await?;
    // A few at once, so that making, sending and committing overlap.
    for_each(0..steps(&dataset), 4, async |step| {
        let database = database.clone();
        tokio::spawn(async move { database.transact(&inserts(&dataset, step)).await.map(drop) }).await?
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

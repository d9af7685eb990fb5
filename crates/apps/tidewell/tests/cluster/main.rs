//! Tests on real processes, through the outer interface. One module for each topic.

mod abandoned;
mod bad_input;
mod batches;
mod catalog;
mod catalog_absent;
mod catalog_behind;
mod catalog_recovery;
mod changed_rows;
mod changes;
mod cli;
mod clients;
mod command_line;
mod commits;
mod concurrent;
mod conditions;
mod confinement;
mod damage;
mod disks;
mod dumps;
mod each;
mod failed_requests;
mod formats;
mod gateway;
mod hot_sets;
mod identity;
mod imports;
mod isolation;
mod kills;
mod known_failures;
mod large_answers;
mod leaks;
mod loading;
mod local_copies;
mod log_disks;
mod log_faults;
mod main_job;
mod names;
mod operations;
mod overload;
mod power_cuts;
mod previews;
mod rebalancing;
mod rebuilds;
mod repair;
mod replicas;
mod roles;
mod routes;
mod sleep;
mod storage;
mod storage_faults;
mod store_keys;
mod streams;
mod supervised;
mod tenants;
mod up;
mod upgrades;
mod wakes;
mod writers;

use rusqlite::Connection;
use rusqlite::types::ValueRef;
use serde_json::Value;
use tidewell_testkit::Cluster;
use tokio::process::Command;

const TIDEWELL: &str = env!("CARGO_BIN_EXE_tidewell");

/// A cluster whose dead nodes stay dead, with a fast and faultless store unless `flags` say otherwise.
async fn start(flags: &[&str]) -> Cluster {
    Cluster::start(TIDEWELL, flags).await
}

/// Runs a command that must succeed, and gives its standard output.
async fn succeeds(command: &mut Command) -> String {
    let output = command.output().await.unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let printed = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(output.status.success(), "{command:?}: {printed}{}", String::from_utf8_lossy(&output.stderr));
    printed
}

/// Runs a command that must fail, and say `cause`.
async fn fails(command: &mut Command, cause: &str) {
    let output = command.output().await.unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && said.contains(cause),
        "{command:?} should fail with {cause:?}: {said}"
    );
}

/// The file that plain SQLite makes of a script.
fn sqlite_file(script: &str) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    Connection::open(file.path())
        .unwrap()
        .execute_batch(&format!("PRAGMA synchronous = OFF; {script}"))
        .unwrap();
    std::fs::read(file.path()).unwrap()
}

/// Plain SQLite's rows, in the testkit's form. They must hold no blobs.
fn plain_rows(database: &Connection, sql: &str) -> Value {
    let plain = |value: ValueRef| match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => integer.into(),
        ValueRef::Real(float) => float.into(),
        text => text.as_str().unwrap().into(),
    };
    let mut statement = database.prepare(sql).unwrap();
    let columns = statement.column_count();
    let rows = statement
        .query_map([], |row| Ok((0..columns).map(|at| plain(row.get_ref_unwrap(at))).collect::<Value>()));
    rows.unwrap().map(Result::unwrap).collect()
}

//! ORMs whose transactions overlap, on databases with and without `concurrent_transactions`.

use serde_json::json;
use tidewell_testkit::PATIENCE;

use super::install::command;
use super::{Application, driver_js, installed};
use crate::{start, succeeds};

const SCHEMA: &str = "
    CREATE TABLE Author (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT NOT NULL UNIQUE);
    CREATE TABLE notes (id INTEGER PRIMARY KEY AUTOINCREMENT, written DATETIME NOT NULL, isPublic BOOLEAN NOT NULL,
        authorId INTEGER NOT NULL REFERENCES Author)";

#[tokio::test]
async fn transactions_that_share_no_row_never_fail() {
    let (node, ..) = installed().await;
    let cluster = start(&[]).await;
    let api = cluster.api();
    let cases =
        [("prisma", "prisma", false), ("prisma-concurrent", "prisma", true), ("drizzle", "drizzle", true)];
    for (name, orm, is_concurrent) in cases {
        api.post("databases", json!({"name": name, "concurrent_transactions": is_concurrent})).await;
        api.database(name).run(SCHEMA).await;
        let line = format!("node overlapping.js {orm}");
        let mut application = Application::on_existing(&api, name, "http", node, &line).await;
        let status = tokio::time::timeout(PATIENCE, application.child.wait()).await;
        assert!(status.unwrap().unwrap().success(), "{name} failed");
        assert_eq!(api.database(name).value("SELECT count(*) FROM notes").await, 200);
    }
}

#[tokio::test]
async fn the_driver_runs_a_transaction_again_after_a_conflict() {
    let (folder, cluster) = (driver_js().await, start(&[]).await);
    let api = cluster.api();
    api.post("databases", json!({"name": "shop", "concurrent_transactions": true})).await;
    api.database("shop").run(SCHEMA).await;
    let mut program = command(folder, "node retry.js");
    program.env("DATABASE_URL", api.database("shop").url()).env("DATABASE_TOKEN", &api.token);
    assert!(succeeds(&mut program).await.contains("pass 15"));
}

/// An open bug: the driver holds Python's global lock while it waits, so the thread that has the write lock can't go on.
#[tokio::test]
#[should_panic(expected = "one thread has aborted another")]
async fn pythons_threads_take_turns_at_the_write_lock() {
    let (_, python, _) = installed().await;
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await.run("CREATE TABLE t (n)").await;
    let mut application =
        Application::on_existing(&api, "shop", "http", python, ".venv/bin/python threads.py").await;
    let said = application.hear().await.expect("it says how it went");
    assert!(!said.contains("TRANSACTION_ABORTED"), "one thread has aborted another: {said}");
}

//! The published clients, unchanged. Each runs an application from `clients/`, which checks its own answers.
//!
//! The applications run side by side. Each pauses three times: for a suspend, for a fail-over, and for another
//! fail-over, through which some hold a transaction open. Each ends with six rows in its table `notes`.

mod electric;
mod failures;
pub mod install;
mod lost_gateway;
mod overlapping;
mod platform;
mod sync;
mod vectors;

use std::path::{Path, PathBuf};
use std::process::Stdio;

use futures::future::join_all;
use install::{ROOT, command, install};
use serde_json::json;
use tidewell_testkit::{Api, PATIENCE};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout};
use tokio::sync::OnceCell;

use crate::start;

/// The folders for Node.js, Python and Rust.
async fn installed() -> &'static (PathBuf, PathBuf, PathBuf) {
    static INSTALLED: OnceCell<(PathBuf, PathBuf, PathBuf)> = OnceCell::const_new();
    INSTALLED.get_or_init(async || tokio::join!(install("node"), install("python"), install("rust"))).await
}

/// The folder in which Tidewell's driver stands in for `@libsql/client`.
async fn driver_js() -> &'static Path {
    static INSTALLED: OnceCell<PathBuf> = OnceCell::const_new();
    INSTALLED.get_or_init(|| install("driver-js")).await
}

struct Application {
    name: &'static str,
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Application {
    async fn start(api: &Api, name: &'static str, scheme: &str, dir: &Path, line: &str) -> Self {
        api.create(name).await;
        Self::on_existing(api, name, scheme, dir, line).await
    }

    async fn on_existing(api: &Api, name: &'static str, scheme: &str, dir: &Path, line: &str) -> Self {
        let url = api.database(name).url().replacen("http", scheme, 1);
        let token = api.post(&format!("databases/{name}/tokens"), json!({"access": "read_write"})).await;
        let mut command = command(dir, line);
        command.env("DATABASE_URL", url).env("DATABASE_TOKEN", token["token"].as_str().unwrap());
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { name, output: BufReader::new(child.stdout.take().unwrap()).lines(), child }
    }

    /// `None` if it has ended, or hangs.
    async fn hear(&mut self) -> Option<String> {
        tokio::time::timeout(PATIENCE, self.output.next_line()).await.ok()?.unwrap()
    }

    async fn say(&mut self, line: &str) {
        self.child.stdin.as_mut().unwrap().write_all(format!("{line}\n").as_bytes()).await.unwrap();
    }

    async fn pauses(&mut self, before: &str) {
        assert_eq!(self.hear().await.as_deref(), Some("pause"), "{} failed before {before}", self.name);
    }

    async fn resume(&mut self) {
        self.say("").await;
    }
}

#[tokio::test]
async fn every_client_works_across_a_suspend_and_a_fail_over() {
    let (node, python, rust) = installed().await;
    let own = driver_js().await;
    let mut cluster = start(&["--idle-timeout-ms", "600000"]).await;
    let api = cluster.api();
    let mut applications = join_all([
        Application::start(&api, "own", "http", own, "node libsql.js"),
        Application::start(&api, "own-drizzle", "http", own, "node drizzle.js"),
        Application::start(&api, "own-prisma", "http", own, "node prisma.js"),
        Application::start(&api, "own-knex", "http", own, "node knex.js"),
        Application::start(&api, "libsql-http", "http", node, "node libsql.js"),
        Application::start(&api, "libsql-websocket", "ws", node, "node libsql.js"),
        Application::start(&api, "serverless", "http", node, "node serverless.js"),
        Application::start(&api, "drizzle", "http", node, "node drizzle.js"),
        Application::start(&api, "prisma", "http", node, "node prisma.js"),
        Application::start(&api, "knex-http", "http", node, "node knex.js"),
        Application::start(&api, "knex-websocket", "ws", node, "node knex.js"),
        Application::start(&api, "python-driver", "http", python, ".venv/bin/python -u with_driver.py"),
        Application::start(&api, "python", "http", python, ".venv/bin/python -u with_libsql.py"),
        Application::start(&api, "sqlalchemy", "http", python, ".venv/bin/python -u with_sqlalchemy.py"),
        Application::start(&api, "rust", "http", rust, "debug/notes"),
    ])
    .await;

    for event in ["the suspend", "the first fail-over", "the second fail-over"] {
        join_all(applications.iter_mut().map(|application| application.pauses(event))).await;
        if event == "the suspend" {
            join_all(applications.iter().map(|application| api.evict(application.name))).await;
        } else {
            for compute in cluster.names("compute") {
                cluster.kill(&compute).await;
                cluster.restart(&compute).await;
            }
        }
        join_all(applications.iter_mut().map(Application::resume)).await;
    }

    for Application { name, mut child, .. } in applications {
        assert!(
            tokio::time::timeout(PATIENCE, child.wait()).await.unwrap().unwrap().success(),
            "{name} failed"
        );
        api.evict(name).await;
        let stored = api
            .database(name)
            .rows("SELECT count(*), integrity_check FROM notes, pragma_integrity_check")
            .await;
        assert_eq!(stored, json!([[6, "ok"]]), "{name}");
    }
}

/// Each snippet in the manual is the part of an application between its `docs` and `end` comments.
#[test]
fn the_manual_shows_the_code_that_is_tested() {
    let read = |path: &str| std::fs::read_to_string(format!("{ROOT}/{path}")).unwrap();
    let words = |lines: &mut dyn Iterator<Item = &str>| lines.map(str::trim).collect::<Vec<_>>().join("\n");
    let manual = words(&mut ["docs/clients.md", "docs/python.md"].map(read).concat().lines());
    for file in [
        "node/tidewell.js",
        "python/with_tidewell.py",
        "node/libsql.js",
        "node/serverless.js",
        "node/drizzle.js",
        "node/drizzle/config.js",
        "node/prisma.js",
        "node/knex.js",
        "python/with_driver.py",
        "python/with_libsql.py",
        "python/with_sqlalchemy.py",
        "rust/src/main.rs",
    ] {
        let source = read(&format!("clients/{file}"));
        let marked = source.lines().skip_while(|line| !line.ends_with(" docs")).skip(1);
        let snippet = words(&mut marked.take_while(|line| !line.ends_with(" end")));
        assert!(!snippet.is_empty() && manual.contains(&snippet), "the manual lacks the snippet from {file}");
    }
}

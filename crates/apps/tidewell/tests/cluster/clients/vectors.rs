//! Vector search, against libSQL itself and under the frameworks that use it.

use futures::future::join_all;
use serde_json::json;
use tidewell_testkit::PATIENCE;

use super::install::{command, install};
use super::{Application, installed};
use crate::start;

impl Application {
    async fn succeeds(mut self) {
        let status = tokio::time::timeout(PATIENCE, self.child.wait()).await.unwrap().unwrap();
        assert!(status.success(), "{} failed", self.name);
    }
}

#[tokio::test]
async fn every_function_answers_as_libsqls_does() {
    let ((_, python, _), cluster) = tokio::join!(installed(), start(&[]));
    let line = ".venv/bin/python vectors.py functions";
    Application::start(&cluster.api(), "functions", "http", python, line).await.succeeds().await;
}

#[tokio::test]
async fn indexes_come_from_libsql_and_go_back() {
    let ((_, python, _), cluster) = tokio::join!(installed(), start(&[]));
    let (api, dir) = (cluster.api(), tempfile::tempdir().unwrap());
    let [made, exported] = ["made.db", "exported.db"].map(|name| dir.path().join(name).display().to_string());
    let script = ".venv/bin/python vectors.py";
    assert!(command(python, &format!("{script} make {made}")).status().await.unwrap().success());
    let first = api.import("first", std::fs::read(&made).unwrap()).await.unwrap();
    let file = api.export("first").await.unwrap();
    std::fs::write(&exported, &file).unwrap();
    let line = format!("{script} carried {made} {exported}");
    Application::on_existing(&api, "first", "http", python, &line).await.succeeds().await;

    let schema = "SELECT name, sql FROM sqlite_schema ORDER BY 1";
    let search = "SELECT id FROM vector_top_k('near_even', '[1,2,3]', 9)";
    assert_eq!(first.value("SELECT count(*) FROM sqlite_schema").await, 6);
    api.post("databases", json!({"name": "branch", "from": {"database": "first"}})).await;
    for (name, other) in [
        ("again", api.import("again", file).await.unwrap()),
        // libSQL has built its own indexes in this one.
        ("used", api.import("used", std::fs::read(&exported).unwrap()).await.unwrap()),
        ("branch", api.database("branch")),
        ("first", first.replica(None)),
    ] {
        assert_eq!(other.rows(schema).await, first.rows(schema).await, "{name}");
        assert_eq!(other.rows(search).await, first.rows(search).await, "{name}");
        assert!(cluster.command(&["check", name]).output().await.unwrap().status.success(), "{name}");
    }

    let before = first.rows(search).await;
    first.run("DELETE FROM t WHERE id > 0").await;
    assert_eq!(first.rows(search).await, json!([[0]]));
    api.post("databases/first/restore", json!({"position": 0})).await;
    assert_eq!(first.rows(search).await, before);
}

#[tokio::test]
async fn the_frameworks_work_across_a_suspend_and_a_fail_over() {
    let (_, dir) = tokio::join!(installed(), install("vectors"));
    let mut cluster = start(&["--idle-timeout-ms", "600000"]).await;
    let api = cluster.api();
    let mut applications = join_all([
        Application::start(
            &api,
            "mastra",
            "http",
            &dir,
            "env MASTRA_TELEMETRY_DISABLED=1 .node/bin/node mastra.js",
        ),
        Application::start(&api, "langchain", "http", &dir, ".node/bin/node langchain.js"),
        Application::start(&api, "drizzle", "http", &dir, ".node/bin/node drizzle.js"),
    ])
    .await;

    join_all(applications.iter_mut().map(|application| application.pauses("the suspend"))).await;
    join_all(applications.iter().map(|application| api.evict(application.name))).await;
    join_all(applications.iter_mut().map(Application::resume)).await;
    join_all(applications.iter_mut().map(|application| application.pauses("the fail-over"))).await;
    for compute in cluster.names("compute") {
        cluster.kill(&compute).await;
        cluster.restart(&compute).await;
    }
    join_all(applications.iter_mut().map(Application::resume)).await;

    for application in applications {
        let name = application.name;
        application.succeeds().await;
        // Mastra would scan if its search failed.
        let listed = api.get(&format!("databases/{name}/statements")).await;
        let is_search = |it: &&serde_json::Value| it["sql"].as_str().unwrap().contains("vector_top_k");
        let failures: Vec<_> = listed["statements"]
            .as_array()
            .unwrap()
            .iter()
            .filter(is_search)
            .map(|it| &it["failures"])
            .collect();
        assert!(!failures.is_empty() && failures.iter().all(|count| **count == 0), "{name}: {listed}");
        assert_eq!(api.database(name).value("PRAGMA integrity_check").await, "ok");
    }
}

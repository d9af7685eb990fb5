//! Tidewell's driver for JavaScript, by itself and under frameworks. Their programs are in `clients/driver-js/`.

use super::super::install::{ROOT, command, install};
use super::*;
use crate::succeeds;

#[tokio::test]
async fn the_manuals_examples_are_those_that_are_tested() {
    let manual = std::fs::read_to_string(format!("{ROOT}/docs/javascript.md")).unwrap();
    for file in ["first.js", "knex.js"] {
        let source = std::fs::read_to_string(format!("{ROOT}/clients/driver-js/{file}")).unwrap();
        let (_, rest) = source.split_once("// docs\n").unwrap();
        assert!(manual.contains(rest.split_once("// end").unwrap().0), "the manual lacks {file}");
    }
    let outcome = run(driver_js().await, "node first.js", "SELECT group_concat(n) FROM accounts").await;
    assert_eq!(outcome, ("ok".into(), "-10.0,10.0".into()));
}

#[tokio::test]
async fn the_manuals_example_follows_changed_rows() {
    let read = |path| std::fs::read_to_string(format!("{ROOT}/{path}")).unwrap();
    let source = read("clients/driver-js/changes.js");
    let example = source.split_once("// docs\n").unwrap().1.split_once("// end").unwrap().0;
    assert!(read("docs/changes.md").contains(example));
    let (mut program, cluster) = (command(driver_js().await, "node changes.js"), start(&[]).await);
    let api = cluster.api();
    api.post("databases", json!({"name": "shop", "row_changes": true})).await;
    api.database("shop").run(SCHEMA).await;
    program.env("DATABASE_URL", api.database("shop").url()).env("DATABASE_TOKEN", &api.token);
    assert_eq!(succeeds(&mut program).await.trim(), "ok");
}

#[tokio::test]
async fn it_keeps_its_promises_through_refusals_and_lost_requests() {
    let (mut program, cluster) = (command(driver_js().await, "node driver.js"), start(&[]).await);
    let api = cluster.api();
    api.import("shop", sqlite_file(SCHEMA)).await.unwrap();
    program.env("DATABASE_URL", api.database("shop").url()).env("DATABASE_TOKEN", &api.token);
    assert!(succeeds(&mut program).await.contains("pass 18"));
}

#[tokio::test]
async fn generated_programs_do_what_they_do_on_a_file() {
    assert_eq!(run(driver_js().await, "node twins.js", "SELECT 1").await.0, "ok");
}

#[tokio::test]
async fn an_embedded_replica_that_it_opens_stays_the_servers_copy() {
    let (mut program, cluster) = (command(driver_js().await, "node replica.js"), start(&[]).await);
    let api = cluster.api();
    let url = api.create("shop").await.url();
    let token = api.post("databases/shop/tokens", json!({"access": "read_write"})).await;
    program.env("DATABASE_URL", url).env("DATABASE_TOKEN", token["token"].as_str().unwrap());
    assert!(succeeds(&mut program).await.contains("pass 4"));
}

#[tokio::test]
async fn old_kysely_commits_nothing_of_a_failed_transaction() {
    let outcome = run(driver_js().await, "node old-kysely.js", "SELECT count(*) FROM lines").await;
    assert_eq!(outcome, ("ok".into(), 0.into()));
}

/// An open bug, which a file has too. A refusal would also stop the migrations that Drizzle generates.
#[tokio::test]
#[should_panic(expected = "the PRAGMA has neither held nor failed")]
async fn foreign_keys_that_are_turned_off_in_a_batch_delete_no_child() {
    let (_, children) = run(driver_js().await, "node ignored-pragma.js", "SELECT count(*) FROM crew").await;
    assert_eq!(children, 1, "the PRAGMA has neither held nor failed");
}

#[tokio::test]
async fn better_auth_runs_on_it_through_kysely() {
    let outcome =
        run(driver_js().await, "node frameworks.js better-auth", "SELECT count(*) FROM member").await;
    assert_eq!(outcome, ("ok".into(), 1.into()));
}

#[tokio::test]
async fn payload_runs_on_it() {
    // Payload needs Node.js 22, as Mastra does. It would ask about tables that it doesn't know, so it starts with none.
    let line = format!("{}/.node/bin/node frameworks.js payload", install("vectors").await.display());
    let (mut program, cluster) = (command(driver_js().await, &line), start(&[]).await);
    let site = cluster.api().create("site").await;
    succeeds(program.env("DATABASE_URL", site.url()).env("DATABASE_TOKEN", cluster.api().token)).await;
    assert_eq!(site.rows("SELECT title, word FROM posts, posts_tags").await, json!([["first", "rope"]]));
}
